"""Keeps a node's copy of the data dictionary, and tells its host which stored values fail it.

Nothing here affects the node's readiness, its columns or its answers: otherwise narrowing a range
would reveal whether some diary has a value outside it.
"""

import logging
import threading
from pathlib import Path

from choiceledger.dictionary.files import format_dictionary, read_dictionary
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.violations import describe_violations
from choiceledger.node.store.diary_store import StoreError, StoreSnapshot
from choiceledger.transport.files import write_file_atomically

logger = logging.getLogger(__name__)

_COPY_FILE_NAME = "published-dictionary.toml"


def read_dictionary_copy(directory: Path) -> Dictionary | None:
    """Return the published dictionary that the node in directory last saw, if any."""
    path = directory / _COPY_FILE_NAME
    return read_dictionary(path) if path.exists() else None


def save_dictionary_copy(directory: Path, dictionary: Dictionary) -> None:
    write_file_atomically(directory / _COPY_FILE_NAME, format_dictionary(dictionary).encode())


class DictionaryMonitor:
    """Checks the store in a thread, whenever it or the dictionary has changed."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._checked: tuple[Dictionary, int] | None = None
        self._thread = threading.Thread()

    def check_store(self, dictionary: Dictionary | None, store: StoreSnapshot) -> None:
        if dictionary is None or self._thread.is_alive():
            return
        if self._checked != (dictionary, store.import_counter):
            self._checked = dictionary, store.import_counter
            self._thread = threading.Thread(
                target=self._log_violations, args=(dictionary, store), daemon=True
            )
            self._thread.start()

    def _log_violations(self, dictionary: Dictionary, store: StoreSnapshot) -> None:
        try:
            if violations := describe_violations(store.diaries, dictionary):
                logger.warning(
                    "The diaries do not conform to the data dictionary: %s. Correct the files, and "
                    "run `choiceledger node import --replace`",
                    "; ".join(violations),
                )
            save_dictionary_copy(self._directory, dictionary)
        except (OSError, StoreError) as error:
            logger.warning("Cannot check the store against the data dictionary: %s", error)

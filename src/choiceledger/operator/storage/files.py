"""The name of an operator's log file, and the file that holds its epoch key."""

import logging
from pathlib import Path
from typing import Literal

import msgspec

from choiceledger.operator.keys import EpochKey
from choiceledger.transport.files import sync_directory, write_file_atomically

logger = logging.getLogger(__name__)

LEDGER_FILE_NAME = "ledger.sqlite"
_KEY_FILE_NAME = "epoch-key.json"


class _KeyFile(msgspec.Struct):
    format_version: Literal[1]
    key: EpochKey


class KeyFile:
    """Stores the epoch key. A lost key is replaced, which costs each node a new session."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / _KEY_FILE_NAME

    def load_key(self) -> EpochKey | None:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=_KeyFile).key
        except FileNotFoundError:
            return None
        except msgspec.DecodeError:
            logger.warning("%s is corrupt; a new key will be published", self._path)
            return None

    def save_key(self, key: EpochKey | None) -> None:
        if key is None:
            self._path.unlink(missing_ok=True)
            sync_directory(self._path.parent)
        else:
            write_file_atomically(self._path, msgspec.json.encode(_KeyFile(1, key)))

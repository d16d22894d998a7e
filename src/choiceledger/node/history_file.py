"""Saves a node's copy of its residents' histories, without delaying its heartbeats."""

import functools
import logging
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from choiceledger.ledger.residents.history_copies import (
    HISTORY_FILE_NAME,
    HistoryCopy,
    HistoryFileError,
    decode_history_copy,
    encode_history_copy,
)
from choiceledger.node.history_replica import HistoryReplica
from choiceledger.transport.files import write_file_atomically

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_MS = 30_000


class HistoryFile:
    def __init__(self, directory: Path) -> None:
        self._path = directory / HISTORY_FILE_NAME
        self._saved_revision = 0
        self._write: Future[None] | None = None
        self._retry_ms = 0.0

    def read_copy(self, genesis_hash: bytes) -> HistoryCopy | None:
        """Return None if there is no usable copy. The ledger then supplies a new one."""
        # A killed write leaves its temporary file.
        for path in self._path.parent.glob(f".{self._path.name}.*.tmp"):
            path.unlink(missing_ok=True)
        try:
            return decode_history_copy(self._path.read_bytes(), genesis_hash)
        except FileNotFoundError:
            return None
        except HistoryFileError as error:
            logger.error("Replacing %s with the ledger's records, because %s", self._path, error)
            return None

    def start_write(self, keeper: HistoryReplica, now_ms: float) -> None:
        """Start to save the copy if it has changed, unless a write is in progress."""
        if self._write and self._write.done():
            if error := self._write.exception():
                logger.error("Cannot write %s: %s", self._path, error)
                self._saved_revision, self._retry_ms = -1, now_ms + _RETRY_INTERVAL_MS
            self._write = None
        if not self._write and self._saved_revision != keeper.revision and now_ms >= self._retry_ms:
            self._saved_revision, content = keeper.revision, encode_history_copy(keeper.copy)
            self._write = _get_executor().submit(write_file_atomically, self._path, content)

    def flush_copy(self, keeper: HistoryReplica) -> None:
        """Wait for the write in progress, and for one more if the copy has changed since."""
        for _ in range(2):
            self.start_write(keeper, self._retry_ms)
            if self._write:
                self._write.exception()


@functools.cache
def _get_executor() -> ThreadPoolExecutor:
    """The nodes of a simulated host share its thread."""
    return ThreadPoolExecutor(1, "history-writer")

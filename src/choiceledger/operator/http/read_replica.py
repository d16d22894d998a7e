"""An HTTP process's copy of the state machine. It reads the consensus process's files.

Invariant: it applies an entry only after the consensus process has, so the entry is committed and
stored, and a job that it ends is already in the archive.
"""

import functools
import logging
from collections.abc import Callable

from choiceledger.consensus.storage import LogStorage, StorageError
from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.ledger.snapshot import SnapshotError, decode_snapshot
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.http.messages import LedgerPosition
from choiceledger.operator.local_ledger import APPLY_BATCH_BYTES, APPLY_BATCH_ENTRY_COUNT
from choiceledger.operator.storage.snapshot_transfer import TRANSFER_LAG_ENTRY_COUNT

logger = logging.getLogger(__name__)

_CACHED_HASH_COUNT = 4096


class ReadReplica:
    def __init__(
        self, storage: LogStorage, archive: JobArchive, read_snapshot: Callable[[], bytes]
    ) -> None:
        self.state = LedgerState()
        self.state.jobs.archive = archive
        self.position = LedgerPosition(0, b"", 0)
        self.get_hash = functools.lru_cache(_CACHED_HASH_COUNT)(self._read_hash)
        self._storage = storage
        self._read_snapshot = read_snapshot
        self._tried_snapshot_index = 0

    @property
    def is_behind(self) -> bool:
        return self.state.applied_index < self.position.applied_index

    def apply_batch(self) -> None:
        """Advance toward position, by a snapshot or by a bounded number of entries."""
        position, applied_index = self.position, self.state.applied_index
        if (
            self._tried_snapshot_index != position.snapshot_index
            and position.snapshot_index <= position.applied_index
            and (
                applied_index == 0
                or applied_index + TRANSFER_LAG_ENTRY_COUNT < position.snapshot_index
            )
        ):
            self._tried_snapshot_index = position.snapshot_index
            self._load_snapshot()
            return
        stop_index = 1 + min(position.applied_index, applied_index + APPLY_BATCH_ENTRY_COUNT)
        for entry in self._storage.read_entries(applied_index + 1, stop_index, APPLY_BATCH_BYTES):
            if entry.index == position.applied_index and entry.hash != position.applied_hash:
                raise StorageError(f"entry {entry.index} in the ledger file is not the applied one")
            self.state.apply_entry(entry)

    def _read_hash(self, index: int) -> bytes:
        """index must be committed."""
        return self._storage.read_entries(index, index + 1, 0)[0].hash

    def _load_snapshot(self) -> None:
        """The file may be newer than position, but the consensus process has applied it too."""
        try:
            snapshot = decode_snapshot(self._read_snapshot(), self.state.jobs.archive)
        except SnapshotError as error:
            logger.warning("An HTTP process replays the log, and ignores the snapshot: %s", error)
            return
        if (
            self.state.applied_index < snapshot.applied_index <= self._storage.read_last_index()
            and self._read_hash(snapshot.applied_index) == snapshot.applied_hash
        ):
            self.state = snapshot

"""One operator's copy of the ledger: a consensus replica and the state machine that follows it."""

import itertools
from collections.abc import Callable
from typing import NamedTuple

from choiceledger.consensus.entries import LogEntry, is_successor
from choiceledger.consensus.replica import Replica
from choiceledger.consensus.state import Send
from choiceledger.consensus.storage import StorageError
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.entries import MAX_ENTRY_BYTES, Entry, encode_entry
from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.ledger.outcomes import ErrorCode, Outcome, require
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.revocations import RevocationScanner

READ_TIMEOUT_MS = 3000
# One flush applies this much at most, so that an operator keeps responding while it catches up.
APPLY_BATCH_ENTRY_COUNT = 256
APPLY_BATCH_BYTES = 128 * 1024
MAX_FLUSH_ROW_COUNT = 3_000_000
_RECENT_DIGEST_COUNT = 4096

OutcomeCallback = Callable[[Outcome], None]


class _Read(NamedTuple):
    deadline_ms: float
    callback: Callable[[bool], None]


class LocalLedger:
    """Callbacks run inside flush(), and may propose entries or start reads."""

    def __init__(
        self, replica: Replica, archive: JobArchive, now_ms: float, snapshot: LedgerState | None
    ) -> None:
        self.replica = replica
        self.state = LedgerState()
        self.state.jobs.archive = archive
        self.now_ms = now_ms
        self.is_replay_suspended = False
        self.avoids_leadership = False
        self._snapshot = snapshot
        self._decision_digests: dict[int, bytes] = {}
        self._has_unflushed_requests = False
        self._read_ids = itertools.count()
        self._unconfirmed_reads: dict[int, _Read] = {}
        self._unapplied_reads: list[tuple[int, _Read]] = []
        self._proposals: dict[int, tuple[bytes, OutcomeCallback]] = {}
        self._revocations = RevocationScanner(replica)
        is_usable = snapshot and replica.get_hash(snapshot.applied_index) == snapshot.applied_hash
        self._revocations.update(snapshot if snapshot and is_usable else self.state)

    @property
    def revoked_names(self) -> set[str]:
        """The names that the log revokes, whether or not state has applied that."""
        return self._revocations.names

    @property
    def needs_flush(self) -> bool:
        is_behind = self.state.applied_index < self.replica.commit_index
        can_replay = self._snapshot is None and not self.is_replay_suspended
        return self._has_unflushed_requests or (is_behind and can_replay)

    def offer_snapshot(self, snapshot: LedgerState) -> None:
        """Continue from snapshot if it is ahead of state and the committed log leads to it."""
        if snapshot.applied_index > self.state.applied_index:
            self._snapshot, self._has_unflushed_requests = snapshot, True

    def get_checkpoint(self) -> Checkpoint:
        return create_checkpoint(self.state)

    def require_checkpoint(self, checkpoint: Checkpoint) -> None:
        require_checkpoint(self.state, self.replica.get_hash, checkpoint)

    def find_decision_digest(self, index: int) -> bytes | None:
        """Return state.decision_digest as of a recently applied index."""
        is_current = index == self.state.applied_index
        return self.state.decision_digest if is_current else self._decision_digests.get(index)

    def read_entry(self, index: int) -> LogEntry:
        return self.replica.read_entries(index, index + 1, 1)[0]

    def propose(self, entry: Entry, callback: OutcomeCallback | None = None) -> int:
        """Append entry on the leader and return its index. See watch_entry for callback.

        Raise RejectedError if entry exceeds MAX_ENTRY_BYTES.
        """
        payload = encode_entry(entry)
        require(
            len(payload) <= MAX_ENTRY_BYTES,
            ErrorCode.INVALID,
            f"{type(entry).__name__} has {len(payload):,} bytes; the limit is {MAX_ENTRY_BYTES:,}",
        )
        return self.watch_entry(self.replica.propose(payload), callback)

    def watch_entry(self, log_entry: LogEntry, callback: OutcomeCallback | None) -> int:
        """Call callback when log_entry is applied, and never if another entry replaces it."""
        self._has_unflushed_requests = True
        if callback:
            self._proposals[log_entry.index] = (log_entry.hash, callback)
        return log_entry.index

    def confirm_read(
        self, callback: Callable[[bool], None], timeout_ms: float = READ_TIMEOUT_MS
    ) -> None:
        """Call callback(True) once state includes all that was committed before this call.

        Call callback(False) if no majority confirms that within timeout_ms.
        """
        self._start_read(_Read(self.now_ms + timeout_ms, callback))

    def flush(self, send: Send) -> None:
        self._has_unflushed_requests = False
        for result in self.replica.flush(self.now_ms, send):
            read = self._unconfirmed_reads.pop(result.request_id)
            if result.index is not None:
                self._unapplied_reads.append((result.index, read))
            elif self.now_ms < read.deadline_ms:
                self._start_read(read)
            else:
                read.callback(False)
        self._apply_committed_entries()
        self._revocations.update(self.state)
        lag_entry_count = self.replica.commit_index - self.state.applied_index
        self.replica.is_lagging = (
            self.avoids_leadership or lag_entry_count > APPLY_BATCH_ENTRY_COUNT
        )
        reads, self._unapplied_reads = self._unapplied_reads, []
        for index, read in reads:
            if index <= self.state.applied_index:
                read.callback(True)
            elif self.now_ms < read.deadline_ms:
                self._unapplied_reads.append((index, read))
            else:
                read.callback(False)

    def _start_read(self, read: _Read) -> None:
        read_id = next(self._read_ids)
        self._unconfirmed_reads[read_id] = read
        self.replica.request_read(read_id, self.now_ms)
        self._has_unflushed_requests = True

    def _apply_committed_entries(self) -> None:
        commit_index = self.replica.commit_index
        if snapshot := self._snapshot:
            if self.replica.get_hash(snapshot.applied_index) == snapshot.applied_hash:
                if commit_index < snapshot.applied_index:
                    return
                self.state = snapshot
                self._proposals = {
                    index: proposal
                    for index, proposal in self._proposals.items()
                    if index > snapshot.applied_index
                }
            self._snapshot = None
        start_index = self.state.applied_index + 1
        if start_index > commit_index or self.is_replay_suspended:
            return
        stop_index = min(commit_index + 1, start_index + APPLY_BATCH_ENTRY_COUNT)
        batch = self.replica.read_entries(start_index, stop_index, APPLY_BATCH_BYTES)
        if self.state.applied_index and not is_successor(self.state.applied_hash, batch[0]):
            raise StorageError(f"entry {start_index} does not follow entry {start_index - 1}")
        stop_row_count = self.state.scanned_row_count + MAX_FLUSH_ROW_COUNT
        for log_entry in batch:
            outcome = self.state.apply_entry(log_entry)
            self._decision_digests[log_entry.index] = self.state.decision_digest
            self._decision_digests.pop(log_entry.index - _RECENT_DIGEST_COUNT, None)
            proposed_hash, callback = self._proposals.pop(log_entry.index, (None, None))
            if callback and proposed_hash == log_entry.hash:
                callback(outcome)
            if self.state.scanned_row_count >= stop_row_count:
                break


def create_checkpoint(state: LedgerState) -> Checkpoint:
    return Checkpoint(state.applied_index, state.applied_hash, state.membership.recovery_count)


def has_checkpoint(
    state: LedgerState, get_hash: Callable[[int], bytes | None], checkpoint: Checkpoint
) -> bool:
    index = checkpoint.index
    return 0 < index <= state.applied_index and get_hash(index) == checkpoint.hash


def require_checkpoint(
    state: LedgerState, get_hash: Callable[[int], bytes | None], checkpoint: Checkpoint
) -> None:
    """Raise RejectedError unless the ledger of state extends checkpoint. Confirm a read first."""
    require(
        checkpoint.recovery_count < state.membership.recovery_count
        or has_checkpoint(state, get_hash, checkpoint),
        ErrorCode.DIVERGED,
        f"the ledger lacks entry {checkpoint.index} with hash {checkpoint.hash.hex()[:16]}, "
        "which was committed: it has been rolled back or replaced",
    )

"""A replica's log: the stored entries, with the recent and the unwritten ones in memory."""

from collections.abc import Sequence

from choiceledger.consensus.entries import (
    GENESIS_INDEX,
    GENESIS_PREVIOUS_HASH,
    LogEntry,
    Membership,
    create_entry,
)
from choiceledger.consensus.forced_recovery import get_recovery_number, is_restored_term
from choiceledger.consensus.messages import LogPosition
from choiceledger.consensus.storage import (
    DurableState,
    LogStorage,
    StorageError,
    get_entry_size,
    take_batch,
)

MAX_CACHE_BYTES = 16 * 1024 * 1024


class ForkError(StorageError):
    """This disk holds a committed entry that the other operators' ledger lacks."""

    def __str__(self) -> str:
        return (
            f"{self.args[0]} on this disk is not in the other operators' ledger; "
            "keep this ledger file and any -wal file for the audit and for "
            "`choiceledger operator merge`, and restart the operator without it"
        )


class Log:
    """Invariant: the cache is a suffix of the log with the last entry and every unwritten one."""

    def __init__(self, storage: LogStorage, commit_index: int) -> None:
        self._storage = storage
        self.last_index = self.durable_index = storage.read_last_index()
        self.commit_index = commit_index
        if commit_index > self.last_index:
            raise StorageError(f"the ledger ends at {self.last_index}, before its {commit_index=}")
        self._memberships = [
            (entry.index, entry.membership)
            for entry in storage.read_membership_entries()
            if entry.membership
        ]
        self._cache: list[LogEntry] = []
        if self.last_index:
            self._cache = storage.read_entries(self.last_index, self.last_index + 1, 0)
        self._cache_bytes = sum(map(get_entry_size, self._cache))

    @property
    def position(self) -> LogPosition:
        return LogPosition(self._cache[-1].term if self._cache else 0, self.last_index)

    @property
    def last_hash(self) -> bytes:
        return self._cache[-1].hash if self._cache else GENESIS_PREVIOUS_HASH

    @property
    def membership(self) -> Membership | None:
        """The latest membership. It takes effect when it is appended, not when it commits."""
        return self._memberships[-1][1] if self._memberships else None

    @property
    def membership_index(self) -> int:
        return self._memberships[-1][0] if self._memberships else 0

    def list_memberships(self) -> list[Membership]:
        return [membership for _, membership in self._memberships]

    def get_active_memberships(self) -> list[Membership]:
        """Return the last committed membership and every later one, in log order."""
        first = len(self._memberships) - 1
        while first > 0 and self._memberships[first][0] > self.commit_index:
            first -= 1
        return [membership for _, membership in self._memberships[first:]]

    def get_hash(self, index: int) -> bytes | None:
        if not 0 <= index <= self.last_index:
            return None
        if index == 0:
            return GENESIS_PREVIOUS_HASH
        if self.last_index - index < len(self._cache):
            return self._cache[index - self.last_index - 1].hash
        return self._storage.read_entries(index, index + 1, 0)[0].hash

    def read_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[LogEntry]:
        if not GENESIS_INDEX <= start_index < stop_index <= self.last_index + 1:
            raise IndexError(f"[{start_index}, {stop_index}) is outside [1, {self.last_index}]")
        first_cached_index = self._cache[0].index
        if start_index < first_cached_index:
            stop_index = min(stop_index, first_cached_index)
            return self._storage.read_entries(start_index, stop_index, max_bytes)
        offsets = range(start_index - first_cached_index, stop_index - first_cached_index)
        return take_batch(map(self._cache.__getitem__, offsets), max_bytes)

    def append(self, term: int, payload: bytes, membership: Membership | None) -> LogEntry:
        entry = create_entry(self.last_hash, self.last_index + 1, term, payload, membership)
        self._extend([entry])
        return entry

    def merge(
        self,
        previous_index: int,
        previous_hash: bytes,
        entries: Sequence[LogEntry],
        commit_index: int,
    ) -> bool:
        """Adopt a slice of a more advanced log. Return False if its predecessor is not here."""
        if not self._contains(previous_index, previous_hash):
            return False
        for offset, entry in enumerate(entries):
            if not self._contains(entry.index, entry.hash):
                self._require_replaceable(entry)
                self._truncate(entry.index - 1)
                self._extend(entries[offset:])
                break
        self.commit_index = max(self.commit_index, min(commit_index, previous_index + len(entries)))
        return True

    def get_retry_index(self, rejected_index: int) -> int:
        """Return the next index to compare after merge() refused rejected_index.

        Committed entries always match, so two logs find a common prefix in two round trips.
        """
        return self.last_index if rejected_index > self.last_index else self.commit_index

    def write(self, state: DurableState) -> None:
        """Store state and the unwritten entries."""
        unwritten_count = self.last_index - self.durable_index
        self._storage.write(state, self._cache[len(self._cache) - unwritten_count :])
        self.durable_index = self.last_index
        if self._cache_bytes > MAX_CACHE_BYTES:
            self._cache = take_batch(reversed(self._cache), MAX_CACHE_BYTES // 2)[::-1]
            self._cache_bytes = sum(map(get_entry_size, self._cache))

    def _contains(self, index: int, entry_hash: bytes) -> bool:
        is_equal = self.get_hash(index) == entry_hash
        if not is_equal and index <= self.commit_index:
            raise ForkError(f"committed entry {index}")
        return is_equal

    def _require_replaceable(self, entry: LogEntry) -> None:
        """After a forced recovery of backups, any entry may be the only copy of a confirmed one."""
        if (
            entry.index <= self.last_index
            and is_restored_term(entry.term)
            and get_recovery_number(entry.term) > get_recovery_number(self.position.term)
        ):
            raise ForkError(f"possibly committed entry {entry.index}")

    def _truncate(self, last_index: int) -> None:
        while self._cache and self._cache[-1].index > last_index:
            self._cache_bytes -= get_entry_size(self._cache.pop())
        while self.membership_index > last_index:
            self._memberships.pop()
        self.last_index = last_index
        self.durable_index = min(self.durable_index, last_index)

    def _extend(self, entries: Sequence[LogEntry]) -> None:
        for entry in entries:
            self._cache.append(entry)
            self._cache_bytes += get_entry_size(entry)
            if entry.membership:
                self._memberships.append((entry.index, entry.membership))
        self.last_index = entries[-1].index

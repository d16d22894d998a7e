"""What a replica needs from its disk."""

from collections.abc import Iterable, Sequence
from typing import Protocol

import msgspec

from choiceledger.consensus.entries import LogEntry
from choiceledger.errors import ChoiceLedgerError

# An upper bound on the encoded size of an entry's index, term and hash.
_ENTRY_OVERHEAD_BYTES = 64


class StorageError(ChoiceLedgerError):
    """The log cannot be read or written. The process must stop."""


class DurableState(msgspec.Struct, frozen=True):
    """A replica's state apart from its entries. commit_index is a lower bound.

    Attributes:
        is_stale: the log is known to be behind: it is a backup, or its operator is revoked.
        lease_time_ms: when the log was last known to be current (see `leases`). It is None on a
            new disk, and after a write by an earlier release.
        epoch_times_ms: by membership epoch, an agreed time at which it had committed. It is None
            after a write by an earlier release.
    """

    term: int = 0
    voted_for: str | None = None
    incarnations: dict[str, int] = {}
    commit_index: int = 0
    is_stale: bool = False
    lease_time_ms: int | None = None
    epoch_times_ms: dict[int, int] | None = None


class LogStorage(Protocol):
    """A durable log. Every method raises StorageError on a failure or on corrupt data."""

    def read_state(self) -> DurableState: ...

    def read_last_index(self) -> int:
        """Return the index of the last entry, or 0 if there is none."""

    def read_membership_entries(self) -> list[LogEntry]:
        """Return every entry that has a membership, in log order."""

    def read_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[LogEntry]:
        """Return take_batch() of the stored entries in [start_index, stop_index)."""

    def write(self, state: DurableState, entries: Sequence[LogEntry]) -> None:
        """Store state, and replace the log from entries[0].index on, atomically and durably."""


def get_entry_size(entry: LogEntry) -> int:
    return len(entry.payload) + _ENTRY_OVERHEAD_BYTES


def take_batch(entries: Iterable[LogEntry], max_bytes: int) -> list[LogEntry]:
    """Return the longest prefix of entries within max_bytes, but at least one entry."""
    batch: list[LogEntry] = []
    for entry in entries:
        max_bytes -= get_entry_size(entry)
        if max_bytes < 0 and batch:
            break
        batch.append(entry)
    return batch

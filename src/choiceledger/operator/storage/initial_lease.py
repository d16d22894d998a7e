"""Dates a log that has no lease: one from before the first start, or from an earlier release.

Without a lease, an old image of such a disk would pass for a current one (see `consensus.leases`).
A time inside the log precedes every copy of it, so it never makes a disk seem newer than it is.
"""

from msgspec.structs import replace

from choiceledger.consensus.entries import GENESIS_INDEX
from choiceledger.consensus.storage import LogStorage
from choiceledger.ledger import entries
from choiceledger.transport.authority import read_issue_time_ms
from choiceledger.transport.decoding import DECODE_ERRORS

# This bounds the delay of a start. A lease that is too early costs at most a forced recovery.
_MAX_READ_ENTRY_COUNT = 20_000


def store_initial_lease(storage: LogStorage, authority_der: bytes) -> None:
    """Start a missing lease at the log's last recorded time, or at the consortium's creation."""
    state, last_index = storage.read_state(), storage.read_last_index()
    if state.lease_time_ms is not None or not last_index:
        return
    indices = range(last_index, GENESIS_INDEX, -1)[:_MAX_READ_ENTRY_COUNT]
    times_ms = (_read_entry_time_ms(storage, index) for index in indices)
    time_ms = max(next(filter(None, times_ms), 0), read_issue_time_ms(authority_der))
    storage.write(replace(state, lease_time_ms=time_ms), [])


def _read_entry_time_ms(storage: LogStorage, index: int) -> int:
    """Return the operators' time in the entry, or 0 if it has none."""
    [log_entry] = storage.read_entries(index, index + 1, 0)
    try:
        return getattr(entries.decode_entry(log_entry.payload), "time_ms", 0)
    except DECODE_ERRORS:  # The payload is empty, or its replay will report the error.
        return 0

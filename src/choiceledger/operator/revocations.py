"""The credentials that the local log revokes, including in entries that are not yet applied.

A restarted operator applies its last entries only after recovery, and a replay can take minutes.
A revoked name must be barred meanwhile too.
"""

from collections import deque

from choiceledger.consensus.entries import LogEntry
from choiceledger.consensus.replica import Replica
from choiceledger.ledger.entries import CredentialRevoked, decode_entry
from choiceledger.ledger.state import LedgerState
from choiceledger.transport.decoding import DECODE_ERRORS

_SCAN_BATCH_BYTES = 4 * 2**20
# An encoded entry starts with the name of its type.
_TAG = CredentialRevoked.__name__.encode()
_TAG_SEARCH_BYTES = 64


class RevocationScanner:
    """names holds the revocations of the latest state given to update(), and of all later entries.

    A later entry counts until a leader replaces it or the state machine decides it.
    """

    def __init__(self, replica: Replica) -> None:
        self.names: set[str] = set()
        self._replica = replica
        self._pending: deque[tuple[int, str]] = deque()  # The index and the name.
        self._member_names: tuple[str, ...] = ()
        self._index, self._hash = 0, b""

    def update(self, state: LedgerState) -> None:
        """state must be the result of a prefix of the log."""
        replica = self._replica
        if (
            state.applied_index > self._index
            or replica.get_hash(self._index) != self._hash
            or self._has_rejected_revocation(state)
        ):
            self._pending.clear()
            self.names, self._member_names = set(state.revoked_names), state.membership.names
            self._index, self._hash = state.applied_index, state.applied_hash
        while self._index < replica.last_index:
            batch = replica.read_entries(self._index + 1, replica.last_index + 1, _SCAN_BATCH_BYTES)
            for log_entry in batch:
                self._scan_entry(log_entry)
            self._index, self._hash = batch[-1].index, batch[-1].hash

    def _has_rejected_revocation(self, state: LedgerState) -> bool:
        """Drop the pending revocations that state has decided."""
        while self._pending and self._pending[0][0] <= state.applied_index:
            if self._pending.popleft()[1] not in state.revoked_names:
                return True
        return False

    def _scan_entry(self, log_entry: LogEntry) -> None:
        if log_entry.membership:
            self._member_names = log_entry.membership.names
        if _TAG not in log_entry.payload[:_TAG_SEARCH_BYTES]:
            return
        try:
            entry = decode_entry(log_entry.payload)
        except DECODE_ERRORS:
            return  # The replay stops the operator at this entry.
        # The state machine rejects the other revocations too.
        if (
            isinstance(entry, CredentialRevoked)
            and entry.administrator not in self.names
            and entry.name not in self._member_names
        ):
            self.names.add(entry.name)
            self._pending.append((log_entry.index, entry.name))

"""Decides whether a query that was sealed before a vouch may still be unmasked.

If the vouched disks are old, an abandoned history may have released the query for another cohort,
and shares for two cohorts would unmask their difference. Only a later leader could have sealed that
cohort, and each of its nodes would have synced with that leader first. So a node is a *witness* if
it has kept running, and this log extends its checkpoint from before the vouch. No other seal exists
once the query's remaining nodes are too few for one.
"""

from enum import Enum, auto

from choiceledger.ledger.jobs import Query
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.protocol import SyncRequest

# From the first node's sync. No other job runs meanwhile, because the operators keep their keys.
_WITNESS_TIMEOUT_MS = 60_000


class SealStatus(Enum):
    UNIQUE = auto()
    UNDECIDED = auto()
    UNPROVEN = auto()


class SealWitnesses:
    """Exists for one term of leadership."""

    def __init__(self, ledger: LocalLedger) -> None:
        self._ledger = ledger
        self._deadline_ms = float("inf")
        # By node index: that of its first checkpoint in this term, or None if it proves nothing.
        self._checkpoint_indices: dict[int, int | None] = {}

    def record_request(self, node_name: str, request: SyncRequest) -> None:
        ledger, checkpoint = self._ledger, request.checkpoint
        node = ledger.state.registry.nodes_by_name.get(node_name)
        if node is None or node.index in self._checkpoint_indices:
            return
        self._deadline_ms = min(self._deadline_ms, ledger.now_ms + _WITNESS_TIMEOUT_MS)
        self._checkpoint_indices[node.index] = None
        # A process without a roster has just started, and its stored checkpoint may be outdated.
        if (
            checkpoint
            and request.roster_size > 0
            and checkpoint.vouch_count < ledger.state.membership.vouch_count
            and 0 < checkpoint.index <= ledger.state.applied_index
            and ledger.replica.get_hash(checkpoint.index) == checkpoint.hash
        ):
            self._checkpoint_indices[node.index] = checkpoint.index

    def assess_seal(self, query: Query) -> SealStatus:
        heard = [
            self._checkpoint_indices[i] for i in query.sessions if i in self._checkpoint_indices
        ]
        witness_count = sum(index is not None and index < query.vouch_index for index in heard)
        if len(query.sessions) - witness_count < query.entry.minimum_node_count:
            return SealStatus.UNIQUE
        is_disproven = len(heard) - witness_count >= query.entry.minimum_node_count
        has_timed_out = self._ledger.now_ms >= self._deadline_ms
        return SealStatus.UNPROVEN if is_disproven or has_timed_out else SealStatus.UNDECIDED

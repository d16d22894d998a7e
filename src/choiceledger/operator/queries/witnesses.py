"""Learns from the nodes' checkpoints whether a vouch was for old disks.

A checkpoint that the log lacks proves that committed entries were lost. The leader records that
before it answers the node, and the ledger then holds its active jobs. Any other node that has a
checkpoint is a *witness* to intact disks, even if an earlier leader has replaced that checkpoint.

A query that was sealed before the vouch needs witnesses. An abandoned history may have released it
for another cohort, and shares for two cohorts would unmask their difference. Only a later leader
could have sealed that cohort, and each of its nodes would have stored a checkpoint from that leader
first. So no other seal exists once the query's remaining nodes are too few for one, or hold too few
residents. A node's disk can be old too, so the leader waits for a majority of witnesses, or until
no more arrive, and no single one may decide.
"""

from enum import Enum, auto

import numpy as np
from numpy.typing import NDArray

from choiceledger.consensus.vouching import get_vouch_number
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.entries import RollbackDetected
from choiceledger.ledger.formats import get_format_rules
from choiceledger.ledger.jobs import Query
from choiceledger.operator.local_ledger import LocalLedger, has_checkpoint

# From the latest node's first sync. No other job runs meanwhile: the operators keep their keys.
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
        self._has_detected_rollback = False
        # By node index, as of its first request in this term.
        self._is_witness: dict[int, bool] = {}

    @property
    def has_timed_out(self) -> bool:
        return self._ledger.now_ms >= self._deadline_ms

    def admit_node(self, node_name: str, checkpoint: Checkpoint | None) -> bool:
        """Return whether the node may be answered. Confirm a read and require checkpoint first."""
        ledger, state = self._ledger, self._ledger.state
        if not (state.vouch_count and get_format_rules(state.format_version).records_rollbacks):
            return True
        is_witness = bool(checkpoint and has_checkpoint(state, ledger.replica.get_hash, checkpoint))
        if checkpoint and not is_witness and self._needs_rollback_entry(checkpoint):
            if not self._has_detected_rollback:
                self._has_detected_rollback = True
                ledger.propose(RollbackDetected(node_name, checkpoint.index))
            return False
        node = state.registry.nodes_by_name.get(node_name)
        if node and node.index not in self._is_witness:
            self._is_witness[node.index] = is_witness
            self._deadline_ms = ledger.now_ms + _WITNESS_TIMEOUT_MS
        return True

    def assess_seal(self, query: Query) -> SealStatus:
        assert query.seal is not None
        if query.is_rolled_back or self._has_detected_rollback:
            return SealStatus.UNPROVEN
        witness_indices = [index for index in query.sessions if self._is_witness.get(index)]
        is_complete = all(index in self._is_witness for index in query.sessions)
        is_final = is_complete or self.has_timed_out
        counts = self._count_eligible_by_node(query)
        if _permits_other_seal(query, counts[witness_indices]):
            # A void only frees the other jobs, and most would wait while most residents are away.
            is_void = is_complete or (is_final and self._have_most_residents_returned(query))
            return SealStatus.UNPROVEN if is_void else SealStatus.UNDECIDED
        if not (is_final or 2 * len(witness_indices) > len(query.sessions)):
            return SealStatus.UNDECIDED
        other_indices = set(query.seal.node_indices).difference(witness_indices)
        if not (
            other_indices and _permits_other_seal(query, np.sort(counts[witness_indices])[:-1])
        ):
            return SealStatus.UNIQUE
        awaited_indices = other_indices.difference(self._list_unawaited_nodes())
        return SealStatus.UNDECIDED if awaited_indices else SealStatus.UNPROVEN

    def _count_eligible_by_node(self, query: Query) -> NDArray[np.intp]:
        """Omit the residents who have moved since query opened, because they had another node."""
        state, eligible = self._ledger.state, query.eligible.copy()
        moved_rows = state.registry.list_moved_rows(query.index)
        eligible[[row for row in moved_rows if row < len(eligible)]] = False
        node_indices = state.consent["node_index"][: len(eligible)]
        return np.bincount(node_indices[eligible], minlength=len(state.registry.nodes))

    def _list_unawaited_nodes(self) -> list[int]:
        """Return the indexes of the nodes that have returned or are revoked."""
        nodes = self._ledger.state.registry.nodes
        return [*self._is_witness, *(node.index for node in nodes if node.is_revoked)]

    def _have_most_residents_returned(self, query: Query) -> bool:
        """Count against the sealed cohort, which lacks those who were away before the vouch."""
        assert query.seal is not None
        state, indices = self._ledger.state, self._list_unawaited_nodes()
        has_returned = np.isin(state.consent["node_index"][: len(query.eligible)], indices)
        return 2 * int(np.count_nonzero(has_returned & query.eligible)) >= query.seal.cohort_size

    def _needs_rollback_entry(self, lost_checkpoint: Checkpoint) -> bool:
        """Return whether recording lost_checkpoint would hold the jobs or void a query."""
        state = self._ledger.state
        return lost_checkpoint.vouch_count >= state.rollback_vouch_number or any(
            query.index < lost_checkpoint.index
            and not query.is_rolled_back
            # A history that ended before the query's own vouch cannot contain the query.
            and lost_checkpoint.vouch_count
            >= get_vouch_number(self._ledger.read_entry(query.index).term)
            for query in state.jobs.list_vouched_queries()
        )


def _permits_other_seal(query: Query, witness_counts: NDArray[np.intp]) -> bool:
    """Return whether the state machine could have accepted a seal without the witnesses.

    witness_counts has the number of eligible residents on each.
    """
    max_late_count = query.entry.compute_max_late_count(query.eligible_count)
    return (
        len(query.sessions) - len(witness_counts) >= query.entry.minimum_node_count
        and int(witness_counts.sum()) <= query.max_unreachable_count + max_late_count
    )

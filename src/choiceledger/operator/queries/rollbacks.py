"""Learns from the nodes' checkpoints whether a forced recovery was for old disks.

A checkpoint that the log lacks proves that committed entries were lost. The leader records that
before it answers the node, and the ledger then holds its active jobs.
"""

from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.entries import RollbackDetected
from choiceledger.operator.local_ledger import LocalLedger, has_checkpoint


class RollbackDetector:
    """Exists for one term of leadership."""

    def __init__(self, ledger: LocalLedger) -> None:
        self._ledger = ledger
        self._has_proposed = False

    def admit_node(self, node_name: str, checkpoint: Checkpoint | None) -> bool:
        """Return whether the node may be answered. Confirm a read and require checkpoint first."""
        ledger, state = self._ledger, self._ledger.state
        if (
            not (checkpoint and state.recovery_count)
            or checkpoint.recovery_count < state.rollback_recovery_number
            or not state.rules.records_rollbacks
            or has_checkpoint(state, ledger.replica.get_hash, checkpoint)
        ):
            return True
        if not self._has_proposed:
            self._has_proposed = True
            ledger.propose(RollbackDetected(node_name, checkpoint.index))
        return False

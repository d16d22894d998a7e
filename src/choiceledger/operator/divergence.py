"""Compares this operator's decisions with its peers', which must be equal for an equal log."""

import logging

from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.operator.local_ledger import LocalLedger

logger = logging.getLogger(__name__)


class StateDivergedError(ChoiceLedgerError):
    """A majority of the operators derived another state from the same log."""


class DivergenceMonitor:
    def __init__(self, ledger: LocalLedger) -> None:
        self._ledger = ledger
        self._differing_names: set[str] = set()

    def compare_digest(self, name: str, position: Checkpoint, digest: bytes) -> None:
        """Take the decision_digest that a peer had at position."""
        own_digest = self._ledger.find_decision_digest(position.index)
        if own_digest is None or self._ledger.replica.get_hash(position.index) != position.hash:
            return
        if own_digest == digest:
            self._differing_names.discard(name)
        elif name not in self._differing_names:
            self._differing_names.add(name)
            logger.error("%s derived another state from the log up to %d", name, position.index)

    def require_agreement(self) -> None:
        member_names = self._ledger.state.membership.names
        names = sorted(self._differing_names.intersection(member_names))
        if 2 * len(names) > len(member_names):
            raise StateDivergedError(
                f"{', '.join(names)} derived another state from the same log; install their "
                "release, delete this operator's snapshot.cache and jobs.cache, and start it again"
            )

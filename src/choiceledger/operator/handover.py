"""Leaves the leadership to another operator while this one cannot run the active jobs.

Planners and nodes differ between releases, so only an operator of a job's own release continues it.
An operator whose package was replaced in place cannot start a worker. A quarantined one has
corrupted sums, and the leader is the one operator that handles all of them.
"""

import logging
import math

from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.peers import PeerMonitor

logger = logging.getLogger(__name__)

# Enough to replicate this leader's log, without which the successor gets no votes.
_MIN_LEADERSHIP_MS = 2000
# Each attempt interrupts revocations for up to 4 s if nobody else can win.
_ATTEMPT_INTERVAL_MS = 30_000


class Handover:
    def __init__(self, ledger: LocalLedger, peers: PeerMonitor) -> None:
        self._ledger, self._peers = ledger, peers
        self._due_ms = -math.inf

    def tick(self, is_code_replaced: bool) -> None:
        ledger = self._ledger
        jobs = ledger.state.jobs
        # A leader of an earlier release would let a held job expire.
        needs_earlier_release = (
            bool(self._peers.list_running_outdated_operators()) and not jobs.has_unenforced_hold()
        )
        quarantined_names = ledger.state.faults.quarantined_names
        is_faulty = ledger.replica.name in quarantined_names and not quarantined_names.issuperset(
            self._peers.list_reachable_peers()
        )
        ledger.avoids_leadership = bool(jobs.active) and (
            is_code_replaced or needs_earlier_release or is_faulty
        )
        if not ledger.replica.is_leader:
            self._due_ms = max(self._due_ms, ledger.now_ms + _MIN_LEADERSHIP_MS)
        elif ledger.avoids_leadership and ledger.now_ms >= self._due_ms:
            logger.info("Stepping down, because this operator cannot run the active jobs")
            self._due_ms = ledger.now_ms + _ATTEMPT_INTERVAL_MS
            ledger.replica.step_down()

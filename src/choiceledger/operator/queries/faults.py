"""Records the faults that checks find, tells the hosts, and ends quarantines that have run out."""

import logging
from collections.abc import Callable

from choiceledger.api.times import format_time
from choiceledger.ledger import entries
from choiceledger.ledger.faults import FaultHistory, FaultKind, describe_fault
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.protocol.messages import OperatorToRelay
from choiceledger.protocol.presence import FaultNotice, FaultReport

logger = logging.getLogger(__name__)

# A quarantined process may restart, and its host may read only the new log.
_NOTICE_INTERVAL_MS = 60_000


def describe_history(name: str, history: FaultHistory) -> str:
    """Return the message for the host of the process."""
    text = (
        f"Fault {history.fault_count} of {name}, at {format_time(history.time_ms)}: "
        f"{describe_fault(history.kind)}. Test this machine's memory and processor, reinstall "
        "choiceledger, and restart the process. "
    )
    if history.quarantine_end_ms is None:
        return text + "Another fault within a day starts a quarantine."
    return text + (
        f"It is quarantined until {format_time(history.quarantine_end_ms)}, or until an "
        f"administrator runs `choiceledger consortium reinstate {name}`."
    )


class OwnFaultLog:
    """Logs the faults that the ledger records against this operator, whoever leads."""

    def __init__(self, ledger: LocalLedger, read_wall_clock_ms: Callable[[], int]) -> None:
        self._ledger, self._read_wall_clock_ms = ledger, read_wall_clock_ms
        self._logged_count = 0

    def tick(self) -> None:
        name = self._ledger.replica.name
        history = self._ledger.state.faults.histories.get(name)
        if history and history.fault_count != self._logged_count:
            self._logged_count = history.fault_count
            if self._read_wall_clock_ms() < history.repeat_deadline_ms:
                logger.error("%s", describe_history(name, history))


class FaultRecorder:
    """Runs on the leader, for one term. relay_names holds the connected relays."""

    def __init__(
        self,
        ledger: LocalLedger,
        compute_time_ms: Callable[[], int | None],
        send_to_relay: Callable[[str, OperatorToRelay], None],
        relay_names: set[str],
    ) -> None:
        self._ledger, self._compute_time_ms = ledger, compute_time_ms
        self._send_to_relay, self._relay_names = send_to_relay, relay_names
        # The kind of each fault that has yet to be proposed, by name and query index.
        self._kinds: dict[tuple[str, int], str] = {}
        self._proposed_index = 0
        self._notice_ms = ledger.now_ms + _NOTICE_INTERVAL_MS

    def record_fault(self, name: str, kind: FaultKind, query_index: int) -> None:
        if self._ledger.state.faults.is_new_fault(name, query_index):
            self._kinds.setdefault((name, query_index), kind)

    def record_own_fault(self, query_index: int | None = None) -> None:
        """Without query_index, each attempt counts, as it must where a query cannot end otherwise.

        The leader is then quarantined, and another one makes the step.
        """
        index = query_index or self._ledger.state.applied_index
        self.record_fault(self._ledger.replica.name, FaultKind.LEADER, index)

    def handle_report(self, relay_name: str, report: FaultReport) -> None:
        if not report.node_name or report.node_name in self._ledger.state.registry.nodes_by_name:
            self.record_fault(report.node_name or relay_name, report.kind, report.query_index)

    def tick(self) -> None:
        """Propose one entry at a time, so that each follows from the applied state."""
        ledger, faults = self._ledger, self._ledger.state.faults
        if ledger.now_ms >= self._notice_ms:
            self._notice_ms = ledger.now_ms + _NOTICE_INTERVAL_MS
            for name in sorted(faults.quarantined_names):
                self._send_notice(name)
        if (
            (self._kinds or faults.quarantined_names)
            and self._proposed_index <= ledger.state.applied_index
            and not ledger.state.is_legacy
            and (time_ms := self._compute_time_ms()) is not None
            and not self._propose_fault(time_ms)
        ):
            self._end_due_quarantine(time_ms)

    def _propose_fault(self, time_ms: int) -> bool:
        """Return False if there is none."""
        is_new_fault = self._ledger.state.faults.is_new_fault
        self._kinds = {key: kind for key, kind in self._kinds.items() if is_new_fault(*key)}
        if not self._kinds:
            return False
        name, query_index = key = next(iter(self._kinds))
        entry = entries.FaultRecorded(name, self._kinds.pop(key), query_index, time_ms)
        logger.warning("Fault of %s in query %d: %s", *key, describe_fault(entry.kind))
        self._proposed_index = self._ledger.propose(entry, lambda _: self._send_notice(name))
        return True

    def _end_due_quarantine(self, time_ms: int) -> None:
        faults = self._ledger.state.faults
        for name in sorted(faults.quarantined_names):
            history = faults.histories[name]
            if time_ms >= (history.quarantine_end_ms or 0):
                entry = entries.QuarantineEnded(name, history.fault_count, "", time_ms)
                self._proposed_index = self._ledger.propose(entry)
                return

    def _send_notice(self, name: str) -> None:
        state = self._ledger.state
        text = describe_history(name, state.faults.histories[name])
        if name in self._relay_names:
            self._send_to_relay(name, FaultNotice("", text))
        elif name in state.registry.nodes_by_name:
            for relay_name in sorted(self._relay_names - state.revoked_names):
                self._send_to_relay(relay_name, FaultNotice(name, text))

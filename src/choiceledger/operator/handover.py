"""Leaves the leadership to another operator while this one would lead badly.

Planners and nodes differ between releases, so only an operator of a job's own release continues it.
An operator whose package was replaced in place cannot start a worker. A quarantined one has
corrupted sums, and the leader is the one operator that handles all of them.

An operator is *impaired* if its log writes are far slower than most peers', or if it exchanges
messages with fewer relays. Both are relative, so a fault that all share moves nobody, and a
successor is always better. See journal/gray-failures.md.
"""

import logging
import math
from collections import deque
from collections.abc import Callable, Collection, Sequence
from statistics import median_low

from choiceledger.api.health import Impairment
from choiceledger.consensus.entries import LogEntry
from choiceledger.consensus.storage import DurableState, LogStorage
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import Condition
from choiceledger.operator.peers import PeerMonitor

logger = logging.getLogger(__name__)

# Enough to replicate this leader's log, without which the successor gets no votes.
_MIN_LEADERSHIP_MS = 2000
# Each attempt interrupts revocations for up to 4 s if nobody else can win.
_ATTEMPT_INTERVAL_MS = 30_000
# A relay answers an operator twice a second.
_RELAY_TIMEOUT_MS = 1500
# Longer than the backoff after which a restarted relay has dialled every operator.
_IMPAIRMENT_DELAY_MS = 1500
_MIN_SLOW_WRITE_MS = 150
_SLOW_WRITE_FACTOR = 4
_WRITE_COUNT = 7
_WRITE_RETENTION_MS = 60_000


class TimedStorage:
    """A `LogStorage` that keeps the durations of its latest writes."""

    def __init__(self, storage: LogStorage, read_time_ms: Callable[[], int]) -> None:
        self._storage, self._read_time_ms = storage, read_time_ms
        self._writes = deque([(0, 0)] * _WRITE_COUNT, _WRITE_COUNT)  # End and duration.

    def compute_write_ms(self) -> int:
        """Return the median duration, which no single stall or step of the clock can raise."""
        now_ms = self._read_time_ms()
        return median_low(
            duration_ms if abs(now_ms - end_ms) < _WRITE_RETENTION_MS else 0
            for end_ms, duration_ms in self._writes
        )

    def read_state(self) -> DurableState:
        return self._storage.read_state()

    def read_last_index(self) -> int:
        return self._storage.read_last_index()

    def read_membership_entries(self) -> list[LogEntry]:
        return self._storage.read_membership_entries()

    def read_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[LogEntry]:
        return self._storage.read_entries(start_index, stop_index, max_bytes)

    def write(self, state: DurableState, entries: Sequence[LogEntry]) -> None:
        start_ms = self._read_time_ms()
        self._storage.write(state, entries)
        end_ms = self._read_time_ms()
        self._writes.append((end_ms, end_ms - start_ms))


class Handover:
    """condition and resigned_term are for this operator's heartbeats."""

    def __init__(self, ledger: LocalLedger, peers: PeerMonitor, storage: TimedStorage) -> None:
        self.condition, self.resigned_term = Condition(), 0
        self._ledger, self._peers, self._storage = ledger, peers, storage
        self._due_ms = -math.inf
        self._relay_message_ms: dict[str, float] = {}
        self._impaired_ms = math.inf

    def record_relay(self, name: str) -> None:
        self._relay_message_ms[name] = self._ledger.now_ms

    def get_impairments(self) -> dict[str, str]:
        conditions = self._peers.get_conditions() | {self._ledger.replica.name: self.condition}
        return {name: each.impairment for name, each in conditions.items() if each.impairment}

    def tick(self, is_code_replaced: bool) -> bool:
        """Return whether this operator has just stepped down."""
        ledger, others = self._ledger, self._peers.get_conditions().values()
        self._update_condition(others)
        jobs = ledger.state.jobs
        needs_earlier_release = bool(self._peers.list_running_outdated_operators())
        quarantined_names = ledger.state.faults.quarantined_names
        is_faulty = ledger.replica.name in quarantined_names and not quarantined_names.issuperset(
            self._peers.list_reachable_peers()
        )
        is_unfit = bool(jobs.active) and (is_code_replaced or needs_earlier_release or is_faulty)
        is_impaired = bool(self.condition.impairment) and not all(x.impairment for x in others)
        ledger.avoids_leadership = is_unfit or is_impaired
        if not ledger.replica.is_leader:
            if ledger.replica.leader_name:  # The attempt has succeeded.
                self._due_ms = ledger.now_ms
            self._due_ms = max(self._due_ms, ledger.now_ms + _MIN_LEADERSHIP_MS)
        elif ledger.avoids_leadership and ledger.now_ms >= self._due_ms:
            cause = "it cannot run the active jobs" if is_unfit else self.condition
            logger.warning("This operator steps down: %s", cause)
            self._due_ms = ledger.now_ms + _ATTEMPT_INTERVAL_MS
            self.resigned_term = ledger.replica.term
            ledger.replica.step_down()
            return True
        return False

    def _update_condition(self, others: Collection[Condition]) -> None:
        now_ms, write_ms = self._ledger.now_ms, self._storage.compute_write_ms()
        last_message_ms = self._relay_message_ms.values()
        relay_count = sum(now_ms < each + _RELAY_TIMEOUT_MS for each in last_message_ms)
        impairment = _find_impairment(relay_count, write_ms, others)
        self._impaired_ms = min(self._impaired_ms, now_ms) if impairment else math.inf
        is_persistent = now_ms >= self._impaired_ms + _IMPAIRMENT_DELAY_MS
        self.condition = Condition(relay_count, write_ms, impairment if is_persistent else "")


def _find_impairment(relay_count: int, write_ms: int, others: Collection[Condition]) -> str:
    """Slow writes come first, because they also delay the relays' replies."""
    if not others:
        return ""
    typical_ms = median_low(each.write_ms for each in others)
    if write_ms >= max(_MIN_SLOW_WRITE_MS, _SLOW_WRITE_FACTOR * typical_ms):
        return Impairment.SLOW_WRITES
    relay_counts = [each.relay_count for each in others]
    if relay_count < (median_low(relay_counts) if relay_count else max(relay_counts)):
        return Impairment.MISSING_RELAYS
    return ""

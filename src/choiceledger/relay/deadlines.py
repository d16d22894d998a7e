"""Finds the nodes that send heartbeats but hang, or compute far more slowly than their peers.

A node pads its work to a public size, so its peers' answer times predict its own. A node that
exceeds that *deadline* spends its credit, and is *overdue* once none is left. It stays overdue
until it meets a deadline again. The leader decides whether a job can do without it.

Every input is public: times of padded answers, and padded sizes. See journal/gray-failures.md.
"""

import math
from collections import deque
from collections.abc import Container
from dataclasses import dataclass

# A deadline is this long, plus a multiple of the predicted time. It covers a lossy link.
_BASE_MS = 2000
_DEADLINE_FACTOR = 4
_MAX_CREDIT_MS = 6000
_CREDIT_PER_MS = 0.02
# At this interval, a query that omits a node waits for this multiple, so that it can recover.
_PROBE_INTERVAL_MS = 10_000
_PROBE_FACTOR = 1.5
# A node that is sound but slower than that gets a whole deadline at this interval.
_RETRY_INTERVAL_MS = 600_000
_RECENT_QUERY_COUNT = 64
# A check takes time for each recent query. It is for the oldest query that awaits the node.
_CHECK_INTERVAL_MS = 200


@dataclass(slots=True, eq=False)
class PeerTimes:
    """The timely answers to one query, from the node_count nodes that have work for it.

    elapsed_ms is that of the latest, or the time so far while most have yet to answer.
    """

    job_id: str
    sent_ms: float
    node_count: int
    answer_count: int = 0
    elapsed_ms: float = 0.0
    max_work_size: int = 0
    is_first_of_job: bool = False

    @property
    def is_known(self) -> bool:
        return 2 * self.answer_count >= max(self.node_count, 1)

    def adopt_times(self, elapsed_ms: float, work_size: int) -> None:
        """Use those of other relays, if too few of this one's nodes have answered."""
        if not self.is_known:
            self.answer_count, self.elapsed_ms = max(self.node_count, 1), elapsed_ms
            self.max_work_size = max(self.max_work_size, work_size)


@dataclass(slots=True)
class NodeTimes:
    """One link's record. lateness_ms is the credit that was spent as of charged_ms."""

    work_size: int = 0
    answered_ms: float = -math.inf
    lateness_ms: float = 0.0
    charged_ms: float = 0.0
    is_overdue: bool = False
    retry_ms: float = 0.0
    check_ms: float = 0.0
    probe_ms: float = 0.0
    probe: PeerTimes | None = None

    def compute_credit_ms(self, now_ms: float) -> float:
        regained_ms = _CREDIT_PER_MS * (now_ms - self.charged_ms)
        return _MAX_CREDIT_MS - max(self.lateness_ms - regained_ms, 0)

    def charge_lateness(self, lateness_ms: float, now_ms: float) -> None:
        credit_ms = self.compute_credit_ms(now_ms) - lateness_ms
        self.lateness_ms, self.charged_ms = _MAX_CREDIT_MS - max(credit_ms, 0), now_ms
        if credit_ms <= 0 and not self.is_overdue:
            self.is_overdue, self.retry_ms = True, now_ms + _RETRY_INTERVAL_MS
            self.probe_ms = now_ms + _PROBE_INTERVAL_MS


class Deadlines:
    def __init__(self) -> None:
        self._recent: deque[PeerTimes] = deque(maxlen=_RECENT_QUERY_COUNT)

    def add_query(self, peers: PeerTimes) -> None:
        peers.is_first_of_job = all(each.job_id != peers.job_id for each in self._recent)
        self._recent.append(peers)

    def record_answer(
        self, node: NodeTimes, peers: PeerTimes, has_work: bool, now_ms: float
    ) -> None:
        """has_work says whether node has eligible residents, so that its time predicts others."""
        if (lateness_ms := self._measure_lateness(node, peers, now_ms)) > 0:
            node.charge_lateness(lateness_ms, now_ms)
            return
        node.is_overdue = False
        if has_work:
            peers.answer_count += 1
            peers.elapsed_ms = now_ms - peers.sent_ms
            peers.max_work_size = max(peers.max_work_size, node.work_size)

    def check_node(self, node: NodeTimes, peers: PeerTimes, now_ms: float) -> bool:
        """Return whether node, for which the query of peers waits, has just become overdue."""
        if node.is_overdue or now_ms < node.check_ms:
            return False
        node.check_ms = now_ms + _CHECK_INTERVAL_MS
        lateness_ms = self._measure_lateness(node, peers, now_ms)
        if lateness_ms > node.compute_credit_ms(now_ms):
            node.charge_lateness(lateness_ms, now_ms)
        return node.is_overdue

    def end_wait(self, node: NodeTimes, peers: PeerTimes, now_ms: float) -> bool:
        """Return whether a query that omits node has waited long enough for it.

        A node that recovered between jobs has had no query to show it. So a job's first query
        waits for one more answer like its peers': their mean interval after the latest.
        """
        if now_ms >= node.probe_ms:
            node.probe, node.probe_ms = peers, now_ms + _PROBE_INTERVAL_MS
        is_probe = node.probe is peers
        if not (is_probe or peers.is_first_of_job):
            return True
        if not peers.is_known:
            return False
        if not is_probe or now_ms < node.retry_ms:
            factor = _PROBE_FACTOR if is_probe else min(_PROBE_FACTOR, 1 + 1 / peers.answer_count)
            start_ms = self._find_start_times().get(peers, peers.sent_ms)
            return now_ms >= start_ms + factor * _predict_ms(node, peers, start_ms, 1)
        if self._measure_lateness(node, peers, now_ms) <= 0:
            return False
        node.retry_ms = now_ms + _RETRY_INTERVAL_MS
        return True

    def discard_jobs(self, active_job_ids: Container[str]) -> None:
        recent = (each for each in self._recent if each.job_id in active_job_ids)
        self._recent = deque(recent, _RECENT_QUERY_COUNT)

    def _measure_lateness(self, node: NodeTimes, peers: PeerTimes, now_ms: float) -> float:
        """A node that answers other queries makes progress, and any recent one may occupy it."""
        earliest_ms = max(peers.sent_ms + peers.elapsed_ms, node.answered_ms) + _BASE_MS
        if not peers.is_known or now_ms <= earliest_ms:
            return 0
        start_times_ms = {peers: peers.sent_ms} | self._find_start_times()
        own_start_ms = max(start_times_ms[peers], node.answered_ms)
        job_count = len({each.job_id for each in self._recent})
        deadline_ms = _BASE_MS + max(
            min(start_ms, own_start_ms)
            + _DEADLINE_FACTOR * _predict_ms(node, each, start_ms, job_count)
            for each, start_ms in start_times_ms.items()
        )
        return now_ms - deadline_ms

    def _find_start_times(self) -> dict[PeerTimes, float]:
        """Nodes compute a job's queries in turn, so each starts when its predecessor has ended."""
        start_times_ms, end_times_ms = {}, dict[str, float]()
        for each in self._recent:
            start_times_ms[each] = max(each.sent_ms, end_times_ms.get(each.job_id, 0))
            end_times_ms[each.job_id] = max(each.sent_ms + each.elapsed_ms, start_times_ms[each])
        return start_times_ms


def _predict_ms(node: NodeTimes, peers: PeerTimes, start_ms: float, job_count: int) -> float:
    """A node that is larger than every peer may have a backlog of job_count queries."""
    ratio = node.work_size / peers.max_work_size if peers.max_work_size else 1
    duration_ms = max(peers.sent_ms + peers.elapsed_ms - start_ms, 0)
    return duration_ms * (1 + job_count * max(ratio - 1, 0))

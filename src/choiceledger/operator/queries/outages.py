"""Decides when a job waits for missing nodes, and records which nodes are absent.

The state machine enforces a job's outage limit. The shorter wait for a smaller outage is the
leader's, and starts at a time on the ledger, so a failover does not repeat it.
See journal/outages.md.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import create_bitmap, encode_indices
from choiceledger.ledger.jobs.records import Job, get_chosen_id
from choiceledger.ledger.residents.consent import extend_column
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.queries.node_directory import NodeDirectory
from choiceledger.queries.node_weights import (
    WeightCalibration,
    calibrate_weights,
    choose_min_replicate_count,
    has_improbable_absence,
    measure_imbalance,
)
from choiceledger.queries.records import NodeImbalance
from choiceledger.queries.silent_groups import find_silent_groups

OUTAGE_WAIT_MS = 120_000
# The age of the resident counts that decide a wait, and the shortest wait that the ledger records.
_UPDATE_INTERVAL_MS = 1000
# A region's nodes reconnect within a second of each other, which is the links' longest backoff.
_MAX_RETURN_PAUSE_MS = 1500
# Of the wait so far, so that a brief one, as when nodes change relays, stays brief.
_RETURN_PAUSE_FRACTION = 0.2
# Smaller changes in the share of missing residents are the ordinary churn of a large consortium.
_MIN_RETURNED_SHARE = 0.0025
_MIN_REPORTED_SHARE = 0.01
# A decision takes time for each node, so waiting jobs together make one every 40 ms among 2,000.
_NODES_CHECKED_PER_MS, _MIN_CHECK_INTERVAL_MS = 50, 5
# A consortium of 2,000 nodes adds an entry every 200 s at most.
_ABSENCE_INTERVAL_MS_PER_NODE = 100

# The eligible residents on each missing node, and 0 for every other node.
MissingCounts = NDArray[np.intp]
_NO_INDICES = np.zeros(0, np.intp)


class Silences(NamedTuple):
    """What the missing nodes' times and histories show. The default is for a search query.

    Attributes:
        is_grouped: by node, whether it fell silent together with others.
        is_recent_outage: whether they would widen the intervals, and may yet return.
    """

    is_grouped: NDArray[np.bool_] = np.zeros(0, np.bool_)
    is_recent_outage: bool = False


class OutageGate:
    """One job's wait for missing nodes.

    Attributes:
        ended_ms: when the latest wait ended.
        omitted_names: the overdue nodes for which the job's queries do not wait.
    """

    def __init__(
        self,
        ledger: LocalLedger,
        node_directory: NodeDirectory,
        propose_entry: Callable[[entries.Entry], int],
    ) -> None:
        self.ended_ms = -math.inf
        self.omitted_names = frozenset[str]()
        self._omission_key: object = None
        self._ledger, self._node_directory, self._propose_entry = (
            ledger,
            node_directory,
            propose_entry,
        )
        self._eligible_counts = np.zeros(0, np.intp)
        self._count_key: object = None
        # The residents who were missing before nodes last returned, or 0 while there is no wait.
        self._missing_count = 0
        self._is_blocked = self._is_admitted = False
        self._admission_due_ms = -math.inf
        self._started_ms = self._return_pause_ms = 0.0
        self._checked_ms = self._blocked_total_ms = 0.0
        self._returned_ms = self._report_ms = -math.inf

    def find_awaited_nodes(self, job: Job) -> NDArray[np.bool_]:
        is_awaited = self._node_directory.find_ready_nodes(job.job_id)
        if self.omitted_names:
            is_awaited &= ~self._node_directory.find_nodes(self.omitted_names)
        return is_awaited

    def update_omissions(
        self, job: Job, time_ms: int, is_waiting_for: Callable[[frozenset[str]], bool]
    ) -> bool:
        """Omit the overdue nodes if the job could spare them as absent. Return whether that is new.

        Otherwise its open query waits for them, and the job is paused as for an outage.
        """
        names, previous_names = self._node_directory.overdue_names, self.omitted_names
        key = names, bool(names) and self._ledger.now_ms // _UPDATE_INTERVAL_MS
        if key == self._omission_key:
            return False
        self._omission_key, self.omitted_names = key, names
        if names:
            counts = self._get_eligible_counts(job, time_ms)
            missing_counts = counts * ~self.find_awaited_nodes(job)
            arguments = job, missing_counts, int(counts.sum()), time_ms
            if self._must_wait(*arguments, Silences()):
                self.omitted_names = frozenset()
                if is_waiting_for(names):
                    self.report_outage(*arguments)
        return self.omitted_names != previous_names

    def admit_query(self, job: Job, time_ms: int) -> bool:
        """Return whether a job without queries may open one. Otherwise it may be paused."""
        if self._ledger.now_ms >= self._admission_due_ms:
            self._is_admitted = self._decide_admission(job, time_ms)
            state = self._ledger.state
            interval_ms = len(state.registry.nodes) / _NODES_CHECKED_PER_MS
            interval_ms = max(interval_ms, _MIN_CHECK_INTERVAL_MS)
            interval_ms *= 1 + len(state.jobs.list_competitors(job))
            self._admission_due_ms = self._ledger.now_ms + interval_ms
        return self._is_admitted

    def _decide_admission(self, job: Job, time_ms: int) -> bool:
        now_ms, was_blocked = self._ledger.now_ms, self._is_blocked
        self._blocked_total_ms += was_blocked * (now_ms - self._checked_ms)
        self._checked_ms = now_ms
        is_awaited = self.find_awaited_nodes(job)
        counts = np.zeros(len(is_awaited), np.intp)
        if not is_awaited.all():
            counts = self._get_eligible_counts(job, time_ms)
        missing_counts, eligible_count = counts * ~is_awaited, int(counts.sum())
        missing_count = int(missing_counts.sum())
        if self._missing_count - missing_count > _MIN_RETURNED_SHARE * eligible_count:
            self._missing_count, self._returned_ms = missing_count, now_ms
        silences = self.assess_silences(job, missing_counts, time_ms)
        self._is_blocked = self.require_wait(job, missing_counts, eligible_count, time_ms, silences)
        if self._is_blocked:
            if now_ms >= self._report_ms:
                self.report_outage(job, missing_counts, eligible_count, time_ms)
            # Only a query can show that a straggler has recovered.
            unready_counts = counts * ~self._node_directory.find_ready_nodes()
            return not self._must_wait(job, unready_counts, eligible_count, time_ms, silences)
        if was_blocked:
            self.ended_ms = now_ms
            pause_ms = _RETURN_PAUSE_FRACTION * (now_ms - self._started_ms)
            self._return_pause_ms = min(pause_ms, _MAX_RETURN_PAUSE_MS)
        if missing_count and now_ms < self._returned_ms + self._return_pause_ms:
            return False
        self._missing_count = 0
        return True

    def assess_silences(
        self,
        job: Job,
        missing_counts: MissingCounts,
        time_ms: int,
        silent_indices: NDArray[np.intp] = _NO_INDICES,
    ) -> Silences:
        """silent_indices are the nodes that were ready for a query, and did not answer it."""
        silence_ms = np.full(len(missing_counts), np.nan)
        if not len(indices := np.flatnonzero(missing_counts)):
            return Silences(missing_counts > 0)
        # Nodes of which nothing is known may have failed together.
        silence_ms[indices] = np.nan_to_num(self._node_directory.measure_silences(indices))
        is_ready = self._node_directory.find_ready_nodes()
        silence_ms[silent_indices[is_ready[silent_indices]]] = 0
        for index, listed_ms in self._ledger.state.registry.absence_times_ms.items():
            if silence_ms[index] < OUTAGE_WAIT_MS and not is_ready[index]:
                silence_ms[index] = OUTAGE_WAIT_MS + max(time_ms - listed_ms, 0)
        is_straggler = is_ready & ~self.find_awaited_nodes(job)
        silence_ms[is_straggler | (missing_counts == 0)] = np.nan
        is_grouped, is_recent = find_silent_groups(silence_ms), silence_ms < OUTAGE_WAIT_MS
        # Most groups of a coincidence dissolve in the wait.
        if (is_grouped & is_recent).any():
            return Silences(is_grouped, True)
        # Until nodes have histories, churn is a lasting surplus, so a job waits that long in all.
        if self._blocked_total_ms >= OUTAGE_WAIT_MS or not is_recent.any():
            return Silences(is_grouped)
        counts, percents = (
            self._get_eligible_counts(job, time_ms),
            self._node_directory.get_absence_percents(),
        )
        return Silences(is_grouped, has_improbable_absence(counts, percents, ~is_recent))

    def require_wait(
        self,
        job: Job,
        missing_counts: MissingCounts,
        eligible_count: int,
        time_ms: int,
        silences: Silences,
    ) -> bool:
        """Start or continue a wait and return True, unless the job can spare those residents."""
        self._admission_due_ms = -math.inf
        if not self._must_wait(job, missing_counts, eligible_count, time_ms, silences):
            return False
        if not self._missing_count:
            self._started_ms = self._ledger.now_ms
            self._report_ms = self._ledger.now_ms + _UPDATE_INTERVAL_MS
        self._missing_count = max(self._missing_count, int(missing_counts.sum()))
        return True

    def report_outage(
        self, job: Job, missing_counts: MissingCounts, eligible_count: int, time_ms: int
    ) -> None:
        """Pause the job, unless it is paused for nearly the same nodes."""
        self._report_ms = self._ledger.now_ms + _UPDATE_INTERVAL_MS
        missing_nodes = create_bitmap(np.flatnonzero(missing_counts))
        changed_indices = list(missing_nodes ^ job.missing_nodes)
        changed_count = self._get_eligible_counts(job, time_ms)[changed_indices].sum()
        is_reported = job.missing_nodes and job.reason.startswith("outage")
        if not is_reported or changed_count >= _MIN_REPORTED_SHARE * eligible_count:
            reason = _describe_outage(job, missing_counts, eligible_count)
            if any(self._ledger.state.registry.nodes[index].is_revoked for index in missing_nodes):
                reason += ". An administrator must move or retire the residents of a revoked node"
            entry = entries.JobPaused(job.job_id, reason, time_ms, missing_nodes.serialize())
            self._propose_entry(entry)

    def count_spare_residents(self, job: Job, eligible_count: int, time_ms: int) -> int:
        """Return how many residents on any nodes a seal may now leave unreachable."""
        limits = job.outage_limits
        percent = 100 if _has_waited(job, time_ms) else job.outage_tolerance_percent
        return eligible_count * min(percent, limits.limit_percent) // 100

    def compute_calibration(self, job: Job, silent_indices: NDArray[np.intp]) -> WeightCalibration:
        """Return the weights by which the nodes that will probably answer stand for the others."""
        is_present = self.find_awaited_nodes(job)
        is_present[silent_indices] = False
        calibration = WeightCalibration()
        if not is_present.all():
            counts, percents = (
                self._get_eligible_counts(job),
                self._node_directory.get_absence_percents(),
            )
            calibration = calibrate_weights(counts, percents, is_present)
        if job.context.allows_comparison:
            counts = self._get_eligible_counts(job)
            count = choose_min_replicate_count(counts * is_present) or int(counts.sum()) + 1
            calibration = replace(calibration, min_replicate_count=count)
        return calibration

    def compute_imbalance(
        self,
        job: Job,
        has_answered: NDArray[np.bool_],
        calibration: WeightCalibration,
        silences: Silences,
    ) -> NodeImbalance:
        """has_answered lacks the nodes that were registered after the query opened."""
        counts, percents = (
            self._get_eligible_counts(job),
            self._node_directory.get_absence_percents(),
        )
        nodes, percent = slice(len(has_answered)), entries.DEFAULT_OUTAGE_TOLERANCE_PERCENT
        is_grouped = silences.is_grouped[nodes]
        return measure_imbalance(
            counts[nodes], percents[nodes], has_answered, calibration, percent, is_grouped
        )

    def _must_wait(
        self,
        job: Job,
        missing_counts: MissingCounts,
        eligible_count: int,
        time_ms: int,
        silences: Silences,
    ) -> bool:
        missing_count, limits = int(missing_counts.sum()), job.outage_limits
        if eligible_count < entries.MINIMUM_COHORT_SIZE:
            return False  # Opening a query fails the job, with the right reason.
        if (
            silences.is_recent_outage
            and limits.tolerance_percent is None
            and not _has_waited(job, time_ms)
        ):
            return True
        if missing_count <= self.count_spare_residents(job, eligible_count, time_ms):
            return False
        # In a small consortium, a node that has left would otherwise delay every job for a week.
        percent = min(entries.DEFAULT_OUTAGE_TOLERANCE_PERCENT, limits.limit_percent)
        absent_indices = list(self._ledger.state.registry.absence_times_ms)
        return (
            limits.tolerance_percent is not None
            or 100 * missing_count > percent * eligible_count
            or int(missing_counts[absent_indices].sum()) < missing_count
        )

    def _get_eligible_counts(self, job: Job, time_ms: int | None = None) -> NDArray[np.intp]:
        """time_ms defaults to the opening of the job's newest query."""
        state = self._ledger.state
        time_ms = job.queries[-1].entry.time_ms if time_ms is None else time_ms
        period = self._ledger.now_ms // _UPDATE_INTERVAL_MS
        key = period, len(state.registry.nodes), len(job.excluded_nodes)
        if key != self._count_key:
            self._count_key = key
            self._eligible_counts = state.jobs.funding.count_eligible_by_node(job, time_ms)
        return self._eligible_counts


class AbsenceRecorder:
    """Keeps the ledger's list of the nodes that have not been ready for OUTAGE_WAIT_MS."""

    def __init__(self, ledger: LocalLedger, node_directory: NodeDirectory) -> None:
        self._ledger, self._node_directory = ledger, node_directory
        self._unready_ms = np.zeros(0)
        self._checked_ms = self._next_entry_ms = ledger.now_ms

    def tick(self, compute_time_ms: Callable[[], int | None]) -> None:
        now_ms, state = self._ledger.now_ms, self._ledger.state
        if now_ms < self._checked_ms + _UPDATE_INTERVAL_MS:
            return
        is_unready = ~self._node_directory.find_ready_nodes() | self._find_small_overdue_nodes()
        # Counting checks instead of elapsed time keeps a paused leader from blaming the nodes.
        unready_ms = extend_column(self._unready_ms, len(is_unready)) + _UPDATE_INTERVAL_MS
        self._unready_ms, self._checked_ms = unready_ms * is_unready, now_ms
        was_absent = np.zeros_like(is_unready)
        was_absent[list(state.registry.absence_times_ms)] = True
        is_absent = (is_unready & was_absent) | (self._unready_ms > OUTAGE_WAIT_MS)
        if (
            now_ms >= self._next_entry_ms
            and not state.is_legacy
            and (is_absent != was_absent).any()
            and (time_ms := compute_time_ms()) is not None
        ):
            self._next_entry_ms = now_ms + _ABSENCE_INTERVAL_MS_PER_NODE * len(is_absent)
            node_indices = encode_indices(np.flatnonzero(is_absent))
            self._ledger.propose(entries.AbsentNodesListed(node_indices, time_ms))

    def _find_small_overdue_nodes(self) -> NDArray[np.bool_]:
        """Jobs wait for a larger one anyway, and a week on the list would end that silently."""
        is_small, consent = (
            self._node_directory.find_nodes(self._node_directory.overdue_names),
            self._ledger.state.consent,
        )
        max_count = entries.DEFAULT_OUTAGE_TOLERANCE_PERCENT * len(consent) / 100
        for index in np.flatnonzero(is_small).tolist():
            is_small[index] = len(consent.get_roster(index)) <= max_count
        return is_small


def _describe_outage(job: Job, missing_counts: MissingCounts, eligible_count: int) -> str:
    missing_count, node_count = int(missing_counts.sum()), np.count_nonzero(missing_counts)
    limit_percent = job.outage_limits.limit_percent
    condition = (
        f"until at most {limit_percent}% are missing"
        if 100 * missing_count > limit_percent * eligible_count
        else f"for up to {OUTAGE_WAIT_MS // 1000} s"
    )
    return (
        f"outage: {missing_count / eligible_count:.1%} of the eligible residents are on "
        f"{node_count} unreachable node{'s' if node_count > 1 else ''}. The job waits {condition}, "
        f"at no cost; `choiceledger job continue {get_chosen_id(job.job_id)}` goes on without them"
    )


def _has_waited(job: Job, time_ms: int) -> bool:
    """A start in the distant future was recorded under a clock that was wrong."""
    started_ms = job.outage_started_ms
    return started_ms is not None and abs(time_ms - started_ms) >= OUTAGE_WAIT_MS

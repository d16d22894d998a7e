"""Checks what jobs report about absent residents, and that no ready node is called unreachable."""

import bisect
import itertools

import numpy as np

from tests.history.history import History, Violations
from tests.history.replay import ABSENCE_CAUSES, OUTAGE_TOLERANCE_PERCENT, Job, Replay

_COVERAGE_FIELDS = ("included", *ABSENCE_CAUSES)
# A frozen node counts as ready until its link has been silent for 3 s.
_POLL_MARGIN_SECONDS = 5.0


def check_coverage(history: History, replay: Replay, violations: Violations) -> None:
    """Compare each read's coverage and outage warning with the job's replayed steps."""
    expectations = {job_id: _compute_coverages(job) for job_id, job in replay.jobs.items()}
    for read in {id(read.body): read for read in history.select_successes("read")}.values():
        status, coverages = read.body, expectations.get(read.job_id, [])
        if not 0 < status["step"] <= len(coverages):
            continue
        shares, max_unreachable_share = coverages[status["step"] - 1]
        violations.require(
            np.allclose([status["coverage"][name] for name in _COVERAGE_FIELDS], shares, rtol=0),
            "P4.coverage",
            f"{read} returned {status['coverage']}; the replay gives {shares}",
        )
        violations.require(
            100 * max_unreachable_share <= OUTAGE_TOLERANCE_PERCENT
            or any(warning.startswith("outage") for warning in status["warnings"]),
            "P4.outage_warning",
            f"{read} has no outage warning, although {max_unreachable_share=}",
        )


def _list_relay_changes(history: History, node_count: int) -> list[tuple[int, int]]:
    """Return the commit indices before each kill of a relay, and once its nodes had all moved."""
    polls, changes = history.select_successes("status"), []
    for fault in (fault for fault in history.faults if fault["name"] == "kill_relay"):
        time = fault["start"]
        first_index = max((p.body["commit_index"] for p in polls if p.end < time), default=0)
        last_indices = (
            poll.body["commit_index"]
            for poll in polls
            if time < poll.start < fault["end"]
            and poll.body["role"] == "leader"
            and poll.body["relay_count"] < poll.body["expected_relay_count"]
            and poll.body["ready_node_count"] == node_count
        )
        changes.append((first_index, next(last_indices, 0)))
    return changes


def check_unreachable_nodes(history: History, replay: Replay, violations: Violations) -> None:
    """A step may count residents as unreachable only if some poll shows a node as not ready.

    The exception is a query that was open while nodes changed relays, which no poll may show. A
    node that a poll shows as overdue counts as not ready only while a fault slows one down.
    """
    polls = history.select_successes("status")
    node_count = len(np.unique(replay.columns["node"]))
    outage_times = [poll.start for poll in polls if poll.body["ready_node_count"] < node_count]
    outage_times += (
        poll.start
        for fault in history.faults
        if fault["name"] in ("hang_node", "slow_down_node")
        for poll in polls
        if fault["start"] < poll.start < fault["end"] and poll.body["overdue_node_count"]
    )
    outage_times.sort()
    commit_indices = list(itertools.accumulate((p.body["commit_index"] for p in polls), max))
    changes = _list_relay_changes(history, node_count)
    for step in (step for job in replay.jobs.values() for step in job.steps):
        if any(first < step.sealed_index and step.opened_index <= last for first, last in changes):
            continue
        before = bisect.bisect_left(commit_indices, step.opened_index) - 1
        after = bisect.bisect_left(commit_indices, step.entry.index)
        if step.absent_counts["unreachable"] and before >= 0 and after < len(polls):
            violations.require(
                bisect.bisect(outage_times, polls[before].start - _POLL_MARGIN_SECONDS)
                < bisect.bisect(outage_times, polls[after].end + _POLL_MARGIN_SECONDS),
                "P4.ready_node",
                f"query {step.opened_index} has {step.absent_counts}, although all {node_count} "
                f"nodes were ready from {polls[before].start:.1f} to {polls[after].end:.1f}",
            )


def _compute_coverages(job: Job) -> list[tuple[np.ndarray, float]]:
    """Return for each step the budget-weighted shares so far, and the largest unreachable one."""
    if not job.steps:
        return []
    counts = np.array([(step.cohort_size, *step.absent_counts.values()) for step in job.steps])
    shares = counts / np.array([[step.eligible_count] for step in job.steps])
    costs = np.array([[float(step.plan["rho_units"])] for step in job.steps])
    means = (costs * shares).cumsum(axis=0) / costs.cumsum(axis=0).clip(1)
    return list(zip(means, np.maximum.accumulate(shares[:, -1]), strict=True))

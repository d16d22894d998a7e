"""What a history exercised, and how long recovery took."""

import bisect
import collections
import hashlib
import itertools
import statistics
from typing import Any

import numpy as np

from tests.history.checker import get_answer_seconds, group_revocations
from tests.history.estimates import compute_z_scores
from tests.history.history import History
from tests.history.replay import Job, Replay, Step

_MIN_REPORTED_GAP_SECONDS = 2.0


def summarize_history(history: History, replay: Replay) -> dict[str, Any]:
    outcomes = collections.defaultdict(collections.Counter)
    for request in history.requests:
        outcomes[request.kind][request.outcome] += 1
    reads = history.select_requests("read")
    duration_seconds = reads[-1].start - reads[0].start if len(reads) > 1 else 0
    answer_seconds = list(map(get_answer_seconds, group_revocations(history)))
    steps = [step for job in replay.jobs.values() for step in job.steps]
    move_steps, ledger = [step for step in steps if step.plan["moves"]], history.ledger
    step_seconds = [
        (later.entry.payload.time_ms - earlier.entry.payload.time_ms) / 1000
        for job in replay.jobs.values()
        for earlier, later in itertools.pairwise(job.steps)
    ]
    trajectory = b"".join(np.array(step.parameters, "<f4").tobytes() for step in steps)
    return {
        "seconds": round(duration_seconds),
        "reads_per_second": round(len(reads) / (duration_seconds or 1)),
        "max_recorder_lag_seconds": round(history.max_recorder_lag_seconds, 2),
        "outcomes": {kind: dict(counts) for kind, counts in outcomes.items()},
        "exports": {operator: len(entries) for operator, entries in history.exports.items()},
        "term_count": len({entry.term for entry in ledger}) - 1,
        "entries": dict(replay.counts),
        "jobs": dict(collections.Counter(job.state for job in replay.jobs.values())),
        "refusal_count": sum(int(np.count_nonzero(job.refused_at)) for job in replay.jobs.values()),
        "steps_with_late_nodes": sum(bool(step.absent_counts["late"]) for step in steps),
        "steps_with_unreachable_nodes": sum(
            bool(step.absent_counts["unreachable"]) for step in steps
        ),
        "max_queries_in_flight": max(
            map(_count_queries_in_flight, replay.jobs.values()), default=0
        ),
        "steps_with_moves": len(move_steps),
        "rejected_moves": sum(not step.entry.payload.accepted_index for step in move_steps),
        "steps_opened_in_earlier_terms": sum(
            ledger[step.opened_index - 1].term < step.entry.term for step in steps
        ),
        "z_scores_of_converged_fits": {
            job_id: {name: round(score, 2) for name, score in scores.items()}
            for job_id, scores in compute_z_scores(history, replay).items()
        },
        "smallest_cohort": min((step.cohort_size for step in steps), default=None),
        "trajectory_sha256": hashlib.sha256(trajectory).hexdigest(),
        "step_seconds": _summarize_durations(step_seconds),
        "revocation_seconds": _summarize_durations([s for s in answer_seconds if s is not None]),
        "recorder_lag_seconds_per_revocation": _summarize_durations(
            [request.recorder_lag_seconds for request in history.select_requests("revoke")]
        ),
        "revocations_without_any_operator": answer_seconds.count(None),
        "failovers": _measure_failovers(history),
        "gaps_without_steps": _list_step_gaps(steps),
    }


def _count_queries_in_flight(job: Job) -> int:
    """Return the most queries that were open at once, among those that became steps."""
    opened_indices = [step.opened_index for step in job.steps]
    counts = (bisect.bisect(opened_indices, s.entry.index) - i for i, s in enumerate(job.steps))
    return max(counts, default=0)


def _list_step_gaps(steps: list[Step]) -> list[tuple[float, float]]:
    """Return the start and the seconds of each long gap between any jobs' steps, in ledger time."""
    times = sorted(step.entry.payload.time_ms / 1000 for step in steps)
    return [
        (round(start, 1), round(end - start, 1))
        for start, end in itertools.pairwise(times)
        if end - start > _MIN_REPORTED_GAP_SECONDS
    ]


def _summarize_durations(seconds: list[float]) -> dict[str, float]:
    if not seconds:
        return {}
    return {
        "count": len(seconds),
        "median": round(statistics.median(seconds), 3),
        "max": round(max(seconds), 3),
    }


def _measure_failovers(history: History) -> list[dict[str, Any]]:
    """For each term, the time until a client read a step that was committed in that term.

    It is measured from the kill if the local driver recorded one, and otherwise from the start of
    the previous leader's last status reply as leader, which is up to 0.2 s earlier.
    """
    ledger, first_step_times, last_leader_times = history.ledger, {}, {}
    for read in history.select_successes("read"):
        if read.body["step"] and read.body["commit_index"] <= len(ledger):
            term = ledger[read.body["commit_index"] - 1].term
            first_step_times[term] = min(read.end, first_step_times.get(term, read.end))
    for poll in history.select_successes("status"):
        if poll.body["role"] == "leader":
            last_leader_times[poll.body["term"]] = poll.start
    if history.faults:
        losses = [
            (fault["name"], fault["term"], fault["start"])
            for fault in history.faults
            if fault["name"] in ("kill_leader", "pause_leader", "isolate_leader")
        ]
    else:
        losses = [("unknown", term, time) for term, time in sorted(last_leader_times.items())]
    return [
        {
            "fault": name,
            "term": term,
            "time": round(loss_time, 2),
            "seconds": round(min(later_times) - loss_time, 2),
        }
        for name, term, loss_time in losses
        if (later_times := [time for later, time in first_step_times.items() if later > term])
    ]

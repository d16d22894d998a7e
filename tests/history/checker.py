"""Checks a history against the promises. It imports nothing from choiceledger."""

import bisect
import collections

from tests.history import absences, estimates, observations
from tests.history.history import History, Request, Violations
from tests.history.replay import Job, Replay
from tests.history.session import EMPTY_FILTER_JOB_NAME, NO_ANSWER, NOT_SENT, OK

REVOCATION_DEADLINE_SECONDS = 10.0
_RESPONSIVE_SECONDS = 2.0
_NEVER_APPENDED = {"refused", "rate_limited", NOT_SENT}
_EXPECTED_OUTCOMES = {OK, NO_ANSWER, "unconfirmed", "version_conflict", *_NEVER_APPENDED}


def check_history(history: History) -> tuple[Violations, Replay]:
    violations = Violations()
    _check_exports(history, violations)
    replay = _replay_ledger(history, violations)
    observations.check_linearizability(history, replay, violations)
    observations.check_trajectories(history, replay, violations)
    absences.check_coverage(history, replay, violations)
    absences.check_unreachable_nodes(history, replay, violations)
    estimates.check_z_scores(estimates.compute_z_scores(history, replay), violations)
    _check_leaders(history, violations)
    _check_resident_requests(history, replay, violations)
    _check_revocation_deadlines(history, violations)
    _check_empty_filters(replay, violations)
    _check_progress(history, replay, violations)
    return violations, replay


def group_revocations(history: History) -> list[list[Request]]:
    """Return each revocation's first pass over the operators, in the order of its attempts.

    The recorder sends a duplicate only after the whole pass has ended. A pass without an answer
    has tried every operator, so its duplicate is a second attempt at one of them and is left out.
    """
    attempts: dict[str | None, dict[str, Request]] = collections.defaultdict(dict)
    for request in history.select_requests("revoke"):
        attempts[request.revocation_id].setdefault(request.operator, request)
    return [list(by_operator.values()) for by_operator in attempts.values()]


def get_answer_seconds(attempts: list[Request]) -> float | None:
    end = min((attempt.end for attempt in attempts if attempt.is_answered), default=None)
    return None if end is None else end - attempts[0].start


def _check_exports(history: History, violations: Violations) -> None:
    violations.require(
        2 * len(history.exports) > len(history.operators),
        "progress.export",
        f"only {list(history.exports)} served an export",
    )
    ledger = history.ledger
    for operator, entries in history.exports.items():
        violations.require(
            entries[0].hash == history.ledger_id
            and entries[-1].hash == ledger[len(entries) - 1].hash,
            "P1.fork",
            f"the export of {operator} is not a prefix of the longest one",
        )


def _replay_ledger(history: History, violations: Violations) -> Replay:
    replay = Replay(violations, history.offline_fraction)
    records = collections.defaultdict(list)
    for request in history.select_successes("record"):
        records[request.body["commit_index"]].append(request)
    for entry in history.ledger:
        replay.apply_entry(entry)
        for request in records[entry.index]:
            observations.check_record(request, replay, violations)
    return replay


def _check_leaders(history: History, violations: Violations) -> None:
    leaders = collections.defaultdict(set)
    for request in history.select_successes("status"):
        if request.body["role"] == "leader":
            leaders[request.body["term"]].add(request.operator)
    for term, names in leaders.items():
        violations.require(len(names) == 1, "P1.two_leaders", f"{names} led {term=}")


def _check_resident_requests(history: History, replay: Replay, violations: Violations) -> None:
    outcomes = collections.defaultdict(set)
    for request in history.select_requests("revoke", "grant"):
        key = (request.public_key, request.request_id)
        outcomes[key].add(request.outcome)
        index = replay.request_indices.get(key)
        if request.outcome == OK:
            violations.require(
                request.body["commit_index"] == index,
                "P3.lost",
                f"{request} was confirmed at {request.body['commit_index']}; replay gives {index}",
            )
    for key, request_outcomes in outcomes.items():
        violations.require(
            not (request_outcomes <= _NEVER_APPENDED and key in replay.logged_requests),
            "P3.refused",
            f"request {key[1]} had outcomes {request_outcomes}, but is on the ledger",
        )


def _check_revocation_deadlines(history: History, violations: Violations) -> None:
    """A killed or paused operator cannot answer, so status polls tell which ones must."""
    unresponsive = collections.defaultdict(list)
    for poll in history.select_requests("status"):
        if not poll.is_answered or poll.end - poll.start > _RESPONSIVE_SECONDS:
            unresponsive[poll.operator].append(poll.start)

    def was_responsive(attempt: Request) -> bool:
        times = unresponsive[attempt.operator]
        stop_time = attempt.start + REVOCATION_DEADLINE_SECONDS
        return bisect.bisect(times, attempt.start - 1) == bisect.bisect(times, stop_time)

    def is_exempt(attempts: list[Request]) -> bool:
        start = attempts[0].start
        if history.faults:
            return any(
                fault["start"] - REVOCATION_DEADLINE_SECONDS <= start <= fault["end"]
                for fault in history.faults
                if fault["name"] == "kill_all_operators"
            )
        return not any(map(was_responsive, attempts))

    for attempts in group_revocations(history):
        seconds = get_answer_seconds(attempts)
        violations.require(
            is_exempt(attempts) if seconds is None else seconds <= REVOCATION_DEADLINE_SECONDS,
            "P3.deadline",
            f"the first answer to {attempts[0]} took {seconds} s",
        )
    for attempt in history.select_requests("revoke"):
        violations.require(
            attempt.end - attempt.start <= REVOCATION_DEADLINE_SECONDS
            or not was_responsive(attempt),
            "P3.deadline",
            f"{attempt} is late, although the operator answered every status poll",
        )


def _check_empty_filters(replay: Replay, violations: Violations) -> None:
    for job_id, job in replay.jobs.items():
        if job.entry.payload.name == EMPTY_FILTER_JOB_NAME:
            violations.require(
                job.sealed_word_counts in ([], [1], [1, 1]) and job.state != "finished",
                "P4.minimum_count",
                f"job {job_id} selects no trip, but released {job.sealed_word_counts} words",
            )


def _has_failed_minimum_count(job: Job) -> bool:
    return job.entry.payload.name == EMPTY_FILTER_JOB_NAME and "usable trips" in job.reason


def _check_progress(history: History, replay: Replay, violations: Violations) -> None:
    """Without these checks, a system that refuses everything would pass."""
    for request in history.requests:
        violations.require(
            request.outcome in _EXPECTED_OUTCOMES,
            "progress.error",
            f"{request} failed with {request.body if request.outcome != OK else ''}",
        )
    for job_id in {request.job_id for request in history.select_successes("submit")}:
        job = replay.jobs.get(job_id)
        violations.require(
            job and (job.state != "failed" or _has_failed_minimum_count(job)),
            "progress.job_failed",
            f"job {job_id} failed: {job and job.reason}",
        )
    reads = history.select_successes("read")
    violations.require(
        not any(read.body["reason"].startswith("rate limited") for read in reads),
        "progress.rate_limited",
        "the faults used up the researcher's tokens for unsealed queries",
    )
    earlier = [read.body["commit_index"] for read in reads if read.end <= history.stop_time]
    last_index = max(earlier, default=0)
    violations.require(
        any(read.body["step"] and read.body["commit_index"] > last_index for read in reads),
        "progress.stalled",
        f"no step after index {last_index} was read once the faults had ended",
    )
    for kind in ("revoke", "grant", "record"):
        violations.require(
            history.select_successes(kind), "progress.stalled", f"no {kind} request succeeded"
        )
    for fault in history.faults:
        violations.require(not fault["error"], "progress.fault", str(fault))

"""Compares each answer with the replay, and checks that the answers are linearizable.

The ledger orders all writes, so an answer is correct for certain ranges of log indices. A history
is linearizable if each request can take an index from its ranges that is at or above the index of
every request that ended before it started. Taking the lowest such index is never a worse choice,
so one pass decides this exactly.
"""

import base64
import collections
import heapq
import math
from collections.abc import Sequence
from statistics import NormalDist
from typing import Any
from unittest.mock import ANY

import numpy as np
import pytest

from tests.history.arithmetic import matches_epsilon
from tests.history.history import History, Request, Violations
from tests.history.replay import ABSENCE_CAUSES, Job, Replay
from tests.history.session import OK

_Ranges = list[tuple[int, float]]  # Inclusive and in increasing order.
_RULE_FIELDS = ("purposes", "epsilon_allowance", "institutions", "columns", "expires_at_ms")
_ABSENT_STUDY = {"epsilon_charged": 0.0, "refused_index": None} | {
    f"{cause}_query_count": 0 for cause in ABSENCE_CAUSES
}


def check_record(request: Request, replay: Replay, violations: Violations) -> None:
    """Compare a resident's record with replay, which is at the record's commit_index."""
    record, row = request.body, replay.rows[request.public_key]
    values = {name: int(column[row]) for name, column in replay.columns.items()}
    violations.require(
        (record["version"], record["is_revoked"]) == (values["version"], values["is_revoked"])
        and all(record["rule"].get(name) == replay.rules[row].get(name) for name in _RULE_FIELDS),
        "P3.record",
        f"{request} returned {record}; the ledger has {values} and {replay.rules[row]}",
    )
    studies = {study["job_id"]: study for study in record["studies"]}
    is_charge_correct = matches_epsilon(record["epsilon_spent"], values["spent"], replay.delta)
    job_ids = list(replay.jobs)[: request.earlier_job_count]
    start = 0 if request.job_count is None else max(0, len(job_ids) - request.job_count)
    violations.require(
        record["earlier_job_count"] == start
        and len(studies.keys() & job_ids[start:]) == len(record["studies"]),
        "P5.page",
        f"{request} returned {record}; it must cover jobs {start} to {len(job_ids) - 1}, once each",
    )
    for job_id in job_ids[start:]:
        job = replay.jobs[job_id]
        study = studies.get(job_id, _ABSENT_STUDY | {"state": job.state})
        charge = int(job.charged[row])
        is_charge_correct &= matches_epsilon(study["epsilon_charged"], charge, replay.delta)
        for code, name, expected in (
            ("P4.refusal", "refused_index", int(job.refused_at[row]) or None),
            ("P4.late_count", "late_query_count", int(job.late_query_counts[row])),
            ("P4.absence", "offline_query_count", int(job.offline_query_counts[row])),
            ("P4.absence", "unreachable_query_count", int(job.unreachable_query_counts[row])),
            ("P5.study", "state", job.state),
        ):
            violations.require(
                study[name] == expected,
                code,
                f"{request}: job {job_id} has {name}={study[name]}; the ledger has {expected}",
            )
    violations.require(
        is_charge_correct, "P4.charge", f"{request} returned {record}; the ledger has {values}"
    )


def check_trajectories(history: History, replay: Replay, violations: Violations) -> None:
    """Compare the steps that the operators list with the replayed ones, bit for bit."""
    listed = collections.defaultdict(list)
    for request in history.select_successes("steps"):
        listed[request.job_id] += [
            (
                *(step[name] for name in ("commit_index", "cohort_size", "eligible_count")),
                *(step[name] for name in ("accepted", "temperature")),
                {cause: step[f"{cause}_count"] for cause in ABSENCE_CAUSES},
                step["parameters"],
            )
            for step in request.body["steps"]
        ]
    for job_id in {request.job_id for request in history.select_successes("submit")}:
        replayed = [
            (
                step.entry.index,
                step.cohort_size,
                step.eligible_count,
                step.entry.payload.accepted_index != 0,
                step.plan["temperature"],
                step.absent_counts,
                step.parameters,
            )
            for step in (replay.jobs[job_id].steps if job_id in replay.jobs else [])
        ]
        violations.require(
            listed[job_id] == replayed,
            "P2.replay",
            f"the {len(listed[job_id])} steps of job {job_id} are not the {len(replayed)} replayed",
        )


def check_linearizability(history: History, replay: Replay, violations: Violations) -> None:
    locator = _Locator(history, replay, violations)
    first_attempts: dict[str, Request] = {}
    pending: list[tuple[float, int, str]] = []
    floor, witness = 0, ""
    for request in history.requests:
        while pending and pending[0][0] < request.start:
            floor, witness = max((floor, witness), heapq.heappop(pending)[1:])
        if request.request_id and first_attempts.setdefault(request.request_id, request) is request:
            index = replay.request_indices.get((request.public_key, request.request_id), math.inf)
            violations.require(
                index > floor,
                "P3.order",
                f"{request} took effect at {index}, but {witness} had already seen {floor}",
            )
        if request.outcome != OK or not (ranges := locator.locate_answer(request)):
            continue
        index = next((max(low, floor) for low, high in ranges if high >= floor), None)
        if violations.require(
            index is not None,
            "P5.stale",
            f"{request} is correct up to index {ranges[-1][1]}, but {witness} had seen {floor}",
        ):
            heapq.heappush(pending, (request.end, index, str(request)))


class _Locator:
    """Finds the log indices at which an answer is correct."""

    def __init__(self, history: History, replay: Replay, violations: Violations) -> None:
        self._ledger, self._replay, self._violations = history.ledger, replay, violations
        self._ranges_by_body: dict[int, _Ranges] = {}
        self._versions = collections.defaultdict(list)
        for job_id, job in replay.jobs.items():
            stops = [version.index - 1 for version in job.versions[1:]] + [math.inf]
            for version, stop in zip(job.versions, stops, strict=True):
                self._versions[job_id, version.step].append((version, stop))

    def locate_answer(self, request: Request) -> _Ranges:
        """Return no range if the answer is wrong at every index, or says nothing about order."""
        body = request.body
        match request.kind:
            case "read" | "submit" | "cancel":
                if id(body) not in self._ranges_by_body:
                    self._ranges_by_body[id(body)] = self._locate_job(request)
                return self._ranges_by_body[id(body)]
            case "status":  # Local state: it may be behind, but what it calls committed is.
                index = body["commit_index"]
                return [(index, math.inf)] if self._require_entry(request, index) else []
            case "ready":
                index = body["applied_index"]
                return [(index, index)] if self._require_entry(request, index) else []
            case "dictionary" | "publish":
                return self._locate_dictionary(request)
            case "head":
                index, entry_hash = body["index"], base64.b64decode(body["hash"]).hex()
                return [(index, index)] if self._require_entry(request, index, entry_hash) else []
            case "record" | "revoke" | "grant":
                index = body["commit_index"]
                if self._require_entry(request, index, body["entry_hash"]):
                    # A repeated request reports the index of the original.
                    return [(index, index if request.kind == "record" else math.inf)]
        return []

    def _require_entry(self, request: Request, index: int, entry_hash: str | None = None) -> bool:
        return self._violations.require(
            index <= len(self._ledger) and entry_hash in (None, self._ledger[index - 1].hash),
            "P1.lost",
            f"{request} reported entry {index} with hash {entry_hash}, which the ledger lacks",
        )

    def _locate_dictionary(self, request: Request) -> _Ranges:
        versions = [*self._replay.dictionaries[request.body["version"] :], (math.inf, None)]
        is_correct = self._violations.require(
            len(versions) > 1 and versions[0][1] == request.body["dictionary"],
            "P5.dictionary",
            f"{request} returned {request.body}, which the ledger lacks",
        )
        return [(versions[0][0], versions[1][0] - 1)] if is_correct else []

    def _locate_job(self, request: Request) -> _Ranges:
        status, require = request.body, self._violations.require
        if not self._require_entry(request, status["commit_index"], status["step_hash"]):
            return []
        job = self._replay.jobs.get(request.job_id)
        expected = job and _describe_step(job, status["step"])
        if not require(
            expected and all(status[name] == value for name, value in expected.items()),
            "P5.value",
            f"{request} returned {status}; the replay gives {expected}",
        ):
            return []
        ranges = [
            (version.index, stop)
            for version, stop in self._versions[request.job_id, status["step"]]
            if (version.state, version.refused_count) == (status["state"], status["refused_count"])
            and matches_epsilon(status["epsilon_spent"], version.spent, job.entry.payload.delta)
        ]
        require(
            ranges,
            "P4.job_account",
            f"{request}: the job never had this state, epsilon_spent and refused_count: {status}",
        )
        return ranges


def read_outage_variances(estimate: dict[str, Any], parameter_count: int) -> np.ndarray:
    """Return what each parameter's variance gains in its interval for all eligible residents."""
    triangle = np.frombuffer(estimate.get("outage_covariance", b""), "<f8")
    diagonal = np.cumsum(np.arange(1, parameter_count + 1)) - 1
    return triangle[diagonal] if len(triangle) else np.zeros(parameter_count)


def _describe_step(job: Job, step_number: int) -> dict[str, Any] | None:
    if step_number == 0:
        return {"commit_index": job.entry.index, "parameters": {}}
    if step_number > len(job.steps):
        return None
    step, names = job.steps[step_number - 1], job.entry.payload.parameter_names
    estimate = step.entry.payload.estimate
    errors = estimate.get("standard_errors") or [None] * len(names)
    intervals = estimate.get("intervals") or [(None, None)] * len(names)
    variances = read_outage_variances(estimate, len(names))
    return {
        "commit_index": step.entry.index,
        "progress": estimate["progress"],
        "converged": estimate.get("converged", False),
        "cohort_size": step.cohort_size,
        "participation": step.cohort_size / step.eligible_count,
        "parameters": {
            name: _describe_parameter(name, *fields)
            for name, *fields in zip(
                names, step.parameters, errors, intervals, variances, strict=True
            )
            if job.entry.payload.task[0] == "fit"
        },
    }


def _describe_parameter(
    name: str,
    value: float,
    error: float | None,
    interval: Sequence[float | None],
    outage_variance: float,
) -> dict[str, Any]:
    lower, upper = interval
    quantile, is_deviation = NormalDist().inv_cdf(0.975), name.endswith((".sd", ".sigma"))
    if error is not None and lower is None and upper is None:
        lower, upper = value - quantile * error, value + quantile * error
    if is_deviation:
        lower = max(lower or 0.0, 0.0)
    all_residents = None
    if outage_variance > 0 and None not in (lower, upper):
        sides = np.hypot([value - lower, upper - value], quantile * math.sqrt(outage_variance))
        all_residents = {
            "lower": pytest.approx(max(value - sides[0], 0 if is_deviation else -math.inf)),
            "upper": pytest.approx(value + sides[1]),
            "assumption": ANY,
        }
    return {
        "estimate": value,
        "standard_error": error,
        "lower": lower,
        "upper": upper,
        "all_residents": all_residents,
    }

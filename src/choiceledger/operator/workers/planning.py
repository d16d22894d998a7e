"""The planner worker. A planner cannot be serialized, so a new worker rebuilds it by replay."""

import itertools
import logging
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

import msgspec
import numpy as np

from choiceledger.dictionary.tasks import Task
from choiceledger.operator.workers.messages import (
    JobEnded,
    PlannerMessage,
    PlannerStart,
    PlanRequest,
    PlanResult,
)
from choiceledger.privacy.checksums import compute_checksum
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.records import (
    MAX_QUERIES_IN_FLIGHT,
    Estimate,
    JobContext,
    JobStoppedError,
    Planner,
    StepResult,
)
from choiceledger.tasks.registry import decode_task

logger = logging.getLogger(__name__)

_Record = TypeVar("_Record")


@dataclass
class _JobPlanner:
    step_hash: bytes
    planner: Planner | None = None
    estimate: Estimate | None = None
    failure: str = ""


class PlannerWorker:
    def __init__(self, create_planner: Callable[[Task, JobContext], Planner]) -> None:
        self._create_planner = create_planner
        self._jobs: dict[str, _JobPlanner] = {}

    def handle_message(self, message: PlannerMessage) -> PlanResult | None:
        if isinstance(message, JobEnded):
            self._jobs.pop(message.job_id, None)
            return None
        if not _has_intact_sums(message):
            return PlanResult(message.key, None, (), "", is_corrupt=True)
        job, key = self._update_planner(message), message.key
        if job.planner is None or (job.estimate and job.estimate.progress >= 1):
            return PlanResult(key, job.estimate, (), job.failure or "the search has finished")
        if key.remaining_rho_units <= 0:
            return PlanResult(key, job.estimate, (), "the job's privacy budget is used up")
        try:
            proposed = itertools.chain(
                [job.planner.propose_query(key.remaining_rho_units)],
                job.planner.propose_independent_queries(),
            )
            plans = tuple(map(_validate_record, itertools.islice(proposed, MAX_QUERIES_IN_FLIGHT)))
        except Exception as error:
            return PlanResult(key, job.estimate, (), _report_failure(key.job_id, error))
        return PlanResult(key, job.estimate, plans, "")

    def _update_planner(self, request: PlanRequest) -> _JobPlanner:
        job_id, update = request.key.job_id, request.update
        if isinstance(update, PlannerStart):
            self._jobs[job_id] = _JobPlanner(request.previous_step_hash)
        job = self._jobs[job_id]
        assert job.step_hash == request.previous_step_hash, f"job {job_id} is at another step"
        job.step_hash = request.key.step_hash
        try:
            if isinstance(update, PlannerStart):
                job.planner = self._create_planner(decode_task(update.task), update.context)
            elif update and job.planner:
                job.estimate = _validate_record(job.planner.record_result(update))
        except Exception as error:
            job.planner, job.estimate, job.failure = None, None, _report_failure(job_id, error)
        return job


def _has_intact_sums(request: PlanRequest) -> bool:
    """Released sums are far below 2**51, so rounding recovers their integers exactly.

    A flip in a sum's low bits leaves its integer intact, so the sum must also be that multiple.
    """
    if not isinstance(result := request.update, StepResult) or request.checksum is None:
        return True
    unit = result.plan.clip_norm / QUANTIZED_NORM
    with np.errstate(all="ignore"):
        words = np.rint(result.sums / unit).astype(np.int64)
    is_on_grid = np.array_equal(unit * words, result.sums)
    return is_on_grid and compute_checksum(words, result.cohort_size) == request.checksum


def _validate_record(record: _Record) -> _Record:
    """A committed entry that does not decode would stop every operator for good."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=type(record))


def _report_failure(job_id: str, error: Exception) -> str:
    """Log an unexpected error, and return the reason for which the job fails."""
    if isinstance(error, JobStoppedError):
        return str(error)
    logger.error("The planner of job %s failed", job_id, exc_info=error)
    return f"the search failed: {type(error).__name__}: {error}"

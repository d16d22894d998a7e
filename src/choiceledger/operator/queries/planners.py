"""Keeps each active job's planner, which lives in the planner worker, in step with the ledger.

Followers do this too, so a new leader can propose the next query without replaying the job.
The worker has one request at a time, so institutions share it as they share the nodes.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from choiceledger.base.fair_queue import InstitutionQueue
from choiceledger.ledger.entries import QueryOpened, StepCommitted, decode_entry
from choiceledger.ledger.jobs.query_table import decide_job_step
from choiceledger.ledger.jobs.records import Job, Query, Seal, Step
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.workers.client import WorkerClient, WorkerLink
from choiceledger.operator.workers.messages import (
    JobEnded,
    PlanKey,
    PlannerStart,
    PlanRequest,
    PlanResult,
)
from choiceledger.privacy.masked_vectors import read_check_word
from choiceledger.privacy.noise import compute_node_noise_scale
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.records import (
    QueryPlan,
    StepResult,
)


class PlannerError(Exception):
    """A job's planner raised an exception. That fails the job, not the operator."""


@dataclass
class _Progress:
    """What the worker has been sent of a job. On the leader, the last step may be uncommitted.

    Attributes:
        key: that of the latest request.
        result: the answer to it, or None while it is being computed.
    """

    step_count: int
    last_query_index: int
    key: PlanKey
    result: PlanResult | None = None


class PlannerCache:
    def __init__(
        self, ledger: LocalLedger, link: WorkerLink, report_fault: Callable[[int], None]
    ) -> None:
        """report_fault is given the index of a query whose sums reached the worker corrupt."""
        self._ledger, self._report_fault = ledger, report_fault
        self._worker = WorkerClient(link)
        self._progress: dict[str, _Progress] = {}
        # By job, the requests that have yet to be sent.
        self._requests: dict[str, PlanRequest] = {}
        self._queue = InstitutionQueue(self._get_institution)
        self._sent_key: PlanKey | None = None
        self._sent_ms = 0.0

    def tick(self) -> None:
        self._worker.tick()
        active_jobs = self._ledger.state.jobs.active
        for job_id in [each for each in self._progress if each not in active_jobs]:
            del self._progress[job_id]
            self._requests.pop(job_id, None)
            self._worker.send_message(JobEnded(job_id))
        if self._ledger.state.applied_index >= self._ledger.replica.commit_index:
            for job in active_jobs.values():
                if not (job.is_queued or job.is_legacy):
                    self._replay_steps(job)

    def handle_result(self, result: PlanResult) -> None:
        self._worker.record_result(result)
        self._store_result(result)
        if self._sent_key and result.key == self._sent_key:
            self._queue.record_duration(result.key.job_id, self._ledger.now_ms - self._sent_ms)
            self._sent_key = None
            self._send_next_request()

    def _store_result(self, result: PlanResult) -> None:
        progress = self._progress.get(result.key.job_id)
        if progress and progress.key == result.key and result.key.job_id not in self._requests:
            progress.result = result
            if result.is_corrupt:
                self._report_fault(progress.last_query_index)
                del self._progress[result.key.job_id]  # The next tick starts a replay.
                return
            if job := self._ledger.state.jobs.active.get(result.key.job_id):
                self._replay_steps(job)

    def reset_worker(self) -> None:
        self._worker.discard_requests()
        self._progress, self._requests, self._sent_key = {}, {}, None

    def propose_query(self, job: Job) -> QueryPlan | None:
        """Return the plan that follows the job's queries in flight, or None until it is known.

        While a query is sealed, call this only after create_step has returned its step.
        """
        if (result := self._replay_steps(job)) is None:
            return None
        if result.key.remaining_rho_units != job.remaining_rho_units:
            self._request_plan(job, result.key.step_hash, None)  # A void result was charged.
            return None
        if not result.plans:
            raise PlannerError(result.failure)
        queries = job.queries[self._progress[job.job_id].step_count - len(job.steps) :]
        # An earlier leader may have rounded its candidates differently. Later plans then depend on
        # the results, which show the planner what was asked.
        if len(result.plans) <= len(queries) or any(
            query.entry.plan.candidates != plan.candidates
            for query, plan in zip(queries, result.plans, strict=False)
        ):
            return None
        return result.plans[len(queries)]

    def create_step(self, job: Job, sums: bytes, time_ms: int) -> StepCommitted | None:
        """Return the step for the sums of the job's sealed query, or None until it is ready."""
        query = job.query
        assert query and query.seal
        if (result := self._replay_steps(job)) is None:
            return None
        accepted_index = decide_job_step(job, sums)
        if result.key.step_hash != query.hash:
            step_result = _create_result(
                query.entry,
                sums,
                query.seal,
                query,
                len(query.seal.node_indices),
                accepted_index,
                job.remaining_rho_units,
            )
            self._send_step(job, query.index, query.hash, step_result, sums)
            return None
        if result.estimate is None:
            raise PlannerError(result.failure)
        return StepCommitted(query.index, sums, accepted_index, result.estimate, time_ms)

    def is_computing(self, job: Job) -> bool:
        progress = self._progress.get(job.job_id)
        return progress is not None and progress.result is None

    def _replay_steps(self, job: Job) -> PlanResult | None:
        """Send the worker the next committed step that it lacks, or return its latest result."""
        progress = self._progress.get(job.job_id)
        if progress is None or not _is_consistent(progress, job):
            self._progress[job.job_id] = _Progress(0, 0, PlanKey(job.job_id, b"", 0))
            submission_hash = self._ledger.read_entry(job.submitted_index).hash
            self._request_plan(job, submission_hash, PlannerStart(job.submission.task, job.context))
            return None
        if progress.result and progress.step_count < len(job.steps):
            step = job.steps[progress.step_count]
            opening = self._ledger.read_entry(step.opened_index)
            opened = decode_entry(opening.payload)
            committed = decode_entry(self._ledger.read_entry(step.committed_index).payload)
            assert isinstance(opened, QueryOpened) and isinstance(committed, StepCommitted)
            result = _create_result(
                opened,
                committed.sums,
                step,
                step,
                step.node_count,
                step.accepted_index,
                step.remaining_rho_units,
            )
            self._send_step(job, opening.index, opening.hash, result, committed.sums)
        return progress.result

    def _send_step(
        self, job: Job, query_index: int, query_hash: bytes, result: StepResult, sums: bytes
    ) -> None:
        progress = self._progress[job.job_id]
        progress.step_count += 1
        progress.last_query_index = query_index
        self._request_plan(job, query_hash, result, read_check_word(sums, -1))

    def _request_plan(
        self,
        job: Job,
        step_hash: bytes,
        update: PlannerStart | StepResult | None,
        checksum: int | None = None,
    ) -> None:
        progress = self._progress[job.job_id]
        key = PlanKey(job.job_id, step_hash, job.remaining_rho_units)
        self._requests[job.job_id] = PlanRequest(key, progress.key.step_hash, update, checksum)
        progress.key, progress.result = key, None
        self._send_next_request()

    def _send_next_request(self) -> None:
        if self._requests and self._sent_key is None:
            request = self._requests.pop(self._queue.select_job(self._requests))
            self._sent_key, self._sent_ms = request.key, self._ledger.now_ms
            self._worker.send_request(request)

    def _get_institution(self, job_id: str) -> str:
        job = self._ledger.state.jobs.active.get(job_id)
        return job.submission.institution if job else ""


def _is_consistent(progress: _Progress, job: Job) -> bool:
    if progress.step_count > len(job.steps):
        return job.query is not None and job.query.index == progress.last_query_index
    return (
        progress.step_count == 0
        or job.steps[progress.step_count - 1].opened_index == progress.last_query_index
    )


def _create_result(
    query: QueryOpened,
    sums: bytes,
    seal: Seal | Step,
    population: Query | Step,
    node_count: int,
    accepted_index: int,
    remaining_rho_units: int,
) -> StepResult:
    plan = query.plan
    unit = plan.clip_norm / QUANTIZED_NORM
    scale = compute_node_noise_scale(
        plan.rho_units, query.minimum_node_count, query.collusion_bound
    )
    return StepResult(
        plan,
        seal.cohort_size,
        unit * np.frombuffer(sums, "<i8", plan.word_count),
        unit * math.ceil(scale) * math.sqrt(node_count),
        accepted_index,
        remaining_rho_units,
        seal.offline_count,
        population.eligible_count - seal.cohort_size - seal.offline_count,
        seal.imbalance,
        population.changed_count,
    )

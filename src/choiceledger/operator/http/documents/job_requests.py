"""Turns a researcher's request into a task and a budget."""

import contextlib
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace

from choiceledger.api import tasks
from choiceledger.api.protocol import HttpErrorCode
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.dictionary.tasks import Task, check_units
from choiceledger.estimation.reuse import is_record_readable
from choiceledger.ledger.jobs.records import Job, JobState
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.http.background import run_in_background
from choiceledger.operator.http.documents.job_documents import get_model_text, get_parameters
from choiceledger.operator.http.documents.job_members import find_member_job, list_members
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.routing import Call
from choiceledger.queries import records
from choiceledger.tasks.common.models import unpack_covariance
from choiceledger.tasks.registry import decode_task
from choiceledger.tasks.requests import RequestError


def get_own_job(call: Call, job_id: str) -> Job:
    """Another researcher's job is reported exactly as a job that does not exist."""
    jobs = call.service.state.jobs
    job = jobs.find_job(jobs.qualify_job_id(job_id, call.caller.name))
    if job is None or job.submission.researcher != call.caller.name:
        raise RejectedError(ErrorCode.UNKNOWN_JOB, f"unknown job {job_id!r}")
    return job


def get_readable_job(call: Call, job_id: str) -> Job:
    """Return the caller's own job, or else one that is shared with the caller's institution."""
    if "." in job_id:
        with contextlib.suppress(RejectedError):
            if member := find_member_job(get_readable_job(call, job_id.partition(".")[0]), job_id):
                return member
    jobs = call.service.state.jobs
    shared_id = jobs.list_shared_jobs(call.caller.institution).get(job_id)
    if shared_id and jobs.qualify_job_id(job_id, call.caller.name) not in jobs.summaries:
        return jobs.get_job(shared_id)
    return get_own_job(call, job_id)


def validate_label(field_name: str, text: str) -> str:
    """Return text without surrounding space. Residents read it, also in terminals."""
    if not text.isprintable():
        raise HttpError(
            HttpErrorCode.BAD_REQUEST, f"{field_name} {text!r} contains an unprintable character"
        )
    return text.strip()


async def parse_texts(call: Call, request: tasks.TaskRequest) -> Any:
    """The largest request takes a second, so it must not run on the event loop."""
    return await run_in_background(request.parse_texts, call.caller.name)


def create_task(call: Call, request: tasks.TaskRequest, parsed: Any = ()) -> Task:
    """parsed is the result of `parse_texts`. This reads the ledger, and parses nothing."""
    try:
        return request.create_task(_EarlierJobs(call), parsed)
    except RequestError as error:
        raise HttpError(HttpErrorCode.BAD_REQUEST, str(error)) from error


@dataclass(frozen=True)
class _EarlierJobs:
    call: Call

    def get_task(self, job_id: str) -> Task:
        return decode_task(get_readable_job(self.call, job_id).submission.task)

    def get_model_text(self, job_id: str) -> str:
        return _get_finished_fit(self.call, job_id)[1]

    def get_start(self, job_id: str) -> tuple[dict[str, float], bytes]:
        job, _, estimate = _get_finished_fit(self.call, job_id)
        if not ((values := get_parameters(job)) or is_record_readable(estimate.record)):
            raise RequestError(f"job {job_id!r} has no estimates")
        return dict(zip(job.submission.parameter_names, values, strict=False)), estimate.covariance

    def has_unstored_measurements(self, job_id: str) -> bool:
        estimate = _get_finished_fit(self.call, job_id)[2]
        return any(estimate.standard_errors) and not is_record_readable(estimate.record)

    def get_fitted_model(self, job_id: str) -> records.FittedModel:
        return _get_fitted_model(self.call, job_id)

    def count_residents(self) -> int:
        return len(self.call.service.state.consent)


def _get_fitted_model(call: Call, job_id: str) -> records.FittedModel:
    job, model_text, estimate = _get_finished_fit(call, job_id)
    if not estimate.converged or None in estimate.standard_errors:
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"job {job_id!r} has not converged")
    state, submission = call.service.state, job.submission
    recorded = submission.constraints or map(ColumnDefinition, submission.column_names)
    columns = state.unit_history.add_units(recorded, job.submitted_index)
    check_units(job_id, columns, state.dictionary)
    shortfall = estimate.statistics.get("log_likelihood_shortfall", (0.0, 0.0))
    values = tuple(get_parameters(job))
    covariance = estimate.covariance
    if estimate.outage_covariance:  # The analysis may include the residents that the fit missed.
        parts = covariance, estimate.outage_covariance
        covariance = np.add(*(np.frombuffer(part, "<f8") for part in parts)).tobytes()
    fit = records.FittedModel(
        model_text, values, shortfall, covariance, job_id, job.steps[-1].cohort_size
    )
    if fit.covariance and estimate.standard_errors:
        errors = np.sqrt(np.diag(unpack_covariance(fit)).clip(0))
        widened = np.array(estimate.standard_errors, np.float64)
        factors = np.divide(widened, errors, out=np.ones_like(errors), where=errors > 0).round(3)
        if (factors > 1).any():
            return replace(fit, skew_factors=tuple(factors.clip(1).tolist()))
    return fit


def _get_finished_fit(call: Call, job_id: str) -> tuple[Job, str, records.Estimate]:
    """Return a fit or a calibration, with its model file and its last estimate.

    A fit that was cancelled or has failed counts if it has stored any measurements.
    """
    job = get_readable_job(call, job_id)
    if not (model_text := get_model_text(job)):
        advice = f"; name one of its models, such as {job_id}.1" * bool(list_members(job))
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"job {job_id!r} is not a fit{advice}")
    has_record = job.estimate and job.estimate.record and job.population.last_members
    if not (job.estimate and (job.state is JobState.FINISHED or has_record)):
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"job {job_id!r} is {job.state}, not finished")
    return job, model_text, job.estimate

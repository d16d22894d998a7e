"""Turns a researcher's request into a task and a budget."""

import contextlib
import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from choiceledger.api import jobs as api
from choiceledger.api import tasks
from choiceledger.api.protocol import HttpErrorCode
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.dictionary.tasks import Task, check_units
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.jobs.records import Job, JobState
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.http.background import run_in_background
from choiceledger.operator.http.documents.job_documents import get_model_text, get_parameters
from choiceledger.operator.http.documents.job_members import find_member_job, list_members
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.routing import Call
from choiceledger.privacy.accounting import convert_epsilon_to_rho_units
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS
from choiceledger.queries import records
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.common.models import unpack_covariance
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import decode_task
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation, parse_table
from choiceledger.tasks.validate.record import ValidationTask

# tomllib takes time and memory quadratic in the parts of a dotted key, which lie on one line.
_MAX_PERIODS_PER_LINE = 512


class ParsedTexts(NamedTuple):
    tables: tuple[records.TableDefinition, ...] = ()
    segmentations: tuple[tuple[records.Classification, ...], ...] = ()


_NO_TEXTS = ParsedTexts()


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


def compute_budget(request: api.Budget) -> int:
    """Return the job's rho units. The cap is an epsilon of tens of millions."""
    rho_units = convert_epsilon_to_rho_units(request.epsilon, request.delta)
    if rho_units == 0:
        raise HttpError(
            HttpErrorCode.BAD_REQUEST, f"epsilon={request.epsilon:g} is too small for one query"
        )
    return min(rho_units, MAX_JOB_RHO_UNITS)


def validate_label(field_name: str, text: str) -> str:
    """Return text without surrounding space. Residents read it, also in terminals."""
    if not text.isprintable():
        raise HttpError(
            HttpErrorCode.BAD_REQUEST, f"{field_name} {text!r} contains an unprintable character"
        )
    return text.strip()


async def parse_texts(call: Call, request: tasks.TaskRequest) -> ParsedTexts:
    """The largest request takes a second, so it must not run on the event loop."""
    match request:
        case tasks.TabulationRequest(tables=texts):
            return await run_in_background(
                lambda: ParsedTexts(tables=tuple(map(parse_table, texts))), call.caller.name
            )
        case tasks.PredictionRequest(by=texts) | tasks.ValidationRequest(by=texts) if texts:
            return await run_in_background(
                lambda: ParsedTexts(segmentations=tuple(map(parse_segmentation, texts))),
                call.caller.name,
            )
    return _NO_TEXTS


def create_task(call: Call, request: tasks.TaskRequest, parsed: ParsedTexts = _NO_TEXTS) -> Task:
    """parsed is the result of `parse_texts`. This reads the ledger, and parses nothing."""
    match request:
        case tasks.FitRequest():
            return create_fit_task(call, request)
        case tasks.SearchRequest():
            for name, text in request.files.items():
                validate_label("the model name", name)
                _check_periods(text)
            return SearchTask(request.files)
        case tasks.PredictionRequest():
            fit, weight = _get_fitted_model(call, request.fit), _create_weight(request.weight)
            return PredictionTask(
                (fit,),
                request.changes,
                request.scenarios,
                weight,
                parsed.segmentations,
                request.surplus,
                request.revenue,
                request.distance,
            )
        case tasks.CalibrationRequest():
            fit, weight = _get_fitted_model(call, request.fit), _create_weight(request.weight)
            return CalibrationTask((fit,), request.targets, weight)
        case tasks.ElasticityRequest():
            fit, weight = _get_fitted_model(call, request.fit), _create_weight(request.weight)
            return ElasticityTask((fit,), request.columns, weight)
        case tasks.ValidationRequest():
            fit, weight = _get_fitted_model(call, request.fit), _create_weight(request.weight)
            return ValidationTask((fit,), parsed.segmentations, weight)
        case tasks.ScreeningRequest():
            fit = _get_fitted_model(call, request.fit)
            # A refit would replace calibrated constants, so terms are tested against their fit.
            while calibration := _find_calibration(call, fit):
                [fit] = calibration.fits
            return ScreeningTask((fit,), request.terms)
        case tasks.TabulationRequest():
            weight = _create_weight(request.weight)
            return TabulationTask(parsed.tables, request.filter, weight)
        case tasks.ComparisonRequest():
            if request.fits[0] == request.fits[1]:
                raise HttpError(HttpErrorCode.BAD_REQUEST, "a comparison needs two different jobs")
            first, second = (
                replace(fit, covariance=b"") if _find_calibration(call, fit) else fit
                for fit in (_get_fitted_model(call, job_id) for job_id in request.fits)
            )
            return ComparisonTask((first, second))


def _check_periods(model_text: str) -> None:
    if any(line.count(".") > _MAX_PERIODS_PER_LINE for line in model_text.split("\n")):
        raise HttpError(
            HttpErrorCode.BAD_REQUEST,
            f"a line of the model has more than {_MAX_PERIODS_PER_LINE} periods; split it",
        )


def create_fit_task(call: Call, request: tasks.FitRequest) -> FitTask:
    _check_periods(request.model)
    start_values, start_covariance = {}, b""
    if request.start_from is not None:
        job, _, estimate = _get_finished_fit(call, request.start_from)
        if not (values := get_parameters(job)):
            raise HttpError(
                HttpErrorCode.BAD_REQUEST, f"job {request.start_from!r} has no estimates"
            )
        start_values = dict(zip(job.submission.parameter_names, values, strict=True))
        start_covariance = estimate.covariance
    return FitTask(
        request.model, request.iterations, request.proposer, start_values, start_covariance
    )


def _create_weight(column: str | None) -> records.Weight | None:
    """The data dictionary lowers the maximum to that of column."""
    return None if column is None else records.Weight(column, math.inf)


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


def _find_calibration(call: Call, fit: records.FittedModel) -> CalibrationTask | None:
    task = decode_task(get_readable_job(call, fit.job_id).submission.task)
    return task if isinstance(task, CalibrationTask) else None


def _get_finished_fit(call: Call, job_id: str) -> tuple[Job, str, records.Estimate]:
    """Return a fit or a calibration, with its model file and its last estimate."""
    job = get_readable_job(call, job_id)
    if not (model_text := get_model_text(job)):
        advice = f"; name one of its models, such as {job_id}.1" * bool(list_members(job))
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"job {job_id!r} is not a fit{advice}")
    if job.state is not JobState.FINISHED or job.estimate is None:
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"job {job_id!r} is {job.state}, not finished")
    return job, model_text, job.estimate

"""What a researcher may see of a job: counts and noised results, never who took part."""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.api import jobs as api
from choiceledger.dictionary.records import Dictionary
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.jobs.records import Job, JobState, JobSummary, get_chosen_id
from choiceledger.ledger.legacy import results as legacy
from choiceledger.model.recorded_correlations import list_implied_pairs
from choiceledger.operator.http.documents.job_coverage import (
    create_coverage,
    list_coverage_warnings,
)
from choiceledger.operator.http.documents.job_members import list_members
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries.intervals import INTERVAL_Z, compute_interval
from choiceledger.queries.records import Estimate, get_task_kind
from choiceledger.queries.results import (
    Estimand,
    describe_absence_assumption,
    get_prefix,
    withhold_undefined_rows,
)
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.registry import decode_task

NO_DICTIONARY_WARNING = (
    "no data dictionary applies to this job, so units, codes and mode names are not checked, and "
    "an availability column counts only if the model names it"
)

_NO_ESTIMATE = Estimate(progress=0.0)


def get_commit_index(job: Job) -> int:
    return job.steps[-1].committed_index if job.steps else job.submitted_index


def get_model_text(job: Job) -> str:
    """Return the model file of a job whose result is a model's parameters, and otherwise ""."""
    task = decode_task(job.submission.task)
    if isinstance(task, CalibrationTask):
        text = task.fits[0].model_text
    else:
        text = task.model_text if isinstance(task, FitTask) else ""
    return list_implied_pairs(text) if legacy.has_implied_correlations(job) else text


def get_parameters(job: Job) -> Sequence[float]:
    """Return the incumbent of a fit or the result of a calibration, if there is one yet."""
    if job.steps and get_task_kind(job.submission.task) == "fit":
        return job.steps[-1].get_parameters()
    return (job.estimate or _NO_ESTIMATE).parameters


def describe_missing_columns(resident_count: int) -> str:
    return (
        f"{resident_count:,} consenting residents are left out because their node lacks a column "
        "of this job; see `choiceledger columns`"
    )


def is_unconverged_fit(summary: JobSummary) -> bool:
    return summary.kind == "fit" and summary.state is JobState.FINISHED and not summary.converged


def create_summary(summary: JobSummary, job: Job | None) -> api.ListedJob:
    """job is needed only if `is_unconverged_fit`."""
    is_partial = job is not None and _is_partly_converged(job, job.estimate or _NO_ESTIMATE)
    return api.ListedJob(**_collect_summary_fields(summary), partly_converged=is_partial)


def create_status(job: Job, step_hash: bytes) -> api.JobStatus:
    estimate = job.estimate or _NO_ESTIMATE
    tables = tuple(map(withhold_undefined_rows, estimate.tables))
    estimate = msgspec.structs.replace(estimate, tables=tables)
    step = job.steps[-1] if job.steps else None
    parameters = {}
    if values := get_parameters(job):
        parameters = _collect_parameters(estimate, job.submission.parameter_names, values)
    warnings, estimand = estimate.warnings, estimate.estimand
    if coverage := create_coverage(job):
        if estimand and coverage.unreachable and get_task_kind(job.submission.task) == "fit":
            share = 1 - coverage.unreachable
            estimand += f", for the {share:.1%} of the eligible residents whose nodes answered"
        warnings = (*list_coverage_warnings(job, coverage), *warnings)
    if job.missing_column_count:
        warnings += (describe_missing_columns(job.missing_column_count),)
    if (
        legacy.has_dictionary_check(job)
        and job.submission.column_names
        and not job.submission.constraints
    ):
        warnings += (NO_DICTIONARY_WARNING,)
    usable_count = estimate.usable_resident_count
    return api.JobStatus(
        **_collect_summary_fields(job.create_summary()),
        commit_index=get_commit_index(job),
        step_hash=step_hash.hex(),
        epsilon_spent=_convert_to_epsilon(job, job.charged_rho_units),
        cohort_size=step.cohort_size if step else 0,
        participation=step.cohort_size / step.eligible_count if step else 0.0,
        refused_count=len(job.refused),
        parameters=parameters,
        statistics=_collect_statistics(estimate, job.create_summary().kind),
        warnings=warnings,
        partly_converged=_is_partly_converged(job, estimate),
        missing_column_count=job.missing_column_count,
        usable_resident_count=api.Statistic(*usable_count) if usable_count else None,
        tables=estimate.tables,
        coverage=coverage,
        estimand=estimand,
        diary_version=(step and job.population.diary_version) or None,
        models=_collect_members(job),
    )


def create_details(
    job: Job, step_hash: bytes, only_dictionary: Dictionary | None = None
) -> api.JobDetails:
    """only_dictionary is the ledger's dictionary if it has never changed.

    Jobs of earlier formats did not record their units, so only that dictionary can give them.
    """
    columns = job.submission.constraints
    if only_dictionary:
        columns = tuple(only_dictionary.find_column(item.name) or item for item in columns)
    task = decode_task(job.submission.task)
    estimate = job.estimate or _NO_ESTIMATE
    return api.JobDetails(
        create_status(job, step_hash),
        get_model_text(job),
        _unpack_matrix(estimate.covariance).tolist(),
        job.submission.researcher,
        job.submission.institution,
        {x: y for x, y in msgspec.to_builtins(task).items() if x != "compressed_members"},
        columns,
        create_quadratic_details(estimate),
        _collect_difference_errors(job),
    )


def create_quadratic_details(estimate: Estimate) -> api.QuadraticDetails | None:
    if not (record := estimate.quadratic):
        return None
    noise = _unpack_matrix(estimate.covariance) - _unpack_matrix(record.sampling_covariance)
    if estimate.outage_covariance:
        noise += _unpack_matrix(estimate.outage_covariance)
    inverse_hessian = _unpack_matrix(record.inverse_hessian)
    return api.QuadraticDetails(inverse_hessian.tolist(), noise.tolist(), record.hessian_error)


def create_step_page(job: Job, first_step: int, max_step_count: int) -> api.StepPage:
    steps = [
        api.StepSummary(
            number,
            step.committed_index,
            _compute_wall_seconds(job.submission.time_ms, step.time_ms),
            step.accepted_index != 0,
            step.temperature,
            step.cohort_size,
            step.eligible_count,
            _convert_to_epsilon(job, max(step.spent_rho_units, job.minimum_charge_rho_units)),
            step.get_parameters(),
            step.late_count,
            step.offline_count,
            step.unreachable_count,
        )
        for number, step in enumerate(
            job.steps[first_step - 1 : first_step - 1 + max_step_count], first_step
        )
    ]
    next_step = first_step + max_step_count
    return api.StepPage(
        job.submission.parameter_names, steps, next_step if next_step <= len(job.steps) else None
    )


def _unpack_matrix(triangle: bytes) -> NDArray[np.float64]:
    return unpack_triangle(np.frombuffer(triangle, "<f8"))


def _collect_parameters(
    estimate: Estimate, names: Sequence[str], values: Sequence[float]
) -> dict[str, api.ParameterEstimate]:
    errors = estimate.standard_errors or (None,) * len(names)
    intervals = estimate.intervals or ((None, None),) * len(names)
    variances = np.diag(_unpack_matrix(estimate.outage_covariance)).tolist() or [0] * len(names)
    parameters = {}
    for name, value, error, recorded, variance in zip(
        names, values, errors, intervals, variances, strict=True
    ):
        lower, upper = compute_interval(name, value, error, recorded)
        all_residents = None
        if variance > 0 and lower is not None and upper is not None:
            margin = INTERVAL_Z * math.sqrt(variance)
            wider = (
                value - math.hypot(value - lower, margin),
                value + math.hypot(upper - value, margin),
            )
            limits = compute_interval(name, value, error, wider)
            all_residents = api.AllResidentsInterval(
                limits[0] or 0.0, wider[1], describe_absence_assumption("fit")
            )
        parameters[name] = api.ParameterEstimate(value, error, lower, upper, all_residents)
    return parameters


def _collect_members(job: Job) -> tuple[api.SearchMember, ...]:
    """Return the models of a search by rank."""
    members = sorted(list_members(job), key=lambda x: x[2].rank.rank if x[2].rank else math.inf)
    documents: list[api.SearchMember] = []
    for member_id, member, result in members:
        estimate, size = result.estimate, len(member.parameter_names)
        names = member.parameter_names
        document = api.SearchMember(
            member.name,
            member_id,
            member.options,
            estimate.converged,
            _is_partly_converged(job, estimate),
            size,
            _collect_parameters(estimate, names, result.values) if result.values else {},
            estimate.warnings,
        )
        if rank := result.rank:
            added_count = size - len(members[0][1].parameter_names)
            penalty = added_count * math.log(job.steps[-1].cohort_size)
            document = msgspec.structs.replace(
                document,
                rank=rank.rank,
                is_rank_resolved=rank.best_rank == rank.worst_rank,
                best_rank=rank.best_rank,
                worst_rank=rank.worst_rank,
                log_likelihood_difference=rank.difference,
                difference_standard_error=float(np.frombuffer(rank.difference_errors, "<f4")[0]),
                aic_difference=2 * (added_count - rank.difference),
                bic_difference=penalty - 2 * rank.difference,
            )
        documents.append(document)
    return tuple(documents)


def _collect_difference_errors(job: Job) -> list[list[float]]:
    ranks = sorted(filter(None, (x.rank for _, _, x in list_members(job))), key=lambda x: x.rank)
    return [np.frombuffer(rank.difference_errors, "<f4").tolist() for rank in ranks]


def _collect_statistics(estimate: Estimate, kind: str) -> dict[str, api.Statistic]:
    statistics = {
        name: api.Statistic(value, noise)
        for name, (value, noise) in estimate.statistics.items()
        if math.isfinite(value + noise)  # JSON has no other numbers.
    }
    assumption = describe_absence_assumption(kind)
    for table in estimate.tables:
        for row in table.rows:
            if row.value is not None:
                estimand = table.estimands.get(get_prefix(row.name), Estimand(""))
                statistics[row.name] = api.Statistic(
                    *(row.value, row.noise, row.standard_error, row.lower, row.upper, row.p_value),
                    estimand.description,
                    estimand.cap,
                    row.all_residents and api.AllResidentsInterval(*row.all_residents, assumption),
                )
    return statistics


def _is_partly_converged(job: Job, estimate: Estimate) -> bool:
    return (
        job.state is JobState.FINISHED
        and legacy.omits_undetermined_errors(job)
        and not estimate.converged
        and any(estimate.standard_errors)
    )


def _collect_summary_fields(summary: JobSummary) -> dict[str, Any]:
    return {
        "job_id": get_chosen_id(summary.job_id),
        "kind": summary.kind,
        "name": summary.name,
        "purpose": summary.purpose,
        "state": summary.state.value,
        "reason": summary.reason,
        "step": summary.step_count,
        "progress": summary.progress,
        "converged": summary.converged,
        "submitted_at_ms": summary.submitted_at_ms,
        "wall_seconds": _compute_wall_seconds(summary.submitted_at_ms, summary.updated_at_ms),
        "epsilon": summary.epsilon,
        "delta": summary.delta,
        "sample": summary.sample,
        "rho_spent": summary.charged_rho_units * RHO_UNIT,
    }


def _compute_wall_seconds(submitted_at_ms: int, time_ms: int) -> float:
    return max(0, time_ms - submitted_at_ms) / 1000


def _convert_to_epsilon(job: Job, rho_units: int) -> float:
    return convert_rho_units_to_epsilon(rho_units, job.submission.delta)

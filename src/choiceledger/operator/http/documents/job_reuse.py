"""Decides whether a new fit may continue from the sums that an earlier one released.

The ledger checks the purpose, institution and sample again, and keeps the population.
"""

from choiceledger.api import tasks
from choiceledger.api.protocol import HttpErrorCode
from choiceledger.dictionary.models import list_column_labels, select_constraints
from choiceledger.dictionary.tasks import Task
from choiceledger.estimation.reuse import get_record_source, name_record
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.jobs.quotas import get_key
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.residents.consent import DataUse
from choiceledger.model.specification import parse_model
from choiceledger.operator.http.background import run_in_background
from choiceledger.operator.http.documents.job_documents import get_model_text, get_parameters
from choiceledger.operator.http.documents.job_members import get_parent_id
from choiceledger.operator.http.documents.job_plans import round_down_count
from choiceledger.operator.http.documents.job_requests import get_readable_job
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.routing import Call
from choiceledger.tasks.search.continuation import continue_task
from choiceledger.tasks.search.variant import create_variant_task

# A fit that only starts from another asks everyone, if more than this share has joined since.
_MAX_JOINED_FRACTION = 0.01
# It also measures again if more than this share has left, as after the suspension of a wrong host.
_MAX_DEPARTED_FRACTION = 0.02


async def attach_record(
    call: Call,
    request: tasks.TaskRequest,
    task: Task,
    use: DataUse,
) -> tuple[Task, str]:
    """Return task with the earlier fit's record and that job's identifier, if it may be reused.

    Otherwise an extension is refused, and any other fit only starts from the earlier estimates.
    """
    match request:
        case tasks.ExtensionRequest(fit=job_id) | tasks.FitRequest(start_from=str(job_id)):
            job = get_readable_job(call, job_id)
            is_extension = isinstance(request, tasks.ExtensionRequest)
        case _:
            return task, ""
    assert isinstance(task, FitTask) and job.estimate
    text, values = get_model_text(job), get_parameters(job)
    named_values = dict(zip(job.submission.parameter_names, values, strict=False))
    if not (record := name_record(text, named_values, job.estimate)):
        return task, ""
    reason = _find_blocking_reason(call, job, use, is_extension)
    if not (reason or _has_same_columns(call, job)):
        reason = "the data dictionary has changed its columns"
    if not reason:
        changed_count = call.service.state.jobs.count_changes_since(job, call.service.get_time_ms())
        is_recent = changed_count <= _MAX_JOINED_FRACTION * job.population.eligible_count
        labels = list_column_labels(call.service.state.dictionary)
        reused = await run_in_background(
            lambda: _reuse_record(task, job, record, is_recent, labels), call.caller.name
        )
        is_fitted = job.estimate.progress == 1 and any(job.estimate.standard_errors)
        if reused and not (is_extension and reused.base_model_text and is_fitted):
            return reused, get_parent_id(job)
        reason = "it was fitted from the sums of another model"
    if is_extension:
        raise HttpError(
            HttpErrorCode.BAD_REQUEST,
            f"job {job_id!r} cannot be extended, because {reason}; "
            f"`fit --start-from {job_id}` measures again",
        )
    return task, ""


def _reuse_record(
    task: FitTask, job: Job, record: bytes, is_recent: bool, labels: dict[str, tuple[str, ...]]
) -> FitTask | None:
    """job holds record, which the fit of another model may have made.

    A variant's own differences are not stored. Measuring them again could widen its intervals, so
    its base is continued only for a variant that has none yet (journal/reuse.md).
    """
    assert job.estimate
    model = parse_model(task.model_text)
    if model == parse_model(get_record_source(record).model_text):
        return continue_task(task, record)
    is_unfitted = job.estimate.progress < 1 or not any(job.estimate.standard_errors)
    if is_unfitted and model == parse_model(get_model_text(job)):
        return create_variant_task(task, record, True, labels)
    return create_variant_task(task, record, False, labels) if is_recent else None


def _has_same_columns(call: Call, job: Job) -> bool:
    """Return whether the dictionary still defines the columns of job as it did."""
    dictionary, earlier = call.service.state.dictionary, job.submission.constraints
    if not all(dictionary and dictionary.find_column(x.name) for x in earlier):
        return False
    return select_constraints(job.submission.column_names, dictionary) == earlier


def _find_blocking_reason(call: Call, job: Job, use: DataUse, is_extension: bool) -> str:
    if _identify_use(use) != _identify_use(job.use):
        return "its sums were released for another purpose, institution or sample"
    service, population = call.service, job.population
    member_count = service.forecast_cohort(job.use, 1, get_parent_id(job)).consenting_count
    changed_count = service.state.jobs.count_changes_since(job, service.get_time_ms())
    if changed_count > population.eligible_count - member_count:
        return "nodes have imported other diaries since"
    joined_count = round_down_count(service.forecast_cohort(use, 1).consenting_count)
    joined_count -= round_down_count(member_count)
    if joined_count > _MAX_JOINED_FRACTION * member_count and not is_extension:
        return "residents have joined since"
    if member_count < (1 - _MAX_DEPARTED_FRACTION) * population.eligible_count and not is_extension:
        return "residents have left since"
    return ""


def _identify_use(use: DataUse) -> tuple[str, str, str]:
    return get_key(use.purpose), get_key(use.institution), use.sample

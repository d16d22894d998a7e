"""Decides whether a new fit may continue from the sums that an earlier one released.

The ledger checks the purpose, institution and sample again, and keeps the population.
"""

import msgspec

from choiceledger.api import tasks
from choiceledger.api.protocol import HttpErrorCode
from choiceledger.dictionary.models import select_constraints
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.dictionary.tasks import Task
from choiceledger.estimation.reuse import is_record_readable
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.jobs.quotas import get_key
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.residents.consent import DataUse
from choiceledger.model.specification import parse_model
from choiceledger.operator.http.background import run_in_background
from choiceledger.operator.http.documents.job_documents import get_model_text
from choiceledger.operator.http.documents.job_plans import round_down_count
from choiceledger.operator.http.documents.job_requests import get_readable_job
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.routing import Call
from choiceledger.tasks.search.variant import can_fit_variant, create_variant_task

# A fit that only starts from another asks everyone, if more than this share has joined since.
_MAX_JOINED_FRACTION = 0.01
# It also measures again if more than this share has left, as after the suspension of a wrong host.
_MAX_DEPARTED_FRACTION = 0.02


async def attach_record(
    call: Call,
    request: tasks.TaskRequest,
    task: Task,
    use: DataUse,
    constraints: tuple[ColumnDefinition, ...],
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
    if not is_record_readable(job.estimate.record):
        return task, ""
    texts = get_model_text(job), task.model_text
    is_same_model = await run_in_background(
        lambda: parse_model(texts[0]) == parse_model(texts[1]), call.caller.name
    )
    reason = _find_blocking_reason(call, job, use, is_extension)
    if not (is_same_model or is_extension or reason):
        return await _attach_variant_base(call, task, job, constraints)
    if not (is_same_model and constraints == job.submission.constraints):
        reason = "the data dictionary has changed its columns"
    if not reason:
        return msgspec.structs.replace(task, base_record=job.estimate.record), job.job_id
    if is_extension:
        raise HttpError(
            HttpErrorCode.BAD_REQUEST,
            f"job {job_id!r} cannot be extended, because {reason}; "
            f"`fit --start-from {job_id}` measures again",
        )
    return task, ""


async def _attach_variant_base(
    call: Call, task: FitTask, job: Job, constraints: tuple[ColumnDefinition, ...]
) -> tuple[Task, str]:
    """A restriction of job's model is fitted from the differences to its scores."""
    state, estimate, text = call.service.state, job.estimate, get_model_text(job)
    assert estimate
    changed_count = state.jobs.count_changes_since(job, call.service.get_time_ms())
    earlier = job.submission.constraints
    if (
        changed_count <= _MAX_JOINED_FRACTION * job.population.eligible_count
        and set(constraints) <= set(earlier)
        and all(state.dictionary and state.dictionary.find_column(x.name) for x in earlier)
        and select_constraints(job.submission.column_names, state.dictionary) == earlier
        and await run_in_background(lambda: can_fit_variant(task, text, estimate), call.caller.name)
    ):
        return create_variant_task(task, text, estimate), job.job_id
    return task, ""


def _find_blocking_reason(call: Call, job: Job, use: DataUse, is_extension: bool) -> str:
    if _identify_use(use) != _identify_use(job.use):
        return "its sums were released for another purpose, institution or sample"
    service, population = call.service, job.population
    member_count = service.forecast_cohort(job.use, 1, job.job_id).consenting_count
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

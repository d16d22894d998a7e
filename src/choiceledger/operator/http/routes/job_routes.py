"""The researcher's routes: plan, submit, read and cancel jobs."""

import asyncio
import contextlib
import hashlib
import secrets
import weakref
from collections.abc import Iterator
from typing import Annotated

import msgspec

from choiceledger.api import jobs as api
from choiceledger.api.protocol import HttpErrorCode, ReadPosition
from choiceledger.dictionary.errors import DictionaryError
from choiceledger.dictionary.tasks import FittedModelTask, Task
from choiceledger.estimation.budget.targets import forecast_typical_cost
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.entries import (
    DEFAULT_OUTAGE_LIMIT_PERCENT,
    JobCancelled,
    JobSubmitted,
    OutageLimits,
    OutageLimitsSet,
)
from choiceledger.ledger.jobs.job_table import was_read
from choiceledger.ledger.jobs.records import Job, get_chosen_id
from choiceledger.ledger.legacy.tasks import omit_later_fields
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.consent import DataUse
from choiceledger.model.errors import ModelError
from choiceledger.operator.http.background import run_in_background
from choiceledger.operator.http.documents import job_documents
from choiceledger.operator.http.documents.job_budgets import (
    compute_budget,
    describe_insufficient_cap,
    forecast_instalment,
    set_precision,
)
from choiceledger.operator.http.documents.job_plans import add_fit_counts, add_forecast, create_plan
from choiceledger.operator.http.documents.job_requests import (
    create_task,
    get_own_job,
    get_readable_job,
    parse_texts,
    validate_label,
)
from choiceledger.operator.http.documents.job_reuse import attach_record
from choiceledger.operator.http.documents.tabulation_plans import plan_tabulation
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.limits.submission_budgets import charge_entry
from choiceledger.operator.http.routes.dictionary_routes import check_task
from choiceledger.operator.http.routes.request_routes import find_effect_index, submit_request
from choiceledger.operator.http.routing import Call, Route
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon
from choiceledger.queries.records import InlineTask, JobContext, StoredTask
from choiceledger.tasks.common.minimum_count import can_confirm_cohort
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import decode_task, encode_task
from choiceledger.transport.identity import Role

_STEP_PAGE_SIZE = 50
_MAX_REQUEST_BYTES = 512 * 1024

_MAX_CACHED_STATUS_COUNT = 64
_LIST_BATCH_SIZE = 256
_long_list_lock = asyncio.Lock()

# By service, then by job, oldest first: the job's version and its encoded status.
_status_caches: weakref.WeakKeyDictionary[object, dict[str, tuple[object, bytes]]] = (
    weakref.WeakKeyDictionary()
)


class _StepQuery(msgspec.Struct, forbid_unknown_fields=True):
    start: Annotated[int, msgspec.Meta(ge=1, le=2**31)] = 1


async def plan_job(call: Call) -> api.Plan:
    request = call.decode_body(api.PlanRequest)
    budget, jobs = compute_budget(call, request), call.service.state.jobs
    jobs.require_minimum_charge(budget.rho_units, request.delta)
    purpose = validate_label("purpose", request.purpose)
    if request.task is None:
        use = DataUse(purpose, call.caller.institution, (), request.sample)
        cohort = call.service.forecast_cohort(use, budget.rho_units)
        return create_plan(cohort, 0, budget.rho_units, request.delta)
    task, description, constraints = await check_task(
        call, set_precision(create_task(call, request.task), budget)
    )
    use = DataUse(purpose, call.caller.institution, description.column_names, request.sample)
    task, base_job_id = await attach_record(call, request.task, task, use)
    instalment = await forecast_instalment(call, task, use, budget, base_job_id)
    cohort = call.service.forecast_cohort(use, min(instalment, budget.rho_units), base_job_id)
    rho_units, warnings = instalment, [] if constraints else [job_documents.NO_DICTIONARY_WARNING]
    if budget.precision:
        rho_units = forecast_typical_cost(instalment, request.usable_percent)
        warnings += filter(None, [describe_insufficient_cap(budget, instalment)])
    plan = create_plan(cohort, len(description.parameter_names), rho_units, request.delta)
    quota, _ = jobs.quotas.compute_limits(call.caller.institution, jobs.active.values())
    plan = msgspec.structs.replace(
        add_fit_counts(plan, rho_units, quota), warnings=(*plan.warnings, *warnings)
    )
    if budget.precision:
        epsilon = convert_rho_units_to_epsilon(rho_units, request.delta)
        plan = msgspec.structs.replace(plan, epsilon=epsilon, cap_epsilon=budget.epsilon)
    context = JobContext(0, rho_units, plan.cohort_size, cohort.noise_inflation)
    return await run_in_background(
        lambda: add_forecast(plan, task, context, request.usable_percent), call.caller.name
    )


async def submit_job(call: Call) -> bytes:
    request = call.decode_body(api.JobRequest)
    if not (find_effect_index(call) or _is_repetition(call, request)):
        entry = await _create_submission(call, request)
        try:
            await _commit_submission(call, entry)
        except RejectedError as error:
            job_id = call.service.state.jobs.qualify_job_id(request.job_id, call.caller.name)
            if error.code is not ErrorCode.FORBIDDEN or job_id == entry.job_id:
                raise
            # Another researcher's job with the same identifier has committed meanwhile.
            await _commit_submission(call, msgspec.structs.replace(entry, job_id=job_id))
    return _encode_status(call, get_own_job(call, request.job_id))


async def _commit_submission(call: Call, entry: JobSubmitted) -> None:
    with _hide_ledger_id(entry.job_id):
        # A rejected or repeated submission must not put its model in the log for ever.
        result = call.service.state.queue.validate_submission(entry)
        if not isinstance(result, Job):
            charge_entry(call, entry)
            await submit_request(call, entry)


def _hash_request(request: api.JobRequest) -> bytes:
    task = omit_later_fields(msgspec.to_builtins(request.task))
    fields = request.purpose, task, request.epsilon, request.delta, request.sample
    # A request without a precision keeps the hash that earlier releases stored.
    precision = (request.precision,) if request.precision else ()
    return hashlib.sha256(msgspec.msgpack.encode(fields + precision)).digest()


def _is_repetition(call: Call, request: api.JobRequest) -> bool:
    """The dictionary may have changed since, so that the task is now another or is invalid."""
    jobs = call.service.state.jobs
    job = jobs.find_job(jobs.qualify_job_id(request.job_id, call.caller.name))
    return job is not None and job.submission.request_hash == _hash_request(request)


async def _is_same_task(call: Call, job: Job, task: Task) -> bool:
    """Complete the task of an earlier release's job as task was, since that now adds more."""
    earlier = decode_task(job.submission.task)
    if type(earlier) is not type(task):
        return False
    if isinstance(task, FittedModelTask):
        assert isinstance(earlier, FittedModelTask)
        for old, new in zip(earlier.fits, task.fits, strict=True):
            if old.job_id not in ("", new.job_id) or old.values != new.values:
                return False
        earlier = msgspec.structs.replace(earlier, fits=task.fits)
    if isinstance(earlier, PredictionTask):  # The first release's command line kept the spaces.
        changes = {name: text.strip() for name, text in earlier.changes.items()}
        earlier = msgspec.structs.replace(earlier, changes=changes)
    with contextlib.suppress(ModelError, DictionaryError):
        earlier, _, _ = await check_task(call, earlier)
    return earlier == task


async def _create_submission(call: Call, request: api.JobRequest) -> JobSubmitted:
    budget, purpose = compute_budget(call, request), validate_label("purpose", request.purpose)
    task = create_task(call, request.task, await parse_texts(call, request.task))
    task, description, constraints = await check_task(call, set_precision(task, budget))
    use = DataUse(purpose, call.caller.institution, description.column_names, request.sample)
    task, base_job_id = await attach_record(call, request.task, task, use)
    if isinstance(task, FitTask) and task.base_model_text:  # Nodes read the base's columns too.
        task, description, constraints = await check_task(call, task)
    instalment = await forecast_instalment(call, task, use, budget, base_job_id)
    if reason := describe_insufficient_cap(budget, instalment):
        raise HttpError(HttpErrorCode.BAD_REQUEST, reason)
    rho_units = budget.rho_units
    jobs = call.service.state.jobs
    job_id = jobs.qualify_job_id(request.job_id, call.caller.name)
    earlier = jobs.summaries.get(job_id)
    if earlier and (earlier.epsilon, earlier.delta) == (budget.epsilon, request.delta):
        rho_units = earlier.rho_units  # The conversion may differ between machines.
    job = jobs.find_job(job_id)
    stored_task: StoredTask | InlineTask
    if job and not job.submission.request_hash and await _is_same_task(call, job, task):
        stored_task = job.submission.task
    else:
        if isinstance(task, FittedModelTask):
            # Any fitted model may lack usable trips, since the ledger hides empty diaries.
            cohort = call.service.forecast_cohort(use, rho_units)
            size = cohort.funded_count if request.queue else cohort.available_count
            if can_confirm_cohort(JobContext(0, rho_units, size, cohort.noise_inflation)):
                fits = (msgspec.structs.replace(fit, can_omit_trips=True) for fit in task.fits)
                task = msgspec.structs.replace(task, fits=tuple(fits))
        stored_task = encode_task(task)
    limit_percent = min(DEFAULT_OUTAGE_LIMIT_PERCENT, 100 - request.participation_percent)
    return JobSubmitted(
        job_id=job_id,
        researcher=call.caller.name,
        institution=call.caller.institution,
        name=validate_label("name", request.name),
        purpose=purpose,
        task=stored_task,
        parameter_names=description.parameter_names,
        column_names=description.column_names,
        epsilon=budget.epsilon,
        delta=request.delta,
        rho_units=rho_units,
        seed=secrets.randbits(63),
        time_ms=call.service.get_time_ms(),
        timeout_ms=round(1000 * request.query_timeout_seconds),
        participation_percent=request.participation_percent,
        sample=request.sample,
        waits_for_reservations=request.queue,
        constraints=constraints,
        outage_limits=_update_outage_limits(OutageLimits(limit_percent), request),
        allows_refusals=request.allow_refusals,
        request_hash=_hash_request(request),
        instalment_rho_units=instalment if budget.precision else 0,
        base_job_id=base_job_id,
    )


async def list_jobs(call: Call) -> api.JobList:
    """Long lists take turns, and let other requests run between two batches."""
    name, jobs = call.caller.name, []
    is_long = len(call.service.state.jobs.summaries) > _LIST_BATCH_SIZE
    async with _long_list_lock if is_long else contextlib.nullcontext():
        table = call.service.state.jobs
        shared_ids = {
            job_id
            for chosen_id, job_id in table.list_shared_jobs(call.caller.institution).items()
            if table.qualify_job_id(chosen_id, name) not in table.summaries
        }
        summaries = [
            each
            for each in table.list_summaries()
            if each.researcher == name or each.job_id in shared_ids
        ]
        for count, summary in enumerate(summaries, 1):
            needs_archive = job_documents.is_unconverged_fit(summary)
            if needs_archive or count % _LIST_BATCH_SIZE == 0:
                await asyncio.sleep(0)
            job = call.service.state.jobs.find_job(summary.job_id) if needs_archive else None
            shared_by = summary.researcher if summary.job_id in shared_ids else ""
            listed = job_documents.create_summary(summary, job)
            jobs.append(msgspec.structs.replace(listed, shared_by=shared_by))
    return api.JobList(jobs)


async def show_job(call: Call) -> bytes:
    return _encode_status(call, _get_readable_job(call))


async def show_details(call: Call) -> api.JobDetails:
    job, state = _get_readable_job(call), call.service.state
    only_dictionary = state.dictionary if state.dictionary_version == 1 else None
    return job_documents.create_details(job, _get_step_hash(call, job), only_dictionary)


async def list_steps(call: Call) -> api.StepPage:
    first_step = call.decode_query(_StepQuery).start
    job = _get_readable_job(call)
    if "." in get_chosen_id(job.job_id):  # A member's steps are those of its search.
        return api.StepPage(job.submission.parameter_names, [], None)
    return job_documents.create_step_page(job, first_step, _STEP_PAGE_SIZE)


async def cancel_job(call: Call) -> bytes:
    job, service = _get_addressed_job(call), call.service
    if job.job_id in service.state.jobs.active:
        await service.submit(JobCancelled(job.job_id, call.caller.name, service.get_time_ms()))
    return _encode_status(call, _get_addressed_job(call))


async def set_outage_limits(call: Call) -> bytes:
    job, request = _get_addressed_job(call), call.decode_body(api.OutageRequest)
    read_index = call.decode_query(ReadPosition).read_index
    # While a job is held, a leader of an earlier release takes every node for missing.
    excludes_nodes = (
        request.exclude_missing_nodes and bool(job.missing_nodes) and not job.requires_manual_resume
    )
    require(
        not excludes_nodes or was_read(job.pause_index, read_index) or find_effect_index(call),
        ErrorCode.VERSION_CONFLICT,
        "the nodes that the job waits for have changed meanwhile; see `choiceledger job show`",
    )
    entry = OutageLimitsSet(
        job.job_id,
        call.caller.name,
        job.outage_limits,
        _update_outage_limits(job.outage_limits, request),
        job.missing_nodes.serialize() if excludes_nodes else b"",
        read_index=read_index,
        keeps_hold=not request.exclude_missing_nodes,
    )
    charge_entry(call, entry)
    with _hide_ledger_id(job.job_id):
        await submit_request(call, entry)
    return _encode_status(call, _get_addressed_job(call))


@contextlib.contextmanager
def _hide_ledger_id(job_id: str) -> Iterator[None]:
    """A qualified job_id in an error would reveal that another researcher has the chosen one."""
    try:
        yield
    except RejectedError as error:
        raise RejectedError(error.code, str(error).replace(job_id, get_chosen_id(job_id))) from None


def _update_outage_limits(
    limits: OutageLimits, request: api.JobRequest | api.OutageRequest
) -> OutageLimits:
    limit, tolerance = request.outage_limit_percent, request.outage_tolerance_percent
    return OutageLimits(
        limits.limit_percent if limit is None else limit,
        limits.tolerance_percent if tolerance is None else tolerance,
    )


def _get_addressed_job(call: Call) -> Job:
    return get_own_job(call, call.request.match_info["job_id"])


def _get_readable_job(call: Call) -> Job:
    return get_readable_job(call, call.request.match_info["job_id"])


def _get_step_hash(call: Call, job: Job) -> bytes:
    step_hash = call.service.get_hash(job_documents.get_commit_index(job))
    assert step_hash is not None, "an applied entry is missing from the log"
    return step_hash


def _encode_status(call: Call, job: Job) -> bytes:
    cache = _status_caches.setdefault(call.service, {})
    version = (
        len(job.steps),
        job.state,
        job.reason,
        job.spent_rho_units,
        len(job.refused),
        job.missing_column_count,
        job.consenting_count,
        job.unexpected_count,
        job.outage_limits,
    )
    cached = cache.get(job.job_id)
    if cached is None or cached[0] != version:
        status = job_documents.create_status(job, _get_step_hash(call, job))
        cached = cache[job.job_id] = version, msgspec.json.encode(status)
        if len(cache) > _MAX_CACHED_STATUS_COUNT:
            del cache[next(iter(cache))]
    return cached[1]


_RESEARCHER = frozenset({Role.RESEARCHER})
_MODEL, _CONTROL = RequestClass.MODEL, RequestClass.JOB_CONTROL

ROUTES = (
    Route("POST", "/v1/plan", plan_job, _RESEARCHER, _MODEL, max_body_bytes=_MAX_REQUEST_BYTES),
    Route(
        "POST",
        "/v1/plan/tabulation",
        plan_tabulation,
        _RESEARCHER,
        _MODEL,
        max_body_bytes=_MAX_REQUEST_BYTES,
    ),
    Route("POST", "/v1/jobs", submit_job, _RESEARCHER, _MODEL, max_body_bytes=_MAX_REQUEST_BYTES),
    Route("GET", "/v1/jobs", list_jobs, _RESEARCHER, RequestClass.BULK),
    Route("GET", "/v1/jobs/{job_id}", show_job, _RESEARCHER),
    Route("GET", "/v1/jobs/{job_id}/details", show_details, _RESEARCHER, RequestClass.BULK),
    Route("GET", "/v1/jobs/{job_id}/steps", list_steps, _RESEARCHER, RequestClass.BULK),
    Route("POST", "/v1/jobs/{job_id}/cancel", cancel_job, _RESEARCHER, _CONTROL),
    Route("POST", "/v1/jobs/{job_id}/outage", set_outage_limits, _RESEARCHER, _CONTROL),
)

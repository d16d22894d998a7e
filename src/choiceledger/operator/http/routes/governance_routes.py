"""Institutions' quotas, shared jobs and suspended nodes. Each request is safe to repeat."""

from collections import Counter

from msgspec.structs import asdict

from choiceledger.api import governance as api
from choiceledger.api.protocol import HttpErrorCode
from choiceledger.api.status import MONITORING_ROLES
from choiceledger.ledger.entries import JobShared, NodeSuspensionSet, QuotaSet
from choiceledger.ledger.jobs.quotas import get_key
from choiceledger.ledger.jobs.records import get_chosen_id
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.http.documents.job_requests import get_own_job, validate_label
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.limits.submission_budgets import charge_entry
from choiceledger.operator.http.routes.admin_routes import find_similar_names
from choiceledger.operator.http.routes.request_routes import submit_request
from choiceledger.operator.http.routing import Call, Route
from choiceledger.privacy.accounting import (
    convert_epsilon_to_rho_units,
    convert_rho_units_to_epsilon,
)
from choiceledger.privacy.units import MAX_ALLOWANCE_RHO_UNITS, RHO_UNIT
from choiceledger.transport.identity import Role


async def set_quota(call: Call) -> api.QuotaResult:
    change, service = call.decode_body(api.QuotaChange), call.service
    name, rho_units = _validate_institution(change.institution), None
    if change.epsilon is not None:
        rho_units = convert_epsilon_to_rho_units(change.epsilon, service.state.genesis.delta)
        rho_units = min(rho_units, MAX_ALLOWANCE_RHO_UNITS)
    entry = QuotaSet(name, change.epsilon, rho_units, call.caller.name, service.get_time_ms())
    await submit_request(call, entry)
    usages = _describe_institutions(service.state)
    usage = usages[get_key(name)]
    known_names = {each.name for each in usages.values() if each.job_count}
    similar_names = () if usage.job_count else find_similar_names(name, known_names)
    return api.QuotaResult(**asdict(usage), similar_names=similar_names)


async def list_institutions(call: Call) -> list[api.InstitutionUsage]:
    """A researcher sees only the own institution."""
    return [
        usage
        for key, usage in sorted(_describe_institutions(call.service.state).items())
        if (usage.job_count or usage.epsilon_quota is not None)
        and (call.caller.role is not Role.RESEARCHER or key == get_key(call.caller.institution))
    ]


async def share_job(call: Call) -> api.ShareResult:
    job = get_own_job(call, call.request.match_info["job_id"])
    institution = _validate_institution(call.decode_body(api.ShareRequest).institution)
    entry = JobShared(job.job_id, call.caller.name, institution)
    charge_entry(call, entry)
    await submit_request(call, entry)
    chosen_id, shared_jobs = get_chosen_id(job.job_id), call.service.state.jobs.shared_jobs
    names = (name for name, jobs in shared_jobs.items() if jobs.get(chosen_id) == job.job_id)
    return api.ShareResult(chosen_id, tuple(sorted(names)))


async def set_suspension(call: Call) -> list[api.SuspendedNode]:
    change, names = (
        call.decode_body(api.SuspensionChange),
        call.service.state.registry.nodes_by_name,
    )
    if change.node not in names:
        similar_names = find_similar_names(change.node, set(names))
        advice = f"; did you mean {' or '.join(similar_names)}?" if similar_names else ""
        raise HttpError(HttpErrorCode.NOT_FOUND, f"unknown node {change.node!r}{advice}")
    await submit_request(
        call, NodeSuspensionSet(change.node, change.is_suspended, call.caller.name)
    )
    return await list_suspended_nodes(call)


async def list_suspended_nodes(call: Call) -> list[api.SuspendedNode]:
    state = call.service.state
    return [
        api.SuspendedNode(state.registry.nodes[index].name, len(state.consent.get_roster(index)))
        for index in state.registry.suspended_nodes
    ]


def _validate_institution(text: str) -> str:
    if not (name := validate_label("institution", text)):
        raise HttpError(HttpErrorCode.BAD_REQUEST, "institution is blank")
    return name


def _describe_institutions(state: LedgerState) -> dict[str, api.InstitutionUsage]:
    jobs, delta, usages = state.jobs, state.genesis.delta, {}
    job_counts: Counter[str] = Counter()
    for name, count in Counter(job.institution for job in jobs.summaries.values()).items():
        job_counts[get_key(name)] += count
    for key, account in jobs.quotas.accounts.items():
        spent, reserved = jobs.quotas.sum_usage(account.name, jobs.active.values())
        quota = account.quota_rho_units
        usages[key] = api.InstitutionUsage(
            name=account.name,
            job_count=job_counts[key],
            epsilon_spent=convert_rho_units_to_epsilon(spent, delta),
            rho_spent=spent * RHO_UNIT,
            rho_reserved=reserved * RHO_UNIT,
            epsilon_quota=account.epsilon_quota,
            rho_quota=None if quota is None else quota * RHO_UNIT,
            epsilon_left=None
            if quota is None
            else convert_rho_units_to_epsilon(max(0, quota - spent - reserved), delta),
        )
    return usages


_ADMINISTRATORS, _MONITORS = frozenset({Role.ADMINISTRATOR}), frozenset(MONITORING_ROLES)
_RESEARCHERS = frozenset({Role.RESEARCHER})
ROUTES = (
    Route("POST", api.QUOTAS_PATH, set_quota, _ADMINISTRATORS, RequestClass.ADMINISTRATION),
    Route(
        "POST", api.SUSPENSIONS_PATH, set_suspension, _ADMINISTRATORS, RequestClass.ADMINISTRATION
    ),
    Route("POST", "/v1/jobs/{job_id}/share", share_job, _RESEARCHERS, RequestClass.JOB_CONTROL),
    *(
        Route("GET", path, handler, roles, RequestClass.MONITORING, has_read_barrier=False)
        for path, handler, roles in (
            (api.INSTITUTIONS_PATH, list_institutions, _MONITORS | _RESEARCHERS),
            (api.SUSPENDED_NODES_PATH, list_suspended_nodes, _MONITORS),
        )
    ),
)

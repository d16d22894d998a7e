"""Status, readiness and metrics. Only readiness needs a majority."""

from aiohttp import web

from choiceledger.api.status import MONITORING_ROLES, JobReport, NodeReport, OperatorReport
from choiceledger.ledger.faults import FaultSummary
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.http import metrics
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.monitor import MONITOR
from choiceledger.operator.http.routing import PUBLIC, Call, Route


async def get_report(call: Call) -> OperatorReport:
    return await call.request.app[MONITOR].create_report()


async def confirm_readiness(call: Call) -> dict[str, int]:
    await call.request.app[MONITOR].confirm_readiness()
    return {"applied_index": call.service.state.applied_index}


async def list_jobs(call: Call) -> list[JobReport]:
    return await call.request.app[MONITOR].list_jobs()


async def list_nodes(call: Call) -> list[NodeReport]:
    nodes = await call.request.app[MONITOR].list_nodes()
    if nodes is None:
        raise RejectedError(ErrorCode.REFUSED, "only the leader tracks the data nodes")
    return nodes


async def list_faults(call: Call) -> list[FaultSummary]:
    return await call.request.app[MONITOR].list_faults()


async def get_operator_metrics(call: Call) -> web.Response:
    families = metrics.collect_operator_metrics(await get_report(call))
    return metrics.create_response([*families, *await call.service.collect_metrics()])


async def get_job_metrics(call: Call) -> web.Response:
    return metrics.create_response(metrics.collect_job_metrics(await list_jobs(call)))


async def get_node_metrics(call: Call) -> web.Response:
    nodes = await call.request.app[MONITOR].list_nodes() or []
    return metrics.create_response(metrics.collect_node_metrics(nodes))


_ROLES = frozenset(MONITORING_ROLES)
ROUTES = tuple(
    Route(
        "GET",
        path,
        handler,
        roles,
        RequestClass.MONITORING,
        has_read_barrier=False,
        accepts_monitoring_token=bool(roles),
    )
    for path, handler, roles in (
        ("/readyz", confirm_readiness, PUBLIC),
        ("/v1/status", get_report, PUBLIC),
        ("/v1/status/jobs", list_jobs, _ROLES),
        ("/v1/status/nodes", list_nodes, _ROLES),
        ("/v1/status/faults", list_faults, _ROLES),
        ("/metrics", get_operator_metrics, PUBLIC),
        ("/metrics/jobs", get_job_metrics, _ROLES),
        ("/metrics/nodes", get_node_metrics, _ROLES),
    )
)

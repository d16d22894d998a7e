"""Status and metrics. They read local state, so they work when there is no majority."""

import itertools
from collections import Counter

from aiohttp import web

from choiceledger.api.status import MONITORING_ROLES, JobReport, OperatorReport
from choiceledger.ledger.jobs import JobState
from choiceledger.operator.http import metrics
from choiceledger.operator.http.admission import RequestClass
from choiceledger.operator.http.routing import PUBLIC, Call, Route

_ENDED_JOB_COUNT = 10


async def get_report(call: Call) -> OperatorReport:
    service = call.service
    status = service.get_status()
    replica = status.replica
    state_counts = Counter(job.state for job in service.state.jobs.jobs.values())
    return OperatorReport(
        name=status.name,
        role=replica.role,
        term=replica.term,
        leader_name=replica.leader_name,
        commit_index=replica.commit_index,
        applied_index=status.applied_index,
        waiting_for=replica.waiting_for,
        recovery_detail=replica.recovery_detail,
        members={member.name: member.http_address for member in call.get_members()},
        reachable_operators=tuple(status.reachable_operators),
        certificate_expires_at_ms=int(service.credentials.expires_at.timestamp() * 1000),
        relay_count=status.relay_count,
        registered_node_count=status.registered_node_count,
        ready_node_count=status.ready_node_count,
        resident_count=status.resident_count,
        ready_resident_count=status.ready_resident_count,
        job_counts={state: state_counts[state] for state in JobState},
    )


async def list_jobs(call: Call) -> list[JobReport]:
    """Return the active jobs, then the latest ended ones. Estimates need a linearizable read."""
    table = call.service.state.jobs
    ended = (job for job in reversed(table.jobs.values()) if job.job_id not in table.active)
    return [
        JobReport(
            job_id=job.job_id,
            name=job.submission.name,
            researcher=job.submission.researcher,
            purpose=job.submission.purpose,
            state=job.state,
            reason=job.reason,
            step=len(job.steps),
            updated_at_ms=job.updated_at_ms,
        )
        for job in [*table.active.values(), *itertools.islice(ended, _ENDED_JOB_COUNT)]
    ]


async def get_operator_metrics(call: Call) -> web.Response:
    return metrics.create_response(metrics.collect_operator_metrics(await get_report(call)))


async def get_job_metrics(call: Call) -> web.Response:
    return metrics.create_response(metrics.collect_job_metrics(await list_jobs(call)))


ROUTES = tuple(
    Route("GET", path, handler, roles, RequestClass.MONITORING, has_read_barrier=False)
    for path, handler, roles in (
        ("/v1/status", get_report, PUBLIC),
        ("/v1/status/jobs", list_jobs, frozenset(MONITORING_ROLES)),
        ("/metrics", get_operator_metrics, PUBLIC),
        ("/metrics/jobs", get_job_metrics, frozenset(MONITORING_ROLES)),
    )
)

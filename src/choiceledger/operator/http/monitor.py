"""Tracks whether this operator is ready, and assembles its reports from local state."""

import contextlib
import math
import time

import msgspec
from aiohttp import web

from choiceledger.api.health import OperatorState, assess_health
from choiceledger.api.status import JobReport, NodeReport, NodeState, OperatorReport
from choiceledger.consensus.replica import ReplicaRole
from choiceledger.ledger.faults import FaultSummary
from choiceledger.ledger.jobs.records import Job, JobState
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.http.routes.move_routes import list_revoked_nodes
from choiceledger.operator.http.service import HttpService
from choiceledger.operator.queries.node_presence import NodePresence

PROBE_INTERVAL_SECONDS = 0.25

_ENDED_JOB_COUNT = 10
_READINESS_LIFETIME_SECONDS = 3.0
# A running job is stalled once its next step has taken this long, and this multiple of the last.
_MIN_STALL_MS = 30_000
_STALL_FACTOR = 3


class Monitor:
    def __init__(self, service: HttpService) -> None:
        self._service = service
        self._confirmed_time = -math.inf
        # When each active job was last seen waiting. The ledger does not record when one resumes.
        self._wait_times_ms: dict[str, int] = {}

    async def probe_readiness(self) -> None:
        self._record_waiting_jobs()
        with contextlib.suppress(RejectedError):
            await self.confirm_readiness()

    async def confirm_readiness(self) -> None:
        """Raise RejectedError unless this member has applied all that was committed before now."""
        await self._service.refresh_view()
        if self.get_state() in (OperatorState.READY, OperatorState.CATCHING_UP):
            with contextlib.suppress(RejectedError):
                await self._service.confirm_read()
                self._confirmed_time = time.monotonic()
                return
        self._confirmed_time = -math.inf
        message = f"operator {self._service.name} is not ready: its state is {self.get_state()}"
        raise RejectedError(ErrorCode.REFUSED, message)

    def get_state(self) -> OperatorState:
        status = self._service.view.status
        if status.replica.role is ReplicaRole.RECOVERING:
            return OperatorState.RECOVERING
        if all(member.name != status.name for member in status.members):
            return OperatorState.NOT_MEMBER
        if status.replica.leader_name is None:
            return OperatorState.NO_LEADER
        is_confirmed = time.monotonic() < self._confirmed_time + _READINESS_LIFETIME_SECONDS
        return OperatorState.READY if is_confirmed else OperatorState.CATCHING_UP

    async def create_report(self) -> OperatorReport:
        service = self._service
        await service.refresh_view()
        status = service.view.status
        replica = status.replica
        # An operator with an empty log knows only the members in its credentials.
        members = status.members if replica.last_index else service.credentials.operators
        announced_states = service.view.peer_states | {status.name: self.get_state()}
        states = dict.fromkeys((member.name for member in members), OperatorState.UNREACHABLE) | {
            name: OperatorState(text or OperatorState.OLD_RELEASE)
            for name, text in announced_states.items()
        }
        table = service.state.jobs
        stalled_job_count = sum(map(self._is_stalled, table.active.values()))
        queued_job_count = sum(job.is_queued for job in table.active.values())
        job_counts = table.count_states()
        job_counts[JobState.PAUSED] -= queued_job_count
        job_counts[JobState.RUNNING] -= stalled_job_count
        report = OperatorReport(
            name=status.name,
            role=replica.role,
            term=replica.term,
            leader_name=replica.leader_name,
            commit_index=replica.commit_index,
            applied_index=status.applied_index,
            waiting_for=replica.waiting_for,
            recovery_detail=replica.recovery_detail,
            members={member.name: member.http_address for member in members},
            reachable_operators=tuple(status.reachable_operators),
            certificate_expires_at_ms=int(service.credentials.expires_at.timestamp() * 1000),
            relay_count=status.relay_count,
            registered_node_count=sum(not n.is_revoked for n in service.state.registry.nodes),
            ready_node_count=status.ready_node_count,
            resident_count=status.resident_count,
            ready_resident_count=status.ready_resident_count,
            job_counts={state.value: job_counts[state] for state in JobState},
            stalled_job_count=stalled_job_count,
            queued_job_count=queued_job_count,
            slow_node_count=status.slow_node_count,
            outdated_node_count=status.outdated_node_count,
            outdated_names=(*status.outdated_operators, *status.outdated_relays),
            time_ms=service.get_time_ms(),
            operator_states=states,
            operator_links=service.view.links,
            is_fleet_known=status.are_nodes_known,
            expected_relay_count=len(service.credentials.relay_addresses),
            has_clock_disagreement=status.has_clock_disagreement,
            awaited_resident_count=sum(x.awaited_count for x in list_revoked_nodes(service.state)),
            overdue_node_count=status.overdue_node_count,
            impairments=status.impairments,
            quarantined_count=len(
                service.state.faults.quarantined_names - service.state.revoked_names
            ),
        )
        expiry_times_ms = {report.name: report.certificate_expires_at_ms}
        observation = report.create_observation(report.time_ms, states, expiry_times_ms)
        return msgspec.structs.replace(report, health=assess_health(observation))

    async def list_jobs(self) -> list[JobReport]:
        """Return the active jobs, then the latest ended ones, without their estimates."""
        await self._service.refresh_view()
        table = self._service.state.jobs
        active = [(job.create_summary(), self._is_stalled(job)) for job in table.active.values()]
        ended = [(job, False) for job in table.list_summaries() if job.job_id not in table.active]
        return [
            JobReport(
                job_id=job.job_id,
                name=job.name,
                researcher=job.researcher,
                purpose=job.purpose,
                state=job.state,
                reason=job.reason,
                step=job.step_count,
                updated_at_ms=job.updated_at_ms,
                progress=job.progress,
                is_stalled=is_stalled,
            )
            for job, is_stalled in [*active, *reversed(ended[-_ENDED_JOB_COUNT:])]
        ]

    async def list_nodes(self) -> list[NodeReport] | None:
        """Return the nodes that need attention, or None unless this operator leads."""
        presences = await self._service.list_node_presences()
        if presences is None:
            return None
        quarantined_names = self._service.state.faults.quarantined_names
        return [
            NodeReport(node.name, state, node.resident_count, node.last_heard_ms)
            for node in presences
            if (state := _classify_node(node, node.name in quarantined_names))
        ]

    async def list_faults(self) -> list[FaultSummary]:
        """Return the unrevoked processes that are quarantined, or that one more fault would be."""
        await self._service.refresh_view()
        state = self._service.state
        summaries = state.faults.list_summaries(self._service.get_time_ms())
        return [each for each in summaries if each.name not in state.revoked_names]

    def _record_waiting_jobs(self) -> None:
        time_ms = self._service.get_time_ms()
        self._wait_times_ms = {
            job_id: time_ms if job.state is JobState.PAUSED else self._wait_times_ms.get(job_id, 0)
            for job_id, job in self._service.state.jobs.active.items()
        }

    def _is_stalled(self, job: Job) -> bool:
        if job.state is not JobState.RUNNING:
            return False
        step_ms = job.steps[-1].time_ms - job.steps[-2].time_ms if len(job.steps) > 1 else 0
        start_ms = max(job.updated_at_ms, self._wait_times_ms.get(job.job_id, 0))
        deadline_ms = start_ms + max(_MIN_STALL_MS, _STALL_FACTOR * step_ms)
        has_leader = self._service.view.status.replica.leader_name is not None
        return not has_leader or self._service.get_time_ms() > deadline_ms


def _classify_node(node: NodePresence, is_quarantined: bool) -> NodeState | None:
    if is_quarantined:
        return NodeState.QUARANTINED
    if node.is_outdated:
        return NodeState.OUTDATED
    if not node.is_ready:
        return NodeState.MISSING
    if node.is_overdue:
        return NodeState.OVERDUE
    return NodeState.SLOW if node.is_slow else None


MONITOR = web.AppKey("monitor", Monitor)

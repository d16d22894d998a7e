"""The consortium's status, assembled from every operator's own report."""

import contextlib
import ssl
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import httpx
import msgspec

from choiceledger.api import governance, protocol
from choiceledger.api.health import Health, OperatorState, assess_health
from choiceledger.api.status import JobReport, NodeReport, OperatorReport
from choiceledger.api.times import read_wall_clock_ms
from choiceledger.client.errors import ApiError, UnavailableError
from choiceledger.consensus.replica import ReplicaRole
from choiceledger.ledger.faults import FaultSummary
from choiceledger.ledger.outcomes import ErrorCode

_TIMEOUT_SECONDS = 2.0
# An operator applies this many entries in one pass of its event loop.
_MAX_READY_LAG_ENTRY_COUNT = 256

_Document = TypeVar("_Document")


class OperatorProbe(msgspec.Struct, frozen=True):
    """An operator's report, or else the reason why there is none."""

    name: str
    address: str
    report: OperatorReport | None = None
    error: str | None = None
    state: OperatorState = OperatorState.UNREACHABLE


class ConsortiumStatus(msgspec.Struct, frozen=True):
    """ready_node_count, relay_count and nodes are None without a leader.

    jobs, faults and nodes, the ones that need attention, are None if the caller may not list them.
    So are suspended_nodes and institutions, of which a researcher sees only the own.
    """

    health: Health
    leader: str | None
    registered_node_count: int
    ready_node_count: int | None
    resident_count: int
    relay_count: int | None
    job_counts: dict[str, int]
    jobs: list[JobReport] | None
    nodes: list[NodeReport] | None
    operators: list[OperatorProbe]
    faults: list[FaultSummary] | None = None
    institutions: list[governance.InstitutionUsage] | None = None
    suspended_nodes: list[governance.SuspendedNode] | None = None


def fetch_status(
    addresses: Mapping[str, str],
    ledger_id: str,
    ssl_context: ssl.SSLContext,
    *,
    follows_membership: bool = True,
) -> ConsortiumStatus:
    """Ask the operators at addresses, by name, and by default the members that they name."""
    headers = {protocol.LEDGER_HEADER: ledger_id}
    with httpx.Client(
        verify=ssl_context, headers=headers, timeout=_TIMEOUT_SECONDS, trust_env=False
    ) as client:
        probes = _probe_operators(client, addresses)
        _, report = _select_source(probes)
        if follows_membership:
            answered = {probe.name for probe in probes if probe.report}
            added = {
                name: address
                for name, address in report.members.items()
                if name not in answered and addresses.get(name) != address
            }
            kept = [p for p in probes if p.name in report.members and p.name not in added]
            probes = kept + _probe_operators(client, added) if kept else probes
        if not all(probe.report for probe in probes):
            # During the timeout, the others' heartbeats from a frozen operator have expired too.
            answering = {probe.name: probe.address for probe in probes if probe.report}
            repeated = {probe.name: probe for probe in _probe_operators(client, answering)}
            probes = [repeated.get(probe.name, probe) for probe in probes]
        address, report = _select_source(probes)
        jobs = nodes = faults = institutions = suspended_nodes = None
        with contextlib.suppress(ApiError):
            jobs = _fetch_document(client, address, "/v1/status/jobs", list[JobReport])
            nodes = _fetch_document(client, address, "/v1/status/nodes", list[NodeReport])
        with contextlib.suppress(ApiError):
            faults = _fetch_document(client, address, "/v1/status/faults", list[FaultSummary])
        with contextlib.suppress(ApiError):
            institutions = _fetch_document(
                client, address, governance.INSTITUTIONS_PATH, list[governance.InstitutionUsage]
            )
            suspended_nodes = _fetch_document(
                client, address, governance.SUSPENDED_NODES_PATH, list[governance.SuspendedNode]
            )
    probes = [msgspec.structs.replace(p, state=_get_state(p, report)) for p in probes]
    # A leader of an earlier release does not know that it is outdated, but an upgraded peer does.
    for peer in (probe.report for probe in probes if probe.state is OperatorState.READY):
        if peer and report.name in set(peer.outdated_names).intersection(peer.reachable_operators):
            outdated_names = tuple(dict.fromkeys(peer.outdated_names + report.outdated_names))
            report = msgspec.structs.replace(report, outdated_names=outdated_names)
    # An operator that was not asked has the state that the source reports for it.
    states = dict.fromkeys(report.reachable_operators, OperatorState.OLD_RELEASE)
    links = {probe.name: probe.report.reachable_operators for probe in probes if probe.report}
    report = msgspec.structs.replace(report, operator_links=report.operator_links | links)
    observation = report.create_observation(
        read_wall_clock_ms(),
        states | report.operator_states | {probe.name: probe.state for probe in probes},
        {probe.name: probe.report.certificate_expires_at_ms for probe in probes if probe.report},
    )
    # A follower may name a leader that has died or restarted since.
    silent_names = set(report.reachable_operators) - {p.name for p in probes if p.report}
    has_leader = report.role is ReplicaRole.LEADER or report.leader_name in silent_names
    return ConsortiumStatus(
        health=assess_health(observation),
        leader=report.leader_name if has_leader else None,
        registered_node_count=report.registered_node_count,
        ready_node_count=report.ready_node_count if has_leader else None,
        resident_count=report.resident_count,
        relay_count=report.relay_count if has_leader else None,
        job_counts=report.count_jobs(),
        jobs=jobs,
        nodes=nodes,
        operators=probes,
        faults=faults,
        institutions=institutions,
        suspended_nodes=suspended_nodes,
    )


def _get_state(probe: OperatorProbe, source: OperatorReport) -> OperatorState:
    if (report := probe.report) is None:
        state = source.operator_states.get(probe.name, OperatorState.UNREACHABLE)
        is_voting = state in (OperatorState.READY, OperatorState.CATCHING_UP)
        return OperatorState.NOT_SERVING if is_voting else state
    if report.operator_states:
        return report.operator_states[report.name]
    # Release 0.1 reports no state, and a rolling upgrade must know when its operators may stop.
    if report.role is ReplicaRole.RECOVERING:
        return OperatorState.RECOVERING
    if report.leader_name is None:
        return OperatorState.NO_LEADER
    is_behind = source.commit_index - report.applied_index > _MAX_READY_LAG_ENTRY_COUNT
    return OperatorState.CATCHING_UP if is_behind else OperatorState.READY


def _probe_operators(client: httpx.Client, addresses: Mapping[str, str]) -> list[OperatorProbe]:
    def probe_operator(name: str) -> OperatorProbe:
        address = addresses[name]
        try:
            report = _fetch_document(client, address, "/v1/status", OperatorReport)
        except ApiError as error:
            return OperatorProbe(name, address, error=str(error))
        if report.name != name:
            return OperatorProbe(name, address, error=f"operator {report.name} has this address")
        return OperatorProbe(name, address, report)

    with ThreadPoolExecutor(max(1, len(addresses))) as executor:
        return list(executor.map(probe_operator, addresses))


def _select_source(probes: list[OperatorProbe]) -> tuple[str, OperatorReport]:
    """Return the address and report of the latest term's leader, or else of the most advanced."""
    reports = [(probe.address, probe.report) for probe in probes if probe.report]
    if not reports:
        cause = f"{probes[0].name} at {probes[0].address}: {probes[0].error}"
        raise UnavailableError(ErrorCode.REFUSED, f"no operator is reachable ({cause})")
    return max(
        reports,
        key=lambda item: (item[1].term, item[1].role is ReplicaRole.LEADER, item[1].applied_index),
    )


def _fetch_document(
    client: httpx.Client, address: str, path: str, document_type: type[_Document]
) -> _Document:
    try:
        response = client.get(f"https://{address}{path}")
        if response.is_success:
            return msgspec.json.decode(response.content, type=document_type)
        detail = msgspec.json.decode(response.content, type=protocol.ErrorDocument).error
    except httpx.TimeoutException as error:
        raise ApiError(ErrorCode.REFUSED, f"no answer in {_TIMEOUT_SECONDS:g} s") from error
    except (httpx.TransportError, msgspec.DecodeError) as error:
        raise ApiError(ErrorCode.REFUSED, str(error)) from error
    raise ApiError(detail.code, detail.message)

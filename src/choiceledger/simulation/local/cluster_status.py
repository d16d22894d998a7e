"""Observes a simulated cluster: which processes run, who leads, and whether it is ready."""

import contextlib
import json
import socket
import ssl
import time
from collections.abc import Callable, Iterable

import msgspec

from choiceledger.client.errors import UnavailableError
from choiceledger.client.status import ConsortiumStatus, fetch_status
from choiceledger.consensus.replica import ReplicaRole
from choiceledger.simulation.cluster import Cluster, ClusterError, ProcessSpec
from choiceledger.simulation.local.processes import get_state
from choiceledger.transport.addresses import parse_address
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

_POLL_INTERVAL_SECONDS = 0.2
_CHECK_INTERVAL_SECONDS = 2.0
_LISTEN_TIMEOUT_SECONDS = 120.0


class NotReadyError(ClusterError):
    """Every process is running, but the cluster has stopped approaching readiness."""


class ProcessStatus(msgspec.Struct, frozen=True):
    """pid is None while state is "stopped"."""

    name: str
    role: Role
    state: str
    pid: int | None
    address: str | None
    peer_address: str | None
    directory: str
    log: str
    is_leader: bool


def list_processes(cluster: Cluster) -> list[ProcessStatus]:
    processes = {name: cluster.get_pid_file(name).find_process() for name in cluster.processes}
    states = {name: get_state(process) for name, process in processes.items()}
    operators = [o for o in cluster.select_processes(Role.OPERATOR) if states[o.name] == "running"]
    status = _fetch_consortium_status(cluster, operators)
    leader_name = status.leader if status else None
    return [
        ProcessStatus(
            name=name,
            role=spec.role,
            state=states[name],
            pid=process.pid if (process := processes[name]) else None,
            address=spec.address,
            peer_address=spec.peer_address,
            directory=str(cluster.get_data_directory(name)),
            log=str(cluster.get_log_path(name)),
            is_leader=name == leader_name and states[name] == "running",
        )
        for name, spec in cluster.processes.items()
    ]


def wait_until_listening(cluster: Cluster, servers: Iterable[ProcessSpec]) -> None:
    """An operator must complete a handshake, which another program on its port cannot."""
    deadline = time.monotonic() + _LISTEN_TIMEOUT_SECONDS
    for server in servers:
        credentials = Credentials.load(cluster.get_credentials_directory(Role.ADMINISTRATOR))
        context = credentials.create_client_context() if server.role == Role.OPERATOR else None
        while not _is_listening(str(server.address), context):
            require_running(cluster, [server.name])
            if time.monotonic() > deadline:
                raise ClusterError(f"{server.name} does not listen on {server.address}")
            time.sleep(_POLL_INTERVAL_SECONDS)


def wait_until_ready(
    cluster: Cluster, report_progress: Callable[[str], None], stall_timeout_seconds: float
) -> None:
    """Return once every operator has recovered, every node is ready and everyone is enrolled."""
    operators = cluster.select_processes(Role.OPERATOR)
    blocking_reason = reported_reason = None
    changed_time = checked_time = time.monotonic()
    while current := _describe_blocking_reason(
        cluster, _fetch_consortium_status(cluster, operators)
    ):
        now = time.monotonic()
        if current != blocking_reason:
            blocking_reason, changed_time = current, now
        if now > checked_time + _CHECK_INTERVAL_SECONDS:
            checked_time = now
            require_running(cluster, cluster.processes)
            if now > changed_time + stall_timeout_seconds:
                raise NotReadyError(
                    f"the cluster is not ready after {stall_timeout_seconds:g} s without "
                    f"progress: {blocking_reason}; see the logs in {cluster.directory / 'logs'}"
                )
            if blocking_reason != reported_reason:
                report_progress(f"Waiting: {blocking_reason}")
                reported_reason = blocking_reason
        time.sleep(_POLL_INTERVAL_SECONDS)


def require_running(cluster: Cluster, names: Iterable[str]) -> None:
    for name in names:
        if not cluster.get_pid_file(name).find_process():
            raise ClusterError(describe_exit(cluster, name))


def describe_exit(cluster: Cluster, name: str) -> str:
    log_path = cluster.get_log_path(name)
    lines = log_path.read_text(errors="replace").splitlines() if log_path.exists() else []
    cause = lines[-1].removeprefix("Error: ") if lines else "no output"
    with contextlib.suppress(ValueError, TypeError, KeyError):
        cause = json.loads(cause)["message"]
    return f"{name} exited: {cause} (from {log_path})"


def _describe_blocking_reason(cluster: Cluster, status: ConsortiumStatus | None) -> str | None:
    if status is None:
        return "no operator answers"
    for probe in status.operators:
        if probe.report is None:
            return f"{probe.name} does not answer"
        if probe.report.role is ReplicaRole.RECOVERING:
            return f"{probe.name} is recovering ({probe.report.recovery_detail})"
    reports = [probe.report for probe in status.operators if probe.name == status.leader]
    if not reports or not (report := reports[0]):
        return "there is no leader"
    counts = {
        "relays": (report.relay_count, len(cluster.select_processes(Role.RELAY))),
        "nodes": (report.ready_node_count, len(cluster.select_processes(Role.NODE))),
        "residents": (report.ready_resident_count, cluster.workload.resident_count),
    }
    if all(count >= expected for count, expected in counts.values()):
        return None
    parts = (f"{count:,} of {expected:,} {noun}" for noun, (count, expected) in counts.items())
    return f"{', '.join(parts)} are ready"


def _fetch_consortium_status(
    cluster: Cluster, operators: list[ProcessSpec]
) -> ConsortiumStatus | None:
    if not operators:
        return None
    credentials = Credentials.load(cluster.get_credentials_directory(Role.ADMINISTRATOR))
    try:
        return fetch_status(
            {operator.name: str(operator.address) for operator in operators},
            credentials.genesis_hash.hex(),
            credentials.create_client_context(),
            follows_membership=False,
        )
    except UnavailableError:
        return None


def _is_listening(address: str, context: ssl.SSLContext | None) -> bool:
    host, port = parse_address(address)
    try:
        with socket.create_connection((host, port), _CHECK_INTERVAL_SECONDS) as connection:
            if context:
                context.wrap_socket(connection, server_hostname=host).close()
    except OSError:
        return False
    return True

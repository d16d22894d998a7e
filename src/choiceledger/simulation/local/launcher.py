"""Starts and stops the processes of a simulated cluster, with the commands of a deployment."""

import contextlib
import fcntl
import os
import signal
import subprocess
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import psutil
from msgspec.structs import replace

from choiceledger.api.times import read_wall_clock_ms
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.dictionary import fetch_dictionary, publish_dictionary
from choiceledger.consensus.leases import has_lease_expired
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consensus.storage import StorageError
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.dictionary.files import read_dictionary
from choiceledger.simulation.cluster import (
    AGENT_NAME,
    CHURN_NAME,
    NODE_LAUNCHER_NAME,
    Cluster,
    ClusterError,
    ProcessSpec,
    Workload,
    allocate_addresses,
    create_cluster,
    delete_cluster_state,
    require_unused_directory,
)
from choiceledger.simulation.local.cluster_status import (
    NotReadyError,
    describe_exit,
    wait_until_listening,
    wait_until_ready,
)
from choiceledger.simulation.local.processes import format_command, get_state, stop_processes
from choiceledger.transport.files import lock_directory
from choiceledger.transport.identity import Role

if TYPE_CHECKING:
    from choiceledger.simulation.population_files import NodeInput

ReportProgress = Callable[[str], None]


_FIRST_START_STALL_SECONDS = 180.0
_RESTART_STALL_SECONDS = 20.0


def launch_cluster(
    directory: Path,
    population_directory: Path,
    operator_count: int,
    offline_fraction: float,
    revocations_per_hour: float,
    report_progress: ReportProgress,
    frozen_fraction: float = 0.0,
    link_profile: str = "loopback",
    nodes_per_process: int = 1,
) -> Cluster:
    """Create and start a cluster, and return once every resident is enrolled.

    A failure leaves no process and, apart from the logs, no file.
    """
    from choiceledger.simulation.population_files import read_population
    from choiceledger.simulation.synthetic.absence_files import read_frozen_probabilities

    nodes = read_population(population_directory)
    resident_count = sum(len(node.residents) for node in nodes)
    workload = Workload(
        str(population_directory.absolute()),
        resident_count,
        offline_fraction,
        revocations_per_hour,
        frozen_fraction,
        link_profile,
        read_frozen_probabilities(population_directory, [node.name for node in nodes]),
        nodes_per_process,
    )
    if nodes_per_process > 1 and (frozen_fraction or any(workload.frozen_probabilities.values())):
        raise ClusterError("nodes that freeze need a process each; omit --nodes-per-process")
    directory.mkdir(parents=True, exist_ok=True)
    with lock_directory(directory), contextlib.ExitStack() as rollback:
        require_unused_directory(directory)
        rollback.callback(delete_cluster_state, directory)
        report_progress("Issuing credentials")
        addresses = allocate_addresses(operator_count, len(nodes))
        cluster = create_cluster(directory, workload, *addresses, [node.name for node in nodes])
        rollback.callback(stop_cluster, cluster)
        start_processes(cluster, list(cluster.processes), report_progress, nodes)
        wait_until_ready(cluster, report_progress, _FIRST_START_STALL_SECONDS)
        publish_first_dictionary(cluster)
        start_agents(cluster)
        rollback.pop_all()
    return cluster


def restart_cluster(cluster: Cluster, report_progress: ReportProgress) -> list[str]:
    """Start every stopped process, wait for recovery if it is possible, and return their names."""
    started_names = start_processes(cluster, list(cluster.processes), report_progress)
    if "paused" not in map(get_state, _find_processes(cluster, cluster.processes)):
        try:
            wait_until_ready(cluster, report_progress, _RESTART_STALL_SECONDS)
            publish_first_dictionary(cluster)
        except NotReadyError as error:
            # Recovery may need an administrator, who needs the processes to be running.
            report_progress(f"Started, but {error}")
    start_agents(cluster)
    return started_names


def start_processes(
    cluster: Cluster,
    names: Sequence[str],
    report_progress: ReportProgress,
    population: "Sequence[NodeInput] | None" = None,
) -> list[str]:
    """Start those of names that are stopped, and return them once the servers are listening.

    A lost data directory is rebuilt. population saves reading the population directory again.
    """
    for name in names:
        if name not in cluster.processes:
            raise ClusterError(f"{cluster.directory} has no process named {name!r}")
    cluster.register_ports()  # The directory may have moved, or the machine restarted.
    with _lock_cluster(cluster):
        stopped = [
            cluster.processes[name]
            for name in dict.fromkeys(names)
            if not cluster.get_pid_file(name).find_process()
        ]
        for process in stopped:
            cluster.restore_credentials(process.name)
        servers = [process for process in stopped if process.role != Role.NODE]
        for server in servers:
            if server.role == Role.OPERATOR:
                _renew_expired_lease(cluster.get_data_directory(server.name) / LEDGER_FILE_NAME)
            _spawn_process(cluster, server.name, _format_server_command(cluster, server))
        for relay in map(cluster.processes.__getitem__, names):
            if relay.proxy_addresses:
                _start_program(cluster, relay.proxy_name, "link_proxy", relay.name)
        if node_names := [process.name for process in stopped if process.role == Role.NODE]:
            _start_nodes(cluster, node_names, report_progress, population)
    wait_until_listening(cluster, servers)
    return [process.name for process in stopped]


def start_agents(cluster: Cluster) -> None:
    """Start the processes that revoke consent and freeze nodes, if the workload has them."""
    with _lock_cluster(cluster):
        if cluster.workload.revocations_per_hour:
            _start_program(cluster, AGENT_NAME, "agents")
        if cluster.workload.frozen_fraction or cluster.workload.frozen_probabilities:
            _start_program(cluster, CHURN_NAME, "churn")


def stop_cluster(cluster: Cluster) -> int:
    """Stop every process, and return how many of the listed ones were running."""
    with _lock_cluster(cluster):
        # A launcher that outlived a killed command could still fork nodes.
        stop_processes(_find_processes(cluster, [AGENT_NAME, CHURN_NAME, NODE_LAUNCHER_NAME]))
        processes = _find_processes(cluster, cluster.processes)
        proxy_names = [relay.proxy_name for relay in cluster.select_processes(Role.RELAY)]
        stop_processes([*processes, *_find_processes(cluster, proxy_names)])
    return len(processes)


def publish_first_dictionary(cluster: Cluster) -> None:
    """Publish the population's dictionary, unless the ledger has one."""
    if not cluster.dictionary_path.exists():
        return
    with Connection.from_config(load_config(cluster.config_path), Role.ADMINISTRATOR) as connection:
        if not fetch_dictionary(connection).version:
            publish_dictionary(connection, read_dictionary(cluster.dictionary_path))


def _renew_expired_lease(ledger_path: Path) -> None:
    """Avoid a forced recovery after a long stop. The operator reports a damaged ledger."""
    with contextlib.suppress(StorageError):
        with contextlib.closing(SqliteLogStorage(ledger_path, is_read_only=True)) as storage:
            state = storage.read_state()
        time_ms = read_wall_clock_ms()
        if has_lease_expired(state.lease_time_ms or 0, time_ms):
            with contextlib.closing(SqliteLogStorage(ledger_path)) as storage:
                storage.write(replace(state, lease_time_ms=time_ms), [])


def _find_processes(cluster: Cluster, names: Iterable[str]) -> list[psutil.Process]:
    return [process for name in names if (process := cluster.get_pid_file(name).find_process())]


@contextlib.contextmanager
def _lock_cluster(cluster: Cluster) -> Iterator[None]:
    """Serialize commands: a process started twice would overwrite the survivor's pid file."""
    with cluster.manifest_path.open() as manifest:
        fcntl.flock(manifest, fcntl.LOCK_EX)
        yield


def _format_server_command(cluster: Cluster, server: ProcessSpec) -> list[str]:
    if server.role == Role.OPERATOR:
        options = ["--listen", server.peer_address, "--http", server.address]
    else:
        options = ["--listen", server.address]
    directory = cluster.get_data_directory(server.name)
    return format_command("choiceledger", server.role, "run", directory, *options)


def _start_program(cluster: Cluster, name: str, module_name: str, *arguments: str) -> None:
    """Run a module of this package as the process name, unless that is running."""
    if not cluster.get_pid_file(name).find_process():
        command = format_command(f"{__package__}.{module_name}", cluster.directory, *arguments)
        _spawn_process(cluster, name, command)


def _spawn_process(
    cluster: Cluster, name: str, command: list[str], stdin: int = subprocess.DEVNULL
) -> subprocess.Popen[bytes]:
    with cluster.get_log_path(name).open("ab") as log:
        process = subprocess.Popen(
            command,
            stdin=stdin,
            stdout=log,
            stderr=log,
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
            start_new_session=True,
        )
    cluster.get_pid_file(name).record_process(process.pid)
    return process


def _start_nodes(
    cluster: Cluster,
    names: list[str],
    report_progress: ReportProgress,
    population: "Sequence[NodeInput] | None",
) -> None:
    # The launcher compiles or loads the kernels while this process imports the diaries.
    command = format_command("choiceledger.simulation.local.node_launcher", cluster.directory)
    with _spawn_process(cluster, NODE_LAUNCHER_NAME, command, subprocess.PIPE) as launcher:
        try:
            _import_missing_diaries(cluster, names, report_progress, population)
            report_progress("Starting nodes (the first run also compiles the kernels)")
            launcher.communicate("\n".join(names).encode())
            if launcher.returncode:
                raise ClusterError(describe_exit(cluster, NODE_LAUNCHER_NAME))
        except BaseException:
            # The group includes any node whose pid is not recorded yet.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(launcher.pid, signal.SIGKILL)
            raise


def _import_missing_diaries(
    cluster: Cluster,
    names: list[str],
    report_progress: ReportProgress,
    population: "Sequence[NodeInput] | None",
) -> None:
    from choiceledger.simulation.population_files import import_nodes, needs_import, read_population

    if missing_names := {name for name in names if needs_import(cluster, name)}:
        report_progress(f"Importing diaries into {len(missing_names):,} nodes")
        directory = Path(cluster.workload.population_directory)
        nodes = population or read_population(directory)
        if unknown_names := missing_names - {node.name for node in nodes}:
            raise ClusterError(f"{directory} holds no diary file for node {min(unknown_names)}")
        import_nodes(cluster, nodes, missing_names)

"""Temporary clusters on this machine, for the benchmarks that start their own processes."""

import contextlib
import subprocess
import time
from pathlib import Path

from choiceledger.simulation.cluster import Workload, allocate_addresses, create_cluster
from choiceledger.simulation.local.cluster_status import list_processes, wait_until_ready
from choiceledger.simulation.local.processes import format_command
from choiceledger.transport.identity import Role

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
RESIDENTS_PER_NODE = 200
_STALL_TIMEOUT_SECONDS = 300


def time_command(workspace, *arguments):
    """Run `choiceledger ARGUMENTS` to its end, and return the seconds that it took."""
    start_time = time.monotonic()
    command = format_command("choiceledger", *arguments)
    subprocess.run(command, env=workspace.environment, stdout=subprocess.DEVNULL, check=True)
    return round(time.monotonic() - start_time, 2)


def start_benchmark(workspace, module, *arguments, **options):
    """Start `python -m benchmarks.cluster.MODULE ARGUMENTS`. The workspace stops it."""
    command = format_command(f"benchmarks.cluster.{module}", *arguments)
    command.remove("-P")
    environment = {**workspace.environment, "OPENBLAS_NUM_THREADS": "1"}
    return subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY, env=environment, **options)


def create_scripted_cluster(workspace, node_count, relay_count=None, node_size=RESIDENTS_PER_NODE):
    """Found a consortium of 5 operators for scripted nodes. Nothing is started."""
    operators, relay_addresses = allocate_addresses(5, node_count)
    workload = Workload("", node_count * node_size)
    directory = workspace.directory / "cluster"
    return create_cluster(directory, workload, operators, relay_addresses[:relay_count], [])


def start_servers(workspace, cluster):
    time_command(workspace, "local", "start", cluster.directory, *cluster.processes)


def start_scripted_nodes(workspace, cluster, process_count, node_size=RESIDENTS_PER_NODE):
    """Return the nodes' parent process, and the seconds until every resident was enrolled."""
    node_count = cluster.workload.resident_count // node_size
    arguments = [cluster.directory, 0, node_count, "--processes", process_count]
    arguments += ["--residents-per-node", node_size]
    start_time = time.monotonic()
    with cluster.get_log_path("scripted-nodes").open("ab") as log:
        process = start_benchmark(workspace, "scripted_nodes", *arguments, stderr=log)
    wait_until_ready(cluster, lambda _: None, _STALL_TIMEOUT_SECONDS)
    return process, round(time.monotonic() - start_time, 1)


def find_leader(cluster):
    """Wait for an election, and return the leader's status."""
    while True:
        with contextlib.suppress(StopIteration):
            return next(process for process in list_processes(cluster) if process.is_leader)
        time.sleep(0.1)


def find_processes(cluster, role):
    """Return the running processes of role, by name."""
    return {
        spec.name: cluster.get_pid_file(spec.name).find_process()
        for spec in cluster.select_processes(Role(role))
    }

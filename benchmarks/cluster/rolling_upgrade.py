"""Upgrades a running consortium of an earlier release, one process at a time, under revocations.

RELEASE is a checkout of that release. It founds the consortium, runs fits to lengthen the ledger,
and leaves one running. The operators are then upgraded as docs/operators.md describes, the leader
first, followed by the relays and the nodes. The exit status is 1 if any revocation fails.
"""

import contextlib
import dataclasses
import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.cluster.latencies import summarize_milliseconds
from benchmarks.cluster.local_clusters import find_leader, find_processes, time_command
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import UnavailableError
from choiceledger.client.resident import ResidentClient
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.processes import format_command, stop_processes
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.population_files import read_population
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE


def time_revocation(resident):
    start_time = time.monotonic()
    try:
        resident.revoke_consent()
    except UnavailableError as error:
        return resident, str(error.code), time.monotonic() - start_time
    return resident, "committed", time.monotonic() - start_time


@contextlib.contextmanager
def revoke_continuously(cluster, resident_ids, revocations_per_second):
    """Yield a list that holds each revocation's (resident, outcome, seconds) after the block."""
    connection = Connection.from_config(load_config(cluster.config_path), None)
    is_finished, results = threading.Event(), []

    def create_residents():
        for resident_id in resident_ids:
            if is_finished.wait(1 / revocations_per_second):
                return
            seed = derive_resident_seed(cluster.resident_secret, resident_id)
            yield ResidentClient(seed, connection)

    with ThreadPoolExecutor(10 * revocations_per_second) as pool:
        future = pool.submit(lambda: list(pool.map(time_revocation, create_residents())))
        try:
            yield results
        finally:
            is_finished.set()
            results += future.result()


def run_command(workspace, *arguments):
    command = format_command("choiceledger", *arguments)
    result = subprocess.run(command, env=workspace.environment, capture_output=True, text=True)
    return result.stdout or result.stderr


def upgrade_operators(workspace, cluster, fit_arguments):
    processes, leader_name = find_processes(cluster, "operator"), find_leader(cluster).name
    for name in sorted(processes, key=lambda name: name != leader_name):
        time_command(workspace, "operator", "prepare", cluster.get_data_directory(name))
        time_command(workspace, "status", "--wait", "--can-stop", name)
        stop_processes([processes[name]])
        seconds = time_command(workspace, "local", "start", cluster.directory, name)
        seconds += time_command(workspace, "status", "--operator", name, "--wait")
        click.echo(f"{name} was ready after {seconds:.1f} s", err=True)
        if name == leader_name:
            click.echo(run_command(workspace, *fit_arguments, "--operator", name), err=True)


@click.command(help=__doc__)
@click.argument("release", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--preset", default="town")
@click.option("--operators", "operator_count", default=5)
@click.option("--steps", "step_count", default=1000, help="Committed before the upgrade.")
@click.option("--revocations-per-second", default=20)
def main(release, preset, operator_count, step_count, revocations_per_second):
    with open_workspace() as current:
        directory, population = current.directory / "cluster", current.directory / "population"
        current.environment["CHOICELEDGER_CONFIG"] = str(directory / "client.toml")
        environment = current.environment | {"PYTHONPATH": str(release.absolute() / "src")}
        released = dataclasses.replace(current, environment=environment)
        fit = ["fit", population / "model.toml", "--purpose", DEMO_PURPOSE, "--epsilon", 1]
        time_command(released, "synth", "--preset", preset, "--output", population)
        options = ["--population", population, "--operators", operator_count]
        time_command(released, "local", "up", directory, *options)
        time_command(released, *fit, "--iterations", step_count)
        time_command(released, *fit, "--iterations", 10_000, "--job-id", "active", "--detach")

        cluster = Cluster.load(directory)
        nodes = read_population(population)
        resident_ids = [resident.resident_id for node in nodes for resident in node.residents]
        with revoke_continuously(cluster, resident_ids, revocations_per_second) as revocations:
            upgrade_operators(current, cluster, fit)
            for role in ("relay", "node"):
                click.echo(run_command(current, "status").split("Leader:")[0], err=True)
                processes = find_processes(cluster, role)
                stop_processes(processes.values())
                time_command(current, "local", "start", directory, *processes)
            time_command(current, "local", "start", directory)

        job = json.loads(run_command(current, *fit, "--json"))
        active_job = json.loads(run_command(current, "job", "show", "active", "--json"))
        time_command(current, "audit", "export", current.directory / "export")
        audit = run_command(current, "audit", "verify", current.directory / "export", "--json")
        outcomes = Counter(outcome for _, outcome, _ in revocations)
        summary = {
            "outcomes": outcomes,
            "in_force_count": sum(each.get_record().is_revoked for each, _, _ in revocations),
            "latency": summarize_milliseconds([seconds for _, _, seconds in revocations]),
            "active_job": {key: active_job[key] for key in ("state", "reason", "step")},
            "later_fit": {key: job[key] for key in ("state", "converged", "cohort_size")},
            "audit": {key: json.loads(audit)[key] for key in ("verified", "entry_count")},
            "load": os.getloadavg()[0],
        }
    click.echo(json.dumps(summary))
    sys.exit(not outcomes["committed"] == summary["in_force_count"] == len(revocations))


if __name__ == "__main__":
    main()

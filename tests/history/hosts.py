"""Runs a consortium for the recorder on separate machines, and injects faults on one of them.

Run `create` once, and copy the directory to the same path on every machine. There run `generate`,
and then `start` with the machine's host name. Partitions and power losses need outside means.
"""

import contextlib
import dataclasses
import json
import os
import shutil
import signal
import time
from pathlib import Path

import click
import numpy as np
import psutil

from choiceledger.consensus.entries import Member
from choiceledger.simulation.cluster import Cluster, Workload, create_cluster
from choiceledger.simulation.local.cluster_status import list_processes
from choiceledger.simulation.local.launcher import publish_first_dictionary, start_processes
from choiceledger.simulation.local.processes import get_state
from choiceledger.simulation.synthetic.absence import AbsenceSpec, draw_node_traits
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    PopulationSpec,
    draw_layout,
    format_node_name,
    resize_population,
)
from choiceledger.simulation.synthetic.synth import write_population

_ABSENCE = AbsenceSpec(offline_fraction=0.03, neighbourhood_share=0.3)
_ALLOWANCE_FACTOR = 6
_LAYOUT_FILE_NAME = "hosts.json"
_directory_argument = click.argument("directory", type=click.Path(path_type=Path))
_group_argument = click.argument("group")


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("create")
@_directory_argument
@click.option("--operator-hosts", required=True, help="Comma-separated.")
@click.option("--relay-hosts", required=True, help="Comma-separated.")
@click.option("--node-hosts", required=True, help="From the lowest transit constant upward.")
@click.option("--population", "population_directory", required=True, help="Where to generate it.")
@click.option("--preset", type=click.Choice(["town", "city"]), default="town")
@click.option("--residents", "resident_count", type=int)
@click.option("--node-count", type=int)
@click.option("--seed", default=1)
@click.option("--first-port", default=7000)
def create_consortium(
    directory, operator_hosts, relay_hosts, node_hosts, population_directory, first_port, **options
) -> None:
    """Issue the credentials, and define the groups of processes that other commands take.

    Each host is a group. So are `outage-4` and `outage-7`: random nodes from the third with the
    highest transit constants, with up to 4% and 7% of the residents.
    """
    spec, ports, groups = _create_spec(options), iter(range(first_port, 2**16)), {}
    operators, relay_addresses = [], []
    for index, host in enumerate(operator_hosts.split(",")):
        operators.append(Member(f"operator-{index}", *(f"{host}:{next(ports)}" for _ in "ph")))
        groups.setdefault(host, []).append(operators[-1].name)
    for index, host in enumerate(relay_hosts.split(",")):
        relay_addresses.append(f"{host}:{next(ports)}")
        groups.setdefault(host, []).append(f"relay-{index}")
    names = np.array([format_node_name(index) for index in range(spec.node_count)])
    shares = np.diff(draw_layout(spec, options["seed"])[0]) / spec.resident_count
    order = draw_node_traits(_ABSENCE, options["seed"], spec.node_count).means.argsort()
    hosts = node_hosts.split(",")
    host_indices = ((shares[order].cumsum() - shares[order] / 2) * len(hosts)).astype(int)
    for index, host in enumerate(hosts):
        groups.setdefault(host, []).extend(names[order[host_indices == index]].tolist())
    region = np.random.default_rng(options["seed"]).permutation(order[-len(order) // 3 :])
    indices = []
    for percent in (4, 7):
        for index in region:
            if index not in indices and 100 * shares[[*indices, index]].sum() <= percent:
                indices.append(index)
        groups[f"outage-{percent}"] = names[indices].tolist()
        click.echo(f"outage-{percent} has {shares[indices].sum():.1%} of the residents")
    workload = Workload(population_directory, spec.resident_count, _ABSENCE.offline_fraction)
    create_cluster(directory, workload, operators, relay_addresses, names.tolist())
    (directory / _LAYOUT_FILE_NAME).write_text(json.dumps({"groups": groups, **options}))


@main.command("generate")
@_directory_argument
def generate_population(directory: Path) -> None:
    """Write the whole population."""
    layout, workload = _read_layout(directory), Cluster.load(directory).workload
    write_population(_create_spec(layout), layout["seed"], Path(workload.population_directory))


@main.command("start")
@_directory_argument
@_group_argument
def start_group(directory: Path, group: str) -> None:
    """Start the stopped processes of GROUP."""
    cluster, names = Cluster.load(directory), _read_layout(directory)["groups"][group]
    start_processes(cluster, names, click.echo)
    if format_node_name(0) in names:
        publish_first_dictionary(cluster)


@main.command("signal")
@_directory_argument
@_group_argument
@click.argument("signal_name", type=click.Choice(["KILL", "STOP", "CONT"]))
@click.option("--leader-only", is_flag=True)
def signal_group(directory: Path, group: str, signal_name: str, leader_only: bool) -> None:
    """Signal the processes of GROUP that run on this machine, and print the time."""
    cluster, names = Cluster.load(directory), _read_layout(directory)["groups"][group]
    if leader_only:
        names = [
            each.name for each in list_processes(cluster) if each.is_leader and each.name in names
        ]
    if processes := _signal_processes(cluster, names, signal.Signals[f"SIG{signal_name}"]):
        click.echo(f"{time.time():.2f} SIG{signal_name} to {len(processes)} processes of {group}")


@main.command("save-disk")
@_directory_argument
@click.argument("name")
@click.argument("copy", type=click.Path(path_type=Path))
def save_disk(directory: Path, name: str, copy: Path) -> None:
    """Copy the data directory of the process NAME, which is paused meanwhile."""
    cluster = Cluster.load(directory)
    _signal_processes(cluster, [name], signal.SIGSTOP)
    with contextlib.suppress(shutil.Error):  # An operator's child may rename its cache file.
        shutil.copytree(cluster.get_data_directory(name), copy)
    _signal_processes(cluster, [name], signal.SIGCONT)


@main.command("replace-disk")
@_directory_argument
@click.argument("name")
@click.argument("copy", type=click.Path(exists=True, path_type=Path), required=False)
def replace_disk(directory: Path, name: str, copy: Path | None) -> None:
    """Kill the process NAME, and replace its data directory with COPY or with nothing."""
    cluster = Cluster.load(directory)
    for process in _signal_processes(cluster, [name], signal.SIGKILL):
        while get_state(process) != "stopped":
            time.sleep(0.01)
    shutil.rmtree(cluster.get_data_directory(name))
    if copy:
        shutil.copytree(copy, cluster.get_data_directory(name))
    os.sync()  # Otherwise a later power loss would truncate the copied files.


def _signal_processes(cluster: Cluster, names: list[str], number: int) -> list[psutil.Process]:
    processes = list(filter(None, (cluster.get_pid_file(name).find_process() for name in names)))
    for process in processes:
        process.send_signal(number)
    return processes


def _read_layout(directory: Path) -> dict:
    return json.loads((directory / _LAYOUT_FILE_NAME).read_text())


def _create_spec(options: dict) -> PopulationSpec:
    spec = resize_population(
        PRESETS[options["preset"]], options["resident_count"], options["node_count"]
    )
    return dataclasses.replace(spec, absence=_ABSENCE, epsilon=spec.epsilon * _ALLOWANCE_FACTOR)


if __name__ == "__main__":
    main()

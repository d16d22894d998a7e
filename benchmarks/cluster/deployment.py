"""Spreads a preset population over separate machines, for the benchmarks that take a client.toml.

Run `create` once, copy the directory to the same path on every machine, then run `start-servers`
on each operator or relay host and `start-nodes` on each of the others. Each node machine generates
its own part of the population.
"""

import dataclasses
import itertools
import time
from collections import defaultdict
from pathlib import Path

import click

from benchmarks.cluster.tracing import start_production_processes
from choiceledger.client.client import Client
from choiceledger.consensus.entries import Member
from choiceledger.simulation.cluster import Cluster, Workload, create_cluster
from choiceledger.simulation.local.cluster_status import list_processes
from choiceledger.simulation.local.launcher import (
    publish_first_dictionary,
    start_agents,
    start_processes,
)
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    format_node_name,
    resize_population,
)
from choiceledger.transport.addresses import parse_address
from choiceledger.transport.identity import Role

FIRST_PORT = 7000
POLL_INTERVAL_SECONDS = 0.1
cluster_argument = click.argument("directory", type=click.Path(path_type=Path))
preset_option = click.option("--preset", type=click.Choice(list(PRESETS)), default="metro")
residents_option = click.option("--residents", "resident_count", type=int)
nodes_option = click.option("--nodes", "node_count", type=int)
trace_option = click.option("--trace", "is_traced", is_flag=True, help="Trace every query.")


@click.group(help=__doc__)
def main():
    pass


@main.command("create")
@cluster_argument
@preset_option
@residents_option
@nodes_option
@click.option("--operator-hosts", required=True, help="Comma-separated; a host may repeat.")
@click.option("--relay-hosts", required=True, help="Comma-separated; a host may repeat.")
@click.option("--population", "population_directory", required=True, help="Where to generate it.")
@click.option("--offline-fraction", default=0.03)
@click.option("--revocations-per-hour", default=0.0, help="On each machine that runs start-agents.")
@click.option("--frozen-fraction", default=0.0)
@click.option("--no-nodes", is_flag=True, help="Leave the nodes to scripted_nodes.py.")
def create_deployment(
    directory,
    preset,
    resident_count,
    node_count,
    operator_hosts,
    relay_hosts,
    population_directory,
    no_nodes,
    **behaviour,
):
    """Found the consortium and issue every credential."""
    ports = defaultdict(lambda: itertools.count(FIRST_PORT))

    def allocate_address(host):
        return f"{host}:{next(ports[host])}"

    operators = [
        Member(f"operator-{index}", allocate_address(host), allocate_address(host))
        for index, host in enumerate(operator_hosts.split(","))
    ]
    relay_addresses = [allocate_address(host) for host in relay_hosts.split(",")]
    spec = resize_population(PRESETS[preset], resident_count, node_count)
    node_names = [format_node_name(index) for index in range(0 if no_nodes else spec.node_count)]
    workload = Workload(population_directory, spec.resident_count, **behaviour)
    create_cluster(directory, workload, operators, relay_addresses, node_names)


@main.command("start-servers")
@cluster_argument
@click.argument("host")
@trace_option
def start_servers(directory, host, is_traced):
    """Start the operators and relays whose address is on HOST."""
    cluster = Cluster.load(directory)
    names = [
        process.name
        for process in cluster.processes.values()
        if process.address and parse_address(process.address)[0] == host
    ]
    if is_traced:
        relay_names = [name for name in names if cluster.processes[name].role == Role.RELAY]
        for name in relay_names:
            cluster.restore_credentials(name)
        start_production_processes(cluster, relay_names, is_traced)
    start_processes(cluster, names, click.echo)


@main.command("start-nodes")
@cluster_argument
@click.argument("machine_index", type=int)
@click.argument("machine_count", type=int)
@preset_option
@residents_option
@nodes_option
@click.option("--seed", default=1)
@click.option("--allowance-factor", default=1.0, help="Scales allowances, to fund many fits.")
@click.option("--largest-node-ratio", type=float)
@trace_option
def start_nodes(
    directory, machine_index, machine_count, preset, seed, allowance_factor, is_traced, **sizes
):
    """Generate, import and start this machine's share of the nodes, as production nodes."""
    from choiceledger.node.scoring.warm_up import preload_node
    from choiceledger.simulation.population_files import import_nodes, read_population
    from choiceledger.simulation.synthetic.synth import write_population

    cluster = Cluster.load(directory)
    spec = resize_population(PRESETS[preset], **sizes)
    start, stop = (spec.node_count * (machine_index + k) // machine_count for k in (0, 1))
    population_directory = Path(cluster.workload.population_directory)
    if not (population_directory / "residents.csv").exists():
        spec = dataclasses.replace(spec, epsilon=spec.epsilon * allowance_factor)
        write_population(spec, seed, population_directory, range(start, stop))
    names = [format_node_name(index) for index in range(start, stop)]
    for name in names:
        cluster.restore_credentials(name)
    import_nodes(cluster, read_population(population_directory), names)
    preload_node()  # Otherwise every node would compile the kernels.
    start_production_processes(cluster, names, is_traced)
    if machine_index == 0:
        publish_first_dictionary(cluster)


@main.command("start-agents")
@cluster_argument
def start_local_agents(directory):
    """Start the revocations and the freezes of this machine's residents and nodes."""
    start_agents(Cluster.load(directory))


@main.command("kill-at-step")
@cluster_argument
@click.argument("step", type=int)
def kill_at_step(directory, step):
    """Once a running job reaches STEP, kill this machine's nodes, and the leader if it is here."""
    cluster = Cluster.load(directory)
    processes = [
        cluster.get_pid_file(each.name).find_process()
        for each in list_processes(cluster)
        if each.pid and (each.is_leader or each.role == Role.NODE)
    ]
    with Client(cluster.config_path, progress=False) as client:
        while not any(job.state == "running" and job.step >= step for job in client.list_jobs()):
            time.sleep(POLL_INTERVAL_SECONDS)
    time.sleep(2 * POLL_INTERVAL_SECONDS)  # The other machines need the leader to see the step too.
    for process in processes:
        process.kill()
    click.echo(f"Killed {len(processes)} processes at {time.time():.2f}")


if __name__ == "__main__":
    main()

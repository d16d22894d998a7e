"""Runs twelve labs' jobs on one consortium under faults. See docs/shared-consortium.md."""

import itertools
import json
import os
import random
import shutil
import subprocess
import time
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import click
import msgspec

from benchmarks.cluster import deployment, local_clusters
from benchmarks.cluster.shared_consortium import machines
from benchmarks.cluster.shared_consortium import scenario as settings
from benchmarks.cluster.shared_consortium.clients import Clients
from benchmarks.cluster.shared_consortium.reference import DRAW_COUNT
from benchmarks.cluster.shared_consortium.report import create_report
from benchmarks.cluster.shared_consortium.scenario import Scenario
from choiceledger.consortium import Consortium
from choiceledger.dictionary.files import format_dictionary
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local import launcher
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.dictionaries import create_preset_dictionary
from choiceledger.transport.identity import Role

_START_DELAY_SECONDS = 10

cluster_argument = click.argument("directory", type=click.Path(path_type=Path))
machine_argument = click.argument("machine_index", type=int)
output_argument = click.argument("output_directory", type=click.Path(path_type=Path))
start_option = click.option(
    "--start-time", type=float, required=True, help="Unix time; the same on every machine."
)
timeout_option = click.option(
    "--timeout", "timeout_seconds", default=3600.0, help="Cancel the jobs after these seconds."
)
checked_option = click.option("--checked", "checked_count", default=6, help="Variants to check.")


def add_scenario_options(command):
    for field in reversed(msgspec.structs.fields(Scenario)):
        name = "--" + field.name.replace("_", "-")
        command = click.option(name, default=field.default, show_default=True)(command)
    return command


def print_json(value):
    click.echo(json.dumps(value))


def load_machine(directory, machine_index):
    scenario = Scenario.load(directory)
    return Cluster.load(directory), scenario, scenario.list_machines()[machine_index]


@click.group(help=__doc__)
def main():
    pass


@main.command("plan")
@add_scenario_options
def print_plan(**options):
    """List the groups of machines, in the order of their indices."""
    scenario = Scenario(**options)
    sizes, all_machines = scenario.count_node_residents(), scenario.list_machines()
    for (role, core_count), items in itertools.groupby(enumerate(all_machines), lambda x: x[1][:2]):
        indices, group = zip(*items, strict=True)
        summary = {
            "role": role,
            "first_index": indices[0],
            "count": len(group),
            "cores": core_count,
        }
        counts = [int(sizes[list(each.node_indices)].sum()) for each in group]
        node_count = max(len(each.node_indices) for each in group)
        print_json(summary | {"max_nodes": node_count, "max_residents": max(counts)})
    print_json({"machines": len(all_machines), "cores": sum(x.core_count for x in all_machines)})


@main.command("create")
@cluster_argument
@click.option("--host-pattern", required=True, help="A machine's address, with {} for its index.")
@add_scenario_options
def create_consortium(directory, host_pattern, **options):
    """Found the consortium and issue every credential. Then copy DIRECTORY to every machine."""
    scenario = Scenario(**options)
    hosts = [host_pattern.format(index) for index in range(len(scenario.list_machines()))]
    relay_hosts = [
        hosts[settings.OPERATOR_COUNT + index // settings.RELAYS_PER_MACHINE]
        for index in range(scenario.relay_count)
    ]
    click.get_current_context().invoke(
        deployment.create_deployment,
        directory=directory,
        operator_hosts=",".join(hosts[: settings.OPERATOR_COUNT]),
        relay_hosts=",".join(relay_hosts),
        population_directory=str(directory.absolute()),
        **{name: options[name] for name in ("preset", "resident_count", "node_count")},
        **{name: options[name] for name in ("offline_fraction", "frozen_fraction")},
    )
    cluster, consortium = Cluster.load(directory), Consortium.load(directory / "consortium")
    for name in map(settings.format_lab_name, range(settings.LAB_COUNT)):
        output_directory = cluster.get_credentials_directory(name)
        consortium.issue_credentials(Role.RESEARCHER, name, output_directory, institution=name)
    dictionary = create_preset_dictionary(scenario.population.model)
    cluster.dictionary_path.write_text(format_dictionary(dictionary), "utf-8")
    scenario.save(directory)
    (directory / "hosts.json").write_text(json.dumps(hosts))


@main.command("start")
@cluster_argument
@machine_argument
def start_machine(directory, machine_index):
    """On every machine: start its servers, or generate, import and start its nodes."""
    cluster, scenario, machine = load_machine(directory, machine_index)
    start_time = time.monotonic()
    if machine.role == "node":
        machines.start_nodes(cluster, scenario, machine.node_indices)
    elif machine.role != "client":
        host = json.loads((directory / "hosts.json").read_text())[machine_index]
        click.get_current_context().invoke(deployment.start_servers, directory=directory, host=host)
    print_json({"machine": machine_index, "start_seconds": round(time.monotonic() - start_time)})


@main.command("baseline")
@cluster_argument
@output_argument
@timeout_option
@click.option("--min-ready-fraction", default=1.0, help="Lower it if machines are lost for good.")
def run_baseline(directory, output_directory, timeout_seconds, min_ready_fraction):
    """On the client's machine: wait until every node is ready, and time one fit alone."""
    cluster, deadline = Cluster.load(directory), time.time() + timeout_seconds
    clients, reported_reason = Clients(cluster, Scenario.load(directory), output_directory), None
    while reason := clients.find_blocking_reason(min_ready_fraction):
        if time.time() > deadline:
            raise click.ClickException(f"not ready after {timeout_seconds=:g}: {reason}")
        if reason != reported_reason:
            click.echo(reported_reason := reason, err=True)
        time.sleep(2)
    launcher.publish_first_dictionary(cluster)
    job = clients.run_fit("alone", 1, deadline)
    if not (job and job.converged):
        raise click.ClickException(f"the fit did not converge; see {output_directory}")
    print_json({"seconds": job.wall_seconds, "query_count": job.step, "rho": job.rho_spent})


@main.command("run")
@cluster_argument
@machine_argument
@output_argument
@start_option
@timeout_option
def run_machine(directory, machine_index, output_directory, start_time, timeout_seconds):
    """On every machine: run the clients' loads, or inject the machine's faults."""
    cluster, scenario, machine = load_machine(directory, machine_index)
    if machine.role == "client":
        Clients(cluster, scenario, output_directory).run_loads(start_time, timeout_seconds)
    elif machine.role == "operator":
        print_json(machines.inject_operator_loss(cluster, scenario, start_time))
    elif machine.role == "node":
        print_json(machines.inject_node_events(cluster, scenario, machine.node_indices, start_time))


@main.command("measure")
@cluster_argument
def print_resources(directory):
    """On any machine: print its processes' CPU time, memory, disk, bit flips and errors."""
    print_json(machines.measure_machine(Cluster.load(directory)))


@main.command("report")
@output_argument
@checked_option
@click.option("--draws", "draw_count", default=DRAW_COUNT, help="Of the reference; a power of 2.")
def print_report(output_directory, checked_count, draw_count):
    """Anywhere: print the figures of the client's records, and check a sample of the fits."""
    print_json(
        create_report(output_directory, checked_count, len(os.sched_getaffinity(0)), draw_count)
    )


@main.command("rehearse")
@output_argument
@timeout_option
@checked_option
@add_scenario_options
def rehearse_locally(output_directory, timeout_seconds, checked_count, **options):
    """Run every step here, with a directory and a loopback address for each machine."""
    output_directory = output_directory.absolute()
    output_directory.mkdir(parents=True)
    with open_workspace() as workspace:

        def run_commands(*commands):
            processes = [
                local_clusters.start_benchmark(workspace, "shared_consortium", *command)
                for command in commands
            ]
            for process in processes:
                if process.wait():
                    raise subprocess.CalledProcessError(process.returncode, process.args)

        source, pattern = workspace.directory / "cluster", f"127.{random.randrange(2, 255)}.{{}}.1"
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        run_commands(["create", source, "--host-pattern", pattern, *arguments])
        roles = [machine.role for machine in Scenario.load(source).list_machines()]
        directories = [workspace.directory / f"machine-{index}" for index in range(len(roles))]
        for directory in directories:
            shutil.copytree(source, directory)
        try:
            run_commands(*(["start", path, index] for index, path in enumerate(directories)))
            client_directory, timeout = directories[roles.index("client")], timeout_seconds
            run_commands(["baseline", client_directory, output_directory, "--timeout", timeout])
            times = "--start-time", time.time() + _START_DELAY_SECONDS, "--timeout", timeout
            run_commands(
                *(
                    ["run", x, index, output_directory, *times]
                    for index, x in enumerate(directories)
                )
            )
            for role, directory in zip(roles, directories, strict=True):
                print_json({"role": role, **machines.measure_machine(Cluster.load(directory))})
        finally:
            for directory in directories:
                shutil.copytree(directory / "logs", output_directory / "logs", dirs_exist_ok=True)
    print_json(create_report(output_directory, checked_count, len(os.sched_getaffinity(0))))


if __name__ == "__main__":
    main()

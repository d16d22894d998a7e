"""The local commands, which run a whole consortium on this machine."""

import time
from pathlib import Path

import click

from choiceledger.cli.interrupts import interrupt_on_termination
from choiceledger.cli.options import (
    FiniteRange,
    json_option,
    nodes_per_process_option,
    print_progress,
    print_result,
)
from choiceledger.simulation.local.link_profiles import LINK_PROFILES

_cluster_argument = click.argument(
    "directory", metavar="CLUSTER", type=click.Path(file_okay=False, path_type=Path)
)


@click.group("local")
def local_command() -> None:
    """Run a simulated consortium on this machine."""


@local_command.command("up")
@_cluster_argument
@click.option(
    "--population",
    "population_directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    required=True,
    help="A directory with diaries/ and residents.csv.",
)
@click.option(
    "--operators", "operator_count", type=click.IntRange(1, 9), default=5, show_default=True
)
@click.option(
    "--offline-fraction",
    type=FiniteRange(0, 1),
    default=0.0,
    help="The share of residents that is offline in any minute, of those without an "
    "offline_probability.",
)
@click.option(
    "--revocations-per-hour",
    type=FiniteRange(min=0),
    default=0.0,
    help="The rate at which random residents revoke their consent.",
)
@click.option(
    "--frozen-fraction",
    type=FiniteRange(0, 0.5),
    default=0.0,
    help="The share of nodes that is frozen at any time, each for 60 s on average.",
)
@click.option(
    "--links",
    "link_profile",
    type=click.Choice(list(LINK_PROFILES)),
    default="loopback",
    show_default=True,
    help="The delay, loss and bandwidth between the nodes and the relays.",
)
@nodes_per_process_option
@json_option
@interrupt_on_termination()
def up_command(
    directory: Path,
    population_directory: Path,
    operator_count: int,
    offline_fraction: float,
    revocations_per_hour: float,
    frozen_fraction: float,
    link_profile: str,
    nodes_per_process: int,
    as_json: bool,
) -> None:
    """Create a cluster, start it in the background and enrol the population."""
    from choiceledger.simulation.local.launcher import launch_cluster

    cluster = launch_cluster(
        directory,
        population_directory,
        operator_count,
        offline_fraction,
        revocations_per_hour,
        print_progress,
        frozen_fraction,
        link_profile,
        nodes_per_process,
    )
    resident_count = cluster.workload.resident_count
    print_result(
        {
            "config": str(cluster.config_path),
            "process_count": len(cluster.processes),
            "resident_count": resident_count,
        },
        f"{len(cluster.processes):,} processes are running with {resident_count:,} residents.\n"
        f"Client commands take --config {cluster.config_path}",
        as_json,
    )


@local_command.command("status")
@_cluster_argument
@json_option
def status_command(directory: Path, as_json: bool) -> None:
    """List the cluster's processes."""
    from choiceledger.simulation.cluster import Cluster
    from choiceledger.simulation.local.cluster_status import list_processes

    processes = list_processes(Cluster.load(directory))
    width = max(len(process.name) for process in processes)
    lines = [
        f"{process.name:<{width}}  {process.role:<8}  {process.state:<7}  {process.pid or '':>7}  "
        f"{process.address or ''}{'  leader' if process.is_leader else ''}".rstrip()
        for process in processes
    ]
    print_result({"processes": processes}, "\n".join(lines), as_json)


@local_command.command("start")
@_cluster_argument
@click.argument("names", metavar="[NAME]...", nargs=-1)
@json_option
@interrupt_on_termination()
def start_command(directory: Path, names: tuple[str, ...], as_json: bool) -> None:
    """Start stopped processes on their directories.

    Without names, start all of them and wait for the cluster to recover.
    """
    from choiceledger.simulation.cluster import Cluster
    from choiceledger.simulation.local.launcher import restart_cluster, start_processes

    cluster = Cluster.load(directory)
    if names:
        started_names = start_processes(cluster, names, print_progress)
    else:
        started_names = restart_cluster(cluster, print_progress)
    print_result({"started": started_names}, f"Processes started: {len(started_names):,}", as_json)


@local_command.command("outage")
@_cluster_argument
@click.argument("region")
@click.option("--seconds", type=click.IntRange(1, 86_400), default=60, show_default=True)
@json_option
@interrupt_on_termination()
def outage_command(directory: Path, region: str, seconds: int, as_json: bool) -> None:
    """Freeze the nodes of a region in the population's nodes.csv, and then resume them."""
    from choiceledger.simulation.cluster import Cluster
    from choiceledger.simulation.local.churn import freeze_region

    with freeze_region(Cluster.load(directory), region) as names:
        print_progress(f"Froze {len(names):,} nodes for {seconds:,} s")
        time.sleep(seconds)
    print_result({"resumed": names}, f"Nodes resumed: {len(names):,}", as_json)


@local_command.command("link")
@_cluster_argument
@click.argument("resident_id")
@json_option
def link_command(directory: Path, resident_id: str, as_json: bool) -> None:
    """Print the private link that opens a simulated resident's page."""
    from choiceledger.simulation.cluster import Cluster
    from choiceledger.simulation.resident_keys import derive_resident_seed
    from choiceledger.transport.addresses import format_private_link
    from choiceledger.transport.identity import Role

    cluster = Cluster.load(directory)
    address = str(cluster.select_processes(Role.OPERATOR)[0].address)
    link = format_private_link(address, derive_resident_seed(cluster.resident_secret, resident_id))
    print_result({"link": link}, link, as_json)


@local_command.command("down")
@_cluster_argument
@json_option
def down_command(directory: Path, as_json: bool) -> None:
    """Stop every process. The directory is kept, for `local start`."""
    from choiceledger.simulation.cluster import Cluster
    from choiceledger.simulation.local.launcher import stop_cluster

    stopped_count = stop_cluster(Cluster.load(directory))
    print_result({"stopped_count": stopped_count}, f"Processes stopped: {stopped_count:,}", as_json)

"""Records histories of real clusters and checks them against the promises."""

import json
import shutil
import sys
from pathlib import Path

import click
import uvloop

from tests.history.checker import check_history
from tests.history.driver import PRESETS, run_faults
from tests.history.estimates import POPULATION_DIRECTORY_NAME
from tests.history.export import ExportError
from tests.history.faults import FAULTS
from tests.history.history import History
from tests.history.recorder import Workload, record_history
from tests.history.summary import summarize_history

_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_directory_argument = click.argument("directory", type=click.Path(file_okay=False, path_type=Path))


@click.group(help=__doc__, context_settings={"show_default": True})
def main() -> None:
    pass


@main.command("record")
@click.argument("config_path", metavar="CLIENT_TOML", type=_EXISTING_FILE)
@_directory_argument
@click.option(
    "--population",
    "population_directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    required=True,
    help="The cluster's, with model.toml and every node's diaries.",
)
@click.option("--seconds", default=300.0, help="SIGINT or SIGTERM ends the recording earlier.")
@click.option("--purpose", default=Workload.purpose)
@click.option("--epsilon", default=Workload.epsilon, help="The budget of each fit.")
@click.option(
    "--iterations",
    "iteration_counts",
    type=int,
    multiple=True,
    callback=lambda _context, _option, counts: counts or Workload.iteration_counts,
    help="Steps of each fit. Repeat it for concurrent fits.",
)
@click.option("--reads-per-second", default=Workload.reads_per_second)
@click.option("--burst-size", default=Workload.burst_size, help="Revocations at once, every 5 s.")
@click.option("--read-burst-size", default=0, help="Reads at once on new connections, every 7 s.")
@click.option("--outage-percent", type=int, help="Replaces the fits' default outage limits.")
@click.option("--offline-fraction", default=Workload.offline_fraction, help="The cluster's.")
@click.option("--tabulations", "has_tabulations", is_flag=True, help="Beside the fits.")
@click.option("--seed", default=Workload.seed)
def record_command(
    config_path: Path, directory: Path, population_directory: Path, seconds: float, **options
) -> None:
    """Load a running simulated consortium, and write the history to DIRECTORY."""
    workload = Workload((population_directory / "model.toml").read_text(), **options)
    shutil.copytree(population_directory, directory / POPULATION_DIRECTORY_NAME)
    uvloop.run(record_history(config_path, directory, workload, seconds))


@main.command("check")
@_directory_argument
def check_command(directory: Path) -> None:
    """Check the history in DIRECTORY. The exit status is 1 if it has a violation."""
    _report_history(directory)


@main.command("run")
@_directory_argument
@click.option("--preset", type=click.Choice(list(PRESETS)), default="small")
@click.option("--operators", "operator_count", type=click.IntRange(min=3), default=5)
@click.option("--fault", "fault_names", type=click.Choice(list(FAULTS)), multiple=True)
@click.option("--rounds", "round_count", default=1, help="How often each fault occurs.")
@click.option("--fault-seconds", default=12.0, help="The least duration of a fault.")
@click.option("--seed", default=0)
def run_command(directory: Path, fault_names: tuple[str, ...], round_count: int, **options) -> None:
    """Start a cluster on this machine, record it under faults (by default all), and check it."""
    run_faults(directory, list(fault_names or FAULTS) * round_count, **options)
    _report_history(directory)


def _report_history(directory: Path) -> None:
    try:
        history = History.load(directory)
    except ExportError as error:
        sys.exit(f"VIOLATION P1.chain: {error}")
    violations, replay = check_history(history)
    for name, value in summarize_history(history, replay).items():
        click.echo(f"{name}: {json.dumps(value)}")
    for code, messages in sorted(violations.items()):
        click.echo(f"VIOLATION {code} ({len(messages)} times), first: {messages[0]:.1500}")
    if violations:
        sys.exit(1)
    click.echo("No violation.")


if __name__ == "__main__":
    main()

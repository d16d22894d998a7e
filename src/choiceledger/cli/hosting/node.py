"""The node command group."""

import os
from pathlib import Path

import click

from choiceledger.cli.hosting.node_host import HOST_COMMANDS
from choiceledger.cli.options import directory_argument


@click.group("node", commands=HOST_COMMANDS)
def node_command() -> None:
    """Run a data node and manage its diaries."""


@node_command.command("run")
@directory_argument
@click.option(
    "--relay",
    "relay_addresses",
    multiple=True,
    metavar="HOST:PORT",
    help="A relay to use instead of those in the credentials. Repeat it; the first is preferred.",
)
@click.option(
    "--trip-capacity",
    type=click.IntRange(1, 10**9),
    metavar="TRIPS",
    help="The most trips that the node may hold. Every answer takes as long as this many would.  "
    "[default: 200 for each resident, and at least 65,536]",
)
def run_node_command(
    directory: Path, relay_addresses: tuple[str, ...], trip_capacity: int | None
) -> None:
    """Run the data node whose credentials and diaries are in DIRECTORY, in the foreground."""
    _select_kernel_cache(directory)  # Numba reads its environment when it is imported.
    from choiceledger.base.runtime import run_process
    from choiceledger.node.process import run_node

    run_process(run_node(directory, relay_addresses, trip_capacity=trip_capacity))


def _select_kernel_cache(directory: Path) -> None:
    """Keep compiled kernels in the node's directory if the installation is read-only."""
    if not os.access(Path(__file__).parent, os.W_OK) and directory.is_dir():
        os.environ.setdefault("NUMBA_CACHE_DIR", str(directory.absolute() / "kernel-cache"))

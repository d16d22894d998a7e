"""The node command group."""

from pathlib import Path

import click

from choiceledger.cli.node_host import HOST_COMMANDS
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
def run_node_command(directory: Path, relay_addresses: tuple[str, ...]) -> None:
    """Run the data node whose credentials and diaries are in DIRECTORY, in the foreground."""
    from choiceledger.node.process import run_node
    from choiceledger.runtime import run_process

    run_process(run_node(directory, relay_addresses))

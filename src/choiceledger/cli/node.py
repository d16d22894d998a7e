"""The node command group."""

import click

from choiceledger.cli.node_host import HOST_COMMANDS


@click.group("node", commands=HOST_COMMANDS)
def node_command() -> None:
    """Run a data node and manage its diaries."""

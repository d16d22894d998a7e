"""The relay command group."""

from pathlib import Path

import click

from choiceledger.cli.options import directory_argument


@click.group("relay")
def relay_command() -> None:
    """Run a relay between the operators and data nodes."""


@relay_command.command("run")
@directory_argument
@click.option("--listen", required=True, metavar="HOST:PORT", help="Where data nodes connect.")
def run_relay_command(directory: Path, listen: str) -> None:
    """Run the relay whose credentials are in DIRECTORY, in the foreground."""
    from choiceledger.base.runtime import run_process
    from choiceledger.relay.process import run_relay

    run_process(run_relay(directory, listen))

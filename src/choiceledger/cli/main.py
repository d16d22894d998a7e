"""The root command. Command modules import heavy libraries inside their functions."""

import importlib
import os
import sys

import click

from choiceledger.errors import ChoiceLedgerError

# Command name -> module in this package that defines `<name>_command`.
_COMMAND_MODULES = {
    "audit": "audit",
    "compare": "analysis",
    "consent": "consent",
    "consortium": "consortium",
    "demo": "demo",
    "elasticities": "analysis",
    "fit": "jobs",
    "job": "jobs",
    "local": "local",
    "node": "node",
    "operator": "operator",
    "plan": "jobs",
    "pooled": "pooled",
    "predict": "analysis",
    "relay": "relay",
    "status": "status",
    "synth": "synth",
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMAND_MODULES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMAND_MODULES:
            return None
        module = importlib.import_module(f"choiceledger.cli.{_COMMAND_MODULES[cmd_name]}")
        command: click.Command = getattr(module, f"{cmd_name}_command")
        return command


@click.group(cls=_LazyGroup)
@click.version_option(package_name="choiceledger")
def root_command() -> None:
    """Fit travel mode choice models on diaries that never leave their data nodes."""


def main() -> None:
    # Matrices here are small, and a BLAS thread pool in each of thousands of processes is not.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        root_command(prog_name="choiceledger")
    except (ChoiceLedgerError, OSError) as error:
        click.echo(f"Error: {error}", err=True)
        sys.exit(1)

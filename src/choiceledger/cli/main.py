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
        # In standalone mode click prints four lines for a usage error.
        sys.exit(root_command(prog_name="choiceledger", standalone_mode=False))
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        sys.exit(error.exit_code)
    except (ChoiceLedgerError, OSError, click.ClickException, click.Abort) as error:
        click.echo(f"Error: {_describe_error(error)}", err=True)
        sys.exit(error.exit_code if isinstance(error, click.ClickException) else 1)


def _describe_error(error: Exception) -> str:
    if isinstance(error, click.UsageError) and error.ctx:
        message = " ".join(error.format_message().split())
        return f"{message} (see `{error.ctx.command_path} --help`)"
    if isinstance(error, click.Abort):
        return "interrupted"
    if isinstance(error, OSError) and error.filename:
        return f"{error.filename}: {error.strerror}"
    return str(error)

"""The root command. Command modules import heavy libraries inside their functions."""

import functools
import importlib
import io
import os
import sys
from pathlib import Path

import click

from choiceledger.errors import ChoiceLedgerError

# The command NAME is `NAME_command` in the module of that name, or in one of these.
_SHARED_MODULES = ("research.submission", "research.analysis")
# Servers and simulations need these. The client commands and `pooled` do not.
_UNIX_MODULES = ("fcntl", "resource", "uvloop")


class _LazyGroup(click.Group):
    """Imports only the modules that may define the requested command."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        names = set(_find_modules())
        for module_name in _SHARED_MODULES:
            module = importlib.import_module(f"{__package__}.{module_name}")
            names.update(name.removesuffix("_command") for name in vars(module))
        return sorted(name for name in names if self.get_command(ctx, name))

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        own_module = [_find_modules()[cmd_name]] if cmd_name in _find_modules() else []
        for module_name in (*own_module, *_SHARED_MODULES):
            module = importlib.import_module(f"{__package__}.{module_name}")
            command = getattr(module, f"{cmd_name}_command", None)
            if isinstance(command, click.Command):
                return command
        return None


@functools.cache
def _find_modules() -> dict[str, str]:
    """Map the name of each module in this package or a subpackage to its dotted path from here."""
    root = Path(__file__).parent
    paths = (path.relative_to(root).with_suffix("") for path in root.rglob("[a-z]*.py"))
    return {path.name: ".".join(path.parts) for path in paths}


@click.group(cls=_LazyGroup)
@click.version_option(package_name="choiceledger")
def root_command() -> None:
    """Fit travel mode choice models on diaries that never leave their data nodes."""


def main() -> None:
    # Matrices here are small, and a BLAS thread pool in each of thousands of processes is not.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # httpx imports its own optional command line, with Rich and Pygments: a fifth of a start-up.
    sys.modules.setdefault("httpx._main", None)  # type: ignore[arg-type]
    for stream in (sys.stdout, sys.stderr):
        # Windows gives a redirected stream a legacy encoding, which lacks most characters.
        if isinstance(stream, io.TextIOWrapper):
            stream.reconfigure(encoding="utf-8", errors=stream.errors)
    try:
        # In standalone mode click prints four lines for a usage error.
        sys.exit(root_command(prog_name="choiceledger", standalone_mode=False))
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        sys.exit(error.exit_code)
    except ModuleNotFoundError as error:
        if error.name not in _UNIX_MODULES:
            raise
        sys.exit(f"Error: this command needs the module {error.name}, and so a Unix system")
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

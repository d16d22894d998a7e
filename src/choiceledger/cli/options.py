"""Options and output that several commands share."""

import contextlib
import json
import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import click

json_option = click.option("--json", "as_json", is_flag=True, help="Print the result as JSON.")
config_option = click.option(
    "--config",
    "config_path",
    envvar="CHOICELEDGER_CONFIG",
    show_envvar=True,
    type=click.Path(path_type=Path),
    help="Client configuration file.",
)
operator_option = click.option(
    "--operator", "operator_name", metavar="NAME", help="Contact this operator only."
)
public_addresses_option = click.option(
    "--public-address",
    "public_addresses",
    multiple=True,
    metavar="HOST:PORT",
    help="The address of an operator under its public certificate. Repeat for each operator.",
)
directory_argument = click.argument("directory", type=click.Path(path_type=Path))


def print_result(document: Any, text: str, as_json: bool) -> None:
    """Print document as JSON if as_json is set, and text otherwise."""
    click.echo(json.dumps(document, allow_nan=False) if as_json else text)


def print_progress(message: str) -> None:
    click.echo(message, err=True)


@contextlib.contextmanager
def show_progress(description: str) -> Iterator[Callable[[int, int], None]]:
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task(description, total=None)
        yield lambda completed, total: progress.update(task, completed=completed, total=total)


def require_finite(_context: click.Context, _option: click.Parameter, value: float) -> float:
    if not math.isfinite(value):
        raise click.BadParameter(f"{value} is not a finite number")
    return value

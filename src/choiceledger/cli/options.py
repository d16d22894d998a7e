"""Options and output that several commands share."""

import contextlib
import functools
import json
import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

if TYPE_CHECKING:
    from choiceledger.client.connection import Connection

FILE = click.Path(dir_okay=False, path_type=Path)

Command = Callable[..., None]
_Decorator = Callable[[Command], Command]


def combine_options(*options: _Decorator) -> _Decorator:
    return lambda command: functools.reduce(
        lambda decorated, option: option(decorated), reversed(options), command
    )


class FiniteRange(click.FloatRange):
    """A range that also rejects NaN and infinity."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if not math.isfinite(number := super().convert(value, param, ctx)):
            self.fail(f"{number} is not a finite number", param, ctx)
        return number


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
client_options = combine_options(config_option, operator_option, json_option)
public_addresses_option = click.option(
    "--public-address",
    "public_addresses",
    multiple=True,
    metavar="HOST:PORT",
    help="The address of an operator under its public certificate. Repeat for each operator.",
)
directory_argument = click.argument("directory", type=click.Path(path_type=Path))


def print_result(document: Any, text: str, as_json: bool) -> None:
    """Print document, which may contain structs, as JSON if as_json is set, and text otherwise."""
    import msgspec

    if as_json:
        text = json.dumps(document, allow_nan=False, default=msgspec.to_builtins)
    click.echo(text)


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


def open_connection(
    config_path: Path | None, role_name: str | None, operator_name: str | None
) -> "Connection":
    from choiceledger.client.config import load_config
    from choiceledger.client.connection import Connection
    from choiceledger.transport.identity import Role

    role = Role(role_name) if role_name else None
    return Connection.from_config(load_config(config_path), role, operator_name)


nodes_per_process_option = click.option(
    "--nodes-per-process",
    type=click.IntRange(1, 100),
    default=1,
    show_default=True,
    help="Saves memory and time. The nodes of a process fail together, and do not pad.",
)

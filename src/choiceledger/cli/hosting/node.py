"""The node command group."""

import os
from pathlib import Path

import click

from choiceledger.cli.hosting.node_host import HOST_COMMANDS
from choiceledger.cli.options import directory_argument, json_option, print_progress, print_result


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
    "[default: 200 for each resident, plus 14,336]",
)
def run_node_command(
    directory: Path, relay_addresses: tuple[str, ...], trip_capacity: int | None
) -> None:
    """Run the data node whose credentials and diaries are in DIRECTORY, in the foreground."""
    _select_kernel_cache(directory)  # Numba reads its environment when it is imported.
    from choiceledger.base.runtime import run_process
    from choiceledger.node.process import run_node

    run_process(run_node(directory, relay_addresses, trip_capacity=trip_capacity))


@node_command.command("replace-link")
@directory_argument
@click.argument("resident_id")
@click.option(
    "--link-address",
    metavar="HOST:PORT",
    help="The operator in the new link.  [default: from the node's credentials]",
)
@json_option
def replace_link_command(
    directory: Path, resident_id: str, link_address: str | None, as_json: bool
) -> None:
    """End a resident's lost or leaked private link, and print a new one."""
    import msgspec

    from choiceledger.client.links import replace_link

    link, replacement = replace_link(directory, resident_id, link_address)
    print_progress(
        f"The earlier link of {resident_id!r} no longer works. Give this one to the resident "
        f"alone, and keep no copy.{' Their consent stays withdrawn.' * replacement.was_revoked}"
    )
    print_result({"link": link, **msgspec.to_builtins(replacement)}, link, as_json)


def _select_kernel_cache(directory: Path) -> None:
    """Keep compiled kernels in the node's directory if the installation is read-only."""
    if not os.access(Path(__file__).parent, os.W_OK) and directory.is_dir():
        os.environ.setdefault("NUMBA_CACHE_DIR", str(directory.absolute() / "kernel-cache"))

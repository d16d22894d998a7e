"""The subcommands of `choiceledger consortium` for the residents of revoked nodes."""

from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.administration.operator_admin import pass_administrator
from choiceledger.cli.options import FILE, print_result

if TYPE_CHECKING:
    from choiceledger.api.moves import RevokedNode
    from choiceledger.client.administration import Administrator

_residents_option = click.option(
    "--residents",
    "residents_path",
    type=FILE,
    help="A table with the column resident_id.  [default: all of the node's residents]",
)


@click.command("move")
@click.argument("source")
@click.argument("target")
@_residents_option
@pass_administrator
def move_command(
    administrator: "Administrator",
    source: str,
    target: str,
    residents_path: Path | None,
    as_json: bool,
) -> None:
    """Assign residents of the revoked node SOURCE to TARGET, which must hold their diaries."""
    document = administrator.move_residents(source, target, _read_ids(residents_path))
    print_result(document, format_revoked_nodes(document.nodes), as_json)


@click.command("retire")
@click.argument("node")
@_residents_option
@pass_administrator
def retire_command(
    administrator: "Administrator", node: str, residents_path: Path | None, as_json: bool
) -> None:
    """Let jobs stop waiting for residents of the revoked NODE. A later move brings them back."""
    document = administrator.retire_residents(node, _read_ids(residents_path))
    print_result(document, format_revoked_nodes(document.nodes), as_json)


@click.command("moves")
@pass_administrator
def moves_command(administrator: "Administrator", as_json: bool) -> None:
    """List the revoked nodes that still have residents, and the moves that wait for a target."""
    document = administrator.list_moves()
    print_result(document, format_revoked_nodes(document.nodes), as_json)


def format_revoked_nodes(nodes: Iterable["RevokedNode"]) -> str:
    lines = []
    for node in nodes:
        lines.append(
            f"{node.name}: jobs wait for {node.awaited_count:,} residents, "
            f"and {node.retired_count:,} are retired"
        )
        for move in node.moves:
            condition = "holds their diaries" if move.is_target_registered else "has started"
            lines.append(f"  {move.resident_count:,} move to {move.target} once it {condition}")
    return "\n".join(lines) or "No revoked node has residents left."


def _read_ids(path: Path | None) -> list[str] | None:
    from choiceledger.importer.readers.resident_files import read_resident_ids

    return read_resident_ids(path) if path else None


MOVE_COMMANDS = (move_command, moves_command, retire_command)

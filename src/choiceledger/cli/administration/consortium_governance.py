"""The subcommands of `choiceledger consortium` for quotas and suspended nodes."""

from typing import TYPE_CHECKING

import click

from choiceledger.cli.administration.operator_admin import pass_administrator
from choiceledger.cli.options import FiniteRange, print_progress, print_result

if TYPE_CHECKING:
    from choiceledger.client.administration import Administrator


@click.command("quota")
@click.argument("institution")
@click.option(
    "--epsilon",
    type=FiniteRange(0, 1e9),
    help="What all its jobs may spend, earlier ones included.",
)
@click.option("--remove", "removes_quota", is_flag=True, help="Lift the quota.")
@pass_administrator
def quota_command(
    administrator: "Administrator",
    institution: str,
    epsilon: float | None,
    removes_quota: bool,
    as_json: bool,
) -> None:
    """Limit what an institution's jobs spend in all. Needs an administrator's credentials."""
    from choiceledger.client.reporting.status_text import format_institutions

    if removes_quota == (epsilon is not None):
        raise click.UsageError("expected either --epsilon or --remove; `status` shows the quotas")
    result = administrator.set_quota(institution, epsilon)
    if not result.job_count and not removes_quota:
        advice = " or ".join(map(repr, result.similar_names))
        print_progress(
            f"Warning: {result.name!r} has no job yet. The name must be that in its researchers' "
            f"credentials{advice and f'; did you mean {advice}?'}"
        )
    print_result(result, format_institutions([result]), as_json)


@click.command("suspend")
@click.argument("node")
@pass_administrator
def suspend_command(administrator: "Administrator", node: str, as_json: bool) -> None:
    """Leave a node's residents out of new jobs. Needs an administrator's credentials."""
    text = f"New jobs leave out node {node}, until `consortium restore`. Started jobs keep it."
    print_result({"suspended_nodes": administrator.suspend_node(node)}, text, as_json)


@click.command("restore")
@click.argument("node")
@pass_administrator
def restore_command(administrator: "Administrator", node: str, as_json: bool) -> None:
    """End a node's suspension. Needs an administrator's credentials."""
    text = f"New jobs include node {node}."
    print_result({"suspended_nodes": administrator.restore_node(node)}, text, as_json)


GOVERNANCE_COMMANDS = (quota_command, suspend_command, restore_command)

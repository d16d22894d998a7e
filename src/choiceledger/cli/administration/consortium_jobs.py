"""The subcommands of `choiceledger consortium` with which an administrator governs jobs."""

from typing import TYPE_CHECKING

import click

from choiceledger.cli.administration.operator_admin import pass_administrator
from choiceledger.cli.options import FiniteRange, print_result
from choiceledger.privacy.accounting import (
    convert_epsilon_to_rho_units,
    convert_rho_units_to_epsilon,
)

if TYPE_CHECKING:
    from choiceledger.client.administration import Administrator

_MS_PER_HOUR = 3_600_000


@click.command("cancel")
@click.argument("job_id", metavar="JOB")
@click.option("--reason", default="", help="What the researcher is told.")
@pass_administrator
def cancel_command(administrator: "Administrator", job_id: str, reason: str, as_json: bool) -> None:
    """Cancel any researcher's job. Needs an administrator's credentials."""
    result = administrator.cancel_job(job_id, reason)
    print_result(result, f"Job {job_id} of {result.researcher}: {result.state}.", as_json)


@click.command("limits")
@click.option("--started-jobs", type=int, help="Per researcher, 1 to 16. Further jobs queue.")
@click.option("--active-jobs", type=int, help="Per researcher, queued jobs included, 1 to 128.")
@click.option(
    "--pause-hours",
    type=FiniteRange(0.001, 8760),
    help="A job that is paused or queued for this long fails.",
)
@click.option("--minimum-epsilon", type=float, help="The minimum charge of a job.")
# 100 lets every live node steer the search. It is not the default because every step then waits for
# the slowest node, at no gain in accuracy; use it to compare. See journal/slow-nodes.md.
@click.option(
    "--search-quorum",
    type=click.IntRange(50, 100),
    metavar="PERCENT",
    help="The share of residents that a search step waits for. 100 waits for every live node.",
)
@click.option(
    "--queries-in-flight",
    type=int,
    help="Per job, 1 to 16: how many independent queries may overlap.",
)
@click.option(
    "--default-cap",
    type=FiniteRange(0.05, 1e9),
    metavar="EPSILON",
    help="The most that a job may spend if it states no epsilon.",
)
@pass_administrator
def limits_command(
    administrator: "Administrator",
    started_jobs: int | None,
    active_jobs: int | None,
    pause_hours: float | None,
    minimum_epsilon: float | None,
    search_quorum: int | None,
    queries_in_flight: int | None,
    default_cap: float | None,
    as_json: bool,
) -> None:
    """Show or change the limits on jobs. Needs an administrator's credentials."""
    current = administrator.get_limits()
    values = {
        "started_jobs_per_researcher": started_jobs,
        "active_jobs_per_researcher": active_jobs,
        "pause_timeout_ms": None if pause_hours is None else round(pause_hours * _MS_PER_HOUR),
        "minimum_charge_rho_units": _convert_minimum_charge(minimum_epsilon, current.delta),
        "search_quorum_percent": search_quorum,
        "queries_in_flight": queries_in_flight,
        "default_cap_epsilon": default_cap,
    }
    if changes := {name: value for name, value in values.items() if value is not None}:
        current = administrator.change_limits(**changes)
    limits = current.limits
    document = {
        "started_jobs": limits.started_jobs_per_researcher,
        "active_jobs": limits.active_jobs_per_researcher,
        "pause_hours": limits.pause_timeout_ms / _MS_PER_HOUR,
        "minimum_epsilon": convert_rho_units_to_epsilon(
            limits.minimum_charge_rho_units, current.delta
        ),
        "search_quorum": limits.search_quorum_percent,
        "queries_in_flight": limits.queries_in_flight,
        "default_cap": limits.default_cap_epsilon,
    }
    lines = [f"{name.replace('_', '-'):17} {value:.4g}" for name, value in document.items()]
    print_result(document, "\n".join(lines), as_json)


JOB_COMMANDS = (cancel_command, limits_command)


def _convert_minimum_charge(epsilon: float | None, delta: float) -> int | None:
    from choiceledger.ledger.entries import MINIMUM_CHARGE_RHO_UNITS

    if epsilon is None:
        return None
    lowest_epsilon = convert_rho_units_to_epsilon(MINIMUM_CHARGE_RHO_UNITS, delta)
    if epsilon < lowest_epsilon:
        raise click.BadParameter(
            f"{epsilon:g} is below the default of {lowest_epsilon:.4g}",
            param_hint="--minimum-epsilon",
        )
    return max(MINIMUM_CHARGE_RHO_UNITS, convert_epsilon_to_rho_units(epsilon, delta))

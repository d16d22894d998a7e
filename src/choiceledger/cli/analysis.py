"""The commands that apply finished fits: predict, elasticities and compare."""

from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.jobs import follow_job, job_options, pass_client

if TYPE_CHECKING:
    from choiceledger.client.client import Client


def _parse_changes(_: click.Context, __: click.Parameter, texts: tuple[str, ...]) -> dict[str, str]:
    changes = {}
    for text in texts:
        column, separator, expression = text.partition("=")
        column = column.strip().strip("`")
        if not separator:
            raise click.BadParameter(f"{text!r} is not COLUMN = EXPRESSION")
        if column in changes:
            raise click.BadParameter(f"column {column!r} is given twice")
        changes[column] = expression
    return changes


@click.command("predict")
@click.argument("fit", metavar="JOB")
@click.option(
    "--set",
    "changes",
    multiple=True,
    metavar="'COLUMN = EXPRESSION'",
    callback=_parse_changes,
    help="A change, such as 'cost_transit = 0.8 * cost_transit'. Repeatable.",
)
@job_options
@pass_client
def predict_command(
    client: "Client", fit: str, changes: dict[str, str], as_json: bool, detach: bool, **options: Any
) -> None:
    """Predict a fit's mode shares under a scenario."""
    from choiceledger.api.jobs import PredictionRequest

    job = client.submit_task(PredictionRequest(fit, changes), **options)
    follow_job(client, job.job_id, as_json, detach)


@click.command("elasticities")
@click.argument("fit", metavar="JOB")
@click.argument("columns", nargs=-1, required=True, metavar="COLUMN...")
@job_options
@pass_client
def elasticities_command(
    client: "Client",
    fit: str,
    columns: tuple[str, ...],
    as_json: bool,
    detach: bool,
    **options: Any,
) -> None:
    """Estimate how each mode's share responds to columns."""
    from choiceledger.api.jobs import ElasticityRequest

    job = client.submit_task(ElasticityRequest(fit, columns), **options)
    follow_job(client, job.job_id, as_json, detach)


@click.command("compare")
@click.argument("fits", nargs=2, metavar="FIRST_JOB SECOND_JOB")
@job_options
@pass_client
def compare_command(
    client: "Client", fits: tuple[str, str], as_json: bool, detach: bool, **options: Any
) -> None:
    """Score two fits on one cohort: second minus first."""
    from choiceledger.api.jobs import ComparisonRequest

    job = client.submit_task(ComparisonRequest(fits), **options)
    follow_job(client, job.job_id, as_json, detach)

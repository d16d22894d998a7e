"""The subcommands of `choiceledger job` that use a finished job's result, at no charge."""

from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.options import FILE, print_result
from choiceledger.cli.research.submission import job_argument, pass_client

if TYPE_CHECKING:
    from choiceledger.client.client import Client
    from choiceledger.client.reporting.model_tables import TableFormat

result_commands = click.Group()

_estimates_argument = click.argument("reference", metavar="JOB[:EQUATION,...]")
_statistic_choice = click.Choice(["mean", "median"])


@result_commands.command("ratio")
@_estimates_argument
@click.argument("numerator")
@click.argument("denominator")
@click.option("--scale", default=1.0, help="A factor, such as 60 for minutes to hours.")
@click.option(
    "--statistic",
    type=_statistic_choice,
    help="Of a ratio that varies between residents.  [default: median]",
)
@pass_client
def print_ratio(client: "Client", reference: str, as_json: bool, **options: Any) -> None:
    """Print a ratio of coefficients, such as the value of time.

    Each side may be a sum, such as 'b_time + b_time_work'.
    """
    ratio = client.get_estimates(reference).compute_ratio(**options)
    interval = f"95% interval {ratio.lower:.4g} to {ratio.upper:.4g}"
    text = f"{ratio.statistic} of {ratio.format_expression()}: {ratio.estimate:.4g} ({interval})"
    print_result(ratio, text, as_json)


@result_commands.command("restrict")
@job_argument
@click.option("--drop", multiple=True, metavar="NAME", help="Set a coefficient to 0. Repeatable.")
@click.option(
    "--equate",
    "equations",
    multiple=True,
    metavar="EQUATION",
    help="A linear equation, such as 'b_wait = 2 * b_time'. Repeatable.",
)
@click.option("--output", "path", type=FILE, help="Write the restricted model file.")
@pass_client
def restrict_fit(
    client: "Client",
    job_id: str,
    drop: tuple[str, ...],
    equations: tuple[str, ...],
    as_json: bool,
    path: Path | None = None,
) -> None:
    """Derive a restricted model from a fit, with Wald tests."""
    result = client.get_result(job_id).restrict(*equations, drop=drop)
    if path is not None:
        result.write_model(path)
    print_result(result.to_dict(), result.summary(), as_json)


@result_commands.command("table")
@click.argument("references", nargs=-1, required=True, metavar="JOB[:EQUATION,...]...")
@click.option("--label", "labels", multiple=True, help="A column's title. Give one for each model.")
@click.option(
    "--format",
    "table_format",
    type=click.Choice(["text", "csv", "latex"], case_sensitive=False),
    help="[default: text, or by the suffix of --output]",
)
@click.option("--output", "path", type=FILE, help="Write the table to this file.")
@pass_client
def print_table(
    client: "Client",
    references: tuple[str, ...],
    labels: tuple[str, ...],
    as_json: bool,
    table_format: "TableFormat | None" = None,
    path: Path | None = None,
) -> None:
    """Set fits and restricted models side by side.

    For example: job table base 'base: b_rain = 0' 'base: b_rain = 0, b_wait = b_time'
    """
    if labels and not len(set(labels)) == len(labels) == len(references):
        raise click.UsageError(f"expected {len(references)} different values of --label, or none")
    table = client.create_table(
        dict(zip(labels, references, strict=True)) if labels else references
    )
    if path is None:
        print_result(table.to_dict(), table.format_as(table_format or "text"), as_json)
    else:
        table.write_file(path, table_format)
        _print_output_path(path, as_json)


@result_commands.command("export")
@_estimates_argument
@click.argument("path", metavar="FILE", type=FILE)
@click.option(
    "--statistic",
    type=_statistic_choice,
    help="Replace each random coefficient with one value. This changes the model's forecasts.",
)
@click.option(
    "--format",
    "export_format",
    type=click.Choice(["coefficients", "activitysim"], case_sensitive=False),
    default="coefficients",
    help="activitysim makes FILE the utility specification, with all other files beside it.",
)
@click.option(
    "--segment",
    "segments",
    multiple=True,
    help="A column of ActivitySim's template. Repeatable.  [default: its example's purposes]",
)
@pass_client
def export_coefficients(
    client: "Client",
    reference: str,
    path: Path,
    export_format: str,
    segments: tuple[str, ...],
    as_json: bool,
    **options: Any,
) -> None:
    """Write ActivitySim's coefficient file, or a whole mode choice component."""
    if segments and export_format != "activitysim":
        raise click.UsageError("--segment needs --format activitysim")
    estimates = client.get_estimates(reference)
    export = (
        estimates.export_activitysim
        if export_format == "activitysim"
        else estimates.export_coefficients
    )
    options |= {"segments": segments} if segments else {}
    paths = list(map(str, export(path, **options)))
    print_result({"path": paths[0], "paths": paths}, f"Wrote {', '.join(paths)}.", as_json)


@result_commands.command("report")
@click.argument("job_ids", nargs=-1, required=True, metavar="JOB...")
@click.argument("path", metavar="FILE", type=FILE)
@click.option(
    "--ratio",
    "ratios",
    nargs=3,
    multiple=True,
    metavar="TITLE NUMERATOR DENOMINATOR",
    help="A ratio of the first fit's coefficients to show with its values of time. Repeatable.",
)
@pass_client
def write_report(
    client: "Client",
    job_ids: tuple[str, ...],
    path: Path,
    ratios: tuple[tuple[str, str, str], ...],
    as_json: bool,
) -> None:
    """Write one job, or a whole study, as a self-contained HTML report."""
    client.write_report(job_ids, path, ratios={ratio[0]: ratio[1:] for ratio in ratios})
    _print_output_path(path, as_json)


def _print_output_path(path: Path, as_json: bool) -> None:
    print_result({"path": str(path)}, f"Wrote {path}.", as_json)

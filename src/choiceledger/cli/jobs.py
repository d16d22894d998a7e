"""The researcher's commands: plan, fit and job."""

import atexit
import functools
import gc
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.options import (
    FILE,
    Command,
    FiniteRange,
    client_options,
    combine_options,
    print_result,
)

if TYPE_CHECKING:
    from choiceledger.api.jobs import JobStatus
    from choiceledger.client.client import Client
    from choiceledger.client.reporting.model_tables import TableFormat


def pass_client(command: Command) -> Command:
    """Add the connection options, and call command with a Client and the options that are set."""

    @client_options
    @functools.wraps(command)
    def run_command(config_path: Path | None, operator_name: str | None, **options: Any) -> None:
        # Collecting the imported modules at exit takes a fifth of a short command's time.
        atexit.register(gc.freeze)
        from choiceledger.client.client import Client

        with Client(config_path, operator=operator_name) as client:
            command(client, **{name: value for name, value in options.items() if value is not None})

    return run_command


_budget_options = combine_options(
    click.option("--purpose", required=True, help="What residents must have consented to."),
    click.option("--epsilon", type=float, required=True, help="The job's whole privacy budget."),
    click.option("--delta", type=float, help="The delta of that budget.  [default: 1e-7]"),
    click.option(
        "--sample",
        type=click.Choice(["all", "estimation", "holdout"]),
        help="Use and charge only a fixed, random half of the residents.  [default: all]",
    ),
)
_outage_options = combine_options(
    click.option(
        "--outage-limit",
        "outage_limit_percent",
        type=click.IntRange(0, 100),
        metavar="PERCENT",
        help="Pause while more of the eligible residents are on unreachable nodes.  [default: 10]",
    ),
    click.option(
        "--outage-tolerance",
        "outage_tolerance_percent",
        type=click.IntRange(0, 100),
        metavar="PERCENT",
        help="Above this share, wait two minutes first.  [default: 5, or 0 in a small consortium]",
    ),
)
job_options = combine_options(
    _budget_options,
    click.option("--name", help="A title, which residents see too."),
    click.option("--job-id", help="Repeating a command with one ID starts only one job."),
    click.option(
        "--query-timeout",
        "query_timeout_seconds",
        type=FiniteRange(1, 86_400),
        metavar="SECONDS",
        help="How long a query waits for a slow node.  [default: 300]",
    ),
    click.option(
        "--participation-floor",
        "participation_percent",
        type=click.IntRange(0, 100),
        metavar="PERCENT",
        help="Pause while fewer of the reachable residents are online.  [default: 50]",
    ),
    _outage_options,
    click.option(
        "--allow-refusals",
        is_flag=True,
        help="Run although most consenting residents lack the allowance.",
    ),
    click.option(
        "--queue/--no-queue",
        default=True,
        help="Wait for residents whose allowance other jobs have reserved.  [default: queue]",
    ),
    click.option("--detach", is_flag=True, help="Print the job's ID and do not wait."),
)
_search_options = combine_options(
    click.option(
        "--iterations",
        type=int,
        help="Run exactly this many steps.  [default: until done]",
    ),
    click.option("--start-from", metavar="JOB", help="Start at the estimates of a finished fit."),
)
_job_argument = click.argument("job_id", metavar="JOB")
_estimates_argument = click.argument("reference", metavar="JOB[:EQUATION,...]")
_statistic_choice = click.Choice(["mean", "median"])


def print_job(job: "JobStatus", as_json: bool) -> None:
    from choiceledger.client.reporting.tables import format_job

    print_result(job, format_job(job), as_json)


def follow_job(client: "Client", job_id: str, as_json: bool, detach: bool = False) -> None:
    from choiceledger.client.errors import JobEndedError

    if detach:
        print_result({"job_id": job_id}, "", as_json=True)
        return
    try:
        print_job(client.wait(job_id), as_json)
    except JobEndedError as error:
        print_job(error.job, as_json)
        raise
    except KeyboardInterrupt:
        click.echo(f"\nJob {job_id} continues; see `choiceledger job wait|cancel`.", err=True)
        raise click.exceptions.Exit(130) from None


@click.command("plan")
@click.argument("model", type=click.Path(path_type=Path), required=False)
@_search_options
@_budget_options
@click.option(
    "--usable-percent",
    type=FiniteRange(0, 100, min_open=True),
    metavar="PERCENT",
    help="Your estimate of the residents with at least one trip that passes MODEL's filter.",
)
@pass_client
def plan_command(client: "Client", as_json: bool, **options: Any) -> None:
    """Show a job's cohort and the allowance left; spends nothing.

    With MODEL, also forecast the precision of its fit.
    """
    from choiceledger.client.reporting.tables import format_plan

    plan = client.plan(**options)
    print_result(plan, format_plan(plan), as_json)


@click.command("fit")
@click.argument("model", type=click.Path(path_type=Path))
@_search_options
@job_options
@click.option(
    "--proposer",
    type=click.Choice(["surrogate", "newton", "plain"]),
    help="newton uses derivatives, and plain is far less accurate.  [default: surrogate]",
)
@pass_client
def fit_command(client: "Client", as_json: bool, detach: bool, **options: Any) -> None:
    """Fit MODEL on the consenting residents' diaries."""
    follow_job(client, client.submit_fit(**options).job_id, as_json, detach)


@click.group("job")
def job_command() -> None:
    """Follow your jobs, and use their results at no charge."""


@job_command.command("show")
@_job_argument
@pass_client
def show_job(client: "Client", job_id: str, as_json: bool) -> None:
    """Print the latest committed step."""
    print_job(client.get_job(job_id), as_json)


@job_command.command("wait")
@_job_argument
@pass_client
def wait_for_job(client: "Client", job_id: str, as_json: bool) -> None:
    """Wait until the job ends, and print its result."""
    follow_job(client, job_id, as_json)


@job_command.command("cancel")
@_job_argument
@pass_client
def cancel_job(client: "Client", job_id: str, as_json: bool) -> None:
    """End the job and release its unspent budget."""
    job = client.cancel(job_id)
    print_result(job, f"Job {job_id} is {job.state}.", as_json)


@job_command.command("continue")
@_job_argument
@pass_client
def continue_job(client: "Client", job_id: str, as_json: bool) -> None:
    """Go on without the nodes for which the job is paused."""
    text = f"Job {job_id} no longer expects any node for which it was paused."
    print_result(client.continue_job(job_id), text, as_json)


@job_command.command("limits")
@_job_argument
@_outage_options
@pass_client
def set_outage_limits(client: "Client", job_id: str, as_json: bool, **options: int) -> None:
    """Change the outage limits of an active job."""
    if not options:
        raise click.UsageError("expected --outage-limit or --outage-tolerance")
    job = client.set_outage_limits(job_id, **options)
    print_result(job, f"Changed the outage limits of job {job_id}.", as_json)


@job_command.command("list")
@pass_client
def list_jobs(client: "Client", as_json: bool) -> None:
    """List your jobs."""
    from choiceledger.client.reporting.tables import format_job_list

    jobs = client.list_jobs()
    print_result({"jobs": jobs}, format_job_list(jobs), as_json)


@job_command.command("ratio")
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
    text = (
        f"{ratio.statistic} of {ratio.scale:g} * {ratio.numerator} / {ratio.denominator}: "
        f"{ratio.estimate:.4g} (95% interval {ratio.lower:.4g} to {ratio.upper:.4g})"
    )
    print_result(ratio, text, as_json)


@job_command.command("restrict")
@_job_argument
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


@job_command.command("table")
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


@job_command.command("export")
@_estimates_argument
@click.argument("path", metavar="FILE", type=FILE)
@click.option(
    "--statistic",
    type=_statistic_choice,
    help="Replace each random coefficient with one value. This changes the model's forecasts.",
)
@pass_client
def export_coefficients(
    client: "Client", reference: str, path: Path, as_json: bool, **options: Any
) -> None:
    """Write an ActivitySim coefficient file, with any nests and random coefficients beside it."""
    paths = list(map(str, client.get_estimates(reference).export_coefficients(path, **options)))
    print_result({"path": paths[0], "paths": paths}, f"Wrote {', '.join(paths)}.", as_json)


@job_command.command("report")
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

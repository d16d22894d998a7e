"""The commands plan and fit, and what every command that submits a job shares."""

import atexit
import functools
import gc
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.options import (
    Command,
    FiniteRange,
    client_options,
    combine_options,
    print_result,
)

if TYPE_CHECKING:
    from choiceledger.api.jobs import JobStatus
    from choiceledger.client.client import Client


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


_purpose_options = combine_options(
    click.option("--purpose", required=True, help="What residents must have consented to."),
    click.option(
        "--sample",
        type=click.Choice(["all", "estimation", "holdout"]),
        help="Use and charge only a fixed, random half of the residents.  [default: all]",
    ),
)
_delta_option = click.option("--delta", type=float, help="The delta of epsilon.  [default: 1e-7]")
precision_options = combine_options(
    click.option(
        "--precision",
        type=float,
        metavar="RATIO",
        help="Spend what standard errors of this multiple of the non-private ones need.  "
        "[default: 1.5, without --epsilon]",
    ),
    click.option(
        "--epsilon",
        type=float,
        help="The job's whole privacy budget. With --precision, its cap.  "
        "[default: the consortium's cap]",
    ),
    _delta_option,
)
outage_options = combine_options(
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
run_options = combine_options(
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
    outage_options,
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
job_options = combine_options(
    _purpose_options,
    click.option("--epsilon", type=float, required=True, help="The job's whole privacy budget."),
    _delta_option,
    run_options,
)
precise_job_options = combine_options(_purpose_options, precision_options, run_options)
_search_options = combine_options(
    click.option(
        "--iterations",
        type=int,
        help="Run exactly this many steps.  [default: until done]",
    ),
    click.option("--start-from", metavar="JOB", help="Start from a finished fit, and reuse it."),
)
job_argument = click.argument("job_id", metavar="JOB")


def print_job(job: "JobStatus", as_json: bool) -> None:
    from choiceledger.client.reporting.tables import format_job

    print_result(job, format_job(job), as_json)


def follow_job(
    client: "Client",
    job_id: str,
    as_json: bool,
    detach: bool = False,
    timeout_seconds: float | None = None,
) -> None:
    from choiceledger.client.errors import JobEndedError

    if detach:
        print_result({"job_id": job_id}, "", as_json=True)
        return
    try:
        print_job(client.wait(job_id, timeout_seconds=timeout_seconds), as_json)
    except JobEndedError as error:
        print_job(error.job, as_json)
        raise
    except KeyboardInterrupt:
        click.echo(f"\nJob {job_id} continues; see `choiceledger job wait|cancel`.", err=True)
        raise click.exceptions.Exit(130) from None


@click.command("plan")
@click.argument("models", nargs=-1, type=click.Path(path_type=Path), metavar="[MODEL]...")
@_search_options
@_purpose_options
@precision_options
@click.option(
    "--usable-percent",
    type=FiniteRange(0, 100, min_open=True),
    metavar="PERCENT",
    help="Your estimate of the residents with at least one trip that passes MODEL's filter.",
)
@pass_client
def plan_command(client: "Client", models: tuple[Path, ...], as_json: bool, **options: Any) -> None:
    """Show a job's cohort and the allowance left; spends nothing.

    With MODEL, also forecast the cost and the precision of its fit, and how many such fits remain.
    With a catalog or several files, forecast those of their search.
    """
    from choiceledger.client.reporting.tables import format_plan

    plan = client.plan(models or None, **options)
    print_result(plan, format_plan(plan), as_json)


@click.command("fit")
@click.argument("model", type=click.Path(path_type=Path))
@_search_options
@precise_job_options
@click.option(
    "--proposer",
    type=click.Choice(["surrogate", "newton", "plain"]),
    help="newton uses derivatives, and plain is far less accurate.  [default: surrogate]",
)
@pass_client
def fit_command(client: "Client", as_json: bool, detach: bool, **options: Any) -> None:
    """Fit MODEL on the consenting residents' diaries."""
    follow_job(client, client.submit_fit(**options).job_id, as_json, detach)

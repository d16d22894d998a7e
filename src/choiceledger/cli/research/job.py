"""`choiceledger job`: follow and control a researcher's jobs."""

from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.options import FiniteRange, print_result
from choiceledger.cli.research.job_results import result_commands
from choiceledger.cli.research.submission import (
    follow_job,
    job_argument,
    outage_options,
    pass_client,
    precision_options,
    print_job,
    run_options,
)

if TYPE_CHECKING:
    from choiceledger.client.client import Client


@click.group("job", commands=dict(result_commands.commands))
def job_command() -> None:
    """Follow your jobs, extend them, and use their results at no charge."""


@job_command.command("show")
@job_argument
@pass_client
def show_job(client: "Client", job_id: str, as_json: bool) -> None:
    """Print the latest committed step."""
    print_job(client.get_job(job_id), as_json)


@job_command.command("wait")
@job_argument
@click.option(
    "--timeout",
    "timeout_seconds",
    type=FiniteRange(0),
    metavar="SECONDS",
    help="Fail after this long. The job continues.",
)
@pass_client
def wait_for_job(
    client: "Client", job_id: str, as_json: bool, timeout_seconds: float | None = None
) -> None:
    """Wait until the job ends, and print its result."""
    follow_job(client, job_id, as_json, timeout_seconds=timeout_seconds)


@job_command.command("extend")
@click.argument("fit", metavar="JOB")
@precision_options
@run_options
@pass_client
def extend_job(client: "Client", as_json: bool, detach: bool, **options: Any) -> None:
    """Continue a finished fit from the measurements that it paid for, as a new job."""
    follow_job(client, client.submit_extension(**options).job_id, as_json, detach)


@job_command.command("cancel")
@job_argument
@pass_client
def cancel_job(client: "Client", job_id: str, as_json: bool) -> None:
    """End the job. It keeps what it has spent, or the minimum charge if that is more."""
    job = client.cancel(job_id)
    print_result(job, f"Job {job_id} is {job.state}.", as_json)


@job_command.command("continue")
@job_argument
@pass_client
def continue_job(client: "Client", job_id: str, as_json: bool) -> None:
    """Go on after a restore or a void query, or without the nodes for which the job is paused."""
    text = f"Job {job_id} goes on, and no longer expects any node for which it was paused."
    print_result(client.continue_job(job_id), text, as_json)


@job_command.command("share")
@job_argument
@click.option("--with", "institution", required=True, help="As in its researchers' credentials.")
@pass_client
def share_job(client: "Client", job_id: str, institution: str, as_json: bool) -> None:
    """Let an institution read a finished job, and apply it. This cannot be undone."""
    result = client.share_job(job_id, institution)
    print_result(result, f"Job {job_id} is shared with {', '.join(result.shared_with)}.", as_json)


@job_command.command("limits")
@job_argument
@outage_options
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

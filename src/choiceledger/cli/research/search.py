"""`choiceledger search`: fit and rank many specifications in one job."""

from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.research.submission import follow_job, pass_client, precise_job_options

if TYPE_CHECKING:
    from choiceledger.client.client import Client


@click.command("search")
@click.argument("models", nargs=-1, required=True, type=click.Path(path_type=Path))
@precise_job_options
@pass_client
def search_command(client: "Client", as_json: bool, detach: bool, **options: Any) -> None:
    """Fit and rank MODELS, each a model file or a catalog of variants.

    Each model is then a fit with the ID JOB.NUMBER, which every command accepts.
    """
    follow_job(client, client.submit_search(**options).job_id, as_json, detach)

"""The operator command group."""

import logging
import os
import sys
from pathlib import Path

import click

from choiceledger.cli.administration.operator_admin import ADMINISTRATION_COMMANDS
from choiceledger.cli.administration.operator_backup import BACKUP_COMMANDS
from choiceledger.cli.options import (
    directory_argument,
    json_option,
    print_result,
    public_addresses_option,
    show_progress,
)

_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.group("operator", commands=[*ADMINISTRATION_COMMANDS, *BACKUP_COMMANDS])
def operator_command() -> None:
    """Run or back up an operator, or change the set of operators."""


@operator_command.command("run")
@directory_argument
@click.option("--listen", metavar="HOST:PORT", help="Where operators and relays connect.")
@click.option("--http", metavar="HOST:PORT", help="Where clients and browsers connect.")
@click.option(
    "--public-certificate",
    "public_certificates",
    multiple=True,
    type=(_EXISTING_FILE, _EXISTING_FILE),
    metavar="CHAIN KEY",
    help="PEM files of a publicly trusted certificate, for residents' browsers. Repeatable.",
)
@public_addresses_option
@click.option(
    "--http-processes",
    "http_process_count",
    type=click.IntRange(1, 16),
    help="Processes that serve clients.  [default: 2, or 1 on fewer than 4 cores]",
)
def run_operator_command(
    directory: Path,
    listen: str | None,
    http: str | None,
    public_certificates: tuple[tuple[Path, Path], ...],
    public_addresses: tuple[str, ...],
    http_process_count: int | None,
) -> None:
    """Run the operator whose credentials are in DIRECTORY, in the foreground.

    --listen, --http and --public-address default to the addresses in the credentials.
    """
    from choiceledger.base.runtime import run_process
    from choiceledger.ledger.jobs.archive import DamagedArchiveError
    from choiceledger.operator.runtime.process import run_operator

    try:
        run_process(
            run_operator(
                directory, listen, http, public_certificates, public_addresses, http_process_count
            ),
            handled_errors=(DamagedArchiveError,),
        )
    except DamagedArchiveError as error:
        # The operator has deleted the archive. The new program keeps this process identifier.
        logging.getLogger(__name__).error("Restarting to rebuild a cache: %s", error)
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


@operator_command.command("prepare")
@directory_argument
@json_option
def prepare_operator_command(directory: Path, as_json: bool) -> None:
    """Build this release's caches in DIRECTORY while an earlier release still runs there.

    The first start of this release then replays only the entries that were committed since.
    """
    from choiceledger.operator.storage.prepared_caches import prepare_caches

    with show_progress("Replaying") as report_progress:
        index = prepare_caches(directory, report_progress)
    text = f"Prepared the caches up to entry {index:,}. Restart the operator with this release."
    print_result({"commit_index": index}, text, as_json)

"""`choiceledger operator backup` and `restore`."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.interrupts import interrupt_on_termination
from choiceledger.cli.options import FILE, directory_argument, json_option, print_result

if TYPE_CHECKING:
    from choiceledger.operator.storage.backup import BackupSummary

_file_argument = click.argument("file", type=FILE)


@click.command("backup")
@directory_argument
@_file_argument
@json_option
def backup_command(directory: Path, file: Path, as_json: bool) -> None:
    """Copy the ledger in DIRECTORY to the new FILE, without any key. It may be in use."""
    from choiceledger.operator.storage.backup import back_up_ledger

    with interrupt_on_termination():
        summary = back_up_ledger(directory, file)
    _print_summary(summary, as_json)


@click.command("restore")
@directory_argument
@_file_argument
@json_option
def restore_command(directory: Path, file: Path, as_json: bool) -> None:
    """Copy the backup FILE into DIRECTORY, which has an operator's credentials and no ledger."""
    from choiceledger.operator.storage.backup import restore_ledger

    with interrupt_on_termination():
        summary = restore_ledger(directory, file)
    _print_summary(summary, as_json)


def _print_summary(summary: "BackupSummary", as_json: bool) -> None:
    text = (
        f"Wrote and verified {summary.path}: {summary.commit_index:,} committed entries, "
        f"{summary.size_bytes / 2**20:,.1f} MiB."
    )
    print_result(summary, text, as_json)


BACKUP_COMMANDS = [backup_command, restore_command]

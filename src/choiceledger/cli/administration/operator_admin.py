"""The administrator's subcommands of `choiceledger operator`."""

import functools
from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.options import (
    FILE,
    Command,
    client_options,
    config_option,
    json_option,
    print_result,
)

if TYPE_CHECKING:
    from choiceledger.api.administration import MembershipDocument
    from choiceledger.client.administration import Administrator
    from choiceledger.consensus.entries import Member


def pass_administrator(command: Command) -> Command:
    """Add the connection options, and call command with an Administrator."""

    @client_options
    @functools.wraps(command)
    def run_command(config_path: Path | None, operator_name: str | None, **options: object) -> None:
        with _connect_administrator(config_path, operator_name) as administrator:
            command(administrator, **options)

    return run_command


_force_option = click.option(
    "--vouch",
    "is_forced",
    is_flag=True,
    help="Vouch that no disk image of an operator will be started in the next 25 hours.",
)


@click.command("add")
@click.argument("name")
@click.argument("peer_address")
@click.argument("http_address")
@_force_option
@pass_administrator
def add_command(
    administrator: "Administrator",
    name: str,
    peer_address: str,
    http_address: str,
    is_forced: bool,
    as_json: bool,
) -> None:
    """Add an operator. Issue its credentials and start it first."""
    from choiceledger.consensus.entries import Member

    membership = administrator.add_operator(Member(name, peer_address, http_address), is_forced)
    _print_membership(membership, as_json)


@click.command("remove")
@click.argument("name")
@_force_option
@pass_administrator
def remove_command(
    administrator: "Administrator", name: str, is_forced: bool, as_json: bool
) -> None:
    """Remove an operator and revoke its credential, for ever."""
    membership = administrator.remove_operator(name, is_forced)
    _print_membership(membership, as_json)


@click.command("replace")
@click.argument("old_name")
@click.argument("new_name")
@click.argument("peer_address")
@click.argument("http_address")
@_force_option
@pass_administrator
def replace_command(
    administrator: "Administrator",
    old_name: str,
    new_name: str,
    peer_address: str,
    http_address: str,
    is_forced: bool,
    as_json: bool,
) -> None:
    """Remove OLD_NAME and add NEW_NAME. With equal names, only the addresses change."""
    from choiceledger.consensus.entries import Member

    member = Member(new_name, peer_address, http_address)
    membership = administrator.replace_operator(old_name, member, is_forced)
    _print_membership(membership, as_json)


@click.command("found")
@config_option
@json_option
def found_command(config_path: Path | None, as_json: bool) -> None:
    """Start a new consortium's ledger, once all its operators run for the first time."""
    from choiceledger.client.administration import found_consortium
    from choiceledger.client.config import load_config

    _print_membership(found_consortium(load_config(config_path)), as_json)


@click.command("vouch")
@click.argument("names", nargs=-1, required=True)
@config_option
@click.confirmation_option(
    prompt="If these disks are old copies, later entries will be lost, except for the consent "
    "changes and charges that data nodes return. Continue?"
)
@json_option
def force_recovery_command(names: tuple[str, ...], config_path: Path | None, as_json: bool) -> None:
    """Restart the ledger from the disks of NAMES, a running majority, without the others."""
    with _connect_administrator(config_path, None) as administrator:
        membership = administrator.force_recovery(names)
    _print_membership(membership, as_json)


@click.command("merge")
@click.argument("file", type=FILE)
@click.option(
    "--without-wal",
    "may_lack_wal",
    is_flag=True,
    help="Declare that the operator's directory had no ledger.sqlite-wal, as after a clean stop.",
)
@pass_administrator
def merge_command(
    administrator: "Administrator", file: Path, may_lack_wal: bool, as_json: bool
) -> None:
    """After a vouch, add the consent changes and charges that FILE holds and the ledger lacks.

    FILE is an operator's ledger.sqlite, a backup, or a data node's resident-histories.
    """
    from choiceledger.operator.storage.surviving_disks import read_histories

    histories = read_histories(file, administrator.genesis_hash, may_lack_wal)
    result = administrator.merge_histories(histories)
    text = (
        f"{file} has consent changes or charges of {result.resident_count:,} residents. "
        f"Merged those of {result.merged_count:,}, which the ledger lacked."
    )
    print_result(result, text, as_json)


ADMINISTRATION_COMMANDS = (
    found_command,
    add_command,
    remove_command,
    replace_command,
    force_recovery_command,
    merge_command,
)


def _connect_administrator(config_path: Path | None, operator_name: str | None) -> "Administrator":
    from choiceledger.client.administration import Administrator
    from choiceledger.client.config import load_config

    return Administrator(load_config(config_path), operator_name)


def format_operator(member: "Member") -> str:
    return f"operator {member.name}: peers {member.peer_address}, clients {member.http_address}"


def _print_membership(membership: "MembershipDocument", as_json: bool) -> None:
    from msgspec.structs import asdict

    document = asdict(membership) | {"operators": [asdict(m) for m in membership.operators]}
    lines = [f"epoch {membership.epoch}", *map(format_operator, membership.operators)]
    print_result(document, "\n".join(lines), as_json)

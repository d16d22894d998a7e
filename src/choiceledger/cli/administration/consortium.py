"""`choiceledger consortium`: found a consortium and manage its credentials."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from choiceledger.cli.administration.consortium_governance import GOVERNANCE_COMMANDS
from choiceledger.cli.administration.consortium_jobs import JOB_COMMANDS
from choiceledger.cli.administration.consortium_moves import MOVE_COMMANDS
from choiceledger.cli.administration.operator_admin import format_operator, pass_administrator
from choiceledger.cli.options import (
    combine_options,
    directory_argument,
    json_option,
    print_progress,
    print_result,
    public_addresses_option,
)
from choiceledger.privacy.accounting import DEFAULT_DELTA

if TYPE_CHECKING:
    from choiceledger.client.administration import Administrator
    from choiceledger.consortium import Consortium

_ROLE_NAMES = ("operator", "relay", "node", "researcher", "auditor", "administrator")

_operators_option = click.option(
    "--operator",
    "operators",
    type=(str, str, str),
    multiple=True,
    metavar="NAME PEER_ADDRESS HTTP_ADDRESS",
    help="An operator, with HOST:PORT addresses for other processes and for clients. Repeatable.",
)
_relays_option = click.option(
    "--relay",
    "relay_addresses",
    multiple=True,
    metavar="ADDRESS",
    help="The HOST:PORT at which data nodes reach a relay. Repeatable.",
)
_link_address_option = click.option(
    "--link-address",
    metavar="HOST:PORT",
    help="The address in residents' links: a name that the consortium controls, not an operator.",
)


_address_options = combine_options(
    _operators_option, _relays_option, public_addresses_option, _link_address_option
)


@click.group("consortium", commands=[*JOB_COMMANDS, *GOVERNANCE_COMMANDS, *MOVE_COMMANDS])
def consortium_command() -> None:
    """Found a consortium, and manage its credentials and jobs."""


@consortium_command.command("create")
@directory_argument
@_address_options
@click.option(
    "--delta",
    default=DEFAULT_DELTA,
    show_default=True,
    help="The delta of every resident's privacy allowance. It cannot be changed later.",
)
@json_option
def create_command(
    directory: Path,
    operators: tuple[tuple[str, str, str], ...],
    relay_addresses: tuple[str, ...],
    public_addresses: tuple[str, ...],
    link_address: str | None,
    delta: float,
    as_json: bool,
) -> None:
    """Create a certificate authority, a ledger, and DIRECTORY/operators/NAME for each operator."""
    from choiceledger.consensus.entries import Member
    from choiceledger.consortium import create_consortium

    members = [Member(*operator) for operator in operators]
    consortium = create_consortium(
        directory, members, relay_addresses, delta, public_addresses, link_address
    )
    _print_consortium(consortium, as_json)
    if not as_json:
        print_progress(
            "Start every operator, and then run `choiceledger operator found` as an administrator."
        )


@consortium_command.command("addresses")
@directory_argument
@_address_options
@json_option
def addresses_command(
    directory: Path,
    operators: tuple[tuple[str, str, str], ...],
    relay_addresses: tuple[str, ...],
    public_addresses: tuple[str, ...],
    link_address: str | None,
    as_json: bool,
) -> None:
    """Show or change the addresses that new credentials receive.

    Each of --operator, --relay and --public-address replaces its whole list.
    """
    from choiceledger.consensus.entries import Member
    from choiceledger.consortium import Consortium

    consortium = Consortium.load(directory)
    if operators or relay_addresses or public_addresses or link_address:
        consortium.set_addresses(
            [Member(*operator) for operator in operators] or consortium.profile.operators,
            relay_addresses or consortium.profile.relay_addresses,
            public_addresses or consortium.profile.public_addresses,
            link_address,
        )
    _print_consortium(consortium, as_json)


@consortium_command.command("issue")
@directory_argument
@click.argument("role", type=click.Choice(_ROLE_NAMES, case_sensitive=False))
@click.argument("name")
@click.option(
    "--output",
    "output_directory",
    required=True,
    type=click.Path(path_type=Path, file_okay=False),
    help="The holder's directory. Credentials already in it are renewed.",
)
@click.option("--institution", default="", help="What residents' rules can name as a recipient.")
@click.option(
    "--host",
    "hosts",
    multiple=True,
    help="A host name or IP address under which clients reach an operator. Repeatable.",
)
@click.option("--days", "lifetime_days", default=365, show_default=True, help="Validity period.")
@click.option("--renew", "is_renewal", is_flag=True, help="Issue a known NAME to its holder again.")
@json_option
def issue_command(
    directory: Path,
    role: str,
    name: str,
    output_directory: Path,
    institution: str,
    hosts: tuple[str, ...],
    lifetime_days: int,
    is_renewal: bool,
    as_json: bool,
) -> None:
    """Issue or renew the credentials of NAME with the authority in DIRECTORY."""
    from choiceledger.consortium import Consortium
    from choiceledger.transport.identity import Role, read_identity

    key = Consortium.load(directory).issue_credentials(
        Role(role),
        name,
        output_directory,
        institution=institution,
        hosts=hosts,
        lifetime_days=lifetime_days,
        is_renewal=is_renewal,
    )
    identity = read_identity(key.certificate_der)
    expires_at = key.certificate.not_valid_after_utc
    document = {
        "role": identity.role,
        "name": identity.name,
        "institution": identity.institution,
        "directory": str(output_directory),
        "expires_at": expires_at.isoformat(),
    }
    holder = f"{identity} ({identity.institution})" if identity.institution else str(identity)
    text = f"Issued credentials for {holder} in {output_directory}, until {expires_at:%Y-%m-%d}."
    print_result(document, text, as_json)


@consortium_command.command("revoke")
@click.argument("name")
@pass_administrator
def revoke_command(administrator: "Administrator", name: str, as_json: bool) -> None:
    """Bar every certificate issued to NAME, for ever. Needs an administrator's credentials."""
    result = administrator.revoke_credential(name)
    text = f"Revoked the credential of {name} at entry {result.commit_index}."
    if not result.is_known_name:
        text += " The ledger has no node or job under this name, so check its spelling."
    if result.awaited_resident_count:
        text += (
            f" Jobs wait for its {result.awaited_resident_count:,} residents until its host "
            f"continues under a new name, or you run `choiceledger consortium move {name} TARGET` "
            f"or `choiceledger consortium retire {name}`."
        )
    print_result(result, text, as_json)
    if result.similar_names:
        names = ", ".join(map(repr, result.similar_names))
        raise click.ClickException(f"{name!r} may be misspelt: {names} is still valid")


@consortium_command.command("reinstate")
@click.argument("name")
@pass_administrator
def reinstate_command(administrator: "Administrator", name: str, as_json: bool) -> None:
    """End the quarantine of the node, relay or operator NAME, once its machine is repaired."""
    result = administrator.reinstate_process(name)
    print_result(result, f"Reinstated {name} at entry {result.commit_index}.", as_json)


def _print_consortium(consortium: "Consortium", as_json: bool) -> None:
    from msgspec.structs import asdict

    profile = consortium.profile
    document = {
        "genesis_hash": profile.genesis_hash,
        "operators": [asdict(member) for member in profile.operators],
        "relay_addresses": profile.relay_addresses,
        "public_addresses": profile.public_addresses,
        "link_address": profile.link_address,
    }
    lines = [
        f"genesis hash {profile.genesis_hash}",
        *map(format_operator, profile.operators),
        *(f"relay {address}" for address in profile.relay_addresses),
        *(f"public address {address}" for address in profile.public_addresses),
    ]
    if profile.link_address:
        lines.append(f"link address {profile.link_address}")
    elif profile.public_addresses:
        print_progress(
            f"Warning: residents' links will name {profile.public_addresses[0]} for ever. "
            "Pass --link-address with a name that the consortium controls."
        )
    print_result(document, "\n".join(lines), as_json)

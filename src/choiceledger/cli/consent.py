"""`choiceledger consent`: what a resident can do, from the command line."""

import contextlib
import datetime
import functools
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.options import (
    FILE,
    FiniteRange,
    client_options,
    config_option,
    json_option,
    print_progress,
    print_result,
)

if TYPE_CHECKING:
    from choiceledger.api.residents import Confirmation, ResidentRecord
    from choiceledger.client.resident import ResidentClient

_RECEIPT_SIGNATURE = r'\s*\{\s*"format_version":\s*1,\s*"statement":'
_UNRESTRICTABLE_FIELDS = {
    "institutions": "institutions",
    "columns": "columns",
    "expiry": "expires_at_ms",
}

_authority_option = click.option(
    "--authority",
    "authority_path",
    type=FILE,
    help="The consortium's authority.pem, for use without --config.",
)


@click.group("consent")
def consent_command() -> None:
    """Show, revoke or grant a resident's consent, and verify receipts."""


def _run_as_resident(
    send_request: Callable[..., "Confirmation | ResidentRecord"],
) -> Callable[..., None]:
    """Add the options that identify a resident, pass a ResidentClient, and print the result."""

    @click.argument("resident_id", required=False)
    @click.option(
        "--link",
        envvar="CHOICELEDGER_LINK",
        show_envvar=True,
        help="The resident's private link, instead of RESIDENT_ID.",
    )
    @click.option("--receipt", "receipt_path", type=FILE, help="Write the signed receipt here.")
    @_authority_option
    @client_options
    @functools.wraps(send_request)
    def run_command(
        resident_id: str | None,
        link: str | None,
        receipt_path: Path | None,
        authority_path: Path | None,
        config_path: Path | None,
        operator_name: str | None,
        as_json: bool,
        **options: Any,
    ) -> None:
        from choiceledger.client.errors import ApiError
        from choiceledger.client.reporting.output_files import write_output_files
        from choiceledger.client.resident.text import create_document, format_statement
        from choiceledger.ledger.outcomes import ErrorCode

        if resident_id and resident_id.startswith("https://"):
            # As an identifier, the private key would be echoed and the wrong key revoked.
            resident_id, link = None, resident_id
        client = _create_client(resident_id, link, authority_path, config_path, operator_name)
        subject = f"resident {resident_id!r}" if resident_id else "the link's resident"
        unknown_message = f"{subject} is unknown: the key is not enrolled"
        with contextlib.closing(client.connection):
            try:
                statement = send_request(client, **options)
            except ApiError as error:
                if error.code == ErrorCode.UNKNOWN_RESIDENT:
                    raise ApiError(error.code, unknown_message) from error
                raise
        if statement.resident_id is None:
            raise ApiError(
                ErrorCode.UNKNOWN_RESIDENT,
                f"no consent was withdrawn: {unknown_message}; the revocation at index "
                f"{statement.commit_index} applies if it is enrolled later",
            )
        print_result(create_document(statement), format_statement(statement), as_json)
        if receipt_path and client.receipt:
            # The path is checked only now, so that it never holds up a revocation.
            texts = {receipt_path: client.receipt.encode_json().decode()}
            write_output_files(texts, "a receipt", _RECEIPT_SIGNATURE, 0o600)

    return run_command


def _create_client(
    resident_id: str | None,
    link: str | None,
    authority_path: Path | None,
    config_path: Path | None,
    operator_name: str | None,
) -> "ResidentClient":
    from choiceledger.client.config import load_config
    from choiceledger.client.connection import Connection
    from choiceledger.client.errors import ConfigError
    from choiceledger.client.resident import PrivateLink, ResidentClient
    from choiceledger.simulation.resident_keys import derive_resident_seed

    if bool(resident_id) == bool(link):
        raise ConfigError("give exactly one of RESIDENT_ID and --link (or CHOICELEDGER_LINK)")
    if link and not config_path and not operator_name:
        return ResidentClient.from_link(link, authority_path)
    config = load_config(config_path)
    if link:
        seed = PrivateLink.parse(link).seed
    elif resident_id and config.resident_secret:
        seed = derive_resident_seed(config.resident_secret, resident_id)
    else:
        raise ConfigError(
            f"{config.path} has no resident_secret; pass the private link of resident "
            f"{resident_id!r} with --link instead"
        )
    return ResidentClient(seed, Connection.from_config(config, None, operator_name))


@consent_command.command("show")
@_run_as_resident
@click.option(
    "--latest-jobs",
    "job_count",
    type=click.IntRange(0),
    help="List only the studies among this many of the consortium's latest jobs.",
)
def show_record(client: "ResidentClient", job_count: int | None) -> "ResidentRecord":
    """Print the rule, the allowance spent and left, and the studies."""
    return client.get_record(job_count)


@consent_command.command("receipt")
@_run_as_resident
@click.option("--index", "commit_index", type=int, help="The change's index; default: the latest.")
def fetch_receipt(client: "ResidentClient", commit_index: int | None) -> "Confirmation":
    """Show an earlier grant or revocation, and with --receipt obtain its receipt again."""
    if commit_index is None:
        if not (changes := client.get_record(job_count=0).changes):
            raise click.ClickException("the resident has made no change since enrolment")
        commit_index = changes[0].commit_index
    return client.get_confirmation(commit_index)


@consent_command.command("revoke")
@_run_as_resident
def revoke_consent(client: "ResidentClient") -> "Confirmation":
    """Exclude the resident from every later query."""
    return client.revoke_consent()


@consent_command.command("grant")
@_run_as_resident
@click.option("--purpose", "purposes", multiple=True, help="A permitted purpose; repeatable.")
@click.option("--institution", "institutions", multiple=True, help="Permit only these.")
@click.option("--column", "columns", multiple=True, help="Permit only these diary columns.")
@click.option(
    "--epsilon",
    "--epsilon-allowance",
    "epsilon_allowance",
    type=float,
    help="The lifetime allowance. What is spent stays spent.",
)
@click.option(
    "--yearly-epsilon",
    type=FiniteRange(0, 1e9),
    help="Every year, add enough allowance for one study of this epsilon. 0 ends that.",
)
@click.option("--expires", type=click.DateTime(), help="When consent ends, in UTC.")
@click.option(
    "--unrestrict",
    type=click.Choice(list(_UNRESTRICTABLE_FIELDS)),
    multiple=True,
    help="Remove a restriction; repeatable.",
)
def grant_consent(
    client: "ResidentClient",
    epsilon_allowance: float | None,
    yearly_epsilon: float | None,
    expires: datetime.datetime | None,
    unrestrict: tuple[str, ...],
    **name_lists: tuple[str, ...],
) -> "Confirmation":
    """Consent again, or change the rule. Fields that are not given stay as they are."""
    from choiceledger.client.errors import ConfigError
    from choiceledger.client.resident.rules import check_names

    changes: dict[str, object] = {field: names for field, names in name_lists.items() if names}
    if changes:
        for warning in check_names(client, name_lists):
            print_progress(f"Warning: {warning}")
    if epsilon_allowance is not None:
        if not 0 <= epsilon_allowance < float("inf"):
            raise ConfigError(f"--epsilon {epsilon_allowance} is not a finite number of at least 0")
        changes["epsilon_allowance"] = epsilon_allowance
    if yearly_epsilon is not None:
        changes["yearly_epsilon"] = yearly_epsilon
    if expires is not None:
        changes["expires_at_ms"] = int(expires.replace(tzinfo=datetime.UTC).timestamp() * 1000)
    for name in set(unrestrict):
        if _UNRESTRICTABLE_FIELDS[name] in changes:
            raise ConfigError(f"--unrestrict {name} contradicts the {name} given")
        changes[_UNRESTRICTABLE_FIELDS[name]] = None
    return client.change_rule(**changes)


@consent_command.command("verify")
@click.argument("receipt_path", metavar="RECEIPT", type=FILE)
@click.option(
    "--export",
    "export_path",
    type=FILE,
    help="Compare the receipt with this export of the ledger, which knows the revoked operators.",
)
@_authority_option
@config_option
@json_option
def verify_receipt_file(
    receipt_path: Path,
    export_path: Path | None,
    authority_path: Path | None,
    config_path: Path | None,
    as_json: bool,
) -> None:
    """Check, offline, that an operator of the consortium signed a receipt."""
    from choiceledger.api.receipts import verify_receipt
    from choiceledger.client.config import load_config
    from choiceledger.client.errors import ConfigError
    from choiceledger.client.resident.text import create_document, format_statement
    from choiceledger.transport import credentials

    if authority_path is None:
        if config_path is None:
            raise ConfigError("pass the consortium's certificate with --authority, or --config")
        directory = load_config(config_path).get_directory(None)
        authority_path = (
            directory / credentials.CREDENTIALS_DIRECTORY_NAME / credentials.AUTHORITY_FILE_NAME
        )
    authority_der = credentials.read_authority(authority_path)
    signer, statement = verify_receipt(receipt_path.read_bytes(), authority_der)
    if export_path:
        from choiceledger.client.resident.receipt_audit import audit_receipt

        with export_path.open("rb") as export:
            audit_receipt(signer.name, statement, export, authority_der)
    print_result(
        {"signed_by": signer.name, **create_document(statement)},
        f"The receipt is authentic, signed by {signer}.\n{format_statement(statement)}",
        as_json,
    )

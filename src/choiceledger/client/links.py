"""A host's request to replace a resident's private link."""

import secrets
from pathlib import Path

from nacl.signing import SigningKey

from choiceledger.api.residents import LINKS_PATH, LinkRequest
from choiceledger.api.times import read_wall_clock_ms
from choiceledger.client.connection import Connection
from choiceledger.client.errors import ApiError, UnavailableError
from choiceledger.ledger.entries import LinkReplaced, encode_entry
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.residents.links import LinkReplacement
from choiceledger.transport.addresses import format_private_link, parse_address
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

_SEED_BYTES = 32
_RETRY_SECONDS = 30


def replace_link(
    directory: Path, resident_id: str, link_address: str | None = None
) -> tuple[str, LinkReplacement]:
    """End the link of a resident of the node in directory, and return the new one.

    The resident's rule, any revocation and the spending stay. Nothing keeps a copy of the link.
    """
    credentials, seed = Credentials.load(directory, Role.NODE), secrets.token_bytes(_SEED_BYTES)
    parse_address(link_address := link_address or credentials.link_address)
    public_key = bytes(SigningKey(seed).verify_key)
    message = encode_entry(LinkReplaced(resident_id, public_key, read_wall_clock_ms()))
    request = LinkRequest(message, credentials.sign(message))
    try:
        with Connection(credentials.profile, credentials.create_client_context()) as connection:
            replacement = connection.request_document(
                "POST", LINKS_PATH, LinkReplacement, request, retry_seconds=_RETRY_SECONDS
            )
    except ApiError as error:
        if error.code != ErrorCode.UNCONFIRMED:
            raise
        advice = "unconfirmed: the old link may have ended; repeat this command to get a new one"
        raise UnavailableError(error.code, advice) from error
    return format_private_link(link_address, seed), replacement

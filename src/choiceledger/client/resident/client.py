"""A resident's requests, signed with the resident's own key."""

import base64
import re
import ssl
import time
from pathlib import Path
from typing import Any, NamedTuple, Self, TypeVar
from urllib.parse import urlencode

import httpx
import msgspec
from nacl.signing import SigningKey

from choiceledger.api.protocol import HttpErrorCode
from choiceledger.api.receipts import Receipt
from choiceledger.api.request_ids import create_request_id
from choiceledger.api.residents import (
    Choices,
    Confirmation,
    Directory,
    JobRange,
    RecordRequest,
    ResidentRecord,
    SignedRequest,
)
from choiceledger.api.times import format_time, read_wall_clock_ms
from choiceledger.client.connection import Connection, create_anonymous_context
from choiceledger.client.errors import ApiError, ConfigError, UnavailableError
from choiceledger.consensus.entries import Member
from choiceledger.ledger.entries import Grant, Revocation, Rule
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.residents.increases import YEAR_MS
from choiceledger.transport.credentials import ConsortiumProfile

# This leaves 1 s of the promised 10 s for a command to start.
_TOTAL_TIMEOUT_SECONDS = 9.0
_REQUEST_TIMEOUT_SECONDS = 7.0
# To connect to the link's operator, in any number of attempts, and then to read its directory.
_DIRECTORY_CONNECT_SECONDS, _DIRECTORY_READ_SECONDS = 4.0, 1.0
_RECONNECT_DELAY_SECONDS = 0.25
# Mail programs percent-encode the "#" of a link, and include the punctuation around it.
_LINK_PATTERN = re.compile(
    r"https://(?P<address>[^/#\s]+)/resident/?(?:#|%23)(?P<seed>[\w-]{43})(?![\w-])", re.ASCII
)

_Statement = TypeVar("_Statement", Confirmation, ResidentRecord)


class PrivateLink(NamedTuple):
    address: str
    seed: bytes

    @classmethod
    def parse(cls, text: str) -> Self:
        match = _LINK_PATTERN.search(text)
        if match is None:
            # The text is a secret, so the message does not repeat it.
            raise ConfigError(
                "the private link is not https://HOST:PORT/resident#KEY with a 43-character KEY"
            )
        return cls(match["address"], base64.urlsafe_b64decode(match["seed"] + "="))


class ResidentClient:
    """Any number of residents may share one connection, which needs no client certificate.

    A request keeps its request_id on every operator that it tries, so it takes effect once. If
    none confirms it, UnavailableError has the code "refused" or "unconfirmed".

    Attributes:
        receipt: the operator's signed form of the latest result.
    """

    def __init__(self, seed: bytes, connection: Connection) -> None:
        self._key = SigningKey(seed)
        self.public_key = bytes(self._key.verify_key)
        self.connection = connection
        self.receipt: Receipt | None = None
        self._next_timeout_seconds = _REQUEST_TIMEOUT_SECONDS

    @classmethod
    def from_link(cls, link: str, authority_path: Path | None = None) -> Self:
        """Learn the other operators from the link's, trusting authority_path or else the system.

        With a client configuration, pass `PrivateLink.parse(link).seed` to the constructor
        instead: that works while the link's operator is down.
        """
        address, seed = PrivateLink.parse(link)
        ssl_context = (
            create_anonymous_context(authority_path)
            if authority_path
            else ssl.create_default_context()
        )
        deadline = time.monotonic() + _TOTAL_TIMEOUT_SECONDS
        client = cls(seed, Connection(_fetch_profile(address, ssl_context), ssl_context))
        remaining_seconds = max(_DIRECTORY_READ_SECONDS, deadline - time.monotonic())
        client._next_timeout_seconds = min(_REQUEST_TIMEOUT_SECONDS, remaining_seconds)
        return client

    def get_record(
        self, job_count: int | None = None, earlier_job_count: int | None = None
    ) -> ResidentRecord:
        """Return the resident's record, reflecting everything committed before the call.

        With job_count, its studies cover only that many of the consortium's latest jobs. Pass its
        earlier_job_count to continue with the jobs before those.
        """
        query = urlencode(msgspec.to_builtins(JobRange(job_count, earlier_job_count)))
        return self._accept_receipt(self._send_read(f"record?{query}"), ResidentRecord)

    def get_choices(self) -> Choices:
        """Return the purposes, institutions, columns and privacy levels on offer."""
        return msgspec.json.decode(self._send_read("choices"), type=Choices)

    def get_confirmation(self, commit_index: int) -> Confirmation:
        """Return an earlier change, such as one of the record's `changes`, with a new receipt."""
        content = self._send_read(f"receipt?commit_index={commit_index}")
        return self._accept_receipt(content, Confirmation)

    def revoke_consent(self, request_id: str | None = None) -> Confirmation:
        """Exclude the resident from every query opened after the returned commit_index."""
        request = Revocation(request_id or create_request_id(read_wall_clock_ms()))
        return self._accept_receipt(self._send_request("revoke", request), Confirmation)

    def grant_consent(self, rule: Rule, replaces_version: int) -> Confirmation:
        """Replace the rule and end a revocation, unless replaces_version is no longer current."""
        ledger_id = self.connection.genesis_hash.hex()
        request = Grant(create_request_id(read_wall_clock_ms()), ledger_id, replaces_version, rule)
        return self._accept_receipt(self._send_request("grant", request), Confirmation)

    def change_rule(self, **changes: Any) -> Confirmation:
        """Grant the current rule with the given fields of Rule replaced.

        A new yearly_epsilon is first added in a year, and 0 ends the increase.
        """
        record = self.get_record(job_count=0)
        if changes.get("yearly_epsilon"):
            due_ms = record.rule.next_increase_at_ms or record.time_ms + YEAR_MS
            changes.setdefault("next_increase_at_ms", due_ms)
        elif "yearly_epsilon" in changes:
            changes |= {"yearly_epsilon": msgspec.UNSET, "next_increase_at_ms": msgspec.UNSET}
        rule = msgspec.structs.replace(record.rule, **changes)
        if rule.expires_at_ms is not None and rule.expires_at_ms <= record.time_ms:
            raise ConfigError(
                f"nothing was changed: the expiry, {format_time(rule.expires_at_ms)}, has passed; "
                "give a later one, or remove it with --unrestrict expiry"
            )
        return self.grant_consent(rule, record.version)

    def _send_read(self, route_name: str) -> bytes:
        try:
            return self._send_request(route_name, RecordRequest(read_wall_clock_ms()))
        except UnavailableError as error:
            if error.code == ErrorCode.REFUSED:
                raise
            # A read has no effect that could be unconfirmed.
            message = "refused: no operator with a majority answered in time"
            raise UnavailableError(ErrorCode.REFUSED, message) from error

    def _send_request(self, route_name: str, request: Revocation | Grant | RecordRequest) -> bytes:
        message = msgspec.json.encode(request)
        timeout_seconds = self._next_timeout_seconds
        self._next_timeout_seconds = _REQUEST_TIMEOUT_SECONDS
        return self.connection.request_bytes(
            "POST",
            f"/v1/resident/{route_name}",
            SignedRequest(self.public_key, message, self._key.sign(message).signature),
            timeout_seconds=timeout_seconds,
        )

    def _accept_receipt(self, content: bytes, statement_type: type[_Statement]) -> _Statement:
        try:
            self.receipt = receipt = msgspec.json.decode(content, type=Receipt)
            return msgspec.json.decode(receipt.statement, type=statement_type)
        except msgspec.DecodeError as error:
            cause = f"the receipt is from an incompatible release: {error}"
            raise ApiError(HttpErrorCode.INTERNAL, cause) from error


def _fetch_directory(address: str, ssl_context: ssl.SSLContext) -> Directory:
    """Repeat the request until the deadline, because a busy operator drops or refuses some."""
    deadline = time.monotonic() + _DIRECTORY_CONNECT_SECONDS
    while True:
        connect_seconds = max(_RECONNECT_DELAY_SECONDS, deadline - time.monotonic())
        try:
            response = httpx.get(
                f"https://{address}/v1/resident/directory",
                verify=ssl_context,
                trust_env=False,
                timeout=httpx.Timeout(_DIRECTORY_READ_SECONDS, connect=connect_seconds),
            )
            return msgspec.json.decode(response.raise_for_status().content, type=Directory)
        except httpx.HTTPError:
            if time.monotonic() + 2 * _RECONNECT_DELAY_SECONDS >= deadline:
                raise
        time.sleep(_RECONNECT_DELAY_SECONDS)


def _fetch_profile(address: str, ssl_context: ssl.SSLContext) -> ConsortiumProfile:
    try:
        directory = _fetch_directory(address, ssl_context)
    except (httpx.HTTPError, httpx.InvalidURL, msgspec.DecodeError) as error:
        cause = str(error).partition("\n")[0]
        raise UnavailableError(
            ErrorCode.REFUSED, f"refused: the link's operator at {address} is unusable: {cause}"
        ) from error
    addresses = dict.fromkeys([address, *directory.addresses])
    members = tuple(Member(address, "", address) for address in addresses)
    return ConsortiumProfile(1, directory.ledger_id, members, ())

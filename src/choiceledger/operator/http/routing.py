"""What a route module declares, and what its handlers receive.

Each `*_routes` module of this package defines `ROUTES: tuple[Route, ...]`.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Literal, TypeVar

import msgspec
from aiohttp import web

from choiceledger.api.protocol import HttpErrorCode
from choiceledger.consensus.entries import Member
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.service import HttpService
from choiceledger.transport.identity import Identity, Role

_Document = TypeVar("_Document")

# The roles of a route that needs no client certificate.
PUBLIC: frozenset[Role] = frozenset()
# Where browsers reach the operators, if that is not at the members' HTTP addresses.
PUBLIC_ADDRESSES = web.AppKey("public_addresses", tuple[str, ...])


@dataclass(frozen=True, slots=True)
class Call:
    """One admitted and authorized request. identity is None on a public route."""

    service: HttpService
    request: web.Request
    identity: Identity | None
    body: bytes

    @property
    def caller(self) -> Identity:
        assert self.identity is not None, "a public route has no caller"
        return self.identity

    def get_members(self) -> tuple[Member, ...]:
        """Return the operators; one with an empty log knows only those in its credentials."""
        return self.service.state.membership.members or self.service.credentials.operators

    def decode_body(self, document_type: type[_Document]) -> _Document:
        try:
            return msgspec.json.decode(self.body, type=document_type)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise HttpError(HttpErrorCode.BAD_REQUEST, f"invalid request: {error}") from error

    def decode_query(self, document_type: type[_Document]) -> _Document:
        """Convert the query string to a Struct."""
        try:
            return msgspec.convert(dict(self.request.query), document_type, strict=False)
        except msgspec.ValidationError as error:
            raise HttpError(HttpErrorCode.BAD_REQUEST, f"invalid query: {error}") from error


@dataclass(frozen=True)
class Route:
    """One endpoint.

    Attributes:
        handler: returns a response, encoded JSON as bytes, or a document to encode as JSON.
        roles: the roles whose certificates are accepted, or PUBLIC.
        request_class: whose limits apply, or a function that decides this for each request.
        has_read_barrier: whether the server confirms a majority and the client's checkpoint
            first. If so, `service.state` is linearizable until the handler's first await.
        accepts_monitoring_token: whether a bearer token may replace the client certificate.
    """

    method: Literal["GET", "POST", "DELETE"]
    path: str
    handler: Callable[[Call], Awaitable[object]]
    roles: frozenset[Role]
    request_class: RequestClass | Callable[[Call], RequestClass] = RequestClass.READ
    has_read_barrier: bool = True
    max_body_bytes: int = 16 * 1024
    accepts_monitoring_token: bool = False

"""The steps that every request passes through, around its route's handler."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec
from aiohttp import web

from choiceledger.api import protocol
from choiceledger.api.monitoring_tokens import verify_token
from choiceledger.api.protocol import HttpErrorCode
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.jobs.archive import ArchiveError
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.operator.http.connections import get_connection
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import Limiter, RequestClass
from choiceledger.operator.http.limits.large_responses import (
    CHUNK_BYTES,
    LargeResponse,
    UnsentBodies,
)
from choiceledger.operator.http.limits.read_scheduler import ReadScheduler
from choiceledger.operator.http.routing import Call, Route
from choiceledger.operator.http.service import HttpService
from choiceledger.transport.identity import (
    CredentialError,
    Identity,
    read_expiry_time,
    verify_certificate,
)

_BODY_TIMEOUT_SECONDS = 10


class Endpoint:
    def __init__(
        self,
        service: HttpService,
        route: Route,
        limiters: Mapping[RequestClass, Limiter],
        scheduler: ReadScheduler,
        unsent_bodies: UnsentBodies,
    ) -> None:
        self._service = service
        self._route = route
        self._limiters = limiters
        self._scheduler = scheduler
        self._unsent_bodies = unsent_bodies
        self._ledger_id = service.credentials.genesis_hash.hex()

    async def handle_request(self, request: web.Request) -> web.StreamResponse:
        service, route = self._service, self._route
        identity = self._authorize_caller(request) if route.roles else None
        if identity is not None:  # A credential that is known to be revoked takes no slot.
            service.state.require_valid_credential(identity.name)
        checkpoint = self._read_checkpoint(request)
        # The body comes before admission, so that a slow sender holds no slot.
        body = await self._read_body(request) if request.can_read_body else b""
        call = Call(service, request, identity, body)
        request_class = route.request_class
        if callable(request_class):
            request_class = request_class(call)
        caller = identity.name if identity else get_connection(request).source
        async with self._limiters[request_class].admit_request(caller):
            if route.has_read_barrier:
                await service.confirm_read()
                connection = request.get_extra_info("ssl_object")
                await self._scheduler.wait_for_turn(request_class, connection)
                if checkpoint is not None:
                    service.require_checkpoint(checkpoint)
            elif identity is not None:
                await service.synchronize_state()  # The credential may have just been revoked.
                require(
                    identity.name not in service.view.revoked_names,
                    ErrorCode.FORBIDDEN,
                    f"the credential of {identity.name!r} is revoked",
                )
            if identity is not None:
                service.state.require_valid_credential(identity.name)
            try:
                result = await route.handler(call)
            except ArchiveError as error:
                await service.report_damage(error)
                raise
        if isinstance(result, web.StreamResponse):
            response = result
        else:
            encoded = result if isinstance(result, bytes) else msgspec.json.encode(result)
            response = web.Response(body=encoded, content_type="application/json")
        if not response.prepared:
            self._add_headers(request, response, checkpoint)
        if (
            isinstance(response, web.Response)
            and isinstance(response.body, bytes)
            and len(response.body) > CHUNK_BYTES
            and request.transport
        ):
            return LargeResponse(response, caller, request.transport, self._unsent_bodies)
        return response

    def _authorize_caller(self, request: web.Request) -> Identity:
        roles = self._route.roles
        identity = None
        if certificate_der := self._authenticate_caller(request):
            identity = verify_certificate(certificate_der, self._service.credentials.authority_der)
            # TLS checks the validity period only during the handshake.
            if self._service.get_time_ms() >= 1000 * read_expiry_time(certificate_der):
                message = f"the certificate of {identity} has expired"
                raise HttpError(HttpErrorCode.UNAUTHENTICATED, message)
            if identity.role in roles:
                return identity
        message = f"this route needs a client certificate with role {' or '.join(sorted(roles))}"
        if identity is None:
            raise HttpError(HttpErrorCode.UNAUTHENTICATED, message)
        raise RejectedError(ErrorCode.FORBIDDEN, f"{message}, not {identity.role}")

    def _authenticate_caller(self, request: web.Request) -> bytes | None:
        """Return the certificate whose key the caller has proved, by a token or in TLS."""
        authorization = request.headers.get("Authorization")
        if authorization is None or not self._route.accepts_monitoring_token:
            ssl_object = request.get_extra_info("ssl_object")
            return ssl_object.getpeercert(binary_form=True) if ssl_object else None
        service, token = self._service, authorization.rpartition(" ")[2]
        try:
            return verify_token(token, service.credentials.authority_der, service.get_time_ms())
        except CredentialError as error:
            raise HttpError(HttpErrorCode.UNAUTHENTICATED, str(error)) from error

    def _read_checkpoint(self, request: web.Request) -> Checkpoint | None:
        require(
            request.headers.get(protocol.LEDGER_HEADER, self._ledger_id) == self._ledger_id,
            ErrorCode.DIVERGED,
            f"operator {self._service.name!r} serves a ledger with another genesis hash",
        )
        text = request.headers.get(protocol.CHECKPOINT_HEADER)
        try:
            return None if text is None else protocol.parse_checkpoint(text)
        except ValueError as error:
            raise HttpError(HttpErrorCode.BAD_REQUEST, str(error)) from error

    async def _read_body(self, request: web.Request) -> bytes:
        max_bytes = self._route.max_body_bytes
        try:
            async with asyncio.timeout(_BODY_TIMEOUT_SECONDS):
                return await request.clone(client_max_size=max_bytes).read()
        except web.HTTPRequestEntityTooLarge:
            message = f"the request body exceeds {max_bytes} bytes"
            raise HttpError(HttpErrorCode.TOO_LARGE, message) from None
        except (OSError, web.RequestPayloadError):
            raise HttpError(HttpErrorCode.BAD_REQUEST, "the request body is incomplete") from None

    def _add_headers(
        self, request: web.Request, response: web.StreamResponse, checkpoint: Checkpoint | None
    ) -> None:
        service, headers = self._service, response.headers
        headers.setdefault("Cache-Control", "no-store")
        headers["X-Content-Type-Options"] = "nosniff"
        if protocol.LEDGER_HEADER not in request.headers or not service.state.applied_index:
            return
        # Without a read barrier this operator may be behind the client; it then reports nothing.
        with contextlib.suppress(RejectedError):
            if checkpoint is not None and not self._route.has_read_barrier:
                service.require_checkpoint(checkpoint)
            headers[protocol.CHECKPOINT_HEADER] = protocol.format_checkpoint(
                service.get_checkpoint()
            )
            membership = service.state.membership
            if request.headers.get(protocol.EPOCH_HEADER) != str(membership.epoch):
                addresses = {member.name: member.http_address for member in membership.members}
                directory = protocol.OperatorDirectory(membership.epoch, addresses)
                headers[protocol.OPERATORS_HEADER] = msgspec.json.encode(directory).decode()

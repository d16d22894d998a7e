"""What happens to a connection's bytes before a route sees them: scheduling and parse errors."""

import asyncio
import logging
from http import HTTPStatus
from typing import Any, cast

from aiohttp import EMPTY_PAYLOAD, StreamReader, web
from aiohttp.http import RawRequestMessage
from aiohttp.typedefs import Handler
from yarl import URL

from choiceledger.api.protocol import HttpErrorCode
from choiceledger.operator.http.errors import INTERNAL_MESSAGE, HttpError, create_error_response
from choiceledger.operator.http.limits.large_responses import CHUNK_BYTES
from choiceledger.operator.http.limits.source_scheduler import SourceScheduler
from choiceledger.transport.listener import get_source

_logger = logging.getLogger(__name__)

# A browser sends the cookies of the page's parent domain, which the operator does not control.
MAX_HEADER_BYTES = 32 * 1024
# For all headers together. aiohttp alone would hold 4 MiB of an unfinished request.
_MAX_HEAD_BYTES = 2 * MAX_HEADER_BYTES
_KEEPALIVE_TIMEOUT_SECONDS = 75
_INVALID_TARGET_URL = URL("/invalid-request-target")


def get_transport_source(transport: asyncio.BaseTransport) -> str:
    host, *_ = transport.get_extra_info("peername") or ("",)
    return get_source(host)


def get_connection(request: web.BaseRequest) -> "HttpConnection":
    return cast(HttpConnection, request.protocol)


class HttpConnection(web.RequestHandler):
    """Parses its bytes in its source's turn, and logs nothing that identifies the client."""

    source = ""

    def __init__(self, server: web.Server, scheduler: SourceScheduler) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            keepalive_timeout=_KEEPALIVE_TIMEOUT_SECONDS,
            max_field_size=MAX_HEADER_BYTES,
        )
        self.scheduler = scheduler
        self._unparsed_chunks: list[bytes] = []
        self._is_waiting_for_turn = False
        self._latest_body: StreamReader = EMPTY_PAYLOAD
        self._unfinished_head_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.source = get_transport_source(transport)
        cast(asyncio.Transport, transport).set_write_buffer_limits(CHUNK_BYTES)
        super().connection_made(transport)

    def data_received(self, data: bytes) -> None:
        if not data:  # aiohttp continues with the bytes that its parser already holds.
            self._feed_parser(data)
            return
        self._unparsed_chunks.append(data)
        if len(self._unparsed_chunks) == 1:
            self.scheduler.schedule_callback(self.source, self._parse_chunks)
        if self._unparsed_chunks and self.transport:
            self._is_waiting_for_turn = True
            self.transport.pause_reading()

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """aiohttp would log the client's address and an excerpt of the request."""
        if status == HTTPStatus.BAD_REQUEST:
            response = create_error_response(
                HttpErrorCode.BAD_REQUEST,
                f"the request is not valid HTTP, or a header exceeds {MAX_HEADER_BYTES} bytes",
            )
        else:
            _logger.error("an HTTP request failed", exc_info=exc)
            response = create_error_response(HttpErrorCode.INTERNAL, INTERNAL_MESSAGE)
        if request.writer.output_size:
            raise ConnectionError("a part of another response has been sent")
        response.force_close()
        return response

    def _parse_chunks(self) -> None:
        data = b"".join(self._unparsed_chunks)
        self._unparsed_chunks.clear()
        if (transport := self.transport) is None or transport.is_closing():
            return
        try:
            if self._is_waiting_for_turn:
                self._is_waiting_for_turn = False
                transport.resume_reading()
            self._feed_parser(data)
        except Exception as error:
            _logger.warning("Closed a connection whose parser raised %s", type(error).__name__)
            transport.abort()

    def _feed_parser(self, data: bytes) -> None:
        """Abort the connection if it exceeds _MAX_HEAD_BYTES within one request's head."""
        is_head, message_count = self._latest_body.is_eof(), len(self._messages)
        super().data_received(data)
        if len(self._messages) > message_count:
            self._latest_body, self._unfinished_head_bytes = self._messages[-1][1], 0
        elif is_head:
            self._unfinished_head_bytes += len(data)
            if self._unfinished_head_bytes > _MAX_HEAD_BYTES and self.transport:
                self.transport.abort()


def guard_request_factory(server: web.Server) -> None:
    """aiohttp parses a target's host outside its error handling, and then never answers."""
    create_request = server.request_factory

    def create_guarded_request(message: RawRequestMessage, *arguments: Any) -> web.BaseRequest:
        try:
            return create_request(message, *arguments)
        except ValueError:
            return create_request(message._replace(url=_INVALID_TARGET_URL), *arguments)

    server.request_factory = create_guarded_request


@web.middleware
async def schedule_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Every request waits for its source's turn, also one that no rate limit will cover."""
    connection = get_connection(request)
    await connection.scheduler.wait_for_turn(connection.source)
    if request.rel_url is _INVALID_TARGET_URL:
        raise HttpError(HttpErrorCode.BAD_REQUEST, "the request target is not a valid URL")
    return await handler(request)

"""Mutually authenticated TLS links that carry length-prefixed frames.

A link delivers frames in order, each at most once, and may close at any time, losing whatever was
in flight. Its handler sees `handle_connect`, any number of `handle_frame` calls, and exactly one
`handle_disconnect`, which is never called from inside `send` or `close`.

TCP timeouts detect a dead or partitioned machine. The kernel of a paused process still answers,
so the protocols above detect that with heartbeats and close the link.
"""

import asyncio
import itertools
import logging
import random
import socket
import struct
import time
from collections.abc import Callable, Collection, Sequence
from typing import NoReturn, Protocol, cast

from choiceledger.transport.addresses import AddressError
from choiceledger.transport.addresses import parse_address as parse_address
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.decoding import DECODE_ERRORS
from choiceledger.transport.handshake_scheduler import HANDSHAKE_TIMEOUT_SECONDS
from choiceledger.transport.identity import (
    CredentialError,
    Identity,
    Role,
    read_expiry_time,
    read_identity,
)
from choiceledger.transport.listener import SHUTDOWN_TIMEOUT_SECONDS, TlsListener, listen_for_tls

MAX_FRAME_BYTES = 16 * 2**20
# The log of an earlier release may hold a larger entry, which operators must copy.
MAX_OPERATOR_FRAME_BYTES = 2**30
MAX_WRITE_BUFFER_BYTES = 2 * MAX_FRAME_BYTES
CONNECT_TIMEOUT_SECONDS = 2.0
FAILOVER_HANDSHAKE_TIMEOUT_SECONDS = 0.75
MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 1.0

_HEADER = struct.Struct("!I")
_RECEIVE_BUFFER_BYTES = 64 * 2**10
# Timers are monotonic, so a step of the wall clock is noticed only at the next check.
_MAX_EXPIRY_CHECK_INTERVAL_SECONDS = 60.0

# Unacknowledged data or keepalive probes close a link after 5 s. Systems other than Linux lack
# some of these options.
_TCP_OPTIONS = {
    "TCP_NODELAY": 1,
    "TCP_KEEPIDLE": 2,
    "TCP_KEEPINTVL": 1,
    "TCP_KEEPCNT": 3,
    "TCP_USER_TIMEOUT": 5000,
}

logger = logging.getLogger(__name__)


class Link(Protocol):
    @property
    def peer(self) -> Identity: ...

    @property
    def address(self) -> str:
        """The peer's end of the connection."""

    def send(self, frame: bytes) -> None:
        """Queue a frame. Never blocks or raises; a closed link discards it."""

    def close(self) -> None:
        """Stop delivering frames, and try briefly to send those already queued."""

    def watch_progress(self, callback: Callable[[], None]) -> None:
        """Call callback when part of a frame arrives. A long frame delays the peer's heartbeats."""


class LinkHandler(Protocol):
    """An exception from a handler closes the link.

    One of DECODE_ERRORS is the peer's fault and is only logged. Any other exception is passed
    to the event loop's exception handler.
    """

    def handle_connect(self, link: Link) -> None: ...

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        """The memory of frame is reused after this call returns."""

    def handle_disconnect(self, link: Link) -> None: ...


class _TlsLink(asyncio.BufferedProtocol):
    peer: Identity
    address: str
    _transport: asyncio.Transport
    _expiry_timer: asyncio.TimerHandle

    def __init__(
        self,
        handler: LinkHandler,
        is_peer_allowed: Callable[[Identity], bool],
        receive_buffer: memoryview,
        own_role: Role,
    ) -> None:
        self._handler = handler
        self._own_role = own_role
        self._max_frame_bytes, self._max_buffer_bytes = MAX_FRAME_BYTES, MAX_WRITE_BUFFER_BYTES
        self._is_peer_allowed = is_peer_allowed
        # All links of a server share the receive buffer; only an incomplete frame is copied.
        self._receive_buffer = receive_buffer
        self._incomplete_frame = bytearray()
        self._report_progress: Callable[[], None] = lambda: None
        self._loop = asyncio.get_running_loop()
        self._is_open = False
        self.closed = asyncio.Event()
        self.close_reason = "closed locally"

    def send(self, frame: bytes) -> None:
        if not self._is_open or self._transport.is_closing():
            return
        if len(frame) > MAX_FRAME_BYTES:
            self._max_buffer_bytes = max(self._max_buffer_bytes, 2 * len(frame))
        if len(frame) > self._max_frame_bytes:
            self._abort(f"an outgoing frame of {len(frame)} bytes exceeds {self._max_frame_bytes}")
        elif self._transport.get_write_buffer_size() + len(frame) > self._max_buffer_bytes:
            self._abort(f"the write buffer exceeds {self._max_buffer_bytes} bytes")
        else:
            self._transport.write(_HEADER.pack(len(frame)) + frame)

    def close(self) -> None:
        if self._is_open:
            self._is_open = False
            self._transport.close()
            # The TLS shutdown waits for the peer, which may be unresponsive.
            self._loop.call_soon(self._report_disconnect)

    def watch_progress(self, callback: Callable[[], None]) -> None:
        self._report_progress = callback

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        certificate_der = transport.get_extra_info("ssl_object").getpeercert(True)
        try:
            self.peer = read_identity(certificate_der)
            if not self._is_peer_allowed(self.peer):
                raise CredentialError(f"{self.peer} is not an expected peer")
        except CredentialError as error:
            logger.warning("Rejected a link: %s", error)
            self.close_reason = str(error)
            self._transport.abort()
            self.closed.set()
            return
        if self._own_role is Role.OPERATOR and self.peer.role is Role.OPERATOR:
            self._max_frame_bytes = MAX_OPERATOR_FRAME_BYTES
        # A connection that was reset during the handshake has no peer name.
        host, port, *_ = transport.get_extra_info("peername") or ("", 0)
        self.address, self._is_open = f"[{host}]:{port}" if ":" in host else f"{host}:{port}", True
        self._schedule_expiry_check(read_expiry_time(certificate_der))
        try:
            self._handler.handle_connect(self)
        except Exception as error:
            self._report_handler_error(error)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._is_open:
            self._is_open = False
            self.close_reason = str(exc or "closed by the peer")
            self._loop.call_soon(self._report_disconnect)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._receive_buffer

    def buffer_updated(self, nbytes: int) -> None:
        data = self._receive_buffer[:nbytes]
        if self._incomplete_frame:
            self._incomplete_frame += data
            data = memoryview(self._incomplete_frame)
        try:
            offset = self._deliver_frames(data)
        except DECODE_ERRORS as error:
            self._abort(f"undecodable frame: {error}")
        except Exception as error:
            self._report_handler_error(error)
        else:
            if offset or not self._incomplete_frame:
                self._incomplete_frame = bytearray(data[offset:])
            if self._incomplete_frame:
                self._report_progress()

    def _deliver_frames(self, data: memoryview) -> int:
        """Deliver the complete frames in data, and return the number of bytes consumed."""
        offset = 0
        while self._is_open and (start := offset + _HEADER.size) <= len(data):
            (length,) = _HEADER.unpack_from(data, offset)
            if length > self._max_frame_bytes:
                self._abort(f"an incoming frame of {length} bytes exceeds {self._max_frame_bytes}")
            elif start + length > len(data):
                break
            else:
                offset = start + length
                self._handler.handle_frame(self, data[start:offset])
        return offset if self._is_open else len(data)

    def _schedule_expiry_check(self, expiry_time: float) -> None:
        delay_seconds = min(expiry_time - time.time(), _MAX_EXPIRY_CHECK_INTERVAL_SECONDS)
        self._expiry_timer = self._loop.call_later(delay_seconds, self._check_expiry, expiry_time)

    def _check_expiry(self, expiry_time: float) -> None:
        """TLS checks the validity period only during the handshake."""
        if time.time() >= expiry_time:
            self._abort("the peer's certificate has expired")
        else:
            self._schedule_expiry_check(expiry_time)

    def _abort(self, reason: str) -> None:
        logger.warning("Closing the link to %s: %s", self.peer, reason)
        self._incomplete_frame = bytearray()
        if self._is_open:
            self._is_open = False
            self.close_reason = reason
            self._transport.abort()
            self._loop.call_soon(self._report_disconnect)

    def _report_handler_error(self, error: Exception) -> None:
        self._abort(f"the handler raised {type(error).__name__}")
        self._loop.call_exception_handler({"message": "A link handler failed", "exception": error})

    def _report_disconnect(self) -> None:
        self._expiry_timer.cancel()
        self.closed.set()
        self._handler.handle_disconnect(self)


async def serve_links(
    address: str, credentials: Credentials, allowed_roles: Collection[Role], handler: LinkHandler
) -> TlsListener:
    """Accept links from allowed_roles. Closing the server leaves its links open."""
    receive_buffer = memoryview(bytearray(_RECEIVE_BUFFER_BYTES))
    server = await listen_for_tls(
        address,
        credentials.create_server_context(),
        lambda: _TlsLink(
            handler,
            lambda peer: peer.role in allowed_roles,
            receive_buffer,
            credentials.identity.role,
        ),
    )
    for listener in server.sockets:
        _configure_socket(listener)  # Accepted sockets inherit the options.
    return server


async def maintain_link(
    addresses: Sequence[str],
    credentials: Credentials,
    expected_role: Role,
    handler: LinkHandler,
    expected_name: str | None = None,
) -> NoReturn:
    """Keep one link open until cancelled, dialling the next address whenever one fails."""
    if not addresses:
        raise AddressError(f"{credentials.identity} knows no address of any {expected_role}")
    addresses = interleave_hosts(addresses)
    endpoints = itertools.cycle([(address, *parse_address(address)) for address in addresses])
    context = credentials.create_client_context(check_hostname=False)
    receive_buffer = memoryview(bytearray(_RECEIVE_BUFFER_BYTES))
    loop = asyncio.get_running_loop()

    def is_peer_allowed(peer: Identity) -> bool:
        return peer.role == expected_role and expected_name in (None, peer.name)

    backoff_seconds = MIN_BACKOFF_SECONDS
    is_failover = False
    logged_failures: dict[str, str] = {}
    while True:
        address, host, port = next(endpoints)
        link = _TlsLink(handler, is_peer_allowed, receive_buffer, credentials.identity.role)
        started_at, attempt_seconds = loop.time(), 0.0
        timeout_seconds = (
            FAILOVER_HANDSHAKE_TIMEOUT_SECONDS if is_failover else HANDSHAKE_TIMEOUT_SECONDS
        )
        is_failover = False
        try:
            await loop.create_connection(
                lambda: link,  # noqa: B023 - called before the next iteration.
                sock=await _connect_socket(host, port),
                ssl=context,
                server_hostname="",
                ssl_handshake_timeout=timeout_seconds,
                ssl_shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
            )
            connected_at = loop.time()
            await link.closed.wait()
            failure = link.close_reason
            # In TLS 1.3 a server rejects a client only after the client's handshake has ended,
            # so only a link that lasted counts as a success.
            if loop.time() - connected_at > MAX_BACKOFF_SECONDS:
                backoff_seconds = MIN_BACKOFF_SECONDS
                logged_failures.clear()
                # The next server may have frozen together with this one.
                is_failover = len(addresses) > 2
        except Exception as error:  # Nobody awaits this task, so no failure may end it.
            failure = str(error) or type(error).__name__
            # An attempt that timed out has waited already, so a partition's end shows sooner.
            attempt_seconds = loop.time() - started_at
        finally:
            link.close()
        if logged_failures.get(address) != failure:
            logged_failures[address] = failure
            logger.warning("No link to the %s at %s: %s", expected_role, address, failure)
        await asyncio.sleep(random.uniform(backoff_seconds / 2, backoff_seconds) - attempt_seconds)
        backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)


def interleave_hosts(addresses: Sequence[str]) -> list[str]:
    """Take the hosts in turn, because the servers of one host fail together."""
    hosts = [parse_address(address)[0] for address in addresses]
    indices = sorted(range(len(hosts)), key=lambda index: hosts[:index].count(hosts[index]))
    return [addresses[index] for index in indices]


async def _connect_socket(host: str, port: int) -> socket.socket:
    """Connect with a shorter timeout than the handshake's: a SYN needs no CPU time of the peer."""
    loop = asyncio.get_running_loop()
    failure = OSError(f"{host} has no address")
    for family, kind, _, _, address in await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM):
        connection = None
        try:
            connection = socket.socket(family, kind)
            connection.setblocking(False)
            _configure_socket(connection)
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                await loop.sock_connect(connection, address)
            return connection
        except BaseException as error:
            if connection is not None:
                connection.close()
            if not isinstance(error, OSError):
                raise
            failure = error
    raise failure


def _configure_socket(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _TCP_OPTIONS.items():
        if hasattr(socket, name):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)

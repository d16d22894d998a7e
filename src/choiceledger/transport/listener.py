"""A TLS listener that limits the rate of handshakes and divides it among source addresses.

A handshake costs the server milliseconds of CPU time on the event loop, and a client can start
one by replaying a recorded message. An asyncio server performs every pending handshake in one
loop iteration, in arrival order, so a flood stalls the process and starves other clients.

This listener accepts at once, which costs microseconds, and `HandshakeScheduler` starts one
handshake per interval. A process that does nothing but serve its clients needs no interval. Its
listener starts a few handshakes in every loop iteration, so they take the CPU time that open
connections leave.

Several such processes can share the sockets. They take turns at accepting, because the kernel wakes
them in a fixed order, and the first would otherwise get most connections.
"""

import asyncio
import contextlib
import errno
import ipaddress
import select
import socket
import ssl
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from choiceledger.transport.addresses import AddressError, parse_address
from choiceledger.transport.client_hello import ServerNameReader, has_first_record
from choiceledger.transport.handshake_scheduler import (
    DEDICATED_LIMITS,
    SHARED_LIMITS,
    HandshakeLimits,
    HandshakeScheduler,
)
from choiceledger.transport.source_history import SourceHistory

SHUTDOWN_TIMEOUT_SECONDS = 1.0
# Outside its turn, a process accepts after a delay, in case the other is busy or stalled.
ACCEPT_TURN_SECONDS = 0.001
ACCEPT_DELAY_SECONDS = 0.002
# A lagging process accepts only what the others leave for this long.
LAGGING_ACCEPT_DELAY_SECONDS = 0.25

_LISTEN_BACKLOG = 4096
_ACCEPT_BATCH_SIZE = 256
_ACCEPT_RETRY_SECONDS = 0.1
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)

# One context, or a function from the server name that a client sends to its context.
ContextSource = ssl.SSLContext | Callable[[str | None], ssl.SSLContext]


def get_source(host: str) -> str:
    """Return the IPv4 address, or the /64 prefix of an IPv6 one, since a client can own a /64."""
    return ipaddress.IPv6Address(host).packed[:8].hex() if ":" in host else host


class DedicatedProcess(NamedTuple):
    """One of the processes that only serve the clients of the same sockets."""

    process_index: int
    process_count: int
    is_lagging: Callable[[], bool] = lambda: False
    read_clock: Callable[[], float] = time.monotonic

    def get_accept_delay_seconds(self) -> float:
        """All processes of a machine read the same monotonic clock."""
        if self.process_count > 1 and self.is_lagging():
            return LAGGING_ACCEPT_DELAY_SECONDS
        turn_index = int(self.read_clock() / ACCEPT_TURN_SECONDS)
        return 0 if turn_index % self.process_count == self.process_index else ACCEPT_DELAY_SECONDS


class TlsListener:
    """The scheduler's `ConnectionDriver`. Closing it leaves established connections open."""

    def __init__(
        self,
        sockets: Sequence[socket.socket],
        context: ContextSource,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        dedicated_process: DedicatedProcess | None = None,
        history: SourceHistory | None = None,
        limits: HandshakeLimits | None = None,
    ) -> None:
        self._dedicated_process = dedicated_process
        self._limits = limits or (DEDICATED_LIMITS if dedicated_process else SHARED_LIMITS)
        self.sockets = tuple(sockets)
        self._context = context
        self._name_reader = ServerNameReader()
        self._create_protocol = create_protocol
        self._loop = asyncio.get_running_loop()
        self._scheduler = HandshakeScheduler(self, self._limits, history or SourceHistory())
        self._tasks: dict[socket.socket, asyncio.Task[None]] = {}
        self._timer: asyncio.Handle | None = None
        for listening_socket in self.sockets:
            listening_socket.listen(_LISTEN_BACKLOG)
            listening_socket.setblocking(False)
            self._start_accepting(listening_socket)

    @property
    def has_queued_connections(self) -> bool:
        return self._scheduler.queued_count > 0

    def close(self) -> None:
        for listening_socket in self.sockets:
            if listening_socket.fileno() >= 0:
                self._loop.remove_reader(listening_socket)
                listening_socket.close()
        self._scheduler.close_connections()

    def has_client_hello(self, connection: socket.socket) -> bool:
        return has_first_record(connection)

    def is_abandoned(self, connection: socket.socket) -> bool:
        """Return whether the client has closed connection. Outside Linux, only a reset shows."""
        poller = select.poll()
        poller.register(connection, getattr(select, "POLLRDHUP", 0))
        return bool(poller.poll(0))

    def close_connection(self, connection: socket.socket) -> None:
        if task := self._tasks.get(connection):
            task.cancel()
        else:
            connection.close()

    def start_handshake(self, source: str, connection: socket.socket) -> None:
        def end_handshake(_: object) -> None:
            del self._tasks[connection]
            self._scheduler.end_handshake(connection)

        task = self._loop.create_task(self._perform_handshake(source, connection))
        self._tasks[connection] = task
        task.add_done_callback(end_handshake)

    def _start_accepting(self, listening_socket: socket.socket) -> None:
        if listening_socket.fileno() >= 0:
            self._loop.add_reader(listening_socket, self._accept_in_turn, listening_socket)

    def _accept_in_turn(self, listening_socket: socket.socket) -> None:
        process = self._dedicated_process
        if process and (delay_seconds := process.get_accept_delay_seconds()):
            self._loop.remove_reader(listening_socket)
            self._loop.call_later(delay_seconds, self._resume_accepting, listening_socket)
        else:
            self._accept_connections(listening_socket)

    def _resume_accepting(self, listening_socket: socket.socket) -> None:
        self._start_accepting(listening_socket)
        self._accept_connections(listening_socket)

    def _accept_connections(self, listening_socket: socket.socket) -> None:
        for _ in range(_ACCEPT_BATCH_SIZE):
            try:
                connection, (host, *_) = listening_socket.accept()
            except OSError as error:
                if error.errno in _RESOURCE_ERRORS:
                    # The socket stays readable, so retrying at once would spin.
                    self._loop.remove_reader(listening_socket)
                    self._loop.call_later(
                        _ACCEPT_RETRY_SECONDS, self._start_accepting, listening_socket
                    )
                break
            self._scheduler.queue_connection(get_source(host), connection, self._loop.time())
        if self._timer is None:
            self._start_batch(self._loop.time())

    def _start_batch(self, previous_time: float) -> None:
        self._timer, now = None, self._loop.time()
        if (delay_seconds := self._scheduler.start_batch(previous_time, now)) is not None:
            self._timer = self._loop.call_later(delay_seconds, self._start_batch, now)

    async def _select_context(self, connection: socket.socket) -> ssl.SSLContext:
        if isinstance(self._context, ssl.SSLContext):
            return self._context
        try:
            async with asyncio.timeout(self._limits.handshake_timeout_seconds):
                return self._context(await self._name_reader.peek_server_name(connection))
        except BaseException:
            connection.close()
            raise

    async def _perform_handshake(self, source: str, connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await self._loop.connect_accepted_socket(
                self._create_protocol,
                connection,
                ssl=await self._select_context(connection),
                ssl_handshake_timeout=self._limits.handshake_timeout_seconds,
                ssl_shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
            )
            self._scheduler.record_completed_handshake(source)


async def listen_for_tls(
    address: str, context: ContextSource, create_protocol: Callable[[], asyncio.BaseProtocol]
) -> TlsListener:
    return TlsListener(await bind_sockets(address), context, create_protocol)


async def bind_sockets(address: str) -> list[socket.socket]:
    """Bind to every IP address of the host in address, or raise AddressError.

    Connections are refused until a TlsListener has the sockets, so that clients do not wait for a
    server that is still starting.
    """
    host, port = parse_address(address)
    loop, sockets = asyncio.get_running_loop(), []
    with contextlib.ExitStack() as stack:
        try:
            results = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
            for family, _, _, _, endpoint in dict.fromkeys(results):
                sockets.append(server_socket := stack.enter_context(socket.socket(family)))
                server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                if family == socket.AF_INET6:
                    server_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
                server_socket.bind(endpoint)
        except OSError as error:
            raise AddressError(f"cannot listen on {address}: {error.strerror}") from error
        stack.pop_all()
    return sockets

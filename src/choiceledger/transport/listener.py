"""A TLS listener that limits the rate of handshakes and divides it among source addresses.

A handshake costs the server milliseconds of CPU time on the event loop, and a client can start
one by replaying a recorded message. An asyncio server performs every pending handshake in one
loop iteration, in arrival order, so a flood stalls the process and starves other clients.

This listener accepts at once, which costs microseconds, and queues each connection under its
source. It starts one handshake per interval, taking the sources in round-robin order. A
connection that has waited for QUEUE_TIMEOUT_SECONDS is closed, so that its client tries elsewhere.
A round lasts seconds if thousands of sources flood, so every second handshake goes to the waiting
source with the fewest unfinished handshakes for each completed one.

A process that does nothing but serve its clients needs no interval. Its listener starts a few
handshakes in every loop iteration, so they take the CPU time that open connections leave. Many of
its clients may share one address, so a burst is queued for as long as a client waits, and clients
that are slow to finish their handshakes do not block the others of their source. If a source's
backlog would outlast that wait, arrival order would serve every client too late. Its recent
connections then go first, and the earlier ones get the remaining time. A burst takes longer on a
busy machine, so an overdue connection is closed only when another needs its slot.

Several such processes can share the sockets. They take turns at accepting, because the kernel wakes
them in a fixed order, and the first would otherwise get most connections.
"""

import asyncio
import bisect
import collections
import contextlib
import errno
import ipaddress
import itertools
import random
import select
import socket
import ssl
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from choiceledger.transport.addresses import AddressError, parse_address
from choiceledger.transport.client_hello import ServerNameReader, has_first_record
from choiceledger.transport.source_history import SourceHistory

HANDSHAKE_INTERVAL_SECONDS = 0.005
# When other work delays the timer, one handshake starts for each such interval that has elapsed.
# It is over twice the cost of a handshake, so that a batch does not make the next one larger.
BUSY_HANDSHAKE_INTERVAL_SECONDS = 0.01
MAX_HANDSHAKE_BATCH_SIZE = 16
QUEUE_TIMEOUT_SECONDS = 1.5
MAX_QUEUED_CONNECTION_COUNT = 1024
# Unfinished handshakes can all resume in one loop iteration, so this bounds the longest stall.
MAX_HANDSHAKE_COUNT = 128
MAX_HANDSHAKE_COUNT_PER_SOURCE = 32
# A dedicated process raises both limits for connections whose ClientHello has arrived. Their
# key exchange, which is most of the cost, is not left for later.
DEDICATED_CAPACITY_FACTOR = 16
DEDICATED_QUEUE_FACTOR = 4
# For the queue and for the handshake: as long as an idle HTTP connection may stay open. A client
# that gives up earlier leaves the queue without a handshake.
DEDICATED_QUEUE_TIMEOUT_SECONDS = 75.0
# A revocation's deadline. After it, a queued connection or a handshake yields its slot.
OVERDUE_SECONDS = 10.0
DEDICATED_BATCH_SIZE = 3
# The longest backlog that is served in arrival order. A resident's client waits for 6 s.
MAX_BACKLOG_SECONDS = 5.0
RECENT_CONNECTION_SECONDS = 1.0
# Long enough for a busy relay that all of its nodes dial at once.
HANDSHAKE_TIMEOUT_SECONDS = 10.0
SHUTDOWN_TIMEOUT_SECONDS = 1.0
# Outside its turn, a process accepts after a delay, in case the other is busy or stalled.
ACCEPT_TURN_SECONDS = 0.001
ACCEPT_DELAY_SECONDS = 0.002
# A lagging process accepts only what the others leave for this long.
LAGGING_ACCEPT_DELAY_SECONDS = 0.25

_LISTEN_BACKLOG = 4096
_ACCEPT_BATCH_SIZE = 256
_SCAN_BATCH_SIZE = 16
_AVERAGED_HANDSHAKE_COUNT = 128
_ACCEPT_RETRY_SECONDS = 0.1
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)

# One context, or a function from the server name that a client sends to its context.
ContextSource = ssl.SSLContext | Callable[[str | None], ssl.SSLContext]


def get_source(host: str) -> str:
    """Return the IPv4 address, or the /64 prefix of an IPv6 one, since a client can own a /64."""
    return ipaddress.IPv6Address(host).packed[:8].hex() if ":" in host else host


def _is_abandoned(connection: socket.socket) -> bool:
    """Return whether the client has closed connection. Outside Linux, only a reset shows."""
    poller = select.poll()
    poller.register(connection, getattr(select, "POLLRDHUP", 0))
    return bool(poller.poll(0))


class DedicatedProcess(NamedTuple):
    """One of the processes that only serve the clients of the same sockets."""

    process_index: int
    process_count: int
    is_lagging: Callable[[], bool] = lambda: False

    def get_accept_delay_seconds(self) -> float:
        """All processes of a machine read the same monotonic clock."""
        if self.process_count > 1 and self.is_lagging():
            return LAGGING_ACCEPT_DELAY_SECONDS
        turn_index = int(time.monotonic() / ACCEPT_TURN_SECONDS)
        return 0 if turn_index % self.process_count == self.process_index else ACCEPT_DELAY_SECONDS


class _QueuedConnection(NamedTuple):
    connection: socket.socket
    deadline: float


class TlsListener:
    """Closing the listener leaves established connections open."""

    def __init__(
        self,
        sockets: Sequence[socket.socket],
        context: ContextSource,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        dedicated_process: DedicatedProcess | None = None,
        history: SourceHistory | None = None,
    ) -> None:
        self._dedicated_process = dedicated_process
        self._capacity_factor = DEDICATED_CAPACITY_FACTOR if dedicated_process else 1
        self._queue_factor = DEDICATED_QUEUE_FACTOR if dedicated_process else 1
        self._queue_timeout_seconds = (
            DEDICATED_QUEUE_TIMEOUT_SECONDS if dedicated_process else QUEUE_TIMEOUT_SECONDS
        )
        self._handshake_timeout_seconds = (
            DEDICATED_QUEUE_TIMEOUT_SECONDS if dedicated_process else HANDSHAKE_TIMEOUT_SECONDS
        )
        self.sockets = tuple(sockets)
        self._context = context
        self._name_reader = ServerNameReader()
        self._create_protocol = create_protocol
        self._loop = asyncio.get_running_loop()
        # No queue is empty. The first source is the next in the round robin.
        self._queues: dict[str, collections.deque[_QueuedConnection]] = {}
        self._queued_count = 0
        self._history = history or SourceHistory()
        # For each source in _queues, its count in _history as of its latest event.
        self._connection_counts: dict[str, float] = {}
        self._is_priority_turn = False
        self._longest_source = ""  # As of the last time that a queue grew.
        # The source and start time of each unfinished handshake, oldest first.
        self._handshakes: dict[asyncio.Task[None], tuple[str, float]] = {}
        # A moving average of the time between two handshakes while connections wait.
        self._interval_seconds = 0.0
        self._timer: asyncio.Handle | None = None
        for listening_socket in self.sockets:
            listening_socket.listen(_LISTEN_BACKLOG)
            listening_socket.setblocking(False)
            self._start_accepting(listening_socket)

    @property
    def has_queued_connections(self) -> bool:
        return bool(self._queues)

    def close(self) -> None:
        for listening_socket in self.sockets:
            if listening_socket.fileno() >= 0:
                self._loop.remove_reader(listening_socket)
                listening_socket.close()
        while self._queues:
            self._take_connection(next(iter(self._queues))).close()
        for task in self._handshakes:
            task.cancel()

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
            self._queue_connection(get_source(host), connection)
        if self._timer is None:
            self._serve_queues(self._loop.time())

    def _queue_connection(self, source: str, connection: socket.socket) -> None:
        self._history.record_connection(source, self._loop.time())
        if self._queued_count >= self._queue_factor * MAX_QUEUED_CONNECTION_COUNT:
            queue = self._queues.get(source, ())
            if len(queue) * len(self._queues) < self._queued_count:
                self._take_connection(self._select_evicted_source()).close()
            elif queue and self._is_overdue(queue[0].deadline - self._queue_timeout_seconds):
                self._take_connection(source).close()
            else:
                connection.close()  # This source has at least an equal share of the queue.
                return
        queued = _QueuedConnection(connection, self._loop.time() + self._queue_timeout_seconds)
        self._queues.setdefault(source, collections.deque()).append(queued)
        self._queued_count += 1
        self._update_connection_count(source)
        if len(self._queues[source]) > len(self._queues.get(self._longest_source, ())):
            self._longest_source = source

    def _update_connection_count(self, source: str) -> None:
        if source in self._queues:
            self._connection_counts[source] = self._history.count_connections(source)

    def _select_evicted_source(self) -> str:
        """Return the longest queue's source, comparing only a few: a flood evicts very often."""
        sources = list(itertools.islice(self._queues, _SCAN_BATCH_SIZE))
        if self._longest_source in self._queues:
            sources.append(self._longest_source)
        return max(
            sources, key=lambda each: (len(self._queues[each]), self._connection_counts[each])
        )

    def _is_overdue(self, start_time: float) -> bool:
        return self._loop.time() >= start_time + OVERDUE_SECONDS

    def _take_connection(self, source: str, index: int = 0) -> socket.socket:
        """Dequeue a connection of source, which moves to the end of the round robin."""
        queue = self._queues.pop(source)
        connection = queue[index].connection
        del queue[index]
        self._queued_count -= 1
        if queue:
            self._queues[source] = queue
        else:
            del self._connection_counts[source]
        return connection

    def _serve_queues(self, previous_time: float) -> None:
        self._timer, now = None, self._loop.time()
        for source, queue in list(self._queues.items()):
            while queue and queue[0].deadline <= now:
                self._take_connection(source).close()
        if not self._queues:
            return
        due_count = max(
            DEDICATED_BATCH_SIZE if self._dedicated_process else 1,
            int((now - previous_time) / BUSY_HANDSHAKE_INTERVAL_SECONDS),
        )
        if self._dedicated_process and min(self._connection_counts.values()) >= 1:
            # Only floods wait. A larger batch would delay each step of every open request.
            due_count = DEDICATED_BATCH_SIZE
        started_count = sum(
            self._start_next_handshake() for _ in range(min(due_count, MAX_HANDSHAKE_BATCH_SIZE))
        )
        if started_count:
            excess_seconds = now - previous_time - started_count * self._interval_seconds
            self._interval_seconds += excess_seconds / _AVERAGED_HANDSHAKE_COUNT
        delay_seconds = (
            0 if self._dedicated_process and started_count else HANDSHAKE_INTERVAL_SECONDS
        )
        self._timer = self._loop.call_later(delay_seconds, self._serve_queues, now)

    def _start_next_handshake(self) -> bool:
        """Return False if no source may start one."""
        counts = collections.Counter(source for source, _ in self._handshakes.values())
        sources: Iterable[str] = self._queues
        if len(self._queues) > 1:
            if self._is_priority_turn:
                least_active = min(self._connection_counts, key=self._connection_counts.__getitem__)
                sources = itertools.chain([least_active], sources)
            self._is_priority_turn = not self._is_priority_turn
        for source in sources:
            if (index := self._select_connection(source, counts[source])) is not None:
                break
        else:
            return False
        connection = self._take_connection(source, index)
        if _is_abandoned(connection):
            connection.close()
            return True
        if len(self._handshakes) >= self._capacity_factor * MAX_HANDSHAKE_COUNT:
            # Waiting for a timeout instead would let silent connections block all others.
            self._abort_handshake(self._select_aborted_handshake())
        self._history.record_started_handshake(source)
        self._update_connection_count(source)
        task = self._loop.create_task(self._perform_handshake(source, connection))
        self._handshakes[task] = source, self._loop.time()
        task.add_done_callback(lambda _: self._handshakes.pop(task, None))
        return True

    def _select_aborted_handshake(self) -> asyncio.Task[None]:
        """Return one of the oldest, sparing the sources with the fewest recent connections."""
        return max(
            itertools.islice(self._handshakes, _SCAN_BATCH_SIZE),
            key=lambda task: int(self._history.count_connections(self._handshakes[task][0])),
        )

    def _abort_handshake(self, task: asyncio.Task[None]) -> None:
        del self._handshakes[task]
        task.cancel()

    def _select_connection(self, source: str, handshake_count: int) -> int | None:
        """Return the index of a connection that may start in the queue of source, if any."""
        if handshake_count < MAX_HANDSHAKE_COUNT_PER_SOURCE:
            return self._find_next_index(source)
        # A source may take half of a dedicated process's capacity.
        source_limit = self._capacity_factor * MAX_HANDSHAKE_COUNT // 2
        if not self._dedicated_process:
            return None
        if handshake_count >= source_limit:
            task = next(task for task, (each, _) in self._handshakes.items() if each == source)
            if not self._is_overdue(self._handshakes[task][1]):
                return None
            self._abort_handshake(task)
        queue = self._queues[source]
        indices = range(len(queue))
        # The random ones keep a run of silent connections from blocking those behind it.
        candidates = (
            *indices[self._find_next_index(source) :][:_SCAN_BATCH_SIZE],
            *random.choices(indices, k=_SCAN_BATCH_SIZE),
        )
        return next((each for each in candidates if has_first_record(queue[each].connection)), None)

    def _find_next_index(self, source: str) -> int:
        queue = self._queues[source]
        preceding_count = min(self._queued_count, len(queue) * len(self._queues))
        if preceding_count * self._interval_seconds <= MAX_BACKLOG_SECONDS:
            return 0
        deadline = self._loop.time() - RECENT_CONNECTION_SECONDS + self._queue_timeout_seconds
        return bisect.bisect(queue, deadline, key=lambda each: each.deadline) % len(queue)

    async def _select_context(self, connection: socket.socket) -> ssl.SSLContext:
        if isinstance(self._context, ssl.SSLContext):
            return self._context
        try:
            async with asyncio.timeout(self._handshake_timeout_seconds):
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
                ssl_handshake_timeout=self._handshake_timeout_seconds,
                ssl_shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
            )
            self._history.record_completed_handshake(source)
            self._update_connection_count(source)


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

"""Decides which accepted connection gets the next TLS handshake. It has no sockets and no clock.

Each connection is queued under its source, and the sources take turns. One that has waited for the
queue's timeout is closed, so that its client tries elsewhere. A round lasts seconds if thousands
of sources flood, so every second handshake goes to the waiting source with the fewest unfinished
handshakes for each completed one.

Many clients of a dedicated process may share one address. So a burst is queued for as long as a
client waits, and clients that are slow to finish their handshakes do not block the others of their
source. If a source's backlog would outlast that wait, arrival order would serve every client too
late. Its recent connections then go first, and the earlier ones get the remaining time. A burst
takes longer on a busy machine, so an overdue connection is closed only when another needs its slot.
"""

import bisect
import collections
import itertools
import random
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from choiceledger.transport.source_history import SourceHistory

# When other work delays a batch, one handshake starts for each such interval that has elapsed.
# It is over twice the cost of a handshake, so that a batch does not make the next one larger.
_BUSY_INTERVAL_SECONDS = 0.01
_MAX_BATCH_SIZE = 16
# Long enough for a busy relay that all of its nodes dial at once.
HANDSHAKE_TIMEOUT_SECONDS = 10.0
# A revocation's deadline. After it, a queued connection or a handshake yields its slot.
OVERDUE_SECONDS = 10.0
# The longest backlog that is served in arrival order. A resident's client waits for 6 s.
_MAX_BACKLOG_SECONDS = 5.0
_RECENT_CONNECTION_SECONDS = 1.0
_SCAN_BATCH_SIZE = 16
_AVERAGED_HANDSHAKE_COUNT = 128

_Connection = TypeVar("_Connection")
_Handled = TypeVar("_Handled", contravariant=True)


@dataclass(frozen=True)
class HandshakeLimits:
    """The defaults are for a process that has other work.

    Attributes:
        interval_seconds, batch_size: how often handshakes start, and how many.
        is_dedicated: whether the process only serves these clients. It then needs no interval, and
            a source may use half of max_handshake_count for connections whose ClientHello has
            arrived. Their key exchange, which is most of the cost, is not left for later.
        max_handshake_count: unfinished handshakes can all resume in one loop iteration, so this
            bounds the longest stall.
    """

    interval_seconds: float = 0.005
    batch_size: int = 1
    is_dedicated: bool = False
    queue_timeout_seconds: float = 1.5
    handshake_timeout_seconds: float = HANDSHAKE_TIMEOUT_SECONDS
    max_queued_count: int = 1024
    max_handshake_count: int = 128
    max_source_handshake_count: int = 32


SHARED_LIMITS = HandshakeLimits()
# Both timeouts are as long as an idle HTTP connection may stay open. A client that gives up earlier
# leaves the queue without a handshake.
DEDICATED_LIMITS = HandshakeLimits(
    batch_size=3,
    is_dedicated=True,
    queue_timeout_seconds=75.0,
    handshake_timeout_seconds=75.0,
    max_queued_count=4096,
    max_handshake_count=2048,
)


class ConnectionDriver(Protocol[_Handled]):
    def has_client_hello(self, connection: _Handled) -> bool: ...

    def is_abandoned(self, connection: _Handled) -> bool: ...

    def close_connection(self, connection: _Handled) -> None:
        """Close a connection that is queued, or whose handshake is unfinished."""

    def start_handshake(self, source: str, connection: _Handled) -> None:
        """Call the scheduler's end_handshake later, however the handshake ends."""


@dataclass(frozen=True, slots=True)
class _Queued(Generic[_Connection]):
    connection: _Connection
    arrival_time: float


class HandshakeScheduler(Generic[_Connection]):
    """Times are in seconds, on any monotonic clock."""

    def __init__(
        self, driver: ConnectionDriver[_Connection], limits: HandshakeLimits, history: SourceHistory
    ) -> None:
        self._driver, self._limits, self._history = driver, limits, history
        # No queue is empty. The first source is the next in the round robin.
        self._queues: dict[str, collections.deque[_Queued[_Connection]]] = {}
        self.queued_count = 0
        # For each source in _queues, its count in _history as of its latest event.
        self._connection_counts: dict[str, float] = {}
        self._is_priority_turn = False
        self._longest_source = ""  # As of the last time that a queue grew.
        # The source and start time of each unfinished handshake, oldest first.
        self._handshakes: dict[_Connection, tuple[str, float]] = {}
        # A moving average of the time between two handshakes while connections wait.
        self._interval_seconds = 0.0

    def queue_connection(self, source: str, connection: _Connection, now: float) -> None:
        self._history.record_connection(source, now)
        if self.queued_count >= self._limits.max_queued_count:
            queue = self._queues.get(source, ())
            if len(queue) * len(self._queues) < self.queued_count:
                self._close_oldest(self._select_evicted_source())
            elif queue and now >= queue[0].arrival_time + OVERDUE_SECONDS:
                self._close_oldest(source)
            else:
                # This source has at least an equal share of the queue.
                self._driver.close_connection(connection)
                return
        self._queues.setdefault(source, collections.deque()).append(_Queued(connection, now))
        self.queued_count += 1
        self._update_connection_count(source)
        if len(self._queues[source]) > len(self._queues.get(self._longest_source, ())):
            self._longest_source = source

    def start_batch(self, previous_time: float, now: float) -> float | None:
        """Return the delay until the next batch, or None if it is due when a connection arrives."""
        limits = self._limits
        for source, queue in list(self._queues.items()):
            while queue and queue[0].arrival_time + limits.queue_timeout_seconds <= now:
                self._close_oldest(source)
        if not self._queues:
            return None
        due_count = max(limits.batch_size, int((now - previous_time) / _BUSY_INTERVAL_SECONDS))
        if limits.is_dedicated and min(self._connection_counts.values()) >= 1:
            # Only floods wait. A larger batch would delay each step of every open request.
            due_count = limits.batch_size
        started_count = sum(
            self.start_next_handshake(now) for _ in range(min(due_count, _MAX_BATCH_SIZE))
        )
        if started_count:
            excess_seconds = now - previous_time - started_count * self._interval_seconds
            self._interval_seconds += excess_seconds / _AVERAGED_HANDSHAKE_COUNT
        return 0 if limits.is_dedicated and started_count else limits.interval_seconds

    def start_next_handshake(self, now: float) -> bool:
        """Return False if no source may start one."""
        counts = collections.Counter(source for source, _ in self._handshakes.values())
        sources: Iterable[str] = self._queues
        if len(self._queues) > 1:
            if self._is_priority_turn:
                least_active = min(self._connection_counts, key=self._connection_counts.__getitem__)
                sources = itertools.chain([least_active], sources)
            self._is_priority_turn = not self._is_priority_turn
        for source in sources:
            if (index := self._select_connection(source, counts[source], now)) is not None:
                break
        else:
            return False
        connection = self._take_connection(source, index)
        if self._driver.is_abandoned(connection):
            self._driver.close_connection(connection)
            return True
        if len(self._handshakes) >= self._limits.max_handshake_count:
            # Waiting for a timeout instead would let silent connections block all others.
            self._abort_handshake(self._select_aborted_handshake())
        self._history.record_started_handshake(source)
        self._update_connection_count(source)
        self._handshakes[connection] = source, now
        self._driver.start_handshake(source, connection)
        return True

    def record_completed_handshake(self, source: str) -> None:
        self._history.record_completed_handshake(source)
        self._update_connection_count(source)

    def end_handshake(self, connection: _Connection) -> None:
        self._handshakes.pop(connection, None)

    def close_connections(self) -> None:
        while self._queues:
            self._close_oldest(next(iter(self._queues)))
        for connection in list(self._handshakes):
            self._abort_handshake(connection)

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

    def _close_oldest(self, source: str) -> None:
        self._driver.close_connection(self._take_connection(source, 0))

    def _take_connection(self, source: str, index: int) -> _Connection:
        """Dequeue a connection of source, which moves to the end of the round robin."""
        queue = self._queues.pop(source)
        connection = queue[index].connection
        del queue[index]
        self.queued_count -= 1
        if queue:
            self._queues[source] = queue
        else:
            del self._connection_counts[source]
        return connection

    def _select_aborted_handshake(self) -> _Connection:
        """Return one of the oldest, sparing the sources with the fewest recent connections."""
        return max(
            itertools.islice(self._handshakes, _SCAN_BATCH_SIZE),
            key=lambda each: int(self._history.count_connections(self._handshakes[each][0])),
        )

    def _abort_handshake(self, connection: _Connection) -> None:
        del self._handshakes[connection]
        self._driver.close_connection(connection)

    def _select_connection(self, source: str, handshake_count: int, now: float) -> int | None:
        """Return the index of a connection that may start in the queue of source, if any."""
        if handshake_count < self._limits.max_source_handshake_count:
            return self._find_next_index(source, now)
        if not self._limits.is_dedicated:
            return None
        if handshake_count >= self._limits.max_handshake_count // 2:
            oldest = next(x for x, (each, _) in self._handshakes.items() if each == source)
            if now < self._handshakes[oldest][1] + OVERDUE_SECONDS:
                return None
            self._abort_handshake(oldest)
        queue = self._queues[source]
        indices = range(len(queue))
        # The random ones keep a run of silent connections from blocking those behind it.
        candidates = (
            *indices[self._find_next_index(source, now) :][:_SCAN_BATCH_SIZE],
            *random.choices(indices, k=_SCAN_BATCH_SIZE),
        )
        has_hello = self._driver.has_client_hello
        return next((index for index in candidates if has_hello(queue[index].connection)), None)

    def _find_next_index(self, source: str, now: float) -> int:
        queue = self._queues[source]
        preceding_count = min(self.queued_count, len(queue) * len(self._queues))
        if preceding_count * self._interval_seconds <= _MAX_BACKLOG_SECONDS:
            return 0
        oldest_time = now - _RECENT_CONNECTION_SECONDS
        return bisect.bisect(queue, oldest_time, key=lambda each: each.arrival_time) % len(queue)

"""Gives reads a lower priority on the event loop than revocations and handshakes.

One barrier releases many reads at once, and a revocation needs about a dozen loop iterations, so
each iteration runs only a few reads. While connections wait for their handshake, it runs fewer
reads than the listener starts handshakes. A backlog then forms here and not in the listener's
queue, where a revocation cannot be told from a read.

A client that does not keep its connection answers each reply with another handshake. So the first
reads of connections run one per iteration, which keeps those handshakes from arriving in bursts.
"""

import asyncio
import weakref
from collections.abc import Callable

from choiceledger.operator.http.limits.admission import RequestClass

_READ_CLASSES = (RequestClass.READ, RequestClass.RESIDENT_READ, RequestClass.FREQUENT_READ)
# Passing a permit on takes one further iteration, so 8 reads run in each, or 2 beside handshakes.
_PERMIT_COUNT = 16
_CONTENDED_ITERATION_COUNT = 7
_FIRST_READ_PERMIT_COUNT = 2


class ReadScheduler:
    def __init__(self, has_queued_connections: Callable[[], bool]) -> None:
        self._has_queued_connections = has_queued_connections
        self._permits = asyncio.Semaphore(_PERMIT_COUNT)
        self._first_read_permits = asyncio.Semaphore(_FIRST_READ_PERMIT_COUNT)
        self._known_connections = weakref.WeakSet[object]()

    async def wait_for_turn(self, request_class: RequestClass, connection: object | None) -> None:
        """connection identifies the request's connection, and is None once that has closed."""
        if request_class not in _READ_CLASSES:
            return
        if connection is not None and connection not in self._known_connections:
            self._known_connections.add(connection)
            async with self._first_read_permits:
                await asyncio.sleep(0)
        else:
            async with self._permits:
                for _ in range(_CONTENDED_ITERATION_COUNT if self._has_queued_connections() else 1):
                    await asyncio.sleep(0)

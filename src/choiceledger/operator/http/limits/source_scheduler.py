"""Divides the event loop's time among the source addresses of open connections.

An event loop serves every readable connection in each iteration. One source with thousands of
busy connections would make each iteration last seconds, and a revocation needs about a dozen. Rate
limits cannot prevent that, because a request must be parsed before it can be classified.
"""

import asyncio
import collections
import time
from collections.abc import Callable

MAX_CALLBACK_COUNT_PER_ITERATION = 64
MAX_SECONDS_PER_ITERATION = 0.005


class SourceScheduler:
    """Runs a bounded batch of callbacks in each loop iteration, taking the sources in turn."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        # No queue is empty. The first source is the next in the round robin.
        self._queues: dict[str, collections.deque[Callable[[], None]]] = {}
        self._callback_count = 0
        self._elapsed_seconds = 0.0

    def schedule_callback(self, source: str, callback: Callable[[], None]) -> None:
        """Call callback now if the batch has room, and otherwise in a later iteration."""
        if self._queues or self._is_batch_full():
            self._queues.setdefault(source, collections.deque()).append(callback)
        else:
            self._run_callback(callback)

    async def wait_for_turn(self, source: str) -> None:
        is_released = asyncio.Event()
        self.schedule_callback(source, is_released.set)
        await is_released.wait()

    def _is_batch_full(self) -> bool:
        return (
            self._callback_count >= MAX_CALLBACK_COUNT_PER_ITERATION
            or self._elapsed_seconds >= MAX_SECONDS_PER_ITERATION
        )

    def _run_callback(self, callback: Callable[[], None]) -> None:
        if not self._callback_count:
            self._loop.call_soon(self._start_batch)
        self._callback_count += 1
        start_time = time.perf_counter()
        callback()
        self._elapsed_seconds += time.perf_counter() - start_time

    def _start_batch(self) -> None:
        self._callback_count, self._elapsed_seconds = 0, 0.0
        while self._queues and not self._is_batch_full():
            source = next(iter(self._queues))
            queue = self._queues.pop(source)
            callback = queue.popleft()
            if queue:
                self._queues[source] = queue
            self._run_callback(callback)

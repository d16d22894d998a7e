"""Simulated time. Everything that happens in a run follows from its seed."""

import heapq
import itertools
from collections.abc import Callable
from random import Random


class InvariantError(AssertionError):
    """The simulated system broke a promise."""


def require(condition: object, description: str) -> None:
    if not condition:
        raise InvariantError(description)


class Scheduler:
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.now_ms = 0.0
        self.event_count = 0
        self.running_name = ""  # That of the process whose callback is running.
        self._sequence = itertools.count()
        self._events: list[tuple] = []

    def create_random(self) -> Random:
        return Random(self.random.getrandbits(64))

    def schedule(self, delay_ms: float, callback: Callable, *arguments: object) -> None:
        event = (self.now_ms + delay_ms, next(self._sequence), callback, arguments)
        heapq.heappush(self._events, event)

    def run_for(self, duration_ms: float) -> None:
        stop_ms = self.now_ms + duration_ms
        while self._events and self._events[0][0] <= stop_ms:
            self.now_ms, _, callback, arguments = heapq.heappop(self._events)
            self.event_count += 1
            callback(*arguments)
        self.now_ms = stop_ms

    def wait_until(
        self,
        condition: Callable[[], object],
        description: str,
        timeout_ms: float = 20_000,
        poll_interval_ms: float = 10,
    ):
        """Run until condition() is true, and return its value."""
        deadline_ms = self.now_ms + timeout_ms
        while not (value := condition()):
            require(self.now_ms < deadline_ms, f"progress: no {description} in {timeout_ms} ms")
            self.run_for(poll_interval_ms)
        return value

"""Separates the CPU time that does not grow with the diaries from the time that does.

A node times each query on a small sample and multiplies the result (node/scoring/padding.py). It
does not multiply the time spent in functions that are marked here.
"""

import contextlib
import threading
import time
from collections.abc import Iterator


class _Clock(threading.local):
    seconds = 0.0


_clock = _Clock()


@contextlib.contextmanager
def count_as_fixed_cost() -> Iterator[None]:
    """Mark a function or block. Neither its work nor its call count may grow with the diaries."""
    offset_seconds = _clock.seconds - time.thread_time()
    try:
        yield
    finally:
        _clock.seconds = offset_seconds + time.thread_time()


def read_fixed_cost_seconds() -> float:
    """Return the CPU time that this thread has spent in marked code."""
    return _clock.seconds

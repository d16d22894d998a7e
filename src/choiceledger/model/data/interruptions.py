"""Points at which a node can stop building a job's arrays (node/scoring/padding.py).

Where they are called must not depend on the diaries' values.
"""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar

_CHUNK_TRIP_COUNT = 2**9

_checks: ContextVar[tuple[Callable[[], None], ...]] = ContextVar("interruption_checks", default=())


def allow_interruption() -> None:
    """Call the checks of all enclosing blocks. One raises an exception to stop the work."""
    for check in _checks.get():
        check()


def iterate_trip_chunks(trip_count: int) -> Iterator[slice]:
    """Divide work on all features of all trips, with an interruption point before each chunk."""
    for start in range(0, trip_count, _CHUNK_TRIP_COUNT):
        allow_interruption()
        yield slice(start, min(start + _CHUNK_TRIP_COUNT, trip_count))


@contextlib.contextmanager
def check_interruptions(check: Callable[[], None]) -> Iterator[None]:
    token = _checks.set((*_checks.get(), check))
    try:
        yield
    finally:
        _checks.reset(token)

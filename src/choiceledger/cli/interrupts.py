"""Signal handling for commands that must clean up before they exit."""

import contextlib
import signal
import sys
from collections.abc import Iterator
from types import FrameType

_REPEAT_INTERVAL_SECONDS = 0.5


@contextlib.contextmanager
def interrupt_on_termination() -> Iterator[None]:
    """Make SIGINT and SIGTERM raise KeyboardInterrupt, but never while one is being handled.

    Extension modules and finalizers can discard an exception that a signal handler raises inside
    them, so the interrupt repeats until the block has ended.
    """
    signal_numbers = (signal.SIGINT, signal.SIGTERM, signal.SIGALRM)
    previous_handlers = {number: signal.signal(number, _interrupt) for number in signal_numbers}
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)


def _interrupt(_signal_number: int, _frame: FrameType | None) -> None:
    signal.setitimer(signal.ITIMER_REAL, _REPEAT_INTERVAL_SECONDS)
    exception = sys.exception()
    while exception and not isinstance(exception, KeyboardInterrupt):
        exception = exception.__context__
    if exception is None:
        raise KeyboardInterrupt

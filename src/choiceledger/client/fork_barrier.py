"""Delays a fork until no thread is inside a request.

OpenSSL holds process-wide locks without the GIL. A child that is forked meanwhile inherits them
locked, and its first handshake never returns.
"""

import contextlib
import os
import threading
from collections.abc import Iterator

# A request that lasts longer waits for its operator, and holds no lock while it waits.
_MAX_FORK_DELAY_SECONDS = 2.0


class _ForkBarrier:
    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._entry_lock = threading.Lock()
        self._condition = threading.Condition()
        self._request_count = 0

    @contextlib.contextmanager
    def delay_forks(self) -> Iterator[None]:
        with self._entry_lock, self._condition:
            self._request_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._request_count -= 1
                self._condition.notify_all()

    def suspend_requests(self) -> None:
        self._entry_lock.acquire()
        with self._condition:
            self._condition.wait_for(lambda: not self._request_count, _MAX_FORK_DELAY_SECONDS)

    def resume_requests(self) -> None:
        self._entry_lock.release()


_barrier = _ForkBarrier()
delay_forks = _barrier.delay_forks

if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(
        before=_barrier.suspend_requests,
        after_in_parent=_barrier.resume_requests,
        after_in_child=_barrier.reset_state,
    )

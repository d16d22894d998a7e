"""Delays the changes that a query makes to residents' sampler states until the query is complete.

A node computes a query in slices, which follow the diaries' lengths, and may drop it between two.
If a computed slice left any trace, one diary's length would change other residents' later results.
"""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar

_pending_updates: ContextVar[list[Callable[[], None]]] = ContextVar("pending_updates")


class Transaction:
    """The updates of one query. They are discarded with this object, unless it is committed."""

    def __init__(self) -> None:
        self._updates: list[Callable[[], None]] = []

    @contextlib.contextmanager
    def collect_updates(self) -> Iterator[None]:
        token = _pending_updates.set(self._updates)
        try:
            yield
        finally:
            _pending_updates.reset(token)

    def commit_updates(self) -> None:
        for update in self._updates:
            update()
        self._updates.clear()


def defer_update(update: Callable[[], None]) -> None:
    """Call update when the current transaction is committed, or now if there is none."""
    if (updates := _pending_updates.get(None)) is None:
        update()
    else:
        updates.append(update)

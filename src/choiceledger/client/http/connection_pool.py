"""Keep-alive connections, each of which one thread at a time may use or close.

A socket that is closed under a blocked thread frees its descriptor, and that thread's TLS session
then reads and writes whichever file reuses the number. A shared `httpx.Client` does that when it is
closed, so each request here borrows a whole client.
"""

import collections
import contextlib
import os
import ssl
from collections.abc import Iterator

import httpx

_LIMITS = httpx.Limits(keepalive_expiry=60)


class ConnectionPool:
    """Thread-safe. A forked child opens its own connections, because TLS state cannot be shared."""

    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self.is_closed = False
        self._ssl_context = ssl_context
        self._idle_clients: dict[tuple[int, str], collections.deque[httpx.Client]] = {}

    @contextlib.contextmanager
    def borrow_client(self, address: str) -> Iterator[httpx.Client]:
        if self.is_closed:
            raise RuntimeError("cannot send a request, because the client has been closed")
        idle_clients = self._idle_clients.setdefault((os.getpid(), address), collections.deque())
        try:
            client = idle_clients.pop()
        except IndexError:
            client = httpx.Client(verify=self._ssl_context, trust_env=False, limits=_LIMITS)
        try:
            yield client
        finally:
            idle_clients.append(client)
            if self.is_closed:
                self.close()

    def close(self) -> None:
        """Close the idle connections now, and each borrowed one when its request ends."""
        self.is_closed = True
        for idle_clients in list(self._idle_clients.values()):
            with contextlib.suppress(IndexError):
                while True:
                    idle_clients.pop().close()

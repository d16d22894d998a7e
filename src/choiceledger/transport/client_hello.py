"""Inspects the ClientHello of a TLS connection before its handshake starts.

Replacing the context in `sni_callback` changes the server's certificate but not its verify mode,
so a host name that must not ask for a client certificate needs its own context from the start.
"""

import asyncio
import socket
import ssl

_HEADER_BYTES = 5
_MAX_HELLO_BYTES = 32 * 1024
# Peeked bytes keep the socket readable, so the rest of a partial ClientHello is polled for.
_POLL_INTERVAL_SECONDS = 0.02


class ServerNameReader:
    """Lets OpenSSL parse a copy of the ClientHello, and aborts before any key exchange."""

    def __init__(self) -> None:
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.sni_callback = self._record_name
        self._server_name: str | None = None

    async def peek_server_name(self, connection: socket.socket) -> str | None:
        """Return None if the client names no server or does not speak TLS. Consumes no byte."""
        await _wait_until_readable(connection)
        while content := connection.recv(_MAX_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT):
            incoming, self._server_name = ssl.MemoryBIO(), None
            incoming.write(content)
            try:
                self._context.wrap_bio(incoming, ssl.MemoryBIO(), server_side=True).do_handshake()
            except ssl.SSLWantReadError:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            except ssl.SSLError:
                return self._server_name
        raise ConnectionResetError("the client closed the connection before its ClientHello")

    def _record_name(self, _connection: object, server_name: str | None, _context: object) -> int:
        self._server_name = server_name
        return ssl.ALERT_DESCRIPTION_HANDSHAKE_FAILURE


def has_first_record(connection: socket.socket) -> bool:
    """Return whether the first TLS record, which holds the ClientHello, has arrived whole."""
    try:
        content = connection.recv(_MAX_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return False
    # The header ends with the record's length in two bytes (RFC 8446, section 5.1).
    return len(content) >= _HEADER_BYTES + int.from_bytes(content[:_HEADER_BYTES][-2:])


async def _wait_until_readable(connection: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection)

"""Messages between two processes of one operator, over a socket pair that only they hold."""

import asyncio
import contextlib
import pickle
import socket
import struct
from collections.abc import AsyncIterator
from typing import Any

_HEADER = struct.Struct("!I")


class Channel:
    """Delivers messages in order until either process exits.

    Both ends run the same program, so a message is a pickle.
    """

    def __init__(self) -> None:
        self._writer: asyncio.StreamWriter | None = None
        self._early_frames: list[bytes] = []

    def send_message(self, message: object) -> None:
        """Never blocks. A message is queued before the connection, and discarded after it."""
        content = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
        frame = _HEADER.pack(len(content)) + content
        if self._writer is None:
            self._early_frames.append(frame)
        elif not self._writer.is_closing():
            self._writer.write(frame)

    async def flush_messages(self) -> None:
        """Wait until all messages are written, so that a long computation does not delay them."""
        assert self._writer, "the channel is not connected"
        with contextlib.suppress(ConnectionError):
            await self._writer.drain()

    async def receive_messages(self, connection: socket.socket) -> AsyncIterator[Any]:
        """Connect this channel, and yield its messages until the other process closes it."""
        reader, self._writer = await asyncio.open_unix_connection(sock=connection)
        with (
            contextlib.closing(self._writer),
            contextlib.suppress(asyncio.IncompleteReadError, ConnectionError),
        ):
            if not self._writer.is_closing():
                self._writer.transport.set_write_buffer_limits(0)
                self._writer.write(b"".join(self._early_frames))
            self._early_frames.clear()
            while True:
                (size,) = _HEADER.unpack(await reader.readexactly(_HEADER.size))
                yield pickle.loads(await reader.readexactly(size))

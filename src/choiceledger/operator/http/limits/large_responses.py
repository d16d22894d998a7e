"""Bounds the memory of responses that their clients read slowly, or never.

A connection's buffers keep the size of the largest write, so a large body is written in chunks.
"""

import asyncio
import collections
from typing import NamedTuple

from aiohttp import web

CHUNK_BYTES = 2**16
MAX_UNSENT_BYTES = 2**27


class _Transfer(NamedTuple):
    caller: str
    body: bytes
    transport: asyncio.Transport


class UnsentBodies:
    """The large bodies that one HTTP process is sending. One that several share counts once."""

    def __init__(self) -> None:
        self._transfers: dict[int, _Transfer] = {}  # Oldest first.

    def add_transfer(self, key: int, transfer: _Transfer) -> None:
        """Beyond MAX_UNSENT_BYTES, drop the oldest bodies of the caller with the most."""
        self._transfers[key] = transfer
        while len(self._transfers) > 1:
            sizes = collections.Counter[str]()
            for each in {id(each.body): each for each in self._transfers.values()}.values():
                sizes[each.caller] += len(each.body)
            if sizes.total() <= MAX_UNSENT_BYTES:
                return
            [(caller, _)] = sizes.most_common(1)
            body = next(each.body for each in self._transfers.values() if each.caller == caller)
            for aborted_key in [key for key, each in self._transfers.items() if each.body is body]:
                self._transfers.pop(aborted_key).transport.abort()

    def remove_transfer(self, key: int) -> None:
        self._transfers.pop(key, None)


class LargeResponse(web.StreamResponse):
    """Sends the status, headers and body of response. aiohttp calls write_eof after the handler."""

    def __init__(
        self,
        response: web.Response,
        caller: str,
        transport: asyncio.Transport,
        unsent_bodies: UnsentBodies,
    ) -> None:
        super().__init__(status=response.status, headers=response.headers)
        assert isinstance(response.body, bytes)
        self.content_length = len(response.body)
        self._transfer: _Transfer | None = _Transfer(caller, response.body, transport)
        self._unsent_bodies = unsent_bodies

    async def write_eof(self, data: bytes = b"") -> None:
        # An idle connection may keep its last response, which must not keep the body.
        transfer, self._transfer = self._transfer, None
        if transfer is not None:
            self._unsent_bodies.add_transfer(id(self), transfer)
            try:
                for start in range(0, len(transfer.body), CHUNK_BYTES):
                    await self.write(transfer.body[start : start + CHUNK_BYTES])
            finally:
                self._unsent_bodies.remove_transfer(id(self))
        await super().write_eof(data)

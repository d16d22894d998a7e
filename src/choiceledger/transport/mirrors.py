"""Repeats a link's frames on a second connection, its mirror. See journal/slow-links.md.

TCP needs about two round trips to repair a lost segment, and holds back everything behind it. The
receiver takes each frame from the connection that delivers it first, so frames still arrive in
order and at most once. The primary connection carries every frame, and the link closes with it.

The server offers a mirror by sending a token on the primary. The client then dials the same address
and sends that token as its first frame. Each later frame on a mirror starts with its index.

Caller's obligation: no frame starts with _TOKEN_PREFIX, the byte that MessagePack never uses.
"""

import asyncio
import os
from collections.abc import Callable
from typing import NoReturn

from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Identity
from choiceledger.transport.links import MAX_WRITE_BUFFER_BYTES, Link, LinkHandler, maintain_link

_TOKEN_PREFIX = b"\xc1"
_INDEX_SIZE = 8
_MAX_EARLY_FRAME_COUNT = 4096
# A copy waits until a 2 Mbit/s link has sent the original, so that the two do not compete.
_SLOW_LINK_BYTES_PER_SECOND = 250_000
# TCP repairs a loss inside a longer frame while it sends the rest, so a copy would only add load.
_MAX_COPIED_FRAME_BYTES = 2**15


class _MirroredLink:
    def __init__(self, primary: Link, handler: LinkHandler) -> None:
        self.primary, self.peer, self.address = primary, primary.peer, primary.address
        self.mirror: Link | None = None
        self.token = b""
        self._handler = handler
        self._sent_count = self._primary_count = self._delivered_count = 0
        # By index. A short frame's copy overtakes a long one's, and a new mirror starts mid-stream.
        self._early_frames: dict[int, bytes] = {}
        self._early_byte_count = 0

    def send(self, frame: bytes) -> None:
        self.primary.send(frame)
        if self.mirror and len(frame) <= _MAX_COPIED_FRAME_BYTES:
            copy = self._sent_count.to_bytes(_INDEX_SIZE) + frame
            delay_seconds = len(frame) / _SLOW_LINK_BYTES_PER_SECOND
            asyncio.get_running_loop().call_later(delay_seconds, self.mirror.send, copy)
        self._sent_count += 1

    def close(self) -> None:
        self.primary.close()
        self._early_frames.clear()
        self.set_mirror(None)

    def watch_progress(self, callback: Callable[[], None]) -> None:
        self.primary.watch_progress(callback)

    def set_mirror(self, mirror: Link | None) -> None:
        if self.mirror:
            self.mirror.close()
        self.mirror = mirror

    def receive_frame(self, source: Link, frame: memoryview | bytes) -> None:
        if source is self.primary:
            index = self._primary_count
            self._primary_count += 1
        else:
            index, frame = int.from_bytes(frame[:_INDEX_SIZE]), frame[_INDEX_SIZE:]
        if index == self._delivered_count:
            self._deliver_frame(frame)
            while (early_frame := self._early_frames.pop(self._delivered_count, None)) is not None:
                self._early_byte_count -= len(early_frame)
                self._deliver_frame(early_frame)
        elif (
            0 < index - self._delivered_count <= _MAX_EARLY_FRAME_COUNT
            and self._early_byte_count + len(frame) <= MAX_WRITE_BUFFER_BYTES
        ):
            self._early_frames[index] = bytes(frame)
            self._early_byte_count += len(frame)

    def _deliver_frame(self, frame: memoryview | bytes) -> None:
        self._delivered_count += 1
        self._handler.handle_frame(self, frame)


class MirrorServer:
    """A `LinkHandler` that gives handler one link per peer. A new link closes the previous one."""

    def __init__(self, handler: LinkHandler) -> None:
        self._handler = handler
        self._links: dict[str, _MirroredLink] = {}

    def set_mirrored(self, peer_name: str, is_mirrored: bool) -> None:
        """Offer a mirror or withdraw the offer. The peer must use a MirrorClient."""
        current = self._links[peer_name]
        if is_mirrored != bool(current.token):
            current.token = _TOKEN_PREFIX + os.urandom(16) if is_mirrored else b""
            current.primary.send(current.token or _TOKEN_PREFIX)

    def handle_connect(self, link: Link) -> None:
        # The first frame of a peer's further connection shows whether it is a mirror.
        if link.peer.name not in self._links:
            self._start_link(link)

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        current = self._links.get(link.peer.name)
        if frame[:1] != _TOKEN_PREFIX:
            if current is None or link not in (current.primary, current.mirror):
                current = self._start_link(link)
            current.receive_frame(link, frame)
        elif current and link is not current.primary and frame == current.token:
            current.set_mirror(link)
        else:
            link.close()

    def handle_disconnect(self, link: Link) -> None:
        current = self._links.get(link.peer.name)
        if current and link is current.primary:
            self._end_link(link.peer)
        elif current and link is current.mirror:
            current.set_mirror(None)

    def _start_link(self, primary: Link) -> _MirroredLink:
        self._end_link(primary.peer)
        link = self._links[primary.peer.name] = _MirroredLink(primary, self._handler)
        self._handler.handle_connect(link)
        return link

    def _end_link(self, peer: Identity) -> None:
        if link := self._links.pop(peer.name, None):
            link.close()
            self._handler.handle_disconnect(link)


class MirrorClient:
    """A `LinkHandler` for `maintain_link`. It keeps a mirror open while the server offers one."""

    _link: _MirroredLink

    def __init__(self, credentials: Credentials, handler: LinkHandler) -> None:
        self._credentials = credentials
        self._handler = handler
        self._dialing: asyncio.Task[NoReturn] | None = None

    def handle_connect(self, link: Link) -> None:
        self._link = _MirroredLink(link, self._handler)
        self._handler.handle_connect(self._link)

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        if frame[:1] != _TOKEN_PREFIX:
            self._link.receive_frame(link, frame)
            return
        self._close_mirror()
        if frame != _TOKEN_PREFIX:
            handler, peer = _MirrorHandler(self._link, bytes(frame)), link.peer
            self._dialing = asyncio.create_task(
                maintain_link([link.address], self._credentials, peer.role, handler, peer.name)
            )

    def handle_disconnect(self, link: Link) -> None:
        self._close_mirror()
        self._handler.handle_disconnect(self._link)

    def _close_mirror(self) -> None:
        self._link.set_mirror(None)
        if self._dialing:
            self._dialing.cancel()


class _MirrorHandler:
    """The client's end of one link's successive mirrors."""

    def __init__(self, mirrored: _MirroredLink, token: bytes) -> None:
        self._mirrored = mirrored
        self._token = token

    def handle_connect(self, link: Link) -> None:
        link.send(self._token)
        self._mirrored.set_mirror(link)

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        self._mirrored.receive_frame(link, frame)

    def handle_disconnect(self, link: Link) -> None:
        if link is self._mirrored.mirror:
            self._mirrored.set_mirror(None)

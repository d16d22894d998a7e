"""Runs one relay on its directory."""

import contextlib
import functools
import logging
from pathlib import Path

from choiceledger.base.runtime import read_monotonic_ms, run_periodically
from choiceledger.protocol.messages import NodeToRelay, OperatorToRelay
from choiceledger.protocol.peer_links import LinkTable, OperatorDialer
from choiceledger.protocol.sync import MAX_STATEMENT_BYTES
from choiceledger.protocol.wire import create_decoder
from choiceledger.relay.core import TICK_INTERVAL_MS, RelayCore
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from choiceledger.transport.links import Link, serve_links
from choiceledger.transport.mirrors import MirrorServer

logger = logging.getLogger(__name__)

# Forwarding a request near the frame limit would close the link that all the nodes share.
_MAX_NODE_FRAME_BYTES = 4 * MAX_STATEMENT_BYTES

_decode_node_message = create_decoder(NodeToRelay)
_decode_operator_message = create_decoder(OperatorToRelay)


class _RelayDriver:
    def __init__(self, credentials: Credentials) -> None:
        self._operator_links, self._node_links = LinkTable(), LinkTable()
        self._dialer = OperatorDialer(credentials, self)
        self.node_handler = MirrorServer(self)
        self._core = RelayCore(
            credentials.operators,
            self._operator_links.send_message,
            self._node_links.send_message,
            read_monotonic_ms(),
            self.node_handler.set_mirrored,
        )

    def tick(self) -> None:
        self._core.tick(read_monotonic_ms())
        self._dialer.set_members(self._core.members)

    def handle_connect(self, link: Link) -> None:
        if link.peer.role is Role.OPERATOR:
            self._operator_links.add_link(link)
        else:
            self._node_links.add_link(link)
            self._core.connect_node(link.peer.name)
            link.watch_progress(functools.partial(self._core.record_activity, link.peer.name))

    def handle_disconnect(self, link: Link) -> None:
        if link.peer.role is Role.OPERATOR:
            if self._operator_links.remove_link(link):
                self._core.disconnect_operator(link.peer.name)
        elif self._node_links.remove_link(link):
            self._core.disconnect_node(link.peer.name)

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        if link.peer.role is Role.OPERATOR:
            if message := _decode_operator_message(frame):
                self._core.receive_from_operator(link.peer.name, message)
        elif len(frame) > _MAX_NODE_FRAME_BYTES:
            logger.warning("Closing the link to %s: a frame has %d bytes", link.peer, len(frame))
            link.close()
        elif message := _decode_node_message(frame):
            self._core.advance_clock(read_monotonic_ms())
            self._core.receive_from_node(link.peer.name, message)


async def run_relay(directory: Path, listen_address: str) -> None:
    """Run until cancelled."""
    credentials = Credentials.load(directory, Role.RELAY)
    driver = _RelayDriver(credentials)
    server = await serve_links(listen_address, credentials, {Role.NODE}, driver.node_handler)
    with contextlib.closing(server):
        logger.info("Relay %s listens on %s", credentials.identity.name, listen_address)
        await run_periodically(TICK_INTERVAL_MS, driver.tick)

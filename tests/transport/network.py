"""Servers and clients on the loopback interface, for one test."""

import asyncio
import contextlib

import msgspec
import uvloop

from choiceledger.transport.identity import Identity, Role
from choiceledger.transport.links import maintain_link, serve_links
from tests.transport.support import CredentialFactory, issue_expiring_credentials

# Trailing bytes, a string that is not UTF-8, and nesting beyond the recursion limit.
UNDECODABLE_FRAMES = (b"\0\0", b"\xa1\xff", b"\x91" * 100_000 + b"\0")


class RecordingHandler:
    def __init__(self):
        self.links = []
        self.frames = []
        self.disconnected = []

    def handle_connect(self, link):
        self.links.append(link)

    def handle_frame(self, link, frame):
        if frame in UNDECODABLE_FRAMES:
            msgspec.msgpack.decode(frame)
        if frame == b"failing":
            raise OSError("the disk is full")
        self.frames.append(bytes(frame))

    def handle_disconnect(self, link):
        self.disconnected.append(link)


class Network(contextlib.AsyncExitStack):
    """Loopback servers and clients that are closed at the end of a test."""

    def __init__(self, directory):
        super().__init__()
        self.factory = CredentialFactory(directory)
        self.node = self.factory.issue_credentials(Role.NODE, "node-1")

    def issue_expiring_credentials(self, role, remaining_seconds):
        identity, directory = Identity(role, "expiring"), self.factory.directory / "expiring"
        authority = self.factory.authority
        return issue_expiring_credentials(authority, identity, directory, remaining_seconds)

    async def start_server(self, name="relay-1", role=Role.RELAY, credentials=None, peer=Role.NODE):
        handler = RecordingHandler()
        credentials = credentials or self.factory.issue_credentials(role, name)
        handler.server = await serve_links("127.0.0.1:0", credentials, {peer}, handler)
        handler.port = handler.server.sockets[0].getsockname()[1]
        self.callback(handler.server.close)
        return handler

    def start_client(self, relays, credentials=None, role=Role.RELAY, name=None):
        handler = RecordingHandler()
        addresses = [f"127.0.0.1:{relay.port}" for relay in relays]
        handler.task = asyncio.create_task(
            maintain_link(addresses, credentials or self.node, role, handler, name)
        )
        self.callback(handler.task.cancel)
        return handler

    async def open_stream(self, relay, context=None):
        context = context or self.node.create_client_context(check_hostname=False)
        _, writer = await asyncio.open_connection("127.0.0.1", relay.port, ssl=context)
        self.callback(lambda: writer.transport.abort())  # A discarded writer would close itself.
        return writer


def with_network(test):
    async def run_test(directory):
        async with Network(directory) as network:
            await test(network)

    def run_on_event_loop(tmp_path):
        uvloop.run(run_test(tmp_path))

    return run_on_event_loop


async def wait_until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.005)

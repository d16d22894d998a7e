import asyncio
import contextlib
from unittest import mock

from choiceledger.transport.identity import Role
from choiceledger.transport.links import maintain_link, serve_links
from choiceledger.transport.mirrors import MirrorClient, MirrorServer
from tests.transport.network import RecordingHandler, wait_until, with_network


class MirroredPair:
    """A node and a relay, behind a proxy that can stall each connection."""

    def __init__(self):
        self.node, self.relay = RecordingHandler(), RecordingHandler()
        self.server = MirrorServer(self.relay)
        # For each connection, in the order of arrival.
        self.is_flowing, self.writers = [], []

    async def start(self, network):
        credentials = network.factory.issue_credentials(Role.RELAY, "relay-1")
        listener = await serve_links("127.0.0.1:0", credentials, {Role.NODE}, self.server)
        self.port = listener.sockets[0].getsockname()[1]
        proxy = await asyncio.start_server(self.forward_connection, "127.0.0.1", 0)
        addresses = [f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"]
        client = MirrorClient(network.node, self.node)
        task = asyncio.create_task(maintain_link(addresses, network.node, Role.RELAY, client))
        for close in (listener.close, proxy.close, task.cancel):
            network.callback(close)
        await wait_until(lambda: self.node.links and self.relay.links)
        await self.exchange_frames([b"before"])
        self.server.set_mirrored("node-1", True)
        await self.wait_for_mirror(2)
        return self

    async def forward_connection(self, reader, writer):
        self.is_flowing.append(is_flowing := asyncio.Event())
        self.writers.append(writer)
        is_flowing.set()

        async def copy_stream(source, target):
            with contextlib.suppress(OSError), contextlib.closing(target):
                while (chunk := await source.read(2**16)) and await is_flowing.wait():
                    if not target.is_closing():
                        target.write(chunk)

        relay_reader, relay_writer = await asyncio.open_connection("127.0.0.1", self.port)
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(
                copy_stream(reader, relay_writer), copy_stream(relay_reader, writer)
            )

    async def wait_for_mirror(self, connection_count):
        await wait_until(lambda: len(self.writers) == connection_count)
        await wait_until(lambda: self.relay.links[-1].mirror and self.node.links[-1].mirror)

    async def exchange_frames(self, frames):
        expected = [*self.node.frames, *frames]
        for frame in frames:
            self.node.links[-1].send(frame)
            self.relay.links[-1].send(frame)
        await wait_until(lambda: self.node.frames == self.relay.frames == expected)


@with_network
async def test_frames_arrive_once_and_in_order_while_either_connection_stalls(network):
    pair = await MirroredPair().start(network)
    for index in (0, 1, 0):
        pair.is_flowing[index].clear()
        await pair.exchange_frames([b"first", bytes(5000)])
        pair.is_flowing[index].set()
    # The short frame's copy overtakes the long one's.
    await pair.exchange_frames([bytes(20_000), b"last"])


@with_network
async def test_reordered_copies_arrive_while_the_primary_stalls(network):
    pair = await MirroredPair().start(network)
    pair.is_flowing[0].clear()
    await pair.exchange_frames([bytes([index]) * (10_000, 1)[index % 2] for index in range(12)])


@with_network
async def test_lost_mirror_is_replaced_without_closing_the_link(network):
    pair = await MirroredPair().start(network)
    pair.writers[1].close()
    await pair.wait_for_mirror(3)
    pair.is_flowing[0].clear()
    await pair.exchange_frames([b"after"])
    assert pair.node.disconnected == pair.relay.disconnected == []


@with_network
async def test_withdrawn_offer_closes_only_the_mirror(network):
    pair = await MirroredPair().start(network)
    pair.server.set_mirrored("node-1", False)
    await wait_until(pair.writers[1].is_closing)
    await pair.exchange_frames([b"after"])
    assert (len(pair.writers), pair.relay.disconnected) == (2, [])


@with_network
async def test_mirror_closes_with_its_primary(network):
    pair = await MirroredPair().start(network)
    pair.writers[0].close()
    await wait_until(lambda: len(pair.node.links) == len(pair.relay.links) == 2)
    await wait_until(pair.writers[1].is_closing)
    await pair.exchange_frames([b"after"])
    assert pair.relay.disconnected == pair.relay.links[:1]


@with_network
async def test_wrong_token_is_refused_and_any_other_frame_replaces_the_link(network):
    pair = await MirroredPair().start(network)
    twin = network.start_client([pair])
    await wait_until(lambda: twin.links)
    twin.links[0].send(b"\xc1" + bytes(16))
    await wait_until(lambda: len(twin.links) == 2)
    assert not pair.relay.disconnected
    twin.links[1].send(b"twin")
    await wait_until(lambda: pair.relay.frames == [b"before", b"twin"])
    assert pair.relay.disconnected == pair.relay.links[:1]


@with_network
async def test_long_frame_is_not_copied_and_shows_progress_before_it_is_complete(network):
    pair, frame_counts = await MirroredPair().start(network), []
    pair.node.links[-1].watch_progress(lambda: frame_counts.append(len(pair.node.frames)))
    mirror = pair.relay.links[-1].mirror
    with mock.patch.object(mirror, "send", wraps=mirror.send) as send_copy:
        await pair.exchange_frames([bytes(2**18), b"short"])
        await wait_until(lambda: send_copy.called)
        await asyncio.sleep(1.1)  # The long frame's copy would be due by then.
    assert [len(call.args[0]) < 100 for call in send_copy.mock_calls] == [True]
    assert frame_counts[0] == 1

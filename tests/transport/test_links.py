import asyncio
import functools
import random
import socket
import ssl
import struct
import time
from unittest import mock

import pytest

from choiceledger.transport import links
from choiceledger.transport.addresses import AddressError
from choiceledger.transport.identity import Role
from choiceledger.transport.links import MAX_FRAME_BYTES, serve_links
from tests.transport.network import (
    UNDECODABLE_FRAMES,
    RecordingHandler,
    wait_until,
    with_network,
)
from tests.transport.support import CredentialFactory


@with_network
async def test_frames_of_every_size_arrive_in_order_on_concurrent_links(network):
    relay = await network.start_server()
    clients = [network.start_client([relay]) for _ in range(2)]
    await wait_until(lambda: len(relay.links) == 2 and all(client.links for client in clients))
    assert relay.links[0].peer == network.node.identity
    assert clients[0].links[0].peer.name == "relay-1"
    generator = random.Random(1)
    sizes = [0, 1, 65531, 65532, 65533, 3, MAX_FRAME_BYTES, 200_000, 7]
    expected = [[bytes([tag]) * size for size in sizes[1:]] for tag in (1, 2)]
    for client, frames in zip(clients, expected, strict=True):
        for frame in frames:
            client.links[0].send(frame)
    replies = [generator.randbytes(size) for size in sizes]
    for link in relay.links:
        for reply in replies:
            link.send(reply)
    await wait_until(lambda: len(relay.frames) == 16 and all(len(c.frames) == 9 for c in clients))
    assert [[frame for frame in relay.frames if frame[0] == tag] for tag in (1, 2)] == expected
    assert all(client.frames == replies for client in clients)


@with_network
async def test_frames_split_at_every_byte_are_reassembled(network):
    relay = await network.start_server()
    writer = await network.open_stream(relay)
    for byte in b"\0\0\0\3abc\0\0\0\0\0\0\0\2de":
        writer.write(bytes([byte]))
        await asyncio.sleep(0.002)
    await wait_until(lambda: len(relay.frames) == 3)
    assert relay.frames == [b"abc", b"", b"de"]


@with_network
async def test_operators_exchange_an_oversized_entry_of_an_earlier_release(network):
    server = await network.start_server("north", Role.OPERATOR, peer=Role.OPERATOR)
    credentials = network.factory.issue_credentials(Role.OPERATOR, "south")
    client = network.start_client([server], credentials, Role.OPERATOR)
    await wait_until(lambda: client.links)
    sizes = [3 * MAX_FRAME_BYTES, 1]
    for size in sizes:
        client.links[0].send(bytes(size))
    await wait_until(lambda: len(server.frames) == 2 or client.disconnected)
    assert list(map(len, server.frames)) == sizes


@with_network
async def test_oversized_frame_closes_the_link_in_either_direction(network):
    relay = await network.start_server()
    (await network.open_stream(relay)).write(struct.pack("!I", MAX_FRAME_BYTES + 1))
    await wait_until(lambda: relay.disconnected)
    await network.open_stream(relay)
    await wait_until(lambda: len(relay.links) == 2)
    relay.links[1].send(bytes(MAX_FRAME_BYTES + 1))
    await wait_until(lambda: len(relay.disconnected) == 2)
    assert relay.disconnected == relay.links


@with_network
async def test_undecodable_frame_closes_only_its_link(network):
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    relay = await network.start_server()
    faulty, healthy = network.start_client([relay]), network.start_client([relay])
    await wait_until(lambda: faulty.links and healthy.links)
    for frame in UNDECODABLE_FRAMES:
        link = faulty.links[-1]
        link.send(frame)
        link.send(b"discarded")
        await wait_until(lambda link=link: faulty.links[-1] is not link)
    healthy.links[0].send(b"delivered")
    await wait_until(lambda: relay.frames)
    assert relay.frames == [b"delivered"]
    assert (len(relay.disconnected), healthy.disconnected, errors) == (3, [], [])


@with_network
async def test_other_handler_errors_reach_the_event_loop(network):
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    relay = await network.start_server()
    client = network.start_client([relay])
    await wait_until(lambda: client.links)
    client.links[0].send(b"failing")
    await wait_until(lambda: relay.disconnected)
    assert [str(error["exception"]) for error in errors] == ["the disk is full"]


@with_network
async def test_link_closes_when_its_peer_does_not_read(network):
    relay = await network.start_server()
    writer = await network.open_stream(relay)
    await wait_until(lambda: relay.links)
    writer.transport.pause_reading()
    for _ in range(64):
        relay.links[0].send(bytes(2**20))
        await asyncio.sleep(0)
    await wait_until(lambda: relay.disconnected)
    assert "write buffer" in relay.links[0].close_reason


@with_network
async def test_close_sends_queued_frames_and_the_client_dials_the_next_address(network):
    first, second = await network.start_server(), await network.start_server("relay-2")
    client = network.start_client([first, second])
    await wait_until(lambda: first.links)
    first.links[0].send(b"last")
    first.links[0].close()
    first.links[0].send(b"discarded")
    assert not first.disconnected
    await wait_until(lambda: len(client.links) == 2)
    assert [link.peer.name for link in client.links] == ["relay-1", "relay-2"]
    assert client.frames == [b"last"]
    client.task.cancel()
    await wait_until(lambda: second.disconnected)
    assert (first.disconnected, client.disconnected) == (first.links, client.links)


@with_network
async def test_client_skips_stopped_silent_and_unexpected_servers(network):
    patch = network.enter_context(pytest.MonkeyPatch.context())
    stopped, other, expected = [await network.start_server(f"relay-{i}") for i in range(3)]
    stopped.server.close()
    silent = RecordingHandler()
    silent.port = network.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
    patch.setattr(links, "HANDSHAKE_TIMEOUT_SECONDS", 0.3)
    client = network.start_client([stopped, silent, other, expected], name="relay-2")
    await wait_until(lambda: client.links)
    assert [link.peer.name for link in client.links] == ["relay-2"]
    assert not client.disconnected


@with_network
async def test_client_skips_a_server_that_froze_together_with_its_own(network):
    patch = network.enter_context(pytest.MonkeyPatch.context())
    patch.setattr(links, "HANDSHAKE_TIMEOUT_SECONDS", 600)
    first, frozen, expected = [await network.start_server(f"relay-{i}") for i in range(3)]
    asyncio.get_running_loop().remove_reader(frozen.server.sockets[0])
    client = network.start_client([first, frozen, expected])
    await wait_until(lambda: client.links)
    await asyncio.sleep(1.1 * links.MAX_BACKOFF_SECONDS)
    client.links[0].close()
    await wait_until(lambda: expected.links)


def test_next_address_is_on_another_host():
    assert links.interleave_hosts(["a:1", "a:2", "b:1", "b:2"]) == ["a:1", "b:1", "a:2", "b:2"]


@with_network
async def test_client_rejects_a_server_with_another_role(network):
    relay = await network.start_server()
    operator = await network.start_server("north", Role.OPERATOR)
    client = network.start_client([relay, operator], role=Role.OPERATOR)
    await wait_until(lambda: client.links)
    assert [link.peer.name for link in client.links] == ["north"]


@with_network
async def test_server_rejects_other_roles_and_other_consortia(network):
    relay = await network.start_server()
    researcher = network.factory.issue_credentials(Role.RESEARCHER, "researcher-1")
    other_factory = CredentialFactory(network.factory.directory / "other")
    foreign_node = other_factory.issue_credentials(Role.NODE, "node-1")
    foreign_node.authority_der = network.node.authority_der
    clients = [network.start_client([relay], party) for party in (researcher, foreign_node)]
    await wait_until(lambda: all(len(client.disconnected) >= 2 for client in clients))
    assert not relay.links


@with_network
async def test_server_rejects_an_expired_certificate(network):
    relay = await network.start_server()
    client = network.start_client([relay], network.issue_expiring_credentials(Role.NODE, -60))
    await wait_until(lambda: len(client.disconnected) >= 2)
    assert not relay.links


@with_network
async def test_client_rejects_an_expired_certificate(network):
    credentials = network.issue_expiring_credentials(Role.RELAY, -60)
    expired, valid = (
        await network.start_server(credentials=credentials),
        await network.start_server(),
    )
    client = network.start_client([expired, valid])
    await wait_until(lambda: client.links)
    assert [link.peer.name for link in client.links] == ["relay-1"]
    assert not expired.links


@with_network
async def test_open_link_closes_when_the_certificate_of_its_peer_expires(network):
    relay = await network.start_server()
    lifetime_seconds = 1
    while not relay.links:  # On a slow machine, the certificate can expire before the handshake.
        lifetime_seconds *= 2
        credentials = network.issue_expiring_credentials(Role.NODE, lifetime_seconds)
        client = network.start_client([relay], credentials)
        await wait_until(lambda client=client: relay.links or client.disconnected)
    await wait_until(lambda: relay.disconnected)
    assert "expired" in relay.links[0].close_reason
    assert time.time() >= credentials.expires_at.timestamp()


@with_network
async def test_server_rejects_tls_1_2(network):
    relay = await network.start_server()
    context = network.node.create_client_context(check_hostname=False)
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(OSError):
        await network.open_stream(relay, context)
    assert not relay.links


@pytest.mark.skipif(not hasattr(socket, "TCP_USER_TIMEOUT"), reason="needs Linux")
@with_network
async def test_both_ends_have_tcp_timeouts(network):
    relay = await network.start_server()
    client = network.start_client([relay])
    await wait_until(lambda: relay.links and client.links)
    for link in (relay.links[0], client.links[0]):
        connection = link._transport.get_extra_info("socket")
        get_option = functools.partial(connection.getsockopt, socket.IPPROTO_TCP)
        assert (get_option(socket.TCP_USER_TIMEOUT), get_option(socket.TCP_KEEPIDLE)) == (5000, 2)
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)


@with_network
async def test_address_in_use_is_named(network):
    address = f"127.0.0.1:{(await network.start_server()).port}"
    with pytest.raises(AddressError, match=f"cannot listen on {address}"):
        await serve_links(address, network.node, {Role.NODE}, RecordingHandler())


@with_network
async def test_unexpected_failure_of_one_dial_does_not_end_dialling(network):
    relay = await network.start_server()
    with mock.patch.object(links, "_connect_socket", side_effect=RuntimeError) as connect_socket:
        client = network.start_client([relay])
        await wait_until(lambda: connect_socket.called)
    await wait_until(lambda: client.links or client.task.done())
    assert client.links

"""The limits on handshakes. Linux routes all of 127.0.0.0/8 to the loopback interface."""

import asyncio
import contextlib
import socket
import sys
import time
from unittest import mock

import pytest

from choiceledger.operator.http.server import close_surplus_connections
from choiceledger.transport import listener
from choiceledger.transport.identity import Role
from choiceledger.transport.source_history import SourceHistory
from tests.cluster.handshake_flood import create_client_hello
from tests.transport.network import wait_until, with_network

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs several loopback addresses")


def open_silent_connections(network, relay, source_hosts):
    """Each connection holds a handshake slot or a queue slot until the server closes it."""
    endpoint = "127.0.0.1", relay.port
    return [
        network.enter_context(socket.create_connection(endpoint, source_address=(host, 0)))
        for host in source_hosts
    ]


def count_closed(connections):
    closed_count = 0
    for connection in connections:
        with contextlib.suppress(BlockingIOError):
            closed_count += connection.recv(1, socket.MSG_DONTWAIT) == b""
    return closed_count


def set_limits(network, **limits):
    patch = network.enter_context(pytest.MonkeyPatch.context())
    timeouts = {
        "HANDSHAKE_TIMEOUT_SECONDS": 600,
        "QUEUE_TIMEOUT_SECONDS": 600,
        "DEDICATED_QUEUE_TIMEOUT_SECONDS": 600,
        "OVERDUE_SECONDS": 600,
    }
    for name, value in (timeouts | limits).items():
        patch.setattr(listener, name, value)


@with_network
async def test_source_that_fills_the_queue_does_not_block_another(network):
    set_limits(network, MAX_QUEUED_CONNECTION_COUNT=20, MAX_HANDSHAKE_COUNT_PER_SOURCE=4)
    relay = await network.start_server()
    connections = open_silent_connections(network, relay, ["127.0.0.2"] * 4)
    await wait_until(lambda: len(relay.server._handshakes) == 4)
    connections += open_silent_connections(network, relay, ["127.0.0.2"] * 50)
    await wait_until(lambda: count_closed(connections) == 30)
    network.start_client([relay])
    await wait_until(lambda: relay.links)
    assert count_closed(connections) == 31


@with_network
async def test_oldest_unfinished_handshake_is_aborted_at_the_limit(network):
    set_limits(network, MAX_HANDSHAKE_COUNT=8)
    relay = await network.start_server()
    connections = open_silent_connections(network, relay, [f"127.0.1.{i}" for i in range(1, 21)])
    await wait_until(lambda: count_closed(connections[:12]) == 12)
    network.start_client([relay])
    await wait_until(lambda: relay.links and count_closed(connections[:13]) == 13)
    assert count_closed(connections[13:]) == 0


@with_network
async def test_sources_take_turns_and_close_drops_the_queue(network):
    set_limits(network, HANDSHAKE_INTERVAL_SECONDS=600)
    relay = await network.start_server()
    hosts = ["127.0.0.2"] * 5 + ["127.0.0.3"] * 2
    connections = open_silent_connections(network, relay, hosts)
    await wait_until(lambda: relay.server._queued_count == 6)
    for _ in range(3):
        relay.server._start_next_handshake()
    sources = [source for source, _ in relay.server._handshakes.values()]
    assert sources == ["127.0.0.2", "127.0.0.3"] * 2
    await asyncio.sleep(0.01)
    relay.server.close()
    await wait_until(lambda: count_closed(connections) == len(connections))


@with_network
async def test_slow_event_loop_starts_several_handshakes_per_iteration(network):
    """An operator that is catching up spends tens of milliseconds in each iteration."""
    set_limits(network)
    relay = await network.start_server()
    open_silent_connections(network, relay, ["127.0.0.2"] * 30)
    for _ in range(10):
        time.sleep(0.06)
        await asyncio.sleep(0)
    assert len(relay.server._handshakes) == 30


@with_network
async def test_connection_is_closed_after_the_queue_timeout(network):
    set_limits(network, QUEUE_TIMEOUT_SECONDS=0.5, MAX_HANDSHAKE_COUNT_PER_SOURCE=1)
    relay = await network.start_server()
    connections = open_silent_connections(network, relay, ["127.0.0.2"] * 5)
    await wait_until(lambda: count_closed(connections[1:]) == 4)
    assert count_closed(connections[:1]) == 0


@with_network
async def test_connections_are_refused_until_a_listener_has_the_socket(network):
    [server_socket] = await listener.bind_sockets("127.0.0.1:0")
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(server_socket.getsockname())
    with contextlib.closing(listener.TlsListener([server_socket], mock.Mock(), asyncio.Protocol)):
        socket.create_connection(server_socket.getsockname()).close()


def test_ipv6_addresses_of_one_subnet_are_one_source():
    hosts = ["2001:db8::1", "2001:db8::ffff:2", "2001:db8:0:1::1", "fe80::1%eth0"]
    first, same_subnet, *others = map(listener.get_source, hosts)
    assert first == same_subnet and first not in others


def test_surplus_connections_are_the_oldest_of_the_largest_source():
    hosts = ["127.0.0.1", *["127.0.0.2"] * 4, "127.0.0.3"]
    transports = [mock.Mock(**{"get_extra_info.return_value": (host, 1)}) for host in hosts]
    close_surplus_connections(transports, kept_count=4)
    assert [index for index, each in enumerate(transports) if each.abort.called] == [1, 2]


async def start_dedicated_listeners(network, count, lagging_index=None):
    [shared] = await listener.bind_sockets("127.0.0.1:0")
    credentials = network.factory.issue_credentials(Role.RELAY, "relay-1")
    arguments = credentials.create_server_context(), asyncio.Protocol
    with shared:
        servers = [
            listener.TlsListener(
                [shared.dup()],
                *arguments,
                listener.DedicatedProcess(
                    index, count, mock.Mock(return_value=index == lagging_index)
                ),
            )
            for index in range(count)
        ]
        for server in servers:
            network.enter_context(contextlib.closing(server)).port = shared.getsockname()[1]
    return servers


@with_network
async def test_dedicated_listener_needs_no_interval_and_does_not_spin_at_the_limit(network):
    set_limits(network, HANDSHAKE_INTERVAL_SECONDS=600, MAX_HANDSHAKE_COUNT_PER_SOURCE=20)
    [server] = await start_dedicated_listeners(network, 1)
    open_silent_connections(network, server, ["127.0.0.2"] * 30)
    await wait_until(lambda: (len(server._handshakes), server._queued_count) == (20, 10))
    await wait_until(lambda: hasattr(server._timer, "when"))
    timer = server._timer
    await asyncio.sleep(0.05)
    assert server._timer is timer


@with_network
async def test_slow_and_silent_clients_do_not_block_another_of_their_address(network):
    set_limits(network, QUEUE_TIMEOUT_SECONDS=0)
    [server] = await start_dedicated_listeners(network, 1)
    hello = create_client_hello()
    connections = open_silent_connections(network, server, ["127.0.0.1"] * 300)
    for connection in connections[::2]:
        connection.sendall(hello)
    context = network.node.create_client_context(check_hostname=False)
    connecting = asyncio.create_task(asyncio.open_connection("127.0.0.1", server.port, ssl=context))
    await wait_until(connecting.done)
    connecting.result()[1].close()
    assert count_closed(connections) == 0


@with_network
async def test_abandoned_connections_get_no_handshake(network):
    [server] = await start_dedicated_listeners(network, 1)
    server._create_protocol = mock.Mock(side_effect=asyncio.Protocol)
    for connection in open_silent_connections(network, server, ["127.0.0.2"] * 10)[:-1]:
        connection.sendall(create_client_hello())
        connection.close()
    await wait_until(lambda: server._create_protocol.called and not server._queued_count)
    assert server._create_protocol.call_count == 1


@with_network
async def test_lagging_process_accepts_only_what_the_other_leaves(network):
    set_limits(network, time=mock.Mock(**{"monotonic.return_value": 0}))
    lagging, current = await start_dedicated_listeners(network, 2, lagging_index=0)
    open_silent_connections(network, current, ["127.0.0.2"] * 5)
    await wait_until(lambda: len(current._handshakes) == 5)
    current.close()
    open_silent_connections(network, lagging, ["127.0.0.2"])
    await wait_until(lambda: len(lagging._handshakes) == 1)


@with_network
async def test_connection_goes_to_the_process_in_turn_unless_that_is_stalled(network):
    clock = mock.Mock()
    set_limits(network, time=clock, ACCEPT_TURN_SECONDS=1)
    servers = await start_dedicated_listeners(network, 2)

    async def connect_in_turn(turn_index, expected_counts):
        await asyncio.sleep(5 * listener.ACCEPT_DELAY_SECONDS)
        clock.monotonic.return_value = turn_index
        open_silent_connections(network, servers[0], ["127.0.0.2"])
        await wait_until(lambda: [len(each._handshakes) for each in servers] == expected_counts)

    for turn_index, expected_counts in enumerate(([1, 0], [1, 1], [2, 1], [2, 2])):
        await connect_in_turn(turn_index, expected_counts)
    asyncio.get_running_loop().remove_reader(servers[0].sockets[0])
    await connect_in_turn(0, [2, 3])


@with_network
async def test_recent_connection_precedes_only_an_excessive_backlog(network):
    set_limits(network, MAX_HANDSHAKE_BATCH_SIZE=0, MAX_HANDSHAKE_COUNT_PER_SOURCE=1000)
    [server] = await start_dedicated_listeners(network, 1)
    open_silent_connections(network, server, ["127.0.0.1"] * 300)
    await wait_until(lambda: server._queued_count == 300)
    server._timer.cancel()
    set_limits(network, MAX_HANDSHAKE_BATCH_SIZE=1)
    server._loop = loop = mock.Mock(wraps=server._loop, call_later=mock.Mock())
    for handshake_seconds, is_overloaded in ((0.02, False), (0.2, True)):
        for _ in range(60):
            previous_time = loop.time()
            loop.time.return_value = previous_time + handshake_seconds
            server._serve_queues(previous_time)
        [recent] = open_silent_connections(network, server, ["127.0.0.1"])
        queue, expected_count = server._queues["127.0.0.1"], server._queued_count + 1
        await wait_until(lambda count=expected_count: server._queued_count == count)
        assert server._start_next_handshake()
        assert (queue[-1].connection.getpeername() != recent.getsockname()) == is_overloaded
    await asyncio.sleep(0)


@with_network
async def test_overdue_connections_yield_their_slots_to_their_own_source(network):
    set_limits(network, MAX_HANDSHAKE_COUNT=1, MAX_HANDSHAKE_COUNT_PER_SOURCE=1)
    set_limits(network, MAX_QUEUED_CONNECTION_COUNT=2)
    [server] = await start_dedicated_listeners(network, 1)
    hello, connections = create_client_hello(), []
    for count in range(1, 17):
        connections += open_silent_connections(network, server, ["127.0.0.1"])
        if count <= 8:
            connections[-1].sendall(hello)
        await wait_until(lambda n=count: len(server._handshakes) + server._queued_count == n)
    assert (len(server._handshakes), server._queued_count) == (8, 8)
    set_limits(network, OVERDUE_SECONDS=0)
    context = network.node.create_client_context(check_hostname=False)
    _, writer = await asyncio.open_connection("127.0.0.1", server.port, ssl=context)
    writer.close()
    assert count_closed(connections[8:]) == 1


@with_network
async def test_wait_of_a_new_address_does_not_grow_with_the_flooding_addresses(network):
    set_limits(network, MAX_HANDSHAKE_BATCH_SIZE=0)
    [server] = await start_dedicated_listeners(network, 1)
    hosts = [f"127.0.1.{index}" for index in range(1, 201)]
    open_silent_connections(network, server, [*hosts, *hosts, "127.0.0.1"])
    await wait_until(lambda: server._queued_count == 401)
    for _ in range(100):
        server._start_next_handshake()
    assert "127.0.0.1" not in server._queues


@with_network
async def test_addresses_that_reconnect_from_many_networks_do_not_precede_a_new_one(network):
    set_limits(network, MAX_HANDSHAKE_BATCH_SIZE=0, MAX_HANDSHAKE_COUNT=2)
    [server] = await start_dedicated_listeners(network, 1)
    hosts = [f"127.1.{index}.1" for index in range(100)]
    for new_hosts in ([], ["127.0.0.1"]):
        open_silent_connections(network, server, [*hosts, *new_hosts])
        await wait_until(lambda extra=new_hosts: server._queued_count == 100 + len(extra))
        for _ in range(2 if new_hosts else 100):
            server._start_next_handshake()
            await asyncio.sleep(0)
    assert "127.0.0.1" not in server._queues
    for _ in range(99):  # These exceed the limit of 32 unfinished handshakes.
        server._start_next_handshake()
        await asyncio.sleep(0)
    assert "127.0.0.1" in [source for source, _ in server._handshakes.values()]


@with_network
async def test_address_that_completes_many_handshakes_precedes_one_that_abandons_few(network):
    [server] = await start_dedicated_listeners(network, 1)
    context = network.node.create_client_context(check_hostname=False)
    open_silent_connections(network, server, ["127.1.0.1"] * 2)
    for _ in range(10):
        _, writer = await asyncio.open_connection("127.0.0.1", server.port, ssl=context)
        await wait_until(lambda: len(server._handshakes) == 2)
        writer.close()
    count_connections = server._history.count_connections
    assert count_connections("127.0.0.1") + 1 < count_connections("127.1.0.1")


@with_network
async def test_burst_from_a_shared_address_precedes_many_addresses_that_abandon_few(network):
    [server] = await start_dedicated_listeners(network, 1)
    hosts = [f"127.1.{index}.1" for index in range(200)]
    open_silent_connections(network, server, hosts)
    await wait_until(lambda: len(server._handshakes) == 200)
    set_limits(network, MAX_HANDSHAKE_BATCH_SIZE=0)
    open_silent_connections(network, server, hosts)
    context = network.node.create_client_context(check_hostname=False)
    connections = asyncio.gather(
        *(asyncio.open_connection("127.0.0.1", server.port, ssl=context) for _ in range(30))
    )
    await wait_until(lambda: server._queued_count == 230)
    for _ in range(60):
        server._start_next_handshake()
        await wait_until(
            lambda: all(each != "127.0.0.1" for each, _ in server._handshakes.values())
        )
    assert "127.0.0.1" not in server._queues
    for _, writer in await connections:
        writer.close()


def test_addresses_of_a_flooding_network_count_as_active():
    history = SourceHistory()
    sources = [listener.get_source(f"2001:db8:1:{index:x}::1") for index in range(1000)]
    other = listener.get_source("2001:db8:2::1")
    for source in [*sources, other, other]:
        history.record_connection(source, 0)
    assert history.count_connections(other) < history.count_connections(sources[-1])
    for now in (60, 120):
        history.record_connection(other, now)
    assert history.count_connections(sources[-1]) == 0


@with_network
async def test_flood_that_fills_the_queue_refuses_its_own_address_and_admits_another(network):
    """A closed connection tells the resident's client at once that it has sent nothing."""
    set_limits(network, MAX_HANDSHAKE_BATCH_SIZE=0, MAX_QUEUED_CONNECTION_COUNT=5)
    [server] = await start_dedicated_listeners(network, 1)
    flood = open_silent_connections(network, server, ["127.0.0.1"] * 40)
    resident, retry = open_silent_connections(network, server, ["127.0.0.1", "127.1.0.1"])
    flood += open_silent_connections(network, server, ["127.0.0.1"] * 40)
    await wait_until(lambda: count_closed([*flood, resident, retry]) == 62)
    assert (count_closed([resident]), count_closed([retry])) == (1, 0)


def record_handshakes(history, source, started_count, completed_count):
    for index in range(started_count):
        history.record_connection(source, 0)
        history.record_started_handshake(source)
        if index < completed_count:
            history.record_completed_handshake(source)


def test_busy_address_precedes_a_flooding_one_that_completes_some_handshakes():
    history = SourceHistory()
    record_handshakes(history, "127.0.0.1", 1500, 1500)
    record_handshakes(history, "127.1.0.1", 2, 1)
    assert history.count_connections("127.0.0.1") < history.count_connections("127.1.0.1")


@pytest.mark.parametrize("flood_count", [1, 4, 100])
def test_busy_address_precedes_a_flooding_one_that_completes_every_handshake(flood_count):
    history = SourceHistory()
    record_handshakes(history, "127.0.0.1", 1500, 1470)
    record_handshakes(history, "127.1.0.1", flood_count, flood_count)
    for index in range(250):  # A browser opens up to 6 connections.
        history.record_resident("127.0.0.1", bytes([index]))
    assert history.count_connections("127.0.0.1") < history.count_connections("127.1.0.1")


def test_flood_gains_no_priority_from_one_key_or_from_the_residents_of_its_address():
    history = SourceHistory()
    flooding_sources = "127.1.0.1", "127.2.0.1", "127.3.0.1"
    for source, count in zip(flooding_sources, (100, 4, 10_000), strict=True):
        record_handshakes(history, source, count, count)
        for _ in range(count):
            history.record_resident(source, b"key")
    for index in range(250):
        history.record_resident(flooding_sources[-1], bytes([index]))
    history.record_connection("127.0.0.1", 0)
    assert min([*flooding_sources, "127.0.0.1"], key=history.count_connections) == "127.0.0.1"

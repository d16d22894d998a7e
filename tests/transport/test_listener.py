"""The limits on handshakes. Linux routes all of 127.0.0.0/8 to the loopback interface."""

import asyncio
import contextlib
import socket
import sys
import time
from dataclasses import replace
from unittest import mock

import pytest

from choiceledger.operator.http.server import close_surplus_connections
from choiceledger.transport import listener
from choiceledger.transport.handshake_scheduler import SHARED_LIMITS
from choiceledger.transport.identity import Role
from choiceledger.transport.listener import DedicatedProcess
from choiceledger.transport.source_history import SourceHistory
from tests.cluster.handshake_flood import create_client_hello
from tests.transport.network import wait_until, with_network

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs several loopback addresses")
ONLY_PROCESS = DedicatedProcess(0, 1)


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


async def start_listeners(network, processes=(None,), history=None, **limits):
    """Return a listener for each process. Its handshake_count is that of the started handshakes.

    limits apply to a listener without a process, and only they set its timeouts.
    """
    [shared] = await listener.bind_sockets("127.0.0.1:0")
    context = network.factory.issue_credentials(Role.RELAY, "relay-1").create_server_context()
    timeouts = {"queue_timeout_seconds": 600, "handshake_timeout_seconds": 600}

    def start_listener(process):
        def create_protocol():
            server.handshake_count += 1
            return asyncio.Protocol()

        own_limits = None if process else replace(SHARED_LIMITS, **timeouts | limits)
        server = listener.TlsListener(
            [shared.dup()], context, create_protocol, process, history, own_limits
        )
        server.port, server.handshake_count = shared.getsockname()[1], 0
        return network.enter_context(contextlib.closing(server))

    with shared:
        return list(map(start_listener, processes))


async def complete_handshake(network, server):
    context = network.node.create_client_context(check_hostname=False)
    connecting = asyncio.create_task(asyncio.open_connection("127.0.0.1", server.port, ssl=context))
    await wait_until(connecting.done)
    connecting.result()[1].close()


@with_network
async def test_source_that_fills_the_queue_does_not_block_another(network):
    [server] = await start_listeners(network, max_queued_count=20, max_source_handshake_count=4)
    connections = open_silent_connections(network, server, ["127.0.0.2"] * 4)
    await wait_until(lambda: server.handshake_count == 4)
    connections += open_silent_connections(network, server, ["127.0.0.2"] * 50)
    await wait_until(lambda: count_closed(connections) == 30)
    await complete_handshake(network, server)
    assert count_closed(connections) == 31


@with_network
async def test_oldest_unfinished_handshake_is_aborted_at_the_limit(network):
    [server] = await start_listeners(network, max_handshake_count=8)
    connections = open_silent_connections(network, server, [f"127.0.1.{i}" for i in range(1, 21)])
    await wait_until(lambda: count_closed(connections[:12]) == 12)
    await complete_handshake(network, server)
    await wait_until(lambda: count_closed(connections[:13]) == 13)
    assert count_closed(connections[13:]) == 0


@with_network
async def test_close_drops_the_queue_and_the_unfinished_handshakes(network):
    [server] = await start_listeners(network, max_source_handshake_count=2)
    connections = open_silent_connections(network, server, ["127.0.0.2"] * 5 + ["127.0.0.3"] * 2)
    await wait_until(lambda: server.handshake_count == 4)
    assert server.has_queued_connections
    server.close()
    await wait_until(lambda: count_closed(connections) == len(connections))


@with_network
async def test_slow_event_loop_starts_several_handshakes_per_iteration(network):
    """An operator that is catching up spends tens of milliseconds in each iteration."""
    [server] = await start_listeners(network)
    open_silent_connections(network, server, ["127.0.0.2"] * 30)
    for _ in range(10):
        time.sleep(0.06)
        await asyncio.sleep(0)
    assert server.handshake_count == 30


@with_network
async def test_connection_is_closed_after_the_queue_timeout(network):
    [server] = await start_listeners(
        network, queue_timeout_seconds=0.5, max_source_handshake_count=1
    )
    connections = open_silent_connections(network, server, ["127.0.0.2"] * 5)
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


@with_network
async def test_slow_and_silent_clients_do_not_block_another_of_their_address(network):
    [server] = await start_listeners(network, [ONLY_PROCESS])
    hello = create_client_hello()
    connections = open_silent_connections(network, server, ["127.0.0.1"] * 300)
    for connection in connections[::2]:
        connection.sendall(hello)
    await complete_handshake(network, server)
    assert count_closed(connections) == 0


@with_network
async def test_abandoned_connections_get_no_handshake(network):
    [server] = await start_listeners(network, [ONLY_PROCESS])
    for connection in open_silent_connections(network, server, ["127.0.0.2"] * 10)[:-1]:
        connection.sendall(create_client_hello())
        connection.close()
    await wait_until(lambda: server.handshake_count and not server.has_queued_connections)
    assert server.handshake_count == 1


@with_network
async def test_lagging_process_accepts_only_what_the_other_leaves(network):
    processes = [DedicatedProcess(x, 2, lambda x=x: x == 0, lambda: 0) for x in range(2)]
    lagging, current = await start_listeners(network, processes)
    open_silent_connections(network, current, ["127.0.0.2"] * 5)
    await wait_until(lambda: current.handshake_count == 5)
    current.close()
    open_silent_connections(network, lagging, ["127.0.0.2"])
    await wait_until(lambda: lagging.handshake_count == 1)


@with_network
async def test_connection_goes_to_the_process_in_turn_unless_that_is_stalled(network):
    read_clock = mock.Mock()
    processes = [DedicatedProcess(index, 2, read_clock=read_clock) for index in range(2)]
    servers = await start_listeners(network, processes)

    async def connect_in_turn(turn_index, expected_counts):
        await asyncio.sleep(5 * listener.ACCEPT_DELAY_SECONDS)
        read_clock.return_value = (turn_index + 0.5) * listener.ACCEPT_TURN_SECONDS
        open_silent_connections(network, servers[0], ["127.0.0.2"])
        await wait_until(lambda: [each.handshake_count for each in servers] == expected_counts)

    for turn_index, expected_counts in enumerate(([1, 0], [1, 1], [2, 1], [2, 2])):
        await connect_in_turn(turn_index, expected_counts)
    asyncio.get_running_loop().remove_reader(servers[0].sockets[0])
    await connect_in_turn(0, [2, 3])


@with_network
async def test_address_that_completes_many_handshakes_precedes_one_that_abandons_few(network):
    [server] = await start_listeners(network, [ONLY_PROCESS], history := SourceHistory())
    open_silent_connections(network, server, ["127.1.0.1"] * 2)
    for _ in range(10):
        await complete_handshake(network, server)
    assert history.count_connections("127.0.0.1") + 1 < history.count_connections("127.1.0.1")


@with_network
async def test_completed_handshakes_free_their_slots(network):
    [server] = await start_listeners(network, max_source_handshake_count=1)
    for _ in range(3):
        await complete_handshake(network, server)
    assert server.handshake_count == 3

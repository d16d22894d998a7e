"""The order in which queued connections get their handshakes, on a simulated clock."""

from dataclasses import dataclass, replace

import pytest

from choiceledger.transport.handshake_scheduler import (
    DEDICATED_LIMITS,
    OVERDUE_SECONDS,
    SHARED_LIMITS,
    HandshakeScheduler,
)
from choiceledger.transport.source_history import SourceHistory

RESIDENT_SOURCE = "127.0.0.1"


@dataclass(eq=False)
class Connection:
    """One without has_hello stays silent. Only one with completes finishes its handshake."""

    source: str
    has_hello: bool = False
    completes: bool = False
    is_closed: bool = False


class Server:
    """A `ConnectionDriver`. started lists the connections in the order of their handshakes."""

    def __init__(self, limits=DEDICATED_LIMITS, **changes):
        self.scheduler = HandshakeScheduler(self, replace(limits, **changes), SourceHistory())
        self.now, self.started = 0.0, []

    def has_client_hello(self, connection):
        return connection.has_hello

    def is_abandoned(self, connection):
        return False

    def close_connection(self, connection):
        connection.is_closed = True

    def start_handshake(self, source, connection):
        self.started.append(connection)

    def connect_sources(self, sources, **options):
        connections = [Connection(source, **options) for source in sources]
        for connection in connections:
            self.scheduler.queue_connection(connection.source, connection, self.now)
        return connections

    def start_handshakes(self, count):
        for _ in range(count):
            if self.scheduler.start_next_handshake(self.now) and self.started[-1].completes:
                self.scheduler.record_completed_handshake(self.started[-1].source)
                self.scheduler.end_handshake(self.started[-1])

    def start_batch(self, delay_seconds):
        self.now += delay_seconds
        return self.scheduler.start_batch(self.now - delay_seconds, self.now)


def count_closed(connections):
    return sum(each.is_closed for each in connections)


def test_sources_take_turns():
    server = Server(SHARED_LIMITS)
    server.connect_sources(["127.0.0.2"] * 5 + ["127.0.0.3"] * 2)
    server.start_handshakes(4)
    assert [each.source for each in server.started] == ["127.0.0.2", "127.0.0.3"] * 2


def test_dedicated_process_needs_no_interval_and_does_not_spin_at_the_limit():
    server = Server(interval_seconds=600, max_source_handshake_count=20)
    server.connect_sources(["127.0.0.2"] * 30)
    assert [server.start_batch(0) for _ in range(8)] == [0] * 7 + [600]
    assert (len(server.started), server.scheduler.queued_count) == (20, 10)


@pytest.mark.parametrize(("handshake_seconds", "is_overloaded"), [(0.02, False), (0.2, True)])
def test_recent_connection_precedes_only_an_excessive_backlog(handshake_seconds, is_overloaded):
    server = Server(batch_size=1, max_source_handshake_count=1000)
    server.connect_sources([RESIDENT_SOURCE] * 300)
    for _ in range(60):
        server.start_batch(handshake_seconds)
    [recent] = server.connect_sources([RESIDENT_SOURCE])
    server.start_handshakes(1)
    assert (server.started[-1] is recent) == is_overloaded


def test_overdue_connections_yield_their_slots_to_their_own_source():
    server = Server(max_handshake_count=16, max_source_handshake_count=1, max_queued_count=8)
    slow = server.connect_sources([RESIDENT_SOURCE] * 8, has_hello=True)
    server.start_handshakes(8)
    silent = server.connect_sources([RESIDENT_SOURCE] * 8)
    server.now = OVERDUE_SECONDS - 0.1
    [early] = server.connect_sources([RESIDENT_SOURCE], has_hello=True)
    server.start_handshakes(1)
    assert early.is_closed and server.started == slow and not count_closed(slow + silent)
    server.now = OVERDUE_SECONDS
    [late] = server.connect_sources([RESIDENT_SOURCE], has_hello=True)
    server.start_handshakes(1)
    assert server.started[-1] is late and count_closed(slow) == count_closed(silent) == 1


def test_wait_of_a_new_address_does_not_grow_with_the_flooding_addresses():
    server, sources = Server(), [f"127.0.1.{index}" for index in range(1, 201)]
    *_, resident = server.connect_sources([*sources, *sources, RESIDENT_SOURCE])
    server.start_handshakes(100)
    assert resident in server.started


def test_addresses_that_reconnect_from_many_networks_do_not_precede_a_new_one():
    server, sources = Server(max_handshake_count=32), [f"127.1.{index}.1" for index in range(100)]
    server.connect_sources(sources)
    server.start_handshakes(100)
    *_, resident = server.connect_sources([*sources, RESIDENT_SOURCE])
    server.start_handshakes(2)
    assert resident in server.started
    server.start_handshakes(99)  # These exceed the limit on unfinished handshakes.
    assert count_closed(server.started) == 201 - 32 and not resident.is_closed


def test_burst_from_a_shared_address_precedes_many_addresses_that_abandon_few():
    server, sources = Server(), [f"127.1.{index}.1" for index in range(200)]
    server.connect_sources(sources)
    server.start_handshakes(200)
    server.connect_sources(sources)
    burst = server.connect_sources([RESIDENT_SOURCE] * 30, has_hello=True, completes=True)
    server.start_handshakes(60)
    assert set(burst) <= set(server.started)


def test_flood_that_fills_the_queue_refuses_its_own_address_and_admits_another():
    """A closed connection tells the resident's client at once that it has sent nothing."""
    server = Server(max_queued_count=20)
    flood = server.connect_sources([RESIDENT_SOURCE] * 40)
    resident, retry = server.connect_sources([RESIDENT_SOURCE, "127.1.0.1"])
    flood += server.connect_sources([RESIDENT_SOURCE] * 40)
    assert count_closed([*flood, resident, retry]) == 62
    assert resident.is_closed and not retry.is_closed

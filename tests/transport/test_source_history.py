"""The counts that tell a flood's addresses from people's."""

import pytest

from choiceledger.transport import listener
from choiceledger.transport.source_history import SourceHistory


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

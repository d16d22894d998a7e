"""A node with --trip-capacity never pads to any other capacity."""

import asyncio

import pytest

from choiceledger.consensus.entries import Member
from choiceledger.consortium import create_consortium
from choiceledger.node import process
from choiceledger.node.capacity import MAX_DIARY_TRIP_COUNT, CapacityError
from choiceledger.node.importer import erase_diary
from choiceledger.transport.identity import Role
from tests.node.hosts import Host


class NodeStartedError(Exception):
    pass


def start_node(host, trip_capacity):
    with pytest.raises(NodeStartedError):
        asyncio.run(process.run_node(host.directory, trip_capacity=trip_capacity))


def import_trip(host, resident_id):
    return host.import_files(f"resident_id,choice,x\n{resident_id},bus,1\n").trip_count


@pytest.fixture
def host(tmp_path, monkeypatch):
    def stop_before_connecting(*_):
        raise NodeStartedError

    monkeypatch.setattr(process, "maintain_link", stop_before_connecting)
    for name in ("preload_node", "retain_freed_memory", "warm_up_thread"):
        monkeypatch.setattr(process, name, lambda: None)
    operator = Member("operator-0", "host.example:7000", "host.example:8443")
    consortium = create_consortium(tmp_path / "consortium", [operator], ["relay.example:7100"])
    consortium.issue_credentials(Role.NODE, "north", tmp_path / "node")
    host = Host(tmp_path / "node")
    import_trip(host, "r001")
    import_trip(host, "r002")
    return host


def test_start_below_the_stored_trips_is_refused_and_changes_nothing(host):
    with pytest.raises(CapacityError, match="capacity of 2 trips, above --trip-capacity 1"):
        start_node(host, 1)
    assert import_trip(host, "r003") == 3


@pytest.mark.parametrize("next_capacity", [3, None])
def test_import_above_the_capacity_is_refused_until_a_restart_raises_it(host, next_capacity):
    start_node(host, 2)
    expected = host.read_trips()
    with pytest.raises(CapacityError, match="capacity of 3 trips, above --trip-capacity 2"):
        import_trip(host, "r003")
    assert host.read_trips() == expected
    start_node(host, next_capacity)
    assert import_trip(host, "r003") == 3
    assert erase_diary(host.directory, "r001") == 1


def test_import_refuses_a_diary_that_queries_could_not_use_whole(host):
    rows = "".join(f"r001,bus,{index + 2}\n" for index in range(MAX_DIARY_TRIP_COUNT))
    host.import_files("resident_id,choice,x\n" + rows, replace_trips=True)
    with pytest.raises(CapacityError, match=r"'r001' would have 8,193 trips.*--replace"):
        import_trip(host, "r001")
    assert host.store.load_snapshot().diaries.trip_count == MAX_DIARY_TRIP_COUNT

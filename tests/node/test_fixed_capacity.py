"""No diary changes the capacity to which a node pads, with or without --trip-capacity."""

import asyncio
import dataclasses
import os
import signal
import sys
import time
from types import SimpleNamespace

import numpy as np
import pytest

from choiceledger.consensus.entries import Member
from choiceledger.consortium import create_consortium
from choiceledger.importer.erasure import erase_diary
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.node import process
from choiceledger.node.scoring.capacity import (
    MAX_DIARY_TRIP_COUNT,
    CapacityError,
    FixedCapacity,
    load_fixed_capacity,
    weigh_diaries,
)
from choiceledger.node.store.residents import ResidentRow
from choiceledger.transport.identity import Role
from tests.node.hosts import MERGE, Host
from tests.node.scoring_cases import JOB, create_task


class NodeStartedError(Exception):
    pass


def start_node(host, trip_capacity, **options):
    with pytest.raises(NodeStartedError):
        asyncio.run(process.run_node(host.directory, trip_capacity=trip_capacity, **options))


def import_trip(host, resident_id):
    return host.import_files(
        f"resident_id,choice,x\n{resident_id},bus,1\n", mapping=MERGE
    ).trip_count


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


def import_diaries(host, trip_counts):
    rows = (
        f"r{row:03d},bus,{trip}\n" for row, count in enumerate(trip_counts) for trip in range(count)
    )
    residents = [ResidentRow(f"r{row:03d}", ("planning",), 3.0) for row in range(len(trip_counts))]
    text = "resident_id,choice,x\n" + "".join(rows)
    return host.import_files(text, residents=residents, replace_trips=True).trip_count


def test_default_capacity_does_not_depend_on_one_diary(host, monkeypatch):
    capacities = []

    monkeypatch.setattr(process, "check_known_answers", lambda _task: None)

    def record_capacity(_create_source, _diaries, trip_capacity, *_):
        capacities.append(trip_capacity)
        raise NodeStartedError

    def create_accumulator(_credentials, driver):
        driver._create_accumulator(JOB, driver._store.load_snapshot().diaries)

    monkeypatch.setattr(process, "PaddedSource", record_capacity)
    monkeypatch.setattr(process, "MirrorClient", create_accumulator)
    for trip_count in (1, 8000):
        import_diaries(host, [*[120] * 300, 8000, trip_count])
        for dither in (0, 0.25, 0.5, 0.75):
            monkeypatch.setattr(process, "_derive_capacity_dither", lambda _, value=dither: value)
            start_node(host, None, core_share=0)
    assert capacities == [14_336 + 200 * 302] * 8


@pytest.mark.skipif(sys.platform != "linux", reason="only there can a node fork safely")
def test_work_on_diaries_never_takes_the_interpreter_lock_of_the_nodes_links(host, monkeypatch):
    """Otherwise the delays of heartbeats would show a relay when the padding begins."""
    check_work_in_child_process(host, monkeypatch, is_child_killed=False)


@pytest.mark.xfail(strict=True, reason="a node that has threads and mask keys cannot fork again")
def test_work_on_diaries_stays_apart_from_the_links_after_a_child_has_exited(host, monkeypatch):
    check_work_in_child_process(host, monkeypatch, is_child_killed=True)


def check_work_in_child_process(host, monkeypatch, is_child_killed):
    call_times, sums = [], []

    def create_source(_job, _diaries):
        call_times.append(time.monotonic())
        return SimpleNamespace(
            compute_vectors=lambda plan, rows: np.ones((len(rows), plan.word_count))
        )

    def answer_query(_credentials, driver):
        for process_id in driver.shards.process_ids if is_child_killed else ():
            os.kill(process_id, signal.SIGKILL)
        task = dataclasses.replace(create_task([0, 1]), store=driver._store.load_snapshot())
        sums.extend(driver.worker._scorer._source.sum_slices(task))
        raise NodeStartedError

    monkeypatch.setattr(process, "_create_source", create_source)
    monkeypatch.setattr(process, "check_known_answers", lambda _task: None)
    monkeypatch.setattr(process, "MirrorClient", answer_query)
    start_node(host, None)
    assert sum(sums).all()
    assert call_times == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only queries are padded")
def test_node_reads_as_much_at_its_start_for_any_diaries(host, monkeypatch):
    byte_counts, read_buffers = [], os.preadv

    def count_bytes(*arguments):
        byte_counts[-1] += (byte_count := read_buffers(*arguments))
        return byte_count

    for trip_count in (10, 2000):
        import_diaries(host, [10, 10, trip_count])
        byte_counts.append(0)
        with monkeypatch.context() as patch:
            patch.setattr(os, "preadv", count_bytes)
            start_node(host, None)
    assert byte_counts[0] == byte_counts[1]


def test_small_nodes_default_capacity_follows_its_residents(host):
    start_node(host, None)
    assert import_diaries(host, [2048] * 7 + [1600]) == 14_336 + 200 * 8
    with pytest.raises(CapacityError, match=r"default of 15936.*--trip-capacity"):
        import_diaries(host, [2048] * 7 + [1601])


def test_upgraded_node_keeps_its_default_capacity_until_the_host_declares_one(host):
    record = '{"trip_capacity":null,"shard_count":1,"is_inherited":false}'
    (host.directory / "trip-capacity").write_text(record)
    start_node(host, None)
    start_node(host, None)
    assert import_diaries(host, [2048] * 32) == 2**16
    message = r"capacity of 65537 trips, above this node's default of 65536.*--trip-capacity"
    with pytest.raises(CapacityError, match=message):
        import_diaries(host, [*[2048] * 32, 1])
    start_node(host, 10**5)
    assert import_diaries(host, [*[2048] * 32, 1]) == 2**16 + 1
    with pytest.raises(CapacityError, match=r"capacity of 65537 trips, above this node's default"):
        start_node(host, None)
    start_node(host, None, is_simulated=True)
    assert import_diaries(host, [2048] * 50) == 2048 * 50


@pytest.mark.parametrize("trip_capacity", [None, 200_000])
def test_every_shard_must_fit_its_own_capacity(trip_capacity):
    capacity = FixedCapacity(trip_capacity, shard_count=2)
    capacity.check_diaries(np.cumsum([0, *[200] * 1000]))
    uneven_offsets = np.cumsum([0, *[390, 1] * 500])
    with pytest.raises(CapacityError, match="capacity of 390000 trips"):
        capacity.check_diaries(uneven_offsets)
    FixedCapacity(390_000, shard_count=2).check_diaries(uneven_offsets)


@pytest.mark.parametrize("shard_count", [2, 3])
def test_uneven_diaries_that_fill_a_declared_capacity_fit_its_shards(shard_count):
    for seed in range(200):
        lengths = np.random.default_rng(seed).exponential(1000, 400).astype(int).clip(1, 8192)
        offsets = np.cumsum([0, *lengths])
        FixedCapacity(int(weigh_diaries(offsets).sum()), shard_count).check_diaries(offsets)


def test_upgraded_node_above_the_default_starts_and_keeps_its_first_capacity(host, monkeypatch):
    import_diaries(host, [2000] * 40)
    with pytest.raises(CapacityError, match="default"):
        start_node(host, None)
    monkeypatch.setattr(process, "_read_checkpoint", lambda _: Checkpoint(1, bytes(32), 0))
    for trip_counts in ([2000] * 40, [2000] * 65, [1] * 65):
        import_diaries(host, trip_counts)
        start_node(host, None)
        assert load_fixed_capacity(host.directory).trip_capacity == 2**17
    with pytest.raises(CapacityError, match="131072"):
        import_diaries(host, [2048] * 65)

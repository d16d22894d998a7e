"""Shards in real processes, against the same sums in one."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import psutil
import pytest

from choiceledger.node.scoring import shards
from choiceledger.node.scoring.scorer import JobAccumulators
from choiceledger.node.scoring.shards import ShardExitedError, ShardPool
from choiceledger.node.store.store_file import StoreChangedError
from choiceledger.simulation.local.processes import get_state
from choiceledger.transport.files import lock_directory
from tests.cluster.harness import wait_until
from tests.node.scoring_cases import create_task


def create_accumulator(_job, diaries):
    totals = diaries.sum_by_resident(diaries.columns["x"]).astype(np.int64)
    return lambda _plan, rows, _weighting: totals[rows, None]


def compute_expected_sum(rows):
    return sum(trip**2 for row in rows for trip in range(row**2, (row + 1) ** 2))


@pytest.fixture
def counter_path(tmp_path):
    (path := tmp_path / "import-counter").write_text("1")
    return path


@pytest.fixture
def pool(counter_path):
    pool = ShardPool(
        create_accumulator, lambda _: create_task([], int(counter_path.read_text())).store, 3
    )
    yield pool
    for connection in pool._connections:
        connection.close()
    for process_id in pool.process_ids:
        os.waitpid(process_id, 0)


@pytest.mark.parametrize("rows", [range(10), [9, 3, 6], [4], []])
def test_shards_sum_exactly_the_included_rows(pool, rows):
    assert sum(pool.sum_slices(create_task(rows))) == compute_expected_sum(rows)


def test_superseded_query_and_other_job_do_not_change_a_sum(pool):
    next(pool.sum_slices(create_task(range(10))))
    slices = pool.sum_slices(create_task([1, 2, 4, 7]))
    first_sum = next(slices)
    assert sum(pool.sum_slices(create_task([5], job_id="other"))) == compute_expected_sum([5])
    assert first_sum + sum(slices) == compute_expected_sum([1, 2, 4, 7])


def test_shards_use_only_the_store_that_the_node_has(pool, counter_path):
    with pytest.raises(StoreChangedError):
        next(pool.sum_slices(create_task([1], import_counter=2)))
    counter_path.write_text("2")
    assert sum(pool.sum_slices(create_task([1], import_counter=2))) == compute_expected_sum([1])


def test_node_computes_the_sums_of_killed_shards(pool):
    for process_id in pool.process_ids:
        os.kill(process_id, signal.SIGKILL)
        assert sum(pool.sum_slices(create_task(range(10)))) == compute_expected_sum(range(10))
        pool.discard_jobs([str(process_id)], [1])


def test_shard_that_is_killed_between_slices_gives_no_sum(pool):
    queries = [pool.sum_slices(create_task(range(10), job_id=each)) for each in ("job", "other")]
    for slices in queries:
        next(slices)
    os.kill(pool.process_ids[1], signal.SIGKILL)
    for slices in queries:
        with pytest.raises(ShardExitedError):
            list(slices)
    assert sum(pool.sum_slices(create_task(range(10)))) == compute_expected_sum(range(10))


def test_stopped_shard_is_resumed_and_its_sum_counts(pool):
    os.kill(pool.process_ids[1], signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        total = executor.submit(sum, pool.sum_slices(create_task(range(10))))
        try:
            while wait([total], timeout=0.5).not_done:
                pool.check_heartbeats()
        finally:
            pool.kill_processes()
    assert total.result() == compute_expected_sum(range(10))


def test_shard_that_cannot_be_resumed_is_replaced(pool, monkeypatch):
    shard = psutil.Process(pool.process_ids[1])
    shard.suspend()
    monkeypatch.setattr(signal, "SIGCONT", 0)
    wait_until(lambda: pool.check_heartbeats() or get_state(shard) == "stopped")
    assert sum(pool.sum_slices(create_task(range(10)))) == compute_expected_sum(range(10))


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has shards")
def test_stopped_shard_does_not_outlive_a_killed_node():
    script = """if True:
        from choiceledger.node.scoring.shards import ShardPool
        pool = ShardPool(None, None, 1, lambda: print(flush=True))
        input()
    """
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "start_new_session": True}
    with psutil.Popen([sys.executable, "-c", script], **options) as node:
        node.stdout.readline()
        [shard] = node.children()
        shard.suspend()
        node.kill()
    wait_until(lambda: get_state(shard) == "stopped")


def test_superseded_query_is_not_completed():
    computed_rows = []

    def record_rows(_plan, rows, _weighting):
        for row in rows:
            computed_rows.append(row)
            yield np.array([row])

    accumulators = JobAccumulators(lambda *_: record_rows)
    next(accumulators.sum_slices(create_task([1, 2, 3])))
    assert sum(accumulators.sum_slices(create_task([4]))) == 4
    next(accumulators.sum_slices(create_task([5, 6])))
    assert sum(accumulators.sum_slices(create_task([7]))) == 7
    assert computed_rows == [1, 4, 5, 7]


@pytest.mark.skipif(not hasattr(os, "waitid"), reason="the pool cannot wait without reaping")
def test_directory_is_unlocked_once_shards_that_are_still_starting_have_been_killed(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(shards, "isolate_forked_child", lambda _: time.sleep(60))
    for _ in range(20):
        with lock_directory(tmp_path):
            pool = ShardPool(create_accumulator, lambda _: create_task([]).store, 2)
            pool.kill_processes()
        states = [psutil.Process(process_id).status() for process_id in pool.process_ids]
        lock_directory(tmp_path).release()
        for process_id in pool.process_ids:
            os.waitpid(process_id, 0)
        assert states == [psutil.STATUS_ZOMBIE] * 2

"""How a node divides its time between queries."""

import asyncio
import itertools
import threading
from collections import Counter
from types import SimpleNamespace

import pytest

from choiceledger.base.fair_queue import MAX_CREDIT_MS, FairQueue, InstitutionQueue
from choiceledger.node.scoring.cancellation import Cancellation, JobCancelledError
from choiceledger.node.worker import ScoringWorker
from tests.cluster.harness import wait_until

DURATIONS_MS = {"large": 100, "small": 1}


def run_jobs(queue, job_ids, turn_count):
    """Return the milliseconds that each job ran."""
    totals = Counter()
    for _ in range(turn_count):
        job_id = queue.select_job(job_ids)
        queue.record_duration(job_id, DURATIONS_MS[job_id])
        totals[job_id] += DURATIONS_MS[job_id]
    return totals


@pytest.mark.parametrize("earlier_job_id", DURATIONS_MS)
def test_jobs_get_equal_time_whichever_ran_alone_before(earlier_job_id):
    queue = FairQueue()
    run_jobs(queue, [earlier_job_id], 1000)
    totals = run_jobs(queue, DURATIONS_MS, 1000)
    assert totals["small"] == pytest.approx(totals["large"], abs=100)


def test_stream_of_new_jobs_does_not_starve_a_running_one():
    """A researcher can submit and cancel jobs for free, each of which gets one step."""
    queue, new_job_count, small_turn_count = FairQueue(), 0, 0
    while new_job_count < 100:
        job_id = queue.select_job([f"new-{new_job_count}", "small"])
        queue.record_duration(job_id, 10 if job_id == "small" else 100)
        small_turn_count += job_id == "small"
        new_job_count += job_id != "small"
    assert small_turn_count >= 900


def share_time(queue, job_ids, duration_ms):
    """A job's name starts with its institution's. Return the milliseconds that each job ran."""
    totals = Counter()
    for _ in range(duration_ms // 100):
        job_id = queue.select_job(job_ids)
        queue.record_duration(job_id, 100)
        totals[job_id] += 100
    return totals


def test_idle_institution_overtakes_a_batch_and_then_gets_half():
    queue, batch = InstitutionQueue(lambda job_id: job_id[0]), [f"b{index}" for index in range(10)]
    share_time(queue, batch, 100_000)
    assert share_time(queue, [*batch, "a0"], MAX_CREDIT_MS) == {"a0": MAX_CREDIT_MS}
    totals = share_time(queue, [*batch, "a0"], 100_000)
    assert totals.pop("a0") == pytest.approx(50_000, abs=100)
    assert list(totals.values()) == pytest.approx([5000] * 10, abs=100)


def test_institution_gains_no_credit_by_pauses_or_new_jobs():
    queue, totals = InstitutionQueue(lambda job_id: job_id[0]), Counter()
    for index in range(200):
        totals += share_time(queue, ["b", f"a{index}"], 1000) + share_time(queue, ["b"], 100)
    assert totals["b"] >= totals.total() / 2 - MAX_CREDIT_MS


class Node:
    """Stands in for the core and the scorer. A task carries its own steps."""

    active_job_ids, import_counter = tuple(DURATIONS_MS), 1

    def __init__(self):
        self.worker, self.results = ScoringWorker(self, self), asyncio.Queue()
        self._latest, self._unstarted = {}, []

    def add_query(self, job_id, steps):
        entry = SimpleNamespace(job_id=job_id, plan=SimpleNamespace(word_count=1))
        self._latest[job_id] = task = SimpleNamespace(entry=entry, steps=steps)
        self._unstarted.append(task)
        self.worker.notify_change()

    def start_task(self):
        return self._unstarted.pop() if self._unstarted else None

    def get_institution(self, job_id):
        return "university"

    def needs_result(self, task):
        return self._latest.get(task.entry.job_id) is task

    def finish_task(self, task, total):
        del self._latest[task.entry.job_id]
        self.results.put_nowait((task.entry.job_id, total))

    def compute_noised_sum(self, task):
        return (step and int(step) for step in task.steps)

    def discard_jobs(self, active_job_ids, import_counter):
        pass


def test_endless_query_yields_to_other_jobs_and_ends_when_superseded():
    async def collect_results():
        node = Node()
        running = asyncio.create_task(node.worker.run())
        node.add_query("large", itertools.repeat(None))
        results = []
        for job_id, steps in [("small", [None, 3]), ("small", [None, "error"]), ("large", [7])]:
            node.add_query(job_id, steps)
            results.append(await asyncio.wait_for(node.results.get(), 60))
        running.cancel()
        return results

    assert asyncio.run(collect_results()) == [("small", 3), ("small", None), ("large", 7)]


def test_job_keeps_its_turn_between_its_queries(monkeypatch):
    large_steps = []
    monkeypatch.setattr(
        "choiceledger.node.worker.read_monotonic_ms", lambda: 100 * len(large_steps)
    )

    async def count_large_steps():
        node, counts = Node(), set()
        running = asyncio.create_task(node.worker.run())
        node.add_query("large", map(large_steps.append, itertools.count()))
        for _ in range(5):
            await asyncio.sleep(0.02)
            node.add_query("small", [1])
            await node.results.get()
            counts.add(len(large_steps))
        running.cancel()
        return counts

    assert len(asyncio.run(count_large_steps())) == 1


def test_similar_jobs_of_one_institution_leave_the_node_no_idle_time(monkeypatch):
    clock = SimpleNamespace(time_ms=0)
    monkeypatch.setattr("choiceledger.node.worker.read_monotonic_ms", lambda: clock.time_ms)

    def iterate_steps(step_count):
        for index in range(step_count):
            clock.time_ms += 100
            yield 1 if index == step_count - 1 else None

    async def wait_for_change(timeout_seconds):
        clock.time_ms += 1000 * timeout_seconds

    async def run_queries():
        node = Node()
        monkeypatch.setattr(node.worker, "_wait_for_change", wait_for_change)
        node.add_query("large", iterate_steps(10))
        node.add_query("small", iterate_steps(2))
        running = asyncio.create_task(node.worker.run())
        await node.results.get()
        await node.results.get()
        running.cancel()

    asyncio.run(run_queries())
    assert clock.time_ms == 1200


def test_job_with_slow_round_trips_does_not_wait_for_a_long_step_after_each_query(monkeypatch):
    clock = SimpleNamespace(time_ms=0, large_step_count=0)
    monkeypatch.setattr("choiceledger.node.worker.read_monotonic_ms", lambda: clock.time_ms)

    def iterate_large_steps():
        while True:
            clock.time_ms += 6000
            clock.large_step_count += 1
            yield None

    async def count_large_steps():
        node, counts = Node(), set()
        running = asyncio.create_task(node.worker.run())
        node.add_query("large", iterate_large_steps())
        for _ in range(4):
            await asyncio.sleep(0.02)
            node.add_query("small", [1])
            await node.results.get()
            counts.add(clock.large_step_count)
            clock.time_ms += 700
        running.cancel()
        return counts

    assert len(asyncio.run(count_large_steps())) == 1


def test_long_step_of_an_ended_job_does_not_delay_a_later_job(monkeypatch):
    """The small job may keep its turn for 6 s after its answer, but gets only its fair share."""
    clock = SimpleNamespace(time_ms=0)
    monkeypatch.setattr("choiceledger.node.worker.read_monotonic_ms", lambda: clock.time_ms)

    def iterate_steps(duration_ms):
        clock.time_ms += duration_ms
        yield 1

    async def wait_for_change(timeout_seconds):
        clock.time_ms += 1000 * timeout_seconds
        await asyncio.sleep(0)

    async def measure_delay_ms():
        node = Node()
        monkeypatch.setattr(node.worker, "_wait_for_change", wait_for_change)
        running = asyncio.create_task(node.worker.run())
        node.add_query("large", iterate_steps(6000))
        await node.results.get()
        node.active_job_ids = "small", "later"
        node.add_query("small", iterate_steps(10))
        await node.results.get()
        start_ms = clock.time_ms
        node.add_query("later", iterate_steps(0))
        await node.results.get()
        running.cancel()
        return clock.time_ms - start_ms

    assert asyncio.run(measure_delay_ms()) <= 10


def test_end_of_a_job_interrupts_its_step_and_no_other():
    cancellation, is_running, request_times = Cancellation(), threading.Event(), []

    def iterate_steps_until_cancelled():
        is_running.set()
        wait_until(lambda: cancellation.time_seconds)
        raise JobCancelledError
        yield

    def iterate_other_steps():
        request_times.append(cancellation.time_seconds)
        yield 5

    async def get_result():
        node = Node()
        node.worker = ScoringWorker(node, node, cancellation)
        running = asyncio.create_task(node.worker.run())
        node.add_query("large", iterate_steps_until_cancelled())
        await asyncio.to_thread(is_running.wait)
        node.add_query("small", iterate_other_steps())
        assert not cancellation.time_seconds
        node.active_job_ids = ("small",)
        del node._latest["large"]
        node.worker.notify_change()
        result = await asyncio.wait_for(node.results.get(), 60)
        running.cancel()
        return result

    assert asyncio.run(get_result()) == ("small", 5)
    assert request_times == [0]

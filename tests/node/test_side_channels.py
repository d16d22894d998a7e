"""A shortage of memory or cores, and a cancellation, show nothing of a node's diaries."""

import contextlib
import dataclasses
import resource
import subprocess
import sys
import textwrap
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from benchmarks.cases.populations import CASES
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.entries import encode_entry
from choiceledger.model.data.interruptions import (
    allow_interruption,
    check_interruptions,
    iterate_trip_chunks,
)
from choiceledger.node import host
from choiceledger.node.host import MemorySizes
from choiceledger.node.scoring import memory
from choiceledger.node.scoring.cancellation import JobCancelledError
from choiceledger.node.scoring.capacity import MINIMUM_TRIP_CAPACITY
from choiceledger.node.scoring.memory import MemoryLimitError
from choiceledger.node.scoring.padding import PaddedSource, PaddingContext, run_padded
from choiceledger.node.scoring.scorer import JobAccumulators
from choiceledger.simulation.synthetic.populations import generate_node
from choiceledger.tasks.resident_vectors import create_vector_source
from tests.node.scoring_cases import (
    JOB,
    SECONDS_PER_TRIP,
    count_trips,
    create_diaries,
    create_plan,
    create_task,
)
from tests.node.scoring_cases import clock as clock

SHORT_DIARIES, LONG_DIARIES = [100] * 100 + [1], [100] * 100 + [7000]
# Leaves 225 MiB for the needs of jobs, of which 80 are kept for queries.
LIMIT_BYTES = 370 * 2**20


def list_outcomes(trip_counts, is_in_query):
    """Limit the address space, and try jobs with more and more bytes for each trip."""
    context, outcomes = PaddingContext(consumes_cpu=False), []
    limit_bytes = int(Path("/proc/self/statm").read_text().split()[0]) * 4096 + LIMIT_BYTES
    resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    for trip_bytes in (1000, 2000, 3000, 12_000, 16_000, 20_000, 24_000, 30_000, 40_000, 100_000):

        def create_source(diaries, size=trip_bytes):
            def compute_vectors(_plan, rows):
                np.empty((count_trips(diaries, rows), size * is_in_query), np.uint8)
                return np.ones((len(rows), 1))

            design = np.empty((diaries.trip_count, size * (not is_in_query)), np.uint8)
            return SimpleNamespace(compute_vectors=compute_vectors, design=design)

        try:
            source = PaddedSource(create_source, create_diaries(trip_counts), 2**16, 1, context)
            outcomes.append(bool(list(source.sum_slices(create_plan(1), np.arange(101)))))
        except (MemoryError, MemoryLimitError):
            outcomes.append(False)
        source = None
    return outcomes


@pytest.mark.skipif(sys.platform != "linux", reason="other systems may ignore the limit")
@pytest.mark.parametrize("is_in_query", [False, True])
def test_running_out_of_memory_does_not_depend_on_one_diary(is_in_query):
    for name in ("SHORT_DIARIES", "LONG_DIARIES"):
        script = "from tests.node.test_side_channels import *\n"
        script += f"print(list_outcomes({name}, {is_in_query}))"
        output = subprocess.check_output(
            [sys.executable, "-c", script], cwd=Path(__file__).parents[2], text=True
        )
        answer_count = 7 if is_in_query else 2
        assert output.strip() == str([True] * answer_count + [False] * (10 - answer_count))


@pytest.fixture
def limited_context(monkeypatch):
    context = PaddingContext(consumes_cpu=False)
    limits = MemorySizes(np.inf, context.memory._initial_sizes.physical_bytes + LIMIT_BYTES)
    monkeypatch.setattr(memory, "read_memory_limits", lambda: limits)
    return context


def test_jobs_count_at_the_capacity_until_they_end(limited_context):
    def create_job():
        return PaddedSource(
            lambda diaries: np.empty((diaries.trip_count, 1000), np.uint8),
            create_diaries([1]),
            MINIMUM_TRIP_CAPACITY,
            context=limited_context,
        )

    jobs = [create_job(), create_job()]
    with pytest.raises(MemoryLimitError, match="add memory or lower --trip-capacity"):
        create_job()
    jobs.pop()
    create_job()


@pytest.mark.parametrize("trip_bytes", [5000, 10**6])
def test_repeated_refusal_needs_no_new_trace(limited_context, trip_bytes):
    def create_source(diaries):
        trip_counts.append(diaries.trip_count)
        design = np.empty((diaries.trip_count, trip_bytes), np.uint8)
        allow_interruption()
        return design

    trip_counts = []
    for _ in range(3):
        with pytest.raises(MemoryLimitError):
            PaddedSource(create_source, create_diaries([1]), 2**16, 1, limited_context, b"job")
    assert trip_counts == [4096, 16_384]
    limited_context.memory._cache_expiry_seconds = 0
    with pytest.raises(MemoryLimitError):
        PaddedSource(create_source, create_diaries([1]), 2**16, 1, limited_context, b"job")
    assert trip_counts == [4096, 16_384] * 2


def test_jobs_whose_queries_do_not_fit_together_run_one_after_another(limited_context):
    def create_source(diaries):
        def compute_vectors(_plan, rows):
            np.empty((count_trips(diaries, rows), 16_000), np.uint8)
            return np.ones((len(rows), 1))

        design = np.empty((diaries.trip_count, 700), np.uint8)
        return SimpleNamespace(compute_vectors=compute_vectors, design=design)

    def create_accumulator(_job, diaries):
        return PaddedSource(create_source, diaries, 2**16, 1, limited_context, b"fit").sum_slices

    def is_answered(job_id):
        with contextlib.suppress(MemoryLimitError):
            return bool(list(accumulators.sum_slices(create_task([1], job_id=job_id))))
        return False

    accumulators = JobAccumulators(create_accumulator)
    for job_id in "abc":
        accumulators._get_job(create_task([1], job_id=job_id))
    for _ in range(2):
        assert [is_answered(job_id) for job_id in "abc"] == [True, True, False]
    accumulators.discard_jobs(["a", "c"], [1])
    assert is_answered("c")


def create_submitted_task(job_id, time_ms, trip_bytes):
    """The job's seed is the size of its design for each trip."""
    job = msgspec.structs.replace(JOB, job_id=job_id, time_ms=time_ms, seed=trip_bytes)
    return dataclasses.replace(create_task([1], job_id=job_id), job_payload=encode_entry(job))


@pytest.fixture
def sized_accumulators(limited_context):
    def create_accumulator(job, diaries):
        def create_source(diaries):
            return SimpleNamespace(
                compute_vectors=lambda _plan, rows: np.ones((len(rows), 1)),
                design=np.empty((diaries.trip_count, job.seed), np.uint8),
            )

        return PaddedSource(create_source, diaries, 2**16, 1, limited_context).sum_slices

    return JobAccumulators(create_accumulator)


@pytest.mark.parametrize("is_in_query", [False, True])
def test_older_job_evicts_a_newer_job_that_was_admitted_first(sized_accumulators, is_in_query):
    older, newer = create_submitted_task("z", 1, 1500), create_submitted_task("a", 2, 1500)
    slices = sized_accumulators.sum_slices(newer)
    assert next(slices).all() if is_in_query else list(slices)
    for _ in range(2):
        assert list(sized_accumulators.sum_slices(older))
        with pytest.raises(MemoryLimitError):
            list(sized_accumulators.sum_slices(newer))
    if is_in_query:
        with pytest.raises(MemoryLimitError):  # Ending normally would give a partial sum.
            list(slices)
    sized_accumulators.discard_jobs(["a"], [1])
    assert list(sized_accumulators.sum_slices(newer))


def test_older_job_that_never_fits_evicts_only_once(sized_accumulators):
    older, newer = create_submitted_task("z", 1, 5000), create_submitted_task("a", 2, 1500)

    def decline_older_job():
        with pytest.raises(MemoryLimitError):
            list(sized_accumulators.sum_slices(older))

    assert list(sized_accumulators.sum_slices(newer))
    decline_older_job()
    slices = sized_accumulators.sum_slices(newer)
    next(slices)
    decline_older_job()
    assert list(slices) == []


def test_shards_are_limited_by_the_memory_that_one_job_leaves(limited_context, monkeypatch):
    budget = limited_context.memory
    assert budget.count_affordable_processes(10**6) == 1
    limits = MemorySizes(np.inf, budget._initial_sizes.physical_bytes + 2**30)
    monkeypatch.setattr(memory, "read_memory_limits", lambda: limits)
    assert [budget.count_affordable_processes(count) for count in (10**5, 4 * 10**5, 10**6)] == [
        3,
        2,
        1,
    ]


def test_temporary_array_of_a_fixed_size_does_not_refuse_a_job(limited_context):
    def create_source(diaries):
        np.empty(24 * 2**20, np.uint8)
        trip_counts.append(diaries.trip_count)

    trip_counts = []
    PaddedSource(create_source, create_diaries([7]), MINIMUM_TRIP_CAPACITY, 1, limited_context)
    assert trip_counts[-1] == 7


def test_limit_of_an_enclosing_cgroup_counts(tmp_path, monkeypatch):
    if not Path("/proc/self/cgroup").exists():
        pytest.skip("this system has no cgroups")
    (tmp_path / "memory").mkdir()
    for path in (tmp_path / "memory.max", tmp_path / "memory" / "memory.limit_in_bytes"):
        path.write_text("123456\n")
    monkeypatch.setattr(host, "_CGROUP_ROOT", tmp_path)
    assert host.read_memory_limits().physical_bytes == 123456


def time_design(clock, trip_counts, trip_capacity, cancellation_seconds=None):
    """Return the duration of the real design, or the time that it takes after a cancellation."""
    diaries, context, start_times = create_diaries(trip_counts), PaddingContext(), []

    def create_source(each):
        if each is diaries:
            start_times.append(clock.monotonic())
            if cancellation_seconds is not None:
                start_times[0] += cancellation_seconds
                clock.set_timer(start_times[0], context.cancellation.set_request)
        for trips in iterate_trip_chunks(each.trip_count):
            clock.compute((trips.stop - trips.start) * SECONDS_PER_TRIP)

    if cancellation_seconds is None:
        PaddedSource(create_source, diaries, trip_capacity, context=context)
    else:
        with pytest.raises(JobCancelledError):
            PaddedSource(create_source, diaries, trip_capacity, context=context)
    return clock.monotonic() - start_times[0]


def test_time_on_a_crowded_core_does_not_depend_on_one_diary(clock):
    clock.slowdown = 10
    short, long = (time_design(clock, each, 2**16) for each in (SHORT_DIARIES, LONG_DIARIES))
    assert short == pytest.approx(long)


def test_padding_consumes_its_budget_on_the_real_clock():
    start_seconds = time.thread_time()
    assert run_padded(0.2, lambda: 7, PaddingContext()) == 7
    assert time.thread_time() - start_seconds >= 0.2


def test_longest_wait_after_a_cancellation_does_not_grow_with_the_node(clock):
    small, large = (
        time_design(clock, [100] * 100 * k, k * MINIMUM_TRIP_CAPACITY, 0.001) for k in (1, 16)
    )
    assert large < 2 * small


@pytest.mark.parametrize("slowdown", [1, 10])
def test_wait_after_a_cancellation_does_not_show_whether_the_work_had_ended(clock, slowdown):
    clock.slowdown, seconds = slowdown, slowdown * 12_345 * SECONDS_PER_TRIP
    short, long = (
        time_design(clock, each, 2**18, seconds) for each in (SHORT_DIARIES, LONG_DIARIES)
    )
    assert short == pytest.approx(long, rel=1e-3)
    assert long < time_design(clock, LONG_DIARIES, 2**18) / 5


@pytest.mark.parametrize("is_nonlinear", [False, True])
def test_real_design_has_an_interruption_point_for_each_term(is_nonlinear):
    def count_points(term_count):
        term = "exp(p * (time_walk + {}))" if is_nonlinear else "p * log(time_walk + {})"
        text = f"""
            choice = "choice"
            parameters.p = {{}}
            alternatives.walk.utility = "{" + ".join(map(term.format, range(1, term_count)))}"
            alternatives.drive.utility = "0"
        """
        points = []
        with check_interruptions(lambda: points.append(None)):
            create_vector_source(FitTask(textwrap.dedent(text)), diaries, np.random.default_rng(0))
        return len(points)

    _, diaries = generate_node(CASES["town"], 1, 0)
    assert count_points(42) >= count_points(2) + 40

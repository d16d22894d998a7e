"""A node with the documented memory runs ordinary jobs, and declines others before any charge."""

import dataclasses
import functools
import tracemalloc
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from benchmarks.cases.populations import CASES
from choiceledger.base.bounded_memory import count_as_bounded_memory
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.node.host import MemorySizes
from choiceledger.node.scoring import memory, padding
from choiceledger.node.scoring.capacity import MAX_DIARY_TRIP_COUNT, MINIMUM_TRIP_CAPACITY
from choiceledger.node.scoring.memory import MemoryBudget, MemoryLimitError
from choiceledger.node.scoring.padding import PaddedSource, PaddingContext, sum_vectors
from choiceledger.simulation.synthetic.populations import generate_node
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.resident_vectors import create_vector_source, warm_up
from choiceledger.tasks.screen.record import ScreeningTask
from tests.node.scoring_cases import count_trips, create_diaries, create_plan
from tests.tasks.support import create_fit

# The documented 384 MiB, less an idle node's.
FREE_BYTES = 290 * 2**20
SPEC = dataclasses.replace(
    CASES["city"], resident_count=600, node_count=1, trip_count=3000, largest_node_ratio=1
)
NAMES = parse_model(SPEC.model_text).parameter_names
FIT = msgspec.structs.replace(
    create_fit(SPEC.model_text, [SPEC.truth[name] for name in NAMES], 1e-3 * np.eye(len(NAMES))),
    cohort_size=20_000,
)
COLUMNS = "cost_drive", "cost_transit", "time_drive", "time_transit"
RANGES = dict.fromkeys((*COLUMNS, "distance_km"), (0.0, 500.0))
NONLINEAR_TEXT = """
choice = "choice"
parameters = { a = { distribution = "normal" }, b = {}, p = { start = 1 } }
alternatives.drive.utility = "b * (1 + time_drive) ** p"
alternatives.transit.utility = "a + b * (1 + time_transit) ** p"
alternatives.bike.utility = "0"
alternatives.walk.utility = "0"
"""
TASKS = {
    "fit": FitTask(SPEC.model_text, 4),
    "newton": FitTask(SPEC.model_text, 4, "newton"),
    "nonlinear": FitTask(NONLINEAR_TEXT, 4),
    "appraisal": PredictionTask(
        (FIT,),
        {},
        {f"toll_{cost}": {"cost_drive": f"cost_drive + {cost}"} for cost in range(1, 17)},
        surplus="b_cost",
        revenue={"drive": "cost_drive", "transit": "cost_transit"},
        distance="distance_km",
        column_ranges=RANGES,
    ),
    "elasticities": ElasticityTask((FIT,), COLUMNS, column_ranges=RANGES),
    "screen": ScreeningTask(
        (FIT,), {f"b_log_{name}": {name.split("_")[1]: f"log(1 + {name})"} for name in COLUMNS}
    ),
}


@pytest.fixture
def context(monkeypatch):
    context = PaddingContext(consumes_cpu=False)
    limits = MemorySizes(np.inf, context.memory._initial_sizes.physical_bytes + FREE_BYTES)
    monkeypatch.setattr(memory, "read_memory_limits", lambda: limits)
    monkeypatch.setattr(padding, "run_padded", lambda _seconds, compute, *_: compute())
    return context


@functools.cache
def list_plans(name):
    class RecordingNodes(InProcessNodes):
        def sum_vectors(self, plan, *arguments):
            plans.append(plan)
            return super().sum_vectors(plan, *arguments)

    warm_up()
    plans = []
    run_job(TASKS[name], RecordingNodes(TASKS[name], [generate_node(SPEC, 0, 0)[1]], 0), 30, 0)
    return plans


def create_task_source(name, diaries):
    return create_vector_source(TASKS[name], diaries, np.random.default_rng(0))


def measure_peak_bytes(compute):
    tracemalloc.start()
    try:
        compute()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("name", TASKS)
def test_ordinary_job_fits_the_documented_memory(context, name):
    plans, rows = list_plans(name), np.arange(200)
    diaries = generate_node(SPEC, 0, 0)[1].select_residents(rows)
    create_source = functools.partial(create_task_source, name)
    source = PaddedSource(create_source, diaries, MINIMUM_TRIP_CAPACITY, 1, context)
    for plan in plans:
        assert len(sum(source.sum_slices(plan, rows))) == plan.word_count + 1


@pytest.mark.parametrize("name", TASKS)
def test_memory_of_a_query_follows_its_rows_and_not_the_other_diaries(name):
    """The division of a query into batches relies on this."""
    diaries, peaks = generate_node(SPEC, 0, 0)[1], []
    for resident_count in (1, 1, SPEC.resident_count):
        source = create_task_source(name, diaries.select_residents(np.arange(resident_count)))
        queries = [
            functools.partial(sum_vectors, source, plan, np.arange(1)) for plan in list_plans(name)
        ]
        peaks.append(np.array([measure_peak_bytes(query) for query in queries]))
    assert max(peaks[2] - peaks[1]) < 8 * SPEC.trip_count


def test_estimate_of_a_prediction_bounds_its_peak_at_the_capacity():
    diaries = generate_node(SPEC, 0, 0)[1]
    sample, full = (padding._create_sample(diaries, 32 * k, 1024 * k, 1) for k in (1, 8))
    create_source = functools.partial(create_task_source, "elasticities")
    need = MemoryBudget().measure_need("key", lambda: create_source(sample), 8)
    assert 1 <= need.peak_bytes / measure_peak_bytes(lambda: create_source(full)) < 2


@pytest.mark.parametrize(("unmarked_mib", "expected_mib"), [(0, 16 + 8 * 2), (3, 16 + 16 * 3)])
def test_marked_block_hides_no_array_that_grows(unmarked_mib, expected_mib):
    def compute():
        design = np.empty(2**20, np.uint8)
        np.empty(unmarked_mib * 2**20, np.uint8)
        with count_as_bounded_memory(2):
            np.empty(8 * 2**20, np.uint8)
        return design

    need = MemoryBudget().measure_need("key", compute, 16)
    assert need.peak_bytes / 2**20 == pytest.approx(expected_mib, abs=0.5)


def create_large_query_source(diaries, design_bytes, batch_trip_counts):
    """A query of k words allocates k KB for each trip."""

    def compute_vectors(plan, rows):
        batch_trip_counts.append(count_trips(diaries, rows))
        np.empty((batch_trip_counts[-1], 1000 * plan.word_count), np.uint8)
        return np.outer(rows, np.ones(plan.word_count))

    design = np.empty((diaries.trip_count, design_bytes), np.uint8)
    return SimpleNamespace(compute_vectors=compute_vectors, design=design)


def test_admitted_job_answers_a_later_query_of_any_ordinary_size(context):
    diaries, rows = create_diaries([MAX_DIARY_TRIP_COUNT, 0, *[250] * 198]), np.arange(200)
    outcomes = []
    for design_bytes in (0, 1200, 2000):
        trip_counts, source = [], None
        create_source = functools.partial(
            create_large_query_source, design_bytes=design_bytes, batch_trip_counts=trip_counts
        )
        try:
            source = PaddedSource(create_source, diaries, MINIMUM_TRIP_CAPACITY, 1, context)
        except MemoryLimitError:
            continue
        outcomes.append(design_bytes)
        for plan in map(create_plan, (1, 10)):
            trip_counts.clear()
            total = sum(source.sum_slices(plan, rows))
            assert max(trip_counts) * 1000 * plan.word_count <= memory.QUERY_BYTES
            np.testing.assert_array_equal(
                total[:-1], sum_vectors(create_source(diaries), plan, rows)
            )
    assert outcomes == [0, 1200]

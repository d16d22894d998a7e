"""The minimum of 500 residents, and work that does not depend on a diary's values."""

import sys

import msgspec
import numpy as np
import pytest
from scipy import stats

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries import records
from choiceledger.queries.records import JobStoppedError
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.common.minimum_count import FALSE_PASS_RATE, compute_count_threshold
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import describe_task
from choiceledger.tasks.resident_vectors import create_vector_source
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.kinds import KINDS, create_task
from tests.tasks.support import FIT, MODEL_TEXT, UNRESTRICTED_TEXT, create_diaries, create_fit


class RecordingNodes(InProcessNodes):
    word_counts = ()

    def sum_vectors(self, plan, *arguments):
        self.word_counts += (plan.word_count,)
        return super().sum_vectors(plan, *arguments)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("epsilon", [0.05, 1e9])
def test_job_filtered_to_499_residents_releases_only_its_counts(kind, epsilon):
    task = create_task(kind, "row < 499")
    nodes = RecordingNodes(task, [create_diaries(np.full(900, 3))], 0)
    with pytest.raises(JobStoppedError, match="too few residents have usable trips"):
        run_job(task, nodes, epsilon, 0, offline_fraction=0)
    assert nodes.word_counts in ((1,), (1, 1))


@pytest.mark.parametrize(
    "model_text",
    [
        f'weight = "is_member"\nmax_weight = 1{MODEL_TEXT}',
        MODEL_TEXT.replace("has_car", "row < 199"),
        MODEL_TEXT.replace("has_car", "row < 199").replace("1,", '1, available = "row < 999",'),
    ],
)
def test_weights_and_availabilities_that_act_as_filters_are_counted(model_text):
    diaries = create_diaries(np.full(900, 3))
    diaries.columns["is_member"] = 1.0 * (diaries.columns["row"] < 199)
    with pytest.raises(JobStoppedError):
        run_job(FitTask(model_text), diaries, 100.0, 0)
    assert not describe_task(FitTask(UNRESTRICTED_TEXT)).selects_residents


@pytest.mark.parametrize(("member_count", "count_step_count"), [(2000, 1), (620, 2)])
def test_fit_that_passes_reports_its_count_and_keeps_its_iterations(member_count, count_step_count):
    task = FitTask(f'filter = "row < {member_count}"{MODEL_TEXT}', iteration_count=30)
    result = run_job(task, create_diaries(np.full(3000, 3)), 2.0, 0, offline_fraction=0)
    count, noise = result.estimate.usable_resident_count
    assert abs(count - member_count) < 3 * noise
    assert noise == result.steps[count_step_count - 1].noise_stddev / 2
    assert len(result.steps) == 30


@pytest.mark.parametrize("rho_units", [1, 10**4, 10**8, 10**10])
def test_retries_within_one_rho_pass_499_residents_at_most_at_the_stated_rate(rho_units):
    noise = (2 * rho_units * RHO_UNIT) ** -0.5
    probability = stats.norm.sf(compute_count_threshold(noise, rho_units), 499, noise)
    assert probability / (rho_units * RHO_UNIT) < FALSE_PASS_RATE


def trace_work(task, plans, diaries):
    """Return each executed line of the package, with the shapes of the arrays in its scope."""
    events = []

    def record_line(frame, event, argument):
        if not frame.f_globals.get("__name__", "").startswith("choiceledger."):
            return None
        shapes = [item.shape for item in frame.f_locals.values() if isinstance(item, np.ndarray)]
        events.append((frame.f_code.co_name, frame.f_lineno, shapes))
        return record_line

    previous_tracer = sys.gettrace()
    sys.settrace(record_line)
    try:
        source = create_vector_source(task, diaries, np.random.default_rng(0))
        vectors = [source.compute_vectors(plan, np.arange(40)) for plan in plans]
    finally:
        sys.settrace(previous_tracer)
    return events, [np.asarray(item) for item in vectors]


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("kind", KINDS[1:])
def test_work_and_other_residents_vectors_do_not_depend_on_a_diarys_values(kind):
    text = MODEL_TEXT.replace("b_fare = {}", 'b_fare = { distribution = "negative_lognormal" }')
    task = create_task(kind, "fare != 7", f'weight = "has_car"{text}', (1.0, -0.5, 0.5))
    steps = run_job(task, create_diaries(np.full(5000, 2)), 100.0, 0).steps
    plans, trip_counts = [step.plan for step in steps], np.tile([0, 1, 5, 30], 10)
    assert len(plans) >= 3
    trace_work(task, plans, create_diaries(trip_counts))  # Fills the caches of parsed values.
    expected_events, expected_vectors = trace_work(task, plans, create_diaries(trip_counts))
    for column, value, row_count in [
        ("fare", 7, 40),
        ("fare", np.nan, 4),
        ("fare", -1e14, 4),
        ("fare", 1e-320, 4),
        ("fare", np.inf, 4),
        ("has_car", 0, 4),
        ("choice", 9, 4),
    ]:
        diaries = create_diaries(trip_counts)
        diaries.columns[column][: diaries.offsets[row_count]] = value
        events, vectors = trace_work(task, plans, diaries)
        assert events == expected_events, (column, value)
        for actual, expected in zip(vectors, expected_vectors, strict=True):
            assert np.array_equal(actual[row_count:], expected[row_count:]), (column, value)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("kind", KINDS[1:])
def test_nodes_without_trips_or_without_the_columns_answer(kind):
    task, diaries = create_task(kind, "fare > 0"), create_diaries(np.full(5000, 2))
    others = [create_diaries(np.zeros(3, np.int64)), Diaries(np.array([0, 0, 4]), {})]
    result = run_job(task, InProcessNodes(task, [diaries, *others], 0), 100.0, 0)
    assert result.estimate.converged
    encoded = msgspec.msgpack.encode(result.estimate)
    assert msgspec.msgpack.decode(encoded, type=records.Estimate) == result.estimate


def create_unselective_task(kind):
    fit, other = (
        create_fit(UNRESTRICTED_TEXT, k * np.array(FIT.values), 1e-3 * np.eye(2)) for k in (1, 2)
    )
    return {
        "predict": PredictionTask((fit,), {}),
        "elasticities": ElasticityTask((fit,), ("fare",)),
        "compare": ComparisonTask((fit, other)),
        "validate": ValidationTask((fit,)),
        "screen": ScreeningTask((fit,), {"b": {"bus": "sqrt(fare)"}}),
        "calibrate": CalibrationTask((fit,)),
    }[kind]


@pytest.mark.parametrize(
    "kind", ["predict", "elasticities", "compare", "validate", "screen", "calibrate"]
)
@pytest.mark.parametrize("cause", ["empty diaries", "missing values"])
def test_small_cohort_with_few_usable_diaries_releases_only_its_counts(kind, cause):
    lengths = np.where((np.arange(900) < 350) | (cause == "missing values"), 3, 0)
    diaries, task = create_diaries(lengths), create_unselective_task(kind)
    diaries.columns["fare"][diaries.columns["row"] >= 350] = np.nan
    assert not describe_task(task).selects_residents
    nodes = RecordingNodes(task, [diaries], 0)
    with pytest.raises(JobStoppedError, match="clearly below the minimum of 500"):
        run_job(task, nodes, 1.0, 0, offline_fraction=0)
    assert nodes.word_counts in ((1,), (1, 1))


def test_cohort_of_exactly_500_usable_diaries_is_not_stopped():
    task = create_unselective_task("predict")
    nodes = InProcessNodes(task, [create_diaries(np.full(500, 3))], 0)
    for seed in range(30):
        count, noise = run_job(
            task, nodes, 1.0, seed, offline_fraction=0
        ).estimate.usable_resident_count
        assert count == pytest.approx(500, abs=4 * noise)

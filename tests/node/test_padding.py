"""The padding rule, on a simulated clock."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.base import fixed_costs
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.data.diaries import Diaries
from choiceledger.node.scoring import padding
from choiceledger.node.scoring.capacity import (
    MAX_DIARY_TRIP_COUNT,
    MINIMUM_TRIP_CAPACITY,
    CapacityError,
    FixedCapacity,
    compute_trip_capacity,
    weigh_diaries,
)
from choiceledger.node.scoring.padding import PaddedSource
from choiceledger.privacy.checksums import append_checksum
from choiceledger.privacy.clipping import sum_clipped_vectors
from choiceledger.queries.records import MAX_WORD_COUNT
from tests.node.scoring_cases import SECONDS_PER_TRIP, create_diaries, create_plan
from tests.node.scoring_cases import clock as clock


def time_query(clock, diaries, rows, trip_capacity):
    """Return the times at which another job could run, or the query could end."""

    def create_source(diaries):
        # A trip with a negative value is 1,000 times as slow, and one with a zero is an error.
        values = diaries.columns["x"]
        costs = SECONDS_PER_TRIP * np.where(values < 0, 1000, 1)
        clock.compute(costs.sum())

        def compute_vectors(plan, rows):
            clock.compute(np.add.reduceat(costs, diaries.offsets[:-1])[rows].sum())
            if not values.all():
                raise ZeroDivisionError
            return np.ones((len(rows), 1))

        return SimpleNamespace(compute_vectors=compute_vectors)

    clock.wall_seconds = 0.0
    source = PaddedSource(create_source, diaries, trip_capacity)
    return [clock.wall_seconds for _ in source.sum_slices(create_plan(1), np.array(rows))]


@pytest.mark.parametrize("resident_count", [200, 4000])
def test_times_show_neither_values_nor_length_nor_presence(clock, resident_count):
    others, rows = [100] * (resident_count - 1), range(resident_count)
    baseline = create_diaries([1, *others])
    capacity = compute_trip_capacity(baseline.offsets, 0.0)
    expected = pytest.approx(time_query(clock, baseline, rows, capacity), rel=1e-12)
    assert len(expected.expected) == capacity // MINIMUM_TRIP_CAPACITY
    for trip_count, first_value in [(1, -1.0), (5000, 1.0), (MAX_DIARY_TRIP_COUNT, 1.0)]:
        diaries = create_diaries([trip_count, *others], first_value)
        assert time_query(clock, diaries, rows, capacity) == expected
        assert time_query(clock, diaries, rows[1:], capacity) == expected


def test_failure_takes_as_long_as_success(clock):
    [expected] = time_query(clock, create_diaries([5]), [0], MINIMUM_TRIP_CAPACITY)
    with pytest.raises(ZeroDivisionError):
        time_query(clock, create_diaries([5], 0.0), [0], MINIMUM_TRIP_CAPACITY)
    assert clock.wall_seconds == expected


def list_capacities(trip_counts):
    offsets = np.cumulative_sum(trip_counts, include_initial=True)
    dithers = np.linspace(0, 1, 1000, endpoint=False)
    return np.array([compute_trip_capacity(offsets, dither) for dither in dithers])


@pytest.mark.parametrize("other_count", [0, 100, 200, 215, 300, 500, 4000])
def test_diary_of_any_length_decides_the_capacity_as_rarely_as_an_ordinary_one(other_count):
    others = [160] * other_count
    expected = list_capacities([0, *others])
    for trip_count in (160, 2000, 8000, MAX_DIARY_TRIP_COUNT):
        capacities = list_capacities([trip_count, *others])
        assert np.mean(capacities != expected) <= (
            160 / 17_000 + 0.001 if sum(others) > 32_000 else 0
        )
        total = weigh_diaries(np.cumsum([0, trip_count, *others])).sum()
        assert total <= capacities.min()
        assert capacities.max() <= MINIMUM_TRIP_CAPACITY + 1.42 * sum(others)


def test_sum_includes_the_first_trips_of_an_overlong_diary(clock):
    def create_source(diaries):
        totals = diaries.sum_by_resident(diaries.columns["x"])
        return SimpleNamespace(compute_vectors=lambda _, rows: totals[rows, None])

    diaries, plan = create_diaries([MAX_DIARY_TRIP_COUNT + 1, 0, 7], 1000.0), create_plan(1)
    source = PaddedSource(create_source, diaries, MINIMUM_TRIP_CAPACITY)
    expected = sum_clipped_vectors([[MAX_DIARY_TRIP_COUNT + 1000], [7]], plan.clip_norm)
    assert sum(source.sum_slices(plan, np.arange(3)))[:-1] == expected


def test_every_trip_of_an_overlong_stored_diary_counts(clock):
    diaries, lengths = create_diaries([MAX_DIARY_TRIP_COUNT + 1], 1.0), []
    PaddedSource(lambda each: lengths.append(each.trip_count), diaries, MINIMUM_TRIP_CAPACITY)
    assert lengths[-1] == diaries.trip_count


@pytest.mark.parametrize("resident_count", [200, 4000])
def test_overlong_diary_within_the_capacity_does_not_change_a_querys_duration(
    clock, monkeypatch, resident_count
):
    def measure_seconds(trip_count, first_row):
        diaries = create_diaries([trip_count, *[100] * (resident_count - 1)])
        capacity.check_diaries(diaries.offsets)
        rows = range(first_row, resident_count)
        return time_query(clock, diaries, rows, capacity.trip_capacity)[-1]

    monkeypatch.setattr(padding, "_consume_cpu", lambda: clock.compute(100 * SECONDS_PER_TRIP))
    capacity = FixedCapacity(2_500_000)
    expected = pytest.approx(measure_seconds(1, 0), rel=1e-12)
    assert measure_seconds(10**6, 0) == expected
    assert measure_seconds(10**6, 1) == expected


def test_overlong_diary_never_exceeds_a_capacity_unnoticed():
    offsets = np.cumsum([0, 10**6, *[160] * 300])
    assert list_capacities(np.diff(offsets)).min() >= weigh_diaries(offsets).sum()
    with pytest.raises(CapacityError):
        FixedCapacity().check_diaries(offsets)


def test_fixed_cost_is_padded_but_not_scaled_to_the_capacity(clock):
    @fixed_costs.count_as_fixed_cost()
    def create_source(_):
        clock.compute(1)
        with fixed_costs.count_as_fixed_cost():
            clock.compute(1)

    PaddedSource(create_source, create_diaries([5]), MINIMUM_TRIP_CAPACITY)
    assert clock.wall_seconds == pytest.approx(2 + 2 + 2 * 1.5 * 1.25)


def test_slices_and_batches_add_up_to_the_whole_sum_in_bounded_memory(clock):
    plan, batch_sizes = create_plan(MAX_WORD_COUNT), []

    def compute_vectors(plan, rows):
        batch_sizes.append(len(rows))
        return np.outer(rows, np.arange(plan.word_count))

    diaries, rows = create_diaries(list(range(1, 301))), np.arange(0, 300, 2)
    source = SimpleNamespace(compute_vectors=compute_vectors)
    total = sum(PaddedSource(lambda _: source, diaries, 10**5).sum_slices(plan, rows))
    assert 8 * max(batch_sizes) * plan.word_count <= 8 * 2**20
    expected = sum_clipped_vectors(compute_vectors(plan, rows), plan.clip_norm)
    np.testing.assert_array_equal(total, append_checksum(expected, len(rows)))


@pytest.mark.parametrize("is_first_query_complete", [False, True])
def test_one_diarys_length_changes_no_other_vector_after_dropped_queries(
    clock, is_first_query_complete
):
    problem = Problem([Taste(0.5, 0.8), Taste(-0.7, 0.5, "lognormal")], [*range(2, 31), 40])
    candidates, rows = problem.truth + 0.01 * np.eye(5, 4, -1), np.arange(30)

    def compute_last_vectors(trip_count):
        offsets = np.append(problem.offsets[:-1], problem.offsets[-2] + trip_count)
        columns = {name: values[: offsets[-1]] for name, values in problem.diaries.columns.items()}
        vectors = {}

        def create_source(diaries):
            evaluator = LikelihoodEvaluator(problem.model, diaries, np.random.default_rng(0))

            def compute_vectors(_plan, rows):
                values = evaluator.score_candidates(candidates, rows, 16, [0] * 5).differences
                vectors.update(zip(rows, values, strict=True))
                return values

            return SimpleNamespace(compute_vectors=compute_vectors)

        source = PaddedSource(create_source, Diaries(offsets, columns), 3 * MINIMUM_TRIP_CAPACITY)
        if is_first_query_complete:
            sum(source.sum_slices(create_plan(5), rows[:2]))
        next(source.sum_slices(create_plan(5), rows))
        sum(source.sum_slices(create_plan(5), rows))
        return [vectors[row] for row in rows[:-1]]

    np.testing.assert_array_equal(compute_last_vectors(1), compute_last_vectors(40))

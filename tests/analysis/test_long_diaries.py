"""Results on cohorts in which a few diaries, too few to raise the clip bounds, hold many trips."""

import msgspec
import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from choiceledger.analysis.resident_vectors import create_vector_source
from choiceledger.analysis.table_syntax import parse_table
from choiceledger.queries.records import PredictionTask, TabulationTask, ValidationTask, Weight
from tests.analysis.support import (
    FIT,
    UNRESTRICTED_FIT,
    compute_coverage,
    compute_rows,
    create_diaries,
    index_rows,
    run_seeds,
)

TABULATION = TabulationTask(tuple(map(parse_table, ["count", "share choice(0.5)"])))


def create_cohort(long_diary_count, length):
    return create_diaries(np.repeat([length, 4], [long_diary_count, 8000 - long_diary_count]))


@pytest.mark.parametrize(
    ("long_diary_count", "length"), [(0, 4), (8, 700), (25, 700), (100, 700), (100, 150)]
)
def test_interval_of_a_total_covers_any_number_of_long_diaries(long_diary_count, length):
    diaries = create_cohort(long_diary_count, length)
    estimates = run_seeds(TABULATION, diaries, 80)
    assert compute_coverage(estimates, "trips", diaries.trip_count) > 0.85
    assert max(index_rows(item)["residents"].upper for item in estimates) == diaries.resident_count


@pytest.mark.parametrize(
    ("task", "name"),
    [
        (TABULATION, "share.choice.under 0.5"),
        (PredictionTask((UNRESTRICTED_FIT,), {}), "share.bus"),
        (PredictionTask((FIT,), {}), "share.bus"),
    ],
)
def test_detected_long_diaries_give_a_warning_and_widen_a_shares_interval(task, name):
    diaries = create_cohort(80, 700)
    diaries.columns["fare"][: 80 * 700] -= 1
    estimates = run_seeds(task, diaries)
    assert compute_coverage(estimates, name, compute_rows(task, diaries)[name].value) > 0.85
    assert all("of the trips are in a few very long" in item.warnings[0] for item in estimates)
    assert not any(item.warnings for item in run_seeds(task, create_cohort(0, 4)))


def test_interval_of_a_share_covers_heavily_weighted_residents_who_choose_differently():
    diaries, generator = create_diaries(np.ones(8000, np.int64)), np.random.default_rng(3)
    weights = diaries.columns["weight"] = generator.lognormal(0, 1, 8000)
    choices = diaries.columns["choice"] = 1.0 * (generator.logistic(size=8000) < weights / 4 - 1)
    task = TabulationTask(TABULATION.tables, weight=Weight("weight", 100))
    expected = 1 - np.average(choices, weights=weights)
    assert compute_coverage(run_seeds(task, diaries), "share.choice.under 0.5", expected) > 0.85


@pytest.mark.parametrize(
    ("task", "names"),
    [
        (TABULATION, ["residents", "trips", "share.choice.under 0.5"]),
        (TabulationTask((parse_table("mean fare(0, 10)"),)), ["mean.fare"]),
        (PredictionTask((FIT,), {}), ["share.bus"]),
        (ValidationTask((FIT,)), ["observed.bus", "predicted.bus"]),
    ],
)
@pytest.mark.parametrize(("resident_count", "max_weight"), [(25, 40), (5, 1000)])
def test_intervals_cover_a_few_residents_with_the_maximum_weight(
    task, names, resident_count, max_weight
):
    diaries = create_cohort(0, 4)
    is_outlier = diaries.columns["row"] < resident_count
    diaries.columns["weight"] = np.where(is_outlier, max_weight, 1.0)
    diaries.columns["fare"][is_outlier], diaries.columns["choice"][is_outlier] = 10, 0
    task = msgspec.structs.replace(task, weight=Weight("weight", max_weight))
    estimates, expected = run_seeds(task, diaries), compute_rows(task, diaries)
    for name in names:
        assert compute_coverage(estimates, name, expected[name].value) > 0.85, name


def test_low_maximum_weight_keeps_a_shares_interval_narrow():
    diaries = create_cohort(0, 4)
    diaries.columns["weight"] = 100 + 100 * (diaries.columns["row"] % 3)
    task = TabulationTask(TABULATION.tables[1:], weight=Weight("weight", 500))
    rows = [index_rows(item)["share.choice.under 0.5"] for item in run_seeds(task, diaries)]
    assert np.median([row.upper - row.lower for row in rows]) < 0.04


@pytest.mark.parametrize("outlier", [8, 40, 1000])
def test_interval_of_a_mean_covers_a_detectable_group_at_any_distance(outlier):
    diaries = create_diaries(np.ones(8000, np.int64))
    diaries.columns["fare"][:160] = outlier
    estimates = run_seeds(TabulationTask((parse_table("mean fare(0, 1e5)"),)), diaries)
    assert compute_coverage(estimates, "mean.fare", diaries.columns["fare"].mean()) > 0.85


def test_excess_word_keeps_every_vector_in_the_unit_ball():
    plan = run_job(TABULATION, create_cohort(0, 4), 1.0, 0).steps[-1].plan
    diaries = create_diaries(np.arange(0, 2000, 10))
    source = create_vector_source(TABULATION, diaries, np.random.default_rng(0))
    vectors = np.asarray(source.compute_vectors(plan, np.arange(200)))
    assert np.linalg.norm(vectors, axis=1).max() == pytest.approx(1)
    assert vectors[[0, -1], -1] == pytest.approx([-0.25, 1])

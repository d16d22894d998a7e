"""Weights that differ between the trips of one diary."""

import numpy as np
import pytest
from scipy import special

from choiceledger.analysis.table_syntax import parse_table
from choiceledger.queries import records
from choiceledger.queries.records import JobStoppedError, TabulationTask, Weight
from tests.analysis.support import (
    FIT,
    MODEL_TEXT,
    compute_rows,
    create_diaries,
    create_fit,
    run_analysis,
)

WEIGHT = Weight("weight", 10.0)
TABLES = tuple(map(parse_table, ["count", "share choice(0.5)", "mean fare(0, 9)"]))
WEIGHTED_TEXT = f'weight = "weight"\nmax_weight = 10{MODEL_TEXT}'
WEIGHTED_FIT = create_fit(WEIGHTED_TEXT, FIT.values, 1e-3 * np.eye(2))


def create_weighted_diaries(resident_count):
    diaries = create_diaries(np.full(resident_count, 6))
    diaries.columns["weight"] = 1 + diaries.columns["choice"] + diaries.columns["fare"]
    return diaries


def test_sums_over_trips_use_each_trips_weight():
    diaries = create_weighted_diaries(700)
    weights, fares, choices = (diaries.columns[name] for name in ("weight", "fare", "choice"))
    rows = compute_rows(TabulationTask(TABLES, weight=WEIGHT), diaries)
    rows |= compute_rows(records.ValidationTask((FIT,), weight=WEIGHT), diaries)
    rows |= compute_rows(records.PredictionTask((FIT,), {}, weight=WEIGHT), diaries)
    assert rows["trips"].value == pytest.approx(weights.sum(), rel=1e-3)
    for name, values in {
        "share.choice.0.5 or more": choices,
        "mean.fare": fares,
        "observed.bus": choices,
        "share.bus": special.expit(1 - fares / 2),
    }.items():
        assert rows[name].value == pytest.approx(np.average(values, weights=weights), abs=1e-4)


def test_weight_on_only_one_trip_applies_to_the_whole_diary():
    diaries = create_weighted_diaries(700)
    diaries.columns["weight"] = np.tile([3, *[np.nan] * 5], 700)
    rows = compute_rows(TabulationTask(TABLES, weight=WEIGHT), diaries)
    assert [rows["residents"].value, rows["trips"].value] == pytest.approx([2100, 12600], rel=1e-3)


def test_weighted_tabulation_counts_its_residents_first():
    diaries = create_weighted_diaries(900)
    diaries.columns["weight"] *= diaries.columns["row"] < 499
    with pytest.raises(JobStoppedError, match="too few residents have usable trips"):
        run_analysis(TabulationTask(TABLES, weight=WEIGHT), diaries)


@pytest.mark.parametrize(
    "task",
    [
        records.FitTask(WEIGHTED_TEXT),
        records.ComparisonTask((WEIGHTED_FIT, WEIGHTED_FIT)),
        records.ScreeningTask((WEIGHTED_FIT,), {"b": {"bus": "sqrt(fare)"}}),
    ],
)
def test_likelihood_refuses_weights_that_vary_within_diaries(task):
    with pytest.raises(JobStoppedError, match="'weight' differs between the trips of one diary"):
        run_analysis(task, create_weighted_diaries(2000), 1.0)


def test_one_diary_with_varying_weights_does_not_stop_a_job():
    diaries = create_weighted_diaries(2000)
    diaries.columns["weight"][6:] = 0.1
    task = records.ComparisonTask((WEIGHTED_FIT, WEIGHTED_FIT))
    count, noise = run_analysis(task, diaries, 3.0).usable_resident_count
    assert abs(count - 2000) < 3 * noise

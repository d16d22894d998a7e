"""Weights that differ between the trips of one diary."""

import numpy as np
import pytest
from scipy import special

from benchmarks.accuracy.harness import run_job
from choiceledger.dictionary.files import create_dictionary
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import ModelError, parse_model
from choiceledger.queries.records import JobStoppedError, Weight
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_table
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.support import (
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
MIXED_FIT = create_fit(
    WEIGHTED_TEXT.replace("asc = {}", 'asc = { distribution = "normal" }'), (1, 1, -0.5), np.eye(3)
)


def create_weighted_diaries(resident_count):
    diaries = create_diaries(np.full(resident_count, 6))
    diaries.columns["weight"] = 1 + diaries.columns["choice"] + diaries.columns["fare"]
    return diaries


def repeat_trips(diaries):
    """Return diaries with as many copies of each trip as its weight."""
    counts = diaries.columns["weight"].astype(int)
    columns = {name: np.repeat(values, counts) for name, values in diaries.columns.items()}
    return Diaries(np.cumulative_sum(counts, include_initial=True)[diaries.offsets], columns)


def test_sums_over_trips_use_each_trips_weight():
    diaries = create_weighted_diaries(700)
    weights, fares, choices = (diaries.columns[name] for name in ("weight", "fare", "choice"))
    rows = compute_rows(TabulationTask(TABLES, weight=WEIGHT), diaries)
    rows |= compute_rows(ValidationTask((FIT,), weight=WEIGHT), diaries)
    rows |= compute_rows(PredictionTask((FIT,), {}, weight=WEIGHT), diaries)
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


def test_trip_without_its_own_weight_is_left_out():
    diaries = create_weighted_diaries(700)
    diaries.columns["weight"] = np.tile([3, 1, *[np.nan] * 4], 700)
    rows = compute_rows(TabulationTask(TABLES, weight=WEIGHT), diaries)
    assert rows["trips"].value == pytest.approx(2800, rel=1e-3)


def test_weighted_tabulation_counts_its_residents_first():
    diaries = create_weighted_diaries(900)
    diaries.columns["weight"] *= diaries.columns["row"] < 499
    with pytest.raises(JobStoppedError, match="too few residents have usable trips"):
        run_analysis(TabulationTask(TABLES, weight=WEIGHT), diaries)


@pytest.mark.parametrize("varying_count", [30, 2000])
def test_fit_uses_each_trips_weight(varying_count):
    diaries = create_diaries(np.full(2000, 6))
    is_doubled = (diaries.columns["choice"] == 1) & (diaries.columns["row"] < varying_count)
    diaries.columns["weight"] = 1.0 + is_doubled
    expected = fit_pooled(parse_model(MODEL_TEXT), repeat_trips(diaries))
    result = run_job(FitTask(WEIGHTED_TEXT), diaries, 1e6, 0, offline_fraction=0)
    assert result.estimate.converged
    assert (abs(result.parameters - expected.estimates) < 0.03 * expected.standard_errors).all()
    assert result.standard_errors == pytest.approx(expected.standard_errors, rel=0.05)


def test_comparison_and_screening_use_each_trips_weight():
    diaries = create_diaries(np.full(700, 6))
    weights = diaries.columns["weight"] = 2 * diaries.columns["choice"] + (
        diaries.columns["fare"] > 1
    )
    results = []
    for text, sample in (WEIGHTED_TEXT, diaries), (MODEL_TEXT, repeat_trips(diaries)):
        fits = tuple(create_fit(text, (1, k), 1e-3 * np.eye(2)) for k in (-1, -0.5))
        statistics = run_analysis(ComparisonTask(fits), sample).statistics
        term = compute_rows(ScreeningTask(fits[1:], {"b": {"bus": "sqrt(fare)"}}), sample)["b"]
        results.append(
            [statistics["log_likelihood_difference"][0], term.value, term.standard_error]
        )
    results[0][0] *= weights[weights > 0].mean()
    assert results[0] == pytest.approx(results[1], rel=0.01)


@pytest.mark.parametrize(
    "task",
    [
        FitTask(MIXED_FIT.model_text),
        FitTask(WEIGHTED_TEXT, proposer="newton"),
        ComparisonTask((WEIGHTED_FIT, MIXED_FIT)),
        ScreeningTask((MIXED_FIT,), {"b": {"bus": "sqrt(fare)"}}),
    ],
)
def test_likelihood_of_whole_diaries_needs_a_weight_declared_per_resident(task):
    columns = {name: {} for name in ("choice", "fare", "has_car", "weight")}
    for dictionary in None, create_dictionary({"columns": columns}):
        with pytest.raises(ModelError, match=r"needs one weight per resident.*per_resident = true"):
            (task).resolve(dictionary)
        (FitTask(WEIGHTED_TEXT)).resolve(dictionary)
    (task).resolve(create_dictionary({"columns": columns | {"weight": {"per_resident": True}}}))

"""Intervals of results to which a few residents, too few to raise the clip bound, add much."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest
from scipy import special

from choiceledger.analysis.table_syntax import parse_table
from choiceledger.dictionary.files import create_dictionary
from choiceledger.dictionary.tasks import resolve_task
from choiceledger.model.errors import ModelError
from choiceledger.operator.http.dictionary_routes import check_task
from choiceledger.queries.records import ElasticityTask, FittedModel, PredictionTask, TabulationTask
from tests.analysis.support import (
    FIT,
    MODEL_TEXT,
    compute_coverage,
    create_diaries,
    index_rows,
    run_analysis,
    run_seeds,
)


@pytest.mark.parametrize("outlier_count", [0, 10, 30, 80, 200])
@pytest.mark.parametrize(("level", "outlier"), [(0, 2000), (0, 300), (1000, 0)])
def test_interval_of_a_mean_covers_any_values_in_its_range(outlier_count, level, outlier):
    diaries = create_diaries(np.ones(6000, np.int64))
    diaries.columns["fare"] += level
    diaries.columns["fare"][:outlier_count] = outlier
    estimates = run_seeds(TabulationTask((parse_table("mean fare(0, 2000)"),)), diaries)
    assert compute_coverage(estimates, "mean.fare", diaries.columns["fare"].mean()) > 0.85


@pytest.mark.parametrize("outlier_count", [30, 100, 200])
def test_interval_of_a_mean_covers_outliers_with_diaries_of_unequal_lengths(outlier_count):
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    diaries.columns["fare"][diaries.columns["row"] < outlier_count] = 2000
    estimates = run_seeds(TabulationTask((parse_table("mean fare(0, 2000)"),)), diaries, 60)
    assert compute_coverage(estimates, "mean.fare", diaries.columns["fare"].mean()) > 0.85


def test_mean_without_outliers_keeps_its_precision_and_its_lower_limit():
    diaries = create_diaries(np.ones(6000, np.int64))
    estimates = run_seeds(TabulationTask((parse_table("mean fare(0, 2000)"),)), diaries)
    rows = [index_rows(estimate)["mean.fare"] for estimate in estimates]
    lower, value, upper = np.median([(row.lower, row.value, row.upper) for row in rows], axis=0)
    assert [lower, value] == pytest.approx([1, 1], abs=0.03)
    assert upper < 1 + 60 * 2000 / 6000
    # No noise may make an interval exclude 10 outliers, which this budget cannot detect.
    assert min(row.upper for row in rows) > 1 + 10 * 2000 / 6000


@pytest.mark.parametrize("member_count", [30, 100])
def test_interval_covers_an_elasticity_that_few_residents_raise(member_count):
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    tolls = diaries.columns["toll"] = np.where(diaries.columns["row"] < member_count, 4, 0.01)
    shares = special.expit(1 - (diaries.columns["fare"] + tolls) / 2)
    expected = -(shares * (1 - shares)) @ tolls / 2 / shares.sum()
    fit = FittedModel(FIT.model_text.replace("* fare", "* (fare + toll)"), FIT.values)
    estimates = run_seeds(ElasticityTask((fit,), ("toll",)), diaries)
    assert compute_coverage(estimates, "elasticity.bus.toll", expected) > 0.85


@pytest.mark.parametrize("member_count", [20, 60, 200])
@pytest.mark.parametrize("other_charge", [0, 0.01])
def test_interval_covers_a_scenario_that_concerns_few_residents(member_count, other_charge):
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    fares = diaries.columns["fare"]
    charges = np.where(diaries.columns["row"] < member_count, 20, other_charge)
    diaries.columns["charge"] = 1.0 * charges
    expected = np.mean(special.expit(1 - (fares + charges) / 2) - special.expit(1 - fares / 2))
    estimates = run_seeds(PredictionTask((FIT,), {"fare": "fare + charge"}), diaries)
    assert compute_coverage(estimates, "change.bus", expected) > 0.85


def resolve_ranges(task, **maxima):
    columns = {name: {"minimum": 0, "maximum": maximum} for name, maximum in maxima.items()}
    columns["has_car"] = {"type": "indicator"}
    tables = {name: table | {"description": name} for name, table in columns.items()}
    modes = {code: {"description": code} for code in "01"}
    return resolve_task(task, create_dictionary({"modes": modes, "columns": tables}))


@pytest.mark.parametrize("member_count", [30, 100])
@pytest.mark.parametrize("other_toll", [0, 0.01])
def test_appraisal_covers_any_values_in_the_dictionary_ranges(member_count, other_toll):
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    fares, is_member = diaries.columns["fare"], diaries.columns["row"] < member_count
    tolls = diaries.columns["toll"] = np.where(is_member, 4.0, other_toll)
    distances = diaries.columns["km"] = np.where(is_member, 1000, 2.5)
    utilities = 1 - fares / 2, 1 - (fares + tolls) / 2
    before, after = special.expit(utilities)
    task = PredictionTask(
        (FIT,), {"fare": "fare + toll"}, surplus="b_fare", revenue={"bus": "fare"}, distance="km"
    )
    estimates = run_seeds(resolve_ranges(task, fare=3, toll=4, km=1000), diaries)
    for name, values in {
        "surplus_change": -2 * np.subtract(*np.logaddexp(0, utilities)),
        "revenue_change.bus": after * (fares + tolls) - before * fares,
        "surcharge.bus": after * tolls,
        "distance.bus": before * distances,
        "distance_change.bus": (after - before) * distances,
    }.items():
        assert compute_coverage(estimates, name, values.mean()) > 0.85, name


def test_surplus_covers_a_toll_under_a_condition_that_few_values_satisfy():
    diaries = create_diaries(np.ones(6000, np.int64))
    task = PredictionTask(
        (FIT,), {"fare": "fare + 0.01 + 4 * (abs(row / 7 - 431) < 2)"}, surplus="b_fare"
    )
    tolls = 0.01 + 4 * (abs(diaries.columns["row"] / 7 - 431) < 2)
    utilities = 1 - diaries.columns["fare"] / 2
    expected = 2 * np.mean(np.logaddexp(0, utilities - tolls / 2) - np.logaddexp(0, utilities))
    estimates = run_seeds(resolve_ranges(task, fare=3, row=1e6), diaries)
    assert compute_coverage(estimates, "surplus_change", expected) > 0.85


def test_interval_covers_an_elasticity_that_few_expensive_trips_raise():
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    shares = special.expit(1 - diaries.columns["fare"] / 2)
    diaries.columns["fuel"] = 60.0 * (diaries.columns["row"] < 30)
    diaries.columns["fare"] += diaries.columns["fuel"]
    expected = -(shares * (1 - shares)) @ diaries.columns["fare"] / 2 / shares.sum()
    fit = FittedModel(MODEL_TEXT.replace('"0"', '"b_fare * fuel"'), FIT.values)
    task = resolve_ranges(ElasticityTask((fit,), ("fare",)), fare=70, fuel=90)
    assert compute_coverage(run_seeds(task, diaries), "elasticity.bus.fare", expected) > 0.85


def test_appraisal_names_the_columns_without_a_range():
    task = resolve_ranges(PredictionTask((FIT,), {}, distance="row"), fare=3, row=None)
    [warning] = run_analysis(task, create_diaries(np.full(600, 2))).warnings
    assert "gives no range for row, so" in warning


FUEL_FIT = FittedModel(MODEL_TEXT.replace('"0"', '"b_fare * fuel"'), FIT.values)


def submit_with_open_ranges(task):
    """Check task as an operator does, under a dictionary in which only toll has a maximum."""
    columns = {name: {"minimum": 0} for name in ("fare", "fuel", "km")}
    columns |= {"has_car": {"type": "indicator"}, "toll": {"minimum": 0, "maximum": 4}}
    tables = {name: table | {"description": name} for name, table in columns.items()}
    modes = {code: {"description": code} for code in "01"}
    call = Mock()
    call.service.state.narrowed_columns = set()
    call.service.state.dictionary = create_dictionary({"modes": modes, "columns": tables})
    return asyncio.run(check_task(call, task))[0]


@pytest.mark.parametrize(
    "task",
    [
        PredictionTask((FIT,), {}, distance="km"),
        PredictionTask((FIT,), {}, distance={"drive": "km / 1e6 * (toll == 3)", "bus": "1e3"}),
        PredictionTask((FIT,), {}, distance="log(1 + km)"),
        PredictionTask((FIT,), {}, revenue={"bus": "fare"}),
        PredictionTask((FIT,), {"fare": "0.9 * fare"}, surplus="b_fare"),
        ElasticityTask((FUEL_FIT,), ("fare",)),
    ],
)
def test_result_without_a_limit_is_refused_before_any_charge(task):
    with pytest.raises(ModelError, match=r"lacks a minimum or a maximum of .*; ask the admin"):
        submit_with_open_ranges(task)


def test_consortium_without_a_dictionary_runs_only_results_that_have_a_limit():
    call = Mock()
    call.service.state.dictionary, call.service.state.narrowed_columns = None, set()
    for task in PredictionTask((FIT,), {}, distance="km"), ElasticityTask((FUEL_FIT,), ("fare",)):
        with pytest.raises(ModelError, match="lacks a minimum or a maximum"):
            asyncio.run(check_task(call, task))
    for distance in {}, "min(max(km, 0), 100)":
        task = PredictionTask((FIT,), {"fare": "0.9 * fare"}, distance=distance)
        assert asyncio.run(check_task(call, task))[0].distance == distance


@pytest.mark.parametrize(
    "task",
    [
        PredictionTask((FUEL_FIT,), {"fare": "0.9 * fare"}),
        PredictionTask((FUEL_FIT,), {"fare": "fare + 0.01"}, surplus="b_fare"),
        PredictionTask((FUEL_FIT,), {"fare": "fare + toll"}, surplus="b_fare", revenue="toll"),
        PredictionTask((FUEL_FIT,), {"fuel": "2 * fuel"}, distance="min(km, 5e6)"),
        ElasticityTask((FIT,), ("fare",)),
    ],
)
def test_result_with_a_limit_needs_no_range(task):
    diaries = create_diaries(np.full(600, 2))
    diaries.columns.update(dict.fromkeys(("fuel", "km", "toll"), diaries.columns["fare"]))
    estimate = run_analysis(submit_with_open_ranges(task), diaries)
    assert estimate.converged and not estimate.warnings


def test_capped_appraisal_covers_extreme_values_of_a_column_without_a_range():
    diaries = create_diaries(np.full(6000, 4))
    distances = diaries.columns["km"] = np.where(diaries.columns["row"] < 20, 2000, 2.5)
    task = submit_with_open_ranges(PredictionTask((FIT,), {}, distance="min(km, 2000)"))
    expected = np.mean(special.expit(1 - diaries.columns["fare"] / 2) * distances)
    assert compute_coverage(run_seeds(task, diaries, 20), "distance.bus", expected) > 0.85


def test_noise_makes_no_revenue_negative_and_an_unchanged_price_has_no_surcharge():
    revenue = {"BUS": "fare", "Drive": "row < 5"}
    task = PredictionTask((FIT,), {"fare": "fare + 1"}, revenue=revenue)
    diaries = create_diaries(np.ones(6000, np.int64))
    for rows in map(index_rows, run_seeds(resolve_ranges(task, fare=2, row=6000), diaries, 5)):
        assert 0 <= rows["revenue.drive"].lower <= rows["revenue.drive"].value
        assert [name for name in rows if name.startswith("surcharge")] == ["surcharge.bus"]

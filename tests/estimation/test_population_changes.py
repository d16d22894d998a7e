"""Fits whose residents leave or are missing, compared with the pooled fit of their population."""

import functools

import numpy as np
import pytest

from benchmarks.accuracy import late_changes
from benchmarks.accuracy.harness import run_job
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import Classification, TableDefinition
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.tabulate.record import TabulationTask
from tests.estimation.departures import (
    MODEL_TEXT,
    RESIDENT_COUNT,
    TRIP_COUNT,
    DepartingNodes,
    OutageNodes,
    compute_z_scores,
    create_diaries,
    run_with_departure,
    with_either_absence,
)
from tests.tasks.support import covers_all_residents, create_fit


@functools.cache
def run_fit(departed_count=0, departure_index=0):
    task = FitTask(MODEL_TEXT)
    nodes = DepartingNodes(task, create_diaries(3000), departed_count, departure_index)
    return run_job(task, nodes, 1.0, 0, offline_fraction=0)


@pytest.mark.parametrize("remaining_step_count", [1, 2, 3, 4, 6])
def test_fit_describes_those_who_remain_after_a_tenth_have_left(remaining_step_count):
    result = run_fit(3000, len(run_fit().steps) - remaining_step_count)
    assert result.estimate.converged and result.steps[-1].eligible_count == 27_000
    assert (compute_z_scores(result, MODEL_TEXT, create_diaries(3000, 3000)) < 1.96).all()


def test_screening_widens_a_term_that_it_tested_before_a_departure():
    diaries = create_diaries(3000, district_count=15_000)
    diaries.columns["partial"] = np.where(np.arange(diaries.trip_count) % 4, 1.0, np.nan)
    diaries.columns["partial"] *= diaries.columns["district"]
    terms = {"b_partial": {"transit": "partial"}, "b_square": {"transit": "time * time"}}
    task = ScreeningTask((create_fit(MODEL_TEXT, [0.08, -1.0], 1e-4 * np.eye(2)),), terms)

    def run_screening(departed_count, departure_index):
        nodes = DepartingNodes(task, diaries, departed_count, departure_index)
        return run_job(task, nodes, 5.0, 0, offline_fraction=0)

    expected = run_screening(3000, 0).estimate.tables[0].rows[0].value
    row = run_screening(3000, len(run_screening(0, 0).steps) - 1).estimate.tables[0].rows[0]
    assert row.lower < expected < row.upper


@pytest.mark.parametrize("remaining_step_count", [1, 2, 3, 4])
@pytest.mark.parametrize(
    ("departed_count", "district_count"), [(600, 1200), (6000, 6600), (2550, 2700)]
)
def test_regional_coefficient_describes_those_who_remain(
    departed_count, district_count, remaining_step_count
):
    text = MODEL_TEXT.replace("b_time * time", "b_time * time + b_district * district")
    text = text.replace("b_time = {}", "b_time = {}\nb_district = {}")
    diaries = create_diaries(departed_count, district_count=district_count)
    result = run_with_departure(FitTask(text), diaries, departed_count, remaining_step_count)
    remaining = create_diaries(departed_count, departed_count, district_count)
    assert result.steps[-1].eligible_count == remaining.resident_count
    assert result.estimate.converged and (compute_z_scores(result, text, remaining) < 1.96).all()


def test_screened_regional_term_describes_those_who_remain():
    diaries = create_diaries(600, district_count=1200)
    diaries.columns["partial"] = np.where(np.arange(diaries.trip_count) % 4, 1.0, np.nan)
    terms = {"b_partial": {"transit": "partial * district"}, "b_square": {"transit": "time ** 2"}}
    task = ScreeningTask((create_fit(MODEL_TEXT, [0.01, -1.0], 1e-4 * np.eye(2)),), terms)
    row = run_with_departure(task, diaries, 600, 1, 10.0).estimate.tables[0].rows[0]
    assert row.lower < 0 < row.upper


@pytest.mark.parametrize(("departed_count", "remaining_step_count"), [(0, 0), (3000, 1), (3000, 5)])
def test_weighted_log_likelihood_has_a_mean_weight_of_1_per_trip(
    departed_count, remaining_step_count
):
    """The first 3,000 residents have a weight of 4 and 2 usable trips."""

    def create_weighted_diaries(first_row):
        diaries = create_diaries(0, first_row, 3000)
        diaries.columns["weight"] = 1 + 3 * diaries.columns["district"]
        is_unusable = diaries.columns["district"] * (np.arange(diaries.trip_count) % 4) > 0
        diaries.columns["time"][is_unusable] = np.nan
        return diaries

    text = 'weight = "weight"\nmax_weight = 4\n' + MODEL_TEXT
    diaries = create_weighted_diaries(0)
    result = run_with_departure(FitTask(text), diaries, departed_count, remaining_step_count, 4.0)
    pooled = fit_pooled(parse_model(text), create_weighted_diaries(departed_count), thread_count=1)
    value, noise = result.estimate.statistics["log_likelihood"]
    assert value == pytest.approx(pooled.log_likelihood, abs=3 * noise)
    assert noise < 0.03 * abs(value)


def test_departure_during_the_search_costs_little_precision():
    assert (run_fit(3000, 2).standard_errors < 1.25 * run_fit().standard_errors).all()


def test_a_few_revocations_cost_almost_nothing():
    """At 1,000 an hour among 400,000 residents, this share leaves in three minutes."""
    result = run_fit(4, len(run_fit().steps) - 1)
    assert (result.standard_errors < 1.001 * run_fit().standard_errors).all()


@pytest.mark.parametrize(
    "model_text",
    [
        'filter = "district == 1"\n' + MODEL_TEXT,
        'weight = "weight"\nmax_weight = 50\n' + MODEL_TEXT,
        MODEL_TEXT.replace("asc_transit +", "asc_transit * district +"),
    ],
    ids=["filter", "weight", "regional parameter"],
)
@with_either_absence
def test_fit_covers_a_district_that_has_lost_half_of_its_residents(model_text, create_nodes):
    task, diaries = FitTask(model_text), create_diaries(600, district_count=1300)
    result = run_job(task, create_nodes(task, diaries, 600), 10.0, 0, offline_fraction=0)
    assert result.estimate.converged
    assert (compute_z_scores(result, model_text, diaries) < 1.96).all()


@pytest.mark.parametrize("term", ["district", "(1 - district)"])
@with_either_absence
def test_coefficient_covers_a_district_with_a_tenth_of_the_residents(term, create_nodes):
    model_text = MODEL_TEXT.replace("b_time * time", f"b_time * time + b_district * {term}")
    model_text = model_text.replace("b_time = {}", "b_time = {}\nb_district = {}")
    task, diaries = FitTask(model_text), create_diaries(600, district_count=3000)
    result = run_job(task, create_nodes(task, diaries, 600), 3.0, 0, offline_fraction=0)
    assert (compute_z_scores(result, model_text, diaries) < 1.96).all()


@pytest.mark.parametrize("statistic", ["share", "count"])
@pytest.mark.parametrize("is_filtered", [True, False])
@with_either_absence
def test_table_covers_a_district_that_has_lost_half_of_its_residents(
    statistic, is_filtered, create_nodes
):
    variable = Classification("choice", ("drive", "transit")) if statistic == "share" else None
    segmentation = () if is_filtered else (Classification("district", edges=(0.5,)),)
    table = TableDefinition(statistic, variable, segmentation)
    task = TabulationTask((table,), "district == 1" if is_filtered else None)
    diaries = create_diaries(600, district_count=1300)
    result = run_job(task, create_nodes(task, diaries, 600), 10.0, 0, offline_fraction=0)
    choices = diaries.columns["choice"][: 1300 * TRIP_COUNT]
    expected = [1 - choices.mean(), choices.mean()] if variable else [1300, len(choices)]
    for row, value in zip(result.estimate.tables[0].rows[-2:], expected, strict=True):
        assert covers_all_residents(row, value)


@with_either_absence
def test_share_covers_a_rare_class_that_the_outage_has_taken_half_of(create_nodes):
    variable = Classification("district", edges=(0.5,))
    task = TabulationTask((TableDefinition("share", variable),))
    nodes = create_nodes(task, create_diaries(600, district_count=1300), 600)
    row = run_job(task, nodes, 10.0, 0, offline_fraction=0).estimate.tables[0].rows[-1]
    assert covers_all_residents(row, 1300 / RESIDENT_COUNT)


def test_mean_covers_a_region_that_is_far_from_all_other_residents():
    diaries = create_diaries(0)
    diaries.columns["time"][: 600 * TRIP_COUNT] += 3
    task = TabulationTask((TableDefinition("mean", Classification("time", edges=(-10, 10))),))
    result = run_job(task, OutageNodes(task, diaries, 600), 10.0, 0, offline_fraction=0)
    [row] = result.estimate.tables[0].rows
    assert covers_all_residents(row, diaries.columns["time"].mean())


@pytest.mark.parametrize("remaining_step_count", [1, 2, 4])
@pytest.mark.parametrize(
    ("name", "max_ratio"), [("tenth", 3), ("half_of_district", 8), ("import", 4)]
)
def test_late_change_is_followed_by_a_new_measurement(name, max_ratio, remaining_step_count):
    """Without one, the standard errors grow 20 to 400 times."""
    outcomes = [late_changes.measure_fit(name, seed, remaining_step_count) for seed in range(3)]
    converged, z_scores, width_ratios = np.transpose(outcomes)
    assert converged.all() and z_scores.max() < 3 and np.median(width_ratios) < max_ratio

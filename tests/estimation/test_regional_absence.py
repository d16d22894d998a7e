"""Results that depend on a district or a region, some of whose nodes are absent."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import Classification, TableDefinition, Weight
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.tabulate.record import TabulationTask
from tests.estimation.departures import (
    MODEL_TEXT,
    RESIDENT_COUNT,
    TRIP_COUNT,
    OrdinaryAbsenceNodes,
    OutageNodes,
    compute_z_scores,
    create_diaries,
    with_either_absence,
)
from tests.tasks.support import compute_coverage, compute_rows, covers_all_residents, create_fit


def fit_with_terms(terms, create_nodes, dictionary=None):
    """Add a coefficient for each of terms. A district of 3,000 residents has lost 600."""
    names = [f"b_{index}" for index in range(len(terms))]
    utility = "".join(f" + {name} * {term}" for name, term in zip(names, terms, strict=True))
    text = MODEL_TEXT.replace("b_time * time", f"b_time * time{utility}")
    text = text.replace("b_time = {}", "\n".join(f"{name} = {{}}" for name in ["b_time", *names]))
    diaries = create_diaries(600, district_count=3000)
    diaries.columns["zone"] = np.arange(diaries.trip_count) % 3 + 1.0
    diaries.columns["zone"] *= 1 - diaries.columns["district"]
    diaries.columns["ward"] = np.arange(diaries.trip_count) // (3000.0 * TRIP_COUNT)
    diaries.columns["age"] = np.random.default_rng(1).normal(5, 1, diaries.trip_count)
    task = (FitTask(text)).resolve(dictionary)
    result = run_job(task, create_nodes(task, diaries, 600), 3.0, 0, offline_fraction=0)
    return result.all_resident_errors, compute_z_scores(result, text, diaries)


@with_either_absence
def test_coefficients_cover_the_reference_district_of_several_dummies(create_nodes):
    _, z_scores = fit_with_terms([f"(zone == {zone})" for zone in (1, 2, 3)], create_nodes)
    assert (z_scores < 1.96).all()


@pytest.mark.parametrize("wards", [range(5), range(1, 10)], ids=["own dummy", "reference"])
def test_coefficients_cover_one_of_many_districts(wards):
    _, z_scores = fit_with_terms([f"(ward == {ward})" for ward in wards], OrdinaryAbsenceNodes)
    assert (z_scores < 1.96).all()


@pytest.mark.parametrize("factor", ["1", "time"])
def test_allowance_does_not_depend_on_the_reference_group(factor):
    (first, _), (second, _) = (
        fit_with_terms([f"{factor} * {term}"], OrdinaryAbsenceNodes)
        for term in ("district", "(1 - district)")
    )
    assert second[-1] == pytest.approx(first[-1], rel=0.3)


def test_dummy_under_a_multiplier_covers_its_reference_district():
    text = MODEL_TEXT.replace("b_time * time", "b_time * (time + w * (1 - district))")
    text = text.replace("b_time = {}", "b_time = {}\nw = {}")
    task, diaries = FitTask(text), create_diaries(600, district_count=3000)
    result = run_job(task, OrdinaryAbsenceNodes(task, diaries, 600), 3.0, 0, offline_fraction=0)
    assert (compute_z_scores(result, text, diaries) < 1.96).all()


def test_continuous_attribute_has_no_reference_group():
    names = "choice", "time", "age"
    dictionary = Dictionary((), tuple(ColumnDefinition(x, minimum=-9, maximum=20) for x in names))
    (first, _), (second, _) = (
        fit_with_terms([term], OrdinaryAbsenceNodes, dictionary) for term in ("(age - 5)", "age")
    )
    assert second[-1] == pytest.approx(first[-1], rel=0.3)


@pytest.mark.parametrize("term", ["district", "1 - district"])
@with_either_absence
def test_screened_term_covers_a_district_with_a_tenth_of_the_residents(term, create_nodes):
    diaries = create_diaries(600, district_count=3000)
    fit = create_fit(MODEL_TEXT, [0.01, -1.0], 1e-4 * np.eye(2))
    task = ScreeningTask((fit,), {"b": {"transit": term}})
    [expected] = compute_rows(task, diaries).values()
    result = run_job(task, create_nodes(task, diaries, 600), 10.0, 0, offline_fraction=0)
    [row] = result.estimate.tables[0].rows
    assert covers_all_residents(row, expected.value)


@with_either_absence
def test_weighted_share_covers_a_region_that_holds_all_of_the_large_weights(create_nodes):
    diaries = create_diaries(600, district_count=600)
    table = TableDefinition("share", Classification("choice", ("drive", "transit")))
    task = TabulationTask((table,), weight=Weight("weight", 50))
    result = run_job(task, create_nodes(task, diaries, 600), 10.0, 0, offline_fraction=0)
    row = result.estimate.tables[0].rows[1]
    expected = np.average(diaries.columns["choice"], weights=diaries.columns["weight"])
    assert covers_all_residents(row, expected)


@pytest.mark.parametrize("segmentation", [(), (Classification("time", edges=(0,)),)])
@with_either_absence
def test_weighted_count_covers_a_region_that_holds_all_of_the_large_weights(
    segmentation, create_nodes
):
    diaries = create_diaries(0, district_count=600)
    task = TabulationTask(
        (TableDefinition("count", None, segmentation),), None, Weight("weight", 50)
    )
    result = run_job(task, create_nodes(task, diaries, 600), 10.0, 0, offline_fraction=0)
    residents, trips = result.estimate.tables[0].rows[:2]
    weights = diaries.columns["weight"]
    is_selected = diaries.columns["time"] < (0 if segmentation else 99)
    is_member = is_selected.reshape(-1, TRIP_COUNT).any(axis=1)
    assert covers_all_residents(residents, weights[::TRIP_COUNT] @ is_member)
    assert covers_all_residents(trips, weights[is_selected].sum())


@pytest.mark.parametrize("create_nodes", [OutageNodes, OrdinaryAbsenceNodes])
def test_fit_covers_those_who_answered_however_far_a_missing_region_is(create_nodes):
    task, diaries = FitTask(MODEL_TEXT), create_diaries(0)
    diaries.columns["time"][: 600 * TRIP_COUNT] *= -10
    result = run_job(task, create_nodes(task, diaries, 600), 10.0, 0, offline_fraction=0)
    answered = diaries.select_residents(np.arange(600, RESIDENT_COUNT))
    expected = fit_pooled(parse_model(MODEL_TEXT), answered, thread_count=1)
    assert (np.abs(result.parameters - expected.estimates) < 1.96 * result.standard_errors).all()
    if create_nodes is OutageNodes:
        assert (result.standard_errors < 1.25 * expected.standard_errors).all()
        assert (result.standard_errors < result.all_resident_errors / 2).all()


@with_either_absence
@pytest.mark.parametrize("text", [None, "ferry == 1"])
def test_mean_covers_a_distant_node_whose_trips_all_pass_the_filter(text, create_nodes):
    diaries = create_diaries(0, district_count=600)
    columns = diaries.columns
    columns["time"] += 8 * columns["district"]
    columns["ferry"] = np.maximum(columns["district"], np.arange(diaries.trip_count) % 12 == 0)
    table = TableDefinition("mean", Classification("time", edges=(-12, 12)))
    task = TabulationTask((table,), text)
    result = run_job(task, create_nodes(task, diaries, 600), 10.0, 0, offline_fraction=0)
    [row] = result.estimate.tables[0].rows
    assert covers_all_residents(row, columns["time"][columns["ferry"] >= bool(text)].mean())


def run_tables(task, nodes, epsilon):
    estimates = [run_job(task, nodes, epsilon, x, offline_fraction=0).estimate for x in range(20)]
    assert all(row.all_residents for item in estimates for row in item.tables[0].rows)
    return estimates


def test_mean_covers_the_nodes_that_answered_beside_several_distant_absent_ones():
    diaries = create_diaries(0, district_count=600)
    times = diaries.columns["time"] = diaries.columns["time"] + 8 * diaries.columns["district"]
    task = TabulationTask((TableDefinition("mean", Classification("time", edges=(-12, 12))),))
    estimates = run_tables(task, OrdinaryAbsenceNodes(task, diaries, 600, 3), 10.0)
    assert "29,400 of 30,000 eligible residents whose nodes answered" in estimates[0].estimand
    assert compute_coverage(estimates, "mean.time", times[600 * TRIP_COUNT :].mean()) > 0.8
    assert estimates[0].tables[0].rows[0].standard_error < 1.2 / np.sqrt(len(times))


def test_share_and_count_cover_the_nodes_that_answered_if_absent_diaries_are_longer():
    lengths = np.where(np.arange(RESIDENT_COUNT) < 900, 21, 3)
    probabilities = np.where(lengths > 3, 0.55, 0.2).repeat(lengths)
    choices = 1.0 * (np.random.default_rng(0).random(lengths.sum()) < probabilities)
    diaries = Diaries(np.cumulative_sum(lengths, include_initial=True), {"choice": choices})
    share = TableDefinition("share", Classification("choice", edges=(0.5,)))
    task = TabulationTask((share, TableDefinition("count")))
    estimates, answered = (
        run_tables(task, OutageNodes(task, diaries, 900), 2.0),
        choices[900 * 21 :],
    )
    assert "29,100 of 30,000 eligible residents whose nodes answered" in estimates[0].estimand
    assert compute_coverage(estimates, "share.choice.0.5 or more", answered.mean()) > 0.8
    assert compute_coverage(estimates, "trips", len(answered)) > 0.8

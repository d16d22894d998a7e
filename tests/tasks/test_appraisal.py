"""Forecasts by segment, and of consumer surplus, revenue and distance."""

import numpy as np
import pytest
from scipy import special, stats

from benchmarks.cases.families import FAMILIES
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import FittedModel
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import describe_task
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation
from tests.tasks.support import (
    FIT,
    MODEL_TEXT,
    compute_rows,
    create_diaries,
    create_fit,
    index_rows,
    run_analysis,
)

RISE = {"fare": "1.5 * fare"}


def create_random_fit(distribution):
    text = MODEL_TEXT.replace("b_fare = {}", f'b_fare = {{ distribution = "{distribution}" }}')
    return FittedModel(text, (1.0, -0.5, 0.8))


def compute_trip_values(asc, b_fare, fares, distances):
    utilities = asc + b_fare * fares, asc + 1.5 * b_fare * fares
    before, after = special.expit(utilities)
    return {
        "change.bus": after - before,
        "surplus_change": np.subtract(*np.logaddexp(0, utilities)) / b_fare,
        "revenue.bus": before * fares,
        "revenue_change.bus": (1.5 * after - before) * fares,
        "surcharge.bus": 0.5 * after * fares,
        "distance.drive": (1 - before) * distances,
        "distance_change.drive": (before - after) * distances,
    }


def test_values_and_standard_errors_match_the_formulas_in_each_segment():
    diaries = create_diaries(np.full(1099, 3))
    fares, resident_rows = diaries.columns["fare"], diaries.columns["row"]
    distances = diaries.columns["distance"] = 1 + fares**2 + resident_rows / 100
    covariance = [[0.004, -0.0015], [-0.0015, 0.001]]
    task = PredictionTask(
        (create_fit(MODEL_TEXT, FIT.values, covariance),),
        RISE,
        segmentations=(parse_segmentation("row(499)"),),
        surplus="b_fare",
        revenue={"bus": "fare"},
        distance="distance",
    )
    rows = compute_rows(task, diaries)
    draws = stats.qmc.MultivariateNormalQMC(FIT.values, covariance, seed=0).random(256)
    drawn_values = compute_trip_values(*draws.T[..., None], fares, distances)
    for name, values in compute_trip_values(*FIT.values, fares, distances).items():
        assert rows[f"{name}[row=under 499]"].note == "withheld"
        for suffix, trips in {"": slice(None), "[row=499 or more]": resident_rows >= 499}.items():
            error = drawn_values[name][:, trips].mean(axis=1).std()
            assert rows[name + suffix].value == pytest.approx(values[trips].mean(), rel=1e-3)
            assert rows[name + suffix].standard_error == pytest.approx(error, rel=0.05), name


def test_surplus_divides_each_draw_by_its_own_cost_coefficient():
    diaries = create_diaries(np.full(600, 4))
    task = PredictionTask((create_random_fit("negative_lognormal"),), RISE, surplus="b_fare / 100")
    nodes, weights = np.polynomial.hermite_e.hermegauss(40)
    values = compute_trip_values(1, -np.exp(0.8 * nodes - 0.5)[:, None], diaries.columns["fare"], 0)
    expected = 100 * np.average(values["surplus_change"].mean(axis=1), weights=weights)
    assert compute_rows(task, diaries)["surplus_change"].value == pytest.approx(expected, rel=2e-3)


def test_surplus_over_a_wide_lognormal_coefficient_covers_the_fits_uncertainty():
    text = create_random_fit("negative_lognormal").model_text.replace("asc +", "asc + bonus +")
    covariance = np.diag([0.05, 0.3, 0.3]) ** 2
    fit = create_fit(text, (1.0, -2.0, 3.0), covariance)
    diaries, nodes = create_diaries(np.full(6000, 4)), np.arange(-12, 5, 0.25)[:, None]
    diaries.columns["bonus"] = np.zeros(diaries.trip_count)

    def compute_surplus(asc, mu, sigma):
        costs = np.exp(mu + sigma * nodes)
        utilities = asc - costs * diaries.columns["fare"][:500]
        changes = np.logaddexp(0, utilities + 0.2) - np.logaddexp(0, utilities)
        return np.average((changes / costs).mean(axis=1), weights=stats.norm.pdf(nodes[:, 0]))

    ranges = {"fare": (0, 3), "bonus": (0, 1), "has_car": (0, 1)}
    task = PredictionTask((fit,), {"bonus": "bonus + 0.2"}, surplus="b_fare", column_ranges=ranges)
    row = compute_rows(task, diaries, 2)["surplus_change"]
    assert row.value == pytest.approx(compute_surplus(*fit.values), rel=0.03)
    draws = stats.qmc.MultivariateNormalQMC(fit.values, covariance, seed=0).random(1024)
    lower, upper = np.quantile([compute_surplus(*draw) for draw in draws], [0.025, 0.975])
    assert row.lower < lower and row.upper == pytest.approx(upper, rel=0.25)


def test_surplus_of_a_fare_rise_over_a_wide_lognormal_coefficient_is_unbiased():
    fit = FittedModel(create_random_fit("negative_lognormal").model_text, (1.0, -2.0, 3.0))
    diaries, nodes = create_diaries(np.full(6000, 4)), np.arange(-8, 5, 0.25)
    task = PredictionTask((fit,), RISE, surplus="b_fare", column_ranges={"fare": (0, 3)})
    values = compute_trip_values(1, -np.exp(3 * nodes - 2)[:, None], diaries.columns["fare"], 0)
    expected = np.average(values["surplus_change"].mean(axis=1), weights=stats.norm.pdf(nodes))
    assert compute_rows(task, diaries, 2)["surplus_change"].value == pytest.approx(
        expected, rel=0.03
    )


def test_surplus_over_a_correlated_cost_coefficient_matches_quadrature():
    family = FAMILIES["correlated"]
    diaries, axis = family.generate_diaries([1] * 600), np.linspace(-6, 6, 31)
    first, second = (item.reshape(-1, 1) for item in np.meshgrid(axis, axis))
    changed = diaries.columns | {"time_walk": diaries.columns["time_walk"] / 2}
    before, after = (
        family.compute_probabilities(family.truth, columns, first, second)[1]
        for columns in (diaries.columns, changed)
    )
    surpluses = ((after - before) / np.exp(0.6 * first - 1)).mean(axis=1)
    expected = np.average(surpluses, weights=np.exp(-(first**2 + second**2) / 2)[:, 0])
    fit = FittedModel(family.model_text, tuple(family.truth))
    task = PredictionTask((fit,), {"time_walk": "time_walk / 2"}, surplus="b_cost")
    assert compute_rows(task, diaries)["surplus_change"].value == pytest.approx(expected, rel=0.01)


def test_distance_may_be_missing_only_where_its_mode_is_unavailable():
    diaries = create_diaries(np.full(600, 4))
    diaries.columns["has_car"] = np.tile([0.0, 1, 1, 1], 600)
    diaries.columns["choice"][:] = 1
    diaries.columns["road_km"] = np.tile([np.nan, np.nan, 6, 6], 600)
    task = PredictionTask((FIT,), {"has_car": "0"}, surplus="b_fare", distance={"drive": "road_km"})
    estimate = run_analysis(task, diaries)
    assert "25.0% of the trips are left out" in estimate.warnings[0]
    rows, utilities = index_rows(estimate), 1 - diaries.columns["fare"].reshape(-1, 4)[:, 2:] / 2
    distance, logsum = 4 * special.expit(-utilities).mean(), np.logaddexp(0, -utilities).mean()
    assert rows["distance_change.drive"].value == pytest.approx(-distance, rel=1e-3)
    assert rows["surplus_change"].value == pytest.approx(-2 / 3 * logsum / 0.5, rel=1e-3)


@pytest.mark.parametrize(
    ("task", "message"),
    [
        (PredictionTask((FIT,), RISE, surplus="fare"), "coefficients are asc, b_fare"),
        (PredictionTask((FIT,), RISE, surplus="-b_fare"), "must be negative"),
        (PredictionTask((FIT,), RISE, surplus="b_fare * trip_id"), "identifier column"),
        (PredictionTask((FIT,), {}, surplus="b_fare"), "give a scenario"),
        (PredictionTask((create_random_fit("normal"),), RISE, surplus="b_fare"), "has no mean"),
        (PredictionTask((FIT,), RISE, revenue={"tram": "fare"}), "unknown alternative 'tram'"),
    ],
)
def test_invalid_appraisal_names_its_cause(task, message):
    with pytest.raises(ModelError, match=message):
        describe_task(task)

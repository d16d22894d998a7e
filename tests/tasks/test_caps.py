"""Cohorts in which a few residents have extreme values, weights or diaries.

Every interval must cover the winsorized value at the cap that its table names. It must cover the
plain value too if the tail is ordinary, or the group is large enough to be detected.
"""

import msgspec
import numpy as np
import pytest
from scipy import special

from benchmarks.cases.winsorized_ratios import compute_winsorized_ratios, sum_by_resident
from choiceledger.queries.records import FittedModel, Weight
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_table
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.support import (
    FIT,
    UNRESTRICTED_FIT,
    compute_coverage,
    compute_estimand_coverage,
    create_diaries,
    create_fit,
    create_mean_oracle,
    has_warning,
    index_rows,
    run_seeds,
)

# At a true coverage of 95%, fewer than 25 of 30 intervals cover with a probability of 0.3%.
MIN_COVERAGE = 0.83
GROUP_WARNING = "far larger values, weights or diaries"
UNEQUAL_LENGTHS = np.tile([1, 1, 2, 6], 1500)


def create_tabulation(*texts, weight=None):
    return TabulationTask(tuple(map(parse_table, texts)), None, weight)


def create_total_oracle(diaries, weights=1.0):
    sizes = sum_by_resident(diaries.offsets, np.broadcast_to(weights, diaries.trip_count))
    return lambda cap: len(sizes) * compute_winsorized_ratios(sizes, 1.0, cap)


def list_both_shares(shares):
    return np.c_[1 - shares, shares]


@pytest.mark.parametrize("outlier_count", [0, 10, 30, 80, 200])
@pytest.mark.parametrize(("level", "outlier"), [(0, 2000), (1000, 0)])
def test_mean_covers_its_winsorized_value_for_any_outliers(outlier_count, level, outlier):
    diaries = create_diaries(UNEQUAL_LENGTHS)
    fares = diaries.columns["fare"]
    fares[:] = np.where(diaries.columns["row"] < outlier_count, outlier, fares + level)
    estimates = run_seeds(create_tabulation("mean fare(0, 2000)"), diaries)
    oracle = create_mean_oracle(diaries, fares)
    assert compute_estimand_coverage(estimates, "mean.fare", oracle) > MIN_COVERAGE
    if outlier_count == 80:
        assert np.mean([has_warning(item, GROUP_WARNING) for item in estimates]) > MIN_COVERAGE


def test_mean_has_the_nominal_coverage_beside_a_hundred_outliers():
    diaries = create_diaries(UNEQUAL_LENGTHS)
    diaries.columns["fare"][diaries.columns["row"] < 100] = 2000
    estimates = run_seeds(create_tabulation("mean fare(0, 2000)"), diaries, 200)
    oracle = create_mean_oracle(diaries, diaries.columns["fare"])
    assert compute_estimand_coverage(estimates, "mean.fare", oracle) >= 0.92


def test_mean_without_outliers_makes_no_allowance_for_them():
    diaries = create_diaries(np.ones(6000, np.int64))
    estimates = run_seeds(create_tabulation("mean fare(0, 2000)"), diaries)
    rows = [index_rows(estimate)["mean.fare"] for estimate in estimates]
    assert np.quantile([row.upper - row.lower for row in rows], 0.9) < 0.08
    assert compute_coverage(estimates, "mean.fare", diaries.columns["fare"].mean()) > MIN_COVERAGE
    assert sum(bool(estimate.warnings) for estimate in estimates) <= 2


def test_plain_mean_is_covered_if_a_thousandth_of_the_trips_are_long_journeys():
    diaries, generator = create_diaries(np.full(46_000, 2)), np.random.default_rng(1)
    journeys, trips = generator.uniform(100, 1200, 92_000), generator.exponential(5.5, 92_000)
    distances = diaries.columns["km"] = np.where(generator.random(92_000) < 0.001, journeys, trips)
    estimates = run_seeds(create_tabulation("mean km(0, 2000)"), diaries)
    assert compute_coverage(estimates, "mean.km", distances.mean()) > 0.8


@pytest.mark.parametrize("count", [12, 80])
def test_mean_covers_its_winsorized_value_for_extreme_values_in_long_diaries(count):
    diaries = create_diaries(np.repeat([100, 8], [count, 20_000 - count]))
    diaries.columns["fare"][diaries.columns["row"] < count] = 200
    estimates = run_seeds(create_tabulation("mean fare(0, 200)"), diaries)
    oracle = create_mean_oracle(diaries, diaries.columns["fare"])
    assert compute_estimand_coverage(estimates, "mean.fare", oracle) > MIN_COVERAGE


@pytest.mark.parametrize(("count", "length"), [(0, 4), (8, 700), (100, 700), (400, 150)])
def test_total_and_share_cover_their_winsorized_values_for_long_diaries(count, length):
    diaries = create_diaries(np.repeat([length, 4], [count, 8000 - count]))
    estimates = run_seeds(create_tabulation("count", "share choice(0.5)"), diaries)
    oracles = {
        "trips": create_total_oracle(diaries),
        "share.choice.0.5 or more": create_mean_oracle(
            diaries, list_both_shares(diaries.columns["choice"])
        ),
    }
    for name, oracle in oracles.items():
        assert compute_estimand_coverage(estimates, name, oracle) > MIN_COVERAGE, name
        if not count:
            assert compute_coverage(estimates, name, oracle(np.inf)) > MIN_COVERAGE, name
    assert max(index_rows(item)["residents"].upper for item in estimates) == diaries.resident_count
    if count == 100:
        assert np.mean([has_warning(item, GROUP_WARNING) for item in estimates]) > MIN_COVERAGE


def test_plain_total_of_a_small_cohort_is_covered():
    diaries = create_diaries(
        np.ceil(np.random.default_rng(1).lognormal(1.2, 0.8, 2100)).astype(int)
    )
    task = create_tabulation("share choice(0.5)", "count", "mean fare(0, 10)")
    rows = [index_rows(item)["trips"] for item in run_seeds(task, diaries, 300)]
    scores = np.abs([(row.value - diaries.trip_count) / row.standard_error for row in rows])
    assert np.mean(scores < 1.96) > 0.92 and scores.max() < 4


def test_plain_share_is_covered_if_heavily_weighted_residents_choose_differently():
    diaries, generator = create_diaries(np.ones(8000, np.int64)), np.random.default_rng(3)
    weights = diaries.columns["weight"] = generator.lognormal(0, 1, 8000)
    choices = diaries.columns["choice"] = 1.0 * (generator.logistic(size=8000) < weights / 4 - 1)
    task = create_tabulation("share choice(0.5)", weight=Weight("weight", 100))
    expected = np.average(choices, weights=weights)
    assert compute_coverage(run_seeds(task, diaries), "share.choice.0.5 or more", expected) > 0.8


@pytest.mark.parametrize(("resident_count", "max_weight"), [(25, 40), (5, 1000)])
def test_results_cover_their_winsorized_values_for_a_few_huge_weights(resident_count, max_weight):
    diaries = create_diaries(np.full(8000, 4))
    columns, is_outlier = diaries.columns, diaries.columns["row"] < resident_count
    weights = columns["weight"] = np.where(is_outlier, max_weight, 1.0)
    columns["fare"][is_outlier], columns["choice"][is_outlier] = 10, 0
    shares = special.expit(1 - columns["fare"] / 2)
    differences = columns["choice"] - shares
    for task, name, values in [
        (create_tabulation("count"), "trips", None),
        (create_tabulation("mean fare(0, 10)"), "mean.fare", columns["fare"]),
        (PredictionTask((FIT,), {}), "share.bus", list_both_shares(shares)),
        (ValidationTask((FIT,)), "difference.bus", np.c_[-differences, differences]),
    ]:
        oracle = create_total_oracle(diaries, weights)
        if values is not None:
            oracle = create_mean_oracle(diaries, values, weights)
        task = msgspec.structs.replace(task, weight=Weight("weight", max_weight))
        assert compute_estimand_coverage(run_seeds(task, diaries), name, oracle) > MIN_COVERAGE, (
            name
        )


def test_unused_maximum_weight_does_not_widen_an_interval():
    diaries, widths = create_diaries(np.full(8000, 4)), []
    diaries.columns["weight"] = 100 + 100 * (diaries.columns["row"] % 3)
    for maximum in 300, 30_000:
        task = create_tabulation("share choice(0.5)", weight=Weight("weight", maximum))
        rows = [item.tables[0].rows[0] for item in run_seeds(task, diaries, 10)]
        widths.append(np.median([row.upper - row.lower for row in rows]))
    assert widths[1] == pytest.approx(widths[0], rel=0.1) and widths[0] < 0.04


@pytest.mark.parametrize(("member_count", "other_toll"), [(30, 0), (100, 0.01), (400, 0)])
def test_forecasts_cover_their_winsorized_values_if_a_toll_concerns_few(member_count, other_toll):
    diaries = create_diaries(UNEQUAL_LENGTHS)
    fares, is_member = diaries.columns["fare"], diaries.columns["row"] < member_count
    tolls = diaries.columns["toll"] = np.where(is_member, 4.0, other_toll)
    distances = diaries.columns["km"] = np.where(is_member, 1000, 2.5)
    utilities = 1 - fares / 2, 1 - (fares + tolls) / 2
    before, after = special.expit(utilities)
    task = PredictionTask(
        (UNRESTRICTED_FIT,),
        {"fare": "fare + toll"},
        surplus="b_fare",
        revenue={"bus": "fare"},
        distance={"bus": "km"},
    )
    estimates = run_seeds(task, diaries, epsilon=2)
    for name, values in {
        "change.bus": np.c_[before - after, after - before],
        "surplus_change": -2 * np.subtract(*np.logaddexp(0, utilities)),
        "revenue_change.bus": after * (fares + tolls) - before * fares,
        "surcharge.bus": after * tolls,
        "distance.bus": before * distances,
        "distance_change.bus": (after - before) * distances,
    }.items():
        oracle = create_mean_oracle(diaries, values)
        assert compute_estimand_coverage(estimates, name, oracle) > MIN_COVERAGE, name


@pytest.mark.parametrize("member_count", [30, 100])
def test_elasticity_covers_its_winsorized_value_if_few_residents_raise_it(member_count):
    diaries = create_diaries(UNEQUAL_LENGTHS)
    tolls = diaries.columns["toll"] = np.where(diaries.columns["row"] < member_count, 4, 0.01)
    shares = special.expit(1 - (diaries.columns["fare"] + tolls) / 2)
    responses = np.outer(shares * (1 - shares) * tolls / 2, [1, -1])
    sums = [sum_by_resident(diaries.offsets, x) for x in (responses, list_both_shares(shares))]
    fit = FittedModel(FIT.model_text.replace("* fare", "* (fare + toll)"), FIT.values)
    estimates = run_seeds(ElasticityTask((fit,), ("toll",)), diaries)
    coverage = compute_estimand_coverage(
        estimates, "elasticity.bus.toll", lambda cap: compute_winsorized_ratios(*sums, cap)[1]
    )
    assert coverage > MIN_COVERAGE


def test_interval_of_a_change_has_only_the_fits_error_and_its_own_noise():
    diaries, covariance = create_diaries(UNEQUAL_LENGTHS), np.diag([0.05, 0.02]) ** 2
    fares = diaries.columns["fare"]
    diaries.columns["km"] = np.where(diaries.columns["row"] < 300, 500, 2.5)
    before, after = (special.expit(1 - factor * fares / 2) for factor in (1, 0.8))
    slopes = after * (1 - after), before * (1 - before)
    gradient = np.mean([slopes[0] - slopes[1], fares * (0.8 * slopes[0] - slopes[1])], axis=1)
    task = PredictionTask(
        (create_fit(FIT.model_text, FIT.values, covariance),),
        {},
        {"cut": {"fare": "0.8 * fare"}, "toll": {"fare": "fare + 9 * (row < 150)"}},
        surplus="b_fare",
        revenue={"bus": "fare"},
        distance="km",
    )
    rows = [index_rows(item)["change.cut.bus"] for item in run_seeds(task, diaries, 10, epsilon=2)]
    errors = np.sqrt([gradient @ covariance @ gradient + row.noise**2 for row in rows])
    ratios = [row.upper - row.lower for row in rows] / (2 * 1.96 * errors)
    assert np.median(ratios) == pytest.approx(1, abs=0.15) and max(ratios) < 2


def test_noise_makes_no_revenue_negative_and_an_unchanged_price_has_no_surcharge():
    revenue, ranges = {"BUS": "fare", "Drive": "row < 5"}, {"Fare": (0.0, 2.0)}
    task = PredictionTask((FIT,), {"fare": "fare + 1"}, revenue=revenue, column_ranges=ranges)
    for rows in map(index_rows, run_seeds(task, create_diaries(np.ones(6000, np.int64)), 5)):
        assert 0 <= rows["revenue.drive"].lower <= rows["revenue.drive"].value
        assert [name for name in rows if name.startswith("surcharge")] == ["surcharge.bus"]

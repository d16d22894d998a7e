"""Predictions and elasticities, run in one process."""

import msgspec
import numpy as np
import pytest
from scipy import special, stats

from benchmarks.cases.oracle import Problem, Taste
from benchmarks.cases.surveys import SURVEY_MODELS
from choiceledger.model.specification import ModelError
from choiceledger.queries.records import FittedModel, JobStoppedError, Weight
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import describe_task
from tests.tasks.support import (
    FIT,
    MODEL_TEXT,
    UNRESTRICTED_FIT,
    compute_rows,
    create_diaries,
    create_fit,
    create_mean_oracle,
    get_cap,
    get_reference_fit,
    index_rows,
    run_analysis,
    run_seeds,
)

MODES = ("train", "swissmetro", "car")


def test_swissmetro_shares_and_elasticities_match_the_reference():
    diaries, fits = SURVEY_MODELS["S1"].read_diaries(), (get_reference_fit("S1"),)
    prefixes = dict(zip(MODES, ("TRAIN", "SM", "CAR"), strict=True))
    columns = tuple(f"{prefix}_{suffix}" for prefix in prefixes.values() for suffix in ("TT", "CO"))
    rows = {
        **compute_rows(ElasticityTask(fits, columns), diaries),
        **compute_rows(PredictionTask(fits, {"sm_co": "1.1 * SM_CO"}), diaries),
    }
    for template, expected in {
        "share.{0}": (0.13416, 0.60431, 0.26152),
        "scenario_share.{0}": (0.14152, 0.58146, 0.27702),
        "elasticity.{0}.{1}_TT": (-1.5915, -0.3616, -0.9989),
        "elasticity.{0}.{1}_CO": (-0.6583, -0.3779, -0.5486),
    }.items():
        values = [rows[template.format(*item)].value for item in prefixes.items()]
        assert values == pytest.approx(expected, rel=5e-4), template


def test_lognormal_shares_match_quadrature():
    text = MODEL_TEXT.replace("b_fare = {}", 'b_fare = { distribution = "negative_lognormal" }')
    diaries = create_diaries(np.tile([0, 1, 9], 400))
    has_car = diaries.columns["has_car"] = 1.0 * (diaries.columns["row"] % 5 > 0)
    diaries.columns["choice"][has_car == 0] = 1
    task = PredictionTask((FittedModel(text, (1.0, -0.5, 0.8)),), {"fare": "fare / 2"})
    rows = compute_rows(task, diaries)
    nodes, weights = np.polynomial.hermite_e.hermegauss(60)
    for name, factor in ("share.bus", 1), ("scenario_share.bus", 0.5):
        utilities = 1 - np.outer(factor * diaries.columns["fare"], np.exp(-0.5 + 0.8 * nodes))
        expected = np.where(has_car, np.average(special.expit(utilities), 1, weights), 1).mean()
        assert rows[name].value == pytest.approx(expected, abs=5e-4)


def test_mixed_shares_and_elasticities_match_quadrature():
    tastes = [Taste(-0.6), Taste(-0.3, 0.7, "negative_lognormal", 1.5), Taste(0.5, 1.2)]
    problem = Problem(tastes, [2, 12] * 300)
    fit = FittedModel(problem.model_text, tuple(problem.truth))
    rows = compute_rows(ElasticityTask((fit,), ("x1_1",)), problem.diaries)
    nodes, weights = np.polynomial.hermite_e.hermegauss(20)
    first, second = (axis.ravel() for axis in np.meshgrid(nodes, nodes))
    coefficients = np.array([0 * first - 0.6, -np.exp(0.7 * first - 0.3), 0.5 + 1.2 * second])
    utilities = np.where(problem.available[..., None], problem.attributes @ coefficients, -np.inf)
    shares = special.softmax(utilities, axis=1)
    derivatives = shares * (np.eye(3)[1, :, None] - shares[:, 1:2]) * coefficients[1]
    derivatives *= problem.attributes[:, 1, 1, None, None]
    shares, derivatives = (
        np.average(values.mean(axis=0), 1, np.outer(weights, weights).ravel())
        for values in (shares, derivatives)
    )
    for index in range(3):
        assert rows[f"share.mode{index}"].value == pytest.approx(shares[index], abs=5e-4)
        elasticity = rows[f"elasticity.mode{index}.x1_1"].value
        assert elasticity == pytest.approx(derivatives[index] / shares[index], abs=2e-3)


def test_large_cohort_is_predicted_from_all_of_its_trips():
    diaries = create_diaries(np.tile([0, 3, 40, 900], 300))
    fit = msgspec.structs.replace(FIT, cohort_size=400_000)
    rows = compute_rows(PredictionTask((fit,), {"fare": "0.8 * fare"}), diaries)
    before, after = (special.expit(1 - k * diaries.columns["fare"]).mean() for k in (0.5, 0.4))
    assert rows["share.bus"].value == pytest.approx(before, abs=1e-5)
    assert rows["change.bus"].value == pytest.approx(after - before, rel=1e-3)


def test_scenario_changes_availability_and_reports_undefined_trips():
    diaries = create_diaries(np.full(600, 5))
    removal = run_analysis(PredictionTask((FIT,), {"has_car": "0"}), diaries)
    assert index_rows(removal)["scenario_share.bus"].value == pytest.approx(1, abs=1e-3)
    assert removal.warnings == ()
    undefined = run_analysis(PredictionTask((FIT,), {"fare": "sqrt(fare - 1)"}), diaries)
    assert f"{np.mean(diaries.columns['fare'] < 1):.1%} of the trips" in undefined.warnings[0]


def test_reported_noise_covers_the_error_with_uneven_diaries():
    trip_counts = np.random.default_rng(1).lognormal(1.5, 1.0, 8000).astype(np.int64)
    trip_counts[:24] = 25 * np.median(trip_counts)
    diaries = create_diaries(trip_counts)
    before, after = (special.expit(1 - k * diaries.columns["fare"]) for k in (0.5, 0.4))
    changes = np.c_[before - after, after - before]
    task = PredictionTask((FIT,), {"fare": "0.8 * fare"})
    estimates = run_seeds(task, diaries, 100)
    for name, values in ("share.bus", np.c_[1 - before, before]), ("change.bus", changes):
        oracle, rows = create_mean_oracle(diaries, values), [index_rows(x)[name] for x in estimates]
        expected = np.array([oracle(get_cap(item, name)) for item in estimates])
        values, noises = np.transpose([(row.value, row.noise) for row in rows])
        scores = (values - expected) / noises
        assert abs(scores.mean()) < 0.4
        assert 0.8 < np.sqrt(np.mean(scores**2)) < 1.2
        assert np.quantile(noises, 0.95) < 0.05 * oracle(np.inf)
        assert np.sqrt(np.mean((values - oracle(np.inf)) ** 2)) < 0.03 * oracle(np.inf)


@pytest.mark.parametrize("epsilon", [1e-4, 0.05])
def test_tiny_budget_gives_a_warning_and_no_numbers(epsilon):
    task = PredictionTask((UNRESTRICTED_FIT,), {})
    estimate = run_analysis(task, create_diaries(np.full(600, 5)), epsilon)
    assert (estimate.converged, estimate.tables) == (False, ())
    assert "too noisy" in estimate.warnings[0]


@pytest.mark.parametrize("epsilon", [1e-4, 0.05])
def test_tiny_budget_stops_at_the_count_of_a_model_with_an_availability(epsilon):
    with pytest.raises(JobStoppedError, match="raise epsilon"):
        run_analysis(PredictionTask((FIT,), {}), create_diaries(np.full(600, 5)), epsilon)


def test_elasticity_is_a_derivative_at_values_that_equal_a_threshold():
    diaries = create_diaries(np.full(600, 5))
    fares = diaries.columns["fare"]
    fares[:] = np.ceil(fares)
    text = MODEL_TEXT.replace('* fare"', '* fare - (fare > 1)"').replace("has_car", "fare >= 1")
    task = ElasticityTask((FittedModel(text, FIT.values),), ("fare",))
    shares = special.expit(1 - fares / 2 - (fares > 1))
    expected = np.average(-fares / 2 * (1 - shares), weights=shares)
    value = compute_rows(task, diaries)["elasticity.bus.fare"].value
    assert value == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize(("member_count", "other_effect"), [(100, 0), (400, 0), (400, 0.01)])
def test_noise_covers_a_change_that_affects_a_small_group(member_count, other_effect):
    generator = np.random.default_rng(2)
    trip_counts = np.ceil(generator.lognormal(0.5, 0.7, 10_000)).astype(np.int64)
    diaries = create_diaries(trip_counts)
    is_member = np.repeat(np.arange(10_000) < member_count, trip_counts)
    fares = diaries.columns["fare"]
    discounts = diaries.columns["discount"] = fares * np.where(is_member, 1, other_effect)
    changes = special.expit(1 - (fares - discounts) / 2) - special.expit(1 - fares / 2)
    oracle = create_mean_oracle(diaries, np.c_[-changes, changes])
    estimates = run_seeds(PredictionTask((FIT,), {"fare": "fare - discount"}), diaries, 20)
    rows = [(index_rows(item)["change.bus"], get_cap(item, "change.bus")) for item in estimates]
    assert np.sqrt(np.mean([((x.value - oracle(cap)) / x.noise) ** 2 for x, cap in rows])) < 1.5


@pytest.mark.parametrize(
    ("task", "message"),
    [
        (PredictionTask((FIT,), {"toll": "1"}), "'toll' is in no utility"),
        (PredictionTask((FIT,), {"fare": "fare *"}), "change of 'fare': invalid syntax"),
        (PredictionTask((FIT,), {"fare": "asc"}), "parameter 'asc' cannot appear"),
        (PredictionTask((FIT,), {"fare": "Resident_ID == 7"}), "identifier column"),
        (ElasticityTask((FIT,), ("fare", "FARE")), "given twice"),
        (ElasticityTask((FIT,), ("has_car",)), "'has_car' appears only in conditions"),
        (PredictionTask((FIT,), {}, {"a.b": {"fare": "1"}}), "scenario name 'a.b'"),
        (PredictionTask((FIT,), {}, {"cut": {}}), "'cut' changes no column"),
        (PredictionTask((FIT,), {"fare": "1"}, {"cut": {"fare": "0"}}), "not both"),
        (PredictionTask((FIT,), {}, weight=Weight("trip_id", 9)), "identifier column"),
        (ElasticityTask((FIT,), ()), "at least one column"),
        (
            ComparisonTask((FIT, FittedModel(f'filter = "fare > 1"{MODEL_TEXT}', FIT.values))),
            "not comparable",
        ),
    ],
)
def test_invalid_analysis_names_its_cause(task, message):
    with pytest.raises(ModelError, match=message):
        describe_task(task)


def test_standard_errors_match_draws_from_the_fits_covariance():
    diaries = create_diaries(np.tile([1, 4, 400], 300))
    fares, covariance = diaries.columns["fare"][::7], [[0.004, -0.0015], [-0.0015, 0.001]]
    fits = (create_fit(MODEL_TEXT, FIT.values, covariance),)
    rows = compute_rows(PredictionTask(fits, {"fare": "0.5 * fare"}), diaries)
    rows |= compute_rows(ElasticityTask(fits, ("fare",)), diaries)
    draws = stats.qmc.MultivariateNormalQMC(FIT.values, covariance, seed=0).random(512)
    asc, b_fare = draws.T[..., None]
    before, after = (special.expit(asc + factor * b_fare * fares) for factor in (1, 0.5))
    for name, values in {
        "share.bus": before.mean(axis=1),
        "scenario_share.bus": after.mean(axis=1),
        "change.bus": (after - before).mean(axis=1),
        "elasticity.bus.fare": np.average(b_fare * fares * (1 - before), 1, before),
    }.items():
        row = rows[name]
        assert row.standard_error == pytest.approx(values.std(), rel=0.03), name
        expected = np.quantile(values, [0.025, 0.975])
        assert (row.lower, row.upper) == pytest.approx(expected, abs=0.25 * values.std()), name
        assert row.noise < 0.01 * row.standard_error


def test_named_scenarios_are_weighted_up_to_the_cap():
    diaries = create_diaries(np.tile([2, 9], 400))
    fares, weights = diaries.columns["fare"], 1 + 5 * (diaries.columns["row"] % 2 == 0)
    diaries.columns["weight"] = 1.0 * weights
    scenarios = {"free": {"fare": "0"}, "rise 50%": {"fare": "1.5 * fare"}}
    rows = compute_rows(PredictionTask((FIT,), {}, scenarios, Weight("weight", 4.0)), diaries)
    before, free, rise = (
        np.average(special.expit(1 - factor * fares / 2), weights=np.minimum(weights, 4))
        for factor in (1, 0, 1.5)
    )
    assert rows["scenario_share.free.bus"].value == pytest.approx(free, abs=1e-4)
    assert rows["change.rise 50%.bus"].value == pytest.approx(rise - before, abs=1e-4)

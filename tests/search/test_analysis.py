"""Predictions, elasticities and comparisons, run in one process."""

import numpy as np
import pytest
from scipy import special, stats

from benchmarks.accuracy_harness import run_job
from choiceledger.model.diaries import Diaries
from choiceledger.model.specification import ModelError, parse_model
from choiceledger.search.analysis_results import compute_p_value
from choiceledger.search.records import ComparisonTask, ElasticityTask, FittedModel, PredictionTask
from choiceledger.search.tasks import describe_task
from tests.model.surveys import SURVEY_MODELS

NOISELESS_EPSILON = 1e9
MODES = ("train", "swissmetro", "car")
MODEL_TEXT = """
choice = "choice"
parameters = { asc = {}, b_fare = {} }
alternatives.drive = { code = 0, available = "has_car", utility = "0" }
alternatives.bus = { code = 1, utility = "asc + b_fare * fare" }
"""
FIT = FittedModel(MODEL_TEXT, (1.0, -0.5))


def create_diaries(trip_counts):
    """Residents with long diaries pay higher fares, so clipping them shifts the shares."""
    generator = np.random.default_rng(0)
    lengths = np.repeat(trip_counts, trip_counts)
    columns = {
        "fare": generator.uniform(0, 2, len(lengths)) + np.log(lengths) / 4,
        "has_car": np.ones(len(lengths)),
    }
    columns["choice"] = 1.0 * (generator.logistic(size=len(lengths)) < 1 - columns["fare"] / 2)
    return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns)


def run_analysis(task, diaries, epsilon=NOISELESS_EPSILON, seed=0):
    return run_job(task, diaries, epsilon, seed, offline_fraction=0).estimate


def get_reference_fit(name):
    reference = SURVEY_MODELS[name]
    names = parse_model(reference.text).parameter_names
    return FittedModel(reference.text, tuple(reference.parameters[key][0] for key in names))


def test_swissmetro_shares_and_elasticities_match_the_reference():
    diaries, fits = SURVEY_MODELS["S1"].read_diaries(), (get_reference_fit("S1"),)
    prefixes = dict(zip(MODES, ("TRAIN", "SM", "CAR"), strict=True))
    columns = tuple(f"{prefix}_{suffix}" for prefix in prefixes.values() for suffix in ("TT", "CO"))
    statistics = {
        **run_analysis(ElasticityTask(fits, columns), diaries).statistics,
        **run_analysis(PredictionTask(fits, {"sm_co": "1.1 * SM_CO"}), diaries).statistics,
    }
    for template, expected in {
        "share.{0}": (0.13416, 0.60431, 0.26152),
        "scenario_share.{0}": (0.14152, 0.58146, 0.27702),
        "elasticity.{0}.{1}_TT": (-1.5915, -0.3616, -0.9989),
        "elasticity.{0}.{1}_CO": (-0.6583, -0.3779, -0.5486),
    }.items():
        values = [statistics[template.format(*item)][0] for item in prefixes.items()]
        assert values == pytest.approx(expected, rel=5e-4), template


def test_swissmetro_comparison_matches_the_reference_likelihoods():
    task = ComparisonTask((get_reference_fit("S1"), get_reference_fit("S2")))
    statistics = run_analysis(task, SURVEY_MODELS["S1"].read_diaries()).statistics
    expected = SURVEY_MODELS["S2"].log_likelihood - SURVEY_MODELS["S1"].log_likelihood
    assert statistics["log_likelihood_difference"][0] == pytest.approx(expected, abs=1.5)
    assert statistics["aic_difference"][0] == pytest.approx(2 - 2 * expected, abs=3)
    assert statistics["p_value"][0] < 1e-4


def test_lognormal_shares_match_quadrature():
    text = MODEL_TEXT.replace("b_fare = {}", 'b_fare = { distribution = "negative_lognormal" }')
    diaries = create_diaries(np.tile([0, 1, 9], 200))
    task = PredictionTask((FittedModel(text, (1.0, -0.5, 0.8)),), {"fare": "fare / 2"})
    statistics = run_analysis(task, diaries).statistics
    nodes, weights = np.polynomial.hermite_e.hermegauss(60)
    for name, factor in ("share.bus", 1), ("scenario_share.bus", 0.5):
        utilities = 1 - np.outer(factor * diaries.columns["fare"], np.exp(-0.5 + 0.8 * nodes))
        expected = np.average(special.expit(utilities), 1, weights).mean()
        assert statistics[name][0] == pytest.approx(expected, abs=5e-4)


def test_scenario_changes_availability_and_reports_undefined_trips():
    diaries = create_diaries(np.full(600, 5))
    removal = run_analysis(PredictionTask((FIT,), {"has_car": "0"}), diaries)
    assert removal.statistics["scenario_share.bus"][0] == pytest.approx(1, abs=1e-3)
    assert removal.warnings == ()
    undefined = run_analysis(PredictionTask((FIT,), {"fare": "sqrt(fare - 1)"}), diaries)
    assert f"{np.mean(diaries.columns['fare'] < 1):.1%} of the trips" in undefined.warnings[0]


def test_reported_noise_covers_the_error_with_uneven_diaries():
    trip_counts = np.random.default_rng(1).lognormal(1.5, 1.0, 8000).astype(np.int64)
    trip_counts[:24] = 25 * np.median(trip_counts)
    diaries = create_diaries(trip_counts)
    before, after = (special.expit(1 - k * diaries.columns["fare"]).mean() for k in (0.5, 0.4))
    task = PredictionTask((FIT,), {"fare": "0.8 * fare"})
    runs = [run_analysis(task, diaries, 1.0, seed).statistics for seed in range(100)]
    for name, expected in ("share.bus", before), ("change.bus", after - before):
        values, noises = np.transpose([statistics[name] for statistics in runs])
        scores = (values - expected) / noises
        assert abs(scores.mean()) < 0.7
        assert 0.7 < np.sqrt(np.mean(scores**2)) < 1.4
        assert noises.max() < 0.05 * expected


@pytest.mark.parametrize("epsilon", [1e-4, 0.05])
def test_tiny_budget_gives_a_warning_and_no_numbers(epsilon):
    estimate = run_analysis(PredictionTask((FIT,), {}), create_diaries(np.full(600, 5)), epsilon)
    assert (estimate.converged, estimate.statistics) == (False, {})
    assert "too noisy" in estimate.warnings[0]


def test_comparison_matches_the_likelihoods_and_credits_each_shortfall():
    diaries = create_diaries(np.full(600, 5))
    restricted_text = MODEL_TEXT.replace("b_fare = {}", "b_fare = { fixed = -0.375 }")
    restricted = FittedModel(restricted_text, (1.0,), shortfall=(2.0, 1.5))
    statistics = run_analysis(ComparisonTask((FIT, restricted)), diaries).statistics
    signs = 2 * diaries.columns["choice"] - 1
    full_value, restricted_value = (
        special.log_expit(signs * (1 - k * diaries.columns["fare"])).sum() for k in (0.5, 0.375)
    )
    difference = restricted_value - full_value
    assert statistics["log_likelihood_difference"][0] == pytest.approx(difference, abs=0.02)
    assert statistics["likelihood_ratio"] == pytest.approx((-2 * difference - 4, 3), abs=0.05)
    assert statistics["bic_difference"][0] == pytest.approx(
        -np.log(600) - 2 * difference - 4, abs=0.05
    )


def test_p_value_widens_with_noise():
    assert compute_p_value(5.0, 2, 0.0) == pytest.approx(stats.chi2.sf(5, 2), abs=0.003)
    assert compute_p_value(102.0, 2, 100.0) == pytest.approx(stats.norm.sf(1), abs=0.003)


@pytest.mark.parametrize(
    ("task", "message"),
    [
        (PredictionTask((FIT,), {"toll": "1"}), "'toll' is in no utility"),
        (PredictionTask((FIT,), {"fare": "fare *"}), "change of 'fare': invalid syntax"),
        (PredictionTask((FIT,), {"fare": "asc"}), "parameter 'asc' cannot appear"),
        (PredictionTask((FIT,), {"fare": "Resident_ID == 7"}), "identifier column"),
        (ElasticityTask((FIT,), ("fare", "FARE")), "given twice"),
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

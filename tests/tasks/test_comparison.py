"""Comparisons of two fits, run in one process."""

import numpy as np
import pytest
from scipy import special, stats

from benchmarks.cases.clustered_logit import fit_logit, format_model_text, generate_panel
from benchmarks.cases.oracle import Problem, Taste
from benchmarks.cases.surveys import SURVEY_MODELS
from benchmarks.cases.winsorized_ratios import sum_by_resident
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import FittedModel
from choiceledger.tasks.compare.nesting import find_restrictions
from choiceledger.tasks.compare.record import ComparisonTask
from tests.tasks.support import (
    FIT,
    MODEL_TEXT,
    create_diaries,
    create_fit,
    get_reference_fit,
    run_analysis,
    run_seeds,
)


def test_swissmetro_comparison_matches_the_reference_likelihoods():
    task = ComparisonTask((get_reference_fit("S1"), get_reference_fit("S2")))
    statistics = run_analysis(task, SURVEY_MODELS["S1"].read_diaries()).statistics
    expected = SURVEY_MODELS["S2"].log_likelihood - SURVEY_MODELS["S1"].log_likelihood
    assert statistics["log_likelihood_difference"][0] == pytest.approx(expected, abs=1.5)
    assert statistics["aic_difference"][0] == pytest.approx(2 - 2 * expected, abs=3)
    assert statistics["p_value"][0] < 1e-4


def test_comparison_matches_the_likelihoods_and_credits_each_shortfall():
    diaries = create_diaries(np.full(600, 5))
    restricted_text = MODEL_TEXT.replace("b_fare = {}", "b_fare = { fixed = -0.375 }")
    restricted = FittedModel(restricted_text, (1.0,), shortfall=(2.0, 1.5))
    statistics = run_analysis(ComparisonTask((FIT, restricted)), diaries).statistics
    full_value, restricted_value = (
        compute_log_likelihoods(diaries, 1 - k * diaries.columns["fare"]).sum()
        for k in (0.5, 0.375)
    )
    difference = restricted_value - full_value
    assert statistics["log_likelihood_difference"][0] == pytest.approx(difference, abs=0.02)
    assert statistics["likelihood_ratio"] == pytest.approx((-2 * difference - 4, 3), abs=0.05)
    assert statistics["bic_difference"][0] == pytest.approx(
        -np.log(600) - 2 * difference - 4, abs=0.05
    )


def compute_log_likelihoods(diaries, utilities):
    """Return each trip's log-likelihood, given the utility of the bus."""
    return special.log_expit((2 * diaries.columns["choice"] - 1) * utilities)


def test_comparison_uses_the_trips_that_both_models_can_use():
    diaries = create_diaries(np.full(600, 5))
    fares, is_shared = diaries.columns["fare"], np.arange(3000) % 10 != 0
    diaries.columns["reported_fare"] = np.where(is_shared, fares, np.nan)
    other = FittedModel(MODEL_TEXT.replace("* fare", "* reported_fare"), (1.0, -1.0))
    estimate = run_analysis(ComparisonTask((FIT, other)), diaries)
    first, second = (compute_log_likelihoods(diaries, 1 - k * fares) for k in (0.5, 1))
    expected = (second - first)[is_shared].sum()
    assert estimate.statistics["log_likelihood_difference"][0] == pytest.approx(expected, abs=0.1)
    assert "50.0% of the residents have trips that only one model" in estimate.warnings[0]


def test_comparison_corrects_the_simulation_bias_of_few_draws():
    problem = Problem([Taste(0.5, 2.0)] * 4, [8] * 8000)
    fixed_text = problem.model_text.replace('distribution = "normal"', "")
    fits = FittedModel(fixed_text, (0.3,) * 4), FittedModel(problem.model_text, (0.5, 2.0) * 4)
    rows = np.arange(8000)
    first, second = (
        LikelihoodEvaluator(parse_model(fit.model_text), problem.diaries, np.random.default_rng(0))
        .score_candidates(np.array([fit.values]), rows, 512)
        .log_likelihoods.sum()
        for fit in fits
    )
    statistics = run_analysis(ComparisonTask(fits), problem.diaries).statistics
    value, noise = statistics["log_likelihood_difference"]
    assert abs(value - (second - first)) < 2.5 * noise < 15


def compute_capped_coverage(estimates, diaries, differences):
    totals, is_covered = sum_by_resident(diaries.offsets, differences), []
    for statistics in (item.statistics for item in estimates):
        (value, noise), (cap, _) = statistics["log_likelihood_difference"], statistics["cap"]
        is_covered.append(abs(value - totals.clip(-cap, cap).sum()) < 1.96 * noise)
    return np.mean(is_covered)


def test_comparison_covers_its_capped_total_for_a_few_very_long_diaries():
    diaries = create_diaries(np.repeat([5, 800], [19_980, 20]))
    fares = diaries.columns["fare"]
    # Long diaries repeat the trips of short ones, so they differ in length alone.
    for values in diaries.columns.values():
        values[-16_000:] = values[:16_000]
    first, second = (compute_log_likelihoods(diaries, 1 - k * fares) for k in (1, 0.5))
    task = ComparisonTask((FittedModel(MODEL_TEXT, (1.0, -1.0)), FIT))
    estimates = run_seeds(task, diaries, 20)
    assert compute_capped_coverage(estimates, diaries, second - first) > 0.8
    assert all("capped at" in item.estimand for item in estimates)


@pytest.mark.parametrize("member_count", [30, 120, 500])
def test_comparison_noise_covers_a_difference_that_concerns_few_residents(member_count):
    diaries = create_diaries(np.tile([2, 5, 8, 25], 2500))
    fares, is_member = diaries.columns["fare"], diaries.columns["row"] < member_count
    diaries.columns["choice"][is_member] = 0
    other = FittedModel(
        MODEL_TEXT.replace("asc +", f"asc - 4 * (row < {member_count}) +"), (1.0, -0.502)
    )
    first, second = (
        compute_log_likelihoods(diaries, item)
        for item in (1 - fares / 2, 1 - 0.502 * fares - 4 * is_member)
    )
    estimates = run_seeds(ComparisonTask((FIT, other)), diaries)
    values, noise = np.transpose(
        [item.statistics["log_likelihood_difference"] for item in estimates]
    )
    assert compute_capped_coverage(estimates, diaries, second - first) > 0.83
    if member_count == 500:
        assert np.mean(np.abs(values - (second - first).sum()) < 1.96 * noise) > 0.83


def test_p_value_of_a_true_restriction_allows_for_omitted_heterogeneity():
    p_values, ratios = [], []
    for seed in range(40):
        diaries = generate_panel(600, seed)
        fits = [
            create_fit(format_model_text(names), *fit_logit(diaries, names))
            for names in (["time"], ["time", "age"])
        ]
        statistics = run_analysis(ComparisonTask(tuple(fits)), diaries).statistics
        values, covariance = fit_logit(diaries, ["time", "age"])
        expected = stats.chi2.sf(values[2] ** 2 / covariance[2, 2], 1)
        assert statistics["p_value"][0] == pytest.approx(expected)
        p_values.append(expected)
        ratios.append(statistics["likelihood_ratio"][0])
    assert np.mean(np.array(p_values) < 0.05) <= 0.125
    assert np.mean(np.array(ratios) > stats.chi2.isf(0.05, 1)) >= 0.25


def test_models_that_are_not_nested_get_vuongs_test_over_residents():
    diaries = create_diaries(np.full(600, 5))
    fares = diaries.columns["fare"]
    text = MODEL_TEXT.replace("asc = {}, ", "").replace("asc + b_fare * fare", "b_fare / fare")
    estimate = run_analysis(ComparisonTask((FittedModel(text, (0.4,)), FIT)), diaries)
    first, second = (
        compute_log_likelihoods(diaries, item) for item in (0.4 / fares, 1 - fares / 2)
    )
    differences = (second - first).reshape(600, 5).sum(axis=1)
    expected = differences.mean() / differences.std() * np.sqrt(600)
    assert estimate.statistics["vuong_z"][0] == pytest.approx(expected, abs=0.01)
    assert estimate.statistics["p_value"][0] == pytest.approx(2 * stats.norm.sf(expected), rel=0.05)
    assert "Vuong's test" in estimate.warnings[0]


def test_comparison_normalizes_weights_to_a_mean_of_one():
    diaries = create_diaries(np.full(600, 5))
    weights = diaries.columns["weight"] = 100 + 200 * (diaries.columns["row"] % 3)
    fits = tuple(FittedModel(f'weight = "weight"{MODEL_TEXT}', (1.0, -k)) for k in (1.0, 0.5))
    first, second = (
        compute_log_likelihoods(diaries, 1 - k * diaries.columns["fare"]) for k in (1, 0.5)
    )
    value, _ = run_analysis(ComparisonTask(fits), diaries).statistics["log_likelihood_difference"]
    assert value == pytest.approx(weights @ (second - first) / weights.mean(), rel=1e-3)


def parse_utilities(parameters, first, second):
    tables = ", ".join(item if "=" in item else f"{item} = {{}}" for item in parameters.split("; "))
    return parse_model(
        f'choice = "choice"\nparameters = {{ {tables} }}\n'
        f'alternatives = {{ first.utility = "{first}", second.utility = "{second}" }}'
    )


GENERIC = ("a; b", "a + b * x", "b * y")
NORMAL, LOGNORMAL = (f'b = {{ distribution = "{name}" }}' for name in ("normal", "lognormal"))


@pytest.mark.parametrize(
    ("smaller", "larger", "nested_values"),
    [
        (GENERIC, ("a; b; c", "a + b * x + c * (day == 'Sun')", "b * y"), [1, 2, 0]),
        (GENERIC, ("a; b; c", "b * x", "a + c * y / 60"), [1, 2, 120]),
        (GENERIC, ("a; b; c", "a + b * min(x, 30) + c * max(x - 30, 0)", "b * y"), [1, 2, 2]),
        (("a", "a + log(x)", "0"), ("a; b", "a + b * log(60 * x)", "0"), [5, 1]),
        (("a; b = { fixed = -0.2 }", *GENERIC[1:]), GENERIC, [1, -0.2]),
        (GENERIC, (f"a; {NORMAL}", *GENERIC[1:]), [1, 2, 0]),
        (GENERIC, (f"a; {LOGNORMAL}", *GENERIC[1:]), [1, 2, 0]),
        ((NORMAL, "b * x", "b * y"), (f"a; {NORMAL}", *GENERIC[1:]), [0, 2, 3]),
        ((NORMAL, "b * x", "b * y"), (f"a; {LOGNORMAL}", *GENERIC[1:]), None),
        (GENERIC, ("a; b; c", "a + b * log(x) + c * z", "b * log(y)"), None),
        (("b", "b * (x > 30)", "0"), ("a; b", "a + b * (x > 31)", "0"), None),
    ],
)
def test_restrictions_hold_exactly_where_the_models_coincide(smaller, larger, nested_values):
    smaller, larger = parse_utilities(*smaller), parse_utilities(*larger)
    restrictions = find_restrictions(smaller, larger, np.ones(len(larger.parameters)))
    if nested_values is None:
        assert restrictions is None
        return
    matrix, targets = restrictions
    assert matrix @ nested_values == pytest.approx(targets, abs=1e-6)
    assert abs(matrix @ (nested_values + np.arange(1, len(nested_values) + 1)) - targets) > 1e-3

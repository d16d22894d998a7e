"""Candidates that share an anchor's draws, against independent likelihoods in float64."""

import numpy as np
import pytest

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.specification import parse_model
from tests.model.kernel_cases import (
    FIXED,
    LOGNORMAL,
    NORMAL,
    REGIMES,
    compute_exactly,
    create_evaluator,
    measure_relative_error,
    score_all,
)

MOVE_ANCHORS = [0] + [1] * 63


def create_probes(centre, length, count=63):
    steps = np.random.default_rng(0).normal(size=(count, len(centre)))
    return np.vstack([centre, centre + length * steps / np.linalg.norm(steps, axis=1)[:, None]])


@pytest.mark.parametrize("name", sorted(REGIMES.keys() - {"long", "twelve_random"}))
def test_incumbent_move_and_62_probes_match_the_oracle(name):
    tastes, trip_counts, alternative_count = REGIMES[name]
    problem = Problem(tastes, trip_counts[:2], alternative_count)
    candidates = np.vstack([problem.truth, create_probes(problem.truth + 0.1, 0.03, 62)])
    expected = problem.compute_log_likelihoods(candidates)
    result = score_all(create_evaluator(problem), candidates, 1024, MOVE_ANCHORS)
    actual = result.log_likelihoods[:, None] + result.differences
    np.testing.assert_allclose(actual, expected, atol=0.01)
    error = measure_relative_error(*(item[:, 2:] - item[:, 1:2] for item in (actual, expected)))
    assert error < 0.005


@pytest.mark.parametrize("taste", [NORMAL, LOGNORMAL, Taste(0.5, 0.0)])
def test_distant_probes_have_no_truncation_error(taste):
    problem = Problem([FIXED, taste], [2, 9, 30])
    candidates = create_probes(problem.truth, 0.5, 31)
    candidates = np.vstack([candidates, 2 * problem.truth - candidates[1:]])
    expected = problem.compute_log_likelihoods(candidates)
    expected -= expected[:, :1]
    evaluator = create_evaluator(problem)
    actual = score_all(evaluator, candidates, 4096, [0] * 63).differences
    expansion = evaluator.expand_log_likelihoods(candidates, np.arange(3), 4096)
    quadratic = expansion.scores - np.einsum("naa->na", expansion.negative_hessians) / 2
    truncation_error = measure_relative_error(quadratic, expected[:, 1:])
    assert measure_relative_error(actual, expected) < 0.1 * truncation_error


@pytest.mark.parametrize("length", [1e-5, 1e-3, 1, 20])
@pytest.mark.parametrize("alternative_count", [2, 3, 4, 6])
def test_probes_of_a_move_keep_their_relative_precision_despite_outliers(length, alternative_count):
    problem = Problem([FIXED, Taste(-0.7, 0.0, "lognormal")], [1, 8, 8, 3000], alternative_count)
    problem.attributes[1:9, 1, 0] = 99_999
    probes = np.pad(create_probes(problem.truth[:2], length, 62), [(0, 0), (0, 1)])
    expected = compute_exactly(problem, probes)
    candidates = np.vstack([[0.3, 0.1, 0.0], probes])
    actual = score_all(create_evaluator(problem), candidates, 16, MOVE_ANCHORS).differences[:, 1:]
    for row, expected_row in zip(actual, expected, strict=True):
        assert measure_relative_error(row - row[0], expected_row - expected_row[0]) < 2e-5


def test_distant_candidates_without_standard_deviations_are_exact():
    problem = Problem([FIXED, LOGNORMAL, NORMAL], [1, 20, 300])
    scales = np.logspace(-9, 9, 64)[:, np.newaxis]
    candidates = scales * np.random.default_rng(0).normal(size=(64, 5)) * [1, 0, 0, 1, 0]
    candidates[:, 1] = np.linspace(-40, 20, 64)
    result = score_all(create_evaluator(problem), candidates)
    actual = result.log_likelihoods[:, None] + result.differences
    np.testing.assert_allclose(actual, compute_exactly(problem, candidates), 1e-5, 1e-6)


@pytest.mark.parametrize("deviation", [0.0, 1e-6, 0.01])
@pytest.mark.parametrize("distribution", ["normal", "lognormal"])
def test_probes_of_a_standard_deviation_near_zero_are_accurate_with_16_draws(
    deviation, distribution
):
    problem = Problem([FIXED, Taste(-0.5, deviation, distribution)], [1, 12, 150] * 4)
    candidates = problem.truth + np.outer([0, 0.003, 0.01, -0.01], [0, 0, 1])
    expected = problem.compute_log_likelihoods(candidates)
    actual = score_all(create_evaluator(problem), candidates, 16, [0] * 4).differences
    assert measure_relative_error(actual, expected - expected[:, :1]) < 0.05


def test_second_differences_keep_their_precision_beside_an_uncentred_attribute():
    problem = Problem([Taste(0.4, 1.0), Taste(0.3), NORMAL], [8, 150] * 8, 2)
    text = problem.model_text.replace("b0 * x0_1", "b0").replace("b0 * x0_0 + b1 * x1_0 + ", "")
    probes = create_probes(problem.truth, 0.005, 31)
    candidates = np.vstack([probes, 2 * probes[1:] - problem.truth])
    shifted = candidates - 2020 * candidates[:, 2:3] * np.eye(5)[0]
    results = []
    for model_text, values in (
        (text.replace("x1_1", "(x1_1 + 2020)"), shifted),
        (text, candidates),
    ):
        model, generator = parse_model(model_text), np.random.default_rng(0)
        evaluator = LikelihoodEvaluator(model, problem.diaries, generator)
        differences = score_all(evaluator, values, 16, [0] * 63).differences
        results.append(differences[:, 32:] - 2 * differences[:, 1:32])
    assert measure_relative_error(*results) < 0.01


def test_any_candidate_may_be_an_anchor_or_a_probe():
    problem = Problem([FIXED, NORMAL], [3, 40])
    candidates = np.vstack([create_probes(problem.truth + offset, 0.02, 2) for offset in (0, 0.3)])
    expected = problem.compute_log_likelihoods(candidates)
    result = score_all(create_evaluator(problem), candidates, 1024, [1, 1, 2, 5, 5, 5])
    np.testing.assert_allclose(result.log_likelihoods, expected[:, 0], atol=1e-3)
    np.testing.assert_allclose(result.differences, expected - expected[:, :1], atol=1e-3)


@pytest.mark.parametrize("anchors", [[0], [0, 0, 3], [0, 0, -1], [0, 0, 1]])
def test_invalid_anchors_are_refused(anchors):
    with pytest.raises(ValueError, match="anchors"):
        score_all(create_evaluator(Problem([NORMAL], [3])), np.ones((3, 2)), 16, anchors)


@pytest.mark.parametrize("taste", [NORMAL, LOGNORMAL])
def test_first_differences_do_not_depend_on_the_size_of_the_subsample(taste):
    problem = Problem([FIXED, taste], [2, 9, 30, 150])
    candidates = create_probes(problem.truth, 1e-4)
    actual = score_all(create_evaluator(problem), candidates, 16, [0] * 64, False).differences
    expected = score_all(create_evaluator(problem), candidates, 16, [0] * 64, True).differences
    assert 0 < measure_relative_error(actual, expected) < 1e-3

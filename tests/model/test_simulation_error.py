"""The kernel's errors at the default draw count, on posteriors that are hard to integrate."""

import numpy as np
import pytest

from benchmarks.cases.oracle import Problem, Taste
from benchmarks.cases.quadrature import compute_log_likelihoods, expand_by_quadrature
from benchmarks.cases.simulation_error import (
    CASES,
    create_synthetic_case,
    measure_errors,
    measure_probe_errors,
)
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.specification import parse_model


@pytest.mark.parametrize("name", CASES)
def test_simulation_error_is_small_beside_sampling_error(name):
    errors = measure_errors(CASES[name](), repeat_count=30)
    assert (np.abs(errors.biases) < 0.3 + 4 * errors.bias_errors).all()
    assert errors.variance < 0.03
    assert errors.hessian_error < 0.03
    assert errors.standard_error_error < 0.03


@pytest.mark.parametrize("length", [0.001, 0.1])
def test_probes_have_no_systematic_error(length):
    tastes = [Taste(-0.6), Taste(0.5, 0.8), Taste(-0.7, 0.5, "negative_lognormal")]
    case = create_synthetic_case(tastes, [3, 12] * 128, (41, 41))
    error, standard_error = measure_probe_errors(case, 500, length)
    assert standard_error < 5e-4
    assert error < 1e-4 + 2 * standard_error


@pytest.mark.parametrize("distribution", ["normal", "negative_lognormal"])
@pytest.mark.parametrize("deviation", [0.01, 0.05])
@pytest.mark.parametrize("hessian_draw_count", [16, 4])
def test_derivatives_by_a_small_variance_are_accurate(distribution, deviation, hessian_draw_count):
    problem = Problem([Taste(0.1, deviation, distribution), Taste(0.5, 0.3)], [12] * 100)
    evaluator = LikelihoodEvaluator(problem.model, problem.diaries, np.random.default_rng(0))
    actual = evaluator.expand_log_likelihoods(
        problem.truth + np.eye(5, 4, -1), np.arange(100), 16, hessian_draw_count
    )
    expected = expand_by_quadrature(problem.model, problem.diaries, problem.truth, [41, 41])
    for differentiate, tolerance in (
        (lambda result: result.scores[:, 1], 0.02),
        (lambda result: result.negative_hessians[:, 1, 1] + result.scores[:, 1] / deviation, 0.3),
    ):
        error = np.linalg.norm(differentiate(actual) - differentiate(expected))
        assert error < tolerance * np.linalg.norm(differentiate(expected))


@pytest.mark.parametrize("deviation", [0.0, 1e-20, 0.3])
def test_expansion_is_even_in_a_standard_deviation(deviation):
    problem = Problem([Taste(0.5, 0.3)], [1, 9, 150])
    candidates = np.array([[0.5, deviation], [0.6, deviation], [0.5, deviation - 1]])
    positive, negative = (
        LikelihoodEvaluator(
            problem.model, problem.diaries, np.random.default_rng(0)
        ).expand_log_likelihoods(candidates * [1, sign], np.arange(3), 1024)
        for sign in (1, -1)
    )
    np.testing.assert_array_equal(positive.scores, negative.scores)
    np.testing.assert_array_equal(positive.negative_hessians, negative.negative_hessians)
    centre = np.array([0.5, max(deviation, 0.003)])
    expected = expand_by_quadrature(problem.model, problem.diaries, centre, [201])
    np.testing.assert_allclose(
        positive.negative_hessians[:, 1, 1], expected.negative_hessians[:, 1, 1], 0.01, 0.01
    )


@pytest.mark.parametrize("axis_length", [0.01, 1, 100])
@pytest.mark.parametrize(("level", "unit"), [(101.3, 1e-6), (2020, 1e9)])
def test_collinear_attributes_extreme_units_and_outliers_keep_their_precision(
    level, unit, axis_length
):
    problem = Problem([Taste(0.4, 1.0), Taste(0.3), Taste(-0.5, 0.4), Taste(0.001)], [8, 150] * 8)
    problem.attributes[..., 0] = [0, 1, 0]
    problem.attributes[:8, :, 3] *= 1000
    text = problem.model_text.replace("b0 * x0_1", "b0")
    for term in ("b0 * x0_0 + b1 * x1_0 + ", "b0 * x0_2 + b1 * x1_2 + "):
        text = text.replace(term, "")
    steps = 0.05 * np.random.default_rng(0).normal(size=(6, 6))
    lengths = np.array([axis_length, 1, 1, 1, 1, 1])
    candidates = np.vstack([problem.truth, problem.truth + lengths[:, None] * steps])
    # The same utilities, with x1 uncentred beside the constant b0, and x2 in other units.
    changed = candidates / [1, 1, 1, unit, unit, 1]
    changed[:, 0] -= level * candidates[:, 2]
    changed_text = text.replace("x1_1", f"(x1_1 + {level})").replace("b2 *", f"b2 * {unit} *")
    actual, expected = (
        LikelihoodEvaluator(
            parse_model(model_text), problem.diaries, np.random.default_rng(0)
        ).expand_log_likelihoods(values, np.arange(16))
        for model_text, values in ((changed_text, changed), (text, candidates))
    )
    for name, scales in (("scores", lengths), ("negative_hessians", np.outer(lengths, lengths))):
        left, right = (
            (getattr(item, name) / scales).reshape(16, -1) for item in (actual, expected)
        )
        assert (np.linalg.norm(left - right, axis=1) < 0.01 * np.linalg.norm(right, axis=1)).all()


def test_distant_moves_are_not_penalized():
    problem = Problem([Taste(0.5, 1.0), Taste(-0.7, 0.8, "negative_lognormal")], [4, 150] * 20)
    start = np.array([-0.5, 0.6, 0.5, 0.5])
    candidates = start + np.outer([0, 0.1, 0.5, 1, 2], problem.truth - start)
    model, diaries = problem.model, problem.diaries
    expected = np.array(
        [compute_log_likelihoods(model, diaries, row, [141] * 2) for row in candidates]
    )
    evaluator = LikelihoodEvaluator(model, diaries, np.random.default_rng(0))
    results = [evaluator.score_candidates(candidates, np.arange(40)).differences for _ in range(20)]
    np.testing.assert_allclose(
        np.mean(results, (0, 1)), (expected - expected[0]).mean(1), atol=0.02
    )


def test_first_call_is_as_unbiased_as_later_ones():
    problem, rows = Problem([Taste(0.5, 2.0)] * 4, [8] * 4000), np.arange(4000)
    evaluator = LikelihoodEvaluator(problem.model, problem.diaries, np.random.default_rng(0))
    first, *_, previous, last = (
        evaluator.score_candidates(problem.truth[np.newaxis], rows, 2).log_likelihoods
        for _ in range(6)
    )
    # Without a retained point, a simulated log-likelihood is lower by its variance.
    assert abs(np.mean(first - last)) < 0.5 * np.var(last - previous) / 2

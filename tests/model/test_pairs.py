"""A Hessian's probes that are sums of two axes, against the same probes evaluated one by one."""

import numpy as np
import pytest

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.likelihood.kernel.probes import build_probes
from choiceledger.model.data.design import build_terms
from tests.model.kernel_cases import (
    FIXED,
    LOGNORMAL,
    NORMAL,
    compute_exactly,
    create_evaluator,
    measure_relative_error,
    score_all,
)

AXIS_COUNT = 9
LEFT, RIGHT = np.tril_indices(AXIS_COUNT)


def create_stencil(problem, length):
    """As in a fit, the steps are straight in the logarithm of a standard deviation."""
    steps = length * np.random.default_rng(0).normal(size=(AXIS_COUNT, len(problem.truth)))
    offsets = np.vstack([0 * steps[0], steps, steps[LEFT] + steps[RIGHT]])
    is_deviation = [item.is_standard_deviation for item in problem.model.parameters]
    return np.where(is_deviation, problem.truth * np.exp(offsets), problem.truth + offsets)


def count_pairs(problem, candidates):
    return len(build_probes(build_terms(problem.model), candidates, True)[0].pairs)


def compute_second_differences(values):
    axes, sums = np.hsplit(values[:, 1:] - values[:, :1], [AXIS_COUNT])
    return sums - axes[:, LEFT] - axes[:, RIGHT]


@pytest.mark.parametrize("length", [1e-3, 0.03])
@pytest.mark.parametrize("alternative_count", [2, 3, 4, 6, 7])
def test_pairs_without_random_coefficients_are_exact(length, alternative_count):
    problem = Problem([FIXED, Taste(-0.7), Taste(0.2)], [1, 8, 8, 130, 3000], alternative_count)
    problem.attributes[1:9, 1, 1] = 99_999
    candidates = create_stencil(problem, length)
    assert count_pairs(problem, candidates) > 40
    actual = score_all(create_evaluator(problem), candidates, 16, [0] * len(candidates)).differences
    expected = compute_exactly(problem, candidates)
    for row, expected_row in zip(actual, expected - expected[:, :1], strict=True):
        assert measure_relative_error(row, expected_row) < 2e-5
    assert (
        measure_relative_error(*(compute_second_differences(x[2:]) for x in (actual, expected)))
        < 1e-3
    )


@pytest.mark.parametrize("draw_count", [8, 64])
@pytest.mark.parametrize(
    "tastes",
    [
        [FIXED, NORMAL, LOGNORMAL],
        [FIXED, Taste(-0.7, 2.0, "negative_lognormal"), Taste(0.3, 3.0)],
        [FIXED, Taste(-0.5, 0.01, "lognormal"), Taste(0.3, 0.01)],
        [FIXED, Taste(-0.5, 0.0, "lognormal")],
    ],
)
def test_pairs_equal_single_probes_at_the_same_draws(tastes, draw_count):
    problem = Problem(tastes, [1, 5, 20, 70, 150, 400] * 3, 4)
    candidates = create_stencil(problem, 1e-3)
    # With its axes last, a stencil has no pairs.
    order = np.r_[0, len(candidates) - 1 : 0 : -1]
    assert count_pairs(problem, candidates) > 40
    assert count_pairs(problem, candidates[order]) == 0
    actual, expected = (
        score_all(create_evaluator(problem), points, draw_count, [0] * len(points)).differences
        for points in (candidates, candidates[order])
    )
    for rows in zip(*map(compute_second_differences, (actual, expected[:, order])), strict=True):
        assert measure_relative_error(*rows) < 0.003


def test_axes_that_change_only_a_standard_deviation_have_pairs():
    problem = Problem([FIXED, NORMAL, LOGNORMAL, NORMAL, NORMAL], [8], 4)
    steps = 1e-3 * np.eye(AXIS_COUNT)
    offsets = np.vstack([0 * steps[0], steps, steps[LEFT] + steps[RIGHT]])
    # The first probes of a query may be axes, so one sum among them is evaluated alone.
    assert count_pairs(problem, problem.truth + offsets) >= len(LEFT) - 2

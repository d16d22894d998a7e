"""Fits of nonlinear terms that no transform matches, from default starts."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.nonlinear_models import UNMATCHED_CASES, NonlinearCase
from choiceledger.fit.ridges import create_ridge_map
from choiceledger.model.families.reparameterization import find_products
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import FitTask


def check_private_fit(case, task, diaries, epsilon, max_width=3):
    expected, expected_errors = case.maximize_likelihood(diaries)
    result = run_job(task, diaries, epsilon, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert np.abs((result.parameters - expected) / result.standard_errors).max() < 3
    assert result.standard_errors[-1] < max_width * expected_errors[-1]
    return result


def test_logistic_function_of_time_converges_from_default_starts():
    case = UNMATCHED_CASES["logistic"]
    check_private_fit(case, FitTask(case.format_model()), case.generate_diaries(10_000, 4, 0), 3.0)


@pytest.mark.parametrize(
    "name",
    [
        "varying_exponent",
        "generalized_time",
        "product_in_divisor",
        "exponent_as_factor",
        "generalized_cost",
        "logistic_in_one_utility",
    ],
)
def test_term_with_a_second_inner_parameter_converges(name):
    case = UNMATCHED_CASES[name]
    check_private_fit(case, FitTask(case.format_model()), case.generate_diaries(8000, 5, 0), 4.0)


def test_weibull_term_converges():
    """This fit's Hessian is 1.8 times its outer products, which widens the interval as much."""
    case = UNMATCHED_CASES["weibull"]
    diaries = case.generate_diaries(8000, 5, 0)
    check_private_fit(case, FitTask(case.format_model()), diaries, 4.0, max_width=3 * 1.8)


@pytest.mark.xfail(
    reason="the information test widens the intervals 1.8 times",
    raises=AssertionError,
    strict=False,
)
def test_weibull_term_has_intervals_of_the_usual_width():
    case = UNMATCHED_CASES["weibull"]
    check_private_fit(case, FitTask(case.format_model()), case.generate_diaries(8000, 5, 0), 4.0)


def test_interval_is_widened_where_the_information_falls_along_the_ridge():
    case = UNMATCHED_CASES["shifted_power"]
    diaries = case.generate_diaries(10_000, 4, 20)
    result = run_job(FitTask(case.format_model()), diaries, 2.0, 20)
    errors = np.abs(result.parameters - case.maximize_likelihood(diaries)[0])
    assert not (errors > 4 * result.standard_errors).any()


def test_fit_has_the_requested_iteration_count_and_respects_bounds():
    case = UNMATCHED_CASES["generalized_time"]
    task = FitTask(case.format_model(b="{ lower = -5, upper = -0.1 }", v="{ lower = 0 }"), 90)
    assert len(check_private_fit(case, task, case.generate_diaries(8000, 5, 0), 4.0).steps) == 90


def test_inner_parameters_without_an_effect_stop_the_fit_before_half_of_its_budget():
    case = NonlinearCase(
        {"b_time": -0.08, "b": -0.3, "k": 1.0, "m": 1.0},
        "b_time * time_{0} + b * cost_{0} * (1 + exp(k * (age - m) * (age > 200)))",
    )
    result = run_job(FitTask(case.format_model()), case.generate_diaries(8000, 5, 0), 4.0, 0)
    assert "stopped early" in result.estimate.warnings[0]
    assert np.isnan(result.standard_errors).all()
    assert result.spent_share < 1 / 2


@pytest.mark.parametrize("distribution", ["normal", "negative_lognormal"])
def test_ridge_map_is_invertible_and_has_its_slopes_at_the_anchor(distribution):
    table = f'{{ distribution = "{distribution}" }}'
    model = parse_model(UNMATCHED_CASES["varying_exponent"].format_model(b=table))
    ridge_map, generator = create_ridge_map(model, find_products(model)), np.random.default_rng(0)
    first, second = generator.uniform(0.5, 1, (2, len(model.parameters)))
    slopes = generator.normal(size=ridge_map.slopes.shape)
    curvatures = generator.normal(size=ridge_map.curvatures.shape)
    old = replace(ridge_map.move_anchor(first, slopes), curvatures=curvatures)
    assert old.straighten_parameters(old.bend_parameters(second)) == pytest.approx(second)

    new = old.move_anchor(second, 2 * slopes)
    bent = new.bend_parameters(new.anchor)
    assert bent == pytest.approx(old.bend_parameters(second))
    changes = new.bend_parameters(new.anchor + 1e-7 * np.eye(len(bent))[-1]) - bent
    expected = 2e-7 * slopes[:, -1] * np.where(new.is_scaled, bent, 1)
    assert changes[new.is_follower] == pytest.approx(expected[new.is_follower], rel=1e-4)


def test_exponent_whose_ridge_the_budget_cannot_measure_stops_the_fit_before_its_search():
    case = UNMATCHED_CASES["varying_exponent"]
    result = run_job(FitTask(case.format_model()), case.generate_diaries(8000, 5, 0), 0.8, 0)
    assert "stopped early, before the search; this model needs" in result.estimate.warnings[0]
    assert result.spent_share < 0.05

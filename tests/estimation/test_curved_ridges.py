"""Fits of nonlinear terms with two inner parameters, from default starts."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals
from benchmarks.cases.nonlinear_models import UNMATCHED_CASES, NonlinearCase
from choiceledger.estimation.task import FitTask
from tests.estimation.nonlinear_fits import assert_no_wrong_parameter, run_fit_on_copies


def check_private_fit(case, task, diaries, epsilon, max_width=3):
    expected, expected_errors = case.maximize_likelihood(diaries)
    result = run_job(task, diaries, epsilon, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert np.abs((result.parameters - expected) / result.standard_errors).max() < 3
    assert result.standard_errors[-1] < max_width * expected_errors[-1]
    return result


def test_logistic_function_of_time_converges_from_default_starts():
    case = UNMATCHED_CASES["logistic"]
    task, diaries = FitTask(case.format_model()), case.generate_diaries(10_000, 4, 0)
    steps = check_private_fit(case, task, diaries, 3.0).steps
    assert {len(step.plan.get_candidates()) for step in steps} == {64}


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


def test_weibull_term_has_intervals_of_the_usual_width():
    case = UNMATCHED_CASES["weibull"]
    check_private_fit(case, FitTask(case.format_model()), case.generate_diaries(8000, 5, 0), 4.0)


@pytest.mark.parametrize("seed", [20, 21, 22])
def test_interval_is_widened_where_the_information_falls_along_the_ridge(seed):
    case = UNMATCHED_CASES["shifted_power"]
    diaries = case.generate_diaries(10_000, 4, 20)
    result = run_job(FitTask(case.format_model()), diaries, 2.0, seed)
    assert_no_wrong_parameter(result, case.maximize_likelihood(diaries)[0])
    lower, upper = compute_intervals(result)[:, -2] - result.parameters[-2]
    assert upper > -1.2 * lower


def test_shifted_power_converges_at_epsilon_1():
    for seed in range(3):
        result, expected = run_fit_on_copies(UNMATCHED_CASES["shifted_power"], seed, 5, 7)
        assert result.estimate.converged, result.estimate.warnings
        assert_no_wrong_parameter(result, expected)


def test_fit_has_the_requested_iteration_count_and_respects_bounds():
    case = UNMATCHED_CASES["generalized_time"]
    task = FitTask(case.format_model(b="{ lower = -5, upper = -0.1 }", v="{ lower = 0 }"), 90)
    assert len(check_private_fit(case, task, case.generate_diaries(8000, 5, 0), 4.0).steps) == 90


def test_inner_parameters_without_an_effect_stop_the_fit_within_a_tenth_of_its_budget():
    case = NonlinearCase(
        {"b_time": -0.08, "b": -0.3, "k": 1.0, "m": 1.0},
        "b_time * time_{0} + b * cost_{0} * (1 + exp(k * (age - m) * (age > 200)))",
    )
    result = run_job(FitTask(case.format_model()), case.generate_diaries(8000, 5, 0), 4.0, 0)
    assert "k, m (stopped early" in result.estimate.warnings[0]
    assert np.isnan(result.standard_errors).all()
    assert result.spent_fraction < 1 / 10


@pytest.mark.parametrize(("epsilon", "max_share"), [(0.8, 0.05), (0.15, 0.1)])
def test_varying_exponent_at_a_small_epsilon_converges_or_stops_early(epsilon, max_share):
    case = UNMATCHED_CASES["varying_exponent"]
    diaries = case.generate_diaries(8000, 5, 0)
    result = run_job(FitTask(case.format_model()), diaries, epsilon, 0)
    if result.estimate.converged:
        assert_no_wrong_parameter(result, case.maximize_likelihood(diaries)[0])
    else:
        assert "stopped early" in result.estimate.warnings[0]
        assert result.spent_fraction < max_share


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("term", ["b * (age + m) ** k", "b * exp(-((distance - m) / k) ** 2)"])
def test_term_without_an_effect_leaves_the_other_parameters_their_intervals(term, seed):
    truth = {"b_cost": -0.4, "b_time": -0.08, "b": 0.0, "m": 4.0, "k": 2.0}
    case = NonlinearCase(truth, "b_cost * cost_{0} + b_time * time_{0}", term)
    result = run_job(FitTask(case.format_model()), case.generate_diaries(8000, 4, seed), 2.0, seed)
    assert not result.estimate.converged
    assert "asc_bike, b, m, k (the term has too small an effect" in result.estimate.warnings[0]
    assert (result.standard_errors[[0, 1, 3, 4]] < [0.05, 0.05, 0.02, 0.005]).all()
    assert_no_wrong_parameter(result, [*case.values.values()], max_z_score=3.5)

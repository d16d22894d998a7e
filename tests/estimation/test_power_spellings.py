"""A fit of a power converges however the model file spells it."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.nonlinear_models import NonlinearCase
from choiceledger.estimation.task import FitTask


def create_time_case(term, b_time, power):
    truth = {"b_cost": -0.3, "b_time": b_time, "power": power}
    return NonlinearCase(truth, f"b_cost * cost_{{0}} + b_time * {term}")


def create_cost_case(term, income_exponent, power):
    truth = {"b_time": -0.08, "b_cost": -0.5 * 45_000**-income_exponent, "power": power}
    return NonlinearCase(truth, f"b_time * time_{{0}} + b_cost * {term}")


CASES = {
    "shared_exponent": create_cost_case("cost_{0} ** power / income ** power", -0.7, 0.7),
    "negated_exponent": create_cost_case("cost_{0} ** power * income ** (-power)", -0.7, 0.7),
    "shifted_exponent": create_cost_case("cost_{0} * income ** (power - 1)", -0.6, 0.4),
    "squared_power": create_cost_case("cost_{0} * (income ** power) ** 2", -0.6, -0.3),
    "box_cox": create_time_case("(time_{0} ** power - 1) / power", -0.3, 0.5),
    "box_cox_in_one_utility": NonlinearCase(
        {"b_cost": -0.3, "b_time": -0.08, "b_distance": -0.6, "power": 0.5},
        "b_cost * cost_{0} + b_time * time_{0}",
        "b_distance * (distance ** power - 1) / power",
    ),
    "divided_by_exponent": create_time_case("time_{0} ** power / power", -0.3, 0.5),
    "cancelling_constant": create_time_case("(time_{0} ** power - 1)", -0.6, 0.5),
    "isoelastic": create_time_case("(time_{0} ** (1 - power) - 1) / (1 - power)", -0.3, 0.5),
    "cobb_douglas": create_time_case("time_{0} ** power * distance ** (1 - power)", -0.25, 0.6),
}


def check_private_fit(case, **tables):
    diaries = case.generate_diaries(8000, 5, 10)
    expected, expected_errors = case.maximize_likelihood(diaries)
    result = run_job(FitTask(case.format_model(**tables)), diaries, 4.0, 10)
    assert result.estimate.converged, result.estimate.warnings
    assert np.abs((result.parameters - expected) / result.standard_errors).max() < 3
    index = result.parameter_names.index("power")
    assert result.standard_errors[index] < 3 * expected_errors[index]


@pytest.mark.parametrize("name", CASES)
def test_fit_finds_the_independent_maximum_from_default_starts(name):
    check_private_fit(CASES[name])


@pytest.mark.parametrize("name", ["shared_exponent", "box_cox"])
def test_fit_finds_the_independent_maximum_from_a_linear_start(name):
    check_private_fit(CASES[name], power="{ start = 1 }")


def test_power_converges_with_an_interaction_that_is_near_zero():
    truth = {"b_cost": -0.3, "b_time": -0.05, "b_old": 1e-4, "power": 1.0}
    term = "b_cost * cost_{0} + (b_time + b_old * (age > 55)) * boxcox(time_{0}, power)"
    case = NonlinearCase(truth, term)
    task, diaries = FitTask(case.format_model()), case.generate_diaries(10_000, 4, 0)
    expected = case.maximize_likelihood(diaries)[0]
    for seed in range(8):
        result = run_job(task, diaries, 1.0, seed)
        assert result.estimate.converged, result.estimate.warnings
        assert np.abs((result.parameters - expected) / result.standard_errors).max() < 3

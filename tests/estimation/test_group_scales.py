"""Scales of whole utilities that differ between groups, and powers of an attribute with zeros."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.nonlinear_models import MODES, NonlinearCase
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries


class ScaledCase(NonlinearCase):
    """bike_term is the factor of every utility, constants included."""

    @property
    def utilities(self):
        texts = [f"asc_{mode} + " * (mode != "car") + self.term.format(mode) for mode in MODES]
        return [f"({text}) {self.bike_term}" for text in texts]


@pytest.mark.parametrize(
    ("factor", "value"),
    [
        ("/ (1 + s * (age > 50))", -0.2),
        ("* (1 - (age > 50) + (age > 50) / s)", 0.8),
        ("/ (1 - (age > 50) + s * (age > 50))", 0.8),
        ("/ (1 + (s - 1) * (age > 50))", 1.3),
    ],
)
def test_group_scale_converges_in_each_spelling(factor, value):
    truth = {"b_cost": -0.4, "b_time": -0.08, "s": value}
    case = ScaledCase(truth, "b_cost * cost_{0} + b_time * time_{0}", factor)
    diaries = case.generate_diaries(10_000, 4, 0)
    expected, expected_errors = case.maximize_likelihood(diaries)
    result = run_job(FitTask(case.format_model()), diaries, 2.0, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert (np.abs(result.parameters - expected) < 3 * result.standard_errors).all()
    assert result.standard_errors[-1] < 3 * expected_errors[-1]


def test_small_power_of_a_cost_that_is_often_zero_converges():
    case = NonlinearCase(
        {"b_time": -0.08, "b_cost": -0.4, "power": 0.15},
        "b_time * time_{0} + b_cost * (cost_{0} * (cost_{0} > 2)) ** power",
    )
    task, diaries = FitTask(case.format_model()), case.generate_diaries(10_000, 4, 0)
    assert all(run_job(task, diaries, 2.0, seed).estimate.converged for seed in range(6))


def test_divisor_of_whole_utilities_converges_on_heavy_tailed_diaries():
    truth = {"b_cost": -0.4, "b_time": -0.08, "b_distance": -0.3, "b_income": -2e-5, "s": 0.2}
    case = NonlinearCase(
        truth,
        "(b_cost * cost_{0} + b_time * time_{0}) / (1 + s * (age > 50))",
        "(b_distance * distance ** 2 + b_income * income) / (1 + s * (age > 50))",
    )
    task, diaries = FitTask(case.format_model()), case.generate_diaries(20_000, 3, 0)
    assert all(run_job(task, diaries, 1.0, seed).estimate.converged for seed in range(4))


def test_scale_that_selects_its_group_by_comparisons_converges():
    truth = {"b_cost": -0.15, "b_time": -0.03, "s": 5.0}
    factor = "* ((age <= 40) + s * (age > 40))"
    case = ScaledCase(truth, "b_cost * cost_{0} + b_time * time_{0}", factor)
    result = run_job(FitTask(case.format_model()), case.generate_diaries(10_000, 4, 0), 2.0, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert abs(result.parameters[-1] - 5) < 3 * result.standard_errors[-1] < 3


class SurveyCase(NonlinearCase):
    """Thirteen parameters, some of them with heavy tails, and a scale for one group."""

    @property
    def utilities(self):
        texts = [
            f"b_cost * cost_{x} + b_{x} * time_{x}" + f" + asc_{x}" * (x != "car") for x in MODES
        ]
        texts[0] += " + b_income * income + b_far * (distance > 10)"
        texts[1] += " + b_age * age"
        return [f"({text}) * (1 - (age > 50) + (age > 50) * exp(s))" for text in texts]


@pytest.mark.parametrize("seed", range(1, 4))
def test_group_scale_converges_with_many_coefficients_and_repeated_trips(seed):
    truth = {"b_cost": -0.2, "b_car": -0.1, "b_bus": -0.05, "b_rail": -0.06, "b_bike": -0.3}
    truth |= {"asc_bike": 3.0, "b_income": 2e-5, "b_far": -2.0, "b_age": -0.02, "s": 0.2}
    case = SurveyCase(truth, "")
    diaries = case.generate_diaries(3000, 3, 0)
    columns = {name: np.repeat(item, 3) for name, item in diaries.columns.items()}
    task, rows = FitTask(case.format_model()), np.tile(np.arange(3000), 10)
    nodes = ResampledNodes(task, Diaries(3 * diaries.offsets, columns), rows, seed)
    result = run_job(task, nodes, 2.0, seed)
    assert result.estimate.converged, result.estimate.warnings
    errors = np.abs(result.parameters - case.maximize_likelihood(diaries)[0])
    assert (errors < 3 * result.standard_errors).all()

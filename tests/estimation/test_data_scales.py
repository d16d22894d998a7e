"""Default starts and units follow from the diaries, whatever the columns' units."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals
from benchmarks.cases.families import FAMILIES
from benchmarks.cases.nonlinear_models import FORMS, NonlinearCase, Units, create_case
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

LARGE_UNITS = Units(minute=60, dollar=4000)
COST_TERM = "b_cost * cost_{0}"
CASES = {form: create_case([form], LARGE_UNITS, 0) for form in FORMS if form != "nest"} | {
    "negative_power": NonlinearCase(
        {"b_cost": -0.4, "b_time": 9.0, "power": -0.5}, COST_TERM + " + b_time * time_{0} ** power"
    ),
    "negative_offset": NonlinearCase(
        {"b_cost": -0.4, "b_time": -1.2, "offset": -1.5},
        COST_TERM + " + b_time * log(time_{0} + offset)",
    ),
    "decay_time": NonlinearCase(
        {"b_cost": -0.4, "b_time": 4.0, "tau": 1200.0},
        COST_TERM + " + b_time * exp(-time_{0} / tau)",
        units=Units(minute=60),
    ),
    "cost_divisor": NonlinearCase(
        {"b_time": -0.08, "value_of_time": 800.0},
        "b_time * (time_{0} + cost_{0} / value_of_time)",
        units=Units(dollar=4000),
    ),
    "two_elasticities": NonlinearCase(
        {"b_cost": -150.0, "b_time": -0.08, "income_power": -0.5, "distance_power": -0.4},
        "b_time * time_{0} + "
        + COST_TERM
        + " * income ** income_power * distance ** distance_power",
    ),
    "logarithm_of_a_sum": NonlinearCase(
        {"b_time": -2.0, "k": 0.002},
        "b_time * log(time_{0} + k * cost_{0})",
        units=Units(dollar=4000),
    ),
    "shared_multiplier": NonlinearCase(
        {"b": -0.4, "power": 0.6, "w": 0.5}, "b * (time_{0} ** power + w * cost_{0})"
    ),
    "power_in_divisor": NonlinearCase(
        {"b_cost": -25.0, "b_time": -0.08, "power": 0.4},
        "b_time * time_{0} + " + COST_TERM + " / income ** power",
    ),
    "scale_by_age": NonlinearCase(
        {"b_cost": -0.3, "b_time": -0.06, "k": 0.01},
        "(1 + k * age) * (b_time * time_{0} + " + COST_TERM + ")",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_nonlinear_fit_finds_the_independent_maximum_from_default_starts(name):
    case = CASES[name]
    diaries = case.generate_diaries(8000, 5, 0)
    expected, expected_errors = case.maximize_likelihood(diaries)
    result = run_job(FitTask(case.format_model()), diaries, 4.0, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert np.abs((result.parameters - expected) / result.standard_errors).max() < 3
    [widths] = np.diff(compute_intervals(result), axis=0)
    assert (widths < 3 * 2 * 1.96 * expected_errors).all()


@pytest.mark.parametrize("cost", ["cost - discount", "-discount + cost + toll"])
def test_subtracted_discount_does_not_reverse_the_default_sign_of_cost(cost):
    model = parse_model(
        'choice = "choice"\nparameters = { b = {}, w = {} }\n'
        f'alternatives = {{ 0.utility = "b * ({cost} + w * time)", 1.utility = "b * (0 * w)" }}'
    )
    assert model.start_values[0] < 0


@pytest.mark.parametrize("sigma", ["{ fixed = 0.6 }", "{ lower = 0.3 }"])
def test_nonzero_sigma_does_not_misplace_the_start_of_mu(sigma):
    table = f'{{ distribution = "negative_lognormal", sigma = {sigma} }}'
    values = {"b_cost.mu": -1.0, "b_cost.sigma": 0.6, "b_time": -0.05}
    family = replace(
        FAMILIES["nested"],
        generating_values=values,
        tables={"b_cost": '{ distribution = "negative_lognormal" }'},
        nests="",
    )
    task = FitTask(replace(family, tables={"b_cost": table}).model_text)
    result = run_job(task, family.generate_diaries([10] * 4000), 4.0, 0)
    start = next(step.plan.get_candidates()[1] for step in result.steps if step.plan.moves)
    index = result.parameter_names.index("b_cost.mu")
    assert abs(start[index] - values["b_cost.mu"]) < 1.5
    assert result.estimate.converged
    assert abs(result.parameters[index] - values["b_cost.mu"]) < 4 * result.standard_errors[index]


@pytest.mark.parametrize("max_weight", [100, 1e7, 1e9, 1e14])
def test_generous_max_weight_changes_neither_the_log_likelihood_nor_the_errors(max_weight):
    case = create_case([], Units(), 0)
    diaries = case.generate_diaries(8000, 4, 0)
    weights = np.repeat(np.random.default_rng(0).uniform(20, 80, 8000), 4)
    task = FitTask(f'weight = "expansion"\nmax_weight = {max_weight}\n{case.format_model()}')
    result = run_job(
        task, Diaries(diaries.offsets, {**diaries.columns, "expansion": weights}), 4, 0
    )
    values = dict(zip(result.parameter_names, result.parameters, strict=True))
    log_probabilities = case.compute_log_probabilities(values, dict(diaries.columns))
    chosen = np.choose(diaries.columns["choice"].astype(int), log_probabilities)
    value, noise = result.estimate.statistics["log_likelihood"]
    expected = result.steps[-1].cohort_size / 8000 * (chosen @ weights) / weights.mean()
    assert result.estimate.converged
    assert abs(value - expected) < 3 * noise < abs(expected) / 4
    assert (result.standard_errors < 1.6 * case.maximize_likelihood(diaries)[1]).all()

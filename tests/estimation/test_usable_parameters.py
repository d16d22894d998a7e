"""A parameter with a standard error is near the maximum, wherever the search has ended."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals
from benchmarks.cases.families import FAMILIES
from benchmarks.cases.nonlinear_models import NonlinearCase, Units, create_case
from choiceledger.estimation.inference.nonlinearity import widen_covariance
from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.resident_statistics import ResidentStatistics
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.search.newton import solve_newton_step
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from tests.estimation.binary_logits import create_logit_text, generate_binary_diaries
from tests.estimation.nonlinear_fits import assert_no_wrong_parameter, assert_within_standard_errors

COST_TERM = "b_cost * cost_{0} + "
DIVISOR = NonlinearCase(
    {"b_time": -0.08, "b_cost": -0.7, "k": 0.75},
    "b_time * time_{0} + b_cost * cost_{0} / (1 + k * income / 45000)",
)
RIDGES = {
    "varying_exponent": (
        NonlinearCase(
            {"b_cost": -0.4, "b": -0.4, "p": 0.4, "q": 0.004},
            COST_TERM + "b * time_{0} ** (p + q * age)",
        ),
        {},
    ),
    "product_in_exponent": (
        NonlinearCase({"b_cost": -0.4, "b": -0.4, "p": 0.8}, COST_TERM + "b * time_{0} ** (p**3)"),
        {"p": "{ start = -0.5 }"},
    ),
    "start_beyond_poles": (DIVISOR, {"k": "{ start = -20 }"}),
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", RIDGES)
def test_fit_follows_a_curved_ridge_to_the_maximum(name, seed):
    case, tables = RIDGES[name]
    diaries = case.generate_diaries(10_000, 4, seed)
    result = run_job(FitTask(case.format_model(**tables)), diaries, 3.0, seed)
    assert_no_wrong_parameter(result, case.maximize_likelihood(diaries)[0])
    assert result.estimate.converged, result.estimate.warnings


@pytest.mark.parametrize("factor", [1, 3])
def test_mixed_logit_is_usable_only_if_its_likelihood_falls_as_the_hessian_claims(
    factor, monkeypatch
):
    """Beside a curved ridge, the second differences exceed the curvature along it."""
    compute = ResidentStatistics._compute_second_differences
    monkeypatch.setattr(
        ResidentStatistics, "_compute_second_differences", lambda self: factor * compute(self)
    )
    task = FitTask(create_logit_text().replace("asc = {}", 'asc.distribution = "normal"'))
    estimate = run_job(task, generate_binary_diaries(taste_deviation=1.5), 1000.0, 0).estimate
    assert estimate.converged == (factor == 1)
    assert any("curved ridge" in item for item in estimate.warnings) == (factor > 1)


@pytest.mark.parametrize("seed", range(2))
def test_coefficient_of_a_nearly_logarithmic_power_has_a_skewed_interval(seed):
    case = NonlinearCase({"b_cost": -0.4, "b": -60.0, "p": 0.02}, COST_TERM + "b * time_{0} ** p")
    diaries = case.generate_diaries(10_000, 4, seed)
    result = run_job(FitTask(case.format_model()), diaries, 3.0, seed)
    assert result.estimate.converged
    # b is infinite at p = 0, and has the other sign beyond.
    (b_lower, p_lower), (b_upper, p_upper) = compute_intervals(result)[:, -2:]
    assert (p_lower < 0 < p_upper) == (b_lower == -b_upper == -np.inf)
    assert result.estimate.warnings[0].startswith(
        ("skewed interval: b (", "unbounded interval: b (")
    )
    # b is proportional to 1 / p, so its z-score is overstated beyond the end of its interval.
    # At seed 1, the non-private maximum itself is 6 of its standard errors from the true b.
    maximum, _ = case.maximize_likelihood(diaries)
    assert_within_standard_errors(result, maximum)
    assert_no_wrong_parameter(result, maximum)
    assert abs(result.parameters[-1] - case.values["p"]) < 4 * result.standard_errors[-1]
    assert result.standard_errors[-1] < 0.1


@pytest.mark.parametrize("iteration_count", [12, 40, 90])
def test_information_test_fits_into_a_requested_iteration_count(iteration_count):
    case = create_case(["power"], Units(), 0)
    task = FitTask(case.format_model(), iteration_count)
    result = run_job(task, case.generate_diaries(6000, 4, 0), 4.0, 0)
    assert len(result.steps) == iteration_count
    assert result.estimate.converged or iteration_count < 40


def test_matrices_that_rounding_has_left_singular_raise_no_error():
    basis, limits = WhiteningBasis(np.eye(2), np.ones(2), 2.0), np.ones(2)
    step = solve_newton_step(basis, 1e18 + np.eye(2), np.array([3e18, 3e18]), -limits, limits)
    assert step == pytest.approx(limits)


def test_widening_keeps_the_precision_across_a_ridge():
    covariance, across = np.array([[1, 0.999], [0.999, 1]]), np.array([1, -1])
    widened = widen_covariance(covariance, np.array([2, 1.5]))
    assert np.diag(widened) == pytest.approx([4, 4], rel=0.01)
    assert across @ widened @ across == pytest.approx(across @ covariance @ across, rel=0.01)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("table", ["{ upper = 1.6 }", "{ lower = 1.4 }"])
def test_bound_near_a_willingness_to_pay_costs_neither_convergence_nor_coverage(table, seed):
    case = NonlinearCase({"b_cost": -0.04, "w": 1.5}, "b_cost * (cost_{0} + w * time_{0})")
    task = FitTask(case.format_model(w=table))
    result = run_job(task, case.generate_diaries(10_000, 4, seed), 3.0, seed)
    model = parse_model(task.model_text)
    assert result.estimate.converged
    assert (np.abs(result.parameters - [*case.values.values()]) < 3 * result.standard_errors).all()
    assert model.lower_bounds[-1] <= result.parameters[-1] <= model.upper_bounds[-1]
    is_at_bound = min(abs(result.parameters[-1] - bound) for bound in (1.4, 1.6)) < 1e-6
    assert is_at_bound == any(item.startswith("at a bound: w") for item in result.estimate.warnings)


@pytest.mark.parametrize("seed", range(10))
def test_dummy_with_130_choosers_is_covered_or_withheld(seed):
    generator, trip_count = np.random.default_rng(seed), 160_000
    distances = generator.lognormal(1, 0.7, trip_count).clip(0.3, 25)
    times = np.outer(distances, [2, 3, 12]) * generator.uniform(0.7, 1.3, (trip_count, 3))
    times += [4, 8, 0]
    choices = ([0, -0.3, 0.3] - 0.05 * times + generator.gumbel(size=times.shape)).argmax(axis=1)
    columns = {f"time{index}": item for index, item in enumerate(times.T)}
    task = FitTask("""
        choice = "choice"
        parameters = { asc_transit = {}, asc_walk = {}, b_time = {}, b_far = {} }
        [alternatives]
        0.utility = "b_time * time0"
        1.utility = "asc_transit + b_time * time1"
        2.utility = "asc_walk + b_time * time2 + b_far * (time2 > 90)"
    """)
    diaries = Diaries(np.arange(0, trip_count + 1, 8), columns | {"choice": 1.0 * choices})
    result = run_job(task, diaries, 0.7, seed)
    assert not abs(result.parameters[-1]) > 2.5 * result.standard_errors[-1]


def test_bound_where_the_likelihood_is_convex_is_not_taken_for_a_lack_of_identification():
    values = {"b_cost": -0.4, "b_time": -0.05, "theta": 0.15}
    family = replace(
        FAMILIES["nested"], generating_values=values, tables={"theta": "{ lower = 0.9 }"}
    )
    diaries = family.generate_diaries([5] * 8000)
    result = run_job(FitTask(family.model_text), diaries, 2.0, 0)
    expected = fit_pooled(replace(family, tables={"theta": "{ fixed = 0.9 }"}).model, diaries)
    assert result.estimate.converged
    assert result.estimate.warnings == (
        "at a bound: theta (read its interval only up to the bound)",
    )
    errors = result.standard_errors[:-1]
    assert (np.abs(result.parameters[:-1] - expected.estimates) < 2 * errors).all()
    assert (errors > 0.9 * expected.standard_errors).all()

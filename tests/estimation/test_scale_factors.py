"""A model in willingness-to-pay space converges however its scale is written."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals
from benchmarks.cases.nonlinear_models import NonlinearCase, Units
from choiceledger.estimation.task import FitTask
from tests.estimation.nonlinear_fits import assert_no_wrong_parameter

UTILITY = "(w * time_{0} - cost_{0} + a * (age > 50) * time_{0})"
TERMS = {"exp": (f"exp(s) * {UTILITY}", np.log), "divide": (f"{UTILITY} / s", np.reciprocal)}


@pytest.mark.parametrize(
    ("name", "dollar", "table"),
    [
        ("exp", 1, "{}"),
        ("exp", 4000, "{}"),
        ("exp", 1, "{ start = -1, lower = -5, upper = 2 }"),
        ("divide", 1, "{}"),
        ("divide", 4000, "{ lower = 0 }"),
        ("divide", 1, "{ start = 2, lower = 0.1, upper = 50 }"),
    ],
)
def test_fit_finds_the_independent_maximum(name, dollar, table):
    term, convert = TERMS[name]
    truth = {"w": -0.2 * dollar, "a": 0.05 * dollar, "s": convert(0.4 / dollar)}
    case = NonlinearCase(truth, term, units=Units(dollar=dollar))
    diaries = case.generate_diaries(8000, 5, 0)
    expected, expected_errors = case.maximize_likelihood(diaries)
    result = run_job(FitTask(case.format_model(s=table)), diaries, 4.0, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert np.abs((result.parameters - expected) / result.standard_errors).max() < 3
    assert result.standard_errors == pytest.approx(1.2 * expected_errors, rel=0.3)


@pytest.mark.parametrize("seed", range(3))
def test_exponential_scale_of_the_wrong_sign_is_not_usable(seed):
    truth = {"b": 0.2, "w": -0.3}
    diaries = NonlinearCase(truth, "b * (w * time_{0} + cost_{0})").generate_diaries(8000, 5, 0)
    model_text = NonlinearCase(truth, "exp(b) * (w * time_{0} - cost_{0})").format_model()
    result = run_job(FitTask(model_text), diaries, 2.0, seed)
    assert not result.estimate.converged
    assert np.isnan(result.standard_errors[-2:]).all()


def test_small_exponential_scale_is_usable_only_if_its_interval_excludes_zero():
    """The scale is about two standard errors from zero. Its drift alone is no wrong sign."""
    case = NonlinearCase({"w": -2.0, "s": np.log(0.035)}, "exp(s) * (w * time_{0} - cost_{0})")
    diaries = case.generate_diaries(8000, 5, 0)
    expected = case.maximize_likelihood(diaries)[0]
    results = [run_job(FitTask(case.format_model()), diaries, 2.0, seed) for seed in range(6)]
    assert any(result.estimate.converged for result in results)
    for result in results:
        assert result.estimate.converged or "not identified" in " ".join(result.estimate.warnings)
        assert not (np.abs(result.parameters - expected) > 3 * result.standard_errors).any()


def test_exponent_of_a_factor_within_noise_of_zero_has_no_lower_limit():
    truth = {"b_cost": -0.4, "b_time": -0.08, "s": np.log(0.2)}
    case = NonlinearCase(
        truth, "b_cost * cost_{0} + b_time * time_{0}", "b_cost * exp(s) * (age > 50)"
    )
    lower_limits = []
    for seed in range(6):
        diaries = case.generate_diaries(6000, 4, seed)
        result = run_job(FitTask(case.format_model()), diaries, 2.0, seed)
        assert_no_wrong_parameter(result, [*case.values.values()])
        lower_limits.append(compute_intervals(result)[0, -1])
    assert -np.inf in lower_limits

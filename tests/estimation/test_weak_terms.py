"""Nonlinear terms that are small beside the search's tolerance, or have no finite maximum."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals
from benchmarks.accuracy.weak_terms import run_trial
from benchmarks.cases.nonlinear_models import NonlinearCase
from choiceledger.estimation.nonlinear import weak_terms
from choiceledger.estimation.task import FitTask


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("name", ["bell_curve_0", "bell_curve_0.3", "power_0", "power_0.15"])
def test_weak_term_leaves_the_other_coefficients_narrow_intervals(name, seed):
    result, z_scores = run_trial(name, 12_000, 1.5, seed)
    assert (result.standard_errors[3:5] < [0.03, 0.006]).all(), result.estimate.warnings
    assert (z_scores < 3.5).all(), z_scores


def test_negative_power_of_a_widely_spread_column_converges():
    trials = [run_trial("negative_power_1", 20_000, 3.0, seed) for seed in range(4)]
    assert sum(result.estimate.converged for result, _ in trials) >= 3
    assert all((z_scores < 3.5).all() for _, z_scores in trials)


@pytest.mark.parametrize("seed", range(3))
def test_curve_whose_maximum_is_at_infinity_leaves_no_parameter_wrong(seed):
    result, z_scores = run_trial("infinite_maximum", 12_000, 1.5, seed)
    assert np.isfinite(compute_intervals(result)[:, 3:5]).all(), result.estimate.warnings
    assert (z_scores < 3.5).all(), z_scores


def test_typical_value_near_the_maximum_of_a_column_leaves_a_usable_start():
    result, z_scores = run_trial("bell_curve_1", 12_000, 1.5, 810_020)
    assert np.isfinite(compute_intervals(result)[:, 3:5]).all(), result.estimate.warnings
    assert (z_scores < 3.5).all(), z_scores


@pytest.mark.parametrize(
    ("name", "seed"),
    [("bell_curve_0.6", 810_008), ("bell_curve_0.6", 810_012), ("bell_curve_1", 810_024)],
)
def test_weak_peak_is_not_reported_as_a_trough_elsewhere(name, seed):
    _, z_scores = run_trial(name, 12_000, 1.5, seed)
    assert (z_scores < 3.5).all(), z_scores


def test_null_term_that_passes_its_first_test_is_held_after_its_search(monkeypatch):
    def measure_false_gradient(*arguments):
        yield from measure_gradient(*arguments)
        return 0.08

    measure_gradient = weak_terms._measure_significant_gradient
    monkeypatch.setattr(weak_terms, "_measure_significant_gradient", measure_false_gradient)
    truth = {"b_cost": -0.4, "b_time": -0.08, "b": 0.0, "m": 4.0, "k": 2.0}
    case = NonlinearCase(truth, "b_cost * cost_{0} + b_time * time_{0}", "b * (age + m) ** k")
    task = FitTask(case.format_model())
    results = [run_job(task, case.generate_diaries(8000, 4, x), 2.0, x) for x in range(4)]
    errors = np.array([result.standard_errors[[0, 1, 3, 4]] for result in results])
    assert (errors < [0.1, 0.1, 0.03, 0.007]).all(axis=1).sum() >= 3, errors

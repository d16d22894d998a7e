"""Nonlinear terms that are small beside the search's tolerance, or have no finite maximum."""

import numpy as np
import pytest

from benchmarks.accuracy.nonlinear_models import compute_intervals
from benchmarks.accuracy.weak_terms import run_trial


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

"""The timing benchmark's statistics, on simulated durations."""

import numpy as np
import pandas as pd
import pytest
from scipy import stats

from benchmarks.timing.advantage import compare_diaries
from benchmarks.timing.cases import BASELINE


def simulate_steps(seed, shift_ms=0.0, scale=1.0, block_deviation_ms=0.0):
    """Return 200 rounds of 2 diaries and 20 jobs, with a drift far above their noise of 1 ms."""
    generator = np.random.default_rng(seed)
    durations = generator.normal([[0], [shift_ms]], [[1], [scale]], (200, 2, 20))
    durations += generator.normal(0, block_deviation_ms, (200, 2, 1))
    durations += np.linspace(100, 300, 200)[:, None, None]
    index = pd.MultiIndex.from_product(
        [range(200), [BASELINE, "values"], range(20)], names=["round", "diary", "job"]
    )
    return pd.DataFrame({"duration_ms": durations.ravel(), "step": 1}, index).reset_index()


@pytest.mark.parametrize("shift_ms", [-0.5, 0.5])
def test_shift_gives_the_advantage_of_the_optimal_classifier(shift_ms):
    result = compare_diaries(simulate_steps(0, shift_ms))
    assert result["advantage"] == pytest.approx(100 * stats.norm.cdf(0.25) - 50, abs=2)
    assert result["shift_ms"] == pytest.approx(shift_ms, abs=0.07)


def test_different_variances_are_detected():
    assert compare_diaries(simulate_steps(0, scale=2))["advantage"] > 10


def test_bound_covers_zero_when_a_diary_has_correlated_steps():
    results = [compare_diaries(simulate_steps(seed, block_deviation_ms=2)) for seed in range(40)]
    assert sum(result["upper_95"] < 0 for result in results) <= stats.binom.ppf(0.99, 40, 0.05)

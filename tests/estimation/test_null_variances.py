"""A mixed logit in a small cohort, one of whose two standard deviations is truly 0."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries

RESIDENT_COUNT, CONSTANT_STDDEV = 8000, 1.2
MODEL_TEXT = """
choice = "choice"
[parameters]
asc_bus = {}
asc_rail = { distribution = "normal" }
b_time = { distribution = "negative_lognormal" }
b_cost = {}
[alternatives]
0.utility = "b_time * time0 + b_cost * cost0"
1.utility = "b_time * time1 + b_cost * cost1 + asc_bus"
2.utility = "b_time * time2 + b_cost * cost2 + asc_rail"
"""


def generate_diaries(seed):
    """Diaries differ in length, and times have the long tail of distances."""
    generator = np.random.default_rng([seed, 4])
    lengths = np.ceil(generator.lognormal(1.4, 0.8, RESIDENT_COUNT)).astype(int)
    shape = 3, lengths.sum()
    distances = generator.lognormal(1.2, 1.1, shape[1])
    times = np.array([[4], [10], [14]]) + np.outer([1.5, 2.5, 1.5], distances)
    times, costs = times * generator.lognormal(0, 0.3, shape), generator.uniform(0.5, 5, shape)
    utilities = [[0], [-0.3], [0.1]] - 0.06 * times - 0.3 * costs + generator.gumbel(size=shape)
    utilities[2] += np.repeat(generator.normal(0, CONSTANT_STDDEV, RESIDENT_COUNT), lengths)
    columns = {"choice": 1.0 * utilities.argmax(axis=0)}
    for index in range(3):
        columns |= {f"time{index}": times[index], f"cost{index}": costs[index]}
    return Diaries(np.r_[0, np.cumsum(lengths)], columns)


def assert_intervals_cover(epsilon, seed_count):
    task, truth = FitTask(MODEL_TEXT), [-0.3, 0.1, CONSTANT_STDDEV, np.log(0.06), 0, -0.3]
    results = [run_job(task, generate_diaries(seed), epsilon, seed) for seed in range(seed_count)]
    z_scores = np.array([(x.parameters - truth) / x.standard_errors for x in results])
    assert np.isfinite(z_scores).all(axis=1).sum() >= seed_count - 1
    assert np.mean(np.abs(z_scores) > 1.96) < 0.12


def test_null_standard_deviation_leaves_every_parameter_an_interval():
    """With a whitened axis for the variance, 3 of these fits lost most of their intervals."""
    assert_intervals_cover(1.0, 16)


@pytest.mark.xfail(reason="the search ends before the variance is small")
def test_null_standard_deviation_leaves_the_intervals_at_a_smaller_budget():
    assert_intervals_cover(0.8, 8)

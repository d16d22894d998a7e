"""The log-likelihood and rho-squared of a fit in which a few residents have large weights."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.model.diaries import Diaries
from choiceledger.model.pooled import fit_pooled
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import FitTask
from tests.fit.test_population_changes import MODEL_TEXT


@pytest.mark.parametrize("epsilon", [4.0, 1.0])
def test_weighted_log_likelihood_is_within_its_noise(epsilon):
    assert_statistics_within_noise(epsilon, group_period=50, weight=20)


@pytest.mark.xfail(raises=AssertionError, reason="the noise allows for 16 times the mean weight")
def test_log_likelihood_allows_for_a_hidden_group_with_huge_weights():
    assert_statistics_within_noise(1.0, group_period=200, weight=300)


def assert_statistics_within_noise(epsilon, group_period, weight):
    """One resident in group_period has that weight, and the others have 1."""
    generator = np.random.default_rng(3)
    lengths = generator.integers(2, 12, 20_000)
    is_rural = np.repeat(np.arange(len(lengths)), lengths) % group_period == 0
    times = generator.normal(size=len(is_rural))
    has_transit = 1.0 - is_rural * (generator.random(len(times)) < 0.7)
    choices = has_transit * (generator.logistic(size=len(times)) > times)
    weights = np.where(is_rural, weight, 1.0)
    columns = {"choice": choices, "time": times, "weight": weights, "can": has_transit}
    diaries = Diaries(np.r_[0, lengths.cumsum()], columns, {"choice": ("drive", "transit")})
    task = FitTask(f'weight = "weight"\nmax_weight = {weight}\n{MODEL_TEXT}available = "can"')
    pooled = fit_pooled(parse_model(task.model_text), diaries, thread_count=1)
    nodes = InProcessNodes(task, [diaries], 0)
    results = [run_job(task, nodes, epsilon, seed, offline_fraction=0) for seed in range(12)]
    rho_squared = 1 - pooled.log_likelihood / pooled.null_log_likelihood
    for name, expected in ("log_likelihood", pooled.log_likelihood), ("rho_squared", rho_squared):
        values, noises = np.transpose([item.estimate.statistics[name] for item in results])
        assert np.sqrt(np.mean(np.square((values - expected) / noises))) < 2

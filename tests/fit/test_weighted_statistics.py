"""The log-likelihood and rho-squared of a fit in which 2% of the residents have large weights."""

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
    generator = np.random.default_rng(3)
    lengths = generator.integers(2, 12, 20_000)
    is_rural = np.repeat(np.arange(len(lengths)), lengths) % 50 == 0
    times = generator.normal(size=len(is_rural))
    has_transit = 1.0 - is_rural * (generator.random(len(times)) < 0.7)
    choices = has_transit * (generator.logistic(size=len(times)) > times)
    columns = {"choice": choices, "time": times, "weight": 1.0 + 19 * is_rural, "can": has_transit}
    diaries = Diaries(np.r_[0, lengths.cumsum()], columns, {"choice": ("drive", "transit")})
    task = FitTask(f'weight = "weight"\nmax_weight = 20\n{MODEL_TEXT}available = "can"')
    pooled = fit_pooled(parse_model(task.model_text), diaries, thread_count=1)
    nodes = InProcessNodes(task, [diaries], 0)
    results = [run_job(task, nodes, epsilon, seed, offline_fraction=0) for seed in range(12)]
    rho_squared = 1 - pooled.log_likelihood / pooled.null_log_likelihood
    for name, expected in ("log_likelihood", pooled.log_likelihood), ("rho_squared", rho_squared):
        values, noises = np.transpose([item.estimate.statistics[name] for item in results])
        assert np.sqrt(np.mean(np.square((values - expected) / noises))) < 2

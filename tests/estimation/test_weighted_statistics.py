"""The log-likelihood and rho-squared of a fit in which a few residents have large weights."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from tests.estimation.departures import MODEL_TEXT
from tests.estimation.support import sum_capped_rows


@pytest.mark.parametrize(
    ("epsilon", "group_period", "weight"), [(4.0, 50, 20), (1.0, 50, 20), (1.0, 200, 300)]
)
def test_weighted_statistics_are_within_their_noise_of_the_capped_totals(
    epsilon, group_period, weight
):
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
    nodes, scores = InProcessNodes(task, [diaries], 0), []
    for seed in range(10):
        result = run_job(task, nodes, epsilon, seed, offline_fraction=0)
        statistics, (constant, slope) = result.estimate.statistics, result.parameters
        utilities = constant + slope * times
        fitted = has_transit * (choices * utilities - np.logaddexp(0, utilities))
        trips = np.column_stack([fitted, -np.log(2) * has_transit, np.ones(len(times))])
        rows = np.add.reduceat(weights[:, None] * trips, diaries.offsets[:-1])
        total, null_total, weighted_count = sum_capped_rows(
            rows, statistics["log_likelihood_cap"][0]
        )
        factor = lengths.clip(max=statistics["trip_count_cap"][0]).sum() / weighted_count
        expected = {"log_likelihood": factor * total, "rho_squared": 1 - total / null_total}
        scores.append(
            [(statistics[key][0] - x) / statistics[key][1] for key, x in expected.items()]
        )
    assert np.sqrt(np.mean(np.square(scores), axis=0)).max() < 1.6

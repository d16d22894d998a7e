"""A fit's log-likelihood is a total with a stated cap, however long a few diaries are."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.model.data.diaries import Diaries
from tests.estimation.binary_logits import LOGIT_TASK
from tests.estimation.support import sum_capped_rows


def run_fits(lengths, seeds):
    """Return the converged fits at epsilon 1, and their diaries."""
    generator = np.random.default_rng(0)
    times, costs = generator.normal(size=(2, lengths.sum()))
    choices = 1.0 * (0.3 - times - 0.5 * costs + generator.logistic(size=len(times)) > 0)
    columns = {"choice": choices, "time": times, "cost": costs}
    diaries = Diaries(np.r_[0, lengths.cumsum()], columns)
    nodes = InProcessNodes(LOGIT_TASK, [diaries], 0)
    results = [run_job(LOGIT_TASK, nodes, 1.0, seed, offline_fraction=0) for seed in seeds]
    return [result for result in results if result.estimate.converged], diaries


def compute_capped_total(diaries, parameters, cap):
    columns, lengths = diaries.columns, np.diff(diaries.offsets)
    utilities = parameters[0] + parameters[1] * columns["time"] + parameters[2] * columns["cost"]
    values = columns["choice"] * utilities - np.logaddexp(0, utilities)
    owners = np.repeat(np.arange(len(lengths)), lengths)
    rows = np.column_stack([np.bincount(owners, values, len(lengths)), -np.log(2) * lengths])
    return sum_capped_rows(rows, cap)[0]


def test_log_likelihood_is_the_capped_total_with_a_few_very_long_diaries():
    results, diaries = run_fits(np.where(np.arange(30_000) < 150, 400, 4), range(4))
    assert len(results) >= 3
    for result in results:
        statistics = result.estimate.statistics
        value, noise = statistics["log_likelihood"]
        cap, _ = statistics["log_likelihood_cap"]
        expected = compute_capped_total(diaries, result.parameters, cap)
        assert value == pytest.approx(expected, abs=3.5 * noise)
        assert statistics["aic"] == pytest.approx((6 - 2 * value, 2 * noise))


def test_log_likelihood_includes_the_minority_who_have_trips():
    results, diaries = run_fits(30 * (np.arange(6000) < 1100), range(12))
    totals = [item.estimate.statistics["log_likelihood"] for item in results]
    caps = np.array([item.estimate.statistics["log_likelihood_cap"][0] for item in results])
    for result, (value, noise), cap in zip(results, totals, caps, strict=True):
        expected = compute_capped_total(diaries, result.parameters, cap)
        assert value == pytest.approx(expected, abs=3.5 * noise)
    # The norm of a diary's two log-likelihoods is about 27.
    assert np.median(caps) > 27

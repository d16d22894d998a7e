"""The log-likelihood of a fit in which a minority of the residents has much of the trips."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.model.diaries import Diaries
from tests.fit.binary_logits import LOGIT_TASK, fit_pooled_logit


def compute_errors(lengths, epsilon, seeds):
    """Return the errors of the converged fits' log-likelihoods over their noise."""
    generator = np.random.default_rng(0)
    times, costs = generator.normal(size=(2, lengths.sum()))
    choices = 1.0 * (0.3 - times - 0.5 * costs + generator.logistic(size=len(times)) > 0)
    columns = {"choice": choices, "time": times, "cost": costs}
    diaries = Diaries(np.r_[0, lengths.cumsum()], columns)
    nodes = InProcessNodes(LOGIT_TASK, [diaries], 0)
    estimates = [run_job(LOGIT_TASK, nodes, epsilon, x, offline_fraction=0).estimate for x in seeds]
    values, noises = np.transpose(
        [x.statistics["log_likelihood"] for x in estimates if x.converged]
    )
    return (values - fit_pooled_logit(diaries).log_likelihood) / noises


@pytest.mark.xfail(raises=AssertionError, reason="noise hides 150 diaries from that query")
def test_log_likelihood_allows_for_a_few_very_long_diaries():
    lengths = np.where(np.arange(30_000) < 150, 400, 4)
    assert np.abs(compute_errors(lengths, 1.0, range(3))).max() < 3.5


def test_log_likelihood_includes_the_minority_who_have_trips():
    lengths = 30 * (np.arange(6000) < 1100)
    assert np.abs(compute_errors(lengths, 1.0, range(12))).max() < 3.5

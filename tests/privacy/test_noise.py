"""The sampler cannot be seeded, so each statistical bound fails with probability below 1e-8."""

import math
import multiprocessing

import numpy as np
import pytest
from scipy import stats

from choiceledger.privacy import discrete_gaussian
from choiceledger.privacy.accounting import PrivacyParameterError
from choiceledger.privacy.discrete_gaussian import DiscreteGaussianSampler
from choiceledger.privacy.noise import L2_SENSITIVITY, compute_node_noise_scale, sample_noise
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS, RHO_UNIT


@pytest.mark.parametrize("rho_units", [1, 10**6, MAX_JOB_RHO_UNITS])
@pytest.mark.parametrize(
    ("minimum_node_count", "collusion_bound"), [(1, 0), (2, 8), (1800, 400), (2**21, 2**20)]
)
def test_honest_shares_cost_at_most_the_charge(rho_units, minimum_node_count, collusion_bound):
    scale = compute_node_noise_scale(rho_units, minimum_node_count, collusion_bound)
    share_count = max(1, minimum_node_count - collusion_bound)
    indices = np.arange(1, share_count)
    tau = 10 * np.exp(-2 * (math.pi * scale) ** 2 * indices / (indices + 1)).sum()
    rho = (L2_SENSITIVITY / (scale * math.sqrt(share_count)) + tau * math.sqrt(2**20)) ** 2 / 2
    assert 0.999 * rho_units * RHO_UNIT < rho < rho_units * RHO_UNIT


@pytest.mark.parametrize("scale", [1e3, 2.4e12])
def test_samples_are_gaussian_at_the_requested_scale(scale):
    noise = sample_noise(scale, 10_000)
    assert noise.dtype == np.int64
    assert noise.std() == pytest.approx(scale, rel=0.045)
    assert stats.kstest(noise / scale, "norm").pvalue > 1e-9


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_forked_children_draw_different_noise():
    sample_noise(1e12, 1)
    context = multiprocessing.get_context("fork")
    queue = context.SimpleQueue()
    children = [
        context.Process(target=lambda: queue.put(sample_noise(1e12, 8).tolist())) for _ in range(3)
    ]
    for child in children:
        child.start()
    values = [value for _ in children for value in queue.get()] + sample_noise(1e12, 8).tolist()
    for child in children:
        child.join()
    assert len(set(values)) == 32


@pytest.mark.parametrize("scale", [0.0, 3.9, math.nan, math.inf])
def test_invalid_scale_is_rejected(scale):
    with pytest.raises(PrivacyParameterError, match="scale="):
        sample_noise(scale, 1)


@pytest.mark.parametrize(
    "arguments", [(0, 5, 1), (MAX_JOB_RHO_UNITS + 1, 5, 1), (1, 0, 0), (1, 5, -1)]
)
def test_invalid_query_parameters_are_rejected(arguments):
    with pytest.raises(PrivacyParameterError):
        compute_node_noise_scale(*arguments)


def test_few_values_come_from_a_fresh_batch(monkeypatch):
    batch_sizes = []

    def draw_batch(_sampler, _scale, count):
        batch_sizes.append(count)
        return np.full(count, len(batch_sizes))

    monkeypatch.setattr(DiscreteGaussianSampler, "draw_values", draw_batch)
    assert [sample_noise(10, 1)[0] for _ in range(50)] == list(range(1, 51))
    assert min(batch_sizes) >= 128


def compute_exact_p_value(values, scale):
    """Return the chi-squared test of values against the probability mass function."""
    support, limit = np.arange(-40 * scale, 40 * scale + 1), int(scale * math.log(len(values)) / 3)
    masses = np.bincount(support.clip(-limit, limit) + limit, np.exp(-((support / scale) ** 2) / 2))
    counts = np.bincount(values.clip(-limit, limit) + limit, minlength=len(masses))
    return stats.chisquare(counts, len(values) * masses / masses.sum()).pvalue


@pytest.mark.parametrize("scale", [1, 4, 37])
def test_values_are_independent_and_have_the_exact_probabilities(scale):
    values = DiscreteGaussianSampler(np.random.default_rng(0).bytes).draw_values(scale, 400_000)
    assert compute_exact_p_value(values, scale) > 1e-3
    for series in (values, np.abs(values)):
        assert stats.pearsonr(series[1:], series[:-1]).pvalue > 1e-3


def test_a_batch_of_one_has_the_exact_probabilities():
    sampler = DiscreteGaussianSampler(np.random.default_rng(0).bytes)
    values = np.concatenate([sampler.draw_values(2, 1) for _ in range(2000)])
    assert compute_exact_p_value(values, 2) > 1e-3


@pytest.mark.parametrize("merged_count", [0, 2, 10])
def test_merged_terms_keep_the_exact_probability(merged_count, monkeypatch):
    monkeypatch.setattr(discrete_gaussian, "_MERGED_TERM_COUNT", merged_count)
    sampler = DiscreteGaussianSampler(np.random.default_rng(0).bytes)
    success_count = np.count_nonzero(sampler._draw_half_exponentials(10**6))
    assert stats.binomtest(success_count, 10**6, math.exp(-1 / 2)).pvalue > 1e-3


def test_fractional_scale_is_rounded_up():
    assert compute_exact_p_value(sample_noise(4.01, 50_000), 5) > 1e-9


def test_a_large_denominator_has_no_rounding_bias():
    sampler = DiscreteGaussianSampler(np.random.default_rng(0).bytes)
    outcomes = sampler._draw_bernoulli(2**61, 3 * 2**61, 100_000)
    assert outcomes.mean() == pytest.approx(1 / 3, abs=0.005)

"""Presence weights and replicates, from residents' values to a decoded release."""

import numpy as np
import pytest

from choiceledger.privacy.clipping import sum_clipped_vectors
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.absence import (
    REPLICATE_COUNT,
    NodeAbsence,
    Weighting,
    estimate_node_variances,
)
from choiceledger.queries.blocks import (
    Block,
    apply_weighting,
    decode_blocks,
    factorize_blocks,
    split_replicates,
)
from choiceledger.queries.records import NodeImbalance, StepResult

BLOCKS = (
    Block("score", 2, 2.0, 3.0, 4, is_weighted=True, replicate_share=0.1, replicate_knot=8.0),
    Block("count", 1, 1.0),
)


def encode_node(scores, weights, replicate_factors):
    vectors = factorize_blocks(BLOCKS, {"score": scores, "count": np.ones(len(scores))})
    return apply_weighting(vectors, Weighting(np.asarray(weights, float), replicate_factors))


def decode_nodes(nodes, offline_count=0, **scales):
    sums = sum(sum_clipped_vectors(vectors, 1.0) for vectors in nodes) / QUANTIZED_NORM
    cohort_size = sum(vectors.shape[0] for vectors in nodes)
    imbalance = NodeImbalance(**scales)
    result = StepResult(None, cohort_size, sums, 1e-4, 0, 0, offline_count, imbalance=imbalance)
    return decode_blocks(BLOCKS, result)


def test_weighted_mean_is_that_of_the_eligible_residents_and_counts_are_not_weighted():
    vectors = encode_node(np.array([[1.0, 0], [0, 2]]), [3, 1], np.zeros(REPLICATE_COUNT))
    releases = decode_nodes([vectors], offline_count=2)
    assert releases["score"].sum_layers()[0] == pytest.approx([3 / 4, 2 / 4], abs=1e-5)
    assert releases["count"].sum_layers()[0] == pytest.approx([1], abs=1e-5)
    assert not releases["score"].absence.compute_variances(np.ones(2)).any()


@pytest.mark.parametrize("factor", [0, 0.1, 1, 5])
def test_weights_and_replicates_stay_inside_the_blocks_part_of_the_clip_norm(factor):
    scores = np.array([[0, 0], [1, 1], [30, 0], [1e154, 0], [1e300, 1], [np.nan, 1]])
    words = np.asarray(encode_node(scores, [5] * 6, np.full(REPLICATE_COUNT, factor)))
    assert (np.square(words[:, :-1]).sum(axis=1) <= 3 / 4 + 1e-12).all()
    assert words[:, -1] == pytest.approx(1 / 2)


def test_replicates_have_the_variance_between_nodes():
    generator = np.random.default_rng(0)
    scores = generator.normal(size=(40, 50, 2)) + generator.normal(size=(40, 1, 1)) * [1, 0]
    variances = []
    for _ in range(40):
        signs = generator.choice([-1, 1], (40, REPLICATE_COUNT))
        nodes = list(map(encode_node, scores, np.ones((40, 50)), signs))
        replicates = decode_nodes(nodes, replicate_scale=40**-0.5)["score"].absence.replicates
        variances.append(np.square(replicates.layers[0]).mean(axis=0))
    expected = np.square(scores.mean(axis=1)).mean(axis=0)
    assert np.mean(variances, axis=0) == pytest.approx(expected, rel=0.2)


def draw_estimates(node_variance, noise_variance):
    """Return 2,000 estimates of node_variance, for a variance of 1 between residents."""
    deviation = np.sqrt(node_variance + noise_variance)
    replicates = np.random.default_rng(0).normal(0, deviation, (REPLICATE_COUNT, 2000))
    return estimate_node_variances(replicates, noise_variance, np.ones(2000))


def test_noise_alone_adds_little_variance_between_nodes():
    assert draw_estimates(0, 0.01).mean() < 0.2 * 0.01


@pytest.mark.parametrize("noise_variance", [1e-4, 0.2, 100])
def test_noise_does_not_hide_the_variance_between_nodes(noise_variance):
    assert 0.2 < np.median(draw_estimates(0.2, noise_variance)) < 0.4


def test_interval_covers_a_region_one_standard_deviation_away_without_replicates():
    absence, covariance = NodeAbsence(outage_share=0.07), np.array([[4.0, 1], [1, 1]])
    variances = absence.compute_variances(np.diag(covariance))
    assert (1.96 * np.sqrt(variances) > 0.07 * np.array([2, 1])).all()
    assert absence.compute_covariance(covariance, np.eye(2)) == pytest.approx(
        variances[1] * covariance
    )


@pytest.mark.parametrize("count", [1, 100])
def test_replicates_keep_their_cost_however_many_queries_share_a_block(count):
    first, later = split_replicates(BLOCKS[0], count)
    assert first.cost * first.replicate_share == pytest.approx(0.3)
    assert first.cost + (count - 1) * later.cost == pytest.approx(3)
    assert not later.replicate_share

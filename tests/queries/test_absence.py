"""Presence weights and replicates, from residents' values to a decoded release."""

import numpy as np
import pytest

from choiceledger.privacy.clipping import sum_clipped_vectors
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.absence import REPLICATE_COUNT, Weighting, estimate_absence_factors
from choiceledger.queries.blocks import (
    Block,
    apply_weighting,
    decode_blocks,
    factorize_blocks,
    split_replicates,
)
from choiceledger.queries.records import StepResult

BLOCKS = (
    Block("score", 2, 2.0, 3.0, 4, is_weighted=True, replicate_share=0.1, replicate_norm=8.0),
    Block("count", 1, 1.0),
)


def encode_node(scores, weights, replicate_factors):
    vectors = factorize_blocks(BLOCKS, {"score": scores, "count": np.ones(len(scores))})
    return apply_weighting(vectors, Weighting(np.asarray(weights, float), replicate_factors))


def decode_nodes(nodes, offline_count=0):
    sums = sum(sum_clipped_vectors(vectors, 1.0) for vectors in nodes) / QUANTIZED_NORM
    cohort_size = sum(vectors.shape[0] for vectors in nodes)
    return decode_blocks(BLOCKS, StepResult(None, cohort_size, sums, 1e-4, 0, 0, offline_count))


def test_weighted_mean_is_that_of_the_eligible_residents_and_counts_are_not_weighted():
    vectors = encode_node(np.array([[1.0, 0], [0, 2]]), [3, 1], np.zeros(REPLICATE_COUNT))
    releases = decode_nodes([vectors], offline_count=2)
    assert releases["score"].sum_layers()[0] == pytest.approx([3 / 4, 2 / 4], abs=1e-5)
    assert releases["count"].sum_layers()[0] == pytest.approx([1], abs=1e-5)
    assert releases["score"].absence_factors.shape == (0, 2)


@pytest.mark.parametrize("factor", [0, 0.1, 1, 5])
def test_weights_and_replicates_stay_inside_the_blocks_part_of_the_clip_norm(factor):
    scores = np.array([[0, 0], [1, 1], [30, 0], [1e154, 0], [1e300, 1], [np.nan, 1]])
    words = np.asarray(encode_node(scores, [5] * 6, np.full(REPLICATE_COUNT, factor)))
    assert (np.square(words[:, :-1]).sum(axis=1) <= 3 / 4 + 1e-12).all()
    assert words[:, -1] == pytest.approx(1 / 2)


def test_replicates_estimate_the_variance_from_absent_nodes():
    generator = np.random.default_rng(0)
    scores = generator.normal(size=(40, 50, 2)) + generator.normal(size=(40, 1, 1)) * [1, 0]
    probabilities = np.where(np.arange(40) < 10, 0.3, 0.03)
    expected = probabilities / (1 - probabilities) @ np.square(scores.sum(axis=1)) / 2000**2
    variances = []
    for _ in range(40):
        nodes = [
            encode_node(
                values,
                np.full(50, (1 - probabilities.mean()) / (1 - probability)),
                np.sqrt(probability) * generator.choice([-1, 1], REPLICATE_COUNT),
            )
            for values, probability in zip(scores, probabilities, strict=True)
            if generator.random() > probability
        ]
        variances.append(np.square(decode_nodes(nodes)["score"].absence_factors).sum(axis=0))
    assert np.mean(variances, axis=0) == pytest.approx((2.12 / 1.96) ** 2 * expected, rel=0.2)


@pytest.mark.parametrize("size", [1, 40])
def test_noise_alone_rarely_counts_as_variance_between_nodes(size):
    samples = np.random.default_rng(0).normal(size=(400, 2, REPLICATE_COUNT, size))
    assert np.mean([len(estimate_absence_factors(each, np.ones(2))) for each in samples]) < 0.1


@pytest.mark.parametrize("count", [1, 100])
def test_replicates_keep_their_cost_however_many_queries_share_a_block(count):
    first, later = split_replicates(BLOCKS[0], count)
    assert first.cost * first.replicate_share == pytest.approx(0.3)
    assert first.cost + (count - 1) * later.cost == pytest.approx(3)
    assert not later.replicate_share

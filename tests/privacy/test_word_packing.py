from types import SimpleNamespace

import numpy as np
import pytest

from choiceledger.operator.queries.rounds import derive_word_format
from choiceledger.privacy.noise import MINIMUM_SCALE, compute_node_noise_scale
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS, QUANTIZED_NORM
from choiceledger.privacy.word_packing import (
    choose_word_format,
    extend_signs,
    pack_words,
    sum_packed_words,
)

PACKED_COUNT = 2000
WORD_COUNT = PACKED_COUNT + 2


def release_sum(vectors, word_format):
    """Mask and pack each row, add the rows at three relays, one of them idle, and unmask."""
    masks = np.random.default_rng(1).integers(2**64, size=vectors.shape, dtype=np.uint64)
    answers = [pack_words(row, word_format) for row in vectors.view(np.uint64) + masks]
    assert {len(each) for each in answers} == {word_format.compute_size(WORD_COUNT)}
    partial_sums = [
        pack_words(sum_packed_words(part, WORD_COUNT, word_format), word_format)
        for part in (answers[::2], answers[1::2], [])
    ]
    total = sum_packed_words(partial_sums, WORD_COUNT, word_format)
    return extend_signs(total - masks.sum(axis=0), word_format)


@pytest.mark.parametrize("node_count", [1, 3, 400])
@pytest.mark.parametrize("residents_per_node", [511, 512, 10_000])
@pytest.mark.parametrize("scale", [MINIMUM_SCALE, 1e4, 2.0**25, 1e9, 3e12])
def test_extreme_sums_survive_with_negligible_unbiased_error(node_count, residents_per_node, scale):
    generator = np.random.default_rng(0)
    extremes = generator.choice([-1, 0, 1], WORD_COUNT) * residents_per_node * QUANTIZED_NORM
    vectors = extremes + generator.normal(0, scale, (node_count, WORD_COUNT)).astype(np.int64)
    resident_count = node_count * residents_per_node
    word_format = choose_word_format(PACKED_COUNT, resident_count, node_count, scale)
    errors = (release_sum(vectors, word_format) - vectors.sum(axis=0)) / scale / node_count**0.5
    assert not errors[PACKED_COUNT:].any()
    assert np.mean(errors**2) < 0.0015
    assert abs(errors.mean()) < 4 * (0.0015 / PACKED_COUNT) ** 0.5
    assert scale > MINIMUM_SCALE or not errors.any()


@pytest.mark.parametrize("node_count", [3, 2000])
@pytest.mark.parametrize("rho_units", [1, 10**4, 10**8, 10**13, MAX_JOB_RHO_UNITS])
def test_format_of_a_query_holds_the_largest_sum_with_extreme_noise(node_count, rho_units):
    plan = SimpleNamespace(rho_units=rho_units, word_count=PACKED_COUNT)
    bounds = {"minimum_node_count": node_count // 2, "collusion_bound": node_count // 5}
    entry = SimpleNamespace(plan=plan, **bounds)
    query = SimpleNamespace(
        entry=entry, eligible_count=262 * node_count, sessions=range(node_count)
    )
    scale = compute_node_noise_scale(rho_units, **bounds)
    extremes = np.full(WORD_COUNT, 262 * QUANTIZED_NORM + int(15 * scale / node_count**0.5))
    vectors = np.tile(extremes * np.resize([1, -1], WORD_COUNT), (node_count, 1))
    errors = release_sum(vectors, derive_word_format(query)) - vectors.sum(axis=0)
    assert np.abs(errors).max() < 0.25 * scale * node_count**0.5


def test_typical_query_of_a_large_consortium_takes_three_bytes_a_word():
    assert choose_word_format(7000, 400_000, 2000, 2.0**25).compute_size(7002) == 21_016

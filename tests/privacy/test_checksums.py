"""The checks from clipped vectors to released sums: no false alarm, and no unchecked moment."""

import itertools
import os
import sys
from random import Random

import numpy as np
import pytest

from choiceledger.privacy import checksums, clipping, masked_vectors, masks, noise
from choiceledger.privacy.checksums import append_checksum, get_weights, has_valid_checksum
from choiceledger.privacy.clipping import FactoredVectors, sum_checked_vectors
from choiceledger.privacy.masked_vectors import CHECK_WORD_COUNT, is_intact
from choiceledger.privacy.word_packing import (
    UNPACKED_FORMAT,
    WordFormat,
    extend_signs,
    pack_words,
    sum_packed_words,
)
from choiceledger.queries.records import MAX_WORD_COUNT

WORD_COUNT, RESIDENT_COUNT, SESSION_CHECKSUM = 12, 5, 77
QUERY_HASH = bytes(32)
VECTORS = np.random.default_rng(1).normal(size=(RESIDENT_COUNT, WORD_COUNT))
FORMATS = [UNPACKED_FORMAT, *(WordFormat(WORD_COUNT, *each) for each in [(2, 19), (5, 0), (3, 40)])]


def create_keys():
    return [masks.MaskKey(bytes([index]) * 16) for index in range(3)]


def create_answer(word_format, keys, vectors=VECTORS):
    total = sum_checked_vectors(vectors, 1.0)
    mask = masks.create_checked_mask(keys, QUERY_HASH, WORD_COUNT + 1)
    checks = RESIDENT_COUNT, (3, SESSION_CHECKSUM)
    return pack_words(
        masked_vectors.mask_checked_sum(total, mask, *checks, word_format), word_format
    )


def passes_outer_check(packed, word_format, node_count=1):
    word_count = WORD_COUNT + CHECK_WORD_COUNT
    return is_intact(packed, node_count * SESSION_CHECKSUM, word_count, word_format)


def unmask_sum(packed, word_format, keys):
    words = sum_packed_words([packed], WORD_COUNT + CHECK_WORD_COUNT, word_format)
    mask = masks.sum_masks(keys, QUERY_HASH, WORD_COUNT + 1)
    return extend_signs(words[: WORD_COUNT + 1] - mask, word_format)


def flip_bits(content, *indices):
    flipped = int.from_bytes(content, "little") ^ sum(1 << index for index in indices)
    return flipped.to_bytes(len(content), "little")


def test_weights_are_odd_distinct_and_small_enough_for_exact_checksums():
    weights = get_weights(MAX_WORD_COUNT + CHECK_WORD_COUNT)
    assert (weights % 2).all() and len(set(weights.tolist())) == len(weights)
    assert np.linalg.norm(weights.astype(float)) * 2**24 < 2**53
    assert get_weights(3).tolist() == [648055, 720269, 266523], "ledgers depend on these"


@pytest.mark.parametrize("word_format", FORMATS)
def test_every_flipped_bit_of_an_answer_is_found(word_format):
    packed = create_answer(word_format, create_keys())
    assert passes_outer_check(packed, word_format)
    assert not passes_outer_check(bytes(len(packed)), word_format)
    for index in range(8 * len(packed)):
        assert not passes_outer_check(flip_bits(packed, index), word_format), f"{index=}"


def test_no_two_flipped_bits_of_packed_words_cancel():
    """Modulo the packed words' own size, any two top bits would."""
    word_format = FORMATS[1]
    packed = create_answer(word_format, create_keys())
    for indices in itertools.combinations(range(8 * word_format.byte_count * WORD_COUNT), 2):
        assert not passes_outer_check(flip_bits(packed, *indices), word_format), f"{indices=}"


@pytest.mark.parametrize("word_format", FORMATS)
def test_sum_of_answers_passes_both_checks_and_reveals_only_the_sums(word_format):
    sessions = [[masks.MaskKey(os.urandom(16))] for _ in range(50)]
    answers = [create_answer(word_format, keys) for keys in sessions]
    total = sum_packed_words(answers, WORD_COUNT + CHECK_WORD_COUNT, word_format)
    masked_vectors.deduct_overflow(total, word_format)
    packed = pack_words(total, word_format)
    assert passes_outer_check(packed, word_format, len(sessions))
    sums = unmask_sum(packed, word_format, itertools.chain(*sessions))
    np.testing.assert_array_equal(sums, append_checksum(sums[:-1], 50 * RESIDENT_COUNT))
    errors = sums[:-1] - 50 * clipping.sum_clipped_vectors(VECTORS, 1.0)
    assert np.abs(errors).max() <= 50 * (1 << word_format.shift) // 2


@pytest.mark.parametrize("word_count", [1, 64, MAX_WORD_COUNT])
@pytest.mark.parametrize("scale", [0, 5e-324, 1e-200, 1e-3, 1, 1e200, 1e308, np.inf, np.nan])
def test_no_value_fails_the_check(word_count, scale):
    """Whether a node fails is public, so it must not depend on a diary."""
    generator, weights = np.random.default_rng(2), get_weights(word_count) / 2**20
    rows = np.array(
        [weights, -weights, np.arange(word_count) == 0, *generator.random((20, word_count))]
    )
    with np.errstate(all="ignore"):
        rows *= scale
    factors = generator.normal(size=(len(rows), 1)) * 1e3
    halves = [(factors, each) for each in np.array_split(rows, 2, axis=1) if each.size]
    for vectors in (rows, FactoredVectors(halves)):
        assert has_valid_checksum(sum_checked_vectors(vectors, 1.0), len(rows))


def test_lost_resident_and_scaled_sum_fail_the_check():
    assert not has_valid_checksum(sum_checked_vectors(VECTORS[1:], 1.0), RESIDENT_COUNT)
    assert not has_valid_checksum(2 * sum_checked_vectors(VECTORS, 1.0), RESIDENT_COUNT)


def test_row_above_the_clip_norm_fails_the_check(monkeypatch):
    scale_to_grid = clipping._scale_to_grid
    monkeypatch.setattr(clipping, "_scale_to_grid", lambda *each: 1.001 * scale_to_grid(*each))
    assert not has_valid_checksum(sum_checked_vectors(VECTORS, 1.0), RESIDENT_COUNT)


@pytest.mark.parametrize("value", [13 * 2**25, -(2**63)])
def test_impossible_noise_fails_the_check(monkeypatch, value):
    assert has_valid_checksum(noise.sample_checked_noise(2.0**25, 10_000))
    monkeypatch.setattr(noise, "sample_noise", lambda *_: np.array([0, value]))
    assert not has_valid_checksum(noise.sample_checked_noise(2.0**25, 2))


def test_corrupt_key_schedule_fails_before_the_seal():
    keys = create_keys()
    keys[0]._encrypt = masks.MaskKey(b"\1" + bytes(15))
    assert not passes_outer_check(create_answer(FORMATS[1], keys), FORMATS[1])


class ArrayFlipper:
    """A trace function that flips one bit of a local integer array before one executed line."""

    FILE_NAMES = frozenset(each.__file__ for each in (checksums, masked_vectors, masks))

    def __init__(self, target_index, random):
        self.count, self._target_index, self._random = 0, target_index, random

    def __call__(self, frame, event, _argument):
        if frame.f_code.co_filename not in self.FILE_NAMES:
            return None
        for value in frame.f_locals.values():
            if isinstance(value, np.ndarray) and value.dtype.kind in "iu" and value.flags.writeable:
                if self.count == self._target_index:
                    index, bit = self._random.randrange(len(value)), self._random.randrange(64)
                    value.view(np.uint64)[index] ^= np.uint64(1 << bit)
                self.count += 1
        return self


def test_flip_at_any_line_of_masking_is_found_or_harmless():
    word_format, keys, random = FORMATS[1], create_keys(), Random(3)
    expected = unmask_sum(create_answer(word_format, keys), word_format, keys)

    def run_flipper(flipper):
        previous = sys.gettrace()
        sys.settrace(flipper)
        try:
            return create_answer(word_format, keys)
        finally:
            sys.settrace(previous)

    run_flipper(counter := ArrayFlipper(-1, random))
    found_count = 0
    for target_index in list(range(counter.count)) * 20:
        packed = run_flipper(ArrayFlipper(target_index, random))
        if passes_outer_check(packed, word_format):
            np.testing.assert_array_equal(unmask_sum(packed, word_format, keys), expected)
        else:
            found_count += 1
    assert found_count > 5 * counter.count > 200

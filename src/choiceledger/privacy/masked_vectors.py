"""The vector that a node sends and that relays add: masked words, and four check words.

    inner     the checksum of the noised, rounded words and their residents' number; masked
    cohort    the checksum of the residents in the sum
    sessions  the checksum of the sessions whose masks are in the sum
    outer     the checksum of all preceding words, as they are packed

Anyone can verify the outer checksum, so it finds a corrupt vector before the seal. The inner one
finds a corrupt share of the mask afterwards. No step computes a checksum from its own output: each
adjusts the carried one by what it adds or drops, so there is no unchecked moment between two steps.

Privacy: the outer checksum is a function of the masked words, and the inner one, once unmasked, of
the released sums. Cohorts and sessions are on the ledger. See journal/sum-checksums.md.
"""

import functools

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from choiceledger.privacy.checksums import (
    RESIDENT_WEIGHT,
    WORD_MODULUS,
    compute_checksum,
    get_weights,
)
from choiceledger.privacy.word_packing import WordFormat

CHECK_WORD_COUNT = 4
INNER_INDEX, COHORT_INDEX, SESSIONS_INDEX, OUTER_INDEX = range(-CHECK_WORD_COUNT, 0)


def mask_checked_sum(
    noised_sum: NDArray[np.int64],
    mask: NDArray[np.int64],
    resident_count: int,
    public_checksums: tuple[int, int],
    word_format: WordFormat,
) -> NDArray[np.uint64]:
    """Return a node's vector, whose outer checksum is valid once `pack_words` has packed it.

    Args:
        noised_sum: the checked sum of resident_count residents' vectors and of the noise.
        mask: a checked vector that covers noised_sum, including its checksum.
        public_checksums: those of the cohort and of the session.
    """
    masked = (noised_sum + mask[:-1]).view(np.uint64)
    half_step = (1 << word_format.shift) // 2
    rounding_errors = half_step - ((masked[:-1] + half_step) & ((1 << word_format.shift) - 1))
    rounding_checksum = compute_checksum(rounding_errors)
    inner = int(noised_sum[-1]) + rounding_checksum
    weights = get_weights(len(masked) + 2)[-3:].tolist()
    outer = inner - RESIDENT_WEIGHT * resident_count + int(mask[-1])
    outer += sum(a * b for a, b in zip(weights, (inner, *public_checksums), strict=True))
    outer -= _compute_overflow_checksum(masked[:-1] + half_step, word_format)
    check_words = int(masked[-1]) + rounding_checksum, *public_checksums, outer
    return np.append(masked[:-1], np.array([each % WORD_MODULUS for each in check_words], "<u8"))


def deduct_overflow(masked_sum: NDArray[np.uint64], word_format: WordFormat) -> None:
    """Adjust the outer checksum of a sum of vectors for the high bits that `pack_words` drops."""
    overflow_checksum = _compute_overflow_checksum(masked_sum[:INNER_INDEX], word_format)
    masked_sum[OUTER_INDEX] = (int(masked_sum[OUTER_INDEX]) - overflow_checksum) % WORD_MODULUS


def is_intact(
    packed: bytes, session_checksum: int, word_count: int, word_format: WordFormat
) -> bool:
    """Return whether a packed vector has a valid outer checksum, and names the right sessions.

    word_count includes the check words.
    """
    weights = _compute_byte_weights(word_count, word_format)
    return (
        len(packed) == len(weights)
        and read_check_word(packed, SESSIONS_INDEX) == session_checksum
        and not np.frombuffer(packed, np.uint8) @ weights
    )


def read_check_word(vector: bytes, index: int) -> int:
    return int.from_bytes(vector[8 * index :][:8], "little")


def _compute_overflow_checksum(words: NDArray[np.uint64], word_format: WordFormat) -> int:
    kept_bit_count = word_format.shift + 8 * word_format.byte_count
    return compute_checksum(words & (WORD_MODULUS - (1 << kept_bit_count)))


@functools.lru_cache(maxsize=16)
def _compute_byte_weights(word_count: int, word_format: WordFormat) -> NDArray[np.uint64]:
    """Return the weights under which the bytes of an intact vector add up to zero."""
    packed_count, byte_count, shift = astuple(word_format)
    weights = get_weights(word_count).copy()
    weights[OUTER_INDEX] = WORD_MODULUS - 1
    shifts = np.arange(0, 64, 8, dtype=np.uint64)
    packed_weights = weights[:packed_count, None] << (shifts[:byte_count] + shift)
    return np.append(packed_weights, weights[packed_count:, None] << shifts)

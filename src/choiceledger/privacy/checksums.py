"""A linear checksum of 64-bit words, which is summed with them. It is part of the ledger format.

A *checked vector* is its words followed by their checksum, so a sum of checked vectors is one too.
The weights are odd, so any change of one word changes the checksum, even at bit 63. They are
distinct, so two flipped bits below bit 44 cannot cancel either. More flips, of which the lowest is
at bit b, pass with a probability of about 2**-min(20, 63 - b). So any two at bit 63 cancel, but
packing drops such bits. The weights are public: nothing here stops a forgery.
See journal/sum-checksums.md.
"""

import functools

import numpy as np
from numpy.typing import NDArray

# A clipped vector's checksum is then exact in float64, for up to 2**17 words.
_WEIGHT_BIT_COUNT = 20
_WEIGHT_MULTIPLIER = 0x9E377
# Binds a sum to its number of residents, so that a lost slice, or a vector of zeros, fails.
RESIDENT_WEIGHT = 0x9E3779B97F4A7C15
WORD_MODULUS = 2**64

Words = NDArray[np.int64] | NDArray[np.uint64]


def get_weights(word_count: int) -> NDArray[np.uint64]:
    return _compute_weights(word_count.bit_length())[:word_count]


def compute_checksum(words: Words, resident_count: int = 0) -> int:
    """Return the checksum of the sum of resident_count residents' vectors, modulo 2**64."""
    total = int(words.view(np.uint64) @ get_weights(len(words)))
    return (total + RESIDENT_WEIGHT * resident_count) % WORD_MODULUS


def create_checked_vector(words: Words, checksum: int) -> NDArray[np.int64]:
    vector = np.empty(len(words) + 1, np.uint64)
    vector[:-1], vector[-1] = words.view(np.uint64), checksum % WORD_MODULUS
    return vector.view(np.int64)


def append_checksum(words: Words, resident_count: int = 0) -> NDArray[np.int64]:
    return create_checked_vector(words, compute_checksum(words, resident_count))


def has_valid_checksum(vector: Words, resident_count: int = 0) -> bool:
    return compute_checksum(vector[:-1], resident_count) == int(vector[-1]) % WORD_MODULUS


@functools.cache
def _compute_weights(bit_count: int) -> NDArray[np.uint64]:
    """Cubing permutes the odd residues modulo a power of two."""
    odd_numbers = np.arange(1, 2 << bit_count, 2, dtype=np.uint64)
    weights: NDArray[np.uint64] = odd_numbers**3 * _WEIGHT_MULTIPLIER % 2**_WEIGHT_BIT_COUNT
    weights.flags.writeable = False
    return weights

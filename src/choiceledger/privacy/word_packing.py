"""Shortens a masked vector to the bits that its sum needs. See journal/slow-links.md.

Bits above the largest possible sum are dropped, since sums are modular anyway. Bits far below a
node's noise are rounded away. A node packs its words after masking them, so packing is
post-processing of what relays may see, and no format can weaken privacy. The mask also makes each
rounding error uniform and independent of the diaries.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from choiceledger.privacy.units import QUANTIZED_NORM

# Rounding then adds at most 1 / (12 * 8**2), or 0.13%, to the variance of the noise.
_MIN_STEPS_PER_NOISE_SCALE = 8
# Noise exceeds this many standard deviations with a probability below 1e-50.
_NOISE_BOUND = 16


class WordFormat(msgspec.Struct, frozen=True, array_like=True):
    """Each of the first packed_count words keeps byte_count bytes, from bit number shift upward.

    Any further words keep all 64 bits.
    """

    packed_count: int
    byte_count: int
    shift: int

    def compute_size(self, word_count: int) -> int:
        return 8 * word_count - (8 - self.byte_count) * self.packed_count


UNPACKED_FORMAT = WordFormat(0, 8, 0)


def choose_word_format(
    packed_count: int, resident_count: int, node_count: int, noise_scale: float
) -> WordFormat:
    """Return the shortest format for a sum over at most resident_count residents.

    At most node_count nodes contribute, each with noise of noise_scale.
    """
    max_step = noise_scale / _MIN_STEPS_PER_NOISE_SCALE
    max_noise = _NOISE_BOUND * noise_scale * math.sqrt(node_count) + node_count * max_step
    bit_count = min(64, (resident_count * QUANTIZED_NORM + math.ceil(max_noise)).bit_length() + 1)
    max_shift = max(0, int(max_step).bit_length() - 1)
    byte_count = math.ceil((bit_count - max_shift) / 8)
    return WordFormat(packed_count, byte_count, max(0, bit_count - 8 * byte_count))


def pack_words(words: NDArray[np.uint64], word_format: WordFormat) -> bytes:
    packed_count, byte_count, shift = astuple(word_format)
    rounded = (words[:packed_count] + (1 << shift) // 2) >> shift
    packed: NDArray[np.uint8] = rounded.view(np.uint8).reshape(-1, 8)[:, :byte_count]
    return packed.tobytes() + words[packed_count:].tobytes()


def sum_packed_words(
    vectors: Sequence[bytes], word_count: int, word_format: WordFormat
) -> NDArray[np.uint64]:
    """Return the sum of vectors in 64-bit words. Packing it again rounds nothing."""
    packed_count, byte_count, shift = astuple(word_format)
    rows = np.frombuffer(b"".join(vectors), np.uint8)
    rows = rows.reshape(-1, word_format.compute_size(word_count))
    packed_size = packed_count * byte_count
    byte_sums = rows[:, :packed_size].sum(axis=0, dtype=np.uint32).reshape(-1, byte_count)
    weights = np.array([1 << (shift + 8 * index) for index in range(byte_count)], np.uint64)
    return np.concatenate([byte_sums @ weights, rows[:, packed_size:].view("<u8").sum(axis=0)])


def extend_signs(sums: NDArray[np.uint64], word_format: WordFormat) -> NDArray[np.int64]:
    """Restore the high bits of unmasked sums."""
    packed_count, byte_count, shift = astuple(word_format)
    dropped_count, extended = 64 - 8 * byte_count - shift, sums.astype(np.int64)
    extended[:packed_count] = extended[:packed_count] << dropped_count >> dropped_count
    return extended

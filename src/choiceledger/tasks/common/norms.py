"""Blocks that measure the magnitudes of residents' vectors, and how to read their releases."""

import math
from dataclasses import replace

import numpy as np

from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.clipped_mean import ClippedMean, estimate_clipped_mean
from choiceledger.queries.radial_code import FloatArray

# A sum below this many standard deviations of its noise may be zero.
MIN_SIGNAL_RATIO = 4

_FIRST_NORM_KNOT, _NORM_LAYER_COUNT, _NORM_KNOT_RATIO = 2.0**-20, 24, 4.0
# In standard deviations of its noise, the lowest value at which a layer of norms is read.
_MAX_NEGATIVE_SCORE = 2.0
# Each layer above a cap adds 7% to the noise.
_SPARE_LAYER_COUNT = 2


def create_norm_block(name: str, unit: float = 1.0, cost: float = 1.0) -> Block:
    """Return a block for one norm per resident, within a factor of a million of unit."""
    return Block(name, 1, unit * _FIRST_NORM_KNOT, cost, _NORM_LAYER_COUNT, _NORM_KNOT_RATIO)


def create_sum_block(
    name: str, size: int, bound: float, cost: float, exponents: range = range(1)
) -> Block:
    """Return a block with a knot at bound * 2**exponent for each of exponents."""
    return Block(
        name, size, bound * 2.0**exponents.start, cost, len(exponents), 2.0**exponents.step
    )


def add_weights(block: Block, replicate_bound: float = 0.0) -> Block:
    """Return block weighted. A replicate_bound, which few norms exceed, adds replicates."""
    # Typical norms can be a tenth of such a bound. The replicates' last knot is near it.
    return block.add_weights(replicate_bound / 32, 4)


def compute_norms(values: FloatArray) -> FloatArray:
    norms: FloatArray = np.linalg.norm(values.reshape(len(values), -1), axis=1)
    return norms


def read_norms(norms: Release, capped_share: float = 0.0) -> ClippedMean:
    """No layer of norms can be negative, so one that seems to be must not pass for residents."""
    layers = np.maximum(norms.layers, -_MAX_NEGATIVE_SCORE * norms.noise[:, np.newaxis])
    return estimate_clipped_mean(replace(norms, layers=layers), capped_share=capped_share)


def estimate_mean_norm(norms: Release) -> float:
    """Return the mean of a value that is not negative, or 0 if its release is all noise."""
    mean = read_norms(norms)
    return max(float(mean.values[0]), 0.0) * mean.is_detected


def get_fraction_noise(norms: Release) -> float:
    """Return the noise in the share of the residents that one layer holds."""
    return float(norms.noise[0] / norms.knots[0])


def estimate_quantile(norms: Release, share: float) -> float:
    """Return the norm that a share of the residents exceed, or 0 if the release is all noise."""
    mean = read_norms(norms, share)
    return mean.cap * mean.is_detected


def estimate_scores(scores: Release, norms: Release, min_cap: float) -> ClippedMean:
    """Return a mean whose error is noise alone, as a test needs. norms has the same knots.

    The cap is at the end of the measured tail. A resident counts for exactly the cap up to the last
    layer that is read, and for less beyond it.
    """
    share = 2 * get_fraction_noise(norms)
    cap = estimate_clipped_mean(scores, norms, capped_share=share, min_cap=min_cap).cap
    count = int(np.searchsorted(scores.knots, cap)) + 1 + _SPARE_LAYER_COUNT
    lower = Release(scores.layers[:count], scores.noise[:count], scores.knots[:count])
    return estimate_clipped_mean(lower, capped_share=1.0, min_cap=cap, is_exact=True)


def estimate_active_fraction(mean_magnitude: float, mean_square: float, squares: Release) -> float:
    """Return the fraction of the residents whose values, if normal, would give these moments.

    The mean magnitude overstates it if the other residents' values are small but not zero. The
    fourth moment, from the layers of the squares, overstates it if noise hides their last layers.
    """
    fraction = math.pi / 2 * mean_magnitude**2 / mean_square if mean_square > 0 else 1.0
    return min(fraction, 3 * estimate_effective_fraction(squares))


def estimate_effective_fraction(release: Release) -> float:
    """Return the squared mean of a positive value over its mean square, from its layers."""
    is_detected = release.layers[:, 0] > MIN_SIGNAL_RATIO * release.noise
    layers, knots = is_detected * release.layers[:, 0], np.r_[0, release.knots]
    mean_square = float(layers @ (knots[:-1] + knots[1:]))
    return float(layers.sum()) ** 2 / mean_square if mean_square else 1.0


def detect_fraction(release: Release, cohort_size: int) -> float:
    """Return the share of the residents whose word is 0.5, not -0.5, or 0 if it may be noise."""
    [offset], noise = release.sum_layers()
    share = min(float(offset) + 0.5, 1.0)
    return share * (share > max(MIN_SIGNAL_RATIO * noise, 0.5 / cohort_size + 1 / QUANTIZED_NORM))

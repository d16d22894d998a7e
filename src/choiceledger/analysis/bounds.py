"""Chooses a block's clip bound from a release of its norms, and reads its mean.

journal/analysis-jobs.md has the measurements behind the constants.
"""

import math
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
import scipy

from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.radial_code import FloatArray

# A sum below this many standard deviations of its noise may be zero.
MIN_SIGNAL_RATIO = 4
NORMAL_QUANTILE_95 = NormalDist().inv_cdf(0.975)
# Of one word, relative to the clip norm.
QUANTIZATION_ERROR = 1 / QUANTIZED_NORM

# A layer that noise alone fills would multiply the bound, so a detection needs strong evidence.
# A release of norms has the most layers, and the sums' spare layers catch what it misses.
_SUM_P_VALUE, _NORM_P_VALUE = 1e-5, 1e-7
_FIRST_NORM_KNOT, _NORM_LAYER_COUNT, _NORM_KNOT_RATIO = 2.0**-20, 24, 4.0
# Of a sum's knots, as powers of 2 times its bound. A group too small for the release of norms can
# still dominate a sum, so there are spare layers.
SUM_EXPONENTS = range(-2, 10)
# The layers that a mean includes above the last detected one, if that barely or clearly stands out.
_MIN_MARGIN, _MAX_MARGIN = 1.75, 2.5
# Layers end steeply if their signal-to-noise ratio falls by this factor from one to the next.
_STEEP_DECAY = 4
# In standard deviations of the norms' noise: the last layer from which their decay is measured, and
# the sum of the norms that a mean of one value may omit.
_MIN_DECAY_SCORE, _MAX_OMITTED_SCORE = 7.0, 0.5
_MAX_DECAY = 0.5
# Real tails often reach this many layers above the median of the norms' mass.
_TAIL_LAYER_COUNT = 4


class _GroupTest(NamedTuple):
    """Tests runs of up to max_width layers. margin more are included above a detected run."""

    max_width: int
    max_p_value: float
    margin: float = 0


_TAIL_TEST, _OUTLIER_TEST = _GroupTest(3, 0.02, 1.5), _GroupTest(6, _SUM_P_VALUE, 2)


def create_norm_block(name: str, unit: float = 1.0, cost: float = 1.0) -> Block:
    """Return a block for one norm per resident, within a factor of a million of unit."""
    return Block(name, 1, unit * _FIRST_NORM_KNOT, cost, _NORM_LAYER_COUNT, _NORM_KNOT_RATIO)


def create_sum_block(
    name: str, size: int, bound: float, cost: float, exponents: range = SUM_EXPONENTS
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


def count_detected_layers(release: Release, max_p_value: float = _SUM_P_VALUE) -> int:
    """Return the number of layers up to the last that stands out of its noise."""
    layer_count = (
        int(np.flatnonzero(_compute_evidence(release, max_p_value) > 1).max(initial=-1)) + 1
    )
    pair_end = _find_group_end(release, slice(layer_count, None), _GroupTest(2, max_p_value))
    return int(pair_end) or layer_count


def choose_bound(norms: Release) -> float | None:
    """Return a bound that few norms exceed, or None if their release is all noise."""
    layer_count = count_detected_layers(norms, _NORM_P_VALUE)
    return float(norms.knots[layer_count - 1]) if estimate_mean_norm(norms) else None


def estimate_mean_norm(norms: Release, margin: int = 0) -> float:
    """Return the mean of a positive value, or 0 if it is all noise. margin adds layers."""
    [mean], _ = norms.sum_layers(count_detected_layers(norms, _NORM_P_VALUE) + margin)
    return max(float(mean), 0.0)


def estimate_mean(
    release: Release, norms: Release, min_bound: float = 0.0
) -> tuple[FloatArray, float]:
    """Return the mean, with a bias well below its noise, and the noise in each of its values.

    The bound covers the detected norms, whose release has the same knots, and min_bound. Where
    the largest contributions point one way, the upper layers stand out and the bound rises.
    """
    norm_count = count_detected_layers(norms, _NORM_P_VALUE)
    evidence = np.r_[_compute_evidence(release, _SUM_P_VALUE), 0]
    first_gap = norm_count + int(np.argmax(evidence[norm_count:] <= 1))
    sum_count = int(np.flatnonzero(evidence[:first_gap] > 1).max(initial=0)) + 1
    has_tail = not _has_steep_end(norms, norm_count)
    is_steep = (sum_count <= norm_count and not has_tail) or (
        sum_count >= norm_count and _has_steep_end(release, sum_count)
    )
    # The margin is continuous in the evidence, so a marginal detection does not double the noise.
    margin = min(_MIN_MARGIN + math.log2(max(evidence[sum_count - 1], 1)) / 2, _MAX_MARGIN)
    masses = np.cumulative_sum(norms.layers[:norm_count, 0], include_initial=True)
    tail_end = int(np.argmax(masses >= masses[-1] / 2)) + has_tail * _TAIL_LAYER_COUNT
    body_count = max(norm_count + (not is_steep), sum_count + (1 if is_steep else margin))
    layer_count = max(
        body_count,
        _extrapolate_norms(norms, release.layers.shape[1]),
        _find_group_end(release, slice(max(sum_count, norm_count), tail_end), _TAIL_TEST),
        _find_group_end(release, slice(int(body_count), None), _OUTLIER_TEST),
        _count_layers(release, min_bound),
    )
    return _sum_fractional_layers(release, layer_count)


def sum_to_bound(release: Release, bound: float) -> tuple[FloatArray, float]:
    """Return the mean with the clip bound given, and the noise in each of its values."""
    return _sum_fractional_layers(release, _count_layers(release, bound))


def estimate_rough_mean(release: Release, margin: int = 1) -> tuple[FloatArray, float]:
    """Like `estimate_mean`, with less noise and more bias, for a value that has no interval."""
    return release.sum_layers(max(count_detected_layers(release) + margin, 1))


def estimate_active_fraction(mean_magnitude: float, mean_square: float, squares: Release) -> float:
    """Return the fraction of the residents whose values, if normal, would give these moments.

    The mean magnitude overstates it if the other residents' values are small but not zero. The
    fourth moment, from the layers of the squares, overstates it if noise hides their last layers.
    """
    fraction = math.pi / 2 * mean_magnitude**2 / mean_square if mean_square > 0 else 1.0
    return min(fraction, 3 * estimate_effective_fraction(squares))


def estimate_effective_fraction(release: Release) -> float:
    """Return the squared mean of a positive value over its mean square, from its layers."""
    count = count_detected_layers(release)
    layers, knots = release.layers[:count, 0].clip(0), np.r_[0, release.knots[:count]]
    mean_square = float(layers @ (knots[:-1] + knots[1:]))
    return float(layers.sum()) ** 2 / mean_square if mean_square else 1.0


def detect_share(release: Release, cohort_size: int) -> float:
    """Return the share of the residents whose word is 0.5, not -0.5, or 0 if it may be noise."""
    [offset], noise = release.sum_layers()
    share = min(float(offset) + 0.5, 1.0)
    return share * (share > max(MIN_SIGNAL_RATIO * noise, 0.5 / cohort_size + QUANTIZATION_ERROR))


def _count_layers(release: Release, bound: float) -> float:
    return float(np.interp(bound, np.r_[0, release.knots], np.arange(len(release.knots) + 1)))


def _sum_fractional_layers(release: Release, layer_count: float) -> tuple[FloatArray, float]:
    weights = np.clip(layer_count - np.arange(len(release.knots)), 0, 1)
    return weights @ release.layers, math.hypot(*weights * release.noise)


def _compute_chi_squares(release: Release) -> FloatArray:
    chi_squares: FloatArray = np.square(release.layers).sum(axis=1) / np.square(release.noise)
    return chi_squares


def _compute_evidence(release: Release, max_p_value: float) -> FloatArray:
    """Return each layer's chi-squared statistic over the value that has max_p_value."""
    return _compute_chi_squares(release) / float(
        scipy.special.chdtri(release.layers.shape[1], max_p_value)
    )


def _find_group_end(release: Release, layers: slice, test: _GroupTest) -> float:
    """Return the end of the run within layers whose sum stands out most, or 0 if none.

    A small group of residents is spread over neighbouring layers, and may show only in their sum.
    """
    scores = (release.layers / release.noise[:, np.newaxis])[layers]
    sums = np.cumulative_sum(scores, axis=0, include_initial=True)
    starts, ends = np.triu_indices(len(sums), 1)
    chi_squares = np.square(sums[ends] - sums[starts]).sum(axis=1) / (ends - starts)
    chi_squares *= ends - starts <= test.max_width
    if chi_squares.max(initial=0) < scipy.special.chdtri(scores.shape[1], test.max_p_value):
        return 0
    return int(layers.start + ends[chi_squares.argmax()]) + test.margin


def _extrapolate_norms(norms: Release, size: int) -> float:
    """Return the number of layers beyond which the norms, at their decay, add up to little.

    The sum's own layers cannot show that: they pass through zero where they change sign.
    """
    scores = norms.layers[:, 0] / norms.noise
    index = int(np.flatnonzero(scores > _MIN_DECAY_SCORE).max(initial=0))
    score, rest = max(scores[index], _MIN_DECAY_SCORE), max(scores[index + 1 :][:3].sum(), 1)
    decay = min(rest / (score + rest), _MAX_DECAY)
    # A layer's noise is twice that of the one below.
    omitted = score * (2 * decay + (2 * decay) ** 2) / math.sqrt(size)
    return index + 1 + max(math.log(_MAX_OMITTED_SCORE / omitted, decay), 0)


def _has_steep_end(release: Release, detected_count: int) -> bool:
    # The first layer includes all smaller norms, and the first undetected one is below the limit.
    limit = scipy.special.chdtri(release.layers.shape[1], _SUM_P_VALUE)
    tail = np.r_[_compute_chi_squares(release)[1:detected_count], limit][-3:]
    return bool((tail[:-1] > _STEEP_DECAY**2 * tail[1:]).any())

"""Allows for a few residents whose values or weights are far larger than the others'.

A clip bound follows from noised norms, which cannot show fewer than a few hundred residents. Yet 90
long journeys can add a tenth to a mean distance, and a scenario may concern only 50 residents. So
the main query has one more word: the fraction of the largest possible residual that a resident has,
if that residual is beyond the bound. The upper confidence limit of its sum limits the bias from
clipping, for any values in the ratio's range (journal/analysis-jobs.md).
"""

import math
from dataclasses import dataclass

import numpy as np
import scipy
from numpy.typing import ArrayLike

from choiceledger.analysis import bounds
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.radial_code import FloatArray

OUTLIER_BLOCK_NAME = "outliers"
# In a weighted job, the number of a resident's trips that have a positive weight.
LENGTH_BLOCK_NAME = "lengths"
# In a filtered table, the number of all of a resident's trips.
FULL_LENGTH_BLOCK_NAME = "full lengths"
# If a column has no range, a value is assumed to be at most this many times its mean magnitude.
MAX_VALUE_RATIO = 32
# The mean value of residents with the maximum weight is assumed to differ from the others' by at
# most this many mean magnitudes. That does not restrict a share.
_MAX_WEIGHTED_VALUE_RATIO = 4
# Of the largest norm. The tail of ordinary survey weights is then summed, not counted as outliers.
_MIN_WEIGHTED_BOUND_FRACTION = 0.25
# An outlier counts with at most the mean diary's length. This factor restores the trips beyond it,
# if outliers' lengths are lognormal with a sigma of up to 0.86, and not larger than the others'.
MAX_SIZE_RATIO = 1.5
# Relative to the cost of the query's other blocks.
_COST_FRACTION = 0.25
# In standard deviations of the word's noise.
_DETECTION_THRESHOLD = 3
_TAIL_P_VALUE, _LONG_TAIL_P_VALUE, _GAP_P_VALUE = 0.05, 0.01, 1e-3


@dataclass(frozen=True)
class ResidualRange:
    """The residuals that one resident can have in a ratio.

    Attributes:
        extremes: shape (cell_count, 2), the magnitudes of the lowest and the highest residual.
        distances: the same for one trip with a weight of 1.
        max_norm: the largest norm of a resident's residuals.
        min_bound: the lowest clip bound that the ratio uses. A larger norm is an outlier.
    """

    extremes: FloatArray
    distances: FloatArray
    max_norm: float
    min_bound: float

    @property
    def permits_outliers(self) -> bool:
        return self.min_bound < self.max_norm

    def compute_outage_margins(self) -> FloatArray:
        """Return how far diaries of mean length can move mean residuals, per missing share."""
        return self.extremes / MAX_SIZE_RATIO

    def correct_means(
        self, means: FloatArray, noise: float, residuals: Release, outliers: Release
    ) -> tuple[FloatArray, float, FloatArray]:
        """Return the mean residuals, their noise, and how far clipping may have moved them.

        The last array has the shape of extremes, and widens each side of the 95% interval.
        """
        [word], share_noise = outliers.sum_layers()
        share, quantile = max(float(word) + 0.5, 0), bounds.NORMAL_QUANTILE_95
        # On the short side of a range, many more outliers than that would show in the layers.
        excesses = bounds.MIN_SIGNAL_RATIO * (self.extremes - self.min_bound)
        excesses = excesses.clip(0, self.extremes.max())
        # The word's noise is independent of the means', which the interval already includes.
        added_noise = np.hypot(share_noise * excesses, noise) - noise
        margins = (share * excesses + quantile * added_noise).clip(0)
        if share < _DETECTION_THRESHOLD * share_noise or residuals.knots[-1] < self.max_norm:
            return means, noise, margins
        unclipped, unclipped_noise = bounds.sum_to_bound(residuals, self.max_norm)
        if unclipped_noise < noise:
            unclipped, unclipped_noise = means, noise
        tails = unclipped - bounds.sum_to_bound(residuals, self.min_bound)[0]
        signed_tails = np.outer(tails, [-1, 1])
        chi_square = np.square(tails / unclipped_noise).sum()
        if scipy.special.chdtrc(len(tails), chi_square) < _TAIL_P_VALUE:
            return unclipped, unclipped_noise, (MAX_SIZE_RATIO - 1) * signed_tails.clip(0)
        # The outliers may belong to another ratio of the job.
        unclipped_margins = MAX_SIZE_RATIO * (signed_tails + quantile * unclipped_noise)
        return means, noise, unclipped_margins.clip(0, margins)


def has_probable_outliers(outliers: Release) -> bool:
    [word], noise = outliers.sum_layers()
    return bool(word + 0.5 >= bounds.NORMAL_QUANTILE_95 * noise)


def compute_long_outlier_margins(
    means: FloatArray,
    noise: float,
    max_norm: float,
    residuals: Release,
    outliers: Release,
    ratio_count: int,
) -> FloatArray:
    """Return margins for outliers beyond max_norm, whose diaries are long, or else zeros.

    Neither the word nor the upper layers can show a few dozen of them alone, but both together do.
    The job's ratio_count ratios share the word, and noise at any of their knots is a false alarm.
    """
    margins, knots = np.zeros((len(means), 2)), residuals.knots
    if not has_probable_outliers(outliers):
        return margins
    # The sum at a knot is the matched filter for a group of residents with that norm.
    sums = [bounds.sum_to_bound(residuals, knot) for knot in knots]
    chi_squares = [np.square((x - means) / error).sum() * (error > noise) for x, error in sums]
    index = int(np.argmax(chi_squares))
    p_value = scipy.special.chdtrc(len(means), chi_squares[index])
    test_count = ratio_count * int(np.count_nonzero(knots > max_norm))
    if knots[index] > max_norm and test_count * p_value < _LONG_TAIL_P_VALUE:
        # Noise may shift that maximum by a knot.
        tail_means, tail_noise = sums[min(index + 1, len(knots) - 1)]
        margins += np.outer(tail_means - means, [-1, 1])
        margins += bounds.NORMAL_QUANTILE_95 * (tail_noise - noise)
    return margins.clip(0)


def choose_clipped_means(
    clipped: FloatArray, clipped_noise: float, means: FloatArray, noise: float, margins: FloatArray
) -> tuple[FloatArray, float, FloatArray]:
    """Return clipped, with margins that keep the interval of means, unless the two differ.

    means has a bound that follows from the maximum weight. If no weight is near that maximum, the
    bound adds only noise, which belongs in the interval but not in the value.
    """
    if noise <= clipped_noise:
        return means, noise, margins
    gaps = means - clipped
    chi_square = np.square(gaps).sum() / (noise**2 - clipped_noise**2)
    if scipy.special.chdtrc(len(gaps), chi_square) < _GAP_P_VALUE:
        return means, noise, margins
    added_margin = bounds.NORMAL_QUANTILE_95 * (noise - clipped_noise)
    return clipped, clipped_noise, (margins + added_margin + np.outer(gaps, [-1, 1])).clip(0)


def create_residual_range(
    limits: ArrayLike,
    centres: FloatArray,
    mean_size: float,
    bound: float,
    has_fractional_denominators: bool,
    *,
    weighted_size: float,
    mean_magnitude: float,
) -> ResidualRange:
    """Trips have values within limits, shape (2,) or (category_count, 2), and of mean_magnitude.

    centres is NaN in withheld cells. Few norms exceed bound. weighted_size is the size of a diary
    of mean length with the maximum weight, or 0 without weights.
    """
    offsets = centres[..., np.newaxis]
    if has_fractional_denominators:
        offsets = offsets.clip([0, -np.inf], [np.inf, 0])
    distances = np.abs(np.subtract(limits, offsets))
    weighted_distances = distances.clip(max=_MAX_WEIGHTED_VALUE_RATIO * mean_magnitude)
    weighted_extremes = MAX_SIZE_RATIO * weighted_size * weighted_distances
    extremes = np.maximum(MAX_SIZE_RATIO * mean_size * distances, weighted_extremes)
    bound = max(bound, _MIN_WEIGHTED_BOUND_FRACTION * _compute_max_norm(weighted_extremes))
    max_norm, cells = _compute_max_norm(extremes), np.isfinite(centres)
    min_bound = max_norm if 2 * bound >= max_norm else bound
    return ResidualRange(extremes[cells], distances[cells], max_norm, min_bound)


def _compute_max_norm(extremes: FloatArray) -> float:
    # What one category gains, another can lose.
    return math.hypot(*np.sort(np.nan_to_num(extremes).max(axis=(0, 2)))[-2:])


def create_outlier_block(other_cost: float) -> Block:
    return Block(OUTLIER_BLOCK_NAME, 1, 0.5, _COST_FRACTION * other_cost)


def compute_outlier_words(
    norms: FloatArray, ranges: FloatArray, relative_sizes: FloatArray
) -> FloatArray:
    """Return each resident's word, centred in its range. Runs on nodes.

    Args:
        norms: shape (row_count, ratio_count), those of the residuals.
        ranges: shape (ratio_count, 2), each ratio's min_bound and max_norm.
        relative_sizes: shape (row_count,), the diaries' sizes over that of a diary of mean length
            with the maximum weight.
    """
    min_bounds, max_norms = ranges.T
    # A long diary of ordinary values is no outlier: `long_diaries` allows for it.
    thresholds = np.outer(np.maximum(relative_sizes / MAX_SIZE_RATIO, 1), min_bounds)
    fractions = MAX_SIZE_RATIO * np.minimum(norms, 2 * (norms - thresholds)) / max_norms
    words: FloatArray = fractions.max(axis=1).clip(0, 1) - 0.5
    return words

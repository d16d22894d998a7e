"""Chooses the bound on residents' slopes: a lower one gives less noise but more bias."""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.search.arrays import FloatArray, RunningMean
from choiceledger.search.fit_statistics import TAIL_THRESHOLDS

# Clipping removes an excess from a resident's slopes, and the sum of the excesses' norms times
# this factor over the square root of the parameter count is the typical bias of one parameter.
# The long tails of single axes are left to `AxisTails`; with them it measures 0.8 to 2.2.
_SKEW = 0.4
# Bias concentrates in a few parameters and spoils their intervals, which noise does not.
BIAS_PENALTY = 2.0
# The tail of the synthetic populations, for thresholds at which noise hides the real one.
_DEFAULT_TAIL_EXPONENT = 4.5
_EXPONENT_GROWTH = 1.5
_DEFAULT_FIRST_SHARE = 0.15
_MAGNITUDES = np.geomspace(TAIL_THRESHOLDS[0], 200, 200)


@dataclass(frozen=True)
class ClipChoice:
    """A bound, and its errors as variances relative to the sampling variance.

    Attributes:
        magnitude: the bound on the root mean square of a resident's whitened slopes.
    """

    magnitude: float
    noise_variance: float
    bias_variance: float


def compute_max_norm(resident_count: int) -> float:
    """Return a bound on whitened slopes, since no resident holds more than all the information."""
    return math.sqrt(resident_count)


def choose_clip(
    tail_shares: RunningMean, resident_count: int, slope_count: int, sum_noise: float
) -> ClipChoice:
    """Minimize the expected squared distance from the unclipped estimate.

    Args:
        tail_shares: the noised shares of residents above each of TAIL_THRESHOLDS.
        sum_noise: the noise in a sum of vectors with a clip norm of 1.
    """
    counts = resident_count * _extrapolate_tail(tail_shares.means, tail_shares.noise)
    widths = np.gradient(_MAGNITUDES)
    excess_sums = np.cumsum((counts * widths)[::-1])[::-1]
    squared_excess_sums = 2 * np.cumsum((excess_sums * widths)[::-1])[::-1]
    noise_variances = slope_count * (sum_noise * _MAGNITUDES) ** 2 / resident_count
    bias_variances = (_SKEW * excess_sums) ** 2 / (slope_count * resident_count)
    losses = noise_variances + BIAS_PENALTY * bias_variances + squared_excess_sums / resident_count
    losses[_MAGNITUDES * math.sqrt(slope_count) > compute_max_norm(resident_count)] = np.inf
    best = losses.argmin()
    return ClipChoice(
        float(_MAGNITUDES[best]), float(noise_variances[best]), float(bias_variances[best])
    )


def _extrapolate_tail(shares: FloatArray, noise: float) -> FloatArray:
    """Return the share above each of _MAGNITUDES: as measured, then a steepening power law."""
    log_thresholds = np.log(TAIL_THRESHOLDS)
    log_shares = [math.log(shares[0] if shares[0] > 3 * noise else _DEFAULT_FIRST_SHARE)]
    exponent = _DEFAULT_TAIL_EXPONENT
    for share, width in zip(shares[1:], np.diff(log_thresholds), strict=True):
        if share > 3 * noise:
            log_share = min(math.log(share), log_shares[-1])
        else:
            # The highest that the share can be while noise still hides it.
            ceiling = max(share, 0.0) + 2 * noise
            log_share = min(log_shares[-1] - exponent * width, math.log(ceiling))
        exponent = min(max((log_shares[-1] - log_share) / width + _EXPONENT_GROWTH, 3.5), 8.0)
        log_shares.append(log_share)
    positions = np.log(_MAGNITUDES)
    overshoots = np.maximum(positions - log_thresholds[-1], 0)
    tail: FloatArray = np.exp(
        np.interp(positions, log_thresholds, log_shares) - exponent * overshoots
    )
    return tail

"""Chooses the bound on residents' slopes: a lower one gives less noise but more bias."""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.search.arrays import FloatArray
from choiceledger.search.fit_statistics import TAIL_THRESHOLDS

# Clipping removes an excess from a resident's slopes, and the sum of the excesses' norms times
# this factor over the square root of the parameter count is the typical bias of one parameter.
# Measured: 0.8 to 2.2.
_SKEW = 1.5
# Bias concentrates in a few parameters and spoils their intervals, which noise does not.
_BIAS_PENALTY = 3.0
# The tail of the synthetic populations, for thresholds at which noise hides the real one.
_DEFAULT_TAIL_EXPONENT = 5.5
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


def choose_clip(
    tail_shares: FloatArray,
    tail_noise: float,
    resident_count: int,
    parameter_count: int,
    sum_noise: float,
) -> ClipChoice:
    """Minimize the expected squared distance from the unclipped estimate.

    Args:
        tail_shares: the noised shares of residents above each of TAIL_THRESHOLDS.
        sum_noise: the noise in a sum of vectors with a clip norm of 1.
    """
    counts = resident_count * _extrapolate_tail(tail_shares, tail_noise)
    widths = np.gradient(_MAGNITUDES)
    excess_sums = np.cumsum((counts * widths)[::-1])[::-1]
    squared_excess_sums = 2 * np.cumsum((excess_sums * widths)[::-1])[::-1]
    noise_variances = parameter_count * (sum_noise * _MAGNITUDES) ** 2 / resident_count
    bias_variances = (_SKEW * excess_sums) ** 2 / (parameter_count * resident_count)
    losses = noise_variances + _BIAS_PENALTY * bias_variances + squared_excess_sums / resident_count
    best = losses.argmin()
    return ClipChoice(
        float(_MAGNITUDES[best]), float(noise_variances[best]), float(bias_variances[best])
    )


def _extrapolate_tail(shares: FloatArray, noise: float) -> FloatArray:
    """Return the share above each of _MAGNITUDES: measured where possible, then a power law."""
    log_thresholds = np.log(TAIL_THRESHOLDS)
    log_shares = [math.log(shares[0] if shares[0] > 3 * noise else _DEFAULT_FIRST_SHARE)]
    exponent = _DEFAULT_TAIL_EXPONENT
    for share, width in zip(shares[1:], np.diff(log_thresholds), strict=True):
        if share > 3 * noise:
            log_share = min(math.log(share), log_shares[-1])
            exponent = min(max((log_shares[-1] - log_share) / width + 1.0, 3.0), 8.0)
        else:
            log_share = min(log_shares[-1] - exponent * width, math.log(3 * noise))
        log_shares.append(log_share)
    positions = np.log(_MAGNITUDES)
    overshoots = np.maximum(positions - log_thresholds[-1], 0)
    tail: FloatArray = np.exp(
        np.interp(positions, log_thresholds, log_shares) - exponent * overshoots
    )
    return tail

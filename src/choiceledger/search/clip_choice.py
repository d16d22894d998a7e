"""Chooses the bound on residents' slopes: a lower one gives less noise but more bias."""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.search.arrays import FloatArray
from choiceledger.search.fit_statistics import TAIL_THRESHOLDS

# The part of the clipped excess that does not cancel between residents.
_SKEW = 0.25
_DEFAULT_TAIL_EXPONENT = 4.5
_DEFAULT_FIRST_SHARE = 0.12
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
    tail_shares: FloatArray, tail_noise: float, resident_count: int, unit_noise: float
) -> ClipChoice:
    """Minimize the expected squared distance from the unclipped estimate.

    Args:
        tail_shares: the noised shares of residents above each of TAIL_THRESHOLDS.
        unit_noise: the noise in the sum of each slope at a magnitude of 1.
    """
    counts = resident_count * _extrapolate_tail(tail_shares, tail_noise)
    widths = np.gradient(_MAGNITUDES)
    excess_sums = np.cumsum((counts * widths)[::-1])[::-1]
    squared_excess_sums = 2 * np.cumsum((excess_sums * widths)[::-1])[::-1]
    noise_variances = (unit_noise * _MAGNITUDES) ** 2 / resident_count
    bias_variances = (_SKEW * excess_sums) ** 2 / resident_count
    best = np.argmin(noise_variances + bias_variances + squared_excess_sums / resident_count)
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
            exponent = min(max((log_shares[-1] - log_share) / width + 0.5, 3.0), 7.0)
        else:
            log_share = min(log_shares[-1] - exponent * width, math.log(3 * noise))
        log_shares.append(log_share)
    positions = np.log(_MAGNITUDES)
    overshoots = np.maximum(positions - log_thresholds[-1], 0)
    tail: FloatArray = np.exp(
        np.interp(positions, log_thresholds, log_shares) - exponent * overshoots
    )
    return tail

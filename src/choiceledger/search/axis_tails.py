"""Estimates the far tails of residents' slopes along each whitened axis.

The slopes of a standard deviation, and of anything that few residents inform (a rare mode), have
one long tail. Clipping that tail biases the parameter by several standard errors, while a bound
wide enough for it would swamp the other parameters with noise. So each axis gets its own reach:
the largest slope that survives clipping. The counts that decide it are barely above their noise,
hence a posterior over a family of tails.
"""

import math

import numpy as np
from numpy.typing import NDArray

from choiceledger.search.arrays import FloatArray, invert_information
from choiceledger.search.clip_choice import BIAS_PENALTY
from choiceledger.search.fit_statistics import AXIS_THRESHOLDS, Measurement

# The family: share * exp(-exponent * u - 0.8 * u**2) of the residents lie beyond the first
# threshold times exp(u), on one side. Tables have one row per member and one column per slope.
_SHARES, _EXPONENTS = (
    grid.ravel() for grid in np.meshgrid(np.geomspace(1e-5, 0.04, 30), np.linspace(-0.5, 7, 16))
)
_SLOPES = AXIS_THRESHOLDS[0] * np.geomspace(1, 200, 120)
# The other axes use part of the bound, so clipping starts at this fraction of the reach.
_USABLE_REACH = 0.8
_MIN_SENSITIVITY = 0.3


def _compute_survival(slopes: FloatArray) -> FloatArray:
    u = np.log(slopes / AXIS_THRESHOLDS[0])
    log_fractions = np.minimum(-np.outer(_EXPONENTS, u) - 0.8 * u**2, 0)
    survival: FloatArray = _SHARES[:, None] * np.exp(log_fractions)
    return survival


def _integrate_tail(table: FloatArray) -> FloatArray:
    areas = table * np.gradient(_SLOPES)
    integrals: FloatArray = np.cumsum(areas[:, ::-1], axis=1)[:, ::-1] - areas / 2
    return integrals


def _compute_log_prior(median_share: float, log_deviation: float, exponent: float) -> FloatArray:
    """Return a normal density in the log of the share and the exponent, with a flat floor."""
    squares = (np.log(_SHARES / median_share) / log_deviation) ** 2 + (_EXPONENTS - exponent) ** 2
    density = np.exp(-squares / 2)
    log_prior: FloatArray = np.log(density / density.sum() + 0.003 / len(density))
    return log_prior


_BIN_SHARES = -np.diff(_compute_survival(AXIS_THRESHOLDS), append=0)
_EXCESSES = _integrate_tail(_compute_survival(_SLOPES))
_SQUARED_EXCESSES = 2 * _integrate_tail(_EXCESSES)
# Clipping at R turns a resident's contribution to the sensitivity from z**2 into z * R.
_LOST_SENSITIVITIES = _SQUARED_EXCESSES + _SLOPES * _EXCESSES
_LOST_VARIANCES = _integrate_tail(2 * _SLOPES * _compute_survival(_SLOPES))
_SHORT_PRIOR = _compute_log_prior(0.001, 1.1, 4.5)


def measure_weakness(information: float) -> float:
    """Return, from 0 to 1, how few residents inform a log-variance with that mean information.

    One well informed resident holds about 0.3. A much lower mean says that few residents hold it
    all, so that the tail is long.
    """
    return min(max(math.log(0.15 / information) / 3, 0.0), 1.0)


def _compute_spread_prior(information: float) -> FloatArray:
    """Return the prior for a log-variance's upper tail, fitted to the synthetic populations."""
    weakness = measure_weakness(information)
    return _compute_log_prior(0.012 + 0.006 * weakness, 0.4, 3.2 - 3.3 * weakness)


class AxisTails:
    """The posterior. Its slopes are whitened by `information`, which stays fixed."""

    def __init__(self, information: FloatArray, is_spread: NDArray[np.bool_]) -> None:
        self.information = information
        self._log_priors = np.tile(_SHORT_PRIOR, (len(information), 2, 1))
        variances = np.diag(invert_information(information))
        for axis in np.flatnonzero(is_spread):
            self._log_priors[axis, 1] = _compute_spread_prior(1 / variances[axis])
        self._weighted_shares = np.zeros((len(information), 2, len(AXIS_THRESHOLDS)))
        self._precisions = np.full((len(information), 1, 1), 1e-9)

    def absorb_counts(self, axes: NDArray[np.intp], signs: FloatArray, counts: Measurement) -> None:
        """Add one release, whose probes pointed along signs times the axes with those indices."""
        shares = counts.means.reshape(len(axes), 2, -1)
        precision = 1 / (counts.noise**2 + 1e-10)
        self._weighted_shares[axes] += precision * np.where(
            signs[:, None, None] > 0, shares, shares[:, ::-1]
        )
        self._precisions[axes] += precision

    def estimate_lost_variances(self, bounds: FloatArray) -> FloatArray:
        """Return what each axis's mean squared slope loses if slopes are cut off at bounds."""
        return _interpolate_rows((self._compute_posterior() @ _LOST_VARIANCES).sum(axis=1), bounds)

    def estimate_biases(self, reaches: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return what clipping removes from each mean slope, and the mean square error of that."""
        means, variances = self._tabulate_biases()
        starts = _USABLE_REACH * reaches
        return _interpolate_rows(means, starts), _interpolate_rows(variances, starts)

    def estimate_sensitivities(self, reaches: FloatArray) -> FloatArray:
        """Return the response of each clipped mean slope to its parameter, over the unclipped."""
        return _interpolate_rows(self._tabulate_sensitivities(), _USABLE_REACH * reaches)

    def choose_reaches(self, sum_noise: float, resident_count: int) -> FloatArray:
        """Minimize each axis's squared error, given the noise in a sum with a clip norm of 1."""
        variances = self._tabulate_biases()[1]
        losses = (
            (sum_noise * _SLOPES / _USABLE_REACH / resident_count) ** 2
            + BIAS_PENALTY * variances
            + (self._compute_posterior() @ _SQUARED_EXCESSES).sum(axis=1) / resident_count
        ) / self._tabulate_sensitivities() ** 2
        reaches: FloatArray = _SLOPES[losses.argmin(axis=1)] / _USABLE_REACH
        return reaches

    def _compute_posterior(self) -> FloatArray:
        """Return shape (axis_count, 2, member_count)."""
        shares = (self._weighted_shares / self._precisions)[:, :, None]
        # No member fits exactly, however small the noise.
        variances = 1 / self._precisions[..., None] + (0.2 * shares) ** 2 + 1e-4**2
        log_posterior = self._log_priors - np.sum((shares - _BIN_SHARES) ** 2 / variances, -1) / 2
        posterior: FloatArray = np.exp(log_posterior - log_posterior.max(axis=-1, keepdims=True))
        posterior /= posterior.sum(axis=-1, keepdims=True)
        return posterior

    def _tabulate_biases(self) -> tuple[FloatArray, FloatArray]:
        posterior = self._compute_posterior()
        side_means = posterior @ _EXCESSES
        means = side_means[:, 1] - side_means[:, 0]
        variances = (posterior @ _EXCESSES**2 - side_means**2).sum(axis=1)
        # The second term is the error of the family itself.
        return means, variances + 0.6 * means**2

    def _tabulate_sensitivities(self) -> FloatArray:
        posterior = self._compute_posterior()
        # A unit variance is that of slopes clipped at about the first threshold.
        variances = 1 + (posterior @ _LOST_VARIANCES[:, :1]).sum(axis=1) / 2
        losses = (posterior @ _LOST_SENSITIVITIES).sum(axis=1)
        sensitivities: FloatArray = np.maximum(1 - losses / variances, _MIN_SENSITIVITY)
        return sensitivities


def _interpolate_rows(table: FloatArray, slopes: FloatArray) -> FloatArray:
    return np.array(
        [np.interp(slope, _SLOPES, row) for slope, row in zip(slopes, table, strict=True)]
    )

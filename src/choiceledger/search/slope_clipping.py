"""Keeps track of how residents' slopes are clipped, and of what that does to the gradient."""

import numpy as np

from choiceledger.search.arrays import FloatArray, RunningMean, compute_quadratic_forms
from choiceledger.search.axis_tails import AxisTails
from choiceledger.search.clip_choice import compute_max_norm
from choiceledger.search.fit_statistics import TAIL_THRESHOLDS, Measurement
from choiceledger.search.frame import Frame
from choiceledger.search.scales import Scales

_START_SPREAD_WEIGHT = 0.7
# Counts are discarded when the unit of an axis has changed by more, as a natural logarithm.
_MAX_UNIT_CHANGE = 0.4


class SlopeClipping:
    """Methods take the current frame, which may differ from the one in which tails are counted.

    Attributes:
        weights: per axis, the factor on its slopes. An axis's reach is the bound over its weight.
        magnitude_shares: the shares of residents above each of TAIL_THRESHOLDS.
    """

    def __init__(self, frame: Frame, scales: Scales, resident_count: int) -> None:
        self._max_norm = compute_max_norm(resident_count)
        self._is_spread = scales.coordinates.is_spread
        # A lognormal coefficient's tail shortens quickly as its sigma rises, so that a full
        # correction of the bias would overshoot.
        self._corrected_shares = np.where(scales.is_sigma, 0.5, 1.0)
        self.weights = np.where(self._is_spread, _START_SPREAD_WEIGHT, 1.0)
        self.restart_counts(frame)

    def restart_counts(self, frame: Frame) -> None:
        self._tails = AxisTails(frame.information, self._is_spread)
        self.magnitude_shares = RunningMean(len(TAIL_THRESHOLDS))

    def measure_units(self, directions: FloatArray) -> FloatArray:
        """Return the unit in which the tails of the slopes along each direction are counted."""
        return np.sqrt(compute_quadratic_forms(self._tails.information, directions))

    def absorb_counts(
        self, frame: Frame, offsets: FloatArray, tail: Measurement, extremes: Measurement
    ) -> None:
        self.magnitude_shares.add((tail.means + 1) / 2, tail.noise / 2)
        self._tails.absorb_counts(*frame.locate_probes(offsets), extremes)

    def has_stale_counts(self, frame: Frame) -> bool:
        return bool(np.abs(np.log(self.measure_units(frame.axes))).max() > _MAX_UNIT_CHANGE)

    def choose_weights(
        self, frame: Frame, bound: float, sum_noise: float, resident_count: int
    ) -> None:
        """Weight down the axes whose slopes need more than bound."""
        reaches = self._tails.choose_reaches(sum_noise, resident_count)
        reaches = np.minimum(reaches * self.measure_units(frame.axes), self._max_norm)
        self.weights = np.minimum(bound / reaches, 1.0)

    def estimate_bias(self, frame: Frame, bound: float) -> tuple[FloatArray, FloatArray]:
        """Return the correction to a gradient clipped at bound, and the covariance of its error."""
        units = self.measure_units(frame.axes)
        biases, variances = self._tails.estimate_biases(bound / self.weights / units)
        # The family has no largest slope, but a finite population does.
        units *= bound / self.weights < 0.9 * self._max_norm
        correction = (self._corrected_shares * biases * units) @ frame.dual_axes
        return correction, frame.compose_covariance(variances * units**2)

    def estimate_sensitivities(self, frame: Frame, bound: float) -> FloatArray:
        units = self.measure_units(frame.axes)
        return self._tails.estimate_sensitivities(bound / self.weights / units)

    def estimate_lost_information(self, frame: Frame, slope_bound: float) -> FloatArray:
        """Return what the products of slopes lose when slopes are cut off at slope_bound."""
        units = self.measure_units(frame.axes)
        variances = self._tails.estimate_lost_variances(slope_bound / units)
        return frame.compose_covariance(variances * units**2)

    def compute_probe_metric(self, frame: Frame, curvature: FloatArray) -> FloatArray:
        """Return the metric in which curvature probes have equal lengths.

        The few residents who have a rare attribute hold all its curvature, and would be clipped
        under probes of full length. A standard deviation's curvature is spread over everyone.
        """
        return frame.scale_matrix(curvature, np.where(self._is_spread, 1.0, self.weights**-2))

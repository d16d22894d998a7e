"""Solves for the shifts of the modes' utilities that give target shares, from noised sums.

The *substitution* between two modes is the share that one loses per unit of utility that the other
gains. The derivatives of all shares in all utilities are the Laplacian matrix of the substitutions.
The logarithms of the shares are nearly linear in the utilities, so Newton's step is taken in them.

Constants exist only if every set of modes has a joint target below the share of the trips on which
one of its modes is available (Hall's condition). Otherwise Newton's step is unbounded. Levenberg's
damping limits it, and the steps then approach the reachable shares that are nearest to the targets
in Kullback-Leibler divergence: a set gets all that it can, and the other modes divide the rest in
proportion to their targets.
"""

import numpy as np
import scipy

from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.norms import MIN_SIGNAL_RATIO
from choiceledger.tasks.handlers import Flags
from choiceledger.tasks.ratios.estimates import RatioEstimate

_MIN_VALUE = 1e-9
# Relative to the derivatives that the shares would have if all trips were alike.
_DAMPING_FACTORS = (0.0, *np.geomspace(1e-4, 1e4, 81))
# A damped step that moves no share by this much is not worth another query.
_MIN_SHARE_CHANGE = 1e-3


class ShareEquations:
    """goal is the target shares, or an estimate of the observed minus the predicted shares.

    pair_scales has, for each pair of modes, the scale of the innermost nest that holds both, or 1.

    Attributes:
        step: shape (mode_count,), the shift of each utility. It is 0 unless has_constant is true.
        is_damped: whether Newton's step would have a range above max_step.
        remaining_gaps: the shares that step should give, minus their targets.
        has_significant_step: whether step moves a share by more than its noise.
        has_probable_gap: whether a share that is near its limit probably differs from its target.
    """

    def __init__(
        self,
        shares: RatioEstimate,
        substitutions: RatioEstimate,
        goal: RatioEstimate | FloatArray,
        has_constant: Flags,
        pair_scales: FloatArray,
        max_step: float,
    ) -> None:
        self._shares, self._substitutions = shares, substitutions
        self._gaps = goal if isinstance(goal, RatioEstimate) else shares
        noise = np.sqrt(self._gaps.noise_variances[0])
        self._values = values = _normalize_shares(shares.values[0], noise)
        if isinstance(goal, RatioEstimate):
            self._target_gaps = goal.values[0]
            targets = _normalize_shares(values + goal.values[0], noise)
        else:
            self._target_gaps = goal - shares.values[0]
            # A share and a target that are both below the noise cannot be told apart.
            targets = np.where(shares.values[0] < noise, np.maximum(goal, noise), goal)
        means, self._substitution_variances = _shrink_substitutions(substitutions, values)
        laplacian, log_ratios = _create_laplacian(means, len(noise)), np.log(targets / values)
        self._inverse, free = np.zeros_like(laplacian), np.ix_(has_constant, has_constant)
        self._multinomial = np.diag(values) - np.outer(values, values)
        for damping in _DAMPING_FACTORS:
            self._inverse[free] = np.linalg.pinv((laplacian + damping * self._multinomial)[free])
            self.step = self._inverse @ self._multinomial @ log_ratios
            if np.ptp(self.step) <= max_step:
                break
        self.is_damped = damping > 0
        changes = scipy.special.softmax(np.log(values) + laplacian @ self.step / values) - values
        self.remaining_gaps = changes - self._target_gaps
        min_changes = np.maximum(MIN_SIGNAL_RATIO * noise, self.is_damped * _MIN_SHARE_CHANGE)
        self.has_significant_step = bool((np.abs(changes) > min_changes).any())
        gaps = targets - values
        ranges = _compute_ranges(np.where(gaps > 0, values, 1 - values), np.diag(laplacian))
        self.has_probable_gap = bool((np.abs(changes) > np.maximum(noise, ranges / 2)).any())
        self._curvature_errors = _compute_curvature_errors(
            values, laplacian, self.step, pair_scales
        )

    def confirm_sets(self, sets: Flags, threshold: FloatArray | float) -> Flags:
        """Flag the sets of modes that have room for their joint targets, by threshold errors.

        sets has shape (set_count, mode_count).
        """
        first, second = np.triu_indices(sets.shape[1], 1)
        is_cut, variances = sets[:, first] != sets[:, second], self._gaps.noise_variances[0]
        variances = np.minimum(sets @ variances, ~sets @ variances)
        variances += is_cut @ self._substitutions.noise_variances[0]
        # The room is at least the substitution, and noise is weighed against that alone.
        cuts = is_cut @ self._substitutions.values[0]
        margins = threshold * np.sqrt(variances)
        ranges = _compute_ranges(sets @ self._values, (cuts - margins).clip(0))
        gaps = sets @ self._target_gaps
        is_confirmed: Flags = gaps < np.minimum(cuts - margins, 0) + ranges
        return is_confirmed

    def compute_parameter_responses(self) -> FloatArray:
        """Return the derivatives of step along the directions of the shares' gradients."""
        responses: FloatArray = -self._inverse @ self._shares.gradients[0]
        return responses

    def compute_gap_covariances(self) -> FloatArray:
        """Return the covariances of remaining_gaps: from noise, from all errors, and with absence.

        Only variances are released, so sampling errors get the multinomial's correlations.
        """
        size, gaps = len(self._values), self._gaps
        first, second = np.triu_indices(size, 1)
        variances = self._substitution_variances * np.square(self.step[first] - self.step[second])
        noise = _create_laplacian(variances, size)
        noise += _rescale_covariance(np.eye(size) - 1 / size, gaps.noise_variances[0])
        variances = gaps.sampling_variances[0] + np.square(self._curvature_errors)
        variances += np.square(gaps.margins[0].max(axis=1) / INTERVAL_Z)
        sampling = _rescale_covariance(self._multinomial, variances)
        absence = _rescale_covariance(self._multinomial, gaps.absence_variances[0])
        return np.cumsum([noise, sampling, absence], axis=0)

    def compute_step_covariances(self) -> FloatArray:
        """Return the same three covariances for step."""
        covariances: FloatArray = self._inverse @ self.compute_gap_covariances() @ self._inverse
        return covariances


def _compute_ranges(shares: FloatArray, derivatives: FloatArray) -> FloatArray:
    """Return a lower bound on how far each share can rise, from its derivative in its utility.

    If modes with the share s are available on a share a of the trips, that derivative is at most
    s * (1 - s / a), by the Cauchy-Schwarz inequality.
    """
    return np.asarray(shares * derivatives / np.maximum(shares - derivatives, _MIN_VALUE))


def _compute_curvature_errors(
    shares: FloatArray, laplacian: FloatArray, step: FloatArray, pair_scales: FloatArray
) -> FloatArray:
    """Return the standard deviation by which a long step may miss each target share.

    Weight the trips by one mode's probability, and draw a mode on each. The second derivative of
    that share's logarithm is the step's variance between the trips minus that within them, so their
    sum bounds it. Two shares may err in opposite directions, so the whole bound is one deviation.

    Within a nest, shares respond as a logit's do to the utilities over the nest's scale. The draw
    for a nested mode has only that scale's fraction of the probability of the modes outside.
    """
    scales = np.diag(pair_scales)[:, np.newaxis]
    weights = (np.diag(shares) - scales * laplacian).clip(0)
    weights /= weights.sum(axis=1, keepdims=True)
    divisors = np.minimum(np.square(pair_scales), scales[..., np.newaxis])
    squares = np.square(np.subtract.outer(step, step)) / divisors
    variances = np.einsum("ij,ijk,ik->i", weights, squares, weights) / 2
    # The shares add up to 1, so the mean error of their logarithms moves each of them.
    errors: FloatArray = shares * np.maximum(variances, shares @ variances) / 2
    return errors


def _normalize_shares(values: FloatArray, noise: FloatArray) -> FloatArray:
    shares: FloatArray = np.maximum(values, noise + _MIN_VALUE)
    return shares / float(shares.sum())


def _shrink_substitutions(
    estimate: RatioEstimate, shares: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return positive substitutions, and their variances.

    Those of a rare mode may be all noise. They are shrunk toward a multiple of the products of the
    shares, which they would equal if all trips were alike.
    """
    values, variances = estimate.values[0], estimate.noise_variances[0]
    pairs = np.triu_indices(len(shares), 1)
    products = np.outer(shares, shares)[pairs]
    floor = np.sqrt(variances @ np.square(products)) + _MIN_VALUE**2
    priors = products * min(max(values @ products, floor) / (products @ products), 1)
    # Two rare modes that are alone on their trips substitute far more than that.
    deviations = np.maximum(priors, np.minimum.outer(shares, shares)[pairs] / 4)
    gains = np.square(deviations) / (np.square(deviations) + variances)
    variances = gains * variances
    return np.maximum(priors + gains * (values - priors), np.sqrt(variances)), variances


def _create_laplacian(pair_weights: FloatArray, size: int) -> FloatArray:
    weights = np.zeros((size, size))
    weights[np.triu_indices(size, 1)] = pair_weights
    weights += weights.T
    laplacian: FloatArray = np.diag(weights.sum(axis=1)) - weights
    return laplacian


def _rescale_covariance(covariance: FloatArray, variances: FloatArray) -> FloatArray:
    scales = np.sqrt(variances / np.diag(covariance))
    return np.asarray(covariance * np.outer(scales, scales))

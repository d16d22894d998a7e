"""Solves for the shifts of the modes' utilities that give target shares, from noised sums.

The *substitution* between two modes is the share that one loses per unit of utility that the other
gains. The derivatives of all shares in all utilities are the Laplacian matrix of the substitutions.
The logarithms of the shares are nearly linear in the utilities, so Newton's step is taken in them.
"""

import numpy as np

from choiceledger.analysis.bounds import MIN_SIGNAL_RATIO, NORMAL_QUANTILE_95
from choiceledger.analysis.handlers import Flags
from choiceledger.analysis.ratios import RatioEstimate
from choiceledger.queries.radial_code import FloatArray

_MIN_VALUE = 1e-9
# In standard deviations of the noise.
_SATURATION_THRESHOLD = 2


class ShareEquations:
    """goal is the target shares, or an estimate of the observed minus the predicted shares.

    pair_scales has, for each pair of modes, the scale of the innermost nest that holds both, or 1.

    Attributes:
        step: shape (mode_count,), the shift of each utility. It is 0 unless has_constant is true.
        has_significant_gap: whether a share differs from its target by more than its noise.
        has_probable_gap: whether a share that is near its limit probably differs from its target.
        is_saturated: whether a share is significantly further from its target than it is
            known to be able to move.
    """

    def __init__(
        self,
        shares: RatioEstimate,
        substitutions: RatioEstimate,
        goal: RatioEstimate | FloatArray,
        has_constant: Flags,
        pair_scales: FloatArray,
    ) -> None:
        self._shares = shares
        self._gaps = goal if isinstance(goal, RatioEstimate) else shares
        margins = self._gaps.outlier_margins[0].max(axis=1) / NORMAL_QUANTILE_95
        noise = np.sqrt(self._gaps.noise_variances[0])
        self._noise_variances = np.square(noise + margins)
        self._values = _normalize_shares(shares.values[0], noise)
        if isinstance(goal, RatioEstimate):
            targets = _normalize_shares(self._values + goal.values[0], noise)
        else:
            # A share and a target that are both below the noise cannot be told apart.
            targets = np.where(shares.values[0] < noise, np.maximum(goal, noise), goal)
        self.has_significant_gap = (np.abs(targets - self._values) > MIN_SIGNAL_RATIO * noise).any()
        means, self._substitution_variances = _shrink_substitutions(substitutions, self._values)
        self._inverse, free = np.zeros((len(noise),) * 2), np.ix_(has_constant, has_constant)
        laplacian, gaps = _create_laplacian(means, len(noise)), targets - self._values
        self._inverse[free] = np.linalg.pinv(laplacian[free])
        ranges = _compute_ranges(self._values, np.diag(laplacian), gaps > 0)
        self.is_saturated = bool((np.abs(gaps) > ranges + _SATURATION_THRESHOLD * noise).any())
        self.has_probable_gap = bool(((np.abs(gaps) > noise) & (np.abs(gaps) > ranges / 2)).any())
        log_ratios = np.log(targets / self._values)
        self.step = self._inverse @ (self._values * (log_ratios - self._values @ log_ratios))
        self._curvature_errors = _compute_curvature_errors(
            self._values, laplacian, self.step, pair_scales
        )

    def compute_parameter_responses(self) -> FloatArray:
        """Return the derivatives of step along the directions of the shares' gradients."""
        responses: FloatArray = -self._inverse @ self._shares.gradients[0]
        return responses

    def compute_covariances(self) -> tuple[FloatArray, FloatArray]:
        """Return the covariance of step from privacy noise, and that with all other errors too."""
        values, gaps, inverse = self._values, self._gaps, self._inverse
        first, second = np.triu_indices(len(values), 1)
        variances = self._substitution_variances * np.square(self.step[first] - self.step[second])
        noise = _create_laplacian(variances, len(values))
        noise += _rescale_covariance(np.eye(len(values)) - 1 / len(values), self._noise_variances)
        # Only variances are released, so sampling errors get the multinomial's correlations.
        multinomial = np.diag(values) - np.outer(values, values)
        sampling = _rescale_covariance(multinomial, gaps.sampling_variances[0])
        sampling += _rescale_covariance(multinomial, np.square(self._curvature_errors))
        return inverse @ noise @ inverse, inverse @ (noise + sampling) @ inverse


def _compute_ranges(shares: FloatArray, derivatives: FloatArray, is_rising: Flags) -> FloatArray:
    """Return a lower bound on how far each share can move, from its derivative in its utility.

    If a mode with the share s is available on a share a of the trips, that derivative is at most
    s * (1 - s / a), by the Cauchy-Schwarz inequality. The same holds for all other modes together.
    """
    bases = np.where(is_rising, shares, 1 - shares)
    return np.asarray(bases * derivatives / np.maximum(bases - derivatives, _MIN_VALUE))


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
    products = np.outer(shares, shares)[np.triu_indices(len(shares), 1)]
    floor = np.sqrt(variances @ np.square(products)) + _MIN_VALUE**2
    priors = products * min(max(values @ products, floor) / (products @ products), 1)
    gains = np.square(priors) / (np.square(priors) + variances)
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

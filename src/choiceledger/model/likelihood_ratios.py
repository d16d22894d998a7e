"""The likelihood ratio statistic of a restricted model, from one fit, with its 95% interval.

It is twice the log-likelihood that the restrictions lose on the fit's own residents. Near the
estimate that is d' A d, for the restrictions' residuals d and the negative Hessian A along them.
A Wald statistic is no substitute: its covariance holds the privacy noise and the clustering, which
do not lower a likelihood. journal/restricted-criteria.md has the measurements.
"""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.model.restrictions import (
    FloatArray,
    RestrictedEstimate,
    compute_chi_squared_tail,
)

_ALPHA = 0.05
# The relative error of d' A d within the fit's confidence region, from third derivatives.
_MIN_HESSIAN_ERROR = 0.1
_BISECTION_COUNT = 60
_MAX_LOG_MULTIPLIER = 100.0


@dataclass(frozen=True)
class QuadraticModel:
    """The shape of a fit's log-likelihood. Matrices follow the model's parameters.

    Attributes:
        inverse_hessian: the inverse of the negative Hessian of all residents' log-likelihood.
        noise_covariance: that of the estimate about the maximum on those same residents.
        hessian_error: the standard deviation of the Hessian's logarithm along one direction.
    """

    inverse_hessian: FloatArray
    noise_covariance: FloatArray
    hessian_error: float


@dataclass(frozen=True)
class LikelihoodRatio:
    """The default is unknown, although no restriction can raise the likelihood."""

    value: float = math.nan
    lower: float = 0.0
    upper: float = math.inf

    def compute_criterion(self, penalty: float) -> tuple[float, tuple[float, float]]:
        """Return the difference in a criterion that charges the fit penalty, and its interval."""
        return self.value - penalty, (self.lower - penalty, self.upper - penalty)


def estimate_likelihood_ratio(
    estimate: RestrictedEstimate, quadratic: QuadraticModel
) -> LikelihoodRatio:
    loadings = estimate.residual_loadings
    inverse_hessian, noise_covariance = (
        loadings @ np.nan_to_num(matrix) @ loadings.T
        for matrix in (quadratic.inverse_hessian, quadratic.noise_covariance)
    )
    # In these axes A is the identity, and the residuals' noise is independent.
    root = np.linalg.cholesky(inverse_hessian)
    whitening = np.linalg.inv(root)
    variances, axes = np.linalg.eigh(whitening @ noise_covariance @ whitening.T)
    variances = variances.clip(np.finfo(float).eps)
    residuals = axes.T @ whitening @ estimate.residuals

    radius_squared = _compute_chi_squared_quantile(len(residuals))
    lower = _minimize_squared_norm(residuals, variances, radius_squared)
    upper = (math.hypot(*residuals) + math.sqrt(radius_squared * variances.max())) ** 2
    # The Hessian was measured within the confidence region. Beyond that fraction of the way, a
    # concave log-likelihood falls at least as steeply as at its edge, and without a known limit.
    if estimate.test.statistic > radius_squared:
        fraction = math.sqrt(radius_squared / estimate.test.statistic)
        lower, upper = lower * fraction * (2 - fraction), math.inf
    factor = math.exp(2 * math.hypot(quadratic.hessian_error, _MIN_HESSIAN_ERROR))
    value = max(float(residuals @ residuals - variances.sum()), lower)
    return LikelihoodRatio(value, lower / factor, upper * factor)


def _compute_chi_squared_quantile(degrees_of_freedom: int) -> float:
    lower, upper = 0.0, 2.0 * degrees_of_freedom + 10
    for _ in range(_BISECTION_COUNT):
        middle = (lower + upper) / 2
        is_below = compute_chi_squared_tail(degrees_of_freedom, middle) > _ALPHA
        lower, upper = (middle, upper) if is_below else (lower, middle)
    return upper


def _minimize_squared_norm(
    centre: FloatArray, variances: FloatArray, radius_squared: float
) -> float:
    """Return the least x' x for which sum((x - centre) ** 2 / variances) <= radius_squared."""
    lower, upper = -_MAX_LOG_MULTIPLIER, _MAX_LOG_MULTIPLIER
    for _ in range(_BISECTION_COUNT):
        log_multiplier = (lower + upper) / 2
        point = centre / (1 + math.exp(log_multiplier) * variances)
        is_inside = np.sum((point - centre) ** 2 / variances) <= radius_squared
        lower, upper = (log_multiplier, upper) if is_inside else (lower, log_multiplier)
    return float(point @ point)

"""The importance distribution: a mixture around the modes of each resident's posterior.

Two components have the shape of the posterior at its modes, and are antithetic where those
coincide. Two smaller, defensive ones are as wide as the prior. They bound the importance weights
where the likelihood levels off, as it does at both ends of a lognormal coefficient.

A long diary's posterior lies along a curved ridge, on which the normal coefficients follow the
lognormal ones and not their logarithms. A short diary's does not, so one component of each pair is
bent along that ridge. journal/pooled-estimator.md has the gain of each.
"""

import math
from dataclasses import dataclass

import numpy as np
from scipy.stats import qmc

from choiceledger.estimation.pooled.posterior import LaplaceApproximation
from choiceledger.model.formulas import Array, compute_softmax

# Logistic draws of this scale have heavier tails than a standard normal, and a similar centre.
_LOGISTIC_SCALE = 0.7
_DRAWS_PER_DEFENSIVE_DRAW = 8
# The ridge is followed until a lognormal coefficient has grown by the exponential of this.
_MAX_RIDGE_EXPONENT = 10.0
_EPSILON = float(np.finfo(np.float64).eps)


@dataclass(frozen=True)
class _Ridge:
    """slopes (n, K - L, L) regress the normal u on the L lognormal u, which have sigmas (L, 1)."""

    slopes: Array
    sigmas: Array

    def convert_from_search(self, deviations: Array, sign: int) -> None:
        """Apply, or with sign -1 undo, a shear of deviations from the mode, of determinant 1."""
        normal_count = self.slopes.shape[1]
        exponents = np.minimum(self.sigmas * deviations[:, normal_count:], _MAX_RIDGE_EXPONENT)
        curvatures = (np.expm1(exponents) - exponents) / self.sigmas
        deviations[:, :normal_count] += sign * self.slopes @ curvatures


@dataclass(frozen=True)
class _Component:
    approximation: LaplaceApproximation
    draws: Array
    ridge: _Ridge | None = None

    def compute_points(self) -> Array:
        points = self.approximation.compute_power(-0.5) @ self.draws
        if self.ridge:
            self.ridge.convert_from_search(points, 1)
        points += self.approximation.modes[..., None]
        return points

    def compute_log_intensities(self, points: Array) -> Array:
        """Return the logarithm of the density at points times the number of draws."""
        deviations = points - self.approximation.modes[..., None]
        if self.ridge:
            self.ridge.convert_from_search(deviations, -1)
        distances = self.approximation.compute_power(0.5) / _LOGISTIC_SCALE @ deviations
        exponents = np.copysign(distances, -1, out=distances)
        result: Array = exponents.sum(axis=1)
        # The lower bound changes nothing, and keeps `exp` from its slow path.
        factors = np.exp(np.maximum(exponents, math.log(_EPSILON), out=exponents), out=exponents)
        factors += 1
        result -= 2 * np.log(factors.prod(axis=1))
        log_scales = np.log(self.approximation.precisions / _LOGISTIC_SCALE**2) / 2
        result += log_scales.sum(axis=1, keepdims=True) + math.log(self.draws.shape[2])
        return result


def create_quantiles(random_count: int, draw_count: int) -> Array:
    """Return the Sobol points, shape (K, draw_count / 2), that all residents shift and share."""
    quantiles: Array = qmc.Sobol(random_count, seed=0).random(draw_count // 2).T.copy()
    return quantiles


def draw_points(
    first: LaplaceApproximation, second: LaplaceApproximation, sigmas: Array, quantiles: Array
) -> tuple[Array, Array]:
    """Return points (n, K, R), and log-weights (n, R) that integrate over the normal prior.

    sigmas are those of the lognormal coefficients, which come last. quantiles, shape
    (n, K, draw_count / 2), are uniform modulo 1.
    """
    fractions = np.maximum(quantiles - np.floor(quantiles), _EPSILON)
    draws = _LOGISTIC_SCALE * np.log(fractions / (1 - fractions))
    defensive_draws = [
        np.concatenate([part, -part], axis=2)
        for part in np.split(draws, _DRAWS_PER_DEFENSIVE_DRAW, axis=2)[:2]
    ]
    prior_shape = first._replace(precisions=np.ones_like(first.precisions))
    components = [_Component(first, draws), _Component(prior_shape, defensive_draws[0])]
    if len(sigmas):
        ridge = _find_ridge(first, sigmas)
        components.append(_Component(second, -draws, _find_ridge(second, sigmas)))
        components.append(_Component(_widen_along_ridge(first, ridge), defensive_draws[1], ridge))
    else:
        components.append(_Component(second, -draws))
    points = np.concatenate([component.compute_points() for component in components], axis=2)
    log_intensities = np.array([item.compute_log_intensities(points) for item in components])
    log_priors = -(np.square(points).sum(axis=1) + points.shape[1] * math.log(math.tau)) / 2
    return points, log_priors - compute_softmax(log_intensities)[1]


def _find_ridge(approximation: LaplaceApproximation, sigmas: Array) -> _Ridge:
    split = -len(sigmas)
    normal_rows = approximation.compute_power(1)[:, :split]
    slopes: Array = -np.linalg.solve(normal_rows[..., :split], normal_rows[..., split:]).astype(
        np.float64
    )
    return _Ridge(slopes, np.maximum(sigmas, _EPSILON)[:, None])


def _widen_along_ridge(approximation: LaplaceApproximation, ridge: _Ridge) -> LaplaceApproximation:
    """Give the lognormal u unit variance, and keep the others' distribution given them."""
    precision, split = approximation.compute_power(1), -len(ridge.sigmas)
    precision[:, split:, split:] = np.eye(-split) - precision[:, split:, :split] @ ridge.slopes
    eigenvalues, axes = np.linalg.eigh(precision)
    return LaplaceApproximation(approximation.modes, np.maximum(eigenvalues, _EPSILON), axes)

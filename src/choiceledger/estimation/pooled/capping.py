"""The estimate in which the influence of the most extreme residents is capped.

It solves sum_i min(1, c / r_i) s_i = 0. Here s_i is resident i's weighted score, and r_i is its
norm sqrt(s_i' H^-1 s_i) under the negative Hessian H of all residents. With k = capped_fraction
times their number, the cap c is the power mean, with exponent -3, of the r_i from rank k / 2 to
rank 3 k / 2. The norm at a single rank would jump when a group's size passes k, and no private
count is that precise. The exponent keeps a distant group that noise can hide from raising c
(journal/clipped-mean.md). All are taken at the solution. Replicating every resident equally often
changes neither c nor the estimate, so a survey stands for a resampled population.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
import scipy
from numpy.typing import NDArray

from choiceledger.estimation.pooled.derivatives import Derivatives
from choiceledger.estimation.pooled.inference import compute_whitening
from choiceledger.estimation.pooled.optimizer import Optimum, SearchSpace, compute_step
from choiceledger.model.formulas import Array

_MAX_ITERATION_COUNT = 200
# The iteration converges linearly, so its last step must be shorter than a Newton step.
_TOLERANCE_FACTOR = 0.1
_MIN_TOLERANCE = 1e-4


def solve_capped_scores(
    evaluate: Callable[..., Derivatives],
    space: SearchSpace,
    values: Array,
    tolerance: float,
    *,
    capped_fraction: float,
) -> Optimum:
    """Iterate reweighted Newton steps from values, which must be near the plain optimum.

    evaluate takes values and, optionally, flags for the residents whose Hessians it must return.
    """
    is_selected = _compute_factors(evaluate(values), space, capped_fraction)[0] < 1
    tolerance = max(_TOLERANCE_FACTOR * tolerance, _MIN_TOLERANCE)
    distances: list[float] = []
    previous_change, damping = np.zeros_like(values), 1.0
    for _ in range(_MAX_ITERATION_COUNT):
        if not (trial := evaluate(values, is_selected)).is_finite and distances:
            # The step has crossed into undefined utilities.
            previous_change, damping = previous_change / 2, damping / 2
            values = values - previous_change
            continue
        plain, last_values = trial, values
        factors, norm_gradients = _compute_factors(plain, space, capped_fraction)
        capped = _apply_factors(plain, is_selected, factors, norm_gradients)
        step = compute_step(space, values, capped, 1.0)
        distances.append(step.distance)
        if step.distance < tolerance:
            log_likelihood = plain.log_likelihood + float(plain.score @ (step.target - values))
            return Optimum(step.target, capped, log_likelihood, True, distances[0], factors)
        has_overshot = capped.score @ previous_change < 0
        damping = damping / 2 if has_overshot else min(2 * damping, 1.0)
        previous_change = damping * (step.target - values)
        values, is_selected = values + previous_change, factors < 1
    return Optimum(last_values, capped, plain.log_likelihood, False, distances[0], factors)


def hold_factors(plain: Derivatives, factors: Array) -> Derivatives:
    """Weight residents by constant factors. The capped estimate maximizes that log-likelihood."""
    scores = factors[:, None] * plain.resident_scores
    return replace(
        plain,
        log_likelihood=float(factors @ plain.resident_log_likelihoods),
        score=scores.sum(axis=0),
        score_outer_products=scores.T @ scores,
    )


def _compute_factors(
    plain: Derivatives, space: SearchSpace, capped_fraction: float
) -> tuple[Array, Array]:
    """Return min(1, c / r_i), and the derivatives of log(r_i) by s_i where that is below 1."""
    is_free = space.lower_bounds < space.upper_bounds
    whitening = compute_whitening(plain.negative_hessian[np.ix_(is_free, is_free)])[0]
    whitening = np.eye(len(is_free))[:, is_free] @ whitening
    whitened = plain.resident_scores @ whitening
    norms = np.linalg.norm(whitened, axis=1)
    bound = _compute_cap(norms, capped_fraction * len(norms))
    is_capped = norms > bound
    factors, gradients = np.ones(len(norms)), np.zeros_like(plain.resident_scores)
    factors[is_capped] = bound / norms[is_capped]
    gradients[is_capped] = whitened[is_capped] @ whitening.T / norms[is_capped, None] ** 2
    return factors, gradients


def _compute_cap(norms: Array, capped_count: float) -> float:
    """The resident with the i-th largest norm holds the ranks from i - 1 to i."""
    weights = np.diff(np.arange(len(norms) + 1).clip(capped_count / 2, 3 * capped_count / 2))
    if not weights[1:].any():
        return float(norms.max())
    return float(
        scipy.stats.pmean(np.sort(norms)[::-1][weights > 0], -3, weights=weights[weights > 0])
    )


def _apply_factors(
    plain: Derivatives, is_selected: NDArray[np.bool], factors: Array, norm_gradients: Array
) -> Derivatives:
    """The Hessian holds the factors constant, and the Jacobian holds only c and H constant."""
    scores, hessians = factors[:, None] * plain.resident_scores, plain.resident_negative_hessians
    negative_hessian = plain.negative_hessian - np.tensordot(1 - factors[is_selected], hessians, 1)
    radial_part = scores[is_selected].T @ (norm_gradients[is_selected, None] @ hessians)[:, 0]
    outer_products = scores.T @ scores
    return replace(
        plain,
        score=scores.sum(axis=0),
        negative_hessian=(negative_hessian + negative_hessian.T) / 2,
        negative_jacobian=negative_hessian - radial_part,
        score_outer_products=outer_products,
        score_covariance=outer_products,
    )

"""Covariances at the pooled optimum, and the values that have none."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.optimizer import Optimum, SearchSpace
from choiceledger.model.checks.identification import (
    RANK_TOLERANCE,
    decompose_normalized,
    find_null_space_members,
)
from choiceledger.model.formulas import Array, compute_sandwich_covariance

# A standard deviation below this, both in standard errors and in its unit, is reported as zero.
_ZERO_TOLERANCE = 0.2
# Under the model the score's variance equals the information, so this ratio is near 1.
_MIN_VARIANCE_RATIO = 1e-3
_MIN_DIRECTION_SHARE = 0.01
# Of a score test at a bound.
_MAX_RESTING_STATISTIC = 0.01


@dataclass(frozen=True)
class Inference:
    """One entry per value. Covariances are NaN for fixed, bounded and unidentified values.

    is_maximum is false, and all covariances are NaN, if the other values' Hessian is indefinite.
    """

    estimates: Array
    covariance: Array
    hessian_covariance: Array
    is_bounded: NDArray[np.bool]
    is_unidentified: NDArray[np.bool]
    is_maximum: bool


def compute_inference(space: SearchSpace, optimum: Optimum) -> Inference:
    estimates, derivatives = optimum.values.copy(), optimum.derivatives
    information = derivatives.negative_hessian
    if not derivatives.is_finite:
        unknown, flags = np.full(information.shape, np.nan), np.zeros(len(estimates), np.bool)
        return Inference(estimates, unknown, unknown, flags, flags, False)
    scales = np.maximum(np.sqrt(np.abs(np.diag(information))), 1 / space.units)
    is_zero = space.is_standard_deviation & (estimates * scales < _ZERO_TOLERANCE)
    estimates[is_zero & (space.lower_bounds == 0)] = 0
    is_bounded = (estimates <= space.lower_bounds) | (estimates >= space.upper_bounds)

    # A search may end at a bound that nothing pushes against, at the end of a flat ridge.
    products = derivatives.score_outer_products
    is_resting = np.square(derivatives.score) < _MAX_RESTING_STATISTIC * np.diag(products)
    is_resting &= ~is_zero & (space.lower_bounds < space.upper_bounds)
    is_bounded &= ~_find_flat_directions(information, products, ~is_bounded | is_resting)[0]
    is_unidentified, directions = _find_flat_directions(information, products, ~is_bounded)

    # Only the flat directions are left out. Holding their values constant would narrow the others.
    curvatures = directions.T @ information @ directions
    is_maximum = bool((np.linalg.eigvalsh(curvatures) > 0).all())
    covariances = np.full((2, *information.shape), np.nan)
    if is_maximum:
        jacobian = directions.T @ derivatives.negative_jacobian @ directions
        inverse = directions @ np.linalg.pinv(jacobian) @ directions.T
        covariances[0] = compute_sandwich_covariance(inverse, derivatives.score_covariance)
        covariances[1] = directions @ np.linalg.inv(curvatures) @ directions.T
    is_unknown = is_bounded | is_unidentified
    covariances[:, is_unknown] = covariances[:, :, is_unknown] = np.nan
    return Inference(
        estimates, covariances[0], covariances[1], is_bounded, is_unidentified, is_maximum
    )


def widen_errors(inference: Inference, factors: Array) -> Inference:
    """Multiply the standard errors by factors. An infinite one makes its value unidentified."""
    is_unidentified = inference.is_unidentified | np.isinf(factors)
    factors = np.where(is_unidentified, np.nan, factors)
    return replace(
        inference,
        covariance=inference.covariance * np.outer(factors, factors),
        hessian_covariance=inference.hessian_covariance * np.outer(factors, factors),
        is_unidentified=is_unidentified,
    )


def _find_flat_directions(
    information: Array, score_outer_products: Array, is_free: NDArray[np.bool]
) -> tuple[NDArray[np.bool], Array]:
    """Flag the free values in a direction along which no resident's likelihood changes.

    Also return the other directions, as whitened columns. Where a combination of terms predicts
    choices perfectly, or a lognormal coefficient tends to zero, the score's variance vanishes
    faster than the information.
    """
    block, flags = np.ix_(is_free, is_free), np.zeros_like(is_free)
    whitening, norms = compute_whitening(information[block])
    ratios, eigenvectors = np.linalg.eigh(whitening.T @ score_outer_products[block] @ whitening)
    directions, is_flat = whitening @ eigenvectors, ratios < _MIN_VARIANCE_RATIO
    shares = np.square(norms[:, None] * directions[:, is_flat])
    flags[is_free] = (shares / shares.sum(axis=0)).sum(axis=1) > _MIN_DIRECTION_SHARE
    flags[is_free] |= find_null_space_members(information[block])
    return flags, np.eye(len(is_free))[:, is_free] @ directions[:, ~is_flat]


def compute_whitening(information: Array) -> tuple[Array, Array]:
    """Return W such that W @ W.T is a generalized inverse of information, and its norms."""
    eigenvalues, eigenvectors, norms = decompose_normalized(information)
    is_kept = np.abs(eigenvalues) > RANK_TOLERANCE
    roots = np.sqrt(np.abs(eigenvalues[is_kept]))
    return eigenvectors[:, is_kept] / roots / norms[:, None], norms

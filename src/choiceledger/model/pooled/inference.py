"""Covariances at the pooled optimum, and the values that have none."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.formulas import Array, compute_sandwich_covariance
from choiceledger.model.identification import (
    RANK_TOLERANCE,
    decompose_normalized,
    find_null_space_members,
)
from choiceledger.model.pooled.optimizer import Optimum, SearchSpace

# A standard deviation below this, both in standard errors and in its unit, is reported as zero.
_ZERO_TOLERANCE = 0.2
# Under the model the score's variance equals the information, so this ratio is near 1.
_MIN_VARIANCE_RATIO = 1e-3
_MIN_DIRECTION_SHARE = 0.01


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
    scales = np.maximum(np.sqrt(np.abs(np.diag(information))), 1 / space.units)
    is_zero = space.is_standard_deviation & (estimates * scales < _ZERO_TOLERANCE)
    estimates[is_zero & (space.lower_bounds == 0)] = 0
    is_bounded = (estimates <= space.lower_bounds) | (estimates >= space.upper_bounds)

    is_unidentified, block = np.zeros_like(is_bounded), np.ix_(~is_bounded, ~is_bounded)
    is_unidentified[~is_bounded] = _find_flat_directions(
        information[block], derivatives.score_outer_products[block]
    )

    is_free = ~(is_bounded | is_unidentified)
    block = np.ix_(is_free, is_free)
    is_unidentified[is_free] = find_null_space_members(information[block])
    is_maximum = bool((decompose_normalized(information[block])[0] > -RANK_TOLERANCE).all())
    covariances = np.full((2, *information.shape), np.nan)
    if is_maximum:
        whitening = compute_whitening(information[block])[0]
        covariances[1][block] = whitening @ whitening.T
        jacobian = whitening.T @ derivatives.negative_jacobian[block] @ whitening
        inverse = whitening @ np.linalg.pinv(jacobian) @ whitening.T
        score_covariance = derivatives.score_covariance[block]
        covariances[0][block] = compute_sandwich_covariance(inverse, score_covariance)
    covariances[:, is_unidentified] = covariances[:, :, is_unidentified] = np.nan
    return Inference(
        estimates, covariances[0], covariances[1], is_bounded, is_unidentified, is_maximum
    )


def _find_flat_directions(information: Array, score_outer_products: Array) -> NDArray[np.bool]:
    """Flag the values in a direction along which no resident's likelihood changes.

    Where a combination of terms predicts choices perfectly, or a lognormal coefficient tends to
    zero, the score's variance vanishes faster than the information.
    """
    whitening, norms = compute_whitening(information)
    ratios, eigenvectors = np.linalg.eigh(whitening.T @ score_outer_products @ whitening)
    shares = np.square(norms[:, None] * whitening @ eigenvectors[:, ratios < _MIN_VARIANCE_RATIO])
    flags: NDArray[np.bool] = (shares / shares.sum(axis=0)).sum(axis=1) > _MIN_DIRECTION_SHARE
    return flags


def compute_whitening(information: Array) -> tuple[Array, Array]:
    """Return W such that W @ W.T is a generalized inverse of information, and its norms."""
    eigenvalues, eigenvectors, norms = decompose_normalized(information)
    is_kept = np.abs(eigenvalues) > RANK_TOLERANCE
    roots = np.sqrt(np.abs(eigenvalues[is_kept]))
    return eigenvectors[:, is_kept] / roots / norms[:, None], norms

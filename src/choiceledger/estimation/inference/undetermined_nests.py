"""Gives the other parameters intervals that hold for any value of an undetermined nest parameter.

A nest parameter is bounded, and the other estimates follow it along a ridge whose direction is
known even where noise hides the curvature along it.
"""

from dataclasses import replace

import numpy as np

from choiceledger.estimation.inference.convergence import ConvergenceStatus, check_convergence
from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.intervals import INTERVAL_Z

# The curvature that holds a parameter, over the curvature that it has with the others free.
_HOLDING_PRECISION_RATIO = 1e4
# The ridge bends, so a parameter may change by this multiple of what the tangent predicts.
_BEND_FACTOR = 1.25


def check_with_nests(
    scales: Scales, inference: Inference, is_separated: Mask, is_nest: Mask
) -> tuple[Inference, ConvergenceStatus, Mask]:
    """Return the inference and its status, and the nest parameters that are held in them.

    Determined ones are held too, if that alone gives every other parameter an interval.
    """
    status = check_convergence(scales, inference, is_separated)
    is_held = is_nest & status.is_undetermined
    if is_nest.any() and status.is_undetermined.any():
        is_tried = is_held if is_held.any() else is_nest
        held = _hold_nests(scales, inference, is_tried)
        held_status = check_convergence(scales, held, is_separated, has_held_nest=True)
        if is_held.any() or not held_status.is_undetermined[~is_tried].any():
            return held, held_status, is_tried
    return inference, status, is_held


def _hold_nests(scales: Scales, inference: Inference, is_held: Mask) -> Inference:
    """Return the inference given the parameters in is_held, with errors for their whole range."""
    basis, hessian = inference.derivatives.basis, inference.derivatives.negative_hessian
    inverse, held_axes = hessian.compose_matrix(1 / hessian.floor_values()), basis.axes[is_held]
    precision = np.linalg.inv(compute_sandwich_covariance(held_axes, inverse))
    # Each row is the ridge's step in the basis, per unit of one held parameter.
    ridges = precision @ held_axes @ inverse
    slopes = basis.axes @ ridges.T
    projection = np.eye(len(is_held))
    projection[:, is_held] -= slopes
    point = inference.point
    distances = np.maximum(point - scales.lower, scales.upper - point)[is_held]
    # The Hessian's noise turns the ridge.
    squares = distances**2 @ (ridges @ hessian.vectors) ** 2
    turn_covariance = compute_sandwich_covariance(
        basis.axes @ inverse, hessian.compose_matrix(hessian.variances @ squares)
    )
    covariance, sampling_covariance, outage_covariance = compute_sandwich_covariance(
        projection,
        np.array(
            [
                inference.covariance + turn_covariance,
                inference.sampling_covariance,
                inference.outage_covariance,
            ]
        ),
    )
    noise_variances = np.diag(covariance - sampling_covariance).clip(0, inference.noise_errors**2)
    shifts = slopes * distances * _BEND_FACTOR / INTERVAL_Z
    covariance += shifts @ shifts.T
    holding_precision = _HOLDING_PRECISION_RATIO * held_axes.T @ precision @ held_axes
    sampling_covariance[is_held] = sampling_covariance[:, is_held] = 0
    return replace(
        inference,
        derivatives=replace(
            inference.derivatives, negative_hessian=hessian.add_matrix(holding_precision)
        ),
        is_at_bound=inference.is_at_bound | is_held,
        covariance=covariance,
        standard_errors=np.sqrt(np.diag(covariance)),
        sampling_covariance=sampling_covariance,
        outage_covariance=outage_covariance,
        noise_errors=np.where(is_held, 0, np.sqrt(noise_variances)),
    )

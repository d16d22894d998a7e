"""Finds a maximum at a bound that is only local, because a multiplier may change its sign.

With w <= 0 in b * (cost + w * time), the product b * w can be negative only if b is positive. If
time matters more than cost, the likelihood is highest there, toward b = 0 and an infinite w.
"""

from itertools import compress

import numpy as np

from choiceledger.fit.convergence import INTERVAL_Z
from choiceledger.fit.inference import Inference
from choiceledger.fit.scaling import Scales
from choiceledger.fit.session import FitSession

# Of a parameter's value, by which it is taken past zero.
_OVERSHOOT = 1e-6


def find_reversed_multipliers(
    session: FitSession, scales: Scales, inference: Inference
) -> list[str]:
    """Return the parameters with whose other sign the quadratic model is higher, within bounds."""
    if not (bounds := session.reported_bounds) or not inference.is_at_bound.any():
        return []
    model, derivatives = session.model, inference.derivatives
    axes, matrix = derivatives.basis.axes, derivatives.negative_hessian.floor_matrix()
    covariance = axes @ np.linalg.solve(matrix, axes.T)
    optimum = derivatives.centre + axes @ np.linalg.solve(matrix, derivatives.compute_gradient())
    step = derivatives.basis.convert_step(inference.point - optimum)
    # Row i is the maximum with parameter i just past zero.
    changes = -_OVERSHOOT * inference.point - optimum
    points = optimum + (changes / np.diag(covariance))[:, None] * covariance
    gains = session.context.resident_count * (
        step @ matrix @ step - changes**2 / np.diag(covariance)
    )
    is_candidate = (gains > INTERVAL_Z**2) & ~inference.is_at_bound & ~scales.is_logarithmic
    is_candidate &= [name in model.nonlinear_names for name in model.parameter_names]
    values = bounds.convert(scales.coordinates.convert_to_parameters(points[is_candidate]))
    is_feasible = map(np.all, (bounds.lower <= values) & (values <= bounds.upper))
    return [*compress(compress(model.parameter_names, is_candidate), is_feasible)]

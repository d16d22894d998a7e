"""How far a measurement can be carried from its own point by a quadratic model.

The Hessian along a parameter changes by a factor of about e**2 when that parameter moves by one
unit. For most parameters such a move is dozens of standard errors. For a rare mode's constant, or
along a mixed logit's ridge, it is a few. So a measurement is discounted in those directions alone.
"""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.radial_code import FloatArray

# The measurements span at least that much of a wider interval, so they show any further fall.
_MAX_LOG_RATIO = math.log(2)


@dataclass(frozen=True)
class Nonlinearity:
    """Each array has one row for each parameter, along the axes of a basis.

    Attributes:
        scaling_matrix: times a step, the parameter's change in its units. A linear parameter's
            change counts only as far as the others do not cancel it.
        steps: the shortest whitened step that makes that change 1.
        gradient_changes: the fall of the gradient over that step.
    """

    scaling_matrix: FloatArray
    steps: FloatArray
    gradient_changes: FloatArray

    def compute_remainders(self, offsets: FloatArray) -> FloatArray:
        """Return, as columns, the independent errors of a gradient that is carried over offsets."""
        squares = TUNING.curvature_slope * (offsets @ self.scaling_matrix.T) ** 2 / 2
        remainders: FloatArray = self.gradient_changes.T * squares[..., None, :]
        return remainders

    def compute_curvature_ratios(self, steps: FloatArray) -> FloatArray:
        """Return by how much each parameter's curvature may have fallen halfway along its step.

        A gradient that is wrong by the step's worth then moves the optimum that much farther.
        """
        changes = TUNING.curvature_slope * np.abs(np.vecdot(steps, self.scaling_matrix)) / 2
        ratios: FloatArray = np.exp(np.minimum(changes, _MAX_LOG_RATIO))
        return ratios


def describe_nonlinearity(
    scales: Scales, basis: WhiteningBasis, negative_hessian: FloatArray
) -> Nonlinearity:
    unit_steps = basis.convert_step(np.diag(scales.units))
    products = unit_steps @ negative_hessian
    scaling_matrix = np.where(
        scales.is_logarithmic[:, None],
        basis.axes / scales.units[:, None],
        products / np.vecdot(products, unit_steps)[:, None],
    )
    steps: FloatArray = scaling_matrix @ np.linalg.inv(negative_hessian)
    steps /= np.vecdot(steps, scaling_matrix)[:, None]
    return Nonlinearity(scaling_matrix, steps, steps @ negative_hessian)


def widen_covariance(covariance: FloatArray, factors: FloatArray) -> FloatArray:
    """Multiply each standard error by at least its factor, along the parameter's own ridge.

    Correlated parameters widen with it, and the combinations across the ridge keep their precision.
    """
    result = covariance.copy()
    for index in np.argsort(-factors):
        variance = covariance[index, index]
        if (deficit := factors[index] ** 2 * variance - result[index, index]) > 0:
            slopes = covariance[index] / variance
            result += deficit * np.outer(slopes, slopes)
    return result

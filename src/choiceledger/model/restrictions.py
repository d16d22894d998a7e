"""Restricted models, from one fit's estimates and covariance, with Wald tests.

Under linear restrictions R x = r, the restricted estimate is the minimum-distance estimate
x - V R' (R V R')^-1 (R x - r). It reads only released numbers, so it costs no privacy budget. V
includes the clustering by resident and the privacy noise, and so do the tests.
"""

import math
import sys
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.errors import ChoiceLedgerError
from choiceledger.model.structure import Model

_RANK_TOLERANCE = 1e-9

FloatArray = NDArray[np.float64]


class RestrictionError(ChoiceLedgerError):
    """A restriction is malformed, or the fit cannot support it."""


class WaldTest(msgspec.Struct, frozen=True):
    restriction: str
    statistic: float
    degrees_of_freedom: int
    p_value: float


@dataclass(frozen=True)
class RestrictedEstimate:
    """Arrays follow model.parameters. A parameter that the restrictions fix has variance 0.

    Attributes:
        residuals: for each independent restriction, how far the fit is from satisfying it.
        residual_loadings: shape (restriction_count, parameter_count), their derivatives.
    """

    values: FloatArray
    covariance: FloatArray
    test: WaldTest
    residuals: FloatArray
    residual_loadings: FloatArray


def impose_restrictions(
    model: Model,
    values: FloatArray,
    covariance: FloatArray,
    matrix: FloatArray,
    targets: FloatArray,
    description: str = "",
) -> RestrictedEstimate:
    """Impose matrix @ values = targets. An undetermined parameter's variance is NaN."""
    is_free = np.diag(covariance) > 0
    for index in np.flatnonzero(matrix.any(axis=0) & ~is_free):
        raise RestrictionError(
            f"the fit does not determine {model.parameter_names[index]}, so it cannot be "
            "restricted; fit the restricted model instead"
        )
    # In units of standard errors, the rank does not depend on the attributes' units.
    errors = np.sqrt(np.diag(covariance)[is_free])
    point = values[is_free] / errors
    correlation = covariance[np.ix_(is_free, is_free)] / np.outer(errors, errors)
    basis, solution = _solve_constraints(matrix[:, is_free] * errors, targets)
    is_fixed = np.square(basis).sum(axis=0) > 1 - _RANK_TOLERANCE

    # The likelihood is quadratic near 0 in a variance, not in a standard deviation s. Lowering the
    # variance to t ** 2 is, to first order, a step of (s ** 2 - t ** 2) / (2 * s).
    is_deviation = np.array([parameter.is_standard_deviation for parameter in model.parameters])[
        is_free
    ]
    is_boundary = is_deviation & is_fixed & (np.abs(solution) < _RANK_TOLERANCE)
    steps = point - solution
    is_lowered = is_deviation & is_fixed & (solution >= 0) & (steps > 0)
    steps[is_lowered] *= (point + solution)[is_lowered] / (2 * point[is_lowered])
    residuals = basis @ steps
    precision = np.linalg.inv(basis @ correlation @ basis.T)
    gain = correlation @ basis.T @ precision

    restricted_values, restricted_covariance = values.copy(), covariance.copy()
    restricted_values[is_free] = errors * np.where(is_fixed, solution, point - gain @ residuals)
    # Rounding must not move a parameter that is fixed at a bound beyond it.
    bounded = np.clip(restricted_values, model.lower_bounds, model.upper_bounds)
    is_rounded = np.isclose(restricted_values, bounded, rtol=_RANK_TOLERANCE, atol=0)
    restricted_values[is_rounded] = bounded[is_rounded]
    scales = errors * ~is_fixed
    restricted_covariance[np.ix_(is_free, is_free)] = np.outer(scales, scales) * (
        correlation - gain @ basis @ correlation
    )
    statistic = float(residuals @ precision @ residuals)
    p_value = _compute_p_value(statistic, len(basis), bool(is_boundary.any()))
    test = WaldTest(description, statistic, len(basis), p_value)
    loadings = np.zeros((len(basis), len(values)))
    loadings[:, is_free] = basis / errors
    return RestrictedEstimate(restricted_values, restricted_covariance, test, residuals, loadings)


def _solve_constraints(matrix: FloatArray, targets: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return an orthonormal basis of matrix's rows, and the shortest x with matrix x = targets."""
    norms = np.linalg.norm(matrix, axis=1)
    matrix, targets = matrix / norms[:, None], targets / norms
    solution, _, rank, _ = np.linalg.lstsq(matrix, targets, rcond=_RANK_TOLERANCE)
    if not np.allclose(matrix @ solution, targets):
        raise RestrictionError("the restrictions contradict each other")
    solution[np.abs(solution) < _RANK_TOLERANCE] = 0.0
    return np.linalg.svd(matrix, full_matrices=False).Vh[:rank], solution


def compute_chi_squared_tail(degrees_of_freedom: int, statistic: float) -> float:
    """Return `scipy.special.chdtrc`, whose import would be a third of `job restrict`'s time."""
    half = max(statistic / 2, sys.float_info.min)
    orders = (order / 2 for order in range(degrees_of_freedom % 2, degrees_of_freedom, 2))
    terms = (math.exp(order * math.log(half) - half - math.lgamma(order + 1)) for order in orders)
    return min(degrees_of_freedom % 2 * math.erfc(math.sqrt(half)) + math.fsum(terms), 1.0)


def _compute_p_value(statistic: float, degrees_of_freedom: int, is_boundary: bool) -> float:
    """With a variance tested at 0, this is the upper bound of Kodde and Palm (1986)."""
    p_value = compute_chi_squared_tail(degrees_of_freedom, statistic)
    if not is_boundary:
        return p_value
    if degrees_of_freedom == 1:
        return p_value / 2
    return (p_value + compute_chi_squared_tail(degrees_of_freedom - 1, statistic)) / 2

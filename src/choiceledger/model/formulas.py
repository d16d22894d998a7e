"""Formulas that the private fit, the analyses and the pooled estimator share."""

from functools import reduce

import numpy as np
from numpy.typing import ArrayLike, NDArray

Array = NDArray[np.float64]

# Below any utility of an available alternative. It is added, because a selection would branch.
UNAVAILABLE_UTILITY = -1e100
# Keeps `exp` from overflow and from its slow path, and products of two results normal.
_MAX_EXPONENT = 300.0


def compute_softmax(utilities: Array, axis: int = 0) -> tuple[Array, Array]:
    """Return logit probabilities along axis, and the log-sum-exp, which lacks that axis.

    An unavailable alternative has utility -inf, and gets a probability below 1e-130.
    """
    maxima = utilities.max(axis=axis, keepdims=True)
    probabilities = utilities - maxima
    np.exp(np.maximum(probabilities, -_MAX_EXPONENT, out=probabilities), out=probabilities)
    totals = probabilities.sum(axis=axis, keepdims=True)
    probabilities *= 1 / totals
    return probabilities, (np.log(totals) + maxima).squeeze(axis)


def apply_to_parameters(operator: str, *operands: ArrayLike) -> Array:
    """Apply the NumPy ufunc named operator to values that are public, unlike those of a diary."""
    if operator == "exp":
        operands = (np.clip(operands[0], -_MAX_EXPONENT / 3, _MAX_EXPONENT / 3),)
    function, arrays = getattr(np, operator), [np.asarray(item, np.float64) for item in operands]
    result: Array = reduce(function, arrays) if function.nin == 2 else function(*arrays)
    return result


def transform_normals(values: ArrayLike, exponential_signs: ArrayLike) -> tuple[Array, Array]:
    """Return coefficients and their derivatives by values = location + standard_deviation * draw.

    exponential_signs, as `Coefficient.exponential_sign`, are broadcast against values.
    """
    exponentials = np.multiply(exponential_signs, apply_to_parameters("exp", values))
    is_lognormal = np.not_equal(exponential_signs, 0)
    return np.where(is_lognormal, exponentials, values), np.where(is_lognormal, exponentials, 1.0)


def compute_sandwich_covariance(jacobian: Array, covariance: Array) -> Array:
    """Return jacobian @ covariance @ jacobian.T, exactly symmetric.

    With the inverse of the negative Hessian and the covariance of the summed scores, this is the
    robust covariance of an estimate. With a function's derivatives, it is the delta method.
    """
    product = jacobian @ covariance @ jacobian.mT
    return (product + product.mT) / 2

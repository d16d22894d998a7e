"""Elementwise arithmetic whose running time does not depend on the values.

Processors are slow on subnormal numbers, and `log`, `exp` and `power` on arguments outside their
usual domain. A model could repeat such an operation thousands of times on one resident's trips, and
read a value from the node's response time. So every operand is 0, infinite, NaN or between
MIN_MAGNITUDE and MAX_MAGNITUDE, where no product or quotient is subnormal, and the library
functions see ordinary arguments only. Special results are restored by arithmetic, not by branches.
"""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.formulas import Array

MAX_MAGNITUDE = 2.0**500
MIN_MAGNITUDE = 1 / MAX_MAGNITUDE
# The exponential of this is beyond MAX_MAGNITUDE, and far from overflow.
_MAX_EXPONENT = math.log(MAX_MAGNITUDE) + 2
_OVERFLOW_FACTOR = 2.0**1023 / MAX_MAGNITUDE * 2


@np.errstate(all="ignore")
def apply_operator(operator: str, *operands: Array) -> Array:
    """Apply the NumPy ufunc named operator to operands that `limit_magnitudes` has returned."""
    function = _GUARDED_FUNCTIONS.get(operator) or getattr(np, operator)
    result = function(*operands)
    # A comparison with a missing value is missing, not false.
    return mark_missing(result, *operands) if result.dtype == np.bool else limit_magnitudes(result)


@np.errstate(over="ignore")
def limit_magnitudes(values: Array) -> Array:
    """Return a copy with 0 below MIN_MAGNITUDE, and infinities from MAX_MAGNITUDE on."""
    result = flush_to_zero(values, MIN_MAGNITUDE)
    result *= _OVERFLOW_FACTOR
    result *= 1 / _OVERFLOW_FACTOR
    return result


def flush_to_zero(values: Array, resolution: float) -> Array:
    """Round to multiples of resolution, a power of 2. Values 2**108 times larger are unchanged."""
    offset = resolution * 2.0**53
    result: Array = np.add(values, offset, dtype=np.float64)
    result -= offset
    return result


def clip_values(values: Array, lower: float | Array, upper: float | Array) -> Array:
    """Return `np.clip(values, lower, upper)`, with lower instead of NaN."""
    result: Array = np.fmax(values, lower)
    return np.fmin(result, upper, out=result)


def mark_missing(values: NDArray[np.bool | np.float64], *operands: Array) -> Array:
    """Return values as numbers, with NaN wherever an operand is NaN."""
    result = values.astype(np.float64)
    for operand in operands:
        result += np.minimum(np.abs(operand), 0)
    return result


def _compute_logarithm(values: Array) -> Array:
    logarithms: Array = np.log(clip_values(values, MIN_MAGNITUDE, MAX_MAGNITUDE))
    # Dividing by false gives an infinity of the right sign, or NaN if the dividend is 0 as well.
    logarithms *= (values >= 0) / ((values > 0) & (values < np.inf))
    return logarithms


def _compute_exponential(values: Array) -> Array:
    return mark_missing(np.exp(clip_values(values, -_MAX_EXPONENT, _MAX_EXPONENT)), values)


def _add_logarithms(total: Array, *others: Array) -> Array:
    for other in others:
        ratios = _compute_exponential(-np.abs(total - other))
        total = np.maximum(total, other) + _compute_logarithm(1 + ratios)
    return total


def _compute_power(bases: Array, exponents: Array) -> Array:
    magnitudes = clip_values(np.abs(bases), MIN_MAGNITUDE, MAX_MAGNITUDE)
    limits = _MAX_EXPONENT / np.maximum(np.abs(np.log(magnitudes)), np.finfo(np.float64).epsneg)
    # Any nonzero power of 0 or of infinity is out of range, however small the exponent.
    scaled_exponents = exponents * (1 + MAX_MAGNITUDE * (magnitudes != np.abs(bases)))
    powers = np.power(magnitudes, clip_values(scaled_exponents, -limits, limits))
    is_negative, is_odd = bases < 0, np.rint(exponents / 2) != exponents / 2
    is_real = ~is_negative | (np.rint(exponents) == exponents)
    signs = (1 - 2.0 * (is_negative & is_odd)) * is_real / is_real
    return mark_missing(powers * signs, bases, exponents)


def _compute_box_cox(logarithms: Array, exponents: Array) -> Array:
    """Return (x**exponents - 1) / exponents from log(x), which is the limit at an exponent of 0."""
    nonzero = exponents + (exponents == 0) * 2.0**-100
    arguments = clip_values(logarithms * nonzero, -_MAX_EXPONENT, _MAX_EXPONENT)
    return mark_missing(np.expm1(arguments) / nonzero, logarithms)


def _combine_conditions(is_true: NDArray[np.bool], is_false: NDArray[np.bool]) -> Array:
    """Return 1, 0, or NaN where neither holds: `0 and missing` is 0, and `1 or missing` is 1."""
    return is_true / (is_true | is_false)


_GUARDED_FUNCTIONS: dict[str, Callable[..., Array]] = {
    "log": _compute_logarithm,
    "exp": _compute_exponential,
    "logaddexp": _add_logarithms,
    "power": _compute_power,
    "boxcox": _compute_box_cox,
    "logical_and": lambda left, right: _combine_conditions(
        (np.abs(left) > 0) & (np.abs(right) > 0), (left == 0) | (right == 0)
    ),
    "logical_or": lambda left, right: _combine_conditions(
        (np.abs(left) > 0) | (np.abs(right) > 0), (left == 0) & (right == 0)
    ),
}

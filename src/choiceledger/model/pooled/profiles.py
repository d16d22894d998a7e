"""Tests that the log-likelihood falls as the standard errors claim, along curved ridges too.

A profile holds one value away from its estimate, and maximizes over the others. If the quadratic
is right, it falls by 2 at two standard errors.
"""

import math
from collections.abc import Callable, Iterable
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.formulas import Array
from choiceledger.model.pooled.optimizer import Optimum, SearchSpace

_DISTANCE = 2.0
_DECREASE = _DISTANCE**2 / 2
# Multiples of _DISTANCE. An error that is right within the first is kept, and a value that moves
# as far as the last has none.
_FACTORS = 1.25, 1.6, 2.2, 3.0, 4.0
_MIN_GAIN = 0.05


class Profiles(NamedTuple):
    """Attributes:
    error_factors: by value, what must multiply its standard error: at least 1, or infinite.
    better_values: a point with a higher log-likelihood, if a profile found one.
    """

    error_factors: Array
    better_values: Array | None = None


def trace_profiles(
    maximize: Callable[[Array, NDArray[np.bool]], Optimum],
    space: SearchSpace,
    optimum: Optimum,
    covariance: Array,
    indexes: Iterable[int],
) -> Profiles:
    """maximize takes a start and flags for the held values. covariance is the inverse Hessian."""
    errors, covariance = np.sqrt(np.diag(covariance)), np.nan_to_num(covariance)
    extents, is_traced = np.zeros(len(errors)), np.isin(range(len(errors)), list(indexes))
    for index, sign in product(np.flatnonzero(is_traced), (-1, 1)):
        if not errors[index] > 0:
            continue
        is_held, values = np.arange(len(errors)) == index, optimum.values
        tangent, previous_factor = sign * _DISTANCE * covariance[index] / errors[index], 0.0
        for factor in _FACTORS:
            start = space.apply_bounds(values + (factor - previous_factor) * tangent)
            point = maximize(start, is_held)
            decrease = optimum.log_likelihood - point.log_likelihood
            if decrease < -_MIN_GAIN:
                return Profiles(np.full(len(errors), np.inf), point.values)
            if decrease == np.inf:
                break
            shrinkage = math.sqrt(_DECREASE / max(decrease, _DECREASE))
            # Shrinkage assumes a quadratic, so it must not override another value's own profile.
            distances = shrinkage * np.abs(point.values - optimum.values)
            is_counted = is_held | ~is_traced | (decrease <= _DECREASE)
            extents = np.maximum(extents, distances * is_counted)
            is_at_bound = not space.lower_bounds[index] < start[index] < space.upper_bounds[index]
            if decrease >= _DECREASE or is_at_bound:
                break
            tangent = (point.values - values) / (factor - previous_factor)
            values, previous_factor = point.values, factor
    factors = extents / (_DISTANCE * np.where(errors > 0, errors, np.inf))
    factors[factors <= _FACTORS[0]] = 1
    factors[factors > (1 - 1e-6) * _FACTORS[-1]] = np.inf
    return Profiles(factors)

"""Tests that the log-likelihood falls as the standard errors claim, along curved ridges too.

A profile holds one value away from its estimate, and maximizes over the others. If the quadratic
is right, it falls by 2 at two standard errors.
"""

import math
from collections.abc import Callable, Iterator
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.optimizer import Optimum, SearchSpace
from choiceledger.model.formulas import Array

_DISTANCE = 2.0
_DECREASE = _DISTANCE**2 / 2
# Multiples of _DISTANCE. An error that is right within the first is kept, and a value that moves
# as far as the last has none.
_FACTORS = 1.25, 1.6, 2.2, 3.0, 4.0
# Further out, integration error alone can make a flat ridge fall.
_SIMULATED_FACTORS = _FACTORS[:-1]
_MIN_GAIN = 0.05
# A smaller gain over the estimate can be integration error. It widens the interval instead.
_MIN_SIMULATED_GAIN = 0.5
_MAX_UNCONVERGED_DECREASE = 8.0
_MIN_STEP = 0.02
_MAX_POINT_COUNT = 24

_Maximizer = Callable[[Array, NDArray[np.bool]], Optimum]


class Profiles(NamedTuple):
    """Attributes:
    extents: by value, how far it moves while the log-likelihood falls by 2. It may be infinite.
    better_values: a point with a higher log-likelihood, if a profile found one.
    """

    extents: Array
    better_values: Array | None = None


def trace_profiles(
    maximize: _Maximizer,
    space: SearchSpace,
    optimum: Optimum,
    covariance: Array,
    indexes: NDArray[np.intp],
    *,
    is_simulated: bool = False,
) -> Profiles:
    """maximize takes a start and flags for the held values. covariance is the inverse Hessian."""
    errors, covariance = np.sqrt(np.diag(covariance)), np.nan_to_num(covariance)
    extents, is_traced = np.zeros(len(errors)), np.isin(range(len(errors)), indexes)
    max_extents = (1 - 1e-6) * _FACTORS[-1] * _DISTANCE * errors
    factors = _SIMULATED_FACTORS if is_simulated else _FACTORS
    for index, sign in product(indexes, (1, -1)):
        if not extents[index] < max_extents[index]:
            continue
        is_held = np.arange(len(errors)) == index
        tangent = sign * _DISTANCE * covariance[index] / errors[index]
        distances = np.zeros(len(errors))
        for point, is_at_bound in _follow_ridge(
            maximize, space, optimum, tangent, is_held, factors
        ):
            decrease = optimum.log_likelihood - point.log_likelihood
            if decrease < -(_MIN_SIMULATED_GAIN if is_simulated else _MIN_GAIN):
                return Profiles(np.full(len(errors), np.inf), point.values)
            if decrease == np.inf:
                break
            shrinkage = math.sqrt(_DECREASE / max(decrease, _DECREASE))
            # Shrinkage assumes a quadratic, so it must not override another value's own profile.
            distances = shrinkage * np.abs(point.values - optimum.values)
            is_counted = is_held | ~is_traced | (decrease <= _DECREASE)
            extents = np.maximum(extents, distances * is_counted)
            if decrease >= _DECREASE or is_at_bound:
                break
        else:
            extents[index] = np.inf
            # Integration error grows along a flat ridge, and could hide it from another profile.
            extents[is_simulated & (distances > errors)] = np.inf
    return Profiles(np.where(extents >= max_extents, np.inf, extents))


def _follow_ridge(
    maximize: _Maximizer,
    space: SearchSpace,
    optimum: Optimum,
    tangent: Array,
    is_held: NDArray[np.bool],
    factors: tuple[float, ...],
) -> Iterator[tuple[Optimum, bool]]:
    """Yield a profile's points up to the last of factors, each with a flag for a bound."""
    values, factor, max_step = optimum.values, 0.0, math.inf
    lower, upper = space.lower_bounds[is_held], space.upper_bounds[is_held]
    for _ in range(_MAX_POINT_COUNT):
        target = min(next(item for item in factors if item > factor), factor + max_step)
        start = values + (step := target - factor) * tangent
        # A held standard deviation stops at zero, where `apply_bounds` would reflect it.
        start[is_held] = held = np.clip(start[is_held], lower, upper)
        point = maximize(space.apply_bounds(start), is_held)
        # A search that has not found its way back to the ridge is no evidence of a decrease.
        decrease = optimum.log_likelihood - point.log_likelihood
        if (
            not point.converged
            and _MAX_UNCONVERGED_DECREASE < decrease < np.inf
            and step > _MIN_STEP
        ):
            max_step = step / 2
            continue
        yield point, not lower[0] < held[0] < upper[0]
        if target == factors[-1]:
            return
        values, tangent = point.values, (point.values - values) / step
        factor, max_step = target, 1.5 * max_step


def compute_error_factors(extents: Array, covariance: Array) -> Array:
    """Return what must multiply each standard error: at least 1, or infinite."""
    errors = np.sqrt(np.diag(covariance))
    factors = np.divide(extents, _DISTANCE * errors, out=np.ones(len(errors)), where=errors > 0)
    return np.where(factors > _FACTORS[0], factors, 1.0)

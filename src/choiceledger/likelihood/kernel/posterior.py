"""A resident's unnormalized log-posterior of z under one candidate, and its derivatives."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    allocate_uninitialized,
)
from choiceledger.likelihood.kernel.packs import (
    UNAVAILABLE_LOG_ODDS,
    Pack,
    Utilities,
    build_utilities,
    compute_log_odds,
    convert_to_float32,
)
from choiceledger.likelihood.kernel.simd import (
    Vector,
    clip,
    compile_function,
    exp,
    fill_tile,
    inline_function,
    minimum,
    sum_lane_groups,
)
from choiceledger.model.data.design import Terms

# Keeps a lognormal coefficient within float32.
MAX_EXPONENT = 30.0
# Other diaries' lengths determine the padding, so it must add exactly 0, never 0 * infinity.
MAX_OFFSET = 1e38


class Candidates(NamedTuple):
    """Parameter sets, one per row."""

    utilities: Utilities  # With normal coefficients at their means, and lognormal ones at 0.
    locations: NDArray[np.float32]  # By random coefficient: mu if lognormal, and 0 if normal.
    standard_deviations: NDArray[np.float32]  # By random coefficient; not negative.
    medians: Utilities  # With every coefficient at z = 0. Valid only if none varies.


def build_candidates(terms: Terms, parameters: NDArray[np.floating]) -> Candidates:
    locations, deviations = terms.expand_parameters(parameters)
    exponents = locations[:, : terms.random_count] * np.abs(terms.exponential_signs)
    locations[:, : terms.random_count] -= exponents
    # The likelihood is even in each standard deviation.
    fields = convert_to_float32(exponents), convert_to_float32(np.abs(deviations))
    utilities = medians = build_utilities(terms, locations)
    if terms.exponential_signs.any() and not deviations.any():
        values = terms.exponential_signs * np.exp(np.minimum(exponents, MAX_EXPONENT))
        locations[:, : terms.random_count] += values
        medians = build_utilities(terms, locations)
    return Candidates(utilities, *fields, medians)


class Posterior(NamedTuple):
    """One pack under one candidate."""

    group_size: int
    exponential_signs: NDArray[np.int64]
    locations: NDArray[np.float32]
    standard_deviations: NDArray[np.float32]
    attributes: Array  # (B, K, S) tiles: log-odds per unit of each random coefficient.
    log_odds: Array  # (B, 1, S) tiles, at `Candidates.utilities`.


class Points(NamedTuple):
    """Values of z. Each array has shape (point_count, K)."""

    values: Array
    offsets: Array  # The coefficients minus those in `Candidates.utilities`.
    jacobians: Array  # The coefficients' derivatives by their latent values.


@compile_function
def create_posterior(
    pack: Pack, attributes: Array, candidates: Candidates, index: int
) -> Posterior:
    coefficients, features, term_ranges = candidates.utilities
    utilities = Utilities(coefficients, features, term_ranges[index : index + 1])
    return Posterior(
        pack.group_size,
        pack.table.exponential_signs,
        candidates.locations[index],
        candidates.standard_deviations[index],
        attributes,
        compute_log_odds(pack, utilities, UNAVAILABLE_LOG_ODDS),
    )


@compile_function
def allocate_points(arena: Arena, posterior: Posterior, point_count: int) -> Points:
    arrays = allocate_uninitialized(arena, (3, point_count, len(posterior.locations)), 1)
    return Points(arrays[0], arrays[1], arrays[2])


@compile_function
def compute_coefficients(posterior: Posterior, points: Points) -> None:
    """Fill in the offsets and jacobians from the values."""
    for k in range(len(posterior.locations)):
        sign, location = posterior.exponential_signs[k], posterior.locations[k]
        for index in range(len(points.values)):
            offset = posterior.standard_deviations[k] * points.values[index, k]
            jacobian = fill_tile(1, 1)
            if sign:
                offset = jacobian = sign * exp(minimum(location + offset, MAX_EXPONENT))
            points.offsets[index, k] = clip(offset, -MAX_OFFSET, MAX_OFFSET)
            points.jacobians[index, k] = jacobian


@inline_function
def compute_log_prior(point: Array) -> Vector:
    squared_norm = fill_tile(0, 1)
    for k in range(len(point)):
        squared_norm += point[k] * point[k]
    return -0.5 * squared_norm


@compile_function
def convert_derivatives(
    group_size: int, jacobians: Array, gradient: Array, information: Array
) -> None:
    """Turn the sums of `add_derivatives` into a diary's derivatives by the latent values.

    The information leaves out the lognormal second derivative.
    """
    for k in range(len(gradient)):
        gradient[k] = sum_lane_groups(gradient[k], group_size) * jacobians[k]
        for m in range(k + 1):
            total = sum_lane_groups(information[k, m], group_size)
            information[k, m] = information[m, k] = total * jacobians[k] * jacobians[m]

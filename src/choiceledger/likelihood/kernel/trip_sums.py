"""Sums over a diary's trips of the directions' utilities times several factors.

A factor has a value for each trip and alternative. The factors and utilities of a few blocks at a
time fit in the cache, where one matrix product per alternative multiplies them.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.kernel.arrays import (
    Array,
    add_products,
    allocate_array,
    allocate_uninitialized,
    flatten_rows,
    slice_columns,
    transpose,
)
from choiceledger.likelihood.kernel.logits import (
    add_derivatives,
    compute_mean,
    compute_probabilities,
)
from choiceledger.likelihood.kernel.packs import Pack, get_choices, order_by_alternative, sum_terms
from choiceledger.likelihood.kernel.posterior import (
    Points,
    Posterior,
    convert_derivatives,
)
from choiceledger.likelihood.kernel.probes import Probes
from choiceledger.likelihood.kernel.simd import (
    TILE_SIZE,
    compile_function,
    fill_tile,
    select_greater,
    sum_lane_groups,
)

# Trips per lane in one matrix product.
CHUNK_TRIP_COUNT = 16
_CHUNK_BLOCK_COUNT = CHUNK_TRIP_COUNT // TILE_SIZE


class HessianDraws(NamedTuple):
    """The D draws at which the Hessian is evaluated. D is 0 for a score alone."""

    points: Points
    weights: Array  # (D,)
    weight_differences: Array  # (R,): see `subsample_draws`.
    # (2, D, K): the weight times a coefficient's derivative by its latent value, and by its
    # standard deviation.
    multipliers: Array


class TripSums(NamedTuple):
    """Derivatives of the diary's log-likelihood. From draw_residuals on, they need a draw."""

    residuals: Array  # (n, N): the negative score at each of n sets of mean probabilities.
    couplings: Array  # (K, N): at the mode, the information between latent values and directions.
    draw_residuals: Array  # (D, N): each draw's negative score.
    # (2K, N): the mean information between a motion's first 2K values and the directions.
    cross_information: Array
    information: Array  # (N, N): the directions' mean information, on and above the diagonal.
    draw_gradients: Array  # (D, K), from `convert_derivatives`.
    draw_information: Array  # (D, K, K), likewise.


@compile_function
def sum_trips(
    pack: Pack,
    posterior: Posterior,
    probes: Probes,
    mean_probabilities: Array,
    mode: Points,
    draws: HessianDraws,
) -> TripSums:
    arena, starts, draw_count = pack.arena, probes.group_starts, len(draws.weights)
    random_count, direction_count = len(mode.values[0]), starts[-1]
    alternative_count = len(starts) - 1
    # The factors are in the order of the fields of `TripSums`.
    mean_count = len(mean_probabilities)
    draw_row = mean_count + random_count
    cross_row = draw_row + draw_count
    direction_row = cross_row + 2 * random_count
    row_count = direction_row + direction_count if draw_count else draw_row
    totals = allocate_array(arena, (row_count, direction_count), 1)
    gradients = allocate_array(arena, (draw_count, random_count), 1)
    information = allocate_array(arena, (draw_count, random_count, random_count), 1)
    shape = (alternative_count, row_count, _CHUNK_BLOCK_COUNT)
    factors = allocate_uninitialized(arena, shape, TILE_SIZE)
    shape = (alternative_count, starts[0], _CHUNK_BLOCK_COUNT)
    shared = allocate_uninitialized(arena, shape, TILE_SIZE)
    specific = allocate_uninitialized(arena, (direction_count, _CHUNK_BLOCK_COUNT), TILE_SIZE)
    probabilities = allocate_uninitialized(arena, (draw_count + 1, alternative_count), TILE_SIZE)
    means = allocate_uninitialized(arena, (draw_count + 1, random_count), TILE_SIZE)
    scratch = allocate_array(arena, (2, alternative_count, alternative_count), TILE_SIZE)
    unused_sums = allocate_array(arena, (draw_count + 1,), 1)
    for block in range(len(pack.columns)):
        log_odds = posterior.log_odds[block, 0]
        index, attributes = block % _CHUNK_BLOCK_COUNT, posterior.attributes[block]
        rows, columns = transpose(factors)[index], pack.columns[block]
        for j in range(alternative_count):
            for row in range(starts[0]):
                shared[j, row, index] = sum_terms(pack, block, probes.directions, row, j)
            for row in range(starts[j], starts[j + 1]):
                specific[row, index] = sum_terms(pack, block, probes.directions, row, j)
        for row in range(mean_count):
            order_by_alternative(get_choices(columns), mean_probabilities[row, block], rows[row])
        if random_count:
            compute_probabilities(attributes, log_odds, mode.offsets, probabilities, unused_sums)
            for k in range(random_count):
                means[0, k] = compute_mean(probabilities[0], attributes[k])
            _write_sensitivities(
                columns,
                attributes,
                probabilities,
                means,
                mode.jacobians,
                scratch[0, 0],
                rows[mean_count:],
            )
        if draw_count:
            compute_probabilities(
                attributes, log_odds, draws.points.offsets, probabilities, unused_sums
            )
            add_derivatives(attributes, probabilities, means, gradients, information)
            for draw in range(draw_count):
                order_by_alternative(
                    get_choices(columns), probabilities[draw], rows[draw_row + draw]
                )
            for part in range(2):
                target = rows[cross_row + part * random_count :]
                _write_sensitivities(
                    columns,
                    attributes,
                    probabilities,
                    means,
                    draws.multipliers[part],
                    scratch[0, 0],
                    target,
                )
            _write_covariances(columns, probabilities, draws.weights, scratch[0], scratch[1])
            _multiply_utilities(
                starts,
                scratch[1],
                transpose(shared)[index],
                transpose(specific)[index],
                rows[direction_row:],
            )
        if index == _CHUNK_BLOCK_COUNT - 1 or block == len(pack.columns) - 1:
            _add_chunk(starts, shared, specific, factors, direction_row, index + 1, totals)
    for row in range(row_count if pack.group_size > 1 else 0):
        for column in range(direction_count):
            totals[row, column] = sum_lane_groups(totals[row, column], pack.group_size)
    for draw in range(draw_count):
        jacobians = draws.points.jacobians[draw]
        convert_derivatives(pack.group_size, jacobians, gradients[draw], information[draw])
    return TripSums(
        totals[:mean_count],
        totals[mean_count:draw_row],
        totals[draw_row:cross_row],
        totals[cross_row:direction_row],
        totals[direction_row:],
        gradients,
        information,
    )


@compile_function
def _add_chunk(
    starts: NDArray[np.int64],
    shared: Array,
    specific: Array,
    factors: Array,
    direction_row: int,
    block_count: int,
    totals: Array,
) -> None:
    """Multiply the first block_count blocks of the directions' utilities and of the factors."""
    length = block_count * TILE_SIZE
    for j in range(len(factors)):
        right = flatten_rows(factors[j])
        result = transpose(totals[: direction_row + starts[0]])[: starts[0]]
        add_products(result, slice_columns(flatten_rows(shared[j]), 0, length), right)
        result = transpose(totals[: direction_row + starts[j + 1]])[starts[j] : starts[j + 1]]
        add_products(result, slice_columns(flatten_rows(specific), 0, length)[starts[j] :], right)


@compile_function
def _write_sensitivities(
    columns: Array,
    attributes: Array,
    probabilities: Array,
    means: Array,
    multipliers: Array,
    scratch: Array,
    target: Array,
) -> None:
    """Write (K, J): the probabilities' derivatives by the coefficients, times multipliers (n, K).

    They are summed over the n points.
    """
    for k in range(len(attributes)):
        for s in range(len(attributes[k])):
            attribute, total = attributes[k, s], fill_tile(0, TILE_SIZE)
            for draw in range(len(multipliers)):
                total += (
                    multipliers[draw, k] * probabilities[draw, s] * (attribute - means[draw, k])
                )
            scratch[s] = total
        order_by_alternative(get_choices(columns), scratch, target[k])


@compile_function
def _write_covariances(
    columns: Array, probabilities: Array, weights: Array, pairs: Array, matrix: Array
) -> None:
    """Write the mean of diag(p) - p p' to matrix, by alternative. pairs is scratch memory.

    As a sum over pairs, the diagonal stays accurate when one alternative is nearly certain.
    """
    count, choices = len(matrix), get_choices(columns)
    for s in range(1, count):
        for t in range(s):
            total = fill_tile(0, TILE_SIZE)
            for draw in range(len(weights)):
                total += weights[draw] * probabilities[draw, s] * probabilities[draw, t]
            pairs[s, t] = total
    for i in range(count):
        diagonal = fill_tile(0, TILE_SIZE)
        for j in range(i):
            # The chosen index is below j, at j, between j and i, at i, or above i.
            pair = select_greater(j, choices, pairs[i - 1, max(j - 1, 0)], pairs[count - 1, i - 1])
            pair = select_greater(choices, j, pairs[i - 1, j], pair)
            pair = select_greater(i, choices, pair, pairs[count - 1, j])
            pair = select_greater(choices, i, pairs[i, j], pair)
            diagonal += pair
            matrix[j, j] += pair
            matrix[i, j] = matrix[j, i] = 0 - pair
        matrix[i, i] = diagonal


@compile_function
def _multiply_utilities(
    starts: NDArray[np.int64], matrix: Array, shared: Array, specific: Array, target: Array
) -> None:
    """Write (N, J): matrix times the directions' utilities.

    The information is symmetric, so an alternative skips the directions of later alternatives.
    """
    for i in range(len(matrix)):
        for index in range(starts[0]):
            total = fill_tile(0, TILE_SIZE)
            for j in range(len(matrix)):
                total += matrix[i, j] * shared[index, j]
            target[index, i] = total
        for j in range(i + 1):
            factor = matrix[i, j]
            for index in range(starts[j], starts[j + 1]):
                target[index, i] = factor * specific[index]

"""Conditional importance sampling of each resident's posterior.

A resident's points are a scrambled antithetic Sobol set, digitally shifted so that it
contains the point retained from the previous call. That point was resampled by weight, so a set
occurs in proportion to its total weight, which cancels the bias of self-normalized posterior means
(iterated sampling importance resampling; Andrieu, Doucet and Holenstein 2010).

A coordinate u is stored as the float32 1 + u, and a shift as the mantissa bits that it flips.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    allocate_array,
    allocate_uninitialized,
    flatten_rows,
)
from choiceledger.likelihood.kernel.logits import (
    add_diagonal_derivatives,
    compute_probabilities,
)
from choiceledger.likelihood.kernel.posterior import (
    Points,
    Posterior,
    allocate_points,
    compute_coefficients,
    compute_log_prior,
)
from choiceledger.likelihood.kernel.proposal import Proposal, transform_quantiles
from choiceledger.likelihood.kernel.simd import (
    TILE_SIZE,
    Vector,
    absolute,
    compile_function,
    exp,
    fill_tile,
    log,
    maximum,
    minimum,
    select_greater,
    sum_lane_groups,
    xor_bits,
)
from choiceledger.likelihood.sobol import BIT_COUNT, create_sobol_generators

MAX_DRAW_COUNT = 4096
_MANTISSA_RANGE = 2**23
_SCRAMBLE_COUNT = 16
# The draws whose probabilities are stored until their weights are known.
DRAW_BATCH_SIZE = 8


class Sample(NamedTuple):
    """The last three fields are filled in only on request."""

    points: Points  # R of them.
    weights: Array  # (R,), summing to 1.
    log_likelihood: Vector
    gradients: Array  # (R, K): of the diary's log-likelihood by the latent values; 0 at weight 0.
    diagonals: Array  # (R, K): the diagonal of its negative Hessian; 0 at weight 0.
    # (2, B, S) tiles: the rivals' posterior means, then zeros for their means in a subsample.
    mean_probabilities: Array


def draw_coordinates(generator: np.random.Generator, shape: tuple[int, int]) -> NDArray[np.float32]:
    return (1 + generator.integers(_MANTISSA_RANGE, size=shape) / _MANTISSA_RANGE).astype(
        np.float32
    )


@functools.cache
def _create_sobol_bases() -> NDArray[np.uint32]:
    """Return shape (_SCRAMBLE_COUNT, log2(MAX_DRAW_COUNT), MAX_RANDOM_COUNT + 1).

    The exclusive ors of a scramble's first n rows are the shifts to its first 2**n points.
    """
    bases = []
    for seed in range(_SCRAMBLE_COUNT):
        generators = create_sobol_generators(seed)[: MAX_DRAW_COUNT.bit_length() - 1]
        basis = generators // (2**BIT_COUNT // _MANTISSA_RANGE)
        # One more linear scramble turns point 1 into the reflection u -> 1 - u.
        bases.append(basis ^ basis // (_MANTISSA_RANGE // 2) * (basis[0] ^ (_MANTISSA_RANGE - 1)))
    return np.array(bases)


def draw_scrambles(
    generator: np.random.Generator, pass_count: int, random_count: int
) -> NDArray[np.uint32]:
    """Each pass needs its own: the same shifts from another of its points give the same set."""
    bases = _create_sobol_bases()[generator.integers(_SCRAMBLE_COUNT, size=pass_count)]
    # Scrambles keep the leading bits, so a retained point would never reach some orthants.
    return np.array([basis[:, generator.permutation(random_count + 1)] for basis in bases])


def compute_shifts(bases: NDArray[np.uint32], draw_count: int) -> NDArray[np.float32]:
    """Return shape (pass_count, draw_count, K + 1): shifts from the retained point to each point.

    bases are from `draw_scrambles`. draw_count is a power of 2; the first shifts serve a lower one.
    """
    shifts = np.zeros((len(bases), draw_count, bases.shape[2]), np.uint32)
    for power in range(draw_count.bit_length() - 1):
        shifts[:, 2**power : 2 ** (power + 1)] = shifts[:, : 2**power] ^ bases[:, power, np.newaxis]
    return shifts.view(np.float32)


@compile_function
def sample_posterior(
    arena: Arena,
    posterior: Posterior,
    proposal: Proposal,
    shifts: NDArray[np.float32],
    retained: Array,
    has_derivatives: bool,
) -> Sample:
    draw_count, block_count = len(shifts), len(posterior.log_odds)
    batch_size, rival_count = min(draw_count, DRAW_BATCH_SIZE), len(posterior.log_odds[0, 0])
    points, log_weights = _generate_points(arena, posterior, proposal, shifts, retained)
    derivatives = allocate_array(arena, (2, draw_count, len(posterior.locations)), 1)
    gradients, diagonals = derivatives[0], derivatives[1]
    means = allocate_array(arena, (2, block_count * has_derivatives, rival_count), TILE_SIZE)
    shape = (max(len(means[0]), 1), batch_size, rival_count + 1)
    probabilities = allocate_uninitialized(arena, shape, TILE_SIZE)
    sums, weights = allocate_array(arena, (draw_count,), 1), allocate_array(arena, (draw_count,), 1)
    # The weights so far add up to total * exp(peak).
    peak, total = fill_tile(-3e38, 1), fill_tile(0, 1)
    for start in range(0, draw_count, batch_size):
        stop, previous_peak = start + batch_size, peak
        for block in range(block_count):
            values, attributes = probabilities[block * has_derivatives], posterior.attributes[block]
            log_odds, offsets = posterior.log_odds[block, 0], points.offsets[start:stop]
            compute_probabilities(attributes, log_odds, offsets, values, sums[start:])
            if has_derivatives:
                add_diagonal_derivatives(
                    attributes, values, gradients[start:stop], diagonals[start:]
                )
        for draw in range(start, stop):
            log_weights[draw] += sum_lane_groups(sums[draw], posterior.group_size)
            peak = maximum(peak, log_weights[draw])
        total = previous_total = total * exp(previous_peak - peak)
        for draw in range(start, stop):
            weights[draw] = exp(log_weights[draw] - peak)
            total += weights[draw]
        _update_means(
            means[0], previous_total, probabilities, weights[start:stop], maximum(total, 1)
        )
    for draw in range(draw_count):
        weights[draw] = exp(log_weights[draw] - peak) / total
    normalizer = math.log(draw_count) + 0.5 * math.log(2 * math.pi) * len(posterior.locations)
    sample = Sample(points, weights, peak + (log(total) - normalizer), gradients, diagonals, means)
    if has_derivatives:
        _convert_derivatives(posterior, sample)
    return sample


@compile_function
def _generate_points(
    arena: Arena,
    posterior: Posterior,
    proposal: Proposal,
    shifts: NDArray[np.float32],
    retained: Array,
) -> tuple[Points, Array]:
    """Return the points, and the logarithms of their prior densities over the proposal's."""
    draw_count, random_count = len(shifts), len(posterior.locations)
    points = allocate_points(arena, posterior, draw_count)
    log_ratios = allocate_uninitialized(arena, (draw_count,), 1)
    # The map is one long chain of dependent operations, so it takes a tile of draws at a time.
    tiles = allocate_array(arena, (2, random_count + 1), TILE_SIZE)
    quantiles, results = flatten_rows(tiles[0]), flatten_rows(tiles[1])
    for start in range(0, draw_count, TILE_SIZE):
        stop = min(start + TILE_SIZE, draw_count)
        for draw in range(start, stop):
            for k in range(random_count + 1):
                coordinate = xor_bits(retained[k], shifts[draw, k])
                quantiles[k, draw - start] = coordinate - (1 - 0.5 / _MANTISSA_RANGE)
        tiles[1, random_count] = transform_quantiles(
            posterior, proposal, tiles[0], tiles[1][:random_count]
        )
        for draw in range(start, stop):
            point = points.values[draw]
            for k in range(random_count):
                point[k] = results[k, draw - start]
            log_ratios[draw] = compute_log_prior(point) - results[random_count, draw - start]
    compute_coefficients(posterior, points)
    return points, log_ratios


@compile_function
def _update_means(
    means: Array, previous_total: Vector, values: Array, weights: Array, total: Vector
) -> None:
    """Include values (B, len(weights), S) in means, whose total weight was previous_total."""
    reciprocal = 1 / total
    for block in range(len(means)):
        for s in range(len(means[block])):
            mean = previous_total * means[block, s]
            for draw in range(len(weights)):
                mean += weights[draw] * values[block, draw, s]
            means[block, s] = mean * reciprocal


@compile_function
def average_probabilities(
    arena: Arena, posterior: Posterior, points: Points, weights: Array, means: Array
) -> None:
    """Add the rivals' weighted probabilities at points to means (B, S)."""
    values = allocate_uninitialized(arena, (1, len(means[0]) + 1), TILE_SIZE)
    unused_sums = allocate_array(arena, (1,), 1)
    for block in range(len(means)):
        attributes, log_odds = posterior.attributes[block], posterior.log_odds[block, 0]
        for draw in range(len(weights)):
            offsets = points.offsets[draw : draw + 1]
            compute_probabilities(attributes, log_odds, offsets, values, unused_sums)
            for s in range(len(means[block])):
                means[block, s] += weights[draw] * values[0, s]


@compile_function
def _convert_derivatives(posterior: Posterior, sample: Sample) -> None:
    """Turn the sums of `add_diagonal_derivatives` into those that `Sample` describes."""
    for draw in range(len(sample.weights)):
        gradients, diagonal = sample.gradients[draw], sample.diagonals[draw]
        for k in range(len(gradients)):
            jacobian = sample.points.jacobians[draw, k]
            gradient = sum_lane_groups(gradients[k], posterior.group_size) * jacobian
            information = sum_lane_groups(diagonal[k], posterior.group_size) * jacobian * jacobian
            if posterior.exponential_signs[k]:
                information -= gradient
            # The derivatives at a point of weight 0 may overflow.
            gradients[k] = select_greater(sample.weights[draw], 0, gradient, 0)
            diagonal[k] = select_greater(sample.weights[draw], 0, information, 0)


@compile_function
def resample_retained_point(
    weights: Array, shifts: NDArray[np.float32], uniform: Vector, retained: Array
) -> None:
    """Move the coordinates in retained to a point selected by weight. uniform = 0 keeps them."""
    for draw in range(1, len(weights)):
        uniform -= weights[draw - 1]
        for k in range(len(retained)):
            shifted = xor_bits(xor_bits(retained[k], shifts[draw - 1, k]), shifts[draw, k])
            retained[k] = select_greater(uniform, 0, shifted, retained[k])


@compile_function
def subsample_draws(
    arena: Arena, posterior: Posterior, sample: Sample, mode: Array, count: int, uniform: Vector
) -> tuple[Points, Array, Array]:
    """Return count draws and their weights. A mean over them is unbiased for that over sample.

    The third result is each draw's weight in sample minus its weight among these.

    Each run of count draws, a power of 2, is an antithetic Sobol set itself. One run is selected by
    its total weight. Selecting single draws instead can double the noise.
    """
    points, weights = allocate_points(arena, posterior, count), allocate_array(arena, (count,), 1)
    draw_count, stride = len(sample.weights) if count else 0, max(count, 1)
    remainder, selected_start, selected_total = 1 - uniform, fill_tile(0, 1), fill_tile(0, 1)
    for start in range(0, draw_count, stride):
        total = fill_tile(0, 1)
        for index in range(count):
            total += sample.weights[start + index]
        # The last run with a positive margin remains.
        margin = minimum(remainder, total)
        selected_start = select_greater(margin, 0, start, selected_start)
        selected_total = select_greater(margin, 0, total, selected_total)
        remainder -= total
    differences = allocate_uninitialized(arena, (draw_count,), 1)
    for draw in range(draw_count):
        index, source = draw % stride, sample.points.values[draw]
        distance, target = absolute(selected_start - (draw - index)), points.values[index]
        weight = select_greater(distance, 0, 0, sample.weights[draw] / selected_total)
        weights[index] += weight
        differences[draw] = sample.weights[draw] - weight
        for k in range(len(mode)):
            # The mode replaces a point of weight 0, whose derivatives may overflow.
            target[k] = select_greater(weight, 0, source[k], mode[k] if draw < count else target[k])
    compute_coefficients(posterior, points)
    return points, weights, differences

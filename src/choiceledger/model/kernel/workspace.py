"""The memory layout that the kernel's functions share.

Compiled code sees each array as a pointer to its C-ordered elements. In the shapes below, J counts
alternatives, K random coefficients, C all coefficients and R draws.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.design import Design, Terms
from choiceledger.model.kernel.simd import (
    HAS_AVX512,
    LANE_COUNT,
    Pointer,
    Tile,
    inline_function,
    load_tile,
    store_tile,
)

WIDTH = 64  # Candidates per query.
WIDE = WIDTH // LANE_COUNT  # Vectors in a tile that holds one value per candidate.
BLOCK_SIZE = LANE_COUNT  # Trips per block.
TILE_SIZE = 8 if HAS_AVX512 else 4  # Trips or draws per tile.
RANDOM_TILE = 6  # Random coefficients per tile of derivatives.
_UNAVAILABLE_UTILITY = -1e37


class Layout(NamedTuple):
    """A model's terms. A block holds one row of 16 trips per feature, then the chosen indexes.

    Alternative j has terms term_starts[j]:term_starts[j + 1]: those of random coefficients up to
    random_stops[j], of other coefficients up to parameter_stops[j], and then constant offsets.
    """

    alternative_count: int
    random_count: int
    coefficient_count: int
    padded_random_count: int  # A multiple of RANDOM_TILE.
    term_count: int  # Without the availability terms, which follow each alternative's own.
    expansion_length: int  # Of the expansion point, the gradient and the information together.
    block_length: int
    term_starts: Pointer
    random_stops: Pointer
    parameter_stops: Pointer
    term_offsets: Pointer  # Of the term's row within a block.
    term_coefficients: Pointer
    exponential_signs: Pointer


class Workspace(NamedTuple):
    """One query's candidates, and scratch memory for one resident at a time."""

    lane_count: int  # The loops over trips skip the lanes from here on; a multiple of 16.
    draw_count: int  # A multiple of 16, or 1 without random coefficients.
    locations: Pointer  # (C, WIDTH)
    spreads: Pointer  # (K, WIDTH)
    changes: Pointer  # (C, WIDTH): coefficients minus candidate 0's, at the proposal's centre.
    # The expansion of the diary's log-likelihood in the coefficients, under candidate 0.
    coefficients: Pointer  # (C,): the expansion point.
    gradient: Pointer  # (K,)
    chosen_totals: Pointer  # (C,): the diary's totals of the chosen alternatives' attributes,
    relative_totals: Pointer  # (C,): and the same minus alternative 0's.
    information: Pointer  # (C, K): minus the second derivatives.
    partial_sums: Pointer  # (C + 1, padded K, 16): information and gradient, by lane.
    attributes: Pointer  # (J, padded K, 16)
    newton_state: Pointer  # (2, K)
    # Each candidate's Gaussian approximation of the posterior, in standardized variables.
    gradient_changes: Pointer  # (K, WIDTH)
    jacobians: Pointer  # (K, WIDTH): coefficients by standardized variables.
    factor: Pointer  # (K, K, WIDTH): Cholesky factor of the precision, with inverted diagonal.
    means: Pointer  # (K, WIDTH)
    centres: Pointer  # (K, WIDTH): the coefficients of the draw 0.
    exponents: Pointer  # (K, WIDTH): the logarithms of lognormal centres.
    by_coefficient: Pointer  # (K, TILE_SIZE, 16) or (K, WIDTH): intermediate values.
    # Draws.
    strata: Pointer  # (R,)
    quantiles: Pointer  # (R, K)
    draws: Pointer  # (R, K)
    draw_coefficients: Pointer  # (R, K, WIDTH)
    # The terms of a draw's log-weight. Those that all candidates share are float64.
    shared_log_weights: Pointer  # (R,): minus the draw's log-density.
    log_priors: Pointer  # (R, WIDTH): with the determinant of the map from the draw.
    log_likelihoods: Pointer  # (R,): under candidate 0.
    log_ratios: Pointer  # (R, WIDTH): log-likelihoods minus candidate 0's.
    # The loops over trips.
    constant_changes: Pointer  # (J, WIDTH): the change in utility that a resident's trips share.
    varying_starts: Pointer  # (J + 1,): as `term_starts`, for the terms that vary by trip,
    varying_offsets: Pointer  # (term_count,): their `term_offsets`,
    varying_changes: Pointer  # (term_count, WIDTH): and their `changes`.
    base_utilities: Pointer  # (J, 16)
    fixed_utilities: Pointer  # (16, J, WIDTH)
    odds_changes: Pointer  # (J, WIDE, 16 trips, 16)
    probabilities: Pointer  # (16, J, 16)
    lane_values: Pointer  # (WIDTH,)
    distances: Pointer  # (WIDTH,): positive for candidates that the factorized loop cannot serve.
    candidate_totals: Pointer  # (R,): the log-likelihoods of one such candidate.
    products: Pointer  # (R, lane_count)
    selected_draws: Pointer  # (R / 16, K, 16)
    draw_gradients: Pointer  # (R / 16, K, 16)


def build_layout(terms: Terms, alternative_count: int) -> Layout:
    # Availability is one more offset per alternative: 0, or a utility that is never chosen.
    indexes = np.arange(alternative_count)
    offset_coefficient = terms.coefficient_count - 1
    keys = np.concatenate([terms.alternatives, indexes]) * terms.coefficient_count
    keys += np.concatenate([terms.coefficients, np.full(alternative_count, offset_coefficient)])
    rows = np.concatenate([terms.features, len(terms.expressions) + indexes])
    order = np.argsort(keys, kind="stable")
    keys, first_keys = keys[order], np.arange(alternative_count + 1) * terms.coefficient_count
    return Layout(
        alternative_count,
        terms.random_count,
        terms.coefficient_count,
        -(-terms.random_count // RANDOM_TILE) * RANDOM_TILE,
        len(terms.features),
        (terms.coefficient_count + 1) * (terms.random_count + 1) - 1,
        (len(terms.expressions) + alternative_count + 1) * BLOCK_SIZE,
        np.searchsorted(keys, first_keys),
        np.searchsorted(keys, first_keys + terms.random_count),
        np.searchsorted(keys, first_keys + offset_coefficient),
        rows[order] * BLOCK_SIZE,
        keys % terms.coefficient_count,
        terms.exponential_signs.astype(np.float32),
    )


def pack_blocks(design: Design) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
    """Return the blocks, shape (block_count, row_count, 16), and each resident's first block.

    A diary's last block is padded with trips that have one alternative, and so probability 1.
    """
    trip_counts = np.diff(design.offsets)
    block_offsets = np.cumulative_sum(-(-trip_counts // BLOCK_SIZE), include_initial=True)
    shifts = block_offsets[:-1] * BLOCK_SIZE - design.offsets[:-1]
    slots = np.arange(len(design.chosen)) + np.repeat(shifts, trip_counts)
    feature_count = len(design.features)
    row_count = feature_count + len(design.available) + 1
    blocks = allocate_aligned(int(block_offsets[-1]), row_count, BLOCK_SIZE)
    blocks[:, feature_count + 1 : -1] = _UNAVAILABLE_UTILITY
    positions = slots // BLOCK_SIZE * row_count * BLOCK_SIZE + slots % BLOCK_SIZE
    penalties = ~design.available * np.float32(_UNAVAILABLE_UTILITY)
    for index, row in enumerate([*design.features, *penalties, design.chosen]):
        blocks.reshape(-1)[index * BLOCK_SIZE :][positions] = row
    return blocks, block_offsets


def allocate_aligned(*shape: int) -> NDArray[np.float32]:
    """Return zeros that start on a cache line, so that no vector straddles two."""
    size = math.prod(shape)
    buffer = np.zeros(size + LANE_COUNT, np.float32)
    start = -buffer.ctypes.data // buffer.itemsize % LANE_COUNT
    return buffer[start : start + size].reshape(shape)


def allocate_workspace(layout: Layout, draw_count: int) -> Workspace:
    alternative_count, random_count, coefficient_count, padded_count = layout[:4]
    return Workspace(
        lane_count=WIDTH,
        draw_count=draw_count,
        locations=allocate_aligned(coefficient_count, WIDTH),
        spreads=allocate_aligned(random_count, WIDTH),
        changes=allocate_aligned(coefficient_count, WIDTH),
        coefficients=allocate_aligned(coefficient_count),
        gradient=allocate_aligned(random_count),
        chosen_totals=allocate_aligned(coefficient_count),
        relative_totals=allocate_aligned(coefficient_count),
        information=allocate_aligned(coefficient_count, random_count),
        partial_sums=allocate_aligned(coefficient_count + 1, padded_count, LANE_COUNT),
        attributes=allocate_aligned(alternative_count, padded_count, LANE_COUNT),
        newton_state=allocate_aligned(2, random_count),
        gradient_changes=allocate_aligned(random_count, WIDTH),
        jacobians=allocate_aligned(random_count, WIDTH),
        factor=allocate_aligned(random_count, random_count, WIDTH),
        means=allocate_aligned(random_count, WIDTH),
        by_coefficient=allocate_aligned(random_count, TILE_SIZE, LANE_COUNT),
        centres=allocate_aligned(random_count, WIDTH),
        exponents=allocate_aligned(random_count, WIDTH),
        strata=np.zeros(draw_count, np.int64),
        quantiles=np.zeros((draw_count, random_count)),
        draws=allocate_aligned(draw_count, random_count),
        draw_coefficients=allocate_aligned(draw_count, random_count, WIDTH),
        shared_log_weights=np.zeros(draw_count + draw_count % 2),
        log_priors=allocate_aligned(draw_count, WIDTH),
        log_likelihoods=np.zeros(draw_count),
        log_ratios=allocate_aligned(draw_count, WIDTH),
        constant_changes=allocate_aligned(alternative_count, WIDTH),
        varying_starts=np.zeros(alternative_count + 1, np.int64),
        varying_offsets=np.zeros(layout.term_count, np.int64),
        varying_changes=allocate_aligned(layout.term_count, WIDTH),
        base_utilities=allocate_aligned(alternative_count, BLOCK_SIZE),
        fixed_utilities=allocate_aligned(BLOCK_SIZE, alternative_count, WIDTH),
        odds_changes=allocate_aligned(alternative_count, WIDE, BLOCK_SIZE, LANE_COUNT),
        probabilities=allocate_aligned(BLOCK_SIZE, alternative_count, LANE_COUNT),
        lane_values=allocate_aligned(WIDTH),
        distances=allocate_aligned(WIDTH),
        candidate_totals=np.zeros(draw_count),
        products=allocate_aligned(draw_count, WIDTH),
        selected_draws=allocate_aligned(draw_count, random_count),
        draw_gradients=allocate_aligned(draw_count, random_count),
    )


@inline_function
def load_vector(pointer: Pointer, index: int) -> Tile:
    return load_tile(pointer + index * LANE_COUNT, 1, 0)


@inline_function
def store_vector(pointer: Pointer, index: int, vector: Tile) -> None:
    store_tile(pointer + index * LANE_COUNT, 0, vector)


@inline_function
def add_to_vector(pointer: Pointer, index: int, vector: Tile) -> None:
    store_vector(pointer, index, load_vector(pointer, index) + vector)


@inline_function
def load_wide(pointer: Pointer, index: int) -> Tile:
    """Load row `index` of an array with one column per candidate."""
    return load_tile(pointer + index * WIDTH, WIDE, LANE_COUNT)


@inline_function
def store_wide(pointer: Pointer, index: int, tile: Tile) -> None:
    store_tile(pointer + index * WIDTH, LANE_COUNT, tile)


@inline_function
def load_lanes(pointer: Pointer, index: int, lane: int) -> Tile:
    """Load 16 candidates from row `index` of an array with one column per candidate."""
    return load_tile(pointer + (index * WIDTH + lane), 1, 0)


@inline_function
def load_draw_tile(pointer: Pointer, index: int) -> Tile:
    return load_tile(pointer + index * TILE_SIZE * LANE_COUNT, TILE_SIZE, LANE_COUNT)


@inline_function
def store_draw_tile(pointer: Pointer, index: int, tile: Tile) -> None:
    store_tile(pointer + index * TILE_SIZE * LANE_COUNT, LANE_COUNT, tile)

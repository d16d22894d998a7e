"""Copies residents' trips into SIMD lanes, and computes utilities from them.

A pack holds residents whose diaries have similar stored lengths. Each takes `group_size` adjacent
lanes, which divide the trips among them and hold equal copies of every other value.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    allocate_array,
    allocate_uninitialized,
    broadcast_values,
    flatten_rows,
    get_lane_pointer,
    load_tiles,
    load_vector,
    transpose,
    transpose_lanes,
)
from choiceledger.likelihood.kernel.simd import (
    LANE_COUNT,
    TILE_SIZE,
    Tile,
    add_vectors,
    compile_function,
    exp,
    fill_tile,
    inline_function,
    log,
    maximum,
    multiply_outer,
    multiply_vectors,
    select_greater,
)
from choiceledger.model.data.design import Design, Terms
from choiceledger.model.data.interruptions import iterate_trip_chunks

UNAVAILABLE_LOG_ODDS = -1e37


class Utilities(NamedTuple):
    """Several sets of coefficients for a model's utilities: a sparse matrix with a set per row."""

    coefficients: NDArray[np.float32]  # The terms that are not 0, by row and then by alternative.
    features: NDArray[np.int64]  # Each term's column in a pack.
    # (row_count, J, 2): the start and stop of an alternative's terms.
    term_ranges: NDArray[np.int64]


class TripTable(NamedTuple):
    """A node's trips and the terms of a model's utilities."""

    # By trip: the features, the rivals' availability, the choice. Rows of zeros follow the trips.
    values: NDArray[np.float32]
    offsets: NDArray[np.int64]  # As in `Diaries`.
    random_terms: Utilities  # K rows: 1 for that random coefficient's terms, else 0.
    merged_random_terms: Utilities  # The sum of those rows.
    random_indexes: NDArray[np.int64]  # The coefficient of each term in that sum.
    exponential_signs: NDArray[np.int64]


class Pack(NamedTuple):
    table: TripTable
    arena: Arena
    group_size: int
    columns: Array  # (B, column_count) tiles. Padding is a trip of zeros, which has no rival.


def convert_to_float32(values: ArrayLike) -> NDArray[np.float32]:
    # Another memory order would make Numba compile the kernel again.
    return np.array(values, np.float32, order="C")


def build_utilities(terms: Terms, coefficients: NDArray[np.floating], width: int = 1) -> Utilities:
    """coefficients has shape (set_count, coefficient_count). Its zeros save work, so are public.

    Each row of the result holds width sets, so each of its terms has that many coefficients.
    """
    values = np.zeros((-(-len(coefficients) // width), width, len(terms.features)), np.float32)
    sets = values.reshape(len(values) * width, len(terms.features))
    sets[: len(coefficients)] = coefficients[:, terms.coefficients]
    rows, indexes = np.nonzero(values.any(axis=1))
    keys = rows * terms.alternative_count + terms.alternatives[indexes]
    cells = np.arange(len(values) * terms.alternative_count).reshape(-1, terms.alternative_count, 1)
    ranges = np.searchsorted(keys, cells + np.arange(2))
    return Utilities(values[rows, :, indexes].ravel(), terms.features[indexes], ranges)


def build_trip_table(design: Design, terms: Terms) -> TripTable:
    feature_count, trip_count = design.features.shape
    # Rival s is alternative s below the chosen index, and alternative s + 1 from there on.
    is_below = np.arange(terms.alternative_count - 1, dtype=np.int8)[:, np.newaxis] < design.chosen
    available = (is_below & design.available[:-1]) | (~is_below & design.available[1:])
    shape = trip_count + LANE_COUNT, feature_count + terms.alternative_count
    values = np.zeros(shape, np.float32)
    parts = design.features.T, available.T, design.chosen[:, np.newaxis]
    for trips in iterate_trip_chunks(trip_count):
        np.concatenate([part[trips] for part in parts], axis=1, out=values[trips])
    units = np.eye(terms.random_count, terms.coefficient_count)
    return TripTable(
        values,
        np.array(design.offsets, np.int64),
        build_utilities(terms, units),
        build_utilities(terms, units.sum(axis=0, keepdims=True)),
        terms.coefficients[terms.coefficients < terms.random_count],
        terms.exponential_signs.astype(np.int64),
    )


@compile_function
def load_pack(table: TripTable, arena: Arena, rows: NDArray[np.int64], group_size: int) -> Pack:
    column_count, trip_count = table.values.shape[1], 0
    for row in rows:
        trip_count = max(trip_count, table.offsets[row + 1] - table.offsets[row])
    block_count = -(-trip_count // (group_size * TILE_SIZE))
    columns = allocate_uninitialized(arena, (block_count, column_count), TILE_SIZE)
    squares = allocate_array(arena, (-(-column_count // LANE_COUNT), LANE_COUNT), 1)
    for position in range(block_count * TILE_SIZE):
        for index in range(len(rows)):
            start = table.offsets[rows[index]] + position * group_size
            stop = table.offsets[rows[index] + 1]
            for member in range(group_size):
                trip = start + member if start + member < stop else table.offsets[-1]
                for part in range(len(squares)):
                    vector = load_vector(table.values, trip * column_count + part * LANE_COUNT)
                    squares[part, index * group_size + member] = vector
        target = transpose(flatten_rows(columns[position // TILE_SIZE]))[position % TILE_SIZE]
        for part in range(len(squares)):
            transpose_lanes(squares[part], target[part * LANE_COUNT :])
    return Pack(table, arena, group_size, columns)


@compile_function
def load_resident_values(
    pack: Pack, source: NDArray[np.float32], indexes: NDArray[np.int64]
) -> Array:
    """Return one vector per column of source. indexes holds each resident's row in source."""
    values = allocate_array(pack.arena, (source.shape[1],), 1)
    target = get_lane_pointer(values)
    for lane in range(len(indexes) * pack.group_size):
        row = indexes[lane // pack.group_size]
        for column in range(source.shape[1]):
            target[column * LANE_COUNT + lane] = source[row, column]
    return values


@compile_function
def store_resident_values(
    pack: Pack, values: Array, target: NDArray[np.float32], indexes: NDArray[np.int64]
) -> None:
    """Invert `load_resident_values`."""
    square = allocate_uninitialized(pack.arena, (LANE_COUNT,), 1)
    for start in range(0, target.shape[1], LANE_COUNT):
        transpose_lanes(values[start:], square)
        for index in range(len(indexes)):
            source = get_lane_pointer(square[index * pack.group_size :])
            part = target[indexes[index], start : start + LANE_COUNT]
            for column in range(len(part)):
                part[column] = source[column]


@inline_function
def get_choices(columns: Array) -> Tile:
    """columns is one block of `Pack.columns`."""
    return columns[len(columns) - 1]


@inline_function
def sum_terms(pack: Pack, block: int, utilities: Utilities, row: int, alternative: int) -> Tile:
    # Unsigned indexes spare Numba's tests for negative ones.
    bounds = utilities.term_ranges[np.uint64(row), np.uint64(alternative)]
    columns, utility = pack.columns[block], fill_tile(0, TILE_SIZE)
    for term in range(bounds[0], bounds[1]):
        index = np.uint64(term)
        utility += utilities.coefficients[index] * columns[utilities.features[index]]
    return utility


@inline_function
def sum_tiled_terms(
    pack: Pack, block: int, utilities: Utilities, row: int, alternative: int
) -> Tile:
    """As `sum_terms`, for rows of TILE_SIZE sets. Their sums are independent, so they overlap."""
    bounds = utilities.term_ranges[np.uint64(row), np.uint64(alternative)]
    columns, zeros = pack.columns[block], fill_tile(0, TILE_SIZE)
    tiles = multiply_outer(zeros, zeros)
    for term in range(bounds[0], bounds[1]):
        coefficients = broadcast_values(utilities.coefficients, TILE_SIZE * term)
        tiles += multiply_outer(coefficients, columns[utilities.features[np.uint64(term)]])
    return tiles


@inline_function
def add_random_terms(pack: Pack, block: int, values: Array, alternative: int, tiles: Tile) -> Tile:
    """Add the terms of random coefficients, values (K, TILE_SIZE), to `sum_tiled_terms`."""
    terms, columns = pack.table.merged_random_terms, pack.columns[block]
    bounds = terms.term_ranges[0, np.uint64(alternative)]
    for term in range(bounds[0], bounds[1]):
        index = np.uint64(term)
        coefficients = load_tiles(values[pack.table.random_indexes[index]], 0, TILE_SIZE)
        tiles += multiply_outer(coefficients, columns[terms.features[index]])
    return tiles


@compile_function
def compute_log_odds(pack: Pack, utilities: Utilities, unavailable: float) -> Array:
    """Return (B, row_count, S) tiles: each rival's log-probability minus the chosen alternative's.

    That is the difference of their utilities. `unavailable` is the result for an unavailable rival.
    """
    row_count, rival_count = len(utilities.term_ranges), utilities.term_ranges.shape[1] - 1
    shape = (len(pack.columns), row_count, rival_count)
    log_odds = allocate_uninitialized(pack.arena, shape, TILE_SIZE)
    values = allocate_uninitialized(pack.arena, (rival_count + 1,), TILE_SIZE)
    for block in range(len(pack.columns)):
        columns = pack.columns[block]
        available = columns[len(columns) - rival_count - 1 :]
        choices = get_choices(columns)
        for row in range(row_count):
            chosen = fill_tile(0, TILE_SIZE)
            for j in range(rival_count + 1):
                utility = values[j] = sum_terms(pack, block, utilities, row, j)
                chosen = select_greater(j, choices, chosen, utility)
            for s in range(rival_count):
                rival = select_greater(choices, s, values[s], values[s + 1]) - chosen
                log_odds[block, row, s] = select_greater(available[s], 0, rival, unavailable)
    return log_odds


@compile_function
def add_log_likelihoods(pack: Pack, utilities: Utilities, sums: Array) -> None:
    """Add each lane's log-likelihood under each row of utilities to sums.

    A block serves all rows while it is in the first-level cache, and no probability is stored.
    """
    rival_count = utilities.term_ranges.shape[1] - 1
    values = allocate_uninitialized(pack.arena, (rival_count + 1,), TILE_SIZE)
    for block in range(len(pack.columns)):
        columns = pack.columns[block]
        available, choices = columns[len(columns) - rival_count - 1 :], get_choices(columns)
        for row in range(len(sums)):
            chosen = peak = fill_tile(0, TILE_SIZE)
            for j in range(rival_count + 1):
                utility = values[j] = sum_terms(pack, block, utilities, row, j)
                chosen = select_greater(j, choices, chosen, utility)
            for s in range(rival_count):
                rival = select_greater(choices, s, values[s], values[s + 1]) - chosen
                rival = values[s] = select_greater(available[s], 0, rival, UNAVAILABLE_LOG_ODDS)
                peak = maximum(peak, rival)
            total = exp(0 - peak)
            for s in range(rival_count):
                total += exp(values[s] - peak)
            sums[row] -= add_vectors(peak) + log(multiply_vectors(total))


@inline_function
def order_by_alternative(choices: Tile, values: Array, target: Array) -> None:
    """Write the rivals' values (S,) to target (J,), so that each trip sums to 0."""
    rival_count, remainder = len(target) - 1, fill_tile(0, TILE_SIZE)
    for s in range(rival_count):
        remainder -= values[s]
    # This is alternative s's value, unless the chosen index is above s.
    value = remainder
    for s in range(rival_count):
        rival = values[s]
        target[s] = select_greater(choices, s, rival, value)
        value = select_greater(choices, s, remainder, rival)
    target[rival_count] = value

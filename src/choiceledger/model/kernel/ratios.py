"""The factorized loop's innermost part: running products of probability ratios.

It costs one multiply-add per (trip, alternative, candidate, draw). To reach that rate it must load
fewer vectors than it multiplies, so a tile spans all candidates and several draws, and it is
compiled for each number of candidate vectors.
"""

from typing import Any

from choiceledger.model.kernel.simd import (
    HAS_AVX512,
    LANE_COUNT,
    broadcast_tile,
    compile_function,
    fill_tile,
    inline_function,
    load_tile,
    log,
    repeat_vectors,
    store_tile,
)
from choiceledger.model.kernel.workspace import (
    BLOCK_SIZE,
    WIDTH,
    Workspace,
    add_to_vector,
    load_vector,
    store_vector,
)


def _define_multiplication(vector_count: int, draw_tile: int) -> Any:
    tile_size = vector_count * draw_tile

    @inline_function
    def multiply_tiles(work: Workspace, size: int, first_draw: int, alternative_count: int) -> None:
        for draw in range(0, LANE_COUNT, draw_tile):
            target = work.products + (first_draw + draw) * vector_count * LANE_COUNT
            product = load_tile(target, tile_size, LANE_COUNT)
            for trip in range(size):
                row = work.probabilities + (trip * alternative_count * LANE_COUNT + draw)
                ratio = repeat_vectors(broadcast_tile(row, draw_tile, 1), vector_count)
                for j in range(1, alternative_count):
                    probability = broadcast_tile(row + j * LANE_COUNT, draw_tile, 1)
                    odds = work.odds_changes + (j * BLOCK_SIZE * WIDTH + trip * LANE_COUNT)
                    odds_change = load_tile(odds, vector_count, BLOCK_SIZE * LANE_COUNT)
                    ratio += repeat_vectors(probability, vector_count) * odds_change
                product *= ratio
            store_tile(target, LANE_COUNT, product)

    @compile_function
    def multiply_block(work: Workspace, size: int, first_draw: int, alternative_count: int) -> None:
        # A constant lets LLVM unroll the loop over alternatives, whose overhead shows when short.
        if alternative_count == 3:
            multiply_tiles(work, size, first_draw, 3)
        elif alternative_count == 4:
            multiply_tiles(work, size, first_draw, 4)
        else:
            multiply_tiles(work, size, first_draw, alternative_count)

    return multiply_block


# The products and the ratios of a tile fit in the registers together.
_multiply_16_lanes, _multiply_32_lanes, _multiply_48_lanes, _multiply_64_lanes = map(
    _define_multiplication, (1, 2, 3, 4), (8, 4, 4, 2) if HAS_AVX512 else (4, 2, 1, 1)
)


@inline_function
def multiply_ratios(work: Workspace, size: int, first_draw: int, alternative_count: int) -> None:
    """Multiply the products of 16 draws by the ratios of a block's first `size` trips."""
    if work.lane_count == 16:
        _multiply_16_lanes(work, size, first_draw, alternative_count)
    elif work.lane_count == 32:
        _multiply_32_lanes(work, size, first_draw, alternative_count)
    elif work.lane_count == 48:
        _multiply_48_lanes(work, size, first_draw, alternative_count)
    else:
        _multiply_64_lanes(work, size, first_draw, alternative_count)


@compile_function
def reset_products(work: Workspace) -> None:
    for index in range(work.draw_count * work.lane_count // LANE_COUNT):
        store_vector(work.products, index, fill_tile(1, 1))


@compile_function
def flush_products(work: Workspace) -> None:
    """Subtract the products' logarithms from work.log_ratios, and reset them."""
    for draw in range(work.draw_count):
        for lane in range(0, work.lane_count, LANE_COUNT):
            product = load_vector(work.products + (draw * work.lane_count + lane), 0)
            add_to_vector(work.log_ratios + (draw * WIDTH + lane), 0, 0 - log(product))
    reset_products(work)

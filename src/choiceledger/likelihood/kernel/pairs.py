"""The likelihood at the sum of two probes' steps, from the probabilities under each of the two.

Utilities are linear, so a step multiplies each alternative's odds by a factor, and two steps by the
product of theirs. If u and v are the relative changes of a trip's probabilities p under two *axis*
probes, the likelihood ratio of their sum is the product of their ratios divided by

    1 + sum over the alternatives of p * u * v.

That is exact, and needs no utility and no exponential. u has the mean 0 under p, so the sum is an
inner product of two *factors* with one value for each rival. See journal/hessian-pairs.md.
"""

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    allocate_array,
    load_tiles,
    store_tiles,
    transpose,
)
from choiceledger.likelihood.kernel.simd import (
    TILE_SIZE,
    Vector,
    clip,
    compile_function,
    fill_tile,
    inline_function,
    log1p,
    multiply_outer,
    sqrt,
)

_SQUARE_SIZE = TILE_SIZE * TILE_SIZE
# A probe with a larger factor has made an impossible alternative likely, and is no short one.
_MAX_FACTOR = 1e3
_MIN_EXCESS, _MAX_EXCESS = 2.0**-24 - 1, 1e30


@compile_function
def allocate_excesses(arena: Arena, draw_count: int, axis_count: int) -> Array:
    """Return zeros for each pair's product over the trips, minus 1, in squares of axes."""
    tile_count = -(-axis_count // TILE_SIZE)
    return allocate_array(arena, (draw_count, tile_count, tile_count), _SQUARE_SIZE)


@inline_function
def get_excess(excesses: Array, first: int, second: int) -> Vector:
    """excesses is `flatten_rows` of one draw's, and first is at least second."""
    position = second // TILE_SIZE * _SQUARE_SIZE + first % TILE_SIZE * TILE_SIZE
    return excesses[first // TILE_SIZE, position + second % TILE_SIZE]


@inline_function
def compute_interaction(excesses: Array, first: int, second: int) -> Vector:
    """Return a lane's log-likelihood ratio of the sum of two axes, minus those of the two."""
    return 0 - log1p(clip(get_excess(excesses, first, second), _MIN_EXCESS, _MAX_EXCESS))


@compile_function
def compute_roots(probabilities: Array, roots: Array) -> None:
    """Write the roots of the rivals' probabilities, and then 1 / (1 + that of the reference)."""
    last, remainder = len(roots) - 1, fill_tile(1, TILE_SIZE)
    for s in range(last):
        roots[s] = sqrt(probabilities[s])
        remainder -= probabilities[s]
    roots[last] = 1 / (1 + sqrt(remainder))


@compile_function
def write_factors(roots: Array, growths: Array, factors: Array, first_axis: int) -> None:
    """Write TILE_SIZE axes of factors (TILE_SIZE, S, axis_count), whose first axis is the trip.

    growths (TILE_SIZE, J) holds, for each axis, the relative change of each rival's odds against
    the reference, and then the mean of those.
    """
    last = len(roots) - 1
    for axis in range(TILE_SIZE):
        mean, target = growths[axis, last], transpose(factors)[first_axis + axis]
        offset, reciprocal = roots[last] * mean, 1 / (1 + mean)
        for s in range(last):
            factor = roots[s] * (growths[axis, s] - offset) * reciprocal
            store_tiles(target[s], 0, clip(factor, -_MAX_FACTOR, _MAX_FACTOR))


@compile_function
def multiply_excesses(factors: Array, excesses: Array) -> None:
    """Include one block of trips in one draw's excesses, on and below the diagonal."""
    for row in range(len(excesses)):
        for column in range(row + 1):
            for trip in range(TILE_SIZE):
                values = factors[trip]
                terms = multiply_outer(
                    load_tiles(values[0], row * TILE_SIZE, TILE_SIZE),
                    load_tiles(values[0], column * TILE_SIZE, TILE_SIZE),
                )
                for s in range(1, len(values)):
                    terms += multiply_outer(
                        load_tiles(values[s], row * TILE_SIZE, TILE_SIZE),
                        load_tiles(values[s], column * TILE_SIZE, TILE_SIZE),
                    )
                excess = excesses[row, column]
                excesses[row, column] = excess + terms * (1 + excess)

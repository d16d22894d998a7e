"""The innermost loops: the choice probabilities of one block of trips, and their derivatives.

Each function takes the block's attributes (K, S) and n points, so that it reads the block from the
first-level cache. It keeps `width` rivals in registers at a time: the largest of 3, 2 and 1 that
divides S. That must be a constant, so each function selects among three copies of its loop.
"""

from choiceledger.likelihood.kernel.arrays import Array, load_tiles, store_tiles
from choiceledger.likelihood.kernel.simd import (
    Tile,
    add_tiles,
    add_vectors,
    compile_function,
    exp,
    inline_function,
    log,
    maximize_tiles,
    maximum,
    multiply_vectors,
)


@compile_function
def compute_probabilities(
    attributes: Array, log_odds: Array, offsets: Array, probabilities: Array, sums: Array
) -> None:
    """Write (n, S + 1): the rivals' probabilities, then the chosen alternative's.

    offsets is that of `Points`. The log-likelihoods are added to sums (n,).
    """
    if len(log_odds) % 3 == 0:
        _compute_probabilities(attributes, log_odds, offsets, probabilities, sums, 3)
    elif len(log_odds) % 2 == 0:
        _compute_probabilities(attributes, log_odds, offsets, probabilities, sums, 2)
    else:
        _compute_probabilities(attributes, log_odds, offsets, probabilities, sums, 1)


@inline_function
def sum_log_odds(
    attributes: Array, log_odds: Array, offsets: Array, start: int, width: int
) -> Tile:
    """Return the log-odds of width rivals at one point."""
    values = load_tiles(log_odds, start, width)
    for k in range(len(offsets)):
        values += offsets[k] * load_tiles(attributes[k], start, width)
    return values


@inline_function
def _compute_probabilities(
    attributes: Array,
    log_odds: Array,
    offsets: Array,
    probabilities: Array,
    sums: Array,
    width: int,
) -> None:
    for index in range(len(offsets)):
        # The first rivals stay in registers throughout.
        target = probabilities[index]
        first = sum_log_odds(attributes, log_odds, offsets[index], 0, width)
        peak = maximum(0, maximize_tiles(first))
        for start in range(width, len(log_odds), width):
            values = sum_log_odds(attributes, log_odds, offsets[index], start, width)
            store_tiles(target, start, values)
            peak = maximum(peak, maximize_tiles(values))
        first = exp(first - peak)
        chosen = exp(0 - peak)
        total = chosen + add_tiles(first)
        for start in range(width, len(log_odds), width):
            values = exp(load_tiles(target, start, width) - peak)
            store_tiles(target, start, values)
            total += add_tiles(values)
        reciprocal = 1 / total
        sums[index] -= add_vectors(peak) + log(multiply_vectors(total))
        store_tiles(target, 0, first * reciprocal)
        target[len(log_odds)] = chosen * reciprocal
        for start in range(width, len(log_odds), width):
            store_tiles(target, start, load_tiles(target, start, width) * reciprocal)


@inline_function
def compute_mean(probabilities: Array, values: Array) -> Tile:
    """Return the mean over the alternatives of the rivals' values and the chosen one's 0."""
    mean = probabilities[0] * values[0]
    for s in range(1, len(values)):
        mean += probabilities[s] * values[s]
    return mean


@compile_function
def add_derivatives(
    attributes: Array, probabilities: Array, means: Array, gradients: Array, information: Array
) -> None:
    """Add the log-likelihood's derivatives by the random coefficients to (n, K) and (n, K, K).

    Only the lower triangles of information change. means (n, K) receives each `compute_mean`.
    """
    rival_count = len(probabilities[0]) - 1
    if rival_count % 3 == 0:
        _add_derivatives(attributes, probabilities, means, gradients, information, 3)
    elif rival_count % 2 == 0:
        _add_derivatives(attributes, probabilities, means, gradients, information, 2)
    else:
        _add_derivatives(attributes, probabilities, means, gradients, information, 1)


@inline_function
def _add_derivatives(
    attributes: Array,
    probabilities: Array,
    means: Array,
    gradients: Array,
    information: Array,
    width: int,
) -> None:
    for index in range(len(gradients)):
        first = load_tiles(probabilities[index], 0, width)
        for k in range(len(attributes)):
            mean = add_tiles(first * load_tiles(attributes[k], 0, width))
            for s in range(width, len(attributes[k])):
                mean += probabilities[index, s] * attributes[k, s]
            means[index, k] = mean
            gradients[index, k] -= add_vectors(mean)
        for start in range(0, len(probabilities[index]) - 1, width):
            weights = load_tiles(probabilities[index], start, width)
            for k in range(len(attributes)):
                sensitivities = weights * (
                    load_tiles(attributes[k], start, width) - means[index, k]
                )
                row = information[index, k]
                for m in range(k + 1):
                    row[m] += add_vectors(sensitivities * load_tiles(attributes[m], start, width))


@compile_function
def add_diagonal_derivatives(
    attributes: Array, probabilities: Array, gradients: Array, diagonals: Array
) -> None:
    """As `add_derivatives`, for the diagonal of the information.

    Its rounding error is relative to the squared gradient, to which its users add it.
    """
    rival_count = len(probabilities[0]) - 1
    if rival_count % 3 == 0:
        _add_diagonal_derivatives(attributes, probabilities, gradients, diagonals, 3)
    elif rival_count % 2 == 0:
        _add_diagonal_derivatives(attributes, probabilities, gradients, diagonals, 2)
    else:
        _add_diagonal_derivatives(attributes, probabilities, gradients, diagonals, 1)


@inline_function
def _add_diagonal_derivatives(
    attributes: Array, probabilities: Array, gradients: Array, diagonals: Array, width: int
) -> None:
    for index in range(len(gradients)):
        first = load_tiles(probabilities[index], 0, width)
        for k in range(len(attributes)):
            values = load_tiles(attributes[k], 0, width)
            terms = first * values
            mean, square = add_tiles(terms), add_vectors(terms * values)
            for start in range(width, len(attributes[k]), width):
                values = load_tiles(attributes[k], start, width)
                terms = load_tiles(probabilities[index], start, width) * values
                mean += add_tiles(terms)
                square += add_vectors(terms * values)
            gradients[index, k] -= add_vectors(mean)
            diagonals[index, k] += square - add_vectors(mean * mean)

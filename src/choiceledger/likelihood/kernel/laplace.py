"""The Laplace approximation of a posterior. Its errors add simulation variance, not bias."""

from typing import NamedTuple

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    allocate_array,
    allocate_uninitialized,
)
from choiceledger.likelihood.kernel.logits import (
    add_derivatives,
    compute_probabilities,
)
from choiceledger.likelihood.kernel.posterior import (
    Points,
    Posterior,
    allocate_points,
    compute_coefficients,
    compute_log_prior,
    convert_derivatives,
)
from choiceledger.likelihood.kernel.simd import (
    TILE_SIZE,
    Vector,
    compile_function,
    fill_tile,
    maximum,
    minimum,
    select_greater,
    sqrt,
    sum_lane_groups,
)

# The trust region's radius, in prior standard deviations, and its factor after a rejected step.
_INITIAL_RADIUS = 1.0
_RADIUS_REDUCTION = 0.3


class Mode(NamedTuple):
    point: Points  # One point.
    gradient: Array  # (K,): of the diary's log-likelihood, by the latent values.
    # (K, K): its negative Hessian, with the lognormal second derivative only where it is positive.
    information: Array
    factor: Array  # From `factorize_precision`.
    log_density: Vector  # Of the unnormalized posterior.


@compile_function
def find_mode(
    arena: Arena, posterior: Posterior, start: Array, iteration_count: int, lane_counts: Vector
) -> Mode:
    """Take trust-region Newton steps from z = start.

    Every lane evaluates iteration_count points, and ignores those after its first lane_counts.
    """
    random_count = len(start)
    vectors = allocate_array(arena, (2, random_count), 1)
    matrices = allocate_array(arena, (3, random_count, random_count), 1)
    best_value = fill_tile(-3e38, 1)
    mode = Mode(
        allocate_points(arena, posterior, 1), vectors[0], matrices[0], matrices[1], best_value
    )
    trial, gradient, information = allocate_points(arena, posterior, 1), vectors[1:], matrices[2:]
    best, step = mode.point.values[0], allocate_array(arena, (random_count, 1), 1)
    for k in range(random_count):
        best[k] = trial.values[0, k] = start[k]
    radius, length = fill_tile(_INITIAL_RADIUS, 1), fill_tile(0, 1)
    for iteration in range(iteration_count):
        value = _evaluate_point(arena, posterior, trial, gradient, information)
        value = select_greater(lane_counts, iteration, value, best_value)
        for k in range(random_count):
            best[k] = select_greater(value, best_value, trial.values[0, k], best[k])
            mode.gradient[k] = select_greater(value, best_value, gradient[0, k], mode.gradient[k])
            row = mode.information[k]
            for m in range(random_count):
                row[m] = select_greater(value, best_value, information[0, k, m], row[m])
            step[k, 0] = posterior.standard_deviations[k] * mode.gradient[k] - best[k]
        factorize_precision(posterior, mode.information, mode.factor)
        solve_precision(mode.factor, step)
        squared_norm = fill_tile(0, 1)
        for k in range(random_count):
            squared_norm += step[k, 0] * step[k, 0]
        radius = select_greater(
            value, best_value, maximum(2 * length, radius), _RADIUS_REDUCTION * length
        )
        best_value = maximum(value, best_value)
        fraction = minimum(radius / sqrt(squared_norm), 1)
        length = fraction * sqrt(squared_norm)
        for k in range(random_count):
            trial.values[0, k] = best[k] + fraction * step[k, 0]
    compute_coefficients(posterior, mode.point)
    return Mode(mode.point, mode.gradient, mode.information, mode.factor, best_value)


@compile_function
def _evaluate_point(
    arena: Arena, posterior: Posterior, point: Points, gradients: Array, matrices: Array
) -> Vector:
    """Return log P(diary | z) - |z|^2 / 2, and write the derivatives that `Mode` describes."""
    gradient, information = gradients[0], matrices[0]
    cursor, random_count = arena.cursor[0], len(gradient)
    probabilities = allocate_uninitialized(arena, (1, len(posterior.log_odds[0, 0]) + 1), TILE_SIZE)
    means = allocate_uninitialized(arena, (1, random_count), TILE_SIZE)
    compute_coefficients(posterior, point)
    for k in range(random_count):
        gradient[k] = 0
        for m in range(k + 1):
            information[k, m] = 0
    total = allocate_array(arena, (1,), 1)
    for block in range(len(posterior.log_odds)):
        attributes, log_odds = posterior.attributes[block], posterior.log_odds[block, 0]
        compute_probabilities(attributes, log_odds, point.offsets, probabilities, total)
        add_derivatives(attributes, probabilities, means, gradients, matrices)
    convert_derivatives(posterior.group_size, point.jacobians[0], gradient, information)
    for k in range(random_count):
        if posterior.exponential_signs[k]:
            information[k, k] -= minimum(gradient[k], 0)
    arena.cursor[0] = cursor
    return compute_log_prior(point.values[0]) + sum_lane_groups(total[0], posterior.group_size)


@compile_function
def factorize_precision(posterior: Posterior, information: Array, factor: Array) -> None:
    """Write the Cholesky factor of the precision of z, with its diagonal inverted."""
    deviations = posterior.standard_deviations
    for k in range(len(factor)):
        for m in range(k + 1):
            value = deviations[k] * information[k, m] * deviations[m]
            for i in range(m):
                value -= factor[k, i] * factor[m, i]
            # The prior adds 1 to the diagonal, and the rest is negative only through rounding.
            factor[k, m] = value * factor[m, m] if m < k else 1 / sqrt(1 + maximum(value, 0))


@compile_function
def solve_precision(factor: Array, values: Array) -> None:
    """Multiply values, shape (K, column_count), by the inverse of the precision, in place."""
    for k in range(len(factor)):
        for column in range(len(values[k])):
            value = values[k, column]
            for m in range(k):
                value -= factor[k, m] * values[m, column]
            values[k, column] = value * factor[k, k]
    for k in range(len(factor) - 1, -1, -1):
        for column in range(len(values[k])):
            value = values[k, column]
            for m in range(k + 1, len(factor)):
                value -= factor[m, k] * values[m, column]
            values[k, column] = value * factor[k, k]

"""The negative Hessian in the coordinates of `expansion`, from a subsample of the draws."""

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    add_lower_products,
    allocate_array,
    allocate_uninitialized,
    mirror_lower_triangle,
    transpose,
)
from choiceledger.likelihood.kernel.laplace import Mode
from choiceledger.likelihood.kernel.motion import (
    DrawVelocities,
    add_motion_score,
    compute_partial,
)
from choiceledger.likelihood.kernel.posterior import Posterior
from choiceledger.likelihood.kernel.probes import Probes
from choiceledger.likelihood.kernel.sampling import Sample, subsample_draws
from choiceledger.likelihood.kernel.simd import (
    Vector,
    compile_function,
    fill_tile,
    inline_function,
)
from choiceledger.likelihood.kernel.trip_sums import HessianDraws, TripSums


@compile_function
def select_draws(
    arena: Arena,
    posterior: Posterior,
    sample: Sample,
    draw_velocities: DrawVelocities,
    count: int,
    uniform: Vector,
) -> HessianDraws:
    points, weights, differences = subsample_draws(
        arena, posterior, sample, draw_velocities.mode, count, uniform
    )
    multipliers = allocate_uninitialized(arena, (2, count, len(draw_velocities.mode)), 1)
    for draw in range(count):
        for k in range(len(draw_velocities.mode)):
            partial = compute_partial(posterior, draw_velocities, points.values[draw], k)
            multipliers[0, draw, k] = weights[draw] * points.jacobians[draw, k]
            multipliers[1, draw, k] = multipliers[0, draw, k] * partial
    return HessianDraws(points, weights, differences, multipliers)


@compile_function
def compute_negative_hessian(
    arena: Arena,
    posterior: Posterior,
    draw_velocities: DrawVelocities,
    draws: HessianDraws,
    sums: TripSums,
    score: Array,
) -> Array:
    """Return shape (N + 3K, N + 3K)."""
    size, direction_count, random_count = (
        len(score),
        len(sums.residuals[0]),
        len(draw_velocities.mode),
    )
    hessian = allocate_array(arena, (size, size), 1)
    for column in range(direction_count):
        for row in range(column, direction_count):
            hessian[row, column] = sums.information[column, row]
        for row in range(2 * random_count):
            hessian[direction_count + row, column] = sums.cross_information[row, column]
    # Each draw's score minus the mean score, and that difference times minus the weight.
    differences = allocate_uninitialized(arena, (len(draws.weights), size), 1)
    weighted = allocate_uninitialized(arena, (len(draws.weights), size), 1)
    for draw in range(len(draws.weights)):
        point, weight, difference = (
            draws.points.values[draw],
            draws.weights[draw],
            differences[draw],
        )
        gradient, information = sums.draw_gradients[draw], sums.draw_information[draw]
        for index in range(size):
            difference[index] = 0 - score[index]
        for index in range(direction_count):
            difference[index] -= sums.draw_residuals[draw, index]
        add_motion_score(
            posterior,
            draw_velocities,
            point,
            gradient,
            fill_tile(1, 1),
            difference[direction_count:],
        )
        for index in range(size):
            weighted[draw, index] = 0 - weight * difference[index]
        for k in range(random_count):
            if posterior.exponential_signs[k]:
                information[k, k] -= gradient[k]
        _add_motion_information(
            posterior, draw_velocities, point, gradient, information, weight, hessian
        )
    add_lower_products(hessian, transpose(weighted), transpose(differences))
    mirror_lower_triangle(hessian)
    return hessian


@compile_function
def compute_subsample_controls(
    arena: Arena,
    posterior: Posterior,
    mode: Mode,
    draw_velocities: DrawVelocities,
    sample: Sample,
    draws: HessianDraws,
    units: Array,
    score: Array,
) -> Array:
    """Return (K, 3): control variates for each random coefficient's own negative Hessian.

    Column n is the entry with n derivatives by the location, and 2 - n by the standard deviation.
    These are the noisiest entries, and nearly a function of a draw's gradient and diagonal
    information. That function's mean over sample minus its mean over draws has the expectation 0.
    units holds the motions of the 2K unit changes in `Probes`.
    """
    random_count = len(units) // 2
    start, controls = len(score) - 3 * random_count, allocate_array(arena, (random_count, 3), 1)
    # The change of latent value k alone that changes gradient k as much as the motion does.
    latents = allocate_array(arena, (len(units),), 1)
    for row in range(len(units)):
        k = row % random_count
        for m in range(random_count):
            if m != k:
                latents[row] += mode.information[k, m] * units[row, m]
        # The prior's precision bounds this where the draws meet far more information than the mode.
        variance = posterior.standard_deviations[k] ** 2
        gain = variance / (1 + variance * mode.information[k, k])
        latents[row] = units[row, k] + gain * latents[row]
    difference = allocate_uninitialized(arena, (3 * random_count,), 1)
    for draw in range(len(sample.weights) * (len(draws.weights) < len(sample.weights))):
        point, gradient = sample.points.values[draw], sample.gradients[draw]
        for index in range(len(difference)):
            difference[index] = 0 - score[start + index]
        add_motion_score(posterior, draw_velocities, point, gradient, fill_tile(1, 1), difference)
        for k in range(random_count):
            row, deviation_score, location_score = (
                random_count + k,
                fill_tile(0, 1),
                fill_tile(0, 1),
            )
            for index in range(len(difference)):
                deviation_score += units[k, index] * difference[index]
                location_score += units[row, index] * difference[index]
            change = latents[k] + compute_partial(posterior, draw_velocities, point, k)
            own, cross = _compute_prior_information(posterior, draw_velocities, point, gradient, k)
            weight, information = draws.weight_differences[draw], sample.diagonals[draw, k]
            value = change * information * change - deviation_score * deviation_score
            controls[k, 0] += weight * (value + own + 2 * units[k, random_count + row] * cross)
            value = change * information * latents[row] - deviation_score * location_score
            controls[k, 1] += weight * (value + units[row, random_count + row] * cross)
            value = latents[row] * information * latents[row] - location_score * location_score
            controls[k, 2] += weight * value
    return controls


@inline_function
def project_controls(controls: Array, probes: Probes, first: int, second: int) -> Vector:
    """Return the entry for two probes, given the result of `compute_subsample_controls`."""
    total, deviations, locations = fill_tile(0, 1), probes.standard_deviations, probes.locations
    for k in range(len(controls)):
        for order, change in enumerate((deviations[first, k], locations[first, k])):
            row = controls[k, order] * deviations[second, k]
            total += change * (row + controls[k, order + 1] * locations[second, k])
    return total


@inline_function
def _compute_prior_information(
    posterior: Posterior, draw_velocities: DrawVelocities, point: Array, gradient: Array, k: int
) -> tuple[Vector, Vector]:
    """Return the information of standard deviation k with itself, and with shift k.

    Both leave out the terms in the diary's information.
    """
    contraction = draw_velocities.contractions[k]
    velocity = contraction * (draw_velocities.mode[k] - point[k])
    # The cross term of a change in the standard deviation and one in z, with the acceleration.
    cross = contraction * (posterior.standard_deviations[k] * gradient[k] - point[k]) - gradient[k]
    return velocity * (velocity + 2 * cross) - contraction * contraction, velocity + cross


@inline_function
def _add_motion_information(
    posterior: Posterior,
    draw_velocities: DrawVelocities,
    point: Array,
    gradient: Array,
    information: Array,
    weight: Vector,
    total: Array,
) -> None:
    """Add the negative derivative of `add_motion_score` to the last 3K rows of total."""
    random_count = len(point)
    latent = len(total) - 3 * random_count
    deviation, shift = latent + random_count, latent + 2 * random_count
    for k in range(random_count):
        partial = compute_partial(posterior, draw_velocities, point, k)
        for m in range(random_count):
            weighted = weight * information[k, m]
            total[deviation + k, latent + m] += weighted * partial
            if m <= k:
                total[latent + k, latent + m] += weighted
                other_partial = compute_partial(posterior, draw_velocities, point, m)
                total[deviation + k, deviation + m] += weighted * partial * other_partial
        own, cross = _compute_prior_information(posterior, draw_velocities, point, gradient, k)
        total[deviation + k, deviation + k] += weight * own
        total[shift + k, deviation + k] += weight * cross
        total[shift + k, shift + k] += weight

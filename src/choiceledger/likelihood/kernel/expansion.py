"""Each resident's score and negative Hessian along the probes.

The inputs are first differences of every alternative's log-probability between each probe and the
centre. Given a draw, a trip's score is the chosen alternative's difference minus the
probability-weighted mean of all the differences, and its information is their covariance. The
log-sum cancels from both, which leaves differences of utilities, so this combination *equals* the
directional derivative at any probe length. The part of a probe that varies by draw (`motion`)
enters through the draw's gradient and information in the random coefficients.

Louis (1982) gives the marginal likelihood's score as the posterior mean of the draws' scores, and
its negative Hessian as their mean information minus the covariance of their scores. Both are
accumulated in N + 3K coordinates, the directions of `probes` followed by a motion, and then
projected on the probes. The score is linear in the probabilities, so it needs only their means. The
Hessian costs several times as much per draw and needs less precision, so it takes a subsample.
"""

import numpy as np

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    add_lower_products,
    add_products,
    allocate_array,
    mirror_lower_triangle,
    slice_columns,
)
from choiceledger.likelihood.kernel.hessian import (
    compute_negative_hessian,
    compute_subsample_controls,
    project_controls,
    select_draws,
)
from choiceledger.likelihood.kernel.laplace import Mode
from choiceledger.likelihood.kernel.motion import (
    DrawVelocities,
    add_motion_score,
    add_ridge_controls,
    compute_draw_velocities,
    compute_probe_coordinates,
)
from choiceledger.likelihood.kernel.packs import Pack
from choiceledger.likelihood.kernel.posterior import Posterior
from choiceledger.likelihood.kernel.probes import Probes
from choiceledger.likelihood.kernel.sampling import Sample, subsample_draws
from choiceledger.likelihood.kernel.simd import (
    Vector,
    compile_function,
    inline_function,
    select_greater,
)
from choiceledger.likelihood.kernel.small_deviations import add_cumulant_controls, add_draw_controls
from choiceledger.likelihood.kernel.trip_sums import sum_trips


@compile_function
def expand_log_likelihood(
    pack: Pack,
    posterior: Posterior,
    mode: Mode,
    sample: Sample,
    probes: Probes,
    hessian_draw_count: int,
    uniform: Vector,
) -> Array:
    """Return the M scores as one row, then the negative Hessian unless hessian_draw_count is 0."""
    arena, random_count = pack.arena, len(mode.gradient)
    probe_count, direction_count = len(probes.loadings) - 2 * random_count, probes.loadings.shape[1]
    draw_velocities = compute_draw_velocities(arena, posterior, mode)
    draws = select_draws(arena, posterior, sample, draw_velocities, hessian_draw_count, uniform)
    sums = sum_trips(pack, posterior, probes, sample.mean_probabilities[:1], mode.point, draws)
    coordinates = compute_probe_coordinates(
        arena, posterior, mode, draw_velocities, probes, sums.couplings
    )
    score = compute_mean_score(arena, posterior, sample, draw_velocities, sums.residuals[0])
    controls = allocate_array(arena, (2, random_count), 1)
    add_draw_controls(posterior, sample, controls)
    result = allocate_array(arena, (1 + probe_count * (hessian_draw_count > 0), probe_count), 1)
    if hessian_draw_count:
        point, _, _ = subsample_draws(
            arena, posterior, sample, draw_velocities.mode, np.int64(1), uniform
        )
        add_cumulant_controls(arena, posterior, point, controls)
        hessian = compute_negative_hessian(arena, posterior, draw_velocities, draws, sums, score)
        units = slice_columns(coordinates[probe_count:], direction_count, len(score))
        blocks = compute_subsample_controls(
            arena, posterior, mode, draw_velocities, sample, draws, units, score
        )
        for k in range(random_count):
            index = direction_count + random_count + k
            own_score = score[index] + draw_velocities.mode[k] * score[direction_count + k]
            control = scale_control(draw_velocities, k, controls[0, k])
            change = control * (2 * own_score + control) - controls[1, k]
            hessian[index, index] += scale_control(draw_velocities, k, change)
        products = allocate_array(arena, (probe_count, len(score)), 1)
        add_products(products, coordinates, hessian)
        add_lower_products(result[1:], products, coordinates)
        for row in range(probe_count):
            for column in range(row + 1):
                result[1 + row, column] += project_controls(blocks, probes, row, column)
        mirror_lower_triangle(result[1:])
    for k in range(random_count):
        score[direction_count + random_count + k] += scale_control(
            draw_velocities, k, controls[0, k]
        )
    for index in range(len(score)):
        for probe in range(probe_count):
            result[0, probe] += coordinates[probe, index] * score[index]
    return result


@inline_function
def scale_control(draw_velocities: DrawVelocities, k: int, control: Vector) -> Vector:
    """A control may overflow where its share is 0."""
    return select_greater(
        draw_velocities.control_variate_weights[k],
        0,
        draw_velocities.control_variate_weights[k] * control,
        0,
    )


@compile_function
def compute_mean_score(
    arena: Arena,
    posterior: Posterior,
    sample: Sample,
    draw_velocities: DrawVelocities,
    residuals: Array,
) -> Array:
    """Return shape (N + 3K,), without the controls of `small_deviations`."""
    score = allocate_array(arena, (len(residuals) + 3 * len(draw_velocities.mode),), 1)
    for index in range(len(residuals)):
        score[index] -= residuals[index]
    for draw in range(len(sample.weights)):
        point, gradient = sample.points.values[draw], sample.gradients[draw]
        weight, motion_score = sample.weights[draw], score[len(residuals) :]
        add_motion_score(posterior, draw_velocities, point, gradient, weight, motion_score)
        add_ridge_controls(posterior, draw_velocities, point, gradient, weight, motion_score)
    return score

"""How the draws move with each probe: a partially centred parametrization.

With z fixed, a long diary's Hessian is a small difference of large simulated terms. With the
coefficients fixed, it diverges as a standard deviation approaches 0. So along a probe each draw
follows the Laplace approximation, with the velocity

    dz_k = shift_k - contraction_k * (z_k - mode_k) * d(standard deviation k)

and the acceleration -2 * contraction_k * dz_k * d(standard deviation k), which holds a fully
centred coefficient constant to second order.

Any such move is a change of variables that leaves the integral unchanged. A probe's *motion* is 3K
numbers: the changes of the latent values at the mode, the changes of the standard deviations, and
the shifts.
"""

from typing import NamedTuple

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    add_products,
    allocate_array,
    allocate_uninitialized,
    transpose,
)
from choiceledger.likelihood.kernel.laplace import Mode, factorize_precision, solve_precision
from choiceledger.likelihood.kernel.logits import (
    sum_log_odds,
)
from choiceledger.likelihood.kernel.posterior import Posterior
from choiceledger.likelihood.kernel.probes import Probes
from choiceledger.likelihood.kernel.proposal import MAX_RIDGE_EXPONENT
from choiceledger.likelihood.kernel.simd import (
    Vector,
    add_vectors,
    compile_function,
    exp,
    fill_tile,
    inline_function,
    minimum,
    sum_lane_groups,
)

# Log-odds whose posterior variance is above this switch from impossible to certain between draws.
_STEP_VARIANCE = 100.0
# A skewed posterior reaches this many times as far as its Laplace approximation.
_REACH_FACTOR = 3.0
# The data's precision of z, relative to the prior's, below which a standard deviation is small.
_SMALL_PRECISION = 0.15
# The information grows as exp(2 sigma z), so (2 sigma)^2 must be small too.
_LOGNORMAL_INFORMATION = 4.0


class DrawVelocities(NamedTuple):
    mode: Array  # (K,)
    contractions: Array  # (K,)
    covariance: Array  # (K, K), of z.
    gains: Array  # (K, K): identity - covariance, with row k divided by standard deviation k.
    control_variate_weights: (
        Array  # (K,): the weight of the estimators in `small_deviations`, from 0 to 1.
    )


@compile_function
def compute_draw_velocities(arena: Arena, posterior: Posterior, mode: Mode) -> DrawVelocities:
    """Adds the information of `_compute_tail_information` to mode."""
    information, deviations = mode.information, posterior.standard_deviations
    random_count = len(information)
    draw_velocities = DrawVelocities(
        mode.point.values[0],
        allocate_array(arena, (random_count,), 1),
        allocate_array(arena, (random_count, random_count), 1),
        allocate_array(arena, (random_count, random_count), 1),
        allocate_array(arena, (random_count,), 1),
    )
    covariance, gains = draw_velocities.covariance, draw_velocities.gains
    tail_information = _compute_tail_information(arena, posterior, mode)
    for k in range(random_count):
        information[k, k] += tail_information[1, k]
        covariance[k, k] = 1
    factorize_precision(posterior, information, mode.factor)
    solve_precision(mode.factor, transpose(covariance))
    for k in range(random_count):
        for n in range(random_count):
            for m in range(random_count):
                gains[n, k] += information[n, m] * deviations[m] * covariance[k, m]
        # This contraction minimizes the variance of the score if the posterior is normal.
        own_gain = information[k, k] * deviations[k] * covariance[k, k]
        contraction = (gains[k, k] + own_gain) / (1 + covariance[k, k] + deviations[k] * own_gain)
        bound = information[k, k] + tail_information[0, k]
        if posterior.exponential_signs[k]:
            bound += _LOGNORMAL_INFORMATION
        ratio = deviations[k] * bound * deviations[k] / _SMALL_PRECISION
        draw_velocities.control_variate_weights[k] = exp(0 - ratio * ratio)
        draw_velocities.contractions[k] = (
            1 - draw_velocities.control_variate_weights[k]
        ) * contraction
    return draw_velocities


@compile_function
def compute_probe_coordinates(
    arena: Arena,
    posterior: Posterior,
    mode: Mode,
    draw_velocities: DrawVelocities,
    probes: Probes,
    couplings: Array,
) -> Array:
    """Return shape (M + K, N + 3K): each probe's loadings, then its motion.

    A probe's shift is the Newton step to the mode under that probe. The draws do not follow the
    `control_variate_weights` part of a change in a standard deviation. couplings is that of
    `TripSums`.
    """
    probe_count, direction_count = probes.loadings.shape
    random_count, deviations = len(draw_velocities.mode), posterior.standard_deviations
    coordinates = allocate_uninitialized(
        arena, (probe_count, direction_count + 3 * random_count), 1
    )
    latents = transpose(coordinates)[direction_count:]
    changes, shifts = latents[random_count:], latents[2 * random_count :]
    for probe in range(probe_count):
        for index in range(direction_count):
            coordinates[probe, index] = probes.loadings[probe, index]
        for k in range(random_count):
            changes[k, probe] = probes.standard_deviations[probe, k]
            followed = (1 - draw_velocities.control_variate_weights[k]) * changes[k, probe]
            latents[k, probe] = probes.locations[probe, k] + followed * draw_velocities.mode[k]
            shifts[k, probe] = 0
    # These products are the decrease of the gradient.
    add_products(shifts, couplings, coordinates)
    add_products(shifts, mode.information, transpose(latents))
    for k in range(random_count):
        gradient = (1 - draw_velocities.control_variate_weights[k]) * mode.gradient[k]
        for probe in range(probe_count):
            shifts[k, probe] = changes[k, probe] * gradient - deviations[k] * shifts[k, probe]
    solve_precision(mode.factor, shifts)
    for k in range(random_count):
        for probe in range(probe_count):
            latent = probes.locations[probe, k] + changes[k, probe] * draw_velocities.mode[k]
            latents[k, probe] = latent + deviations[k] * shifts[k, probe]
    return coordinates


@compile_function
def _compute_tail_information(arena: Arena, posterior: Posterior, mode: Mode) -> Array:
    """Return shape (2, K): information that the draws may meet although the mode does not.

    A rival contributes its squared attribute if the posterior reaches log-odds of 0, and as far as
    those log-odds vary: by more than 1 in row 0, and enough to form a step in row 1. A travel time
    of 99,999 forms such a step, which the draws must not move across.
    """
    random_count = len(mode.gradient)
    totals = allocate_array(arena, (2, random_count), 1)
    variances = allocate_array(arena, (random_count,), 1)
    for k in range(random_count):
        prior_variance = posterior.standard_deviations[k] ** 2
        variances[k] = prior_variance / (1 + prior_variance * mode.information[k, k])
    offsets, jacobians = mode.point.offsets[0], mode.point.jacobians[0]
    for block in range(len(posterior.log_odds)):
        attributes = posterior.attributes[block]
        for s in range(len(posterior.log_odds[block, 0])):
            log_odds = sum_log_odds(attributes, posterior.log_odds[block, 0], offsets, s, 1)
            for k in range(random_count):
                attribute = jacobians[k] * attributes[k, s]
                variance = attribute * attribute * variances[k]
                precision, steepness = 1 / (variance + 1), variance / (variance + _STEP_VARIANCE)
                reach = exp(-0.5 / _REACH_FACTOR**2 * log_odds * log_odds * precision)
                term = reach * attribute * attribute
                totals[0, k] += add_vectors(term * (variance * precision))
                totals[1, k] += add_vectors(term * steepness * steepness)
    for row in range(2):
        for k in range(random_count):
            totals[row, k] = sum_lane_groups(totals[row, k], posterior.group_size)
    return totals


@inline_function
def compute_partial(
    posterior: Posterior, draw_velocities: DrawVelocities, point: Array, k: int
) -> Vector:
    """Return the derivative of a draw's latent value k by its standard deviation."""
    retention = 1 - posterior.standard_deviations[k] * draw_velocities.contractions[k]
    return retention * (point[k] - draw_velocities.mode[k])


@inline_function
def add_motion_score(
    posterior: Posterior,
    draw_velocities: DrawVelocities,
    point: Array,
    gradient: Array,
    weight: Vector,
    score: Array,
) -> None:
    """Add one draw's score in the 3K coordinates of a motion.

    It is the derivative of the log-likelihood, the log-prior and the log-determinant of the move.
    """
    for k in range(len(point)):
        contraction, partial = (
            draw_velocities.contractions[k],
            compute_partial(posterior, draw_velocities, point, k),
        )
        velocity = contraction * (draw_velocities.mode[k] - point[k])
        score[k] += weight * gradient[k]
        score[len(point) + k] += weight * (
            gradient[k] * partial - point[k] * velocity - contraction
        )
        score[2 * len(point) + k] -= weight * point[k]


@inline_function
def add_ridge_controls(
    posterior: Posterior,
    draw_velocities: DrawVelocities,
    point: Array,
    gradient: Array,
    weight: Vector,
    controls: Array,
) -> None:
    """Add one draw's control variates for the score in a motion's first 2K coordinates.

    They are the score of a further velocity, in which the other coefficients compensate for the
    part of one coefficient's change that differs from its change at the mode. That removes all
    simulation variance if the posterior is normal. It would cost K times as much in the Hessian.
    """
    random_count, deviations = len(point), posterior.standard_deviations
    for k in range(random_count):
        offset, others = point[k] - draw_velocities.mode[k], fill_tile(0, 1)
        for m in range(random_count):
            if m != k:
                others -= draw_velocities.gains[k, m] * (deviations[m] * gradient[m] - point[m])
        growth = fill_tile(1, 1)
        if posterior.exponential_signs[k]:
            growth = exp(minimum(deviations[k] * offset, MAX_RIDGE_EXPONENT))
        own = 1 + offset * (deviations[k] * gradient[k] - point[k])
        share = 1 - draw_velocities.control_variate_weights[k]
        controls[k] += weight * share * (growth - 1) * others / draw_velocities.covariance[k, k]
        total = growth * offset * others - draw_velocities.gains[k, k] * own
        controls[random_count + k] += weight * (
            share * total + draw_velocities.contractions[k] * own
        )

"""Control variates for a standard deviation s near 0.

The score of s is of order s, and (H_ss - score / s) of order s^2, but their simulation errors are
of order 1. The heat equation gives both without that cancellation. With L_n the n-th derivative of
the diary's likelihood by the latent value, divided by the likelihood, posterior means satisfy

    E[z L_1] = s E[L_2]    and    E[z^2 L_2] = E[L_2] + s^2 E[L_4].

The functions here accumulate the right sides minus the left sides, whose expectations are 0, in
`controls` with shape (2, K).
"""

from choiceledger.likelihood.kernel.arrays import (
    Arena,
    Array,
    allocate_array,
    allocate_uninitialized,
)
from choiceledger.likelihood.kernel.logits import (
    compute_mean,
    compute_probabilities,
)
from choiceledger.likelihood.kernel.posterior import (
    Points,
    Posterior,
)
from choiceledger.likelihood.kernel.sampling import Sample
from choiceledger.likelihood.kernel.simd import (
    TILE_SIZE,
    add_vectors,
    compile_function,
    fill_tile,
    sqrt,
    sum_lane_groups,
)


@compile_function
def add_draw_controls(posterior: Posterior, sample: Sample, controls: Array) -> None:
    for draw in range(len(sample.weights)):
        point, weight = sample.points.values[draw], sample.weights[draw]
        for k in range(len(point)):
            deviation, gradient = posterior.standard_deviations[k], sample.gradients[draw, k]
            second = gradient * gradient - sample.diagonals[draw, k]
            # One factor s goes into each of these, which keeps their squares within float32.
            square = deviation * gradient * gradient
            information = deviation * sample.diagonals[draw, k]
            fourth = square * (square - 6 * information) + 3 * information * information
            controls[0, k] += weight * (deviation * second - point[k] * gradient)
            controls[1, k] += weight * (fourth + (1 - point[k] * point[k]) * second)


@compile_function
def add_cumulant_controls(
    arena: Arena, posterior: Posterior, point: Points, controls: Array
) -> None:
    """Add the terms of L_4 that need the log-likelihood's third and fourth derivatives.

    They are small and enter linearly, so one point sampled from the posterior suffices.
    """
    random_count, rival_count = len(controls[1]), len(posterior.log_odds[0, 0])
    probabilities = allocate_uninitialized(arena, (1, rival_count + 1), TILE_SIZE)
    unused_sums = allocate_array(arena, (1,), 1)
    # The n-th derivative is multiplied by unit^n.
    derivatives = allocate_array(arena, (random_count, 4), 1)
    units = allocate_uninitialized(arena, (random_count,), 1)
    for k in range(random_count):
        units[k] = sqrt(fill_tile(posterior.standard_deviations[k], 1))
    for block in range(len(posterior.log_odds) if random_count else 0):
        compute_probabilities(
            posterior.attributes[block],
            posterior.log_odds[block, 0],
            point.offsets,
            probabilities,
            unused_sums,
        )
        for k in range(random_count):
            scale, attributes = units[k] * point.jacobians[0, k], posterior.attributes[block, k]
            mean = compute_mean(probabilities[0], attributes)
            moment2 = moment3 = moment4 = fill_tile(0, TILE_SIZE)
            for s in range(rival_count + 1):
                residual = scale * (attributes[s] - mean if s < rival_count else 0 - mean)
                term = probabilities[0, s] * residual * residual
                moment2 += term
                moment3 += term * residual
                moment4 += term * residual * residual
            derivatives[k, 0] -= scale * add_vectors(mean)
            derivatives[k, 1] -= add_vectors(moment2)
            derivatives[k, 2] -= add_vectors(moment3)
            derivatives[k, 3] -= add_vectors(moment4 - 3 * moment2 * moment2)
    for k in range(random_count):
        unit, values = units[k], derivatives[k]
        for order in range(4):
            values[order] = sum_lane_groups(values[order], posterior.group_size)
        first, second, third, fourth = values[0], values[1], values[2], values[3]
        if posterior.exponential_signs[k]:
            fourth += unit * (6 * third + unit * (7 * second + unit * first))
            third += unit * (3 * second + unit * first)
        controls[1, k] += 4 * first * third + fourth

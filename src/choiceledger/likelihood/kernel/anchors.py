"""The log-likelihood differences between an anchor and its probes, with control variates.

Evaluating every probe at every draw would dominate the time. So `differences` evaluates the probes
at a subsample of the anchor's draws. To that estimate of a likelihood ratio this module adds terms
whose expectation is 0, and which cancel most of the subsample's simulation error. They come from
all the draws, at the anchor only. The estimate therefore has no truncation error at any distance.
"""

import numpy as np

from choiceledger.likelihood.kernel.arrays import (
    Array,
    allocate_array,
    allocate_uninitialized,
    slice_columns,
)
from choiceledger.likelihood.kernel.differences import combine_axes, compute_differences
from choiceledger.likelihood.kernel.expansion import compute_mean_score, scale_control
from choiceledger.likelihood.kernel.hessian import (
    compute_subsample_controls,
    project_controls,
    select_draws,
)
from choiceledger.likelihood.kernel.laplace import Mode
from choiceledger.likelihood.kernel.motion import (
    add_motion_score,
    compute_draw_velocities,
    compute_probe_coordinates,
)
from choiceledger.likelihood.kernel.packs import Pack
from choiceledger.likelihood.kernel.posterior import Posterior
from choiceledger.likelihood.kernel.probes import Probes
from choiceledger.likelihood.kernel.sampling import Sample, average_probabilities, subsample_draws
from choiceledger.likelihood.kernel.simd import (
    Vector,
    clip,
    compile_function,
    exp,
    fill_tile,
    log1p,
    select_greater,
)
from choiceledger.likelihood.kernel.small_deviations import add_cumulant_controls, add_draw_controls
from choiceledger.likelihood.kernel.trip_sums import sum_trips

# A control variate that changes a likelihood ratio by a larger factor no longer follows its error.
_MAX_CONTROL_FACTOR = 2.0


@compile_function
def evaluate_probes(
    pack: Pack,
    posterior: Posterior,
    mode: Mode,
    sample: Sample,
    probes: Probes,
    subsample_size: int,
    uniform: Vector,
) -> Array:
    """Return each probe's log-likelihood minus the anchor's, and then each pair's."""
    arena, random_count = pack.arena, len(mode.gradient)
    probe_count, direction_count = len(probes.loadings) - 2 * random_count, probes.loadings.shape[1]
    draw_velocities = compute_draw_velocities(arena, posterior, mode)
    draws = select_draws(arena, posterior, sample, draw_velocities, subsample_size, uniform)
    no_draws = select_draws(arena, posterior, sample, draw_velocities, np.int64(0), uniform)
    means = sample.mean_probabilities
    average_probabilities(arena, posterior, draws.points, draws.weights, means[1])
    sums = sum_trips(pack, posterior, probes, means, mode.point, no_draws)
    coordinates = compute_probe_coordinates(
        arena, posterior, mode, draw_velocities, probes, sums.couplings
    )
    score = compute_mean_score(arena, posterior, sample, draw_velocities, sums.residuals[0])
    shifts = slice_columns(coordinates, direction_count + 2 * random_count, len(score))
    differences = compute_differences(
        pack,
        posterior,
        probes,
        draws.points,
        draws.weights,
        draw_velocities.mode,
        draw_velocities.contractions,
        shifts,
    )
    # The score of all the draws minus that of the subsample.
    errors = allocate_array(arena, (len(score),), 1)
    for index in range(len(score)):
        errors[index] = score[index]
    for index in range(direction_count):
        errors[index] += sums.residuals[1, index]
    for draw in range(len(sample.weights)):
        weight = draws.weight_differences[draw] - sample.weights[draw]
        point, gradient = sample.points.values[draw], sample.gradients[draw]
        add_motion_score(
            posterior, draw_velocities, point, gradient, weight, errors[direction_count:]
        )
    controls = allocate_array(arena, (2, random_count), 1)
    add_draw_controls(posterior, sample, controls)
    points, _, _ = subsample_draws(
        arena, posterior, sample, draw_velocities.mode, np.int64(1), uniform
    )
    add_cumulant_controls(arena, posterior, points, controls)
    units = slice_columns(coordinates[probe_count:], direction_count, len(score))
    blocks = compute_subsample_controls(
        arena, posterior, mode, draw_velocities, sample, draws, units, score
    )
    for k in range(random_count):
        index = direction_count + random_count + k
        own_score = score[index] + draw_velocities.mode[k] * score[direction_count + k]
        control = scale_control(draw_velocities, k, controls[0, k])
        errors[index] += control
        blocks[k, 0] += scale_control(draw_velocities, k, 2 * control * own_score - controls[1, k])
    linear = allocate_uninitialized(arena, (2, len(coordinates)), 1)
    for probe in range(len(coordinates)):
        centre = control = fill_tile(0, 1)
        for index in range(len(score)):
            centre += coordinates[probe, index] * score[index]
            control += coordinates[probe, index] * errors[index]
        linear[0, probe], linear[1, probe] = centre, control
    for probe in range(len(differences)):
        row, pair = probe, probe - probe_count
        if pair < 0:
            centre, control = linear[0, probe], linear[1, probe]
        else:
            row = len(coordinates) + pair
            centre = combine_axes(probes, pair, linear[0])
            control = combine_axes(probes, pair, linear[1])
        control -= 0.5 * project_controls(blocks, probes, row, row)
        # The controls are for the likelihood ratio divided by exp(centre), which is less noisy.
        control *= exp(clip(centre - differences[probe], -1.0, 1.0))
        # A control that has overflowed is left out.
        control = select_greater(1, 0 * control, control, 0)
        control = clip(control, 1 / _MAX_CONTROL_FACTOR - 1, _MAX_CONTROL_FACTOR - 1)
        differences[probe] += log1p(control)
    return differences

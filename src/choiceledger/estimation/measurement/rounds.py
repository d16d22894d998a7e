"""Runs the iterations from which the reported estimate, covariance and log-likelihood come."""

import math
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from choiceledger.estimation.budget.allocation import (
    Allocation,
    allocate_first_round,
    allocate_round,
)
from choiceledger.estimation.budget.schedule import LAST_MOVE_ATTEMPT_COUNT, EstimationSchedule
from choiceledger.estimation.inference import log_likelihoods
from choiceledger.estimation.inference.diagnostics import (
    UNCONVERGED,
    convert_inference,
    create_failed_estimate,
)
from choiceledger.estimation.inference.estimate import Inference, infer_optimum
from choiceledger.estimation.inference.information import measure_information_ratios
from choiceledger.estimation.inference.pooling import PooledDerivatives, merge_measurements
from choiceledger.estimation.inference.population_changes import is_hessian_outdated
from choiceledger.estimation.measurement.basis import WhiteningBasis, create_score_block
from choiceledger.estimation.measurement.matrices import transform_release
from choiceledger.estimation.measurement.measurements import (
    Measurement,
    measure_move,
    propose_last_move,
)
from choiceledger.estimation.measurement.statistics import MIN_DRAW_COUNT
from choiceledger.estimation.search.newton import (
    compute_whitening_ridge,
    scale_scores,
    solve_newton_step,
    whiten_axes,
)
from choiceledger.estimation.search.optimizer import SearchResult
from choiceledger.estimation.search.scaling import Mask, Scales, create_unusable_block
from choiceledger.estimation.search.separation import Limits, find_separated_parameters
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.absence import (
    REPLICATE_BOUND_RATIO,
    compute_outage_ratios,
)
from choiceledger.queries.blocks import Block, Release, add_fit_replicates, split_replicates
from choiceledger.queries.intervals import replace_intervals
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate

# In units. The probes of a longer axis move a parameter by about half a unit or more.
_MAX_PLATEAU_AXIS_LENGTH = 100
# The fraction by which one round may lower a nest's parameter.
_MAX_NEST_DECREASE = 1 / 3


class Estimation(NamedTuple):
    """What the rounds and tests have found so far.

    Attributes:
        information_ratios: None if there was no test.
        changed_share: the session's, when the latest sequence of rounds began.
    """

    inference: Inference
    estimate: Estimate
    measurements: list[Measurement]
    is_separated: Mask
    information_ratios: FloatArray | None
    changed_share: float


def estimate_optimum(
    session: FitSession, scales: Scales, search: SearchResult
) -> Procedure[Estimation]:
    """Alternate rounds of measurement with inference from all of them.

    If search has a precise Hessian, that serves until the rounds measure their own.
    """
    point, basis, search_hessian = search.point, search.basis, search.hessian
    if is_hessian_outdated(scales, session.changed_share):
        search_hessian = None
    session.is_searching = False
    layer_count = basis.hessian_layer_count + session.precision.extra_layer_count
    basis = replace(basis, hessian_layer_count=layer_count)
    schedule = EstimationSchedule(session, search.is_regular)
    allocation = allocate_first_round(search_hessian, session.precision.hessian_error)
    measurements: list[Measurement] = []
    is_separated, is_tested = np.zeros(len(point), bool), False
    limits: Limits = {}
    while True:
        inference = yield from _run_round(
            session, scales, point, basis, schedule, allocation, measurements, search_hessian
        )
        estimate = convert_inference(session, scales, inference, is_separated)
        session.standard_errors = estimate.standard_errors
        if schedule.is_last_round:
            changed_share = measurements[0].changed_share
            if len(measurements) == 1:
                estimate = create_failed_estimate(session.model, UNCONVERGED)
                return Estimation(
                    inference, estimate, measurements, is_separated, None, changed_share
                )
            is_free = ~inference.is_at_bound & [x is not None for x in estimate.standard_errors]
            ratios = yield from measure_information_ratios(session, scales, inference, is_free)
            estimate = convert_inference(session, scales, inference, is_separated, ratios)
            # A limit holds only if the other parameters are known.
            if limits and estimate.standard_errors.count(None) == is_separated.sum():
                estimate = replace_intervals(estimate, limits)
            return Estimation(
                inference, estimate, measurements, is_separated, ratios, changed_share
            )
        allocation = allocate_round(
            scales, inference, session.precision.hessian_error, schedule.forecast_noise(inference)
        )
        schedule.finish_round(inference, allocation)
        power = 0.0 if _has_diverged(scales, inference) else schedule.whitening_power
        basis = _whiten_scores(scales, inference.derivatives, power)
        if schedule.is_separation_test_due and not is_tested:
            is_tested = True
            is_separated, limits = yield from find_separated_parameters(
                session, scales, inference, schedule.reserved_step_count
            )
        point = _choose_next_point(scales, inference, len(measurements) == 1, is_separated)
        point = _limit_nest_step(session, inference.derivatives.centre, point)


def repeat_estimation(
    session: FitSession, scales: Scales, estimation: Estimation
) -> Procedure[Estimation]:
    """Spend what is left on the scores of the residents who remain after a departure.

    One round finds their optimum, and a second measures there. The earlier Hessians still serve.
    """
    inference, _, measurements, is_separated, ratios, _ = estimation
    assert ratios is not None
    schedule, changed_share = EstimationSchedule(session, False, 2), session.changed_share
    while True:
        point = _choose_next_point(scales, inference, True, is_separated)
        point = _limit_nest_step(session, inference.derivatives.centre, point)
        basis = inference.derivatives.basis
        inference = yield from _run_round(
            session, scales, point, basis, schedule, Allocation(), measurements, None
        )
        if schedule.is_last_round:
            estimate = convert_inference(session, scales, inference, is_separated, ratios)
            return Estimation(
                inference, estimate, measurements, is_separated, ratios, changed_share
            )
        schedule.finish_round(inference, Allocation())


def is_repetition_useful(session: FitSession, estimation: Estimation) -> bool:
    """Return whether `repeat_estimation` should halve an error that a departure has widened."""
    inference = estimation.inference
    if session.remaining_step_count < math.inf or estimation.information_ratios is None:
        return False
    count, fractions = session.context.resident_count, inference.active_fractions
    late, whole = (
        count * (compute_outage_ratios(session.changed_share - share, fractions)) ** 2
        for share in (inference.derivatives.changed_share, estimation.changed_share)
    )
    sampling, noise = inference.sampling_errors**2, inference.noise_errors**2
    variances = (sampling + noise) * (1 + whole)
    if estimation.estimate.converged:
        # The rounds since the departure may have removed most of that.
        variances = np.minimum(variances, inference.standard_errors**2 * (1 + late))
    # The last move keeps half of what is left.
    repeated = sampling + 2 * noise * session.spent_share / max(session.remaining_share, 1e-12)
    # A round since the departure is precise already, and lacks only a measurement at its optimum.
    expected = np.minimum(repeated, (sampling + noise) * (1 + late))
    return bool((variances > 2**2 * expected).any())


def commit_estimate(
    session: FitSession, scales: Scales, inference: Inference
) -> Procedure[dict[str, Release] | None]:
    """Propose the estimate until the step rule accepts it, or return None if it never does.

    Returns:
        The first attempt's releases, which have the log-likelihoods and the unusable trips.
    """
    parameters = session.round_parameters(scales.coordinates.convert_to_parameters(inference.point))
    basis, size = inference.derivatives.basis, len(parameters)
    # A little is kept for further attempts, and to repeat a query that is voided.
    share = min(2 * session.final_share, session.remaining_share) * 7 / 8
    unusable_share = min(TUNING.min_round_share, share / 3)
    score_share = min(TUNING.move_test_share, share / 16)
    diary_length = _estimate_diary_length(scales, inference.derivatives)
    blocks = [
        create_score_block(size, score_share),
        create_unusable_block(unusable_share),
        Block(
            "log_likelihoods",
            2,
            diary_length,
            share - unusable_share - 2 * score_share,
            log_likelihoods.LAYER_COUNT,
        ),
    ]
    if session.model.has_restricted_domain:
        undefined_share = blocks[-1].cost / 2
        blocks[-1] = msgspec.structs.replace(blocks[-1], cost=undefined_share)
        blocks.append(Block("undefined", 1, 1 / 2, undefined_share))
    if session.model.weight_column:
        cost = blocks[2].cost / 2
        name = "weighted_log_likelihoods"
        blocks[2] = msgspec.structs.replace(blocks[2], name=name, size=3, cost=cost)
        blocks.append(Block("trip_count", 1, diary_length, cost, log_likelihoods.LAYER_COUNT))
    releases = yield from propose_last_move(session, scales, parameters, basis, blocks)
    is_count_fixed = session.remaining_step_count < math.inf
    count = int(session.remaining_step_count) if is_count_fixed else LAST_MOVE_ATTEMPT_COUNT - 1
    blocks = [create_score_block(size, score_share / max(count, 1))]
    for _ in range(count):
        if is_count_fixed or any(session.incumbent != parameters):
            yield from propose_last_move(session, scales, parameters, basis, blocks)
    return releases if all(session.incumbent == parameters) else None


def _estimate_diary_length(scales: Scales, derivatives: PooledDerivatives) -> float:
    """Return a low estimate of the usable trips of a resident who has any.

    The scaling's count is too low if few residents have trips. One trip adds at most about a half
    to the curvature per squared unit.
    """
    curvatures = derivatives.basis.compute_diagonal(derivatives.negative_hessian.floor_matrix())
    trip_count = max(scales.trip_count, 2 * float(np.median(curvatures * scales.units**2)))
    return trip_count / scales.active_fraction


def _run_round(
    session: FitSession,
    scales: Scales,
    point: FloatArray,
    basis: WhiteningBasis,
    schedule: EstimationSchedule,
    allocation: Allocation,
    measurements: list[Measurement],
    search_hessian: Release | None,
) -> Procedure[Inference]:
    """Append one measurement. Spare iterations test further moves, and their scores join it."""
    if session.atlas:
        point, axes = session.atlas.project_centre(point, basis.axes)
        basis = replace(basis, axes=axes)
    repeat_counts = schedule.divide_iterations(allocation)
    *blocks, score = allocation.create_blocks(scales, basis, schedule.compute_round_share())
    score = create_score_block(score.size, score.cost, scales.active_fraction)
    rms_norm = math.sqrt(score.size / scales.active_fraction)
    score = score.add_weights(schedule.is_last_round * REPLICATE_BOUND_RATIO * rms_norm)
    score = add_fit_replicates(score, session.context)
    first_score, later_score = split_replicates(score, len(repeat_counts))
    draw_count = session.precision.draw_count if allocation.hessian else MIN_DRAW_COUNT
    for index, count in enumerate(repeat_counts):
        score = later_score if index else first_score
        measurement = yield from measure_move(
            session, scales, point, basis, [score, *blocks], count, draw_count
        )
        if index:
            measurement = merge_measurements(measurements.pop(), measurement)
        elif search_hessian and not measurements and not allocation.hessian:
            transform = basis.convert_step(measurement.basis.axes.T)
            measurement = replace(
                measurement, search_hessian=transform_release(search_hessian, transform)
            )
        measurements.append(measurement)
        inference = infer_optimum(scales, measurements, session.context, session.atlas)
        point, blocks, draw_count = inference.point, [], MIN_DRAW_COUNT
    return inference


def _choose_next_point(
    scales: Scales, inference: Inference, is_first_round: bool, is_separated: Mask
) -> FloatArray:
    """Go only halfway to an estimate that noise has moved.

    Measurements that lie close together can be pooled, and a Hessian that clipping has halved would
    make whole steps oscillate. Separated parameters have no optimum to approach, so they stay.
    """
    derivatives = inference.derivatives
    basis, centre = derivatives.basis, derivatives.centre
    matrix = derivatives.negative_hessian.floor_matrix()
    # If a variance may not fall as far as its estimate, the others must stay on the ridge.
    lowest = scales.compute_lowest_move(centre)
    gradient = matrix @ basis.convert_step(inference.point - centre)
    lower, upper = np.where(is_separated, 0, [lowest - centre, scales.upper - centre])
    step = solve_newton_step(basis, matrix, gradient, lower, upper)
    noise = TUNING.noise_step_ratio * math.sqrt(derivatives.score.variance)
    distance = basis.measure_distance(step)
    noise_fraction = 0.0 if is_first_round else noise**2 / (noise**2 + distance**2)
    return centre + (1 - noise_fraction / 2) * step


def _limit_nest_step(session: FitSession, centre: FloatArray, point: FloatArray) -> FloatArray:
    """Shorten a move that would measure near a nest parameter of 0, which divides the utilities."""
    is_nest = [item.kind == "nest" for item in session.model.parameters]
    decrease = (1 - point[is_nest] / centre[is_nest]).max(initial=0)
    if decrease <= _MAX_NEST_DECREASE:
        return point
    return centre + (point - centre) * float(_MAX_NEST_DECREASE / decrease)


def _has_diverged(scales: Scales, inference: Inference) -> bool:
    """Return whether the curvature vanishes along axes that are already very long.

    Longer probes would leave that plateau, and spoil the Hessian of every parameter.
    """
    derivatives = inference.derivatives
    lengths = np.linalg.norm(derivatives.basis.axes, axis=1) / scales.units
    is_long = lengths.max() > _MAX_PLATEAU_AXIS_LENGTH
    return bool(is_long and derivatives.measure_curvature_loss(inference.drift) > 2)


def _whiten_scores(scales: Scales, derivatives: PooledDerivatives, power: float) -> WhiteningBasis:
    """Return a basis in which the scores are uncorrelated and the Hessian is nearer the identity.

    A longer axis moves residents into layers that noise hides, and a shorter one reveals them, so
    whitening the Hessian in full would oscillate.
    """
    basis, hessian = derivatives.basis, derivatives.negative_hessian
    ridge = compute_whitening_ridge(scales, basis, hessian)
    axes, _ = whiten_axes(basis, hessian, ridge, power)
    covariance = derivatives.score_covariance + derivatives.compute_tail_products()[0]
    basis = replace(basis, max_score_norm=derivatives.score.max_norm)
    return scale_scores(scales, basis, axes, covariance)

"""Runs the iterations from which the reported estimate, covariance and log-likelihood come."""

import math
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from choiceledger.estimation.budget.allocation import (
    Allocation,
    allocate_first_round,
    allocate_round,
)
from choiceledger.estimation.budget.schedule import (
    LAST_MOVE_ATTEMPT_COUNT,
    EstimationSchedule,
)
from choiceledger.estimation.budget.targets import TYPICAL_SCORE_FRACTION, compute_score_units
from choiceledger.estimation.inference import log_likelihoods
from choiceledger.estimation.inference.diagnostics import (
    UNCONVERGED,
    convert_inference,
    create_failed_estimate,
)
from choiceledger.estimation.inference.estimate import Inference, infer_optimum
from choiceledger.estimation.inference.information import measure_information_ratios
from choiceledger.estimation.inference.pooling import PooledDerivatives, merge_measurements
from choiceledger.estimation.inference.population_changes import (
    complete_estimate,
    is_hessian_outdated,
    widen_estimate,
)
from choiceledger.estimation.measurement.basis import WhiteningBasis, create_score_block
from choiceledger.estimation.measurement.matrices import transform_release
from choiceledger.estimation.measurement.measurements import (
    Measurement,
    carry_measurements,
    measure_move,
    propose_last_move,
)
from choiceledger.estimation.measurement.statistics import MIN_DRAW_COUNT
from choiceledger.estimation.search.nest_coordinates import create_nest_coordinates
from choiceledger.estimation.search.newton import (
    compute_whitening_ridge,
    scale_scores,
    solve_newton_step,
    whiten_axes,
)
from choiceledger.estimation.search.optimizer import SearchResult
from choiceledger.estimation.search.scaling import Mask, Scales, create_unusable_block
from choiceledger.estimation.search.separation import Limits, find_separated_parameters
from choiceledger.estimation.search.shrinkage import shrink_gradient
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.absence import (
    REPLICATE_BOUND_RATIO,
)
from choiceledger.queries.blocks import Block, Release, add_fit_replicates, split_replicates
from choiceledger.queries.intervals import replace_intervals
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate

# In units. The probes of a longer axis move a parameter by about half a unit or more.
_MAX_PLATEAU_AXIS_LENGTH = 100
# The fraction by which one round may lower a nest's parameter.
_MAX_NEST_DECREASE = 1 / 3
# After a change of the population: the most rounds, and the most relative error that the budget
# must allow a new Hessian, along a typical direction (journal/late-changes.md).
_RESTART_ROUND_COUNT, _MAX_RESTART_HESSIAN_ERROR = 5, 0.2


@dataclass
class Estimation:
    """What the rounds and tests have found so far. `_run_rounds` updates it.

    Attributes:
        separation: the result of `find_separated_parameters`, once that has run.
        information_ratios: None if there was no test.
        changed_share: the session's, when the latest sequence of rounds began.
        retry_count: how often the budget was raised only because the fit had not converged.
    """

    inference: Inference = field(init=False)
    estimate: Estimate = field(init=False)
    measurements: list[Measurement] = field(default_factory=list)
    separation: tuple[Mask, Limits] | None = None
    information_ratios: FloatArray | None = None
    changed_share: float = 0.0
    retry_count: int = 0

    @property
    def is_separated(self) -> Mask:
        return self.separation[0] if self.separation else np.zeros(len(self.inference.point), bool)


def estimate_optimum(
    session: FitSession, scales: Scales, search: SearchResult, measurements: list[Measurement]
) -> Procedure[Estimation]:
    """Alternate rounds of measurement with inference from all of them. Append to measurements.

    If search has a precise Hessian, that serves until the rounds measure their own.
    """
    if is_hessian_outdated(scales, session.changed_share):
        search = replace(search, hessian=None)
    session.is_searching = False
    layer_count = search.basis.hessian_layer_count + session.precision.extra_layer_count
    search = replace(search, basis=replace(search.basis, hessian_layer_count=layer_count))
    schedule = EstimationSchedule(session, search.is_regular)
    allocation = allocate_first_round(search.hessian, session.precision.hessian_error)
    estimation = Estimation(measurements)
    return (yield from _run_rounds(session, scales, estimation, search, schedule, allocation))


def restore_estimation(
    session: FitSession, scales: Scales, measurements: list[Measurement]
) -> Estimation:
    """Return the state after an earlier job's measurements, without the tests that it ran."""
    session.is_searching = False
    estimation = Estimation(measurements, changed_share=measurements[0].changed_share)
    estimation.inference = _infer_optimum(session, scales, measurements)
    estimation.estimate = convert_inference(
        session, scales, estimation.inference, estimation.is_separated
    )
    return estimation


def repeat_estimation(
    session: FitSession, scales: Scales, estimation: Estimation
) -> Procedure[Estimation]:
    """Spend the rest of the budget on further rounds, after a change or with a higher budget.

    If the earlier Hessians still serve, one round finds the optimum, and a second measures there.
    A parameter that too few of the remaining residents inform keeps its earlier, widened interval.
    """
    inference, estimate = estimation.inference, estimation.estimate
    has_changed = session.changed_share > inference.derivatives.changed_share
    if _should_discard_measurements(session, scales, estimation):
        estimation.measurements[:] = [
            item
            for item in estimation.measurements
            if not is_hessian_outdated(scales, session.changed_share - item.hessian_changed_share)
        ]
        allocation, has_changed = allocate_first_round(None, session.precision.hessian_error), True
    elif session.target_precision or session.remaining_fraction > 1 / 3:
        tolerance, noise_ratio = session.precision.hessian_error, inference.noise_ratio
        allocation = allocate_round(scales, inference, tolerance, noise_ratio)
    else:
        allocation = Allocation()
    round_count = _RESTART_ROUND_COUNT if allocation.hessian else 2
    earlier_units = compute_score_units(session, inference) / TYPICAL_SCORE_FRACTION
    earlier_units *= not has_changed
    is_small = earlier_units > session.remaining_units
    if is_small and estimate.converged and estimation.separation:
        round_count = 1
    point = _choose_next_point(scales, inference, True, estimation.is_separated)
    point = _limit_nest_step(session, inference.derivatives.centre, point)
    start = SearchResult(point, inference.derivatives.basis)
    schedule = EstimationSchedule(session, False, round_count, earlier_units)
    yield from _run_rounds(session, scales, estimation, start, schedule, allocation)
    is_refuted = estimation.is_separated.any() or not np.all(estimation.information_ratios)
    is_lost = has_changed and estimate.converged and not estimation.estimate.converged
    if is_lost and not (is_refuted or session.atlas):
        later, count = estimation.inference, session.context.resident_count
        share = later.derivatives.changed_share - inference.derivatives.changed_share
        estimate = widen_estimate(estimate, share, inference.active_fractions, count)
        estimation.estimate, is_new = complete_estimate(estimation.estimate, estimate)
        estimation.inference = replace(later, point=np.where(is_new, later.point, inference.point))
    return estimation


def _run_rounds(
    session: FitSession,
    scales: Scales,
    estimation: Estimation,
    start: SearchResult,
    schedule: EstimationSchedule,
    allocation: Allocation,
) -> Procedure[Estimation]:
    point, basis, measurements = start.point, start.basis, estimation.measurements
    first_index = len(measurements)
    while True:
        estimation.inference = inference = yield from _run_round(
            session, scales, point, basis, schedule, allocation, measurements, start.hessian
        )
        estimation.changed_share = measurements[first_index].changed_share
        estimation.estimate = convert_inference(session, scales, inference, estimation.is_separated)
        session.standard_errors = estimation.estimate.standard_errors
        if _should_discard_measurements(session, scales, estimation):
            session.claim_spare_fraction()
            return (yield from repeat_estimation(session, scales, estimation))
        if schedule.is_last_round:
            yield from _finish_estimation(session, scales, estimation)
            return estimation
        allocation = allocate_round(
            scales, inference, session.precision.hessian_error, schedule.forecast_noise(inference)
        )
        schedule.finish_round(inference, allocation)
        power = 0.0 if _has_diverged(scales, inference) else schedule.whitening_power
        basis = _whiten_scores(scales, inference.derivatives, power)
        if schedule.is_separation_test_due and not estimation.separation:
            estimation.separation = yield from find_separated_parameters(
                session, scales, inference, schedule.reserved_step_count
            )
        is_first_round = len(measurements) == first_index + 1
        point = _choose_next_point(scales, inference, is_first_round, estimation.is_separated)
        point = _limit_nest_step(session, inference.derivatives.centre, point)


def _finish_estimation(
    session: FitSession, scales: Scales, estimation: Estimation
) -> Procedure[None]:
    """Run the information test, and set the estimate that results."""
    if not estimation.separation:
        # A single round has no drift from which to judge convergence.
        estimation.estimate = create_failed_estimate(session.model, UNCONVERGED)
        return
    inference, (is_separated, limits) = estimation.inference, estimation.separation
    is_free = ~inference.is_at_bound & [x is not None for x in estimation.estimate.standard_errors]
    ratios = yield from measure_information_ratios(session, scales, inference, is_free)
    estimate = convert_inference(session, scales, inference, is_separated, ratios)
    # A limit holds only if the other parameters are known.
    is_failed = np.array([error is None for error in estimate.standard_errors])
    is_expected = is_separated | scales.is_nest | np.isin(range(len(is_failed)), [*limits])
    if is_expected[is_failed].all():
        estimate = replace_intervals(estimate, {x: y for x, y in limits.items() if is_failed[x]})
    estimation.estimate, estimation.information_ratios = estimate, ratios


def _should_discard_measurements(
    session: FitSession, scales: Scales, estimation: Estimation
) -> bool:
    """Return whether a change has outdated the Hessian, and the job can pay for a new one."""
    derivatives = estimation.inference.derivatives
    share = session.changed_share - derivatives.hessian_measurements[0].hessian_changed_share
    step_count = _RESTART_ROUND_COUNT + LAST_MOVE_ATTEMPT_COUNT
    if not is_hessian_outdated(scales, share) or session.remaining_step_count < step_count:
        return False
    hessian, budget = derivatives.negative_hessian, session.spare_fraction - session.final_fraction
    error = float(np.median(hessian.compute_relative_errors()))
    # The share at which the Hessian has its present noise.
    cost = session.compute_budget_fraction(1.0, hessian.unit_noise)
    return error**2 * cost < _MAX_RESTART_HESSIAN_ERROR**2 * TUNING.max_hessian_fraction * budget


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
    share = min(2 * session.final_fraction, session.remaining_fraction) * 7 / 8
    unusable_share = min(TUNING.min_round_fraction, share / 3)
    score_fraction = min(TUNING.move_test_fraction, share / 16)
    diary_length = _estimate_diary_length(scales, inference.derivatives)
    blocks = [
        create_score_block(size, score_fraction),
        create_unusable_block(unusable_share),
        Block(
            "log_likelihoods",
            2,
            diary_length,
            share - unusable_share - 2 * score_fraction,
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
    blocks = [create_score_block(size, score_fraction / max(count, 1))]
    for _ in range(count):
        if is_count_fixed or any(session.incumbent != parameters):
            yield from propose_last_move(session, scales, parameters, basis, blocks)
    return releases if all(session.incumbent == parameters) else None


def _estimate_diary_length(scales: Scales, derivatives: PooledDerivatives) -> float:
    """Return a low estimate of the usable trips of a resident who has any.

    The scaling's count is too low if few residents have trips. One trip adds at most about a half
    to the curvature per squared unit.
    """
    hessian_diagonal = derivatives.basis.compute_diagonal(
        derivatives.negative_hessian.floor_matrix()
    )
    trip_count = max(scales.trip_count, 2 * float(np.median(hessian_diagonal * scales.units**2)))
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
    if measurements:
        centre = measurements[-1].centre
        basis = create_nest_coordinates(session.model, centre, basis).move_basis(basis, point)
    repeat_counts = schedule.divide_iterations()
    *blocks, score = allocation.create_blocks(scales, basis, schedule.compute_round_fraction())
    score = create_score_block(score.size, score.cost, scales.active_fraction)
    rms_norm = math.sqrt(score.size / scales.active_fraction)
    score = score.add_weights(schedule.claim_replicates() * REPLICATE_BOUND_RATIO * rms_norm)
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
        inference = _infer_optimum(session, scales, measurements)
        point, blocks, draw_count = inference.point, [], MIN_DRAW_COUNT
    return inference


def _infer_optimum(
    session: FitSession, scales: Scales, measurements: list[Measurement]
) -> Inference:
    return infer_optimum(
        scales, carry_measurements(session.model, measurements), session.context, session.atlas
    )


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
    covariance = derivatives.score_axes @ derivatives.score.covariance @ derivatives.score_axes.T
    gradient = shrink_gradient(scales, basis, matrix, gradient, covariance, centre)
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
    ridge = compute_whitening_ridge(scales, derivatives.centre, basis, hessian)
    axes, _ = whiten_axes(basis, hessian, ridge, power)
    covariance = derivatives.score_covariance + derivatives.compute_tail_products()[0]
    basis = replace(basis, max_score_norm=derivatives.score.max_norm)
    return scale_scores(scales, basis, axes, covariance)

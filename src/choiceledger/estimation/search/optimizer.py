"""Anneals to the neighbourhood of the optimum, and finds a basis that whitens the Hessian there.

Each round tests one move, and measures the score and the Hessian there. No gradient that is
measured here enters the reported estimate. journal/newton-search.md has the alternatives.
"""

import itertools
import math
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from choiceledger.estimation.budget.funding import compute_hessian_fraction
from choiceledger.estimation.budget.schedule import count_estimation_iterations
from choiceledger.estimation.budget.targets import compute_noise_variance
from choiceledger.estimation.inference.information import count_information_iterations
from choiceledger.estimation.measurement.basis import (
    WhiteningBasis,
    create_hessian_block,
    create_outer_product_block,
    create_score_block,
)
from choiceledger.estimation.measurement.matrices import transform_release
from choiceledger.estimation.measurement.measurements import (
    measure_move,
)
from choiceledger.estimation.search.newton import measure_log_change
from choiceledger.estimation.search.scaling import SCALAR_LAYER_COUNT, Scales
from choiceledger.estimation.search.shrinkage import compute_unit_scaling_matrix
from choiceledger.estimation.search.surrogate import Surrogate
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import MAX_QUERIES_IN_FLIGHT

# The simulation error of so few draws is still far below a search iteration's noise.
_DRAW_COUNT = 8
_TYPICAL_ROUND_COUNT = 6
# Scores that vary more, as a plain logit's do on long diaries, differ much between directions.
_MAX_ISOTROPIC_SCORE_SCALE = 1.7
# On shorter diaries such scores come from outliers or saturated probabilities, which whitening
# would hide. Nor is a standard deviation then independent of the other parameters.
_LONG_DIARY_TRIP_COUNT = 15


@dataclass(frozen=True)
class SearchResult:
    """Where the estimation starts.

    Attributes:
        hessian: along the axes of basis, if the search arrived where it was measured.
        is_regular: whether that Hessian and the gradient are precise, so the point will stay.
    """

    point: FloatArray
    basis: WhiteningBasis
    hessian: Release | None = None
    is_regular: bool = False


def search_optimum(
    session: FitSession,
    scales: Scales,
    max_share: float = TUNING.max_search_fraction,
    is_preliminary: bool = False,
) -> Procedure[SearchResult]:
    """Run rounds until the next move is short, with a Hessian near the identity.

    With is_preliminary another search follows, so this one needs no good Hessian.
    """
    point, size = scales.start, len(scales.start)
    # The mean of t random matrices of rank 1 has a squared norm near size + size**2 / t.
    hessian_norm = min(math.sqrt(size + size**2 / scales.trip_count), size)
    basis = WhiteningBasis(scales.basis, np.ones(size), hessian_norm)
    # A start that was given, or that an earlier search found, may be near the optimum.
    surrogate, distance = None, math.inf if (point == scales.default_start).all() else 0.0
    hessian_cost = math.inf
    if session.is_resumed:
        # The job has searched already, but this basis is new.
        max_share = max(max_share, session.spent_fraction + max_share / 2)
    for round_index in itertools.count():
        blocks = _create_blocks(session, scales, basis, distance, round_index)
        if (
            round_index
            and not (is_preliminary or scales.atlas)
            and distance < TUNING.last_move_distance
        ):
            blocks[1] = _fund_last_hessian(session, blocks[1], hessian_cost)
        measurement = yield from measure_move(session, scales, point, basis, blocks, 1, _DRAW_COUNT)
        errors = measurement.negative_hessian.compute_relative_errors()
        hessian_cost = blocks[1].cost * float(np.median(errors)) ** 2
        if surrogate and surrogate.is_worse(measurement):
            surrogate.add_measurement(measurement)
        else:
            is_far = distance > TUNING.far_distance and scales.trip_count > _LONG_DIARY_TRIP_COUNT
            is_far &= size > TUNING.small_model_size
            surrogate = Surrogate(scales, measurement, surrogate, is_far)
        point, basis = surrogate.propose_point(), surrogate.basis
        distance = basis.measure_distance(point - surrogate.centre)
        is_short = _is_short(scales, basis, point - surrogate.centre) and surrogate.radii.max() == 1
        is_at_rest = is_short or not surrogate.has_drift
        if is_at_rest:
            scales = replace(scales, rough_lowest=np.zeros(size))
        is_regular = errors.max() < TUNING.search_hessian_error * 3 / 4
        is_regular &= surrogate.gradient_noise < TUNING.search_tolerance / 8
        has_arrived = is_at_rest and surrogate.is_whitened and surrogate.origin is measurement
        # With little noise, one more round here saves several that wait for every node.
        has_arrived &= is_preliminary or distance < TUNING.regular_distance or not is_regular
        is_exhausted = session.spent_fraction > max_share or not has_spare_iterations(session)
        # In a first basis that is far too short, every move is short.
        if is_preliminary and (has_arrived or is_exhausted or (is_short and round_index > 1)):
            return SearchResult(point, basis)
        if has_arrived or is_exhausted:
            break
    assert surrogate
    point = yield from _use_spare_iterations(session, scales, surrogate)
    # The estimation has the budget to see more of the residents' Hessians unclipped.
    basis = replace(basis, hessian_norm=max(surrogate.hessian_norm, math.sqrt(size)))
    if not has_arrived:
        return SearchResult(point, basis)
    transform = measurement.basis.convert_step(basis.axes.T)
    hessian = transform_release(measurement.releases["hessian"], transform)
    return SearchResult(point, basis, hessian, is_regular)


def _create_blocks(
    session: FitSession, scales: Scales, basis: WhiteningBasis, distance: float, round_index: int
) -> list[Block]:
    """distance is the move's. The gradient after a long one is large, so it needs little budget."""
    size, least_share = len(basis.axes), session.precision.min_round_fraction / 4
    # A search that takes longer than usual is held back by noise.
    least_share *= 2.0 ** min(max(round_index - _TYPICAL_ROUND_COUNT, 0), 32)
    clip_norm = 2 * create_score_block(size, 1.0, scales.active_fraction).first_knot
    least_noise = 10 * session.precision.noise_ratio / math.sqrt(session.context.resident_count)
    noise = TUNING.move_noise_ratio * min(distance, 1) + least_noise
    score_fraction = session.compute_budget_fraction(clip_norm, noise)
    hessian_fraction = compute_hessian_fraction(session, size, basis.hessian_norm)
    # The less of the estimate's variance is noise, the less a search's spending widens it.
    variance = compute_noise_variance(session, scales.active_fraction)
    cheap_share = TUNING.search_variance_fraction * (1 + 1 / variance)
    least_share = max(least_share, cheap_share * (size > TUNING.small_model_size))
    if distance < TUNING.search_tolerance:
        # This Hessian may be the last. If it can be precise, it then serves the estimation.
        last_share = hessian_fraction * TUNING.last_hessian_ratio
        hessian_fraction = (
            last_share if last_share < 2 * TUNING.max_move_fraction else 3 * hessian_fraction
        )
    shares = np.clip([score_fraction, hessian_fraction], least_share, TUNING.max_move_fraction)
    score_fraction, hessian_fraction = shares.tolist()
    scalar_fraction = TUNING.scalar_fraction * hessian_fraction
    hessian = create_hessian_block(basis, hessian_fraction)
    blocks = [
        create_score_block(size, score_fraction, scales.active_fraction),
        hessian,
        Block("hessian_norm", 1, 4 * hessian.first_knot, scalar_fraction),
        Block("score_squared_norm", 1, size / 4, scalar_fraction, SCALAR_LAYER_COUNT - 1),
    ]
    is_anisotropic = basis.score_scales.max() > _MAX_ISOTROPIC_SCORE_SCALE
    # A mixed logit's scores are that large only far from the optimum.
    is_anisotropic &= not scales.coordinates.indices
    if is_anisotropic and scales.trip_count > _LONG_DIARY_TRIP_COUNT:
        blocks.append(create_outer_product_block(basis, hessian_fraction))
    return blocks


def _fund_last_hessian(session: FitSession, block: Block, unit_cost: float) -> Block:
    """Return block with enough budget to serve the estimation, if that is affordable.

    The estimation's queries wait for the largest node, so they should have no Hessian. unit_cost is
    the share at which the previous one would have had a relative error of 1.
    """
    share = unit_cost / max(session.precision.hessian_error / 3, 1e-9) ** 2
    is_affordable = block.cost < share < TUNING.max_last_hessian_fraction
    return msgspec.structs.replace(block, cost=share) if is_affordable else block


def _use_spare_iterations(
    session: FitSession, scales: Scales, surrogate: Surrogate
) -> Procedure[FloatArray]:
    """Go on annealing for the requested iterations that the estimation cannot need."""
    spare_count = session.remaining_step_count - count_estimation_iterations(session)
    move_count = int(max(spare_count, 0) // MAX_QUERIES_IN_FLIGHT) if spare_count < math.inf else 0
    for _ in range(move_count):
        point, basis = surrogate.propose_point(is_shrunk=False), surrogate.basis
        share = TUNING.spare_fraction / move_count
        blocks = [create_score_block(len(point), share, scales.active_fraction)]
        measurement = yield from measure_move(
            session, scales, point, basis, blocks, MAX_QUERIES_IN_FLIGHT, _DRAW_COUNT
        )
        surrogate.add_measurement(measurement)
    return surrogate.propose_point()


def _is_short(scales: Scales, basis: WhiteningBasis, step: FloatArray) -> bool:
    """A weakly determined parameter can change its curvature within a short whitened step."""
    changes = compute_unit_scaling_matrix(scales, basis, np.eye(len(step))) @ basis.convert_step(
        step
    )
    return (
        basis.measure_distance(step) < TUNING.search_tolerance
        and np.abs(changes).max() < 2 * TUNING.max_drift
        and measure_log_change(scales, step / scales.units) < TUNING.max_drift
    )


def has_spare_iterations(session: FitSession) -> bool:
    """Two estimation rounds and three single iterations must follow the next measurement."""

    return session.remaining_step_count >= 1 + 2 + 3 + count_information_iterations(session)

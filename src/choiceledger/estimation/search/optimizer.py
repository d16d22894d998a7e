"""Anneals to the neighbourhood of the optimum, and finds a basis that whitens the Hessian there.

A round measures one matrix of curvatures, and then tests moves in cheap iterations. No gradient
that is measured here enters the reported estimate.
"""

import itertools
import math
from collections import deque
from dataclasses import dataclass, replace

import numpy as np

from choiceledger.estimation.budget.funding import compute_hessian_share
from choiceledger.estimation.budget.schedule import count_estimation_iterations
from choiceledger.estimation.inference.information import count_information_iterations
from choiceledger.estimation.measurement.basis import (
    WhiteningBasis,
    create_hessian_block,
    create_outer_product_block,
    create_score_block,
)
from choiceledger.estimation.measurement.matrices import transform_release
from choiceledger.estimation.measurement.measurements import (
    Measurement,
    count_iterations,
    measure_move,
)
from choiceledger.estimation.search.newton import measure_log_change
from choiceledger.estimation.search.scaling import SCALAR_LAYER_COUNT, Scales
from choiceledger.estimation.search.surrogate import Surrogate
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import MAX_QUERIES_IN_FLIGHT

# Most of the budget must be left for the estimate.
_MAX_SEARCH_SHARE = 1 / 3
# The rest of the search's share pays for three Hessians.
_MAX_APPROACH_SHARE = 1 / 4
# The simulation error of so few draws is still far below a search iteration's noise.
_DRAW_COUNT = 8
# Further layers of outer products steer no better, and slow links take longer to send them.
_PRODUCT_LAYER_COUNT = 2
# A Hessian of more iterations than this takes longer than several moves.
_MAX_QUICK_ITERATION_COUNT = 4


@dataclass(frozen=True)
class SearchResult:
    """Where the estimation starts.

    Attributes:
        hessian: along the axes of basis, if the search arrived where it was measured.
        is_regular: whether it arrived by outer products, so that the point should hardly move.
    """

    point: FloatArray
    basis: WhiteningBasis
    hessian: Release | None = None
    is_regular: bool = False


def search_optimum(
    session: FitSession,
    scales: Scales,
    max_share: float = _MAX_SEARCH_SHARE,
    is_preliminary: bool = False,
) -> Procedure[SearchResult]:
    """Run rounds until one ends where it began, with a Hessian near the identity.

    With is_preliminary another search follows, so this one needs no good Hessian.
    """
    point, size = scales.start, len(scales.start)
    # The mean of t random matrices of rank 1 has a squared norm near size + size**2 / t.
    hessian_norm = min(math.sqrt(size + size**2 / scales.trip_count), size)
    basis = WhiteningBasis(scales.basis, np.ones(size), hessian_norm)
    budget = _SearchBudget(session, scales, max_share)
    point, basis = yield from _approach_optimum(session, scales, point, basis, budget)
    for round_index in itertools.count():
        blocks = budget.start_round(basis)
        start = yield from measure_move(session, scales, point, basis, blocks, 1, _DRAW_COUNT)
        surrogate = Surrogate(scales, start, 2 if budget.has_used_products else 1)
        yield from _anneal(session, scales, surrogate, budget)
        point, basis = surrogate.propose_point(), surrogate.basis
        is_at_rest = _is_short(scales, basis, point - start.centre)
        if is_at_rest:
            scales = replace(scales, rough_lowest=np.zeros(size))
        has_arrived = is_at_rest and surrogate.is_whitened
        is_done = has_arrived or budget.is_exhausted(has_hessian=True)
        # In a first basis that is far too short, every move is short.
        if is_preliminary and (is_done or (is_at_rest and round_index > 0)):
            return SearchResult(point, basis)
        if is_done:
            point = yield from _use_spare_iterations(session, scales, surrogate)
            if not has_arrived:
                return SearchResult(point, basis)
            transform = start.basis.convert_step(basis.axes.T)
            hessian = transform_release(start.releases["hessian"], transform)
            return SearchResult(point, basis, hessian, budget.has_used_products)
        if not _is_short(scales, basis, point - surrogate.centre):
            # A Hessian costs too much to measure after a long move that may be rejected.
            point = surrogate.centre
    raise AssertionError("itertools.count ended")


def _approach_optimum(
    session: FitSession,
    scales: Scales,
    point: FloatArray,
    basis: WhiteningBasis,
    budget: "_SearchBudget",
) -> Procedure[tuple[FloatArray, WhiteningBasis]]:
    """Steer by the scores' outer products, which every iteration can release with its move.

    Far from the optimum they overstate the curvature along the path, which the last moves correct.
    """
    is_near = False
    path: deque[Measurement] = deque(maxlen=1 + TUNING.remembered_move_count)
    for _ in range(TUNING.max_product_round_count):
        if not (blocks := budget.start_product_round(basis, is_near)):
            break
        start = yield from measure_move(session, scales, point, basis, blocks, 1, _DRAW_COUNT)
        path.append(start)
        surrogate = Surrogate(scales, start)
        surrogate.add_earlier_moves(path)
        point, basis = surrogate.propose_point(), surrogate.basis
        step = point - surrogate.centre
        if is_near and _is_short(scales, basis, 4 * step):
            break
        is_near = _is_short(scales, basis, step)
    return point, basis


def _anneal(
    session: FitSession, scales: Scales, surrogate: Surrogate, budget: "_SearchBudget"
) -> Procedure[None]:
    """Test the surrogate's moves until the drift ends, or its matrix is due again."""
    for _ in range(TUNING.max_round_move_count):
        point, basis = surrogate.propose_point(), surrogate.basis
        distance = basis.measure_distance(point - surrogate.centre)
        is_moving = surrogate.has_drift and distance > budget.min_move_distance
        if not is_moving or budget.is_exhausted(has_hessian=False):
            return
        blocks = [budget.create_move_block(distance)]
        measurement = yield from measure_move(session, scales, point, basis, blocks, 1, _DRAW_COUNT)
        surrogate.add_measurement(measurement)


def _use_spare_iterations(
    session: FitSession, scales: Scales, surrogate: Surrogate
) -> Procedure[FloatArray]:
    """Go on annealing for the requested iterations that the estimation cannot need."""
    spare_count = session.remaining_step_count - count_estimation_iterations(session)
    batch_size = MAX_QUERIES_IN_FLIGHT * count_iterations(session, False)
    move_count = int(max(spare_count, 0) // batch_size) if spare_count < math.inf else 0
    for _ in range(move_count):
        point, basis = surrogate.propose_point(is_shrunk=False), surrogate.basis
        share = TUNING.spare_share / move_count
        blocks = [create_score_block(len(point), share, scales.active_fraction)]
        measurement = yield from measure_move(
            session, scales, point, basis, blocks, MAX_QUERIES_IN_FLIGHT, _DRAW_COUNT
        )
        surrogate.add_measurement(measurement)
    return surrogate.propose_point()


def _is_short(scales: Scales, basis: WhiteningBasis, step: FloatArray) -> bool:
    """A weakly determined parameter can change its curvature within a short whitened step."""
    return (
        basis.measure_distance(step) < TUNING.search_tolerance
        and measure_log_change(scales, step / scales.units) < TUNING.max_drift
    )


def has_spare_iterations(session: FitSession, has_hessian: bool = True) -> bool:
    """Two estimation rounds and three single iterations must follow the next measurement."""
    count = count_iterations(session, has_hessian) + 2 * count_iterations(session, True) + 3
    return session.remaining_step_count >= count + count_information_iterations(session)


def can_steer_by_products(session: FitSession, size: int) -> bool:
    """Return whether outer products save time and are affordable, if the diaries are long."""
    share = compute_product_share(session, size, TUNING.max_hessian_error)
    return is_hessian_slow(session) and share <= TUNING.max_round_share


def is_hessian_slow(session: FitSession) -> bool:
    return count_iterations(session, True) > _MAX_QUICK_ITERATION_COUNT


def compute_product_share(session: FitSession, size: int, error: float) -> float:
    """Return the share at which the noise in outer products has eigenvalues of about error."""
    basis = WhiteningBasis(np.eye(size), np.ones(size), size)
    clip_norm = create_outer_product_block(basis, 1.0).first_knot * math.sqrt((size + 1) / 2)
    return session.compute_share(clip_norm, error)


class _SearchBudget:
    """Decides what the search's iterations cost, and whether the job can pay for more."""

    def __init__(self, session: FitSession, scales: Scales, max_share: float) -> None:
        self._session, self._scales = session, scales
        self._size, self._max_share = len(scales.start), max_share
        self._share = session.precision.min_round_share / TUNING.round_share_growth
        self.has_used_products = False

    @property
    def min_move_distance(self) -> float:
        """A shorter move is lost in sampling error or, after products, left to the estimation."""
        sampling_error = 1 / math.sqrt(self._session.context.resident_count)
        return TUNING.search_tolerance / 16 if self.has_used_products else sampling_error

    def start_product_round(self, basis: WhiteningBasis, is_near: bool) -> list[Block]:
        """Return the blocks of a round that steers by outer products, or none if it would not pay.

        With few trips a resident, clipping hides the products of a rare choice.
        """
        session, size = self._session, self._size
        share = compute_product_share(session, size, TUNING.search_hessian_error)
        if (
            not can_steer_by_products(session, size)
            or self._scales.trip_count < size
            or session.spent_share > _MAX_APPROACH_SHARE
            or self.is_exhausted(has_hessian=True)
        ):
            return []
        self.has_used_products = True
        share = min(1 if is_near else max(2 * share, self._share / 2), TUNING.max_round_share)
        return [
            create_score_block(size, self._share / 2, self._scales.active_fraction),
            create_outer_product_block(
                replace(basis, hessian_layer_count=_PRODUCT_LAYER_COUNT), share
            ),
        ]

    def start_round(self, basis: WhiteningBasis) -> list[Block]:
        """Return the blocks of a round's first measurement. Each round costs more than the last."""
        size, norm = self._size, basis.hessian_norm
        self._share = min(self._share * TUNING.round_share_growth, TUNING.max_round_share)
        hessian_share = max(compute_hessian_share(self._session, size, norm), self._share)
        # After the products, a precise first Hessian may be the only one.
        hessian_share = min(1 if self.has_used_products else hessian_share, TUNING.max_round_share)
        scalar_share = TUNING.scalar_share * hessian_share
        return [
            create_score_block(size, self._share, self._scales.active_fraction),
            create_hessian_block(basis, hessian_share),
            Block("hessian_norm", 1, norm / 8, scalar_share, SCALAR_LAYER_COUNT),
            Block("score_squared_norm", 1, size / 8, scalar_share, SCALAR_LAYER_COUNT),
        ]

    def create_move_block(self, distance: float) -> Block:
        """The gradient after a long move is large too, so it needs little budget."""
        active_fraction = self._scales.active_fraction
        clip_norm = 2 * create_score_block(self._size, 1.0, active_fraction).first_knot
        share = self._session.compute_share(clip_norm, TUNING.move_noise_ratio * distance)
        share = min(max(share, self._share / 8), self._share)
        return create_score_block(self._size, share, active_fraction)

    def is_exhausted(self, has_hessian: bool) -> bool:
        session = self._session
        is_spent = session.spent_share > self._max_share
        return is_spent or not has_spare_iterations(session, has_hessian)

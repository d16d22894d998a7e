"""Anneals to the neighbourhood of the optimum, and finds a basis that whitens the Hessian there.

A round measures one Hessian, and then tests moves in cheap iterations. Nothing measured here enters
the reported estimate or its covariance.
"""

import math
import statistics
from collections import deque
from dataclasses import dataclass

import numpy as np

from choiceledger.fit.basis import WhiteningBasis, create_hessian_block, create_score_block
from choiceledger.fit.measurements import count_iterations, measure_move
from choiceledger.fit.newton import measure_log_change
from choiceledger.fit.scaling import SCALAR_LAYER_COUNT, Scales
from choiceledger.fit.session import FitSession, Procedure
from choiceledger.fit.surrogate import Surrogate
from choiceledger.fit.tuning import TUNING
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray

# A fit that cannot succeed stops before it has spent more than this.
_MAX_UNDERFUNDED_SHARE = 1 / 4
# Most of the budget must be left for the estimate.
_MAX_SEARCH_SHARE = 1 / 3
# The simulation error of so few draws is still far below a search iteration's noise.
_DRAW_COUNT = 8


@dataclass(frozen=True)
class SearchResult:
    """budget_deficit is the factor by which the budget is too small to go on, if above 1."""

    point: FloatArray
    basis: WhiteningBasis
    budget_deficit: float = 0.0


def search_optimum(session: FitSession, scales: Scales) -> Procedure[SearchResult]:
    """Run rounds until one ends where it began, with a Hessian near the identity."""
    point, size = scales.start, len(scales.start)
    # The mean of t random matrices of rank 1 has a squared norm near size + size**2 / t.
    hessian_norm = min(math.sqrt(size + size**2 / scales.trip_count), size)
    basis = WhiteningBasis(scales.basis, np.ones(size), hessian_norm)
    budget = _SearchBudget(session, scales, hessian_norm)
    while True:
        blocks = budget.start_round(basis)
        start = yield from measure_move(session, scales, point, basis, blocks, 1, _DRAW_COUNT)
        surrogate = Surrogate(scales, start)
        yield from _anneal(session, scales, surrogate, budget)
        point, basis = surrogate.propose_point(), surrogate.basis
        has_arrived = surrogate.is_whitened and _is_short(scales, basis, point - start.centre)
        is_done = has_arrived or budget.is_exhausted(has_hessian=True)
        if (deficit := budget.check_funding(surrogate, is_done)) > 1 or is_done:
            return SearchResult(point, basis, deficit)


def _anneal(
    session: FitSession, scales: Scales, surrogate: Surrogate, budget: "_SearchBudget"
) -> Procedure[None]:
    """Test the surrogate's moves until the drift ends, or its Hessian is due again."""
    for _ in range(TUNING.max_round_move_count):
        point, basis = surrogate.propose_point(), surrogate.basis
        distance = basis.measure_distance(point - surrogate.centre)
        is_moving = surrogate.has_drift and distance > session.context.resident_count**-0.5
        if not is_moving or budget.is_exhausted(has_hessian=False):
            return
        blocks = [budget.create_move_block(distance)]
        measurement = yield from measure_move(session, scales, point, basis, blocks, 1, _DRAW_COUNT)
        surrogate.add_measurement(measurement)


def _is_short(scales: Scales, basis: WhiteningBasis, step: FloatArray) -> bool:
    """A weakly determined parameter can change its curvature within a short whitened step."""
    return (
        basis.measure_distance(step) < TUNING.search_tolerance
        and measure_log_change(scales, step / scales.units) < TUNING.max_drift
    )


def compute_budget_deficit(session: FitSession, size: int, hessian_norm: float) -> float:
    """Return the share that a usable Hessian needs, over the most that it can have."""
    share = _compute_hessian_share(session, size, min(max(hessian_norm, math.sqrt(size)), size))
    return share / (TUNING.max_hessian_share * (1 - _MAX_UNDERFUNDED_SHARE))


def _compute_hessian_share(session: FitSession, size: int, norm: float) -> float:
    """Return the share that gives the first layer the error that a search round aims for."""
    clip_norm = TUNING.hessian_knot * norm * math.sqrt((size + 1) / 2)
    return session.compute_share(clip_norm, TUNING.search_hessian_error)


class _SearchBudget:
    """Decides what the search's iterations cost, and whether the job can pay for more."""

    def __init__(self, session: FitSession, scales: Scales, min_hessian_norm: float) -> None:
        self._session, self._scales, self._min_hessian_norm = session, scales, min_hessian_norm
        self._size = len(scales.start)
        self._share = session.precision.min_round_share / TUNING.round_share_growth
        # The norm is predicted too high and too low in alternate rounds.
        self._recent_norms: deque[float] = deque(maxlen=2)

    def start_round(self, basis: WhiteningBasis) -> list[Block]:
        """Return the blocks of a round's first measurement. Each round costs more than the last."""
        size, norm = self._size, basis.hessian_norm
        self._share = min(self._share * TUNING.round_share_growth, TUNING.max_round_share)
        hessian_share = _compute_hessian_share(self._session, size, norm)
        hessian_share = min(max(hessian_share, self._share), TUNING.max_round_share)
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
        """Two estimation rounds and three single iterations must follow the next measurement."""
        session = self._session
        count = count_iterations(session, has_hessian) + 2 * count_iterations(session, True) + 3
        return session.remaining_step_count < count or session.spent_share > _MAX_SEARCH_SHARE

    def check_funding(self, surrogate: Surrogate, is_done: bool) -> float:
        """Return the budget deficit, or 0 if this round does not decide it.

        Norms grow as the basis improves, so the decision waits as long as it may.
        """
        self._recent_norms.append(max(surrogate.basis.hessian_norm, self._min_hessian_norm))
        margin = _MAX_UNDERFUNDED_SHARE - self._session.spent_share
        if margin < 0 or (margin > 3 * TUNING.max_round_share and not is_done):
            return 0.0
        norm = statistics.fmean(self._recent_norms)
        # A Hessian that is not whitened is not yet at its full norm.
        return compute_budget_deficit(self._session, self._size, norm) * (2 - surrogate.is_whitened)

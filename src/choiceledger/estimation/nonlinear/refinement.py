"""Rounds that go on after a search, until it is near the optimum beside the size of a term.

A search ends within a fixed whitened distance of the optimum, which can exceed a term's whole size.
The error of the other parameters would then pass for that term's effect, and the estimation would
approach its shape along a curved path and end short of it.
"""

import math
from dataclasses import replace

import numpy as np

from choiceledger.estimation.budget.funding import compute_hessian_fraction
from choiceledger.estimation.measurement.basis import create_hessian_block, create_score_block
from choiceledger.estimation.measurement.measurements import measure_move
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.search.optimizer import SearchResult, has_spare_iterations
from choiceledger.estimation.search.scaling import SCALAR_LAYER_COUNT, Scales
from choiceledger.estimation.search.surrogate import Surrogate
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Block

# A round starts only before the fit has spent this share.
_MAX_LINEAR_BUDGET_FRACTION, _MAX_SHAPE_BUDGET_FRACTION = 0.2, 0.4
# The whitened error, per parameter, at which a weak term can be tested.
_LINEAR_ERROR = 0.02
# The last move turns the tangent plane by fewer radians, and changes the terms by a smaller part.
_MAX_FINAL_TURN = 0.25
# Below this curvature of the surface, the search's own tolerance is a smaller turn than that.
_MIN_CURVATURE = 2.0


def refine_linear_search(
    session: FitSession, scales: Scales, search: SearchResult
) -> Procedure[SearchResult]:
    """Run rounds until a move is as short as noise makes it."""
    while has_spare_iterations(session) and session.spent_fraction < _MAX_LINEAR_BUDGET_FRACTION:
        centre = search.point
        search, noise = yield from _run_round(session, scales, search, _LINEAR_ERROR)
        if search.basis.measure_distance(search.point - centre) < 3 * max(noise, _LINEAR_ERROR):
            break
    return search


def refine_shapes(
    session: FitSession,
    atlas: Atlas,
    scales: Scales,
    search: SearchResult,
    max_share: float = _MAX_SHAPE_BUDGET_FRACTION,
) -> Procedure[SearchResult]:
    """Run rounds until a move hardly turns the tangent plane."""
    is_short = False
    while has_spare_iterations(session) and session.spent_fraction < max_share:
        atlas.select_chart(search.point)
        chart = atlas.chart
        axes, curvature = atlas.shorten_axes(search.basis.axes)
        if curvature < _MIN_CURVATURE and search.basis is not atlas.refined_basis:
            break
        search = SearchResult(search.point, replace(search.basis, axes=axes))
        noise = _MAX_FINAL_TURN / max(curvature, _MIN_CURVATURE) / 5
        search, noise = yield from _run_round(session, scales, search, noise)
        values, utilities = atlas.chart.anchor, atlas.trips.utilities
        change, was_short = chart.measure_nonlinear_variation(values), is_short
        is_short = chart.measure_turn(values) < _MAX_FINAL_TURN
        is_short &= change < _MAX_FINAL_TURN**2 * chart.measure_nonlinear_variation()
        # Further rounds would not shorten a move that noise explains.
        variance = noise**2 * float(np.mean(search.basis.score_scales**2))
        is_short |= change < 2**2 * variance * (len(values) - utilities.linear_count)
        # Noise and a Hessian that lags behind the path make single moves short.
        if is_short and (was_short or not atlas.refined_basis):
            break
    return search


def _run_round(
    session: FitSession, scales: Scales, search: SearchResult, noise: float
) -> Procedure[tuple[SearchResult, float]]:
    """Take a Newton step, aiming for that noise in the gradient. Also return the actual noise."""
    basis, size = search.basis, len(search.point)
    clip_norm = 2 * create_score_block(size, 1.0, scales.active_fraction).first_knot
    share = max(
        session.compute_budget_fraction(clip_norm, noise), session.precision.min_round_fraction
    )
    share = min(share, TUNING.max_round_fraction)
    hessian_fraction = max(compute_hessian_fraction(session, size, basis.hessian_norm), share / 2)
    hessian_fraction = min(hessian_fraction, TUNING.max_round_fraction)
    scalar_fraction = TUNING.scalar_fraction * hessian_fraction
    blocks = [
        create_score_block(size, share, scales.active_fraction),
        create_hessian_block(basis, hessian_fraction),
        Block("hessian_norm", 1, basis.hessian_norm / 8, scalar_fraction, SCALAR_LAYER_COUNT),
        Block("score_squared_norm", 1, size / 8, scalar_fraction, SCALAR_LAYER_COUNT),
    ]
    measurement = yield from measure_move(session, scales, search.point, basis, blocks)
    surrogate = Surrogate(scales, measurement)
    search = SearchResult(surrogate.propose_point(is_shrunk=False), surrogate.basis)
    return search, clip_norm * session.unit_noise / math.sqrt(share)

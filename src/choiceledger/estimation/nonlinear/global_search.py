"""Looks for a higher maximum of the likelihood, once a search has reached one.

A *rival* is another shape of a nonlinear term that may fit better, such as a peak at one age for a
trough at another. Many chains descend on the reference trips at no cost. They discard the shapes
that lead back to the search's own, and a rival that remains gets a search of its own.
"""

import math
from dataclasses import replace
from itertools import islice

import numpy as np

from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.nonlinear.comparisons import (
    measure_pairs,
)
from choiceledger.estimation.nonlinear.near_rivals import (
    CRITICAL_Z,
    MAX_NEAR_FRACTION,
    MIN_DISTANCE,
    choose_branch,
)
from choiceledger.estimation.nonlinear.refinement import refine_shapes
from choiceledger.estimation.nonlinear.scans import MAX_TERM_COUNT, scan_shapes
from choiceledger.estimation.nonlinear.weak_terms import flag_undetermined_shapes
from choiceledger.estimation.search.optimizer import (
    SearchResult,
    has_spare_iterations,
    search_optimum,
)
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.queries.radial_code import FloatArray

# A rival's slope is at least this fraction of that of the search's own shape.
_MIN_SLOPE_RATIO = 0.65
# A rival's search starts before the fit has spent the first share, and costs about the second.
_MAX_SPENT_SHARE, _RIVAL_BUDGET_FRACTION = 0.5, 0.06


def search_surface(
    session: FitSession, atlas: Atlas, scales: Scales
) -> Procedure[SearchResult | None]:
    """Return the best search, and leave its chart as the only one of atlas.

    Return None if a term is too weak for that.
    """
    if atlas.is_undetected.any():
        return None
    if atlas.refined_basis:
        # Only weak shapes are left to find. The ordinary search's long axes would hide them.
        search = SearchResult(scales.start, atlas.refined_basis)
    else:
        search = yield from search_optimum(session, scales)
    if not atlas.is_flat:
        search = yield from refine_shapes(session, atlas, scales, search)
    atlas.freeze_chart(search.point)
    if atlas.is_flat:
        return search
    yield from flag_undetermined_shapes(session, atlas, scales, search)
    if atlas.is_undetected.any():
        return None
    for find_rival in (_find_distant_shape, _reverse_terms):
        if has_spare_iterations(session) and session.spent_fraction < _MAX_SPENT_SHARE:
            start = yield from find_rival(session, atlas, scales, search)
            if start is not None:
                search = yield from _search_rival(session, atlas, scales, search, start)
    return choose_branch(atlas, search)


def _find_distant_shape(
    session: FitSession, atlas: Atlas, scales: Scales, search: SearchResult
) -> Procedure[FloatArray | None]:
    """Return the values of the most promising rival in a scan, if there is one."""
    chart, utilities = atlas.chart, atlas.trips.utilities
    if not (terms := utilities.list_shaped_members()[:MAX_TERM_COUNT]):
        return None
    variation = chart.measure_nonlinear_variation()
    noise = math.sqrt(variation) / 8
    scan = yield from scan_shapes(session, atlas, search, terms, noise, chart.anchor)
    rivals, gradients, own_gradients = scan.optima, scan.gradients, scan.gradients[scan.owners]
    is_rival = (np.clip(rivals, *utilities.bounds) == rivals).all(axis=1)
    threshold = np.maximum(_MIN_SLOPE_RATIO * np.abs(own_gradients), 3 * scan.noise)
    if atlas.refined_basis:
        # The scan cannot show that a weak term's rival is significant, only exclude it.
        threshold = np.maximum(
            _MIN_SLOPE_RATIO * np.abs(own_gradients) - scan.noise, scan.noise / 2
        )
    is_rival &= np.abs(gradients) > threshold
    is_rival &= np.isfinite(chart.compute_positions(rivals)).all(axis=1)
    # A chain from a shape of the search's own basin returns to the search's contrasts.
    problems, starts = chart.create_distance_problems(is_rival.sum()), rivals[is_rival]
    # The chain solves for the outer members, so it could jump through a term of 0.
    is_kept = np.stack([starts > 0, starts < 0], axis=1) & np.isin(range(starts.shape[1]), terms)
    problems.bounds[:] = np.where(is_kept, np.clip(0, *utilities.bounds), problems.bounds)
    losses = problems.solve(starts, 20)[1]
    # The basins of one sign are mostly joined, but those of two signs only through a term of 0.
    is_reversed = np.sign(gradients) != np.sign(own_gradients)
    is_distant = (losses > MAX_NEAR_FRACTION * variation) | (
        is_reversed & (np.abs(gradients) > np.abs(own_gradients))
    )[is_rival]
    is_rival[is_rival] = np.isfinite(losses) & is_distant
    merits = is_rival * np.abs(gradients) * (1 + is_reversed)
    return rivals[np.argmax(merits)] if is_rival.any() else None


def _reverse_terms(
    session: FitSession, atlas: Atlas, scales: Scales, search: SearchResult
) -> Procedure[FloatArray | None]:
    """Return the nearest shape with one term's other sign, unless the diaries reject it."""
    chart, utilities = atlas.chart, atlas.trips.utilities
    covariance = search.basis.axes @ search.basis.axes.T
    rivals: list[FloatArray] = []
    for member in utilities.list_shaped_members()[:MAX_TERM_COUNT]:
        problems = chart.create_distance_problems(len(atlas.shapes))
        side = int(chart.anchor[member] > 0)
        problems.bounds[:, side, member] = np.clip(0, *utilities.bounds[:, member])
        shapes = np.where(utilities.conflicts[member], atlas.shapes, chart.anchor)
        values, losses = problems.solve(shapes, 2)
        is_rival = (losses > MIN_DISTANCE) & (losses < chart.measure_nonlinear_variation() / 2)
        order = [x for x in np.argsort(losses) if is_rival[x] and values[x, member]]
        interior = (x for x in values[order[:MAX_TERM_COUNT]] if atlas.is_interior(x, covariance))
        rivals += islice(interior, 1)
    if not rivals:
        return None
    distances = np.array([chart.measure_distance(item, chart.anchor) for item in rivals])
    point = scales.coordinates.convert_to_parameters(search.point)
    pairs = atlas.compose_parameters(point, np.array([[chart.anchor] * len(rivals), rivals]))
    norm, noise = math.sqrt(distances.sum()), distances.min() / 16
    gains, _ = yield from measure_pairs(session, pairs, norm, noise)
    # If the search's own shape is the true one, a gain is near minus half of its distance.
    ratios = gains / distances
    return rivals[np.argmax(ratios)] if ratios.max() > -1 / 8 else None


def _search_rival(
    session: FitSession, atlas: Atlas, scales: Scales, search: SearchResult, start: FloatArray
) -> Procedure[SearchResult]:
    """Run a second chain from the values start, and keep the higher of the two maxima."""
    convert, axes = scales.coordinates.convert_to_parameters, search.basis.axes
    first, reference = atlas.patch, atlas.convert_to_reported(convert(search.point[None]))[0]
    atlas.keep_patch(atlas.create_patch(start, axes @ axes.T))
    point = search.point.copy()
    point[atlas.indices] = atlas.chart.origin
    max_share = session.spent_fraction + _RIVAL_BUDGET_FRACTION
    if atlas.refined_basis:
        rival = SearchResult(point, search.basis)
        rival = yield from refine_shapes(
            session, atlas, scales, rival, max_share + _RIVAL_BUDGET_FRACTION / 2
        )
    else:
        rival_scales = replace(scales, start=point, basis=axes)
        rival = yield from search_optimum(session, rival_scales, max_share)
    atlas.freeze_chart(rival.point)
    second, parameters = atlas.patch, atlas.convert_to_reported(convert(rival.point[None]))[0]
    distance = first.chart.measure_distance(second.chart.anchor, first.chart.anchor)
    norm = math.sqrt(max(distance, MIN_DISTANCE))
    # The second chain is short, so the noise in its other parameters can outweigh a weak term.
    mixed = atlas.compose_parameters(convert(search.point), second.chart.anchor)
    pairs = np.array([[*reference, *reference], [*parameters, mixed]])
    gains, noise = yield from measure_pairs(session, pairs, math.sqrt(2) * norm, norm**2 / 16)
    gain = gains.max()
    if gain < 0:
        rival, first, second = search, second, first
    atlas.keep_patch(second)
    if abs(gain) < CRITICAL_Z * noise:
        atlas.unresolved_shapes.append(first.chart.anchor)
    return rival

"""The first stage of a nonlinear search: an ordinary logit, with every term's shape held.

While a term has the wrong size or sign, the gradient would change its shape to make up for that,
and the Hessian along the shape is mostly that gradient times the surface's curvature.
"""

from dataclasses import fields, replace
from typing import Any

import numpy as np

from choiceledger.estimation.inference.diagnostics import describe_wrong_sign
from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.nonlinear.reference_trips import Mask
from choiceledger.estimation.nonlinear.refinement import refine_linear_search
from choiceledger.estimation.nonlinear.weak_terms import MAX_WEAK_SIZE, strengthen_weak_terms
from choiceledger.estimation.search.coordinates import Coordinates
from choiceledger.estimation.search.optimizer import SearchResult, search_optimum
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.queries.radial_code import FloatArray

_MAX_BUDGET_FRACTION = 0.12
# In whitened units. The inner members of a smaller term have too little effect to be charted.
_MIN_TERM_SIZE = 0.15
# The search keeps an outer member's position this far from a bound of 0.
_MIN_POSITION = 1e-2


def search_linear_parameters(session: FitSession, scales: Scales) -> Procedure[Scales | str]:
    """Return scales that start at the end of that search, where the atlas gets a chart.

    If a term's lognormal coefficient ends at 0, return the warning with which the fit stops.
    """
    atlas = session.atlas
    is_free = np.array([item.kind != "nest" for item in session.model.parameters])
    if not atlas or not _needs_outer_members(atlas):
        if is_free.all() or not is_free.any():
            return scales
        point, basis = yield from _search_subspace(session, scales, is_free)
        return replace(scales, start=point, basis=basis.axes)
    chart, utilities = atlas.chart, atlas.trips.utilities
    indices, shaped = np.array(atlas.indices), utilities.list_shaped_members()
    is_free[indices[~utilities.is_outer]] = False
    # In the first chart, the position of a term's outer member is a multiple of its value.
    limits = np.array([scales.lower, scales.upper])
    sizes = np.abs(chart.origin[shaped] / np.where(chart.anchor, chart.anchor, 1)[shaped])
    bounds = utilities.bounds[:, shaped] * sizes
    margins = [[_MIN_POSITION], [-_MIN_POSITION]]
    limits[:, indices[shaped]] = np.where(np.abs(bounds) < 1e-12, margins, bounds)
    bounded = replace(
        scales,
        lower=limits[0],
        lowest_centre=np.maximum(scales.lowest_centre, limits[0]),
        upper=limits[1],
        start=np.clip(scales.start, *limits),
    )
    point, basis = yield from _search_subspace(session, bounded, is_free)
    for index, sign in zip(shaped, utilities.exponential_signs[shaped], strict=True):
        if sign and sign * point[indices[index]] < _MIN_POSITION * (1 + 1e-3):
            return f"{describe_wrong_sign(utilities.names[index], sign)} (stopped early)"
    axes = basis.axes
    sizes = np.abs(point) * np.linalg.norm(np.linalg.inv(axes), axis=0)
    if (is_weak := sizes[indices[shaped]] < 2 * MAX_WEAK_SIZE).any():
        # The gradient that a rough search leaves would pass for the effect of a weak term.
        bounded = replace(bounded, start=point, basis=axes)
        point, basis = yield from _search_subspace(session, bounded, is_free, True)
        axes = basis.axes
    # An inner member's axis has the unit, and about the information, of its terms' outer members.
    units, stddevs = scales.units.copy(), 1 / np.linalg.norm(np.linalg.inv(axes), axis=0)
    optimum = point[indices]
    positions, floors = point[indices[shaped]], _MIN_TERM_SIZE * stddevs[indices[shaped]]
    point[indices[shaped]] = np.copysign(np.maximum(np.abs(positions), floors), positions)
    for member in np.flatnonzero(~utilities.is_outer):
        owners = indices[utilities.conflicts[member] & utilities.is_outer]
        owners = owners if len(owners) else indices[shaped]
        units[indices[member]] = np.median(scales.units[owners])
        axes[indices[member], indices[member]] = np.median(stddevs[owners])
    covariance = axes @ axes.T
    root = atlas.compute_root(covariance)
    problems = chart.create_problems(np.array([point[indices], optimum]), root)
    (anchor, optimum), _ = problems.solve_outer(np.tile(chart.anchor, (2, 1)))
    atlas.keep_patch(atlas.create_patch(anchor, covariance))
    point[indices] = atlas.chart.origin
    basis = replace(basis, axes=axes)
    if (
        is_weak.all()
        and not atlas.is_flat
        and "nest" not in {x.kind for x in session.model.parameters}
    ):
        atlas.refined_basis = basis
    search = SearchResult(point, basis)
    search = yield from strengthen_weak_terms(session, atlas, scales, search, optimum)
    return replace(scales, start=search.point, basis=axes, units=units)


def _needs_outer_members(atlas: Atlas) -> bool:
    """Return whether the surface is curved, or some inner member has no effect without them."""
    utilities = atlas.trips.utilities
    tangents = atlas.chart.trips.differentiate_contrasts(atlas.chart.anchor * ~utilities.is_outer)[
        1
    ]
    is_linear = atlas.is_flat and tangents[~utilities.is_outer].any(axis=1).all()
    return bool(utilities.list_shaped_members()) and not is_linear


def _search_subspace(
    session: FitSession, scales: Scales, is_free: Mask, is_refined: bool = False
) -> Procedure[tuple[FloatArray, WhiteningBasis]]:
    """Search the parameters that is_free flags, with the others at their starts.

    Returns:
        The point and a basis of all parameters.
    """
    names = {x for x, flag in zip(session.model.parameter_names, is_free, strict=True) if flag}
    model = session.model.replace_parameters(lambda x: replace(x, is_fixed=x.name not in names))
    arrays: dict[str, Any] = {
        item.name: values[is_free]
        for item in fields(scales)
        if isinstance(values := getattr(scales, item.name), np.ndarray)
    }
    arrays["basis"] = scales.basis[np.ix_(is_free, is_free)]
    indices = (np.cumsum(is_free) - 1)[list(scales.coordinates.indices)]
    coordinates = Coordinates(tuple(indices.tolist()), scales.coordinates.offsets)
    # An incumbent outside the subspace must not pass for the start, which then needs no move.
    is_outside = (session.incumbent != session.round_parameters(scales.start))[~is_free].any()
    incumbent = session.incumbent + is_outside * scales.units / 100
    inner = session.create_inner(model, incumbent[is_free], None)
    inner_scales = replace(scales, coordinates=coordinates, atlas=None, **arrays)

    def run_search() -> Procedure[SearchResult]:
        search = yield from search_optimum(
            inner, inner_scales, _MAX_BUDGET_FRACTION, not is_refined
        )
        if is_refined:
            search = yield from refine_linear_search(inner, inner_scales, search)
        return search

    search = yield from session.run_subspace(run_search(), inner, is_free, scales.start)
    point, axes = scales.start.copy(), np.diag(np.linalg.norm(scales.basis, axis=1))
    point[is_free], axes[np.ix_(is_free, is_free)] = search.point, search.basis.axes
    score_scales = np.full(len(point), search.basis.score_scales.mean())
    return point, replace(search.basis, axes=axes, score_scales=score_scales)


def align_coordinates(
    session: FitSession, atlas: Atlas, scales: Scales, search: SearchResult
) -> tuple[Scales, SearchResult]:
    """Return both in an aligned chart, with units over which the Hessian changes little."""
    indices, utilities, old_origin = atlas.indices, atlas.trips.utilities, atlas.chart.origin
    transform, radii = atlas.align_chart()
    points, axes = np.array([search.point, session.incumbent]), search.basis.axes.copy()
    points[:, indices] = atlas.chart.origin + (points[:, indices] - old_origin) @ transform
    axes[indices] = transform.T @ axes[indices]
    session.incumbent = session.round_parameters(points[1])
    basis, units = replace(search.basis, axes=axes), scales.units.copy()
    # A change of 1 in utility has a curvature of about a quarter on each trip.
    hessian_diagonal = basis.compute_diagonal(np.eye(len(axes)))[indices]
    member_units = np.sqrt(scales.trip_count / 4 / hessian_diagonal)
    grid_units = np.maximum(member_units, units[indices] * np.abs(np.diag(transform)))
    # Like a logarithm, such a coordinate changes the Hessian even if the others cancel its effect.
    is_logarithmic = scales.is_logarithmic.copy()
    is_logarithmic[indices] |= ~utilities.is_outer & (radii < member_units)
    member_units = np.where(utilities.is_outer, grid_units, np.minimum(member_units, radii))
    units[indices[utilities.linear_count :]] = member_units[utilities.linear_count :]
    scales = replace(scales, units=units, is_logarithmic=is_logarithmic)
    return scales, replace(search, point=points[0], basis=basis)

"""Runs a fit in the coordinates of an `Atlas`. Queries and results have the reported parameters.

The fit has a session of its own, whose model looks linear. The outer session follows the ledger.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from itertools import compress

import msgspec
import numpy as np

from choiceledger.estimation.inference.diagnostics import create_failed_estimate
from choiceledger.estimation.measurement.candidates import derive_candidates, replace_candidates
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.nonlinear.reference_trips import (
    ColumnDistribution,
    ReferenceTrips,
    draw_reference_trips,
    widen_columns,
)
from choiceledger.estimation.nonlinear.results import convert_estimate
from choiceledger.estimation.nonlinear.shapes import draw_shapes
from choiceledger.estimation.nonlinear.starts import choose_shapes, find_ineffective_names
from choiceledger.estimation.nonlinear.typical_values import measure_columns, measure_zero_fractions
from choiceledger.estimation.nonlinear.utilities import MemberUtilities, find_member_utilities
from choiceledger.estimation.nonlinear.weak_terms import report_held_shapes
from choiceledger.estimation.search.grids import create_null_parameters
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.model.expressions import Expression
from choiceledger.queries.records import Estimate, QueryPlan

Fit = Callable[[FitSession, FitTask], Procedure[Estimate]]

_INEFFECTIVE = (
    "not identified by these data at this epsilon: {} (stopped early, because too few residents' "
    "likelihoods depend on them; check the labels and that their terms are not 0, or raise epsilon)"
)
_UNDEFINED = (
    "not converged: {} (stopped early, because a nonlinear term is undefined for typical values; "
    "give its columns a minimum and a maximum in the data dictionary)"
)
# Probes that cross the edge of the surface are shortened. Rounding limits how far.
_PROBE_FACTORS = 1, 1 / 2, 1 / 4, 1 / 8


def run_nonlinear_fit(
    run_fit: Fit,
    session: FitSession,
    task: FitTask,
    columns: Mapping[str, ColumnDistribution] | None = None,
) -> Procedure[Estimate]:
    """Run run_fit, in an atlas if the model has a nonlinear term with a free parameter."""
    model = session.model
    given_values = _list_given_values(session, task)
    utilities = find_member_utilities(model)
    if len(utilities.names) == utilities.linear_count:
        return (yield from run_fit(session, task))
    if columns is None:
        columns = yield from measure_columns(session, utilities, task.column_ranges)
    zero_fractions = yield from measure_zero_fractions(
        session, draw_reference_trips(utilities, columns, {})
    )
    trips = _draw_usable_trips(session, utilities, columns, zero_fractions)
    if names := _find_redundant_names(trips):
        utilities = find_member_utilities(model, names)
        trips = _draw_usable_trips(session, utilities, columns, zero_fractions)
    shapes = choose_shapes(trips, session.generator, given_values)
    if names := (yield from find_ineffective_names(session, utilities, shapes[0])):
        return create_failed_estimate(model, _INEFFECTIVE.format(", ".join(names)))
    if not np.isfinite(trips.compute_contrasts(shapes[0])).any():
        if utilities.is_outer.all():
            # No query has been made yet, and a linear fit needs no reference trips.
            return (yield from run_fit(session, task))
        return create_failed_estimate(model, _UNDEFINED)
    trips = _draw_usable_trips(
        session, utilities, widen_columns(utilities, columns), zero_fractions
    )
    atlas = Atlas(session.model, trips, shapes, session.context.resident_count)
    inner = session.create_inner(atlas.model, atlas.convert_to_search(session.incumbent), atlas)
    estimate = yield from session.run_converted(
        run_fit(inner, _convert_task(session, task, atlas, given_values)),
        inner,
        partial(_convert_plan, atlas=atlas, session=session),
        atlas.convert_to_search,
    )
    if not atlas.is_undetected.any():
        return convert_estimate(atlas, estimate, inner.incumbent, session.incumbent)
    held_values = session.incumbent
    if atlas.restart_parameters is not None:
        held_values = session.round_parameters(atlas.restart_parameters)
    if not atlas.has_searched_shapes:
        # The first stage has moved the other parameters, and left the inner members at shapes[0].
        held_values = utilities.insert_values(held_values, shapes[0])
    is_held = atlas.is_undetected & ~utilities.is_outer
    is_free = ~np.isin(range(len(held_values)), np.array(atlas.indices)[is_held])
    values = dict(zip(model.parameter_names, held_values.tolist(), strict=True))
    held_names = {item.name for item in compress(utilities.parameters, is_held)}
    held_model = session.model.replace_parameters(
        lambda x: replace(x, is_fixed=True, value=values[x.name]) if x.name in held_names else x
    )
    inner = session.create_inner(held_model, session.incumbent[is_free], None)
    inner.is_resumed = True
    start = inner.incumbent if atlas.restart_parameters is None else held_values[is_free]
    starts = dict(zip(held_model.parameter_names, start.tolist(), strict=True))
    task = msgspec.structs.replace(task, start_values=starts, start_covariance=b"")
    procedure = run_nonlinear_fit(run_fit, inner, task, columns)
    estimate = yield from session.run_subspace(procedure, inner, is_free, held_values)
    return report_held_shapes(atlas, estimate, is_free)


def _draw_usable_trips(
    session: FitSession,
    utilities: MemberUtilities,
    columns: Mapping[str, ColumnDistribution],
    zero_fractions: Mapping[Expression, float],
) -> ReferenceTrips:
    """Leave out the rows that no shape defines, as a node leaves out unusable trips."""
    trips = draw_reference_trips(utilities, columns, zero_fractions)
    shapes = draw_shapes(trips, session.generator, 64)
    is_usable = np.isfinite(trips.compute_contrasts(shapes)).sum(axis=0) > 0
    return trips.select_rows(is_usable) if is_usable.any() else trips


def _find_redundant_names(trips: ReferenceTrips) -> list[str]:
    """Return the linear members that the earlier ones span on trips."""
    utilities, columns = trips.utilities, trips.compute_linear_terms()
    norms = np.linalg.norm(columns, axis=1)
    residuals = np.abs(np.diag(np.linalg.qr(columns.T, "r")))
    return [x for x, y in zip(utilities.names, residuals <= 1e-6 * norms, strict=False) if y]


def _list_given_values(session: FitSession, task: FitTask) -> dict[str, float]:
    """A fit that starts again before its first move passes its first incumbent as starts."""
    model = session.model
    first = model.name_values(session.round_parameters(create_null_parameters(model)))
    given = {x.name: x.value for x in model.parameters if x.has_start and not x.is_default_start}
    starts = {x: task.start_values[x] for x in model.parameter_names if x in task.start_values}
    return given | {name: value for name, value in starts.items() if first[name] != value}


def _convert_task(
    session: FitSession, task: FitTask, atlas: Atlas, given_values: dict[str, float]
) -> FitTask:
    """The given outer members are used if the start has the given shape."""
    model, utilities = session.model, atlas.trips.utilities
    defaults = utilities.insert_values(create_null_parameters(model), atlas.shapes[0])
    given = np.array([given_values.get(name, math.nan) for name in model.parameter_names])
    is_inner = np.isin(range(len(given)), np.array(atlas.indices)[~utilities.is_outer])
    if not np.allclose(given[is_inner], defaults[is_inner]):
        given[[x.partition(".")[0] in model.nonlinear_names for x in model.parameter_names]] = (
            math.nan
        )
    point = atlas.convert_to_search(np.where(np.isnan(given), defaults, given))
    is_given = ~np.isnan(given)
    is_given[atlas.indices] |= is_given[atlas.indices[utilities.linear_count :]].any()
    pairs = zip(model.parameter_names, point.tolist(), is_given, strict=True)
    start_values = {name: value for name, value, flag in pairs if flag}
    return msgspec.structs.replace(task, start_values=start_values, start_covariance=b"")


def _convert_plan(plan: QueryPlan, atlas: Atlas, session: FitSession) -> QueryPlan:
    points, statistic = derive_candidates(plan), decode_statistic(plan.statistic)
    if statistic.blocks[0].name.startswith("pair_"):
        candidates = points
    elif probes := statistic.probes:
        centre, offsets = points[probes.centre_index], points[probes.centre_index + 1 :]
        offsets = offsets - centre
        atlas.select_chart(centre)
        for factor in _PROBE_FACTORS:
            points[probes.centre_index + 1 :] = centre + factor * offsets
            candidates, is_reached = atlas.convert_to_reported(points[probes.centre_index :])
            if is_reached.all():
                break
        candidates = np.vstack([np.tile(session.incumbent, (probes.centre_index, 1)), candidates])
        probes = msgspec.structs.replace(probes, step_length=factor * probes.step_length)
        statistic = msgspec.structs.replace(statistic, probes=probes)
    else:
        candidates = atlas.convert_to_reported(points)[0]
    for index in (move.candidate_index for move in plan.moves):
        parameters = atlas.hold_at_bounds(points[index], candidates[index])
        candidates[index] = parameters if plan.is_search else session.round_parameters(parameters)
    candidates[0] = session.incumbent
    return replace_candidates(plan, candidates, statistic)

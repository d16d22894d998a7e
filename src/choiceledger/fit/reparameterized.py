"""Runs a fit of a nonlinear model in the search parameters of `Reparameterization`.

Queries and results stay in the reported parameters. The fit has a session of its own, which holds
the search parameters, while the outer session follows the ledger.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from itertools import compress

import msgspec
import numpy as np

from choiceledger.fit.diagnostics import (
    EXTREME_EXPONENT,
    SKEWED,
    UNMEASURED_RIDGE,
    advise_epsilon,
    create_failed_estimate,
)
from choiceledger.fit.matrices import unpack_triangle
from choiceledger.fit.nonlinear_starts import NonlinearStarts, measure_nonlinear_starts
from choiceledger.fit.reported_bounds import ReportedBounds
from choiceledger.fit.ridge_search import compute_ridge_deficit
from choiceledger.fit.ridges import create_ridge_map
from choiceledger.fit.scale_factors import ScaleFactors, find_scale_factors
from choiceledger.fit.session import FitSession, Procedure
from choiceledger.fit.widening import compute_skew_factors
from choiceledger.model.defaults import EXPONENT_LIMIT
from choiceledger.model.families.reparameterization import Product, Reparameterization
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, FitTask, QueryPlan

Fit = Callable[[FitSession, FitTask], Procedure[Estimate]]

_MAX_MAGNITUDE = 1e29
# In standard errors, for the derivatives of the delta method.
_DIFFERENCE_STEP = 1e-3
# A move that rounding leaves this near a bound, relative to its size, is at the bound.
_BOUND_TOLERANCE = 1e-6
_NOTABLE_SKEW_FACTOR = 2


def run_reparameterized_fit(
    run_fit: Fit, session: FitSession, task: FitTask
) -> Procedure[Estimate]:
    model = session.model
    if not model.nonlinear_names:
        return (yield from run_fit(session, task))
    if factors := find_scale_factors(model):
        values = [task.start_values.get(item.name, item.value) for item in model.parameters]
        converted = model.name_values(factors.convert_to_search(np.array(values)).tolist())
        start_values = {x: converted[x] for x in model.parameter_names if x in task.start_values}
        task = msgspec.structs.replace(task, start_values=start_values, start_covariance=b"")
        inner = _create_inner_session(factors, session)
        procedure = run_reparameterized_fit(run_fit, inner, task)
        return (yield from _run_procedure(factors, procedure, inner, session))
    starts = yield from measure_nonlinear_starts(session, task)
    products = starts.products
    ridge_map = create_ridge_map(model, products)
    if ridge_map and (deficit := compute_ridge_deficit(session)) > 1:
        if starts.exponent_names.intersection(compress(model.parameter_names, ridge_map.is_inner)):
            # Beside so curved a ridge, a wrong point can pass the information test.
            advice = advise_epsilon(session.context.rho_units, deficit)
            return create_failed_estimate(model, UNMEASURED_RIDGE.format("{}", advice))
        ridge_map = None
    if ridge_map:
        # A multiplier is scaled as a product is, so its bounds too are curved.
        multipliers = compress(model.parameter_names, ridge_map.is_multiplier)
        names = {x.partition(".")[0] for x in multipliers} - {x.name for x in products}
        products += [Product(x, frozenset(), None, {}, False, False) for x in sorted(names)]
    mapping = Reparameterization(starts.model, products, starts.references, starts.argument_scales)
    inner = _create_inner_session(mapping, session)
    inner.ridge_map = ridge_map
    given_names = {*task.start_values}
    given_names |= {x.name for x in model.parameters if x.has_start and not x.is_default_start}
    inner.has_nonlinear_starts = any(
        item.name in model.nonlinear_names and item.location.name in given_names
        for item in model.coefficients
    )
    procedure = run_fit(inner, _convert_task(mapping, starts, task))
    estimate = yield from _run_procedure(mapping, procedure, inner, session)
    if extreme_names := ", ".join(_find_extreme_exponents(session, task)):
        return create_failed_estimate(model, EXTREME_EXPONENT.format("{}", extreme_names))
    return estimate


def _find_extreme_exponents(session: FitSession, task: FitTask) -> list[str]:
    """Return the exponents that went from a negative start to -4, or to a bound of -2 or less.

    There a few trips make up the term, which can be a local maximum on the wrong side of 0.
    """
    limits = session.round_parameters(np.full(len(session.incumbent), -EXPONENT_LIMIT))
    is_extreme = (session.incumbent <= limits) & (limits <= -EXPONENT_LIMIT / 2)
    return [
        item.name
        for item in compress(session.model.parameters, is_extreme)
        if item.kind == "exponent" and task.start_values.get(item.name, item.value) < 0
    ]


def _create_inner_session(
    mapping: Reparameterization | ScaleFactors, session: FitSession
) -> FitSession:
    rho_units = round(session.remaining_share * session.context.rho_units)
    return FitSession(
        mapping.model,
        replace(session.context, rho_units=rho_units),
        mapping.convert_to_search(session.incumbent).clip(-_MAX_MAGNITUDE, _MAX_MAGNITUDE),
        session.remaining_step_count,
        is_first_start=False,
        is_resumed=session.is_resumed,
    )


def _convert_task(mapping: Reparameterization, starts: NonlinearStarts, task: FitTask) -> FitTask:
    names = mapping.model.parameter_names
    values = [starts.given_values.get(item.name, item.value) for item in starts.model.parameters]
    pairs = zip(names, mapping.convert_to_search(np.array(values)).tolist(), strict=True)
    start_values = {name: value for name, value in pairs if name in starts.given_values}
    return msgspec.structs.replace(task, start_values=start_values, start_covariance=b"")


def _run_procedure(
    mapping: Reparameterization | ScaleFactors,
    procedure: Procedure[Estimate],
    inner: FitSession,
    outer: FitSession,
) -> Procedure[Estimate]:
    model = outer.model

    def convert_plan(plan: QueryPlan) -> QueryPlan:
        candidates = convert_parameters(plan.get_candidates().astype(np.float64))
        for move in () if plan.is_search else plan.moves:
            values = candidates[move.candidate_index]
            for bounds in (model.lower_bounds, model.upper_bounds):
                values = np.where(np.isclose(values, bounds, _BOUND_TOLERANCE, 0), bounds, values)
            candidates[move.candidate_index] = outer.round_parameters(values)
        candidates[0] = outer.incumbent
        candidates = np.clip(candidates, -_MAX_MAGNITUDE, _MAX_MAGNITUDE)
        return msgspec.structs.replace(plan, candidates=candidates.astype("<f4").tobytes())

    def convert_parameters(parameters: FloatArray) -> FloatArray:
        if inner.ridge_map:
            parameters = inner.ridge_map.bend_parameters(parameters)
        return mapping.convert_to_reported(parameters)

    inner.reported_bounds = ReportedBounds(
        convert_parameters, model.lower_bounds, model.upper_bounds
    )
    plan = next(procedure)
    while True:
        if inner.search_axes is not None and not inner.ridge_map:
            mapping = mapping.correct_references(inner.incumbent, inner.search_axes)
            inner.search_axes = None
        reported = convert_plan(plan)
        _, result = yield from outer.run_plan(
            reported, [*map(convert_plan, inner.independent_plans)]
        )
        candidates = plan.candidates
        if result.plan.candidates != reported.candidates:  # Another leader rounded differently.
            recorded = result.plan.get_candidates().astype(np.float64)
            recorded = mapping.convert_to_search(recorded)
            if inner.ridge_map:
                recorded = inner.ridge_map.straighten_parameters(recorded)
            candidates = recorded.astype("<f4").tobytes()
        plan = msgspec.structs.replace(result.plan, candidates=candidates)
        try:
            plan = procedure.send(replace(result, plan=plan))
        except StopIteration as stop:
            return _convert_estimate(model, convert_parameters, stop.value, inner.incumbent)


def _convert_estimate(
    model: Model, convert: Callable[[FloatArray], FloatArray], estimate: Estimate, point: FloatArray
) -> Estimate:
    """Apply the delta method. A parameter has no error if one that it depends on has none.

    Only the standard errors allow for skew. The covariance serves functions of several parameters,
    such as predictions, which are far less skewed.
    """
    if not estimate.covariance:
        return estimate
    covariance = unpack_triangle(np.frombuffer(estimate.covariance, "<f8"))
    errors = np.sqrt(np.diag(covariance))
    steps = np.diag(_DIFFERENCE_STEP * np.where(errors > 0, errors, 1.0))
    changes = convert(point + steps) - convert(point - steps)
    jacobian = changes.T / (2 * np.diag(steps))
    is_unknown = (jacobian != 0) @ np.isnan(errors)
    covariance = np.nan_to_num(covariance)
    factors = compute_skew_factors(convert, point, covariance, jacobian)
    # After an inner map, the standard errors already allow for its skew.
    inner_errors = np.array(estimate.standard_errors, float)
    inner_factors = np.divide(inner_errors, errors, out=np.ones_like(errors), where=errors > 0)
    covariance = compute_sandwich_covariance(jacobian, covariance)
    covariance[is_unknown] = covariance[:, is_unknown] = np.nan
    errors, warnings = factors * inner_factors * np.sqrt(np.diag(covariance)), estimate.warnings
    if (is_skewed := (factors > _NOTABLE_SKEW_FACTOR) & ~is_unknown).any():
        warnings += (SKEWED.format(", ".join(compress(model.parameter_names, is_skewed))),)
    return msgspec.structs.replace(
        estimate,
        standard_errors=tuple(None if math.isnan(x) else x for x in errors.tolist()),
        covariance=covariance[np.tril_indices(len(point))].astype("<f8").tobytes(),
        warnings=warnings,
    )

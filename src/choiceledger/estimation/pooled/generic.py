"""Formulates a model of any family, with finite differences by its free parameters."""

from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.derivatives import Derivatives
from choiceledger.estimation.pooled.differences import differentiate_design
from choiceledger.estimation.pooled.equivalent_solutions import select_canonical_parameters
from choiceledger.estimation.pooled.formulation import START_SIGMA, Formulation, derive_start
from choiceledger.estimation.pooled.inference import compute_inference
from choiceledger.estimation.pooled.objective import Objective
from choiceledger.estimation.pooled.optimizer import (
    Optimum,
    SearchSpace,
    create_space,
    maximize_likelihood,
)
from choiceledger.estimation.pooled.profiles import compute_error_factors, trace_profiles
from choiceledger.estimation.pooled.scoring import evaluate_scores, maximize_by_scoring
from choiceledger.estimation.pooled.starts import draw_inner_values, find_inner_names
from choiceledger.model.data.design import build_terms
from choiceledger.model.errors import ModelError
from choiceledger.model.formulas import Array, transform_normals
from choiceledger.model.structure import Coefficient, Model, Parameter

# In units. Truncation and rounding then leave a Hessian a relative error of about 1e-6.
_DIFFERENCE_STEP = 1e-3
_MAX_RELATIVE_UNIT = 1e3
_SAMPLE_TRIP_COUNT = 20_000
_STARTS_PER_COEFFICIENT, _MAX_START_COUNT = 8, 24
_START_QUANTILES = 0.1, 0.3, 0.5, 0.7, 0.9
_REFINED_START_COUNT, _MAX_RESTART_COUNT = 2, 3
# Log-likelihoods this close belong to one maximum, or to equivalent ones.
_TIE_TOLERANCE = 0.1
_TOLERANCE = 1e-4
# A Hessian takes about as many times a score's candidates as there are parameters.
_MIN_HESSIAN_DRAW_COUNT = 8
_DRAWS_PER_HESSIAN_DRAW = 32


def formulate_generic_model(model: Model, objective: Objective) -> Formulation:
    logit_model = replace(
        model, coefficients=tuple(map(_remove_distribution, _sort_coefficients(model)))
    )
    names = [item.name for item in logit_model.coefficients]
    estimates = np.array([item.location.value for item in logit_model.coefficients])
    is_free = np.array([not item.location.is_fixed for item in logit_model.coefficients])
    optimum, logit_space = _fit_logit(logit_model, objective, objective.attribute_units[is_free])
    error_factors = np.ones(len(model.parameters))
    if not model.random_coefficients:
        optimum, logit_space, error_factors = _check_profiles(
            logit_model, objective, optimum, logit_space
        )
    units = objective.attribute_units.copy()
    estimates[is_free], units[is_free] = optimum.values, logit_space.units
    signs = build_terms(model).coefficient_signs[:-1]
    starts = derive_start(estimates, signs, units)
    rows = []
    for coefficient in model.coefficients:
        index = names.index(coefficient.name)
        for item in coefficient.parameters:
            if item.kind == "correlation" and not item.is_fixed:
                rows.append((item.value, item.scale))
            elif not item.is_fixed:
                unit = START_SIGMA if signs[index] else units[index]
                rows.append((starts[item.is_standard_deviation][index], unit))
    start, parameter_units = np.array(rows).T
    return Formulation(
        evaluate=partial(_evaluate_model, model, parameter_units),
        differentiate=partial(
            differentiate_design,
            model,
            steps=_DIFFERENCE_STEP * parameter_units,
            draw_count=1,
            hessian_draw_count=1,
        ),
        space=create_space(model, parameter_units),
        parameter_positions=np.arange(len(start)),
        start=start,
        logit_optimum=optimum,
        logit=compute_inference(logit_space, optimum),
        logit_indexes={name: index for index, name in enumerate(logit_model.parameter_names)},
        error_factors=error_factors,
        is_nonlinear=_flag_nonlinear_parameters(model),
    )


def _flag_nonlinear_parameters(model: Model) -> NDArray[np.bool]:
    names = {x.location.name for x in model.coefficients if x.name in model.nonlinear_names}
    return np.array(
        [x.name in names or x.kind not in ("coefficient", "mean") for x in model.parameters],
        np.bool,
    )


def _sort_coefficients(model: Model) -> list[Coefficient]:
    """In the order of `Terms`, the model keeps its features when it loses its distributions."""
    names = build_terms(model).coefficient_names
    return sorted(model.coefficients, key=lambda item: names.index(item.name))


def _remove_distribution(coefficient: Coefficient) -> Coefficient:
    location = replace(coefficient.location, name=coefficient.name)
    if sign := coefficient.exponential_sign:
        median = float(transform_normals(location.value, sign)[0])
        location = Parameter(
            coefficient.name, "coefficient", median, location.is_fixed, has_start=True
        )
    return Coefficient(coefficient.name, None, location, None)


def _fit_logit(model: Model, objective: Objective, units: Array) -> tuple[Optimum, SearchSpace]:
    """Return the highest maximum that Newton's method reaches from the best of several starts."""
    if not evaluate_scores(model, objective, model.start_values).is_finite:
        raise ModelError(
            "a utility is undefined at the starting values; set 'start' for "
            + ", ".join(sorted(model.nonlinear_names))
        )
    fits: list[tuple[Optimum, SearchSpace]] = []
    for values in _find_starts(model, objective, units):
        if (fit := _refine_start(model, objective, units, values))[0].derivatives.is_finite:
            fits.append(fit)
        if len(fits) == _REFINED_START_COUNT:
            break
    fits = fits or [_refine_start(model, objective, units, model.start_values)]
    highest = max(optimum.log_likelihood for optimum, _ in fits)
    return next((x for x in fits if x[0].log_likelihood > highest - _TIE_TOLERANCE), fits[0])


def _find_starts(model: Model, objective: Objective, units: Array) -> list[Array]:
    """Return the distinct maxima on a sample, highest first. The model's own start wins a tie.

    The outer coefficients are fitted first. An inner one that moved before them would follow noise,
    and a multiplier that then took the wrong sign could never cross back.
    """
    inner_names, sample = find_inner_names(model), objective.create_sample(_SAMPLE_TRIP_COUNT)
    is_inner = np.isin(model.parameter_names, list(inner_names))
    is_inner |= np.array([item.is_dimensionless for item in model.parameters], np.bool)
    draw_values = partial(draw_inner_values, model, sample.designs[0], np.random.default_rng(0))
    count = min(_STARTS_PER_COEFFICIENT * len(inner_names), _MAX_START_COUNT)
    # At an exponent of 0 a term can be equal in all utilities, and its score is rounding error.
    own_values = {item.name: item.value for item in model.parameters if item.value}
    held_values = dict(zip(model.parameter_names, model.start_values * is_inner, strict=True))
    tables = [draw_values(0) | own_values, *map(draw_values, range(count))]
    for quantile in _START_QUANTILES:
        if (table := draw_values(0, quantile)) and table not in tables:
            tables.append(table)
    starts = np.clip(
        [[*(held_values | table).values()] for table in tables],
        model.lower_bounds,
        model.upper_bounds,
    )
    optima: list[Optimum] = []
    for values in starts:
        for is_held in (is_inner, np.zeros_like(is_inner)):
            space = _measure_space(model, sample, units, values)
            optimum = maximize_by_scoring(model, sample, space, values, is_held)
            values = optimum.values
        distances = (abs(optimum.log_likelihood - item.log_likelihood) for item in optima)
        if optimum.derivatives.is_finite and all(x > _TIE_TOLERANCE for x in distances):
            optima.append(optimum)
    optima.sort(key=lambda item: -item.log_likelihood)
    return [item.values for item in optima]


def _refine_start(
    model: Model, objective: Objective, units: Array, values: Array
) -> tuple[Optimum, SearchSpace]:
    """A unit in a nonlinear term depends on the other values, so each fit measures it."""
    for _ in range(2):
        space = _measure_space(model, objective, units, values)
        evaluate = partial(_evaluate_model, model, space.units, objective, 1)
        optimum = maximize_likelihood(evaluate, space, values, _TOLERANCE)
        values = select_canonical_parameters(model, objective.diaries, optimum.values)
    return optimum, space


def _check_profiles(
    model: Model, objective: Objective, optimum: Optimum, space: SearchSpace
) -> tuple[Optimum, SearchSpace, Array]:
    """Go on from any higher point of a profile. Also return the errors' factors."""
    indexes = np.flatnonzero(_flag_nonlinear_parameters(model))
    for _ in range(_MAX_RESTART_COUNT):
        covariance = compute_inference(space, optimum).hessian_covariance
        maximize = partial(maximize_by_scoring, model, objective, space)
        extents, better_values = trace_profiles(maximize, space, optimum, covariance, indexes)
        if better_values is None:
            return optimum, space, compute_error_factors(extents, covariance)
        optimum, space = _refine_start(model, objective, space.units, better_values)
    return replace(optimum, converged=False, start_distance=np.inf), space, np.ones(len(extents))


def _measure_space(model: Model, objective: Objective, units: Array, values: Array) -> SearchSpace:
    """Replace the units of the coefficients in nonlinear terms by those at values."""
    is_shape = np.array([item.is_dimensionless for item in model.parameters], np.bool)
    units = np.where(is_shape, [item.scale or 1.0 for item in model.parameters], units)
    products = evaluate_scores(model, objective, values).score_outer_products
    information = np.diag(products) / objective.trip_count
    is_measured = np.isin(model.parameter_names, list(model.nonlinear_names)) & ~is_shape
    is_measured &= (information > 0) & np.isfinite(information)
    units[is_measured] = information[is_measured] ** -0.5
    # Beside a multiplier near 0, a step of that unit would leave the range of a quadratic.
    is_limited = np.isin(model.parameter_names, list(find_inner_names(model))) & ~is_shape
    is_limited &= values != 0
    units[is_limited] = np.minimum(units, _MAX_RELATIVE_UNIT * np.abs(values))[is_limited]
    return create_space(model, units)


def _evaluate_model(
    model: Model,
    units: Array,
    objective: Objective,
    draw_count: int,
    values: Array,
    is_selected: NDArray[np.bool] | None = None,
    *,
    needs_hessian: bool = True,
) -> Derivatives:
    hessian_draw_count = max(draw_count // _DRAWS_PER_HESSIAN_DRAW, _MIN_HESSIAN_DRAW_COUNT)
    differentiate = partial(
        differentiate_design,
        model,
        values=values,
        steps=_DIFFERENCE_STEP * units,
        draw_count=draw_count,
        hessian_draw_count=min(hessian_draw_count, draw_count) if needs_hessian else 1,
    )
    stage = f"{draw_count:,} draws" if model.random_coefficients else "no random coefficients"
    return objective.sum_derivatives(stage, differentiate, len(values), is_selected)

"""Formulates a model of any family, with finite differences by its free parameters."""

from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.design import build_terms
from choiceledger.model.errors import ModelError
from choiceledger.model.formulas import Array, transform_normals
from choiceledger.model.pooled.derivatives import Derivatives
from choiceledger.model.pooled.differences import differentiate_design
from choiceledger.model.pooled.formulation import START_SIGMA, Formulation, derive_start
from choiceledger.model.pooled.inference import compute_inference
from choiceledger.model.pooled.objective import Objective
from choiceledger.model.pooled.optimizer import Optimum, SearchSpace, maximize_likelihood
from choiceledger.model.structure import Coefficient, Model, Parameter

# In units. Truncation and rounding then leave a Hessian a relative error of about 1e-6.
_DIFFERENCE_STEP = 1e-3
# Until a unit is measured, it is taken to be this small, at the price of rounding error.
_PROVISIONAL_UNIT = 1e-5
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
        space=_create_space(model, parameter_units),
        parameter_positions=np.arange(len(start)),
        start=start,
        logit_optimum=optimum,
        logit=compute_inference(logit_space, optimum),
        logit_indexes={name: index for index, name in enumerate(logit_model.parameter_names)},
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
    """Fit first with exponents, nest parameters and multipliers held at their starts.

    A multiplier that moved before its co-factors could take the wrong sign, and never cross back.
    The unit of a coefficient in a nonlinear term depends on the others, so each fit measures it.
    """
    is_shape = np.array([item.is_dimensionless for item in model.parameters], np.bool)
    is_measured = np.isin(model.parameter_names, list(model.nonlinear_names)) & ~is_shape
    units = np.where(is_shape, [item.scale or 1.0 for item in model.parameters], units)
    values, has_start = (
        model.start_values,
        np.array([x.has_start for x in model.parameters], np.bool),
    )
    for is_held in (is_shape | is_measured & has_start, False, False):
        derivatives = _evaluate_model(
            model, np.where(is_measured, _PROVISIONAL_UNIT, units), objective, 1, values
        )
        if not derivatives.is_finite:
            raise ModelError(
                "a utility is undefined at the starting values; set 'start' for "
                + ", ".join(sorted(model.nonlinear_names))
            )
        information = np.diag(derivatives.score_outer_products) / objective.trip_count
        is_known = is_measured & (information > 0)
        units[is_known] = 1 / np.sqrt(information[is_known])
        space = _create_space(model, units)
        space.lower_bounds[is_held] = space.upper_bounds[is_held] = values[is_held]
        evaluate = partial(_evaluate_model, model, units, objective, 1)
        optimum = maximize_likelihood(evaluate, space, values, _TOLERANCE)
        values = optimum.values
    return optimum, space


def _create_space(model: Model, units: Array) -> SearchSpace:
    return SearchSpace(
        model.lower_bounds,
        model.upper_bounds,
        units,
        np.array([item.is_standard_deviation for item in model.parameters], np.bool),
        np.array(
            [item.kind in ("mu", "sigma", "nest", "exponent") for item in model.parameters], np.bool
        ),
    )


def _evaluate_model(
    model: Model,
    units: Array,
    objective: Objective,
    draw_count: int,
    values: Array,
    is_selected: NDArray[np.bool] | None = None,
) -> Derivatives:
    hessian_draw_count = max(draw_count // _DRAWS_PER_HESSIAN_DRAW, _MIN_HESSIAN_DRAW_COUNT)
    differentiate = partial(
        differentiate_design,
        model,
        values=values,
        steps=_DIFFERENCE_STEP * units,
        draw_count=draw_count,
        hessian_draw_count=min(hessian_draw_count, draw_count),
    )
    stage = f"{draw_count:,} draws" if model.random_coefficients else "no random coefficients"
    return objective.sum_derivatives(stage, differentiate, len(values), is_selected)

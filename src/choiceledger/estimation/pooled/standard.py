"""Formulates a standard model, with analytic derivatives by the values of `Terms`."""

import math
from functools import partial

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.derivatives import Derivatives
from choiceledger.estimation.pooled.formulation import (
    LOGIT_TOLERANCE,
    START_SIGMA,
    Formulation,
    derive_start,
)
from choiceledger.estimation.pooled.inference import compute_inference
from choiceledger.estimation.pooled.integration import integrate_design
from choiceledger.estimation.pooled.objective import Objective
from choiceledger.estimation.pooled.optimizer import SearchSpace, maximize_likelihood
from choiceledger.estimation.pooled.proposal import create_quantiles
from choiceledger.model.data.design import Terms, build_terms
from choiceledger.model.formulas import Array, transform_normals
from choiceledger.model.structure import Model

# The information is costly, so it is evaluated at one in this many draws.
# Beyond _HESSIAN_TRIP_COUNT trips the fraction falls, since errors average out over residents.
_DRAWS_PER_HESSIAN_DRAW = 16
_HESSIAN_TRIP_COUNT = 500_000
_MAX_HESSIAN_DRAW_COUNT = 64


def formulate_standard_model(model: Model, objective: Objective) -> Formulation:
    terms, units = build_terms(model), np.append(objective.attribute_units, 1)
    space = _create_space(model, terms, units)
    logit_space = _create_logit_space(terms, space, units)
    evaluate = partial(_evaluate_terms, terms.remove_distributions(), objective, 1)
    optimum = maximize_likelihood(
        evaluate, logit_space, logit_space.apply_bounds(0 * units), LOGIT_TOLERANCE
    )
    logit = compute_inference(logit_space, optimum)
    locations, deviations = derive_start(logit.estimates, terms.coefficient_signs, units)
    return Formulation(
        evaluate=partial(_evaluate_terms, terms),
        differentiate=partial(
            integrate_design, terms, quantiles=np.empty((0, 0)), hessian_draw_count=1
        ),
        space=space,
        parameter_positions=terms.parameter_positions,
        start=np.concatenate([locations, deviations[: terms.random_count]]),
        logit_optimum=optimum,
        logit=logit,
        logit_indexes={name: index for index, name in enumerate(terms.coefficient_names)},
        error_factors=np.ones(len(space.units)),
        is_nonlinear=space.is_standard_deviation | space.has_natural_unit,
    )


def _evaluate_terms(
    terms: Terms,
    objective: Objective,
    draw_count: int,
    values: Array,
    is_selected: NDArray[np.bool] | None = None,
    *,
    needs_hessian: bool = True,
) -> Derivatives:
    fraction = min(1, _HESSIAN_TRIP_COUNT / objective.trip_count) / _DRAWS_PER_HESSIAN_DRAW
    hessian_draw_count = min(math.ceil(fraction * draw_count), _MAX_HESSIAN_DRAW_COUNT)
    differentiate = partial(
        integrate_design,
        terms,
        values=values,
        quantiles=create_quantiles(terms.random_count, draw_count),
        hessian_draw_count=hessian_draw_count if needs_hessian else 1,
    )
    stage = f"{draw_count:,} draws" if terms.random_count else "multinomial logit"
    return objective.sum_derivatives(stage, differentiate, len(values), is_selected)


def _create_space(model: Model, terms: Terms, units: Array) -> SearchSpace:
    """units has one entry per coefficient."""
    indexes = np.arange(len(terms.value_indexes))
    coefficients = indexes % terms.coefficient_count
    has_natural_unit = terms.coefficient_signs[coefficients] != 0
    return SearchSpace(
        np.concatenate(terms.expand_parameters(model.lower_bounds)),
        np.concatenate(terms.expand_parameters(model.upper_bounds)),
        np.where(has_natural_unit, START_SIGMA, units[coefficients]),
        indexes >= terms.coefficient_count,
        has_natural_unit,
    )


def _create_logit_space(terms: Terms, space: SearchSpace, units: Array) -> SearchSpace:
    """Without its distribution, a lognormal coefficient may have either sign."""
    signs = terms.coefficient_signs
    lower, upper = space.lower_bounds[: len(signs)], space.upper_bounds[: len(signs)]
    is_unbounded = (signs != 0) & (lower < upper)
    return SearchSpace(
        np.where(is_unbounded, -np.inf, transform_normals(lower, signs)[0]),
        np.where(is_unbounded, np.inf, transform_normals(upper, signs)[0]),
        units,
        is_standard_deviation=np.zeros(len(signs), np.bool),
        has_natural_unit=np.zeros(len(signs), np.bool),
    )

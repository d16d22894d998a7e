"""Fisher scoring for a model without distributions: cheap steps that need no difference step."""

from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.derivatives import Derivatives, merge_derivatives
from choiceledger.estimation.pooled.objective import Objective
from choiceledger.estimation.pooled.optimizer import Optimum, SearchSpace, maximize_likelihood
from choiceledger.likelihood.generic.posteriors import create_posteriors
from choiceledger.model.data.design import Design
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

# In standard errors.
_TOLERANCE = 0.05
_MAX_ITERATION_COUNT = 60
# The outer products need many independent rows.
_ROW_TRIP_COUNT = 8


def evaluate_scores(model: Model, objective: Objective, values: Array) -> Derivatives:
    """Return derivatives in which the outer products of the scores stand in for the Hessian."""

    @np.errstate(all="ignore")
    def evaluate_design(design: Design) -> Derivatives:
        starts = np.arange(0, design.offsets[-1], _ROW_TRIP_COUNT)
        is_weighted = len(np.unique(design.weights[design.weights > 0])) > 1
        offsets = np.union1d(design.offsets if is_weighted else design.offsets[-1:], starts)
        weights = np.full(len(offsets) - 1, design.weights.max())
        if is_weighted:
            weights = design.weights[np.searchsorted(design.offsets, offsets[:-1], "right") - 1]
        posteriors = create_posteriors(model, replace(design, offsets=offsets))
        results = posteriors.differentiate_densities(values, np.zeros((len(weights), 0, 1)))[..., 0]
        totals, scores = weights @ results, results[:, 1:]
        products = (weights[:, np.newaxis] * scores).T @ scores
        unused = np.empty(0)
        return Derivatives(
            float(totals[0]),
            totals[1:],
            products,
            products,
            products,
            products,
            unused,
            unused,
            unused,
        )

    return merge_derivatives(objective.map_designs(evaluate_design))


def maximize_by_scoring(
    model: Model, objective: Objective, space: SearchSpace, values: Array, is_held: NDArray[np.bool]
) -> Optimum:
    """The log-likelihood of the result is -inf if a utility is undefined at values."""
    space = space.hold_values(values, is_held)
    evaluate = partial(evaluate_scores, model, objective)
    optimum = maximize_likelihood(evaluate, space, values, _TOLERANCE, _MAX_ITERATION_COUNT)
    return optimum if optimum.derivatives.is_finite else replace(optimum, log_likelihood=-np.inf)

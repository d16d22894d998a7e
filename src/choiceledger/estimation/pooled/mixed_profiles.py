"""Profiles of a likelihood that is integrated over random coefficients, where passes are costly."""

import math
from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.capping import hold_factors
from choiceledger.estimation.pooled.derivatives import Derivatives
from choiceledger.estimation.pooled.formulation import Formulation
from choiceledger.estimation.pooled.inference import compute_whitening
from choiceledger.estimation.pooled.optimizer import Optimum, maximize_likelihood
from choiceledger.estimation.pooled.profiles import Profiles, trace_profiles
from choiceledger.model.formulas import Array

# Of a value, or of 1 for a logarithm or an exponent. The model is linear over a shorter range.
_MIN_RELATIVE_ERROR = 0.05
# A search ends when its Newton step would add less than this to the log-likelihood.
_MAX_REMAINING_GAIN = 0.2
_MAX_ITERATION_COUNT = 12
# From a start this far below the maximum, a shorter step along the profile takes fewer passes.
_MAX_START_DECREASE = 300.0


def trace_mixed_profiles(
    evaluate: Callable[[Array], Derivatives],
    formulation: Formulation,
    optimum: Optimum,
    covariance: Array,
) -> Profiles:
    """evaluate may take fewer draws than optimum did. covariance is the inverse Hessian."""
    space = formulation.space
    tolerance = math.sqrt(2 * _MAX_REMAINING_GAIN / len(formulation.parameter_positions))

    @np.errstate(all="ignore")
    def evaluate_scores(values: Array) -> Derivatives:
        """The scores' products follow a curved ridge in fewer steps than a noisy Hessian does."""
        derivatives = evaluate(values)
        if optimum.resident_factors is not None:
            derivatives = hold_factors(derivatives, optimum.resident_factors)
        # The products lack this term, which is all of a standard deviation's curvature at zero.
        terms = np.where(space.is_standard_deviation, np.fmax(-derivatives.score / values, 0), 0)
        terms[values == 0] = 0
        information = derivatives.score_outer_products + np.diag(terms)
        return replace(derivatives, negative_hessian=information)

    def maximize(values: Array, is_held: NDArray[np.bool]) -> Optimum:
        first = evaluate_scores(values)
        if not first.is_finite:
            return Optimum(values, first, -np.inf, False, np.inf)
        if is_held.any() and first.log_likelihood < centre.log_likelihood - _MAX_START_DECREASE:
            return Optimum(values, first, first.log_likelihood, False, np.inf)
        held_space = space.hold_values(values, is_held)
        return maximize_likelihood(
            lambda item: first if item is values else evaluate_scores(item),
            held_space,
            values,
            tolerance,
            _MAX_ITERATION_COUNT,
        )

    indexes = _select_indexes(formulation, optimum, covariance)
    if not len(indexes):
        return Profiles(np.zeros(len(covariance)))
    centre: Optimum = maximize(optimum.values, np.zeros(len(covariance), np.bool))
    return trace_profiles(maximize, space, centre, covariance, indexes, is_simulated=True)


def _select_indexes(
    formulation: Formulation, optimum: Optimum, covariance: Array
) -> NDArray[np.intp]:
    """Return the least precise nonlinear value, and then the other imprecise ones."""
    space, variances = formulation.space, np.diag(covariance).copy()
    is_known = variances > 0
    # Beside a curved ridge the Hessian overstates the precision, and the scores' products do not.
    products = optimum.derivatives.score_outer_products[np.ix_(is_known, is_known)]
    whitening = compute_whitening(products)[0]
    variances[is_known] = np.maximum(variances[is_known], np.square(whitening).sum(axis=1))
    is_absolute = space.has_natural_unit & ~space.is_standard_deviation
    precisions = np.where(is_absolute, 1, np.abs(optimum.values)) / np.sqrt(variances)
    indexes = np.flatnonzero(is_known & formulation.is_nonlinear)
    indexes = indexes[np.argsort(precisions[indexes])]
    return indexes[: max(1, np.count_nonzero(precisions[indexes] * _MIN_RELATIVE_ERROR < 1))]

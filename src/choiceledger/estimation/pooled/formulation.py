"""What the stages of a pooled fit need to know about a model, whatever its family."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.derivatives import Derivatives, RowDerivatives
from choiceledger.estimation.pooled.inference import Inference
from choiceledger.estimation.pooled.optimizer import Optimum, SearchSpace
from choiceledger.model.formulas import Array

LOGIT_TOLERANCE = 1e-6
START_SIGMA = 0.5
# Random coefficients start with a standard deviation that moves utilities by this much.
_START_UTILITY = 0.3


@dataclass(frozen=True)
class Formulation:
    """A model as a vector of values, with the fit of the same model without distributions.

    Attributes:
        evaluate: takes an `Objective`, a draw count, values and, optionally, the flags is_selected.
            With needs_hessian=False it is faster, and its Hessians are too noisy to use.
        differentiate: for a model without distributions, takes a design, and values and shifts by
            keyword. It yields the rows' derivatives.
        parameter_positions: for each free parameter, its index among the values.
        start: the values that follow from logit.
        logit_indexes: by coefficient name, its index in logit and logit_optimum, if it has one.
        error_factors: for each value, as `compute_error_factors` returns them.
        is_nonlinear: flags the values other than the means of linear coefficients.
    """

    evaluate: Callable[..., Derivatives]
    differentiate: Callable[..., Iterator[RowDerivatives]]
    space: SearchSpace
    parameter_positions: NDArray[np.int64]
    start: Array
    logit_optimum: Optimum
    logit: Inference
    logit_indexes: Mapping[str, int]
    error_factors: Array
    is_nonlinear: NDArray[np.bool]


def derive_start(logit_estimates: Array, signs: Array, units: Array) -> tuple[Array, Array]:
    """Return a location and a standard deviation for each coefficient."""
    changes = _START_UTILITY * units
    logarithms = np.log(np.maximum(signs * logit_estimates, changes))
    return np.where(signs, logarithms, logit_estimates), np.where(signs, START_SIGMA, changes)

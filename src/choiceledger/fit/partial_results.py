"""Finds the parameters that remain usable beside a nest whose parameter is not determined.

Its ridge is much longer than the Hessian claims, and it bends. A parameter is usable if it can take
no part in that ridge, and is nearly uncorrelated with all the parameters that can.
"""

import numpy as np

from choiceledger.fit.inference import Inference
from choiceledger.fit.scaling import Mask
from choiceledger.fit.tuning import TUNING
from choiceledger.model.expressions import iterate_column_names
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# The failed parameters may be off by this many times their standard errors.
_RIDGE_ERROR_FACTOR = 4.0


def compute_partial_factors(model: Model, inference: Inference) -> FloatArray:
    """Return the factor that widens each usable parameter's standard error, or infinity."""
    is_on_ridge, is_level = _find_ridge_parameters(model)
    axes, hessian = inference.derivatives.basis.axes, inference.derivatives.negative_hessian
    roots = axes @ hessian.vectors / np.sqrt(hessian.floor_values())
    roots /= np.linalg.norm(roots, axis=1, keepdims=True)
    # Each parameter's multiple correlation with those on the ridge.
    correlations = np.linalg.norm(roots @ np.linalg.qr(roots[is_on_ridge].T)[0], axis=1)
    is_usable = (correlations < TUNING.max_undetermined_correlation) & ~is_level
    # An estimation that has not reached the maximum may lack as much again as it has moved.
    drifts = inference.drift / inference.standard_errors
    factors = np.sqrt(1 + (_RIDGE_ERROR_FACTOR * correlations) ** 2 + drifts**2)
    return np.where(is_usable, factors, np.inf)


def _find_ridge_parameters(model: Model) -> tuple[Mask, Mask]:
    """Return the parameters that can make up a ridge, and the constants that can follow it.

    The utilities within a nest are divided by its parameter, so their coefficients move with it.
    """
    names, constant_names = {*model.nonlinear_names}, set()
    nested_indexes = {index for nest in model.nests for index in nest.alternative_indexes}
    for index, alternative in enumerate(model.alternatives):
        for name, expression in alternative.utility.items():
            own_names = set(iterate_column_names(expression))
            if name and index in nested_indexes:
                names.add(name)
            elif name and not own_names:
                constant_names.add(name)
    is_on_ridge = _find_coefficient_parameters(model, names)
    is_on_ridge |= [item.is_dimensionless for item in model.parameters]
    return is_on_ridge, _find_coefficient_parameters(model, constant_names)


def _find_coefficient_parameters(model: Model, names: set[str]) -> Mask:
    parameters = (x for item in model.coefficients if item.name in names for x in item.parameters)
    return np.isin(model.parameter_names, [item.name for item in parameters])

"""Correlated random coefficients.

The parameter of a pair is its partial correlation, given the coefficients that the model file lists
before both (Lewandowski, Kurowicka and Joe 2009). Any values in (-1, 1) then give a valid
correlation matrix, so bounds suffice, and `sd` and `sigma` remain marginal standard deviations.
"""

import math
from collections.abc import Mapping
from itertools import combinations, combinations_with_replacement

import numpy as np

from choiceledger.model.families.graph import Apply, Operand
from choiceledger.model.formulas import Array, apply_to_parameters
from choiceledger.model.structure import Model

_RELATIVE_STEP = 1e-4
_ROUNDING = 1e-13


def compute_covariance_factor(
    apply: Apply, model: Model, parameters: Mapping[str, Operand]
) -> dict[str, dict[str, Operand]]:
    """Return the nonzero entries of the normal variables' Cholesky factor, by coefficient names.

    parameters holds every parameter by its reported name, the fixed ones included.
    """
    factor = {}
    for coefficient in model.random_coefficients:
        assert coefficient.standard_deviation is not None
        remainder, row = parameters[coefficient.standard_deviation.name], {}
        if coefficient.name in model.correlated_names:
            # A fit may reflect a standard deviation at zero, which must not reverse a correlation.
            remainder = apply("maximum", remainder, -1.0 * remainder)
        for other_name, parameter in coefficient.correlations:
            correlation = parameters[parameter.name]
            row[other_name] = remainder * correlation
            unexplained = apply("maximum", 1.0 - correlation * correlation, 0.0)
            remainder = remainder * apply("sqrt", unexplained)
        factor[coefficient.name] = row | {coefficient.name: remainder}
    return factor


def compute_coefficients(
    apply: Apply, model: Model, parameters: Mapping[str, Operand], normals: Mapping[str, Operand]
) -> dict[str, Operand]:
    """Return every coefficient, given an independent standard normal for each random one."""
    factor, coefficients = compute_covariance_factor(apply, model, parameters), {}
    for coefficient in model.coefficients:
        value, sign = parameters[coefficient.location.name], coefficient.exponential_sign
        for name, loading in factor.get(coefficient.name, {}).items():
            value = value + loading * normals[name]
        coefficients[coefficient.name] = sign * apply("exp", value) if sign else value
    return coefficients


def compute_normal_moments(model: Model, candidates: Array) -> Array:
    """Return shape (len(candidates), K, 1 + K): each normal variable's mean, and its factor row."""
    parameters, names = model.name_values(candidates.T), [x.name for x in model.random_coefficients]
    factor = compute_covariance_factor(apply_to_parameters, model, parameters)
    moments = np.zeros((len(candidates), len(names), 1 + len(names)))
    for row, coefficient in enumerate(model.random_coefficients):
        moments[:, row, 0] = parameters[coefficient.location.name]
        for name, loading in factor[coefficient.name].items():
            moments[:, row, 1 + names.index(name)] = loading
    return moments


def summarize_covariance(
    model: Model, estimates: Array, covariance: Array
) -> dict[tuple[str, str, str], tuple[float, float]]:
    """Return the correlated coefficients' moments, with standard errors by the delta method.

    A key is "covariance" or "correlation" and two names. A lognormal coefficient stands for the
    logarithm of its magnitude. The error is NaN if that of a parameter in the moment is.
    """
    errors = np.sqrt(np.diag(covariance))
    steps = _RELATIVE_STEP * np.where(errors > 0, errors, 1.0)
    candidates = estimates + np.vstack([0 * steps, np.diag(steps)])
    factors = compute_normal_moments(model, candidates)[..., 1:]
    matrices = factors @ factors.mT
    deviations = np.linalg.norm(factors, axis=2)
    with np.errstate(invalid="ignore"):
        correlations = matrices / (deviations[:, :, None] * deviations[:, None])
    names, results = [item.name for item in model.random_coefficients], {}
    indexes = [index for index, name in enumerate(names) if name in model.correlated_names]
    for kind, values, pairs in (
        ("covariance", matrices, combinations_with_replacement(indexes, 2)),
        ("correlation", correlations, combinations(indexes, 2)),
    ):
        for j, k in pairs:
            gradient = (values[1:, j, k] - values[0, j, k]) / steps
            used = np.flatnonzero(np.abs(gradient * steps) > _ROUNDING * abs(values[0, j, k]))
            variance = gradient[used] @ covariance[np.ix_(used, used)] @ gradient[used]
            results[kind, names[j], names[k]] = float(values[0, j, k]), math.sqrt(abs(variance))
    return results

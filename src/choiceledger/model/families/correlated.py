"""Correlated random coefficients.

A pair that the model file does not list has a correlation of 0. The parameter of a listed pair is
its partial correlation (Lewandowski, Kurowicka and Joe 2009), given the coefficients that precede
both in the file, and those that precede the later one and are independent of it. Any values in
(-1, 1) then give a valid correlation matrix, so bounds suffice, and `sd` and `sigma` remain
marginal standard deviations.
"""

import math
from collections.abc import Mapping, Sequence
from itertools import combinations, combinations_with_replacement

import numpy as np

from choiceledger.model.families.graph import Apply, Operand
from choiceledger.model.formulas import Array, apply_to_parameters
from choiceledger.model.structure import Model

_RELATIVE_STEP = 1e-4
_ROUNDING = 1e-13

# Loadings on the independent standard normals, by coefficient name.
_Row = dict[str, Operand]


def compute_covariance_factor(
    apply: Apply, model: Model, parameters: Mapping[str, Operand]
) -> dict[str, dict[str, Operand]]:
    """Return the nonzero entries of the normal variables' Cholesky factor, by coefficient names.

    parameters holds every parameter by its reported name, the fixed ones included.
    """
    factor, unit_rows = {}, dict[str, _Row]()
    for coefficient in model.random_coefficients:
        assert coefficient.standard_deviation is not None
        scale = parameters[coefficient.standard_deviation.name]
        if coefficient.name in model.correlated_names:
            # A fit may reflect a standard deviation at zero, which must not reverse a correlation.
            scale = apply("maximum", scale, -1.0 * scale)
        directions = _find_directions(apply, unit_rows, [x for x, _ in coefficient.correlations])
        remainder, row = 1.0, _Row()
        for direction, (_, parameter) in zip(directions, coefficient.correlations, strict=True):
            correlation = parameters[parameter.name]
            row = _add_multiple(row, remainder * correlation, direction)
            unexplained = apply("maximum", 1.0 - correlation * correlation, 0.0)
            remainder = remainder * apply("sqrt", unexplained)
        unit_rows[coefficient.name] = row = row | {coefficient.name: remainder}
        factor[coefficient.name] = {name: scale * loading for name, loading in row.items()}
    return factor


def _find_directions(
    apply: Apply, unit_rows: Mapping[str, _Row], listed_names: Sequence[str]
) -> list[_Row]:
    """Orthonormalize the rows of listed_names, in order, against all the other unit_rows."""
    other_rows = [row for name, row in unit_rows.items() if name not in listed_names]
    if all(row.keys().isdisjoint(listed_names) for row in other_rows):
        return [{name: 1.0} for name in listed_names]
    basis: list[_Row] = []
    for row in [*other_rows, *(unit_rows[name] for name in listed_names)]:
        residual = row
        for direction in basis:
            if products := [x * direction[name] for name, x in row.items() if name in direction]:
                residual = _add_multiple(residual, -1.0 * sum(products), direction)
        squared_norm = apply("maximum", sum(x * x for x in residual.values()), _ROUNDING**2)
        basis.append(_add_multiple({}, 1.0 / apply("sqrt", squared_norm), residual))
    return basis[len(other_rows) :]


def _add_multiple(row: _Row, multiplier: Operand, other: _Row) -> _Row:
    return row | {name: row.get(name, 0.0) + multiplier * x for name, x in other.items()}


def compute_coefficients(
    apply: Apply, model: Model, parameters: Mapping[str, Operand], normals: Mapping[str, Operand]
) -> dict[str, Operand]:
    """Return every coefficient, given an independent standard normal for each random one."""
    assert model.mixing != "discrete", "a latent class has its own coefficients"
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
    names, results = [item.name for item in model.random_coefficients], {}
    is_listed = np.array(
        [[name in dict(item.correlations) for name in names] for item in model.random_coefficients],
        np.bool,
    )
    # The product leaves rounding error in an independent pair.
    matrices = np.where(
        is_listed | is_listed.T | np.eye(len(names), dtype=bool), factors @ factors.mT, 0
    )
    deviations = np.linalg.norm(factors, axis=2)
    with np.errstate(invalid="ignore"):
        correlations = matrices / (deviations[:, :, None] * deviations[:, None])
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

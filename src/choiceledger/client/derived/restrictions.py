"""Parses restrictions on a fit, and judges whether the derived estimates are accurate."""

import dataclasses
import math
import re
from collections.abc import Iterator, Sequence

import numpy as np

from choiceledger.model.data.columns import evaluate_constant
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    Expression,
    Operation,
    iterate_column_names,
    iterate_references,
    parse_utility,
)
from choiceledger.model.restrictions import (
    FloatArray,
    RestrictedEstimate,
    RestrictionError,
    WaldTest,
    impose_restrictions,
)
from choiceledger.model.structure import Model

# If the restrictions hold, the derived estimates are as good as a refit's. If they do not, the two
# differ by a multiple of the square root of the Wald statistic (journal/restricted-models.md).
MIN_ACCURATE_P_VALUE = 0.05
_MIN_SKEW_FACTOR = 1.1
# In standard errors of the restricted model (journal/bug-restriction-leaves-curved-ridge.md).
_MAX_CURVATURE_ERROR = 0.5

_PARAMETER_NAME = re.compile(r"[A-Za-z_]\w*(?:\.[A-Za-z_]\w*)+")


def restrict_estimate(
    model: Model, values: FloatArray, covariance: FloatArray, equations: Sequence[str]
) -> RestrictedEstimate:
    """Impose equations, such as "b_wait = 2 * b_time". An undetermined variance is NaN."""
    parsed = [parse_equation(model, equation) for equation in equations]
    names = model.parameter_names
    matrix = np.array(
        [[row.get(name, 0.0) for name in names] for rows, _ in parsed for row in rows]
    )
    targets = np.array([target for rows, target in parsed for _ in rows])
    estimate = impose_restrictions(model, values, covariance, matrix, targets, ", ".join(equations))
    bounded_values = _apply_bounds(model, values, covariance, matrix, targets, estimate.values)
    return dataclasses.replace(estimate, values=bounded_values)


def _apply_bounds(
    model: Model,
    values: FloatArray,
    covariance: FloatArray,
    matrix: FloatArray,
    targets: FloatArray,
    restricted_values: FloatArray,
) -> FloatArray:
    """Hold each parameter that crosses a bound at that bound, as a refit would.

    Return restricted_values if the restrictions or a test contradict that.
    """
    result = restricted_values
    for _ in range(len(values) + 1):
        bounded = np.clip(result, model.lower_bounds, model.upper_bounds)
        if not (is_outside := np.abs(bounded - result) > 0).any():
            return result
        matrix = np.vstack([matrix, np.eye(len(values))[is_outside]])
        targets = np.concatenate([targets, bounded[is_outside]])
        try:
            estimate = impose_restrictions(model, values, covariance, matrix, targets)
        except RestrictionError:
            break
        if estimate.test.p_value < MIN_ACCURATE_P_VALUE:
            break
        result = estimate.values
    return restricted_values


def list_inaccuracies(
    model: Model, estimate: RestrictedEstimate, individual_tests: Sequence[WaldTest]
) -> list[str]:
    """Return the reasons why a fit of the restricted model may give other estimates."""
    reasons = []
    # Many true restrictions can hide a false one from the joint test.
    if min(test.p_value for test in (estimate.test, *individual_tests)) < MIN_ACCURATE_P_VALUE:
        reasons.append(
            f"the restricted model lies {math.sqrt(estimate.test.statistic):.1f} standard errors "
            "from the fit, too far for accurate estimates, and a test rejects it"
        )
    is_outside = (estimate.values < model.lower_bounds) | (estimate.values > model.upper_bounds)
    if is_outside.any():
        names = ", ".join(model.parameter_names[index] for index in np.flatnonzero(is_outside))
        reasons.append(f"the restrictions move {names} beyond a bound of the model")
    return reasons


def list_skewed_moves(model: Model, distances: FloatArray, skew_factors: FloatArray) -> list[str]:
    """Return a reason if the restrictions move a parameter too far along a curved ridge.

    distances are in the fit's standard errors, which skew_factors have widened. The derivation
    follows the ridge's tangent, so the limit is 2 unwidened errors, divided by the factor again.
    """
    is_far = (skew_factors > _MIN_SKEW_FACTOR) & (distances * skew_factors**2 > 2)
    names = ", ".join(model.parameter_names[index] for index in np.flatnonzero(is_far))
    reason = f"the restrictions move the skewed {names} too far for accurate estimates"
    return [reason] if names else []


def list_curved_moves(model: Model, values: FloatArray, estimate: RestrictedEstimate) -> list[str]:
    """Return a reason if the tangent from values to estimate can leave a ridge by too much.

    A ridge's slope changes by about the relative change of the parameters that bend it. A
    restriction can shrink a standard error far more than it shortens the move.
    """
    moves = np.abs(estimate.values - values)
    terms = [alternative.nonlinear_term for alternative in model.alternatives]
    exponent_names = {name for term in terms for name in _iterate_exponent_names(term)}
    nest_names = set(model.family.list_defaults())
    relative_changes = []
    for index, parameter in enumerate(model.parameters):
        name = parameter.name.partition(".")[0]
        is_location = not (parameter.is_standard_deviation or parameter.kind == "correlation")
        # A move to 0 has no relative size. It shows in the moves of its term's other parameters.
        if name in model.nonlinear_names | nest_names and is_location and estimate.values[index]:
            length = min(abs(values[index]), abs(estimate.values[index]))
            if name in exponent_names or parameter.kind == "mu":
                length = min(length, 1.0)
            move = moves[index]
            relative_changes.append(move / max(length, move) if move > 0 else 0.0)
    gradient_change = max(relative_changes, default=1.0 if model.nonlinear_names else 0.0)
    errors = np.sqrt(np.abs(np.diag(estimate.covariance)))
    is_far = (errors > 0) & (moves * gradient_change > _MAX_CURVATURE_ERROR * errors)
    names = ", ".join(model.parameter_names[index] for index in np.flatnonzero(is_far))
    reason = f"the restrictions move {names} too far along a curved ridge for accurate estimates"
    return [reason] if names else []


def _iterate_exponent_names(expression: Expression | None) -> Iterator[str]:
    match expression:
        case Operation("exp" | "boxcox"):
            yield from iterate_references(expression)
        case Operation(_, operands):
            for operand in operands:
                yield from _iterate_exponent_names(operand)


def parse_equation(model: Model, equation: str) -> tuple[list[dict[str, float]], float]:
    """Return rows of weights by parameter, and the value that each weighted sum must have."""
    try:
        weights, target = _collect_weights(model, equation)
        return _expand_random_coefficients(model, weights, target), target
    except ModelError as error:
        raise RestrictionError(f"restriction {equation!r}: {error}") from None


def _collect_weights(model: Model, equation: str) -> tuple[dict[str, float], float]:
    """Return the equation as nonzero weights by name, and the value of their weighted sum."""
    sides = re.split("==?", _PARAMETER_NAME.sub(r"`\g<0>`", equation.replace("`", "")))
    if len(sides) != 2:
        raise ModelError("expected one equation, such as 'b_rain = 0' or 'b_wait = 2 * b_time'")
    parameters = [parameter for item in model.coefficients for parameter in item.parameters]
    names = {item.name for item in model.coefficients} | {item.name for item in parameters}
    constants = {None: 1.0} | {item.name: item.value for item in parameters if item.is_fixed}
    weights: dict[str, float] = {}
    target = 0.0
    for sign, side in zip((1, -1), sides, strict=True):
        for name, expression in parse_utility(side, names).items():
            weight = sign * _evaluate_constant(model, expression)
            if name is None or name in constants:
                target -= weight * constants[name]
            else:
                weights[name] = weights.get(name, 0.0) + weight
    if not any(weights.values()):
        raise ModelError("it restricts no estimated parameter")
    return {name: weight for name, weight in weights.items() if weight}, target


def _evaluate_constant(model: Model, expression: Expression) -> float:
    for name in iterate_column_names(expression):
        known_names = ", ".join(model.parameter_names)
        raise ModelError(f"unknown parameter {name!r}; the fit has {known_names}")
    value = evaluate_constant(expression)
    if not abs(value) < 1e30:
        raise ModelError("a factor is not a finite number below 1e30")
    return value


def _expand_random_coefficients(
    model: Model, weights: dict[str, float], target: float
) -> list[dict[str, float]]:
    """Return rows of weights by parameter. A random coefficient as a whole can only be 0."""
    for coefficient in model.coefficients:
        if coefficient.class_locations and coefficient.name in weights:
            names = [parameter.name for parameter in coefficient.parameters]
            raise ModelError(f"{coefficient.name} differs by class; restrict {' or '.join(names)}")
    for coefficient in model.random_coefficients:
        if coefficient.name not in weights:
            continue
        names = [parameter.name for parameter in coefficient.parameters]
        if len(weights) > 1 or target:
            raise ModelError(f"{coefficient.name} is random; restrict {' or '.join(names)}")
        if coefficient.exponential_sign:
            raise ModelError(
                f"the lognormal coefficient {coefficient.name} is never 0; fit the model "
                "without it, and use `compare`"
            )
        if any(parameter.is_fixed for parameter in coefficient.parameters):
            raise ModelError(f"{coefficient.name} is partly fixed; restrict {' or '.join(names)}")
        return [{name: 1.0} for name in names]
    return [weights]

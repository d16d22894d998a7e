"""Fits exp(mu) * (a * x + y) and (a * x + y) / s as b * (a * x + y), whose ridge is known."""

import math
from dataclasses import dataclass, replace

import numpy as np

from choiceledger.model.expressions import Expression, Operation, Reference, iterate_references
from choiceledger.model.families.reparameterization import list_terms
from choiceledger.model.structure import Coefficient, Model, Parameter
from choiceledger.queries.radial_code import FloatArray

# A factor of this size is negligible, and its reciprocal is finite in float32.
_MIN_FACTOR = 1e-20


@dataclass(frozen=True)
class ScaleFactors:
    """Maps between reported parameters and those of model, in which the factors are parameters.

    Attributes:
        is_divisor: the parameters whose reciprocal model has. An exponent mu keeps its value, as
            that of a lognormal coefficient without a variance.
    """

    model: Model
    is_divisor: tuple[bool, ...]

    def convert_to_search(self, parameters: FloatArray) -> FloatArray:
        return np.where(self.is_divisor, _invert(parameters), parameters)

    def convert_to_reported(self, parameters: FloatArray) -> FloatArray:
        return self.convert_to_search(parameters)

    def correct_references(self, point: FloatArray, axes: FloatArray) -> "ScaleFactors":
        return self


def find_scale_factors(model: Model) -> ScaleFactors | None:
    """Find each parameter that occurs only in one such factor of other coefficients' terms."""
    terms = list_terms(model) if model.nonlinear_names else []
    names = {name for term in terms if term.names for name in term.inner_names}
    names -= {name for term in terms for name in term.names} | {x.parameter for x in model.nests}
    factor_names = {
        item.name
        for term in terms
        for factor, _ in term.attributes
        for item in [factor.operands[0] if isinstance(factor, Operation) else factor]
        if isinstance(item, Reference)
    }
    operators = {}
    for index, parameter in enumerate(model.parameters):
        for operator in ("exp", "divide") if parameter.name in names & factor_names else ():
            if index not in operators and (other := _substitute_factor(model, parameter, operator)):
                model, operators[index] = other, operator
    is_divisor = tuple(operators.get(index) == "divide" for index in range(len(model.parameters)))
    return ScaleFactors(model, is_divisor) if operators else None


def _substitute_factor(model: Model, parameter: Parameter, operator: str) -> Model | None:
    """Return model with the factor as a parameter, if it is then a plain multiplier everywhere."""
    reference, marker = Reference(parameter.name), Reference("")

    def substitute(expression: Expression, factor: Reference) -> Expression:
        match expression:
            case Operation("exp", (item,)) if operator == "exp" and item == reference:
                return factor
            case Operation("divide", (item, divisor)) if (operator, divisor) == (
                "divide",
                reference,
            ):
                return Operation("multiply", (factor, substitute(item, factor)))
            case Operation(name, operands):
                return Operation(name, tuple(substitute(item, factor) for item in operands))
        return expression

    utilities = [
        item for alternative in model.alternatives for item in alternative.utility.values()
    ]
    # The reciprocals of such a range are two separate ranges.
    lower, upper = parameter.lower, parameter.upper
    is_disjoint = lower < 0 < upper and min(-lower, upper) < math.inf
    if (operator == "divide" and is_disjoint) or any(
        parameter.name in iterate_references(substitute(item, marker)) for item in utilities
    ):
        return None
    alternatives = tuple(
        replace(item, utility={key: substitute(x, reference) for key, x in item.utility.items()})
        for item in model.alternatives
    )
    coefficients = tuple(
        _convert_coefficient(item, operator) if item.location == parameter else item
        for item in model.coefficients
    )
    other = replace(model, alternatives=alternatives, coefficients=coefficients)
    is_inner = any(parameter.name in term.inner_names for term in list_terms(other))
    return None if is_inner else other


def _convert_coefficient(coefficient: Coefficient, operator: str) -> Coefficient:
    parameter = coefficient.location
    is_default = parameter.is_default_start or not parameter.has_start
    parameter = replace(parameter, has_start=True, scale=None, is_default_start=is_default)
    if operator == "exp":
        sigma = Parameter(f"{coefficient.name}.sigma", "sigma", 0.0, is_fixed=True)
        return Coefficient(coefficient.name, "lognormal", replace(parameter, kind="mu"), sigma)
    lower, upper = -math.inf, math.inf
    if parameter.lower >= 0:
        lower, upper = 1 / parameter.upper, 1 / parameter.lower if parameter.lower else upper
    elif parameter.upper <= 0:
        lower, upper = 1 / parameter.upper if parameter.upper else lower, 1 / parameter.lower
    value = float(_invert(np.array(parameter.value)))
    return replace(coefficient, location=replace(parameter, value=value, lower=lower, upper=upper))


def _invert(values: FloatArray) -> FloatArray:
    return 1 / np.where(np.abs(values) < _MIN_FACTOR, _MIN_FACTOR, values)

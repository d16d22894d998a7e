"""The part of the utilities that nonlinear parameters change, as a function of public values.

Its *members* are the free coefficients of the nonlinear terms, and the linear coefficients that can
replace part of such a term: the constants, and the terms of the same columns. A member's *value* is
its location, or the signed median of a lognormal coefficient.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property, reduce
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.expressions import (
    COMPARISON_OPERATORS,
    CONDITION_OPERATORS,
    Column,
    Expression,
    LabelMatch,
    Number,
    Operation,
    Reference,
    has_reference,
    iterate_references,
    list_summands,
)
from choiceledger.model.structure import Coefficient, Model, Parameter
from choiceledger.queries.radial_code import FloatArray

# A candidate is in float32, and a utility multiplies several parameters.
MAX_MAGNITUDE = 1e29
# No column name has a backtick.
DRAW_PREFIX = "`"

Derivatives = dict[str, FloatArray]
FeatureReader = Callable[[Expression], FloatArray]


@dataclass(frozen=True)
class MemberUtilities:
    """Arrays of values have the members along their last axis.

    Attributes:
        names: the members' coefficient names. The linear ones come first.
        parameters: the reported parameter of each member.
        indices: those of parameters among the model's.
        exponential_signs: s where the value is s * exp(the parameter), and 0 elsewhere.
        summands: per alternative, the terms that contain a member.
    """

    names: tuple[str, ...]
    parameters: tuple[Parameter, ...]
    indices: list[int]
    exponential_signs: FloatArray
    linear_count: int
    summands: tuple[tuple[Expression, ...], ...]

    @property
    def terms(self) -> list[Expression]:
        return [term for terms in self.summands for term in terms]

    @cached_property
    def bounds(self) -> FloatArray:
        """Shape (2, member_count): the lower and upper bounds of the values."""
        limits = np.array([(item.lower, item.upper) for item in self.parameters]).T
        return np.sort(self.convert_to_values(limits), axis=0).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE)

    @cached_property
    def conflicts(self) -> NDArray[np.bool]:
        """Flags the pairs of members in which the utilities are not jointly linear."""
        return np.array([[x in self._structure[0][y] for x in self.names] for y in self.names])

    @cached_property
    def is_outer(self) -> NDArray[np.bool]:
        """Flags a large set of members in which the utilities are jointly linear.

        Of b and w in b * (cost + w * time) it takes w, so that a solver can move b through 0.
        """
        depths = [-self._structure[1].get(name, 0) for name in self.names]
        is_outer = np.zeros(len(self.names), bool)
        for index in np.lexsort((depths, self.conflicts.sum(axis=1))):
            is_outer[index] = True
            is_outer[index] = not self.conflicts[index] @ is_outer
        return is_outer

    @cached_property
    def _structure(self) -> tuple[dict[str, set[str]], dict[str, int]]:
        conflicts: dict[str, set[str]] = defaultdict(set)
        depths: dict[str, int] = {}
        for term in self.terms:
            _find_conflicts(term, 0, conflicts, depths)
        return conflicts, depths

    def list_shaped_members(self) -> list[int]:
        """Return the outer members whose terms have an inner one."""
        indices: list[int] = np.flatnonzero(self.is_outer & self.conflicts.any(axis=1)).tolist()
        return indices

    def count_reversals(
        self, values: FloatArray, start: FloatArray | None = None
    ) -> NDArray[np.int64]:
        """Count the inner members whose signs differ from start's, by default the usual ones.

        Those are positive, except where a lognormal distribution or a default start is negative.
        """
        if start is None:
            defaults = [item.value * item.is_default_start for item in self.parameters]
            start = self.convert_to_values(np.array(defaults))
        is_reversed = np.where(start < 0, values > 0, values < 0) & ~self.is_outer
        counts: NDArray[np.int64] = is_reversed.sum(axis=-1)
        return counts

    def insert_values(self, parameters: FloatArray, values: FloatArray) -> FloatArray:
        """Return a copy of the model's parameters for each set of the members' values."""
        result = parameters + np.zeros((*values.shape[:-1], 1))
        result[..., self.indices] = self.convert_to_parameters(values)
        return np.nan_to_num(result).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE)

    def convert_to_values(self, parameters: FloatArray) -> FloatArray:
        limit = math.log(MAX_MAGNITUDE)
        medians = self.exponential_signs * np.exp(np.clip(parameters, -limit, limit))
        return np.where(self.exponential_signs != 0, medians, parameters)

    def convert_to_parameters(self, values: FloatArray) -> FloatArray:
        logarithms = np.log(
            np.maximum(np.where(self.exponential_signs < 0, -values, values), 1 / MAX_MAGNITUDE)
        )
        return np.where(self.exponential_signs != 0, logarithms, values)


def find_member_utilities(model: Model, excluded_names: Collection[str] = ()) -> MemberUtilities:
    """excluded_names are linear coefficients that must not be members."""
    coefficients = {item.name: item for item in model.coefficients}
    nonlinear = [x for x in model.coefficients if x.name in model.nonlinear_names]
    replacements = {item.name: _express_coefficient(item) for item in nonlinear}
    nonlinear = [item for item in nonlinear if _get_member_parameter(item)]

    def list_terms(names: Collection[str | None]) -> list[list[Expression]]:
        return [
            [
                _substitute_references(term, replacements)
                for name, expression in alternative.utility.items()
                if name in names
                for term in list_summands(
                    Operation("multiply", (Reference(name), expression)) if name else expression
                )
            ]
            for alternative in model.alternatives
        ]

    summands = [
        [*filter(has_reference, terms)] for terms in list_terms({None, *model.nonlinear_names})
    ]
    inputs = {x for terms in summands for term in terms for x in iterate_inputs(term)}
    linear_inputs: dict[str, set[Expression]] = defaultdict(set)
    for alternative in model.alternatives:
        for name, expression in alternative.utility.items():
            if name and name not in {*model.nonlinear_names, *excluded_names}:
                linear_inputs[name].update(iterate_inputs(expression))
    linear = [
        item
        for name, item in coefficients.items()
        if name in linear_inputs
        and linear_inputs[name] <= inputs
        and not (item.exponential_sign or item.location.is_fixed)
    ]
    members = linear + nonlinear
    parameters = tuple(filter(None, map(_get_member_parameter, members)))
    signs = [
        x.exponential_sign * (y.kind == "mu") for x, y in zip(members, parameters, strict=True)
    ]
    pairs = zip(summands, list_terms({item.name for item in linear}), strict=True)
    return MemberUtilities(
        tuple(item.name for item in members),
        parameters,
        [model.parameter_names.index(item.name) for item in parameters],
        np.array(signs, np.float64),
        len(linear),
        tuple((*first, *second) for first, second in pairs),
    )


def is_zero_test(expression: Expression) -> bool:
    """Return whether expression is `not x` for a number x, which the parser adds to x ** p."""
    match expression:
        case Operation("logical_not", (Operation(operator),)):
            return operator not in CONDITION_OPERATORS
        case Operation("logical_not", (Column(),)):
            return True
    return False


def iterate_inputs(expression: Expression) -> Iterator[Expression]:
    """Yield what reference trips draw: comparisons, and the columns and zero tests outside them."""
    match expression:
        case Column():
            yield Column(expression.key)
        case LabelMatch():
            yield expression
        case Operation(operator, _) if operator in COMPARISON_OPERATORS:
            yield expression
        case Operation(_, operands):
            yield from [expression] * is_zero_test(expression)
            for operand in operands:
                yield from iterate_inputs(operand)


@np.errstate(all="ignore")
def evaluate_expression(
    expression: Expression,
    read_feature: FeatureReader,
    values: Mapping[str, FloatArray],
    variables: Collection[str] = (),
) -> tuple[FloatArray, Derivatives]:
    """Return the value, with trips along the last axis, and its derivatives by variables.

    A trip that lies beyond a pole, seen from most trips, is undefined.
    """
    if isinstance(expression, Reference):
        name = expression.name
        return values[name], {name: np.ones(1)} if name in variables else {}
    if not (isinstance(expression, Operation) and expression.has_reference):
        return read_feature(expression), {}
    operands, operand_derivatives = zip(
        *(evaluate_expression(x, read_feature, values, variables) for x in expression.operands),
        strict=True,
    )
    result, compute_partials = _apply_operator(expression.operator, *operands)
    derivatives: Derivatives = {}
    if any(operand_derivatives):
        for partial, items in zip(compute_partials(), operand_derivatives, strict=True):
            for name, item in items.items():
                derivatives[name] = derivatives.get(name, 0.0) + partial * item
    return result, derivatives


def iterate_singular_sums(expression: Expression) -> Iterator[list[Expression]]:
    """Yield the summands of each sum with a member at whose 0 a function is singular."""
    if isinstance(expression, Operation) and expression.has_reference:
        match expression:
            case Operation("power", (_, Number(exponent))) if exponent > 0 and exponent % 1 == 0:
                pass
            case Operation("divide", (_, item)) | Operation("log" | "sqrt" | "power", (item, *_)):
                yield from [list_summands(item)] * has_reference(item)
        for operand in expression.operands:
            yield from iterate_singular_sums(operand)


def iterate_argument_inputs(expression: Expression) -> Iterator[Expression]:
    """Yield the inputs within a divisor or a function that also has a member."""
    match expression:
        case Operation("add" | "multiply", operands):
            for operand in operands:
                yield from iterate_argument_inputs(operand)
        case Operation("divide", (dividend, divisor)) if has_reference(divisor):
            yield from iterate_argument_inputs(dividend)
            yield from iterate_inputs(divisor)
        case Operation("divide", (dividend, _)):
            yield from iterate_argument_inputs(dividend)
        case _ if has_reference(expression):
            yield from iterate_inputs(expression)


def _apply_operator(operator: str, *operands: Any) -> tuple[FloatArray, Callable[[], list[Any]]]:
    """Return the result, and a function that computes its derivative by each operand."""
    match operator, operands:
        case "add", [*_]:
            return reduce(np.add, operands), lambda: [1.0] * len(operands)
        case "multiply", [left, right]:
            return left * right, lambda: [right, left]
        case "divide", [left, right]:
            result = left / (divisor := _mask_beyond_pole(right))
            return result, lambda: [1 / divisor, -result / divisor]
        case "exp", [argument]:
            return (result := np.exp(argument)), lambda: [result]
        case "log", [argument]:
            return np.log(argument), lambda: [1 / argument]
        case "sqrt", [argument]:
            return (result := np.sqrt(argument)), lambda: [0.5 / result]
        case "power", [base, exponent]:
            base = np.where(exponent < 0, _mask_beyond_pole(base), base)
            result = np.where(base == 0, 0.0, base**exponent)
            return result, lambda: [exponent * base ** (exponent - 1), result * np.log(base)]
        case "boxcox", [logarithm, exponent]:
            # Below this magnitude, cancellation would spoil the derivative by the exponent.
            power = np.where(np.abs(exponent) < 1e-9, 1e-9, exponent)
            growth = np.expm1(power * logarithm)
            result = growth / power
            return result, lambda: [growth + 1, (logarithm * (growth + 1) - result) / power]
    raise AssertionError(f"{operator=} cannot have a parameter among {len(operands)} operands")


def _mask_beyond_pole(divisor: FloatArray) -> FloatArray:
    is_positive = np.mean(divisor > 0, axis=-1, keepdims=True) >= np.mean(
        divisor < 0, axis=-1, keepdims=True
    )
    return np.where((divisor > 0) == is_positive, divisor, np.nan)


def _get_member_parameter(coefficient: Coefficient) -> Parameter | None:
    """Return the location or, if that is fixed, the standard deviation, unless that is too."""
    parameters = filter(None, (coefficient.location, coefficient.standard_deviation))
    return next((item for item in parameters if not item.is_fixed), None)


def _express_coefficient(coefficient: Coefficient) -> Expression:
    """Return the coefficient in terms of its member's value and a standard normal draw.

    A free standard deviation beside a free location counts as 0.
    """
    location, stddev = coefficient.location, coefficient.standard_deviation
    reference, sign = Reference(coefficient.name), coefficient.exponential_sign
    centre: Expression = Number(location.value) if location.is_fixed else reference
    if not stddev or not (stddev.is_fixed or location.is_fixed):
        return centre
    factor = Number(stddev.value) if stddev.is_fixed else reference
    deviation = Operation("multiply", (factor, Column(DRAW_PREFIX + coefficient.name)))
    if not sign:
        return Operation("add", (centre, deviation))
    if location.is_fixed:
        centre = Operation("multiply", (Number(sign), Operation("exp", (centre,))))
    return Operation("multiply", (centre, Operation("exp", (deviation,))))


def _substitute_references(
    expression: Expression, replacements: Mapping[str, Expression]
) -> Expression:
    match expression:
        case Reference(name):
            return replacements.get(name, expression)
        case Operation(operator, operands) if expression.has_reference:
            items = (_substitute_references(item, replacements) for item in operands)
            return Operation(operator, tuple(items))
    return expression


def _find_conflicts(
    expression: Expression, depth: int, conflicts: dict[str, set[str]], depths: dict[str, int]
) -> None:
    """Record the pairs of names in which expression is not jointly linear, and their depths."""
    if isinstance(expression, Reference):
        depths[expression.name] = min(depth, depths.get(expression.name, depth))
    if not (isinstance(expression, Operation) and expression.has_reference):
        return
    names = [set(iterate_references(item)) for item in expression.operands]
    if expression.operator in ("multiply", "divide"):
        for left, right in product(*names):
            conflicts[left].add(right)
            conflicts[right].add(left)
    if expression.operator not in ("add", "multiply"):
        for name in set().union(*names[expression.operator == "divide" :]):
            conflicts[name].add(name)
    for operand in expression.operands:
        _find_conflicts(operand, depth + 1, conflicts, depths)

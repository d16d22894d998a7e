"""Recognizes the parametric transforms of attributes, such as x**power or 1 / (1 + k * x).

A fit uses them to derive each parameter's start and unit from the attribute's scale, and to
evaluate a term at a typical attribute, which is its *reference*.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from choiceledger.model.expressions import (
    ONE,
    Expression,
    Number,
    Operation,
    Reference,
    has_reference,
    iterate_references,
)
from choiceledger.model.families.nonlinear import evaluate_term
from choiceledger.model.formulas import Array
from choiceledger.model.identification import expand_expression

Role = Literal["exponent", "growth_rate", "rate", "divisor", "offset"]
# An expression and its exponent in a monomial.
Factor = tuple[Expression, int]

# The imaginary step that differentiates a transform without cancellation.
_COMPLEX_STEP = 1e-30
# Bounds the exponent of an exponential, so that quotients of two results are finite.
_MAX_EXPONENT = 100.0
_MIN_BOX_COX_EXPONENT = 1e-7


class Argument(NamedTuple):
    """A parameter k of a transform of the attribute x.

    Attributes:
        role: exponent in x**k or boxcox(x, k), growth_rate in exp(k * x), rate in any other
            f(k * x), divisor in f(x / k), and offset in f(x + k).
        sign: that of the values of k for which the transform is defined and bounded, if x > 0.
        attribute_index: the index of x, which is log(x) for an exponent, among the attributes.
        root: the k at which an exponent such as 1 - k is 0. If it is not 0, sign is the slope's.
    """

    name: str
    role: Role
    sign: float
    attribute_index: int
    root: float = 0.0

    @property
    def is_exponential(self) -> bool:
        return self.role in ("exponent", "growth_rate")


class Transform(NamedTuple):
    """In expression, the coefficient named str(i) stands for attribute i."""

    expression: Expression
    arguments: tuple[Argument, ...]
    attribute_count: int

    @property
    def has_references(self) -> bool:
        """Whether every attribute has an argument, whose ladder shows its typical value."""
        return len({item.attribute_index for item in self.arguments}) == self.attribute_count

    @property
    def operator(self) -> str:
        assert isinstance(self.expression, Operation)
        return self.expression.operator

    @property
    def primary_arguments(self) -> list[Argument]:
        """The first argument of each attribute, in the attributes' order."""
        first = {item.attribute_index: item for item in reversed(self.arguments)}
        return [first[index] for index in range(len(first))]

    @np.errstate(all="ignore")
    def evaluate(self, values: Mapping[str, Array], references: ArrayLike) -> tuple[Array, Array]:
        """Return the value at the attributes in references, and the derivative by the first."""
        attributes = np.zeros(self.attribute_count, complex) + references
        attributes[0] += 1j * _COMPLEX_STEP
        operands = {**values, **{str(index): item for index, item in enumerate(attributes)}}
        result: Any = evaluate_term(_apply_operator, self.expression, _get_number, operands)
        return np.nan_to_num(result.real), np.nan_to_num(result.imag / _COMPLEX_STEP)


def separate_factors(expression: Expression) -> Expression:
    """Rewrite quotients as products, and expand (x - k)**2, so that monomials have all factors."""
    match expression:
        case Operation("power", (Operation("multiply", (factor, guard)), Number() as number)) if (
            power := _match_power(factor)
        ) and _is_zero_guard(guard, [(factor, 1)]):
            # (x**k)**2 is x**(2 * k).
            product = Operation("multiply", (number, power.exponent))
            exponent = Operation("multiply", (product, Operation("log", (power.base,))))
            return Operation("multiply", (Operation("exp", (exponent,)), guard))
        case Operation("add" | "multiply" as operator, operands) if has_reference(expression):
            operands = tuple(map(separate_factors, operands))
            polynomials = [*map(expand_expression, operands)] if operator == "multiply" else []
            if polynomials and min(map(len, polynomials)) > 1:
                # No product of sums is expanded, so 1 + k * x becomes a single factor.
                is_factor = [frozenset() in item for item in polynomials]
                if not any(is_factor):
                    # So does (g == 0) + s * (g == 1), beside a sum of more coefficients.
                    counts = [len({*iterate_references(item)}) for item in operands]
                    is_factor = [count < max(counts) for count in counts]
                operands = tuple(
                    Operation("power", (item, ONE)) if is_single else item
                    for item, is_single in zip(operands, is_factor, strict=True)
                )
            return Operation(operator, operands)
        case Operation("divide", (dividend, divisor)) if has_reference(expression):
            if box_cox := _substitute_box_cox(dividend, divisor):
                return separate_factors(box_cox)
            dividend = separate_factors(dividend)
            if len(expand_expression(divisor)) == 1 or not has_reference(divisor):
                return Operation("divide", (dividend, divisor))
            return Operation("multiply", (dividend, Operation("power", (divisor, Number(-1.0)))))
        case Operation("power", (Operation("add", (left, right)), Number(2.0))) if sorted(
            _match_scaled_reference(item) is None for item in (left, right)
        ) == [False, True] and not (has_reference(left) and has_reference(right)):
            pairs = (left, left), (left, right), (left, right), (right, right)
            return Operation("add", tuple(Operation("multiply", pair) for pair in pairs))
    return expression


def match_transform(
    factors: Collection[Factor], random_names: Collection[str], common_factors: Collection[Factor]
) -> tuple[Transform, frozenset[Factor]] | None:
    """Return the transform in a monomial's factors and the remaining factors, if there is one.

    Each parameter must have one role, and only an exponent may be random. common_factors are those
    that occur in more than one utility.
    """
    matcher = _Matcher()
    # Every operator must find the same transform, whatever its order of sets.
    ordered = sorted(factors, key=lambda item: ([*iterate_references(item[0])], repr(item)))
    nonlinear = [item for item in ordered if has_reference(item[0])]
    ordered = _merge_powers(ordered, common_factors)
    originals = [item for item in ordered if has_reference(item[0])]
    parts = [(matcher.replace_attributes(item), power) for item, power in originals]
    arguments = tuple(dict.fromkeys(matcher.arguments))
    exponent_names = {item.name for item in arguments if item.role == "exponent"}
    # A factor that depends only on an exponent, as in x**k / k, gives it no second role.
    names = [
        name
        for (item, _), (part, _) in zip(originals, parts, strict=True)
        if not {*iterate_references(part)} <= exponent_names
        for name in iterate_references(item)
    ]
    if (
        not names
        or len(names) != len(matcher.arguments)
        or len(set(names)) != len(arguments)
        or any(item.name in random_names and item.role != "exponent" for item in arguments)
    ):
        return None
    others = set()
    for item, power in (factor for factor in ordered if not has_reference(factor[0])):
        if (key := _normalize_attribute(item)[0]) in matcher.attributes:
            parts.append((Reference(str(matcher.attributes.index(key))), power))
        elif not _is_zero_guard(item, nonlinear):
            others.add((item, power))
    expression = _multiply_factors(parts)
    return Transform(expression, arguments, len(matcher.attributes)), frozenset(others)


class _Matcher:
    def __init__(self) -> None:
        self.attributes: list[object] = []
        self.arguments: list[Argument] = []

    def replace_attributes(self, expression: Expression, parent: str = "") -> Expression:
        """Also record the arguments. parent is the operator that expression, or its sum, is in."""
        if not has_reference(expression):
            key, weight = _normalize_attribute(expression)
            if key is None:
                return Number(weight)
            column = Reference(str(self._index_attribute(expression)))
            return Operation("multiply", (Number(weight), column))
        if not isinstance(expression, Operation):
            return expression
        # Outside any function, a coefficient of an attribute is no argument.
        is_polynomial = expression.operator == "add" or (
            expression.operator == "multiply" and not parent
        )
        operator = parent if is_polynomial else expression.operator
        self.arguments += self._match_arguments(expression, parent) if operator else ()
        count = len(self.arguments)
        operands = tuple(self.replace_attributes(item, operator) for item in expression.operands)
        match expression:
            case Operation("power" | "boxcox", (_, Reference(name))) if self.arguments[count:]:
                index = self.arguments[count].attribute_index
                self.arguments.append(Argument(name, "exponent", 1.0, index))
        return Operation(expression.operator, operands)

    def _match_arguments(self, operation: Operation, parent: str) -> Iterable[Argument]:
        data = [x for x in operation.operands if not has_reference(x) and _is_attribute(x)]
        matches = [*filter(None, map(_match_scaled_reference, operation.operands))]
        power = _match_power(Operation(parent, (operation,)))
        if power and data and not matches:
            index, sign = self._index_attribute(data[0]), math.copysign(1, power.slope)
            yield Argument(power.name, "exponent", sign, index, power.root)
        if len(data) != 1 or len(matches) != 1:
            return
        (name, factor), index = matches[0], self._index_attribute(data[0])
        sign = math.copysign(1, factor * _normalize_attribute(data[0])[1])
        is_logarithm = isinstance(data[0], Operation) and data[0].operator == "log"
        match operation.operator:
            case "boxcox":
                yield Argument(name, "exponent", 1.0, index)
            case "multiply" if parent == "exp" and is_logarithm:
                yield Argument(name, "exponent", 1.0, index)
            case "multiply" if parent == "exp":
                yield Argument(name, "growth_rate", -sign, index)
            case "multiply":
                yield Argument(name, "rate", sign, index)
            case "divide" if operation.operands[0] is data[0]:
                yield Argument(name, "divisor", 1.0, index)
            case "add":
                yield Argument(name, "offset", sign, index)

    def _index_attribute(self, expression: Expression) -> int:
        if (key := _normalize_attribute(expression)[0]) not in self.attributes:
            self.attributes.append(key)
        return self.attributes.index(key)


class _Power(NamedTuple):
    """base ** exponent, where exponent is slope * (the coefficient name - root)."""

    base: Expression
    exponent: Expression
    name: str
    slope: float
    root: float


def _match_power(expression: Expression) -> _Power | None:
    match expression:
        case Operation("exp", (Operation("multiply", (exponent, Operation("log", (base,)))),)):
            names = [*iterate_references(exponent)]
            if len(names) == 1 and not has_reference(base):
                polynomial = expand_expression(exponent)
                slope = polynomial.pop(frozenset([(Reference(names[0]), 1)]), 0.0)
                intercept = polynomial.pop(frozenset(), 0.0)
                if slope and not polynomial:
                    return _Power(base, exponent, names[0], slope, -intercept / slope)
    return None


def _merge_powers(factors: list[Factor], common_factors: Collection[Factor]) -> list[Factor]:
    """Rewrite x**k / y**k as (x / y)**k, and x**k * y**(1 - k) as (x / y)**k * y.

    The remainder y is among common_factors if possible, since it then cancels where k is 0.
    """
    result: list[Factor] = []
    groups: dict[str, list[tuple[_Power, Factor]]] = {}
    for factor in sorted(factors, key=common_factors.__contains__):
        if power := _match_power(factor[0]):
            groups.setdefault(power.name, []).append((power, factor))
    groups = {name: group for name, group in groups.items() if len(group) > 1}
    for group in groups.values():
        first, bases = group[0][0], []
        for power, (_, multiplicity) in group:
            slope = power.slope * multiplicity
            bases.append(Operation("power", (power.base, Number(slope / first.slope))))
            if remainder := slope * (first.root - power.root):
                result.append((Operation("power", (power.base, Number(remainder))), 1))
        logarithm = Operation("log", (Operation("multiply", tuple(bases)),))
        result.append((Operation("exp", (Operation("multiply", (first.exponent, logarithm)),)), 1))
    merged = {factor for group in groups.values() for _, factor in group}
    return [item for item in factors if item not in merged] + result


def _substitute_box_cox(dividend: Expression, divisor: Expression) -> Expression | None:
    """Return dividend / divisor with boxcox(x, k), if divisor is k and x**k - 1 is a factor."""
    match dividend:
        case Operation("add", (Operation("multiply", (factor, guard)), constant)):
            power = _match_power(factor)
            if (
                power
                and power.exponent == divisor == Reference(power.name)
                and _is_zero_guard(guard, [(factor, 1)])
                and _normalize_attribute(constant) == (None, -1.0)
            ):
                return Operation("boxcox", (Operation("log", (power.base,)), divisor))
        case Operation("multiply", operands):
            for index, operand in enumerate(operands):
                if box_cox := _substitute_box_cox(operand, divisor):
                    others = operands[:index] + operands[index + 1 :]
                    return Operation("multiply", (*others, box_cox))
    return None


def _normalize_attribute(expression: Expression) -> tuple[object | None, float]:
    """Return a key and the sign that multiplies it, or None and the value of a constant."""
    (monomial, weight), *others = (polynomial := expand_expression(expression)).items()
    if others:
        return frozenset(polynomial.items()), 1.0
    return ((monomial, abs(weight)), math.copysign(1, weight)) if monomial else (None, weight)


def _is_attribute(expression: Expression) -> bool:
    return _normalize_attribute(expression)[0] is not None


def _match_scaled_reference(expression: Expression) -> tuple[str, float] | None:
    """Return the name and the number of number * coefficient."""
    match expression:
        case Reference(name):
            return name, 1.0
        case Operation("multiply", (factor, Reference(name))) if not (
            has_reference(factor) or _is_attribute(factor)
        ):
            return name, _normalize_attribute(factor)[1]
    return None


def _is_zero_guard(expression: Expression, factors: Iterable[Factor]) -> bool:
    """Return whether expression is the factor by which the parser makes 0**power equal 0."""
    match expression:
        case Operation("logical_not", (Operation("logical_not", (base,)) as is_zero,)):
            logarithm = Operation("log", (Operation("add", (base, is_zero)),))
            return any(_contains_expression(item, logarithm) for item, _ in factors)
    return False


def _contains_expression(expression: Expression, part: Expression) -> bool:
    operands = expression.operands if isinstance(expression, Operation) else ()
    return expression == part or any(_contains_expression(item, part) for item in operands)


def _multiply_factors(factors: list[Factor]) -> Expression:
    parts = [x if power == 1 else Operation("power", (x, Number(power))) for x, power in factors]
    return parts[0] if len(parts) == 1 else Operation("multiply", tuple(parts))


def _get_number(expression: Expression) -> float:
    assert isinstance(expression, Number), f"{expression=} is neither a number nor an attribute"
    return expression.value


def _apply_operator(operator: str, *operands: Any) -> Any:
    """Apply operator to complex operands."""
    if operator == "boxcox":
        logarithm, exponent = operands
        exponent = np.where(
            np.abs(exponent) < _MIN_BOX_COX_EXPONENT, _MIN_BOX_COX_EXPONENT, exponent
        )
        return (_apply_operator("exp", exponent * logarithm) - 1) / exponent
    if operator == "exp":
        real = np.clip(np.real(operands[0]), -_MAX_EXPONENT, _MAX_EXPONENT)
        return np.exp(real + 1j * np.imag(operands[0]))
    return getattr(np, operator)(*operands)

"""Gives a role to each parameter inside a term that no transform matches.

A role only sets the direction of the parameter's ladder, its start and its coordinate.
"""

import math
from collections.abc import Iterable, Iterator

from choiceledger.model.expressions import (
    Expression,
    Operation,
    Reference,
    has_reference,
    iterate_column_names,
    iterate_references,
)
from choiceledger.model.families.reparameterization import Term
from choiceledger.model.families.transforms import Argument, Role
from choiceledger.model.identification import expand_expression


def find_unmatched_arguments(terms: Iterable[Term]) -> dict[str, Argument]:
    """Return the arguments by name. An exponent's role takes precedence over a second one."""
    # Every operator must find the same roles, whatever its order of sets.
    arguments = sorted(
        argument
        for term in terms
        for factor, power in term.attributes
        for argument in _list_arguments(factor, "divide" if power < 0 else "")
    )
    arguments.sort(key=lambda item: item.role == "exponent")
    return {item.name: item for item in arguments}


def _list_arguments(expression: Expression, parent: str) -> Iterator[Argument]:
    """parent is the innermost function around expression."""
    match expression:
        case Reference(name):
            yield Argument(name, "divisor" if parent == "divide" else "offset", 1.0, 0)
        case Operation(
            "exp", (Operation("multiply", (exponent, Operation("log") as base)),)
        ) | Operation("boxcox", (base, exponent)):
            for monomial in expand_expression(exponent):
                role: Role = "growth_rate" if _has_column(x for x, _ in monomial) else "exponent"
                names = (name for x, _ in monomial for name in iterate_references(x))
                yield from (Argument(name, role, 1.0, 0) for name in names)
            yield from _list_arguments(base, parent)
        case Operation(operator, operands) if has_reference(expression):
            parent = parent if operator in ("add", "multiply", "divide") else operator
            for operand in operands:
                yield from _list_operand_arguments(operand, parent)


def _list_operand_arguments(operand: Expression, parent: str) -> Iterator[Argument]:
    polynomial = expand_expression(operand)
    for monomial, weight in polynomial.items():
        factors = [factor for factor, _ in monomial]
        has_function = any(isinstance(x, Operation) and has_reference(x) for x in factors)
        for factor, power in monomial:
            if not isinstance(factor, Reference):
                yield from _list_arguments(factor, parent)
                continue
            sign = 1.0
            role: Role = "offset"
            if parent in ("log", "sqrt"):
                sign = math.copysign(1, weight)
            elif parent == "exp" and sum((factor, power) in item for item in polynomial) == 1:
                sign = -math.copysign(1, weight) if _has_column(factors) else 1.0
                role = "growth_rate" if sum(map(has_reference, factors)) == 1 else role
            # A factor of another parameter's function is searched in its logarithm, as a divisor.
            yield Argument(factor.name, "divisor" if power < 0 or has_function else role, sign, 0)


def _has_column(expressions: Iterable[Expression]) -> bool:
    return any(True for item in expressions for _ in iterate_column_names(item))

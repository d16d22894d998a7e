"""Utilities that are nonlinear in the coefficients, such as willingness-to-pay space."""

from collections.abc import Callable, Iterator, Mapping
from functools import partial, reduce

from choiceledger.model.expressions import Expression, Operation, Reference, has_reference
from choiceledger.model.families.graph import Apply, Operand


def iterate_features(expression: Expression) -> Iterator[Expression]:
    """Yield the largest subexpressions without a coefficient. A trip needs all of their values."""
    if not has_reference(expression):
        yield expression
    elif isinstance(expression, Operation):
        for operand in expression.operands:
            yield from iterate_features(operand)


def evaluate_term(
    apply: Apply,
    expression: Expression,
    read_feature: Callable[[Expression], Operand],
    coefficients: Mapping[str, Operand],
) -> Operand:
    """read_feature is called with the results of `iterate_features`."""
    if isinstance(expression, Reference):
        return coefficients[expression.name]
    if not (isinstance(expression, Operation) and has_reference(expression)):
        return read_feature(expression)
    function = partial(apply, expression.operator)
    values = (
        evaluate_term(apply, item, read_feature, coefficients) for item in expression.operands
    )
    return function(*values) if len(expression.operands) == 1 else reduce(function, values)

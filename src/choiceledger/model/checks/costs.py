"""Bounds the work that expressions cause for each trip, before anything expands them.

The parser shares a common factor among the terms that it multiplies, so a short text can stand for
a tree of millions of nodes. Operators and data nodes visit every node of that tree.
"""

import itertools
from collections.abc import Iterable, Iterator

from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import Expression, Operation, has_reference
from choiceledger.model.structure import Alternative

MAX_MODEL_SIZE = 8192
# These are evaluated for every candidate and draw, and the others once in a job.
MAX_NONLINEAR_SIZE = 1024


def measure_size(expressions: Iterable[Expression], limit: int) -> int:
    """Return the number of names, numbers and operations, or limit + 1 if there are more."""
    return sum(1 for _ in itertools.islice(_iterate_nodes(expressions), limit + 1))


def list_expressions(alternatives: Iterable[Alternative]) -> list[Expression]:
    groups = ((item.available, *item.utility.values()) for item in alternatives)
    return [expression for group in groups for expression in group if expression]


def check_model_size(alternatives: Iterable[Alternative]) -> None:
    expressions = list_expressions(alternatives)
    if measure_size(expressions, MAX_MODEL_SIZE) > MAX_MODEL_SIZE:
        raise ModelError(
            f"the model has more than {MAX_MODEL_SIZE} names, numbers and operations once each "
            "factor is multiplied into its terms; simplify the utilities"
        )
    if sum(map(has_reference, _iterate_nodes(expressions))) > MAX_NONLINEAR_SIZE:
        raise ModelError(
            f"the model's nonlinear terms have more than {MAX_NONLINEAR_SIZE} parameters and "
            "operations on them; simplify the utilities"
        )


def _iterate_nodes(expressions: Iterable[Expression]) -> Iterator[Expression]:
    pending = list(expressions)
    while pending:
        yield (expression := pending.pop())
        if isinstance(expression, Operation):
            pending += expression.operands

"""Default starts, bounds and scales of the parameters that cannot start at zero."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from choiceledger.model.checks.identification import expand_expression
from choiceledger.model.expressions import Expression, Operation, Reference, iterate_references
from choiceledger.model.structure import MIN_NEST_PARAMETER, Alternative, ParameterKind


class Defaults(NamedTuple):
    """With has_strict_bounds, a model file may narrow the bounds but not widen them."""

    kind: ParameterKind
    start: float
    lower: float = -math.inf
    upper: float = math.inf
    scale: float | None = None
    has_strict_bounds: bool = False


CORRELATION_DEFAULTS = Defaults("correlation", 0.0, -0.99, 0.99, 0.5, has_strict_bounds=True)
NEST_DEFAULTS = Defaults("nest", 0.8, MIN_NEST_PARAMETER, 1.0, 0.25, has_strict_bounds=True)
EXPONENT_LIMIT = 4.0
_BOX_COX_DEFAULTS = Defaults("exponent", 1.0, -EXPONENT_LIMIT, EXPONENT_LIMIT, 0.25)
# An exponent of 0 removes the factor, whatever the unit of its base.
_POWER_DEFAULTS = _BOX_COX_DEFAULTS._replace(start=0.0)
_POSITIVE_DEFAULTS = Defaults("coefficient", 1.0)
# Between the usual utilities of a cent and of a hundred francs.
_COST_START = -0.05


def find_defaults(alternatives: Sequence[Alternative]) -> dict[str, Defaults]:
    """Return the defaults by coefficient name, for those whose role implies any."""
    terms = [item.nonlinear_term for item in alternatives if item.nonlinear_term]
    defaults = dict(_find_multipliers(alternatives)) if terms else {}
    defaults.update(pair for term in terms for pair in _find_arguments(term))
    return defaults


def match_exponent(expression: Expression) -> str | None:
    """Return the name of the coefficient power in boxcox(x, power) or x**power."""
    match expression:
        case Operation("boxcox", (_, Reference(name))):
            return name
        case Operation("exp", (Operation("multiply", (Reference(name), Operation("log"))),)):
            return name
    return None


def _list_monomials(alternatives: Sequence[Alternative]) -> list[tuple[list[str], float]]:
    """Return, for each monomial of the utilities, its coefficients' names and its number."""
    return [
        ([name] if name else [x.name for x, _ in monomial if isinstance(x, Reference)], weight)
        for alternative in alternatives
        for name, term in alternative.utility.items()
        for monomial, weight in expand_expression(term).items()
    ]


def _find_multipliers(alternatives: Sequence[Alternative]) -> Iterator[tuple[str, Defaults]]:
    """Find b in b * (cost + w * time), and give it the sign that makes cost a disutility.

    At b = 0 the likelihood does not depend on w, so a search can neither start there nor cross it.
    A common factor without a term of its own, as in s * (a * cost + b * time), starts at 1.
    """
    monomials = _list_monomials(alternatives)
    products = [sorted(names) for names, _ in monomials if len(names) > 1]
    # Most of a multiplier's own terms are costs, and the others discounts. The first breaks a tie.
    weights: dict[str, float] = {}
    for name, weight in ((names[0], weight) for names, weight in monomials if len(names) == 1):
        weights[name] = weights.get(name, np.sign(weight) / 2) + np.sign(weight)
    counts = Counter(name for names in products for name in names)
    for names in products:
        for name in filter(weights.__contains__, names):
            yield name, Defaults("coefficient", _COST_START * math.copysign(1, weights[name]))
        if weights.keys().isdisjoint(names):
            yield max(names, key=counts.__getitem__), _POSITIVE_DEFAULTS


def _find_arguments(expression: Expression) -> Iterator[tuple[str, Defaults]]:
    """Find exponents, and the coefficients of arguments at whose zero a term is undefined."""
    match expression:
        case Operation(operator) if name := match_exponent(expression):
            yield name, _BOX_COX_DEFAULTS if operator == "boxcox" else _POWER_DEFAULTS
        case Operation("divide", (_, item)) | Operation("log" | "sqrt" | "power", (item, *_)):
            yield from dict.fromkeys(iterate_references(item), _POSITIVE_DEFAULTS).items()
    if isinstance(expression, Operation):
        for operand in expression.operands:
            yield from _find_arguments(operand)

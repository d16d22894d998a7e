"""Finds a local maximum between the poles of two trips, as of x / (x + k) with a negative k.

There the few trips nearest the pole make up the whole term, and its coefficient is near 0. So a
unit of k changes the likelihood far more than removing the term does. For a function without a pole
among the diaries, the two changes are of the same order.
"""

from collections.abc import Iterator

import numpy as np

from choiceledger.fit.inference import Inference
from choiceledger.fit.scaling import Scales
from choiceledger.model.expressions import Expression, Number, Operation, Reference
from choiceledger.model.families.reparameterization import list_terms
from choiceledger.model.structure import Model

# In units of k, the change that has the same effect on the likelihood as removing the term.
_MIN_EQUIVALENT_CHANGE = 0.1


def find_parameters_at_poles(model: Model, scales: Scales, inference: Inference) -> list[str]:
    """Return the parameters of denominators whose terms a few trips make up."""
    divisor_names = {x for item in model.alternatives for x in _list_divisors(item.nonlinear_term)}
    sizes = np.where(scales.is_logarithmic, scales.units, np.abs(inference.point))
    scores = dict(zip(model.parameter_names, sizes / inference.conditional_errors, strict=True))
    errors = inference.conditional_errors / scales.units
    names = []
    for name, error in zip(model.parameter_names, errors, strict=True):
        if name in divisor_names:
            multipliers = {x for t in list_terms(model) if name in t.inner_names for x in t.names}
            parameters = (
                x for c in model.coefficients if c.name in multipliers for x in c.parameters
            )
            score = max((scores.get(item.name, 0) for item in parameters), default=0)
            if 0 < error * score < _MIN_EQUIVALENT_CHANGE:
                names.append(name)
    return names


def _list_divisors(expression: Expression | None, is_divisor: bool = False) -> Iterator[str]:
    """Yield the coefficients in a denominator that no other function separates from it."""
    match expression:
        case Reference(name) if is_divisor:
            yield name
        case Operation("divide", (dividend, divisor)):
            yield from _list_divisors(dividend, is_divisor)
            yield from _list_divisors(divisor, True)
        case Operation("power", (base, Number(exponent))):
            yield from _list_divisors(base, is_divisor or exponent < 0)
        case Operation(operator, operands):
            for operand in operands:
                yield from _list_divisors(operand, is_divisor and operator in ("add", "multiply"))

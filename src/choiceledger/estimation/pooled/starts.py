"""Starting values for nonlinear utilities, in the units of the diaries.

The utilities are jointly linear in the *outer* coefficients, so those can be fitted from 0 with the
others held. Each *inner* coefficient is drawn so that its product is about as large as what it is
added to, or about 1 in an exponent.
"""

import math
from collections.abc import Collection, Iterator, Mapping

import numpy as np

from choiceledger.model.data.arithmetic import apply_operator
from choiceledger.model.data.design import Design, build_terms
from choiceledger.model.expressions import (
    Expression,
    Operation,
    Reference,
    has_reference,
    iterate_references,
    list_summands,
)
from choiceledger.model.families.nonlinear import evaluate_term
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

_EXPONENTS = 1.0, 0.5, -0.5, 2.0, -1.0, 0.25
_FACTORS = 0.3, -0.3, 1.0, -1.0, 0.03, 3.0, -0.03, 10.0
_MAX_TRIP_COUNT = 2000


def find_inner_names(model: Model) -> frozenset[str]:
    """Return the free coefficients outside a set in which all utilities are jointly linear."""
    terms = [item.nonlinear_term for item in model.alternatives if item.nonlinear_term]
    outer_names: set[str] = set()
    for _, name in sorted(pair for term in terms for pair in _iterate_depths(term, 0)):
        if name in model.parameter_names and all(
            _compute_degree(term, outer_names | {name}) <= 1 for term in terms
        ):
            outer_names.add(name)
    return model.nonlinear_names.intersection(model.parameter_names) - outer_names


def draw_inner_values(
    model: Model,
    design: Design,
    generator: np.random.Generator,
    index: int,
    quantile: float | None = None,
) -> dict[str, float]:
    """Return start number index of each inner coefficient. The first few take no random choice.

    With a quantile, every factor is 1, and a sum such as `age - peak` is zero at that quantile.
    """
    inner_names, terms = find_inner_names(model), build_terms(model)
    factors = {}
    for item in model.parameters:
        choices = _EXPONENTS if item.kind == "exponent" else _FACTORS
        is_random = index >= len(_FACTORS) / 2 and len(inner_names) > 1
        factors[item.name] = (
            generator.choice(choices) if is_random else choices[index % len(choices)]
        )
    if quantile is not None:
        factors = dict.fromkeys(factors, 1.0)
    drawer = _StartDrawer(model, factors, inner_names, quantile)
    for j, alternative in enumerate(model.alternatives):
        trips = np.flatnonzero(design.available[j] & design.is_usable)
        trips = trips[:: 1 + len(trips) // _MAX_TRIP_COUNT]
        if alternative.nonlinear_term and len(trips):
            indexes = terms.features[terms.alternatives == j]
            drawer.features = {terms.expressions[k]: design.features[k, trips] for k in indexes}
            for term in list_summands(alternative.nonlinear_term):
                drawer.assign_values(term, 1.0)
    return {name: drawer.values[name] for name in inner_names if name in drawer.values}


class _StartDrawer:
    """values holds the coefficients assigned so far, with 1 for the outer ones."""

    def __init__(
        self,
        model: Model,
        factors: Mapping[str, float],
        inner_names: Collection[str],
        quantile: float | None,
    ) -> None:
        self._quantile = quantile
        self._parameters, self._factors = {x.name: x for x in model.parameters}, factors
        self.features: Mapping[Expression, Array] = {}
        self.values: dict[str, float] = {
            name: value
            for name, value in model.name_values(np.ones(len(model.parameters))).items()
            if name not in inner_names
        }
        for name in inner_names:
            if self._parameters[name].is_dimensionless:
                self.assign_values(Reference(name), 1.0)

    def assign_values(self, expression: Expression, target: float) -> None:
        """Give expression's unassigned coefficients values at which its size is about target."""
        if self._is_assigned(expression):
            return
        match expression:
            case Reference(name):
                item = self._parameters[name]
                value = self._factors[name] * target
                value = value if item.lower <= value <= item.upper else -value
                self.values[name] = min(max(value, item.lower), item.upper)
            case Operation("add", operands):
                sizes = [self._measure_size(x) for x in operands if self._is_assigned(x)]
                names = set(iterate_references(expression)) - self.values.keys()
                for operand in operands:
                    self.assign_values(operand, max(sizes, default=target))
                if self._quantile is not None and len(names) == 1:
                    self._centre_sum(expression, names.pop(), self._quantile)
            case Operation("multiply", operands):
                # A coefficient that is a factor itself adapts to the other factor.
                other, last = sorted(
                    operands, key=lambda x: (not self._is_assigned(x), isinstance(x, Reference))
                )
                self.assign_values(other, 1.0)
                self.assign_values(last, target / self._measure_size(other))
            case Operation("divide", (dividend, divisor)):
                is_known = self._is_assigned(dividend)
                self.assign_values(
                    divisor, self._measure_size(dividend) / target if is_known else 1
                )
                self.assign_values(dividend, target * self._measure_size(divisor))
            case Operation(_, operands):
                for operand in operands:
                    self.assign_values(operand, 1.0)

    @np.errstate(all="ignore")
    def _centre_sum(self, expression: Expression, name: str, quantile: float) -> None:
        """Move name to a quantile of the trips' roots of expression, as if that were linear."""
        value, item = self.values[name], self._parameters[name]
        at_value = self._evaluate_expression(expression, self.values)
        at_zero = self._evaluate_expression(expression, self.values | {name: 0.0})
        roots = value * at_zero / (at_zero - at_value)
        if len(roots := roots[np.isfinite(roots)]):
            self.values[name] = min(
                max(float(np.quantile(roots, quantile)), item.lower), item.upper
            )

    def _evaluate_expression(self, expression: Expression, values: Mapping[str, float]) -> Array:
        arrays = {name: np.array([value]) for name, value in values.items()}
        result: Array = evaluate_term(apply_operator, expression, self.features.__getitem__, arrays)
        return result

    def _is_assigned(self, expression: Expression) -> bool:
        return all(name in self.values for name in iterate_references(expression))

    def _measure_size(self, expression: Expression) -> float:
        """Return the median of the magnitudes that are finite and not 0, or 1 without any."""
        sizes = np.abs(self._evaluate_expression(expression, self.values))
        sizes = sizes[(sizes > 0) & (sizes < np.inf)]
        return float(np.median(sizes)) if len(sizes) else 1.0


def _iterate_depths(expression: Expression, depth: int) -> Iterator[tuple[int, str]]:
    """Yield each coefficient with the number of sums in products that enclose it."""
    if isinstance(expression, Reference):
        yield depth, expression.name
    elif isinstance(expression, Operation) and expression.has_reference:
        for operand in expression.operands:
            is_sum = isinstance(operand, Operation) and operand.operator == "add"
            yield from _iterate_depths(operand, depth + (is_sum and expression.operator != "add"))


def _compute_degree(expression: Expression, names: Collection[str]) -> float:
    """Return the degree as a polynomial in names, or infinity if expression is none."""
    if isinstance(expression, Reference):
        return expression.name in names
    if not (isinstance(expression, Operation) and has_reference(expression)):
        return 0
    degrees = [_compute_degree(operand, names) for operand in expression.operands]
    if expression.operator in ("add", "multiply"):
        return max(degrees) if expression.operator == "add" else sum(degrees)
    if expression.operator == "divide" and not degrees[1]:
        return degrees[0]
    return math.inf if any(degrees) else 0

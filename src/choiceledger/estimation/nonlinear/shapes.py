"""Draws values of the members at which every part of a term matters on the reference trips.

By dimensional analysis, a summand is about as large as what it is added to, and the argument of a
function is about 1.
"""

import numpy as np

from choiceledger.estimation.nonlinear.reference_trips import ReferenceTrips
from choiceledger.estimation.nonlinear.utilities import evaluate_expression
from choiceledger.model.expressions import (
    Expression,
    Operation,
    Reference,
    iterate_column_names,
    iterate_references,
)
from choiceledger.queries.radial_code import FloatArray

# The size of each term, in utility.
_TERM_SIZE = 0.5
_LOGARITHM_SIZE = 2.0
_EXPONENT_RANGE = -1.0, 1.75
# Of the logarithm of a drawn size over its natural one.
_LOG_STDDEV = 0.8


def draw_shapes(trips: ReferenceTrips, generator: np.random.Generator, count: int) -> FloatArray:
    """Return shape (count, member_count), with the linear members at 0.

    trips may have one leading axis, of length count.
    """
    utilities = trips.utilities
    shape = count, len(utilities.names)
    factors = generator.choice([-1.0, 1.0], shape) * generator.lognormal(0, _LOG_STDDEV, shape)
    drawer = _Drawer(trips, dict(zip(utilities.names, factors.T, strict=True)))
    for index, (name, item) in enumerate(zip(utilities.names, utilities.parameters, strict=True)):
        if index < utilities.linear_count:
            drawer.values[name] = np.zeros((count, 1))
        elif item.kind == "exponent":
            drawer.assign_value(name, generator.uniform(*_EXPONENT_RANGE, count))
    for term in utilities.terms:
        drawer.assign_values(term, np.full(count, _TERM_SIZE))
    return np.hstack([drawer.values[name] for name in utilities.names])


class _Drawer:
    """values holds the members that are assigned so far, each with shape (count, 1)."""

    def __init__(self, trips: ReferenceTrips, factors: dict[str, FloatArray]) -> None:
        self._trips, self._factors = trips, factors
        self._bounds = dict(zip(trips.utilities.names, trips.utilities.bounds.T, strict=True))
        self.values: dict[str, FloatArray] = {}

    def assign_value(self, name: str, values: FloatArray) -> None:
        lower, upper = self._bounds[name]
        values = np.where((lower <= values) & (values <= upper), values, -values)
        self.values[name] = np.clip(np.nan_to_num(values, nan=1.0), lower, upper)[:, None]

    @np.errstate(all="ignore")
    def assign_values(self, expression: Expression, size: FloatArray) -> None:
        """Give expression's unassigned members values at which its magnitude is about size."""
        if self._is_assigned(expression):
            return
        match expression:
            case Reference(name):
                self.assign_value(name, self._factors[name] * size)
            case Operation("add", operands):
                sizes = [self._measure_size(x) for x in operands if self._is_assigned(x)]
                for operand in operands:
                    self.assign_values(operand, np.max(sizes, axis=0) if sizes else size)
            case Operation("multiply", operands):
                # A factor without columns can take any size, so it adapts to the other one.
                first, second = sorted(
                    operands, key=lambda x: (not self._is_assigned(x), not _has_column(x))
                )
                self.assign_values(first, np.ones_like(size))
                self.assign_values(second, size / self._measure_size(first))
            case Operation("divide", (dividend, divisor)):
                if self._is_assigned(dividend) or not _has_column(divisor):
                    self.assign_values(dividend, np.ones_like(size))
                    self.assign_values(divisor, self._measure_size(dividend) / size)
                self.assign_values(divisor, np.ones_like(size))
                self.assign_values(dividend, size * self._measure_size(divisor))
            case Operation("exp", (Reference(name),)):
                self.assign_value(name, np.log(np.abs(self._factors[name]) * size))
            case Operation("power" | "boxcox", (base, exponent)):
                self.assign_values(base, np.ones_like(size))
                self.assign_values(exponent, np.full_like(size, 1 / _LOGARITHM_SIZE))
            case Operation(_, operands):
                for operand in operands:
                    self.assign_values(operand, np.ones_like(size))

    def _is_assigned(self, expression: Expression) -> bool:
        return all(name in self.values for name in iterate_references(expression))

    def _measure_size(self, expression: Expression) -> FloatArray:
        """Return the geometric mean of the magnitudes that are finite and not 0, or else 1."""
        count = len(next(iter(self._factors.values())))
        if isinstance(expression, Operation) and expression.operator == "log":
            # A change of unit shifts a logarithm, but does not change how much it varies.
            return np.full(count, _LOGARITHM_SIZE)
        values, _ = evaluate_expression(expression, self._trips.read_feature, self.values)
        logarithms = np.log(np.abs(values))
        is_finite = np.isfinite(logarithms)
        totals = np.where(is_finite, logarithms, 0).sum(axis=-1)
        sizes = np.exp(totals / np.maximum(is_finite.sum(axis=-1), 1))
        return np.broadcast_to(sizes, count)


def _has_column(expression: Expression) -> bool:
    return any(True for _ in iterate_column_names(expression))

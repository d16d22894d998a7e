"""Synthetic trips on which the planner evaluates a model's formulas.

A *row* is one trip with two alternatives, and its *contrast* is the difference of their utilities.
A logit's information is a weighted sum of the outer products of such contrasts' derivatives.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import reduce
from itertools import combinations, pairwise

import numpy as np
import scipy
from numpy.typing import NDArray

from choiceledger.estimation.nonlinear.utilities import (
    DRAW_PREFIX,
    MemberUtilities,
    evaluate_expression,
    is_zero_test,
    iterate_argument_inputs,
    iterate_inputs,
    iterate_singular_sums,
)
from choiceledger.model.expressions import (
    Column,
    Expression,
    Number,
    Operation,
    has_reference,
    match_service_test,
)
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import ColumnRange

Mask = NDArray[np.bool]

ROW_COUNT = 384
# A row is singular if a sum cancels to this fraction of what the rows' lower quartile leaves.
_SINGULAR_RATIO = 0.65
# Fourth powers of contrasts and their derivatives stay finite.
_MAX_VALUE = 1e60
# Of the logarithm of a time, a cost or an income.
_LOG_STDDEV = 0.75
# Reference values span these quantiles, so that they seldom exceed the diaries' own range.
_QUANTILES = 0.02, 0.98
# Those quantiles of twice the spread are about the extremes of some ten thousand trips.
_WIDENING = 2.0
# A range whose ends are within this ratio, or of so few integers, is filled evenly.
_NARROW_RATIO, _MAX_CODE_RANGE = 4.0, 10


@dataclass(frozen=True)
class ColumnDistribution:
    """Lognormal within limits; normal if they have both signs; uniform without an uncertainty.

    Attributes:
        magnitude, spread: the median, and the standard deviation of the logarithm. They may have
            leading axes, with one set of trips for each of their elements.
        uncertainty: the standard deviation of the error in the logarithm of magnitude.
    """

    limits: ColumnRange
    magnitude: FloatArray | float = 1.0
    uncertainty: float = 0.0
    spread: FloatArray | float = _LOG_STDDEV

    def compute_values(self, quantiles: FloatArray) -> FloatArray:
        lower, upper = _get_limits(self.limits)
        if not self.uncertainty:
            values = lower + quantiles * (upper - lower + self.limits.is_integer)
            return np.floor(values) if self.limits.is_integer else values
        normals = scipy.special.ndtri(quantiles)
        # A range that is much longer on one side of 0 is taken for one with a code on the other.
        if -math.inf < lower < -upper / _NARROW_RATIO and upper > -lower / _NARROW_RATIO:
            values = self.magnitude * normals
        else:
            values = self.magnitude * np.exp(self.spread * normals) * (-1 if upper <= 0 else 1)
        return np.asarray(np.clip(values, lower, upper))


def describe_column(limits: ColumnRange) -> ColumnDistribution:
    """Return what the dictionary's limits alone suggest."""
    lower, upper = _get_limits(limits)
    extent = max(-lower if limits.minimum is not None else 0, upper)
    is_narrow = lower * upper > 0 and extent < _NARROW_RATIO * min(abs(lower), abs(upper))
    if is_narrow or (limits.is_integer and upper - lower <= _MAX_CODE_RANGE):
        return ColumnDistribution(limits)
    if limits.median_range and min(limits.median_range) > 0:
        first, second = limits.median_range
        uncertainty = max(math.log(second / first) / 4, 1e-3)
        return ColumnDistribution(limits, math.sqrt(first * second), uncertainty)
    if 0 < extent < math.inf:
        return ColumnDistribution(limits, extent / 6, 2.0)
    # Two standard deviations span hours of walking and incomes in small currency units.
    return ColumnDistribution(limits, 20.0, 5.0)


def widen_columns(
    utilities: MemberUtilities, columns: Mapping[str, ColumnDistribution]
) -> dict[str, ColumnDistribution]:
    """Spread out the columns that share a function or a divisor with a member.

    A shape such as a negative power is determined by their tails. A chart's weights can ignore rows
    that no diary resembles, but cannot supply missing ones.
    """
    inputs = {item for term in utilities.terms for item in iterate_argument_inputs(term)}
    return {
        name: replace(item, spread=_WIDENING * item.spread) if Column(name) in inputs else item
        for name, item in columns.items()
    }


class ReferenceTrips:
    """inputs has the values of `iterate_inputs`, with the rows along the last axis.

    pairs, shape (row_count, 2), has each row's alternatives.
    """

    def __init__(
        self,
        utilities: MemberUtilities,
        inputs: Mapping[Expression, FloatArray],
        pairs: NDArray[np.int64],
    ) -> None:
        self.utilities, self.row_count = utilities, len(pairs)
        self._inputs, self._pairs = inputs, pairs
        self._features: dict[tuple[int, int], FloatArray] = {}
        self._parts = [
            (index, rows, _list_blocks(pairs, rows, index), Operation("add", terms))
            for index, terms in enumerate(utilities.summands)
            if terms and len(rows := np.flatnonzero((pairs == index).any(axis=1)))
        ]

    def select_rows(self, is_selected: Mask) -> "ReferenceTrips":
        inputs = {key: values[..., is_selected] for key, values in self._inputs.items()}
        return ReferenceTrips(self.utilities, inputs, self._pairs[is_selected])

    @np.errstate(all="ignore")
    def find_singular_rows(self, values: FloatArray) -> Mask:
        """Flag the rows that are much nearer than most to a pole, or to the edge of a domain."""
        named_values = dict(zip(self.utilities.names, values[:, None], strict=True))
        is_singular = np.zeros(self.row_count, bool)
        for _, rows, _, expression in self._parts:
            for summands in iterate_singular_sums(expression):
                parts = [
                    evaluate_expression(x, self.read_feature, named_values)[0] for x in summands
                ]
                ratios = np.nan_to_num(np.abs(sum(parts)) / sum(map(np.abs, parts)))
                ratios = np.broadcast_to(ratios, self.row_count)[rows]
                is_singular[rows] |= ratios < _SINGULAR_RATIO * np.quantile(ratios, 1 / 4)
        return is_singular

    def remove_linear_part(self, contrasts: FloatArray) -> FloatArray:
        """Return the residuals of each set of contrasts on the linear members' terms."""
        axes = np.linalg.qr(self.compute_linear_terms().T)[0]
        residuals: FloatArray = contrasts - contrasts @ axes @ axes.T
        return residuals

    def compute_linear_terms(self) -> FloatArray:
        values = np.ones(len(self.utilities.names))
        return self.differentiate_contrasts(values)[1][: self.utilities.linear_count]

    def compute_contrasts(self, values: FloatArray) -> FloatArray:
        """Return shape (..., row_count) for values of shape (..., member_count)."""
        return self.differentiate_contrasts(values, np.zeros(values.shape[-1], bool))[0]

    @np.errstate(all="ignore")
    def differentiate_contrasts(
        self, values: FloatArray, is_variable: Mask | None = None
    ) -> tuple[FloatArray, FloatArray]:
        """Return the contrasts, and their derivatives of shape (..., variable_count, row_count)."""
        names = self.utilities.names
        named_values = dict(zip(names, np.moveaxis(values, -1, 0)[..., None], strict=True))
        selected = names if is_variable is None else np.array(names)[is_variable].tolist()
        indices = {name: index for index, name in enumerate(selected)}
        shapes = (item.shape[:-1] for item in (values, *self._inputs.values()))
        shape = np.broadcast_shapes(*shapes)
        contrasts = np.zeros((*shape, self.row_count))
        jacobian = np.zeros((*shape, len(indices), self.row_count))
        for index, rows, blocks, expression in self._parts:

            def read_feature(
                feature: Expression, index: int = index, rows: NDArray[np.int64] = rows
            ) -> FloatArray:
                # Hashing an expression would take as long as the arithmetic.
                if (key := (index, id(feature))) not in self._features:
                    self._features[key] = self.read_feature(feature)[..., rows]
                return self._features[key]

            result, derivatives = evaluate_expression(
                expression, read_feature, named_values, indices
            )
            # Each block is one pair of alternatives, so that these are views and not copies.
            for target, source, sign in blocks:
                contrasts[..., target] += sign * _slice_rows(result, source)
                for name, item in derivatives.items():
                    jacobian[..., indices[name], target] += sign * _slice_rows(item, source)
        contrasts[np.abs(contrasts) > _MAX_VALUE] = np.nan
        jacobian[~(np.abs(jacobian) < _MAX_VALUE)] = 0
        return contrasts, jacobian

    @np.errstate(all="ignore")
    def read_feature(self, expression: Expression) -> FloatArray:
        """Evaluate an expression without members on every row."""
        match expression:
            case Number(value):
                return np.full(self.row_count, value)
            case Operation(_, (base,)) if is_zero_test(expression):
                return np.where(self.read_feature(base) == 0, 1.0, self._inputs[expression])
            case Operation(operator, operands) if expression not in self._inputs:
                assert not has_reference(expression), f"{expression=} has a member"
                arrays = [*map(self.read_feature, operands)]
                if operator == "boxcox":
                    return np.asarray(scipy.special.boxcox(np.exp(arrays[0]), arrays[1]))
                function = getattr(np, operator)
                result = reduce(function, arrays) if arrays[1:] else function(*arrays)
                return np.asarray(result, np.float64)
        return self._inputs[expression]


def list_inputs(utilities: MemberUtilities) -> list[Expression]:
    return [*dict.fromkeys(item for term in utilities.terms for item in iterate_inputs(term))]


def draw_reference_trips(
    utilities: MemberUtilities,
    columns: Mapping[str, ColumnDistribution],
    zero_fractions: Mapping[Expression, float],
    row_count: int = ROW_COUNT,
) -> ReferenceTrips:
    """Draw the inputs independently. A comparison is true on half of the rows."""
    generator = np.random.default_rng(0)
    inputs: dict[Expression, FloatArray] = {}
    grid = np.linspace(*_QUANTILES, row_count)
    for item in list_inputs(utilities):
        quantiles = generator.permutation(grid)
        if is_zero_test(item):
            inputs[item] = np.where(quantiles < zero_fractions.get(item, 0), 1.0, 0.0)
        elif not isinstance(item, Column):
            inputs[item] = np.where(
                quantiles < (1 if match_service_test(item) else 1 / 2), 1.0, 0.0
            )
        elif item.name.startswith(DRAW_PREFIX):
            inputs[item] = scipy.special.ndtri(quantiles)
        else:
            inputs[item] = columns[item.name].compute_values(quantiles)
    return ReferenceTrips(utilities, inputs, _list_pairs(utilities.summands, row_count))


def _list_pairs(summands: Sequence[Sequence[Expression]], row_count: int) -> NDArray[np.int64]:
    pairs = [(i, j) for i, j in combinations(range(len(summands)), 2) if summands[i] or summands[j]]
    # Fewer rows than pairs must still have every alternative.
    pairs.sort(key=lambda pair: pair[1] - pair[0])
    rows = np.resize(np.array(pairs), (row_count, 2))
    return rows[np.lexsort(rows.T[::-1])]


def _list_blocks(
    pairs: NDArray[np.int64], rows: NDArray[np.int64], index: int
) -> list[tuple[slice, slice, float]]:
    """Return each run of rows in which the alternative index has one sign: its slice of all rows,
    its slice of rows, and that sign."""
    signs = np.where(pairs[rows, 0] == index, 1.0, -1.0)
    starts = [0, *1 + np.flatnonzero((np.diff(rows) > 1) | (np.diff(signs) != 0)), len(rows)]
    return [(slice(rows[i], rows[j - 1] + 1), slice(i, j), signs[i]) for i, j in pairwise(starts)]


def _slice_rows(values: FloatArray, rows: slice) -> FloatArray:
    return values if values.shape[-1] == 1 else values[..., rows]


def _get_limits(limits: ColumnRange) -> tuple[float, float]:
    return (
        -math.inf if limits.minimum is None else limits.minimum,
        math.inf if limits.maximum is None else limits.maximum,
    )

"""Draws trips on which expressions differ unless they are equal on every permitted trip."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import (
    COMPARISON_OPERATORS,
    Column,
    Expression,
    LabelMatch,
    Number,
    Operation,
    iterate_column_names,
)
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.models import iterate_leaves

# Of the base 2 logarithm of a synthetic value about a number: at it, beside it, or far from it.
_SCALES = 0, 0, 1e-3, 1, 1
_WIDE_SCALES = 0, 0, 1e-3, 1, 1, 6
# A logarithm drops a trip with a negative value, so most trips have few.
_NEGATIVE_PROBABILITIES = 0, 0.05, 0.5
_SERVICE_CODE_PROBABILITIES = 0, 0, 0.1, 0.5
_MAGNITUDES = 2.0 ** np.arange(-40, 50.1, 0.25)
_GRID = np.r_[-_MAGNITUDES[::-1], 0, _MAGNITUDES]
_BISECTION_COUNT = 56
_MAX_ROOT_COUNT = 4

Range = tuple[float | None, float | None]


def generate_trips(
    terms: Iterable[Expression], trip_count: int, generator: np.random.Generator
) -> Diaries:
    """Draw each column at and around the numbers, or among the labels, that occur beside it."""
    numbers: defaultdict[str, set[float]] = defaultdict(lambda: {1.0})
    labels: defaultdict[str, set[str]] = defaultdict(lambda: {"\0other"})
    for term in terms:
        leaves = list(iterate_leaves(term))
        for leaf in leaves:
            if isinstance(leaf, LabelMatch):
                labels[compute_name_key(leaf.name)].add(leaf.label)
            elif isinstance(leaf, Column):
                numbers[compute_name_key(leaf.name)] |= {
                    x.value for x in leaves if isinstance(x, Number)
                }
    columns = {}
    for name, values in numbers.items():
        exponents = generator.normal(size=trip_count) * generator.choice(_SCALES, trip_count)
        columns[name] = generator.choice(sorted(values), trip_count) * 2**exponents
    for name, texts in labels.items():
        columns[name] = generator.integers(len(texts), size=trip_count).astype(np.float64)
    label_tuples = {name: tuple(sorted(texts)) for name, texts in labels.items()}
    return Diaries(np.array([0, trip_count]), columns, label_tuples)


def generate_permitted_trips(
    terms: Sequence[Expression],
    trip_count: int,
    ranges: Mapping[str, Range],
    labels: Mapping[str, Sequence[str]],
    service_code_columns: Collection[str],
) -> Diaries:
    """Draw values of either sign and any magnitude, and on both sides of every threshold.

    ranges, labels and service_code_columns are the data dictionary's, by the column's name in lower
    case. A no-service code is drawn as infinity.
    """
    generator = np.random.default_rng(0)
    trips = generate_trips(terms, trip_count, generator)
    columns, label_tuples, roots = dict(trips.columns), dict(trips.labels), _find_thresholds(terms)
    negative_probabilities = generator.choice(_NEGATIVE_PROBABILITIES, trip_count)
    for name, values in trips.columns.items():
        if name in labels:
            label_tuples[name] = tuple(labels[name])
            columns[name] = generator.integers(len(labels[name]), size=trip_count).astype(float)
        elif name not in label_tuples:
            lower, upper = ranges.get(name, (None, None))
            centres = sorted({*roots[name], *(x for x in (lower, upper) if x is not None), 1.0})
            scales = generator.choice(_WIDE_SCALES, trip_count)
            others = generator.choice(centres, trip_count) * 2 ** generator.normal(0, scales)
            values = np.where(generator.random(trip_count) < 0.25, values, others)
            if lower is None or lower < 0:
                values[generator.random(trip_count) < negative_probabilities] *= -1
            columns[name] = np.clip(values, lower, upper)
    code_probabilities = generator.choice(_SERVICE_CODE_PROBABILITIES, trip_count)
    for name in sorted(columns.keys() & service_code_columns):
        is_code = generator.random(trip_count) < code_probabilities
        columns[name] = np.where(is_code, np.inf, columns[name])
    return Diaries(trips.offsets, columns, label_tuples)


def _find_thresholds(terms: Iterable[Expression]) -> defaultdict[str, set[float]]:
    """Return the values of each column at which a branch changes, if all other columns are 1."""
    roots = defaultdict[str, set[float]](set)
    for difference in dict.fromkeys(x for term in terms for x in _iterate_branch_tests(term)):
        names = set(map(compute_name_key, iterate_column_names(difference)))
        for name in names:
            roots[name].update(_find_roots(difference, name, names))
    return roots


def _iterate_branch_tests(expression: Expression) -> Iterator[Expression]:
    """Yield the expressions whose signs select the branches of expression."""
    if not isinstance(expression, Operation):
        return
    operands = expression.operands
    if expression.operator in {*COMPARISON_OPERATORS, "minimum", "maximum"}:
        for operand in operands[1:]:
            yield Operation("add", (operands[0], Operation("multiply", (operand, Number(-1.0)))))
    elif expression.operator in ("absolute", "logical_not"):
        yield operands[0]
    for operand in operands:
        yield from _iterate_branch_tests(operand)


def _find_roots(expression: Expression, name: str, names: Iterable[str]) -> list[float]:
    def compute_signs(values: FloatArray) -> FloatArray:
        columns = dict.fromkeys(names, np.ones(len(values))) | {name: values}
        reader = ColumnReader(Diaries(np.array([0, len(values)]), columns))
        return np.asarray(np.sign(reader.evaluate_expression(expression)))

    signs = compute_signs(_GRID)
    indexes = np.flatnonzero(np.abs(np.diff(signs)) > 0)[:_MAX_ROOT_COUNT]
    lower, upper = _GRID[indexes], _GRID[indexes + 1]
    for _ in range(_BISECTION_COUNT if len(indexes) else 0):
        middle = (lower + upper) / 2
        is_below = compute_signs(middle) == signs[indexes]
        lower, upper = np.where(is_below, middle, lower), np.where(is_below, upper, middle)
    # Rounding finds a root that only equality selects, as in x / 1000 == 50.
    return [float(f"{value:.12g}") * (abs(value) > _MAGNITUDES[0]) for value in upper]

"""Gives the columns of a table their classes and ranges from a dictionary."""

import math

import numpy as np

from choiceledger.dictionary.models import check_expression, get_column
from choiceledger.dictionary.records import Dictionary
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import LabelMatch, parse_data_expression
from choiceledger.queries.records import Classification, TableDefinition

# Up to this range, each value of an integer column is a class.
MAX_INTEGER_RANGE = 20

_MAX_DEFAULT_BIN_COUNT = 10
_INDICATOR_LABELS = ("0", "1")


def resolve_table(table: TableDefinition, dictionary: Dictionary) -> TableDefinition:
    variable, is_partial = table.variable, False
    if variable and variable.is_expression:
        is_partial = table.is_partial
        check_expression(parse_data_expression(variable.column, ()), dictionary)
    elif variable and table.statistic in ("mean", "quantile"):
        whole = _resolve_range(Classification(variable.column), dictionary).edges
        variable = _resolve_range(variable, dictionary)
        is_partial = len(whole) < 2 or variable.edges[0] > whole[0] or variable.edges[-1] < whole[1]
    elif variable:
        column = get_column(variable.column, dictionary)
        label_count = 2 if column.type == "indicator" else len(column.labels)
        variable = _resolve_classes(variable, dictionary)
        is_partial = not variable.edges and len(variable.labels) != label_count
    segmentation = resolve_segmentation(table.segmentation, dictionary)
    return TableDefinition(table.statistic, variable, segmentation, is_partial, table.levels)


def resolve_segmentation(
    segmentation: tuple[Classification, ...], dictionary: Dictionary
) -> tuple[Classification, ...]:
    return tuple(_resolve_classes(item, dictionary) for item in segmentation)


def _resolve_classes(item: Classification, dictionary: Dictionary) -> Classification:
    if item.is_expression:
        check_expression(parse_data_expression(item.column, ()), dictionary)
        return item
    column = get_column(item.column, dictionary)
    all_labels = _INDICATOR_LABELS if column.type == "indicator" else column.labels
    if all_labels or item.labels:
        labels = item.labels or tuple(f"{code:.15g}" for code in item.edges)
        for label in labels:
            check_expression(LabelMatch(column.name, label), dictionary)
        return Classification(column.name, labels or all_labels)
    if item.edges or column.minimum is None or column.maximum is None:
        return Classification(column.name, edges=item.edges)
    first, last = math.ceil(column.minimum), math.floor(column.maximum)
    if column.integer and 0 < last - first <= MAX_INTEGER_RANGE:
        values = range(first, last + 1)
        edges = tuple(value + 0.5 for value in values[:-1])
        return Classification(column.name, tuple(map(str, values)), edges)
    # Most values lie near the median. The first and the last class are open, and hold the rest.
    lower, upper = column.median_range or (column.minimum, column.maximum)
    edges = _choose_edges(lower, upper) or _choose_edges(column.minimum, column.maximum)
    return Classification(column.name, edges=edges)


def _choose_edges(minimum: float, maximum: float) -> tuple[float, ...]:
    """Return round, evenly spaced numbers strictly inside the range."""
    least_step = (maximum - minimum) / _MAX_DEFAULT_BIN_COUNT
    if not 0 < least_step < math.inf:
        return ()
    steps = 10.0 ** math.floor(math.log10(least_step)) * np.array([1, 2, 5, 10])
    step = steps[steps >= least_step][0]
    multiples = range(math.floor(minimum / step), math.ceil(maximum / step) + 1)
    edges = dict.fromkeys(float(f"{multiple * step:.12g}") for multiple in multiples)
    return tuple(edge for edge in edges if minimum < edge < maximum)


def _resolve_range(item: Classification, dictionary: Dictionary) -> Classification:
    column = get_column(item.column, dictionary)
    if column.type in ("category", "text"):
        raise ModelError(
            f"column {column.name!r} holds labels, so it has no mean or quantile; "
            f"ask for 'share {column.name}'"
        )
    limits = (0.0, 1.0) if column.type == "indicator" else (column.minimum, column.maximum)
    edges = tuple(limit for limit in limits if limit is not None)
    return Classification(column.name, edges=item.edges or edges)

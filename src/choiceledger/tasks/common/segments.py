"""Divides trips into segments, and sums values by resident and segment."""

import functools
import itertools
import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    CONDITION_OPERATORS,
    Column,
    Expression,
    LabelMatch,
    Operation,
    iterate_column_names,
    parse_data_expression,
)
from choiceledger.model.structure import normalize_label
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Classification

MAX_CLASS_COUNT = MAX_CELL_COUNT = 1000
_MAX_INT8 = 127
MAX_TABLE_COUNT = 32
# Every row of a result repeats its columns and labels, and the result must fit into a ledger entry.
MAX_SEGMENT_NAME_BYTES = 1000


class Segmentation:
    """Every combination of one class of each classification. Without any, one segment.

    column_names label the classifications, and read_names are the diary columns that they read.
    """

    def __init__(self, classifications: Sequence[Classification]) -> None:
        self._classifications = classifications = [*map(_add_condition_classes, classifications)]
        self._labels = [_list_labels(item) for item in classifications]
        self.column_names = tuple(item.column for item in classifications)
        expressions = map(parse_variable, classifications)
        self.read_names = tuple(name for x in expressions for name in iterate_column_names(x))
        self.segment_count = math.prod(map(len, self._labels))
        if self.segment_count > MAX_CELL_COUNT:
            raise ModelError(
                f"{', '.join(self.column_names)} have {self.segment_count:,} combinations; "
                f"the limit is {MAX_CELL_COUNT:,}"
            )
        if len(set(map(compute_name_key, self.column_names))) < len(classifications):
            raise ModelError(f"a table uses a column twice: {', '.join(self.column_names)}")
        self.keys = list(itertools.product(*self._labels))
        name_bytes = max(len(self.format_name("", each).encode()) for each in range(len(self.keys)))
        # What the longest segment adds to the name and the keys of a row.
        self.row_bytes = name_bytes + sum(max(len(x.encode()) + 3 for x in y) for y in self._labels)
        if name_bytes > MAX_SEGMENT_NAME_BYTES:
            raise ModelError(
                f"the columns and labels of one segment of {', '.join(self.column_names)} take "
                f"{name_bytes:,} bytes; the limit is {MAX_SEGMENT_NAME_BYTES:,}"
            )

    def format_title(self, subject: str) -> str:
        return f"{subject} by {', '.join(self.column_names)}" if self.column_names else subject

    def format_key(self, name: str) -> str:
        """Return the key of the named sums by these segments. No scenario's name has a colon."""
        return ":".join([name, *self.column_names])

    def format_name(self, statistic: str, segment: int) -> str:
        """Return a name such as share.transit[purpose=work]."""
        pairs = zip(self.column_names, self.keys[segment], strict=True)
        conditions = ", ".join(f"{column}={label}" for column, label in pairs)
        return f"{statistic}[{conditions}]" if conditions else statistic

    def classify_trips(self, diaries: Diaries) -> NDArray[np.int64]:
        """Return each trip's segment, or segment_count if it has none."""
        reader = ColumnReader(diaries)
        segments = np.zeros(diaries.trip_count, np.int64)
        is_missing = np.zeros(diaries.trip_count, np.bool)
        for item, labels in zip(self._classifications, self._labels, strict=True):
            classes = _classify_column(reader, item)
            segments = segments * len(labels) + classes
            is_missing |= classes < 0
        segments += is_missing * (self.segment_count - segments)
        return segments


class SegmentSums:
    """Accumulates values of trips by resident and segment.

    Trips without a segment are summed too, into a segment that is dropped, so that the work does
    not depend on their number.
    """

    def __init__(self, segmentation: Segmentation, diaries: Diaries) -> None:
        self._shape = diaries.resident_count, segmentation.segment_count + 1
        owners = np.repeat(np.arange(diaries.resident_count), np.diff(diaries.offsets))
        self.segments = segmentation.classify_trips(diaries)
        self._cells = owners * self._shape[1] + self.segments

    def create_totals(self, *value_shape: int) -> FloatArray:
        return np.zeros((math.prod(self._shape), *value_shape))

    def add_values(self, totals: FloatArray, trips: NDArray[np.int64], values: FloatArray) -> None:
        """Add values, whose last axis is that of the sorted indexes in trips, to totals."""
        cells = self._cells[trips]
        start = cells[0] - cells[0] % self._shape[1]
        stop = cells[-1] - cells[-1] % self._shape[1] + self._shape[1]
        rows = values.reshape(-1, len(cells))
        indexes = (cells - start) * len(rows) + np.arange(len(rows))[:, np.newaxis]
        sums = np.bincount(indexes.ravel(), rows.ravel(), (stop - start) * len(rows))
        totals[start:stop] += sums.reshape(-1, *totals.shape[1:])

    def split_totals(self, totals: FloatArray) -> FloatArray:
        """Return totals with shape (resident_count, segment_count, *value_shape)."""
        return totals.reshape(*self._shape, *totals.shape[1:])[:, :-1]

    def sum_bins(
        self, values: NDArray[np.float64 | np.bool], bins: NDArray[np.integer], bin_count: int
    ) -> FloatArray:
        """Reduce one value for each trip to shape (resident_count, segment_count, bin_count)."""
        return self._sum_cells(values, self._cells * bin_count + bins, bin_count)

    def sum_trips(self, values: NDArray[np.float64 | np.bool]) -> FloatArray:
        """As `sum_bins`, with one bin."""
        return self._sum_cells(values, self._cells, 1)

    def _sum_cells(
        self, values: NDArray[np.float64 | np.bool], cells: NDArray[np.int64], bin_count: int
    ) -> FloatArray:
        totals = np.bincount(cells, values, math.prod(self._shape) * bin_count)
        return self.split_totals(totals.astype(np.float64).reshape(-1, bin_count))


def validate_titles(titles: Sequence[str]) -> None:
    """Raise ModelError if a job has no tables, too many, or two with one title."""
    if not 1 <= len(titles) <= MAX_TABLE_COUNT:
        raise ModelError(f"a job has 1 to {MAX_TABLE_COUNT} tables, not {len(titles)}")
    keys = [compute_name_key(title) for title in titles]
    for title in titles:
        if keys.count(compute_name_key(title)) > 1:
            raise ModelError(
                f"the table {title!r} is given twice; tables that differ only in their classes "
                "need separate jobs"
            )


@functools.lru_cache(maxsize=256)
def parse_variable(item: Classification) -> Expression:
    return parse_data_expression(item.column, ()) if item.is_expression else Column(item.column)


def is_condition(item: Classification) -> bool:
    """Return whether item is an expression whose values are 0 and 1."""
    expression = parse_variable(item)
    is_operation = isinstance(expression, Operation) and expression.operator in CONDITION_OPERATORS
    return is_operation or isinstance(expression, LabelMatch)


def _add_condition_classes(item: Classification) -> Classification:
    if item.is_expression and item.labels and not item.edges:
        raise ModelError(f"the expression {item.column} takes cut points, not labels")
    if is_condition(item) and not item.edges:
        return Classification(item.column, ("0", "1"), (0.5,), is_expression=True)
    return item


def _list_labels(classification: Classification) -> Sequence[str]:
    column, labels, edges = classification.column, classification.labels, classification.edges
    class_count = len(labels) or len(edges) + 1
    if class_count > MAX_CLASS_COUNT or not (labels or edges):
        raise ModelError(
            f"column {column!r} has {class_count} classes; list up to {MAX_CLASS_COUNT} labels "
            f"or cut points, as in {column}(1, 2, 5)"
        )
    if len(set(map(normalize_label, labels))) < len(labels):
        raise ModelError(f"a label of column {column!r} is given twice")
    if labels and edges and len(labels) != len(edges) + 1:
        raise ModelError(f"column {column!r} has {len(labels)} labels for {len(edges)} cut points")
    if labels:
        return labels
    if not (np.isfinite(edges).all() and (np.diff(edges) > 0).all()):
        raise ModelError(f"the cut points of column {column!r} are not finite and increasing")
    texts = [f"{edge:.12g}" for edge in edges]
    inner_labels = [f"{lower} to {upper}" for lower, upper in itertools.pairwise(texts)]
    return [f"under {texts[0]}", *inner_labels, f"{texts[-1]} or more"]


def _classify_column(reader: ColumnReader, classification: Classification) -> NDArray[np.int16]:
    """Return each trip's class, or -1. A binary search would take a time that depends on it."""
    if not classification.edges:
        keys = list(map(normalize_label, classification.labels))
        classes: NDArray[np.int16] = np.array(-1, np.int16)
        for start in range(0, len(keys), _MAX_INT8):
            indexes = {key: i for i, key in enumerate(keys[start : start + _MAX_INT8])}
            matches = reader.match_labels(classification.column, indexes).astype(np.int16)
            classes = np.maximum(classes, (matches >= 0) * np.int16(start) + matches)
        return classes
    values = reader.evaluate_expression(parse_variable(classification))
    classes = np.ones(len(values), np.int16)
    for edge in classification.edges:
        classes += values >= edge
    classes *= np.isfinite(values)
    return classes - 1


UNSEGMENTED = Segmentation(())

"""The tables of `tabulate` that one measurement of their ratios gives: counts, shares and means.

A table has one *part*, or with `between` two: each is a set of trips, with its own segments in
every ratio. The result of two parts also has their difference.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec
import numpy as np

from choiceledger.model.data.arithmetic import clip_values
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Classification, TableDefinition, Weight
from choiceledger.queries.results import Estimand, ResultRow, ResultTable
from choiceledger.tasks.common import rows
from choiceledger.tasks.common.segments import (
    Segmentation,
    SegmentSums,
    is_condition,
    parse_variable,
)
from choiceledger.tasks.ratios.estimates import RatioEstimate
from choiceledger.tasks.ratios.sums import (
    COHORT_NAME,
    SHARE_DIFFERENCE_LIMITS,
    SHARE_LIMITS,
    UNLIMITED,
    Limits,
    Ratio,
)

_MAX_EXPECTED_WEIGHT = 1024.0
# The clip bounds of a smaller range, and their squares, could underflow.
_MIN_RANGE_MAGNITUDE = 1e-15
# Each row of a result has this many bytes besides the names of its segment and variable.
_ROW_BYTES = 160
_PART_NAMES = "first", "second", "second_minus_first"


class ResidentCounts(NamedTuple):
    """The residents whose nodes answered, and all eligible ones."""

    answered: float
    eligible: float


@dataclass(frozen=True)
class WeightedTrips:
    """weights are 0 outside the part with part_index. arguments are those of the query."""

    diaries: Diaries
    weights: FloatArray
    part_index: int
    arguments: Mapping[str, list[float]]


class Table(ABC):
    """statistics name what each of ratios measures, for a forecast of its noise."""

    statistics: tuple[str, ...]
    ratios: list[Ratio]

    def __init__(
        self, definition: TableDefinition, subject: str, part_count: int, scope: str = ""
    ) -> None:
        self.segmentation, self.part_count = Segmentation(definition.segmentation), part_count
        self.title, self._scope = self.segmentation.format_title(subject), scope

    def set_result_size(self, rows_per_segment: int, name_bytes: int, subject: str = "") -> None:
        row_count = self.part_count**2 * self.segmentation.segment_count * rows_per_segment
        self.result_bytes = row_count * (name_bytes + 2 * len(subject.encode()) + _ROW_BYTES)

    def create_ratio(self, numerator: str, category_count: int = 1) -> Ratio:
        return Ratio(
            f"{self.title}/{numerator}",
            f"{self.title}/denominators",
            (self.part_count * self.segmentation.segment_count, category_count),
            members=f"{self.title}/members",
            counts_classes=True,
            has_sampling_error=True,
            limits=SHARE_LIMITS,
            is_paired=self.part_count > 1,
        )

    def compute_sums(self, parts: Sequence[WeightedTrips]) -> dict[str, FloatArray]:
        sums = [*map(self.compute_part_sums, parts)]
        return {f"{self.title}/{name}": np.hstack([x[name] for x in sums]) for name in sums[0]}

    @abstractmethod
    def compute_part_sums(self, trips: WeightedTrips) -> dict[str, FloatArray]:
        """Return the numerators, "denominators" and "members" of `create_ratio`."""

    def merge_parts(
        self,
        parts: Sequence[Sequence[ResultRow]],
        key_names: Sequence[str],
        estimands: dict[str, Estimand],
    ) -> ResultTable:
        """parts has each part's rows, and any difference's. key_names follow the segment's."""
        title, key_names = self.title + self._scope, (*self.segmentation.column_names, *key_names)
        if self.part_count == 1:
            return ResultTable(title, key_names, tuple(parts[0]), estimands)
        table_rows = tuple(
            msgspec.structs.replace(row, name=f"{name}.{row.name}", keys=(*row.keys, name))
            for items in zip(*parts, strict=True)
            for name, row in zip(_PART_NAMES, items, strict=True)
        )
        # A count has two estimands, and the last has the larger cap.
        estimands = {name: item for item in estimands.values() for name in _PART_NAMES}
        return ResultTable(title, (*key_names, "trips"), table_rows, estimands)


class RatioTable(Table):
    """key_name titles the last key of a row, and quantity is what an interval covers."""

    key_name: str
    quantity: str

    def create_result(
        self, estimates: Sequence[RatioEstimate], counts: ResidentCounts
    ) -> ResultTable:
        if self.part_count == 1:
            parts = [self._create_rows(estimates, counts, False)]
        else:
            first, second, difference = zip(*(x.split_pairs() for x in estimates), strict=True)
            parts = [self._create_rows(item, counts, False) for item in (first, second)]
            parts.append([*map(rows.add_p_value, self._create_rows(difference, counts, True))])
        named = dict(zip(self.statistics, estimates, strict=True))
        estimands = rows.describe_estimands(named, self.quantity)
        return self.merge_parts(parts, [self.key_name], estimands)

    @abstractmethod
    def _create_rows(
        self, estimates: Sequence[RatioEstimate], counts: ResidentCounts, is_difference: bool
    ) -> list[ResultRow]: ...


class CountTable(RatioTable):
    """Each segment's mean number of residents and of trips per resident, reported as totals."""

    statistics, key_name, quantity = ("residents", "trips"), "count", "total"

    def __init__(self, definition: TableDefinition, weight: Weight | None, part_count: int) -> None:
        super().__init__(definition, "Counts", part_count)
        self.set_result_size(2, self.segmentation.row_bytes)
        residents, trips = (
            replace(
                self.create_ratio(name),
                denominator=COHORT_NAME,
                unit=_MAX_EXPECTED_WEIGHT if weight else 1.0,
                has_sampling_error=bool(definition.segmentation) or part_count > 1,
                cost=0.5,
            )
            for name in self.statistics
        )
        self._max_weight = weight.maximum if weight else 1.0
        limits = (0.0, self._max_weight) if math.isfinite(self._max_weight) else None
        self.ratios = [
            replace(residents, grows_with_size=False, is_total=weight is not None, limits=limits),
            replace(trips, is_total=True),
        ]

    def compute_part_sums(self, trips: WeightedTrips) -> dict[str, FloatArray]:
        segments = SegmentSums(self.segmentation, trips.diaries)
        counts, totals = segments.sum_trips(trips.weights > 0), segments.sum_trips(trips.weights)
        return {"members": counts, "residents": totals / np.maximum(counts, 1), "trips": totals}

    def _create_rows(
        self, estimates: Sequence[RatioEstimate], counts: ResidentCounts, is_difference: bool
    ) -> list[ResultRow]:
        maxima = self._max_weight, math.inf
        return [
            rows.convert_to_total(
                rows.create_cell_row(
                    self.segmentation.format_name(name, segment),
                    (*keys, name),
                    estimate,
                    (segment, 0),
                    UNLIMITED if is_difference else (0.0, maximum),
                ),
                *counts,
            )
            for segment, keys in enumerate(self.segmentation.keys)
            for name, estimate, maximum in zip(self.statistics, estimates, maxima, strict=True)
        ]


class ShareTable(RatioTable):
    """The shares of a variable's classes among the trips that have one."""

    statistics, quantity = ("share",), "share of the trips"

    def __init__(
        self, definition: TableDefinition, variable: Classification, part_count: int
    ) -> None:
        scope = definition.is_partial * f" (among {', '.join(variable.labels)})"
        super().__init__(definition, f"Shares of {variable.column}", part_count, scope)
        self.key_name, self._cells = (
            variable.column,
            Segmentation((*definition.segmentation, variable)),
        )
        self._class_count = self._cells.segment_count // self.segmentation.segment_count
        self.set_result_size(self._class_count, self._cells.row_bytes)
        self.ratios = [replace(self.create_ratio("trips", self._class_count), total=1.0)]

    def compute_part_sums(self, trips: WeightedTrips) -> dict[str, FloatArray]:
        counts = SegmentSums(self._cells, trips.diaries).sum_trips(trips.weights)
        counts = counts.reshape(-1, self.segmentation.segment_count, self._class_count)
        totals = counts.sum(axis=2, keepdims=True)
        return {"members": totals, "denominators": totals, "trips": counts}

    def _create_rows(
        self, estimates: Sequence[RatioEstimate], counts: ResidentCounts, is_difference: bool
    ) -> list[ResultRow]:
        estimate = estimates[0] if is_difference else estimates[0].constrain_shares()
        return [
            rows.create_cell_row(
                self.segmentation.format_name(f"share.{self.key_name}.{keys[-1]}", segment),
                keys,
                estimate,
                (segment, index),
                SHARE_DIFFERENCE_LIMITS if is_difference else SHARE_LIMITS,
            )
            for (segment, index), keys in zip(
                np.ndindex(estimate.values.shape), self._cells.keys, strict=True
            )
        ]


class MeanTable(RatioTable):
    """The mean of a column over the trips on which it lies in its range."""

    statistics, key_name, quantity = ("mean",), "mean of", "mean over trips"

    def __init__(
        self,
        definition: TableDefinition,
        variable: Classification,
        part_count: int,
        names_range: bool = False,
    ) -> None:
        """names_range puts the range into the title and the statistics' names."""
        self._variable, self._limits = variable, get_range(variable, "mean")
        self._subject = variable.column + names_range * "({:.12g}, {:.12g})".format(*self._limits)
        scope = "" if names_range else describe_range(definition, self._limits)
        super().__init__(definition, f"Mean of {self._subject}", part_count, scope)
        self.set_result_size(1, self.segmentation.row_bytes, self._subject)
        ratio, unit = self.create_ratio("values"), max(map(abs, self._limits))
        self.ratios = [replace(ratio, unit=unit, limits=self._limits, counts_classes=False)]

    def compute_part_sums(self, trips: WeightedTrips) -> dict[str, FloatArray]:
        values, weights = read_values(trips, self._variable, self._limits)
        segments = SegmentSums(self.segmentation, trips.diaries)
        counts, sums = segments.sum_trips(weights), segments.sum_trips(values * weights)
        return {"members": counts, "denominators": counts, "values": sums}

    def _create_rows(
        self, estimates: Sequence[RatioEstimate], counts: ResidentCounts, is_difference: bool
    ) -> list[ResultRow]:
        return [
            rows.create_cell_row(
                self.segmentation.format_name(f"mean.{self._subject}", segment),
                (*keys, self._variable.column),
                estimates[0],
                (segment, 0),
                UNLIMITED if is_difference else self._limits,
            )
            for segment, keys in enumerate(self.segmentation.keys)
        ]


def read_values(
    trips: WeightedTrips, variable: Classification, limits: Limits
) -> tuple[FloatArray, FloatArray]:
    """Return values within limits, and weights that are 0 where the recorded one is not."""
    values = ColumnReader(trips.diaries).evaluate_expression(parse_variable(variable))
    clipped = clip_values(values, *limits)
    return clipped, trips.weights * (clipped == values)


def describe_range(definition: TableDefinition, limits: Limits) -> str:
    return definition.is_partial * " (only values from {:.12g} to {:.12g})".format(*limits)


def get_range(variable: Classification, statistic: str) -> Limits:
    edges = variable.edges or ((0.0, 1.0) if is_condition(variable) else ())
    if len(edges) != 2 or not -1e15 < edges[0] < edges[1] < 1e15:
        raise ModelError(
            f"the {statistic} of {variable.column!r} needs a range, a minimum below a maximum, "
            f"as in '{statistic} {variable.column}(0, 100)'"
        )
    if max(map(abs, edges)) < _MIN_RANGE_MAGNITUDE:
        raise ModelError(
            f"the range of the {statistic} of {variable.column!r} must reach a magnitude of "
            f"{_MIN_RANGE_MAGNITUDE:g}"
        )
    return edges[0], edges[1]

"""The task `tabulate`: counts, observed shares and means of trips, by segment."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from choiceledger.analysis import rows
from choiceledger.analysis.handlers import (
    Analysis,
    Answer,
    BlockSource,
    Flags,
    Query,
    QuerySequence,
    Rows,
    run_group,
)
from choiceledger.analysis.long_diaries import SIZE_BLOCK_NAME
from choiceledger.analysis.models import merge_column_names, parse_expression, select_columns
from choiceledger.analysis.outliers import FULL_LENGTH_BLOCK_NAME, LENGTH_BLOCK_NAME
from choiceledger.analysis.ratio_blocks import count_max_words, validate_size
from choiceledger.analysis.ratio_sums import (
    SHARE_LIMITS,
    UNLIMITED,
    Limits,
    Ratio,
    RatioSource,
    ResidentSums,
)
from choiceledger.analysis.ratios import RatioSurvey
from choiceledger.analysis.segments import Segmentation, SegmentSums, validate_titles
from choiceledger.model.arithmetic import clip_values
from choiceledger.model.columns import ColumnReader
from choiceledger.model.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import ONE, Column
from choiceledger.model.weights import compute_trip_weights
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import (
    MAX_WORD_COUNT,
    Classification,
    Estimate,
    JobContext,
    TableDefinition,
    TabulationTask,
    Weight,
)
from choiceledger.queries.results import ResultTable

# A denominator that is 1 for every resident.
_COHORT_NAME = "cohort"
_MAX_EXPECTED_WEIGHT = 1024.0
# The clip bounds of a smaller range, and their squares, could underflow.
_MIN_RANGE_MAGNITUDE = 1e-15
# The result must fit into one ledger entry. Each row has this many bytes besides its segment's.
_MAX_RESULT_BYTES, _ROW_BYTES = 13_000_000, 125
# The argument with the index of the tables that a query measures.
_GROUP_NAME = "group"
# Of the remaining budget, for the sizes after a change that no group has measured.
_SIZE_GROUP_SHARE = 0.25


class Tabulation(Analysis):
    # A query has at least one candidate of at least one value.
    parameter_names, parameter_values = ("unused",), (0.0,)

    def __init__(self, task: TabulationTask) -> None:
        self._max_weight = task.weight.maximum if task.weight else None
        self._weight = (task.weight.column, task.weight.maximum) if task.weight else (None, 1.0)
        self._filter = ONE if task.filter is None else parse_expression(task.filter, "filter")
        self._tables = [_create_table(definition, task.weight) for definition in task.tables]
        titles = [table.title.casefold() for table in self._tables]
        for index, definition in enumerate(task.tables):
            is_ambiguous = titles.count(titles[index]) > 1
            if is_ambiguous and definition.statistic == "mean" and definition.variable:
                self._tables[index] = _MeanTable(definition, definition.variable, names_range=True)
        validate_titles([table.title for table in self._tables])
        if (size := sum(table.result_bytes for table in self._tables)) > _MAX_RESULT_BYTES:
            raise ModelError(
                f"the results may take {size:,} bytes, and the limit is {_MAX_RESULT_BYTES:,}; ask "
                "for fewer cells in one job"
            )
        self._groups = _group_tables(self._tables)
        self._size_table = _CountTable(Segmentation(()), task.weight)
        names = [
            item.column
            for table in task.tables
            for item in (table.variable, *table.segmentation, task.weight)
            if item
        ]
        self.column_names = merge_column_names(names, [self._filter])
        # Without a filter or a weight, the test of each cell's count is the first release.
        self._is_filtered = task.filter is not None
        self.selects_residents = self._is_filtered or task.weight is not None

    def find_usable_trips(self, diaries: Diaries) -> Flags:
        return self._compute_weights(diaries) > 0

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        surveys, warnings, remaining_count = [], list[str](), len(self._tables)
        for index, group in enumerate(self._groups):
            survey, answer = yield from self._measure_group(index, len(group) / remaining_count)
            surveys.append((survey, answer.changed_count))
            warnings, remaining_count = (
                warnings or survey.sizes.list_warnings(),
                remaining_count - len(group),
            )
        # A group without a measurable cell skips its main query, which measures the sizes.
        outdated = [x for x in surveys if x[0].cohort_size and x[1] < answer.changed_count]
        if outdated and not survey.cohort_size:
            survey, answer = yield from self._measure_group(len(self._groups), _SIZE_GROUP_SHARE)
        for earlier, changed_count in outdated if survey.cohort_size else ():
            share = (answer.changed_count - changed_count) / answer.eligible_count
            earlier.update_sizes(survey.sizes, share)
        tables = []
        for group, (survey, changed_count) in zip(self._groups, surveys, strict=True):
            survey.update_population(answer.changed_count - changed_count, answer.eligible_count)
            tables += [table.create_result(survey) for table in group]
        return rows.create_estimate(tables, warnings)

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        if len(self._groups) == 1:
            return self._create_source(self._tables, diaries)
        diaries = select_columns(diaries, self.column_names)

        # The sums of all groups would take up to half a megabyte for each resident.
        def compute_blocks(query: Query, rows: Rows) -> Mapping[str, FloatArray]:
            [index] = query.arguments[_GROUP_NAME]
            source = self._create_source(
                self._get_group(int(index)), diaries.select_residents(rows)
            )
            return source(query, np.arange(len(rows)))

        return compute_blocks

    def _get_group(self, index: int) -> Sequence["_Table"]:
        """The index after the last group's gives an overall count, which is not reported."""
        return self._groups[index] if index < len(self._groups) else [self._size_table]

    def _measure_group(self, index: int, share: float) -> QuerySequence[tuple[RatioSurvey, Answer]]:
        ratios, measures_sizes = _list_ratios(self._get_group(index)), len(self._groups) > 1
        survey = RatioSurvey(ratios, self._max_weight, self._is_filtered, measures_sizes)
        _, answer = yield from run_group(survey.run_queries(), {_GROUP_NAME: [float(index)]}, share)
        return survey, answer

    def _create_source(self, tables: Sequence["_Table"], diaries: Diaries) -> RatioSource:
        trips = _WeightedTrips(diaries, self._compute_weights(diaries))
        sizes = diaries.sum_by_resident(trips.weights).reshape(-1, 1, 1)
        sums = {SIZE_BLOCK_NAME: sizes, _COHORT_NAME: np.ones_like(sizes)}
        sums[LENGTH_BLOCK_NAME] = diaries.sum_by_resident(1.0 * (trips.weights > 0))
        sums[FULL_LENGTH_BLOCK_NAME] = 1.0 * np.diff(diaries.offsets)
        for table in tables:
            sums |= table.compute_sums(trips)
        return RatioSource(_list_ratios(tables), ResidentSums(sums))

    def _compute_weights(self, diaries: Diaries) -> FloatArray:
        """Return each trip's weight, which is 0 unless the trip passes the filter."""
        is_selected = np.abs(ColumnReader(diaries).evaluate_expression(self._filter)) > 0
        weights: FloatArray = is_selected * compute_trip_weights(diaries, *self._weight)
        return weights


@dataclass(frozen=True)
class _WeightedTrips:
    diaries: Diaries
    weights: FloatArray


class _CountTable:
    """Each segment's part of the residents and of the trips, reported as totals."""

    def __init__(self, segmentation: Segmentation, weight: Weight | None) -> None:
        self._segmentation = segmentation
        self.title = segmentation.format_title("Counts")
        shape = segmentation.segment_count, 1
        self.result_bytes = 2 * segmentation.segment_count * (segmentation.row_bytes + _ROW_BYTES)
        residents, trips = (
            replace(_create_ratio(self.title, name, shape), shared_axes=(0, 1), cost=0.5)
            for name in ("residents", "trips")
        )
        residents = replace(residents, limits=SHARE_LIMITS)
        trips = replace(trips, limits=SHARE_LIMITS if segmentation.column_names else None)
        self._is_weighted = weight is not None
        if weight:
            limits = (0.0, weight.maximum) if math.isfinite(weight.maximum) else UNLIMITED
            residents = replace(residents, unit=_MAX_EXPECTED_WEIGHT, limits=limits)
        self.ratios = [
            replace(residents, denominator=_COHORT_NAME, grows_with_size=False),
            replace(trips, denominator=SIZE_BLOCK_NAME),
        ]

    def compute_sums(self, trips: _WeightedTrips) -> dict[str, FloatArray]:
        segments = SegmentSums(self._segmentation, trips.diaries)
        counts, totals = segments.sum_trips(trips.weights > 0), segments.sum_trips(trips.weights)
        mean_weights = totals / np.maximum(counts, 1)
        return _name_sums(self.title, counts, residents=mean_weights, trips=totals)

    def create_result(self, survey: RatioSurvey) -> ResultTable:
        segmentation, table_rows = self._segmentation, []
        for segment, keys in enumerate(segmentation.keys):
            residents, trips = (
                rows.create_cell_row(
                    segmentation.format_name(name, segment),
                    (*keys, name),
                    survey.estimates[ratio.name],
                    (segment, 0),
                    (
                        0.0,
                        math.inf
                        if ratio.grows_with_size or self._is_weighted
                        else survey.eligible_count,
                    ),
                    survey.eligible_count,
                )
                for name, ratio in zip(("residents", "trips"), self.ratios, strict=True)
            )
            if not segmentation.column_names and trips.note != rows.WITHHELD_NOTE:
                # The only segment has all of the trips.
                total = survey.eligible_count
                trips = rows.create_row(trips.name, trips.keys, total, 0, 0) if total else trips
            table_rows += [residents, rows.create_total_row(trips, survey.sizes)]
        return ResultTable(self.title, (*segmentation.column_names, "count"), tuple(table_rows))


class _ShareTable:
    """The shares of a variable's classes among the trips that have one."""

    def __init__(self, definition: TableDefinition, variable: Classification) -> None:
        self._column = variable.column
        self._segmentation = Segmentation(definition.segmentation)
        self._cells = Segmentation((*definition.segmentation, variable))
        segment_count = self._segmentation.segment_count
        self._shape = segment_count, self._cells.segment_count // segment_count
        self.title = self._segmentation.format_title(f"Shares of {variable.column}")
        self.result_bytes = self._cells.segment_count * (self._cells.row_bytes + _ROW_BYTES)
        self._scope = definition.is_partial * f" (among {', '.join(variable.labels)})"
        self.ratios = [_create_ratio(self.title, "trips", self._shape, total=1.0)]

    def compute_sums(self, trips: _WeightedTrips) -> dict[str, FloatArray]:
        counts = SegmentSums(self._cells, trips.diaries).sum_trips(trips.weights)
        counts = counts.reshape(-1, *self._shape)
        denominators = counts.sum(axis=2, keepdims=True)
        return _name_sums(self.title, counts, denominators=denominators, trips=counts)

    def create_result(self, survey: RatioSurvey) -> ResultTable:
        estimate = survey.estimates[self.ratios[0].name].constrain_shares()
        table_rows = tuple(
            rows.create_cell_row(
                self._segmentation.format_name(f"share.{self._column}.{keys[-1]}", segment),
                keys,
                estimate,
                (segment, category),
                SHARE_LIMITS,
            )
            for (segment, category), keys in zip(
                np.ndindex(self._shape), self._cells.keys, strict=True
            )
        )
        return ResultTable(self.title + self._scope, self._cells.column_names, table_rows)


class _MeanTable:
    """The mean of a column over the trips on which it lies in its range."""

    def __init__(
        self, definition: TableDefinition, variable: Classification, names_range: bool = False
    ) -> None:
        """names_range puts the range into the title and the statistics' names."""
        segmentation = Segmentation(definition.segmentation)
        self._segmentation, self._column = segmentation, variable.column
        if len(variable.edges) != 2 or not -1e15 < variable.edges[0] < variable.edges[1] < 1e15:
            raise ModelError(
                f"the mean of {variable.column!r} needs a range, a minimum below a maximum, "
                f"as in 'mean {variable.column}(0, 100)'"
            )
        self._limits = variable.edges[0], variable.edges[1]
        if max(map(abs, self._limits)) < _MIN_RANGE_MAGNITUDE:
            raise ModelError(
                f"the range of the mean of {variable.column!r} must reach a magnitude of "
                f"{_MIN_RANGE_MAGNITUDE:g}"
            )
        self._subject = variable.column + names_range * "({:.12g}, {:.12g})".format(*self._limits)
        self.title = segmentation.format_title(f"Mean of {self._subject}")
        row_bytes = segmentation.row_bytes + 2 * len(self._subject.encode()) + _ROW_BYTES
        self.result_bytes = segmentation.segment_count * row_bytes
        scope = " (only values from {:.12g} to {:.12g})".format(*self._limits)
        self._scope = (definition.is_partial and not names_range) * scope
        shape, unit = (segmentation.segment_count, 1), max(map(abs, self._limits))
        self.ratios = [_create_ratio(self.title, "values", shape, unit=unit, limits=self._limits)]

    def compute_sums(self, trips: _WeightedTrips) -> dict[str, FloatArray]:
        values = ColumnReader(trips.diaries).evaluate_expression(Column(self._column))
        clipped = clip_values(values, *self._limits)
        weights = trips.weights * (clipped == values)
        segments = SegmentSums(self._segmentation, trips.diaries)
        counts, sums = segments.sum_trips(weights), segments.sum_trips(clipped * weights)
        return _name_sums(self.title, counts, denominators=counts, values=sums)

    def create_result(self, survey: RatioSurvey) -> ResultTable:
        table_rows = tuple(
            rows.create_cell_row(
                self._segmentation.format_name(f"mean.{self._subject}", segment),
                (*keys, self._column),
                survey.estimates[self.ratios[0].name],
                (segment, 0),
                self._limits,
            )
            for segment, keys in enumerate(self._segmentation.keys)
        )
        key_names = (*self._segmentation.column_names, "mean of")
        return ResultTable(self.title + self._scope, key_names, table_rows)


_Table = _CountTable | _ShareTable | _MeanTable


def _list_ratios(tables: Sequence[_Table]) -> list[Ratio]:
    return [ratio for table in tables for ratio in table.ratios]


def _group_tables(tables: Sequence[_Table]) -> list[list[_Table]]:
    """Divide tables, in order, into groups whose sums fit into one query."""
    groups = [[tables[0]]]
    for table in tables[1:]:
        if count_max_words(_list_ratios([*groups[-1], table])) > MAX_WORD_COUNT:
            groups.append([])
        groups[-1].append(table)
    for group in groups:
        validate_size(_list_ratios(group))
    return groups


def _create_table(definition: TableDefinition, weight: Weight | None) -> _Table:
    if definition.statistic == "count":
        return _CountTable(Segmentation(definition.segmentation), weight)
    assert definition.variable, f"{definition.statistic=} needs a variable"
    if definition.statistic == "share":
        return _ShareTable(definition, definition.variable)
    return _MeanTable(definition, definition.variable)


def _create_ratio(
    title: str,
    numerator: str,
    shape: tuple[int, int],
    *,
    unit: float = 1.0,
    total: float | None = None,
    limits: Limits | None = None,
) -> Ratio:
    return Ratio(
        f"{title}/{numerator}",
        f"{title}/denominators",
        shape,
        unit,
        total,
        members=f"{title}/members",
        has_sampling_error=True,
        limits=limits,
        allows_any_values=True,
    )


def _name_sums(title: str, trip_counts: FloatArray, **sums: FloatArray) -> dict[str, FloatArray]:
    """Return sums, and the cells' members, under the names that `_create_ratio` gives them."""
    sums["members"] = np.asarray(trip_counts > 0, np.float64)
    return {f"{title}/{name}": values for name, values in sums.items()}

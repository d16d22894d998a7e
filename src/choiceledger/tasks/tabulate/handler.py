"""The task `tabulate`: counts, observed shares and means of trips, by segment."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.model.data.arithmetic import clip_values
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.weights import compute_trip_weights
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import ONE
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import (
    MAX_WORD_COUNT,
    Classification,
    Estimate,
    JobContext,
    TableDefinition,
    Weight,
)
from choiceledger.queries.results import NoiseForecast, ResultTable
from choiceledger.tasks.common import rows
from choiceledger.tasks.common.models import merge_column_names, parse_expression, select_columns
from choiceledger.tasks.common.segments import (
    Segmentation,
    SegmentSums,
    is_condition,
    parse_variable,
    validate_titles,
)
from choiceledger.tasks.handlers import (
    Analysis,
    BlockSource,
    Flags,
    Query,
    QuerySequence,
    Rows,
    TaskKind,
    run_group,
)
from choiceledger.tasks.ratios.estimates import RatioEstimate
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.ratios.queries import count_max_words, validate_size
from choiceledger.tasks.ratios.sums import (
    COHORT_NAME,
    LENGTH_NAME,
    SHARE_DIFFERENCE_LIMITS,
    SHARE_LIMITS,
    SIZE_NAME,
    UNLIMITED,
    Limits,
    Ratio,
    RatioSource,
    ResidentSums,
)
from choiceledger.tasks.tabulate.noise_forecast import forecast_noise
from choiceledger.tasks.tabulate.quantiles import QuantileTable
from choiceledger.tasks.tabulate.record import TabulationTask

_MAX_EXPECTED_WEIGHT = 1024.0
# The clip bounds of a smaller range, and their squares, could underflow.
_MIN_RANGE_MAGNITUDE = 1e-15
# The result must fit into one ledger entry. Each row has this many bytes besides its segment's.
_MAX_RESULT_BYTES, _ROW_BYTES = 14_000_000, 160
# The argument with the index of the tables that a query measures.
_GROUP_NAME = "group"
_PART_NAMES = "first", "second", "second_minus_first"

# The residents whose nodes answered, and all eligible ones.
_Counts = tuple[float, float]


class Tabulation(Analysis):
    # A query has at least one candidate of at least one value.
    parameter_names, parameter_values = ("unused",), (0.0,)

    def __init__(self, task: TabulationTask) -> None:
        self._max_weight = task.weight.maximum if task.weight else 1.0
        self._weight = (task.weight.column, task.weight.maximum) if task.weight else (None, 1.0)
        self._filter = ONE if task.filter is None else parse_expression(task.filter, "filter")
        self._between = [parse_expression(text, "between") for text in task.between]
        tables = [_create_table(definition, task.weight) for definition in task.tables]
        titles = [compute_name_key(table.title) for table in tables]
        for index, definition in enumerate(task.tables):
            is_ambiguous = titles.count(titles[index]) > 1
            if is_ambiguous and definition.statistic == "mean" and definition.variable:
                tables[index] = _MeanTable(definition, definition.variable, names_range=True)
        self._tables: Sequence[_Table] = [*map(_PairedTable, tables)] if self._between else tables
        validate_titles([table.title for table in self._tables])
        if (size := sum(table.result_bytes for table in self._tables)) > _MAX_RESULT_BYTES:
            raise ModelError(
                f"the results may take {size:,} bytes, and the limit is {_MAX_RESULT_BYTES:,}; ask "
                "for fewer cells in one job"
            )
        self._groups = _group_tables(self._tables)
        items = (x for table in task.tables for x in (table.variable, *table.segmentation) if x)
        expressions = [*map(parse_variable, items), self._filter, *self._between]
        self.column_names = merge_column_names(
            [task.weight.column] if task.weight else [], expressions
        )
        self.selects_residents = task.filter is not None or task.weight is not None

    @property
    def counts_residents(self) -> bool:
        """Without a filter or a weight, the count of each segment is the first release."""
        return self.selects_residents

    def find_usable_trips(self, diaries: Diaries) -> Flags:
        return self._compute_weights(diaries) > 0

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        estimators, remaining_count = [], len(self._tables)
        results: dict[_Table, ResultTable] = {}
        for index, group in enumerate(self._groups):
            arguments, share = {_GROUP_NAME: [float(index)]}, len(group) / remaining_count
            if isinstance(table := group[0], QuantileTable):
                sequence = table.run_queries(self._max_weight)
                (results[table], estimator), answer = yield from run_group(
                    sequence, arguments, share
                )
            else:
                estimator = RatioEstimator(_list_ratios(group), self._max_weight)
                _, answer = yield from run_group(estimator.run_queries(), arguments, share)
            estimators.append(estimator)
            remaining_count -= len(group)
        for group, estimator in zip(self._groups, estimators, strict=True):
            estimator.allow_for_departures(answer)
            last = estimator.last_answer
            fraction = last.represented_count / last.eligible_count if last else 1.0
            counts = fraction * answer.eligible_count, answer.eligible_count
            for table in group:
                if not isinstance(table, QuantileTable):
                    estimates = [estimator.estimates[ratio.name] for ratio in table.ratios]
                    results[table] = table.create_result(estimates, counts, is_difference=False)
        tables = [results[table] for table in self._tables]
        caps = [cap for estimator in estimators for cap in estimator.list_caps()]
        answers = [estimator.last_answer for estimator in estimators if estimator.last_answer]
        last_answer = answers[-1] if answers else None
        return rows.create_estimate(tables, last_answer, rows.list_cap_warnings(caps))

    def forecast_noise(self, context: JobContext) -> list[NoiseForecast]:
        forecasts = []
        for group in self._groups:
            ratios = [
                (table.title, statistic, ratio)
                for table in group
                for statistic, ratio in zip(table.statistics, table.ratios, strict=True)
            ]
            forecasts += forecast_noise(ratios, context, len(group) / len(self._tables))
        return forecasts

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        if len(self._groups) == 1 and not isinstance(self._tables[0], QuantileTable):
            return self._create_source(self._tables, diaries)
        diaries = select_columns(diaries, self.column_names)

        # The sums of all groups would take up to half a megabyte for each resident.
        def compute_blocks(query: Query, rows: Rows) -> Mapping[str, FloatArray]:
            [index] = query.arguments[_GROUP_NAME]
            selected = diaries.select_residents(rows)
            source = self._create_source(self._groups[int(index)], selected, query)
            return source(query, np.arange(len(rows)))

        return compute_blocks

    def _create_source(
        self, tables: Sequence["_Table"], diaries: Diaries, query: Query | None = None
    ) -> RatioSource:
        weights, reader = self._compute_weights(diaries), ColumnReader(diaries)
        parts = [weights * (np.abs(reader.evaluate_expression(x)) > 0) for x in self._between]
        trips, ratios = _WeightedTrips(diaries, weights, parts), _list_ratios(tables)
        sizes = diaries.sum_by_resident(np.sum(parts, axis=0) if parts else weights).reshape(
            -1, 1, 1
        )
        sums = {SIZE_NAME: sizes, LENGTH_NAME: 1.0 * np.diff(diaries.offsets)}
        for table in tables:
            if isinstance(table, QuantileTable):
                assert query, "the thresholds of a quantile are a query's arguments"
                ratios[0], values = table.compute_sums(diaries, weights, query)
                sums |= values
            else:
                sums |= table.compute_sums(trips)
        return RatioSource(ratios, ResidentSums(sums))

    def _compute_weights(self, diaries: Diaries) -> FloatArray:
        """Return each trip's weight, which is 0 unless the trip passes the filter."""
        is_selected = np.abs(ColumnReader(diaries).evaluate_expression(self._filter)) > 0
        weights: FloatArray = is_selected * compute_trip_weights(diaries, *self._weight)
        return weights


@dataclass(frozen=True)
class _WeightedTrips:
    """parts are the weights within each of two sets of trips that the job compares."""

    diaries: Diaries
    weights: FloatArray
    parts: Sequence[FloatArray] = ()


class _CountTable:
    """Each segment's mean number of residents and of trips per resident, reported as totals."""

    statistics = "residents", "trips"

    def __init__(self, segmentation: Segmentation, weight: Weight | None) -> None:
        self._segmentation = segmentation
        self.title = segmentation.format_title("Counts")
        shape = segmentation.segment_count, 1
        self.result_bytes = 2 * segmentation.segment_count * (segmentation.row_bytes + _ROW_BYTES)
        residents, trips = (
            replace(
                _create_ratio(self.title, name, shape),
                denominator=COHORT_NAME,
                unit=_MAX_EXPECTED_WEIGHT if weight else 1.0,
                has_sampling_error=bool(segmentation.column_names),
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

    def compute_sums(self, trips: _WeightedTrips) -> dict[str, FloatArray]:
        segments = SegmentSums(self._segmentation, trips.diaries)
        counts, totals = segments.sum_trips(trips.weights > 0), segments.sum_trips(trips.weights)
        mean_weights = totals / np.maximum(counts, 1)
        return _name_sums(self.title, counts, residents=mean_weights, trips=totals)

    def create_result(
        self, estimates: Sequence[RatioEstimate], counts: _Counts, is_difference: bool
    ) -> ResultTable:
        segmentation, named = self._segmentation, dict(zip(self.statistics, estimates, strict=True))
        all_limits = [
            UNLIMITED if is_difference else (0.0, x) for x in (self._max_weight, math.inf)
        ]
        table_rows = tuple(
            rows.convert_to_total(
                rows.create_cell_row(
                    segmentation.format_name(name, segment),
                    (*keys, name),
                    estimate,
                    (segment, 0),
                    limits,
                ),
                *counts,
            )
            for segment, keys in enumerate(segmentation.keys)
            for (name, estimate), limits in zip(named.items(), all_limits, strict=True)
        )
        estimands = rows.describe_estimands(named, "total")
        return ResultTable(self.title, (*segmentation.column_names, "count"), table_rows, estimands)


class _ShareTable:
    """The shares of a variable's classes among the trips that have one."""

    statistics = ("share",)

    def __init__(self, definition: TableDefinition, variable: Classification) -> None:
        self._column = variable.column
        self._segmentation = Segmentation(definition.segmentation)
        self._cells = Segmentation((*definition.segmentation, variable))
        segment_count = self._segmentation.segment_count
        self._shape = segment_count, self._cells.segment_count // segment_count
        self.title = self._segmentation.format_title(f"Shares of {variable.column}")
        self.result_bytes = self._cells.segment_count * (self._cells.row_bytes + _ROW_BYTES)
        self._scope = definition.is_partial * f" (among {', '.join(variable.labels)})"
        self.ratios = [replace(_create_ratio(self.title, "trips", self._shape), total=1.0)]

    def compute_sums(self, trips: _WeightedTrips) -> dict[str, FloatArray]:
        counts = SegmentSums(self._cells, trips.diaries).sum_trips(trips.weights)
        counts = counts.reshape(-1, *self._shape)
        denominators = counts.sum(axis=2, keepdims=True)
        return _name_sums(self.title, denominators, denominators=denominators, trips=counts)

    def create_result(
        self, estimates: Sequence[RatioEstimate], counts: _Counts, is_difference: bool
    ) -> ResultTable:
        estimate = estimates[0] if is_difference else estimates[0].constrain_shares()
        table_rows = tuple(
            rows.create_cell_row(
                self._segmentation.format_name(f"share.{self._column}.{keys[-1]}", segment),
                keys,
                estimate,
                (segment, category),
                SHARE_DIFFERENCE_LIMITS if is_difference else SHARE_LIMITS,
            )
            for (segment, category), keys in zip(
                np.ndindex(self._shape), self._cells.keys, strict=True
            )
        )
        estimands = rows.describe_estimands({"share": estimate}, "share of the trips")
        return ResultTable(
            self.title + self._scope, self._cells.column_names, table_rows, estimands
        )


class _MeanTable:
    """The mean of a column over the trips on which it lies in its range."""

    statistics = ("mean",)

    def __init__(
        self, definition: TableDefinition, variable: Classification, names_range: bool = False
    ) -> None:
        """names_range puts the range into the title and the statistics' names."""
        segmentation = Segmentation(definition.segmentation)
        self._segmentation, self._column = segmentation, variable.column
        self._variable, self._limits = parse_variable(variable), _get_range(variable, "mean")
        self._subject = variable.column + names_range * "({:.12g}, {:.12g})".format(*self._limits)
        self.title = segmentation.format_title(f"Mean of {self._subject}")
        row_bytes = segmentation.row_bytes + 2 * len(self._subject.encode()) + _ROW_BYTES
        self.result_bytes = segmentation.segment_count * row_bytes
        scope = " (only values from {:.12g} to {:.12g})".format(*self._limits)
        self._scope = (definition.is_partial and not names_range) * scope
        shape, unit = (segmentation.segment_count, 1), max(map(abs, self._limits))
        ratio = _create_ratio(self.title, "values", shape)
        self.ratios = [replace(ratio, unit=unit, limits=self._limits, counts_classes=False)]

    def compute_sums(self, trips: _WeightedTrips) -> dict[str, FloatArray]:
        values = ColumnReader(trips.diaries).evaluate_expression(self._variable)
        clipped = clip_values(values, *self._limits)
        weights = trips.weights * (clipped == values)
        segments = SegmentSums(self._segmentation, trips.diaries)
        counts, sums = segments.sum_trips(weights), segments.sum_trips(clipped * weights)
        return _name_sums(self.title, counts, denominators=counts, values=sums)

    def create_result(
        self, estimates: Sequence[RatioEstimate], counts: _Counts, is_difference: bool
    ) -> ResultTable:
        [estimate] = estimates
        table_rows = tuple(
            rows.create_cell_row(
                self._segmentation.format_name(f"mean.{self._subject}", segment),
                (*keys, self._column),
                estimate,
                (segment, 0),
                UNLIMITED if is_difference else self._limits,
            )
            for segment, keys in enumerate(self._segmentation.keys)
        )
        key_names = (*self._segmentation.column_names, "mean of")
        estimands = rows.describe_estimands({"mean": estimate})
        return ResultTable(self.title + self._scope, key_names, table_rows, estimands)


class _PairedTable:
    """A table for each of two sets of trips, and their difference."""

    def __init__(self, table: "_Table") -> None:
        if isinstance(table, QuantileTable | _PairedTable):
            raise ModelError(f"{table.title} has no difference; compare shares or means instead")
        self._table = table
        self.title: str = table.title
        self.statistics: tuple[str, ...] = table.statistics
        self.result_bytes: int = 4 * table.result_bytes
        self.ratios: list[Ratio] = [
            replace(x, shape=(2 * x.shape[0], x.shape[1]), is_paired=True, has_sampling_error=True)
            for x in table.ratios
        ]

    def compute_sums(self, trips: _WeightedTrips) -> dict[str, FloatArray]:
        first, second = (self._table.compute_sums(replace(trips, weights=x)) for x in trips.parts)
        return {name: np.concatenate([first[name], second[name]], axis=1) for name in first}

    def create_result(
        self, estimates: Sequence[RatioEstimate], counts: _Counts, is_difference: bool
    ) -> ResultTable:
        parts = zip(_PART_NAMES, *(item.split_pairs() for item in estimates), strict=True)
        tables = {
            name: self._table.create_result(items, counts, name == _PART_NAMES[2])
            for name, *items in parts
        }
        table_rows = []
        for items in zip(*(table.rows for table in tables.values()), strict=True):
            for name, row in zip(tables, items, strict=True):
                row = msgspec.structs.replace(
                    row, name=f"{name}.{row.name}", keys=(*row.keys, name)
                )
                if name == _PART_NAMES[2] and row.value is not None and row.standard_error:
                    p_value = rows.compute_p_value(row.value / row.standard_error)
                    row = msgspec.structs.replace(row, p_value=p_value)
                table_rows.append(row)
        table = tables[_PART_NAMES[0]]
        # A count has two estimands, and the last has the larger cap.
        estimands = (
            dict.fromkeys(tables, [*table.estimands.values()][-1]) if table.estimands else {}
        )
        return ResultTable(table.title, (*table.key_names, "trips"), tuple(table_rows), estimands)


_Table = _CountTable | _ShareTable | _MeanTable | _PairedTable | QuantileTable


def _get_range(variable: Classification, statistic: str) -> Limits:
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


def _list_ratios(tables: Sequence[_Table]) -> list[Ratio]:
    return [ratio for table in tables for ratio in table.ratios]


def _group_tables(tables: Sequence[_Table]) -> list[list[_Table]]:
    """Divide tables, in order, into groups whose sums fit into one query."""
    groups = [[tables[0]]]
    for table in tables[1:]:
        has_stages = any(isinstance(item, QuantileTable) for item in (table, groups[-1][0]))
        if has_stages or count_max_words(_list_ratios([*groups[-1], table])) > MAX_WORD_COUNT:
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
    if definition.statistic == "quantile":
        return QuantileTable(
            definition, definition.variable, _get_range(definition.variable, "median")
        )
    return _MeanTable(definition, definition.variable)


def _create_ratio(title: str, numerator: str, shape: tuple[int, int]) -> Ratio:
    return Ratio(
        f"{title}/{numerator}",
        f"{title}/denominators",
        shape,
        members=f"{title}/members",
        counts_classes=True,
        has_sampling_error=True,
        limits=SHARE_LIMITS,
    )


def _name_sums(title: str, members: FloatArray, **sums: FloatArray) -> dict[str, FloatArray]:
    """Return members and sums under the names that `_create_ratio` gives them."""
    return {f"{title}/{name}": values for name, values in (sums | {"members": members}).items()}


TASK_KIND = TaskKind(TabulationTask, Tabulation)

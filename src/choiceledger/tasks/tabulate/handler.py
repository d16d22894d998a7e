"""The task `tabulate`: counts, observed shares, means and quantiles of trips, by segment."""

from collections.abc import Mapping, Sequence

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.weights import compute_trip_weights
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import ONE
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import (
    MAX_WORD_COUNT,
    Estimate,
    JobContext,
    TableDefinition,
)
from choiceledger.queries.results import NoiseForecast
from choiceledger.tasks.common import rows
from choiceledger.tasks.common.models import merge_column_names, parse_expression, select_columns
from choiceledger.tasks.common.segments import (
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
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.ratios.queries import count_max_words, validate_size
from choiceledger.tasks.ratios.sums import (
    LENGTH_NAME,
    SIZE_NAME,
    Ratio,
    RatioSource,
    ResidentSums,
)
from choiceledger.tasks.tabulate.noise_forecast import forecast_noise
from choiceledger.tasks.tabulate.quantiles import Grid, QuantileTable
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.tables import (
    CountTable,
    MeanTable,
    RatioTable,
    ResidentCounts,
    ShareTable,
    Table,
    WeightedTrips,
)

# The result must fit into one ledger entry.
_MAX_RESULT_BYTES = 14_000_000
# The argument with the index of the tables that a query measures.
_GROUP_NAME = "group"


class Tabulation(Analysis):
    # A query has at least one candidate of at least one value.
    parameter_names, parameter_values = ("unused",), (0.0,)

    def __init__(self, task: TabulationTask) -> None:
        self._weight = (task.weight.column, task.weight.maximum) if task.weight else (None, 1.0)
        self._filter = ONE if task.filter is None else parse_expression(task.filter, "filter")
        self._between = [parse_expression(text, "between") for text in task.between]
        self._tables = _create_tables(task)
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
        grids: dict[Table, Grid] = {}
        for index, group in enumerate(self._groups):
            arguments, fraction = {_GROUP_NAME: [float(index)]}, len(group) / remaining_count
            estimators.append(estimator := RatioEstimator(_list_ratios(group), self._weight[1]))
            if isinstance(table := group[0], QuantileTable):
                sequence = table.run_queries(estimator)
                grids[table], answer = yield from run_group(sequence, arguments, fraction)
            else:
                _, answer = yield from run_group(estimator.run_queries(), arguments, fraction)
            remaining_count -= len(group)
        results = []
        for group, estimator in zip(self._groups, estimators, strict=True):
            estimator.allow_for_departures(answer)
            last = estimator.last_answer
            fraction = last.represented_count / last.eligible_count if last else 1.0
            counts = ResidentCounts(fraction * answer.eligible_count, answer.eligible_count)
            for table in group:
                estimates = [estimator.estimates[ratio.name] for ratio in table.ratios]
                if isinstance(table, QuantileTable):
                    results.append(table.create_result(estimates[0], grids[table]))
                else:
                    results.append(table.create_result(estimates, counts))
        caps = [cap for estimator in estimators for cap in estimator.list_caps()]
        last_answer = next((x.last_answer for x in estimators[::-1] if x.last_answer), None)
        return rows.create_estimate(results, last_answer, rows.list_cap_warnings(caps))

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
            return self._create_source(self._tables, diaries, {})
        diaries = select_columns(diaries, self.column_names)

        # The sums of all groups would take up to half a megabyte for each resident.
        def compute_blocks(query: Query, rows: Rows) -> Mapping[str, FloatArray]:
            [index] = query.arguments[_GROUP_NAME]
            selected = diaries.select_residents(rows)
            source = self._create_source(self._groups[int(index)], selected, query.arguments)
            return source(query, np.arange(len(rows)))

        return compute_blocks

    def _create_source(
        self, tables: Sequence["_Table"], diaries: Diaries, arguments: Mapping[str, list[float]]
    ) -> RatioSource:
        weights, reader = self._compute_weights(diaries), ColumnReader(diaries)
        selections = (np.abs(reader.evaluate_expression(x)) > 0 for x in self._between)
        part_weights = [weights * item for item in selections] or [weights]
        parts = [WeightedTrips(diaries, x, i, arguments) for i, x in enumerate(part_weights)]
        sizes = diaries.sum_by_resident(np.sum(part_weights, axis=0)).reshape(-1, 1, 1)
        sums = {SIZE_NAME: sizes, LENGTH_NAME: 1.0 * np.diff(diaries.offsets)}
        for table in tables:
            sums |= table.compute_sums(parts)
        return RatioSource(_list_ratios(tables), ResidentSums(sums))

    def _compute_weights(self, diaries: Diaries) -> FloatArray:
        """Return each trip's weight, which is 0 unless the trip passes the filter."""
        is_selected = np.abs(ColumnReader(diaries).evaluate_expression(self._filter)) > 0
        weights: FloatArray = is_selected * compute_trip_weights(diaries, *self._weight)
        return weights


_Table = RatioTable | QuantileTable


def _create_tables(task: TabulationTask) -> list[_Table]:
    """Two means that would have one title get their ranges in it."""
    part_count = len(task.between) or 1

    def create_table(definition: TableDefinition, names_range: bool) -> _Table:
        if definition.statistic == "count":
            return CountTable(definition, task.weight, part_count)
        assert definition.variable, f"{definition.statistic=} needs a variable"
        if definition.statistic == "mean":
            return MeanTable(definition, definition.variable, part_count, names_range)
        table_type = ShareTable if definition.statistic == "share" else QuantileTable
        return table_type(definition, definition.variable, part_count)

    titles = [compute_name_key(create_table(item, False).title) for item in task.tables]
    return [*map(create_table, task.tables, (titles.count(title) > 1 for title in titles))]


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


TASK_KIND = TaskKind(TabulationTask, Tabulation)

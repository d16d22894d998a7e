"""The task `elasticities`: the relative change of each mode's share with each of some columns."""

import dataclasses
from collections.abc import Sequence

import numpy as np

from choiceledger.analysis import rows
from choiceledger.analysis.handlers import BlockSource, QuerySequence
from choiceledger.analysis.long_diaries import SIZE_BLOCK_NAME
from choiceledger.analysis.models import (
    PREDICTED_SHARE_COST,
    ModelAnalysis,
    iterate_leaves,
    validate_changed_columns,
)
from choiceledger.analysis.outliers import LENGTH_BLOCK_NAME
from choiceledger.analysis.predicted_sums import PredictionSummer
from choiceledger.analysis.ranges import RangeSearch
from choiceledger.analysis.ratio_blocks import validate_size
from choiceledger.analysis.ratio_sums import SHARE_LIMITS, Ratio, RatioSource, ResidentSums
from choiceledger.analysis.ratios import RatioSurvey
from choiceledger.analysis.segments import Segmentation
from choiceledger.model.diaries import Diaries
from choiceledger.model.expressions import CONDITION_OPERATORS, Column, Number, Operation
from choiceledger.model.prediction import ChoicePredictor, Scenario, TripPredictions
from choiceledger.model.specification import Model, ModelError
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import ElasticityTask, Estimate, JobContext

# Elasticities are central differences over this relative change of a column.
_RELATIVE_STEP = 0.005
_MAX_EXPECTED_ELASTICITY = 16.0
# Of a probability, per unit of a column's logarithm: p (1 - p) times a term of the utility. It
# takes a term of 2 at even odds to reach this. It applies if `ranges` finds no limit.
_MAX_TRIP_RESPONSE = 0.5


class Elasticities(ModelAnalysis):
    def __init__(self, task: ElasticityTask) -> None:
        super().__init__(task.fits[0], task.weight)
        _validate_columns(self.model, task.columns)
        self._columns, self._column_ranges = task.columns, task.column_ranges
        self._scenarios: list[Scenario] = [{}] + [
            {name: Operation("multiply", (Column(name), Number(factor)))}
            for name in self._columns
            for factor in (1 - _RELATIVE_STEP, 1 + _RELATIVE_STEP)
        ]
        self._ratios = [
            self.create_ratio("share", SIZE_BLOCK_NAME, total=1.0, cost=PREDICTED_SHARE_COST)
        ] + [
            dataclasses.replace(
                self.create_ratio(f"response to {column}", "share"),
                unit=_MAX_EXPECTED_ELASTICITY,
                shared_axes=(),
                limits=(-_MAX_TRIP_RESPONSE, _MAX_TRIP_RESPONSE),
                has_fractional_denominators=True,
            )
            for column in task.columns
        ]
        validate_size(self._ratios)

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        search = self._create_range_search()
        responses = self._limit_responses(search)
        survey = RatioSurvey(self._ratios[:1] + responses, self.max_weight)
        yield from survey.run_queries()
        names, (shares, *elasticities) = self.alternative_names, survey.estimates.values()
        shares = shares.constrain_shares()
        tables = [rows.create_mode_table("Predicted shares", "share", names, shares, SHARE_LIMITS)]
        for column, estimate in zip(self._columns, elasticities, strict=True):
            title = f"Elasticities with respect to {column}"
            tables.append(
                rows.create_mode_table(title, "elasticity", names, estimate, suffix=f".{column}")
            )
        return rows.create_estimate(tables, survey.sizes.list_warnings() + search.list_warnings())

    def create_predictor(
        self, scenarios: Sequence[Scenario], *, shares_draws: bool = False
    ) -> ChoicePredictor:
        # A difference across a threshold, at which rounded values collect, is no derivative.
        return ChoicePredictor(
            self.model, scenarios, fixed_conditions=True, shares_draws=shares_draws
        )

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        predictor = self.create_predictor(self._scenarios)
        counts = {ratio.name: ratio.cell_count for ratio in self._ratios}
        summer = PredictionSummer(self, predictor, self._compute_values, counts, diaries, generator)
        [sums] = summer.compute_sums([Segmentation(())])
        values = sums.predictions | {SIZE_BLOCK_NAME: sums.trips, LENGTH_BLOCK_NAME: sums.lengths}
        return RatioSource(self._ratios, ResidentSums(values, sums.gradients))

    def check_ranges(self) -> None:
        if (search := self._create_range_search()).open_names:
            self._limit_responses(search)
            search.check_limits()

    def _create_range_search(self) -> RangeSearch:
        return RangeSearch(self, self._column_ranges, self._scenarios)

    def _limit_responses(self, search: RangeSearch) -> list[Ratio]:
        # Two huge utilities can tie, which no random search finds.
        open_names = set(map(str.casefold, search.open_names))
        search.unlimited_names |= {
            ratio.name
            for ratio, column in zip(self._ratios[1:], self._columns, strict=True)
            if column.casefold() in open_names and len(open_names) > 1
        }
        responses = {ratio: ratio.name for ratio in self._ratios[1:]}
        return search.limit_ratios(responses, self._compute_values)

    def _compute_values(self, predictions: TripPredictions) -> dict[str, FloatArray]:
        shares = predictions.probabilities
        values = shares[0], *(shares[2::2] - shares[1::2]) / (2 * _RELATIVE_STEP)
        return {ratio.name: value for ratio, value in zip(self._ratios, values, strict=True)}


def _validate_columns(model: Model, columns: tuple[str, ...]) -> None:
    if not columns:
        raise ModelError("elasticities need at least one column")
    validate_changed_columns(model, columns)
    differentiable_names = {
        leaf.name.casefold()
        for alternative in model.alternatives
        for expression in alternative.utility.values()
        for leaf in iterate_leaves(expression, CONDITION_OPERATORS)
        if isinstance(leaf, Column)
    }
    for name in columns:
        if name.casefold() not in differentiable_names:
            raise ModelError(
                f"column {name!r} appears only in conditions, so it has no elasticity; "
                "predict a scenario that changes it instead"
            )

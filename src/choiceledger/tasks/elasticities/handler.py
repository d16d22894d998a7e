"""The task `elasticities`: the relative change of each mode's share with each of some columns."""

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import CONDITION_OPERATORS, Column, Number, Operation
from choiceledger.model.prediction import ChoicePredictor, Scenario, TripPredictions
from choiceledger.model.specification import Model, ModelError
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, JobContext
from choiceledger.tasks.common import rows
from choiceledger.tasks.common.models import (
    PREDICTED_SHARE_COST,
    ModelAnalysis,
    iterate_leaves,
    validate_changed_columns,
)
from choiceledger.tasks.common.predicted_sums import PredictionAccumulator
from choiceledger.tasks.common.segments import UNSEGMENTED
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.handlers import BlockSource, QuerySequence, TaskKind
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.ratios.queries import validate_size
from choiceledger.tasks.ratios.sums import (
    SHARE_LIMITS,
    RatioSource,
)

# Elasticities are central differences over this relative change of a column.
_RELATIVE_STEP = 0.005
_MAX_EXPECTED_ELASTICITY = 16.0


class Elasticities(ModelAnalysis):
    def __init__(self, task: ElasticityTask) -> None:
        super().__init__(task.fits[0], task.weight)
        _validate_columns(self.model, task.columns)
        self._columns = task.columns
        self._scenarios: list[Scenario] = [{}] + [
            {name: Operation("multiply", (Column(name), Number(factor)))}
            for name in self._columns
            for factor in (1 - _RELATIVE_STEP, 1 + _RELATIVE_STEP)
        ]
        self._ratios = [self.create_ratio("share", total=1.0, cost=PREDICTED_SHARE_COST)] + [
            self.create_ratio(
                f"response to {column}",
                denominator="share",
                unit=_MAX_EXPECTED_ELASTICITY,
                has_category_denominators=True,
            )
            for column in task.columns
        ]
        validate_size(self._ratios)

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        estimator = RatioEstimator(self._ratios)
        yield from estimator.run_queries()
        names, (shares, *elasticities) = self.alternative_names, estimator.estimates.values()
        shares = shares.constrain_shares()
        tables = [rows.create_mode_table("Predicted shares", "share", names, shares, SHARE_LIMITS)]
        for column, estimate in zip(self._columns, elasticities, strict=True):
            title = f"Elasticities with respect to {column}"
            tables.append(
                rows.create_mode_table(title, "elasticity", names, estimate, suffix=f".{column}")
            )
        warnings = rows.list_cap_warnings(estimator.list_caps())
        return rows.create_estimate(tables, estimator.last_answer, warnings)

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        # A difference across a threshold, at which rounded values collect, is no derivative.
        predictor = ChoicePredictor(self.model, self._scenarios, fixed_conditions=True)
        counts = {ratio.name: ratio.cell_count for ratio in self._ratios}
        accumulator = PredictionAccumulator(
            self, predictor, self._compute_values, counts, diaries, generator
        )
        return RatioSource(self._ratios, accumulator.compute_sums([UNSEGMENTED]))

    def _compute_values(self, predictions: TripPredictions) -> dict[str, FloatArray]:
        shares = predictions.probabilities
        values = shares[0], *(shares[2::2] - shares[1::2]) / (2 * _RELATIVE_STEP)
        return {ratio.name: value for ratio, value in zip(self._ratios, values, strict=True)}


def _validate_columns(model: Model, columns: tuple[str, ...]) -> None:
    if not columns:
        raise ModelError("elasticities need at least one column")
    validate_changed_columns(model, columns)
    differentiable_names = {
        compute_name_key(leaf.name)
        for alternative in model.alternatives
        for expression in alternative.utility.values()
        for leaf in iterate_leaves(expression, CONDITION_OPERATORS)
        if isinstance(leaf, Column)
    }
    for name in columns:
        if compute_name_key(name) not in differentiable_names:
            raise ModelError(
                f"column {name!r} appears only in conditions, so it has no elasticity; "
                "predict a scenario that changes it instead"
            )


TASK_KIND = TaskKind(ElasticityTask, Elasticities)

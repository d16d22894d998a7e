"""The task `validate`: a fit's predicted shares against the observed ones, by segment."""

from functools import partial

import numpy as np

from choiceledger.model.data.diaries import Diaries
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.queries.records import Estimate, JobContext
from choiceledger.queries.results import ResultTable
from choiceledger.tasks.common import rows
from choiceledger.tasks.common.models import PREDICTED_SHARE_COST, ModelAnalysis
from choiceledger.tasks.common.predicted_sums import DIFFERENCE_NAME, PredictionAccumulator
from choiceledger.tasks.common.segments import Segmentation
from choiceledger.tasks.handlers import BlockSource, QuerySequence, TaskKind
from choiceledger.tasks.ratios.estimates import RatioEstimate
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.ratios.queries import validate_size
from choiceledger.tasks.ratios.sums import (
    SHARE_DIFFERENCE_LIMITS,
    SHARE_LIMITS,
    Ratio,
    RatioSource,
)
from choiceledger.tasks.validate.record import ValidationTask

_SUBJECT = "Observed and predicted shares"


class Validation(ModelAnalysis):
    def __init__(self, task: ValidationTask) -> None:
        super().__init__(task.fits[0], task.weight)
        self._segmentations = self.add_segmentations(_SUBJECT, task.segmentations)
        self._ratio_pairs = [self._create_ratios(item) for item in self._segmentations]
        self._ratios = [ratio for pair in self._ratio_pairs for ratio in pair]
        validate_size(self._ratios)

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        estimator = RatioEstimator(self._ratios)
        yield from estimator.run_queries()
        tables = [
            self._create_table(segmentation, *(estimator.estimates[ratio.name] for ratio in pair))
            for segmentation, pair in zip(self._segmentations, self._ratio_pairs, strict=True)
        ]
        warnings = rows.list_cap_warnings(estimator.list_caps())
        return rows.create_estimate(tables, estimator.last_answer, warnings)

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        accumulator = PredictionAccumulator(
            self,
            ChoicePredictor(self.model, [{}]),
            lambda predictions: {"share": predictions.probabilities[0]},
            {"share": len(self.alternative_names)},
            diaries,
            generator,
        )
        return RatioSource(self._ratios, accumulator.compute_sums(self._segmentations))

    def _create_ratios(self, segmentation: Segmentation) -> tuple[Ratio, Ratio]:
        """Return the ratios of the predicted shares, and of the observed minus the predicted."""
        create_ratio = partial(
            self.create_ratio, segmentation=segmentation, has_sampling_error=True
        )
        return (
            create_ratio("share", total=1.0, cost=PREDICTED_SHARE_COST),
            create_ratio(DIFFERENCE_NAME, total=0.0, gradient_count=0),
        )

    def _create_table(
        self, segmentation: Segmentation, predicted: RatioEstimate, difference: RatioEstimate
    ) -> ResultTable:
        difference.gradients = -predicted.gradients
        difference.gradient_noise_variances = predicted.gradient_noise_variances
        statistics = {
            "observed": (predicted.add(difference).constrain_shares(), SHARE_LIMITS),
            "predicted": (predicted.constrain_shares(), SHARE_LIMITS),
            "difference": (difference, SHARE_DIFFERENCE_LIMITS),
        }
        table_rows = []
        for segment, index in np.ndindex(predicted.values.shape):
            mode = self.alternative_names[index]
            for statistic, (estimate, limits) in statistics.items():
                name = segmentation.format_name(f"{statistic}.{mode}", segment)
                keys = (*segmentation.keys[segment], mode, statistic)
                row = rows.create_cell_row(name, keys, estimate, (segment, index), limits)
                table_rows.append(rows.add_p_value(row) if estimate is difference else row)
        key_names = (*segmentation.column_names, "mode", "share")
        estimands = rows.describe_estimands({name: item[0] for name, item in statistics.items()})
        title = segmentation.format_title(_SUBJECT)
        return ResultTable(title, key_names, tuple(table_rows), estimands)


TASK_KIND = TaskKind(ValidationTask, Validation)

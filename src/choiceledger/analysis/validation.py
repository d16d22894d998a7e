"""The task `validate`: a fit's predicted shares against the observed ones, by segment."""

import dataclasses

import msgspec
import numpy as np

from choiceledger.analysis import rows
from choiceledger.analysis.bounds import NORMAL_QUANTILE_95
from choiceledger.analysis.handlers import BlockSource, QuerySequence
from choiceledger.analysis.long_diaries import SIZE_BLOCK_NAME
from choiceledger.analysis.models import PREDICTED_SHARE_COST, ModelAnalysis, merge_column_names
from choiceledger.analysis.outliers import LENGTH_BLOCK_NAME
from choiceledger.analysis.predicted_sums import PredictionSummer
from choiceledger.analysis.ratio_blocks import validate_size
from choiceledger.analysis.ratio_sums import (
    SHARE_DIFFERENCE_LIMITS,
    SHARE_LIMITS,
    Ratio,
    RatioSource,
    ResidentSums,
)
from choiceledger.analysis.ratios import RatioEstimate, RatioSurvey
from choiceledger.analysis.segments import Segmentation, validate_titles
from choiceledger.model.diaries import Diaries
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.queries.records import Estimate, JobContext, ValidationTask
from choiceledger.queries.results import ResultTable

_SUBJECT = "Observed and predicted shares"


class Validation(ModelAnalysis):
    def __init__(self, task: ValidationTask) -> None:
        super().__init__(task.fits[0], task.weight)
        self._segmentations = [Segmentation(items) for items in ((), *task.segmentations)]
        validate_titles([item.format_title(_SUBJECT) for item in self._segmentations])
        names = [name for item in self._segmentations for name in item.column_names]
        self.column_names = merge_column_names([*self.column_names, *names])
        self._ratio_pairs = [self._create_ratios(item) for item in self._segmentations]
        self._ratios = [ratio for pair in self._ratio_pairs for ratio in pair]
        validate_size(self._ratios)

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        survey = RatioSurvey(self._ratios, self.max_weight)
        yield from survey.run_queries()
        return rows.create_estimate(
            [
                self._create_table(segmentation, *(survey.estimates[ratio.name] for ratio in pair))
                for segmentation, pair in zip(self._segmentations, self._ratio_pairs, strict=True)
            ],
            survey.sizes.list_warnings(),
        )

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        summer = PredictionSummer(
            self,
            ChoicePredictor(self.model, [{}]),
            lambda predictions: {"share": predictions.probabilities[0]},
            {"share": len(self.alternative_names)},
            diaries,
            generator,
        )
        all_sums = summer.compute_sums(self._segmentations)
        result = ResidentSums(
            {SIZE_BLOCK_NAME: all_sums[0].trips, LENGTH_BLOCK_NAME: all_sums[0].lengths}
        )
        for sums, (predicted, difference) in zip(all_sums, self._ratio_pairs, strict=True):
            assert difference.members
            result.values[predicted.denominator] = sums.trips
            result.values[predicted.name] = sums.predictions["share"]
            result.gradients[predicted.name] = sums.gradients["share"]
            result.values[difference.name] = sums.choices - sums.predictions["share"]
            result.values[difference.members] = np.asarray(sums.choices > 0, np.float64)
        return RatioSource(self._ratios, result)

    def _create_ratios(self, segmentation: Segmentation) -> tuple[Ratio, Ratio]:
        """Return the ratios of the predicted shares, and of the observed minus the predicted."""
        title = segmentation.format_title(_SUBJECT)
        predicted = dataclasses.replace(
            self.create_ratio(f"{title}/predicted", f"{title}/trips", total=1.0),
            shape=(segmentation.segment_count, len(self.alternative_names)),
            has_sampling_error=True,
            cost=PREDICTED_SHARE_COST,
        )
        difference = dataclasses.replace(
            predicted,
            name=f"{title}/difference",
            total=0.0,
            members=f"{title}/members",
            gradient_count=0,
            cost=1.0,
        )
        return predicted, difference

    def _create_table(
        self, segmentation: Segmentation, predicted: RatioEstimate, difference: RatioEstimate
    ) -> ResultTable:
        is_withheld = difference.is_withheld.all(axis=1)
        predicted.is_withheld[is_withheld], predicted.values[is_withheld] = True, np.nan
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
                if estimate is difference and row.value is not None and row.standard_error:
                    # The test inverts the interval, so only the margin toward 0 counts.
                    margin = estimate.outlier_margins[segment, index, int(row.value < 0)]
                    error = estimate.compute_standard_error((segment, index))
                    error += margin / NORMAL_QUANTILE_95
                    p_value = rows.compute_p_value(row.value / error if error else 0.0)
                    row = msgspec.structs.replace(row, p_value=p_value)
                table_rows.append(row)
        key_names = (*segmentation.column_names, "mode", "share")
        return ResultTable(segmentation.format_title(_SUBJECT), key_names, tuple(table_rows))

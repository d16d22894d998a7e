"""The task `calibrate`: adjusts a fit's constants until it predicts target or observed shares.

The queries are those of `ratios`, for the predicted shares and their derivatives in the constants.
The cheap second query is repeated at new constants while it shows a large gap. The main query then
gives the last step, and the errors from which the new constants' covariance follows.

If availabilities limit given targets, a long last step may be far off. A part of the main query
then comes first, and also measures the availabilities. If it cannot exclude that a few large
weights or overlapping availabilities make a target unreachable, the queries of `target_slack`
follow it.
"""

import copy
import dataclasses
import math
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from choiceledger.analysis import bounds, rows, target_slack
from choiceledger.analysis.handlers import (
    TOO_NOISY_ESTIMATE,
    BlockSource,
    Query,
    QuerySequence,
    Rows,
)
from choiceledger.analysis.long_diaries import SIZE_BLOCK_NAME, SizeMeasurement
from choiceledger.analysis.models import (
    PREDICTED_SHARE_COST,
    ModelAnalysis,
    resolve_modes,
    select_columns,
)
from choiceledger.analysis.outliers import LENGTH_BLOCK_NAME
from choiceledger.analysis.predicted_sums import PredictionSummer
from choiceledger.analysis.ratio_blocks import validate_size
from choiceledger.analysis.ratio_sums import SHARE_LIMITS, Ratio, RatioSource, ResidentSums
from choiceledger.analysis.ratios import RatioEstimate, RatioSurvey
from choiceledger.analysis.segments import Segmentation
from choiceledger.analysis.share_equations import ShareEquations
from choiceledger.analysis.target_reachability import Reachability
from choiceledger.model.columns import evaluate_constant
from choiceledger.model.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CalibrationTask, Estimate, JobContext
from choiceledger.queries.results import ResultTable

_MAX_ROUND_COUNT, _MAX_EXTRA_ROUND_COUNT = 9, 2
# In units of utility. A step below the minimum is left to the main query.
_MIN_STEP, _MAX_STEP, _MAX_EXTRA_STEP = 0.1, 2.0, 0.7
_SUBSTITUTION_COST = 0.2
# The share of the trips on which each mode is available, which no target can reach.
_AVAILABILITY_NAME, _AVAILABILITY_COST = "availability", 0.6
# Of the first part of the main query, in a job that measures availabilities.
_FIRST_PART_SHARE = 0.35
# Targets may miss their total by this fraction, as rounded percentages do.
_TOTAL_TOLERANCE = 0.025
_UNREACHED_ESTIMATE = Estimate(
    1.0,
    warnings=(
        "the constants did not reach the shares: a target may exceed the share of the trips on "
        "which its mode is available",
    ),
)
_UNCONFIRMED_ESTIMATE = Estimate(
    1.0,
    warnings=(
        "too noisy to confirm that the constants reach the shares: raise epsilon, lower the "
        "maximum of any weight, and check that no target is near or above the share of the trips "
        "on which its mode is available",
    ),
)


class Calibration(ModelAnalysis):
    def __init__(self, task: CalibrationTask) -> None:
        super().__init__(task.fits[0], task.weight)
        modes = self.alternative_names
        self._targets = _normalize_targets(self.model, task.targets) if task.targets else None
        self._directions = find_constants(self.model)
        self._skew_factors = task.fits[0].skew_factors or 1.0
        self._has_constant = np.asarray(self._directions.any(axis=0))
        if len(missing_modes := np.compress(~self._has_constant, modes)) > 1:
            raise ModelError(
                "calibration needs a constant that is not fixed in every alternative but one; "
                f"{', '.join(missing_modes)} have none"
            )
        share = self.create_ratio("share", SIZE_BLOCK_NAME, total=1.0)
        pair_shape = 1, math.comb(len(modes), 2)
        self._ratios = [Ratio("substitution", SIZE_BLOCK_NAME, pair_shape, cost=_SUBSTITUTION_COST)]
        self._restricted_indexes = np.zeros(0, np.int64)
        if self._targets is not None:
            self._ratios.append(share)
            self._restricted_indexes = Reachability(self.model, self._targets).mode_indexes
            if count := len(self._restricted_indexes):
                ratio = Ratio(_AVAILABILITY_NAME, SIZE_BLOCK_NAME, (1, count))
                # With limits, it gets margins for a few residents with large weights.
                limits = SHARE_LIMITS if self.max_weight else None
                self._ratios.append(
                    dataclasses.replace(ratio, cost=_AVAILABILITY_COST, limits=limits)
                )
        else:
            self._ratios += [
                dataclasses.replace(share, cost=PREDICTED_SHARE_COST),
                Ratio(
                    "difference", SIZE_BLOCK_NAME, share.shape, total=0.0, has_sampling_error=True
                ),
            ]
        validate_size(self._ratios)

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        survey, shifts = (
            RatioSurvey(self._ratios, self.max_weight),
            np.zeros(len(self.alternative_names)),
        )
        if not (sizes := (yield from survey.measure_norms())):
            return TOO_NOISY_ESTIMATE
        extra_count = 0
        for _ in range(_MAX_ROUND_COUNT):
            equations = self._create_equations((yield from survey.measure_centres()))
            length, max_step = np.ptp(equations.step), _MAX_STEP
            if not (equations.has_significant_gap and length > _MIN_STEP):
                # Near a share's limit, the last step is right only if it is short.
                if not equations.has_probable_gap or extra_count == _MAX_EXTRA_ROUND_COUNT:
                    break
                extra_count += 1
                max_step = _MAX_EXTRA_STEP
            shifts += equations.step * max_step / max(length, max_step)
            survey.arguments = {"shifts": shifts.tolist()}
        else:
            return _UNREACHED_ESTIMATE
        reachability = None
        if self._targets is not None and len(self._restricted_indexes):
            reachability = Reachability(self.model, self._targets)
            if failure := (yield from self._approach_targets(survey, sizes, shifts, reachability)):
                return failure
        yield from survey.measure_sums(sizes)
        if np.isnan(survey.estimates["share"].values).any():
            return TOO_NOISY_ESTIMATE
        equations = self._create_equations(survey.estimates)
        if equations.is_saturated:
            return _UNREACHED_ESTIMATE
        if reachability and np.isfinite(survey.estimates[_AVAILABILITY_NAME].values).all():
            reachability.record_availabilities(survey.estimates[_AVAILABILITY_NAME])
            if reachability.has_excessive_target():
                return _UNREACHED_ESTIMATE
            if not reachability.is_confirmed(survey.estimates):
                return _UNCONFIRMED_ESTIMATE
        if np.abs(equations.step).max() > _MAX_STEP:
            return _UNREACHED_ESTIMATE if equations.has_significant_gap else TOO_NOISY_ESTIMATE
        return self._create_estimate(shifts, equations, survey.sizes.list_warnings())

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        diaries = select_columns(diaries, self.column_names)
        unshifted_source = self._create_source(self, diaries, generator)
        shifted = copy.copy(self)
        # The number of draws must not depend on which residents are computed together.
        shifted.cohort_size = max(self.cohort_size, diaries.resident_count)

        def compute_blocks(query: Query, rows: Rows) -> Mapping[str, FloatArray]:
            if query.stage == target_slack.SLACK_STAGE:
                selected = diaries.select_residents(rows)
                return {query.stage: self._compute_slack_words(query, selected, generator)}
            if "shifts" not in query.arguments:
                return unshifted_source(query, rows)
            shifted.parameter_values = self._shift_constants(np.array(query.arguments["shifts"]))
            source = self._create_source(shifted, diaries.select_residents(rows), generator)
            return source(query, np.arange(len(rows)))

        return compute_blocks

    def _approach_targets(
        self,
        survey: RatioSurvey,
        sizes: SizeMeasurement,
        shifts: FloatArray,
        reachability: Reachability,
    ) -> QuerySequence[Estimate | None]:
        """Add a step to shifts, and drop the availabilities from survey if they clearly suffice.

        Return the result of a job that cannot succeed, which keeps the rest of its budget.
        """
        yield from survey.measure_sums(sizes, _FIRST_PART_SHARE)
        if any(np.isnan(item.values).any() for item in survey.estimates.values()):
            return TOO_NOISY_ESTIMATE
        reachability.record_availabilities(survey.estimates[_AVAILABILITY_NAME])
        if reachability.has_excessive_target(bounds.MIN_SIGNAL_RATIO):
            return _UNREACHED_ESTIMATE
        if reachability.is_confirmed(survey.estimates, bounds.MIN_SIGNAL_RATIO):
            survey.drop_ratio(_AVAILABILITY_NAME)
        sets, targets = reachability.find_presumed_sets(survey.estimates)
        if 0 < len(sets) <= target_slack.MAX_SET_COUNT and (
            yield from target_slack.detect_negative_slack(sets, targets, sizes)
        ):
            return _UNREACHED_ESTIMATE
        sets, targets = reachability.find_uncertain_sets(survey.estimates)
        if 0 < len(sets) <= target_slack.MAX_SET_COUNT:
            if not (yield from target_slack.confirm_slacks(sets, targets, sizes)):
                return _UNCONFIRMED_ESTIMATE
            survey.drop_ratio(_AVAILABILITY_NAME)
        step = self._create_equations(survey.estimates).step
        shifts += step * _MAX_STEP / max(np.ptp(step), _MAX_STEP)
        survey.arguments = {"shifts": shifts.tolist()}
        survey.estimates["share"].values[:] = self._targets
        return None

    def _compute_slack_words(
        self, query: Query, diaries: Diaries, generator: np.random.Generator
    ) -> FloatArray:
        sets = np.reshape(query.arguments["sets"], (-1, len(self.alternative_names)))
        summer = PredictionSummer(
            self,
            ChoicePredictor(self.model, [{}]),
            lambda predictions: {
                _AVAILABILITY_NAME: np.sign(np.tensordot(sets, predictions.probabilities[0], 1))
            },
            {_AVAILABILITY_NAME: len(sets)},
            diaries,
            generator,
            directions=self._directions[:, :0],
        )
        [sums] = summer.compute_sums([Segmentation(())])
        available = sums.predictions[_AVAILABILITY_NAME][:, 0]
        return target_slack.compute_slack_words(available, sums.trips[:, 0], query)

    def _shift_constants(self, shifts: FloatArray) -> tuple[float, ...]:
        return tuple((self.parameter_values + self._directions @ shifts).tolist())

    def _create_equations(self, estimates: Mapping[str, RatioEstimate]) -> ShareEquations:
        goal = estimates["difference"] if self._targets is None else self._targets
        values = dict(zip(self.model.parameter_names, self.parameter_values, strict=True))
        scales = _compute_pair_scales(self.model, values)
        return ShareEquations(
            estimates["share"], estimates["substitution"], goal, self._has_constant, scales
        )

    def _create_estimate(
        self, shifts: FloatArray, equations: ShareEquations, warnings: Sequence[str]
    ) -> Estimate:
        """The new constants follow from the shares and from the other parameters."""
        shifts, directions = shifts + equations.step, self._directions
        noise, error = equations.compute_covariances()
        responses = equations.compute_parameter_responses()
        root = self.covariance_root + directions @ responses
        covariance = root @ root.T + directions @ error @ directions.T
        table_rows = tuple(
            rows.create_row(
                f"adjustment.{mode}",
                [mode],
                shifts[index],
                math.sqrt(noise[index, index]),
                math.sqrt(error[index, index] + responses[index] @ responses[index]),
            )
            for index, mode in enumerate(self.alternative_names)
            if self._has_constant[index]
        )
        table = ResultTable("Adjustments of the utilities", ("mode",), table_rows)
        skew_factors = np.where(directions.any(axis=1), 1, self._skew_factors)
        return msgspec.structs.replace(
            rows.create_estimate([table], warnings),
            parameters=self._shift_constants(shifts),
            standard_errors=tuple((skew_factors * np.sqrt(np.diag(covariance))).tolist()),
            covariance=covariance[np.tril_indices(len(root))].astype("<f8").tobytes(),
        )

    def _create_source(
        self, analysis: ModelAnalysis, diaries: Diaries, generator: np.random.Generator
    ) -> RatioSource:
        mode_count, indexes = len(self.alternative_names), self._restricted_indexes
        summer = PredictionSummer(
            analysis,
            ChoicePredictor(self.model, [{}]),
            lambda predictions: {
                "share": predictions.probabilities[0],
                _AVAILABILITY_NAME: np.sign(predictions.probabilities[0, indexes]),
            },
            {"share": mode_count, _AVAILABILITY_NAME: len(indexes)},
            diaries,
            generator,
            directions=np.hstack([self._directions, self.covariance_root]),
        )
        [sums] = summer.compute_sums([Segmentation(())])
        jacobians, gradients = np.split(sums.gradients["share"], [mode_count], axis=-1)
        first, second = np.triu_indices(mode_count, 1)
        # The matrix is symmetric, but its column for a mode without a constant is zero.
        entry_counts = 1.0 * self._has_constant[first] + self._has_constant[second]
        values = {
            SIZE_BLOCK_NAME: sums.trips,
            LENGTH_BLOCK_NAME: sums.lengths,
            "share": sums.predictions["share"],
            _AVAILABILITY_NAME: sums.predictions[_AVAILABILITY_NAME],
            "difference": sums.choices - sums.predictions["share"],
            "substitution": -(jacobians + jacobians.mT)[..., first, second] / entry_counts,
        }
        return RatioSource(self._ratios, ResidentSums(values, {"share": gradients}))


def find_constants(model: Model) -> FloatArray:
    """Return shape (parameter_count, alternative_count): what adds 1 to each alternative's utility.

    The column of an alternative is zero if it has no constant of its own that can change.
    """
    directions = np.zeros((len(model.parameters), len(model.alternatives)))
    for coefficient in model.coefficients:
        if coefficient.exponential_sign or coefficient.location.is_fixed:
            continue
        factors = [
            evaluate_constant(item.utility[coefficient.name])
            if coefficient.name in item.utility
            else 0.0
            for item in model.alternatives
        ]
        if np.isfinite(factors).all() and np.count_nonzero(factors) == 1:
            [index] = np.flatnonzero(factors)
            directions[:, index] = 0
            directions[model.parameters.index(coefficient.location), index] = 1 / factors[index]
    return directions


def _compute_pair_scales(model: Model, values: Mapping[str, float]) -> FloatArray:
    """Return, for each pair of modes, the product of the parameters of the nests that hold both."""
    locations = {item.name: item.location for item in model.coefficients}
    scales = np.ones((len(model.alternatives),) * 2)
    for nest in (item for root in model.nests for item in root.subtree):
        parameter, indexes = locations[nest.parameter], list(nest.alternative_indexes)
        scales[np.ix_(indexes, indexes)] *= values.get(parameter.name, parameter.value)
    return scales


def _normalize_targets(model: Model, targets: Mapping[str, float]) -> FloatArray:
    targets = resolve_modes(model, "targets", targets)
    shares = np.array([targets.get(item.name, 0.0) for item in model.alternatives])
    for item, share in zip(model.alternatives, shares, strict=True):
        if not share > 0:
            raise ModelError(f"targets: {item.name} needs a share above 0; list every mode")
    total = float(shares.sum())
    if not any(abs(total / expected - 1) <= _TOTAL_TOLERANCE for expected in (1, 100)):
        raise ModelError(f"targets: the shares add up to {total:g}, not to 1 or 100")
    return np.asarray(shares / total)

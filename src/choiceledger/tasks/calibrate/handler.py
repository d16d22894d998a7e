"""The task `calibrate`: adjusts a fit's constants until it predicts target or observed shares.

The queries are those of `ratios`, for the predicted shares and their derivatives in the constants,
so the targets apply to trips with capped weights. The cheap query of centres is repeated at new
constants while a step still moves the shares. The main query then gives the last step, and the
errors from which the new constants' covariance follows.

A target may be out of reach. The job then returns the nearest model, and every job reports the gap
that remains. If availabilities limit given targets, a part of the main query comes first, so that
the last step is short.
"""

import copy
import dataclasses
import itertools
import math
from collections.abc import Mapping

import msgspec
import numpy as np

from choiceledger.model.data.columns import evaluate_constant
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.structure import Model
from choiceledger.queries.intervals import INTERVAL_Z, replace_intervals
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, JobContext
from choiceledger.queries.results import Estimand, ResultRow, ResultTable
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.calibrate.share_equations import ShareEquations
from choiceledger.tasks.common import rows
from choiceledger.tasks.common.models import (
    PREDICTED_SHARE_COST,
    ModelAnalysis,
    resolve_modes,
    select_columns,
)
from choiceledger.tasks.common.predicted_sums import DIFFERENCE_NAME, PredictionAccumulator
from choiceledger.tasks.common.segments import UNSEGMENTED
from choiceledger.tasks.handlers import (
    TOO_NOISY_ESTIMATE,
    BlockSource,
    Flags,
    Query,
    QuerySequence,
    Rows,
    TaskKind,
)
from choiceledger.tasks.ratios.cap_search import DEFAULT_SEARCH_PLAN, LONG_SEARCH_PLAN
from choiceledger.tasks.ratios.estimates import RatioEstimate
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.ratios.queries import validate_size
from choiceledger.tasks.ratios.sums import (
    LENGTH_NAME,
    SHARE_DIFFERENCE_LIMITS,
    SHARE_LIMITS,
    SIZE_NAME,
    Ratio,
    RatioSource,
    ResidentSums,
)

_MAX_ROUND_COUNT, _MAX_EXTRA_ROUND_COUNT = 9, 2
# In units of utility. A step below the minimum is left to the main query. If a target may be out of
# reach, a damped last step is short, so that the remaining gap is nearly the measured one.
_MIN_STEP, _MAX_STEP, _MAX_EXTRA_STEP, _MAX_DAMPED_LAST_STEP = 0.1, 2.0, 0.7, 0.5
_SUBSTITUTION_COST = 0.25
# The share of the trips on which each group of modes is available, which no target can reach.
_AVAILABILITY_NAME, _AVAILABILITY_COST = "availability", 0.5
# In standard deviations of the noise, the substitution that confirms a target.
_CONFIRMATION_THRESHOLD = 2.5
# Noise seldom confirms the room that rare modes leave to all others. If their joint target is below
# this, a job needs proportionally less evidence to omit its warning.
_MAX_RARE_TARGET = 0.15
# Of the first part of the main query, if availabilities limit the targets.
_FIRST_PART_FRACTION = 0.3
# Targets may miss their total by this fraction, as rounded percentages do.
_TOTAL_TOLERANCE = 0.025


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
        share = self.create_ratio("share", total=1.0, limits=SHARE_LIMITS)
        shape = 1, math.comb(len(modes), 2)
        self._ratios = [
            Ratio("substitution", SIZE_NAME, shape, cost=_SUBSTITUTION_COST, is_reported=False)
        ]
        # Observed shares are always reachable.
        self._groups = _group_modes(self.model)[: 0 if self._targets is None else None]
        if count := len(self._groups):
            shape, cost = (1, count), _AVAILABILITY_COST
            self._ratios.append(
                Ratio(_AVAILABILITY_NAME, SIZE_NAME, shape, cost=cost, is_reported=False)
            )
        if self._targets is not None:
            self._ratios.append(share)
        else:
            self._ratios += [
                dataclasses.replace(share, cost=PREDICTED_SHARE_COST, is_reported=False),
                Ratio(
                    DIFFERENCE_NAME,
                    SIZE_NAME,
                    share.shape,
                    total=0.0,
                    has_sampling_error=True,
                    limits=SHARE_DIFFERENCE_LIMITS,
                ),
            ]
        validate_size(self._ratios)

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        estimator = RatioEstimator(self._ratios, self.model.max_weight)
        shifts = np.zeros(len(self.alternative_names))
        if not (yield from estimator.measure_scales()):
            return TOO_NOISY_ESTIMATE
        extra_count = 0
        for _ in range(_MAX_ROUND_COUNT):
            yield from estimator.measure_centres()
            equations = self._create_equations(estimator.estimates, _MAX_STEP)
            if not (equations.has_significant_step and np.ptp(equations.step) > _MIN_STEP):
                # Near a share's limit, the last step is right only if it is short.
                if not equations.has_probable_gap or extra_count == _MAX_EXTRA_ROUND_COUNT:
                    break
                extra_count += 1
                equations = self._create_equations(estimator.estimates, _MAX_EXTRA_STEP)
            shifts += equations.step
            estimator.arguments = {"shifts": shifts.tolist()}
        # A few large weights that the cap omits would bias every later forecast.
        yield from estimator.choose_caps(
            LONG_SEARCH_PLAN if self.model.weight_column else DEFAULT_SEARCH_PLAN
        )
        if len(self._groups):
            yield from estimator.measure_sums(_FIRST_PART_FRACTION)
            if _has_undefined_value(estimator.estimates):
                return TOO_NOISY_ESTIMATE
            equations = self._create_equations(estimator.estimates, _MAX_STEP)
            shifts += equations.step
            estimator.arguments = {"shifts": shifts.tolist()}
            estimator.estimates["share"].values[:] = self._targets + equations.remaining_gaps
        yield from estimator.measure_sums()
        if _has_undefined_value(estimator.estimates):
            return TOO_NOISY_ESTIMATE
        equations = self._create_equations(estimator.estimates, _MAX_STEP)
        unconfirmed_sets, uncertain_sets = self._test_sets(equations, estimator.estimates)
        if equations.is_damped and len(unconfirmed_sets):
            equations = self._create_equations(estimator.estimates, _MAX_DAMPED_LAST_STEP)
        is_open = self._find_open_sides(equations, unconfirmed_sets)
        warnings = self._list_warnings(equations, uncertain_sets)
        return self._create_estimate(
            shifts + equations.step, equations, is_open, estimator, warnings
        )

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        diaries = select_columns(diaries, self.column_names)
        unshifted_source = self._create_source(self, diaries, generator)
        shifted = copy.copy(self)
        # The number of draws must not depend on which residents are computed together.
        shifted.cohort_size = max(self.cohort_size, diaries.resident_count)

        def compute_blocks(query: Query, rows: Rows) -> Mapping[str, FloatArray]:
            if "shifts" not in query.arguments:
                return unshifted_source(query, rows)
            shifted.parameter_values = self._shift_constants(np.array(query.arguments["shifts"]))
            source = self._create_source(shifted, diaries.select_residents(rows), generator)
            return source(query, np.arange(len(rows)))

        return compute_blocks

    def _test_sets(
        self, equations: ShareEquations, estimates: Mapping[str, RatioEstimate]
    ) -> tuple[Flags, Flags]:
        """Return the unions of groups whose targets are not confirmed, and those to warn about."""
        if self._targets is None or not (count := len(self._groups)):
            return self._groups, self._groups
        members = np.arange(1, 2**count)[:, np.newaxis] >> np.arange(count) & 1 > 0
        measured = estimates[_AVAILABILITY_NAME]
        limits = measured.values - INTERVAL_Z * np.sqrt(measured.noise_variances)
        sets = members @ self._groups
        sets = sets[~sets.all(axis=1) & (sets @ self._targets >= (members * limits).max(axis=1))]
        sets = sets[~equations.confirm_sets(sets, _CONFIRMATION_THRESHOLD)]
        fractions = np.minimum(~sets @ self._targets / _MAX_RARE_TARGET, 1)
        return sets, sets[~equations.confirm_sets(sets, _CONFIRMATION_THRESHOLD * fractions)]

    def _shift_constants(self, shifts: FloatArray) -> tuple[float, ...]:
        return tuple((self.parameter_values + self._directions @ shifts).tolist())

    def _create_equations(
        self, estimates: Mapping[str, RatioEstimate], max_step: float
    ) -> ShareEquations:
        goal = estimates[DIFFERENCE_NAME] if self._targets is None else self._targets
        values = dict(zip(self.model.parameter_names, self.parameter_values, strict=True))
        scales = _compute_pair_scales(self.model, values)
        return ShareEquations(
            estimates["share"],
            estimates["substitution"],
            goal,
            self._has_constant,
            scales,
            max_step,
        )

    def _create_estimate(
        self,
        shifts: FloatArray,
        equations: ShareEquations,
        is_open: Flags,
        estimator: RatioEstimator,
        warnings: list[str],
    ) -> Estimate:
        """The new constants follow from the shares and from the other parameters."""
        directions, responses = self._directions, equations.compute_parameter_responses()
        root = self.covariance_root + directions @ responses
        covariances = equations.compute_step_covariances()
        covariance = root @ root.T + directions @ covariances[1] @ directions.T
        covariances[1:] += responses @ responses.T
        measured = estimator.estimates[DIFFERENCE_NAME if self._targets is None else "share"]
        adjustments = self._create_rows("adjustment", shifts, covariances, measured, is_open)
        gaps = self._create_rows(
            "gap", equations.remaining_gaps, equations.compute_gap_covariances(), measured
        )
        gap = rows.describe_estimand("share minus its target", measured.caps)
        adjustment = Estimand(f"the adjustment that gives 0 for {gap.description}", gap.cap)
        tables = (
            ResultTable(
                "Adjustments of the utilities",
                ("mode",),
                tuple(itertools.compress(adjustments, self._has_constant)),
                {"adjustment": adjustment},
            ),
            ResultTable("Remaining gaps to the targets", ("mode",), tuple(gaps), {"gap": gap}),
        )
        warnings = warnings + rows.list_cap_warnings(measured.caps)
        values = np.array(self._shift_constants(shifts))
        errors = np.where(directions.any(axis=1), 1, self._skew_factors) * np.sqrt(
            np.diag(covariance)
        )
        estimate = msgspec.structs.replace(
            rows.create_estimate(tables, estimator.last_answer, warnings),
            parameters=tuple(values.tolist()),
            standard_errors=tuple(errors.tolist()),
            covariance=covariance[np.tril_indices(len(root))].astype("<f8").tobytes(),
        )
        is_open = (directions > 0) @ is_open | (directions < 0) @ is_open[:, ::-1]
        limits = values[:, None] + np.where(is_open, np.inf, INTERVAL_Z * errors[:, None]) * [-1, 1]
        return replace_intervals(
            estimate, {int(index): tuple(limits[index]) for index in np.flatnonzero(is_open.any(1))}
        )

    def _find_open_sides(self, equations: ShareEquations, unconfirmed_sets: Flags) -> Flags:
        """Return shape (mode_count, 2): whether an adjustment may have no lower or upper limit."""
        if equations.is_damped:
            return np.column_stack([equations.step < 0, equations.step > 0])
        has_reference = (unconfirmed_sets & ~self._has_constant).any(axis=1)
        is_open = (~unconfirmed_sets[has_reference]).any(0), unconfirmed_sets[~has_reference].any(0)
        return np.column_stack(is_open)

    def _create_rows(
        self,
        prefix: str,
        values: FloatArray,
        covariances: FloatArray,
        measured: RatioEstimate,
        is_open: Flags | None = None,
    ) -> list[ResultRow]:
        """covariances are those of `ShareEquations`. An open side of an interval is infinite."""
        table_rows, deviations = [], np.sqrt(np.diagonal(covariances, axis1=1, axis2=2).clip(0))
        for index, mode in enumerate(self.alternative_names):
            value, (noise, error, absence_error) = float(values[index]), deviations[:, index]
            margins = (
                [0.0, 0.0] if is_open is None else np.where(is_open[index], np.inf, 0).tolist()
            )
            lower, upper = rows.compute_interval(value, error, margins=margins)
            interval = rows.compute_interval(value, absence_error, margins=margins)
            row = rows.create_row(f"{prefix}.{mode}", [mode], value, noise, error)
            table_rows.append(
                msgspec.structs.replace(
                    row,
                    lower=lower,
                    upper=upper,
                    all_residents=interval if measured.has_absence else None,
                )
            )
        return table_rows

    def _list_warnings(self, equations: ShareEquations, uncertain_sets: Flags) -> list[str]:
        warnings = []
        errors = np.sqrt(np.diag(equations.compute_gap_covariances()[1]))
        if equations.is_damped and (np.abs(equations.remaining_gaps) > INTERVAL_Z * errors).any():
            index = int(np.argmax(np.abs(equations.remaining_gaps)))
            warnings.append(
                "the constants did not reach the shares, and this is the nearest model: the share "
                f"of {self.alternative_names[index]} misses its target by about "
                f"{equations.remaining_gaps[index]:+.3f}"
            )
        if len(uncertain_sets):
            smallest = uncertain_sets[np.argmin(uncertain_sets.sum(axis=1))]
            modes = " or ".join(itertools.compress(self.alternative_names, smallest))
            warnings.append(
                f"the target is not clearly below the share of the trips on which {modes} is "
                "available, so some adjustments have no limit on one side; check the target, or "
                "raise epsilon"
            )
        return warnings

    def _create_source(
        self, analysis: ModelAnalysis, diaries: Diaries, generator: np.random.Generator
    ) -> RatioSource:
        mode_count, indexes = len(self.alternative_names), self._groups.argmax(axis=1)
        accumulator = PredictionAccumulator(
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
        sums = accumulator.compute_sums([UNSEGMENTED])
        jacobians, gradients = np.split(sums.gradients["share"], [mode_count], axis=-1)
        first, second = np.triu_indices(mode_count, 1)
        # The matrix is symmetric, but its column for a mode without a constant is zero.
        entry_counts = 1.0 * self._has_constant[first] + self._has_constant[second]
        values = sums.values | {
            LENGTH_NAME: 1.0 * np.diff(diaries.offsets),
            "substitution": -(jacobians + jacobians.mT)[..., first, second] / entry_counts,
        }
        return RatioSource(self._ratios, ResidentSums(values, {"share": gradients}))


def find_constants(model: Model) -> FloatArray:
    """Return shape (parameter_count, alternative_count): what adds 1 to each alternative's utility.

    The column of an alternative is zero if it has no constant of its own that can change.
    """
    directions = np.zeros((len(model.parameters), len(model.alternatives)))
    for coefficient in model.coefficients:
        locations = coefficient.location, *coefficient.class_locations
        if coefficient.exponential_sign or any(item.is_fixed for item in locations):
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
            directions[[*map(model.parameters.index, locations)], index] = 1 / factors[index]
    return directions


def _group_modes(model: Model) -> Flags:
    """Return shape (group_count, mode_count): the modes that share an availability expression.

    One that every mode has only selects the trips.
    """
    conditions = [item.available for item in model.alternatives]
    distinct = filter(None, dict.fromkeys(conditions))
    groups = np.array([[item == other for other in conditions] for item in distinct], np.bool)
    groups = groups.reshape(-1, len(conditions))
    return groups[: 0 if groups.all() else None]


def _has_undefined_value(estimates: Mapping[str, RatioEstimate]) -> bool:
    return any(np.isnan(item.values).any() for item in estimates.values())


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


TASK_KIND = TaskKind(CalibrationTask, Calibration)

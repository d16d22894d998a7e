"""A fit that drops, merges or adds linear terms of an earlier one, as a search of one member.

The earlier fit's record is the base, so the job pays only for the differences from its scores.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.estimation.budget.forecast import forecast_cost
from choiceledger.estimation.inference import diagnostics
from choiceledger.estimation.inference.estimate import infer_optimum
from choiceledger.estimation.measurement.measurements import carry_measurements
from choiceledger.estimation.reuse import decode_record, get_record_source
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS, RHO_UNIT
from choiceledger.queries.records import Estimate, JobContext
from choiceledger.tasks.search.additions import add_terms
from choiceledger.tasks.search.base_fits import BaseFit, create_base_fit
from choiceledger.tasks.search.continuation import (
    continue_task,
    has_omitted_trips,
    is_worth_refitting,
    widen_for_changes,
)
from choiceledger.tasks.search.differences import choose_target_variance, fit_members
from choiceledger.tasks.search.members import PRECISION_TOLERANCE, FittedPoint, MemberSearch
from choiceledger.tasks.search.planner import MAX_RANKING_COST, MIN_BATCH_COST, ProcedurePlanner
from choiceledger.tasks.search.ranking import rank_members
from choiceledger.tasks.search.session import SearchSession
from choiceledger.tasks.search.statistics import Subspace
from choiceledger.tasks.search.unions import create_union_text, find_embedding

# The factor by which a base's standard errors may exceed the variant's precision.
_BASE_TOLERANCE = 1.04
# Of the base's variance, the least that the differences may add.
_ADDED_VARIANCE = 0.1
# An ordinary fit's typical cost on a real survey, over its forecast first budget.
_COLD_COST_RATIO = 4
# Of an ordinary fit's cost.
_TYPICAL_COST = 1 / 20
# Of the job's budget, the most for continuing the base.
_MAX_BASE_FRACTION = 3 / 4
_MAX_PASS_COUNT = 2
# Of the base's parameters. More added terms cost about as much as an ordinary fit.
_MAX_ADDED_FRACTION = 1 / 8


def create_variant_task(
    task: FitTask,
    record: bytes,
    is_extension: bool = False,
    labels: Mapping[str, Sequence[str]] | None = None,
) -> FitTask | None:
    """Return task as a variant of the fit that made record, if it can be one.

    That fit must be precise enough, unless task completes a job that was already its variant. One
    that left trips out may have needed columns that the variant does not, and an added term must
    leave no trip out. labels are as in `group_models`.
    """
    source = get_record_source(record)
    base_model, model = parse_model(source.model_text), parse_model(task.model_text)
    has_same_trips = set(base_model.column_names) <= set(model.column_names)
    has_same_trips |= not has_omitted_trips(source.estimate)
    if not (is_extension or (has_same_trips and _is_precise(source.estimate, task.precision))):
        return None
    if task.proposer != "surrogate" or task.iteration_count or model.mixing == "discrete":
        return None
    text: str | None = source.model_text
    if find_embedding(base_model, model) is None:
        text = (
            None
            if task.can_omit_trips
            else create_union_text(source.model_text, model, labels or {})
        )
        size = len(base_model.parameters)
        if not text or len(parse_model(text).parameters) - size > _MAX_ADDED_FRACTION * size:
            return None
    return msgspec.structs.replace(task, base_record=record, base_model_text=text)


def forecast_variant_cost(task: FitTask, context: JobContext) -> int:
    """A base that is more precise than task asks for does not raise the cost."""
    if not task.precision:
        return context.rho_units
    units = _forecast_difference_cost(task, context)
    if not _is_precise(get_record_source(task.base_record).estimate, task.precision):
        base_task = _continue_base(task, task.base_record, _choose_base_precision(task.precision))
        units += forecast_cost(base_task, context)
    return min(units, MAX_JOB_RHO_UNITS)


def _count_units(data: bytes) -> int:
    record = decode_record(data)
    assert record, "the record is of another version"
    return record.spent_units


def _forecast_difference_cost(task: FitTask, context: JobContext) -> int:
    cold_units = forecast_cost(_remove_base(task), context)
    units = min(_count_units(task.base_record), _COLD_COST_RATIO * cold_units)
    return max(math.ceil(_TYPICAL_COST * units), 1)


def _is_precise(estimate: Estimate, precision: float | None) -> bool:
    reached, _ = estimate.statistics.get("precision", (math.inf, 0.0))
    return estimate.converged and reached <= _BASE_TOLERANCE * (precision or 0)


def _remove_base(task: FitTask) -> FitTask:
    return msgspec.structs.replace(task, base_record=b"", base_model_text="")


def _choose_base_precision(precision: float | None) -> float:
    """A continued base leaves room for the differences' variance. Without a precision, return 0."""
    return math.sqrt(1 + (precision**2 - 1) / (1 + 3 * _ADDED_VARIANCE)) if precision else 0.0


def _continue_base(task: FitTask, record: bytes, precision: float) -> FitTask:
    text = get_record_source(record).model_text
    task = msgspec.structs.replace(_remove_base(task), model_text=text, precision=precision or None)
    return continue_task(task, record)


def _restore_base(
    data: bytes, subspace: Subspace, resident_count: int
) -> tuple[FittedPoint, BaseFit | None]:
    record, source = decode_record(data), get_record_source(data)
    assert record, "the record is of another version"
    model = parse_model(source.model_text)
    values = np.array([source.values[name] for name in model.parameter_names])
    context = JobContext(0, record.spent_units, resident_count, 1.0)
    session = FitSession(model, context, values, mean_weight=record.mean_weight, record=record)
    inference = infer_optimum(
        record.scales, carry_measurements(model, record.measurements), context
    )
    session.outcome = record.scales, inference
    root = FittedPoint(
        values,
        source.estimate,
        0,
        subspace.embedding @ values,
        record.mean_weight,
        record.changed_count,
        inference.active_fractions,
        data,
    )
    if source.estimate.progress < 1:
        return root, None
    return root, create_base_fit(session, source.estimate, subspace, record.changed_count)


class VariantPlanner(ProcedurePlanner):
    """The ledger's incumbent is the variant's, so the ledger decides its moves."""

    def __init__(self, task: FitTask, context: JobContext) -> None:
        self._task, self._model, self._estimate = task, parse_model(task.model_text), Estimate(0.0)
        self._union = parse_model(task.base_model_text)
        base_model = parse_model(get_record_source(task.base_record).model_text)
        embedding, base_embedding = (
            find_embedding(self._union, self._model),
            np.eye(len(base_model.parameters)),
        )
        self._has_additions = len(self._union.parameters) > len(base_embedding)
        if self._has_additions:
            base_embedding = 1.0 * np.equal.outer(
                self._union.parameter_names, base_model.parameter_names
            )
        assert embedding is not None, "the task is not from create_variant_task"
        self._subspace = Subspace(0, base_embedding)
        self._base_units = _count_units(task.base_record)
        self._embedding, self._checkpoint_record = embedding, b""
        self._root, self._base = _restore_base(
            task.base_record, self._subspace, context.resident_count
        )
        start = np.linalg.lstsq(embedding, self._root.union_values)[0].astype(np.float64)
        self._first_precision = 0.0
        if self._base and not self._has_additions:
            search = MemberSearch(0, self._model, self._base, embedding)
            self._first_precision = search.base_precision
            start = search.coordinates.convert_to_parameters(search.incumbent)
        start = start.clip(self._model.lower_bounds, self._model.upper_bounds)
        session = SearchSession(context, start, follows_member=True, record=task.base_record)
        super().__init__(session, self._run_fit())

    def _run_fit(self) -> Procedure[None]:
        """Continue the base while it is too noisy, or if the population has changed."""
        session, precision = self._session, self._task.precision
        reused_rho = self._base_units * RHO_UNIT
        # The variant's median parameter may be noisier than the base's.
        is_precise = _is_precise(self._root.estimate, precision) and not (
            precision and self._first_precision > PRECISION_TOLERANCE * precision
        )
        is_continued = not is_precise or self._is_outdated()
        for _ in range(_MAX_PASS_COUNT):
            if is_continued:
                yield from self._continue_base()
            point = yield from self._fit_variant(is_continued)
            if not (is_continued := bool(point.search) and self._is_outdated()):
                break
        reused_rho *= bool(point.search)
        estimate = widen_for_changes(session, point, point.estimate)
        statistics = estimate.statistics | ({"reused_rho": (reused_rho, 0.0)} if reused_rho else {})
        self._estimate = msgspec.structs.replace(
            estimate, statistics=statistics, record=point.record
        )

    def _is_outdated(self) -> bool:
        budget_ratio = _MAX_BASE_FRACTION * self._session.remaining_units / self._base_units
        return is_worth_refitting(self._session, self._root, budget_ratio)

    def _continue_base(self) -> Procedure[None]:
        """The differences must then detect as few extreme residents as the base does."""
        session, first_units = self._session, self._session.remaining_units
        precision = _choose_base_precision(self._task.precision)
        if precision and self._first_precision > 1 and self._base:
            reached, _ = self._root.estimate.statistics["precision"]
            ratio = (reached**2 - 1) / (self._first_precision**2 - 1)
            precision = math.sqrt(1 + (precision**2 - 1) * min(max(ratio, 1 / 2), 1))
        task = _continue_base(self._task, self._root.record, precision)
        rho_units = _MAX_BASE_FRACTION * first_units - MIN_BATCH_COST * self._base_units
        rho_units = max(rho_units, first_units / 3)
        self._root, self._base = yield from session.run_fit(task, self._subspace, rho_units, False)
        self._base_units += first_units - session.remaining_units

    def _fit_variant(self, is_continued: bool) -> Procedure[FittedPoint]:
        session, task = self._session, self._task
        base, min_cost = self._base, float(_forecast_difference_cost(task, session.context))
        if base and self._has_additions:
            fit_units = self._base_units if is_continued else min_cost / _TYPICAL_COST
            variance = float(np.diag(base.noise_covariance).mean())
            if task.precision:
                variance = (
                    (task.precision**2 - 1)
                    * float(np.diag(base.sampling_covariance).mean())
                    / (1 + 3 * _ADDED_VARIANCE)
                )
            base = yield from add_terms(session, base, self._union, variance, fit_units)
        if base:
            search = MemberSearch(0, self._model, base, self._embedding)
            search.incumbent = search.coordinates.convert_to_point(session.incumbent)
            target_variance = choose_target_variance(base, task.precision, _ADDED_VARIANCE)
            # Differences that cost more than an ordinary fit are no better than one.
            rho_units = min(session.remaining_units / 2, min_cost / _TYPICAL_COST)
            if is_continued:
                min_cost = MIN_BATCH_COST * self._base_units
                rho_units = min(0.95 * session.remaining_units, 2 * self._base_units)
            yield from fit_members(
                session, [search], target_variance, min_cost, rho_units, task.precision
            )
            if search.is_converged and not search.is_distant:
                point = search.create_point(self._root, task.precision)
                rho_units = min(
                    session.remaining_units,
                    MAX_RANKING_COST * min(max(session.spent_units, min_cost), 4 * min_cost),
                )
                [estimate], _ = yield from rank_members(session, [point], rho_units)
                return replace(point, estimate=estimate)
        subspace = Subspace(0, self._embedding)
        point, _ = yield from session.run_fit(_remove_base(task), subspace, session.remaining_units)
        # Its measurements lack the trips that only the base's model cannot use.
        return replace(point, record=b"") if has_omitted_trips(point.estimate) else point

    def _create_checkpoint(self, progress: float) -> Estimate:
        is_new = self._checkpoint_record is not self._root.record
        self._checkpoint_record = self._root.record
        return Estimate(progress, record=self._root.record * is_new)

    def _advance_progress(self, progress: float) -> float:
        return progress + (1 - progress) / 8

    def _create_estimate(self, *warnings: str) -> Estimate:
        if not warnings:
            return self._estimate
        estimate = diagnostics.create_failed_estimate(self._model, f"not converged: {warnings[0]}")
        return msgspec.structs.replace(estimate, record=self._root.record)

"""A fit of one restriction of an earlier fit's model, as a search of that one member.

The earlier fit's record is the base, so the job pays only for the differences from its scores.
"""

import math

import msgspec
import numpy as np

from choiceledger.estimation.budget.forecast import forecast_cost
from choiceledger.estimation.inference import diagnostics
from choiceledger.estimation.inference.estimate import infer_optimum
from choiceledger.estimation.reuse import decode_record
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries.records import Estimate, JobContext
from choiceledger.tasks.search.base_fits import create_base_fit
from choiceledger.tasks.search.differences import choose_target_variance, fit_members
from choiceledger.tasks.search.members import FittedPoint, MemberSearch
from choiceledger.tasks.search.planner import MAX_RANKING_COST, ProcedurePlanner
from choiceledger.tasks.search.ranking import rank_members
from choiceledger.tasks.search.session import SearchSession
from choiceledger.tasks.search.statistics import Subspace
from choiceledger.tasks.search.unions import find_embedding

# The factor by which a base's standard errors may exceed the variant's precision.
_PRECISION_TOLERANCE = 1.04
# Of the base's variance, the least that the differences may add.
_ADDED_VARIANCE = 0.1
# An ordinary fit's typical cost on a real survey, over its forecast first budget.
_COLD_COST_RATIO = 4
# Of an ordinary fit's cost.
_TYPICAL_COST = 1 / 20


def can_fit_variant(task: FitTask, base_text: str, base: Estimate) -> bool:
    """Return whether task's model is a restriction of the base's, which is precise enough.

    A base that left trips out may have needed columns that the variant does not.
    """
    precision = base.statistics.get("precision", (np.inf, 0.0))[0]
    if not (base.converged and precision <= _PRECISION_TOLERANCE * (task.precision or 0)):
        return False
    if task.proposer != "surrogate":
        return False
    base_model, model = parse_model(base_text), parse_model(task.model_text)
    has_same_trips = set(base_model.column_names) <= set(model.column_names)
    has_same_trips |= not any("trips were left out" in text for text in base.warnings)
    return has_same_trips and find_embedding(base_model, model) is not None


def create_variant_task(task: FitTask, base_text: str, base: Estimate) -> FitTask:
    summary = msgspec.structs.replace(base, covariance=b"", outage_covariance=b"", record=b"")
    return msgspec.structs.replace(
        task, base_record=base.record, base_model_text=base_text, base_estimate=summary
    )


def forecast_variant_cost(task: FitTask, context: JobContext) -> int:
    """A base that is more precise than task asks for does not raise the cost."""
    record, cold_units = decode_record(task.base_record), forecast_cost(_remove_base(task), context)
    units = min(record.spent_units if record else 0, _COLD_COST_RATIO * cold_units)
    return max(math.ceil(_TYPICAL_COST * units), 1)


def _remove_base(task: FitTask) -> FitTask:
    return msgspec.structs.replace(task, base_record=b"", base_model_text="", base_estimate=None)


class VariantPlanner(ProcedurePlanner):
    """The ledger's incumbent is the variant's, so the ledger decides its moves."""

    def __init__(self, task: FitTask, context: JobContext) -> None:
        record, estimate = decode_record(task.base_record), task.base_estimate
        base_model, self._model = parse_model(task.base_model_text), parse_model(task.model_text)
        embedding = find_embedding(base_model, self._model)
        assert record and estimate and embedding is not None, "can_fit_variant was not checked"
        values = np.array([task.start_values[name] for name in base_model.parameter_names])
        earlier_context = JobContext(0, record.spent_units, context.resident_count, 1.0)
        earlier = FitSession(base_model, earlier_context, values, mean_weight=record.mean_weight)
        earlier.record = record
        earlier.outcome = (
            record.scales,
            infer_optimum(record.scales, record.measurements, earlier_context),
        )
        subspace = Subspace(0, np.eye(len(values)))
        base = create_base_fit(earlier, estimate, subspace, record.changed_count)
        assert base, "a converged fit has standard errors"
        self._task, self._base_units, self._estimate = task, record.spent_units, Estimate(0.0)
        self._root = FittedPoint(values, estimate, 0, values, record.mean_weight)
        self._search = MemberSearch(0, self._model, base, embedding)
        start = self._search.coordinates.convert_to_parameters(self._search.incumbent)
        super().__init__(SearchSession(context, start, follows_member=True), self._run_fit())

    def _run_fit(self) -> Procedure[None]:
        session, search, base = self._session, self._search, self._search.base
        target_variance = choose_target_variance(base, self._task.precision, _ADDED_VARIANCE)
        min_cost = forecast_variant_cost(self._task, session.context)
        # Differences that cost more than an ordinary fit are no better than one.
        rho_units = min(session.remaining_units / 2, min_cost / _TYPICAL_COST)
        yield from fit_members(session, [search], target_variance, min_cost, rho_units)
        if search.is_distant or not search.is_converged:
            task, subspace = _remove_base(self._task), Subspace(0, search.embedding)
            point, _ = yield from session.run_fit(task, subspace, session.remaining_units)
            self._estimate = point.estimate
            return
        point = search.create_point(
            self._root, session.context.resident_count, self._task.precision
        )
        rho_units = MAX_RANKING_COST * max(session.spent_units, min_cost)
        [estimate], _ = yield from rank_members(session, [point], rho_units)
        statistics = estimate.statistics | {"reused_rho": (self._base_units * RHO_UNIT, 0.0)}
        self._estimate = msgspec.structs.replace(estimate, statistics=statistics)

    def _advance_progress(self, progress: float) -> float:
        return progress + (1 - progress) / 8

    def _create_estimate(self, *warnings: str) -> Estimate:
        if warnings:
            return diagnostics.create_failed_estimate(self._model, f"not converged: {warnings[0]}")
        return self._estimate

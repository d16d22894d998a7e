"""A fit from start to end, and its adapter to the operators' `Planner` protocol."""

import logging
import math
from collections.abc import Iterable
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.estimation.budget import targets
from choiceledger.estimation.budget.allocation import Allocation
from choiceledger.estimation.budget.funding import compute_budget_deficit
from choiceledger.estimation.budget.schedule import MAX_BUDGET_GROWTH, compute_needed_budget
from choiceledger.estimation.budget.usable_count import check_usable_count
from choiceledger.estimation.inference import diagnostics
from choiceledger.estimation.inference.correlations import add_correlation_table
from choiceledger.estimation.inference.disagreement import report_disagreement
from choiceledger.estimation.inference.estimand import count_capped_residents, describe_estimand
from choiceledger.estimation.inference.log_likelihoods import compute_fit_statistics
from choiceledger.estimation.inference.population_changes import widen_estimate
from choiceledger.estimation.measurement.repetition import prepare_repetition
from choiceledger.estimation.measurement.rounds import (
    Estimation,
    commit_estimate,
    estimate_optimum,
    repeat_estimation,
    restore_estimation,
)
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.nonlinear.driver import run_nonlinear_fit
from choiceledger.estimation.nonlinear.equivalent_solutions import reanchor_atlas
from choiceledger.estimation.nonlinear.global_search import search_surface
from choiceledger.estimation.nonlinear.linear_search import (
    align_coordinates,
    search_linear_parameters,
)
from choiceledger.estimation.nonlinear.near_rivals import reject_near_rivals
from choiceledger.estimation.reuse import (
    FitRecord,
    decode_record,
    encode_record,
    is_record_readable,
)
from choiceledger.estimation.search.classes import (
    ClassShares,
    measure_model_scales,
    report_classes,
    search_classes,
)
from choiceledger.estimation.search.given_starts import check_given_start
from choiceledger.estimation.search.grids import create_null_parameters
from choiceledger.estimation.search.optimizer import search_optimum
from choiceledger.estimation.search.plain_annealing import run_plain_annealing
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.specification import parse_model
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries.minimum import SHORTFALL_REASON
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, JobContext, QueryPlan, StepResult

logger = logging.getLogger(__name__)

_TOO_NOISY = "too noisy to interpret: {}"
# A budget that rises by this factor measures the scales again. They may take this share of it.
_RESCALING_RATIO, _MAX_SCALING_BUDGET_FRACTION = 4, 1 / 6
# A continued fit that is precise enough already spends this fraction of its earlier cost. For that
# and its last move, the earlier cost counts as at most this multiple of a new fit's first budget.
_MIN_CONTINUATION_FRACTION, _MAX_FINAL_RATIO = 0.06, 4
_MAX_PROGRESS = 0.99


def run_fit(session: FitSession, task: FitTask) -> Procedure[Estimate]:
    model = session.model
    if record := session.record:
        estimation = restore_estimation(session, record.scales, record.measurements)
        estimation = yield from _continue_estimation(session, record.scales, estimation)
        return (yield from _finish_fit(session, record.scales, record.class_shares, estimation))
    scales = yield from _measure_funded_scales(session, task)
    if not (yield from check_usable_count(session, scales.active)):
        template = f"too few residents have usable trips: {SHORTFALL_REASON} (stopped early)"
        return diagnostics.create_failed_estimate(model, template)
    if task.proposer == "plain":
        return (yield from run_plain_annealing(session, scales))
    if diagnostics.has_unusable_trips(scales.unusable) and not scales.is_scale_known.any():
        return _stop_early(session, scales, "too few usable trips to estimate: {} (stopped early)")
    if (deficit := compute_budget_deficit(session, scales.trip_count, scales.active_fraction)) > 1:
        advice = diagnostics.advise_epsilon(session.context.rho_units, deficit)
        return _stop_early(session, scales, f"{_TOO_NOISY} (stopped early; {advice})")
    scales = yield from check_given_start(session, scales)
    if isinstance(classes := (yield from search_classes(session, task, scales)), str):
        return _stop_early(session, scales, classes)
    scales, class_shares = classes
    if isinstance(linear := (yield from search_linear_parameters(session, scales)), str):
        return _stop_early(session, scales, linear)
    scales = linear
    if session.atlas:
        search = yield from search_surface(session, session.atlas, scales)
        if search is None:
            # The driver runs the fit again, with the shapes of the weak terms held.
            return _stop_early(session, scales, diagnostics.UNCONVERGED)
        scales, search = align_coordinates(session, session.atlas, scales, search)
    else:
        search = yield from search_optimum(session, scales)
    scales, point, basis = scales.convert_to_search(search.point, search.basis)
    search = replace(search, point=point, basis=basis)
    session.record = record = FitRecord(scales, [], class_shares)
    estimation = yield from estimate_optimum(session, scales, search, record.measurements)
    if session.atlas:
        yield from reject_near_rivals(session, session.atlas, scales, estimation.inference)
    return (yield from _finish_fit(session, scales, class_shares, estimation))


def _measure_funded_scales(session: FitSession, task: FitTask) -> Procedure[Scales]:
    """With a target precision, raise the budget to what the diaries' lengths show that it needs.

    The scales are measured again if that is much more, or once if noise has hidden an attribute.
    """
    is_first = True
    while True:
        session.mean_weight, old_units = 1.0, session.context.rho_units
        scales = yield from measure_model_scales(session, task)
        if not (precision := session.target_precision):
            return scales
        units = targets.forecast_budget(
            session, precision, scales.trip_count, scales.active_fraction
        )
        is_hidden = is_first and not scales.is_scale_known[scales.is_rare].all()
        session.set_budget(max(units, is_hidden * 2 * _RESCALING_RATIO * old_units))
        if session.context.rho_units < _RESCALING_RATIO * old_units:
            session.set_budget(max(units, session.spent_units / _MAX_SCALING_BUDGET_FRACTION))
            return scales
        is_first = False


def _continue_estimation(
    session: FitSession, scales: Scales, estimation: Estimation
) -> Procedure[Estimation]:
    """Run a continued fit's first rounds, which also repeat its tests."""
    if precision := session.target_precision:
        need = compute_needed_budget(session, estimation.inference, precision, Allocation())
        spent_units = session.spent_units
        floor = spent_units * (1 + _MIN_CONTINUATION_FRACTION * session.own_fraction)
        session.set_budget(np.clip(need, floor, MAX_BUDGET_GROWTH * spent_units))
    return (yield from repeat_estimation(session, scales, estimation))


def _stop_early(session: FitSession, scales: Scales, template: str) -> Estimate:
    estimate = diagnostics.create_failed_estimate(session.model, template)
    return diagnostics.report_unusable_trips(estimate, scales.unusable)


def _finish_fit(
    session: FitSession, scales: Scales, class_shares: ClassShares | None, estimation: Estimation
) -> Procedure[Estimate]:
    """Measure further while that is useful, move to the estimate, and report it."""
    model, releases = session.model, None
    is_repeated = prepare_repetition(session, scales, estimation)
    while True:
        while is_repeated:
            estimation = yield from repeat_estimation(session, scales, estimation)
            is_repeated = prepare_repetition(session, scales, estimation)
        inference, estimate = estimation.inference, estimation.estimate
        if session.atlas:
            reanchor_atlas(session.atlas)
            session.atlas.unbounded_position = inference.unprojected_point[session.atlas.indices]
        # The log-likelihood of a nearby point is better than a much noisier one.
        earlier = releases if session.remaining_fraction < session.final_fraction / 2 else None
        releases = yield from commit_estimate(session, scales, inference)
        releases = releases and (earlier or releases)
        # The last move's own query may be the first to show a departure.
        if not (is_repeated := prepare_repetition(session, scales, estimation)):
            break
    if releases is None:
        return _stop_early(session, scales, diagnostics.UNCONVERGED)
    if warning := diagnostics.diagnose_undefined_utilities(releases):
        return _stop_early(session, scales, warning)
    errors = inference.derivatives.negative_hessian.compute_relative_errors()
    has_other_cause = any(estimate.standard_errors) or diagnostics.has_wrong_sign(estimate)
    if np.mean(errors > TUNING.max_hessian_error) > 1 / 2 and not has_other_cause:
        # Collinearity would leave most directions resolved.
        advice = diagnostics.advise_epsilon(session.context.rho_units, 1.0)
        estimate = diagnostics.create_failed_estimate(model, f"{_TOO_NOISY} ({advice})")
    score = estimation.measurements[-1].releases["score"]
    estimate = report_disagreement(
        estimate, model, scales, inference, score, session.context.resident_count
    )
    late_share = session.changed_share - inference.derivatives.changed_share
    estimate = widen_estimate(
        estimate, late_share, inference.active_fractions, session.context.resident_count
    )
    statistics = compute_fit_statistics(releases, session) | estimate.statistics
    context, session.outcome = session.context, (scales, inference)
    capped_count = count_capped_residents(context.rho_units, context.resident_count)
    statistics["capped_resident_count"] = float(capped_count), 0.0
    if estimate.converged:
        statistics["log_likelihood_shortfall"] = inference.optimality_gap
    if session.record and session.record.spent_units:
        statistics["reused_rho"] = session.record.spent_units * RHO_UNIT, 0.0
    warnings = estimate.warnings
    if any(estimate.standard_errors):
        statistics["precision"] = targets.measure_precision(inference), 0.0
        warnings += targets.describe_shortfall(session, inference)
    estimate = msgspec.structs.replace(
        estimate, statistics=statistics, estimand=describe_estimand(capped_count), warnings=warnings
    )
    estimate = report_classes(session, class_shares, estimate)
    return diagnostics.report_unusable_trips(estimate, releases["unusable"])


class FitPlanner:
    """Drives `run_fit` with the recorded results. With keeps_record, a later job can continue."""

    _plan: QueryPlan

    def __init__(self, task: FitTask, context: JobContext, keeps_record: bool = False) -> None:
        self._task, self._model = task, parse_model(task.model_text)
        self._keeps_record = keeps_record
        self._step_count, self._round_count, self._progress = 0, 0, 0.0
        incumbent = create_null_parameters(self._model)
        if is_record_readable(task.base_record):
            incumbent = np.array([task.start_values[x] for x in self._model.parameter_names])
        self._start_fit(task, context, incumbent)

    @property
    def session(self) -> FitSession:
        return self._session

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        # A voided query is charged without a result, and other jobs can lower a cap. So less may
        # be left than the fit has planned for.
        planned_units = max(self._session.remaining_units, self._plan.rho_units)
        rho_units = self._plan.rho_units * min(remaining_rho_units, planned_units) // planned_units
        rho_units = min(max(rho_units, 1), remaining_rho_units)
        return msgspec.structs.replace(self._plan, rho_units=rho_units)

    def propose_independent_queries(self) -> Iterable[QueryPlan]:
        """Return the queries that follow that of propose_query, in order, whatever the results."""
        return self._session.independent_plans

    def record_result(self, result: StepResult) -> Estimate:
        estimate = self._advance_fit(result)
        session = self._session
        if not (self._keeps_record and session.record):
            return estimate
        # The ledger keeps the latest record, so a cancelled job loses none of its rounds.
        count, self._round_count = self._round_count, len(session.record.measurements)
        if estimate.progress < 1 and count == self._round_count:
            return estimate
        record = replace(
            session.record,
            spent_units=session.spent_units,
            mean_weight=session.mean_weight,
            changed_share=session.changed_share,
            changed_count=session.changed_count,
        )
        return msgspec.structs.replace(estimate, record=encode_record(record))

    def _advance_fit(self, result: StepResult) -> Estimate:
        self._step_count += 1
        try:
            with np.errstate(all="raise", under="ignore"):
                if _is_same_query(result.plan, self._plan):
                    self._plan = self._procedure.send(result)
                elif result.remaining_rho_units:
                    self._restart_fit(result)
        except StopIteration as stop:
            return add_correlation_table(self._model, self._session.incumbent, stop.value)
        except (ArithmeticError, np.linalg.LinAlgError) as error:
            # The query is already charged, so it is recorded as the job's last step.
            logger.exception("The fit met a numerical error at step %d", self._step_count)
            template = f"stopped by a numerical error, which the operators' logs show: {error}"
            return diagnostics.create_failed_estimate(self._model, template)
        if self._step_count == self._task.iteration_count or result.remaining_rho_units == 0:
            return diagnostics.create_failed_estimate(self._model, diagnostics.UNCONVERGED)
        if self._task.iteration_count:
            self._progress = self._step_count / self._task.iteration_count
        else:
            # The queries' costs grow about linearly.
            progress = math.sqrt(self._session.spent_fraction)
            self._progress = min(max(self._progress, progress), _MAX_PROGRESS)
        return Estimate(self._progress, standard_errors=self._session.standard_errors)

    def _start_fit(self, task: FitTask, context: JobContext, incumbent: FloatArray) -> None:
        step_count = (task.iteration_count or math.inf) - self._step_count
        has_derivatives = task.proposer == "newton"
        self._session = FitSession(
            self._model,
            context,
            incumbent,
            step_count,
            has_derivatives,
            self._step_count == 0,
            self._step_count > 0,
        )
        session = self._session
        session.target_precision, session.keeps_record = task.precision, self._keeps_record
        if record := decode_record(task.base_record):
            _restore_session(session, record)
        elif task.precision:
            session.set_budget(targets.forecast_budget(session, task.precision))
        self._procedure = run_nonlinear_fit(run_fit, self._session, task)
        self._plan = next(self._procedure)

    def _restart_fit(self, result: StepResult) -> None:
        """Start again from the incumbent, after a query that this planner would not have asked.

        Another release asked it, or a leader whose rounding took another branch.
        """
        incumbent = result.plan.get_candidates()[result.accepted_index].tolist()
        values = dict(zip(self._model.parameter_names, incumbent, strict=True))
        self._start_fit(
            msgspec.structs.replace(self._task, start_values=values, start_covariance=b""),
            replace(self._session.context, rho_units=result.remaining_rho_units),
            np.array(incumbent),
        )


def _restore_session(session: FitSession, record: FitRecord) -> None:
    """The budget is then the earlier job's cost and this job's together."""
    changed_count = max(session.changed_count - record.changed_count, 0)
    session.changed_share = record.changed_share + changed_count / session.context.resident_count
    session.record, session.mean_weight = record, record.mean_weight
    precision = session.target_precision
    own_units = targets.forecast_budget(session, precision) if precision else session.cap_units
    session.own_fraction = min(_MAX_FINAL_RATIO * own_units / record.spent_units, 1)
    session.spent_units = record.spent_units
    session.set_budget(record.spent_units if session.target_precision else session.cap_units)


def _is_same_query(recorded: QueryPlan, proposed: QueryPlan) -> bool:
    """Return whether the two differ only by rounding."""
    actual, expected = recorded.get_candidates(), proposed.get_candidates()
    return (
        _describe_blocks(recorded) == _describe_blocks(proposed)
        and actual.shape == expected.shape
        and np.allclose(actual, expected, 1e-5, np.ptp(expected[len(expected) > 1 :], axis=0) / 64)
    )


def _describe_blocks(plan: QueryPlan) -> list[tuple[str, int, int]]:
    try:
        blocks = decode_statistic(plan.statistic).blocks
    except msgspec.DecodeError:
        return []
    return [(block.name, block.size, block.layer_count) for block in blocks]

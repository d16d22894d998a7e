"""A fit from start to end, and its adapter to the operators' `Planner` protocol."""

import logging
import math
from collections.abc import Iterable
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.estimation.budget.funding import compute_budget_deficit
from choiceledger.estimation.budget.usable_count import check_usable_count
from choiceledger.estimation.inference import diagnostics
from choiceledger.estimation.inference.correlations import add_correlation_table
from choiceledger.estimation.inference.disagreement import report_disagreement
from choiceledger.estimation.inference.estimand import count_capped_residents, describe_estimand
from choiceledger.estimation.inference.log_likelihoods import compute_fit_statistics
from choiceledger.estimation.inference.population_changes import widen_estimate
from choiceledger.estimation.measurement.rounds import (
    commit_estimate,
    estimate_optimum,
    is_repetition_useful,
    repeat_estimation,
)
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.nonlinear.driver import run_nonlinear_fit
from choiceledger.estimation.nonlinear.global_search import search_surface
from choiceledger.estimation.nonlinear.linear_search import (
    align_coordinates,
    search_linear_parameters,
)
from choiceledger.estimation.nonlinear.near_rivals import reject_near_rivals
from choiceledger.estimation.search.classes import (
    measure_model_scales,
    report_classes,
    search_classes,
)
from choiceledger.estimation.search.given_starts import check_given_start
from choiceledger.estimation.search.ladders import create_null_parameters
from choiceledger.estimation.search.optimizer import search_optimum
from choiceledger.estimation.search.plain_annealing import run_plain_annealing
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.specification import parse_model
from choiceledger.queries.minimum import SHORTFALL_REASON
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, JobContext, QueryPlan, StepResult

logger = logging.getLogger(__name__)

_TOO_NOISY = "too noisy to interpret: {}"


def run_fit(session: FitSession, task: FitTask) -> Procedure[Estimate]:
    model = session.model
    scales = yield from measure_model_scales(session, task)
    if not (yield from check_usable_count(session, scales.active)):
        template = f"too few residents have usable trips: {SHORTFALL_REASON} (stopped early)"
        return diagnostics.create_failed_estimate(model, template)
    if task.proposer == "plain":
        return (yield from run_plain_annealing(session, scales))

    def stop_early(template: str) -> Estimate:
        estimate = diagnostics.create_failed_estimate(model, template)
        return diagnostics.report_unusable_trips(estimate, scales.unusable)

    if diagnostics.has_unusable_trips(scales.unusable) and not scales.is_scale_known.any():
        return stop_early("too few usable trips to estimate: {} (stopped early)")
    if (deficit := compute_budget_deficit(session, scales.trip_count, scales.active_fraction)) > 1:
        advice = diagnostics.advise_epsilon(session.context.rho_units, deficit)
        return stop_early(f"{_TOO_NOISY} (stopped early; {advice})")
    scales = yield from check_given_start(session, scales)
    scales, class_shares = yield from search_classes(session, task, scales)
    scales = yield from search_linear_parameters(session, scales)
    if session.atlas:
        search = yield from search_surface(session, session.atlas, scales)
        if search is None:
            # The driver runs the fit again, with the shapes of the weak terms held.
            return stop_early(diagnostics.UNCONVERGED)
        scales, search = align_coordinates(session, session.atlas, scales, search)
    else:
        search = yield from search_optimum(session, scales)
    scales, point, basis = scales.straighten_coordinates(search.point, search.basis)
    search = replace(search, point=point, basis=basis)
    estimation = yield from estimate_optimum(session, scales, search)
    if session.atlas:
        yield from reject_near_rivals(session, session.atlas, scales, estimation.inference)
    releases = None
    while True:
        if is_repetition_useful(session, estimation):
            estimation = yield from repeat_estimation(session, scales, estimation)
        inference, estimate = estimation.inference, estimation.estimate
        if session.atlas:
            session.atlas.unbounded_position = inference.unprojected_point[session.atlas.indices]
        # The log-likelihood of a nearby point is better than a much noisier one.
        earlier = releases if session.remaining_share < session.final_share / 2 else None
        releases = yield from commit_estimate(session, scales, inference)
        releases = releases and (earlier or releases)
        # The last move's own query may be the first to show a departure.
        if not is_repetition_useful(session, estimation):
            break
    if releases is None:
        return stop_early(diagnostics.UNCONVERGED)
    if warning := diagnostics.diagnose_undefined_utilities(releases):
        return stop_early(warning)
    errors = inference.derivatives.negative_hessian.compute_relative_errors()
    has_other_cause = any(estimate.standard_errors) or diagnostics.has_wrong_sign(estimate)
    if np.mean(errors > TUNING.max_hessian_error) > 1 / 2 and not has_other_cause:
        # Collinearity would leave most directions resolved.
        advice = diagnostics.advise_epsilon(session.context.rho_units, 1.0)
        estimate = diagnostics.create_failed_estimate(model, f"{_TOO_NOISY} ({advice})")
    estimate = report_disagreement(
        estimate, model, scales, inference, session.context.resident_count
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
    estimand = describe_estimand(capped_count)
    estimate = msgspec.structs.replace(estimate, statistics=statistics, estimand=estimand)
    estimate = report_classes(session, class_shares, estimate)
    return diagnostics.report_unusable_trips(estimate, releases["unusable"])


class FitPlanner:
    """Drives `run_fit` with the recorded results."""

    _plan: QueryPlan

    def __init__(self, task: FitTask, context: JobContext) -> None:
        self._task, self._model = task, parse_model(task.model_text)
        self._step_count, self._progress = 0, 0.0
        self._start_fit(task, context, create_null_parameters(self._model))

    @property
    def session(self) -> FitSession:
        return self._session

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        # A voided query is charged without a result, so less may be left than the fit knows.
        rho_units = self._plan.rho_units * remaining_rho_units // self._known_rho_units
        rho_units = min(max(rho_units, 1), remaining_rho_units)
        return msgspec.structs.replace(self._plan, rho_units=rho_units)

    def propose_independent_queries(self) -> Iterable[QueryPlan]:
        """Return the queries that follow that of propose_query, in order, whatever the results."""
        return self._session.independent_plans

    def record_result(self, result: StepResult) -> Estimate:
        self._step_count += 1
        self._known_rho_units = result.remaining_rho_units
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
            self._progress = max(self._progress, math.sqrt(1 - self._session.remaining_share))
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
        self._known_rho_units = context.rho_units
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

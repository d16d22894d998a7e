"""Plans a fit: the scale query, and then the steps of the chosen proposer."""

from contextlib import suppress

import numpy as np

from choiceledger.model.specification import parse_model
from choiceledger.search.fit_statistics import (
    Measurement,
    ScaleStatistic,
    decode_statistic,
    unpack_blocks,
)
from choiceledger.search.plain_search import PlainSearch
from choiceledger.search.records import Estimate, FitTask, JobContext, QueryPlan, StepResult
from choiceledger.search.scales import estimate_scales, propose_scale_query
from choiceledger.search.surrogate_search import SurrogateSearch
from choiceledger.search.verdict import create_unconverged_estimate, report_unusable_trips

# Sums that fit no quadratic can make the matrices overflow or turn singular. The job then ends
# as not converged. It must not raise, because every operator would replay the same steps.
_NUMERICAL_ERRORS = (ArithmeticError, np.linalg.LinAlgError)


class FitPlanner:
    def __init__(self, task: FitTask, context: JobContext) -> None:
        self._task, self._context = task, context
        self._model = parse_model(task.model_text)
        self._incumbent = self._model.start_values
        self._search: SurrogateSearch | PlainSearch | None = None
        self._unusable: Measurement | None = None
        self._has_failed = False
        self._step_count = 0

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        model, context = self._model, self._context
        if self._search is None:
            start = [
                self._task.start_values.get(item.name, item.value) for item in model.parameters
            ]
            return propose_scale_query(model, np.array(start), context, remaining_rho_units)
        if not self._has_failed:
            with suppress(*_NUMERICAL_ERRORS), np.errstate(all="raise", under="ignore"):
                return self._search.propose_query(self._incumbent, remaining_rho_units)
        # A job can end only with a step, so ask the cheapest query that keeps the incumbent.
        return propose_scale_query(model, self._incumbent, context, 1)

    def record_result(self, result: StepResult) -> Estimate:
        self._step_count += 1
        estimate = self._advance_search(result)
        assert self._unusable is not None
        return (
            report_unusable_trips(estimate, self._unusable) if estimate.progress == 1 else estimate
        )

    def _advance_search(self, result: StepResult) -> Estimate:
        self._incumbent = result.plan.get_candidates()[result.accepted_index].astype(np.float64)
        if self._search is None:
            return self._start_search(result)
        self._has_failed |= isinstance(decode_statistic(result.plan.statistic), ScaleStatistic)
        if not self._has_failed:
            with suppress(*_NUMERICAL_ERRORS), np.errstate(all="raise", under="ignore"):
                return self._search.record_result(result, self._incumbent)
        self._has_failed = True
        iteration_count = self._task.iteration_count or 0
        if self._step_count < iteration_count and result.remaining_rho_units > 0:
            return Estimate(self._step_count / iteration_count)
        return create_unconverged_estimate(self._model, {})

    def _start_search(self, result: StepResult) -> Estimate:
        model, task = self._model, self._task
        measurements = unpack_blocks(decode_statistic(result.plan.statistic).blocks, result)
        self._unusable = measurements["unusable"]
        scales = estimate_scales(model, task, measurements["histograms"])
        search_type = PlainSearch if task.proposer == "plain" else SurrogateSearch
        self._search = search_type(model, task, self._context, scales)
        if task.iteration_count == 1 or result.remaining_rho_units == 0:
            return create_unconverged_estimate(model, {})
        return Estimate(1 / task.iteration_count if task.iteration_count else 0.01)

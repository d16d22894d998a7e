"""The task `fit`: validates it, and hands it to the estimator."""

import math

import msgspec
import numpy as np

from choiceledger.estimation.budget.forecast import forecast_cost
from choiceledger.estimation.measurement.resident_statistics import (
    FitVectorSource,
    ResidentStatistics,
)
from choiceledger.estimation.planner import FitPlanner
from choiceledger.estimation.search.classes import ClassStatistics
from choiceledger.estimation.task import FitTask
from choiceledger.likelihood import create_likelihood
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import ModelError, parse_model
from choiceledger.queries.records import JobContext, Planner
from choiceledger.tasks.common.models import find_choice_trips, has_selection, merge_column_names
from choiceledger.tasks.handlers import Flags, TaskHandler, TaskKind, VectorSource
from choiceledger.tasks.search.variant import VariantPlanner, forecast_variant_cost
from choiceledger.tasks.search.vectors import SearchVectorSource

MAX_ITERATION_COUNT = 10_000


class Fit(TaskHandler):
    def __init__(self, task: FitTask) -> None:
        self._task, self._model = task, parse_model(task.model_text)
        _validate_settings(task)
        if task.proposer == "newton" and not self._model.is_standard:
            raise ModelError(
                f"the proposer {task.proposer!r} cannot fit nests, nonlinear terms, correlations "
                "or classes"
            )
        if math.isinf(self._model.max_weight):
            raise ModelError(
                f"the weight {self._model.weight_column!r} has no maximum in a data dictionary; "
                "give max_weight in the model file"
            )
        self.parameter_names = self._model.parameter_names
        base_model = parse_model(task.base_model_text or task.model_text)
        self.column_names = merge_column_names(self._model.column_names + base_model.column_names)
        self.selects_residents = has_selection(self._model) or task.can_omit_trips

    def find_usable_trips(self, diaries: Diaries) -> Flags:
        return find_choice_trips(self._model, diaries)

    def create_planner(self, context: JobContext, earlier_step_count: int = 0) -> Planner:
        task = self._task
        if task.base_model_text:
            return VariantPlanner(task, context)
        if task.iteration_count:
            iteration_count = max(task.iteration_count - earlier_step_count, 1)
            task = msgspec.structs.replace(task, iteration_count=iteration_count)
        return FitPlanner(task, context, keeps_record=True)

    def forecast_cost(self, context: JobContext) -> int:
        if self._task.base_model_text:
            return forecast_variant_cost(self._task, context)
        return forecast_cost(self._task, context)

    def create_vector_source(
        self, diaries: Diaries, generator: np.random.Generator
    ) -> VectorSource:
        if self._task.base_model_text:
            return SearchVectorSource([parse_model(self._task.base_model_text)], diaries, generator)
        if self._task.proposer != "newton":
            likelihood = create_likelihood(self._model, diaries, generator)
            has_classes = self._model.mixing == "discrete"
            return FitVectorSource(
                likelihood, ClassStatistics if has_classes else ResidentStatistics
            )
        # Both load Numba.
        from choiceledger.estimation.measurement.analytic_statistics import AnalyticStatistics
        from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator

        evaluator = LikelihoodEvaluator(self._model, diaries, generator)
        return FitVectorSource(evaluator, AnalyticStatistics)


def _validate_settings(task: FitTask) -> None:
    if task.iteration_count is not None and not 1 <= task.iteration_count <= MAX_ITERATION_COUNT:
        raise ModelError(f"iterations={task.iteration_count} is outside [1, {MAX_ITERATION_COUNT}]")
    if task.precision and (task.iteration_count or task.proposer == "plain"):
        raise ModelError("--iterations and the proposer 'plain' need --epsilon without --precision")
    for name, value in task.start_values.items():
        if not abs(value) < 1e30:
            raise ModelError(f"the start value {value} of {name!r} is not a finite number")
    expected_size = 8 * math.comb(len(task.start_values) + 1, 2)
    if len(task.start_covariance) not in (0, expected_size):
        raise ModelError(
            f"start_covariance has {len(task.start_covariance)} bytes; "
            f"{len(task.start_values)} start values require {expected_size}"
        )


TASK_KIND = TaskKind(FitTask, Fit)

"""The entry points through which operators validate and plan every kind of task."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

from choiceledger.estimation.budget.forecast import Forecast, forecast_fit
from choiceledger.queries import records
from choiceledger.queries.minimum import MINIMUM_RESIDENT_COUNT
from choiceledger.queries.records import FitTask, JobContext, Planner, Task
from choiceledger.tasks.calibrate.handler import Calibration
from choiceledger.tasks.common.minimum_count import MinimumCountPlanner
from choiceledger.tasks.compare.handler import Comparison
from choiceledger.tasks.elasticities.handler import Elasticities
from choiceledger.tasks.fit.handler import Fit
from choiceledger.tasks.handlers import TaskDescription, TaskHandler
from choiceledger.tasks.predict.handler import Prediction
from choiceledger.tasks.screen.handler import Screening
from choiceledger.tasks.tabulate.handler import Tabulation
from choiceledger.tasks.validate.handler import Validation

__all__ = ["Forecast", "TaskDescription", "create_planner", "describe_task", "forecast_precision"]

_HANDLER_TYPES: dict[type[Task], Callable[[Any], TaskHandler]] = {
    records.FitTask: Fit,
    records.PredictionTask: Prediction,
    records.ElasticityTask: Elasticities,
    records.ComparisonTask: Comparison,
    records.ValidationTask: Validation,
    records.CalibrationTask: Calibration,
    records.ScreeningTask: Screening,
    records.TabulationTask: Tabulation,
}


def describe_task(task: Task) -> TaskHandler:
    """Validate task, or raise ModelError."""
    return _HANDLER_TYPES[type(task)](task)


def create_planner(task: Task, context: JobContext) -> Planner:
    handler, context = describe_task(task), _apply_minimums(context)
    if handler.counts_residents:
        return MinimumCountPlanner(handler, context)
    return handler.create_planner(context)


def forecast_precision(task: FitTask, context: JobContext) -> Forecast:
    return forecast_fit(task, _apply_minimums(context))


def _apply_minimums(context: JobContext) -> JobContext:
    """Return context with at least the smallest cohort and budget that a query can have."""
    return replace(
        context,
        resident_count=max(context.resident_count, MINIMUM_RESIDENT_COUNT),
        rho_units=max(context.rho_units, 1),
    )

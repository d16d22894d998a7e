"""The entry points through which operators validate and plan every kind of task."""

from dataclasses import replace

import msgspec

from choiceledger.dictionary.tasks import Task
from choiceledger.errors import ChoiceLedgerError
from choiceledger.estimation.budget.forecast import Forecast, forecast_fit
from choiceledger.estimation.task import FitTask
from choiceledger.queries.minimum import MINIMUM_RESIDENT_COUNT
from choiceledger.queries.records import InlineTask, JobContext, Planner, StoredTask, get_task_kind
from choiceledger.tasks.common.minimum_count import MinimumCountPlanner
from choiceledger.tasks.handlers import TaskDescription, TaskHandler, TaskKind
from choiceledger.tasks.requests import import_task_modules

__all__ = [
    "Forecast",
    "TaskDescription",
    "create_planner",
    "describe_task",
    "forecast_cost",
    "forecast_precision",
]


class UnknownTaskError(ChoiceLedgerError):
    """A later release has stored a task that this one cannot run."""


def _collect_task_kinds() -> dict[str, TaskKind]:
    modules = import_task_modules("handler")
    return {_get_kind(module.TASK_KIND.record_type): module.TASK_KIND for module in modules}


def _get_kind(record_type: type[Task]) -> str:
    return str(record_type.__struct_config__.tag)


_TASK_KINDS = _collect_task_kinds()


def encode_task(task: Task) -> StoredTask:
    return StoredTask(_get_kind(type(task)), task.version, msgspec.msgpack.encode(task))


def decode_task(stored: StoredTask | InlineTask) -> Task:
    if not isinstance(stored, StoredTask):
        stored = StoredTask(get_task_kind(stored), 1, msgspec.msgpack.encode(stored))
    task_kind = _TASK_KINDS.get(stored.kind)
    if task_kind is None or stored.version > task_kind.record_type.version:
        raise UnknownTaskError(
            f"this release lacks version {stored.version} of the task {stored.kind!r}; upgrade it"
        )
    return msgspec.msgpack.decode(stored.content, type=task_kind.record_type)


def describe_task(task: Task) -> TaskHandler:
    """Validate task, or raise ModelError."""
    return _TASK_KINDS[_get_kind(type(task))].create_handler(task)


def create_planner(task: Task, context: JobContext) -> Planner:
    handler, context = describe_task(task), _apply_minimums(context)
    if handler.counts_residents:
        return MinimumCountPlanner(handler, context)
    return handler.create_planner(context)


def forecast_cost(task: Task, context: JobContext) -> int:
    return describe_task(task).forecast_cost(_apply_minimums(context))


def forecast_precision(task: FitTask, context: JobContext) -> Forecast:
    return forecast_fit(task, _apply_minimums(context))


def _apply_minimums(context: JobContext) -> JobContext:
    """Return context with at least the smallest cohort and budget that a query can have."""
    return replace(
        context,
        resident_count=max(context.resident_count, MINIMUM_RESIDENT_COUNT),
        rho_units=max(context.rho_units, 1),
    )

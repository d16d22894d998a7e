"""The task `search`: validates it, and hands it to its planner."""

import functools

import numpy as np

from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import JobContext, Planner
from choiceledger.tasks.common.models import merge_column_names
from choiceledger.tasks.fit.handler import Fit
from choiceledger.tasks.handlers import Flags, TaskHandler, TaskKind, VectorSource
from choiceledger.tasks.search.planner import SearchPlanner, forecast_search_cost
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.vectors import SearchVectorSource


class Search(TaskHandler):
    """The ledger's incumbent holds the parameters of one ordinary fit after another, by index."""

    def __init__(self, task: SearchTask) -> None:
        self._task, self._fits = task, [Fit(union) for union in task.unions]
        size = max(len(fit.parameter_names) for fit in self._fits)
        self.parameter_names = tuple(f"parameter_{index + 1}" for index in range(size))
        self.column_names = merge_column_names(x for fit in self._fits for x in fit.column_names)
        self.selects_residents = any(fit.selects_residents for fit in self._fits)

    def find_usable_trips(self, diaries: Diaries) -> Flags:
        return functools.reduce(np.logical_and, (x.find_usable_trips(diaries) for x in self._fits))

    def forecast_cost(self, context: JobContext) -> int:
        return forecast_search_cost(self._task, context)

    def create_planner(self, context: JobContext, earlier_step_count: int = 0) -> Planner:
        return SearchPlanner(self._task, context, len(self.parameter_names))

    def create_vector_source(
        self, diaries: Diaries, generator: np.random.Generator
    ) -> VectorSource:
        unions = [parse_model(union.model_text) for union in self._task.unions]
        return SearchVectorSource(unions, diaries, generator)


TASK_KIND = TaskKind(SearchTask, Search)

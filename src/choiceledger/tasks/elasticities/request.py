"""The request for the task `elasticities`."""

from typing import TYPE_CHECKING, Any

from choiceledger.tasks.requests import (
    EarlierJobs,
    TaskRequest,
    create_weight,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class ElasticityRequest(TaskRequest, frozen=True, tag="elasticities"):
    fit: str
    columns: tuple[str, ...]
    weight: str | None = None

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.elasticities.record import ElasticityTask

        fit, weight = jobs.get_fitted_model(self.fit), create_weight(self.weight)
        return ElasticityTask((fit,), self.columns, weight)

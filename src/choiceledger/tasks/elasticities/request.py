"""The request for the task `elasticities`."""

from typing import TYPE_CHECKING, Any

from choiceledger.tasks.requests import (
    EarlierJobs,
    ModelReference,
    TaskRequest,
    create_weight,
    find_fitted_model,
    parse_reference,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class ElasticityRequest(TaskRequest, frozen=True, tag="elasticities"):
    fit: ModelReference
    columns: tuple[str, ...]
    weight: str | None = None
    filter: str | None = None

    def parse_texts(self) -> Any:
        return (parse_reference(self.fit),)

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.elasticities.record import ElasticityTask

        fit, weight = find_fitted_model(jobs, self.fit, parsed[0]), create_weight(self.weight)
        return ElasticityTask((fit,), self.columns, weight, filter=self.filter)

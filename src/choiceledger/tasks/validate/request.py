"""The request for the task `validate`."""

from typing import TYPE_CHECKING, Any

from choiceledger.tasks.requests import (
    EarlierJobs,
    ModelReference,
    TableTexts,
    TaskRequest,
    create_weight,
    find_fitted_model,
    parse_reference,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class ValidationRequest(TaskRequest, frozen=True, tag="validate"):
    """Each item of by gives the segments of one table, such as "purpose, age(18, 65)"."""

    fit: ModelReference
    by: TableTexts = ()
    weight: str | None = None
    filter: str | None = None

    def parse_texts(self) -> Any:
        from choiceledger.tasks.tabulate.table_syntax import parse_segmentation

        return parse_reference(self.fit), tuple(map(parse_segmentation, self.by))

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.validate.record import ValidationTask

        fit, weight = find_fitted_model(jobs, self.fit, parsed[0]), create_weight(self.weight)
        return ValidationTask((fit,), parsed[1], weight, filter=self.filter)

"""The request for the task `validate`."""

from typing import TYPE_CHECKING, Any

from choiceledger.tasks.requests import (
    EarlierJobs,
    TableTexts,
    TaskRequest,
    create_weight,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class ValidationRequest(TaskRequest, frozen=True, tag="validate"):
    """Each item of by gives the segments of one table, such as "purpose, age(18, 65)"."""

    fit: str
    by: TableTexts = ()
    weight: str | None = None

    def parse_texts(self) -> Any:
        from choiceledger.tasks.tabulate.table_syntax import parse_segmentation

        return tuple(map(parse_segmentation, self.by))

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.validate.record import ValidationTask

        fit, weight = jobs.get_fitted_model(self.fit), create_weight(self.weight)
        return ValidationTask((fit,), parsed, weight)

"""The request for the task `calibrate`."""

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


class CalibrationRequest(TaskRequest, frozen=True, tag="calibrate"):
    """targets maps each mode to its share. Without any, the observed shares are the targets."""

    fit: ModelReference
    targets: dict[str, float] = {}
    weight: str | None = None
    filter: str | None = None

    def parse_texts(self) -> Any:
        return (parse_reference(self.fit),)

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.calibrate.record import CalibrationTask

        fit, weight = find_fitted_model(jobs, self.fit, parsed[0]), create_weight(self.weight)
        return CalibrationTask((fit,), self.targets, weight, filter=self.filter)

"""The request for the task `calibrate`."""

from typing import TYPE_CHECKING, Any

from choiceledger.tasks.requests import (
    EarlierJobs,
    TaskRequest,
    create_weight,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class CalibrationRequest(TaskRequest, frozen=True, tag="calibrate"):
    """targets maps each mode to its share. Without any, the observed shares are the targets."""

    fit: str
    targets: dict[str, float] = {}
    weight: str | None = None

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.calibrate.record import CalibrationTask

        fit, weight = jobs.get_fitted_model(self.fit), create_weight(self.weight)
        return CalibrationTask((fit,), self.targets, weight)

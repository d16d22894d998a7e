"""The request for the task `fit`."""

from typing import TYPE_CHECKING, Any, Literal

from choiceledger.tasks.requests import (
    EarlierJobs,
    RequestError,
    TaskRequest,
    check_periods,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task

Proposer = Literal["surrogate", "newton", "plain"]


class FitRequest(TaskRequest, frozen=True, tag="fit"):
    """model is the text of a model file, and start_from is a finished fit."""

    model: str
    iterations: int | None = None
    proposer: Proposer = "surrogate"
    start_from: str | None = None

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.estimation.task import FitTask

        check_periods(self.model)
        start = ({}, b"") if self.start_from is None else jobs.get_start(self.start_from)
        return FitTask(self.model, self.iterations, self.proposer, *start)


class ExtensionRequest(TaskRequest, frozen=True, tag="extend"):
    """Fits the model of the finished job fit again, from the measurements that it paid for."""

    fit: str

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.estimation.task import FitTask

        model_text = jobs.get_model_text(self.fit)
        if not isinstance(task := jobs.get_task(self.fit), FitTask):
            raise RequestError(f"job {self.fit!r} is not a fit")
        if jobs.has_unstored_measurements(self.fit):
            raise RequestError(
                f"job {self.fit!r} cannot be extended, because it has stored no sums, as with a "
                f"nonlinear term or an earlier release; `fit --start-from {self.fit}` pays in full"
            )
        proposer: Proposer = "newton" if task.proposer == "newton" else "surrogate"
        return FitRequest(model_text, None, proposer, self.fit).create_task(jobs, None)

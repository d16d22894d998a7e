"""The request for the task `screen`."""

from typing import TYPE_CHECKING, Any

from choiceledger.tasks.requests import (
    GIVEN_PREFIX,
    EarlierJobs,
    RequestError,
    TaskRequest,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class ScreeningRequest(TaskRequest, frozen=True, tag="screen"):
    """terms maps each candidate coefficient to the expression that it multiplies, by mode."""

    fit: str
    terms: dict[str, dict[str, str]]
    filter: str | None = None

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.calibrate.record import CalibrationTask
        from choiceledger.tasks.screen.record import ScreeningTask

        fit = jobs.get_fitted_model(self.fit)
        # A refit would replace calibrated constants, so terms are tested against their fit.
        while isinstance(task := jobs.get_task(fit.job_id), CalibrationTask):
            [fit] = task.fits
            if fit.job_id.startswith(GIVEN_PREFIX):
                raise RequestError(f"job {self.fit!r} calibrated a model that no job has fitted")
        return ScreeningTask((fit,), self.terms, filter=self.filter)

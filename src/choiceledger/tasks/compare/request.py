"""The request for the task `compare`."""

from typing import TYPE_CHECKING, Any

import msgspec

from choiceledger.tasks.requests import (
    EarlierJobs,
    RequestError,
    TaskRequest,
)

if TYPE_CHECKING:
    from choiceledger.dictionary.tasks import Task


class ComparisonRequest(TaskRequest, frozen=True, tag="compare"):
    fits: tuple[str, str]
    filter: str | None = None

    def create_task(self, jobs: EarlierJobs, parsed: Any) -> "Task":
        from choiceledger.tasks.calibrate.record import CalibrationTask
        from choiceledger.tasks.compare.record import ComparisonTask

        if self.fits[0] == self.fits[1]:
            raise RequestError("a comparison needs two different jobs")
        first, second = (
            # A Wald test describes the trips of the fit, and its own estimates.
            msgspec.structs.replace(fit, covariance=b"")
            if self.filter is not None or isinstance(jobs.get_task(fit.job_id), CalibrationTask)
            else fit
            for fit in map(jobs.get_fitted_model, self.fits)
        )
        return ComparisonTask((first, second), filter=self.filter)

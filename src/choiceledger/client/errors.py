"""The errors that client calls raise."""

from choiceledger.api.jobs import JobStatus
from choiceledger.errors import ChoiceLedgerError


class ConfigError(ChoiceLedgerError):
    """The client configuration is missing or malformed, or lacks a credential."""


class ApiError(ChoiceLedgerError):
    """A request failed. code is one of the error codes of the HTTP API."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class UnavailableError(ApiError):
    """No operator completed the request.

    code is "refused" if the request certainly had no effect, and "unconfirmed" otherwise. A call
    that starts a job is safe to repeat only with this error's job_id; any other is as it is.
    """

    job_id: str | None = None


class DivergedError(ApiError):
    """The operators' ledger does not extend the one that this client has seen."""


class JobError(ChoiceLedgerError):
    """A job ended without a result, or is not in the state that a call needs."""


class JobEndedError(JobError):
    """A job failed or was cancelled. job is its final status, with what it has spent."""

    def __init__(self, job: JobStatus) -> None:
        outcome = "failed" if job.state == "failed" else "was cancelled"
        super().__init__(f"job {job.job_id} {outcome}" + (f": {job.reason}" if job.reason else ""))
        self.job = job

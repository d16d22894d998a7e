"""Submitting and following jobs of any kind: the base of `Client`."""

import contextlib
import os
import re
import secrets
import time
from typing import Required, Self, TypedDict, TypeVar, Unpack

from choiceledger.api import jobs as api
from choiceledger.api import tasks
from choiceledger.api.governance import ShareRequest, ShareResult
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import ApiError, JobEndedError, JobError, UnavailableError
from choiceledger.client.progress import ProgressCallback, display_progress
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.transport.identity import Role

# The path of a model file, or its text, which always has several lines.
ModelSource = str | os.PathLike[str]

_POLL_SECONDS = 0.1
_RETRY_SECONDS = 20
_FIRST_CONTACT_TIMEOUT_SECONDS = 60

_Document = TypeVar("_Document")


class JobOptions(TypedDict, total=False):
    """The keyword arguments of every call that starts a job.

    Attributes:
        purpose: what residents must have consented to.
        epsilon, delta: the job's whole privacy budget. An analysis needs one.
        precision: a fit or search spends what it needs for standard errors of this multiple of the
            non-private ones, and epsilon is a cap. Without either, it is 1.5.
        name: shown to the researcher and to residents.
        job_id: random by default. Repeating a call with one job_id starts only one job.
        query_timeout_seconds: how long a query waits for a node that is slow but alive.
        participation_percent: the job pauses while fewer of the reachable residents are online.
        outage_limit_percent: it pauses while more of the residents are on unreachable nodes.
        outage_tolerance_percent: above this share, it waits two minutes before it goes on.
        allow_refusals: run although most consenting residents lack the allowance.
        sample: "estimation" or "holdout" uses and charges only that half of the residents.
        queue: if False, start without the residents whose allowance other jobs have reserved.
    """

    purpose: Required[str]
    epsilon: float
    precision: float
    delta: float
    name: str
    job_id: str
    query_timeout_seconds: float
    participation_percent: int
    outage_limit_percent: int
    outage_tolerance_percent: int
    allow_refusals: bool
    sample: api.Sample
    queue: bool


class JobClient:
    """A researcher's connection to a consortium. Thread-safe.

    Args:
        config: the path of client.toml; by default the value of CHOICELEDGER_CONFIG.
        operator: the name of the only operator to contact.
        progress: whether calls that wait show progress on standard error.
    """

    def __init__(
        self,
        config: str | os.PathLike[str] | None = None,
        *,
        operator: str | None = None,
        progress: bool = True,
    ) -> None:
        self._connection = Connection.from_config(load_config(config), Role.RESEARCHER, operator)
        self._shows_progress = progress

    def close(self) -> None:
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def submit_task(self, task: tasks.TaskRequest, **options: Unpack[JobOptions]) -> api.JobStatus:
        """Start a job of any kind and return at once."""
        job_id = options.setdefault("job_id", secrets.token_hex(6))
        request = api.JobRequest(task=task, **options)
        try:
            return self._connection.request_document(
                "POST", "/v1/jobs", api.JobStatus, request, retry_seconds=_RETRY_SECONDS
            )
        except UnavailableError as error:
            message = f"job {job_id}: {error}"
            if error.code == ErrorCode.UNCONFIRMED:
                message += f" only with --job-id {job_id} (in Python, job_id={job_id!r})"
            job_error = UnavailableError(error.code, message)
            job_error.job_id = job_id
            raise job_error from None

    def get_job(self, job_id: str) -> api.JobStatus:
        """Return the job as of its latest committed step. This read is linearizable."""
        return self._read_job_document(job_id, "", api.JobStatus)

    def list_jobs(self) -> list[api.ListedJob]:
        """Return this researcher's jobs and those shared with the institution, oldest first."""
        return self._connection.request_document("GET", "/v1/jobs", api.JobList).jobs

    def cancel(self, job_id: str) -> api.JobStatus:
        """End the job, unless it has ended. What it has spent stays spent."""
        path = f"{_get_whole_job_path(job_id)}/cancel"
        return self._connection.request_document(
            "POST", path, api.JobStatus, retry_seconds=_RETRY_SECONDS
        )

    def share_job(self, job_id: str, institution: str) -> ShareResult:
        """Let the institution's researchers read a finished job, and apply it in their own jobs."""
        return self._connection.request_document(
            "POST",
            f"{_get_whole_job_path(job_id)}/share",
            ShareResult,
            ShareRequest(institution),
            retry_seconds=_RETRY_SECONDS,
        )

    def continue_job(self, job_id: str) -> api.JobStatus:
        """Go on without the nodes for which the job is paused, even if they return."""
        return self._post_outage_request(job_id, api.OutageRequest(exclude_missing_nodes=True))

    def set_outage_limits(
        self,
        job_id: str,
        *,
        outage_limit_percent: int | None = None,
        outage_tolerance_percent: int | None = None,
    ) -> api.JobStatus:
        """Change these options of a job that is queued, running or paused."""
        request = api.OutageRequest(
            outage_limit_percent=outage_limit_percent,
            outage_tolerance_percent=outage_tolerance_percent,
        )
        return self._post_outage_request(job_id, request)

    def wait(
        self,
        job_id: str,
        *,
        timeout_seconds: float | None = None,
        on_status: ProgressCallback = lambda job: None,
    ) -> api.JobStatus:
        """Wait, through pauses and failovers, until the job has finished.

        on_status receives each reading, or None while no operator can confirm one.

        Raises:
            JobEndedError: the job failed or was cancelled.
            TimeoutError: timeout_seconds elapsed. The job continues.
            UnavailableError: there is no timeout_seconds, and for a minute this client has failed
                to get its first answer from the consortium.
        """
        silence = contextlib.nullcontext(lambda job: None)
        # A search's models exist once it has finished.
        whole_id = job_id.partition(".")[0]
        with display_progress(whole_id) if self._shows_progress else silence as report_progress:
            job = self._poll_job(whole_id, (report_progress, on_status), timeout_seconds)
        if job.state != "finished":
            raise JobEndedError(job)
        if whole_id == job_id:
            return job
        return self._read_job_document(job_id, "", api.JobStatus, _RETRY_SECONDS)

    def get_details(self, job_id: str) -> api.JobDetails:
        """Return the job with the parts that are too large for every read."""
        return self._read_job_document(job_id, "/details", api.JobDetails, _RETRY_SECONDS)

    def get_steps(self, job_id: str) -> list[api.StepSummary]:
        """Return every committed step of the job."""
        steps: list[api.StepSummary] = []
        next_step: int | None = 1
        while next_step is not None:
            page = self._read_job_document(job_id, f"/steps?start={next_step}", api.StepPage)
            steps += page.steps
            next_step = page.next_step
        return steps

    def _read_job_document(
        self, job_id: str, suffix: str, document_type: type[_Document], retry_seconds: float = 0
    ) -> _Document:
        path, (search_id, separator, _) = _get_job_path(job_id) + suffix, job_id.partition(".")
        try:
            return self._connection.request_document(
                "GET", path, document_type, retry_seconds=retry_seconds
            )
        except ApiError as error:
            if separator and error.code == ErrorCode.UNKNOWN_JOB:
                raise ApiError(
                    error.code, f"{error}: {self._describe_members(search_id)}"
                ) from None
            raise

    def _describe_members(self, job_id: str) -> str:
        job = self.get_job(job_id)
        if job.kind != "search":
            return f"{job_id} is not a search"
        if job.state != "finished":
            return f"search {job_id} is {job.state}, and has no models unless it finishes"
        return f"the models of search {job_id} are {job_id}.1 to {job_id}.{len(job.models)}"

    def _post_outage_request(self, job_id: str, request: api.OutageRequest) -> api.JobStatus:
        path = f"{_get_whole_job_path(job_id)}/outage"
        self._read_job_document(job_id, "", api.JobStatus, _RETRY_SECONDS)
        query = {"read_index": self._connection.view.checkpoint.index}
        return self._connection.request_document(
            "POST", path, api.JobStatus, request, query=query, retry_seconds=_RETRY_SECONDS
        )

    def _poll_job(
        self, job_id: str, callbacks: tuple[ProgressCallback, ...], timeout_seconds: float | None
    ) -> api.JobStatus:
        start_time = time.monotonic()
        while True:
            try:
                job = self.get_job(job_id)
            except UnavailableError as error:
                job = None
                is_overdue = time.monotonic() - start_time > _FIRST_CONTACT_TIMEOUT_SECONDS
                has_contact = self._connection.has_reached_operator
                if is_overdue and not has_contact and timeout_seconds is None:
                    message = f"{error}; job {job_id} is unaffected, so wait for it again later"
                    raise UnavailableError(error.code, message) from error
            for callback in callbacks:
                callback(job)
            if job is not None and not job.is_active:
                return job
            if timeout_seconds is not None and time.monotonic() - start_time > timeout_seconds:
                outcome = "cannot be read" if job is None else "has not ended"
                raise TimeoutError(f"job {job_id} {outcome} after {timeout_seconds:g} seconds")
            time.sleep(_POLL_SECONDS if job is not None else 5 * _POLL_SECONDS)


def read_model_source(model: ModelSource) -> str:
    from choiceledger.model.specification import read_model_text

    if isinstance(model, str) and "\n" in model:
        return model
    return read_model_text(os.fspath(model))


def _get_whole_job_path(job_id: str) -> str:
    path, (search_id, separator, _) = _get_job_path(job_id), job_id.partition(".")
    if separator:
        raise JobError(f"{job_id} is one model of a search; name the whole job, {search_id}")
    return path


def _get_job_path(job_id: str) -> str:
    if not re.fullmatch(api.RESULT_ID_PATTERN, job_id):
        raise ApiError(ErrorCode.UNKNOWN_JOB, f"unknown job {job_id!r}")
    return f"/v1/jobs/{job_id}"

"""The life of jobs: their pauses and ends, and the move of ended jobs to the archive.

    submitted --> queued <--> running <--> paused
                     \\___________|___________/--> finished, failed or cancelled

A queued job holds no reservation and opens no query; reads report it as paused.
"""

import itertools
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import create_bitmap, decode_indices
from choiceledger.ledger.entries import (
    MINIMUM_COHORT_SIZE,
    JobLimits,
)
from choiceledger.ledger.jobs.accounts import Reservations
from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.ledger.jobs.budgets import Budgets
from choiceledger.ledger.jobs.quotas import QuotaTable, get_key
from choiceledger.ledger.jobs.rate_limit import RateLimit
from choiceledger.ledger.jobs.records import (
    Job,
    JobState,
    JobSummary,
    Participation,
    Query,
    get_chosen_id,
)
from choiceledger.ledger.nodes import NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.consent import ConsentTable, DataUse
from choiceledger.ledger.residents.funding import Balances, CohortForecast, Funding
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon

# A seal may follow the job's timeout by this much: the time to collect and commit the replies.
SEAL_GRACE_MS = 10_000


@dataclass(eq=False, repr=False)
class JobTable:
    """All jobs. Call attach_tables() and set_rules() before anything else.

    Attributes:
        active: the jobs that are queued, running or paused, in order of submission.
        summaries: every job in that order. That of an active job is as of its submission.
        end_hashes: the hash of the entry that ended each archived job, by its submitted index.
        refill_times_ms: by researcher, when the token bucket of unsealed queries is full again.
        limits_index: that of the latest JobLimitsSet, or 0.
        shared_jobs: by case-folded institution and then by chosen identifier, what it may read.
    """

    limits: JobLimits = field(default_factory=JobLimits)
    active: dict[str, Job] = field(default_factory=dict)
    summaries: dict[str, JobSummary] = field(default_factory=dict)
    end_hashes: dict[int, bytes] = field(default_factory=dict)
    refill_times_ms: dict[str, int] = field(default_factory=dict)
    limits_index: int = 0
    quotas: QuotaTable = field(default_factory=QuotaTable)
    shared_jobs: dict[str, dict[str, str]] = field(default_factory=dict)

    def attach_tables(self, consent: ConsentTable, registry: NodeRegistry) -> None:
        self.archive = JobArchive()
        self._consent = consent
        self._registry = registry
        self._ended_jobs: list[Job] = []
        # The time of the current entry, if that entry may have made room for a queued job.
        self._queue_check_ms: int | None = None

    def set_rules(self, funding: Funding, rate_limit: RateLimit) -> None:
        self.funding, self.budgets, self.rate_limit = (
            funding,
            Budgets(funding, self.quotas),
            rate_limit,
        )

    def add_job(self, job: Job) -> None:
        self.quotas.open_account(job.submission.institution)
        self.active[job.job_id], self.summaries[job.job_id] = job, job.create_summary()

    def request_queue_check(self, time_ms: int) -> None:
        self._queue_check_ms = time_ms

    def find_job(self, job_id: str) -> Job | None:
        """An ended job is read from the archive, and lacks its per-resident attributes."""
        if job_id in self.active or job_id not in self.summaries:
            return self.active.get(job_id)
        submitted_index = self.summaries[job_id].submitted_index
        return self.archive.read_job(submitted_index, self.end_hashes[submitted_index])

    def qualify_job_id(self, chosen_id: str, researcher: str) -> str:
        """Return the ledger's identifier for a researcher's own. See get_chosen_id."""
        return f"{chosen_id}@{researcher}" if self.is_taken(chosen_id, researcher) else chosen_id

    def is_taken(self, job_id: str, researcher: str) -> bool:
        """Return whether another researcher has a job with job_id."""
        return job_id in self.summaries and self.summaries[job_id].researcher != researcher

    def get_job(self, job_id: str) -> Job:
        job = self.find_job(job_id)
        if job is None:
            raise RejectedError(ErrorCode.UNKNOWN_JOB, f"unknown job {job_id!r}")
        return job

    def get_active_job(self, job_id: str) -> Job:
        require(job_id in self.active, ErrorCode.STALE, f"job {job_id!r} is not active")
        return self.active[job_id]

    def find_query(self, query_index: int) -> Query | None:
        """Return the query opened at query_index, unless it has ended."""
        queries = (query for job in self.active.values() for query in job.queries)
        return next((query for query in queries if query.index == query_index), None)

    def list_summaries(self) -> list[JobSummary]:
        """Return every job, oldest first."""
        current = {job_id: job.create_summary() for job_id, job in self.active.items()}
        return list((self.summaries | current).values())

    def count_states(self) -> Counter[JobState]:
        return Counter(summary.state for summary in self.list_summaries())

    def list_participations(
        self, resident_index: int, start: int = 0, stop: int | None = None
    ) -> Iterator[Participation | None]:
        """Return, for each job from the newest, what it did to a resident, if anything.

        start and stop select jobs in order of submission. The result is as of this call, although
        it reads each ended job only when it is consumed.
        """
        count = len(self.summaries)
        newer_count = 0 if stop is None else count - stop
        jobs = list(itertools.islice(reversed(self.summaries.values()), newer_count, count - start))
        active = {
            job.job_id: self.active[job.job_id].find_participation(resident_index)
            for job in jobs
            if job.job_id in self.active
        }
        return (
            active[job.job_id]
            if job.job_id in active
            else self.archive.find_participation(job, resident_index)
            for job in jobs
        )

    def get_reserved_rho_units(self, resident_index: int) -> int:
        rows = np.array([resident_index])
        return sum(job.gather_reserved(rows).item() for job in self.active.values())

    def list_competitors(self, job: Job) -> list[Job]:
        """Return the other jobs that have started."""
        return [each for each in self.active.values() if each is not job and not each.is_queued]

    def forecast_cohort(
        self,
        use: DataUse,
        rho_units: int,
        time_ms: int,
        is_node_ready: NDArray[np.bool_] | None = None,
        base_job_id: str = "",
    ) -> CohortForecast:
        """Count the residents that a job submitted now would have."""
        if unknown := self._registry.find_unknown_columns(use.column_names):
            raise RejectedError(
                ErrorCode.UNKNOWN_COLUMN,
                f"unknown column {', '.join(map(repr, unknown))}: no data node holds it",
            )
        jobs = [job for job in self.active.values() if not self.funding.is_displaceable(job)]
        balances = Balances(self._consent, jobs)
        base_job = self.find_base_job(base_job_id, use)
        return self.funding.forecast_cohort(
            use, rho_units, time_ms, balances, is_node_ready, base_job
        )

    def count_changes_since(self, base_job: Job, time_ms: int) -> int:
        """Count the residents who have left an ended job's population, or changed their diaries."""
        return (
            self.funding.count_changes_since(base_job, time_ms) - base_job.population.changed_count
        )

    def count_inherited_changes(self, job: Job, eligible: NDArray[np.bool_]) -> int:
        """Return the changed_count with which job starts, if those are its eligible residents."""
        if not job.submission.base_job_id:
            return 0
        population = self.get_job(job.submission.base_job_id).population
        return population.count_later_changes(
            eligible, self._consent.get_node_runs(), self._registry
        )

    def list_shared_jobs(self, institution: str) -> dict[str, str]:
        """Return the ledger's identifiers of the jobs shared with institution, by chosen ones."""
        return self.shared_jobs.get(get_key(institution), {})

    def require_minimum_charge(self, rho_units: int, delta: float) -> None:
        minimum_rho_units = self.limits.minimum_charge_rho_units
        if rho_units < minimum_rho_units:
            # The margin keeps the printed figure, which is rounded, above the minimum.
            minimum_epsilon = 1.005 * convert_rho_units_to_epsilon(minimum_rho_units, delta)
            raise RejectedError(
                ErrorCode.BELOW_MINIMUM_CHARGE,
                f"a job's epsilon must be at least {minimum_epsilon:.3g}, the minimum charge",
            )

    def cancel_job(self, entry: entries.JobCancelled | entries.JobCancelledByAdministrator) -> None:
        job, reason = self.get_job(entry.job_id), ""
        if isinstance(entry, entries.JobCancelledByAdministrator):
            reason = entry.describe_reason()
        else:
            _require_owner(job, entry.researcher)
        if job.job_id in self.active:
            self.end_job(job, JobState.CANCELLED, reason, entry.time_ms)

    def pause_job(self, entry: entries.JobPaused, index: int) -> None:
        job = self.get_active_job(entry.job_id)
        require(not job.is_queued, ErrorCode.STALE, f"job {job.job_id!r} is queued")
        missing_nodes = self._decode_nodes(entry.missing_node_indices)
        job.record_pause(entry.reason, entry.time_ms)
        job.missing_nodes, job.pause_index = missing_nodes, index
        if missing_nodes and job.outage_started_ms is None:
            job.outage_started_ms = entry.time_ms
        self._queue_check_ms = entry.time_ms

    def set_outage_limits(self, entry: entries.OutageLimitsSet, index: int) -> None:
        job = self.get_active_job(entry.job_id)
        _require_owner(job, entry.researcher)
        require(
            job.outage_limits in (entry.replaces, entry.limits)
            and was_read(job.outage_limits_index, entry.read_index),
            ErrorCode.VERSION_CONFLICT,
            "the job's outage limits have changed meanwhile",
        )
        excluded_nodes = self._decode_nodes(entry.excluded_node_indices)
        if excluded_nodes:
            require(not job.is_queued, ErrorCode.STALE, f"job {job.job_id!r} is queued")
            counts = np.delete(self.funding.count_eligible_by_node(job), list(excluded_nodes))
            require(
                counts.sum() >= MINIMUM_COHORT_SIZE,
                ErrorCode.TOO_FEW_RESIDENTS,
                f"fewer than {MINIMUM_COHORT_SIZE} eligible residents are on the other nodes, "
                "so the job keeps waiting",
            )
        job.outage_limits, job.outage_limits_index = entry.limits, index
        job.excluded_nodes |= excluded_nodes
        if job.missing_nodes:
            job.reason = "applying the changed outage rules"
        if not entry.keeps_hold:  # Otherwise `job continue` may follow, and needs those nodes.
            job.missing_nodes = BitMap()
        if job.requires_manual_resume and not entry.keeps_hold:
            # The time of the hold does not count toward the job's expiry.
            job.requires_manual_resume, job.paused_at_ms = False, None
            if not job.is_queued and job.state is JobState.PAUSED:
                job.reason = "continuing after the restore"
        if job.deficit_rho_units and not entry.keeps_hold:
            self._cover_deficit(job)

    def _cover_deficit(self, job: Job) -> None:
        competitors = self.list_competitors(job)
        self.budgets.cover_deficit(job, competitors)
        job.paused_at_ms, job.reason = None, "repeating the void query"
        if job.remaining_rho_units:
            self.funding.reserve_allowances(job, job.updated_at_ms, competitors, 0)
        else:
            reason = "the quota or most residents have no allowance left to repeat the void query"
            self.end_job(job, JobState.FAILED, reason, job.updated_at_ms)

    def fail_job(self, entry: entries.JobFailed) -> None:
        job = self.get_active_job(entry.job_id)
        self.end_job(job, JobState.FAILED, entry.reason, entry.time_ms)

    def set_limits(self, entry: entries.JobLimitsSet, index: int) -> None:
        require(
            self.limits == entry.limits
            or (self.limits == entry.replaces and was_read(self.limits_index, entry.read_index)),
            ErrorCode.VERSION_CONFLICT,
            "the job limits have changed meanwhile",
        )
        self.limits, self.limits_index, self._queue_check_ms = entry.limits, index, entry.time_ms

    def set_quota(self, entry: entries.QuotaSet) -> None:
        """Started jobs keep what they have reserved."""
        account = self.quotas.open_account(entry.institution)
        account.epsilon_quota, account.quota_rho_units = entry.epsilon, entry.rho_units
        self._queue_check_ms = entry.time_ms

    def share_job(self, entry: entries.JobShared) -> None:
        job, chosen_id = self.get_job(entry.job_id), get_chosen_id(entry.job_id)
        _require_owner(job, entry.researcher)
        require(
            job.state is JobState.FINISHED,
            ErrorCode.FORBIDDEN,
            f"job {chosen_id!r} is {job.state}; only a finished job can be shared",
        )
        require(
            self.list_shared_jobs(entry.institution).get(chosen_id, job.job_id) == job.job_id,
            ErrorCode.FORBIDDEN,
            f"another job with the identifier {chosen_id!r} is shared with {entry.institution!r}",
        )
        self.shared_jobs.setdefault(get_key(entry.institution), {})[chosen_id] = job.job_id

    def end_job(self, job: Job, state: JobState, reason: str, time_ms: int) -> None:
        """End the job and its queries, and release its reservations."""
        self.release_job(job)
        job.state, job.reason, job.updated_at_ms, job.is_queued = state, reason, time_ms, False
        del self.active[job.job_id]
        self.quotas.open_account(
            job.submission.institution
        ).ended_rho_units += job.charged_rho_units
        self.funding.record_last_members(job)
        self._ended_jobs.append(job)
        self._queue_check_ms = time_ms

    def discard_queries(self, job: Job) -> None:
        if job.unsealed_queries:
            self.rate_limit.record_abandonment(job, job.unsealed_queries[-1].entry.time_ms)
        job.clear_queries()

    def finish_entry(self, entry_hash: bytes, start_queued_jobs: Callable[[int], None]) -> None:
        """Start the jobs that the entry made room for, and archive those that it ended."""
        if self._queue_check_ms is not None:
            start_queued_jobs(self._queue_check_ms)
            self._queue_check_ms = None
        while self._ended_jobs:
            job = self._ended_jobs.pop()
            self.archive.add_job(job, entry_hash)
            self.summaries[job.job_id] = job.create_summary()
            self.end_hashes[job.submitted_index] = entry_hash

    def find_base_job(self, base_job_id: str, use: DataUse) -> Job | None:
        if not base_job_id:
            return None
        job, name = self.get_job(base_job_id), f"job {get_chosen_id(base_job_id)!r}"
        require(
            job.population.last_members,
            ErrorCode.FORBIDDEN,
            f"{name} is active, has no step, or was run by an earlier release",
        )
        require(
            (get_key(use.purpose), get_key(use.institution), use.sample)
            == (get_key(job.use.purpose), get_key(job.use.institution), job.use.sample),
            ErrorCode.FORBIDDEN,
            f"the releases of {name} can be reused only for its purpose, institution and sample",
        )
        return job

    def _decode_nodes(self, encoded: bytes) -> BitMap:
        node_count = len(self._registry.nodes)
        return create_bitmap(decode_indices(encoded, node_count)) if encoded else BitMap()

    def release_job(self, job: Job) -> None:
        self.discard_queries(job)
        job.reservations = Reservations()


def was_read(change_index: int, read_index: int | None) -> bool:
    """Whether a request's sender had seen the change. One without read_index is unconditional."""
    return read_index is None or change_index <= read_index


def _require_owner(job: Job, researcher: str) -> None:
    require(
        researcher == job.submission.researcher,
        ErrorCode.FORBIDDEN,
        f"job {job.job_id!r} belongs to another researcher",
    )

"""The life of jobs: submission, the queue, pauses, and the move of ended jobs to the archive.

    submitted --> queued <--> running <--> paused
                     \\___________|___________/--> finished, failed or cancelled

A queued job holds no reservation and opens no query; reads report it as paused.
"""

import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import create_bitmap, create_flags, decode_indices
from choiceledger.ledger.entries import (
    MAX_ACTIVE_JOB_COUNT,
    MAX_STARTED_JOB_COUNT,
    MINIMUM_COHORT_SIZE,
    JobLimits,
)
from choiceledger.ledger.formats import FormatRules, get_format_rules
from choiceledger.ledger.jobs.absences import is_small_consortium
from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.ledger.jobs.budgets import Budgets
from choiceledger.ledger.jobs.quotas import QuotaTable, get_key
from choiceledger.ledger.jobs.records import (
    Job,
    JobState,
    JobSummary,
    Participation,
    Query,
    get_chosen_id,
)
from choiceledger.ledger.legacy.tasks import normalize_task
from choiceledger.ledger.nodes import NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.consent import ConsentTable, DataUse
from choiceledger.ledger.residents.funding import Balances, CohortForecast, Funding
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS
from choiceledger.queries.node_weights import choose_min_replicate_count
from choiceledger.queries.records import JobContext, StoredTask

# A seal may follow the job's timeout by this much: the time to collect and commit the replies.
SEAL_GRACE_MS = 10_000
# An unsealed query is free, yet its duration can be timed. A researcher gets this many of them at
# once, and then one per interval and one per sealed query. Queries that end in one entry show one
# duration, and count as one.
ABANDONED_QUERY_BURST_COUNT = 20
ABANDONED_QUERY_INTERVAL_MS = 30_000
TOO_FEW_RESIDENTS_REASON = (
    f"fewer than {MINIMUM_COHORT_SIZE} residents have consent and allowance left"
)

_ABANDONED_QUERY_WINDOW_MS = ABANDONED_QUERY_BURST_COUNT * ABANDONED_QUERY_INTERVAL_MS
# The queries in flight behind their jobs' oldest. Each holds a byte per resident. From format 5,
# the institutions that have started jobs divide this number equally.
_MAX_LATER_QUERY_COUNT = 32
# The other slots are kept for researchers who have no started job. See journal/job-rules.md.
_SHARED_SLOT_COUNT = 12
# From format 5, the other slots and queue positions are kept for institutions that have none.
_INSTITUTION_SLOT_COUNT = 14
_INSTITUTION_ACTIVE_JOB_COUNT = 112

# Queued jobs share the balances of their competitors for as long as no reservation changes.
_BalanceCache = dict[tuple[Job, ...], Balances]


@dataclass(eq=False, repr=False)
class JobTable:
    """All jobs. Call attach_tables() before anything else, and finish_entry() after each entry.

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
        self.funding = Funding(consent, registry)
        self.budgets = Budgets(self.funding, self.quotas)
        self._consent = consent
        self._registry = registry
        self._ended_jobs: list[Job] = []
        # The time of the current entry, if that entry may have made room for a queued job.
        self._queue_check_ms: int | None = None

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

    def has_unenforced_hold(self) -> bool:
        """Whether a job waits for `job continue`, which a leader of its release does not know."""
        return any(job.has_unenforced_hold for job in self.active.values())

    def compute_query_limit(self, job: Job) -> int:
        """Return how many queries job may have in flight: one, unless its last was sealed."""
        if not (job.rules.overlaps_queries and job.is_last_query_sealed):
            return 1
        competitors, max_count = self.list_competitors(job), _MAX_LATER_QUERY_COUNT
        if job.format_version >= 5:
            max_count //= len({each.submission.institution for each in (job, *competitors)})
            competitors = _select_own_institution(job.submission, competitors)
        later_count = sum(len(each.queries[1:]) for each in competitors)
        return min(self.limits.queries_in_flight, 1 + max(max_count - later_count, 0))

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
        columns = (job.reserved for job in self.active.values())
        return sum(
            int(column[resident_index]) for column in columns if resident_index < len(column)
        )

    def list_competitors(self, job: Job) -> list[Job]:
        """Return the other jobs that have started."""
        return [each for each in self.active.values() if each is not job and not each.is_queued]

    def is_rate_limited(self, job: Job, time_ms: int) -> bool:
        """Whether the researcher has had too many unsealed queries for job to open another.

        A job that paid for its last query is exempt, so that stalled jobs do not slow it.
        """
        delay_ms = self._compute_refill_delay_ms(job, time_ms) + ABANDONED_QUERY_INTERVAL_MS
        return not job.is_last_query_sealed and delay_ms > _ABANDONED_QUERY_WINDOW_MS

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
        balances = Balances(self._consent, [job for job in self.active.values() if not job.is_idle])
        base_job = self._find_base_job(base_job_id, use)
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
        return population.count_later_changes(eligible, self._consent["node_index"], self._registry)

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

    def validate_submission(
        self, entry: entries.JobSubmitted, format_version: int
    ) -> Job | CohortForecast:
        """Return the job that entry repeats, or else the forecast of its cohort."""
        if existing := self.find_job(entry.job_id):
            require(
                _is_same_request(existing.submission, entry),
                ErrorCode.FORBIDDEN,
                f"job_id {entry.job_id!r} belongs to a different job",
            )
            return existing
        require(
            0 < entry.rho_units <= MAX_JOB_RHO_UNITS
            and entry.timeout_ms > 0
            and 0 <= entry.participation_percent <= 100,
            ErrorCode.INVALID,
            "the job's rho_units, timeout_ms or participation_percent is out of range",
        )
        rules = get_format_rules(format_version)
        self._require_limits(entry, rules)
        require(
            format_version < 5
            or len(self.active) < _INSTITUTION_ACTIVE_JOB_COUNT
            or not _select_own_institution(entry, list(self.active.values())),
            ErrorCode.TOO_MANY_JOBS,
            f"{len(self.active)} jobs are active, and the rest of the queue is kept for "
            "institutions that have none; wait for a job or cancel it",
        )
        use = DataUse.from_submission(entry)
        limit, _ = self.quotas.compute_limits(entry.institution, self.active.values())
        minimum_charge = self.limits.minimum_charge_rho_units * rules.has_job_limits
        cost = max(entry.initial_rho_units, minimum_charge)
        require(cost <= limit, ErrorCode.QUOTA_EXCEEDED, _describe_exceeded_quota(entry))
        forecast = self.forecast_cohort(use, cost, entry.time_ms, base_job_id=entry.base_job_id)
        can_wait = rules.has_job_limits and entry.waits_for_reservations
        resident_count = forecast.funded_count if can_wait else forecast.available_count
        require(
            resident_count >= MINIMUM_COHORT_SIZE,
            ErrorCode.TOO_FEW_RESIDENTS,
            _describe_too_few_residents(entry, forecast),
        )
        reason = describe_excess_refusals(entry, resident_count, forecast.consenting_count)
        require(not reason, ErrorCode.TOO_FEW_RESIDENTS, reason)
        return forecast

    def submit_job(self, entry: entries.JobSubmitted, index: int, format_version: int) -> int:
        """Create the job and return the index of its first submission."""
        result = self.validate_submission(entry, format_version)
        if isinstance(result, Job):
            return result.submitted_index
        forecast, rules = result, get_format_rules(format_version)
        job = Job(entry, index, _create_context(entry, forecast), format_version, entry.time_ms)
        job.outage_limits = entry.outage_limits
        self.quotas.open_account(entry.institution)
        if rules.has_job_limits:
            job.minimum_charge_rho_units = self.limits.minimum_charge_rho_units
            job.instalments_rho_units = max(entry.initial_rho_units, job.minimum_charge_rho_units)
            self._queue_check_ms = entry.time_ms
        else:
            self._start_job(job, forecast, entry.time_ms)
        self.active[job.job_id], self.summaries[job.job_id] = job, job.create_summary()
        return index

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
        if job.is_held and not entry.keeps_hold:
            # The time of the hold does not count toward the job's expiry.
            job.is_held, job.paused_at_ms = False, None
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
        self._release_job(job)
        job.state, job.reason, job.updated_at_ms, job.is_queued = state, reason, time_ms, False
        del self.active[job.job_id]
        self.quotas.open_account(
            job.submission.institution
        ).ended_rho_units += job.charged_rho_units
        if job.steps and job.rules.retains_diary_versions:
            members = create_bitmap(np.flatnonzero(job.population.members))
            job.population.last_members = members - job.refused
        self._ended_jobs.append(job)
        self._queue_check_ms = time_ms

    def take_token(self, job: Job, time_ms: int) -> None:
        """Count a query that opens toward the rate limit, so that no other gets the same token."""
        if _takes_token_at_opening(job):
            self.refill_times_ms[job.submission.researcher] = self._compute_refill_time_ms(
                job, time_ms
            )

    def discard_queries(self, job: Job) -> None:
        """End the job's queries. Unsealed ones take a token, unless they did at their opening."""
        if job.unsealed_queries and job.rules.has_job_limits and not _takes_token_at_opening(job):
            researcher = job.submission.researcher
            refill_time_ms = self._compute_refill_time_ms(
                job, job.unsealed_queries[-1].entry.time_ms
            )
            if job.rules.takes_token_at_opening:
                # The tokens that were taken since that query opened stay taken.
                refill_time_ms = max(refill_time_ms, self.refill_times_ms.get(researcher, 0))
            self.refill_times_ms[researcher] = refill_time_ms
        job.clear_queries()

    def record_seal(self, job: Job) -> None:
        """Return the query's token and add one, so that faults do not stop a paying researcher."""
        if (researcher := job.submission.researcher) in self.refill_times_ms:
            token_count = 2 if _takes_token_at_opening(job) else 1
            self.refill_times_ms[researcher] -= token_count * ABANDONED_QUERY_INTERVAL_MS
        job.is_last_query_sealed = True

    def finish_entry(self, entry_hash: bytes) -> None:
        """Start the jobs that the entry made room for, and archive those that it ended."""
        if self._queue_check_ms is not None:
            self._start_queued_jobs(self._queue_check_ms)
            self._queue_check_ms = None
        while self._ended_jobs:
            job = self._ended_jobs.pop()
            self.archive.add_job(job, entry_hash)
            self.summaries[job.job_id] = job.create_summary()
            self.end_hashes[job.submitted_index] = entry_hash

    def _find_base_job(self, base_job_id: str, use: DataUse) -> Job | None:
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

    def _compute_refill_time_ms(self, job: Job, time_ms: int) -> int:
        """Return when the bucket is full again, if job takes a token at time_ms."""
        delay_ms = self._compute_refill_delay_ms(job, time_ms) + ABANDONED_QUERY_INTERVAL_MS
        return time_ms + min(delay_ms, _ABANDONED_QUERY_WINDOW_MS)

    def _compute_refill_delay_ms(self, job: Job, time_ms: int) -> int:
        delay_ms = self.refill_times_ms.get(job.submission.researcher, time_ms) - time_ms
        # A longer delay than one window was recorded under a clock that was ahead.
        tolerance_ms = _ABANDONED_QUERY_WINDOW_MS
        if job.rules.forgets_clock_errors:
            tolerance_ms = ABANDONED_QUERY_INTERVAL_MS // 2
        return delay_ms if 0 < delay_ms <= _ABANDONED_QUERY_WINDOW_MS + tolerance_ms else 0

    def _require_limits(self, entry: entries.JobSubmitted, rules: FormatRules) -> None:
        job_limit = MAX_ACTIVE_JOB_COUNT if rules.has_job_limits else MAX_STARTED_JOB_COUNT
        require(
            len(self.active) < job_limit,
            ErrorCode.TOO_MANY_JOBS,
            f"{job_limit} jobs are active already; wait for one or cancel it",
        )
        if rules.has_job_limits:
            own_count = _count_own_jobs(entry, list(self.active.values()))
            require(
                own_count < self.limits.active_jobs_per_researcher,
                ErrorCode.TOO_MANY_JOBS,
                f"researcher {entry.researcher!r} has {own_count} active jobs, which is the quota; "
                "wait for one or cancel it",
            )
            self.require_minimum_charge(entry.rho_units, entry.delta)

    def _list_queued_jobs(self) -> list[Job]:
        """Institutions take turns, and within each its researchers do. Older jobs come first."""
        started = [job for job in self.active.values() if not job.is_queued]
        queue = [job for job in self.active.values() if job.is_queued]
        ranks = _rank_jobs(queue, started, "researcher")
        queue.sort(key=lambda job: ranks[job] * job.rules.shares_job_slots)
        ranks = _rank_jobs(queue, started, "institution")
        return sorted(queue, key=lambda job: ranks[job] * (job.format_version >= 5))

    def _start_queued_jobs(self, time_ms: int) -> None:
        """Start each queued job that has room.

        A new job displaces the paused jobs that have spent nothing, if that makes room for it.
        """
        queue = self._list_queued_jobs()
        cache: _BalanceCache = {}
        for job in queue:
            competitors = self.list_competitors(job)
            reason = self._try_start(job, competitors, time_ms, cache)
            idle_jobs = [each for each in competitors if each.is_idle]
            if reason and idle_jobs and not job.has_started:
                busy_jobs = [each for each in competitors if not each.is_idle]
                reason = self._try_start(job, busy_jobs, time_ms, cache)
                queue += [each for each in idle_jobs if each.is_queued]
            if reason:
                job.record_pause(f"queued: {reason}", time_ms)

    def _try_start(self, job: Job, kept_jobs: list[Job], time_ms: int, cache: _BalanceCache) -> str:
        """Start job beside kept_jobs and queue all others, or return why it must wait."""
        submission, quota = job.submission, self.limits.started_jobs_per_researcher
        if (own_count := _count_own_jobs(submission, kept_jobs)) >= quota:
            return f"a researcher's quota is {quota} started jobs at a time"
        if len(kept_jobs) >= MAX_STARTED_JOB_COUNT:
            return f"the consortium runs {MAX_STARTED_JOB_COUNT} jobs at a time"
        if job.rules.shares_job_slots and own_count and len(kept_jobs) >= _SHARED_SLOT_COUNT:
            return "the remaining slots are kept for researchers who have no started job"
        if (
            job.format_version >= 5
            and len(kept_jobs) >= _INSTITUTION_SLOT_COUNT
            and _select_own_institution(submission, kept_jobs)
        ):
            return "the remaining slots are kept for institutions that have no started job"
        cost = max(job.reserved_rho_units, job.minimum_charge_rho_units)
        final_limit, limit = self.quotas.compute_limits(submission.institution, kept_jobs)
        if cost > final_limit:
            self.end_job(job, JobState.FAILED, _describe_exceeded_quota(submission), time_ms)
            return ""
        if cost > limit:
            return "other jobs of the institution have reserved the rest of its quota"
        balances = cache.setdefault(tuple(kept_jobs), Balances(self._consent, kept_jobs))
        base_job = self._find_base_job(submission.base_job_id, job.use)
        forecast = self.funding.forecast_cohort(
            job.use, job.reserved_rho_units, time_ms, balances, base_job=base_job
        )
        can_displace = not job.has_started and any(each.is_idle for each in kept_jobs)
        is_displaced = job.has_started and job.rules.requeues_displaced_jobs
        waits = submission.waits_for_reservations or can_displace or is_displaced
        if forecast.must_queue and waits:
            return "other jobs have reserved allowance that this job needs from its residents"
        cache.clear()
        if forecast.available_count < MINIMUM_COHORT_SIZE:
            self.end_job(job, JobState.FAILED, TOO_FEW_RESIDENTS_REASON, time_ms)
            return ""
        for displaced in self.list_competitors(job):
            if displaced not in kept_jobs:
                self._release_job(displaced)
                displaced.is_queued = True
        self._start_job(job, forecast, time_ms)
        return ""

    def _start_job(self, job: Job, forecast: CohortForecast, time_ms: int) -> None:
        if job.has_started:
            # It stays paused until it commits a step, and its planner keeps its context.
            job.reason = "waiting to repeat its first query"
        else:
            job.context = _create_context(job.submission, forecast)
            job.excluded_nodes = self._registry.find_unexpected_nodes(time_ms)
            job.state, job.reason, job.paused_at_ms = JobState.RUNNING, "", None
        is_first_start, job.is_queued, job.has_started = not job.has_started, False, True
        competitors = self.list_competitors(job)
        if is_first_start and job.submission.base_job_id:
            members = self.get_job(job.submission.base_job_id).population.last_members
            job.population.members = create_flags(members, len(self._consent))
        _, funded = self.funding.reserve_allowances(
            job, time_ms, competitors, job.reserved_rho_units
        )
        counts = self.funding.count_eligible_by_node(job)
        node_count = self._registry.count_expected_nodes(job.excluded_nodes)
        job.is_small_consortium = is_small_consortium(counts, node_count)
        may_compare = job.is_small_consortium and job.format_version >= 5
        if is_first_start:
            self.budgets.limit_cap(job, competitors)
            job.context = replace(
                job.context,
                rho_units=job.remaining_rho_units,
                allows_replicates=not job.is_small_consortium,
                base_changed_count=self.count_inherited_changes(job, funded),
                allows_comparison=may_compare and choose_min_replicate_count(counts) > 0,
            )

    def _release_job(self, job: Job) -> None:
        self.discard_queries(job)
        job.reserved = np.zeros(0, np.int64)


def describe_excess_refusals(
    entry: entries.JobSubmitted, funded_count: int, consenting_count: int
) -> str:
    """Return why the job may not start, or an empty string. It shows no exact count."""
    if entry.allows_refusals or 2 * funded_count >= consenting_count:
        return ""
    return (
        f"most consenting residents would be refused for lack of allowance at epsilon "
        f"{entry.epsilon:g}; lower it (see `choiceledger plan`), or pass --allow-refusals"
    )


def was_read(change_index: int, read_index: int | None) -> bool:
    """Whether a request's sender had seen the change. One without read_index is unconditional."""
    return read_index is None or change_index <= read_index


def _takes_token_at_opening(job: Job) -> bool:
    return job.rules.takes_token_at_opening and not job.is_last_query_sealed


def _require_owner(job: Job, researcher: str) -> None:
    require(
        researcher == job.submission.researcher,
        ErrorCode.FORBIDDEN,
        f"job {job.job_id!r} belongs to another researcher",
    )


def _is_same_request(first: entries.JobSubmitted, second: entries.JobSubmitted) -> bool:
    """The tasks of one request can differ, as the dictionary and the cohort complete them."""
    if first.request_hash and first.request_hash == second.request_hash:
        return first.researcher == second.researcher
    return _identify_request(first) == _identify_request(second)


def _identify_request(entry: entries.JobSubmitted) -> tuple[object, ...]:
    task = entry.task if isinstance(entry.task, StoredTask) else normalize_task(entry.task)
    return entry.researcher, entry.purpose, task, entry.rho_units, entry.sample


def _count_own_jobs(entry: entries.JobSubmitted, jobs: list[Job]) -> int:
    return sum(job.submission.researcher == entry.researcher for job in jobs)


def _select_own_institution(entry: entries.JobSubmitted, jobs: list[Job]) -> list[Job]:
    return [job for job in jobs if job.submission.institution == entry.institution]


def _rank_jobs(queue: list[Job], started: list[Job], field_name: str) -> dict[Job, int]:
    """For each job of queue, count the started and earlier jobs that have its field_name."""
    counts, ranks = Counter(getattr(job.submission, field_name) for job in started), {}
    for job in queue:
        ranks[job] = counts[owner := getattr(job.submission, field_name)]
        counts[owner] += 1
    return ranks


def _create_context(entry: entries.JobSubmitted, forecast: CohortForecast) -> JobContext:
    return JobContext(
        entry.seed, entry.rho_units, forecast.available_count, forecast.noise_inflation
    )


def _describe_exceeded_quota(entry: entries.JobSubmitted) -> str:
    return (
        f"the job would exceed the quota of institution {entry.institution!r}; "
        "`choiceledger status` shows what is left, and an administrator can raise it"
    )


def _describe_too_few_residents(entry: entries.JobSubmitted, forecast: CohortForecast) -> str:
    sample = "" if entry.sample == "all" else f" of the {entry.sample} sample"
    if forecast.consenting_count < MINIMUM_COHORT_SIZE:
        condition = "for this institution and the model's columns, on nodes that hold them all"
    else:
        condition = f"and have allowance left for epsilon {entry.epsilon:g}"
        if forecast.funded_count >= MINIMUM_COHORT_SIZE:
            condition += " that other jobs have not reserved"
    return (
        f"fewer than {MINIMUM_COHORT_SIZE} residents{sample} "
        f"consent to purpose {entry.purpose!r} {condition}"
    )

"""Which jobs are accepted, and when they start. See journal/job-rules.md."""

from collections import Counter
from dataclasses import replace

from choiceledger.ledger import entries
from choiceledger.ledger.entries import (
    MAX_ACTIVE_JOB_COUNT,
    MAX_STARTED_JOB_COUNT,
    MINIMUM_COHORT_SIZE,
)
from choiceledger.ledger.jobs.absences import is_small_consortium
from choiceledger.ledger.jobs.job_table import JobTable
from choiceledger.ledger.jobs.records import (
    Job,
    JobState,
)
from choiceledger.ledger.legacy.tasks import normalize_task
from choiceledger.ledger.nodes import NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, require
from choiceledger.ledger.residents.consent import ConsentTable, DataUse
from choiceledger.ledger.residents.funding import Balances, CohortForecast
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS
from choiceledger.queries.node_weights import choose_min_replicate_count
from choiceledger.queries.records import JobContext, StoredTask

TOO_FEW_RESIDENTS_REASON = (
    f"fewer than {MINIMUM_COHORT_SIZE} residents have consent and allowance left"
)
# The queries in flight behind their jobs' oldest. Each holds a byte per resident. The institutions
# that have started jobs divide this number equally.
MAX_LATER_QUERY_COUNT = 32
# The other slots are kept for researchers who have no started job.
_SHARED_SLOT_COUNT = 12
# The other slots and queue positions are kept for institutions that have none.
_INSTITUTION_SLOT_COUNT = 14
_INSTITUTION_ACTIVE_JOB_COUNT = 112

# Queued jobs share the balances of their competitors for as long as no reservation changes.
_BalanceCache = dict[tuple[Job, ...], Balances]


class JobQueue:
    """Has no state of its own: a job records whether it is queued."""

    def __init__(self, jobs: JobTable, consent: ConsentTable, registry: NodeRegistry) -> None:
        self._jobs = jobs
        self._consent = consent
        self._registry = registry

    def compute_query_limit(self, job: Job) -> int:
        """Return how many queries job may have in flight: one, unless its last was sealed."""
        if not job.is_last_query_sealed:
            return 1
        return min(self._jobs.limits.queries_in_flight, 1 + max(self._count_spare_queries(job), 0))

    def validate_submission(self, entry: entries.JobSubmitted) -> Job | CohortForecast:
        """Return the job that entry repeats, or else the forecast of its cohort."""
        jobs = self._jobs
        if existing := jobs.find_job(entry.job_id):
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
        self._require_limits(entry)
        limit, _ = jobs.quotas.compute_limits(entry.institution, jobs.active.values())
        use, cost = DataUse.from_submission(entry), self._compute_initial_cost(entry)
        require(cost <= limit, ErrorCode.QUOTA_EXCEEDED, _describe_exceeded_quota(entry))
        forecast = jobs.forecast_cohort(use, cost, entry.time_ms, base_job_id=entry.base_job_id)
        resident_count = self._count_expected_residents(entry, forecast)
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
        result = self.validate_submission(entry)
        if isinstance(result, Job):
            return result.submitted_index
        job = Job(entry, index, _create_context(entry, result), format_version, entry.time_ms)
        job.outage_limits = entry.outage_limits
        self._enqueue_job(job, result)
        self._jobs.add_job(job)
        return index

    def start_queued_jobs(self, time_ms: int) -> None:
        """Start each queued job that has room.

        A new job displaces the paused jobs that have spent nothing, if that makes room for it.
        """
        queue = self._list_queued_jobs()
        cache: _BalanceCache = {}
        for job in queue:
            competitors = self._jobs.list_competitors(job)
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
        submission = job.submission
        if reason := self._find_missing_slot(submission, kept_jobs):
            return reason
        cost = max(job.reserved_rho_units, job.minimum_charge_rho_units)
        final_limit, limit = self._jobs.quotas.compute_limits(submission.institution, kept_jobs)
        if cost > final_limit:
            self._jobs.end_job(job, JobState.FAILED, _describe_exceeded_quota(submission), time_ms)
            return ""
        if cost > limit:
            return "other jobs of the institution have reserved the rest of its quota"
        balances = cache.setdefault(tuple(kept_jobs), Balances(self._consent, kept_jobs))
        base_job = self._jobs.find_base_job(submission.base_job_id, job.use)
        forecast = self._jobs.funding.forecast_cohort(
            job.use, job.reserved_rho_units, time_ms, balances, base_job=base_job
        )
        can_displace = not job.has_started and any(each.is_idle for each in kept_jobs)
        if forecast.must_queue and (can_displace or self._waits_for_reservations(job)):
            return "other jobs have reserved allowance that this job needs from its residents"
        cache.clear()
        if forecast.available_count < MINIMUM_COHORT_SIZE:
            self._jobs.end_job(job, JobState.FAILED, TOO_FEW_RESIDENTS_REASON, time_ms)
            return ""
        for displaced in self._jobs.list_competitors(job):
            if displaced not in kept_jobs:
                self._jobs.release_job(displaced)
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
        competitors = self._jobs.list_competitors(job)
        if is_first_start and job.submission.base_job_id:
            base = self._jobs.get_job(job.submission.base_job_id).population
            job.population.members = base.unpack_last_members(len(self._consent))
        _, funded = self._jobs.funding.reserve_allowances(
            job, time_ms, competitors, job.reserved_rho_units
        )
        counts = self._jobs.funding.count_eligible_by_node(job)
        node_count = self._registry.count_expected_nodes(job.excluded_nodes)
        job.is_small_consortium = is_small_consortium(counts, node_count)
        if is_first_start:
            self._jobs.budgets.limit_cap(job, competitors)
            job.context = replace(
                job.context,
                rho_units=job.remaining_rho_units,
                allows_replicates=not job.is_small_consortium,
                base_changed_count=self._jobs.count_inherited_changes(job, funded),
                allows_comparison=job.is_small_consortium
                and choose_min_replicate_count(counts) > 0,
            )

    def _enqueue_job(self, job: Job, forecast: CohortForecast) -> None:
        job.accounts.minimum_charge = self._jobs.limits.minimum_charge_rho_units
        job.instalments_rho_units = self._compute_initial_cost(job.submission)
        self._jobs.request_queue_check(job.submission.time_ms)

    def _compute_initial_cost(self, entry: entries.JobSubmitted) -> int:
        return max(entry.initial_rho_units, self._jobs.limits.minimum_charge_rho_units)

    def _count_expected_residents(
        self, entry: entries.JobSubmitted, forecast: CohortForecast
    ) -> int:
        return forecast.funded_count if entry.waits_for_reservations else forecast.available_count

    def _waits_for_reservations(self, job: Job) -> bool:
        """A displaced job waits, even if it was submitted not to queue."""
        return job.submission.waits_for_reservations or job.has_started

    def _count_spare_queries(self, job: Job) -> int:
        competitors = self._jobs.list_competitors(job)
        institution_count = len({each.submission.institution for each in (job, *competitors)})
        own_jobs = _select_own_institution(job.submission, competitors)
        return MAX_LATER_QUERY_COUNT // institution_count - sum(
            len(x.queries[1:]) for x in own_jobs
        )

    def _require_limits(self, entry: entries.JobSubmitted) -> None:
        self._require_researcher_limits(entry)
        active = list(self._jobs.active.values())
        require(
            len(active) < _INSTITUTION_ACTIVE_JOB_COUNT
            or not _select_own_institution(entry, active),
            ErrorCode.TOO_MANY_JOBS,
            f"{len(active)} jobs are active, and the rest of the queue is kept for "
            "institutions that have none; wait for a job or cancel it",
        )

    def _require_researcher_limits(self, entry: entries.JobSubmitted) -> None:
        self._require_fewer_jobs(MAX_ACTIVE_JOB_COUNT)
        own_count = _count_own_jobs(entry, list(self._jobs.active.values()))
        require(
            own_count < self._jobs.limits.active_jobs_per_researcher,
            ErrorCode.TOO_MANY_JOBS,
            f"researcher {entry.researcher!r} has {own_count} active jobs, which is the quota; "
            "wait for one or cancel it",
        )
        self._jobs.require_minimum_charge(entry.rho_units, entry.delta)

    def _require_fewer_jobs(self, job_limit: int) -> None:
        require(
            len(self._jobs.active) < job_limit,
            ErrorCode.TOO_MANY_JOBS,
            f"{job_limit} jobs are active already; wait for one or cancel it",
        )

    def _list_queued_jobs(self) -> list[Job]:
        started = [job for job in self._jobs.active.values() if not job.is_queued]
        queue = [job for job in self._jobs.active.values() if job.is_queued]
        for field_name in self._list_turn_fields():
            queue.sort(key=_rank_jobs(queue, started, field_name).__getitem__)
        return queue

    def _list_turn_fields(self) -> list[str]:
        """Institutions take turns, and within each its researchers do. Older jobs come first."""
        return ["researcher", "institution"]

    def _find_missing_slot(self, entry: entries.JobSubmitted, kept_jobs: list[Job]) -> str:
        quota = self._jobs.limits.started_jobs_per_researcher
        if _count_own_jobs(entry, kept_jobs) >= quota:
            return f"a researcher's quota is {quota} started jobs at a time"
        if len(kept_jobs) >= MAX_STARTED_JOB_COUNT:
            return f"the consortium runs {MAX_STARTED_JOB_COUNT} jobs at a time"
        turn_fields = self._list_turn_fields()
        if (
            "researcher" in turn_fields
            and len(kept_jobs) >= _SHARED_SLOT_COUNT
            and _count_own_jobs(entry, kept_jobs)
        ):
            return "the remaining slots are kept for researchers who have no started job"
        if (
            "institution" in turn_fields
            and len(kept_jobs) >= _INSTITUTION_SLOT_COUNT
            and _select_own_institution(entry, kept_jobs)
        ):
            return "the remaining slots are kept for institutions that have no started job"
        return ""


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

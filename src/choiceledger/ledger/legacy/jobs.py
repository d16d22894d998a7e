"""How ledger formats 1 to 4 queued jobs and ran their queries. Replay depends on every line.

An upgrade ends all jobs, so the active ones are always of the ledger's present format.
"""

import itertools

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.entries import MAX_STARTED_JOB_COUNT, JobSubmitted
from choiceledger.ledger.jobs.query_table import QueryTable
from choiceledger.ledger.jobs.queue import MAX_LATER_QUERY_COUNT, JobQueue
from choiceledger.ledger.jobs.rate_limit import WINDOW_MS, RateLimit
from choiceledger.ledger.jobs.records import Job, Query
from choiceledger.ledger.residents.funding import CohortForecast


class LegacyRateLimit(RateLimit):
    """Before format 3, a query took its token only when it ended unsealed."""

    clock_tolerance_ms = WINDOW_MS

    def record_opening(self, job: Job, time_ms: int) -> None:
        pass

    def record_abandonment(self, job: Job, opening_ms: int) -> None:
        if job.rules.has_job_limits:
            refill_ms = self._compute_refill_ms(job, opening_ms)
            self._refill_times_ms[job.submission.researcher] = refill_ms

    def record_seal(self, job: Job) -> None:
        self._return_tokens(job, 1)


class LegacyQueue(JobQueue):
    """Institutions played no part. In format 1, a job started at once or was rejected."""

    def _enqueue_job(self, job: Job, forecast: CohortForecast) -> None:
        if job.rules.has_job_limits:
            super()._enqueue_job(job, forecast)
        else:
            self._start_job(job, forecast, job.submission.time_ms)

    def _compute_initial_cost(self, entry: JobSubmitted) -> int:
        return entry.rho_units

    def _count_expected_residents(self, entry: JobSubmitted, forecast: CohortForecast) -> int:
        if self._registry.rules.has_job_limits:
            return super()._count_expected_residents(entry, forecast)
        return forecast.available_count

    def _waits_for_reservations(self, job: Job) -> bool:
        is_displaced = job.has_started and job.rules.requeues_displaced_jobs
        return job.submission.waits_for_reservations or is_displaced

    def _count_spare_queries(self, job: Job) -> int:
        later_count = sum(len(each.queries[1:]) for each in self._jobs.list_competitors(job))
        return (MAX_LATER_QUERY_COUNT - later_count) * job.rules.has_job_limits

    def _require_limits(self, entry: JobSubmitted) -> None:
        if self._registry.rules.has_job_limits:
            self._require_researcher_limits(entry)
        else:
            self._require_fewer_jobs(MAX_STARTED_JOB_COUNT)

    def _list_turn_fields(self) -> list[str]:
        return ["researcher"] * self._registry.rules.shares_job_slots


class LegacyQueryTable(QueryTable):
    def _is_held(self, job: Job) -> bool:
        return job.requires_manual_resume and job.rules.records_rollbacks

    def _has_paid_query(self, job: Job) -> bool:
        return job.rules.finishes_sealed_queries and super()._has_paid_query(job)

    def _compute_minimum_size(self, job: Job, query: Query, unreachable_count: int) -> int:
        unreachable_count *= not job.rules.floor_counts_unreachable
        return super()._compute_minimum_size(job, query, unreachable_count)

    def _record_population(self, job: Job, eligible: NDArray[np.bool_], index: int) -> None:
        """In format 4 a job read the current diaries, so imports and moves count as changes."""
        population, eligible_count = job.population, int(np.count_nonzero(eligible))
        if job.is_population_fixed:
            registry, opened_index = self._registry, population.opened_index
            has_changed = np.zeros(len(eligible), np.bool_)
            if (changed_nodes := registry.find_changed_nodes(opened_index)) is not None:
                has_changed = changed_nodes.take(self._consent["node_index"])
            moves = itertools.takewhile(lambda x: x[0] > opened_index, reversed(registry.moves))
            has_changed[[row for _, rows in moves for row in rows]] = True
            population.changed_count += population.eligible_count - eligible_count
            population.changed_count += int(np.count_nonzero(eligible & has_changed))
        if job.rules.fixes_population:
            population.eligible_count, population.opened_index = eligible_count, index

"""How format 1 differs from format 2. Replay depends on every line.

A job started at once or was rejected, had one query in flight, and funded each query by itself.
"""

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.entries import MAX_STARTED_JOB_COUNT, JobSubmitted
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.legacy import format_2, format_3
from choiceledger.ledger.residents.funding import CohortForecast


class Format1NodeRules(format_3.Format3NodeRules):
    def count_nodes(self, node_count: int, revoked_count: int) -> int:
        return node_count


class Format1RateLimit(format_2.Format2RateLimit):
    def record_abandonment(self, job: Job, opening_ms: int) -> None:
        pass


class Format1Funding(format_2.Format2Funding):
    """A refusal was not final, and absent residents kept their whole reservations."""

    def is_displaceable(self, job: Job) -> bool:
        return False

    def _exclude_refused(self, job: Job, consenting: NDArray[np.bool_]) -> NDArray[np.bool_]:
        return consenting

    def _fund_residents(
        self, job: Job, codes: NDArray[np.integer], unreserved: NDArray[np.int64], rho_units: int
    ) -> tuple[NDArray[np.bool_], NDArray[np.int64]]:
        return unreserved >= job.accounts.compute_costs(rho_units)[codes], unreserved

    def _list_reservations(self, job: Job) -> tuple[NDArray[np.bool_], NDArray[np.intp]]:
        is_full, rows = super()._list_reservations(job)
        return is_full & job.cohort, np.union1d(rows, np.flatnonzero(is_full & ~job.cohort))

    def _limit_amounts(
        self, job: Job, rows: NDArray[np.intp], amounts: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        return amounts


class Format1Queue(format_2.Format2Queue):
    def _enqueue_job(self, job: Job, forecast: CohortForecast) -> None:
        self._start_job(job, forecast, job.submission.time_ms)

    def _count_expected_residents(self, entry: JobSubmitted, forecast: CohortForecast) -> int:
        return forecast.available_count

    def _count_spare_queries(self, job: Job) -> int:
        return 0

    def _require_limits(self, entry: JobSubmitted) -> None:
        self._require_fewer_jobs(MAX_STARTED_JOB_COUNT)


class Format1Rules(format_2.Format2Rules):
    nodes = Format1NodeRules()
    funding_type = Format1Funding
    rate_limit_type = Format1RateLimit
    queue_type = Format1Queue

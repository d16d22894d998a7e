"""How format 2 differs from format 3. Replay depends on every line.

It had no outage limits, and researchers took no turns in the queue.
"""

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.absences import Status
from choiceledger.ledger.jobs.rate_limit import WINDOW_MS, RateLimit
from choiceledger.ledger.jobs.records import Job, Query
from choiceledger.ledger.legacy import format_3


class Format2RateLimit(RateLimit):
    """A query took its token only when it ended unsealed."""

    clock_tolerance_ms = WINDOW_MS

    def record_opening(self, job: Job, time_ms: int) -> None:
        pass

    def record_abandonment(self, job: Job, opening_ms: int) -> None:
        self._refill_times_ms[job.submission.researcher] = self._compute_refill_ms(job, opening_ms)

    def record_seal(self, job: Job) -> None:
        self._return_tokens(job, 1)


class Format2Funding(format_3.Format3Funding):
    counted_statuses = (Status.LATE,)


class Format2Queue(format_3.Format3Queue):
    def _list_turn_fields(self) -> list[str]:
        return []


class Format2QueryTable(format_3.Format3QueryTable):
    def _compute_minimum_size(self, job: Job, query: Query, unreachable_count: int) -> int:
        """The participation floor was a fraction of all eligible residents."""
        return super()._compute_minimum_size(job, query, 0)


class Format2Rules(format_3.Format3Rules):
    funding_type = Format2Funding
    rate_limit_type = Format2RateLimit
    queue_type = Format2Queue
    query_table_type = Format2QueryTable

    def permits_command(self, command: object) -> bool:
        return super().permits_command(command) and not isinstance(command, entries.OutageLimitsSet)

"""Limits each researcher's unsealed queries, which are free although they can be timed.

A researcher gets a burst of them, and then one per interval and one per sealed query. Queries that
end in one entry show one duration, and count as one.
"""

from choiceledger.ledger.jobs.records import Job

ABANDONED_QUERY_BURST_COUNT = 20
ABANDONED_QUERY_INTERVAL_MS = 30_000
WINDOW_MS = ABANDONED_QUERY_BURST_COUNT * ABANDONED_QUERY_INTERVAL_MS


class RateLimit:
    """refill_times_ms is the job table's: by researcher, when the token bucket is full again."""

    # A delay that exceeds the window by more was recorded under a clock that was ahead.
    clock_tolerance_ms = ABANDONED_QUERY_INTERVAL_MS // 2

    def __init__(self, refill_times_ms: dict[str, int]) -> None:
        self._refill_times_ms = refill_times_ms

    def is_limited(self, job: Job, time_ms: int) -> bool:
        """A job that paid for its last query is exempt, so that stalled jobs do not slow it."""
        delay_ms = self._compute_delay_ms(job, time_ms) + ABANDONED_QUERY_INTERVAL_MS
        return not job.is_last_query_sealed and delay_ms > WINDOW_MS

    def record_opening(self, job: Job, time_ms: int) -> None:
        """Take a token now, so that no other query gets the same one."""
        if not job.is_last_query_sealed:
            self._refill_times_ms[job.submission.researcher] = self._compute_refill_ms(job, time_ms)

    def record_abandonment(self, job: Job, opening_ms: int) -> None:
        """The tokens that were taken since the newest unsealed query opened stay taken."""
        if job.is_last_query_sealed:
            researcher = job.submission.researcher
            self._refill_times_ms[researcher] = max(
                self._compute_refill_ms(job, opening_ms), self._refill_times_ms.get(researcher, 0)
            )

    def record_seal(self, job: Job) -> None:
        """Return the query's token and add one, so that faults do not stop a paying researcher."""
        self._return_tokens(job, 1 if job.is_last_query_sealed else 2)

    def _return_tokens(self, job: Job, token_count: int) -> None:
        if (researcher := job.submission.researcher) in self._refill_times_ms:
            self._refill_times_ms[researcher] -= token_count * ABANDONED_QUERY_INTERVAL_MS

    def _compute_refill_ms(self, job: Job, time_ms: int) -> int:
        """Return when the bucket is full again, if job takes a token at time_ms."""
        delay_ms = self._compute_delay_ms(job, time_ms) + ABANDONED_QUERY_INTERVAL_MS
        return time_ms + min(delay_ms, WINDOW_MS)

    def _compute_delay_ms(self, job: Job, time_ms: int) -> int:
        delay_ms = self._refill_times_ms.get(job.submission.researcher, time_ms) - time_ms
        return delay_ms if 0 < delay_ms <= WINDOW_MS + self.clock_tolerance_ms else 0

"""Shares a node's time between jobs, by fair queueing (Demers, Keshav and Shenker 1989)."""

from collections.abc import Iterable


class FairQueue:
    """Jobs that have work get equal time. A job gains no credit while it has none.

    Virtual time is what each job would have had under exactly equal shares. It advances in every
    turn, so a stream of new jobs, which start at the virtual time, cannot starve an earlier one.
    """

    def __init__(self) -> None:
        self._virtual_time_ms = 0.0
        # When each job may run again, in virtual time. A job that is absent may run now.
        self._finish_times_ms: dict[str, float] = {}
        self._job_count = 1

    def select_job(self, job_ids: Iterable[str]) -> str:
        """Return the one of job_ids that runs next."""
        now_ms, finish_times_ms = self._virtual_time_ms, self._finish_times_ms
        candidates = {each: finish_times_ms.get(each, now_ms) for each in job_ids}
        ahead = {each: time_ms for each, time_ms in finish_times_ms.items() if time_ms > now_ms}
        self._finish_times_ms, self._job_count = ahead | candidates, len(candidates)
        job_id = min(candidates, key=candidates.__getitem__)
        self._virtual_time_ms = max(now_ms, candidates[job_id])
        return job_id

    def record_duration(self, job_id: str, duration_ms: float) -> None:
        """Charge the selected job for the time that it ran."""
        self._finish_times_ms[job_id] += duration_ms
        self._virtual_time_ms += duration_ms / self._job_count

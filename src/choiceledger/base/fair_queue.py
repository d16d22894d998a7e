"""Shares time between institutions and jobs, by fair queueing (Demers, Keshav and Shenker 1989)."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable

# About the time that one fit takes.
MAX_CREDIT_MS = 10_000
# Busy institutions differ by about one step.
_MIN_CREDIT_MS = 1000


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


class InstitutionQueue:
    """Institutions that have work get equal time, and each one's jobs divide that equally.

    An institution that was idle may first run alone for up to MAX_CREDIT_MS. So one fit overtakes
    another laboratory's batch, and takes nothing from it beyond an equal share and that credit.
    """

    def __init__(self, get_institution: Callable[[str], str]) -> None:
        """get_institution is given a job's identifier."""
        self._get_institution = get_institution
        self._job_queues: dict[str, FairQueue] = defaultdict(FairQueue)
        self._used_ms: dict[str, float] = {}
        # The least time that an institution with work has used.
        self._virtual_time_ms = 0.0
        self._selected_name = ""

    def select_job(self, job_ids: Iterable[str]) -> str:
        """Return the one of job_ids that runs next."""
        groups: dict[str, list[str]] = defaultdict(list)
        for job_id in job_ids:
            groups[self._get_institution(job_id)].append(job_id)
        min_used_ms = self._virtual_time_ms - MAX_CREDIT_MS
        for name in groups:
            self._used_ms[name] = max(self._used_ms.get(name, min_used_ms), min_used_ms)
        name = self._selected_name = min(groups, key=self._used_ms.__getitem__)
        self._virtual_time_ms = max(self._virtual_time_ms, self._used_ms[name])
        return self._job_queues[name].select_job(groups[name])

    def has_credit(self, job_id: str, other_job_ids: Iterable[str]) -> bool:
        """Return whether the job's institution has used clearly less than every other job's."""
        used_ms, *others = (
            self._used_ms.get(self._get_institution(each), -math.inf)
            for each in (job_id, *other_job_ids)
        )
        return all(used_ms + _MIN_CREDIT_MS < each for each in others)

    def record_duration(self, job_id: str, duration_ms: float) -> None:
        """Charge the selected job for the time that it ran."""
        self._used_ms[self._selected_name] += duration_ms
        self._job_queues[self._selected_name].record_duration(job_id, duration_ms)

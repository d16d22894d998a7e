"""Checks the rules of jobs against a row-by-row model: funding, charges, quotas and expiry."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from choiceledger.ledger import entries
from choiceledger.ledger.state import LedgerState
from tests.deterministic.consent_model import ConsentModel
from tests.deterministic.outage_checker import ABSENCE_CAUSES
from tests.deterministic.scheduler import require

_MINIMUM_CHARGE = 500_000
_UNSEALED_BURST_COUNT, _UNSEALED_INTERVAL_MS = 20, 30_000
_MAX_QUOTA = 4


@dataclass
class _Job:
    """The mappings are by resident index. progress_ms is on the scheduler's clock."""

    submission: entries.JobSubmitted
    progress_ms: float
    spent: int = 0
    unsealed_cost: int = 0
    is_last_query_sealed: bool = False
    absence_counts: Counter[tuple[int, str]] = field(default_factory=Counter)
    used: Counter[int] = field(default_factory=Counter)
    refusals: dict[int, tuple[int, int]] = field(default_factory=dict)

    @property
    def remaining_cost(self) -> int:
        return max(_MINIMUM_CHARGE, self.submission.rho_units - self.spent)

    def get_absence_counts(self, resident_index: int) -> list[int]:
        return [self.absence_counts[resident_index, cause] for cause in ABSENCE_CAUSES]

    def get_charge(self, resident_index: int) -> int:
        used = self.used[resident_index]
        return used and max(used, _MINIMUM_CHARGE)


class JobChecker:
    def __init__(
        self,
        reference: LedgerState,
        model: ConsentModel,
        counts: Counter[str],
        read_time_ms: Callable[[], float],
    ) -> None:
        self._reference, self._model, self._counts = reference, model, counts
        self._read_time_ms = read_time_ms
        self._jobs: dict[str, _Job] = {}
        self._started_ids: set[str] = set()
        self._shortest_pause_timeout_ms = entries.JobLimits().pause_timeout_ms
        # By researcher and query index, the times of unsealed queries that followed no seal.
        self._free_query_times_ms: dict[str, dict[int, int]] = {}

    def check_entry(self, entry: entries.Entry) -> None:
        """Call this after reference has accepted entry."""
        now_ms = self._read_time_ms()
        match entry:
            case entries.JobSubmitted():
                require(entry.rho_units >= _MINIMUM_CHARGE, "P4: a job is below the minimum charge")
                self._jobs.setdefault(entry.job_id, _Job(entry, now_ms))
            case entries.JobLimitsSet():
                timeout_ms = min(self._shortest_pause_timeout_ms, entry.limits.pause_timeout_ms)
                self._shortest_pause_timeout_ms = timeout_ms
            case entries.JobFailed() if entry.reason.startswith("expired"):
                self._counts["expired_jobs"] += 1
                idle_ms = now_ms - self._jobs[entry.job_id].progress_ms
                require(idle_ms >= self._shortest_pause_timeout_ms, "jobs: a job expired early")
        for job_id, job in self._reference.jobs.active.items():
            costs = (query.entry.plan.rho_units for query in job.queries if not query.seal)
            self._jobs[job_id].unsealed_cost = sum(costs)
        self._check_queue()

    def discard_queries(self) -> None:
        for job in self._jobs.values():
            job.unsealed_cost = 0

    def record_absences(self, job_id: str, causes: dict[int, str]) -> None:
        self._jobs[job_id].absence_counts.update(causes.items())

    def record_step(self, job_id: str) -> None:
        self._jobs[job_id].progress_ms = self._read_time_ms()

    def check_opening(
        self, entry: entries.QueryOpened, index: int, consenting: set[int], refused: set[int]
    ) -> None:
        """refused holds all of the job's refusals after entry."""
        job, residents = self._jobs[entry.job_id], self._model.residents
        require(refused >= job.refusals.keys(), "P4: a refusal was undone")
        others = sum(self._jobs[each].remaining_cost for each in self._started_ids - {entry.job_id})
        for row in refused - job.refusals.keys():
            cost = job.unsealed_cost + entry.plan.rho_units
            needed = cost if job.used[row] else job.remaining_cost
            require(
                row in consenting and residents[row].unspent - others < needed,
                "P4: a resident who can pay, or who was not asked, was refused",
            )
            job.refusals[row] = index, job.remaining_cost
            self._counts["refusals"] += 1
        for row in consenting - refused - job.used.keys():
            if residents[row].unspent < job.remaining_cost:
                require(False, "P4: a resident who cannot fund the whole job is eligible")
        if job.unsealed_cost:
            require(job.spent, "P4: a job that has paid nothing has several open queries")
            self._counts["overlapping_queries"] += 1
            return
        if not job.is_last_query_sealed:
            self._check_free_query(job.submission.researcher, index, entry.time_ms)
        job.is_last_query_sealed = False

    def charge_cohort(self, entry: entries.QueryOpened, index: int, cohort: list[int]) -> None:
        job, residents = self._jobs[entry.job_id], self._model.residents
        times_ms = self._free_query_times_ms[job.submission.researcher]
        times_ms.pop(index, None)
        times_ms.pop(min(times_ms, default=index), None)  # A seal returns one token.
        job.spent, job.is_last_query_sealed = job.spent + entry.plan.rho_units, True
        for row in cohort:
            residents[row].spent -= job.get_charge(row)
            job.used[row] += entry.plan.rho_units
            residents[row].spent += job.get_charge(row)

    def check_histories(self, state: LedgerState, resident_indices: list[int]) -> None:
        for row in resident_indices:
            expected = [
                (job_id, job.get_charge(row), job.refusals.get(row), job.get_absence_counts(row))
                for job_id, job in reversed(self._jobs.items())
                if row in job.used or row in job.refusals or any(job.get_absence_counts(row))
            ]
            history = [
                (job.job_id, charge, refusal and (refusal.index, refusal.needed_rho_units), counts)
                for job, charge, refusal, *counts, _ in filter(
                    None, state.jobs.list_participations(row)
                )
            ]
            require(history == expected, "P4: a resident's history differs from the model's")

    def _check_free_query(self, researcher: str, index: int, time_ms: int) -> None:
        times_ms = self._free_query_times_ms.setdefault(researcher, {})
        # A token may have been added, by the passing of time or by a jump of the ledger's clock.
        if any(abs(time_ms - each) >= _UNSEALED_INTERVAL_MS for each in times_ms.values()):
            times_ms.clear()
        # Queries that are open at once find the same token.
        limit = _UNSEALED_BURST_COUNT + _MAX_QUOTA
        require(len(times_ms) < limit, "P4: a researcher had too many free queries")
        times_ms[index] = time_ms

    def _check_queue(self) -> None:
        table = self._reference.jobs
        started = {job_id: job for job_id, job in table.active.items() if not job.is_queued}
        require(started or not table.active, "jobs: a job is queued although none has started")
        job_counts = Counter(job.submission.researcher for job in started.values())
        for job_id in started.keys() - self._started_ids:
            job_count = job_counts[started[job_id].submission.researcher]
            require(job_count <= table.limits.started_jobs_per_researcher, "jobs: over the quota")
        for job_id in self._started_ids & (table.active.keys() - started.keys()):
            require(not self._jobs[job_id].spent, "jobs: a job that has spent was displaced")
            self._counts["displaced_jobs"] += 1
        self._counts["entries_with_queued_jobs"] += len(started) < len(table.active)
        self._started_ids = set(started)

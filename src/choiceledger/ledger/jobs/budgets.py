"""Changes a started job's budget and reservation, within its members' allowances and its quota.

A job with a cap reserves in instalments. Its members are those who can pay the first, and its
budget is the part of the cap that nearly all of them can pay. See journal/instalments.md.

Invariant: a job that may have to stop early always has part of its reservation left, so that its
planner can still finish with a result.
"""

from dataclasses import dataclass

from choiceledger.ledger.jobs.quotas import QuotaTable
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.residents.funding import TOLERATED_LOSS_PERCENT, Funding

# The next instalment is due when a query would leave less than one part in this many.
_MARGIN_DIVISOR = 16


@dataclass(frozen=True)
class Budgets:
    """Has no state of its own. other_jobs are the other started jobs."""

    funding: Funding
    quotas: QuotaTable

    def limit_cap(self, job: Job, other_jobs: list[Job]) -> None:
        """Call this once the job has reserved its first instalment."""
        if job.reserved_rho_units < job.remaining_rho_units:
            affordable = self._limit_cost(job, other_jobs, job.remaining_rho_units)
            _lower_budget(job, max(affordable, job.reserved_rho_units))

    def reserve_instalment(self, job: Job, other_jobs: list[Job], query_rho_units: int) -> bool:
        """Double the job's instalments if a query needs more. Return whether they cover it.

        If other jobs have taken the allowance or the quota, the budget ends at what is reserved.
        """
        needed = job.unsealed_rho_units + query_rho_units
        margin = 1 + (job.spent_rho_units + needed) // _MARGIN_DIVISOR
        if job.reserved_rho_units < min(needed + margin, job.remaining_rho_units):
            doubled = max(2 * job.instalments_rho_units - job.spent_rho_units, needed + margin)
            reserved = max(self._limit_cost(job, other_jobs, doubled), job.reserved_rho_units)
            job.instalments_rho_units = job.spent_rho_units + reserved
            if reserved < needed + margin:
                _lower_budget(job, reserved)
        return needed <= job.remaining_rho_units

    def cover_deficit(self, job: Job, other_jobs: list[Job]) -> None:
        """Add the cost of the void queries to the budget, as far as most members can pay it."""
        cost = job.remaining_rho_units + job.deficit_rho_units
        increase = max(0, self._limit_cost(job, other_jobs, cost, 50) - job.remaining_rho_units)
        job.budget_change_rho_units += increase
        job.instalments_rho_units += increase
        job.deficit_rho_units = 0

    def _limit_cost(
        self,
        job: Job,
        other_jobs: list[Job],
        cost: int,
        percent: int = 100 - TOLERATED_LOSS_PERCENT,
    ) -> int:
        """Return the part of cost that the quota and percent of the job's members can pay."""
        _, limit = self.quotas.compute_limits(job.submission.institution, other_jobs)
        cost = min(cost, limit - job.spent_rho_units)
        return self.funding.limit_cost(job, other_jobs, cost, percent)


def _lower_budget(job: Job, remaining_rho_units: int) -> None:
    job.budget_change_rho_units -= max(0, job.remaining_rho_units - remaining_rho_units)

"""What each institution's jobs have spent, and may spend, over the life of the consortium.

An institution's spending is the sum of its jobs' charges, which bounds what it has cost any one
resident. So a revocation, a move or an erasure changes nothing. See journal/institution-quotas.md.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from choiceledger.ledger.case_folding import fold_name
from choiceledger.ledger.jobs.records import Job
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS


@dataclass(slots=True)
class InstitutionAccount:
    """ended_rho_units is the charge of the ended jobs. A quota of None is no limit."""

    name: str
    ended_rho_units: int = 0
    epsilon_quota: float | None = None
    quota_rho_units: int | None = None


@dataclass(eq=False, repr=False)
class QuotaTable:
    """accounts is by the case-folded name of each institution that has a job or a quota."""

    accounts: dict[str, InstitutionAccount] = field(default_factory=dict)

    def open_account(self, institution: str) -> InstitutionAccount:
        """Return the institution's account, which may be new."""
        return self.accounts.setdefault(get_key(institution), InstitutionAccount(institution))

    def sum_usage(self, institution: str, jobs: Iterable[Job]) -> tuple[int, int]:
        """Return what the institution has spent, and what those of jobs that it owns reserve."""
        key, reserved = get_key(institution), 0
        spent = self.accounts[key].ended_rho_units if key in self.accounts else 0
        for job in jobs:
            if not job.is_queued and get_key(job.submission.institution) == key:
                total = job.spent_rho_units + job.reserved_rho_units
                spent += job.charged_rho_units
                reserved += max(total, job.minimum_charge_rho_units) - job.charged_rho_units
        return spent, reserved

    def compute_limits(self, institution: str, other_jobs: Iterable[Job]) -> tuple[int, int]:
        """Return the most that one more job may cost: without and with the reservations."""
        account = self.accounts.get(get_key(institution))
        if account is None or account.quota_rho_units is None:
            return MAX_JOB_RHO_UNITS, MAX_JOB_RHO_UNITS
        spent, reserved = self.sum_usage(institution, other_jobs)
        return account.quota_rho_units - spent, account.quota_rho_units - spent - reserved


def get_key(institution: str) -> str:
    return fold_name(institution)

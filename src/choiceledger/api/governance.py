"""The documents of institutions' quotas, shared jobs and suspended nodes."""

from typing import Annotated

import msgspec

from choiceledger.ledger.entries import Label

QUOTAS_PATH = "/v1/admin/quotas"
SUSPENSIONS_PATH = "/v1/admin/suspensions"
INSTITUTIONS_PATH = "/v1/status/institutions"
SUSPENDED_NODES_PATH = "/v1/status/suspensions"


class QuotaChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An epsilon of None lifts the quota."""

    institution: Label
    epsilon: Annotated[float, msgspec.Meta(ge=0, le=1e300)] | None


class InstitutionUsage(msgspec.Struct, frozen=True):
    """What an institution's jobs have cost in all. Rho adds up, and epsilon does not.

    Attributes:
        epsilon_quota, epsilon_left: None without a quota. The second is the largest epsilon of one
            further job.
        rho_reserved: what its started jobs may still spend without a further instalment.
    """

    name: str
    job_count: int
    epsilon_spent: float
    rho_spent: float
    rho_reserved: float
    epsilon_quota: float | None
    rho_quota: float | None
    epsilon_left: float | None


class QuotaResult(InstitutionUsage, frozen=True):
    """For an institution without jobs, similar_names are those that its name may misspell."""

    similar_names: tuple[str, ...] = ()


class ShareRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    institution: Label


class ShareResult(msgspec.Struct, frozen=True):
    """shared_with lists every institution that may read the job, in lower case."""

    job_id: str
    shared_with: tuple[str, ...]


class SuspensionChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    node: str
    is_suspended: bool


class SuspendedNode(msgspec.Struct, frozen=True):
    name: str
    resident_count: int

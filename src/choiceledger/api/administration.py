"""The documents of the administration routes."""

from typing import Annotated

import msgspec

from choiceledger.consensus.entries import Member
from choiceledger.ledger.entries import JobLimits, ResidentHistory
from choiceledger.ledger.jobs.records import JobState

MEMBERSHIP_PATH = "/v1/admin/membership"
REVOCATIONS_PATH = "/v1/admin/revocations"
LIMITS_PATH = "/v1/admin/limits"
CANCELLATIONS_PATH = "/v1/admin/cancellations"
HISTORIES_PATH = "/v1/admin/histories"
REINSTATEMENTS_PATH = "/v1/admin/reinstatements"
FOUNDING_PATH = "/v1/admin/founding"
FORCED_RECOVERY_PATH = "/v1/admin/vouch"


class MembershipDocument(msgspec.Struct, frozen=True):
    epoch: int
    vouch_count: int
    operators: tuple[Member, ...]
    revoked_names: tuple[str, ...]
    former_operator_names: tuple[str, ...] = ()


class MembershipChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The whole new list of operators. It differs from that of replaces_epoch by one operator."""

    replaces_epoch: int
    operators: tuple[Member, ...]


class MembershipQuery(msgspec.Struct, frozen=True):
    """Operators of earlier releases ignore the query string.

    Attributes:
        vouch: the change may make a recent membership a minority.
        successor: the operator that will be added next. The change is refused if that would be.
    """

    vouch: bool = False
    successor: str = ""


class CredentialRevocation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str


class RevocationResult(msgspec.Struct, frozen=True):
    """is_known_name is whether the ledger has a node or a job under the name.

    If not, similar_names are the unrevoked known names of which it may be a misspelling.
    awaited_resident_count is that of a node's residents whom jobs now treat as an outage.
    """

    name: str
    commit_index: int
    is_known_name: bool
    similar_names: tuple[str, ...] = ()
    awaited_resident_count: int = 0


class Reinstatement(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str


class ReinstatementResult(msgspec.Struct, frozen=True):
    name: str
    fault_count: int
    commit_index: int


class LimitsDocument(msgspec.Struct, frozen=True):
    """delta is that of residents' allowances."""

    limits: JobLimits
    delta: float


class LimitsChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    replaces: JobLimits
    limits: JobLimits


class JobCancellation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The researcher reads reason."""

    job_id: str
    reason: Annotated[str, msgspec.Meta(max_length=200)] = ""


class CancellationResult(msgspec.Struct, frozen=True):
    """state is not cancelled if the job had already ended otherwise."""

    job_id: str
    researcher: str
    state: JobState
    reason: str


class HistoryBatch(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    histories: tuple[ResidentHistory, ...]


class MergeResult(msgspec.Struct, frozen=True):
    """merged_count is how many of the residents had a change or charge that the ledger lacked."""

    resident_count: int
    merged_count: int


class ForcedRecoveryQuery(msgspec.Struct, frozen=True):
    """number orders the recovery, and is the same at every operator. With 0, each uses its clock.

    It is in the query string, which operators of earlier releases ignore.
    """

    number: Annotated[int, msgspec.Meta(ge=0)] = 0


class ForcedRecovery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    names: tuple[str, ...]

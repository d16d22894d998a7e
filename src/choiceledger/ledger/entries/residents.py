"""The entries about residents' consent."""

from typing import Annotated

import msgspec
from msgspec import UNSET, UnsetType

from choiceledger.ledger.entries.base import (
    Count,
    Label,
    Labels,
    Part,
    PublicKey,
    Record,
)


class Rule(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a resident consents to. None leaves a field unrestricted.

    Attributes:
        yearly_epsilon: if set, the allowance grows by the cost of one job of this epsilon at
            next_increase_at_ms, and every 365 days after that. Only a grant can set the two.
    """

    purposes: Labels
    epsilon_allowance: Annotated[float, msgspec.Meta(ge=0, le=1e300)]
    institutions: Labels | None = None
    columns: Labels | None = None
    expires_at_ms: Annotated[int, msgspec.Meta(ge=0, le=2**62)] | None = None
    yearly_epsilon: Annotated[float, msgspec.Meta(gt=0, le=1e300)] | UnsetType = UNSET
    next_increase_at_ms: Annotated[int, msgspec.Meta(ge=0, le=2**61)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if (self.yearly_epsilon is UNSET) != (self.next_increase_at_ms is UNSET):
            raise ValueError("yearly_epsilon and next_increase_at_ms must be given together")


class _ResidentRequest(msgspec.Struct, frozen=True, tag_field="action", forbid_unknown_fields=True):
    pass


class Revocation(_ResidentRequest, frozen=True, tag="revoke"):
    request_id: Label


class Grant(_ResidentRequest, frozen=True, tag="grant"):
    """A new rule. ledger_id is the genesis hash in hexadecimal."""

    request_id: Label
    ledger_id: str
    replaces_version: int
    rule: Rule


class ResidentSigned(Record, frozen=True):
    """A resident's request: a Revocation or Grant as JSON, so that a browser can sign it.

    allowance_rho_units is the conversion of a grant's epsilon_allowance.
    """

    public_key: bytes
    message: bytes
    signature: bytes
    allowance_rho_units: int = 0


class AllowancesIncreased(Record, frozen=True):
    """Applies a batch of the yearly increases that are due at time_ms, the operators' median.

    conversions pairs a yearly_epsilon with its rho units. Increases of any other stay due.
    """

    time_ms: Annotated[int, msgspec.Meta(ge=0, le=2**61)]
    conversions: tuple[tuple[float, Count], ...]


class CommittedChange(Part, frozen=True):
    """A resident's request that took effect at index of the log with recovery_number."""

    recovery_number: Count
    index: Count
    request: ResidentSigned

    @property
    def position(self) -> tuple[int, int]:
        return self.recovery_number, self.index


class IssuedLink(Part, frozen=True):
    """A LinkReplaced that took effect at index of the log with recovery_number."""

    recovery_number: Count
    index: Count
    public_key: PublicKey
    node_name: Label
    time_ms: Count
    was_revoked: bool

    @property
    def position(self) -> tuple[int, int]:
        return self.recovery_number, self.index


class ResidentHistory(Part, frozen=True):
    """What a ledger has held of one resident. `resident_histories` has the rules of a merge.

    Attributes:
        charges: by recovery number, what the resident was charged in the log with that number.
        version: that of the resident's rule.
        grant, revocation: the latest of each. revocation is None unless it is in force.
        is_erased: whether the node that had the resident has erased the diary, which is final.
        links: those issued in place of public_key. They may have signed grant and revocation.
    """

    public_key: PublicKey
    charges: dict[Count, Count]
    version: Annotated[int, msgspec.Meta(ge=1, le=2**30)] = 1
    grant: CommittedChange | None = None
    revocation: CommittedChange | None = None
    is_erased: bool = False
    links: tuple[IssuedLink, ...] = ()


class HistoriesMerged(Record, frozen=True):
    """Residents' histories that an administrator has read from a disk, after a forced recovery."""

    administrator: str
    histories: tuple[ResidentHistory, ...]


class ConsentFormPublished(Record, frozen=True):
    """The choices that residents are offered. The state machine does not interpret content."""

    replaces_version: int
    content: bytes
    administrator: str
    request_id: str = ""

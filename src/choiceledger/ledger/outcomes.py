"""What became of an entry that someone asked to append."""

from enum import StrEnum

import msgspec

from choiceledger.errors import ChoiceLedgerError


class ErrorCode(StrEnum):
    INVALID = "invalid"  # No correct operator appends this entry; it fails an audit.
    STALE = "stale"  # The entry lost a race with an earlier one.
    CORRUPT = "corrupt"  # A seal or step fails its checksum, so the leader has a hardware fault.
    FORBIDDEN = "forbidden"
    UNKNOWN_COLUMN = "unknown_column"
    UNKNOWN_JOB = "unknown_job"
    UNKNOWN_RESIDENT = "unknown_resident"
    LINK_REPLACED = "link_replaced"
    TOO_FEW_RESIDENTS = "too_few_residents"
    TOO_MANY_JOBS = "too_many_jobs"
    QUOTA_EXCEEDED = "quota_exceeded"
    BELOW_MINIMUM_CHARGE = "below_minimum_charge"
    UPGRADE_REQUIRED = "upgrade_required"
    VERSION_CONFLICT = "version_conflict"
    DIVERGED = "diverged"  # The ledger does not extend what the sender has seen committed.
    MEMBERSHIP = "membership"
    REFUSED = "refused"  # The entry was never appended.
    UNCONFIRMED = "unconfirmed"  # The entry may have been appended, and may still take effect.


class RejectedError(ChoiceLedgerError):
    """A request was rejected before it changed anything."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class Outcome(msgspec.Struct, frozen=True, array_like=True):
    """The log index at which an entry took effect, or the reason why it did not.

    A repeated request reports the index of the original.
    """

    index: int = 0
    error: ErrorCode | None = None
    message: str = ""


def require(condition: object, code: ErrorCode, message: str) -> None:
    """Raise RejectedError unless condition is true."""
    if not condition:
        raise RejectedError(code, message)

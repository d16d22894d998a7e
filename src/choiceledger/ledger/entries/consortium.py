"""The entries about the consortium itself, its operators and faults."""

from choiceledger.dictionary.records import Dictionary
from choiceledger.ledger.entries.base import (
    Record,
)


class Genesis(Record, frozen=True):
    """The first entry. Allowances convert from epsilon at this delta for ever."""

    format_version: int
    authority_certificate: bytes
    delta: float
    nonce: bytes


class FormatUpgraded(Record, frozen=True):
    """Every operator reads format_version, whose rules apply from here on. Active jobs fail."""

    format_version: int
    time_ms: int


class OperatorKeyPublished(Record, frozen=True):
    """An operator's encryption key for one membership epoch. It ends all node sessions."""

    operator_name: str
    epoch: int
    public_key: bytes


class CredentialRevoked(Record, frozen=True):
    """Bars every certificate issued to name, including later ones. time_ms is from format 4."""

    name: str
    administrator: str
    time_ms: int = 0


class RequestWithdrawn(Record, frozen=True):
    """No later entry of caller with request_id takes effect."""

    caller: str
    request_id: str


class DictionaryPublished(Record, frozen=True):
    """Replaces the data dictionary for later jobs. replaces_version is 0 for the first one."""

    replaces_version: int
    dictionary: Dictionary
    administrator: str
    request_id: str = ""


class FaultRecorded(Record, frozen=True):
    """A check has found a fault of the node, relay or operator with name. kind is a FaultKind.

    query_index is the last applied index if the leader has failed in an attempt to make a step.
    """

    name: str
    kind: str
    query_index: int
    time_ms: int


class QuarantineEnded(Record, frozen=True):
    """It is rejected unless name has fault_count faults. The leader's has no administrator."""

    name: str
    fault_count: int
    administrator: str
    time_ms: int

"""What every request and response has in common: the error document and the ledger headers."""

import re
from enum import StrEnum
from typing import Annotated

import msgspec

from choiceledger.ledger.checkpoints import Checkpoint

# The genesis hash in hexadecimal. An operator of another ledger rejects the request.
LEDGER_HEADER = "Choiceledger-Ledger"
# Request: the highest checkpoint that the client has seen. Response: one that extends it.
CHECKPOINT_HEADER = "Choiceledger-Checkpoint"
# Request: the membership epoch that the client knows.
EPOCH_HEADER = "Choiceledger-Epoch"
# Response: an OperatorDirectory as JSON, if its epoch differs from that of the request.
OPERATORS_HEADER = "Choiceledger-Operators"
# Request: the same in every copy of one write, so that only one of them is decided.
REQUEST_HEADER = "Choiceledger-Request"
REQUEST_ID_PATTERN = r"\A[A-Za-z0-9_-]{16,64}\Z"
WITHDRAWALS_PATH = "/v1/withdrawals"
# The POST routes that read REQUEST_HEADER, and those that change nothing.
WITHDRAWABLE_PATHS = re.compile(
    r"/v1/jobs(/.*/outage)?"
    r"|/v1/admin/(dictionary|consent-form|limits|moves|retirements|quotas|suspensions)"
)
READ_ONLY_PATHS = re.compile(r"/v1/plan(/tabulation)?|/v1/resident/(record|choices|receipt).*")

LogIndex = Annotated[int, msgspec.Meta(ge=0, le=2**62)]

_CHECKPOINT_PATTERN = re.compile(r"([0-9]{1,18}):([0-9a-f]{64}):([0-9]{1,10})")


class HttpErrorCode(StrEnum):
    """The error codes that arise before a request reaches the ledger, which has its own."""

    BAD_REQUEST = "bad_request"
    UNAUTHENTICATED = "unauthenticated"
    NOT_FOUND = "not_found"
    METHOD_NOT_ALLOWED = "method_not_allowed"
    TOO_LARGE = "too_large"
    RATE_LIMITED = "rate_limited"
    INTERNAL = "internal"


class ErrorDetail(msgspec.Struct, frozen=True):
    code: str
    message: str


class ErrorDocument(msgspec.Struct, frozen=True):
    error: ErrorDetail


class Withdrawal(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    request_id: Annotated[str, msgspec.Meta(pattern=REQUEST_ID_PATTERN)]


class WithdrawalResult(msgspec.Struct, frozen=True):
    """Unless has_taken_effect, the request never will."""

    has_taken_effect: bool


class ReadPosition(msgspec.Struct, frozen=True):
    """A change of limits fails if what it replaces or ends was recorded after read_index.

    It is a query string, because an earlier release rejects an unknown field in the body.
    """

    read_index: LogIndex | None = None


class OperatorDirectory(msgspec.Struct, frozen=True):
    """Each operator's HTTP address by name, as of a membership epoch."""

    epoch: int
    addresses: dict[str, str]


def format_checkpoint(checkpoint: Checkpoint) -> str:
    return f"{checkpoint.index}:{checkpoint.hash.hex()}:{checkpoint.recovery_count}"


def parse_checkpoint(text: str) -> Checkpoint:
    match = _CHECKPOINT_PATTERN.fullmatch(text)
    if match is None:
        raise ValueError(f"{CHECKPOINT_HEADER} is not INDEX:HASH:VOUCH_COUNT")
    return Checkpoint(int(match[1]), bytes.fromhex(match[2]), int(match[3]))

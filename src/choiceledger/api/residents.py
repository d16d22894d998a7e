"""What a resident sends to an operator, and what the operator states in reply."""

from typing import Annotated

import msgspec

from choiceledger.ledger.entries import PUBLIC_KEY_SIZE, Grant, Revocation, Rule
from choiceledger.ledger.jobs import JobState

_SIGNATURE_SIZE = 64


class Directory(msgspec.Struct, frozen=True):
    """What the holder of a private link needs to reach every operator.

    Attributes:
        addresses: the HTTPS addresses that serve residents.
        time_ms: the ledger's clock, since a phone's may be wrong.
    """

    ledger_id: str
    addresses: tuple[str, ...]
    time_ms: int


class SignedRequest(msgspec.Struct, frozen=True):
    """A Revocation, Grant or RecordRequest as JSON, under the resident's Ed25519 signature."""

    public_key: Annotated[
        bytes, msgspec.Meta(min_length=PUBLIC_KEY_SIZE, max_length=PUBLIC_KEY_SIZE)
    ]
    message: bytes
    signature: Annotated[
        bytes, msgspec.Meta(min_length=_SIGNATURE_SIZE, max_length=_SIGNATURE_SIZE)
    ]


class RecordRequest(msgspec.Struct, frozen=True, tag_field="action", tag="read"):
    """Asks for the signer's record. time_ms limits how long a copy of the request is useful."""

    time_ms: int


class Statement(msgspec.Struct, frozen=True, tag_field="kind"):
    """What the ledger whose genesis hash is ledger_id holds about public_key.

    Attributes:
        commit_index, entry_hash: the log entry that a Confirmation confirms, or the last one that
            a ResidentRecord reflects. Hashes are hexadecimal.
        time_ms: when the operator made the statement.
    """

    ledger_id: str
    public_key: bytes
    commit_index: int
    entry_hash: str
    time_ms: int


class Confirmation(Statement, frozen=True, tag="confirmation"):
    """A committed request. resident_id is None if the key is not enrolled."""

    request: Revocation | Grant
    resident_id: str | None

    @property
    def is_enrolled(self) -> bool:
        return self.resident_id is not None


class Study(msgspec.Struct, frozen=True):
    """A job that charged or refused a resident.

    Attributes:
        refused_index: the first query that the resident's allowance did not cover, if any.
    """

    job_id: str
    name: str
    purpose: str
    researcher: str
    institution: str
    state: JobState
    submitted_at_ms: int
    epsilon_charged: float
    refused_index: int | None


class ResidentRecord(Statement, frozen=True, tag="record"):
    """A resident's rule and spending.

    Costs add up in rho, not in epsilon, so epsilon_spent + epsilon_left exceeds the allowance.

    Attributes:
        epsilon_left: the largest epsilon that one further study could charge.
        spent_fraction: the share of the allowance that is spent, in rho; at most 1.
        studies: latest first.
    """

    resident_id: str
    node: str
    rule: Rule
    version: int
    is_revoked: bool
    is_expired: bool
    delta: float
    epsilon_spent: float
    epsilon_left: float
    spent_fraction: float
    studies: tuple[Study, ...]

    @property
    def refusals(self) -> list[Study]:
        return [study for study in self.studies if study.refused_index is not None]

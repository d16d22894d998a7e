"""What a resident sends to an operator, and what the operator states in reply.

A field that a statement gains has a default, so that earlier receipts still decode.
"""

from typing import Annotated, Self

import msgspec

from choiceledger.api.consent_form import Contact
from choiceledger.api.request_ids import read_request_time_ms
from choiceledger.ledger.entries import PUBLIC_KEY_SIZE, Grant, Revocation, Rule
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.residents.links import LinkReplacement

LINKS_PATH = "/v1/node/links"
_SIGNATURE_SIZE = 64


class Directory(msgspec.Struct, frozen=True):
    """What the holder of a private link needs to reach every operator.

    Attributes:
        addresses: the HTTPS addresses that serve residents.
        time_ms: the ledger's clock, since a phone's may be wrong.
        contact: the consortium's, if its consent form names one.
    """

    ledger_id: str
    addresses: tuple[str, ...]
    time_ms: int
    contact: Contact | None = None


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


class JobRange(msgspec.Struct, frozen=True, omit_defaults=True):
    """The jobs that a record covers, in order of submission. The default is all of them.

    Attributes:
        job_count: how many of the latest jobs.
        earlier_job_count: that of another record, to continue from where its studies ended.
    """

    job_count: Annotated[int, msgspec.Meta(ge=0)] | None = None
    earlier_job_count: Annotated[int, msgspec.Meta(ge=0)] | None = None

    def select_indices(self, total_count: int) -> range:
        indices = range(total_count)[: self.earlier_job_count]
        return (
            indices if self.job_count is None else indices[max(0, len(indices) - self.job_count) :]
        )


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
    """A job that charged, refused or reserved allowance of a resident, or whose query lacked them.

    Attributes:
        refused_index: the first query that the resident's allowance did not cover, if any.
        epsilon_needed: what the job required of the allowance, whether or not it was refused.
        charged_fraction, needed_fraction: as shares of the present allowance, unless that is 0.
        late_query_count: the search queries that omitted the resident, at no charge, because the
            resident's node was late.
        offline_query_count, unreachable_query_count: the queries that omitted the resident, at no
            charge, because the resident was offline or the node was unreachable.
        reserved_fraction: the share of the allowance that the job may still charge.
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
    epsilon_needed: float | None = None
    charged_fraction: float | None = None
    needed_fraction: float | None = None
    late_query_count: int = 0
    offline_query_count: int = 0
    unreachable_query_count: int = 0
    reserved_fraction: float = 0.0


class Change(msgspec.Struct, frozen=True):
    """A request that took effect. time_ms is the resident's own, if the request_id carries one."""

    commit_index: int
    action: str
    time_ms: int | None

    @classmethod
    def from_request_key(cls, key: tuple[str, str], commit_index: int) -> Self:
        """key is the name of the request's type, and its request_id."""
        action = "grant" if key[0] == Grant.__name__ else "revoke"
        return cls(commit_index, action, read_request_time_ms(key[1]))


class LinkRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An encoded LinkReplaced, under the signature of the caller's registered certificate."""

    message: bytes
    signature: bytes


class ResidentRecord(Statement, frozen=True, tag="record"):
    """A resident's rule and spending.

    Costs add up in rho, not in epsilon, so epsilon_spent + epsilon_left exceeds the allowance.

    Attributes:
        epsilon_left: the largest epsilon that one further study could charge.
        spent_fraction: the share of the allowance that is spent, in rho; at most 1.
        studies: latest first.
        reserved_fraction: the further share that active jobs may still charge.
        revoked_at_ms: when the resident withdrew, if is_revoked and the time is recorded.
        changes: the most recent ones, latest first.
        earlier_job_count: the consortium's jobs before those that studies covers.
        is_erased: whether the node has erased the diary, so that no job includes the resident.
        restored_fraction: the share of the allowance that was charged in entries that a restore has
            lost. It is part of the spending, but of no study.
        link_replacements: the most recent ones, latest first.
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
    reserved_fraction: float | None = None
    revoked_at_ms: int | None = None
    changes: tuple[Change, ...] = ()
    earlier_job_count: int = 0
    is_erased: bool = False
    restored_fraction: float = 0.0
    link_replacements: tuple[LinkReplacement, ...] = ()

    @property
    def refusals(self) -> list[Study]:
        return [study for study in self.studies if study.refused_index is not None]


class NameOption(msgspec.Struct, frozen=True):
    """A purpose, institution or column that a rule can name.

    Attributes:
        is_listed: false for a name that only the resident's own rule contains.
        is_essential: whether every fit reads this column.
    """

    name: str
    title: str
    description: str = ""
    is_listed: bool = True
    is_essential: bool = False


class LevelOption(msgspec.Struct, frozen=True):
    """An allowance, the typical studies that it funds, and the share that is already spent.

    epsilon_in_ten_years is the total that ten of the yearly increases on offer would make of it.
    """

    title: str
    epsilon_allowance: float
    study_count: int
    spent_fraction: float
    epsilon_in_ten_years: float | None = None


class Choices(msgspec.Struct, frozen=True):
    """What a resident can choose from. It includes every value of the rule at rule_version.

    yearly_epsilon is the increase on offer: the resident's own, or else that of a typical study.
    """

    rule_version: int
    form_version: int
    holder: Contact
    purposes: list[NameOption]
    institutions: list[NameOption]
    columns: list[NameOption]
    levels: list[LevelOption]
    yearly_epsilon: float = 1.0

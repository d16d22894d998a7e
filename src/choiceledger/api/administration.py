"""The documents of the administration routes."""

import msgspec

from choiceledger.consensus.entries import Member

MEMBERSHIP_PATH = "/v1/admin/membership"
REVOCATIONS_PATH = "/v1/admin/revocations"
VOUCH_PATH = "/v1/admin/vouch"


class MembershipDocument(msgspec.Struct, frozen=True):
    epoch: int
    vouch_count: int
    operators: tuple[Member, ...]
    revoked_names: tuple[str, ...]


class MembershipChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The whole new list of operators. It differs from that of replaces_epoch by one operator."""

    replaces_epoch: int
    operators: tuple[Member, ...]


class CredentialRevocation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str


class RevocationResult(msgspec.Struct, frozen=True):
    """is_known_name is whether the ledger has a node or a job under the name."""

    name: str
    commit_index: int
    is_known_name: bool


class Vouch(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    names: tuple[str, ...]

"""One row of a residents file."""

import msgspec


class ResidentRow(msgspec.Struct, frozen=True):
    """A resident's initial consent rule. None means unrestricted.

    Attributes:
        node: the data node that holds the diary, in a file that covers several nodes.
        public_key: the Ed25519 key of an earlier enrolment.
    """

    resident_id: str
    purposes: tuple[str, ...]
    epsilon_allowance: float
    node: str | None = None
    institutions: tuple[str, ...] | None = None
    columns: tuple[str, ...] | None = None
    expires_at_ms: int | None = None
    public_key: bytes | None = None

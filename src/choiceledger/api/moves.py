"""The documents with which an administrator moves or retires a revoked node's residents."""

import msgspec

MOVES_PATH = "/v1/admin/moves"
RETIREMENTS_PATH = "/v1/admin/retirements"
# Enough for 60,000 identifiers of the greatest length.
MAX_REQUEST_BYTES = 8 * 2**20


class MoveRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """resident_ids is None for all of the source's residents."""

    source: str
    target: str
    resident_ids: tuple[str, ...] | None = None


class RetirementRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """resident_ids is None for all of the node's residents."""

    node: str
    resident_ids: tuple[str, ...] | None = None


class PendingMove(msgspec.Struct, frozen=True):
    """A declared move whose target has yet to accept it."""

    target: str
    resident_count: int
    is_target_registered: bool


class RevokedNode(msgspec.Struct, frozen=True):
    """The residents of a revoked node who have neither moved nor been erased.

    Attributes:
        awaited_count: those who are not retired. Jobs treat them as an outage.
    """

    name: str
    awaited_count: int
    retired_count: int
    moves: tuple[PendingMove, ...]


class MovesDocument(msgspec.Struct, frozen=True):
    """nodes has the revoked nodes that still have residents."""

    nodes: tuple[RevokedNode, ...]

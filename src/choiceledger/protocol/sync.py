"""The messages with which a node appends its statements, and reads its part of the ledger."""

from typing import Annotated

import msgspec

from choiceledger.dictionary.records import Dictionary
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.entries import (
    PUBLIC_KEY_SIZE,
    NodeRegistered,
    NodeSigned,
    ResidentHistory,
)
from choiceledger.ledger.jobs.diary_versions import RetainedVersion
from choiceledger.ledger.outcomes import Outcome
from choiceledger.ledger.residents.moves import MoveOffer, ResidentLocation
from choiceledger.protocol.wire import (
    WireMessage,
)

# The limit on a node's signed statement.
MAX_STATEMENT_BYTES = 1024 * 1024
# The most residents in one NodeRecord or lookup. A relay's link carries those of about 128 nodes.
ROSTER_PAGE_SIZE = 1000


class ResidentLookup(msgspec.Struct, frozen=True, array_like=True):
    """Asks where public_keys are enrolled, and which of resident_ids are taken.

    An identifier is taken if it is enrolled on the asking node, on the node of one of public_keys,
    or on a source of those nodes.
    """

    public_keys: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=ROSTER_PAGE_SIZE)]
    resident_ids: Annotated[tuple[str, ...], msgspec.Meta(max_length=ROSTER_PAGE_SIZE)] = ()


class LookupResult(msgspec.Struct, frozen=True, array_like=True):
    """The answer to a ResidentLookup.

    Attributes:
        move_indices: for each location, the resident's declared move, or 0.
        rename_offers: for each revoked node among the locations, its residents of no declared move.
    """

    locations: tuple[ResidentLocation, ...]
    taken_ids: tuple[str, ...]
    move_indices: tuple[int, ...] = ()
    rename_offers: tuple[MoveOffer, ...] = ()


class SyncRequest(WireMessage, frozen=True):
    """Asks the leader to append entry, if any, and then to report the node's ledger record.

    The node already has roster_size residents and erased_copy_count erased copies of its record.
    """

    request_id: bytes
    checkpoint: Checkpoint | None
    roster_size: int
    entry: NodeRegistered | NodeSigned | None
    dictionary_version: int = 0
    erased_copy_count: int = 0
    lookup: ResidentLookup | None = None

    @property
    def lookup_size(self) -> int:
        if self.lookup is None:
            return 0
        key_bytes = sum(max(len(key), PUBLIC_KEY_SIZE) for key in self.lookup.public_keys)
        return key_bytes + sum(map(len, self.lookup.resident_ids))

    @property
    def entry_size(self) -> int:
        if isinstance(self.entry, NodeSigned):
            return len(self.entry.message)
        return len(self.entry.certificate) if self.entry else 0


class NodeRecord(msgspec.Struct, frozen=True, array_like=True):
    """What the ledger holds for one node.

    Attributes:
        certificates: those registered for the node; none before it has registered.
        sealed_keys: those of the node's current session; none if it has no session.
        operator_keys: the keys to seal a session to; none while too few are published.
        roster: (identifier, resident index, public key), from position roster_start on; at most
            ROSTER_PAGE_SIZE of the roster_size that the node has enrolled.
        dictionary: the data dictionary, or None if the request named dictionary_version.
        erased_indices: a bitmap of the residents whose diaries are erased, or None if the ledger's
            format does not record erasures.
        location_revision: advances when an earlier lookup may be outdated; None if the ledger's
            format does not move residents.
        erased_copies: (identifier, public key) of the other nodes' residents whose copies the node
            has erased; none if the request named their number.
        lookup_result: the answer to the request's lookup.
        move_offers: the declared moves to the node.
        retained_versions: the node's earlier stores that active jobs read.
    """

    genesis_hash: bytes
    checkpoint: Checkpoint
    delta: float
    certificates: tuple[bytes, ...]
    import_counter: int
    last_session_index: int
    sealed_keys: tuple[bytes, ...]
    key_version: int
    operator_keys: tuple[bytes, ...]
    roster_start: int
    roster: tuple[tuple[str, int, bytes], ...]
    dictionary_version: int = 0
    dictionary: Dictionary | None = None
    roster_size: int = 0
    erased_indices: bytes | None = None
    location_revision: int | None = None
    erased_copies: tuple[tuple[str, bytes], ...] = ()
    lookup_result: LookupResult | None = None
    move_offers: tuple[MoveOffer, ...] = ()
    retained_versions: tuple[RetainedVersion, ...] = ()


class SyncReply(WireMessage, frozen=True):
    """record is None if the node is refused; outcome then says why."""

    node_name: str
    request_id: bytes
    view_id: bytes
    outcome: Outcome
    record: NodeRecord | None


class RelayedSyncRequest(WireMessage, frozen=True):
    """node_name is the name in the certificate of the link that the request arrived on."""

    node_name: str
    request: SyncRequest


class HistoryRequest(WireMessage, frozen=True):
    """Asks for the rule changes and spending of a node's residents, once they have changed.

    Attributes:
        resident_indices: a Roaring bitmap of the residents in the ledger with recovery_number.
        known_index: the node has their histories up to this log index.
        is_urgent: whether to answer even if nothing has changed.
        node_name: set by the relay, from the certificate of the node's link.
    """

    request_id: bytes
    recovery_number: int
    resident_indices: bytes
    known_index: int
    is_urgent: bool
    node_name: str = ""


class HistoryPage(WireMessage, frozen=True):
    """The histories of the first of the requested residents, as of applied_index.

    Attributes:
        resident_indices: a Roaring bitmap of those residents.
        charges: by recovery number, their spending as little-endian int64, unless the node has it.
        changes: the histories, without charges, of those whose rule changed after known_index.
    """

    node_name: str
    request_id: bytes
    applied_index: int
    resident_indices: bytes
    is_last: bool
    charges: dict[int, bytes]
    changes: tuple[ResidentHistory, ...]

"""The statements of data nodes, and administrators' entries about them."""

from typing import Annotated

import msgspec

from choiceledger.ledger.entries.base import (
    PublicKey,
    Record,
)
from choiceledger.ledger.entries.residents import (
    ResidentHistory,
    Rule,
)


class NodeRegistered(Record, frozen=True):
    """Binds a node's name to the certificate whose key signs its statements."""

    certificate: bytes


class DiariesImported(Record, frozen=True, omit_defaults=True):
    """keeps_diaries says that the node has only added or erased residents since its last one."""

    import_counter: int
    column_names: tuple[str, ...]
    keeps_diaries: bool = False


class DiariesErased(Record, frozen=True):
    """The node must never use these residents' diaries again, even after a lost disk."""

    resident_ids: tuple[str, ...]


class ResidentsEnrolled(Record, frozen=True):
    """Resident i has public_keys[i] and rules[rule_indices[i]]; allowances parallels rules."""

    resident_ids: tuple[str, ...]
    public_keys: tuple[bytes, ...]
    rule_indices: tuple[int, ...]
    rules: tuple[Rule, ...]
    allowances: tuple[int, ...]


class ResidentsMoved(Record, frozen=True):
    """The node takes over residents of the revoked node with source_index. Only in format 4.

    Its diaries of them are no older than that node's last import, which has source_import_counter.
    """

    source_index: int
    source_import_counter: int
    public_keys: tuple[bytes, ...]


class MoveAccepted(Record, frozen=True):
    """The node holds the diaries of all resident_count residents of a move, and takes them over.

    move_index is that of a MoveDeclared. With 0, the node is the source under a new name, and takes
    the residents of no declared move. source_import_counter is as in ResidentsMoved.
    """

    move_index: int
    source_index: int
    source_import_counter: int
    resident_count: int


class DiaryVersionLost(Record, frozen=True):
    """The node lacks its store of import_counter, so the jobs that read it read the current one."""

    import_counter: int


class CopiesErased(Record, frozen=True):
    """The node has erased its copies of these diaries, whose residents are on other nodes."""

    public_keys: tuple[bytes, ...]


class LinkReplaced(Record, frozen=True):
    """Only public_key may sign for this resident of the node from now on.

    time_ms is the host's. It must follow that of the previous one, so that a delayed copy fails.
    """

    resident_id: str
    public_key: PublicKey
    time_ms: Annotated[int, msgspec.Meta(ge=0, le=2**47)]


class NodeSessionStarted(Record, frozen=True):
    """Fresh mask keys, sealed to each operator's key as of key_version.

    The entry's log index identifies the session. replaces_index is the node's previous session,
    or 0, so that a dead process's delayed entry cannot displace a live session.
    """

    replaces_index: int
    key_version: int
    sealed_keys: tuple[bytes, ...]


class HistoriesReturned(Record, frozen=True):
    """The node's copy of residents' histories from before the latest forced recovery."""

    histories: tuple[ResidentHistory, ...]


NodeStatement = (
    DiariesImported
    | DiariesErased
    | CopiesErased
    | ResidentsEnrolled
    | HistoriesReturned
    | ResidentsMoved
    | MoveAccepted
    | DiaryVersionLost
    | LinkReplaced
    | NodeSessionStarted
)


class NodeSigned(Record, frozen=True):
    """An encoded NodeStatement under the signature of the node's registered certificate."""

    node_name: str
    message: bytes
    signature: bytes


class MoveDeclared(Record, frozen=True):
    """Assigns residents of a revoked node, a Roaring bitmap, to a node that may not exist yet.

    It replaces any earlier assignment of those residents.
    """

    source_name: str
    target_name: str
    resident_indices: bytes
    administrator: str
    request_id: str = ""


class ResidentsRetired(Record, frozen=True):
    """Jobs stop expecting these residents of a revoked node, a Roaring bitmap, until they move."""

    node_name: str
    resident_indices: bytes
    administrator: str
    request_id: str = ""


class NodeSuspensionSet(Record, frozen=True):
    """A job that starts while a node is suspended leaves out its residents."""

    node_name: str
    is_suspended: bool
    administrator: str
    request_id: str = ""


class RollbackDetected(Record, frozen=True):
    """A node holds a checkpoint that a forced recovery has lost. The active jobs are held."""

    node_name: str
    checkpoint_index: int


class AbsentNodesListed(Record, frozen=True):
    """Replaces the list of absent nodes, a Roaring bitmap. Jobs do not expect one after a week."""

    node_indices: bytes
    time_ms: int

"""The rules by which residents move from a revoked node to another. See docs/moves.md.

An administrator declares a move, and its target accepts it as a whole, once it holds every diary.
A node whose store continues a revoked node's needs no declaration, for it is that node renamed.

A node's *sources* are the nodes whose residents it has taken over, and their sources in turn.

An erasure by the node that has the resident is final, and that resident never moves. Any other node
can erase only its own copy. That binds the node itself and, if it is a successor of the resident's
node, its own successors. So a renamed node keeps an erasure, and a node that deletes a copy takes
no diary from another.
"""

from collections.abc import Iterable

import msgspec
from pyroaring import BitMap

from choiceledger.ledger.cohorts import create_bitmap, decode_indices
from choiceledger.ledger.entries import MoveAccepted, ResidentsMoved
from choiceledger.ledger.nodes import Node, NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.consent import ConsentTable

# The move_index of the residents who are in no declared move.
UNDECLARED_INDEX = 0


class MoveOffer(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The statement with which a node would take over residents of the node called source_name."""

    source_name: str
    statement: MoveAccepted


class ResidentLocation(msgspec.Struct, frozen=True, array_like=True):
    """Where a key is enrolled, as one node sees it.

    Attributes:
        is_revoked, import_counter: those of the node that has the resident.
        is_erased: whether an erasure binds the node that asks.
        erasing_node_indices: the successors of the resident's node that have erased their copies.
    """

    public_key: bytes
    resident_id: str
    node_index: int
    is_revoked: bool
    import_counter: int
    is_erased: bool
    erasing_node_indices: tuple[int, ...]


def locate_residents(
    consent: ConsentTable, registry: NodeRegistry, node: Node, public_keys: Iterable[bytes]
) -> dict[int, ResidentLocation]:
    """Return the location of each of public_keys that is enrolled, by row."""
    rows = [row for row in map(consent.find_resident, public_keys) if row is not None]
    if not rows:
        return {}
    erased_rows = set(registry.get_erased_rows().tolist())
    erasing_nodes: dict[int, list[Node]] = {row: [] for row in rows}
    for other in registry.nodes:
        for row in erasing_nodes.keys() & other.erased_copy_indices:
            erasing_nodes[row].append(other)
    locations = {}
    for row, others in erasing_nodes.items():
        holder = registry.nodes[consent["node_index"][row]]
        indices = tuple(each.index for each in others if holder.index in each.source_indices)
        is_erased = (
            (holder.is_revoked and row in erased_rows)
            or node.index in (each.index for each in others)
            or not set(indices).isdisjoint(node.source_indices)
        )
        locations[row] = ResidentLocation(
            consent.public_keys[row],
            consent.resident_ids[row],
            holder.index,
            holder.is_revoked,
            holder.import_counter,
            is_erased,
            indices,
        )
    return locations


def select_taken_ids(
    consent: ConsentTable, registry: NodeRegistry, node_indices: set[int], resident_ids: set[str]
) -> tuple[str, ...]:
    """Return those of resident_ids that are enrolled on the nodes or on their sources."""
    indices = node_indices.union(*(registry.nodes[each].source_indices for each in node_indices))
    taken_ids = (consent.get_roster(index).get_index().keys() & resident_ids for index in indices)
    return tuple(sorted(set[str]().union(*taken_ids)))


def get_revoked_node(registry: NodeRegistry, name: str) -> Node:
    node = registry.nodes_by_name.get(name)
    if node is None:
        raise RejectedError(ErrorCode.FORBIDDEN, f"the ledger has no node {name!r}")
    require(
        node.is_revoked,
        ErrorCode.FORBIDDEN,
        f"node {name!r} is not revoked; run `choiceledger consortium revoke {name}` first",
    )
    return node


def list_remaining_rows(consent: ConsentTable, registry: NodeRegistry, node: Node) -> BitMap:
    """Return the residents of node whose diaries it has not erased."""
    return BitMap(consent.get_roster(node.index).rows.tolist()) - BitMap(node.erased_indices)


def decode_source_rows(consent: ConsentTable, source: Node, resident_indices: bytes) -> BitMap:
    """Return the residents of an administrator's entry, who must still be on source."""
    rows = decode_indices(resident_indices, len(consent))
    require(
        (consent["node_index"][rows] == source.index).all(),
        ErrorCode.STALE,
        f"some of these residents have moved from node {source.name!r} meanwhile",
    )
    return create_bitmap(rows)


def list_assigned_rows(
    consent: ConsentTable, registry: NodeRegistry, source: Node, move_index: int
) -> BitMap:
    rows = list_remaining_rows(consent, registry, source)
    if move_index != UNDECLARED_INDEX:
        return rows & registry.declared_moves[move_index].rows
    for move in registry.declared_moves.values():
        rows -= move.rows
    return rows - registry.erased_copy_rows


def list_offered_rows(
    consent: ConsentTable, registry: NodeRegistry, node: Node, source: Node, move_index: int
) -> BitMap:
    """Return the residents of a move, without those whose erasures bind node."""
    rows = list_assigned_rows(consent, registry, source, move_index)
    predecessors = (registry.nodes[index] for index in node.source_indices)
    for other in (node, *(each for each in predecessors if source.index in each.source_indices)):
        rows -= BitMap(other.erased_copy_indices)
    return rows


def create_offer(
    consent: ConsentTable, registry: NodeRegistry, node: Node, source: Node, move_index: int
) -> MoveOffer:
    count = len(list_offered_rows(consent, registry, node, source, move_index))
    return MoveOffer(
        source.name, MoveAccepted(move_index, source.index, source.import_counter, count)
    )


def list_declared_offers(
    consent: ConsentTable, registry: NodeRegistry, node: Node
) -> tuple[MoveOffer, ...]:
    return tuple(
        create_offer(consent, registry, node, registry.nodes[move.source_index], index)
        for index, move in registry.declared_moves.items()
        if move.target_name == node.name
    )


def find_move_index(registry: NodeRegistry, row: int) -> int:
    moves = registry.declared_moves.items()
    return next((index for index, move in moves if row in move.rows), UNDECLARED_INDEX)


def list_accepted_rows(
    consent: ConsentTable, registry: NodeRegistry, node: Node, statement: MoveAccepted
) -> BitMap:
    """Return the residents that statement moves to node, or raise RejectedError."""
    source, index = require_source(registry, node, statement), statement.move_index
    move = registry.declared_moves.get(index)
    require(
        index == UNDECLARED_INDEX
        or (move and (move.source_index, move.target_name) == (source.index, node.name)),
        ErrorCode.STALE,
        f"no move from {source.name} to {node.name} is declared at move_index={index}",
    )
    rows = list_offered_rows(consent, registry, node, source, index)
    require(
        len(rows) == statement.resident_count,
        ErrorCode.STALE,
        f"the move has {len(rows)} residents, not resident_count={statement.resident_count}",
    )
    require_free_ids(consent, node, rows)
    return rows


def require_free_ids(consent: ConsentTable, target: Node, rows: BitMap) -> None:
    roster = consent.get_roster(target.index)
    if taken_ids := [each for row in rows if (each := consent.resident_ids[row]) in roster]:
        raise RejectedError(
            ErrorCode.FORBIDDEN,
            f"node {target.name!r} uses {len(taken_ids)} of these identifiers for other people, "
            f"such as {taken_ids[0]!r}; those residents need another node",
        )


def require_source(
    registry: NodeRegistry, node: Node, statement: ResidentsMoved | MoveAccepted
) -> Node:
    index = statement.source_index
    source = registry.nodes[index] if 0 <= index < len(registry.nodes) else None
    require(
        source is not None
        and source.is_revoked
        and source.import_counter == statement.source_import_counter <= node.import_counter,
        ErrorCode.STALE,
        f"node {index} is not revoked at import_counter={statement.source_import_counter}, "
        f"or {node.name} has no later import",
    )
    assert source is not None
    return source

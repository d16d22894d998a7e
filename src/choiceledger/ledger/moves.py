"""The rules by which residents move from a revoked node to another. See docs/architecture.md.

A node's *sources* are the nodes whose residents it has taken over, and their sources in turn.

An erasure by the node that has the resident is final, and that resident never moves. Any other node
can erase only its own copy. That binds the node itself and, if it is a successor of the resident's
node, its own successors. So a renamed node keeps an erasure, and a node that deletes a copy takes
no diary from another.
"""

from collections.abc import Iterable
from typing import NamedTuple

from choiceledger.ledger.consent import ConsentTable
from choiceledger.ledger.entries import ResidentsMoved
from choiceledger.ledger.nodes import Node, NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, require


class ResidentLocation(NamedTuple):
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
    taken_ids = (consent.get_roster(index).keys() & resident_ids for index in indices)
    return tuple(sorted(set[str]().union(*taken_ids)))


def list_movable_rows(
    consent: ConsentTable, registry: NodeRegistry, node: Node, statement: ResidentsMoved
) -> list[int]:
    """Return the residents that statement moves to node, or raise RejectedError."""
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
    roster = consent.get_roster(node.index)
    return [
        row
        for row, each in locate_residents(consent, registry, node, statement.public_keys).items()
        if each.node_index == index and not each.is_erased and each.resident_id not in roster
    ]

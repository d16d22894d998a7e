"""The registry of data nodes, their mask sessions and the operator keys that sessions use."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.ledger.case_folding import fold_name
from choiceledger.ledger.cohorts import decode_indices
from choiceledger.ledger.entries import (
    AbsentNodesListed,
    DiariesImported,
    NodeSessionStarted,
    OperatorKeyPublished,
)
from choiceledger.ledger.outcomes import ErrorCode, require

# Privacy holds while at most one in this many counted nodes reveals its noise.
_NODES_PER_COLLUDER = 5
_MAX_CACHED_COLUMN_SET_COUNT = 32
_MAX_EXPECTED_ABSENCE_MS = 7 * 24 * 3_600_000


@dataclass(frozen=True, slots=True)
class Session:
    """One node process's mask keys, sealed to each operator. index is the entry's log index."""

    index: int
    sealed_keys: tuple[bytes, ...]


@dataclass(slots=True)
class Node:
    """A data node.

    Attributes:
        erased_indices: in ascending order, the residents whose diaries the node has erased.
        diary_index: the log index of the latest import or move that may have changed a diary.
        erased_copy_indices: in ascending order, other nodes' residents whose copies it has erased.
        source_indices: the nodes whose residents it has taken over, and their sources.
    """

    index: int
    name: str
    certificates: list[bytes]
    is_revoked: bool = False
    import_counter: int = 0
    column_names: frozenset[str] = frozenset()
    last_session_index: int = 0
    erased_indices: tuple[int, ...] = ()
    diary_index: int = 0
    erased_copy_indices: tuple[int, ...] = ()
    source_indices: tuple[int, ...] = ()


@dataclass(slots=True)
class DeclaredMove:
    """An assignment of the residents at rows, which the target has yet to accept."""

    source_index: int
    target_name: str
    rows: BitMap


class NodeAvailability(IntEnum):
    USABLE = 0
    REVOKED = 1  # See NodeRules.is_retired.
    LACKS_COLUMN = 2
    NOT_EXPECTED = 3


class NodeRules:
    """Which nodes count, and which of them a job can use."""

    def fold_name(self, name: str) -> str:
        return fold_name(name)

    def fold_names(self, names: Iterable[str]) -> frozenset[str]:
        return frozenset(map(self.fold_name, names))

    def count_nodes(self, node_count: int, revoked_count: int) -> int:
        """A revoked node has no session, so it adds no noise to reveal."""
        return node_count - revoked_count

    def has_columns(self, schema: frozenset[str], required: frozenset[str]) -> bool:
        """A node without any diary has an empty schema."""
        return bool(schema) and required <= schema

    def is_retired(self, node: Node) -> bool:
        """Return whether jobs disregard the whole node. An administrator retires residents."""
        return False


@dataclass(eq=False, repr=False)
class NodeRegistry:
    """Nodes by index and name.

    Attributes:
        sessions: the current session of each node that has one, by node index.
        operator_keys: each operator's encryption key in this epoch, in membership order; empty
            until the operator has published one.
        key_version: the log index at which operator_keys last changed.
        session_revision: a counter that advances whenever sessions changes or residents move.
        suspended_nodes: the indices of the nodes that new jobs leave out.
        absence_times_ms: by node index, since when the ledger has listed a node as absent.
        location_revision: a counter that advances with each revocation, move and erased copy.
        moves: the log index and the residents of each move of format 4, oldest first.
        declared_moves: by the log index of the declaration. No resident is in two.
        retired_rows: the residents of revoked nodes whom jobs do not expect.
        erased_copy_rows: those whose diaries the node that would have taken them over has erased.
            They count as erased, unless a move that lists them brings them to another node.
    """

    nodes: list[Node] = field(default_factory=list)
    sessions: dict[int, Session] = field(default_factory=dict)
    operator_keys: dict[str, bytes] = field(default_factory=dict)
    key_version: int = 0
    session_revision: int = 0
    absence_times_ms: dict[int, int] = field(default_factory=dict)
    location_revision: int = 0
    moves: list[tuple[int, tuple[int, ...]]] = field(default_factory=list)
    declared_moves: dict[int, DeclaredMove] = field(default_factory=dict)
    retired_rows: BitMap = field(default_factory=BitMap)
    erased_copy_rows: BitMap = field(default_factory=BitMap)
    suspended_nodes: BitMap = field(default_factory=BitMap)

    def __post_init__(self) -> None:
        self.nodes_by_name = {node.name: node for node in self.nodes}
        self._revoked_node_count = sum(node.is_revoked for node in self.nodes)
        self._copied_revision = 0, 0
        self._copied_sessions: tuple[dict[int, Session], NDArray[np.int64]] = {}, np.zeros(0, int)
        # Most nodes have the same columns, and then share one set.
        self._schemas: dict[frozenset[str], frozenset[str]] = {}
        for node in self.nodes:
            node.column_names = self._schemas.setdefault(node.column_names, node.column_names)
        self._availability: dict[tuple[str, ...], NDArray[np.int8]] = {}
        self._rules = NodeRules()
        self._erased_rows: NDArray[np.intp] | None = None
        self._max_diary_index = max((node.diary_index for node in self.nodes), default=0)

    def set_rules(self, rules: NodeRules) -> None:
        self._rules, self._availability = rules, {}

    @property
    def diary_version(self) -> int:
        """The log index of the latest import or move that may have changed an enrolled diary.

        It is that of the genesis entry while imports have only added or erased residents.
        """
        return max(self._max_diary_index, 1)

    def get_erased_rows(self) -> NDArray[np.intp]:
        """Return the residents of all nodes whose diaries are erased."""
        if self._erased_rows is None:
            rows = [row for node in self.nodes for row in node.erased_indices]
            self._erased_rows = np.array(rows, np.intp)
        return self._erased_rows

    def is_diary_erased(self, row: int) -> bool:
        return row in self.erased_copy_rows or row in self.get_erased_rows()

    def find_changed_nodes(self, index: int) -> NDArray[np.bool_] | None:
        """Flag the nodes whose diaries may have changed after the log index, if there are any."""
        if self._max_diary_index <= index:
            return None
        return np.array([node.diary_index > index for node in self.nodes])

    @property
    def counted_node_count(self) -> int:
        """The nodes in service."""
        return self._rules.count_nodes(len(self.nodes), self._revoked_node_count)

    @property
    def collusion_bound(self) -> int:
        return self.counted_node_count // _NODES_PER_COLLUDER

    @property
    def accepts_sessions(self) -> bool:
        """Whether enough operators have keys for every mask key to have a holder."""
        return 2 * sum(map(bool, self.operator_keys.values())) > len(self.operator_keys)

    def find_unknown_columns(self, column_names: tuple[str, ...]) -> list[str]:
        """Return those of column_names that no node holds."""
        known = frozenset[str]().union(*{node.column_names for node in self.nodes})
        return [name for name in column_names if self._rules.fold_name(name) not in known]

    def get_node_availability(self, column_names: tuple[str, ...]) -> NDArray[np.int8]:
        """Return each node's NodeAvailability for a job that reads column_names."""
        if column_names not in self._availability:
            if len(self._availability) >= _MAX_CACHED_COLUMN_SET_COUNT:
                self._availability.clear()
            required = self._rules.fold_names(column_names)
            unusable = {
                x for x in (*self._schemas, frozenset()) if not self._rules.has_columns(x, required)
            }
            availability = np.full(len(self.nodes), NodeAvailability.USABLE, np.int8)
            for node in self.nodes:
                if self._rules.is_retired(node):
                    availability[node.index] = NodeAvailability.REVOKED
                elif node.column_names in unusable:
                    availability[node.index] = NodeAvailability.LACKS_COLUMN
            self._availability[column_names] = availability
        return self._availability[column_names]

    def find_unexpected_nodes(self, time_ms: int) -> BitMap:
        """Return the nodes that are suspended, or too long absent for a new job to expect them.

        The residents of a revoked node are expected until they are retired.
        """
        oldest_ms = time_ms - _MAX_EXPECTED_ABSENCE_MS
        return self.suspended_nodes | BitMap(
            index
            for index, absent_ms in self.absence_times_ms.items()
            if absent_ms < oldest_ms
            and (not self.nodes[index].is_revoked or self._rules.is_retired(self.nodes[index]))
        )

    def count_expected_nodes(self, excluded_nodes: BitMap) -> int:
        is_expected = [not node.is_revoked for node in self.nodes]
        return sum(is_expected) - sum(is_expected[index] for index in excluded_nodes)

    def record_absences(self, entry: AbsentNodesListed) -> None:
        self.absence_times_ms = {
            index: self.absence_times_ms.get(index, entry.time_ms)
            for index in decode_indices(entry.node_indices, len(self.nodes)).tolist()
        }

    def copy_sessions(self) -> tuple[dict[int, Session], NDArray[np.int64]]:
        """Return sessions, and each node's session index or 0. Callers must not modify them.

        The same objects are returned for as long as nothing changes.
        """
        revision = self.session_revision, len(self.nodes)
        if revision != self._copied_revision:
            indices = np.zeros(len(self.nodes), np.int64)
            indices[list(self.sessions)] = [session.index for session in self.sessions.values()]
            self._copied_revision, self._copied_sessions = revision, (dict(self.sessions), indices)
        return self._copied_sessions

    def register_node(self, name: str, certificate: bytes) -> None:
        if name not in self.nodes_by_name:
            self.nodes_by_name[name] = Node(len(self.nodes), name, [])
            self.nodes.append(self.nodes_by_name[name])
            self._availability.clear()
        certificates = self.nodes_by_name[name].certificates
        if certificate not in certificates:
            certificates.append(certificate)

    def revoke_node(self, node: Node) -> None:
        self._revoked_node_count += not node.is_revoked
        node.is_revoked = True
        self.sessions.pop(node.index, None)
        self.location_revision += 1
        self.session_revision += 1
        self._availability.clear()

    def set_suspension(self, node_name: str, is_suspended: bool) -> None:
        require(node_name in self.nodes_by_name, ErrorCode.STALE, f"unknown node {node_name!r}")
        nodes = BitMap([self.nodes_by_name[node_name].index])
        self.suspended_nodes = (
            self.suspended_nodes | nodes if is_suspended else self.suspended_nodes - nodes
        )

    def record_erasures(self, node: Node, rows: Iterable[int]) -> None:
        node.erased_indices = tuple(sorted({*node.erased_indices, *rows}))
        self._erased_rows = None

    def record_erased_copies(self, node: Node, rows: Iterable[int]) -> None:
        node.erased_copy_indices = tuple(sorted({*node.erased_copy_indices, *rows}))
        self.location_revision += 1

    def declare_move(self, move: DeclaredMove, index: int) -> None:
        for earlier in self.declared_moves.values():
            earlier.rows -= move.rows
        moves = self.declared_moves | {index: move}
        self.declared_moves = {key: each for key, each in moves.items() if each.rows}
        self.location_revision += 1

    def cancel_moves(self, target_name: str) -> None:
        for index, move in list(self.declared_moves.items()):
            if move.target_name == target_name:
                del self.declared_moves[index]
                self.location_revision += 1

    def record_move(self, node: Node, source: Node, rows: Iterable[int], index: int) -> None:
        self.retired_rows -= (moved_rows := BitMap(rows))
        self.erased_copy_rows -= moved_rows
        node.diary_index = self._max_diary_index = index
        self.record_source(node, source)

    def record_source(self, node: Node, source: Node) -> None:
        indices = {source.index, *source.source_indices, *node.source_indices}
        node.source_indices = tuple(sorted(indices))
        self.location_revision += 1
        self.session_revision += 1

    def record_import(self, node: Node, statement: DiariesImported, index: int) -> bool:
        """Return whether the import may have changed a diary."""
        require(
            statement.import_counter >= node.import_counter,
            ErrorCode.STALE,
            f"import_counter={statement.import_counter} is behind {node.import_counter}",
        )
        has_changed = statement.import_counter > node.import_counter and not statement.keeps_diaries
        if has_changed:
            node.diary_index = self._max_diary_index = index
        node.import_counter = statement.import_counter
        schema = self._rules.fold_names(statement.column_names)
        node.column_names = self._schemas.setdefault(schema, schema)
        self._availability.clear()
        return has_changed

    def end_session(self, node: Node, index: int) -> None:
        """A twin process may hold the session, and would answer from a store that is outdated."""
        if node.last_session_index:
            node.last_session_index = index
            self.sessions.pop(node.index, None)
            self.session_revision += 1

    def start_session(self, node: Node, statement: NodeSessionStarted, index: int) -> None:
        require(
            statement.replaces_index == node.last_session_index
            and statement.key_version == self.key_version
            and self.accepts_sessions,
            ErrorCode.STALE,
            f"the session of node {node.name} names a superseded session or key_version",
        )
        require(
            len(statement.sealed_keys) == len(self.operator_keys),
            ErrorCode.INVALID,
            f"the session of node {node.name} lacks one sealed key set per operator",
        )
        node.last_session_index = index
        self.sessions[node.index] = Session(index, statement.sealed_keys)
        self.session_revision += 1

    def publish_operator_key(self, entry: OperatorKeyPublished, index: int) -> None:
        if self.operator_keys[entry.operator_name] != entry.public_key:
            self.replace_operator_keys(
                self.operator_keys | {entry.operator_name: entry.public_key}, index
            )

    def replace_operator_keys(self, operator_keys: dict[str, bytes], index: int) -> None:
        """End all sessions, since they are sealed to the previous keys."""
        self.operator_keys = operator_keys
        self.key_version = index
        self.sessions = {}
        self.session_revision += 1

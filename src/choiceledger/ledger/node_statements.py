"""Validates and applies nodes' statements, and administrators' entries about their residents."""

from typing import TYPE_CHECKING

from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.case_folding import record_names
from choiceledger.ledger.nodes import DeclaredMove, Node
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents import moves
from choiceledger.ledger.residents.consent import validate_enrolment

if TYPE_CHECKING:
    from choiceledger.ledger.state import LedgerState


class NodeStatements:
    """Has no state of its own."""

    unsupported_types: tuple[type, ...] = ()

    def __init__(self, state: "LedgerState") -> None:
        self._state, self._diary_versions = state, state.diary_versions
        self._consent, self._registry, self._histories = (
            state.consent,
            state.registry,
            state.histories,
        )

    def validate_statement(self, entry: entries.NodeSigned) -> None:
        """Raise RejectedError if the state machine could call the verified statement invalid."""
        state, registry = self._state, self._registry
        statement = entries.decode_node_statement(entry.message)
        self._require_support(statement)
        if isinstance(statement, entries.ResidentsEnrolled):
            validate_enrolment(statement)
        elif isinstance(statement, entries.HistoriesReturned):
            state.validate_histories(statement.histories)
        elif isinstance(statement, entries.ResidentsMoved):
            self._list_undeclared_rows(state.get_node(entry.node_name), statement)
        elif isinstance(statement, entries.MoveAccepted):
            self._list_accepted_rows(state.get_node(entry.node_name), statement)
        elif isinstance(statement, entries.LinkReplaced):
            self.validate_link(state.get_node(entry.node_name), statement)
        elif isinstance(statement, entries.NodeSessionStarted):
            require(
                (statement.key_version, len(statement.sealed_keys))
                == (registry.key_version, len(registry.operator_keys)),
                ErrorCode.STALE,
                f"the session of node {entry.node_name} is not sealed to the current operator keys",
            )

    def retire_residents(self, entry: entries.ResidentsRetired) -> None:
        self._registry.retired_rows |= self._select_residents(entry, entry.node_name)

    def validate_link(self, node: Node, statement: entries.LinkReplaced) -> int:
        """Return the resident's row, or raise RejectedError. A repetition is valid."""
        self._state.rules.require_format_5("replace a link")
        row = self._consent.get_roster(node.index).get(statement.resident_id)
        if row is None:
            message = f"node {node.name!r} has not enrolled a resident {statement.resident_id!r}"
            raise RejectedError(ErrorCode.UNKNOWN_RESIDENT, message)
        current, key = self._consent.links.find_current_link(row), statement.public_key
        if current is None or current.public_key != key:
            require(
                self._consent.find_resident(key) is None
                and key not in self._consent.tombstones
                and (current is None or current.time_ms < statement.time_ms),
                ErrorCode.STALE,
                "the link's key is not new, or a later link has been issued; repeat the command",
            )
        return row

    def supports_type(self, entry_type: type) -> bool:
        """Return whether the ledger's format has a statement or an administrator's entry."""
        return entry_type not in self.unsupported_types

    def _require_support(self, entry: object) -> None:
        require(
            self.supports_type(type(entry)),
            ErrorCode.INVALID,
            f"format version {self._state.format_version} has no {type(entry).__name__}",
        )

    def _list_undeclared_rows(self, node: Node, statement: entries.ResidentsMoved) -> list[int]:
        """Return the residents that statement moves to node, or raise RejectedError."""
        message = f"node {node.name!r} must be upgraded before it takes over residents"
        raise RejectedError(ErrorCode.FORBIDDEN, message)

    def _list_accepted_rows(self, node: Node, statement: entries.MoveAccepted) -> BitMap:
        return moves.list_accepted_rows(self._consent, self._registry, node, statement)

    def _select_residents(
        self, entry: entries.MoveDeclared | entries.ResidentsRetired, node_name: str
    ) -> BitMap:
        self._require_support(entry)
        self._state.require_valid_credential(entry.administrator)
        source = moves.get_revoked_node(self._registry, node_name)
        return moves.decode_source_rows(self._consent, source, entry.resident_indices)

    def declare_move(self, entry: entries.MoveDeclared) -> None:
        rows, nodes = self._select_residents(entry, entry.source_name), self._registry.nodes_by_name
        self._state.require_valid_credential(entry.target_name)
        if target := nodes.get(entry.target_name):
            moves.require_free_ids(self._consent, target, rows)
        move = DeclaredMove(nodes[entry.source_name].index, entry.target_name, rows)
        self._registry.declare_move(move, self._state.applied_index)

    def _accept_move(self, node: Node, statement: entries.MoveAccepted) -> None:
        rows = self._list_accepted_rows(node, statement)
        source = self._registry.nodes[statement.source_index]
        assigned = moves.list_assigned_rows(
            self._consent, self._registry, source, statement.move_index
        )
        self._registry.erased_copy_rows |= assigned - rows
        move = self._registry.declared_moves.pop(statement.move_index, None)
        self._diary_versions.record_move(node, source, rows, is_rename=move is None)
        if move is None and source.index in self._registry.suspended_nodes:
            self._registry.set_suspension(node.name, True)  # It holds the same diaries.
        self._move_residents(node, source, list(rows))

    def _move_residents(self, node: Node, source: Node, rows: list[int]) -> None:
        self._consent.move_residents(rows, source.index, node.index)
        self._registry.record_move(node, source, rows, self._state.applied_index)

    def _record_import(self, node: Node, statement: entries.DiariesImported) -> None:
        self._diary_versions.record_import(node, statement)
        if self._registry.record_import(node, statement, self._state.applied_index):
            self._registry.end_session(node, self._state.applied_index)

    def apply_statement(self, entry: entries.NodeSigned) -> None:
        node = self._state.get_node(entry.node_name)
        statement = entries.decode_node_statement(entry.message)
        self._require_support(statement)
        match statement:
            case entries.NodeSessionStarted():
                self._registry.start_session(node, statement, self._state.applied_index)
            case entries.LinkReplaced():
                row = self.validate_link(node, statement)
                self._histories.replace_link(row, node.name, statement, self._state.applied_index)
            case entries.HistoriesReturned():
                self._state.merge_histories(statement.histories)
            case entries.ResidentsEnrolled():
                self._consent.enrol_residents(node.index, statement)
                self._histories.record_enrolment(statement.public_keys, self._state.applied_index)
                for rule in statement.rules:
                    record_names(self._state.known_purposes, rule.purposes)
                    record_names(self._state.known_institutions, rule.institutions or ())
            case entries.ResidentsMoved():
                rows = self._list_undeclared_rows(node, statement)
                self._move_residents(node, self._registry.nodes[statement.source_index], rows)
            case entries.MoveAccepted():
                self._accept_move(node, statement)
            case entries.DiaryVersionLost():
                if self._diary_versions.record_loss(node, statement.import_counter):
                    self._registry.end_session(node, self._state.applied_index)
            case entries.CopiesErased():
                copies = map(self._consent.find_resident, statement.public_keys)
                self._registry.record_erased_copies(
                    node, (row for row in copies if row is not None)
                )
            case entries.DiariesImported():
                self._record_import(node, statement)
            case entries.DiariesErased():
                roster = self._consent.get_roster(node.index)
                rows = [roster[each] for each in statement.resident_ids if each in roster]
                self._registry.record_erasures(node, rows)
                for row in rows:
                    self._histories.record_change(
                        self._consent.public_keys[row], self._state.applied_index
                    )

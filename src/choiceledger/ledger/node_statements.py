"""Validates and applies nodes' statements, and administrators' entries about their residents."""

from typing import TYPE_CHECKING

import numpy as np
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
        if isinstance(statement, entries.ResidentsEnrolled):
            validate_enrolment(statement)
        elif isinstance(statement, entries.HistoriesReturned):
            state.validate_histories(statement.histories)
        elif isinstance(statement, entries.ResidentsMoved):
            self._validate_move(state.get_node(entry.node_name), statement)
        elif isinstance(statement, entries.MoveAccepted):
            self._validate_acceptance(state.get_node(entry.node_name), statement)
        elif isinstance(statement, entries.DiaryVersionLost):
            self._require_declared_moves()
        elif isinstance(statement, entries.LinkReplaced):
            self.validate_link(state.get_node(entry.node_name), statement)
        elif isinstance(statement, entries.CopiesErased):
            self._require_moves()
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
        self._state.require_format_5("replace a link")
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

    def _require_moves(self) -> None:
        require(
            self._registry.rules.moves_residents,
            ErrorCode.INVALID,
            f"format version {self._state.format_version} does not move residents",
        )

    def _validate_move(self, node: Node, statement: entries.ResidentsMoved) -> list[int]:
        """Return the residents that statement moves to node, or raise RejectedError."""
        self._require_moves()
        require(
            not self._registry.rules.declares_moves,
            ErrorCode.FORBIDDEN,
            f"node {node.name!r} must be upgraded before it takes over residents",
        )
        rows = moves.list_movable_rows(self._consent, self._registry, node, statement)
        # A seal must find its residents on the nodes that they had when its query opened.
        indices = np.array(rows, np.intp)
        queries = (
            query for job in self._state.jobs.active.values() for query in job.unsealed_queries
        )
        require(
            not any(each.eligible[indices[indices < len(each.eligible)]].any() for each in queries),
            ErrorCode.REFUSED,
            "a query from before the revocation of these residents' earlier node is still open",
        )
        return rows

    def _require_declared_moves(self) -> None:
        require(
            self._registry.rules.declares_moves,
            ErrorCode.INVALID,
            f"format version {self._state.format_version} has no declared moves or diary versions",
        )

    def _validate_acceptance(self, node: Node, statement: entries.MoveAccepted) -> BitMap:
        """Return the residents that statement moves to node, or raise RejectedError."""
        self._require_declared_moves()
        return moves.list_accepted_rows(self._consent, self._registry, node, statement)

    def _select_residents(
        self, entry: entries.MoveDeclared | entries.ResidentsRetired, node_name: str
    ) -> BitMap:
        self._require_declared_moves()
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
        rows = self._validate_acceptance(node, statement)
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

    def apply_statement(self, entry: entries.NodeSigned) -> None:
        node = self._state.get_node(entry.node_name)
        match statement := entries.decode_node_statement(entry.message):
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
                if rows := self._validate_move(node, statement):
                    self._move_residents(node, self._registry.nodes[statement.source_index], rows)
            case entries.MoveAccepted():
                self._accept_move(node, statement)
            case entries.DiaryVersionLost():
                self._require_declared_moves()
                if self._diary_versions.record_loss(node, statement.import_counter):
                    self._registry.end_session(node, self._state.applied_index)
            case entries.CopiesErased():
                self._require_moves()
                copies = map(self._consent.find_resident, statement.public_keys)
                self._registry.record_erased_copies(
                    node, (row for row in copies if row is not None)
                )
            case entries.DiariesImported():
                is_counted = self._registry.rules.fixes_population
                require(
                    is_counted or not statement.keeps_diaries,
                    ErrorCode.INVALID,
                    f"format version {self._state.format_version} has no keeps_diaries",
                )
                self._diary_versions.record_import(node, statement)
                self._registry.record_import(
                    node, statement, is_counted * self._state.applied_index
                )
            case entries.DiariesErased():
                require(
                    self._registry.rules.records_erasures,
                    ErrorCode.INVALID,
                    f"format version {self._state.format_version} does not record erasures",
                )
                roster = self._consent.get_roster(node.index)
                rows = [roster[each] for each in statement.resident_ids if each in roster]
                self._registry.record_erasures(node, rows)
                for row in rows:
                    self._histories.record_change(
                        self._consent.public_keys[row], self._state.applied_index
                    )

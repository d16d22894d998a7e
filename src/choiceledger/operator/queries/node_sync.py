"""Serves nodes' sync requests on the leader: registration, imports, enrolment and sessions.

The queue holds one request per node, and only a little of it is in the log uncommitted at a time,
so that a flood of enrolments does not delay revocations.
"""

import functools
from collections.abc import Callable
from typing import NamedTuple

from pyroaring import BitMap

from choiceledger.ledger.entries import (
    CopiesErased,
    DiariesErased,
    MoveAccepted,
    NodeRegistered,
    NodeSigned,
)
from choiceledger.ledger.nodes import Node
from choiceledger.ledger.outcomes import ErrorCode, Outcome, RejectedError, require
from choiceledger.ledger.residents import moves
from choiceledger.ledger.state import LedgerState
from choiceledger.ledger.verification import (
    is_redundant_return,
    verify_entry,
)
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.queries.node_directory import NodeDirectory
from choiceledger.operator.queries.rollbacks import RollbackDetector
from choiceledger.protocol.messages import OperatorToRelay
from choiceledger.protocol.sync import (
    MAX_STATEMENT_BYTES,
    ROSTER_PAGE_SIZE,
    LookupResult,
    NodeRecord,
    RelayedSyncRequest,
    ResidentLookup,
    SyncReply,
    SyncRequest,
)
from choiceledger.transport.identity import read_identity

_MAX_QUEUED_REQUEST_COUNT = 65_536
# The work of one batch, in bytes of statements. Every request counts as at least the minimum.
_BATCH_BYTES = 192 * 1024
_MINIMUM_REQUEST_BYTES = 1024
_MINIMUM_ENTRY_BYTES = 4096
# A sixty-fourth of the largest sizes, so that the replies of a batch stay below about 12 MB.
_ROSTER_ROW_BYTES, _DICTIONARY_BYTES = 9, 4096


class _Queued(NamedTuple):
    relay_name: str
    node_name: str
    request: SyncRequest


class NodeSyncServer:
    """Exists for one term of leadership."""

    def __init__(
        self,
        ledger: LocalLedger,
        node_directory: NodeDirectory,
        send: Callable[[str, OperatorToRelay], None],
    ) -> None:
        self._ledger = ledger
        self._node_directory = node_directory
        self._rollbacks = RollbackDetector(ledger)
        self._send = send
        self._term = ledger.replica.term
        self._queue: dict[str, _Queued] = {}
        self._is_confirming = False
        self._last_proposed_index = 0

    def enqueue_request(self, relay_name: str, message: RelayedSyncRequest) -> None:
        if len(self._queue) < _MAX_QUEUED_REQUEST_COUNT:
            self._queue[message.node_name] = _Queued(relay_name, message.node_name, message.request)

    def advance(self) -> None:
        is_idle = self._ledger.state.applied_index >= self._last_proposed_index
        if not self._queue or self._is_confirming or not is_idle:
            return
        batch, batch_bytes = [], 0
        for queued in self._queue.values():
            batch.append(queued)
            batch_bytes += _estimate_work_bytes(queued.request) + self._estimate_reply_bytes(queued)
            if batch_bytes >= _BATCH_BYTES:
                break
        for queued in batch:
            del self._queue[queued.node_name]
        self._is_confirming = True
        self._ledger.confirm_read(functools.partial(self._serve_batch, batch))

    def _estimate_reply_bytes(self, queued: _Queued) -> int:
        """Weigh a reply's large parts, so that one batch fits into a relay's write buffer."""
        state, request = self._ledger.state, queued.request
        node = state.registry.nodes_by_name.get(queued.node_name)
        row_count = len(state.consent.get_roster(node.index)) - request.roster_size if node else 0
        has_dictionary = request.dictionary_version != state.dictionary_version
        row_count = min(max(row_count, 0), ROSTER_PAGE_SIZE)
        return _ROSTER_ROW_BYTES * row_count + _DICTIONARY_BYTES * has_dictionary

    def _serve_batch(self, batch: list[_Queued], is_confirmed: bool) -> None:
        self._is_confirming = False
        ledger = self._ledger
        if not (is_confirmed and ledger.replica.is_leader and ledger.replica.term == self._term):
            return
        for queued in batch:
            try:
                if not self._admit_node(queued):
                    continue
                entry = self._validate_statement(queued)
            except RejectedError as error:
                outcome = Outcome(0, error.code, str(error))
                if error.code is ErrorCode.STALE:
                    self._send_record(queued, outcome)
                else:
                    self._send_reply(queued, outcome, None)
                continue
            if entry is None:
                self._send_record(queued, Outcome())
            else:
                callback = functools.partial(self._send_record, queued)
                self._last_proposed_index = ledger.propose(entry, callback)

    def _admit_node(self, queued: _Queued) -> bool:
        """Return False if the request gets no reply yet. The node repeats it."""
        checkpoint = queued.request.checkpoint
        self._ledger.state.require_valid_credential(queued.node_name)
        if checkpoint:
            self._ledger.require_checkpoint(checkpoint)
        return self._rollbacks.admit_node(queued.node_name, checkpoint)

    def _validate_statement(self, queued: _Queued) -> NodeRegistered | NodeSigned | None:
        """Return the entry to append, if any."""
        ledger, entry = self._ledger, queued.request.entry
        if entry is None:
            return None
        require(
            queued.request.entry_size <= MAX_STATEMENT_BYTES,
            ErrorCode.INVALID,
            f"the statement exceeds {MAX_STATEMENT_BYTES} bytes",
        )
        verify_entry(ledger.state, entry)
        author = (
            read_identity(entry.certificate).name
            if isinstance(entry, NodeRegistered)
            else entry.node_name
        )
        require(
            author == queued.node_name,
            ErrorCode.FORBIDDEN,
            f"node {queued.node_name!r} cannot act for {author!r}",
        )
        if isinstance(entry, NodeSigned):
            if is_redundant_return(ledger.state, entry):
                return None
            ledger.state.statements.validate_statement(entry)
        return entry

    def _send_record(self, queued: _Queued, outcome: Outcome) -> None:
        state, request = self._ledger.state, queued.request
        consent, registry, checkpoint = state.consent, state.registry, self._ledger.get_checkpoint()
        node = registry.nodes_by_name.get(queued.node_name) or Node(-1, queued.node_name, [])
        session = registry.sessions.get(node.index)
        # A roster only grows, unless a forced recovery has discarded the end of the log.
        is_same_history = request.checkpoint and (
            request.checkpoint.recovery_count == checkpoint.recovery_count
        )
        roster, roster_start = state.consent.get_roster(node.index), 0
        if is_same_history:
            roster_start = min(max(0, request.roster_size), len(roster))
        new_residents = [
            (consent.resident_ids[row], row)
            for row in roster.rows[roster_start:][:ROSTER_PAGE_SIZE].tolist()
        ]
        supports_type, copy_rows = state.statements.supports_type, node.erased_copy_indices
        if is_same_history and request.erased_copy_count == len(copy_rows):
            copy_rows = ()
        record = NodeRecord(
            state.genesis_hash,
            checkpoint,
            state.genesis.delta,
            tuple(node.certificates),
            node.import_counter,
            node.last_session_index,
            session.sealed_keys if session else (),
            registry.key_version,
            tuple(registry.operator_keys.values()) if registry.accepts_sessions else (),
            roster_start,
            tuple((name, index, state.consent.public_keys[index]) for name, index in new_residents),
            state.dictionary_version,
            None if request.dictionary_version == state.dictionary_version else state.dictionary,
            len(roster),
            BitMap(node.erased_indices).serialize() if supports_type(DiariesErased) else None,
            registry.location_revision if supports_type(CopiesErased) else None,
            tuple((consent.resident_ids[row], consent.public_keys[row]) for row in copy_rows),
            _answer_lookup(state, node, request.lookup) if node.certificates else None,
            move_offers=moves.list_declared_offers(consent, registry, node),
            retained_versions=state.diary_versions.list_retained_versions(node),
        )
        self._send_reply(queued, outcome, record)

    def _send_reply(self, queued: _Queued, outcome: Outcome, record: NodeRecord | None) -> None:
        view_id, request_id = self._node_directory.view.view_id, queued.request.request_id
        self._send(
            queued.relay_name, SyncReply(queued.node_name, request_id, view_id, outcome, record)
        )


def _answer_lookup(
    state: LedgerState, node: Node, lookup: ResidentLookup | None
) -> LookupResult | None:
    if lookup is None:
        return None
    consent, registry = state.consent, state.registry
    locations = moves.locate_residents(consent, registry, node, lookup.public_keys)
    holder_indices = {each.node_index for each in locations.values()}
    resident_ids = set(lookup.resident_ids)
    return LookupResult(
        tuple(locations.values()),
        moves.select_taken_ids(consent, registry, {node.index, *holder_indices}, resident_ids),
        tuple(moves.find_move_index(registry, row) for row in locations),
        tuple(
            moves.create_offer(consent, registry, node, source, moves.UNDECLARED_INDEX)
            for source in map(registry.nodes.__getitem__, sorted(holder_indices))
            if source.is_revoked and state.statements.supports_type(MoveAccepted)
        ),
    )


def _estimate_work_bytes(request: SyncRequest) -> int:
    return request.lookup_size + max(
        request.entry_size, _MINIMUM_ENTRY_BYTES if request.entry else _MINIMUM_REQUEST_BYTES
    )

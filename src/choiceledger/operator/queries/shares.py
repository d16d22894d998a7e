"""Releases this operator's shares of a cohort's mask, which the mask worker computes.

Invariant: a share leaves only after the query's seal has been applied here, and covers exactly the
sealed nodes. A query has one seal, so it can be unmasked for one cohort only. The worker labels
each share with the hash of the sessions that it covers, and a release looks it up by the seal's.
"""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.jobs.records import Query, Seal
from choiceledger.ledger.nodes import Session
from choiceledger.operator.keys import EpochKey, KeyManager
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import PeerMessage, ShareReply, ShareRequest
from choiceledger.operator.workers.client import WorkerClient, WorkerLink
from choiceledger.operator.workers.messages import (
    KeyChanged,
    MaskRequest,
    MaskResult,
    SessionsEnded,
    SessionsStarted,
    compute_seal_hash,
)

_MAX_PENDING_QUERY_COUNT = 64


@dataclass
class _PendingQuery:
    """A query for which shares have been requested.

    Attributes:
        requests: the key indices that each requester still awaits.
        shares: by seal hash, then by key index; None while the worker computes it.
        has_changed: whether a request or a result has arrived since the last advance.
        recomputation_count: that of the latest request.
    """

    index: int
    requests: dict[str, tuple[int, ...]] = field(default_factory=dict)
    shares: dict[bytes, dict[int, bytes | None]] = field(default_factory=dict)
    proposed_nodes: bytes = b""
    is_sealed: bool = False
    has_changed: bool = True
    recomputation_count: int = 0


class ShareHolder:
    def __init__(
        self,
        ledger: LocalLedger,
        keys: KeyManager,
        link: WorkerLink,
        send: Callable[[str, PeerMessage], None],
    ) -> None:
        self._ledger = ledger
        self._keys = keys
        self._worker = WorkerClient(link)
        self._send = send
        self._pending: dict[bytes, _PendingQuery] = {}
        self._seen_index = 0
        # What the worker has been sent. It has every session of _sent_sessions.
        self._sent_key: EpochKey | None = None
        self._sent_session_indices: set[int] = set()
        self._sent_sessions: dict[int, Session] | None = None
        self._sent_revision = -1

    def handle_request(self, requester_name: str, request: ShareRequest) -> None:
        pending = self._pending.setdefault(request.query_hash, _PendingQuery(request.query_index))
        pending.requests[requester_name], pending.has_changed = request.key_indices, True
        pending.proposed_nodes = request.proposed_nodes
        if request.recomputation_count not in (0, pending.recomputation_count):
            self._send_key()  # The fault may be in a cached share, or in a session's key.
        pending.recomputation_count = request.recomputation_count
        if len(self._pending) > _MAX_PENDING_QUERY_COUNT:
            del self._pending[next(iter(self._pending))]

    def handle_result(self, result: MaskResult) -> None:
        self._worker.record_result(result)
        if pending := self._pending.get(result.key.query_hash):
            pending.shares.setdefault(result.key.seal_hash, {}).update(result.shares)
            pending.has_changed = True

    def reset_worker(self) -> None:
        self._worker.discard_requests()
        self._send_key()

    def advance(self) -> None:
        """Answer requests for sealed queries, and prepare the others while the nodes compute."""
        state = self._ledger.state
        if self._sent_key is not self._keys.key:
            self._send_key()
        # A seal can commit along with a later forced recovery, which may forbid its release.
        if not self._pending or self._ledger.replica.membership != state.membership:
            return
        is_new_state, self._seen_index = (
            state.applied_index != self._seen_index,
            state.applied_index,
        )
        for query_hash, pending in list(self._pending.items()):
            if pending.index > state.applied_index or not (is_new_state or pending.has_changed):
                continue
            query = state.jobs.find_query(pending.index)
            if (
                query is None
                or query.hash != query_hash
                or state.jobs.active[query.entry.job_id].has_ambiguous_seal
            ):
                del self._pending[query_hash]
            elif pending.has_changed or pending.is_sealed != bool(query.seal):
                pending.has_changed, pending.is_sealed = False, bool(query.seal)
                if query.seal:
                    self._release_shares(query, query.seal, pending)
                else:
                    self._prepare_shares(query, pending)

    def tick(self) -> None:
        """Have new sessions opened ahead of their first query, and ended ones discarded."""
        self._worker.tick()
        registry = self._ledger.state.registry
        if self._sent_revision == registry.session_revision or self._ledger.needs_flush:
            return
        self._sent_revision = registry.session_revision
        self._send_sessions(registry.sessions, registry.operator_keys)
        current_indices = {session.index for session in registry.sessions.values()}
        if ended_indices := self._sent_session_indices - current_indices:
            self._sent_session_indices -= ended_indices
            self._sent_sessions = None
            self._worker.send_message(SessionsEnded(ended_indices))

    def _prepare_shares(self, query: Query, pending: _PendingQuery) -> None:
        is_included = query.session_indices != 0
        if pending.proposed_nodes:
            bits = np.frombuffer(pending.proposed_nodes, np.uint8)
            is_included &= np.unpackbits(bits, count=len(is_included)).view(np.bool_)
        self._request_shares(query, query.session_indices[is_included], pending)

    def _release_shares(self, query: Query, seal: Seal, pending: _PendingQuery) -> None:
        shares = self._request_shares(query, query.session_indices[seal.node_indices], pending)
        for requester_name, key_indices in list(pending.requests.items()):
            if shares.keys() >= set(key_indices):
                del pending.requests[requester_name]
                if requester_name in self._ledger.state.membership.names:
                    released = {key_index: shares[key_index] for key_index in key_indices}
                    reply = ShareReply(query.hash, released, pending.recomputation_count)
                    self._send(requester_name, reply)

    def _request_shares(
        self, query: Query, session_indices: NDArray[np.int64], pending: _PendingQuery
    ) -> dict[int, bytes]:
        """Return the computed shares of exactly session_indices, and request the missing ones."""
        shares = pending.shares.setdefault(compute_seal_hash(query.hash, session_indices), {})
        if missing := sorted(set(itertools.chain(*pending.requests.values())) - shares.keys()):
            shares.update(dict.fromkeys(missing))
            if self._sent_sessions is not query.sessions:
                self._sent_sessions = query.sessions
                self._send_sessions(query.sessions, query.operator_keys)
            word_count = self._ledger.state.rules.check_words.count_masked_words(query)
            request = MaskRequest(query.hash, session_indices, tuple(missing), word_count)
            self._worker.send_request(request)
        return {key_index: share for key_index, share in shares.items() if share is not None}

    def _send_sessions(self, sessions: dict[int, Session], operator_keys: dict[str, bytes]) -> None:
        name, key = self._ledger.replica.name, self._sent_key
        if key is None or operator_keys.get(name) != key.public_key:
            return
        sealed_keys = {
            session.index: session.sealed_keys
            for session in sessions.values()
            if session.index not in self._sent_session_indices
        }
        if sealed_keys:
            self._sent_session_indices.update(sealed_keys)
            self._worker.send_message(SessionsStarted(list(operator_keys).index(name), sealed_keys))

    def _send_key(self) -> None:
        """The worker then has no sessions, so all work for pending queries is repeated."""
        key = self._sent_key = self._keys.key
        self._worker.send_message(KeyChanged(key.private_key if key else None))
        self._sent_session_indices, self._sent_sessions, self._sent_revision = set(), None, -1
        for pending in self._pending.values():
            pending.shares, pending.has_changed = {}, True

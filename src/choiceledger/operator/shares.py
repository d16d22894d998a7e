"""Releases this operator's shares of a cohort's mask.

Invariant: a share leaves only after the query's seal has been applied here, and covers exactly the
sealed nodes. A query has one seal, so it can be unmasked for one cohort only.
"""

import itertools
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import numpy as np
from nacl.public import PrivateKey
from numpy.typing import NDArray

from choiceledger.ledger.cohorts import CHECK_WORD_COUNT
from choiceledger.ledger.jobs import Query, Seal
from choiceledger.ledger.nodes import Session
from choiceledger.operator.keys import EpochKey, KeyKeeper
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import PeerMessage, ShareReply, ShareRequest
from choiceledger.privacy.masks import Keystream, open_session_keys, sum_masks

_SESSIONS_OPENED_PER_TICK = 50
_MAX_PENDING_QUERY_COUNT = 64


@dataclass
class _PendingQuery:
    """requests holds key indices by requester; totals holds masks over all the query's sessions."""

    index: int
    requests: dict[str, tuple[int, ...]] = field(default_factory=dict)
    totals: dict[int, NDArray[np.uint64] | None] = field(default_factory=dict)


class ShareHolder:
    def __init__(
        self, ledger: LocalLedger, keys: KeyKeeper, send: Callable[[str, PeerMessage], None]
    ) -> None:
        self._ledger = ledger
        self._keys = keys
        self._send = send
        self._pending: dict[bytes, _PendingQuery] = {}
        self._key: EpochKey | None = None
        self._private_key: PrivateKey | None = None
        self._keystreams: dict[int, dict[int, Keystream]] = {}
        self._opened_revision = -1
        # The keystreams of all of _listed_sessions by key index, reused from query to query.
        self._listed_sessions: dict[int, Session] | None = None
        self._keystream_lists: dict[int, list[Keystream] | None] = {}

    def handle_request(self, requester_name: str, request: ShareRequest) -> None:
        pending = self._pending.setdefault(request.query_hash, _PendingQuery(request.query_index))
        pending.requests[requester_name] = request.key_indices
        if len(self._pending) > _MAX_PENDING_QUERY_COUNT:
            del self._pending[next(iter(self._pending))]

    def advance(self) -> None:
        """Answer requests for sealed queries, and prepare the others while the nodes compute."""
        state = self._ledger.state
        for query_hash, pending in list(self._pending.items()):
            if pending.index > state.applied_index:
                continue
            query = state.jobs.find_query(pending.index)
            if query is None or query.hash != query_hash:
                del self._pending[query_hash]
            elif query.seal:
                self._release_shares(query, query.seal, pending)
            else:
                for key_index in itertools.chain(*pending.requests.values()):
                    self._compute_total(query, key_index, pending)

    def tick(self) -> None:
        """Open new sessions ahead of their first query, and forget ended ones."""
        self._follow_key()
        registry = self._ledger.state.registry
        if self._opened_revision == registry.session_revision:
            return
        unopened = (
            session
            for session in registry.sessions.values()
            if session.index not in self._keystreams
        )
        batch = list(itertools.islice(unopened, _SESSIONS_OPENED_PER_TICK))
        opened = [self._open_session(session, registry.operator_keys) for session in batch]
        if len(batch) < _SESSIONS_OPENED_PER_TICK or not all(opened):
            self._opened_revision = registry.session_revision
            current = {session.index for session in registry.sessions.values()}
            for session_index in self._keystreams.keys() - current:
                del self._keystreams[session_index]

    def _release_shares(self, query: Query, seal: Seal, pending: _PendingQuery) -> None:
        requests, pending.requests = pending.requests, {}
        for requester_name, key_indices in requests.items():
            if requester_name in self._ledger.state.membership.names:
                shares = {
                    key_index: self._compute_share(query, seal, key_index, pending)
                    for key_index in key_indices
                }
                self._send(requester_name, ShareReply(query.hash, shares))

    def _compute_share(
        self, query: Query, seal: Seal, key_index: int, pending: _PendingQuery
    ) -> bytes:
        total = self._compute_total(query, key_index, pending)
        if total is None:
            # The keys that are missing may all be those of absent nodes.
            share = _sum_query_masks(
                query, self._list_keystreams(query, seal.node_indices, key_index)
            )
            return b"" if share is None else share.tobytes()
        is_absent = query.session_indices != 0
        is_absent[seal.node_indices] = False
        keystreams = self._list_keystreams(query, np.flatnonzero(is_absent).tolist(), key_index)
        absent_mask = _sum_query_masks(query, keystreams)
        return b"" if absent_mask is None else (total - absent_mask).tobytes()

    def _compute_total(
        self, query: Query, key_index: int, pending: _PendingQuery
    ) -> NDArray[np.uint64] | None:
        if key_index not in pending.totals:
            self._follow_key()
            if self._listed_sessions is not query.sessions:
                self._listed_sessions, self._keystream_lists = query.sessions, {}
            if key_index not in self._keystream_lists:
                keystreams = self._list_keystreams(query, query.sessions, key_index)
                self._keystream_lists[key_index] = keystreams
            pending.totals[key_index] = _sum_query_masks(query, self._keystream_lists[key_index])
        return pending.totals[key_index]

    def _list_keystreams(
        self, query: Query, node_indices: Iterable[int], key_index: int
    ) -> list[Keystream] | None:
        """Return None if this operator lacks the key of any of the nodes."""
        keystreams = []
        for session in map(query.sessions.__getitem__, node_indices):
            held = self._keystreams.get(session.index)
            held = held or self._open_session(session, query.operator_keys)
            if key_index not in held:
                return None
            keystreams.append(held[key_index])
        return keystreams

    def _open_session(
        self, session: Session, operator_keys: dict[str, bytes]
    ) -> dict[int, Keystream]:
        name = self._ledger.replica.name
        if not (self._key and self._private_key) or operator_keys.get(name) != self._key.public_key:
            return {}
        operator_index = list(operator_keys).index(name)
        keystreams = open_session_keys(session.sealed_keys, operator_index, self._private_key)
        self._keystreams[session.index] = keystreams
        return keystreams

    def _follow_key(self) -> None:
        if self._key is not self._keys.key:
            self._key = self._keys.key
            self._private_key = PrivateKey(self._key.private_key) if self._key else None
            self._keystreams, self._keystream_lists, self._opened_revision = {}, {}, -1


def _sum_query_masks(query: Query, keystreams: list[Keystream] | None) -> NDArray[np.uint64] | None:
    word_count = query.entry.plan.word_count + CHECK_WORD_COUNT
    return None if keystreams is None else sum_masks(keystreams, query.hash, word_count)

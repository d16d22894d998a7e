"""The requester's side of ReadIndex: batches local reads and gives each exactly one result."""

from collections import deque
from random import Random
from typing import NamedTuple

import msgspec

from choiceledger.consensus.messages import ReadReply
from choiceledger.consensus.timing import HEARTBEAT_INTERVAL_MS, READ_TIMEOUT_MS


class ReadResult(msgspec.Struct, frozen=True):
    """The read is linearizable once index is applied. index is None if no quorum confirmed it."""

    request_id: int
    index: int | None


class _PendingRead(NamedTuple):
    request_id: int
    batch_id: int
    deadline_ms: float


class ReadQueue:
    def __init__(self, random: Random) -> None:
        # A random first identifier keeps a reply to an earlier process from matching a batch.
        self._first_batch_id = self._next_batch_id = random.getrandbits(62)
        self._retry_ms = 0.0
        self._pending: deque[_PendingRead] = deque()
        self._results: list[ReadResult] = []

    def add_request(self, request_id: int, now_ms: float) -> None:
        deadline_ms = now_ms + READ_TIMEOUT_MS
        self._pending.append(_PendingRead(request_id, self._next_batch_id, deadline_ms))

    def start_batch(self, now_ms: float) -> int | None:
        """Return a batch identifier for the leader if a read is new or its reply is overdue."""
        if not self._pending:
            return None
        if self._pending[-1].batch_id < self._next_batch_id and now_ms < self._retry_ms:
            return None
        self._retry_ms = now_ms + HEARTBEAT_INTERVAL_MS
        self._next_batch_id += 1
        return self._next_batch_id - 1

    def handle_reply(self, reply: ReadReply) -> None:
        if self._first_batch_id <= reply.batch_id < self._next_batch_id:
            while self._pending and self._pending[0].batch_id <= reply.batch_id:
                self._results.append(ReadResult(self._pending.popleft().request_id, reply.index))

    def take_results(self, now_ms: float) -> list[ReadResult]:
        while self._pending and self._pending[0].deadline_ms <= now_ms:
            self._results.append(ReadResult(self._pending.popleft().request_id, None))
        results, self._results = self._results, []
        return results

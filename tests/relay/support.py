"""A relay with two nodes and one query."""

import msgspec
import numpy as np

from choiceledger.ledger.cohorts import compute_session_checksum
from choiceledger.privacy.checksums import append_checksum
from choiceledger.protocol.presence import (
    QUERY_VERSION,
    NodeHeartbeat,
    Ping,
    RelayStatus,
    View,
)
from choiceledger.protocol.queries import (
    CommittedQuery,
    NodeAnswer,
    PartialSum,
    QueryBatch,
)
from choiceledger.relay.core import TICK_INTERVAL_MS, RelayCore

VIEW = View(1, b"view", ("job",), QUERY_VERSION)
SESSIONS = {"a": 3, "b": 4}
BATCH = QueryBatch(
    CommittedQuery(VIEW.view_id, 10, b"hash", b"", b""),
    "job",
    masked_word_count=5,
    timeout_ms=20_000,
    nodes=(("a", 3, 1), ("b", 4, 2)),
    eligibility=b"\xf0\xff\x80",
)


def encode_word(value, *session_indices):
    """Return a vector of one word, with its check words."""
    words = np.array([value, 0, 0, compute_session_checksum(session_indices)], np.uint64)
    return append_checksum(words).tobytes()


ANSWER_A = NodeAnswer(b"hash", 3, b"\x30", encode_word(2**64 - 1, 3))
ANSWER_B = NodeAnswer(b"hash", 4, b"\x0f\x80", encode_word(8, 4))
SUM_OF_A = PartialSum(b"view", b"hash", b"\1\0", b"\x30\0\0", ANSWER_A.masked_words)
SUM_OF_BOTH = PartialSum(b"view", b"hash", b"\1\1", b"\x30\x0f\x80", encode_word(7, 3, 4))


class Relay:
    """A relay that has delivered BATCH to nodes a and b, and has the answer of a."""

    def __init__(self):
        self.to_leader, self.to_nodes, self.now_ms = [], [], 0
        self.is_mirrored = {}
        self.core = RelayCore(
            (),
            lambda _, message: self.to_leader.append(message),
            lambda *arguments: self.to_nodes.append(arguments),
            self.now_ms,
            self.is_mirrored.__setitem__,
        )
        for name in SESSIONS:
            self.core.connect_node(name)
        self.advance_time(TICK_INTERVAL_MS, SESSIONS)
        self.core.receive_from_operator("leader", BATCH)
        self.core.receive_from_node("a", ANSWER_A)

    @property
    def sums(self):
        return [each for each in self.to_leader if isinstance(each, PartialSum)]

    @property
    def status(self):
        return [each for each in self.to_leader if isinstance(each, RelayStatus)][-1]

    def open_query(self, index):
        """Deliver the job's query with hash bytes([index]), and return the nodes that get it."""
        query = msgspec.structs.replace(BATCH.query, index=index, hash=bytes([index]))
        self.to_nodes.clear()
        self.core.receive_from_operator("leader", msgspec.structs.replace(BATCH, query=query))
        return [name for name, _ in self.to_nodes]

    def answer_query(self, index, name, **changes):
        """Return has_answered of the sum that this answer completes, or None."""
        answer = {"a": ANSWER_A, "b": ANSWER_B}[name]
        answer = msgspec.structs.replace(answer, query_hash=bytes([index]), **changes)
        sum_count = len(self.sums)
        self.core.receive_from_node(name, answer)
        return self.sums[-1].has_answered if len(self.sums) > sum_count else None

    def advance_time(self, duration_ms, live_nodes):
        for _ in range(duration_ms // TICK_INTERVAL_MS):
            self.now_ms += TICK_INTERVAL_MS
            self.core.receive_from_operator("leader", VIEW)
            for name in live_nodes:
                heartbeat = NodeHeartbeat(VIEW.view_id, SESSIONS[name], VIEW.query_version)
                self.core.receive_from_node(name, heartbeat)
            self.core.tick(self.now_ms)

    def measure_round_trips(self, round_trips_ms):
        """Complete the query, and return b's pings after round_trips_ms."""
        self.core.receive_from_node("b", ANSWER_B)
        for round_trip_ms in round_trips_ms:
            self.to_nodes.clear()
            while not (pings := self.list_pings("b")):
                self.advance_time(TICK_INTERVAL_MS, SESSIONS)
            self.advance_time(round_trip_ms, SESSIONS)
            self.core.receive_from_node("b", pings[0])

    def list_pings(self, name):
        return [m for n, m in self.to_nodes if n == name and isinstance(m, Ping)]

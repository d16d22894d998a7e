"""The messages that carry a query to the nodes, and their sums to the leader.

A node's residents are ordered as they were enrolled. Sets of them travel as one bit per resident
in that order (`numpy.packbits`), so each node's part of a batch is a whole number of bytes.
"""

import zlib
from typing import Annotated

import msgspec
from msgspec.structs import replace

from choiceledger.ledger.entries import (
    QueryOpened,
    decode_entry,
    encode_entry,
)
from choiceledger.privacy.word_packing import UNPACKED_FORMAT, WordFormat
from choiceledger.protocol.wire import (
    WireMessage,
    encode_message,
)
from choiceledger.queries.candidate_packing import pack_candidates, unpack_candidates
from choiceledger.queries.node_weights import WeightCalibration

# A shorter query fits into one TCP segment as it is.
_MAX_UNPACKED_PAYLOAD_BYTES = 1000
# Repeats take at most 4% of a 2 Mbit/s link, beyond a short one at each retry.
_FREE_REPEAT_BYTES, _REPEATED_BYTES_PER_MS = 20_000, 10


class LateNotice(WireMessage, frozen=True):
    """A search query was cut off before the node's answer. That only reorders the node's work."""

    job_id: str
    query_index: int


class CommittedQuery(msgspec.Struct, frozen=True, array_like=True):
    """A committed QueryOpened entry and its JobSubmitted entry.

    job_payload is empty for a node that holds the entry with job_hash. open_predecessor_index is
    that of the job's oldest open query if it precedes this one, and otherwise 0. Answers and
    partial sums are packed in word_format. version_index selects among a node's retained_versions.
    checksum is the leader's result of compute_checksum.
    """

    view_id: bytes
    index: int
    hash: bytes
    payload: bytes
    job_payload: bytes
    job_hash: bytes = b""
    open_predecessor_index: int = 0
    word_format: WordFormat = UNPACKED_FORMAT
    calibration: WeightCalibration = WeightCalibration()
    version_index: int = 0
    checksum: int | None = None

    @property
    def oldest_open_index(self) -> int:
        """The job's queries below this index need no more answers."""
        return self.open_predecessor_index or self.index

    def compute_checksum(self, entry: QueryOpened) -> int:
        """Cover what decides a node's vectors. Those of a corrupt query would pass their checks."""
        fields = entry, self.job_payload, self.calibration, self.version_index
        return zlib.crc32(encode_message(fields))

    def split_candidates(self) -> tuple["CommittedQuery", bytes]:
        """Return the query and the packed_candidates of a NodeQuery."""
        if len(self.payload) > _MAX_UNPACKED_PAYLOAD_BYTES:
            entry = decode_entry(self.payload)
            assert isinstance(entry, QueryOpened)
            if entry.plan.candidates:
                payload = encode_entry(replace(entry, plan=replace(entry.plan, candidates=b"")))
                return replace(self, payload=payload), pack_candidates(entry.plan.get_candidates())
        return self, b""


class QueryBatch(WireMessage, frozen=True):
    """A query for one relay's nodes, each given as (name, session index, eligibility bytes).

    masked_word_count includes the check words. Without allows_late_nodes, the leader needs no
    QueryProgress until only silent nodes are awaited. omitted_nodes are the overdue ones that the
    job can spare. A repeated batch may change them, and adds peer_times once most nodes have
    answered at other relays: the milliseconds that those took, and their largest work_size.
    """

    query: CommittedQuery
    job_id: str
    masked_word_count: int
    timeout_ms: int
    nodes: tuple[tuple[str, int, int], ...]
    eligibility: bytes
    allows_late_nodes: bool = True
    omitted_nodes: tuple[str, ...] = ()
    peer_times: tuple[float, int] | None = None
    is_reminder: bool = False

    def create_reminder(self) -> "QueryBatch":
        """Return a repeat without the entries, which a relay ignores unless it has the batch."""
        query = replace(self.query, payload=b"", job_payload=b"")
        return replace(self, query=query, is_reminder=True)


class NodeQuery(WireMessage, frozen=True):
    """packed_candidates, unless it is empty, replaces the candidates in the query's payload."""

    query: CommittedQuery
    session_index: int
    eligibility: bytes
    packed_candidates: bytes = b""

    def decode_entry(self) -> QueryOpened:
        entry = decode_entry(self.query.payload)
        assert isinstance(entry, QueryOpened)
        if not self.packed_candidates:
            return entry
        candidates = unpack_candidates(self.packed_candidates, entry.plan.parameter_count)
        return replace(entry, plan=replace(entry.plan, candidates=candidates))


class NodeAnswer(WireMessage, frozen=True):
    """A node's masked vector, which is empty if the node declines the query.

    represented_count is the number of offline residents that the included ones' histories predict.
    """

    query_hash: bytes
    session_index: int
    included: bytes
    masked_words: bytes
    represented_count: float = 0.0


class AnswerCounts(msgspec.Struct, frozen=True, array_like=True):
    """The state of a batch.

    Attributes:
        node_count, included_count: the nodes that have answered, and the residents they included.
        awaited_count: the eligible residents on the responsive nodes that have yet to answer.
    """

    node_count: int
    included_count: int
    awaited_count: int


class QueryProgress(WireMessage, frozen=True):
    """silent_count is the number of eligible residents on the awaited nodes that are silent."""

    view_id: bytes
    query_hash: bytes
    counts: AnswerCounts
    silent_count: int = 0


class QueryCutoff(WireMessage, frozen=True):
    """Asks for a batch's sum at once, unless its awaited_count exceeds max_late_count."""

    view_id: bytes
    query_hash: bytes
    max_late_count: int


class PartialSum(WireMessage, frozen=True):
    """The sum of a batch's answers. has_answered holds one byte per node of the batch.

    late_positions are those in the batch of the responsive nodes that a QueryCutoff left out.
    view_id and query_hash identify the batch: a query that is resumed has one batch per view.
    represented_count is the total of the answers', and work_size the largest of their nodes'.
    """

    view_id: bytes
    query_hash: bytes
    has_answered: bytes
    included: bytes
    masked_sum: bytes
    late_positions: tuple[int, ...] = ()
    represented_count: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 0.0
    work_size: int = 0


def compute_repeat_delay_ms(byte_count: int) -> float:
    """Return the least time between two transfers of byte_count bytes over one link."""
    return max(byte_count - _FREE_REPEAT_BYTES, 0) / _REPEATED_BYTES_PER_MS


def count_residents(bits: bytes | bytearray) -> int:
    return int.from_bytes(bits).bit_count()

"""The messages between the leader, the relays and the data nodes.

Any message may be lost, delayed, duplicated or reordered. Senders repeat themselves, and a repeat
has no second effect.

A node's residents are ordered as they were enrolled. Sets of them travel as one bit per resident
in that order (`numpy.packbits`), so each node's part of a batch is a whole number of bytes.

A field is added at the end of a message, with a default. An earlier release ignores it, and
skips a message of a type that it does not know.
"""

import zlib
from collections.abc import Callable
from typing import Annotated, Any, get_args

import msgspec
from msgspec.structs import replace

from choiceledger.consensus.entries import Member
from choiceledger.dictionary.records import Dictionary
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.entries import (
    PUBLIC_KEY_SIZE,
    NodeRegistered,
    NodeSigned,
    QueryOpened,
    ResidentHistory,
    decode_entry,
    encode_entry,
)
from choiceledger.ledger.faults import FaultKind
from choiceledger.ledger.jobs.diary_versions import RetainedVersion
from choiceledger.ledger.outcomes import Outcome
from choiceledger.ledger.residents.moves import MoveOffer, ResidentLocation
from choiceledger.privacy.word_packing import UNPACKED_FORMAT, WordFormat
from choiceledger.queries.candidate_packing import pack_candidates, unpack_candidates
from choiceledger.queries.node_weights import MAX_ABSENCE_PERCENT, WeightCalibration

# A node answers queries only if it, its relay and the leader have the same version. It advances
# whenever an earlier release's node would reject or misread a job or a query.
QUERY_VERSION = 5
HEARTBEAT_INTERVAL_MS = 500
# A shorter query fits into one TCP segment as it is.
_MAX_UNPACKED_PAYLOAD_BYTES = 1000
PRESENCE_INTERVAL_MS = 5000
# By default, no job proceeds while a larger share of the residents is unreachable.
_OUTAGE_SHARE = 0.1
# The limit on a node's signed statement.
MAX_STATEMENT_BYTES = 1024 * 1024
# The most residents in one NodeRecord or lookup. A relay's link carries those of about 128 nodes.
ROSTER_PAGE_SIZE = 1000


def _create_tag(class_name: str) -> str:
    return f"{class_name}/1"


class _Envelope(msgspec.Struct, array_like=True):
    tag: str


class WireMessage(msgspec.Struct, frozen=True, array_like=True, tag=_create_tag):
    """The base of all messages. The tag carries the protocol version."""


class PresenceTally(msgspec.Struct, frozen=True, array_like=True):
    """A leader's count of the times at which nodes sample their presence.

    Attributes:
        sequence_number: advances every PRESENCE_INTERVAL_MS.
        sample_count: covers the leader's term, except for outages.
    """

    sequence_number: int = 0
    sample_count: int = 0

    def add_sample(self, absent_share: float) -> "PresenceTally":
        is_counted = absent_share <= _OUTAGE_SHARE
        return PresenceTally(self.sequence_number + 1, self.sample_count + is_counted)


class View(WireMessage, frozen=True):
    """Announces the leader to the relays, and through them to the nodes.

    view_id changes with the leader and with the operators' keys. A node answers in a view only
    after a sync in it has shown that the ledger extends the node's checkpoint. A relay without a
    leader announces an empty view_id. query_version is the leader's, or 1 through a relay of 1.
    is_isolated says that a relay without a leader also hears from no majority of the operators.
    serves_histories is false through a leader or relay that cannot decode a HistoryRequest.
    """

    term: int
    view_id: bytes
    active_job_ids: tuple[str, ...]
    query_version: int = 1
    presence: PresenceTally = PresenceTally()
    is_isolated: bool = False
    serves_histories: bool = False


class OperatorList(WireMessage, frozen=True):
    """Tells a relay whom to connect to. Every operator sends it, and expects a Ping if it asks."""

    members: tuple[Member, ...]
    expects_ping: bool = False


class NodeHeartbeat(WireMessage, frozen=True):
    """session_index is 0 unless the node is ready to answer in the view.

    job_hashes names the JobSubmitted entries that the node holds, and that queries may omit.
    absence_percent is the share of its presence history in which the node was absent.
    work_size is the public number of trips to which each of its cores pads a query, or 0.
    """

    view_id: bytes
    session_index: int
    query_version: int = 1
    job_hashes: tuple[bytes, ...] = ()
    absence_percent: Annotated[int, msgspec.Meta(ge=0, le=MAX_ABSENCE_PERCENT)] = 0
    work_size: Annotated[int, msgspec.Meta(ge=0)] = 0


class Ping(WireMessage, frozen=True):
    """A node returns it at once. sent_ms is on the relay's clock."""

    sent_ms: float


class LateNotice(WireMessage, frozen=True):
    """A search query was cut off before the node's answer. That only reorders the node's work."""

    job_id: str
    query_index: int


class RelayStatus(WireMessage, frozen=True):
    """The nodes of one relay.

    Attributes:
        ready_nodes: (name, session index) of each node that is ready.
        unready_nodes: (name, milliseconds since its last message) of the other connected nodes,
            and of those that disconnected most recently.
        outdated_nodes: the connected nodes whose query_version is below the leader's.
        stragglers: by job identifier, the nodes that the job's queries do not wait for.
        lagging_nodes: the nodes that an open query has been waiting for unusually long.
        has_regained_nodes: whether every node that was ready in an earlier view is ready or silent.
        absence_percents: one byte for each of ready_nodes, from its heartbeat.
        overdue_nodes: those of ready_nodes that have missed their deadlines.
    """

    view_id: bytes
    ready_nodes: tuple[tuple[str, int], ...]
    query_version: int = 1
    unready_nodes: tuple[tuple[str, int], ...] = ()
    outdated_nodes: tuple[str, ...] = ()
    stragglers: dict[str, tuple[str, ...]] = {}
    lagging_nodes: tuple[str, ...] = ()
    has_regained_nodes: bool = False
    absence_percents: bytes = b""
    overdue_nodes: tuple[str, ...] = ()


class ResidentLookup(msgspec.Struct, frozen=True, array_like=True):
    """Asks where public_keys are enrolled, and which of resident_ids are taken.

    An identifier is taken if it is enrolled on the asking node, on the node of one of public_keys,
    or on a source of those nodes.
    """

    public_keys: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=ROSTER_PAGE_SIZE)]
    resident_ids: Annotated[tuple[str, ...], msgspec.Meta(max_length=ROSTER_PAGE_SIZE)] = ()


class LookupResult(msgspec.Struct, frozen=True, array_like=True):
    """The answer to a ResidentLookup.

    Attributes:
        move_indices: for each location, the resident's declared move, or 0.
        rename_offers: for each revoked node among the locations, its residents of no declared move.
    """

    locations: tuple[ResidentLocation, ...]
    taken_ids: tuple[str, ...]
    move_indices: tuple[int, ...] = ()
    rename_offers: tuple[MoveOffer, ...] = ()


class SyncRequest(WireMessage, frozen=True):
    """Asks the leader to append entry, if any, and then to report the node's ledger record.

    The node already has roster_size residents and erased_copy_count erased copies of its record.
    """

    request_id: bytes
    checkpoint: Checkpoint | None
    roster_size: int
    entry: NodeRegistered | NodeSigned | None
    dictionary_version: int = 0
    erased_copy_count: int = 0
    lookup: ResidentLookup | None = None

    @property
    def lookup_size(self) -> int:
        if self.lookup is None:
            return 0
        key_bytes = sum(max(len(key), PUBLIC_KEY_SIZE) for key in self.lookup.public_keys)
        return key_bytes + sum(map(len, self.lookup.resident_ids))

    @property
    def entry_size(self) -> int:
        if isinstance(self.entry, NodeSigned):
            return len(self.entry.message)
        return len(self.entry.certificate) if self.entry else 0


class NodeRecord(msgspec.Struct, frozen=True, array_like=True):
    """What the ledger holds for one node.

    Attributes:
        certificates: those registered for the node; none before it has registered.
        sealed_keys: those of the node's current session; none if it has no session.
        operator_keys: the keys to seal a session to; none while too few are published.
        roster: (identifier, resident index, public key), from position roster_start on; at most
            ROSTER_PAGE_SIZE of the roster_size that the node has enrolled.
        dictionary: the data dictionary, or None if the request named dictionary_version.
        erased_indices: a bitmap of the residents whose diaries are erased, or None if the ledger's
            format does not record erasures.
        location_revision: advances when an earlier lookup may be outdated; None if the ledger's
            format does not move residents.
        erased_copies: (identifier, public key) of the other nodes' residents whose copies the node
            has erased; none if the request named their number.
        lookup_result: the answer to the request's lookup.
        move_offers: the declared moves to the node.
        retained_versions: the node's earlier stores that active jobs read.
    """

    genesis_hash: bytes
    checkpoint: Checkpoint
    delta: float
    certificates: tuple[bytes, ...]
    import_counter: int
    last_session_index: int
    sealed_keys: tuple[bytes, ...]
    key_version: int
    operator_keys: tuple[bytes, ...]
    roster_start: int
    roster: tuple[tuple[str, int, bytes], ...]
    dictionary_version: int = 0
    dictionary: Dictionary | None = None
    roster_size: int = 0
    erased_indices: bytes | None = None
    location_revision: int | None = None
    erased_copies: tuple[tuple[str, bytes], ...] = ()
    lookup_result: LookupResult | None = None
    move_offers: tuple[MoveOffer, ...] = ()
    retained_versions: tuple[RetainedVersion, ...] = ()


class SyncReply(WireMessage, frozen=True):
    """record is None if the node is refused; outcome then says why."""

    node_name: str
    request_id: bytes
    view_id: bytes
    outcome: Outcome
    record: NodeRecord | None


class RelayedSyncRequest(WireMessage, frozen=True):
    """node_name is the name in the certificate of the link that the request arrived on."""

    node_name: str
    request: SyncRequest


class HistoryRequest(WireMessage, frozen=True):
    """Asks for the rule changes and spending of a node's residents, once they have changed.

    Attributes:
        resident_indices: a Roaring bitmap of the residents in the ledger with recovery_number.
        known_index: the node has their histories up to this log index.
        is_urgent: whether to answer even if nothing has changed.
        node_name: set by the relay, from the certificate of the node's link.
    """

    request_id: bytes
    recovery_number: int
    resident_indices: bytes
    known_index: int
    is_urgent: bool
    node_name: str = ""


class HistoryPage(WireMessage, frozen=True):
    """The histories of the first of the requested residents, as of applied_index.

    Attributes:
        resident_indices: a Roaring bitmap of those residents.
        charges: by vouch number, their spending as little-endian int64, unless the node has it.
        changes: the histories, without charges, of those whose rule changed after known_index.
    """

    node_name: str
    request_id: bytes
    applied_index: int
    resident_indices: bytes
    is_last: bool
    charges: dict[int, bytes]
    changes: tuple[ResidentHistory, ...]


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


class FaultReport(WireMessage, frozen=True):
    """A check has failed. The relay sets node_name, or leaves it empty for a fault of its own."""

    kind: FaultKind
    query_index: int
    node_name: str = ""


class FaultNotice(WireMessage, frozen=True):
    """Tells a node's host, or without node_name the relay's, of a fault or a quarantine."""

    node_name: str
    text: str


OperatorToRelay = (
    FaultNotice | View | OperatorList | SyncReply | HistoryPage | QueryBatch | QueryCutoff
)
RelayToOperator = (
    FaultReport
    | RelayStatus
    | RelayedSyncRequest
    | HistoryRequest
    | QueryProgress
    | PartialSum
    | Ping
)
RelayToNode = FaultNotice | View | SyncReply | HistoryPage | NodeQuery | LateNotice | Ping
NodeToRelay = FaultReport | NodeHeartbeat | SyncRequest | HistoryRequest | NodeAnswer | Ping

encode_message = msgspec.msgpack.Encoder().encode


def create_decoder(message_type: Any) -> Callable[[bytes | memoryview], Any]:
    """Return a function that decodes a frame, or returns None for a later release's new type."""
    decode, decode_array = (msgspec.msgpack.Decoder(x).decode for x in (message_type, _Envelope))

    def decode_frame(frame: bytes | memoryview) -> Any:
        try:
            return decode(frame)
        except msgspec.ValidationError:
            known_types = *WireMessage.__subclasses__(), *get_args(message_type)
            tag = decode_array(frame).tag
            if tag.endswith(_create_tag("")) and all(
                tag != each.__struct_config__.tag for each in known_types
            ):
                return None
            raise

    return decode_frame


def count_residents(bits: bytes | bytearray) -> int:
    return int.from_bytes(bits).bit_count()

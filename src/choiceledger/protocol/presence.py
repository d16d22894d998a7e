"""The messages that announce the leader, and the state of relays and nodes."""

from typing import Annotated

import msgspec

from choiceledger.consensus.entries import Member
from choiceledger.ledger.faults import FaultKind
from choiceledger.protocol.wire import WireMessage
from choiceledger.queries.node_weights import MAX_ABSENCE_PERCENT

# A node answers queries only if it, its relay and the leader have the same version. It advances
# whenever an earlier release's node would reject or misread a job or a query.
QUERY_VERSION = 5
HEARTBEAT_INTERVAL_MS = 500
PRESENCE_INTERVAL_MS = 5000
# By default, no job proceeds while a larger share of the residents is unreachable.
_OUTAGE_SHARE = 0.1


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


class FaultReport(WireMessage, frozen=True):
    """A check has failed. The relay sets node_name, or leaves it empty for a fault of its own."""

    kind: FaultKind
    query_index: int
    node_name: str = ""


class FaultNotice(WireMessage, frozen=True):
    """Tells a node's host, or without node_name the relay's, of a fault or a quarantine."""

    node_name: str
    text: str

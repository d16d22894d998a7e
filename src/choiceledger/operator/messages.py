"""The messages between operators, besides those of consensus."""

import msgspec

from choiceledger.consensus.entries import Member
from choiceledger.consensus.messages import Message
from choiceledger.ledger import entries
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.jobs.archive import ArchivedJob
from choiceledger.ledger.outcomes import Outcome
from choiceledger.protocol.wire import WireMessage


class NodeSummary(msgspec.Struct, frozen=True, array_like=True):
    """The relays and ready nodes that the leader is in contact with."""

    relay_count: int = 0
    ready_node_count: int = 0
    ready_resident_count: int = 0
    slow_node_count: int = 0
    outdated_node_count: int = 0
    outdated_relays: tuple[str, ...] = ()
    overdue_node_count: int = 0


class Condition(msgspec.Struct, frozen=True, array_like=True):
    """How well an operator could lead. `handover` defines the fields."""

    relay_count: int = 0
    write_ms: int = 0
    impairment: str = ""


class PeerHeartbeat(WireMessage, frozen=True):
    """A wall clock reading and, from the leader, its view of the nodes.

    Attributes:
        format_version: the highest ledger format that the sender reads.
        state: the sender's readiness, for monitoring.
        snapshot_index: the index of the snapshot that the sender can supply, or 0.
        ready_nodes: from a leader whose roster is stable, a Roaring bitmap of node indexes.
        reachable_names: the operators that the sender hears, or None from an earlier release.
        decisions: the position of the sender's state, and its decision_digest.
        epoch_times_ms: as in DurableState.
        resigned_term: the latest term in which the sender has stepped down by itself.
    """

    time_ms: int
    node_summary: NodeSummary | None
    format_version: int = 1
    state: str = ""
    snapshot_index: int = 0
    ready_nodes: bytes | None = None
    reachable_names: tuple[str, ...] | None = None
    decisions: tuple[Checkpoint, bytes] | None = None
    epoch_times_ms: dict[int, int] = {}
    condition: Condition | None = None
    resigned_term: int = 0

    @property
    def are_nodes_known(self) -> bool:
        """Whether node_summary is from a leader that the relays have had the time to report to."""
        return self.node_summary is not None and self.ready_nodes is not None


class RevocationNotice(WireMessage, frozen=True):
    """The only answer to a revoked operator, with the position of the sender's membership."""

    recovery_number: int
    epoch: int


class MembershipChange(WireMessage, frozen=True):
    """Replaces the membership of epoch, so that a delayed repeat cannot undo a later change.

    Replica.propose_membership explains is_forced and successor_name.
    """

    epoch: int
    members: tuple[Member, ...]
    is_forced: bool = False
    successor_name: str = ""


# Repeating any command has no second effect.
Command = (
    entries.ResidentSigned
    | entries.JobCancelled
    | entries.JobCancelledByAdministrator
    | entries.CredentialRevoked
    | entries.OperatorKeyPublished
    | MembershipChange
    | entries.JobSubmitted
    | entries.JobLimitsSet
    | entries.NodeSigned
    | entries.JobShared
    | entries.QuotaSet
    | entries.NodeSuspensionSet
    | entries.QuarantineEnded
    | entries.OutageLimitsSet
    | entries.DictionaryPublished
    | entries.ConsentFormPublished
    | entries.RequestWithdrawn
    | entries.HistoriesMerged
    | entries.MoveDeclared
    | entries.ResidentsRetired
)


class ForwardedCommand(WireMessage, frozen=True):
    request_id: bytes
    command: Command


class CommandReply(WireMessage, frozen=True):
    request_id: bytes
    outcome: Outcome


class ShareRequest(WireMessage, frozen=True):
    """Asks for the cohort's mask under some keys, to be sent once the query's seal is applied.

    proposed_nodes has one bit per node (`numpy.packbits`). It tells the holder which share to
    compute while the seal commits, and has no effect on which one is released. A new
    recomputation_count says that the sums failed their checksum, so no earlier result may be used.
    """

    query_index: int
    query_hash: bytes
    key_indices: tuple[int, ...]
    proposed_nodes: bytes = b""
    recomputation_count: int = 0


class ShareReply(WireMessage, frozen=True):
    """Little-endian uint64 words by key index; empty where the sender has lost the keys."""

    query_hash: bytes
    shares: dict[int, bytes]
    recomputation_count: int = 0


class SnapshotRequest(WireMessage, frozen=True):
    offset: int


class SnapshotReply(WireMessage, frozen=True):
    """The bytes from offset on, or the first of them, of a snapshot of size bytes."""

    offset: int
    content: bytes
    size: int


class ArchiveRequest(WireMessage, frozen=True):
    submitted_indices: tuple[int, ...]


class ArchiveReply(WireMessage, frozen=True):
    """A prefix of the requested jobs."""

    jobs: list[ArchivedJob]


PeerMessage = (
    Message
    | PeerHeartbeat
    | RevocationNotice
    | ForwardedCommand
    | CommandReply
    | ShareRequest
    | ShareReply
    | SnapshotRequest
    | SnapshotReply
    | ArchiveRequest
    | ArchiveReply
)

"""The messages between replicas. The network may lose, delay, duplicate or reorder them."""

from typing import NamedTuple

import msgspec

from choiceledger.consensus.entries import LogEntry, Membership

# A message holds at most this many bytes of entries, or one larger entry.
MAX_BATCH_BYTES = 256 * 1024
# The most bytes of entries that are in flight to one replica, plus at most one batch.
MAX_IN_FLIGHT_BYTES = 4 * 1024 * 1024


class LogPosition(NamedTuple):
    """The end of a log. The greater of two positions belongs to the more advanced log."""

    term: int
    last_index: int


class _Body(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class VoteRequest(_Body, frozen=True):
    """Asks for a vote in the sender's term or, as a pre-vote, about the term after it."""

    is_pre_vote: bool
    position: LogPosition


class VoteReply(_Body, frozen=True):
    is_pre_vote: bool
    is_granted: bool


class AppendRequest(_Body, frozen=True):
    """Entries from the leader. Without entries it is a heartbeat or a commit notification."""

    previous_index: int
    previous_hash: bytes
    entries: list[LogEntry]
    commit_index: int
    read_round: int


class AppendAccepted(_Body, frozen=True):
    """The sender durably holds the leader's log up to match_index."""

    match_index: int
    read_round: int


class AppendRejected(_Body, frozen=True):
    """The sender lacks the entry at previous_index. The leader continues after retry_index."""

    previous_index: int
    retry_index: int
    read_round: int


class ReadRequest(_Body, frozen=True):
    batch_id: int


class ReadReply(_Body, frozen=True):
    """Answers batch_id and every earlier batch of the same replica."""

    batch_id: int
    index: int


class RecoveryRequest(_Body, frozen=True):
    """Announces the sender's incarnation, which is in the enclosing Message."""

    poll_round: int = 0


class RecoveryReport(_Body, frozen=True):
    """Describes the sender's durable log. membership is None if the log is empty.

    has_lease_expired is None if the disk holds no lease yet. A release without leases omits it, and
    its disk may be an image of any age.
    """

    is_recovered: bool
    position: LogPosition
    last_hash: bytes
    membership: Membership | None
    poll_round: int = 0
    is_stale: bool = False
    commit_index: int = 0
    has_lease_expired: bool | None = True


class FetchRequest(_Body, frozen=True):
    """Asks for the entries from start_index of the log that has target_hash at target_index."""

    start_index: int
    target_index: int
    target_hash: bytes


class FetchReply(_Body, frozen=True):
    """One batch of the answer to a FetchRequest. is_last asks for the next request."""

    target_hash: bytes
    previous_index: int
    previous_hash: bytes
    entries: list[LogEntry]
    commit_index: int
    is_last: bool


Body = (
    VoteRequest
    | VoteReply
    | AppendRequest
    | AppendAccepted
    | AppendRejected
    | ReadRequest
    | ReadReply
    | RecoveryRequest
    | RecoveryReport
    | FetchRequest
    | FetchReply
)


class Message(msgspec.Struct, frozen=True, array_like=True, tag="consensus/1"):
    """A body with the sender's ledger identity, term and incarnation vector."""

    genesis_hash: bytes
    term: int
    incarnations: dict[str, int]
    body: Body

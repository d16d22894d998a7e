"""The messages between operators, besides those of consensus."""

import msgspec

from choiceledger.consensus.entries import Member
from choiceledger.consensus.messages import Message
from choiceledger.ledger.entries import (
    CredentialRevoked,
    JobCancelled,
    JobSubmitted,
    OperatorKeyPublished,
    ResidentSigned,
)
from choiceledger.ledger.outcomes import Outcome
from choiceledger.protocol import WireMessage


class FleetSummary(msgspec.Struct, frozen=True, array_like=True):
    """The relays and ready nodes that the leader is in contact with."""

    relay_count: int = 0
    ready_node_count: int = 0
    ready_resident_count: int = 0


class PeerHeartbeat(WireMessage, frozen=True):
    """A wall clock reading and, from the leader, its view of the fleet."""

    time_ms: int
    fleet: FleetSummary | None


class MembershipChange(WireMessage, frozen=True):
    """Replaces the membership of epoch, so that a delayed repeat cannot undo a later change."""

    epoch: int
    members: tuple[Member, ...]


# Repeating any command has no second effect.
Command = (
    ResidentSigned
    | JobSubmitted
    | JobCancelled
    | CredentialRevoked
    | OperatorKeyPublished
    | MembershipChange
)


class ForwardedCommand(WireMessage, frozen=True):
    request_id: bytes
    command: Command


class CommandReply(WireMessage, frozen=True):
    request_id: bytes
    outcome: Outcome


class ShareRequest(WireMessage, frozen=True):
    """Asks for the cohort's mask under some keys, to be sent once the query's seal is applied."""

    query_index: int
    query_hash: bytes
    key_indices: tuple[int, ...]


class ShareReply(WireMessage, frozen=True):
    """Little-endian uint64 words by key index; empty where the sender has lost the keys."""

    query_hash: bytes
    shares: dict[int, bytes]


PeerMessage = Message | PeerHeartbeat | ForwardedCommand | CommandReply | ShareRequest | ShareReply

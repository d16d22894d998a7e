"""What a leader does during its term: replicate, commit and confirm reads."""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from choiceledger.consensus.entries import LogEntry, Member, Membership
from choiceledger.consensus.forced_recovery import get_recovery_number
from choiceledger.consensus.membership import (
    MembershipError,
    create_next_membership,
    get_majority_size,
)
from choiceledger.consensus.messages import (
    MAX_BATCH_BYTES,
    MAX_IN_FLIGHT_BYTES,
    AppendAccepted,
    AppendRejected,
    AppendRequest,
    ReadReply,
)
from choiceledger.consensus.state import ReplicaState, Send
from choiceledger.consensus.storage import get_entry_size
from choiceledger.consensus.timing import (
    HEARTBEAT_INTERVAL_MS,
    MAX_ELECTION_TIMEOUT_MS,
    MIN_ELECTION_TIMEOUT_MS,
)

# Dropping the oldest read is harmless: a reply also answers the requester's earlier batches.
_MAX_PENDING_READ_COUNT = 4096

_Value = TypeVar("_Value", int, float)


@dataclass(slots=True)
class _Follower:
    """The leader's view of one incarnation of a follower.

    Entries are pipelined from next_index. After a rejection the leader probes with empty requests
    until one is accepted. A lost request shows as the rejection of a later one or of a heartbeat.
    """

    next_index: int
    last_contact_ms: float
    match_index: int = 0
    read_round: int = 0
    is_probing: bool = False
    is_request_due: bool = True
    in_flight_batches: deque[tuple[int, int]] = field(default_factory=deque)  # Last index, bytes.
    in_flight_bytes: int = 0


class Leadership:
    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._followers: dict[str, _Follower] = {}
        self._next_heartbeat_ms = 0.0
        self._read_round = 0
        self._pending_reads: deque[tuple[int, str, int]] = deque(maxlen=_MAX_PENDING_READ_COUNT)
        self._update_followers()
        self._first_index = state.log.last_index + 1
        current, recovery_count = self._membership, get_recovery_number(state.term)
        forced_membership = None
        if recovery_count > current.recovery_count:
            forced_membership = Membership(current.members, current.epoch + 1, recovery_count)
        state.log.append(state.term, b"", forced_membership)

    @property
    def is_removed(self) -> bool:
        """Whether a committed membership change has removed this leader."""
        log = self._state.log
        return log.membership_index <= log.commit_index and not self._is_member

    @property
    def _membership(self) -> Membership:
        membership = self._state.log.membership
        assert membership is not None, "a leader's log is never empty"
        return membership

    @property
    def _has_committed_in_term(self) -> bool:
        return self._state.log.commit_index >= self._first_index

    def has_quorum(self) -> bool:
        """Return whether a majority has answered within the maximum election timeout."""
        now_ms = self._state.clock.elapsed_ms
        contact_ms = self._get_majority_value(self._membership, now_ms, lambda f: f.last_contact_ms)
        return now_ms - contact_ms < MAX_ELECTION_TIMEOUT_MS

    def tick(self) -> None:
        now_ms = self._state.clock.elapsed_ms
        if now_ms >= self._next_heartbeat_ms:
            self._next_heartbeat_ms = now_ms + HEARTBEAT_INTERVAL_MS
            self._schedule_broadcast()

    def propose_membership(
        self, members: Sequence[Member], is_forced: bool, successor_name: str
    ) -> LogEntry:
        state = self._state
        if not self._has_committed_in_term or state.log.membership_index > state.log.commit_index:
            raise MembershipError("an election or membership change is in progress; retry shortly")
        reachable_names = [state.name] + [
            name
            for name, follower in self._followers.items()
            if follower.match_index
            and state.clock.elapsed_ms - follower.last_contact_ms < MIN_ELECTION_TIMEOUT_MS
        ]
        membership = create_next_membership(self._membership, members, reachable_names)
        if not is_forced:
            changes = [membership.names]
            if successor_name:
                changes.append((*membership.names, successor_name))
            state.lease.require_overlap(state.log, changes)
        entry = state.log.append(state.term, b"", membership)
        self._update_followers()
        return entry

    def reset_follower(self, name: str) -> None:
        """Forget what an earlier incarnation of name acknowledged."""
        if follower := self._followers.get(name):
            self._followers[name] = _Follower(
                self._state.log.last_index + 1, follower.last_contact_ms, is_probing=True
            )

    def handle_reply(self, sender_name: str, reply: AppendAccepted | AppendRejected) -> None:
        follower = self._followers.get(sender_name)
        if follower is None:
            return
        follower.last_contact_ms = self._state.clock.elapsed_ms
        follower.read_round = max(follower.read_round, reply.read_round)
        if isinstance(reply, AppendAccepted):
            _record_acceptance(follower, reply.match_index)
        else:
            _record_rejection(follower, reply)

    def add_read(self, requester_name: str, batch_id: int) -> None:
        """Answer batch_id once a majority has echoed a round that starts after this call."""
        self._read_round += 1
        self._pending_reads.append((self._read_round, requester_name, batch_id))
        self._schedule_broadcast()

    def take_confirmed_reads(self) -> list[tuple[str, ReadReply]]:
        # Before its first commit, a leader's commit index may be behind its predecessor's.
        if not self._pending_reads or not self._has_committed_in_term:
            return []
        confirmed_round = self._get_majority_value(
            self._membership, self._read_round, lambda follower: follower.read_round
        )
        batch_ids: dict[str, int] = {}
        while self._pending_reads and self._pending_reads[0][0] <= confirmed_round:
            _, requester_name, batch_id = self._pending_reads.popleft()
            batch_ids[requester_name] = batch_id
        index = self._state.log.commit_index
        return [(name, ReadReply(batch_id, index)) for name, batch_id in batch_ids.items()]

    def replicate(self, send: Send) -> None:
        """Advance the commit index and send every due request. Requires a durable term."""
        log = self._state.log
        is_membership_pending = log.membership_index > log.commit_index
        if log.commit_index < log.last_index:
            self._advance_commit_index()
        for name, follower in self._followers.items():
            while (
                follower.next_index <= log.last_index
                and follower.in_flight_bytes < MAX_IN_FLIGHT_BYTES
                and not follower.is_probing
            ):
                entries = log.read_entries(follower.next_index, log.last_index + 1, MAX_BATCH_BYTES)
                self._send_request(name, follower, entries, send)
            if follower.is_request_due:
                self._send_request(name, follower, [], send)
        # A removed follower is dropped only now, so that it was sent the commit of its removal.
        if is_membership_pending:
            self._update_followers()

    def _advance_commit_index(self) -> None:
        log = self._state.log
        # An addition also needs a majority of the membership before it. Otherwise that majority
        # could miss the addition, and a disk restored from before it could recover from them.
        latest = self._membership
        index = min(
            self._get_majority_value(membership, log.durable_index, lambda f: f.match_index)
            for membership in log.get_active_memberships()
            if len(membership.members) <= len(latest.members)
        )
        # Entries of earlier terms commit only together with one of this term (Raft, section 5.4.2).
        if index > log.commit_index and index >= self._first_index:
            log.commit_index = index
            self._schedule_broadcast()

    def _get_majority_value(
        self, membership: Membership, own_value: _Value, get_value: Callable[[_Follower], _Value]
    ) -> _Value:
        """Return the highest value that a majority of membership has reached."""
        own_name, followers = self._state.name, self._followers
        values = [
            own_value if member.name == own_name else get_value(followers[member.name])
            for member in membership.members
        ]
        values.sort()
        return values[-get_majority_size(membership)]

    def _send_request(
        self, name: str, follower: _Follower, entries: list[LogEntry], send: Send
    ) -> None:
        log = self._state.log
        previous_index = follower.next_index - 1
        previous_hash = log.get_hash(previous_index)
        assert previous_hash is not None, f"{previous_index=} exceeds {log.last_index=}"
        request = AppendRequest(
            previous_index, previous_hash, entries, log.commit_index, self._read_round
        )
        send(name, self._state.create_message(request))
        follower.is_request_due = False
        if entries:
            batch_bytes = sum(map(get_entry_size, entries))
            follower.next_index += len(entries)
            follower.in_flight_batches.append((entries[-1].index, batch_bytes))
            follower.in_flight_bytes += batch_bytes

    def _schedule_broadcast(self) -> None:
        for follower in self._followers.values():
            follower.is_request_due = True

    def _update_followers(self) -> None:
        state = self._state
        self._is_member = state.name in self._membership.names
        self._followers = {
            name: self._followers.get(name)
            or _Follower(state.log.last_index + 1, state.clock.elapsed_ms)
            for membership in state.log.get_active_memberships()
            for name in membership.names
            if name != state.name
        }


def _record_acceptance(follower: _Follower, match_index: int) -> None:
    follower.match_index = max(follower.match_index, match_index)
    if match_index >= follower.next_index - 1:
        follower.next_index = match_index + 1
        follower.is_probing = False
    while follower.in_flight_batches and follower.in_flight_batches[0][0] <= match_index:
        follower.in_flight_bytes -= follower.in_flight_batches.popleft()[1]


def _record_rejection(follower: _Follower, reply: AppendRejected) -> None:
    is_obsolete = reply.previous_index <= follower.match_index or (
        follower.is_probing and reply.previous_index != follower.next_index - 1
    )
    if not is_obsolete:
        follower.next_index = max(follower.match_index, reply.retry_index) + 1
        follower.is_probing = follower.is_request_due = True
        follower.in_flight_batches.clear()
        follower.in_flight_bytes = 0

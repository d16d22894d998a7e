"""One operator's Raft replica, as a state machine without a clock, sockets or threads.

Roles: recovering -> follower <-> candidate -> leader. Every start begins in the recovering role,
in which the replica neither votes nor acknowledges entries.

The caller feeds events with receive(), tick(), propose() and request_read(), and calls flush()
after each batch of them. Only flush() writes and sends. After a StorageError the caller must stop
the process. It must be able to answer any operator that has contacted it, including one that is
not in peers: this replica's log may predate that operator.

Invariants, provided that at any time only a minority has lost data and not yet recovered:
- a term has at most one leader;
- a committed entry is in the log of every later leader and is never replaced;
- no vote, acknowledgement or report leaves before the state that it describes is durable.
"""

from collections.abc import Collection, Sequence
from enum import StrEnum
from random import Random

import msgspec

from choiceledger.consensus.election import Campaign, can_campaign, decide_vote
from choiceledger.consensus.entries import LogEntry, Member, Membership
from choiceledger.consensus.leadership import Leadership
from choiceledger.consensus.leases import WallClocks
from choiceledger.consensus.messages import (
    AppendAccepted,
    AppendRejected,
    AppendRequest,
    FetchReply,
    FetchRequest,
    Message,
    ReadReply,
    ReadRequest,
    RecoveryReport,
    RecoveryRequest,
    VoteReply,
    VoteRequest,
)
from choiceledger.consensus.reads import ReadQueue, ReadResult
from choiceledger.consensus.recovery import Recovery, answer_fetch_request, create_report
from choiceledger.consensus.state import ReplicaState, Send
from choiceledger.consensus.storage import LogStorage
from choiceledger.consensus.timing import (
    DISCONNECT_ELECTION_DELAY_MS,
    DISCONNECT_ELECTION_STAGGER_MS,
    LAGGING_ELECTION_DELAY_MS,
    LEADER_CONTACT_TIMEOUT_MS,
    MAX_ELECTION_TIMEOUT_MS,
    MIN_ELECTION_TIMEOUT_MS,
)
from choiceledger.errors import ChoiceLedgerError

__all__ = ["NotLeaderError", "ReadResult", "Replica", "ReplicaRole", "ReplicaStatus"]


class NotLeaderError(ChoiceLedgerError):
    """Only the leader can append to the log."""


class ReplicaRole(StrEnum):
    RECOVERING = "recovering"
    FOLLOWER = "follower"
    CANDIDATE = "candidate"
    LEADER = "leader"


class ReplicaStatus(msgspec.Struct, frozen=True):
    """waiting_for and recovery_detail say what recovery waits for; they are empty afterwards."""

    role: ReplicaRole
    term: int
    leader_name: str | None
    commit_index: int
    last_index: int
    waiting_for: tuple[str, ...]
    recovery_detail: str


class Replica:
    """The caller sets is_lagging while its state machine is far behind the commit index."""

    def __init__(
        self,
        name: str,
        genesis_hash: bytes,
        bootstrap_members: Sequence[Member],
        storage: LogStorage,
        random: Random,
        now_ms: float,
        wall_clocks: WallClocks,
        contact_timeout_ms: float = 0,
    ) -> None:
        self.name = name
        self.leader_name: str | None = None
        self.is_lagging = False
        self._bootstrap_members = bootstrap_members
        self._state = ReplicaState(name, genesis_hash, storage, random, now_ms, wall_clocks)
        self.lease = self._state.lease
        self._reads = ReadQueue(random)
        self._leader_contact_ms = 0.0
        self._election_deadline_ms = 0.0
        # At most one of these three is set. With none, the replica is a follower.
        self._recovery: Recovery | None = Recovery(
            self._state, bootstrap_members, contact_timeout_ms
        )
        self._campaign: Campaign | None = None
        self._leadership: Leadership | None = None

    @property
    def is_leader(self) -> bool:
        return self._leadership is not None

    @property
    def is_recovered(self) -> bool:
        return self._recovery is None

    @property
    def term(self) -> int:
        return self._state.term

    @property
    def commit_index(self) -> int:
        """The highest index that is committed and durable here."""
        log = self._state.log
        return min(log.commit_index, log.durable_index)

    @property
    def last_index(self) -> int:
        return self._state.log.last_index

    @property
    def membership(self) -> Membership | None:
        """The latest membership in the log, committed or not."""
        return self._state.log.membership

    @property
    def peers(self) -> tuple[Member, ...]:
        """The operators to keep links to."""
        if self._recovery:
            members = self._recovery.known_members
        else:
            memberships = self._state.log.get_active_memberships()
            members = {member.name: member for each in memberships for member in each.members}
        return tuple(member for member in members.values() if member.name != self.name)

    def get_status(self) -> ReplicaStatus:
        role = ReplicaRole.FOLLOWER
        if self._recovery:
            role = ReplicaRole.RECOVERING
        elif self._leadership:
            role = ReplicaRole.LEADER
        elif self._campaign:
            role = ReplicaRole.CANDIDATE
        wait = self._recovery.describe_wait() if self._recovery else ((), "")
        return ReplicaStatus(
            role, self.term, self.leader_name, self.commit_index, self.last_index, *wait
        )

    def get_hash(self, index: int) -> bytes | None:
        return self._state.log.get_hash(index)

    def read_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[LogEntry]:
        """Return at least one of the entries in [start_index, stop_index), from the first on."""
        return self._state.log.read_entries(start_index, stop_index, max_bytes)

    def propose(self, payload: bytes) -> LogEntry:
        """Append payload. It took effect if its hash is at its index once that index commits."""
        self._get_leadership()
        return self._state.log.append(self.term, payload, None)

    def propose_membership(
        self, members: Sequence[Member], is_forced: bool = False, successor_name: str = ""
    ) -> LogEntry:
        """Append the addition or removal of one operator, or raise MembershipError.

        is_forced lets the change make a recent membership a minority. Without it, a removal is
        also refused if adding successor_name next would do so.
        """
        return self._get_leadership().propose_membership(members, is_forced, successor_name)

    def step_down(self) -> None:
        """Stop leading, so that another operator can be elected."""
        if self._leadership:
            self._become_follower()

    def force_recovery(self, names: Collection[str], minimum_number: int = 0) -> None:
        """Let recovery trust the disks of names, a majority, or raise MembershipError.

        Each recovering operator needs its own call, with the same minimum_number, which must exceed
        that of every earlier forced recovery that the disks lack. A recovered one has nothing to
        do.
        """
        if self._recovery:
            self._recovery.force_recovery(names, minimum_number)

    def found_ledger(self, known_index: int) -> bool:
        """Let a first start proceed after its lease, or raise MembershipError if it is none.

        Each operator needs its own call. Repeat it after False. A recovered one has nothing to do.
        """
        return self._recovery is None or self._recovery.found_ledger(known_index)

    def mark_stale(self) -> None:
        """Record that the ledger has continued without this operator, until it follows again."""
        self._state.is_stale = True

    def request_read(self, request_id: int, now_ms: float) -> None:
        """Start a linearizable read. A later flush() returns its result."""
        self._state.clock.advance(now_ms)
        self._reads.add_request(request_id, self._state.clock.elapsed_ms)

    def handle_disconnect(self, name: str, now_ms: float) -> None:
        """Campaign early if name leads: the kernel closes a killed process's links at once.

        A false alarm deposes nobody, because operators that still hear the leader refuse pre-votes.
        """
        state, membership = self._state, self.membership
        if name != self.leader_name or self._leadership or membership is None:
            return
        state.clock.advance(now_ms)
        self.leader_name = None
        follower_names = [each for each in membership.names if each != name]
        if self.name in follower_names:
            stagger_ms = DISCONNECT_ELECTION_STAGGER_MS * follower_names.index(self.name)
            deadline_ms = state.clock.elapsed_ms + DISCONNECT_ELECTION_DELAY_MS + stagger_ms
            self._election_deadline_ms = min(self._election_deadline_ms, deadline_ms)

    def tick(self, now_ms: float) -> None:
        self._state.clock.advance(now_ms)
        delay_ms = LAGGING_ELECTION_DELAY_MS if self.is_lagging else 0
        if self._recovery:
            self._recovery.tick()
            self._finish_recovery_if_complete()
        elif self._leadership:
            if self._leadership.has_quorum():
                self._leadership.tick()
                self._state.renew_lease()
            else:
                self._become_follower()
        elif self._state.clock.elapsed_ms >= self._election_deadline_ms + delay_ms:
            self._become_follower()
            if can_campaign(self._state):
                self._start_campaign(is_pre_vote=True)

    def receive(self, sender_name: str, message: Message, now_ms: float) -> None:
        state, body = self._state, message.body
        state.clock.advance(now_ms)
        if message.genesis_hash != state.genesis_hash or sender_name == self.name:
            return
        for name in state.merge_incarnations(message.incarnations):
            self._handle_new_incarnation(name)
        if message.term > state.term:
            self._adopt_term(message.term)
        if self._recovery:
            self._recovery.add_contact(sender_name)

        if isinstance(body, RecoveryRequest):
            # A superseded sender is answered too, which tells it the incarnation to exceed.
            is_recovered = self._recovery is None or self._recovery.was_recovered
            state.queue_message(sender_name, create_report(state, is_recovered, body.poll_round))
        elif message.incarnations.get(sender_name) != state.incarnations.get(sender_name):
            return
        elif isinstance(body, FetchRequest):
            answer_fetch_request(state, sender_name, body)
        elif isinstance(body, AppendRequest | VoteRequest | ReadRequest):
            if not self._recovery:
                self._handle_request(sender_name, body, is_current=message.term == state.term)
        elif message.incarnations.get(self.name) == state.incarnation:
            self._handle_reply(sender_name, message)

    def flush(self, now_ms: float, send: Send) -> list[ReadResult]:
        """Write and send what the events since the last call require. Return finished reads."""
        state = self._state
        state.clock.advance(now_ms)
        self._start_read_batch()
        if leadership := self._leadership:
            # The followers' writes overlap with the leader's own, which counts only when it ends.
            if state.is_term_durable:
                leadership.replicate(send)
            if state.log.durable_index < state.log.last_index:
                state.flush(send)
                leadership.replicate(send)
            for requester_name, reply in leadership.take_confirmed_reads():
                if requester_name == self.name:
                    self._reads.handle_reply(reply)
                else:
                    state.queue_message(requester_name, reply)
            if leadership.is_removed:
                self._become_follower()
        state.flush(send)
        return self._reads.take_results(state.clock.elapsed_ms)

    def _handle_request(
        self, sender_name: str, request: AppendRequest | VoteRequest | ReadRequest, is_current: bool
    ) -> None:
        # A request from an earlier term is refused, not ignored, so its sender learns the term.
        state = self._state
        if isinstance(request, AppendRequest):
            reply: AppendAccepted | AppendRejected = AppendRejected(0, 0, 0)
            if is_current:
                reply = self._append_entries(sender_name, request)
            state.queue_message(sender_name, reply)
        elif isinstance(request, VoteRequest):
            is_granted = is_current and decide_vote(
                state, sender_name, request, self._has_live_leader()
            )
            if is_granted and not request.is_pre_vote:
                self._become_follower()
            state.queue_message(sender_name, VoteReply(request.is_pre_vote, is_granted))
        elif self._leadership:
            self._leadership.add_read(sender_name, request.batch_id)

    def _handle_reply(self, sender_name: str, message: Message) -> None:
        reply = message.body
        if self._recovery:
            if isinstance(reply, RecoveryReport):
                self._recovery.handle_report(sender_name, reply)
            elif isinstance(reply, FetchReply):
                self._recovery.handle_fetch_reply(reply)
            self._finish_recovery_if_complete()
        elif isinstance(reply, ReadReply):
            self._reads.handle_reply(reply)
        elif message.term != self._state.term:
            return
        elif self._leadership and isinstance(reply, AppendAccepted | AppendRejected):
            self._leadership.handle_reply(sender_name, reply)
        elif self._campaign and isinstance(reply, VoteReply):
            self._campaign.handle_reply(sender_name, reply)
            self._advance_campaign(self._campaign)

    def _append_entries(
        self, sender_name: str, request: AppendRequest
    ) -> AppendAccepted | AppendRejected:
        assert not self._leadership, f"{sender_name} and {self.name} both lead term {self.term}"
        self._become_follower()
        self.leader_name = sender_name
        self._leader_contact_ms = self._state.clock.elapsed_ms
        log, previous_index = self._state.log, request.previous_index
        if log.merge(previous_index, request.previous_hash, request.entries, request.commit_index):
            self._state.is_stale = False
            if log.commit_index >= request.commit_index:
                self._state.renew_lease()
            return AppendAccepted(previous_index + len(request.entries), request.read_round)
        retry_index = log.get_retry_index(previous_index)
        return AppendRejected(previous_index, retry_index, request.read_round)

    def _handle_new_incarnation(self, name: str) -> None:
        if name == self.name:
            # A start that this disk has forgotten announced a higher incarnation.
            if self._recovery:
                self._recovery.restart()
            else:
                self._become_follower()
                self._recovery = Recovery(self._state, self._bootstrap_members, was_recovered=True)
        elif self._recovery:
            self._recovery.discard_report(name)
        elif self._campaign:
            self._campaign.discard_vote(name)
        elif self._leadership:
            self._leadership.reset_follower(name)

    def _finish_recovery_if_complete(self) -> None:
        if self._recovery and self._recovery.is_complete:
            state = self._state
            state.term = max(state.term, self._recovery.minimum_term)
            # An earlier incarnation may have voted in this term.
            state.voted_for = self.name
            state.is_stale = False
            self._recovery = None
            # No leader has been heard, and pre-votes protect one that exists, so campaign early.
            self._reset_election_deadline()
            self._election_deadline_ms -= MIN_ELECTION_TIMEOUT_MS

    def _adopt_term(self, term: int) -> None:
        self._state.term, self._state.voted_for = term, None
        # A follower keeps its deadline: a candidate that cannot win must not delay one that can.
        if self._leadership:
            self._reset_election_deadline()
        self._campaign = self._leadership = self.leader_name = None

    def _become_follower(self) -> None:
        self._campaign = self._leadership = self.leader_name = None
        self._reset_election_deadline()

    def _start_campaign(self, is_pre_vote: bool) -> None:
        self._reset_election_deadline()
        self._campaign = Campaign(self._state, is_pre_vote)
        self._advance_campaign(self._campaign)

    def _advance_campaign(self, campaign: Campaign) -> None:
        if not campaign.is_won:
            return
        if campaign.is_pre_vote:
            self._start_campaign(is_pre_vote=False)
        else:
            self._campaign = None
            self._leadership = Leadership(self._state)
            self.leader_name = self.name
            self._state.renew_lease()

    def _reset_election_deadline(self) -> None:
        timeout_ms = self._state.random.uniform(MIN_ELECTION_TIMEOUT_MS, MAX_ELECTION_TIMEOUT_MS)
        self._election_deadline_ms = self._state.clock.elapsed_ms + timeout_ms

    def _has_live_leader(self) -> bool:
        silence_ms = self._state.clock.elapsed_ms - self._leader_contact_ms
        return self.is_leader or (
            self.leader_name is not None and silence_ms < LEADER_CONTACT_TIMEOUT_MS
        )

    def _start_read_batch(self) -> None:
        if self.leader_name is None:
            return
        batch_id = self._reads.start_batch(self._state.clock.elapsed_ms)
        if batch_id is None:
            return
        if self._leadership:
            self._leadership.add_read(self.name, batch_id)
        else:
            self._state.queue_message(self.leader_name, ReadRequest(batch_id))

    def _get_leadership(self) -> Leadership:
        if self._leadership is None:
            raise NotLeaderError(f"operator {self.name} is not the leader")
        return self._leadership

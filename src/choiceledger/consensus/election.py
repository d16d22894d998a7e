"""Campaigns and votes. A pre-vote comes first, so a node that cannot win raises no term."""

from choiceledger.consensus.membership import is_majority
from choiceledger.consensus.messages import VoteReply, VoteRequest
from choiceledger.consensus.state import ReplicaState


class Campaign:
    """One round of pre-votes for the next term, or of votes after moving to that term."""

    def __init__(self, state: ReplicaState, is_pre_vote: bool) -> None:
        membership = state.log.membership
        assert membership is not None, "a recovered replica's log is never empty"
        self.is_pre_vote = is_pre_vote
        self._membership = membership
        self._voter_names = {state.name}
        if not is_pre_vote:
            state.term += 1
            state.voted_for = state.name
        for name in membership.names:
            if name != state.name:
                state.queue_message(name, VoteRequest(is_pre_vote, state.log.position))

    @property
    def is_won(self) -> bool:
        return is_majority(self._voter_names, self._membership)

    def handle_reply(self, sender_name: str, reply: VoteReply) -> None:
        if reply.is_granted and reply.is_pre_vote == self.is_pre_vote:
            self._voter_names.add(sender_name)

    def discard_vote(self, name: str) -> None:
        self._voter_names.discard(name)


def can_campaign(state: ReplicaState) -> bool:
    """Return whether this replica may stand for election.

    A replica whose removal is uncommitted may hold the only log that can win, so it still stands,
    although its own vote does not count.
    """
    return any(state.name in membership.names for membership in state.log.get_active_memberships())


def decide_vote(
    state: ReplicaState, sender_name: str, request: VoteRequest, has_live_leader: bool
) -> bool:
    """Return whether a request of the current term is granted, and record a granted vote."""
    if request.position < state.log.position:
        return False
    if request.is_pre_vote:
        return not has_live_leader
    if state.voted_for is None:
        state.voted_for = sender_name
    return state.voted_for == sender_name

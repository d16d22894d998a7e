"""Bugs that the simulation must catch. Each function plants one with a pytest.MonkeyPatch."""

from pytest import MonkeyPatch

from choiceledger.consensus.election import Campaign
from choiceledger.consensus.leadership import Leadership
from choiceledger.consensus.messages import ReadReply
from choiceledger.consensus.recovery import Recovery
from choiceledger.consensus.state import ReplicaState


def acknowledge_before_fsync(patch: MonkeyPatch) -> None:
    flush = ReplicaState.flush

    def send_then_write(state: ReplicaState, send) -> None:
        while state._outbox:
            send(*state._outbox.pop(0))
        flush(state, send)

    patch.setattr(ReplicaState, "flush", send_then_write)


def vote_without_recovery(patch: MonkeyPatch) -> None:
    """Trust any disk that is not empty, as plain Raft does."""
    tick = Recovery.tick

    def skip_recovery(recovery: Recovery) -> None:
        tick(recovery)
        recovery.is_complete |= recovery._state.log.last_index > 0

    patch.setattr(Recovery, "tick", skip_recovery)


def read_without_quorum(patch: MonkeyPatch) -> None:
    def take_unconfirmed_reads(leadership: Leadership) -> list[tuple[str, ReadReply]]:
        if not leadership._has_committed_in_term:
            return []
        reads, index = list(leadership._pending_reads), leadership._state.log.commit_index
        leadership._pending_reads.clear()
        return [(name, ReadReply(batch_id, index)) for _, name, batch_id in reads]

    patch.setattr(Leadership, "take_confirmed_reads", take_unconfirmed_reads)


def read_before_first_commit(patch: MonkeyPatch) -> None:
    patch.setattr(Leadership, "_has_committed_in_term", True)


def count_superseded_acknowledgement(patch: MonkeyPatch) -> None:
    patch.setattr(Leadership, "reset_follower", lambda *_: None)


def count_superseded_vote(patch: MonkeyPatch) -> None:
    patch.setattr(Campaign, "discard_vote", lambda *_: None)


def recover_from_unrecovered_operators(patch: MonkeyPatch) -> None:
    def has_any_majority(recovery: Recovery, reports, membership) -> bool:
        return 2 * len(reports.keys() & set(membership.names)) > len(membership.names)

    patch.setattr(Recovery, "_has_quorum", has_any_majority)

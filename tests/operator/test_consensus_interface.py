from types import SimpleNamespace

from choiceledger.operator.runtime.consensus_interface import ConsensusInterface


def test_wait_for_entries_replies_once_after_a_later_entry_is_applied():
    state, replies = SimpleNamespace(applied_index=7), []
    interface = ConsensusInterface(SimpleNamespace(core=None, state=state))
    interface.wait_for_entries(replies.append, 7)
    interface.tick()
    assert replies == []
    for _ in range(2):
        state.applied_index += 1
        interface.tick()
        assert replies == [None]

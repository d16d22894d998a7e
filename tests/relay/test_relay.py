import msgspec
import numpy as np
import pytest

from choiceledger import protocol
from choiceledger.consensus.entries import Member
from choiceledger.relay.core import NODE_TIMEOUT_MS, TICK_INTERVAL_MS, RelayCore

VIEW = protocol.View(1, b"view", ("job",))
SESSIONS = {"a": 3, "b": 4}
BATCH = protocol.QueryBatch(
    protocol.CommittedQuery(VIEW.view_id, 10, b"hash", b"", b""),
    "job",
    masked_word_count=1,
    timeout_ms=20_000,
    nodes=(("a", 3, 1), ("b", 4, 2)),
    eligibility=b"\xf0\xff\x80",
)


def encode_word(value):
    return np.uint64(value).tobytes()


ANSWER_A = protocol.NodeAnswer(b"hash", 3, b"\x30", encode_word(2**64 - 1))
ANSWER_B = protocol.NodeAnswer(b"hash", 4, b"\x0f\x80", encode_word(8))
SUM_OF_A = protocol.PartialSum(b"view", b"hash", b"\1\0", b"\x30\0\0", ANSWER_A.masked_words)
SUM_OF_BOTH = protocol.PartialSum(b"view", b"hash", b"\1\1", b"\x30\x0f\x80", encode_word(7))


class Relay:
    """A relay that has delivered BATCH to nodes a and b, and has the answer of a."""

    def __init__(self):
        self.to_leader, self.to_nodes, self.now_ms = [], [], 0
        self.core = RelayCore(
            (),
            lambda _, message: self.to_leader.append(message),
            lambda *arguments: self.to_nodes.append(arguments),
            self.now_ms,
        )
        for name in SESSIONS:
            self.core.connect_node(name)
        self.advance_time(TICK_INTERVAL_MS, SESSIONS)
        self.core.receive_from_operator("leader", BATCH)
        self.core.receive_from_node("a", ANSWER_A)

    @property
    def sums(self):
        return [each for each in self.to_leader if isinstance(each, protocol.PartialSum)]

    def advance_time(self, duration_ms, live_nodes):
        for _ in range(duration_ms // TICK_INTERVAL_MS):
            self.now_ms += TICK_INTERVAL_MS
            self.core.receive_from_operator("leader", VIEW)
            for name in live_nodes:
                heartbeat = protocol.NodeHeartbeat(VIEW.view_id, SESSIONS[name])
                self.core.receive_from_node(name, heartbeat)
            self.core.tick(self.now_ms)


@pytest.fixture
def relay():
    return Relay()


def test_each_node_gets_only_its_own_eligibility(relay):
    queries = {n: m.eligibility for n, m in relay.to_nodes if isinstance(m, protocol.NodeQuery)}
    assert queries == {"a": b"\xf0", "b": b"\xff\x80"}


def test_duplicates_are_added_once_and_repeated_batch_gets_same_sum(relay):
    for name, answer in (("a", ANSWER_A), ("b", ANSWER_B), ("b", ANSWER_B)):
        relay.core.receive_from_node(name, answer)
    relay.core.receive_from_operator("leader", BATCH)
    assert relay.sums == [SUM_OF_BOTH, SUM_OF_BOTH]


@pytest.mark.parametrize(
    "change",
    [{"included": b"\x0f\xc0"}, {"included": b"\x0f"}, {"session_index": 2}, {"masked_words": b""}],
    ids=["stale_consent", "short_roster", "paused_twin", "decline"],
)
def test_mismatching_answer_is_dropped_before_adding(relay, change):
    relay.core.receive_from_node("b", msgspec.structs.replace(ANSWER_B, **change))
    assert relay.sums == [SUM_OF_A]


def test_slow_node_is_awaited_while_it_sends_heartbeats(relay):
    relay.advance_time(5 * NODE_TIMEOUT_MS, SESSIONS)
    relay.core.receive_from_node("b", ANSWER_B)
    assert relay.sums == [SUM_OF_BOTH]


def test_slow_node_is_dropped_at_timeout(relay):
    relay.advance_time(BATCH.timeout_ms, SESSIONS)
    relay.core.receive_from_node("b", ANSWER_B)
    assert relay.sums == [SUM_OF_A]


def test_silent_node_costs_one_wait_and_is_reported_before_the_sum(relay):
    relay.advance_time(NODE_TIMEOUT_MS + TICK_INTERVAL_MS, ["a"])
    assert relay.to_leader[-2:] == [protocol.RelayStatus(VIEW.view_id, (("a", 3),)), SUM_OF_A]


def test_view_of_deposed_leader_is_ignored(relay):
    relay.core.receive_from_operator("deposed", protocol.View(0, b"old", ()))
    relay.core.receive_from_node("b", ANSWER_B)
    assert relay.sums == [SUM_OF_BOTH]


def test_only_the_leader_removes_operators(relay):
    leader, retired, added = (Member(name, "", "") for name in ("leader", "retired", "added"))

    def report_members(sender_name, *members):
        relay.core.receive_from_operator(sender_name, protocol.OperatorList(members))
        return set(relay.core.members)

    assert report_members("leader", leader, retired) == {leader, retired}
    assert report_members("leader", leader) == {leader}
    assert report_members("retired", retired) == {leader}
    relay.core.disconnect_operator("leader")
    assert report_members("follower", added) == {leader, added}

import msgspec
import pytest

from choiceledger.consensus.entries import Member
from choiceledger.protocol.presence import (
    NodeHeartbeat,
    OperatorList,
    View,
)
from choiceledger.protocol.queries import (
    AnswerCounts,
    NodeQuery,
    QueryCutoff,
    QueryProgress,
)
from choiceledger.relay.core import NODE_TIMEOUT_MS, TICK_INTERVAL_MS
from tests.relay.support import (
    ANSWER_A,
    ANSWER_B,
    BATCH,
    SESSIONS,
    SUM_OF_A,
    SUM_OF_BOTH,
    VIEW,
    Relay,
)


@pytest.fixture
def relay():
    return Relay()


def test_each_node_gets_only_its_own_eligibility(relay):
    queries = {n: m.eligibility for n, m in relay.to_nodes if isinstance(m, NodeQuery)}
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
    assert relay.status.lagging_nodes == ("b",)
    relay.core.receive_from_node("b", ANSWER_B)
    assert relay.sums == [SUM_OF_BOTH]


def test_slow_node_is_dropped_at_timeout(relay):
    relay.advance_time(BATCH.timeout_ms, SESSIONS)
    relay.core.receive_from_node("b", ANSWER_B)
    assert relay.sums == [SUM_OF_A]


def test_silent_node_costs_one_wait_and_is_reported_before_the_sum(relay):
    relay.advance_time(NODE_TIMEOUT_MS + TICK_INTERVAL_MS, ["a"])
    assert relay.to_leader[-2:] == [relay.status, SUM_OF_A]
    assert relay.status.ready_nodes == (("a", 3),)


def test_straggler_is_reported_before_the_sum_and_no_longer_awaited(relay):
    relay.advance_time(BATCH.timeout_ms, SESSIONS)
    assert relay.to_leader[relay.to_leader.index(SUM_OF_A) - 1].stragglers == {"job": ("b",)}
    assert relay.open_query(11) == ["a", "b"]
    assert relay.answer_query(11, "a") == b"\1\0"


def test_straggler_finishes_its_probe_and_is_then_awaited_again(relay):
    relay.advance_time(BATCH.timeout_ms, SESSIONS)
    assert [relay.open_query(11), relay.open_query(12)] == [["a", "b"], ["a"]]
    assert relay.answer_query(11, "b") is None
    assert relay.open_query(13) == ["a", "b"]
    assert [relay.answer_query(13, "a"), relay.answer_query(13, "b")] == [None, b"\1\1"]
    assert relay.status.stragglers == {}


def test_straggler_that_answers_its_probe_late_is_probed_again(relay):
    relay.advance_time(BATCH.timeout_ms, SESSIONS)
    relay.open_query(11)
    relay.answer_query(11, "a")
    relay.advance_time(BATCH.timeout_ms, SESSIONS)
    relay.answer_query(11, "b")
    assert relay.open_query(12) == ["a", "b"]
    assert relay.answer_query(12, "a") == b"\1\0"


def test_answer_after_the_sum_does_not_change_a_repeated_sum(relay):
    relay.advance_time(BATCH.timeout_ms, SESSIONS)
    relay.open_query(11)
    relay.answer_query(11, "a")
    relay.answer_query(11, "b")
    relay.open_query(11)
    assert relay.sums[-1] == relay.sums[-2]


def test_node_that_declines_twice_is_a_straggler(relay):
    for index, expected in ((11, {}), (12, {"job": ("b",)})):
        relay.open_query(index)
        relay.answer_query(index, "b", masked_words=b"")
        relay.answer_query(index, "a")
        assert relay.status.stragglers == expected


def test_disconnected_node_is_reported_with_its_silence(relay):
    relay.core.disconnect_node("a")
    relay.advance_time(10_000, ["b"])
    assert dict(relay.status.unready_nodes) == {"a": pytest.approx(10_000, abs=500)}


def test_node_of_an_earlier_release_is_named_and_not_ready(relay):
    relay.core.receive_from_node("b", NodeHeartbeat(VIEW.view_id, 4))
    assert (relay.status.ready_nodes, relay.status.outdated_nodes) == ((("a", 3),), ("b",))


def test_view_of_deposed_leader_is_ignored(relay):
    relay.core.receive_from_operator("deposed", View(0, b"old", ()))
    relay.core.receive_from_node("b", ANSWER_B)
    assert relay.sums == [SUM_OF_BOTH]


def test_only_the_leader_removes_operators(relay):
    leader, retired, added = (Member(name, "", "") for name in ("leader", "retired", "added"))

    def report_members(sender_name, *members):
        relay.core.receive_from_operator(sender_name, OperatorList(members))
        return set(relay.core.members)

    assert report_members("leader", leader, retired) == {leader, retired}
    assert report_members("leader", leader) == {leader}
    assert report_members("retired", retired) == {leader}
    relay.core.disconnect_operator("leader")
    assert report_members("follower", added) == {leader, added}


def test_cutoff_reports_late_nodes_and_fixes_the_sum(relay):
    cutoff = QueryCutoff(b"view", b"hash", 9)
    relay.core.receive_from_operator("leader", cutoff)
    relay.core.receive_from_node("b", ANSWER_B)
    relay.core.receive_from_operator("leader", cutoff)
    assert relay.sums == [msgspec.structs.replace(SUM_OF_A, late_positions=(1,))] * 2


@pytest.mark.parametrize(("interval_ms", "expected_count"), [(500, 0), (900, 9)])
def test_silence_is_judged_by_the_links_own_heartbeats(relay, interval_ms, expected_count):
    for _ in range(5):
        relay.advance_time(interval_ms - TICK_INTERVAL_MS, ["a"])
        relay.advance_time(TICK_INTERVAL_MS, SESSIONS)
    relay.advance_time(1200, ["a"])
    reports = [each for each in relay.to_leader if isinstance(each, QueryProgress)]
    assert reports[-1].counts == AnswerCounts(1, 2, expected_count)
    relay.advance_time(TICK_INTERVAL_MS, SESSIONS)
    relay.core.receive_from_operator("leader", QueryCutoff(b"view", b"hash", 0))
    assert not relay.sums, "a node that has spoken again is awaited"


def test_open_queries_of_one_job_are_added_separately_until_superseded():
    relay = Relay()
    query = msgspec.structs.replace(BATCH.query, index=11, hash=b"\x0b", open_predecessor_index=10)
    relay.core.receive_from_operator("leader", msgspec.structs.replace(BATCH, query=query))
    assert relay.answer_query(11, "b") is None
    relay.core.receive_from_node("b", ANSWER_B)
    assert relay.sums == [SUM_OF_BOTH]
    assert relay.open_query(12) == ["a", "b"]
    assert relay.answer_query(11, "a") is None
    assert relay.open_query(11) == []


def test_repeated_batch_skips_a_node_that_has_yet_to_answer_an_earlier_query(relay):
    query = msgspec.structs.replace(BATCH.query, index=11, hash=b"\x0b", open_predecessor_index=10)
    relay.to_nodes.clear()
    for _ in range(2):
        relay.core.receive_from_operator("leader", msgspec.structs.replace(BATCH, query=query))
    assert [name for name, _ in relay.to_nodes] == ["a", "b", "a"]


def test_node_is_not_pinged_while_it_computes(relay):
    relay.to_nodes.clear()
    relay.advance_time(5000, SESSIONS)
    assert relay.list_pings("a") and not relay.list_pings("b")


def test_only_a_link_that_is_always_long_is_mirrored(relay):
    relay.measure_round_trips([150] * 8)
    assert relay.is_mirrored == {"b": True}
    relay.measure_round_trips([25, 900, 900])
    assert relay.is_mirrored == {"b": False}


@pytest.mark.parametrize(("round_trip_ms", "expected_count"), [(25, 0), (400, 9)])
def test_short_link_is_silent_sooner_than_a_long_one(relay, round_trip_ms, expected_count):
    relay.measure_round_trips([round_trip_ms] * 2)
    relay.open_query(11)
    relay.answer_query(11, "a")
    relay.advance_time(800, ["a"])
    reports = [each for each in relay.to_leader if isinstance(each, QueryProgress)]
    assert reports[-1].counts == AnswerCounts(1, 2, expected_count)


def test_query_without_late_nodes_reports_progress_only_once_the_rest_are_silent(relay):
    query = msgspec.structs.replace(BATCH.query, index=11, hash=b"\x0b")
    batch = msgspec.structs.replace(BATCH, query=query, allows_late_nodes=False)
    relay.to_leader.clear()
    relay.core.receive_from_operator("leader", batch)
    relay.answer_query(11, "a")
    for live_nodes in (SESSIONS, ["a"], SESSIONS):
        relay.advance_time(1500, live_nodes)
    reports = [each for each in relay.to_leader if isinstance(each, QueryProgress)]
    assert [msgspec.structs.astuple(each.counts) for each in reports] == [(1, 2, 0), (1, 2, 9)]

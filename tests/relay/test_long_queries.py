"""Queries that take minutes, or seconds on a slow link."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.protocol.presence import NodeHeartbeat
from choiceledger.protocol.queries import NodeAnswer, NodeQuery, QueryBatch
from choiceledger.queries.records import QueryPlan
from choiceledger.relay.core import NODE_TIMEOUT_MS
from tests.deterministic import fixtures
from tests.deterministic.loaded_system import LARGE_NODE_NAME, SMALL_NODE_NAME, LoadedSystem
from tests.relay.support import ANSWER_B, BATCH, SESSIONS, SUM_OF_BOTH, VIEW, Relay, encode_word


def test_node_that_sends_a_long_answer_is_not_silent():
    relay = Relay()
    for _ in range(2 * NODE_TIMEOUT_MS // 100):
        relay.advance_time(100, ["a"])
        relay.core.record_activity("b")
    relay.core.receive_from_node("b", ANSWER_B)
    assert relay.sums == [SUM_OF_BOTH]


def test_long_query_is_repeated_at_a_small_fraction_of_a_slow_link():
    candidates = np.random.default_rng(0).random((640, 100), np.float32).tobytes()
    plan = QueryPlan(candidates, 100, (), 0.0, b"", 1, 1.0, 1)
    payload = entries.encode_entry(entries.QueryOpened("job", 1, plan, 1, 0, 0))
    query = replace(BATCH.query, index=11, hash=b"long", payload=payload)
    relay, batch = Relay(), replace(BATCH, query=query, timeout_ms=600_000)
    relay.to_nodes.clear()
    relay.core.receive_from_operator("leader", batch.create_reminder())
    assert not relay.to_nodes
    relay.core.receive_from_operator("leader", batch)
    for _ in range(30):
        relay.advance_time(2000, SESSIONS)
        relay.core.receive_from_operator("leader", batch.create_reminder())
    first, *repeats = (x for name, x in relay.to_nodes if name == "b" and isinstance(x, NodeQuery))
    assert first.decode_entry().plan == plan and set(repeats) == {first}
    assert len(repeats) * len(first.packed_candidates) < 0.05 * 60 * 250_000


def test_leader_repeats_a_long_batch_seldom_and_replaces_a_lost_one(monkeypatch):
    monkeypatch.setattr("choiceledger.protocol.queries._FREE_REPEAT_BYTES", -100_000)
    loaded, batches = LoadedSystem(), []
    relay = loaded.system.nodes[0].relay

    def drop_first_batch(_sender, recipient, message):
        is_batch = recipient == relay.name and isinstance(message, QueryBatch)
        batches.extend([message] * is_batch)
        return not (is_batch and len(batches) == 1)

    loaded.system.filter_message = drop_first_batch
    assert loaded.time_job(step_count=1)[1].steps[0].node_count == 6
    assert [each.is_reminder for each in batches] == [False, *[True] * (len(batches) - 2), False]
    assert len(batches) >= 5


def start_long_query(node_name):
    """Every node computes for 20 s, and the named one is paused after 2 s."""
    loaded = LoadedSystem()
    loaded.default_ms = 20_000
    [node] = (each for each in loaded.system.nodes if each.name == node_name)
    job = loaded.submit_job(1)
    loaded.system.run_for(2000)
    node.pause()
    return loaded.system, node, job


@pytest.mark.parametrize("pause_ms", [8000, 30_000])
def test_long_query_waits_for_a_paused_node_that_it_cannot_spare(pause_ms):
    system, node, job = start_long_query(LARGE_NODE_NAME)
    system.run_for(NODE_TIMEOUT_MS + 200)
    messages = []
    system.filter_message = lambda _, name, each: not messages.extend([each] * (name == node.name))
    system.run_for(pause_ms - NODE_TIMEOUT_MS - 200)
    assert not any(isinstance(each, NodeQuery) for each in messages)
    node.resume()
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 12_000, 100)
    assert job.steps[0].node_count == 6
    assert not system.list_entries(entries.QueryAbandoned)


def test_long_query_does_not_wait_for_a_paused_node_that_it_can_spare(monkeypatch):
    monkeypatch.setattr(fixtures, "NODE_SIZES", (20,) * 50)
    monkeypatch.setattr(fixtures, "get_residents", fixtures.get_residents.__wrapped__)
    system, _, job = start_long_query(SMALL_NODE_NAME)
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 18_500, 100)
    assert job.steps[0].node_count == 49


@pytest.mark.parametrize(("is_killed", "timeout_ms"), [(False, 39_000), (True, 19_000)])
def test_long_query_waits_for_a_lost_node_at_most_as_long_as_a_repeat_takes(is_killed, timeout_ms):
    system, node, _ = start_long_query(LARGE_NODE_NAME)
    system.run_for(5000)
    if is_killed:
        node.crash()
    system.wait_until(
        lambda: system.list_entries(entries.QueryAbandoned), "repeat", timeout_ms - 5000, 100
    )


@pytest.mark.parametrize(
    ("scoring_ms", "expected_counts"), [(4000, [49, 46, 49]), (11_000, [49, 46, 46])]
)
def test_job_keeps_a_larger_margin_of_nodes_only_after_long_queries(
    monkeypatch, scoring_ms, expected_counts
):
    monkeypatch.setattr(fixtures, "NODE_SIZES", (20,) * 50)
    monkeypatch.setattr(fixtures, "get_residents", fixtures.get_residents.__wrapped__)
    loaded = LoadedSystem()
    system, loaded.default_ms = loaded.system, scoring_ms
    system.commit_command(
        entries.JobLimitsSet(
            entries.JobLimits(), entries.JobLimits(search_quorum_percent=100), "administrator", 0
        )
    )
    job = loaded.submit_job(2)
    system.run_for(100)
    for node in system.nodes[:2]:
        node.crash()
        node.start()
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 60_000, 100)
    openings = system.list_entries(entries.QueryOpened)
    assert [each.minimum_node_count for each in openings] == expected_counts


@pytest.mark.parametrize("seed", range(100))
def test_nodes_that_fall_silent_and_return_are_added_at_most_once(seed):
    generator, relay = Random(seed), Relay()
    names = "a", "b", "c"
    relay.core.connect_node("c")
    relay.core.receive_from_node("c", NodeHeartbeat(VIEW.view_id, 5, VIEW.query_version))
    nodes, query = (*BATCH.nodes, ("c", 5, 1)), replace(BATCH.query, index=11, hash=b"long")
    batch = replace(BATCH, query=query, nodes=nodes, eligibility=bytes(4), timeout_ms=60_000)
    relay.core.receive_from_operator("leader", batch)
    relay.advance_time(10_000, generator.sample(names[:2], 1))
    for _ in range(20):
        name, session_index, size = generator.choice(nodes)
        match generator.randrange(7):
            case 0 | 1:
                answer = NodeAnswer(
                    b"long", session_index, bytes(size), encode_word(1, session_index)
                )
                relay.core.receive_from_node(name, answer)
            case 2 | 3:
                heartbeat = NodeHeartbeat(VIEW.view_id, session_index, VIEW.query_version)
                relay.core.receive_from_node(name, heartbeat)
            case 4:
                relay.core.receive_from_operator("leader", batch)
            case 5:
                relay.advance_time(generator.choice([100, 3100]), [])
            case 6 if generator.random() < 0.2:
                relay.core.disconnect_node(name)
    relay.advance_time(25_000, [])
    [result] = {each for each in relay.sums if each.query_hash == b"long"}
    assert int.from_bytes(result.masked_sum[:8], "little") == sum(result.has_answered)

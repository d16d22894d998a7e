"""Slow, missing and outdated nodes, as the leader sees them."""

import pytest

from choiceledger.ledger.entries import QueryAbandoned
from choiceledger.ledger.jobs.records import JobState
from choiceledger.protocol.presence import QUERY_VERSION
from tests.deterministic.actions import start_system, submit_job, wait_until_finished


def replace_leader(system):
    system.find_leader().crash()
    system.wait_for_leader()
    system.run_for(3000)


def get_presences(system):
    return {each.name: each for each in system.find_leader().core.list_node_presences()}


def test_straggler_costs_one_query_even_across_leaders_and_returns_although_slowest():
    system = start_system()
    slow_node, node_count = system.nodes[0], len(system.nodes)
    system.draw_scoring_time_ms = lambda node: 5000 if node is slow_node else 100
    job = submit_job(system, step_count=300)
    system.wait_until(lambda: len(job.steps) >= 10, "steps without the slow node")
    replace_leader(system)
    assert {step.node_count for step in job.steps} == {node_count - 1}
    assert [each.name for each in get_presences(system).values() if each.is_slow] == [
        slow_node.name
    ]
    system.draw_scoring_time_ms = lambda node: 2000 if node is slow_node else 100
    system.wait_until(lambda: job.steps[-1].node_count == node_count, "every node", 15_000)
    assert len(system.list_entries(QueryAbandoned)) == 1


def test_job_that_is_too_slow_for_every_node_pauses_without_charge_and_resumes():
    system = start_system()
    system.draw_scoring_time_ms = lambda _: 5000
    job = submit_job(system)
    system.run_for(60_000)
    assert (job.state, job.spent_rho_units) == (JobState.PAUSED, 0)
    system.draw_scoring_time_ms = lambda _: 100
    wait_until_finished(system, job)
    assert {step.node_count for step in job.steps[1:]} == {len(system.nodes)}


def test_new_leader_knows_when_a_missing_node_was_last_heard():
    system = start_system()
    expected_ms = system.find_leader().core.get_time_ms()
    system.nodes[0].crash()
    system.run_for(30_000)
    replace_leader(system)
    [missing] = [each for each in get_presences(system).values() if not each.is_ready]
    assert missing.name == system.nodes[0].name
    assert missing.last_heard_ms == pytest.approx(expected_ms, abs=1000)


@pytest.mark.parametrize("module", ["node", "relay"])
def test_process_of_an_earlier_version_is_named_and_gets_no_query(monkeypatch, module):
    system = start_system()
    monkeypatch.setattr(f"choiceledger.{module}.core.QUERY_VERSION", QUERY_VERSION - 1)
    system.run_for(3000)
    status = system.find_leader().core.get_status()
    assert (status.ready_node_count, status.outdated_node_count) == (0, len(system.nodes))
    assert status.outdated_relays == (tuple(system.relays) if module == "relay" else ())
    assert sum(each.is_outdated for each in get_presences(system).values()) == len(system.nodes)

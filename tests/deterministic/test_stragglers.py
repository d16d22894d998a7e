"""Which slow and silent nodes a query waits for."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.protocol.queries import NodeQuery, QueryCutoff, QueryProgress
from choiceledger.relay.core import NODE_TIMEOUT_MS
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system, submit_job, wait_until_finished

SLOW_MS = 1500


def start_system_with_slow_node(quorum_percent):
    system, limits = start_system(), entries.JobLimits(search_quorum_percent=quorum_percent)
    system.commit_command(entries.JobLimitsSet(entries.JobLimits(), limits, "administrator", 0))
    system.draw_scoring_time_ms = lambda node: SLOW_MS if node.node_index == 0 else 100
    return system


def test_search_queries_record_a_late_node_and_estimation_waits_for_it():
    system = start_system_with_slow_node(70)
    wait_until_finished(system, job := submit_job(system, step_count=4))
    reference = system.promises.reference
    index = reference.registry.nodes_by_name["node-0"].index
    *search_seals, estimation_seal = system.list_entries(entries.CohortSealed)
    assert [list(BitMap.deserialize(s.late_node_indices)) for s in search_seals] == [[index]] * 3
    assert index in BitMap.deserialize(estimation_seal.node_indices)
    assert [step.late_count for step in job.steps] == [179, 179, 179, 0]
    assert job.steps[2].time_ms - job.submission.time_ms < SLOW_MS
    charges = reference.consent["spent"][reference.consent["node_index"] == index]
    assert charges.max() == system.list_entries(entries.QueryOpened)[-1].plan.rho_units


@pytest.mark.parametrize("quorum_percent", [80, 100], ids=["too_large", "full_waiting"])
def test_node_that_the_quorum_cannot_spare_is_awaited(quorum_percent):
    system = start_system_with_slow_node(quorum_percent)
    wait_until_finished(system, job := submit_job(system, step_count=3))
    assert [(step.node_count, step.late_count) for step in job.steps] == [(6, 0)] * 3


@pytest.mark.parametrize("lost_type", [QueryProgress, QueryCutoff])
def test_lost_quorum_messages_cost_only_time(lost_type):
    system = start_system_with_slow_node(70)
    system.filter_message = lambda _sender, _recipient, message: not isinstance(message, lost_type)
    wait_until_finished(system, job := submit_job(system, step_count=3))
    assert [step.node_count for step in job.steps] == [6] * 3
    assert not system.list_entries(entries.QueryAbandoned)


def test_estimation_query_spares_a_silent_node_early_but_not_a_slow_one(monkeypatch):
    monkeypatch.setattr(fixtures, "NODE_SIZES", (*fixtures.NODE_SIZES, *[1] * 44))
    system = start_system_with_slow_node(90)
    system.run_for(3000)
    system.nodes[4].pause()
    wait_until_finished(system, job := submit_job(system, step_count=1, timeout_ms=60_000))
    [step] = job.steps
    assert (step.node_count, step.late_count) == (49, 0)
    assert SLOW_MS <= step.time_ms - job.submission.time_ms < SLOW_MS + 200 < NODE_TIMEOUT_MS - 500


def test_each_node_process_gets_the_job_once():
    system, recipients = start_system(), []

    def record_recipient(_sender, recipient, message):
        if isinstance(message, NodeQuery) and message.query.job_payload:
            recipients.append(recipient)
        return True

    system.filter_message = record_recipient
    job = submit_job(system, step_count=30)
    system.wait_until(lambda: len(job.steps) == 2, "second step")
    system.nodes[4].crash()
    system.nodes[4].start()
    wait_until_finished(system, job)
    assert sorted(recipients) == [f"node-{index}" for index in (0, 1, 2, 3, 4, 4, 5)]
    assert job.steps[-1].node_count == 6


def test_late_node_skips_its_backlog_and_joins_later_search_queries():
    system = start_system_with_slow_node(70)
    system.draw_scoring_time_ms = lambda node: 330 if node.node_index == 0 else 100
    submission = replace(system.create_job(40, 60_000, is_pipelined=True), seed=0)
    system.commit_command(submission)
    wait_until_finished(system, job := system.get_job(submission.job_id))
    assert sum(step.late_count == 0 for step in job.steps[:-1]) >= 5
    assert not system.list_entries(entries.QueryAbandoned)

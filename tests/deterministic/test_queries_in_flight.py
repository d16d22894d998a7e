"""Directed sequences with several open queries of one job."""

import pytest
from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import Job
from choiceledger.privacy import word_packing
from choiceledger.queries.records import MAX_QUERIES_IN_FLIGHT
from tests.deterministic.actions import (
    start_system,
    wait_for_seal_without_shares,
    wait_until_finished,
)
from tests.deterministic.planted_bugs import keep_queries_after_rejected_move
from tests.deterministic.scheduler import InvariantError
from tests.deterministic.system import System


def submit_job(system: System, timeout_ms: int = 60_000) -> Job:
    """With an even seed, the planner's moves are accepted."""
    submission = replace(system.create_job(40, timeout_ms, is_pipelined=True), seed=0)
    system.commit_command(submission)
    return system.get_job(submission.job_id)


def run_job_with_rejected_moves() -> Job:
    """With an odd seed, each fifth move may be rejected while later queries are in flight."""
    system = start_system()
    submission = replace(system.create_job(40, is_pipelined=True), seed=1)
    system.commit_command(submission)
    job = system.get_job(submission.job_id)
    wait_until_finished(system, job)
    return job


def test_job_finishes_despite_rejected_moves():
    steps = run_job_with_rejected_moves().steps
    assert len({step.parameters for step in steps}) < len(steps) == 40


def test_keeping_queries_after_a_rejected_move_is_caught(monkeypatch):
    keep_queries_after_rejected_move(monkeypatch)
    with pytest.raises(InvariantError, match="not start at the incumbent"):
        run_job_with_rejected_moves()


@pytest.mark.parametrize("is_oldest_sealed", [False, True])
def test_new_leader_continues_every_query_in_flight(is_oldest_sealed):
    system = start_system()
    job = submit_job(system)
    system.wait_until(lambda: len(job.steps) % 5 == 1 and len(job.queries) >= 4, "queries")
    if is_oldest_sealed:
        wait_for_seal_without_shares(system, job)
    indices = {query.index for query in job.queries[:4]}
    system.find_leader().crash()
    system.filter_message = lambda *_: True
    wait_until_finished(system, job)
    assert indices <= {step.opened_index for step in job.steps}
    assert not system.list_entries(entries.QueryAbandoned | entries.QueryVoided)


def test_lost_node_costs_one_abandonment_and_no_charge(monkeypatch):
    # Serial numbers exceed the range of real noise, and a sum that wrapped would reject its move.
    monkeypatch.setattr(word_packing, "_NOISE_BOUND", 2**16)
    system = start_system()
    job = submit_job(system)
    system.wait_until(lambda: len(job.queries) == MAX_QUERIES_IN_FLIGHT, "full depth")
    query_rho_units = job.query.entry.plan.rho_units
    system.nodes[0].crash()
    wait_until_finished(system, job)
    assert len(system.list_entries(entries.QueryAbandoned)) == 1
    assert job.spent_rho_units == 40 * query_rho_units


def test_depth_does_not_push_a_slow_node_past_the_timeout():
    system = start_system()
    system.draw_scoring_time_ms = lambda node: 300 if node is system.nodes[0] else 5
    job = submit_job(system, timeout_ms=3000)
    wait_until_finished(system, job)
    assert system.promises.counts["overlapping_queries"]
    assert {step.node_count for step in job.steps} == {len(system.nodes)}

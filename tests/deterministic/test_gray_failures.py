"""Machines that half work, each under a load of jobs, reads and revocations.

The invariants are checked throughout, and every revocation must be answered within 10 s.
"""

import pytest
from msgspec.structs import replace

from choiceledger.api.health import Impairment
from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.relay.core import TICK_INTERVAL_MS
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system
from tests.deterministic.loaded_system import (
    LARGE_NODE_NAME,
    SCORING_MS,
    SMALL_NODE_NAME,
    LoadedSystem,
)


def list_overdue_names(system):
    return [
        node.name for node in system.find_leader().core.list_node_presences() if node.is_overdue
    ]


@pytest.mark.parametrize("scoring_ms", [1e9, 150 * SCORING_MS], ids=["hung", "slow"])
@pytest.mark.parametrize("keeps_jobs_running", [False, True])
def test_overdue_node_costs_ten_seconds_once(scoring_ms, keeps_jobs_running):
    loaded = LoadedSystem(keeps_jobs_running=keeps_jobs_running)
    normal_ms, _ = loaded.time_job()
    loaded.scoring_times_ms[SMALL_NODE_NAME] = scoring_ms
    assert loaded.time_job()[0] < normal_ms + 10_000
    for _ in range(3):
        duration_ms, job = loaded.time_job()
        assert duration_ms < 1.5 * normal_ms
        assert job.steps[-1].node_count == 5
    assert list_overdue_names(loaded.system) == [SMALL_NODE_NAME]
    loaded.system.run_for(500)
    assert {each.core.get_status().overdue_node_count for each in loaded.system.members} == {1}


def test_node_that_is_alone_on_its_relay_gets_the_deadline_of_the_others():
    loaded = LoadedSystem()
    system, hung_node = loaded.system, loaded.system.nodes[4]
    others = [each for each in system.nodes if each is not hung_node]
    system.partition([hung_node.relay], others)
    system.wait_until(lambda: all(x.relay not in (None, hung_node.relay) for x in others), "moves")
    system.run_for(4000)
    normal_ms, _ = loaded.time_job()
    loaded.scoring_times_ms[SMALL_NODE_NAME] = 1e9
    assert loaded.time_job()[0] < normal_ms + 10_000
    assert loaded.time_job()[0] < 1.5 * normal_ms


def test_queries_in_flight_do_not_extend_a_deadline():
    loaded = LoadedSystem()
    loaded.default_ms = 250
    submission = replace(loaded.system.create_job(40, 300_000, is_pipelined=True), seed=0)
    loaded.system.commit_command(replace(submission, outage_limits=entries.OutageLimits(30, 30)))
    job = loaded.system.get_job(submission.job_id)
    loaded.system.wait_until(lambda: len(job.queries) >= 12, "queries in flight")
    loaded.scoring_times_ms[LARGE_NODE_NAME] = 1e9
    loaded.system.wait_until(lambda: list_overdue_names(loaded.system), "overdue node", 10_000)


def test_node_that_misses_every_deadline_a_little_becomes_overdue():
    loaded = LoadedSystem()
    normal_ms, _ = loaded.time_job()
    loaded.scoring_times_ms[SMALL_NODE_NAME] = 50 * SCORING_MS
    assert loaded.time_job()[0] < normal_ms + 15_000
    assert loaded.time_job()[0] < 2 * normal_ms


@pytest.mark.parametrize("scoring_ms", [SCORING_MS, 10 * SCORING_MS])
def test_recovered_node_returns_to_the_cohort(scoring_ms):
    loaded = LoadedSystem()
    loaded.scoring_times_ms[SMALL_NODE_NAME] = 1e9
    assert loaded.time_job()[1].steps[-1].node_count == 5
    loaded.scoring_times_ms[SMALL_NODE_NAME] = scoring_ms
    if scoring_ms > SCORING_MS:
        for relay in loaded.system.relays.values():
            relay.core._clock.elapsed_ms += 600_000
        loaded.system.run_for(5000)
    assert loaded.time_job(step_count=1)[1].steps[-1].node_count == 6
    assert loaded.time_job()[1].steps[-1].node_count == 6
    assert not list_overdue_names(loaded.system)


@pytest.mark.parametrize("pause_ms", [0, 1000, 5000])
def test_recovered_node_that_answers_last_is_in_the_first_query_of_the_next_job(pause_ms):
    loaded = LoadedSystem()
    loaded.default_ms, loaded.scoring_times_ms[SMALL_NODE_NAME] = 1000, 1e9
    assert loaded.time_job(step_count=1)[1].steps[-1].node_count == 5
    loaded.scoring_times_ms[SMALL_NODE_NAME] = 1100
    loaded.system.run_for(pause_ms)
    assert loaded.time_job(step_count=1)[1].steps[-1].node_count == 6
    assert not list_overdue_names(loaded.system)


def test_hung_node_among_forty_delays_a_later_job_by_at_most_one_relay_tick(monkeypatch):
    monkeypatch.setattr(fixtures, "NODE_SIZES", (20,) * 40)
    monkeypatch.setattr(fixtures, "get_residents", fixtures.get_residents.__wrapped__)
    loaded = LoadedSystem()
    loaded.default_ms = 400
    for relay in loaded.system.relays.values():
        relay.tick_interval_ms = TICK_INTERVAL_MS
    normal_ms, _ = loaded.time_job(step_count=3)
    loaded.scoring_times_ms[SMALL_NODE_NAME] = 1e9
    loaded.time_job(step_count=1)
    for _ in range(3):
        duration_ms, job = loaded.time_job(step_count=3)
        assert duration_ms <= normal_ms + TICK_INTERVAL_MS + 20  # time_job polls every 20 ms.
        assert job.steps[-1].node_count == 39


def test_job_waits_for_an_overdue_node_that_it_cannot_spare():
    loaded = LoadedSystem()
    loaded.scoring_times_ms[LARGE_NODE_NAME] = 12_000
    job = loaded.submit_job(2, entries.OutageLimits())
    loaded.system.wait_until(lambda: job.state is JobState.PAUSED, "pause")
    assert job.reason.startswith("outage") and len(job.missing_nodes) == 1
    assert list_overdue_names(loaded.system) == [LARGE_NODE_NAME]
    loaded.system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 30_000)
    assert [step.node_count for step in job.steps] == [6, 6]
    assert not loaded.system.list_entries(entries.QueryAbandoned)


def test_small_consortium_waits_two_minutes_for_a_hung_node_once():
    loaded = LoadedSystem()
    loaded.scoring_times_ms[SMALL_NODE_NAME] = 1e9
    assert 120_000 < loaded.time_job(entries.OutageLimits())[0] < 135_000
    assert loaded.time_job(entries.OutageLimits())[0] < 2000


def test_large_node_has_a_deadline_in_proportion_to_its_size():
    loaded = LoadedSystem()
    for node in loaded.system.nodes:
        node.core.work_size = 1000
    loaded.system.nodes[4].core.work_size = 100_000
    loaded.scoring_times_ms[SMALL_NODE_NAME] = 100 * SCORING_MS
    loaded.system.run_for(1000)
    assert {step.node_count for step in loaded.time_job()[1].steps} == {6}


@pytest.mark.parametrize("operator_count", [3, 5])
@pytest.mark.parametrize("drops_incoming", [True, False], ids=["unheard_relays", "unheard_leader"])
def test_leader_without_relays_hands_over_within_five_seconds(operator_count, drops_incoming):
    loaded = LoadedSystem(operator_count, keeps_jobs_running=True)
    system, leader = loaded.system, loaded.system.wait_for_leader()
    sides = list(system.relays), [leader.name]
    system.network.block(*sides[:: 1 if drops_incoming else -1])
    assert loaded.time_next_step() < 5000
    term = system.find_leader().replica.term
    loaded.run_with_few_steps(35_000)
    assert system.find_leader().replica.term == term
    assert loaded.get_status().impairments == {leader.name: Impairment.MISSING_RELAYS}
    assert max(loaded.revocation_latencies_ms) < 1000
    system.network.heal()
    system.run_for(2000)
    assert not loaded.get_status().impairments


@pytest.mark.parametrize("operator_count", [3, 5])
def test_leader_with_slow_writes_hands_over_within_ten_seconds(operator_count):
    loaded = LoadedSystem(operator_count, keeps_jobs_running=True)
    system, leader = loaded.system, loaded.system.wait_for_leader()
    leader.write_ms = 500
    system.wait_until(lambda: system.find_leader() not in (None, leader), "handover", 10_000)
    term = system.find_leader().replica.term
    system.run_for(2000)
    loaded.revocation_latencies_ms.clear()
    loaded.run_with_few_steps(35_000)
    assert system.find_leader().replica.term == term
    assert max(loaded.revocation_latencies_ms) < 200
    assert loaded.get_status().impairments == {leader.name: Impairment.SLOW_WRITES}


@pytest.mark.parametrize("fault", ["slow_writes", "no_relays"])
def test_fault_of_every_operator_causes_no_handover(fault):
    system = start_system()
    term = system.wait_for_leader().replica.term
    if fault == "no_relays":
        system.crash(system.relays.values())
    for operator in system.members:
        operator.write_ms = 200 * (fault == "slow_writes")
    for _ in range(20):
        system.commit_command(system.create_revocation(fixtures.SIGNER_IDS[0]))
        system.run_for(300)
    assert system.wait_for_leader().replica.term == term


@pytest.mark.parametrize("fault", ["frozen_relay", "frozen_leader"])
def test_repeat_of_a_query_that_feeds_the_result_is_not_computed_again(fault):
    """Every node has computed the query for 3 s, and the fault loses the sums."""
    loaded = LoadedSystem()
    system, loaded.default_ms = loaded.system, 3000
    system.run_for(30_000)  # A new link has a longer timeout.
    start_ms, job = loaded.now_ms, loaded.submit_job(1)
    system.run_for(2990)
    (system.nodes[0].relay if fault == "frozen_relay" else system.find_leader()).pause()
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job")
    assert len(system.list_entries(entries.QueryAbandoned)) == 1
    assert job.steps[0].node_count == 6 and loaded.now_ms < start_ms + 3000 + 3000


def test_repeat_leaves_out_a_resident_who_has_revoked_meanwhile():
    loaded = LoadedSystem()
    system, loaded.default_ms = loaded.system, 3000
    system.run_for(6000)  # Some consents expire by then.
    job = loaded.submit_job(1)
    for resident_id in fixtures.SIGNER_IDS[1:]:
        system.commit_command(system.create_revocation(resident_id))
    system.run_for(2990 + job.query.entry.time_ms - fixtures.START_TIME_MS - loaded.now_ms)
    eligible_count = job.query.eligible_count
    system.find_leader().pause()
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job")
    assert job.steps[0].eligible_count == eligible_count - len(fixtures.SIGNER_IDS[1:])


def test_frozen_relay_delays_loaded_jobs_by_two_seconds():
    loaded = LoadedSystem(keeps_jobs_running=True)
    loaded.run_with_few_steps(40_000)
    normal_ms = loaded.time_next_step()
    loaded.system.nodes[0].relay.pause()
    assert loaded.time_next_step() < normal_ms + 2000
    assert loaded.get_status().relay_count == 1
    assert max(loaded.revocation_latencies_ms) < 200
    assert loaded.get_status().ready_node_count == 6

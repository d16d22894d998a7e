"""Operators whose clocks or state machines disagree."""

import pytest

from choiceledger.consensus.leases import MINORITY_DELAY_MS
from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.operator.divergence import StateDivergedError
from choiceledger.operator.messages import MembershipChange
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system, submit_job, wait_until_finished
from tests.deterministic.cluster import create_member
from tests.deterministic.disk import EMPTY_IMAGE
from tests.deterministic.system import System

OFFSET_MS = 30 * 24 * 3_600_000


@pytest.mark.parametrize("offset_ms", [-OFFSET_MS, OFFSET_MS])
@pytest.mark.parametrize("is_leader_wrong", [False, True])
def test_one_wrong_clock_of_two_does_not_set_the_time(offset_ms, is_leader_wrong):
    system = start_system()
    leader = system.find_leader()
    stopped, follower = system.get_followers(leader)
    (leader if is_leader_wrong else follower).clock_offset_ms = offset_ms
    stopped.crash()
    system.run_for(2000)
    start_ms = fixtures.START_TIME_MS + system.scheduler.now_ms
    for operator in (leader, follower):
        assert abs(operator.core.get_time_ms() - start_ms) < 100
    wait_until_finished(system, submit_job(system))
    for query in system.list_entries(entries.QueryOpened):
        assert -100 < query.time_ms - start_ms < 5000


@pytest.mark.parametrize("offset_ms", [-OFFSET_MS, OFFSET_MS])
def test_two_wrong_clocks_of_five_do_not_set_the_time_while_two_operators_are_down(offset_ms):
    system = System(5)
    system.start()
    system.wait_for_nodes(len(system.nodes))
    running = system.members[:3]
    for operator in running[:2]:
        operator.clock_offset_ms = offset_ms
    system.crash(system.members[3:])
    system.run_for(5000)
    for operator in running:
        assert abs(operator.core.get_time_ms() - running[2].read_wall_clock_ms()) < 100
        operator.core.peers._last_readings.clear()
    system.run_for(1000)
    assert [operator.core.peers.compute_time_ms() for operator in running] == [None] * 3


def test_jobs_wait_and_revocations_commit_while_no_majority_agrees_on_the_time(caplog):
    system = start_system()
    job, leader = submit_job(system, step_count=50), system.find_leader()
    assert not leader.core.get_status().has_clock_disagreement
    for sign, follower in zip((1, 2), system.get_followers(leader), strict=True):
        follower.clock_offset_ms = sign * OFFSET_MS
    system.get_followers(leader)[1].crash()
    leader.core.peers._last_readings.clear()
    system.run_for(3000)
    query_count = len(system.list_entries(entries.QueryOpened))
    outcomes = system.submit_command(leader, system.create_job(2))
    system.commit_command(system.create_revocation(fixtures.SIGNER_IDS[0]))
    system.run_for(3000)
    assert outcomes[0].error is ErrorCode.REFUSED
    assert len(system.list_entries(entries.QueryOpened)) == query_count
    assert job.state is JobState.RUNNING
    system.run_for(30_000)
    assert "synchronize the clocks" in caplog.text
    assert leader.core.get_status().has_clock_disagreement


def test_pause_that_fast_clocks_recorded_expires():
    system, limits = start_system(), entries.JobLimits(pause_timeout_ms=10_000)
    system.commit_command(entries.JobLimitsSet(entries.JobLimits(), limits, "administrator", 0))
    system.crash([*system.nodes, *system.relays.values()])
    for operator in system.members:
        operator.clock_offset_ms = OFFSET_MS
    system.run_for(1000)
    job = submit_job(system)
    system.wait_until(lambda: job.state is JobState.PAUSED, "pause")
    for operator in system.members:
        operator.clock_offset_ms = 0
    assert job.paused_at_ms > fixtures.START_TIME_MS + OFFSET_MS
    system.wait_until(lambda: job.state is JobState.FAILED, "expiry", 15_000)


@pytest.mark.parametrize("column_name", ["is_revoked", "spent"])
def test_operator_that_derives_another_state_stops(column_name):
    system = start_system()
    faulty = system.get_followers(system.find_leader())[0]
    faulty.core.ledger.state.consent[column_name][10] = 1
    with pytest.raises(StateDivergedError) as caught:
        submit_job(system)
        system.run_for(2000)
    assert faulty.name not in str(caught.value)


@pytest.mark.parametrize(("recorded_offset_ms", "offset_ms"), [(0, OFFSET_MS), (-OFFSET_MS, 0)])
def test_leaders_clock_does_not_shorten_the_wait_for_leases(recorded_offset_ms, offset_ms):
    system = start_system()
    leader, joiner = system.find_leader(), system.create_operator()
    retired, _ = system.get_followers(leader)
    leader.clock_offset_ms = recorded_offset_ms

    def create_change(operators, **options):
        members = tuple(create_member(each.name) for each in operators)
        return MembershipChange(system.log.memberships[-1].epoch, members, **options)

    joiner.start()
    system.commit_command(create_change([*system.members, joiner]))
    system.run_for(2000)
    system.commit_command(create_change(each for each in system.members if each is not retired))
    leader.clock_offset_ms = offset_ms
    system.run_for(2000)
    outcomes = system.submit_command(leader, create_change([leader, joiner], successor_name="Z"))
    [outcome] = system.wait_until(lambda: outcomes, "outcome")
    assert "in 25 h" in outcome.message
    system.skipped_ms += MINORITY_DELAY_MS
    # A rebuilt operator learns from its peers when the earlier memberships ended.
    for operator in system.members:
        operator.restore_disk(EMPTY_IMAGE)
        operator.start()
        system.run_for(4000)
    system.commit_command(create_change([leader, joiner], successor_name="Z"))


@pytest.mark.parametrize("delay_ms", [0, 70, 140])
def test_no_query_has_the_time_from_before_a_suspension_of_all_operators(delay_ms):
    """A suspension advances the wall clocks alone, so the last heartbeats still seem fresh."""
    system = start_system()
    job = submit_job(system, step_count=100)
    system.run_for(500 + delay_ms)
    last_index = system.find_leader().replica.last_index
    system.skipped_ms += OFFSET_MS
    wait_until_finished(system, job)
    for log_entry in system.log.entries[last_index:]:
        if isinstance(entry := entries.decode_entry(log_entry.payload), entries.QueryOpened):
            assert entry.time_ms > fixtures.START_TIME_MS + OFFSET_MS

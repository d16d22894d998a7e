"""Whole operators after a restore, a restart without a snapshot, or a removal."""

import pytest
from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.operator.messages import MembershipChange, RevocationNotice, SnapshotRequest
from tests.deterministic.actions import start_system, submit_job, wait_until_finished
from tests.deterministic.cluster import create_member
from tests.deterministic.disk import EMPTY_IMAGE
from tests.deterministic.restore_run import create_backup


def create_removal(system, operator):
    members = tuple(create_member(each.name) for each in system.members if each is not operator)
    return MembershipChange(system.log.memberships[-1].epoch, members)


def retire_operator(system, operator):
    system.find_leader().propose_membership(create_removal(system, operator).members)
    system.wait_until(lambda: operator not in system.members, "removal")
    system.commit_command(entries.CredentialRevoked(operator.name, "administrator"))


@pytest.mark.parametrize("is_backup", [True, False])
def test_restored_job_waits_for_its_researcher(is_backup):
    system = start_system()
    job = submit_job(system)
    system.wait_until(lambda: job.query, "query")
    *survivors, _ = system.members
    leader = system.find_leader()
    backup = create_backup(leader) if is_backup else leader.disk.image
    wait_until_finished(system, job)

    system.crash(system.members)
    system.forget_commits()
    for operator in survivors:
        operator.restore_disk(backup)
        operator.start()
        operator.replica.force_recovery([survivor.name for survivor in survivors], 5000)
    system.wait_for_nodes(len(system.nodes))
    job = system.get_job(job.job_id)
    spent_rho_units = job.spent_rho_units
    system.run_for(30_000)
    assert (job.state, job.spent_rho_units) == (JobState.PAUSED, spent_rho_units)
    assert f"job continue {job.job_id}" in job.reason
    assert system.promises.reference.recovery_count == 1
    assert len(system.list_entries(entries.RollbackDetected)) == (not is_backup)

    limits = job.outage_limits
    change = entries.OutageLimitsSet(job.job_id, "researcher", limits, limits, b"")
    system.commit_command(replace(change, keeps_hold=True))
    system.run_for(5000)
    assert (job.state, job.spent_rho_units) == (JobState.PAUSED, spent_rho_units)
    system.commit_command(change)
    wait_until_finished(system, job)


def test_logged_revocation_bars_a_name_before_recovery_and_replay():
    system = start_system()
    operator = system.members[0]
    for name, administrator in [(operator.name, "first"), ("former", "first"), ("first", "former")]:
        system.submit_command(system.find_leader(), entries.CredentialRevoked(name, administrator))
        system.run_for(500)
    assert operator.core.ledger.state.revoked_names == {"former"}
    system.crash(system.members)
    operator.start()
    assert operator.core.ledger.state.applied_index == 0
    assert operator.core.ledger.revoked_names == {"former"}


def test_replaced_revocation_bars_nobody():
    system = start_system()
    leader = system.find_leader()
    system.partition([leader], system.get_followers(leader))
    leader.handle_event(leader.core.ledger.propose, entries.CredentialRevoked("second", "first"))
    assert leader.core.ledger.revoked_names == {"second"}
    system.run_for(3000)
    system.network.heal()
    system.wait_for_convergence()
    assert leader.core.ledger.revoked_names == set()


def test_revoked_operator_gets_no_entry_and_supplies_no_snapshot():
    system = start_system()
    wait_until_finished(system, submit_job(system))
    retired, _ = system.get_followers(system.find_leader())
    retired.save_snapshot()
    retire_operator(system, retired)
    recipient_names = []

    def record_request(_sender_name, recipient_name, message):
        if isinstance(message, SnapshotRequest):
            recipient_names.append(recipient_name)
        return True

    system.filter_message = record_request
    snapshot = retired.snapshot, retired.snapshot_index
    retired.restore_disk(EMPTY_IMAGE)
    retired.snapshot, retired.snapshot_index = b"", snapshot[1]
    retired.start()
    system.crash(system.members)
    for operator in system.members:
        operator.start()
        operator.core.ledger.is_replay_suspended = True
        operator.core.receive_from_operator(retired.name, retired.core._create_heartbeat(), 0)
        assert not operator.core.peers.get_snapshot_indices()
    system.run_for(10_000)
    system.wait_for_convergence()
    assert not recipient_names
    assert not retired.disk.image.entries


def test_operator_that_was_down_at_its_removal_erases_its_key_and_supports_no_recovery():
    system = start_system()
    retired, _ = system.get_followers(system.find_leader())
    images = {each: each.disk.image for each in system.members if each is not retired}
    retired.crash()
    retire_operator(system, retired)
    assert retired.key
    retired.start()
    system.wait_until(lambda: retired.key is None, "erasure")

    system.run_for(100)
    retired.crash()
    for operator, image in images.items():
        operator.restore_disk(image)
    system.start()
    system.run_for(5000)
    assert not any(operator.replica.is_recovered for operator in images)


def test_revocation_notice_from_an_abandoned_ledger_erases_no_key():
    system = start_system()
    *survivors, absent = system.members
    system.crash(system.members)
    for operator in survivors:
        operator.start()
        operator.force_recovery([survivor.name for survivor in survivors])
    system.wait_for_nodes(len(system.nodes))
    operator, key = survivors[0], survivors[0].key
    operator.core.receive_from_operator(absent.name, RevocationNotice(0, 99), operator.now_ms)
    assert operator.key == key is not None


def test_leader_is_not_removed_while_its_followers_cannot_reach_each_other():
    system = start_system()
    leader = system.find_leader()
    first, second = system.get_followers(leader)
    system.partition([first], [second])
    system.run_for(2000)
    outcomes = []
    removal = create_removal(system, leader)
    leader.handle_event(leader.core.submit, removal, outcomes.append, leader.now_ms)
    system.wait_until(lambda: outcomes, "outcome")
    assert outcomes[0].error is ErrorCode.MEMBERSHIP
    assert leader in system.members

    system.network.heal()
    system.run_for(1000)
    retire_operator(system, leader)

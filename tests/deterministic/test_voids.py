"""A sealed query is paid for, so nothing but the loss of its keys may end it without a step."""

import pytest
from msgspec.structs import replace

from choiceledger.consensus.messages import Message
from choiceledger.ledger import entries
from choiceledger.ledger.jobs import JobState
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.messages import MembershipChange, ShareRequest
from choiceledger.operator.queries import pipeline
from choiceledger.operator.queries.witnesses import SealStatus, SealWitnesses
from tests.deterministic import fixtures, promise_checker
from tests.deterministic.restore_run import create_backup
from tests.deterministic.test_scenarios import (
    start_system,
    submit_job,
    wait_for_seal_without_shares,
    wait_until_finished,
)


@pytest.fixture
def system():
    return start_system()


def assert_finishes_without_a_void(system, job, query):
    system.filter_message = lambda *_: True
    wait_until_finished(system, job)
    assert job.steps[0].opened_index == query.index
    assert job.spent_rho_units == len(job.steps) * query.entry.plan.rho_units


def test_slow_holders_void_nothing(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.run_for(40_000)
    assert_finishes_without_a_void(system, job, query)


def test_query_is_voided_once_the_last_holder_of_a_key_stays_away(system):
    job = submit_job(system)
    wait_for_seal_without_shares(system, job)
    absent, keyless = (each for each in system.members if each is not system.find_leader())
    keyless.crash()
    keyless.key = None
    keyless.start()
    system.run_for(5000)
    absent.crash()
    system.filter_message = lambda *_: True
    system.run_for(290_000)
    assert not system.list_entries(entries.QueryVoided)
    wait_until_finished(system, job)
    assert len(system.list_entries(entries.QueryVoided)) == 1


def test_change_of_operators_waits_for_a_sealed_query(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    leader, membership = system.find_leader(), system.promises.reference.membership
    removed_name = system.get_followers(leader)[0].name
    members = tuple(member for member in membership.members if member.name != removed_name)
    system.submit_command(leader, MembershipChange(membership.epoch, members))
    system.run_for(6000)
    assert_finishes_without_a_void(system, job, query)
    assert system.promises.reference.membership.members == members


def vouch_for_operators(system, operators):
    system.filter_message = lambda *_: True
    for operator in operators:
        operator.start()
        operator.vouch([each.name for each in operators])


def test_change_of_operators_names_the_job_that_waits_for_nodes_after_a_vouch(system):
    job, leader = submit_job(system), system.find_leader()
    query = wait_for_seal_without_shares(system, job)
    survivors = [leader, system.get_followers(leader)[0]]
    system.crash([*system.members, *system.relays.values()])
    vouch_for_operators(system, survivors)
    system.wait_until(lambda: query.vouch_index, "vouch")
    membership, names = system.promises.reference.membership, [each.name for each in survivors]
    change = MembershipChange(
        membership.epoch, tuple(member for member in membership.members if member.name in names)
    )
    outcomes = system.submit_command(leader, change)
    [outcome] = system.wait_until(lambda: outcomes, "outcome")
    assert outcome.error == "refused" and job.job_id in outcome.message
    system.start(system.relays.values())
    assert_finishes_without_a_void(system, job, query)
    system.commit_command(change)
    assert system.promises.reference.membership.members == change.members


def wait_for_uncommitted_seal(system, job):
    """Return the leader, whose log alone holds the seal of the job's query."""
    leader, query = system.find_leader(), system.wait_until(lambda: job.query, "query")
    system.filter_message = lambda sender, _, message: (
        not (sender == leader.name and isinstance(message, Message))
    )
    system.wait_until(lambda: leader.replica.last_index > query.index, "proposed seal")
    system.run_for(20)
    assert not query.seal
    return leader


@pytest.mark.parametrize("is_committed", [False, True])
def test_vouch_for_intact_disks_voids_nothing(system, is_committed):
    job, leader = submit_job(system), system.find_leader()
    if is_committed:
        wait_for_seal_without_shares(system, job)
    else:
        wait_for_uncommitted_seal(system, job)
    query, old_key, survivors = job.query, leader.key, [leader, system.get_followers(leader)[0]]
    system.crash(system.members)
    vouch_for_operators(system, survivors)
    assert_finishes_without_a_void(system, job, query)
    assert query.vouch_index and leader.key.private_key != old_key.private_key


@pytest.mark.parametrize("is_backup", [False, True])
@pytest.mark.parametrize(
    ("restart_delay_ms", "revoked_count"), [(None, 0), (12_000, 0), (90_000, 0), (90_000, 2)]
)
def test_seal_on_an_old_disk_is_not_unmasked_after_a_later_leader_sealed_the_query(
    system, restart_delay_ms, revoked_count, is_backup
):
    job = submit_job(system)
    leader, query = wait_for_uncommitted_seal(system, job), job.query
    follower = system.get_followers(leader)[0]
    images = {
        operator: create_backup(operator) if is_backup else operator.disk.image
        for operator in (leader, follower)
    }
    old_checkpoint = system.nodes[0].checkpoint
    leader.crash()
    wait_until_finished(system, job)
    assert job.steps[0].opened_index == query.index

    if restart_delay_ms:
        system.run_for(1000)
        system.crash(system.nodes)
        # The first node to return has an old disk too.
        system.nodes[0].checkpoint = old_checkpoint
        system.nodes[0].start()
        system.scheduler.schedule(restart_delay_ms, system.start, system.nodes)
    system.crash(system.members)
    system.forget_commits()
    for operator, image in images.items():
        key = operator.key
        operator.restore_disk(image)
        operator.key = key
    # The new checker lacks the answers behind the old seal.
    system.log.handle_commit = system.promises.reference.apply_entry
    released, send_message = [], system.send_message

    def record_shares(sender, recipient, message):
        if isinstance(message, ShareRequest):
            released.append(message.query_hash)
        send_message(sender, recipient, message)

    system.send_message = record_shares
    vouch_for_operators(system, list(images))
    for node in system.nodes[1 : 1 + revoked_count]:
        system.commit_command(entries.CredentialRevoked(node.name, "administrator"))
    system.run_for(max(0, (restart_delay_ms or 0) - 12_000 - 4000 * revoked_count))
    assert query.hash not in released
    [void] = system.wait_until(lambda: system.list_entries(entries.QueryVoided), "void")
    assert (void.query_index, void.reason) == (
        query.index,
        "the vouched disks may lack another seal",
    )
    assert query.hash not in released


def test_vouch_for_intact_disks_voids_nothing_although_the_nodes_have_restarted(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.crash([*system.members, *system.nodes])
    system.start(system.nodes)
    vouch_for_operators(system, system.members[:2])
    assert_finishes_without_a_void(system, job, query)


def test_witnesses_count_again_for_the_next_leader_after_a_vouch(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.crash(system.members)
    vouch_for_operators(system, system.members[:2])
    system.filter_message = lambda _, __, message: not isinstance(message, ShareRequest)
    system.run_for(10_000)
    assert all(node.checkpoint.vouch_count for node in system.nodes) and not job.steps
    system.find_leader().replica.step_down()
    assert_finishes_without_a_void(system, job, query)
    assert not system.list_entries(entries.RollbackDetected)


def test_vouch_voids_nothing_if_most_nodes_stay_away(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.crash([*system.members, *system.nodes[2:]])
    vouch_for_operators(system, system.members[:2])
    system.run_for(80_000)
    assert [step.opened_index for step in job.steps] == [query.index]


def test_vouch_voids_nothing_if_only_nodes_without_the_jobs_residents_return(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.crash([*system.members, *system.nodes[:4]])
    vouch_for_operators(system, system.members[:2])
    system.run_for(80_000)
    assert [step.opened_index for step in job.steps] == [query.index]
    assert system.promises.reference.registry.accepts_sessions


def wait_for_second_witness(system):
    """Return a job and its sealed query, which one node alone cannot release after a vouch."""
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.crash([*system.members, *system.nodes[1:]])
    vouch_for_operators(system, system.members[:2])
    system.run_for(80_000)
    return job, query


def test_job_says_that_its_sealed_query_waits_for_nodes(system):
    job, query = wait_for_second_witness(system)
    assert (job.state, job.reason[:6], job.steps) == (JobState.PAUSED, "vouch:", [])
    system.start(system.nodes)
    assert_finishes_without_a_void(system, job, query)


def test_wait_for_nodes_after_a_vouch_expires_no_job(system):
    limits = entries.JobLimits(), entries.JobLimits(pause_timeout_ms=30_000)
    system.commit_command(entries.JobLimitsSet(*limits, "administrator", 0))
    job, _ = wait_for_second_witness(system)
    other_job = submit_job(system)
    system.run_for(60_000)
    for node in system.nodes[1:]:
        node.checkpoint = None
    system.start(system.nodes)
    wait_until_finished(system, job)
    wait_until_finished(system, other_job)
    assert len(system.list_entries(entries.QueryVoided)) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an operator holds only one key")
def test_query_that_waits_for_nodes_after_a_vouch_blocks_no_other_job(system):
    wait_for_second_witness(system)
    assert system.promises.reference.registry.sessions


def test_early_node_without_a_checkpoint_does_not_end_the_wait_for_witnesses(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.crash([*system.members, *system.nodes])
    system.nodes[0].checkpoint = None
    system.nodes[0].start()
    vouch_for_operators(system, system.members[:2])
    system.run_for(80_000)
    system.start(system.nodes)
    assert_finishes_without_a_void(system, job, query)


@pytest.mark.parametrize(("limit_percent", "is_void"), [(10, False), (100, True)])
def test_absent_small_nodes_do_not_block_a_sealed_query_after_a_vouch(
    monkeypatch, limit_percent, is_void
):
    """The absent nodes could have formed another cohort only under an outage limit of 100%."""
    monkeypatch.setattr(fixtures, "NODE_SIZES", (300, 300, 300, 9, 9, 9))
    monkeypatch.setattr(fixtures, "get_residents", fixtures.get_residents.__wrapped__)
    system = start_system()
    system.crash(system.nodes[3:])
    system.run_for(10_000)
    limits = entries.OutageLimits(limit_percent, limit_percent)
    system.commit_command(submission := replace(system.create_job(5), outage_limits=limits))
    job = system.get_job(submission.job_id)
    query = wait_for_seal_without_shares(system, job)
    system.crash(system.members)
    vouch_for_operators(system, system.members[:2])
    system.run_for(50_000)
    wait_until_finished(system, job)
    assert (job.steps[0].opened_index != query.index) == is_void


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a backup has no key to the masks")
def test_query_that_is_sealed_in_a_backup_gives_its_step(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    backup = create_backup(system.find_leader())
    for operator in system.members:
        operator.restore_disk(backup)
        operator.key = None
    vouch_for_operators(system, system.members)
    system.run_for(10_000)
    assert [step.opened_index for step in job.steps] == [query.index]


def restore_majority(system, keeps_keys):
    """Restore two of three operators from the leader's backup, and vouch for them."""
    backup, survivors = create_backup(system.find_leader()), system.members[:2]
    system.crash(system.members)
    for operator in survivors:
        key = operator.key
        operator.restore_disk(backup)
        operator.key = key if keeps_keys else None
    vouch_for_operators(system, survivors)


def test_query_that_is_sealed_in_a_backup_gives_its_step_if_the_keys_remain(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    restore_majority(system, keeps_keys=True)
    system.wait_until(lambda: "restored from a backup" in job.reason, "hold")
    assert [step.opened_index for step in job.steps] == [query.index]
    assert job.spent_rho_units == query.entry.plan.rho_units


def test_sealed_query_without_keys_does_not_wait_for_nodes_after_a_vouch(system):
    job = submit_job(system)
    wait_for_seal_without_shares(system, job)
    system.crash(system.relays.values())
    restore_majority(system, keeps_keys=False)
    system.wait_until(lambda: "restored from a backup" in job.reason, "hold")
    assert not job.queries


def test_second_vouch_does_not_forget_that_a_seal_may_not_be_unique(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(SealWitnesses, "assess_seal", lambda *_: SealStatus.UNDECIDED)
        restore_majority(system, keeps_keys=True)
        system.wait_until(lambda: query.vouch_index, "vouch")
        leader = system.find_leader()
        leader.handle_event(leader.core.ledger.propose, entries.RollbackDetected("node-0", 99))
        system.run_for(10_000)
        system.crash(system.members)
    vouch_for_operators(system, system.members[:2])
    [void] = system.wait_until(lambda: system.list_entries(entries.QueryVoided), "void")
    assert void.reason == "the vouched disks may lack another seal"


def test_checkpoint_that_an_earlier_vouch_lost_neither_voids_a_query_nor_holds_its_job(system):
    late_node, survivors = system.nodes[4], system.members[:2]
    backup = create_backup(system.find_leader())
    wait_until_finished(system, submit_job(system, step_count=20))
    system.run_for(130_000)
    system.crash([*system.members, late_node])
    system.forget_commits()
    for operator in system.members:
        operator.restore_disk(backup)
    vouch_for_operators(system, system.members)
    system.wait_for_nodes(len(system.nodes) - 1)
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    assert late_node.checkpoint.index > query.index and not late_node.checkpoint.vouch_count

    system.crash([*system.members, *system.nodes])
    late_node.start()
    vouch_for_operators(system, survivors)
    system.run_for(10_000)
    assert not query.is_rolled_back and not job.is_held
    system.start(system.nodes)
    assert_finishes_without_a_void(system, job, query)


def test_invalid_later_plan_fails_the_job_only_after_its_paid_step(system, monkeypatch):
    submission = system.create_job(20, 3000)
    task = replace(submission.task, model_text=fixtures.PIPELINED_MODEL)
    validate_plan, seal_counts = pipeline.validate_plan, []

    def reject_plan(plan, job, incumbent):
        """Fail every plan from the first that shares its batch with a seal."""
        ledger = system.find_leader().core.ledger
        payload = ledger.read_entry(ledger.replica.last_index).payload
        if seal_counts or isinstance(entries.decode_entry(payload), entries.CohortSealed):
            seal_counts.append(len(job.steps) + 1)
            raise RejectedError(ErrorCode.INVALID, "too large")
        validate_plan(plan, job, incumbent)

    monkeypatch.setattr(pipeline, "validate_plan", reject_plan)
    monkeypatch.setattr(promise_checker, "_EXPECTED_FAILURE_REASONS", ("the ledger cannot",))
    system.commit_command(replace(submission, task=task))
    job = system.get_job(submission.job_id)
    system.wait_until(lambda: job.state is JobState.FAILED, "failure")
    assert len(job.steps) == len(system.list_entries(entries.CohortSealed)) >= seal_counts[0]

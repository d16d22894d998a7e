"""A sealed query is paid for, so only the loss of its keys or a forced recovery may void it."""

import pytest
from msgspec.structs import replace

from choiceledger.consensus.messages import Message
from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.keys import KeyManager
from choiceledger.operator.messages import MembershipChange, ShareReply, ShareRequest
from choiceledger.operator.queries import pipeline
from choiceledger.operator.queries.coordinator import Coordinator
from choiceledger.tasks.registry import decode_task, encode_task
from tests.deterministic import fixtures, promise_checker
from tests.deterministic.actions import (
    force_recovery,
    restore_majority,
    start_system,
    submit_job,
    submit_table,
    wait_for_seal_without_shares,
    wait_until_finished,
)
from tests.deterministic.restore_run import create_backup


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


def record_released_queries(system):
    """Return a list that receives the query hash of every later message about mask shares."""
    query_hashes, send_message = [], system.send_message

    def record_shares(sender, recipient, message):
        if isinstance(message, ShareRequest | ShareReply):
            query_hashes.append(message.query_hash)
        send_message(sender, recipient, message)

    system.send_message = record_shares
    return query_hashes


def wait_for_void(system, query):
    [void] = system.wait_until(lambda: system.list_entries(entries.QueryVoided), "void")
    assert (void.query_index, void.reason[:7]) == (query.index, "a vouch")


def test_operators_can_change_after_a_forced_recovery_although_no_node_returns(system):
    job, leader = submit_job(system), system.find_leader()
    query = wait_for_seal_without_shares(system, job)
    survivors = [leader, system.get_followers(leader)[0]]
    system.crash([*system.members, *system.relays.values()])
    force_recovery(system, survivors)
    wait_for_void(system, query)
    membership, names = system.promises.reference.membership, [each.name for each in survivors]
    members = tuple(member for member in membership.members if member.name in names)
    system.commit_command(MembershipChange(membership.epoch, members))
    assert system.promises.reference.membership.members == members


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
def test_forced_recovery_voids_a_search_query_and_replaces_the_keys(system, is_committed):
    job, leader = submit_job(system), system.find_leader()
    if is_committed:
        wait_for_seal_without_shares(system, job)
    else:
        wait_for_uncommitted_seal(system, job)
    query, old_key, survivors = job.query, leader.key, [leader, system.get_followers(leader)[0]]
    system.crash(system.members)
    force_recovery(system, survivors)
    released = record_released_queries(system)
    wait_for_void(system, query)
    wait_until_finished(system, job)
    assert query.hash not in released
    assert job.spent_rho_units == (len(job.steps) + 1) * query.entry.plan.rho_units
    assert leader.key.private_key != old_key.private_key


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
    released = record_released_queries(system)
    force_recovery(system, list(images))
    wait_for_void(system, query)
    system.commit_command(entries.JobCancelled(job.job_id, "researcher", 0))
    for node in system.nodes[1 : 1 + revoked_count]:
        system.commit_command(entries.CredentialRevoked(node.name, "administrator"))
    system.run_for((restart_delay_ms or 0) + 5000)
    assert query.hash not in released


@pytest.mark.parametrize("node_state", ["old", "rebuilt"])
def test_no_leader_releases_a_recovered_search_query_whatever_the_nodes_remember(
    system, node_state
):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.crash([*system.members, *system.nodes])
    for node in system.nodes if node_state == "rebuilt" else ():
        node.checkpoint = None
    system.start(system.nodes)
    released = record_released_queries(system)
    force_recovery(system, system.members[:2])
    system.wait_until(lambda: query.recovery_index, "vouch")
    system.find_leader().replica.step_down()
    wait_until_finished(system, job)
    assert query.hash not in released


@pytest.mark.parametrize("is_committed", [False, True])
def test_forced_recovery_of_intact_disks_keeps_a_query_that_feeds_the_result(system, is_committed):
    job, leader = submit_table(system), system.find_leader()
    wait_for_seal_without_shares(system, job) if is_committed else wait_for_uncommitted_seal(
        system, job
    )
    query, old_key, survivors = job.query, leader.key, [leader, system.get_followers(leader)[0]]
    system.crash([*system.members, *system.nodes])
    force_recovery(system, survivors)
    assert_finishes_without_a_void(system, job, query)
    system.start(system.nodes)
    wait_until_finished(system, submit_job(system))
    assert query.recovery_index and leader.key.private_key != old_key.private_key


def test_no_later_leader_seals_a_query_that_feeds_the_result(system):
    """So the seal on the first leader's disk is the only one, whichever disks are vouched for."""
    job = submit_table(system)
    leader, query = wait_for_uncommitted_seal(system, job), job.query
    released = record_released_queries(system)
    leader.crash()
    wait_until_finished(system, job)
    assert query.hash not in released and job.steps[0].opened_index > query.index
    assert job.spent_rho_units == query.entry.plan.rho_units


@pytest.mark.parametrize("cause", ["lost key", "backup"])
def test_query_that_feeds_the_result_is_void_at_once_without_keys_or_after_a_restore(system, cause):
    job = submit_table(system)
    query = wait_for_seal_without_shares(system, job)
    if cause == "backup":
        released = record_released_queries(system)
        restore_majority(system, keeps_keys=True)
    else:
        system.crash(system.members)
        system.members[0].key = None
        force_recovery(system, system.members[:2])
    wait_for_void(system, query)
    system.wait_for_nodes(len(system.nodes))
    assert cause != "backup" or query.hash not in released


def test_holder_ignores_a_request_for_a_recovered_query(system, monkeypatch):
    """A leader of the earlier release would send one."""
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.crash(system.members)
    monkeypatch.setattr(Coordinator, "advance", lambda *_: None)
    monkeypatch.setattr(KeyManager, "tick", lambda _: None)
    force_recovery(system, system.members[:2])
    system.wait_until(lambda: query.recovery_index, "vouch")
    released, leader = record_released_queries(system), system.find_leader()
    holder = next(each for each in system.members[:2] if each is not leader)
    system.send_message(leader, holder, ShareRequest(query.index, query.hash, (0, 1, 2)))
    system.run_for(2000)
    assert job.query is query and released == [query.hash]


def test_paid_query_whose_nodes_stay_away_after_a_forced_recovery_blocks_no_other_job(system):
    job = submit_job(system)
    wait_for_seal_without_shares(system, job)
    system.crash([*system.members, *system.nodes[3:]])
    force_recovery(system, system.members[:2])
    system.wait_for_nodes(3)
    wait_until_finished(system, submit_job(system))


@pytest.mark.parametrize("keeps_keys", [False, True])
def test_query_that_is_sealed_in_a_backup_stays_charged_and_is_never_released(system, keeps_keys):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    old_keys, released = {each.key for each in system.members}, record_released_queries(system)
    system.crash(system.relays.values())
    restore_majority(system, keeps_keys)
    system.wait_until(lambda: "restored from a backup" in job.reason, "hold")
    system.run_for(1000)
    assert not (job.queries or job.steps or released)
    assert job.spent_rho_units == query.entry.plan.rho_units
    assert old_keys.isdisjoint(each.key for each in system.members[:2])


def test_checkpoint_that_an_earlier_forced_recovery_lost_holds_no_job(system):
    late_node, survivors = system.nodes[4], system.members[:2]
    backup = create_backup(system.find_leader())
    wait_until_finished(system, submit_job(system, step_count=20))
    system.run_for(130_000)
    system.crash([*system.members, late_node])
    system.forget_commits()
    for operator in system.members:
        operator.restore_disk(backup)
    force_recovery(system, system.members)
    system.wait_for_nodes(len(system.nodes) - 1)
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    assert late_node.checkpoint.index > query.index and not late_node.checkpoint.recovery_count

    system.crash([*system.members, *system.nodes])
    late_node.start()
    force_recovery(system, survivors)
    system.run_for(10_000)
    assert not job.requires_manual_resume
    system.start(system.nodes)
    wait_until_finished(system, job)


def test_invalid_later_plan_fails_the_job_only_after_its_paid_step(system, monkeypatch):
    submission = system.create_job(20, 3000)
    task = encode_task(replace(decode_task(submission.task), model_text=fixtures.PIPELINED_MODEL))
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

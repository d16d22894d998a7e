"""Directed sequences of faults on the whole system. The invariants are checked throughout."""

import itertools

import msgspec
import numpy as np
import pytest

from choiceledger.consensus.messages import Message, VoteRequest
from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.privacy.checksums import get_weights
from choiceledger.protocol.queries import NodeAnswer, NodeQuery, PartialSum, QueryBatch
from choiceledger.protocol.sync import SyncReply, SyncRequest
from tests.deterministic import fixtures
from tests.deterministic.actions import (
    RESIDENT_ID,
    get_row,
    start_system,
    submit_job,
    wait_for_seal_without_shares,
    wait_until_finished,
)
from tests.deterministic.cluster import create_member
from tests.deterministic.disk import PowerLossError
from tests.deterministic.network import NetworkConditions
from tests.deterministic.system import REVOCATION_TIMEOUT_MS, System
from tests.deterministic.system_processes import NodeProcess
from tests.deterministic.system_run import check_progress


@pytest.fixture
def system() -> System:
    return start_system()


def test_reenrolment_after_a_lost_disk_keeps_rows_revocations_and_spending(system):
    wait_until_finished(system, submit_job(system))
    system.commit_command(system.create_revocation(RESIDENT_ID))
    consent = system.promises.reference.consent
    spent = consent["spent"].tolist()
    node = system.nodes[0]
    node.crash()
    node.checkpoint, node.store = None, fixtures.Store(0, ())
    node.start()
    system.run_for(3000)
    assert node.core.sync.readiness is None, "its store is behind the ledger"

    node.import_store(fixtures.Store(2, fixtures.get_residents(0)[::-1]))
    system.wait_for_nodes(len(system.nodes))
    assert consent["spent"].tolist() == spent
    job = submit_job(system)
    wait_until_finished(system, job)
    assert not job.cohort[get_row(system, RESIDENT_ID)]


def test_retried_enrolment_adds_no_rows():
    system = System(3)
    answered_ids = set()

    def drop_first_reply(sender_name, recipient_name, message):
        if isinstance(message, SyncReply) and message.request_id not in answered_ids:
            answered_ids.add(message.request_id)
            return False
        return True

    system.filter_message = drop_first_reply
    system.start()
    system.wait_for_nodes(len(system.nodes))
    assert len(system.promises.reference.consent) == sum(fixtures.NODE_SIZES)


def test_nodes_refuse_a_ledger_that_was_rolled_back(system, caplog):
    images = {operator: operator.disk.image for operator in system.members}
    wait_until_finished(system, submit_job(system))
    for operator, image in images.items():
        operator.restore_disk(image)
        # Restoring every disk is outside the fault model, so the log's own checks do not apply.
        operator.check_replica = lambda: None
    system.start()
    system.run_for(15_000)
    assert system.find_leader().core.get_status().ready_node_count == 0
    assert "rolled back" in caplog.text


def test_forced_recovery_ends_all_sessions_and_queries(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    *survivors, _ = system.members
    system.crash([*system.members, *system.nodes])
    for node in system.nodes:
        node.checkpoint = None
        node.start()
    system.filter_message = lambda *_: True
    for operator in survivors:
        operator.start()
        operator.force_recovery([survivor.name for survivor in survivors])
    wait_until_finished(system, job)
    reference = system.promises.reference
    assert reference.membership.recovery_count == 1
    assert query.index not in [step.opened_index for step in job.steps]
    assert min(session.index for session in reference.registry.sessions.values()) > query.index
    assert job.spent_rho_units == (len(job.steps) + 1) * query.entry.plan.rho_units


def test_forced_recovery_of_disks_that_lack_a_released_seal_reuses_no_mask(system):
    job = submit_job(system)
    query = system.wait_until(lambda: job.query, "query")
    *survivors, _ = system.members
    system.run_for(10)
    images = {operator: operator.disk.image for operator in survivors}
    wait_until_finished(system, job)
    assert job.steps[0].opened_index == query.index

    system.crash(system.members)
    system.forget_commits()
    for operator, image in images.items():
        operator.restore_disk(image)
        operator.start()
        operator.force_recovery([survivor.name for survivor in survivors])
    job = system.wait_until(lambda: system.get_job(job.job_id), "replayed job")
    system.wait_until(lambda: job.requires_manual_resume, "hold")
    limits = job.outage_limits
    system.commit_command(entries.OutageLimitsSet(job.job_id, "researcher", limits, limits, b""))
    wait_until_finished(system, job)
    assert query.index not in [
        seal.query_index for seal in system.list_entries(entries.CohortSealed)
    ]
    assert job.steps[-1].node_count == len(system.nodes)


def test_two_sums_with_wrong_check_words_keep_their_charges_and_pause_the_job(system):
    system.promises.expects_wrong_check_words = True
    send_message = system.send_message

    def corrupt_sum(sender, recipient, message):
        """Change a word together with the outer checksum, so that only the inner one fails."""
        if isinstance(message, PartialSum) and sender.name == "relay-0":
            words = np.frombuffer(message.masked_sum[-32:], "<u8").copy()
            words += np.array([1, 0, 0, get_weights(3)[2]], np.uint64)
            masked_sum = message.masked_sum[:-32] + words.tobytes()
            message = msgspec.structs.replace(message, masked_sum=masked_sum)
        send_message(sender, recipient, message)

    system.send_message = corrupt_sum
    job = submit_job(system)
    system.wait_until(lambda: job.state is JobState.PAUSED, "pause")
    assert "check words" in job.reason
    assert not job.steps
    assert job.spent_rho_units == 2 * system.list_entries(entries.QueryOpened)[0].plan.rho_units
    system.send_message = send_message
    wait_until_finished(system, job)


def test_sealed_query_whose_mask_keys_are_lost_is_voided(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    for operator in system.members:
        operator.crash()
        operator.key = None
    system.filter_message = lambda *_: True
    system.start()
    wait_until_finished(system, job)
    assert [void.query_index for void in system.list_entries(entries.QueryVoided)] == [query.index]
    assert job.spent_rho_units == (len(job.steps) + 1) * query.entry.plan.rho_units


def test_new_leader_requests_shares_again_and_charges_once(system):
    job = submit_job(system)
    query = wait_for_seal_without_shares(system, job)
    system.find_leader().crash()
    system.filter_message = lambda *_: True
    wait_until_finished(system, job)
    assert job.steps[0].opened_index == query.index
    assert job.spent_rho_units == len(job.steps) * query.entry.plan.rho_units


@pytest.mark.parametrize("scoring_time_ms", [100, 2500])
@pytest.mark.parametrize("delay_ms", [0, 50])
def test_new_leader_resumes_a_search_query_and_commits_a_step_within_three_seconds(
    scoring_time_ms, delay_ms
):
    """The query has not reached the nodes, has been answered, or is still being scored."""
    system, scoring_names = start_system(5), []
    system.draw_scoring_time_ms = lambda node: scoring_names.append(node.name) or scoring_time_ms
    system.filter_message = lambda _sender, _recipient, message: (
        bool(delay_ms) or scoring_time_ms > 100 or not isinstance(message, QueryBatch)
    )
    job = submit_job(system, step_count=2, timeout_ms=10_000)
    query = system.wait_until(lambda: job.query, "query")
    system.run_for(delay_ms)
    system.find_leader().crash()
    system.filter_message = lambda *_: True
    system.wait_until(lambda: job.steps, "step", 3000)
    assert not system.list_entries(entries.QueryAbandoned)
    assert job.steps[0].opened_index == query.index
    assert job.steps[0].spent_rho_units == query.entry.plan.rho_units
    assert sorted(scoring_names) == [node.name for node in system.nodes]


@pytest.mark.parametrize(("scoring_time_ms", "timeout_ms"), [(100, 3000), (2500, 3000 + 2500)])
@pytest.mark.parametrize("delay_ms", [0, 50])
def test_new_leader_repeats_a_query_that_feeds_the_result_at_no_charge(
    scoring_time_ms, timeout_ms, delay_ms
):
    """A slow query takes its scoring time once more than a resumed one."""
    system = start_system(5)
    system.draw_scoring_time_ms = lambda _: scoring_time_ms
    job = submit_job(system, step_count=1, timeout_ms=10_000)
    query = system.wait_until(lambda: job.query, "query")
    system.run_for(delay_ms)
    system.find_leader().crash()
    system.wait_until(lambda: job.steps, "step", timeout_ms)
    abandoned_indices = [each.query_index for each in system.list_entries(entries.QueryAbandoned)]
    assert abandoned_indices == [query.index]
    assert job.steps[0].spent_rho_units == query.entry.plan.rho_units


@pytest.mark.parametrize("cause", ["node_restart", "relay_restart", "outage"])
def test_new_leader_abandons_an_open_query_that_it_cannot_resume(cause):
    system = start_system(5)
    job = submit_job(system)
    query = system.wait_until(lambda: job.query, "query")
    system.run_for(50)
    stopped = {
        "node_restart": [system.find_leader(), system.nodes[0]],
        "relay_restart": [system.find_leader(), system.nodes[0].relay],
        "outage": system.members,
    }[cause]
    system.crash(stopped)
    system.run_for(job.submission.timeout_ms if cause == "outage" else 0)
    system.start(stopped)
    system.wait_until(lambda: job.steps, "step", 3000)
    abandoned_indices = [each.query_index for each in system.list_entries(entries.QueryAbandoned)]
    assert abandoned_indices == [query.index]
    assert job.steps[0].spent_rho_units == query.entry.plan.rho_units


def test_reelected_leader_ignores_a_delayed_sum_for_its_earlier_batch(system):
    """Both batches have the same query and sizes, but list the relay's nodes in another order."""
    leader, node = system.find_leader(), system.nodes[0]
    relay, held_sums, batches = node.relay, [], []

    def hold_sums_and_keep_leader(sender_name, recipient_name, message):
        if isinstance(message, QueryBatch) and recipient_name == relay.name:
            batches.append(message)
        if isinstance(message, PartialSum) and sender_name == relay.name:
            held_sums.append(message)
            return False
        is_campaign = isinstance(message, Message) and isinstance(message.body, VoteRequest)
        return not is_campaign or sender_name == leader.name

    system.filter_message = hold_sums_and_keep_leader
    job = submit_job(system, step_count=2, timeout_ms=10_000)
    system.wait_until(lambda: held_sums, "partial sum")
    system.partition([leader], system.get_followers(leader))
    system.wait_until(lambda: not leader.replica.is_leader, "end of the term")
    relay.handle_event(relay.connect_node, node)
    system.network.heal()
    system.wait_until(lambda: batches[-1].query.view_id != batches[0].query.view_id, "new batch")
    assert batches[-1].query.hash == batches[0].query.hash
    assert batches[-1].nodes == (*batches[0].nodes[1:], batches[0].nodes[0])

    system.filter_message = lambda *_: True
    system.send_message(relay, leader, held_sums[0])
    wait_until_finished(system, job)
    assert job.steps[0].opened_index == batches[0].query.index


@pytest.mark.parametrize("step_count", [1, 2], ids=["result query", "search query"])
def test_rollback_of_every_disk_does_not_unmask_a_query_again(system, step_count):
    """The nodes cannot detect this rollback: the open query is the last entry that they saw."""
    job = submit_job(system, step_count=step_count, timeout_ms=10_000)
    query = system.wait_until(lambda: job.query, "query")
    system.run_for(10)
    disks = {operator: (operator.disk.image, operator.key) for operator in system.members}
    wait_for_seal_without_shares(system, job)
    system.run_for(10)  # The shares leave, and are lost.

    system.crash(system.members)
    system.filter_message = lambda *_: True
    system.forget_commits()
    for operator, (image, key) in disks.items():
        operator.restore_disk(image)
        operator.key = key
    system.start()
    job = system.wait_until(lambda: system.get_job(job.job_id), "replayed job")
    wait_until_finished(system, job)
    sealed_indices = [seal.query_index for seal in system.list_entries(entries.CohortSealed)]
    assert query.index not in sealed_indices


def test_pending_operator_change_blocks_new_queries_and_finishes_the_open_one(system):
    job = submit_job(system)
    query = system.wait_until(lambda: job.query, "query")
    joiner = system.create_operator()
    joiner.start()
    leader = system.find_leader()
    leader.propose_membership([*leader.replica.membership.members, create_member(joiner.name)])
    wait_until_finished(system, job)
    change_index = next(entry.index for entry in system.log.entries[1:] if entry.membership)
    assert job.steps[0].opened_index == query.index
    assert change_index == job.steps[0].committed_index + 1, "no query opened with the step"
    assert len(system.list_entries(entries.CohortSealed)) == len(job.steps)


def test_operator_keys_are_erased_when_their_epoch_ends(system):
    old_keys = {operator.key.private_key for operator in system.members}
    leader = system.find_leader()
    retired, _ = system.get_followers(leader)
    leader.propose_membership([create_member(o.name) for o in system.members if o is not retired])
    system.run_for(1000)
    assert retired.key is None
    assert [operator.key.epoch for operator in system.members] == [2, 2]
    assert old_keys.isdisjoint(operator.key.private_key for operator in system.members)
    wait_until_finished(system, submit_job(system))


def test_late_session_entry_of_a_dead_process_does_not_replace_the_live_session(system):
    node, held_requests = system.nodes[0], []

    def hold_session_entry(sender_name, recipient_name, message):
        requires_manual_resume = isinstance(message, SyncRequest) and message.entry is not None
        if requires_manual_resume:
            held_requests.append(message)
        return not requires_manual_resume

    system.filter_message = hold_session_entry
    node.crash()
    node.start()
    system.wait_until(lambda: held_requests, "session entry")
    system.filter_message = lambda *_: True
    node.crash()
    node.start()
    readiness = system.wait_until(lambda: node.core.sync.readiness, "session")

    commit_index = system.log.commit_index
    system.send_message(node, node.relay, held_requests[0])
    system.wait_until(lambda: system.log.commit_index > commit_index, "late commit")
    registry = system.promises.reference.registry
    assert registry.nodes_by_name[node.name].last_session_index == readiness.session_index


@pytest.mark.parametrize("node_index", [0, fixtures.NODE_SIZES.index(0)])
def test_paused_twin_is_counted_at_most_once(system, node_index):
    job = submit_job(system, step_count=20)
    system.wait_until(lambda: job.query, "query")
    system.run_for(20)
    original = system.nodes[node_index]
    original.pause()
    twin = NodeProcess(node_index, system)
    twin.start()
    system.wait_until(lambda: twin.core.sync.readiness, "session of the twin")
    original.resume()
    wait_until_finished(system, job)
    assert max(step.node_count for step in job.steps) == len(system.nodes)


def test_relay_drops_an_answer_with_an_ineligible_resident(system):
    system.commit_command(system.create_revocation(RESIDENT_ID))
    send_message = system.send_message

    def include_every_resident(sender, recipient, message):
        if isinstance(message, NodeAnswer) and sender is system.nodes[0]:
            message = msgspec.structs.replace(message, included=b"\xff" * len(message.included))
        send_message(sender, recipient, message)

    system.send_message = include_every_resident
    job = submit_job(system)
    wait_until_finished(system, job)
    assert {step.node_count for step in job.steps} == {len(system.nodes) - 1}


def test_revocation_during_a_query_applies_from_the_next_one(system):
    job = submit_job(system)
    query = system.wait_until(lambda: job.query, "query")
    revocation_index = system.commit_command(system.create_revocation(RESIDENT_ID))
    system.wait_until(lambda: job.steps, "step")
    row = get_row(system, RESIDENT_ID)
    assert job.steps[0].opened_index == query.index < revocation_index
    assert query.eligible[row]
    assert not system.wait_until(lambda: job.query, "next query").eligible[row]


def test_outage_of_most_nodes_pauses_the_job_without_charge_until_they_return(system):
    job = submit_job(system)
    system.wait_until(lambda: job.steps, "step")
    system.crash(system.nodes[1:])
    spent_rho_units = job.spent_rho_units
    system.run_for(60_000)
    assert (job.state, job.spent_rho_units) == (JobState.PAUSED, spent_rho_units)
    assert "cohort too small" in job.reason
    assert system.list_entries(entries.QueryOpened)[-1].minimum_node_count == 1
    assert len(system.list_entries(entries.QueryAbandoned)) < 12
    system.start()
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 5000)


@pytest.mark.parametrize("offset_ms", [-(10**9), 10**9])
@pytest.mark.parametrize("is_leader_wrong", [False, True])
def test_one_wrong_clock_does_not_move_the_time_of_queries(system, offset_ms, is_leader_wrong):
    leader = system.find_leader()
    (leader if is_leader_wrong else system.get_followers(leader)[0]).clock_offset_ms = offset_ms
    system.run_for(500)
    start_ms = fixtures.START_TIME_MS + system.scheduler.now_ms
    wait_until_finished(system, submit_job(system))
    for query in system.list_entries(entries.QueryOpened):
        assert -100 < query.time_ms - start_ms < 1000


def test_consent_that_expired_during_an_outage_is_not_used_after_it(system):
    job = submit_job(system, step_count=10)
    system.wait_until(lambda: job.steps and job.query, "second query")
    row = get_row(system, f"0-{fixtures.SIGNER_COUNT + 2}")
    assert job.query.eligible[row]
    system.crash(system.members)
    commit_index = system.log.commit_index
    system.run_for(60_000)
    system.start()
    system.wait_until(lambda: job.query and job.query.index > commit_index, "new query")
    assert not job.query.eligible[row]


def test_slow_node_is_waited_for_and_silent_node_only_once(system):
    slow_node, silent_node = system.nodes[:2]
    system.draw_scoring_time_ms = lambda node: 8000 if node is slow_node else 10
    job = submit_job(system, step_count=1, timeout_ms=20_000)
    wait_until_finished(system, job)
    assert job.steps[0].node_count == len(system.nodes)

    system.draw_scoring_time_ms = lambda _: 10
    silent_node.pause()
    job = submit_job(system, step_count=10, timeout_ms=20_000)
    system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 5000)


def test_revocation_without_a_majority_is_refused_and_never_commits(system):
    system.partition(*([operator] for operator in system.members))
    outcomes = [
        system.submit_command(operator, system.create_revocation(RESIDENT_ID))
        for operator in system.members
    ]
    system.run_for(REVOCATION_TIMEOUT_MS)
    assert [outcome.error for (outcome,) in outcomes] == [ErrorCode.REFUSED] * 3
    system.network.heal()
    system.wait_for_leader()
    assert not system.list_entries(entries.ResidentSigned)


def test_revocation_that_loses_its_majority_after_the_append_is_unconfirmed(system):
    system.network.conditions = NetworkConditions(latency_ms=20)
    leader, revocation = system.find_leader(), system.create_revocation(RESIDENT_ID)
    outcomes = system.submit_command(leader, revocation)
    system.wait_until(lambda: leader.replica.last_index > system.log.commit_index, "append")
    system.partition(*([operator] for operator in system.members))
    system.run_for(REVOCATION_TIMEOUT_MS)
    assert [outcome.error for outcome in outcomes] == [ErrorCode.UNCONFIRMED]
    system.network.heal()
    assert system.commit_command(revocation) == system.promises.request_indexes[revocation.message]


def run_step_with_power_loss(fault_index: int) -> bool:
    """Cut one operator's power before or after one write. Return whether that write occurred."""
    system = start_system()
    call_indexes = itertools.count()
    for operator in system.members:

        def inject_fault(operator=operator):
            if next(call_indexes) == fault_index:
                system.scheduler.schedule(30, operator.start)
                raise PowerLossError

        operator.disk.inject_write_fault = inject_fault
    job = submit_job(system, step_count=2)
    wait_until_finished(system, job)
    has_crashed = next(call_indexes) > fault_index
    assert len(system.list_entries(entries.CohortSealed)) == 2
    check_progress(system)
    return has_crashed


def test_power_loss_at_every_write_of_a_job_loses_no_step_and_charges_once():
    fault_count = next(index for index in itertools.count() if not run_step_with_power_loss(index))
    assert fault_count >= 36


@pytest.mark.parametrize("is_leader_replaced", [False, True])
def test_revoked_node_that_keeps_its_link_gets_no_query(system, is_leader_replaced):
    """The node goes on reporting its session to its relay, which knows of no revocation."""
    job, node = submit_job(system, step_count=40), system.nodes[4]
    query_indices, sync_errors = [], set()

    def record_message(_sender_name, recipient_name, message):
        if recipient_name == node.name and isinstance(message, NodeQuery):
            query_indices.append(message.query.index)
        elif recipient_name == node.name and isinstance(message, SyncReply):
            sync_errors.add((message.outcome.error, message.record))
        return True

    system.filter_message = record_message
    system.wait_until(lambda: query_indices, "query")
    relay, session_index = node.relay, node.core.sync.readiness.session_index
    revoked_index = system.commit_command(entries.CredentialRevoked(node.name, "administrator"))
    step_count = len(job.steps)
    system.wait_until(lambda: len(job.steps) > step_count + 3, "steps")
    assert node.core.sync.readiness.session_index == session_index
    if is_leader_replaced:
        system.find_leader().crash()
    wait_until_finished(system, job)

    assert node.relay is relay and relay.is_linked(node)
    assert max(query_indices) < revoked_index
    assert sync_errors == ({(ErrorCode.FORBIDDEN, None)} if is_leader_replaced else set())

import pytest

from choiceledger.consensus.messages import FetchRequest, RecoveryReport, VoteReply
from choiceledger.consensus.replica import ReplicaRole
from choiceledger.consensus.storage import StorageError
from tests.consensus.helpers import (
    record_messages,
    replace_operator,
    restart_operator,
    start_cluster,
)
from tests.deterministic.cluster import Cluster
from tests.deterministic.disk import EMPTY_IMAGE


@pytest.mark.parametrize("is_wiped", [False, True])
def test_restored_operator_waits_for_the_only_other_holder_of_a_commit(is_wiped):
    cluster, leader, (restored, lagging) = start_cluster(3)
    image = EMPTY_IMAGE if is_wiped else restored.disk.image
    cluster.partition([lagging], [leader, restored])
    entry = cluster.commit_payload(b"revocation")
    leader.crash()
    restored.restore_disk(image)
    restored.start()
    cluster.network.heal()
    messages = record_messages(cluster)
    cluster.run_for(10_000)
    status = restored.replica.get_status()
    assert (status.role, status.waiting_for) == (ReplicaRole.RECOVERING, (leader.name,))
    assert leader.name in status.recovery_detail
    assert not any(isinstance(message.body, VoteReply) for _, _, message in messages)

    leader.start()
    assert cluster.wait_for_leader().replica.get_hash(entry.index) == entry.hash


def test_entry_that_moves_between_restored_operators_during_a_survey_is_not_lost():
    cluster, first, (poller, last, *lagging) = start_cluster(5)
    images = {operator: operator.disk.image for operator in (first, poller, last)}
    cluster.partition(lagging, list(images))
    entry = cluster.commit_payload(b"revocation")

    def run_with_blocked_links(restored, *links):
        cluster.network.heal()
        cluster.partition(lagging, [last])
        for sender, recipient in links:
            cluster.network.block([sender.name], [recipient.name])
        for operator in restored:
            operator.restore_disk(images[operator])
            operator.start()
        cluster.run_for(250)

    run_with_blocked_links([first, poller], (last, poller), (last, first))
    run_with_blocked_links([], (last, poller), (first, poller))
    assert first.replica.get_hash(entry.index) == entry.hash
    run_with_blocked_links([last], (first, poller), (first, last))
    assert not poller.replica.is_recovered

    cluster.network.heal()
    cluster.wait_for_convergence()
    assert poller.replica.get_hash(entry.index) == entry.hash


def test_recovery_starts_again_when_the_holder_of_the_most_advanced_log_dies():
    cluster, leader, (wiped, *others) = start_cluster(5)
    committed_entry = cluster.commit_payload(b"committed")
    cluster.partition([leader], others)
    cluster.partition([wiped], others[:1])
    wiped.restore_disk(EMPTY_IMAGE)
    leader.handle_event(leader.replica.propose, b"held only by the leader")

    def crash_leader_on_fetch(sender_name, recipient_name, message):
        if isinstance(message.body, FetchRequest) and recipient_name == leader.name:
            leader.crash()
            cluster.network.heal()
        return True

    cluster.filter_message = crash_leader_on_fetch
    wiped.start()
    cluster.wait_until(lambda: not leader.is_running, "fetch from the leader")
    assert wiped.replica.get_status().waiting_for == (leader.name,)
    cluster.wait_for_convergence([wiped, *others])
    assert wiped.replica.get_hash(committed_entry.index) == committed_entry.hash


def test_report_is_sent_only_after_the_log_is_durable():
    cluster, leader, (follower, _) = start_cluster(3)
    leader.flush_delay_ms = 15
    reported_positions = []

    def check_report(sender_name, recipient_name, message):
        if sender_name == leader.name and isinstance(message.body, RecoveryReport):
            reported_positions.append(message.body.position)
            assert message.body.position.last_index <= len(leader.disk.image.entries)
        return True

    cluster.filter_message = check_report
    restart_operator(follower)
    for _ in range(200):
        leader.replica.propose(b"entry")
        cluster.run_for(1)
    assert reported_positions


def test_leader_does_not_count_an_acknowledgement_from_before_a_restore():
    cluster, leader, (b, c, d, e) = start_cluster(5)
    image = b.disk.image
    cluster.partition([leader], [c, d, e])
    entry = leader.replica.propose(b"acknowledged by b")
    cluster.run_for(50)
    assert entry in b.disk.image.entries

    cluster.partition([leader], [b])
    b.restore_disk(image)
    b.start()
    cluster.wait_until(lambda: b.replica.is_recovered, "recovery")
    assert entry not in b.disk.image.entries

    cluster.network.heal()
    cluster.partition([leader], [b, d, e])
    cluster.wait_until(lambda: entry in c.disk.image.entries, "acknowledgement")
    cluster.run_for(50)
    assert leader.replica.is_leader
    assert leader.replica.commit_index < entry.index


def test_old_disk_that_remembers_retired_operators_recovers_against_the_newest_membership():
    cluster, leader, (b, c) = start_cluster(3)
    image = leader.disk.image
    successors = [replace_operator(cluster, b), replace_operator(cluster, c)]
    entry = cluster.commit_payload(b"unknown to the retired operators")

    # Both retired operators answer, which would be a quorum of the remembered membership.
    cluster.partition([leader], successors)
    leader.restore_disk(image)
    leader.start()
    cluster.run_for(5000)
    assert not leader.replica.is_recovered

    cluster.crash([b, c])
    cluster.network.heal()
    cluster.wait_for_convergence()
    assert leader.replica.get_hash(entry.index) == entry.hash


@pytest.mark.parametrize(("operator_count", "wiped_count"), [(1, 1), (3, 3), (3, 2), (5, 3)])
def test_wiped_majority_does_not_look_like_a_first_boot(operator_count, wiped_count):
    cluster, _, _ = start_cluster(operator_count)
    cluster.crash(cluster.members)
    for operator in cluster.members[:wiped_count]:
        operator.restore_disk(EMPTY_IMAGE)
    cluster.start()
    cluster.run_for(10_000)
    for operator in cluster.members:
        assert not operator.replica.is_recovered
        assert "a majority of disks is lost" in operator.replica.get_status().recovery_detail


def test_disk_of_another_ledger_is_refused():
    cluster = Cluster(3)
    operator = cluster.members[0]
    operator.restore_disk(Cluster(3, genesis_payload=b"other").members[0].disk.image)
    with pytest.raises(StorageError, match="genesis hash"):
        operator.start()


def test_messages_of_another_ledger_are_ignored():
    _, leader, (follower, _) = start_cluster(3)
    other_cluster = Cluster(3, genesis_payload=b"other")
    messages = record_messages(other_cluster)
    other_cluster.start()
    for _ in range(3):
        restart_operator(other_cluster.wait_for_leader())
    assert messages[-1][2].term > leader.replica.term
    for _, _, message in messages:
        leader.replica.receive(follower.name, message, leader.now_ms)
    assert leader.replica.is_leader


def test_total_power_loss_needs_every_operator():
    cluster, _, _ = start_cluster(5)
    entry = cluster.commit_payload(b"saved")
    cluster.crash(cluster.members)
    *early, late = cluster.members
    cluster.start(early)
    cluster.run_for(5000)
    assert {operator.replica.get_status().waiting_for for operator in early} == {(late.name,)}
    late.start()
    assert cluster.wait_for_leader().replica.get_hash(entry.index) == entry.hash


def test_forgotten_higher_incarnation_causes_another_recovery():
    cluster, leader, (restored, witness, *others) = start_cluster(5)
    image = restored.disk.image
    cluster.partition([restored, witness], [leader, *others])
    for _ in range(3):
        restart_operator(restored)
        cluster.run_for(30)
    cluster.network.heal()
    cluster.partition([witness], [leader, restored, *others])
    restored.restore_disk(image)
    restored.start()
    cluster.wait_for_convergence([restored])

    cluster.network.heal()
    cluster.run_for(1000)
    cluster.crash(others)
    assert cluster.commit_payload(b"needs the restored operator") in restored.disk.image.entries

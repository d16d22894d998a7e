import itertools

import msgspec
import pytest

from choiceledger.consensus.messages import (
    MAX_BATCH_BYTES,
    MAX_IN_FLIGHT_BYTES,
    AppendAccepted,
    AppendRequest,
)
from choiceledger.consensus.storage import StorageError
from tests.consensus.helpers import record_messages, start_cluster
from tests.deterministic.cluster import Cluster
from tests.deterministic.disk import EMPTY_IMAGE, PowerLossError


def test_leader_sends_before_its_own_write():
    cluster, leader, followers = start_cluster(3)
    messages = record_messages(cluster)
    sent_counts = []
    leader.disk.inject_write_fault = lambda: sent_counts.append(len(messages))
    leader.handle_event(leader.replica.propose, b"entry")
    assert sent_counts[0] == len(followers)


def test_every_operator_learns_a_commit_after_three_network_delays():
    cluster, leader, _ = start_cluster(5)
    leader.handle_event(leader.replica.propose, b"entry")
    cluster.run_for(3 * cluster.network.conditions.latency_ms + 0.01)
    assert {o.replica.commit_index for o in cluster.members} == {leader.replica.last_index}


def test_only_entries_and_their_commit_cause_writes():
    cluster, leader, followers = start_cluster(3)
    write_counts = [len(operator.disk.history) for operator in cluster.members]
    leader.replica.propose(b"first")
    leader.replica.propose(b"second")
    followers[0].request_read()
    cluster.run_for(400)
    assert [len(o.disk.history) - 1 for o in cluster.members] == write_counts
    cluster.run_for(3000)
    assert [len(o.disk.history) - 2 for o in cluster.members] == write_counts
    assert {o.disk.image.state.commit_index for o in cluster.members} == {leader.replica.last_index}


def test_uncommitted_entries_of_a_deposed_leader_are_replaced():
    cluster, leader, followers = start_cluster(3)
    cluster.partition([leader], followers)
    lost_entries = [leader.replica.propose(b"lost") for _ in range(10)]
    cluster.wait_until(lambda: cluster.find_leader() in followers, "new leader")
    entry = cluster.commit_payload(b"kept")
    cluster.network.heal()
    cluster.wait_for_convergence()
    assert leader.disk.image.entries[-1] == entry
    assert not set(lost_entries) & set(leader.disk.image.entries)


def test_entry_of_an_earlier_term_does_not_commit_by_replica_count():
    cluster, leader, followers = start_cluster(3)
    cluster.network.block([follower.name for follower in followers], [leader.name])
    old_entry = leader.replica.propose(bytes(MAX_BATCH_BYTES))
    cluster.run_for(50)
    leader.crash()

    def drop_new_entries(sender_name, recipient_name, message):
        return not (isinstance(message.body, AppendRequest) and message.body.entries)

    cluster.filter_message = drop_new_entries
    successor = cluster.wait_until(cluster.find_leader, "leader")
    cluster.run_for(500)
    assert all(old_entry in operator.disk.image.entries for operator in cluster.members)
    assert successor.replica.commit_index < old_entry.index


@pytest.mark.parametrize("is_wiped", [False, True])
def test_catch_up_is_pipelined_in_bounded_frames(is_wiped):
    cluster, leader, (follower, other) = start_cluster(3)
    cluster.partition([follower], [leader, other])
    for _ in range(400):
        leader.replica.propose(bytes(50_000))
    cluster.wait_for_leader()
    if is_wiped:
        follower.restore_disk(EMPTY_IMAGE)
        follower.start()
    bytes_by_time = {}

    def measure_frame(sender_name, recipient_name, message):
        frame_bytes = len(msgspec.msgpack.encode(message))
        assert frame_bytes < MAX_BATCH_BYTES + 1000
        if frame_bytes > 1000:
            now_ms = cluster.scheduler.now_ms
            bytes_by_time[now_ms] = bytes_by_time.get(now_ms, 0) + frame_bytes
        return True

    cluster.filter_message = measure_frame
    cluster.network.heal()
    cluster.wait_for_convergence()
    assert len(bytes_by_time) == 5, "20 MB takes five windows"
    assert max(bytes_by_time.values()) < MAX_IN_FLIGHT_BYTES + MAX_BATCH_BYTES


def test_failed_write_is_not_acknowledged():
    cluster, leader, (follower, other) = start_cluster(3)
    other.crash()

    def fail_write():
        raise StorageError("disk is full")

    follower.disk.inject_write_fault = fail_write
    messages = record_messages(cluster)
    entry = leader.replica.propose(b"entry")
    with pytest.raises(StorageError):
        cluster.run_for(50)
    with pytest.raises(StorageError):
        follower.flush()
    accepted = [m.body for _, _, m in messages if isinstance(m.body, AppendAccepted)]
    assert all(reply.match_index < entry.index for reply in accepted)


def run_with_power_loss(fault_index: int) -> bool:
    """Cut one operator's power before or after one write. Return whether that write occurred."""
    cluster = Cluster(3)
    call_indexes = itertools.count()
    for operator in cluster.members:

        def inject_fault(operator=operator):
            if next(call_indexes) == fault_index:
                cluster.scheduler.schedule(30, operator.start)
                raise PowerLossError

        operator.disk.inject_write_fault = inject_fault
    cluster.start()
    for _ in range(2):
        leader = cluster.wait_for_leader()
        leader.handle_event(leader.replica.propose, b"entry")
        cluster.run_for(100)
        cluster.wait_for_convergence()
        leader.restore_disk(EMPTY_IMAGE)
        leader.start()
    cluster.wait_for_leader()
    cluster.wait_for_convergence()
    return next(call_indexes) > fault_index


def test_power_loss_at_every_write_keeps_the_invariants():
    fault_count = next(index for index in itertools.count() if not run_with_power_loss(index))
    assert fault_count > 60

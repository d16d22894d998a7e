from choiceledger.consensus.messages import AppendRequest, ReadRequest
from choiceledger.consensus.timing import READ_TIMEOUT_MS
from tests.consensus.helpers import record_messages, start_cluster


def test_every_operator_reads_the_latest_commit():
    cluster, _, _ = start_cluster(5)
    entry = cluster.commit_payload(b"entry")
    read_ids = {operator: operator.request_read() for operator in cluster.members}
    cluster.run_for(5)
    assert [o.read_results[read_id] for o, read_id in read_ids.items()] == [entry.index] * 5


def test_reads_of_one_flush_share_one_request():
    cluster, _, (follower, _) = start_cluster(3)
    follower.flush_delay_ms = 1
    messages = record_messages(cluster)
    read_ids = [follower.request_read() for _ in range(100)]
    cluster.run_for(10)
    assert list(follower.read_results) == read_ids
    assert sum(isinstance(message.body, ReadRequest) for _, _, message in messages) == 1


def test_paused_leader_that_wakes_serves_no_stale_read():
    cluster, leader, followers = start_cluster(3)
    leader.pause()
    cluster.partition([leader], followers)
    cluster.commit_payload(b"newer")
    leader.resume()
    assert leader.replica.is_leader
    read_id = leader.request_read()
    cluster.run_for(READ_TIMEOUT_MS + 25)
    assert leader.read_results == {read_id: None}


def test_new_leader_answers_only_after_committing_in_its_term():
    cluster, leader, _ = start_cluster(3)
    leader.crash()
    cluster.filter_message = lambda _sender, _recipient, message: (
        not (isinstance(message.body, AppendRequest) and message.body.entries)
    )
    successor = cluster.wait_until(cluster.find_leader, "leader")
    read_id = successor.request_read()
    cluster.run_for(300)
    assert read_id not in successor.read_results
    cluster.filter_message = lambda *_: True
    cluster.run_for(300)
    assert successor.read_results[read_id] == successor.replica.last_index


def test_lost_read_request_is_retried():
    cluster, leader, (follower, _) = start_cluster(3)
    cluster.network.block([follower.name], [leader.name])
    read_id = follower.request_read()
    cluster.network.heal()
    cluster.run_for(200)
    assert follower.read_results[read_id] == leader.replica.commit_index

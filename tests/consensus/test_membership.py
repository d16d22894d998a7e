import pytest

from choiceledger.consensus.membership import MembershipError
from tests.consensus.helpers import change_members, replace_operator, start_cluster
from tests.deterministic.cluster import create_member


@pytest.mark.parametrize("operator_count", [3, 5, 7])
def test_dead_operator_is_replaced(operator_count):
    cluster, leader, (dead, *_) = start_cluster(operator_count)
    entry = cluster.commit_payload(b"before")
    dead.crash()
    successor = replace_operator(cluster, dead)
    assert successor.replica.get_hash(entry.index) == entry.hash
    assert successor.replica.membership.epoch == 3
    assert dead.name not in [member.name for member in leader.replica.peers]
    leader.crash()
    cluster.commit_payload(b"after")


def test_single_operator_grows_to_five():
    cluster, _, _ = start_cluster(1)
    for _ in range(4):
        operator = cluster.create_operator()
        operator.start()
        change_members(cluster, [*cluster.members, operator])
        cluster.wait_for_convergence()
    cluster.crash(cluster.members[:2])
    cluster.commit_payload(b"without the founder")


def test_removed_leader_steps_down_and_does_not_campaign():
    cluster, leader, followers = start_cluster(3)
    change_members(cluster, followers)
    assert not leader.replica.is_leader
    successor = cluster.wait_for_leader()
    term = successor.replica.term
    cluster.run_for(10_000)
    assert successor in followers
    assert successor.replica.term == term


def test_addition_needs_a_majority_of_the_earlier_membership():
    cluster, leader, (other,) = start_cluster(2)
    joiner = cluster.create_operator()
    joiner.start()
    cluster.wait_for_convergence([joiner])
    other.pause()
    entry = leader.replica.propose_membership(
        [*leader.replica.membership.members, create_member(joiner.name)]
    )
    cluster.run_for(3000)
    assert entry in joiner.disk.image.entries
    assert not cluster.is_committed(entry)
    other.resume()
    cluster.wait_until(lambda: cluster.is_committed(entry), "commit")


def test_one_flush_commits_an_addition_and_then_counts_only_the_new_membership():
    cluster, leader, (other,) = start_cluster(2)
    joiner, held_messages = cluster.create_operator(), []
    joiner.start()
    cluster.wait_for_convergence([joiner])
    cluster.filter_message = lambda sender_name, _recipient_name, message: (
        sender_name != other.name or held_messages.append(message)
    )
    addition = leader.replica.propose_membership(
        [*leader.replica.membership.members, create_member(joiner.name)]
    )
    cluster.run_for(200)
    other.pause()
    entry = leader.replica.propose(b"without the other founder")
    cluster.run_for(200)
    assert not cluster.is_committed(addition)

    for message in held_messages:
        leader.replica.receive(other.name, message, leader.now_ms)
    leader.replica.propose(b"unwritten, so the flush advances the commit index twice")
    leader.flush()
    assert cluster.is_committed(entry)
    assert entry not in other.disk.image.entries


@pytest.mark.parametrize(
    ("names", "expected_message"),
    [("", "at least one"), ("ABCC", "distinct"), ("ABC", "exactly one"), ("ABD", "exactly one")],
)
def test_invalid_change_is_refused(names, expected_message):
    _, leader, _ = start_cluster(3)
    with pytest.raises(MembershipError, match=expected_message):
        leader.replica.propose_membership([create_member(name) for name in names])


def test_second_change_waits_for_the_first():
    _, leader, _ = start_cluster(3)
    leader.replica.propose_membership([create_member(name) for name in "ABCD"])
    with pytest.raises(MembershipError, match="in progress"):
        leader.replica.propose_membership([create_member(name) for name in "ABCDE"])


def test_change_that_would_stop_the_ledger_is_refused():
    cluster, leader, (dead, _) = start_cluster(3)
    dead.crash()
    cluster.run_for(1000)
    for names in ("ABCD", [leader.name, dead.name]):
        with pytest.raises(MembershipError, match=f"remove {dead.name} first"):
            leader.replica.propose_membership([create_member(name) for name in names])

import pytest

from choiceledger.consensus.log import ForkError
from choiceledger.consensus.membership import MembershipError
from choiceledger.consensus.timing import RECOVERY_TIMEOUT_MS
from tests.consensus.helpers import restart_operator, start_cluster
from tests.deterministic.disk import EMPTY_IMAGE


def force_recovery_of(survivors):
    for operator in survivors:
        operator.start()
        operator.force_recovery([survivor.name for survivor in survivors])


@pytest.mark.parametrize("operator_count", [3, 5, 7])
def test_forced_recovery_of_a_majority_commits_a_new_epoch(operator_count):
    cluster, _, followers = start_cluster(operator_count)
    entry = cluster.commit_payload(b"saved")
    cluster.crash(cluster.members)
    force_recovery_of(followers[: operator_count // 2 + 1])
    replica = cluster.wait_for_leader().replica
    assert replica.get_hash(entry.index) == entry.hash
    assert (replica.membership.epoch, replica.membership.recovery_count) == (2, 1)


def test_forced_recovery_works_beside_an_operator_that_never_stopped():
    cluster, leader, (restarted, dead) = start_cluster(3)
    cluster.crash([restarted, dead])
    force_recovery_of([leader, restarted])
    cluster.wait_until(lambda: cluster.log.memberships[-1].recovery_count == 1, "vouched epoch")


def test_forced_recovery_needs_a_majority_of_disks_that_are_not_empty():
    cluster, _, _ = start_cluster(3)
    a, b, c = cluster.members
    c.crash()
    b.restore_disk(EMPTY_IMAGE)
    restart_operator(a)
    with pytest.raises(MembershipError, match="at least 2 of the 3"):
        a.force_recovery(["A"])
    with pytest.raises(MembershipError, match="Z: not an operator"):
        a.force_recovery(["A", "Z"])
    a.force_recovery(["A", "B"])
    b.start()
    cluster.run_for(5000)
    assert not a.replica.is_recovered
    for operator in (a, b):
        with pytest.raises(MembershipError, match="B: its ledger is empty"):
            operator.force_recovery(["A", "B"])


def start_forced_recovery_of_old_disks():
    """Let survivors[0] get a report from the only holder of a commit, then partition that holder.

    survivors[1] has not started, so its first report completes the first round.
    """
    cluster, holder, survivors = start_cluster(3)
    images = [operator.disk.image for operator in survivors]
    entry = cluster.commit_payload(b"revocation")
    cluster.crash(cluster.members)
    for operator, image in zip(survivors, images, strict=True):
        operator.restore_disk(image)
    cluster.start([holder, survivors[0]])
    cluster.run_for(300)
    cluster.partition([holder], survivors)
    return cluster, holder, survivors, entry


def test_forced_recovery_during_the_second_round_keeps_a_commit_reported_in_the_first():
    cluster, _, survivors, entry = start_forced_recovery_of_old_disks()
    force_recovery_of(survivors)
    cluster.run_for(RECOVERY_TIMEOUT_MS * 2 / 3)
    cluster.network.heal()
    assert cluster.wait_for_leader().replica.get_hash(entry.index) == entry.hash
    cluster.wait_for_convergence()


def test_forced_recovery_completes_when_an_operator_stops_after_its_first_report():
    cluster, holder, survivors, _ = start_forced_recovery_of_old_disks()
    holder.crash()
    cluster.forget_commits()
    force_recovery_of(survivors)
    cluster.wait_until(lambda: cluster.log.memberships[-1].recovery_count == 1, "vouched epoch")


def fork_by_forced_recovery(has_absent_commits: bool):
    """Return a vouched cluster, and an absent operator with a longer log of later terms."""
    cluster, _, _ = start_cluster(3)
    images = {operator: operator.disk.image for operator in cluster.members}
    commit_index = cluster.log.commit_index
    if has_absent_commits:
        for _ in range(3):
            restart_operator(cluster.wait_for_leader())
    absent = cluster.wait_for_leader()
    cluster.wait_for_convergence()
    survivors = cluster.get_followers(absent)
    cluster.crash(survivors)
    for _ in range(20):
        absent.handle_event(absent.replica.propose, b"conflicting")
    absent.pause()
    cluster.partition([absent], survivors)

    cluster.forget_commits()
    for survivor in survivors:
        survivor.restore_disk(images[survivor])
    force_recovery_of(survivors)
    assert cluster.commit_payload(b"vouched").index == commit_index + 2
    cluster.network.heal()
    return cluster, absent


@pytest.mark.parametrize("is_restarted", [False, True])
def test_longer_uncommitted_log_yields_to_the_recovered_ledger(is_restarted):
    cluster, absent = fork_by_forced_recovery(has_absent_commits=False)
    if is_restarted:
        restart_operator(absent)
    absent.resume()
    cluster.wait_for_convergence()
    assert list(absent.disk.image.entries) == cluster.log.entries


@pytest.mark.parametrize("is_restarted", [False, True])
def test_operator_with_commits_that_the_recovered_ledger_lacks_stops_and_keeps_them(is_restarted):
    cluster, absent = fork_by_forced_recovery(has_absent_commits=True)
    leader, entries = cluster.find_leader(), absent.disk.image.entries
    absent.check_replica = lambda: None
    if is_restarted:
        restart_operator(absent)
    absent.resume()
    with pytest.raises(ForkError, match="restart the operator without it"):
        cluster.run_for(5000)
    assert absent.disk.image.entries == entries
    assert leader.replica.is_leader

    absent.restore_disk(EMPTY_IMAGE)
    absent.start()
    cluster.wait_for_convergence()
    assert list(absent.disk.image.entries) == cluster.log.entries

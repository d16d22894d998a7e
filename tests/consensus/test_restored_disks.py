"""Restored backups, old disk images and repeated forced recoveries."""

import pytest

from choiceledger.consensus.forced_recovery import MAX_RECOVERY_NUMBER, is_restored_term
from choiceledger.consensus.log import ForkError
from choiceledger.consensus.membership import MembershipError
from choiceledger.consensus.timing import FORCED_RECOVERY_TIMEOUT_MS, UNKNOWN_OPERATOR_TIMEOUT_MS
from tests.consensus.helpers import (
    replace_operator,
    restart_operator,
    start_cluster,
)
from tests.consensus.restored_disks import (
    check_restored_minority_waits,
    force_recovery_of,
    grow_cluster,
    restore_disks,
)
from tests.deterministic.restore_run import create_backup


@pytest.mark.parametrize("is_backup", [True, False])
def test_restored_minority_does_not_recover_from_a_retired_operator(is_backup):
    cluster, _, _ = start_cluster(3)
    a, b, retired = cluster.members
    image = create_backup(a) if is_backup else a.disk.image
    replace_operator(cluster, retired)
    grow_cluster(cluster, 5)
    check_restored_minority_waits(cluster, [a, b], image)


@pytest.mark.parametrize("is_backup", [True, False])
def test_restored_founders_of_seven_do_not_recover_from_one_another(is_backup):
    cluster, leader, _ = start_cluster(3)
    founders, image = cluster.members, create_backup(leader) if is_backup else leader.disk.image
    # A backup's mark must suffice. An image is recognized only by its lease.
    grow_cluster(cluster, 7, is_forced=is_backup)
    check_restored_minority_waits(cluster, founders, image)


def test_disk_images_of_the_founders_wait_until_the_other_operators_have_redialled():
    cluster, leader, _ = start_cluster(3)
    founders, image = cluster.members, leader.disk.image
    grow_cluster(cluster, 7)
    cluster.partition(founders, cluster.members[3:])
    for founder in founders:
        founder.contact_timeout_ms = UNKNOWN_OPERATOR_TIMEOUT_MS
    restore_disks(founders, image)
    cluster.run_for(1500)
    cluster.network.heal()
    cluster.wait_for_convergence()
    assert {len(founder.replica.membership.members) for founder in founders} == {7}

    cluster.crash(cluster.members)
    cluster.start()
    cluster.commit_payload(b"after a power cut")


@pytest.mark.parametrize("operator_count", [1, 3, 5])
def test_backups_on_every_operator_need_a_forced_recovery_even_after_restarts(operator_count):
    cluster, leader, _ = start_cluster(operator_count)
    restore_disks(cluster.members, create_backup(leader))
    for _ in range(2):
        cluster.run_for(5000)
        for operator in cluster.members:
            assert "are backups" in operator.replica.get_status().recovery_detail
            restart_operator(operator)
    force_recovery_of(cluster.members, 77)
    assert is_restored_term(cluster.commit_payload(b"after the vouch").term)
    assert [membership.recovery_count for membership in cluster.log.memberships] == [0, 77]

    cluster.wait_for_convergence()
    cluster.crash(cluster.members)
    cluster.start()
    cluster.commit_payload(b"a power cut needs no second vouch")


def test_forced_recovery_of_an_intact_majority_is_not_marked_as_restored():
    cluster, leader, followers = start_cluster(3)
    backup = create_backup(leader)
    entry = cluster.commit_payload(b"revocation")
    cluster.wait_for_convergence()
    cluster.crash(cluster.members)
    restore_disks([leader], backup)
    cluster.start()
    cluster.run_for(1000)
    force_recovery_of(followers, 77)
    assert not is_restored_term(cluster.commit_payload(b"after the vouch").term)
    cluster.wait_for_convergence()
    assert entry in leader.disk.image.entries


def test_second_forced_recovery_of_one_backup_outranks_the_first():
    cluster, absent, survivors = start_cluster(3)
    backup = create_backup(absent)
    restore_disks(cluster.members, backup)
    force_recovery_of(cluster.members, 100)
    for _ in range(3):
        restart_operator(cluster.wait_for_leader())
    cluster.wait_for_leader()
    cluster.wait_for_convergence()

    absent.crash()
    cluster.forget_commits()
    restore_disks(survivors, backup)
    force_recovery_of(survivors, 200)
    entry = cluster.commit_payload(b"confirmed after the second vouch")
    absent.check_replica = lambda: None
    absent.start()
    with pytest.raises(ForkError):
        cluster.run_for(5000)
    absent.crash()
    cluster.commit_payload(b"the survivors continue")
    assert all(entry in operator.disk.image.entries for operator in survivors)


def test_returning_operator_with_later_incarnations_does_not_undo_a_forced_recovery():
    cluster, _, _ = start_cluster(5)
    *survivors, returning, _ = cluster.members
    backup = create_backup(returning)
    for operator in survivors * 3:
        restart_operator(operator)
        cluster.wait_for_convergence()
    cluster.commit_payload(b"lost")
    cluster.run_for(200)
    cluster.crash(cluster.members)
    cluster.forget_commits()
    restore_disks(survivors, backup)
    force_recovery_of(survivors, 100)
    cluster.commit_payload(b"after the vouch")

    returning.check_replica = lambda: None
    returning.start()
    with pytest.raises(ForkError):
        cluster.run_for(5000)
    returning.crash()
    cluster.commit_payload(b"without a second vouch")
    assert all(operator.replica.is_recovered for operator in survivors)


@pytest.mark.parametrize("is_backup", [True, False])
def test_returning_operator_keeps_its_last_commit(is_backup):
    """Against a backup, it does so even if it stopped before it stored the commit index."""
    cluster, absent, survivors = start_cluster(3)
    image = create_backup(absent) if is_backup else absent.disk.image
    entry = cluster.commit_payload(b"revocation")
    cluster.run_for(0 if is_backup else 1000)
    cluster.crash(cluster.members)
    cluster.forget_commits()
    restore_disks(survivors, image)
    force_recovery_of(survivors, 100)
    cluster.commit_payload(b"after the vouch")
    absent.check_replica = lambda: None
    absent.start()
    with pytest.raises(ForkError, match=f"committed entry {entry.index} on this disk"):
        cluster.run_for(5000)
    assert entry in absent.disk.image.entries


def test_forced_recovery_of_an_operator_that_does_not_report_lapses():
    cluster, leader, (late, _) = start_cluster(3)
    cluster.crash(cluster.members)
    leader.start()
    leader.force_recovery([leader.name, late.name])
    cluster.run_for(FORCED_RECOVERY_TIMEOUT_MS + 100)
    late.start()
    cluster.run_for(5000)
    assert not leader.replica.is_recovered


def test_recovery_number_that_overflows_the_term_is_refused():
    cluster, leader, _ = start_cluster(3)
    restart_operator(leader)
    with pytest.raises(MembershipError, match="check the clock"):
        leader.replica.force_recovery(cluster.log.memberships[-1].names, MAX_RECOVERY_NUMBER + 1)


@pytest.mark.parametrize("is_forced", [False, True])
def test_intact_majority_waits_after_a_power_cut_for_the_last_operator_or_a_forced_recovery(
    is_forced,
):
    """A restarted disk may be an old image, and the absent operator the only other holder."""
    cluster, leader, followers = start_cluster(3)
    entry = cluster.commit_payload(b"revocation")
    cluster.crash(cluster.members)
    cluster.start(followers)
    cluster.run_for(30_000)
    assert not any(operator.replica.is_recovered for operator in followers)
    force_recovery_of(followers, 1) if is_forced else leader.start()
    cluster.commit_payload(b"after the power cut")
    cluster.wait_for_convergence(followers)
    assert all(entry in operator.disk.image.entries for operator in followers)

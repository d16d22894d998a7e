"""Leases tell old disk images from a power cut, and delay the changes that would outrun them."""

import itertools

import msgspec
import pytest

from choiceledger.consensus.leases import LEASE_DURATION_HOURS, MINORITY_DELAY_MS
from choiceledger.consensus.membership import MembershipError
from choiceledger.consensus.messages import RecoveryReport
from tests.consensus.helpers import change_members, replace_operator, start_cluster
from tests.consensus.restored_disks import (
    check_restored_minority_waits,
    force_recovery_of,
    grow_cluster,
)
from tests.deterministic.cluster import create_member
from tests.deterministic.disk import EMPTY_IMAGE, DiskImage

HOUR_MS = 3_600_000


def start_leased_cluster(operator_count):
    cluster, _, _ = start_cluster(operator_count)
    cluster.run_for(1000)
    return cluster


def propose_names(cluster, names, **options):
    cluster.run_for(200)
    members = [create_member(name) for name in names]
    return cluster.wait_for_leader().replica.propose_membership(members, **options)


def cut_power(cluster, duration_ms):
    cluster.crash(cluster.members)
    cluster.skipped_ms += duration_ms
    cluster.start(cluster.members)


@pytest.mark.parametrize(("founder_count", "operator_count"), [(1, 2), (2, 4), (3, 6)])
def test_founders_become_a_minority_only_after_their_leases(founder_count, operator_count):
    cluster = start_leased_cluster(founder_count)
    grow_cluster(cluster, operator_count, is_forced=False)
    assert cluster.skipped_ms == 0
    names = [*cluster.log.memberships[-1].names, "Z"]
    with pytest.raises(MembershipError, match="in 25 h, or pass --vouch"):
        propose_names(cluster, names)
    cluster.skipped_ms += LEASE_DURATION_HOURS * HOUR_MS
    cluster.run_for(1000)
    cut_power(cluster, 0)
    with pytest.raises(MembershipError, match="in 1 h"):
        propose_names(cluster, names)
    cluster.skipped_ms += HOUR_MS
    assert propose_names(cluster, names).membership.names == tuple(names)


def test_forced_recovery_lets_the_founders_become_a_minority_at_once():
    cluster = start_leased_cluster(1)
    grow_cluster(cluster, 2)
    assert propose_names(cluster, "ABZ", is_forced=True)


def test_second_replacement_of_a_day_is_refused_before_its_removal():
    cluster = start_leased_cluster(3)
    replace_operator(cluster, cluster.members[2])
    with pytest.raises(MembershipError, match="earlier membership A, B would become a minority"):
        propose_names(cluster, "AD", successor_name="E")
    assert cluster.wait_for_leader().replica.membership.names == tuple("ABD")


def upgrade_operator(operator):
    state, entries = operator.disk.image
    state = msgspec.structs.replace(state, lease_time_ms=None, epoch_times_ms=None)
    operator.crash()
    operator.restore_disk(DiskImage(state, entries))
    operator.start()


def exchange_epoch_times(operators):
    for sender, recipient in itertools.permutations(operators, 2):
        recipient.replica.lease.merge_epoch_times(sender.replica.lease.epoch_times_ms)


@pytest.mark.parametrize("late_index", range(3))
def test_late_upgrade_does_not_shorten_the_wait_for_leases(late_index):
    cluster = start_leased_cluster(3)
    cluster.skipped_ms += 2 * MINORITY_DELAY_MS
    replace_operator(cluster, cluster.members[2])
    cluster.run_for(1000)
    upgrade_operator(cluster.members[late_index])
    cluster.run_for(5000)
    exchange_epoch_times(cluster.members)
    with pytest.raises(MembershipError, match=r"earlier membership A, B .* in 25 h"):
        propose_names(cluster, "AD", successor_name="E")
    cluster.skipped_ms += MINORITY_DELAY_MS
    assert propose_names(cluster, "AD", successor_name="E")


def test_disk_rebuilt_after_an_upgrade_does_not_start_a_wait_for_leases():
    cluster = start_leased_cluster(3)
    cluster.skipped_ms += 2 * MINORITY_DELAY_MS
    replace_operator(cluster, cluster.members[2])
    cluster.run_for(1000)
    for operator in cluster.members:
        upgrade_operator(operator)
        cluster.run_for(5000)
    rebuilt = cluster.members[0]
    rebuilt.crash()
    rebuilt.restore_disk(EMPTY_IMAGE)
    rebuilt.start()
    cluster.run_for(5000)
    exchange_epoch_times(cluster.members)
    assert list(rebuilt.replica.lease.epoch_times_ms.values()) == [0]
    assert propose_names(cluster, "AD", successor_name="E")


def test_memberships_that_ended_under_an_earlier_release_are_not_waited_for():
    cluster = start_leased_cluster(3)
    replace_operator(cluster, cluster.members[2])
    cluster.run_for(1000)
    for operator in cluster.members:
        state, entries = operator.disk.image
        state = msgspec.structs.replace(state, lease_time_ms=None, epoch_times_ms=None)
        operator.restore_disk(DiskImage(state, entries))
    cut_power(cluster, MINORITY_DELAY_MS)
    assert propose_names(cluster, "AD", successor_name="E")


def test_every_operator_may_change_its_address_on_one_day():
    cluster = start_leased_cluster(3)
    for operator in cluster.members:
        others = [each for each in cluster.members if each is not operator]
        entry = propose_names(cluster, [each.name for each in others], successor_name=operator.name)
        cluster.wait_until(lambda entry=entry: cluster.is_committed(entry), "removal")
        change_members(cluster, [*others, operator], is_forced=False)
        cluster.wait_for_convergence()
    assert cluster.skipped_ms == 0


@pytest.mark.parametrize("operator_count", [1, 2, 3, 5])
def test_power_cut_needs_a_forced_recovery_only_after_the_leases(operator_count):
    cluster = start_leased_cluster(operator_count)
    for _ in range(3):
        cluster.skipped_ms += 30 * HOUR_MS
        cluster.run_for(1000)
        cut_power(cluster, 23 * HOUR_MS)
        entry = cluster.commit_payload(b"without a vouch")
    cluster.run_for(1000)
    cut_power(cluster, MINORITY_DELAY_MS)
    cluster.run_for(5000)
    for operator in cluster.members:
        assert "no leader for over 24 h" in operator.replica.get_status().recovery_detail
    force_recovery_of(cluster.members, 77)
    cluster.commit_payload(b"after the vouch")
    assert cluster.is_committed(entry)
    cluster.run_for(1000)
    cut_power(cluster, HOUR_MS)
    cluster.commit_payload(b"without a second vouch")


@pytest.mark.parametrize(("operator_count", "wiped_count"), [(2, 1), (3, 1), (4, 2)])
def test_forced_recovery_of_all_operators_may_include_empty_disks(operator_count, wiped_count):
    """Half of the disks are no majority, so no other forced recovery would end the wait."""
    cluster = start_leased_cluster(operator_count)
    entry = cluster.commit_payload(b"revocation")
    cluster.wait_for_convergence()
    for operator in cluster.members[:wiped_count]:
        operator.restore_disk(EMPTY_IMAGE)
    cut_power(cluster, MINORITY_DELAY_MS)
    cluster.run_for(2000)
    assert not any(operator.replica.is_recovered for operator in cluster.members[wiped_count:])
    force_recovery_of(cluster.members, 77)
    cluster.commit_payload(b"after the vouch")
    cluster.wait_for_convergence()
    assert all(entry in operator.disk.image.entries for operator in cluster.members)


@pytest.mark.parametrize(("count", "has_wrong_clock"), [(2, True), (3, False), (3, True)])
def test_one_expired_lease_does_not_block_the_recovery_from_a_power_cut(count, has_wrong_clock):
    cluster = start_leased_cluster(count)
    cluster.members[0].crash()
    if has_wrong_clock:
        cluster.members[0].clock_offset_ms = 10**10
    else:
        cluster.skipped_ms += 10**10
    cluster.run_for(5000)
    cut_power(cluster, HOUR_MS)
    cluster.commit_payload(b"without a vouch")


def test_images_without_a_lease_do_not_recover_from_one_another():
    """They report as a release without leases does, which omits that field."""
    cluster = start_leased_cluster(3)
    send_message = cluster.send_message

    def send_earlier_report(sender, recipient, message):
        if isinstance(message.body, RecoveryReport) and message.body.has_lease_expired is None:
            fields = msgspec.structs.astuple(message.body)[:-1]
            message = msgspec.structs.replace(message, body=("RecoveryReport", *fields))
        send_message(sender, recipient, message)

    founders, (state, entries) = cluster.members, cluster.members[0].disk.image
    grow_cluster(cluster, 7, is_forced=False)
    image = DiskImage(msgspec.structs.replace(state, lease_time_ms=None), entries)
    cluster.send_message = send_earlier_report
    check_restored_minority_waits(cluster, founders, image)

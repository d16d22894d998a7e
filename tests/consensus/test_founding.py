"""A first start after the initial lease needs an administrator, and cannot be repeated."""

import pytest

from choiceledger.consensus.entries import GENESIS_INDEX
from choiceledger.consensus.leases import MINORITY_DELAY_MS
from choiceledger.consensus.membership import MembershipError
from choiceledger.consensus.storage import DurableState
from tests.deterministic.cluster import Cluster
from tests.deterministic.disk import DiskImage


def start_late_cluster(operator_count):
    cluster = Cluster(operator_count)
    image = DiskImage(DurableState(commit_index=1, lease_time_ms=0), (cluster.genesis_entry,))
    for operator in cluster.members:
        operator.disk.image = image
    restart_late(cluster)
    return cluster, image


def restart_late(cluster):
    cluster.crash(cluster.members)
    cluster.skipped_ms += MINORITY_DELAY_MS
    cluster.start()
    cluster.run_for(3000)
    assert not any(each.replica.is_recovered for each in cluster.members)


def found_ledger(cluster, interval_ms=0):
    for operator in cluster.members:
        cluster.wait_until(lambda o=operator: o.replica.found_ledger(GENESIS_INDEX), "founding")
        cluster.run_for(interval_ms)


@pytest.mark.parametrize("interval_ms", [0, 3, 102, 2000])
@pytest.mark.parametrize("operator_count", [1, 2, 3, 5])
def test_late_founding_starts_the_ledger_without_a_forced_recovery(operator_count, interval_ms):
    cluster, _ = start_late_cluster(operator_count)
    found_ledger(cluster, interval_ms)
    cluster.commit_payload(b"first")
    cluster.wait_for_convergence()
    assert [(each.epoch, each.recovery_count) for each in cluster.log.memberships] == [(1, 0)]


@pytest.mark.parametrize("first_image_count", [0, 2, 3])
def test_images_of_a_founded_consortium_cannot_found_it_again(first_image_count):
    cluster, first_image = start_late_cluster(3)
    found_ledger(cluster)
    entry = cluster.commit_payload(b"first")
    cluster.wait_for_convergence()
    for operator in cluster.members[:first_image_count]:
        operator.restore_disk(first_image)
    restart_late(cluster)
    # Only the administrator's checkpoint shows that all three are old.
    known_index = entry.index if first_image_count == 3 else GENESIS_INDEX
    for operator in cluster.members:
        with pytest.raises(MembershipError, match="founded before"):
            operator.replica.found_ledger(known_index)
    cluster.run_for(3000)
    assert not any(each.replica.is_recovered for each in cluster.members)


def test_founding_waits_for_every_operator():
    cluster, _ = start_late_cluster(3)
    cluster.members[2].crash()
    cluster.run_for(3000)
    assert not any(each.replica.found_ledger(GENESIS_INDEX) for each in cluster.members[:2])

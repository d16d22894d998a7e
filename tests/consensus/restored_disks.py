"""Grows a cluster, and returns operators on old disks."""

from tests.consensus.helpers import (
    change_members,
)


def grow_cluster(cluster, operator_count, is_forced=True):
    while len(cluster.members) < operator_count:
        joiner = cluster.create_operator()
        joiner.start()
        change_members(cluster, [*cluster.members, joiner], is_forced)
        cluster.wait_for_convergence()


def restore_disks(operators, image):
    for operator in operators:
        operator.restore_disk(image)
        operator.start()


def force_recovery_of(survivors, number):
    for operator in survivors:
        operator.replica.force_recovery([survivor.name for survivor in survivors], number)


def check_restored_minority_waits(cluster, restored, image):
    entry = cluster.commit_payload(b"revocation")
    intact = [operator for operator in cluster.members if operator not in restored]
    cluster.partition(intact, [each for each in cluster.processes if each not in intact])
    restore_disks(restored, image)
    cluster.run_for(10_000)
    assert not any(operator.replica.is_recovered for operator in restored)
    cluster.network.heal()
    cluster.wait_for_convergence()
    assert all(entry in operator.disk.image.entries for operator in restored)

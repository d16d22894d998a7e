"""An operator's directory with a log."""

from benchmarks.cluster.ledger_history import LedgerHistory
from choiceledger.simulation.cluster import Workload, allocate_addresses, create_cluster


def create_history(directory):
    members, _ = allocate_addresses(1, 0)
    cluster = create_cluster(directory, Workload("", 0), members, [], [])
    history = LedgerHistory(cluster, "operator-0")
    for index in range(5):
        history.add_node(f"node-{index}")
    history.add_job("first", 1.0, (1, 1))
    return history, cluster.get_data_directory("operator-0")


def ignore_progress(applied_index, commit_index):
    pass

from choiceledger.consensus.leases import MINORITY_DELAY_MS
from choiceledger.consensus.membership import MembershipError
from choiceledger.consensus.messages import Message
from choiceledger.consensus.timing import HEARTBEAT_INTERVAL_MS
from tests.deterministic.cluster import Cluster, ReplicaProcess, create_member


def start_cluster(operator_count: int) -> tuple[Cluster, ReplicaProcess, list[ReplicaProcess]]:
    """Return an idle cluster, its leader and its followers."""
    cluster = Cluster(operator_count)
    cluster.start()
    leader = cluster.wait_for_leader()
    cluster.wait_for_convergence()
    return cluster, leader, cluster.get_followers(leader)


def record_messages(cluster: Cluster) -> list[tuple[str, str, Message]]:
    """Return a list that receives (sender, recipient, message) for everything sent from now on."""
    messages = []
    cluster.filter_message = lambda *record: messages.append(record) or True
    return messages


def restart_operator(operator: ReplicaProcess) -> None:
    operator.crash()
    operator.start()


def change_members(
    cluster: Cluster, operators: list[ReplicaProcess], is_forced: bool = True
) -> None:
    """Without is_forced, the time passes for which the leader refuses the change."""
    # The leader refuses a change until it has heard from the operator that joined last.
    cluster.run_for(2 * HEARTBEAT_INTERVAL_MS)
    members = [create_member(operator.name) for operator in operators]
    try:
        entry = cluster.wait_for_leader().replica.propose_membership(members, is_forced)
    except MembershipError as error:
        if "would become a minority" not in str(error):
            raise
        cluster.skipped_ms += MINORITY_DELAY_MS
        entry = cluster.wait_for_leader().replica.propose_membership(members)
    cluster.wait_until(lambda: cluster.is_committed(entry), "membership change")


def replace_operator(cluster: Cluster, retired: ReplicaProcess) -> ReplicaProcess:
    remaining = [operator for operator in cluster.members if operator is not retired]
    change_members(cluster, remaining)
    successor = cluster.create_operator()
    successor.start()
    change_members(cluster, [*remaining, successor])
    cluster.wait_for_convergence()
    return successor

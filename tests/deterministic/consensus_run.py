"""One seeded run of consensus alone: proposals and reads under faults, then progress."""

from collections import Counter

from choiceledger.consensus.messages import MAX_BATCH_BYTES
from tests.deterministic.cluster import Cluster
from tests.deterministic.faults import FaultInjector
from tests.deterministic.report import RunReport

FAULT_DURATION_MS = 15_000


def run_consensus_seed(operator_count: int, seed: int) -> RunReport:
    cluster = Cluster(operator_count, seed)
    scheduler, random = cluster.scheduler, cluster.scheduler.random
    mean_request_interval_ms = random.choice([20, 80, 400])
    large_payload_probability = random.choice([0, 0, 0, 0.05])

    def send_request() -> None:
        operator = random.choice(list(cluster.operators.values()))
        operator.request_read() if random.random() < 0.5 else propose_payload()
        scheduler.schedule(random.expovariate(1 / mean_request_interval_ms), send_request)

    def propose_payload() -> None:
        is_large = random.random() < large_payload_probability
        payload = random.randbytes(8) * (MAX_BATCH_BYTES // 8 if is_large else 1)
        # Every operator that believes that it leads gets the proposal, deposed ones included.
        for operator in cluster.operators.values():
            if operator.is_active and operator.replica.is_leader:
                operator.handle_event(operator.replica.propose, payload)

    def has_served_reads() -> bool:
        reads = {operator: operator.request_read() for operator in cluster.members}
        cluster.run_for(200)
        return all(operator.read_results.get(read_id) for operator, read_id in reads.items())

    faults = FaultInjector(cluster)
    for operator in cluster.processes:
        scheduler.schedule(random.expovariate(1 / 100), operator.start)
    send_request()
    faults.run_for(FAULT_DURATION_MS)

    commit_index = cluster.log.commit_index
    cluster.wait_until(lambda: cluster.log.commit_index > commit_index + 2, "new commit")
    cluster.wait_for_convergence()
    cluster.wait_until(has_served_reads, "read at every operator")
    operators = cluster.operators.values()
    confirmed_reads = [index for o in operators for index in o.read_results.values() if index]
    return RunReport.create(cluster, Counter(confirmed_reads=len(confirmed_reads)))

"""What a passing run did. The totals show that the runs exercise what they claim to check."""

from collections import Counter
from typing import NamedTuple, Self

from tests.deterministic.cluster import Cluster


class RunReport(NamedTuple):
    """Two runs of one seed give equal reports. final_hash covers the whole committed log."""

    final_hash: bytes
    counts: Counter[str]

    @classmethod
    def create(cls, cluster: Cluster, counts: Counter[str]) -> Self:
        log = cluster.log
        common_counts = Counter(
            events=cluster.scheduler.event_count,
            committed_entries=log.commit_index,
            terms_with_commits=len({entry.term for entry in log.entries[1:]}),
            process_starts=sum(process.start_count for process in cluster.processes),
            restored_disks=sum(operator.restore_count for operator in cluster.operators.values()),
            membership_changes=len(log.memberships) - 1,
            vouches=len({membership.recovery_count for membership in log.memberships}) - 1,
        )
        return cls(log.entries[-1].hash, common_counts + counts)

"""What an operator reports about itself. It is local state, so it needs no majority.

A field with a default is absent from the reports of release 0.1, which `status` must read during
a rolling upgrade.
"""

from collections.abc import Mapping
from enum import StrEnum

import msgspec

from choiceledger.api.health import Health, Observation, OperatorState
from choiceledger.consensus.replica import ReplicaRole
from choiceledger.transport.identity import Role

# The roles that may see every job's name, researcher and purpose, and every node's name.
MONITORING_ROLES = (Role.OPERATOR, Role.ADMINISTRATOR, Role.AUDITOR)


class OperatorReport(msgspec.Struct, frozen=True):
    """Public: it names no job, node or resident.

    Attributes:
        waiting_for, recovery_detail: the operators that recovery waits for, and why.
        members: each operator's HTTP address by name.
        ready_node_count, ready_resident_count, relay_count, slow_node_count: as last reported by
            a leader.
        job_counts: by state on the ledger, without the stalled and the queued jobs.
        outdated_names: the operators and relays that must be upgraded.
        operator_states: this operator's state, and each other member's from its heartbeats.
        health: the consortium's, as seen from this operator.
        is_fleet_known: false while no leader has reported the relays and the ready nodes.
        expected_relay_count: the relay addresses in this operator's credentials.
        has_clock_disagreement: the clocks that this operator hears do not determine the time.
        awaited_resident_count: the residents of revoked nodes who are neither moved nor retired.
        quarantined_count: the nodes, relays and operators that repeated faults have excluded.
        overdue_node_count: the nodes that send heartbeats but miss their deadlines.
        impairments: by operator, its `Impairment`.
    """

    name: str
    role: ReplicaRole
    term: int
    leader_name: str | None
    commit_index: int
    applied_index: int
    waiting_for: tuple[str, ...]
    recovery_detail: str
    members: dict[str, str]
    reachable_operators: tuple[str, ...]
    certificate_expires_at_ms: int
    relay_count: int
    registered_node_count: int
    ready_node_count: int
    resident_count: int
    ready_resident_count: int
    job_counts: dict[str, int]
    stalled_job_count: int = 0
    queued_job_count: int = 0
    slow_node_count: int = 0
    outdated_node_count: int = 0
    outdated_names: tuple[str, ...] = ()
    time_ms: int = 0
    operator_states: dict[str, OperatorState] = {}
    health: Health | None = None
    operator_links: dict[str, tuple[str, ...]] = {}
    is_fleet_known: bool = True
    expected_relay_count: int = 0
    has_clock_disagreement: bool = False
    awaited_resident_count: int = 0
    quarantined_count: int = 0
    overdue_node_count: int = 0
    impairments: dict[str, str] = {}

    def count_jobs(self) -> dict[str, int]:
        return self.job_counts | {
            "stalled": self.stalled_job_count,
            "queued": self.queued_job_count,
        }

    def create_observation(
        self,
        time_ms: int,
        operator_states: Mapping[str, OperatorState],
        certificate_expiry_times_ms: Mapping[str, int],
    ) -> Observation:
        """A member that operator_states lacks is unreachable."""
        return Observation(
            time_ms=time_ms,
            operator_states={
                name: operator_states.get(name, OperatorState.UNREACHABLE) for name in self.members
            },
            certificate_expiry_times_ms=certificate_expiry_times_ms,
            relay_count=self.relay_count,
            registered_node_count=self.registered_node_count,
            ready_node_count=self.ready_node_count,
            slow_node_count=self.slow_node_count,
            outdated_node_count=self.outdated_node_count,
            outdated_names=self.outdated_names,
            ready_resident_count=self.ready_resident_count,
            job_counts=self.count_jobs(),
            links=self.operator_links,
            leader_name=self.leader_name,
            are_nodes_known=self.is_fleet_known,
            expected_relay_count=self.expected_relay_count,
            has_clock_disagreement=self.has_clock_disagreement,
            awaited_resident_count=self.awaited_resident_count,
            quarantined_count=self.quarantined_count,
            overdue_node_count=self.overdue_node_count,
            impairments=self.impairments,
        )


class JobReport(msgspec.Struct, frozen=True):
    """updated_at_ms is the time of the submission, the latest step or the end."""

    job_id: str
    name: str
    researcher: str
    purpose: str
    state: str
    reason: str
    step: int
    updated_at_ms: int
    progress: float | None = None
    is_stalled: bool = False


class NodeState(StrEnum):
    MISSING = "missing"
    SLOW = "slow"
    OVERDUE = "overdue"
    OUTDATED = "outdated"
    QUARANTINED = "quarantined"


class NodeReport(msgspec.Struct, frozen=True):
    """A data node that needs attention. last_heard_ms is None if the leader has no record."""

    name: str
    state: NodeState
    resident_count: int
    last_heard_ms: int | None

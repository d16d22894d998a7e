"""What an operator reports about itself. It is local state, so it needs no majority."""

import msgspec

from choiceledger.consensus.replica import ReplicaRole
from choiceledger.ledger.jobs import JobState
from choiceledger.transport.identity import Role

# The roles that may see every job's name, researcher and purpose.
MONITORING_ROLES = (Role.OPERATOR, Role.ADMINISTRATOR, Role.AUDITOR)


class OperatorReport(msgspec.Struct, frozen=True):
    """Public: it names no job, node or resident.

    Attributes:
        waiting_for, recovery_detail: the operators that recovery waits for, and why.
        members: each operator's HTTP address by name.
        ready_node_count, ready_resident_count, relay_count: as last reported by a leader.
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
    job_counts: dict[JobState, int]


class JobReport(msgspec.Struct, frozen=True):
    job_id: str
    name: str
    researcher: str
    purpose: str
    state: JobState
    reason: str
    step: int
    updated_at_ms: int

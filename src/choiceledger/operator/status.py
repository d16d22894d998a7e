"""What an operator can say about itself without a majority."""

import msgspec

from choiceledger.consensus.entries import Member
from choiceledger.consensus.replica import ReplicaStatus


class OperatorStatus(msgspec.Struct, frozen=True):
    """The relay and ready counts are as reported by the leader, and 0 without one.

    Attributes:
        outdated_operators: the members, old or silent, that keep the ledger at an earlier format.
        impairments: by name, why an operator avoids the leadership.
    """

    name: str
    replica: ReplicaStatus
    applied_index: int
    members: tuple[Member, ...]
    reachable_operators: tuple[str, ...]
    registered_node_count: int
    resident_count: int
    relay_count: int
    ready_node_count: int
    ready_resident_count: int
    outdated_operators: tuple[str, ...] = ()
    slow_node_count: int = 0
    outdated_node_count: int = 0
    outdated_relays: tuple[str, ...] = ()
    are_nodes_known: bool = True
    has_clock_disagreement: bool = False
    overdue_node_count: int = 0
    impairments: dict[str, str] = {}

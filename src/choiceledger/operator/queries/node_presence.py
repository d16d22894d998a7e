"""What the leader knows about each data node's availability."""

import msgspec


class NodePresence(msgspec.Struct, frozen=True):
    """One registered node whose credential is not revoked.

    Attributes:
        is_slow: whether, in the last 5 minutes, the node has held up a query for 10 s, or a job
            has run without it because it exceeded the job's timeout or declined its queries.
        last_heard_ms: the wall clock time of the node's last message to a relay, or None if
            neither this leader nor a running relay has heard it.
        is_outdated: whether the node stays out of queries until it is upgraded.
        is_overdue: whether it sends heartbeats but misses its deadlines.
    """

    name: str
    resident_count: int
    is_ready: bool
    is_slow: bool
    last_heard_ms: int | None
    is_outdated: bool
    is_overdue: bool = False

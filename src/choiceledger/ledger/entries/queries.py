"""The entries of a job's queries."""

from choiceledger.ledger.entries.base import (
    Record,
)
from choiceledger.queries.records import (
    Estimate,
    NodeImbalance,
    QueryPlan,
)


class QueryOpened(Record, frozen=True):
    """Starts a query. Its log index identifies the query and fixes who is eligible.

    Attributes:
        step: the number that the resulting step will have, counting from 1.
        collusion_bound: how many nodes' noise is assumed to be known to an adversary.
        time_ms: the median of a majority of the operators' clocks.
        quorum_percent: late nodes may hold at most the rest of the eligible residents.
    """

    job_id: str
    step: int
    plan: QueryPlan
    minimum_node_count: int
    collusion_bound: int
    time_ms: int
    quorum_percent: int = 100

    def compute_max_late_count(self, eligible_count: int) -> int:
        return eligible_count * (100 - self.quorum_percent) // 100


class CohortSealed(Record, frozen=True):
    """Fixes the one cohort for which a query may be unmasked, and charges it.

    Only a job's oldest query can be sealed.

    Attributes:
        cohort_delta: Roaring bitmap of the residents that joined or left since the job's
            previous sealed cohort.
        node_indices: Roaring bitmap of the nodes whose vectors are in the sum.
        session_digest: identifies the sessions under which those nodes answered.
        masked_sum: little-endian uint64: the plan's words, then those of `masked_vectors`.
            Up to format 4, those were the resident count and the cohort's checksum.
        late_node_indices: Roaring bitmap of the responsive nodes that the seal did not wait for,
            or empty. A node in neither bitmap was unreachable.
        imbalance: the leader's input to the intervals. No charge or step rule depends on it.
    """

    query_index: int
    cohort_delta: bytes
    node_indices: bytes
    session_digest: bytes
    masked_sum: bytes
    time_ms: int
    late_node_indices: bytes = b""
    imbalance: NodeImbalance = NodeImbalance()


class QueryAbandoned(Record, frozen=True):
    """Ends a job's oldest query, unsealed, and its later ones. Nothing is released or charged."""

    query_index: int
    reason: str


class QueryVoided(Record, frozen=True):
    """Ends a sealed query without a step, and abandons the job's later ones. Its charge stands."""

    query_index: int
    reason: str


class StepCommitted(Record, frozen=True):
    """The unmasked sum (little-endian int64, its checksum last) and the step rule's decision."""

    query_index: int
    sums: bytes
    accepted_index: int
    estimate: Estimate
    time_ms: int

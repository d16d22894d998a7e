"""The payloads of log entries, encoded as MessagePack.

Replay depends on these types, so a released one never changes its meaning: a new meaning gets a
new type, or a last field whose default is the old meaning. Operators of an earlier format decode
neither, so such entries are appended only after FormatUpgraded. Times are milliseconds since the
Unix epoch.

Every field is encoded, even at its default. So an entry that is appended during an upgrade can gain
one only together with a row in `downgrades`. `requests` explains request_id.

Unknown fields are forbidden. Skipping one recurses, so whether a deeply nested field decodes would
depend on the caller's stack, and an entry could pass its check and then fail to replay.
"""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, UnsetType

from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS
from choiceledger.queries.records import (
    MAX_QUERIES_IN_FLIGHT,
    Estimate,
    InlineTask,
    NodeImbalance,
    QueryPlan,
    StoredTask,
)

FORMAT_VERSION = 5
# The leader appends no larger entry, so that each fits into one frame with its batch.
MAX_ENTRY_BYTES = 14 * 2**20
MINIMUM_COHORT_SIZE = 500
PUBLIC_KEY_SIZE = 32
MAX_STARTED_JOB_COUNT = 16
# Started and queued jobs together. It bounds the work of one pass over the queue.
MAX_ACTIVE_JOB_COUNT = 128
# Epsilon 0.043 at the default delta: a four-hundredth of an allowance of epsilon 1.
MINIMUM_CHARGE_RHO_UNITS = 500_000
DEFAULT_OUTAGE_LIMIT_PERCENT = 10
DEFAULT_OUTAGE_TOLERANCE_PERCENT = 5

Label = Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
Labels = Annotated[tuple[Label, ...], msgspec.Meta(max_length=1024)]
Percent = Annotated[int, msgspec.Meta(ge=0, le=100)]
_Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
_PublicKey = Annotated[bytes, msgspec.Meta(min_length=PUBLIC_KEY_SIZE, max_length=PUBLIC_KEY_SIZE)]
# Everyone, or one of the two halves into which the ledger divides the residents for ever.
Sample = Literal["all", "estimation", "holdout"]


class _Record(msgspec.Struct, frozen=True, tag=True, array_like=True, forbid_unknown_fields=True):
    pass


class Genesis(_Record, frozen=True):
    """The first entry. Allowances convert from epsilon at this delta for ever."""

    format_version: int
    authority_certificate: bytes
    delta: float
    nonce: bytes


class FormatUpgraded(_Record, frozen=True):
    """Every operator reads format_version, whose rules apply from here on. Active jobs fail."""

    format_version: int
    time_ms: int


class OperatorKeyPublished(_Record, frozen=True):
    """An operator's encryption key for one membership epoch. It ends all node sessions."""

    operator_name: str
    epoch: int
    public_key: bytes


class CredentialRevoked(_Record, frozen=True):
    """Bars every certificate issued to name, including later ones. time_ms is from format 4."""

    name: str
    administrator: str
    time_ms: int = 0


class RequestWithdrawn(_Record, frozen=True):
    """No later entry of caller with request_id takes effect."""

    caller: str
    request_id: str


class DictionaryPublished(_Record, frozen=True):
    """Replaces the data dictionary for later jobs. replaces_version is 0 for the first one."""

    replaces_version: int
    dictionary: Dictionary
    administrator: str
    request_id: str = ""


# Residents


class Rule(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a resident consents to. None leaves a field unrestricted.

    Attributes:
        yearly_epsilon: if set, the allowance grows by the cost of one job of this epsilon at
            next_increase_at_ms, and every 365 days after that. Only a grant can set the two.
    """

    purposes: Labels
    epsilon_allowance: Annotated[float, msgspec.Meta(ge=0, le=1e300)]
    institutions: Labels | None = None
    columns: Labels | None = None
    expires_at_ms: Annotated[int, msgspec.Meta(ge=0, le=2**62)] | None = None
    yearly_epsilon: Annotated[float, msgspec.Meta(gt=0, le=1e300)] | UnsetType = UNSET
    next_increase_at_ms: Annotated[int, msgspec.Meta(ge=0, le=2**61)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if (self.yearly_epsilon is UNSET) != (self.next_increase_at_ms is UNSET):
            raise ValueError("yearly_epsilon and next_increase_at_ms must be given together")


class _ResidentRequest(msgspec.Struct, frozen=True, tag_field="action", forbid_unknown_fields=True):
    pass


class Revocation(_ResidentRequest, frozen=True, tag="revoke"):
    request_id: Label


class Grant(_ResidentRequest, frozen=True, tag="grant"):
    """A new rule. ledger_id is the genesis hash in hexadecimal."""

    request_id: Label
    ledger_id: str
    replaces_version: int
    rule: Rule


class ResidentSigned(_Record, frozen=True):
    """A resident's request: a Revocation or Grant as JSON, so that a browser can sign it.

    allowance_rho_units is the conversion of a grant's epsilon_allowance.
    """

    public_key: bytes
    message: bytes
    signature: bytes
    allowance_rho_units: int = 0


class AllowancesIncreased(_Record, frozen=True):
    """Applies a batch of the yearly increases that are due at time_ms, the operators' median.

    conversions pairs a yearly_epsilon with its rho units. Increases of any other stay due.
    """

    time_ms: Annotated[int, msgspec.Meta(ge=0, le=2**61)]
    conversions: tuple[tuple[float, _Count], ...]


class _Part(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    pass


class CommittedChange(_Part, frozen=True):
    """A resident's request that took effect at index of the log with vouch_number."""

    vouch_number: _Count
    index: _Count
    request: ResidentSigned

    @property
    def position(self) -> tuple[int, int]:
        return self.vouch_number, self.index


class IssuedLink(_Part, frozen=True):
    """A LinkReplaced that took effect at index of the log with vouch_number."""

    vouch_number: _Count
    index: _Count
    public_key: _PublicKey
    node_name: Label
    time_ms: _Count
    was_revoked: bool


class ResidentHistory(_Part, frozen=True):
    """What a ledger has held of one resident. `resident_histories` has the rules of a merge.

    Attributes:
        charges: by vouch number, what the resident was charged in the log with that number.
        version: that of the resident's rule.
        grant, revocation: the latest of each. revocation is None unless it is in force.
        is_erased: whether the node that had the resident has erased the diary, which is final.
        links: those issued in place of public_key. They may have signed grant and revocation.
    """

    public_key: _PublicKey
    charges: dict[_Count, _Count]
    version: Annotated[int, msgspec.Meta(ge=1, le=2**30)] = 1
    grant: CommittedChange | None = None
    revocation: CommittedChange | None = None
    is_erased: bool = False
    links: tuple[IssuedLink, ...] = ()


class HistoriesMerged(_Record, frozen=True):
    """Residents' histories that an administrator has read from a disk that outlasted a vouch."""

    administrator: str
    histories: tuple[ResidentHistory, ...]


class ConsentFormPublished(_Record, frozen=True):
    """The choices that residents are offered. The state machine does not interpret content."""

    replaces_version: int
    content: bytes
    administrator: str
    request_id: str = ""


# Data nodes


class NodeRegistered(_Record, frozen=True):
    """Binds a node's name to the certificate whose key signs its statements."""

    certificate: bytes


class DiariesImported(_Record, frozen=True, omit_defaults=True):
    """keeps_diaries says that the node has only added or erased residents since its last one."""

    import_counter: int
    column_names: tuple[str, ...]
    keeps_diaries: bool = False


class DiariesErased(_Record, frozen=True):
    """The node must never use these residents' diaries again, even after a lost disk."""

    resident_ids: tuple[str, ...]


class ResidentsEnrolled(_Record, frozen=True):
    """Resident i has public_keys[i] and rules[rule_indices[i]]; allowances parallels rules."""

    resident_ids: tuple[str, ...]
    public_keys: tuple[bytes, ...]
    rule_indices: tuple[int, ...]
    rules: tuple[Rule, ...]
    allowances: tuple[int, ...]


class ResidentsMoved(_Record, frozen=True):
    """The node takes over residents of the revoked node with source_index. Only in format 4.

    Its diaries of them are no older than that node's last import, which has source_import_counter.
    """

    source_index: int
    source_import_counter: int
    public_keys: tuple[bytes, ...]


class MoveAccepted(_Record, frozen=True):
    """The node holds the diaries of all resident_count residents of a move, and takes them over.

    move_index is that of a MoveDeclared. With 0, the node is the source under a new name, and takes
    the residents of no declared move. source_import_counter is as in ResidentsMoved.
    """

    move_index: int
    source_index: int
    source_import_counter: int
    resident_count: int


class DiaryVersionLost(_Record, frozen=True):
    """The node lacks its store of import_counter, so the jobs that read it read the current one."""

    import_counter: int


class CopiesErased(_Record, frozen=True):
    """The node has erased its copies of these diaries, whose residents are on other nodes."""

    public_keys: tuple[bytes, ...]


class LinkReplaced(_Record, frozen=True):
    """Only public_key may sign for this resident of the node from now on.

    time_ms is the host's. It must follow that of the previous one, so that a delayed copy fails.
    """

    resident_id: str
    public_key: _PublicKey
    time_ms: Annotated[int, msgspec.Meta(ge=0, le=2**47)]


class NodeSessionStarted(_Record, frozen=True):
    """Fresh mask keys, sealed to each operator's key as of key_version.

    The entry's log index identifies the session. replaces_index is the node's previous session,
    or 0, so that a dead process's delayed entry cannot displace a live session.
    """

    replaces_index: int
    key_version: int
    sealed_keys: tuple[bytes, ...]


class HistoriesReturned(_Record, frozen=True):
    """The node's copy of residents' histories from before the latest vouch."""

    histories: tuple[ResidentHistory, ...]


NodeStatement = (
    DiariesImported
    | DiariesErased
    | CopiesErased
    | ResidentsEnrolled
    | HistoriesReturned
    | ResidentsMoved
    | MoveAccepted
    | DiaryVersionLost
    | LinkReplaced
    | NodeSessionStarted
)


class NodeSigned(_Record, frozen=True):
    """An encoded NodeStatement under the signature of the node's registered certificate."""

    node_name: str
    message: bytes
    signature: bytes


class MoveDeclared(_Record, frozen=True):
    """Assigns residents of a revoked node, a Roaring bitmap, to a node that may not exist yet.

    It replaces any earlier assignment of those residents.
    """

    source_name: str
    target_name: str
    resident_indices: bytes
    administrator: str
    request_id: str = ""


class ResidentsRetired(_Record, frozen=True):
    """Jobs stop expecting these residents of a revoked node, a Roaring bitmap, until they move."""

    node_name: str
    resident_indices: bytes
    administrator: str
    request_id: str = ""


class NodeSuspensionSet(_Record, frozen=True):
    """A job that starts while a node is suspended leaves out its residents."""

    node_name: str
    is_suspended: bool
    administrator: str
    request_id: str = ""


class RollbackDetected(_Record, frozen=True):
    """A node holds a checkpoint that a vouch has lost. The active jobs are held."""

    node_name: str
    checkpoint_index: int


class AbsentNodesListed(_Record, frozen=True):
    """Replaces the list of absent nodes, a Roaring bitmap. Jobs do not expect one after a week."""

    node_indices: bytes
    time_ms: int


# Faults


class FaultRecorded(_Record, frozen=True):
    """A check has found a fault of the node, relay or operator with name. kind is a FaultKind.

    query_index is the last applied index if the leader has failed in an attempt to make a step.
    """

    name: str
    kind: str
    query_index: int
    time_ms: int


class QuarantineEnded(_Record, frozen=True):
    """It is rejected unless name has fault_count faults. The leader's has no administrator."""

    name: str
    fault_count: int
    administrator: str
    time_ms: int


# Jobs


class JobLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The limits on jobs. The defaults apply until JobLimitsSet, so they are part of the format.

    Attributes:
        started_jobs_per_researcher: a researcher's further jobs queue.
        active_jobs_per_researcher: started and queued jobs together; further ones are rejected.
        pause_timeout_ms: a job that is paused or queued for this long fails.
        minimum_charge_rho_units: the least that a job costs a resident whom it includes at all.
        search_quorum_percent: the quorum_percent of search queries. 100 waits for every live node.
        queries_in_flight: the most queries that one job may have open or sealed.
        default_cap_epsilon: the cap of a job that states no epsilon. Operators apply it.
    """

    started_jobs_per_researcher: Annotated[int, msgspec.Meta(ge=1, le=MAX_STARTED_JOB_COUNT)] = 4
    active_jobs_per_researcher: Annotated[int, msgspec.Meta(ge=1, le=MAX_ACTIVE_JOB_COUNT)] = 16
    pause_timeout_ms: Annotated[int, msgspec.Meta(ge=1000, le=2**40)] = 24 * 3_600_000
    minimum_charge_rho_units: Annotated[
        int, msgspec.Meta(ge=MINIMUM_CHARGE_RHO_UNITS, le=MAX_JOB_RHO_UNITS)
    ] = MINIMUM_CHARGE_RHO_UNITS
    search_quorum_percent: Annotated[int, msgspec.Meta(ge=50, le=100)] = 90
    queries_in_flight: Annotated[int, msgspec.Meta(ge=1, le=MAX_QUERIES_IN_FLIGHT)] = 16
    default_cap_epsilon: Annotated[float, msgspec.Meta(gt=0, le=1e9)] = 1.5


class JobLimitsSet(_Record, frozen=True):
    """It is rejected if the limits differ from replaces, or were set after read_index."""

    replaces: JobLimits
    limits: JobLimits
    administrator: str
    time_ms: int
    request_id: str = ""
    read_index: int | None = None


class OutageLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Limits on the share of a query's eligible residents who are on unreachable nodes.

    Attributes:
        limit_percent: above it, no query is sealed.
        tolerance_percent: above it, the leader waits two minutes. None selects the default for the
            consortium's size.
    """

    limit_percent: Percent = DEFAULT_OUTAGE_LIMIT_PERCENT
    tolerance_percent: Percent | None = None


NO_OUTAGE_LIMITS = OutageLimits(100, 100)


class JobSubmitted(_Record, frozen=True):
    """A job. The researcher chooses job_id, which makes a repeated submission harmless.

    Attributes:
        job_id: ends in @ and the researcher's name if another researcher had the chosen one.
        rho_units: the conversion of (epsilon, delta).
        timeout_ms: how long one query waits for a node that is slow but alive.
        participation_percent: the job pauses while a smaller share of the eligible residents on
            reachable nodes is included.
        waits_for_reservations: whether the job queues while other jobs' reservations would cost
            it residents. Otherwise it starts, and refuses those residents.
        constraints: the data dictionary's definitions of column_names at the submission.
        allows_refusals: whether the job may refuse most of its consenting residents.
        request_hash: identifies the job as requested, before the data dictionary completed task.
        instalment_rho_units: if not 0, the expected cost of a job whose rho_units is only a cap.
            It selects the population, and the ledger reserves more only when a query needs it.
        base_job_id: an ended job of the same purpose, institution and sample, or empty. The job
            keeps its population, and continues its count of residents who have changed.
    """

    job_id: str
    researcher: str
    institution: str
    name: str
    purpose: str
    task: StoredTask | InlineTask
    parameter_names: tuple[str, ...]
    column_names: tuple[str, ...]
    epsilon: float
    delta: float
    rho_units: int
    seed: int
    time_ms: int
    timeout_ms: int = 300_000
    participation_percent: int = 50
    sample: Sample = "all"
    waits_for_reservations: bool = True
    constraints: tuple[ColumnDefinition, ...] = ()
    outage_limits: OutageLimits = NO_OUTAGE_LIMITS
    allows_refusals: bool = True
    request_id: str = ""
    request_hash: bytes = b""
    instalment_rho_units: _Count = 0
    base_job_id: str = ""

    @property
    def initial_rho_units(self) -> int:
        """What the job reserves at its start."""
        return min(self.instalment_rho_units or self.rho_units, self.rho_units)


class OutageLimitsSet(_Record, frozen=True):
    """Applies to the job's later queries. replaces and read_index are as in JobLimitsSet.

    excluded_node_indices is a Roaring bitmap of nodes that the job no longer expects, or empty.
    Their residents stay ineligible even if they return, so that the cohort does not change again.
    Without keeps_hold, a job that was held after a restore continues, and one whose budget went
    to void queries gets their cost added to it.
    """

    job_id: str
    researcher: str
    replaces: OutageLimits
    limits: OutageLimits
    excluded_node_indices: bytes
    request_id: str = ""
    read_index: int | None = None
    keeps_hold: bool = False


class JobShared(_Record, frozen=True):
    """Lets the researchers of institution read a finished job, and apply it in their jobs."""

    job_id: str
    researcher: str
    institution: Label
    request_id: str = ""


class QuotaSet(_Record, frozen=True):
    """Limits what an institution's jobs may spend in all, earlier ones included. None lifts that.

    rho_units is the conversion of epsilon at the genesis entry's delta.
    """

    institution: Label
    epsilon: float | None
    rho_units: _Count | None
    administrator: str
    time_ms: int
    request_id: str = ""


class JobCancelled(_Record, frozen=True):
    job_id: str
    researcher: str
    time_ms: int


class JobCancelledByAdministrator(_Record, frozen=True):
    job_id: str
    administrator: str
    reason: str
    time_ms: int

    def describe_reason(self) -> str:
        return f"cancelled by administrator {self.administrator}: {self.reason}".removesuffix(": ")


class JobPaused(_Record, frozen=True):
    """States why a job is waiting. The job's next committed step ends the pause.

    missing_node_indices is a Roaring bitmap of the nodes that the job waits for, or empty.
    """

    job_id: str
    reason: str
    time_ms: int = 0
    missing_node_indices: bytes = b""


class JobFailed(_Record, frozen=True):
    job_id: str
    reason: str
    time_ms: int


# Queries


class QueryOpened(_Record, frozen=True):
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


class CohortSealed(_Record, frozen=True):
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


class QueryAbandoned(_Record, frozen=True):
    """Ends a job's oldest query, unsealed, and its later ones. Nothing is released or charged."""

    query_index: int
    reason: str


class QueryVoided(_Record, frozen=True):
    """Ends a sealed query without a step, and abandons the job's later ones. Its charge stands."""

    query_index: int
    reason: str


class StepCommitted(_Record, frozen=True):
    """The unmasked sum (little-endian int64, its checksum last) and the step rule's decision."""

    query_index: int
    sums: bytes
    accepted_index: int
    estimate: Estimate
    time_ms: int


Entry = (
    Genesis
    | FormatUpgraded
    | OperatorKeyPublished
    | CredentialRevoked
    | RequestWithdrawn
    | DictionaryPublished
    | ResidentSigned
    | AllowancesIncreased
    | HistoriesMerged
    | ConsentFormPublished
    | NodeRegistered
    | NodeSigned
    | MoveDeclared
    | ResidentsRetired
    | NodeSuspensionSet
    | RollbackDetected
    | AbsentNodesListed
    | FaultRecorded
    | QuarantineEnded
    | JobLimitsSet
    | JobSubmitted
    | OutageLimitsSet
    | JobShared
    | QuotaSet
    | JobCancelled
    | JobCancelledByAdministrator
    | JobPaused
    | JobFailed
    | QueryOpened
    | CohortSealed
    | QueryAbandoned
    | QueryVoided
    | StepCommitted
)

encode_entry = msgspec.msgpack.Encoder().encode
decode_entry = msgspec.msgpack.Decoder(Entry).decode
decode_node_statement = msgspec.msgpack.Decoder(NodeStatement).decode
decode_resident_request = msgspec.json.Decoder(Revocation | Grant).decode

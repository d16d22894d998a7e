"""The replicated state of jobs and of their queries in flight."""

from dataclasses import dataclass, field
from enum import StrEnum
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.entries import (
    DEFAULT_OUTAGE_TOLERANCE_PERCENT,
    MINIMUM_COHORT_SIZE,
    NO_OUTAGE_LIMITS,
    JobSubmitted,
    OutageLimits,
    QueryOpened,
    Sample,
)
from choiceledger.ledger.jobs.absences import Coverage, Status
from choiceledger.ledger.jobs.accounts import Accounts, Reservations
from choiceledger.ledger.jobs.populations import Population
from choiceledger.ledger.nodes import Session
from choiceledger.ledger.residents.consent import DataUse, extend_column
from choiceledger.privacy.units import MAX_ALLOWANCE_RHO_UNITS
from choiceledger.queries.records import (
    Estimate,
    JobContext,
    NodeImbalance,
    get_task_kind,
)


def get_chosen_id(job_id: str) -> str:
    """Return the identifier by which the job's own researcher knows it."""
    return job_id.partition("@")[0]


class JobState(StrEnum):
    RUNNING = "running"
    PAUSED = "paused"
    FINISHED = "finished"
    FAILED = "failed"
    CANCELLED = "cancelled"


class Step(NamedTuple):
    """A summary of one committed step. The log holds the rest, at the two indexes.

    Attributes:
        parameters: the incumbent after the step, as little-endian float32.
        spent_rho_units: what the job had spent after the step.
        late_count: the eligible residents on nodes that the seal did not wait for.
        offline_count, unreachable_count: those missing from a node that answered, and those on
            the remaining nodes.
        changed_count: that of the job's population when the query opened.
        remaining_rho_units: what was left of the job's budget after the step.
    """

    opened_index: int
    committed_index: int
    time_ms: int
    cohort_size: int
    eligible_count: int
    node_count: int
    accepted_index: int
    temperature: float
    spent_rho_units: int
    parameters: bytes
    late_count: int = 0
    offline_count: int = 0
    unreachable_count: int = 0
    imbalance: NodeImbalance = NodeImbalance()
    changed_count: int = 0
    remaining_rho_units: int = 0

    def get_parameters(self) -> list[float]:
        values: list[float] = np.frombuffer(self.parameters, "<f4").tolist()
        return values


class JobSummary(msgspec.Struct, frozen=True, gc=False):
    """What stays in memory of a job that has ended."""

    job_id: str
    submitted_index: int
    researcher: str
    institution: str
    name: str
    purpose: str
    kind: str
    sample: Sample
    state: JobState
    reason: str
    step_count: int
    progress: float
    converged: bool
    submitted_at_ms: int
    updated_at_ms: int
    epsilon: float
    delta: float
    rho_units: int
    charged_rho_units: int
    refused_count: int


class Refusal(msgspec.Struct, frozen=True):
    """The index of the query that first refused a resident, and what the job still cost then."""

    index: int
    needed_rho_units: int


class Participation(NamedTuple):
    """What one job did to one resident.

    The counts are of the sealed queries that lacked the eligible resident, by cause.
    """

    job: JobSummary
    charged_rho_units: int
    refusal: Refusal | None
    offline_query_count: int = 0
    late_query_count: int = 0
    unreachable_query_count: int = 0
    reserved_rho_units: int = 0


def create_participation(job: JobSummary, values: list[int]) -> Participation:
    """values is a row of `Accounts.list_outcomes`, and optionally the reservation."""
    charge, index, needed_rho_units, *counts = values
    return Participation(job, charge, Refusal(index, needed_rho_units) if index else None, *counts)


@dataclass
class Seal:
    """What a query's seal fixed. The cohort itself is the job's `cohort`."""

    node_indices: list[int]
    masked_sum: bytes
    cohort_size: int
    late_count: int = 0
    offline_count: int = 0
    unreachable_count: int = 0
    imbalance: NodeImbalance = field(default_factory=NodeImbalance)


@dataclass
class Query:
    """A query that is open or sealed.

    Attributes:
        hash: the hash of its log entry, which is the nonce of its masks.
        eligible: for each resident in the job's columns, whether the query may include them.
        sessions: the node sessions at index, by node index.
        session_indices: each node's session index, or 0 for a node without a session.
        operator_keys: the keys to which those sessions are sealed.
        outage_limit_percent: the job's limit at index.
        recovery_index: that of the first forced recovery after the seal, or 0.
        changed_count: that of the job's population at index.
    """

    index: int
    hash: bytes
    entry: QueryOpened
    eligible: NDArray[np.bool_]
    eligible_count: int
    sessions: dict[int, Session]
    session_indices: NDArray[np.int64]
    operator_keys: dict[str, bytes]
    outage_limit_percent: int
    seal: Seal | None = None
    recovery_index: int = 0
    changed_count: int = 0

    @property
    def max_unreachable_count(self) -> int:
        return self.eligible_count * self.outage_limit_percent // 100


@dataclass(eq=False)
class Job:
    """A job's progress and its account with each resident, in rho units.

    Attributes:
        format_version: that of the ledger at the submission. The job keeps its rules.
        reason: why the job is queued, paused, failed or cancelled.
        has_started: whether it has ever left the queue.
        paused_at_ms: since when it has been paused or queued, or None.
        spent_rho_units: the cost of its sealed queries.
        queries: those in flight, in order of step. Only the first may be sealed.
        is_last_query_sealed: whether a query has been sealed, and none has ended unsealed since.
        refused: the residents whose allowance has not covered one of the job's queries.
        missing_column_count: the consenting residents whose node lacks one of the job's columns.
        void_count: sealed queries that gave no step since the latest step.
        excluded_nodes: the nodes that the job does not expect. Their residents are ineligible.
        consenting_count, unexpected_count: the consenting residents on the other usable nodes, and
            on those.
        is_small_consortium: as of the job's start.
        missing_nodes: the nodes for which the job is paused.
        outage_started_ms: the time of the first such pause since a seal was within the tolerance.
        outage_limits_index, pause_index: of the latest OutageLimitsSet and JobPaused, or 0.
        requires_manual_resume: it was restored from a backup, and waits for its researcher.
        budget_change_rho_units: the job's budget less that of its submission.
        deficit_rho_units: the cost of void queries that have left too little of the budget, or 0.
            The job waits until its researcher adds that to the budget.
        instalments_rho_units: what the job has reserved so far, spent or not. Without a cap, that
            is its budget.
    """

    submission: JobSubmitted
    submitted_index: int
    context: JobContext
    format_version: int
    updated_at_ms: int
    state: JobState = JobState.RUNNING
    reason: str = ""
    is_queued: bool = True
    has_started: bool = False
    paused_at_ms: int | None = None
    spent_rho_units: int = 0
    steps: list[Step] = field(default_factory=list)
    estimate: Estimate | None = None
    queries: list[Query] = field(default_factory=list)
    is_last_query_sealed: bool = False
    accounts: Accounts = field(default_factory=Accounts)
    reservations: Reservations = field(default_factory=Reservations)
    cohort_checksum: int = 0
    refused: BitMap = field(default_factory=BitMap)
    missing_column_count: int = 0
    void_count: int = 0
    outage_limits: OutageLimits = NO_OUTAGE_LIMITS
    excluded_nodes: BitMap = field(default_factory=BitMap)
    consenting_count: int = 0
    unexpected_count: int = 0
    is_small_consortium: bool = False
    missing_nodes: BitMap = field(default_factory=BitMap)
    outage_started_ms: int | None = None
    coverage: Coverage = field(default_factory=Coverage)
    outage_limits_index: int = 0
    pause_index: int = 0
    requires_manual_resume: bool = False
    population: Population = field(default_factory=Population)
    budget_change_rho_units: int = 0
    deficit_rho_units: int = 0
    instalments_rho_units: int = MAX_ALLOWANCE_RHO_UNITS

    @property
    def job_id(self) -> str:
        return self.submission.job_id

    @property
    def minimum_charge_rho_units(self) -> int:
        return self.accounts.minimum_charge

    @property
    def cohort(self) -> NDArray[np.bool_]:
        """The members of the latest sealed cohort."""
        return np.equal(self.accounts.statuses, Status.INCLUDED.value)

    @property
    def reserved(self) -> NDArray[np.int64]:
        """What the job may still charge each resident."""
        return self.gather_reserved(np.arange(len(self.reservations.is_full)))

    @property
    def is_legacy(self) -> bool:
        """Whether an earlier release accepted the job. Only that release can run it."""
        return self.format_version < entries.FORMAT_VERSION

    @property
    def use(self) -> DataUse:
        return DataUse.from_submission(self.submission)

    @property
    def is_population_fixed(self) -> bool:
        """Whether residents who enrol or consent now must wait for the next job."""
        return self.spent_rho_units > 0 and self.population.opened_index > 0

    @property
    def admits_residents(self) -> bool:
        return not (self.is_population_fixed or self.submission.base_job_id)

    @property
    def has_ambiguous_seal(self) -> bool:
        """Whether the query has outlasted a forced recovery, and must never be unmasked.

        An abandoned log may have released it for another cohort if a later leader could seal it.
        That is so for a search query, and any legacy job's. After a restore, the charges that nodes
        return may be of a log without this seal, and would absorb its charge.
        """
        return bool(
            self.query
            and self.query.recovery_index
            and (self.query.entry.plan.is_search or self.is_legacy or self.requires_manual_resume)
        )

    @property
    def remaining_rho_units(self) -> int:
        return self.submission.rho_units + self.budget_change_rho_units - self.spent_rho_units

    @property
    def reserved_rho_units(self) -> int:
        """The part of remaining_rho_units that the job holds of its members' allowances."""
        return min(self.remaining_rho_units, self.instalments_rho_units - self.spent_rho_units)

    @property
    def incumbent(self) -> bytes:
        """The parameters after the latest step; empty before the first."""
        return self.steps[-1].parameters if self.steps else b""

    @property
    def query(self) -> Query | None:
        """The query of the next step."""
        return self.queries[0] if self.queries else None

    @property
    def unsealed_queries(self) -> list[Query]:
        return [query for query in self.queries if not query.seal]

    @property
    def unsealed_rho_units(self) -> int:
        """The part of remaining_rho_units that the queries in flight will spend."""
        return sum(query.entry.plan.rho_units for query in self.unsealed_queries)

    @property
    def charged_rho_units(self) -> int:
        """The charge to a resident who was in every cohort."""
        return (
            max(self.spent_rho_units, self.minimum_charge_rho_units) if self.spent_rho_units else 0
        )

    @property
    def is_idle(self) -> bool:
        """Whether the job is paused, and would lose nothing by returning to the queue."""
        return self.state is JobState.PAUSED and not self.spent_rho_units

    @property
    def default_outage_tolerance_percent(self) -> int:
        return 0 if self.is_small_consortium else DEFAULT_OUTAGE_TOLERANCE_PERCENT

    @property
    def outage_tolerance_percent(self) -> int:
        percent = self.outage_limits.tolerance_percent
        return self.default_outage_tolerance_percent if percent is None else percent

    def extend_columns(self, row_count: int) -> None:
        self.accounts.extend_columns(row_count)
        for query in self.queries:
            query.eligible = extend_column(query.eligible, row_count)

    def gather_reserved(self, rows: NDArray[np.intp]) -> NDArray[np.int64]:
        return self.reservations.gather_amounts(self.accounts, rows)

    def record_pause(self, reason: str, time_ms: int) -> None:
        self.state, self.reason, self.missing_nodes = JobState.PAUSED, reason, BitMap()
        if self.paused_at_ms is None:
            self.paused_at_ms = time_ms

    def clear_queries(self) -> None:
        self.is_last_query_sealed &= not self.unsealed_queries
        self.queries = []

    def compute_minimum_cohort_size(self, eligible_count: int, unreachable_count: int) -> int:
        eligible_count -= unreachable_count
        participation_floor = -(-eligible_count * self.submission.participation_percent // 100)
        return max(MINIMUM_COHORT_SIZE, participation_floor)

    def find_participation(self, resident_index: int) -> Participation | None:
        if resident_index >= len(self.accounts.codes):
            return None
        reserved = self.gather_reserved(np.array([resident_index])).item()
        values = [*self.accounts.find_outcome(resident_index), reserved]
        return create_participation(self.create_summary(), values) if any(values) else None

    def create_summary(self) -> JobSummary:
        submission, estimate = self.submission, self.estimate or Estimate(progress=0.0)
        return JobSummary(
            job_id=self.job_id,
            submitted_index=self.submitted_index,
            researcher=submission.researcher,
            institution=submission.institution,
            name=submission.name,
            purpose=submission.purpose,
            kind=get_task_kind(submission.task),
            sample=submission.sample,
            state=self.state,
            reason=self.reason,
            step_count=len(self.steps),
            progress=estimate.progress,
            converged=estimate.converged,
            submitted_at_ms=submission.time_ms,
            updated_at_ms=self.updated_at_ms,
            epsilon=submission.epsilon,
            delta=submission.delta,
            rho_units=submission.rho_units,
            charged_rho_units=self.charged_rho_units,
            refused_count=len(self.refused),
        )

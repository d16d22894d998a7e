"""The entries about jobs and their limits."""

from typing import Annotated

import msgspec

from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.ledger.entries.base import (
    DEFAULT_OUTAGE_LIMIT_PERCENT,
    MAX_ACTIVE_JOB_COUNT,
    MAX_STARTED_JOB_COUNT,
    MINIMUM_CHARGE_RHO_UNITS,
    Count,
    Label,
    Percent,
    Record,
    Sample,
)
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS
from choiceledger.queries.records import (
    MAX_QUERIES_IN_FLIGHT,
    InlineTask,
    StoredTask,
)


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


class JobLimitsSet(Record, frozen=True):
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


class JobSubmitted(Record, frozen=True):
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
    instalment_rho_units: Count = 0
    base_job_id: str = ""

    @property
    def initial_rho_units(self) -> int:
        """What the job reserves at its start."""
        return min(self.instalment_rho_units or self.rho_units, self.rho_units)


class OutageLimitsSet(Record, frozen=True):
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


class JobShared(Record, frozen=True):
    """Lets the researchers of institution read a finished job, and apply it in their jobs."""

    job_id: str
    researcher: str
    institution: Label
    request_id: str = ""


class QuotaSet(Record, frozen=True):
    """Limits what an institution's jobs may spend in all, earlier ones included. None lifts that.

    rho_units is the conversion of epsilon at the genesis entry's delta.
    """

    institution: Label
    epsilon: float | None
    rho_units: Count | None
    administrator: str
    time_ms: int
    request_id: str = ""


class JobCancelled(Record, frozen=True):
    job_id: str
    researcher: str
    time_ms: int


class JobCancelledByAdministrator(Record, frozen=True):
    job_id: str
    administrator: str
    reason: str
    time_ms: int

    def describe_reason(self) -> str:
        return f"cancelled by administrator {self.administrator}: {self.reason}".removesuffix(": ")


class JobPaused(Record, frozen=True):
    """States why a job is waiting. The job's next committed step ends the pause.

    missing_node_indices is a Roaring bitmap of the nodes that the job waits for, or empty.
    """

    job_id: str
    reason: str
    time_ms: int = 0
    missing_node_indices: bytes = b""


class JobFailed(Record, frozen=True):
    job_id: str
    reason: str
    time_ms: int

"""The records that the search exchanges with the ledger. They are part of the ledger format."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Annotated, Any, Literal, Protocol, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.errors import ChoiceLedgerError
from choiceledger.queries.results import ResultTable

CANDIDATE_COUNT = 64
MAX_WORD_COUNT = 16384
MAX_QUERIES_IN_FLIGHT = 16
# Of a query with several iterations: room for two matrices of 128 parameters.
MAX_JOINT_ITERATION_COUNT, MAX_JOINT_WORD_COUNT = 256, 7 * MAX_WORD_COUNT


def count_candidates(iteration_count: int) -> int:
    """The iterations of one query share its incumbent."""
    return 1 + (CANDIDATE_COUNT - 1) * iteration_count


def count_filled_iterations(candidate_count: int) -> int:
    """Return the fewest iterations of one query that hold that many candidates."""
    return max(-((1 - candidate_count) // (CANDIDATE_COUNT - 1)), 1)


def compute_word_limit(iteration_count: int) -> int:
    return MAX_WORD_COUNT if iteration_count == 1 else MAX_JOINT_WORD_COUNT


class _Record(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An operator must not ignore a field that a later release has added."""


class StoredTask(_Record, frozen=True, array_like=True):
    """A task as the ledger holds it. Only `tasks.registry` reads content, so a new kind of task or
    a new field needs no new ledger format."""

    kind: str
    version: int
    content: bytes


# Ledger formats 1 to 4 hold a task's fields in the entry itself, with its kind under "type".
InlineTask: TypeAlias = dict[str, Any]


def get_task_kind(task: StoredTask | InlineTask) -> str:
    return task.kind if isinstance(task, StoredTask) else str(task.get("type"))


class ColumnRange(_Record, frozen=True, omit_defaults=True):
    """What the data dictionary says of a column's values. None leaves a side open."""

    minimum: float | None = None
    maximum: float | None = None
    median_range: tuple[float, float] | None = None
    is_integer: bool = False


class FittedModel(_Record, frozen=True):
    """A model file with the estimates of a finished fit.

    Attributes:
        shortfall: the mean and standard deviation of the amount by which privacy noise leaves the
            estimates' log-likelihood below the maximum.
        covariance: the fit's `Estimate.covariance`. If it is empty, values count as exact.
        cohort_size: that of the fit's last step, or 0. Nodes choose their draw counts from it.
        can_omit_trips: as in `FitTask`. It is unset if false, so older jobs keep their encoding.
        skew_factors: the fit's standard errors over those of covariance. Unset if all are 1.
    """

    model_text: str
    values: tuple[float, ...]
    shortfall: tuple[float, float] = (0.0, 0.0)
    covariance: bytes = b""
    job_id: str = ""
    cohort_size: int = 0
    can_omit_trips: bool | msgspec.UnsetType = msgspec.UNSET
    skew_factors: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET


class Weight(_Record, frozen=True):
    """The column that holds each trip's weight. Larger weights are reduced to maximum."""

    column: str
    maximum: float


class Classification(_Record, frozen=True, omit_defaults=True):
    """Divides trips by a column: by its labels, or else by cutting at each of the edges.

    With is_expression, column is an expression in parentheses.
    """

    column: str
    labels: tuple[str, ...] = ()
    edges: tuple[float, ...] = ()
    is_expression: bool = False


TableStatistic = Literal["count", "share", "mean", "quantile"]


class TableDefinition(_Record, frozen=True, omit_defaults=True):
    """One table of a tabulation. A segment has one class of each item of segmentation.

    Attributes:
        variable: for shares, the classes; for a mean, the column, with its valid range as edges.
        is_partial: whether variable leaves out some of the column's valid values.
        levels: of quantiles, whose variable is as for a mean.
    """

    statistic: TableStatistic
    variable: Classification | None = None
    segmentation: tuple[Classification, ...] = ()
    is_partial: bool = False
    levels: tuple[float, ...] = ()


class Move(_Record, frozen=True, array_like=True):
    """A candidate that may replace the incumbent.

    Its log-likelihood gain is `gain_scale` times the released sum at `word_index`, where sums are
    in the units of the resident vectors.
    """

    candidate_index: int
    word_index: int
    gain_scale: float


class QueryPlan(_Record, frozen=True, omit_defaults=True):
    """What one query asks of each resident.

    Attributes:
        candidates: little-endian float32, shape (candidate_count, parameter_count), in reported
            units. Candidate 0 is the incumbent.
        statistic: how a node turns the candidates' scores into one vector per resident. Opaque
            to the ledger, because the privacy guarantee does not depend on it.
        word_count: the length of that vector.
        clip_norm: the L2 bound on that vector.
        rho_units: the zCDP charge to each resident of the cohort.
        is_search: whether the result only steers the search, so that the query may be sealed
            without its slowest nodes. No reported value may come from such a query.
        iteration_count: the iterations that share this query's cohort, seal and clip. Each scores
            the incumbent and 63 other candidates. Nodes derive from statistic those that
            candidates does not list.
    """

    candidates: bytes
    parameter_count: int
    moves: tuple[Move, ...]
    temperature: float
    statistic: bytes
    word_count: int
    clip_norm: float
    rho_units: int
    is_search: bool = False
    iteration_count: int = 1

    def get_candidates(self) -> NDArray[np.float32]:
        return np.frombuffer(self.candidates, "<f4").reshape(-1, self.parameter_count)


class QuadraticRecord(_Record, frozen=True):
    """The shape of a fit's log-likelihood. Matrices are packed as `Estimate.covariance`.

    Attributes:
        inverse_hessian: the inverse of the negative Hessian of all residents' log-likelihood.
        sampling_covariance: the part of the covariance that a non-private fit would have too.
        hessian_error: the Hessian's relative error along a typical direction.
    """

    inverse_hessian: bytes
    sampling_covariance: bytes
    hessian_error: float


class Estimate(_Record, frozen=True, omit_defaults=True):
    """Everything that a read reports about a step, besides the incumbent itself.

    Attributes:
        progress: the completed fraction of the schedule; 1.0 on the last step and only there.
        standard_errors: per parameter, None while unknown or if the parameter is unidentified.
        covariance: little-endian float64, the lower triangle by rows; empty before the last step.
        warnings: why the estimate cannot be trusted, naming the parameters.
        statistics: name -> (value, standard deviation of its noise).
        tables: the results of an analysis.
        parameters: the result of a calibration. That of a fit is its incumbent.
        usable_resident_count: in a job that selects residents, the noised number of those with a
            usable trip, and the standard deviation of its noise.
        intervals: empty, or per parameter the 95% interval, in which None is an unbounded side.
            One without a finite side is symmetric if the parameter has a standard error.
        estimand: names the quantity that the intervals cover.
        outage_covariance: what covariance must gain to hold for the residents of an outage too.
        quadratic: the shape of a fit's log-likelihood near the estimate.
        members: the results of a search, as `tasks.search.results` encodes them.
        record: a fit's measurements, as `estimation.reuse` encodes them.
    """

    progress: float
    converged: bool = False
    standard_errors: tuple[float | None, ...] = ()
    covariance: bytes = b""
    warnings: tuple[str, ...] = ()
    statistics: dict[str, tuple[float, float]] = {}
    tables: tuple[ResultTable, ...] = ()
    parameters: tuple[float, ...] = ()
    usable_resident_count: tuple[float, float] | None = None
    intervals: tuple[tuple[float | None, float | None], ...] = ()
    estimand: str = ""
    outage_covariance: bytes = b""
    quadratic: QuadraticRecord | None = None
    members: bytes = b""
    record: bytes = b""

    def inherit_checkpoint(self, earlier: "Estimate | None") -> "Estimate":
        """A step before the last has members or a record only if they have changed."""
        if self.progress >= 1 or not (earlier and (earlier.members or earlier.record)):
            return self
        members, record = self.members or earlier.members, self.record or earlier.record
        return msgspec.structs.replace(self, members=members, record=record)


@dataclass(frozen=True)
class JobContext:
    """The public facts about a job, fixed at its submission.

    Attributes:
        rho_units: the job's whole budget. A cap is lowered to what the residents can pay.
        resident_count: the residents who consented and could fund what the job reserved at first.
        noise_inflation: the expected variance of released noise over the variance that a
            charge requires. It exceeds 1 because the noise of colluding nodes does not count.
        allows_replicates: whether there are enough nodes that replicates expose no small group.
        base_changed_count: `StepResult.changed_count` as of the start, if there is a base job.
        allows_comparison: whether, failing that, a fit's replicates can cover some large nodes.
    """

    seed: int
    rho_units: int
    resident_count: int
    noise_inflation: float
    allows_replicates: bool = False
    base_changed_count: int = 0
    allows_comparison: bool = False


_Scale = Annotated[float, msgspec.Meta(ge=0, le=10)]


class NodeImbalance(_Record, frozen=True, array_like=True):
    """How far a query's weighted nodes are from all eligible nodes. The default is for all of them.

    Attributes:
        node_scale: the error of a weighted mean, per standard deviation of the nodes' own means.
        outage_share: the share of the eligible residents for whom no present node can stand in.
        replicate_scale: the standard deviation of a replicate, in the units of node_scale.
    """

    node_scale: _Scale = 0.0
    outage_share: _Scale = 0.0
    replicate_scale: _Scale = 0.0


@dataclass(frozen=True)
class StepResult:
    """The outcome of one query.

    Attributes:
        sums: shape (word_count,), the noised sums of the clipped resident vectors.
        noise_stddev: the standard deviation of the noise in each sum.
        accepted_index: the candidate that the step rule chose; 0 keeps the incumbent.
        remaining_rho_units: the job's budget after this query's charge.
        offline_count: the eligible residents that the answering nodes left out.
        missing_count: the eligible residents on nodes that did not answer.
        changed_count: the job's running total of residents who left or whose diaries changed.
    """

    plan: QueryPlan
    cohort_size: int
    sums: NDArray[np.float64]
    noise_stddev: float
    accepted_index: int
    remaining_rho_units: int
    offline_count: int = 0
    missing_count: int = 0
    imbalance: NodeImbalance = field(default_factory=NodeImbalance)
    changed_count: int = 0

    @property
    def eligible_count(self) -> int:
        return self.cohort_size + self.offline_count + self.missing_count


class JobStoppedError(ChoiceLedgerError):
    """Raised by `Planner.propose_query` to fail the job, with the message as its reason."""


class Planner(Protocol):
    """Chooses a job's queries. Its state is a function of the results that it has recorded.

    Every operator calls `record_result` for each step, and only the leader calls `propose_query`,
    so `record_result` may rely on `result.plan` alone to learn what was asked.
    """

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        """Return the next query without changing state. It costs at most remaining_rho_units."""

    def propose_independent_queries(self) -> Iterable[QueryPlan]:
        """Return the queries that follow the next one whatever the results, without changing state.

        They may be in flight together. Candidate 0 of each is the incumbent that its predecessor
        leaves. Their results are still recorded in order.
        """

    def record_result(self, result: StepResult) -> Estimate:
        """Absorb one step. The job finishes when the returned progress is 1.0."""

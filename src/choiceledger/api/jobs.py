"""The documents of the job routes."""

import math
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from choiceledger.api.tasks import AnyTaskRequest, FitRequest, SearchRequest
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.privacy.accounting import DEFAULT_DELTA, PrivacyParameterError, validate_delta
from choiceledger.queries.results import ResultTable

JOB_ID_PATTERN = r"\A[A-Za-z0-9_-]{1,64}\Z"
# A member of a search is JOB.NUMBER.
RESULT_ID_PATTERN = r"\A[A-Za-z0-9_-]{1,64}(\.[0-9]{1,4})?\Z"

JobId = Annotated[str, Meta(pattern=JOB_ID_PATTERN)]
Sample = Literal["all", "estimation", "holdout"]
Percent = Annotated[int, Meta(ge=0, le=100)]

DEFAULT_QUERY_TIMEOUT_SECONDS = 300.0
DEFAULT_PARTICIPATION_PERCENT = 50
DEFAULT_PRECISION, PRECISION_LIMITS = 1.5, (1.01, 100)


class Budget(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """epsilon alone is the job's budget. With a precision, or if it is None, a cap applies."""

    purpose: Annotated[str, Meta(min_length=1, max_length=200)]
    epsilon: float | None = None
    precision: float | msgspec.UnsetType = msgspec.UNSET
    delta: float = DEFAULT_DELTA
    sample: Sample = "all"

    def __post_init__(self) -> None:
        # A client checks this before encoding, because JSON cannot carry NaN or infinity.
        validate_delta(self.delta)
        if self.epsilon is not None and not 0 < self.epsilon < math.inf:
            raise PrivacyParameterError(f"epsilon={self.epsilon} is not a finite, positive number")
        lower, upper = PRECISION_LIMITS
        if self.precision is not msgspec.UNSET and not lower <= self.precision <= upper:
            raise PrivacyParameterError(
                f"precision={self.precision} is outside [{lower}, {upper}]; it is the standard "
                "errors over those of a non-private fit"
            )


class PlanRequest(Budget, frozen=True, kw_only=True, omit_defaults=True):
    """usable_percent is the researcher's estimate of the residents with a trip that task uses."""

    task: FitRequest | SearchRequest | None = None
    usable_percent: Annotated[float, Meta(gt=0, le=100)] | None = None


class JobRequest(Budget, frozen=True, kw_only=True):
    """The client chooses job_id, so repeating a request never starts a second job."""

    task: AnyTaskRequest
    job_id: JobId
    name: Annotated[str, Meta(max_length=200)] = ""
    query_timeout_seconds: Annotated[float, Meta(ge=1, le=86_400)] = DEFAULT_QUERY_TIMEOUT_SECONDS
    participation_percent: Percent = DEFAULT_PARTICIPATION_PERCENT
    queue: bool = True
    outage_limit_percent: Percent | None = None
    outage_tolerance_percent: Percent | None = None
    allow_refusals: bool = False


class OutageRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Changes how an active job treats outages. None keeps a limit.

    exclude_missing_nodes removes the nodes for which the job is paused from the rest of the job.
    """

    outage_limit_percent: Percent | None = None
    outage_tolerance_percent: Percent | None = None
    exclude_missing_nodes: bool = False


class Allowance(msgspec.Struct, frozen=True):
    """At least resident_count consenting residents have this much neither spent nor reserved.

    fit_count is how many jobs of the plan's cost that pays for, within the institution's quota.
    """

    resident_count: int
    epsilon: float
    rho: float
    fit_count: int | None = None


class Plan(msgspec.Struct, frozen=True):
    """A forecast from consent rules alone. The counts are multiples of 100.

    Attributes:
        cohort_size: the residents who consent, can afford the whole job and have a ready node.
        refused_count: the residents who consent but whose allowance would run out.
        can_run: whether enough residents take part. If not, precision is not forecast. Nor is it
            for a model with a filter or weight, unless the request has usable_percent.
        noise_ratio: the privacy noise in an estimate over its sampling standard error.
        standard_error_ratio: the expected standard errors over those of a non-private fit.
        effective_resident_count: the size of a non-private survey of the same precision.
        budget_share: the part of the budget, in zCDP, that the fit is expected to spend.
        heavy_tail_error_ratio: standard_error_ratio if a few residents have extreme scores.
        precision_note: why the precision cannot be known before the fit, if it cannot.
        rho: the budget in zCDP, in which the costs of jobs add up.
        missing_column_count: the residents who consent but whose node lacks one of the columns.
        unreachable_count: the residents who are not in the cohort because their node is not ready.
        reserved_count: if the job would queue, the residents that it would wait for.
        epsilon, cap_epsilon: with a precision, what the fit should cost if no resident is extreme,
            and the most that it may. rho and the forecast are then those of the first.
        model_count: the models of a search. The parameters and the precision are then those of its
            largest base fit, and the steps are not forecast.
    """

    parameter_count: int
    consenting_count: int
    cohort_size: int
    refused_count: int
    can_run: bool
    iteration_count: int | None = None
    noise_ratio: float | None = None
    standard_error_ratio: float | None = None
    effective_resident_count: int | None = None
    budget_share: float | None = None
    heavy_tail_error_ratio: float | None = None
    precision_note: str | None = None
    warnings: tuple[str, ...] = ()
    rho: float = 0.0
    remaining_allowances: tuple[Allowance, ...] = ()
    missing_column_count: int = 0
    unreachable_count: int = 0
    reserved_count: int = 0
    epsilon: float | None = None
    cap_epsilon: float | None = None
    model_count: int = 1


class AllResidentsInterval(msgspec.Struct, frozen=True):
    """The 95% interval for all eligible residents, absent ones included, if assumption holds."""

    lower: float
    upper: float
    assumption: str


class ParameterEstimate(msgspec.Struct, frozen=True):
    """One parameter of a fit.

    Attributes:
        standard_error: None until it is known, and for a parameter that is undetermined.
        lower, upper: the 95% interval, which need not be symmetric. None is an unbounded side.
        all_residents: None unless absent residents may differ from those that the interval is for.
    """

    estimate: float
    standard_error: float | None
    lower: float | None = None
    upper: float | None = None
    all_residents: AllResidentsInterval | None = None


class Statistic(msgspec.Struct, frozen=True):
    """A released number.

    Attributes:
        noise: the standard deviation of the privacy noise in value.
        standard_error, lower, upper: for an analysis, the whole error and the 95% interval.
        estimand: names the quantity that this interval covers, for the residents who answered.
        cap: the largest norm with which one resident's summed deviations count in that quantity.
        all_residents: None unless residents were absent.
    """

    value: float
    noise: float
    standard_error: float | None = None
    lower: float | None = None
    upper: float | None = None
    p_value: float | None = None
    estimand: str = ""
    cap: float | None = None
    all_residents: AllResidentsInterval | None = None


class JobSummary(msgspec.Struct, frozen=True):
    """One job in a list. kind is its task's tag, and reason says why it is paused or failed."""

    job_id: str
    kind: str
    name: str
    purpose: str
    state: Literal["running", "paused", "finished", "failed", "cancelled"]
    reason: str
    step: int
    progress: float
    converged: bool
    submitted_at_ms: int
    wall_seconds: float
    epsilon: float
    delta: float
    sample: Sample
    rho_spent: float

    @property
    def is_active(self) -> bool:
        return self.state in ("running", "paused")


class ListedJob(JobSummary, frozen=True):
    """shared_by is the researcher of a job that is shared with the caller's institution."""

    partly_converged: bool = False
    shared_by: str = ""


class JobList(msgspec.Struct, frozen=True):
    jobs: list[ListedJob]


class Coverage(msgspec.Struct, frozen=True):
    """Whom a result describes.

    Attributes:
        included, offline, late, unreachable: shares of the eligible residents, averaged over the
            steps in proportion to their budget. They add up to 1.
        refused, not_expected: shares of the consenting residents, who were not eligible for lack
            of allowance, or because the job did not expect their node.
        retired, erased, missing_column, joined_late: likewise, because an administrator retired
            them, their diary is erased, their node lacks a column of the job, or they became
            available after its first charge.
    """

    included: float
    offline: float
    late: float
    unreachable: float
    refused: float
    not_expected: float
    retired: float = 0.0
    erased: float = 0.0
    missing_column: float = 0.0
    joined_late: float = 0.0


class SearchMember(msgspec.Struct, frozen=True):
    """One model of a search. It has a rank if it has standard errors.

    Attributes:
        job_id: names it as a fit.
        options: for a variant of a catalog, the choice of each option.
        rank: by the maximum log-likelihood, from 1 for the highest.
        best_rank, worst_rank: the ranks that the 95% intervals of its differences permit.
        log_likelihood_difference, aic_difference, bic_difference: its value minus that of rank 1.
        difference_standard_error: of the first. The other two have twice as much.
    """

    name: str
    job_id: str
    options: dict[str, str]
    converged: bool
    partly_converged: bool
    parameter_count: int
    parameters: dict[str, ParameterEstimate]
    warnings: tuple[str, ...]
    rank: int | None = None
    is_rank_resolved: bool = False
    best_rank: int | None = None
    worst_rank: int | None = None
    log_likelihood_difference: float | None = None
    difference_standard_error: float | None = None
    aic_difference: float | None = None
    bic_difference: float | None = None


class JobStatus(JobSummary, frozen=True):
    """A job as of its latest committed step.

    Attributes:
        commit_index, step_hash: the ledger entry of that step, or at step 0 of the submission.
        participation: cohort_size over the number of residents who were eligible at that step.
        refused_count: the residents whose allowance did not cover one of the job's queries.
        parameters, coverage: empty before the first step.
        partly_converged: converged is false, but the parameters with standard errors are usable.
        missing_column_count: the residents who consent but whose node lacks one of the columns.
        usable_resident_count: for a job that selects trips, the noised number of residents who
            have one.
        estimand: in a finished job, names the quantity that the intervals cover.
        diary_version: jobs with the same number read the same diary of every resident whom they
            share. None before the first step, or if a node had to change its diaries in mid-job.
        models: those of a finished search, by rank.
    """

    commit_index: int
    step_hash: str
    epsilon_spent: float
    cohort_size: int
    participation: float
    refused_count: int
    parameters: dict[str, ParameterEstimate]
    statistics: dict[str, Statistic]
    warnings: tuple[str, ...]
    partly_converged: bool = False
    missing_column_count: int = 0
    usable_resident_count: Statistic | None = None
    tables: tuple[ResultTable, ...] = ()
    coverage: Coverage | None = None
    estimand: str = ""
    diary_version: int | None = None
    models: tuple[SearchMember, ...] = ()


class QuadraticDetails(msgspec.Struct, frozen=True):
    """The fields of `model.likelihood_ratios.QuadraticModel`, in the order of job.parameters."""

    inverse_hessian: list[list[float | None]]
    noise_covariance: list[list[float | None]]
    hessian_error: float


class JobDetails(msgspec.Struct, frozen=True):
    """A job with the parts that are too large for every read.

    Attributes:
        model: the model file of a fit or a calibration, and otherwise empty.
        covariance: in the order of job.parameters; empty until a fit has finished.
        task: the task as the ledger records it.
        columns: the definitions of the job's columns, with their units, as of its submission.
        quadratic: the shape of a finished fit's log-likelihood, if the fit recorded it.
        difference_errors: the standard error of the difference between the log-likelihoods of each
            two of job.models that have a rank.
    """

    job: JobStatus
    model: str
    covariance: list[list[float | None]]
    researcher: str = ""
    institution: str = ""
    task: dict[str, Any] = {}
    columns: tuple[ColumnDefinition, ...] = ()
    quadratic: QuadraticDetails | None = None
    difference_errors: list[list[float]] = []


class StepSummary(msgspec.Struct, frozen=True):
    """accepted is whether the step moved, and parameters is the estimate after it.

    Each eligible resident is in the cohort, offline on a node that answered, on a late node that
    the step did not wait for, or on an unreachable node.
    """

    step: int
    commit_index: int
    wall_seconds: float
    accepted: bool
    temperature: float
    cohort_size: int
    eligible_count: int
    epsilon_spent: float
    parameters: list[float]
    late_count: int = 0
    offline_count: int = 0
    unreachable_count: int = 0


class StepPage(msgspec.Struct, frozen=True):
    """Consecutive steps. next_step is where the next page starts, or None after the last."""

    parameter_names: tuple[str, ...]
    steps: list[StepSummary]
    next_step: int | None

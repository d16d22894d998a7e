"""Whom a job's result describes, and the warnings about those whom it lacks."""

import math

from choiceledger.api import jobs as api
from choiceledger.ledger.jobs.records import Job, JobState
from choiceledger.ledger.legacy import results as legacy
from choiceledger.queries.records import get_task_kind

# In sampling errors. A small consortium has no outage tolerance, and retirements last for ever.
_MIN_NOTABLE_BIAS = 0.1


def create_coverage(job: Job) -> api.Coverage | None:
    if not job.steps:
        return None
    totals = job.coverage
    offline, late, unreachable = (each / totals.rho_units for each in totals.weighted_shares)
    population = job.population
    refused_count, columnless_count = legacy.count_refused_and_columnless(job)
    counts = {
        "not_expected": job.unexpected_count,
        "retired": population.retired_count,
        "erased": population.erased_count,
        "missing_column": columnless_count,
        "joined_late": population.joined_count,
    }
    consenting_count = max(1, job.consenting_count + sum(counts.values()))
    return api.Coverage(
        included=1 - offline - late - unreachable,
        offline=offline,
        late=late,
        unreachable=unreachable,
        refused=min(1.0, refused_count / consenting_count),
        **{name: count / consenting_count for name, count in counts.items()},
    )


def list_coverage_warnings(job: Job, coverage: api.Coverage) -> list[str]:
    """Raising a job's tolerance shortens its waits, but does not hide an outage."""
    tolerance = min(job.outage_tolerance_percent, job.default_outage_tolerance_percent) / 100
    warnings = []
    assert job.coverage.reachable_range is not None
    fewest_count, most_count = job.coverage.reachable_range
    # Losing sqrt(n) residents who differ by a standard deviation moves a fit by a standard error.
    min_change = max(math.sqrt(most_count), tolerance * most_count)
    if _is_failed_fit(job) and most_count - fewest_count > min_change:
        warnings.append(
            f"the cohort changed during the fit: its steps could reach between {fewest_count:,} "
            f"and {most_count:,} eligible residents. That moves the optimum and can prevent "
            "convergence, so repeat the fit on a stable cohort before raising epsilon"
        )
    if (changed_count := job.steps[-1].changed_count) > math.sqrt(most_count):
        cause = "left"
        if not job.population.diary_version:
            cause += ", or their node had to read other diaries,"
        cause = legacy.describe_earlier_changes(job) or cause
        earlier = ", or since those that it continues began" * bool(job.submission.base_job_id)
        warnings.append(
            f"{changed_count:,} residents {cause} while the job ran{earlier}. "
            "The result describes the residents and diaries of its last step, and the intervals "
            "allow for earlier measurements. Repeat the job if they are too wide"
        )
    # A fit's search queries cost less than a hundredth each, and their loss does not show.
    void_share = 1 - job.coverage.rho_units / job.steps[-1].spent_rho_units
    if void_share * job.steps[-1].spent_rho_units > job.submission.rho_units / 100:
        warnings.append(
            f"{void_share:.0%} of what the job has spent went to queries that a fault made void. "
            "The intervals allow for the noise of the other queries"
        )
    outage_share = max(step.imbalance.outage_share for step in job.steps)
    if (share := job.coverage.max_unreachable_share) > tolerance:
        warnings.append(
            f"outage: up to {share:.1%} of the eligible residents were on unreachable nodes "
            f"({coverage.unreachable:.1%} by budget). {_describe_allowance(job)} "
            f"{_describe_bias(coverage.unreachable, most_count)}. Repeat the job when they are back"
        )
    elif outage_share * math.sqrt(most_count) > 1:
        warnings.append(
            f"unusual absence: up to {outage_share:.1%} of the eligible residents were missing in "
            "a way that the presence histories do not predict, so the intervals for all eligible "
            "residents are widened. Repeat the job when they are back, or when new nodes have run "
            "for a day"
        )
    if coverage.not_expected > tolerance:
        warnings.append(
            f"the result omits {coverage.not_expected:.1%} of the consenting residents, because "
            "their nodes were suspended, had been absent for a week or were removed by "
            "`job continue`. "
            f"The intervals may not cover {_describe_bias(coverage.not_expected, most_count)}"
        )
    if job.submission.base_job_id and coverage.joined_late > tolerance:
        warnings.append(
            f"the result omits {coverage.joined_late:.1%} of the consenting residents, who were "
            "not in the job that it continues; a new `fit` includes them. "
            f"The intervals may not cover {_describe_bias(coverage.joined_late, most_count)}"
        )
    if coverage.retired > max(tolerance, _MIN_NOTABLE_BIAS / math.sqrt(most_count)):
        warnings.append(
            f"the result omits {coverage.retired:.1%} of the consenting residents, whose nodes are "
            "revoked and whom an administrator has retired. "
            f"The intervals may not cover {_describe_bias(coverage.retired, most_count)}"
        )
    return warnings


def _describe_allowance(job: Job) -> str:
    return (
        legacy.describe_earlier_widening(job)
        or "The intervals for all eligible residents are widened to cover at most twice"
    )


def _describe_bias(missing_share: float, resident_count: int) -> str:
    """The sampling error of a mean is the residents' standard deviation over sqrt(n)."""
    return (
        "a difference of one standard deviation between them and the others, which would bias the "
        f"result by {missing_share * math.sqrt(resident_count):.1f} times its sampling error"
    )


def _is_failed_fit(job: Job) -> bool:
    return (
        get_task_kind(job.submission.task) == "fit"
        and job.state in (JobState.FINISHED, JobState.FAILED)
        and not (job.estimate and job.estimate.converged)
    )

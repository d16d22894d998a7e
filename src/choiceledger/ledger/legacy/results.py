"""How to present a job that an earlier release accepted. Its result keeps its meaning."""

from choiceledger.ledger.jobs.records import Job


def has_dictionary_check(job: Job) -> bool:
    return job.format_version >= 2


def omits_undetermined_errors(job: Job) -> bool:
    """Return whether a fit gives no standard error to a parameter that failed."""
    return job.format_version >= 2


def has_implied_correlations(job: Job) -> bool:
    """Return whether an unlisted pair of random coefficients has a zero in the Cholesky factor."""
    return job.format_version < 4


def has_checksums(job: Job) -> bool:
    return job.format_version >= 5


def count_refused_and_columnless(job: Job) -> tuple[int, int]:
    """Return the residents that the job's coverage lists as refused, and as lacking a column."""
    if job.format_version < 5:
        return len(job.refused), 0
    return job.population.refused_count, job.missing_column_count


def describe_earlier_changes(job: Job) -> str:
    """Return what changed_count counts in an earlier format, and otherwise ""."""
    return "left, or their node imported trips," if job.format_version < 5 else ""


def describe_earlier_widening(job: Job) -> str:
    """Return how an earlier format's intervals allow for an outage, and otherwise ""."""
    if job.format_version < 3:
        return "The release that ran this job did not widen its intervals, so they may not cover"
    return "The intervals are widened to cover at most" if job.format_version < 4 else ""


def describe_upgrade_pause(job: Job) -> str:
    """Only the previous release's processes can run beside this one's."""
    if job.format_version < 4:
        return "upgrade: this job is from a release before the previous one; cancel it"
    return (
        "upgrade: only the earlier release can finish this job. Start one operator, the relays and "
        "the nodes on that release, or cancel the job"
    )

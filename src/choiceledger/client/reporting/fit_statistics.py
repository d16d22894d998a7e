"""A fit's own statistics: what each means, and whether its noise leaves a value to show."""

import math
from typing import NamedTuple

from choiceledger.api.jobs import JobStatus
from choiceledger.client.reporting.formatting import NORMAL_QUANTILE_95, Table, format_number
from choiceledger.queries.results import ResultTable


class _Definition(NamedTuple):
    """lower and upper bound the statistic before noise is added."""

    meaning: str
    lower: float = -math.inf
    upper: float = math.inf


_DEFINITIONS = {
    "log_likelihood": _Definition("the log-likelihood at the estimates", upper=0),
    "null_log_likelihood": _Definition(
        "the log-likelihood with equal probabilities for the available modes", upper=0
    ),
    "aic": _Definition("Akaike's information criterion, too noisy to rank models", lower=0),
    "bic": _Definition(
        "the Bayesian information criterion, with the number of residents as the sample size",
        lower=0,
    ),
    "rho_squared": _Definition("1 minus the log-likelihood over the null log-likelihood", 0, 1),
    "log_likelihood_shortfall": _Definition(
        "how far privacy noise in the estimates leaves the log-likelihood below its maximum, "
        "on average"
    ),
    "log_likelihood_cap": _Definition(
        "the most that one resident adds to the log-likelihoods, AIC and BIC, as the length of "
        "their fitted and null log-likelihoods (and, with weights, their weighted trips) together"
    ),
    "trip_count_cap": _Definition("the most trips of one resident that scale the weights"),
    "uncapped_difference": _Definition(
        "the measured change in that parameter if the extreme residents were not capped"
    ),
    "node_disagreement": _Definition(
        "the standard deviation of that parameter between data nodes, beyond sampling", lower=0
    ),
    "precision": _Definition(
        "the standard errors over those of a non-private fit, for the median parameter"
    ),
    "reused_rho": _Definition(
        "what earlier jobs paid for the measurements that this fit continues"
    ),
    "capped_resident_count": _Definition(
        "the number of extreme residents whose influence on the estimates is capped"
    ),
    "unusable_trip_share": _Definition(
        "the residents' mean share of trips with a missing value or an unavailable choice", 0, 1
    ),
}
_UNBOUNDED = _Definition("")
_NOISE_NOTE = (
    "Noise is the standard deviation of the privacy noise in each value. A value is unresolved if "
    "that noise hides it."
)


def is_resolved(name: str, job: JobStatus) -> bool:
    """Return whether the job's statistic says more than its bounds do."""
    if name not in job.statistics:
        return False
    _, lower, upper = _DEFINITIONS.get(name.partition(".")[0], _UNBOUNDED)
    value, margin = job.statistics[name].value, NORMAL_QUANTILE_95 * job.statistics[name].noise
    if math.isfinite(upper - lower):
        # A share can truly lie at a bound, where noise moves half of the estimates beyond it.
        return 2 * margin < upper - lower and lower - 2 * margin <= value <= upper + 2 * margin
    return lower + margin <= value <= upper - margin


def create_fit_tables(job: JobStatus) -> list[Table]:
    rows, notes = [("Statistic", "Value", "Noise")], [_NOISE_NOTE]
    tabulated_names = {row.name for table in job.tables for row in table.rows}
    for name, statistic in job.statistics.items():
        is_hidden = name.startswith("node_disagreement.") and not is_resolved(name, job)
        if name in tabulated_names or is_hidden:
            continue
        meaning, lower, upper = _DEFINITIONS.get(name.partition(".")[0], _UNBOUNDED)
        value, noise = min(max(statistic.value, lower), upper), statistic.noise
        text = format_number(value, noise) if is_resolved(name, job) else "unresolved"
        rows.append((name, text, format_number(noise, max(noise, abs(value) / 1000))))
        if meaning:
            notes.append(f"{name} is {meaning}.")
    tables = list(map(_format_moments, job.tables))
    return [*tables, Table("Statistics", rows, notes=notes)] if job.statistics else tables


def _format_moments(table: ResultTable) -> Table:
    rows = [[*table.key_names, "Estimate", "Std. error", "95% lower", "95% upper"]]
    for row in table.rows:
        numbers = row.value, row.standard_error, row.lower, row.upper
        cells = ["" if x is None else format_number(x, row.standard_error) for x in numbers]
        rows.append([*row.keys, cells[0] or row.note, *cells[1:]])
    return Table(table.title, rows, len(table.key_names))

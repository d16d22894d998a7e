"""The tables of an analysis's results, and the description of its task."""

import math
from collections.abc import Iterable, Mapping
from typing import Any

from choiceledger.api.jobs import JobStatus, Statistic
from choiceledger.api.tabulations import TabulationPlan
from choiceledger.client.reporting.formatting import (
    Row,
    Table,
    format_number,
    format_p_value,
    format_table,
)
from choiceledger.queries.results import (
    ResultRow,
    ResultTable,
    describe_absence_assumption,
    get_prefix,
)

# By the first part of a statistic's name.
_EXPLANATIONS = {
    "residents": "the residents with a trip in the segment, weighted if the job is",
    "trips": "their trips in the segment, weighted if the job is",
    "mean": "the mean over the segment's trips",
    "quantile": "the value that this fraction of the segment's trips do not exceed",
    "first": "the result for the trips on which the first expression is true",
    "second": "the same for the second expression",
    "second_minus_first": "their difference; its interval allows for residents who are in both",
    "share": "the fraction of the trips",
    "scenario_share": "the predicted fraction of the trips under the scenario",
    "change": "the share under the scenario minus the share as recorded",
    "surplus_change": "what travellers gain, in units of money, averaged over all trips",
    "revenue": "what the mode's users pay, divided by the number of trips by all modes",
    "revenue_change": "the revenue per trip under the scenario minus that as recorded",
    "surcharge": "the scenario's change of price, paid by those who then use the mode, divided by "
    "the number of trips by all modes",
    "distance": "the distance by the mode, divided by the number of trips by all modes",
    "distance_change": "the distance per trip under the scenario minus that as recorded",
    "adjustment": "what the calibration added to the mode's utility, through its constant",
    "gap": "the calibrated model's share minus its target",
    "elasticity": "the percentage change of the share if the column is 1% larger in every trip",
    "observed": "the fraction of the segment's trips on which the mode was chosen",
    "predicted": "the fraction that the fit predicts for the same trips",
    "difference": "observed minus predicted; a small p-value shows a lack of fit",
    "log_likelihood_difference": "the second fit's log-likelihood minus the first's",
    "clipped_difference": "the same",
    "cap": "the largest difference with which one resident counts",
    "aic_difference": "negative favours the second fit; it ignores the clustering by resident",
    "bic_difference": "like the AIC, with a larger penalty for each parameter",
    "vuong_z": "the difference over its clustered standard error; positive favours the second fit",
    "likelihood_ratio": "twice the larger model's gain in log-likelihood",
    "degrees_of_freedom": "the number of parameters that the larger model adds",
    "wald_statistic": "tests the smaller model's restrictions with the larger fit's covariance",
    "p_value": "that of the Wald test if one model restricts the other, or else of Vuong's test",
}
_SCREENING_NOTE = (
    "Value: the one-step estimate of the term's coefficient, if it alone were added. "
    "p-value: the score test of a coefficient of 0."
)
_ERROR_SOURCES = {
    "tabulate": "privacy noise and sampling error",
    "predict": "privacy noise and the uncertainty of the fit's parameters",
    "elasticities": "privacy noise and the uncertainty of the fit's parameters",
}
_UNNAMED_ESTIMAND_NOTE = (
    "This result of an earlier release names no cap. The standard error and the interval also "
    "allow for the bias from clipping the most extreme residents."
)
_FORECAST_NOTE = (
    "Noise is the standard deviation in each statistic, if the segments are equally large and any "
    "filter keeps everyone.\nA smaller segment has more in proportion, except in a count. Low is "
    "for equal diaries, and high for very unequal diaries, values or weights."
)
_ALL_ERROR_SOURCES = "privacy noise, sampling error and the uncertainty of the fit's parameters"


def create_analysis_tables(job: JobStatus) -> list[Table]:
    if job.tables:
        return [_format_table(table, job) for table in job.tables]
    rows = [("Statistic", "Value", "Noise"), *map(_format_statistic, job.statistics.items())]
    return [Table("Statistics", rows, notes=_explain_names(job.statistics))] if rows[1:] else []


def format_local_tables(
    tables: Iterable[ResultTable], trip_count: int, warnings: Iterable[str]
) -> str:
    parts = [f"{trip_count:,} trips. The standard error covers the coefficients' uncertainty."]
    parts += [f"WARNING: {text}" for text in warnings]
    for table in tables:
        rows = [[*table.key_names, "Value", "Std. error", "95% lower", "95% upper"]]
        rows += [[*row.keys, *_format_numbers(row, False, False)[:4]] for row in table.rows]
        parts.append(f"{table.title}\n{format_table(rows, len(table.key_names))}")
    return "\n\n".join(parts)


def format_noise_forecasts(plan: TabulationPlan) -> str:
    if not plan.tables:
        return ""
    rows = [("Table", "Statistic", "Unit", "Segments", "Residents needed", "Noise", "Low", "High")]
    for item in plan.tables:
        figures = (item.noise, item.low_noise, item.high_noise)
        noise, low, high = (f"{x:,.0f}" if x >= 10 else f"{x:.2g}" for x in figures)
        counts = f"{item.segment_count:,}", f"{item.min_segment_size:,}"
        rows.append((item.table, item.statistic, item.unit, *counts, noise, low, high))
    return f"{format_table(rows, text_column_count=3)}\n\n{_FORECAST_NOTE}"


def describe_task(task: Mapping[str, Any]) -> list[Row]:
    """Return (label, text) rows that say what `JobDetails.task` asked for."""
    fits = task.get("fits", ())
    labels = ("First fit", "Second fit") if len(fits) == 2 else ("Fit",)
    rows = [(label, fit.get("job_id")) for label, fit in zip(labels, fits, strict=False)]
    for name, changes in {"": task.get("changes", {}), **task.get("scenarios", {})}.items():
        rows.append((f"Scenario {name}".strip(), _format_pairs(changes, " = ")))
    for name, attributes in task.get("terms", {}).items():
        rows.append((f"Term {name}", _format_pairs(attributes, ": ")))
    if "targets" in task:
        rows.append(("Targets", _format_pairs(task["targets"], " = ") or "the observed shares"))
    rows += [
        ("Utility of paying", task.get("surplus")),
        ("Revenue", _format_pairs(task.get("revenue", ""), ": ")),
        ("Distance", _format_pairs(task.get("distance", ""), ": ")),
        ("Columns", ", ".join(task.get("columns", ()))),
        *zip(("First", "Second"), task.get("between", ()), strict=False),
        ("Filter", task.get("filter")),
        ("Weight", (task.get("weight") or {}).get("column")),
    ]
    return [row for row in rows if row[1]]


def _format_pairs(pairs: Mapping[str, object] | str, separator: str) -> str:
    if isinstance(pairs, str):
        return pairs
    return "; ".join(f"{key}{separator}{str(value).strip()}" for key, value in pairs.items())


def _format_table(table: ResultTable, job: JobStatus) -> Table:
    header = [*table.key_names, "Value", "Std. error", "95% lower", "95% upper", "Noise"]
    has_p_values = any(row.p_value is not None for row in table.rows)
    # A few offline residents change no interval visibly, and need no columns.
    has_absence = any(_has_other_interval(row) for row in table.rows)
    header += ["p-value"] * has_p_values + ["All: lower", "All: upper"] * has_absence
    rows = [[*row.keys, *_format_numbers(row, has_p_values, has_absence)] for row in table.rows]
    names = (row.name for row in table.rows)
    notes = [_SCREENING_NOTE] if job.kind == "screen" else _explain_names(names)
    sources = _ERROR_SOURCES.get(job.kind, _ALL_ERROR_SOURCES)
    notes.append(f"The standard error covers {sources}. Noise is the first of these alone.")
    subjects: dict[str, list[str]] = {}
    for name, item in table.estimands.items():
        subjects.setdefault(item.description, []).append(name)
    footnotes = [f"The interval of {' or '.join(x)} covers {text}." for text, x in subjects.items()]
    if not job.estimand and job.kind not in ("screen", "calibrate"):
        notes.append(_UNNAMED_ESTIMAND_NOTE)
    if has_absence:
        assumption = describe_absence_assumption(job.kind)
        footnotes.append(f"All: the 95% interval for all eligible residents, if {assumption}.")
    return Table(table.title, [header, *rows], len(table.key_names), notes + footnotes, footnotes)


def _has_other_interval(row: ResultRow) -> bool:
    return bool(row.all_residents) and any(
        limit is not None and abs(limit - other) > (row.standard_error or 0.0) / 100
        for limit, other in zip((row.lower, row.upper), row.all_residents or (), strict=True)
    )


def _format_numbers(row: ResultRow, has_p_values: bool, has_absence: bool) -> list[str]:
    """An interval's side that has no limit is infinite."""
    cells = [row.note, *"----"]
    if row.value is not None:
        lower = -math.inf if row.lower is None else row.lower
        upper = math.inf if row.upper is None else row.upper
        numbers = row.value, row.standard_error or 0.0, lower, upper, row.noise
        cells = [format_number(number, row.standard_error) for number in numbers]
    cells += ["" if row.p_value is None else format_p_value(row.p_value)] * has_p_values
    limits = [format_number(limit, row.standard_error) for limit in row.all_residents or ()]
    return cells + (limits or ["-", "-"]) * has_absence


def _format_statistic(item: tuple[str, Statistic]) -> Row:
    name, statistic = item
    if name == "p_value":
        return name, format_p_value(statistic.value), ""
    noise = format_number(statistic.noise, max(statistic.noise, abs(statistic.value) / 1000))
    return name, format_number(statistic.value, statistic.noise), noise if statistic.noise else ""


def _explain_names(names: Iterable[str]) -> list[str]:
    prefixes = dict.fromkeys(map(get_prefix, names))
    return [f"{prefix}: {_EXPLANATIONS[prefix]}." for prefix in prefixes if prefix in _EXPLANATIONS]

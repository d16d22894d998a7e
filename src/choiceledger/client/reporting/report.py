"""One or more jobs as one HTML file that loads nothing and runs no script."""

import itertools
import math
import os
from collections.abc import Sequence
from dataclasses import dataclass

import jinja2

from choiceledger.api.jobs import JobDetails, JobStatus, StepSummary
from choiceledger.client.reporting import plots, tables
from choiceledger.client.reporting.analysis_tables import describe_task
from choiceledger.client.reporting.formatting import Row, Table
from choiceledger.client.reporting.output_files import write_output_file
from choiceledger.client.reporting.plots import Plot
from choiceledger.queries.results import ResultRow, ResultTable, get_prefix

# The second alternative matches the reports of release 0.1.0, which name no generator.
_SIGNATURE = (
    r"(?s)<!doctype html>.{0,4096}"
    r'(<meta name="generator" content="choiceledger">|<strong>Verdict: )'
)
# A higher temperature only marks a move that is always accepted, such as the jump to the start.
_MAX_PLOTTED_TEMPERATURE = 1e20
# A plot with more intervals would not fit on an A4 page.
_MAX_INTERVAL_COUNT = 24
_MAX_AXIS_TITLE_LENGTH = 44
_HEADINGS = {
    "tabulate": "Tables",
    "screen": "Screening",
    "compare": "Comparison",
    "validate": "Validation",
    "calibrate": "Calibration",
    "predict": "Forecast",
}

_environment = jinja2.Environment(
    loader=jinja2.PackageLoader("choiceledger.client.reporting"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


@dataclass(frozen=True)
class Section:
    """One job of a report, with the steps to plot and the tables of its coefficients' ratios."""

    details: JobDetails
    steps: Sequence[StepSummary] = ()
    ratio_tables: Sequence[Table] = ()


def write_report(path: str | os.PathLike[str], sections: Sequence[Section]) -> None:
    write_output_file(path, render_report(sections), "a report", _SIGNATURE)


def render_report(sections: Sequence[Section]) -> str:
    return _environment.get_template("report.html").render(
        sections=list(map(_describe_section, sections))
    )


def _describe_section(section: Section) -> dict[str, object]:
    details, job = section.details, section.details.job
    steps = section.steps[: job.step]  # A running job may have advanced between the two reads.
    return {
        "job": job,
        "heading": f"{_HEADINGS.get(job.kind, job.kind.capitalize())}: {job.name or job.job_id}",
        "model": details.model,
        "status": tables.describe_status(job),
        "is_reliable": job.state == "finished" and job.converged,
        "facts": _list_facts(details),
        "parameter_rows": tables.tabulate_estimates(job.parameters, job.state == "finished"),
        "result_tables": [*section.ratio_tables, *tables.create_result_tables(job)],
        "result_plots": {table.title: _plot_table(table) for table in job.tables},
        "search_plots": _plot_search(steps),
        "trajectory_plots": _plot_trajectories(job, steps) if steps else [],
    }


def _list_facts(details: JobDetails) -> list[Row]:
    job = details.job
    return [
        ("Date", f"{tables.format_submission_time(job)} UTC"),
        ("Researcher", ", ".join(filter(None, (details.researcher, details.institution)))),
        *describe_task(details.task),
        *tables.list_facts(job),
        ("Ledger entry", f"{job.commit_index}, hash {job.step_hash}"),
    ]


def _plot_table(table: ResultTable) -> list[Plot]:
    """Return one plot for each statistic, so that an axis never mixes units."""
    groups: dict[str, list[ResultRow]] = {}
    for row in table.rows:
        groups.setdefault(get_prefix(row.name), []).append(row)
    return [
        _plot_rows(name, table.key_names, rows)
        for name, rows in groups.items()
        if 1 < len(rows) <= _MAX_INTERVAL_COUNT and any(row.lower is not None for row in rows)
    ]


def _plot_rows(title: str, key_names: Sequence[str], rows: Sequence[ResultRow]) -> Plot:
    is_varying = [len(set(keys)) > 1 for keys in zip(*(row.keys for row in rows), strict=True)]

    def format_keys(keys: Sequence[str]) -> str:
        return ", ".join(itertools.compress(keys, is_varying))

    # A row without a value keeps its position, so that neighbouring plots stay aligned.
    intervals = [
        plots.Interval(
            format_keys(row.keys) + (f" ({row.note})" if row.note else ""),
            *(math.nan if item is None else item for item in (row.value, row.lower, row.upper)),
        )
        for row in rows
    ]
    key_title = format_keys(key_names)
    if len(key_title) > _MAX_AXIS_TITLE_LENGTH:
        key_title = f"{key_title[: _MAX_AXIS_TITLE_LENGTH - 3]}..."
    axis_titles = "Value, with its 95% interval", key_title
    return plots.plot_intervals(title, axis_titles, intervals)


def _plot_search(steps: Sequence[StepSummary]) -> list[Plot]:
    series: dict[tuple[str, str], dict[int, float]] = {
        ("Cohort", "Residents"): {step.step: step.cohort_size for step in steps},
        ("Privacy budget", "Epsilon spent"): {step.step: step.epsilon_spent for step in steps},
        ("Annealing", "Temperature (log10)"): {
            step.step: math.log10(step.temperature)
            for step in steps
            if 0 < step.temperature < _MAX_PLOTTED_TEMPERATURE
        },
    }
    return [plots.plot_series(*titles, values) for titles, values in series.items() if values]


def _plot_trajectories(job: JobStatus, steps: Sequence[StepSummary]) -> list[Plot]:
    trajectory_plots = []
    for index, (name, parameter) in enumerate(job.parameters.items()):
        values = {step.step: step.parameters[index] for step in steps}
        if error := parameter.standard_error:
            trajectory_plots.append(plots.plot_trajectory(name, values, parameter.estimate, error))
        else:
            title = f"{name} (undetermined)" if job.state == "finished" else name
            trajectory_plots.append(plots.plot_series(title, "Value", values))
    return trajectory_plots

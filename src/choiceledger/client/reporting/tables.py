"""Jobs and plans as plain text."""

import datetime
import math
from collections.abc import Iterable, Mapping

from choiceledger.api.jobs import (
    Coverage,
    JobStatus,
    JobSummary,
    ListedJob,
    ParameterEstimate,
    Plan,
)
from choiceledger.client.reporting.analysis_tables import create_analysis_tables
from choiceledger.client.reporting.fit_statistics import create_fit_tables
from choiceledger.client.reporting.formatting import (
    Row,
    Table,
    format_number,
    format_table,
)
from choiceledger.client.reporting.search_tables import create_ranking_table
from choiceledger.queries.intervals import compute_interval


def describe_convergence(job: JobStatus) -> str:
    if job.converged:
        return "converged"
    return "PARTLY CONVERGED" if job.partly_converged else "NOT CONVERGED"


def describe_status(job: JobStatus) -> str:
    if job.state != "finished":
        reason = f" ({job.reason})" if job.reason else ""
        return f"{job.state.upper()}{reason}: the numbers below are not a result"
    if job.models and job.warnings:
        return "finished, WITH WARNINGS" + ": use only the models that converged" * (
            not job.converged
        )
    if job.kind != "fit":
        return "finished" if job.converged else "UNRELIABLE: do not use these numbers"
    status = describe_convergence(job)
    if job.converged:
        return f"{status}, WITH WARNINGS" if job.warnings else status
    if job.partly_converged:
        return f"{status}: only the parameters with standard errors can be used"
    return f"{status}: do not use these estimates"


def describe_coverage(coverage: Coverage) -> str:
    def format_shares(*names: str) -> str:
        shares = ((name.replace("_", " "), getattr(coverage, name)) for name in names)
        return ", ".join(f"{share:.1%} {label}" for label, share in shares if share)

    text = f"{coverage.included:.1%} of those eligible, by budget"
    if absences := format_shares("offline", "late", "unreachable"):
        text += f" ({absences})"
    names = "refused", "not_expected", "retired", "erased", "missing_column", "joined_late"
    if exclusions := format_shares(*names):
        text += f"; of those who consent, {exclusions}"
    return text


def list_facts(job: JobStatus) -> list[Row]:
    cohort = f"{job.cohort_size:,} residents"
    if job.sample != "all":
        cohort += f" in the {job.sample} half"
    if count := job.usable_resident_count:
        cohort += f", about {max(count.value, 0):,.0f} (noise {count.noise:,.0f}) with usable trips"
    return [
        ("Job", f"{job.job_id} ({job.name})" if job.name else job.job_id),
        ("Purpose", job.purpose),
        ("Steps", f"{job.step:,} in {job.wall_seconds:.1f} s"),
        ("Cohort", f"{cohort}; {job.refused_count:,} refused for lack of allowance"),
        *([("Coverage", describe_coverage(job.coverage))] if job.coverage else []),
        (
            "Epsilon",
            f"{job.epsilon_spent:.4g} spent of {job.epsilon:g} at delta {job.delta:g} "
            f"(rho {job.rho_spent:.3g})",
        ),
        *([("Intervals for", job.estimand)] if job.estimand else []),
    ]


def tabulate_estimates(
    parameters: Mapping[str, ParameterEstimate], is_final: bool = True
) -> list[list[str]]:
    """Return a header and one row per parameter. An undetermined one has only an interval."""
    rows = [["Parameter", "Estimate", "Std. error", "t-ratio", "95% lower", "95% upper"]]
    for name, parameter in parameters.items():
        value, error = parameter.estimate, parameter.standard_error
        lower, upper = get_interval(name, parameter)
        if error is None and is_final:
            cells = ["undetermined", *"--", format_number(lower), format_number(upper)]
        elif error is None:
            cells = [format_number(value), *"----"]
        elif error == 0:
            cells = [format_number(value), "fixed", *"---"]
        else:
            cells = [format_number(number, error) for number in (value, error, lower, upper)]
            cells.insert(2, f"{value / error:.1f}")
        rows.append([name, *cells])
    return rows


def create_result_tables(job: JobStatus) -> list[Table]:
    if job.models:
        return [create_ranking_table(job.models)]
    return create_fit_tables(job) if job.kind == "fit" else create_analysis_tables(job)


def get_interval(name: str, parameter: ParameterEstimate) -> tuple[float, float]:
    """Return the 95% interval. An unbounded side is infinite."""
    lower, upper = compute_interval(
        name, parameter.estimate, parameter.standard_error, (parameter.lower, parameter.upper)
    )
    return -math.inf if lower is None else lower, math.inf if upper is None else upper


def format_job(job: JobStatus, truth: Mapping[str, float] | None = None) -> str:
    """truth adds a column of generating values."""
    status = [("Verdict", describe_status(job)), *(("WARNING", text) for text in job.warnings)]
    sections = [format_table([*list_facts(job), *status], text_column_count=2)]
    if job.parameters:
        rows = tabulate_estimates(job.parameters, job.state == "finished")
        if truth is not None:
            rows[0].append("Truth")
            for row, (name, parameter) in zip(rows[1:], job.parameters.items(), strict=True):
                row.append(format_number(truth[name], parameter.standard_error))
        sections.append(format_table(rows))
        sections += _format_all_residents(job.parameters)
    for table in create_result_tables(job):
        text = format_table(table.rows, table.text_column_count)
        sections.append("\n".join([table.title, text, *table.footnotes]))
    return "\n\n".join(sections)


def _format_all_residents(parameters: Mapping[str, ParameterEstimate]) -> list[str]:
    """Return a section with the intervals that allow for an outage's residents, if any does."""
    rows, note = [("Parameter", "95% lower", "95% upper")], ""
    for name, parameter in parameters.items():
        if interval := parameter.all_residents:
            lower, upper = (
                format_number(limit, parameter.standard_error)
                for limit in (interval.lower, interval.upper)
            )
            rows.append((name, lower, upper))
            note = f"These hold if {interval.assumption}."
    return [f"For all eligible residents\n{format_table(rows)}\n{note}"] if note else []


def format_submission_time(job: JobSummary) -> str:
    submitted_at = datetime.datetime.fromtimestamp(job.submitted_at_ms / 1000, datetime.UTC)
    return f"{submitted_at:%Y-%m-%d %H:%M}"


def format_job_list(jobs: Iterable[ListedJob]) -> str:
    labels = ("Job", "Submitted (UTC)", "Kind", "State", "Name", "Purpose", "Sample")
    rows = [(*labels, "Steps", "Epsilon", "Rho spent")]
    for job in jobs:
        is_unreliable = job.state == "finished" and not job.converged
        failure = {"fit": "not converged", "search": "with warnings"}.get(job.kind, "no result")
        if job.partly_converged:
            failure = "partly converged"
        rows.append(
            (
                job.job_id,
                format_submission_time(job),
                job.kind,
                f"finished, {failure}" if is_unreliable else job.state,
                f"{job.name} (shared by {job.shared_by})".strip() if job.shared_by else job.name,
                job.purpose,
                job.sample,
                f"{job.step:,}",
                f"{job.epsilon:g}",
                f"{job.rho_spent:.3g}",
            )
        )
    return format_table(rows, len(labels))


def format_plan(plan: Plan) -> str:
    rows = [("Parameters", str(plan.parameter_count))] if plan.parameter_count else []
    if is_search := plan.model_count > 1:
        rows = [
            (
                "Models",
                f"{plan.model_count}; a base fit has up to {plan.parameter_count} parameters",
            )
        ]
    rows += [
        ("Consenting", f"about {plan.consenting_count:,} residents"),
        ("Cohort", f"about {plan.cohort_size:,} can afford the whole job"),
        ("Refusals", f"about {plan.refused_count:,} lack the allowance for it"),
        ("Budget", f"rho {plan.rho:.3g}; the rho of all jobs adds up"),
    ]
    if plan.epsilon and plan.cap_epsilon:
        rows[-1] = (
            "Cost",
            f"about epsilon {plan.epsilon:.2g} (rho {plan.rho:.2g}), and several times that rho "
            f"with extreme residents; the cap is epsilon {plan.cap_epsilon:g}",
        )
    rows += [
        (
            "" if index else "Allowance left",
            f"at least epsilon {allowance.epsilon:g} (rho {allowance.rho:.3g}) for about "
            f"{allowance.resident_count:,} residents"
            + (
                f": {count:,} such {'searches' if is_search else 'fits'}"
                if (count := allowance.fit_count) is not None
                else ""
            ),
        )
        for index, allowance in enumerate(plan.remaining_allowances)
    ]
    if not plan.can_run:
        rows.append(("WARNING", "too few residents would take part, so the job cannot run"))
    elif plan.parameter_count:
        if plan.iteration_count:
            rows.append(("Steps", f"about {plan.iteration_count:,}"))
        if plan.standard_error_ratio is None:
            rows.append(("Precision", plan.precision_note or ""))
        else:
            precision = (
                f"standard errors {plan.standard_error_ratio:.2f} to "
                f"{plan.heavy_tail_error_ratio or plan.standard_error_ratio:.2f} times those of a "
                f"non-private fit, as in a survey of up to {plan.effective_resident_count:,} people"
            )
            if not plan.cap_epsilon:
                rows.append(("Spending", f"about {plan.budget_share:.0%} of this job's budget"))
            rows += [("Precision", precision), ("", plan.precision_note or "")]
    return format_table(rows + [("WARNING", text) for text in plan.warnings], text_column_count=2)

"""The non-private fit of diary files that the user holds."""

import math
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.options import FILE, json_option, print_progress, print_result

if TYPE_CHECKING:
    from choiceledger.estimation.pooled import PooledResult, ProgressCallback
    from choiceledger.model.structure import Model

_PROGRESS_INTERVAL_SECONDS = 10

# Moments of random coefficients and shares of classes, each with its standard error.
_Moments = dict[str, tuple[float, float]]


@click.command("pooled")
@click.argument("model_path", metavar="MODEL", type=FILE)
@click.argument("diary_paths", metavar="DIARY...", type=FILE, nargs=-1, required=True)
@click.option("--mapping", "mapping_path", type=FILE, help="Column names, mode labels and layout.")
@click.option(
    "--dictionary",
    "dictionary_path",
    type=FILE,
    help="The data dictionary; by default one is drafted from what most files agree on.",
)
@click.option(
    "--threads", "thread_count", type=click.IntRange(1), help="Threads; by default one per core."
)
@click.option(
    "--epsilon",
    type=click.FloatRange(0, min_open=True),
    help="Cap the most extreme residents' influence, as a private fit at this epsilon does.",
)
@json_option
def pooled_command(
    model_path: Path,
    diary_paths: tuple[Path, ...],
    mapping_path: Path | None,
    dictionary_path: Path | None,
    thread_count: int | None,
    epsilon: float | None,
    as_json: bool,
) -> None:
    """Fit a model to diary files that you hold, without privacy noise.

    If MODEL is a catalog, fit its variants on the trips that all of them can use, and rank them.
    """
    from choiceledger.cli.research import pooled_rankings
    from choiceledger.estimation.inference.estimand import count_capped_residents
    from choiceledger.estimation.pooled import fit_pooled
    from choiceledger.importer.pooled_inputs import read_pooled_inputs
    from choiceledger.model.specification import read_model_text
    from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
    from choiceledger.tasks.search.catalog import expand_files, is_catalog

    rho_units = None if epsilon is None else convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA)
    text = read_model_text(model_path)
    variants = expand_files({model_path.stem: text}) if is_catalog(text) else []
    with _display_progress() as report_progress:
        inputs = read_pooled_inputs(
            [pooled_rankings.validate_variant(item) for item in variants] or text,
            diary_paths,
            mapping_path,
            dictionary_path,
            thread_count,
            partial(report_progress, "Reading and checking the files"),
        )
        inputs = pooled_rankings.select_common_trips(inputs) if variants else inputs
        resident_count, results = inputs.diaries.resident_count, []
        capped_count = 0 if rho_units is None else count_capped_residents(rho_units, resident_count)
        for index, model in enumerate(inputs.models):
            if variants:
                report_progress("Fitting the variants", index, len(variants))
            result = fit_pooled(
                model,
                inputs.diaries,
                capped_fraction=capped_count / max(resident_count, 1),
                thread_count=thread_count,
                report_progress=(lambda *_: None) if variants else report_progress,
            )
            dropped_counts = Counter(inputs.dropped_counts) + Counter(result.dropped_counts)
            results.append(replace(result, dropped_counts=dropped_counts))
    documents, texts = [], []
    for model, result in zip(inputs.models, results, strict=True):
        moments = _summarize_moments(model, result)
        documents.append(
            _describe_result(result, moments) | {"capped_resident_count": capped_count}
        )
        texts.append(_format_result(result, moments, model.weight_column, capped_count))
    if variants:
        print_result(*pooled_rankings.rank_results(variants, documents, texts), as_json)
    else:
        print_result(documents[0], texts[0], as_json)


def _summarize_moments(model: "Model", result: "PooledResult") -> _Moments:
    from choiceledger.model.families.correlated import summarize_covariance

    pairs = summarize_covariance(model, result.estimates, result.covariance)
    moments = {f"{kind}[{first},{second}]": pair for (kind, first, second), pair in pairs.items()}
    return moments | {f"class_share.{name}": pair for name, pair in result.class_shares.items()}


@contextmanager
def _display_progress() -> Iterator["ProgressCallback"]:
    """Show a bar on a terminal. Elsewhere, print a line when the stage changes or time passes."""
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TaskProgressColumn, TimeElapsedColumn

    console = Console(stderr=True)
    columns = BarColumn(20), TaskProgressColumn(), TimeElapsedColumn(), "{task.description}"
    bar = Progress(*columns, console=console, transient=True, redirect_stdout=False)
    task_id, printed_description, printed_at = bar.add_task("Reading the files"), "", 0.0

    def report_progress(description: str, completed_count: int, total_count: int) -> None:
        nonlocal printed_description, printed_at
        # Rich stops the clock of a task that reaches its total, but further passes follow.
        percentage = min(100 * completed_count // total_count, 99)
        bar.update(task_id, description=description, completed=percentage)
        is_due = time.monotonic() > printed_at + _PROGRESS_INTERVAL_SECONDS
        if not console.is_terminal and (is_due or description != printed_description):
            printed_description, printed_at = description, time.monotonic()
            print_progress(f"{bar.tasks[0].elapsed:4.0f} s {percentage:3}% {description}")

    with bar if console.is_terminal else nullcontext():
        yield report_progress


def _describe_result(result: "PooledResult", moments: _Moments) -> dict[str, Any]:
    def replace_nan(value: float) -> float | None:
        return None if math.isnan(value) else value

    columns = (result.estimates, result.standard_errors, result.hessian_standard_errors)
    keys = ("estimate", "standard_error", "hessian_standard_error")
    return {
        "converged": result.converged,
        "resident_count": result.resident_count,
        "trip_count": result.trip_count,
        "dropped_trips": result.dropped_counts,
        "draw_count": result.draw_count,
        "log_likelihood": result.log_likelihood,
        "null_log_likelihood": result.null_log_likelihood,
        "unidentified": result.unidentified_names,
        "at_bound": result.bounded_names,
        "warnings": result.warnings,
        "parameters": {
            name: dict(zip(keys, map(replace_nan, values), strict=True))
            for name, *values in zip(result.parameter_names, *columns, strict=True)
        },
        "coefficient_moments": {
            name: dict(zip(keys, map(replace_nan, pair), strict=False))
            for name, pair in moments.items()
        },
        "covariance": [list(map(replace_nan, row)) for row in result.covariance],
    }


def _format_result(
    result: "PooledResult", moments: _Moments, weight_column: str | None, capped_count: int
) -> str:
    from choiceledger.client.reporting.formatting import format_number, format_table

    rows = [["Parameter", "Estimate", "Std. error", "t-ratio", "Hessian s.e."]]
    columns = (result.estimates, result.standard_errors, result.hessian_standard_errors)
    for name, value, error, hessian_error in zip(result.parameter_names, *columns, strict=True):
        if name in result.unidentified_names:
            rows.append([name, "unidentified", "-", "-", "-"])
        elif name in result.bounded_names:
            rows.append([name, format_number(value), "at bound", "-", "-"])
        elif math.isnan(error):
            rows.append([name, format_number(value), "-", "-", "-"])
        else:
            cells = [format_number(number, error) for number in (value, error, hessian_error)]
            rows.append([name, *cells[:2], f"{value / error:.1f}", cells[2]])
    for name, (value, error) in moments.items():
        cells = ["-" if math.isnan(number) else format_number(number) for number in (value, error)]
        rows.append([name, *cells, f"{value / error:.1f}" if error > 0 else "-", "-"])
    facts = [
        ["Residents", f"{result.resident_count:,}"],
        ["Trips", f"{result.trip_count:,}"],
        *(
            [f"Trips dropped: {cause}", f"{count:,}"]
            for cause, count in result.dropped_counts.items()
        ),
        ["Log-likelihood", f"{result.log_likelihood:,.2f}"],
        ["Null log-likelihood", f"{result.null_log_likelihood:,.2f}"],
    ]
    if capped_count:
        facts.insert(1, ["Residents with capped influence", f"{capped_count:,}"])
    if weight_column is not None:
        facts.insert(0, ["Weight", weight_column])
    if capped_count or weight_column is not None:
        # Only the clustered standard errors are valid under weights or a cap.
        rows = [row[:-1] for row in rows]
    if result.unidentified_names:
        conclusion = f"These diaries do not identify {', '.join(result.unidentified_names)}."
    elif result.converged:
        conclusion = "Converged. Standard errors are clustered by resident."
    else:
        conclusion = "The fit did not converge, so do not rely on these numbers."
    return "\n\n".join([format_table(rows), format_table(facts), conclusion, *result.warnings])

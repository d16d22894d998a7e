"""The non-private fit of diary files that the user holds."""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from choiceledger.cli.options import json_option, print_progress, print_result

if TYPE_CHECKING:
    from choiceledger.model.pooled import PooledResult

_INPUT_FILE = click.Path(dir_okay=False, path_type=Path)


@click.command("pooled")
@click.argument("model_path", metavar="MODEL", type=_INPUT_FILE)
@click.argument("diary_paths", metavar="DIARY...", type=_INPUT_FILE, nargs=-1, required=True)
@click.option(
    "--mapping", "mapping_path", type=_INPUT_FILE, help="Column names, mode labels and layout."
)
@click.option(
    "--threads", "thread_count", type=click.IntRange(1), help="Threads; by default one per core."
)
@json_option
def pooled_command(
    model_path: Path,
    diary_paths: tuple[Path, ...],
    mapping_path: Path | None,
    thread_count: int | None,
    as_json: bool,
) -> None:
    """Fit a model to diary files that you hold, without privacy noise."""
    from choiceledger.model.pooled import fit_pooled
    from choiceledger.model.specification import parse_model, read_model_text
    from choiceledger.node.inputs.mapping import read_mapping
    from choiceledger.node.tables import read_diaries

    model = parse_model(read_model_text(model_path))
    _, diaries = read_diaries(diary_paths, read_mapping(mapping_path) if mapping_path else None)
    result = fit_pooled(model, diaries, thread_count=thread_count, report_progress=print_progress)
    print_result(_describe_result(result), _format_result(result), as_json)


def _describe_result(result: "PooledResult") -> dict[str, Any]:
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
        "parameters": {
            name: dict(zip(keys, map(replace_nan, values), strict=True))
            for name, *values in zip(result.parameter_names, *columns, strict=True)
        },
        "covariance": [list(map(replace_nan, row)) for row in result.covariance],
    }


def _format_result(result: "PooledResult") -> str:
    from choiceledger.client.tables import format_number, format_table

    rows = [["Parameter", "Estimate", "Std. error", "t-ratio", "Hessian s.e."]]
    columns = (result.estimates, result.standard_errors, result.hessian_standard_errors)
    for name, value, error, hessian_error in zip(result.parameter_names, *columns, strict=True):
        if name in result.unidentified_names:
            rows.append([name, "unidentified", "-", "-", "-"])
        elif name in result.bounded_names:
            rows.append([name, format_number(value), "at bound", "-", "-"])
        else:
            cells = [format_number(number, error) for number in (value, error, hessian_error)]
            rows.append([name, *cells[:2], f"{value / error:.1f}", cells[2]])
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
    if result.unidentified_names:
        verdict = f"These diaries do not identify {', '.join(result.unidentified_names)}."
    elif result.converged:
        verdict = "Converged. Standard errors are clustered by resident."
    else:
        verdict = "The fit did not converge, so do not rely on these numbers."
    return "\n\n".join([format_table(rows), format_table(facts), verdict])

"""The commands that describe diaries and apply finished fits."""

import math
import re
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import msgspec

from choiceledger.api import tasks
from choiceledger.cli.options import FILE, client_options, print_result
from choiceledger.cli.research.given_models import (
    model_options,
    predict_on_file,
    read_model_options,
)
from choiceledger.cli.research.submission import follow_job, job_options, pass_client

if TYPE_CHECKING:
    from choiceledger.client.client import Client

_CHANGE_FORM = "COLUMN = EXPRESSION"
_SCENARIO_FORM = "NAME: COLUMN = EXPRESSION; ..."
_TARGET_FORM = "MODE = SHARE"
_TERM_FORM = "NAME = MODE: EXPRESSION; ..."


def _convert_fit_id(text: str) -> str:
    from choiceledger.client.analysis import get_fit_id

    return get_fit_id(text)


_fit_argument = click.argument("fit", metavar="JOB", type=_convert_fit_id)
_by_option = click.option(
    "--by",
    multiple=True,
    metavar="COLUMNS",
    help="The segments of one table, such as 'purpose, age(18, 65)'. Repeatable.",
)
_filter_option = click.option(
    "--filter", "trip_filter", metavar="EXPRESSION", help="Use only the trips on which it is true."
)
_weight_option = click.option(
    "--weight", metavar="COLUMN", help="Each trip's weight.  [default: that of the model]"
)


def _parse_pairs(texts: Iterable[str], separator: str, form: str) -> dict[str, str]:
    """Split each text that is not blank into a key and a value."""
    pairs = {}
    for text in filter(str.strip, texts):
        key, _, value = text.partition(separator)
        key = key.strip().strip("`")
        if not (key and value.strip()):
            raise click.UsageError(f"{text.strip()!r} is not {form}")
        if key in pairs:
            raise click.UsageError(f"{key!r} is given twice")
        pairs[key] = value.strip()
    return pairs


def _parse_modes(text: str) -> dict[str, str]:
    return _parse_pairs(text.split(";"), ":", "MODE: EXPRESSION")


def _parse_amounts(texts: tuple[str, ...]) -> dict[str, str] | str:
    """Return one expression for every mode, or an expression for each of some modes."""
    return texts[0] if len(texts) == 1 and ":" not in texts[0] else _parse_modes(";".join(texts))


def _parse_share(text: str) -> float:
    try:
        share = float(text.removesuffix("%").replace(",", "."))
    except ValueError:
        share = math.nan
    if not math.isfinite(share):
        raise click.UsageError(f"{text!r} is not a share, such as 0.25 or 25%")
    return share / 100 if text.endswith("%") else share


def _run_task(
    client: "Client",
    task: tasks.TaskRequest,
    as_json: bool,
    detach: bool,
    trip_filter: str | None = None,
    **options: Any,
) -> None:
    task = msgspec.structs.replace(task, filter=trip_filter)
    follow_job(client, client.submit_task(task, **options).job_id, as_json, detach)


@click.command("tabulate")
@click.argument("tables", nargs=-1, required=True, metavar="TABLE...")
@_filter_option
@click.option("--weight", metavar="COLUMN", help="Each trip's weight.")
@click.option(
    "--between",
    nargs=2,
    metavar="FIRST SECOND",
    help="Two expressions, such as two periods. Adds each result's difference, second minus first.",
)
@click.option("--dry-run", is_flag=True, help="Show each table's expected noise; spends nothing.")
@job_options
@pass_client
def tabulate_command(
    client: "Client",
    tables: tuple[str, ...],
    dry_run: bool,
    trip_filter: str | None = None,
    weight: str | None = None,
    between: tuple[str, str] | None = None,
    **options: Any,
) -> None:
    """Count trips, and give shares and means by segment.

    \b
    Each TABLE is one of:
      'count by income'
      'share choice by purpose, age(18, 35, 65)'
      'histogram distance_km(1, 2, 5, 10) by choice'
      'mean distance_km by choice'
      'mean (60 * distance_km / time_drive)(0, 130) by (age >= 65)'
      'median distance_km' or 'quantiles 0.1, 0.9 of distance_km by choice'
    """
    if not dry_run:
        _run_task(
            client,
            tasks.TabulationRequest(tables, None, weight, between),
            trip_filter=trip_filter,
            **options,
        )
        return
    from choiceledger.client.reporting.analysis_tables import format_noise_forecasts
    from choiceledger.client.reporting.tables import format_plan

    as_json, _ = options.pop("as_json"), options.pop("detach")
    plan = client.tabulate(
        tables, filter=trip_filter, weight=weight, between=between, dry_run=True, **options
    )
    print_result(plan, f"{format_plan(plan)}\n\n{format_noise_forecasts(plan)}".rstrip(), as_json)


@click.command("screen")
@_fit_argument
@click.option(
    "--term",
    "terms",
    multiple=True,
    required=True,
    metavar=f"'{_TERM_FORM}'",
    help="A candidate, such as 'b_rain = walk: rain; bike: rain'. Repeatable up to 20 times.",
)
@_filter_option
@job_options
@pass_client
def screen_command(client: "Client", fit: str, terms: tuple[str, ...], **options: Any) -> None:
    """Test terms that a fit's model could add."""
    attributes = {
        name: _parse_modes(text) for name, text in _parse_pairs(terms, "=", _TERM_FORM).items()
    }
    _run_task(client, tasks.ScreeningRequest(fit, attributes), **options)


@click.command("validate")
@model_options
@_by_option
@_weight_option
@_filter_option
@job_options
@pass_client
def validate_command(
    client: "Client", by: tuple[str, ...], weight: str | None = None, **options: Any
) -> None:
    """Compare a fit's predicted shares with the observed."""
    fit = client.get_model_reference(read_model_options(options))
    _run_task(client, tasks.ValidationRequest(fit, by, weight), **options)


@click.command("calibrate")
@model_options
@click.option(
    "--target",
    "targets",
    multiple=True,
    metavar=f"'{_TARGET_FORM}; ...'",
    help="Every mode's share of the trips. Repeatable.  [default: the observed shares]",
)
@_weight_option
@_filter_option
@job_options
@pass_client
def calibrate_command(
    client: "Client", targets: tuple[str, ...], weight: str | None = None, **options: Any
) -> None:
    """Adjust a fit's constants to target or observed shares.

    The finished job can be used wherever a fit can.
    """
    # A comma separates two targets unless it is a decimal comma.
    texts = re.split(r";|,(?!\d+\s*(?:[%;,]|$))", ";".join(targets))
    pairs = _parse_pairs(texts, "=", _TARGET_FORM)
    shares = {mode: _parse_share(text) for mode, text in pairs.items()}
    if targets and not shares:
        raise click.UsageError(f"--target is empty; expected {_TARGET_FORM}")
    fit = client.get_model_reference(read_model_options(options))
    _run_task(client, tasks.CalibrationRequest(fit, shares, weight), **options)


@click.command("predict")
@model_options
@click.option(
    "--set",
    "changes",
    multiple=True,
    metavar=f"'{_CHANGE_FORM}'",
    help="A change, such as 'cost_transit = 0.8 * cost_transit'. Repeatable.",
)
@click.option(
    "--scenario",
    "scenarios",
    multiple=True,
    metavar=f"'{_SCENARIO_FORM}'",
    help="One of several scenarios, instead of --set. Repeatable.",
)
@_by_option
@click.option(
    "--surplus",
    metavar="COEFFICIENT",
    help="Add consumer surplus, given the utility of paying one unit of money, such as b_cost.",
)
@click.option(
    "--revenue",
    multiple=True,
    metavar="'MODE: EXPRESSION; ...'",
    help="Add revenue, given what a trip pays, such as 'transit: cost_transit'.",
)
@click.option(
    "--distance",
    multiple=True,
    metavar="'[MODE:] EXPRESSION; ...'",
    help="Add the distance by mode, given a trip's length, such as distance_km.",
)
@_weight_option
@_filter_option
@click.option(
    "--on",
    "trip_path",
    type=FILE,
    help="Predict the trips in this file instead, locally. It needs no budget and spends nothing.",
)
@click.option("--dictionary", "dictionary_path", type=FILE, help="With --on: its codes and ranges.")
@click.option(
    "--output", "output_path", type=FILE, help="With --on: write each trip's probabilities."
)
@job_options
@client_options
def predict_command(
    config_path: Path | None,
    operator_name: str | None,
    trip_path: Path | None,
    dictionary_path: Path | None,
    output_path: Path | None,
    changes: tuple[str, ...],
    scenarios: tuple[str, ...],
    by: tuple[str, ...],
    revenue: tuple[str, ...],
    distance: tuple[str, ...],
    surplus: str | None = None,
    weight: str | None = None,
    **options: Any,
) -> None:
    """Predict and appraise scenarios with a fit, a restricted model or given coefficients."""
    from choiceledger.client.client import Client

    options = {name: value for name, value in options.items() if value is not None}
    for name in ("purpose", "epsilon"):
        if (name in options) == bool(trip_path):
            raise click.UsageError(
                f"--on starts no job; remove --{name}"
                if trip_path
                else f"Missing option '--{name}'."
            )
    if (dictionary_path or output_path) and not trip_path:
        raise click.UsageError("--dictionary and --output need --on")
    named_changes = {
        name: _parse_pairs(text.split(";"), "=", _CHANGE_FORM)
        for name, text in _parse_pairs(scenarios, ":", _SCENARIO_FORM).items()
    }
    unnamed_changes = _parse_pairs(changes, "=", _CHANGE_FORM)
    task = tasks.PredictionRequest(
        read_model_options(options),
        unnamed_changes,
        named_changes,
        weight,
        by,
        surplus,
        _parse_amounts(revenue),
        _parse_amounts(distance),
        options.get("trip_filter"),
    )
    if trip_path and not isinstance(task.fit, str):
        predict_on_file(None, task, trip_path, dictionary_path, output_path, options["as_json"])
        return
    with Client(config_path, operator=operator_name) as client:
        if trip_path:
            predict_on_file(
                client, task, trip_path, dictionary_path, output_path, options["as_json"]
            )
        else:
            task = msgspec.structs.replace(task, fit=client.get_model_reference(task.fit))
            _run_task(client, task, **options)


for _parameter in predict_command.params:
    _parameter.required &= _parameter.name not in ("purpose", "epsilon")


@click.command("elasticities")
@model_options
@click.argument("columns", nargs=-1, required=True, metavar="COLUMN...")
@_weight_option
@_filter_option
@job_options
@pass_client
def elasticities_command(
    client: "Client", columns: tuple[str, ...], weight: str | None = None, **options: Any
) -> None:
    """Estimate how each mode's share responds to columns."""
    fit = client.get_model_reference(read_model_options(options))
    _run_task(client, tasks.ElasticityRequest(fit, columns, weight), **options)


@click.command("compare")
@click.argument("fits", nargs=2, metavar="FIRST_JOB SECOND_JOB", type=_convert_fit_id)
@_filter_option
@job_options
@pass_client
def compare_command(client: "Client", fits: tuple[str, str], **options: Any) -> None:
    """Score two fits on one cohort: second minus first."""
    _run_task(client, tasks.ComparisonRequest(fits), **options)

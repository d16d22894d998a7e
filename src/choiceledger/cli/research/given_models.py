"""The options that name a model other than a fit, and `predict --on`."""

from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import msgspec

from choiceledger.cli.options import FILE, combine_options, print_result

if TYPE_CHECKING:
    from choiceledger.client.client import Client
    from choiceledger.tasks.predict.request import PredictionRequest
    from choiceledger.tasks.requests import GivenCoefficients

MODEL_METAVAR = "JOB[:EQUATION,...]|MODEL.toml"
model_options = combine_options(
    click.argument("fit", metavar=MODEL_METAVAR),
    click.option(
        "--coefficients",
        "coefficient_path",
        type=FILE,
        help="For a model file: a table of parameter, estimate and optionally standard_error.",
    ),
    click.option(
        "--covariance",
        "covariance_path",
        type=FILE,
        help="Their covariance: a table of parameter, and a column for each.",
    ),
)


def read_model_options(options: dict[str, Any]) -> "str | GivenCoefficients":
    """Remove `model_options` from options. Return a given model, or what names a job's."""
    fit: str = options.pop("fit")
    coefficient_path, covariance_path = (
        options.pop(name, None) for name in ("coefficient_path", "covariance_path")
    )
    if not fit.casefold().endswith(".toml"):
        if coefficient_path or covariance_path:
            raise click.UsageError("--coefficients and --covariance need a model file, not a job")
        return fit
    import pandas as pd

    from choiceledger.client.given_models import create_given_model
    from choiceledger.dictionary.naming import compute_column_key
    from choiceledger.importer.plain_tables import read_parameter_table

    if not coefficient_path:
        if covariance_path:
            raise click.UsageError("--covariance needs --coefficients")
        return create_given_model(Path(fit))
    keys = "estimate", *["standard_error"] * (not covariance_path)
    table = read_parameter_table(coefficient_path, keys)
    if not (values := table.get("estimate")):
        raise click.UsageError(f"{coefficient_path} needs the columns parameter and estimate")
    covariance = None
    if covariance_path:
        names = {compute_column_key(name): name for name in values}
        covariance = pd.DataFrame(read_parameter_table(covariance_path)).rename(columns=names)
    errors = table.get("standard_error")
    return create_given_model(Path(fit), values, covariance=covariance, standard_errors=errors)


def predict_on_file(
    client: "Client | None",
    request: "PredictionRequest",
    path: Path,
    dictionary_path: Path | None,
    output_path: Path | None,
    as_json: bool,
) -> None:
    """client is None if request has a given model, which needs no consortium."""
    from choiceledger.client import given_models
    from choiceledger.client.reporting.output_files import require_replaceable, write_output_file
    from choiceledger.dictionary.files import read_dictionary
    from choiceledger.importer.plain_tables import read_trips

    dictionary = read_dictionary(dictionary_path) if dictionary_path else None
    if client:
        given, job_dictionary = client.get_given_model(request.fit)
        request, dictionary = (
            msgspec.structs.replace(request, fit=given),
            dictionary or job_dictionary,
        )
    output = "a table of probabilities", r'"?share\.'
    if output_path:
        require_replaceable(output_path, *output)
    prediction = given_models.create_local_prediction(request, dictionary)
    if not (names := given_models.list_needed_columns(prediction)):
        raise click.UsageError("the model reads no column, so it has nothing to apply to a file")
    text_names = [x.name for x in (dictionary.columns if dictionary else ()) if x.type == "text"]
    result = given_models.predict_locally(
        prediction, read_trips(path, names, text_names), dictionary
    )
    if output_path:
        write_output_file(output_path, result.format_probabilities(), *output)
    print_result(result.to_dict(), result.summary(), as_json)

"""Models whose coefficients no job has estimated, and forecasts on trips that the user holds."""

import math
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
import tomli_w

from choiceledger.base.names import compute_name_key
from choiceledger.client.analysis_results import create_table_frames
from choiceledger.client.errors import JobError
from choiceledger.client.jobs import ModelSource, read_model_source
from choiceledger.client.reporting.analysis_tables import format_local_tables
from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.dictionary.errors import suggest_name
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tables import resolve_segmentation
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import ModelError, parse_model
from choiceledger.queries.results import ResultRow, ResultTable
from choiceledger.tasks.common.given_models import create_fitted_model
from choiceledger.tasks.predict.handler import Prediction
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.predict.request import PredictionRequest
from choiceledger.tasks.requests import GivenCoefficients, create_weight

if TYPE_CHECKING:
    import pandas as pd


def create_given_model(
    model: ModelSource,
    coefficients: "Mapping[str, float] | pd.Series | None" = None,
    *,
    covariance: "pd.DataFrame | None" = None,
    standard_errors: "Mapping[str, float] | pd.Series | None" = None,
    name: str | None = None,
) -> GivenCoefficients:
    """Return a model that `predict`, `validate`, `elasticities` and `calibrate` take as a fit.

    Args:
        model: the path or the text of a model file.
        coefficients: by name, as results give them, the parameters that model does not fix.
        covariance: labelled by those names. Without it or standard_errors, the values are exact.
        standard_errors: of coefficients that are taken for independent.
    """
    text = read_model_source(model)
    values = {
        key: float(x) for key, x in dict({} if coefficients is None else coefficients).items()
    }
    if covariance is not None and standard_errors is not None:
        raise JobError("give either a covariance or standard errors")
    matrix: Any = np.zeros(0)
    if covariance is not None:
        if [sorted(x) for x in getattr(covariance, "axes", ())] != [sorted(values)] * 2:
            raise JobError(
                f"the covariance needs one labelled row and column for each of {', '.join(values)}"
            )
        matrix = covariance.loc[[*values], [*values]].to_numpy(float)
    elif standard_errors is not None:
        if (errors := dict(standard_errors)).keys() != values.keys():
            raise JobError(f"expected one standard error for each of {', '.join(values)}")
        matrix = np.diag(np.square([errors[key] for key in values]))
    if not values:
        text, values = _free_one_parameter(text)
    if name is None:
        name = "model" if "\n" in str(model) else Path(model).name
    given = GivenCoefficients(name, text, values, matrix.tolist())
    create_fitted_model(given)
    return given


def _free_one_parameter(text: str) -> tuple[str, dict[str, float]]:
    """The parser needs a free parameter, which a file with all its coefficients lacks."""
    try:
        parse_model(text)
    except ModelError as error:
        if "every parameter is fixed" not in str(error):
            raise
    else:
        return text, {}
    document = tomllib.loads(text.removeprefix("\ufeff"))
    for name, table in document["parameters"].items():
        if "fixed" in table:
            settings = {key: value for key, value in table.items() if key != "fixed"}
            parameters = document["parameters"] | {name: settings}
            try:
                model = parse_model(changed := tomli_w.dumps(document | {"parameters": parameters}))
            except ModelError:
                continue
            if len(model.parameters) == 1:
                return changed, {model.parameter_names[0]: float(table["fixed"])}
    raise ModelError("no parameter of the model changes a probability")


@dataclass(frozen=True)
class LocalPrediction:
    """A forecast on trips that the user holds. Its intervals have only the coefficients' error."""

    result_tables: tuple[ResultTable, ...]
    warnings: tuple[str, ...]
    _prediction: Prediction
    _diaries: Diaries

    def __repr__(self) -> str:
        return self.summary()

    @property
    def statistics(self) -> dict[str, ResultRow]:
        rows = (row for table in self.result_tables for row in table.rows)
        return {row.name: row for row in rows if row.value is not None}

    @property
    def tables(self) -> dict[str, "pd.DataFrame"]:
        """As `AnalysisResult.tables`."""
        return create_table_frames(self.result_tables)

    @cached_property
    def probabilities(self) -> "pd.DataFrame":
        """One row for each trip, in order, with a column for each share."""
        import pandas as pd

        return pd.DataFrame(self._prediction.compute_probabilities(self._diaries))

    def format_probabilities(self) -> str:
        """Return `probabilities` as CSV in single precision, with an empty field for NaN."""
        # PyArrow formats floats about seven times as fast as `DataFrame.to_csv`.
        import pyarrow
        import pyarrow.csv

        stream = pyarrow.BufferOutputStream()
        pyarrow.csv.write_csv(pyarrow.table(self.probabilities.astype(np.float32)), stream)
        return str(stream.getvalue(), "utf-8")

    def summary(self) -> str:
        return format_local_tables(self.result_tables, self._diaries.trip_count, self.warnings)

    def to_dict(self) -> dict[str, Any]:
        """Return what `predict --on --json` prints."""
        fields = {
            "trip_count": self._diaries.trip_count,
            "warnings": self.warnings,
            "statistics": self.statistics,
            "tables": self.result_tables,
        }
        return msgspec.json.decode(msgspec.json.encode(fields), type=dict[str, Any])


def create_local_prediction(
    request: PredictionRequest, dictionary: Dictionary | None
) -> Prediction:
    """The model's weight belongs to its survey, so only that of request applies."""
    assert isinstance(request.fit, GivenCoefficients)
    fit, segmentations = request.parse_texts()
    document = tomllib.loads(fit.model_text.removeprefix("\ufeff"))
    document = {key: x for key, x in document.items() if key not in ("weight", "max_weight")}
    fit = msgspec.structs.replace(fit, model_text=tomli_w.dumps(document))
    measures = request.surplus, request.revenue, request.distance
    task = PredictionTask(
        (fit,), request.changes, request.scenarios, None, (), *measures, filter=request.filter
    ).resolve(dictionary)
    # The user's own columns, such as a zone or an expansion factor, are in no dictionary.
    segmentations = tuple(
        tuple(
            resolve_segmentation((item,), dictionary)[0]
            if dictionary and dictionary.find_column(item.column)
            else item
            for item in items
        )
        for items in segmentations
    )
    weight = create_weight(request.weight)
    task = msgspec.structs.replace(task, weight=weight, segmentations=segmentations)
    return Prediction(task, is_private=False)


def list_needed_columns(prediction: Prediction) -> list[str]:
    return list(prediction.column_names[1:])


def predict_locally(
    prediction: Prediction, trips: Diaries, dictionary: Dictionary | None
) -> LocalPrediction:
    """Raise JobError if trips lacks a column other than the choice, or has no usable trip."""
    keys, count = {*map(compute_name_key, trips.columns)}, trips.trip_count
    for name in list_needed_columns(prediction):
        if compute_name_key(name) not in keys:
            raise JobError(f"the trips have no column {name!r}{suggest_name(name, trips.columns)}")
    trips = Diaries(np.array([0, count]), trips.columns, trips.labels)
    weight_key = compute_name_key(prediction.model.weight_column or "")
    columns = dictionary.columns if dictionary else ()
    trips = apply_constraints(trips, (x for x in columns if compute_name_key(x.name) != weight_key))
    tables, undefined_share = prediction.compute_exact_tables(trips) if count else ([], 1.0)
    reason = "a missing or out-of-range value, no available alternative or no utility of money"
    if undefined_share == 1:
        raise JobError(f"no trip can be predicted: each fails the filter, or has {reason}")
    warning = f"{100 * undefined_share:.3g}% of the trips are left out: they have {reason}"
    tables = [msgspec.structs.replace(x, rows=tuple(map(_name_empty_row, x.rows))) for x in tables]
    return LocalPrediction(tuple(tables), (warning,) * (undefined_share > 0), prediction, trips)


def convert_frame(frame: "pd.DataFrame", names: list[str]) -> Diaries:
    """Return those of the named columns that frame has, as a diary stores them."""
    import pandas as pd

    keys, columns, labels = {*map(compute_name_key, names)}, {}, {}
    for name, values in frame.items():
        if compute_name_key(name := str(name)) not in keys:
            continue
        if pd.api.types.is_datetime64_any_dtype(values):
            values = (
                pd.to_datetime(values, utc=True) - pd.Timestamp(0, tz="UTC")
            ).dt.total_seconds()
        elif not pd.api.types.is_numeric_dtype(values):
            codes, distinct = pd.factorize(values)
            values, labels[name] = pd.Series(codes).where(codes >= 0), tuple(map(str, distinct))
        columns[name] = values.to_numpy(np.float64, na_value=math.nan)
    return Diaries(np.array([0, len(frame)]), columns, labels)


def _name_empty_row(row: ResultRow) -> ResultRow:
    return msgspec.structs.replace(row, note="no trips") if row.value is None else row

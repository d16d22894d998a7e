"""Several models side by side, as text, CSV or LaTeX."""

import csv
import io
import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import msgspec

from choiceledger.api.jobs import ParameterEstimate
from choiceledger.client.errors import JobError
from choiceledger.client.reporting import tables
from choiceledger.client.reporting.fit_statistics import is_resolved
from choiceledger.client.reporting.formatting import format_number, format_p_value, format_table
from choiceledger.client.reporting.output_files import write_output_file
from choiceledger.client.results import ModelEstimates, RestrictedResult

if TYPE_CHECKING:
    import pandas as pd

TableFormat = Literal["text", "csv", "latex"]

_FORMATS_BY_SUFFIX: dict[str, TableFormat] = {".csv": "csv", ".tex": "latex"}
_LATEX_COMMENT = "% Table written by choiceledger"
_NOTE = "Standard errors, in parentheses, are clustered by resident and include privacy noise."
# Text and CSV have no comments, and a header alone could be anyone's.
_SIGNATURE = "|".join(
    (
        rf"Parameter  [\s\S]*\nVerdict  [\s\S]*\n{re.escape(_NOTE)}",
        '(\ufeff)?parameter,.* standard_error"?\r?\n' r"[\s\S]*\nVerdict,[\s\S]*\nJob,.*\n?\Z",
        _LATEX_COMMENT,
    )
)
_INACCURACY_NOTE = "An INACCURATE model is too far from its fit: use its test, not its estimates."
_LATEX_ESCAPES = str.maketrans(
    {character: f"\\{character}" for character in "&%$#_{}"}
    | {
        "\\": r"\textbackslash{}",
        "~": r"\textasciitilde{}",
        "^": r"\textasciicircum{}",
        "<": r"\textless{}",
        ">": r"\textgreater{}",
        "|": r"\textbar{}",
    }
)


class _Cell(msgspec.Struct, frozen=True):
    """One entry with its standard error or noise, exactly and as text."""

    value: float | str | None = None
    text: str = ""
    error: float | None = None
    error_text: str = ""


_Rows = dict[str, list[_Cell]]


class ModelTable:
    """Fits and restricted models, by the label of their column."""

    def __init__(self, models: Mapping[str, ModelEstimates]) -> None:
        if not models:
            raise JobError("a table needs at least one model")
        for label in models:
            if not label.isprintable():
                raise JobError(f"the label {label!r} contains an unprintable character")
        self.models = dict(models)
        self._parameter_rows = _transpose(map(_list_parameter_cells, models.values()))
        self._summary_rows = _transpose(map(_list_summary_cells, models.values()))

    def __repr__(self) -> str:
        return self.to_text()

    def to_text(self) -> str:
        header = ["Parameter", *(cell for label in self.models for cell in (label, ""))]
        parameters, summary = (
            [
                [name, *(text for cell in cells for text in (cell.text, cell.error_text))]
                for name, cells in rows.items()
            ]
            for rows in (self._parameter_rows, self._summary_rows)
        )
        table = format_table([header, *parameters, [""] * len(header), *summary])
        return "\n".join([table, "", *self._list_notes()])

    def to_csv(self) -> str:
        """Return unrounded numbers, with two columns for each model."""
        rows: list[list[object]] = [["parameter"]]
        for label in self.models:
            rows[0] += [f"{label} estimate", f"{label} standard_error"]
        references = [_Cell(model.reference) for model in self.models.values()]
        for name, cells in (
            *self._parameter_rows.items(),
            *self._summary_rows.items(),
            ("Job", references),
        ):
            rows.append([name, *(field for cell in cells for field in (cell.value, cell.error))])
        output = io.StringIO()
        csv.writer(output, lineterminator="\n").writerows(map(_quote_formulas, rows))
        return output.getvalue().removesuffix("\n")

    def to_latex(self) -> str:
        """Return a tabular environment and its notes. They need no package."""
        lines = [_LATEX_COMMENT, rf"\begin{{tabular}}{{l{'r' * len(self.models)}}}", r"\hline"]
        lines += [_join_latex_cells(map(_escape_latex, ["Parameter", *self.models])), r"\hline"]
        for rows in (self._parameter_rows, self._summary_rows):
            for name, cells in rows.items():
                texts = (_escape_latex(cell.text).replace("-", "$-$") for cell in cells)
                lines.append(_join_latex_cells([_escape_latex(name), *texts]))
                if any(cell.error_text for cell in cells):
                    lines.append(_join_latex_cells(["", *(cell.error_text for cell in cells)]))
            lines.append(r"\hline")
        notes = [rf"\par\noindent{{\small {_escape_latex(note)}}}" for note in self._list_notes()]
        return "\n".join([*lines, r"\end{tabular}", *notes])

    def to_dataframe(self) -> "pd.DataFrame":
        """Return each model's `to_dataframe`, under its label."""
        import pandas as pd

        frames = {label: model.to_dataframe() for label, model in self.models.items()}
        return pd.concat(frames, axis="columns", sort=False)

    def to_dict(self) -> dict[str, Any]:
        """Return what `job table --json` prints."""
        return {
            "models": {
                label: model.to_dict()
                if isinstance(model, RestrictedResult)
                else msgspec.to_builtins(model.job)
                for label, model in self.models.items()
            }
        }

    def format_as(self, table_format: TableFormat) -> str:
        formatters = {"text": self.to_text, "csv": self.to_csv, "latex": self.to_latex}
        if table_format not in formatters:
            raise JobError(f"{table_format=} is not one of {', '.join(formatters)}")
        return formatters[table_format]()

    def write_file(
        self, path: str | os.PathLike[str], table_format: TableFormat | None = None
    ) -> None:
        """Write the table. By default, the suffixes .csv and .tex select the format."""
        table_format = table_format or _FORMATS_BY_SUFFIX.get(Path(path).suffix.lower(), "text")
        text = self.format_as(table_format) + "\n"
        if table_format == "csv" and not text.isascii():
            text = f"\ufeff{text}"  # Without a byte-order mark, Excel does not assume UTF-8.
        write_output_file(path, text, "a table", _SIGNATURE)

    def _list_notes(self) -> list[str]:
        notes = [_NOTE]
        for label, model in self.models.items():
            if model.restrictions:
                equations = ", ".join(model.restrictions)
                notes.append(f"{label}: derived from job {model.job.job_id} with {equations}.")
            elif label != model.job.job_id:
                notes.append(f"{label}: job {model.job.job_id}.")
        if any(cell.text == "INACCURATE" for cell in self._summary_rows["Verdict"]):
            notes.append(_INACCURACY_NOTE)
        jobs = {model.job.job_id: model.job for model in self.models.values()}
        return notes + [
            f"WARNING for job {job_id}: {text}."
            for job_id, job in jobs.items()
            for text in job.warnings
        ]


def assign_labels(models: Iterable[ModelEstimates]) -> dict[str, ModelEstimates]:
    """Label a fit by its job, and a restricted model by its job and column number."""
    return {
        f"{model.job.job_id} ({number})" if model.restrictions else model.job.job_id: model
        for number, model in enumerate(models, 1)
    }


def _transpose(columns: Iterable[dict[str, _Cell]]) -> _Rows:
    columns = list(columns)
    return {
        name: [other.get(name, _Cell()) for other in columns]
        for column in columns
        for name in column
    }


def _create_number_cell(value: float, error: float) -> _Cell:
    return _Cell(value, format_number(value, error), error, f"({format_number(error, error)})")


def _list_parameter_cells(model: ModelEstimates) -> dict[str, _Cell]:
    def create_cell(parameter: ParameterEstimate) -> _Cell:
        if parameter.standard_error is None:
            return _Cell("undetermined", "undetermined")
        if parameter.standard_error == 0:
            return _Cell(parameter.estimate, format_number(parameter.estimate), 0.0, "(fixed)")
        return _create_number_cell(parameter.estimate, parameter.standard_error)

    return {name: create_cell(parameter) for name, parameter in model.parameters.items()}


def _list_summary_cells(model: ModelEstimates) -> dict[str, _Cell]:
    job, parameter_count = model.job, len(model.estimates)
    cells = {}
    if isinstance(model, RestrictedResult):
        status = "derived" if model.is_accurate else "INACCURATE"
        parameter_count -= model.test.degrees_of_freedom
        cells["Wald statistic"] = _Cell(model.test.statistic, f"{model.test.statistic:.1f}")
        cells["p-value"] = _Cell(model.test.p_value, format_p_value(model.test.p_value))
        cells["BIC difference"] = _Cell("unresolved", "unresolved")
        if model.bic_interval[0] > 0 or model.bic_interval[1] < 0:
            cells["BIC difference"] = _Cell(model.bic_difference, f"{model.bic_difference:.1f}")
    else:
        status = tables.describe_convergence(job)
        if is_resolved("log_likelihood", job):
            statistic = job.statistics["log_likelihood"]
            cells["Log-likelihood"] = _create_number_cell(statistic.value, statistic.noise)
    return {
        "Verdict": _Cell(status, status),
        "Residents": _Cell(job.cohort_size, f"{job.cohort_size:,}"),
        "Free parameters": _Cell(parameter_count, str(parameter_count)),
        **cells,
    }


def _quote_formulas(row: list[object]) -> list[object]:
    """Prefix an apostrophe to text that a spreadsheet would evaluate."""
    return [
        f"'{field}"
        if isinstance(field, str) and field.lstrip().startswith(tuple("=+-@"))
        else field
        for field in row
    ]


def _escape_latex(text: str) -> str:
    return text.translate(_LATEX_ESCAPES)


def _join_latex_cells(cells: Iterable[str]) -> str:
    return " & ".join(cells) + r" \\"

"""A whole ActivitySim mode choice component: its specification, template and settings.

A row of the specification is a Python expression of the choosers `df`, and each alternative's cell
multiplies it by a coefficient. ActivitySim multiplies every row for every alternative, so a row is
0 where its alternative is unavailable, lest a missing value spoil the others.
"""

import csv
import io
import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import reduce

from choiceledger.base.names import compute_name_key
from choiceledger.client.errors import JobError
from choiceledger.client.reporting.activitysim import ANNOTATION_SUFFIX, NEST_SUFFIX
from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.dictionary.naming import format_label
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.model.data.diaries import BOOLEAN_LABELS
from choiceledger.model.expressions import (
    Column,
    Expression,
    LabelMatch,
    Number,
    Operation,
    Reference,
    match_number_comparison,
    match_service_test,
)
from choiceledger.model.structure import Model

# The tour purposes of ActivitySim's example.
DEFAULT_SEGMENTS = (
    *("eatout", "escort", "othdiscr", "othmaint", "school", "shopping", "social", "univ"),
    *("work", "atwork"),
)
_HEADER = "Label", "Description", "Expression"
_UNAVAILABLE_UTILITY = "-999"
_ARITHMETIC = {"add": "+", "multiply": "*", "divide": "/", "power": "**"}
_COMPARISONS = {
    "equal": "==",
    "not_equal": "!=",
    "less": "<",
    "less_equal": "<=",
    "greater": ">",
    "greater_equal": ">=",
}
_CONNECTIVES = {"logical_and": "&", "logical_or": "|"}


def format_component(
    model: Model,
    columns: Iterable[ColumnDefinition],
    files: Mapping[str, str],
    covariance: Mapping[str, Sequence[float]],
    stem: str,
    segments: Sequence[str],
) -> dict[str, str | None]:
    """Return the texts by what their names add to stem. files are those of `format_files`."""
    header, *lines = files[""].splitlines()
    records = csv.DictReader(line for line in lines if not line.startswith("#"))
    values = {item["coefficient_name"]: float(item["value"]) for item in records}
    writer = _ExpressionWriter(values, {compute_name_key(item.name): item for item in columns})
    settings = {
        "SPEC": f"{stem}.csv",
        "COEFFICIENTS": f"{stem}_coefficients.csv",
        "COEFFICIENT_TEMPLATE": f"{stem}_coefficients_template.csv",
        "LOGIT_TYPE": "NL" if NEST_SUFFIX in files else "MNL",
    }
    setting_lines = [header, *(f"{key}: {json.dumps(value)}" for key, value in settings.items())]
    # An empty cell of the template stands for the coefficient of that name.
    template = [["coefficient_name", *segments], *([x, *[""] * len(segments)] for x in values)]
    matrix = [["parameter", *covariance], *([x, *map(repr, y)] for x, y in covariance.items())]
    return {
        ".csv": _format_csv(header, _list_utility_rows(model, writer)),
        "_coefficients.csv": files[""],
        "_coefficients_template.csv": _format_csv(header, template),
        ".yaml": "\n".join([*setting_lines, *files.get(NEST_SUFFIX, "").splitlines()[1:], ""]),
        "_covariance.csv": _format_csv(header, matrix),
        ANNOTATION_SUFFIX: files.get(ANNOTATION_SUFFIX),
    }


def _list_utility_rows(model: Model, writer: "_ExpressionWriter") -> list[list[str]]:
    names = [item.name for item in model.alternatives]
    for mode in names:
        if mode in _HEADER or "#" in mode:
            raise JobError(f"ActivitySim cannot have an alternative named {mode!r}")
    rows = [[*_HEADER, *names]]

    def add_row(mode: str, label: str, description: str, text: str, factor: str) -> None:
        cells = [factor if name == mode else "" for name in names]
        rows.append([f"util_{mode}_{label}", description, f"@{text}", *cells])

    for item in model.alternatives:
        condition = item.available and writer.format_expression(item.available)
        if condition:
            add_row(
                item.name, "unavailable", "unavailable", f"{condition} == 0", _UNAVAILABLE_UTILITY
            )
        for name, term in item.utility.items():
            text, description = writer.format_expression(term), f"times {name}"
            factor = name or "1"
            if name is None or name not in writer.values:
                text = f"df[{name!r}] * {text}" if name else text
                factor = "1"
                description = "drawn for each person" if name else "with its coefficients' values"
            if condition and not isinstance(term, Number):
                text = f"np.where({condition} != 0, {text}, 0)"
            add_row(item.name, name or "other_terms", description, text, factor)
    return rows


@dataclass(frozen=True)
class _ExpressionWriter:
    """values lacks the coefficients that are drawn for each person, which are columns of df."""

    values: Mapping[str, float]
    columns: Mapping[str, ColumnDefinition]

    def format_expression(self, expression: Expression) -> str:
        """Return Python that has numbers, never Booleans, and needs no further parentheses."""
        match expression:
            case Number(value):
                return f"({value!r})"
            case Reference(name):
                return f"({self.values[name]!r})" if name in self.values else f"df[{name!r}]"
            case Column(name):
                return self._format_number(name)
            case LabelMatch(name, label):
                return self._format_match(name, label)
            case Operation(operator) if comparison := match_number_comparison(expression):
                text = self._format_match(comparison[0], repr(comparison[1]))
                return text if operator == "equal" else f"(1.0 - {text})"
        if tested_name := match_service_test(expression):
            column = self.columns.get(compute_name_key(tested_name))
            codes = column.unavailable_values if column else ()
            tests = (f"({self._format_column(tested_name)} != {code!r})" for code in codes)
            return f"(1.0 * ({' & '.join(tests) or 'True'}))"
        assert isinstance(expression, Operation)
        operator, texts = expression.operator, [*map(self.format_expression, expression.operands)]
        if operator in _ARITHMETIC:
            return f"({f' {_ARITHMETIC[operator]} '.join(texts)})"
        if operator in _COMPARISONS:
            return f"(1.0 * ({f' {_COMPARISONS[operator]} '.join(texts)}))"
        if operator in _CONNECTIVES:
            return f"(1.0 * ({f' {_CONNECTIVES[operator]} '.join(f'({x} != 0)' for x in texts)}))"
        if operator == "logical_not":
            return f"(1.0 * ({texts[0]} == 0))"
        if operator == "boxcox":
            # The first operand is a logarithm, which is the limit at an exponent of 0.
            exponent = f"({texts[1]} + 1e-30)"
            return f"(np.expm1({exponent} * {texts[0]}) / {exponent})"
        if len(texts) == 1:
            return f"np.{operator}({texts[0]})"
        return reduce(lambda left, right: f"np.{operator}({left}, {right})", texts)

    def _format_number(self, name: str) -> str:
        """A category whose labels spell numbers or Booleans counts as those numbers."""
        column = self.columns.get(compute_name_key(name))
        keys = dict.fromkeys(map(compute_label_key, column.labels if column else ()))
        terms = [
            f"{x!r} * {self._format_match(name, repr(x))}" for x in keys if isinstance(x, float)
        ]
        return f"({' + '.join(terms) or f'1.0 * {self._format_column(name)}'})"

    def _format_match(self, name: str, label: str) -> str:
        """Match every spelling that a model does, whether the choosers hold numbers or text."""
        column, key = self.columns.get(compute_name_key(name)), compute_label_key(label)
        values = self._format_column(name)
        tests = [f"({values} == {key!r})"] * isinstance(key, float)
        if not (column and column.type == "number"):
            spellings = label, *BOOLEAN_LABELS, *(column.labels if column else ())
            texts = {x.strip().casefold() for x in spellings if compute_label_key(x) == key}
            texts |= {format_label(key)} if isinstance(key, float) else set()
            literals = ", ".join(map(_quote, sorted(texts)))
            tests.append(f"{values}.astype('str').str.strip().str.casefold().isin([{literals}])")
        return f"(1.0 * ({' | '.join(tests)}))"

    def _format_column(self, name: str) -> str:
        column = self.columns.get(compute_name_key(name))
        if column and column.type == "date":
            raise JobError(
                f"the model reads the date {name!r}, and ActivitySim's choosers have none"
            )
        return f"df[{_quote(column.name if column else name)}]"


def _quote(text: str) -> str:
    """ActivitySim reads # as the start of a comment."""
    return repr(text).replace("#", r"\x23")


def _format_csv(header: str, rows: Iterable[Sequence[str]]) -> str:
    csv.writer(text := io.StringIO(), lineterminator="\n").writerows(rows)
    return f"{header}\n{text.getvalue()}"

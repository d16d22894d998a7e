"""Evaluates expressions on diary columns, with work that does not depend on their values.

Every utility, filter, segment, weight, scenario and appraisal reads a cell in this way:

- A missing or out-of-range value is NaN, and so is every result that depends on it.
- A no-service code, stored as infinity, is missing too, except in `match_service_test`. That
  test is false for the code alone, so a column that is only tested may be missing. A model's
  utilities and availabilities read the code as infinity, so that one mode's lack of service does
  not make the trip unusable for the others.
- A label that spells no number differs from every number, and is missing in any other operation.
- A date without a time matches every time of that day, in UTC.
"""

import re
from collections.abc import Mapping
from functools import partial, reduce

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import create_name_map
from choiceledger.model.data.arithmetic import apply_operator, limit_magnitudes, mark_missing
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.interruptions import allow_interruption
from choiceledger.model.data.labels import LabelTable, get_label_table
from choiceledger.model.expressions import (
    CONDITION_OPERATORS,
    Column,
    Expression,
    LabelMatch,
    Number,
    Operation,
    match_number_comparison,
    match_service_test,
)
from choiceledger.model.structure import normalize_label

_DAY = re.compile(r"\d{4}-\d\d-\d\d")
_DAY_SECONDS = 86_400


def evaluate_constant(expression: Expression) -> float:
    """Return the value of expression, or NaN if it depends on a column."""
    return float(ColumnReader(Diaries(np.array([0, 1]), {})).evaluate_expression(expression)[0])


class ColumnReader:
    """Reads values so that they do not depend on whether other trips made a column text.

    condition_reader, if given, evaluates the comparisons and the logic within expressions.
    keeps_codes reads a no-service code as infinity.
    """

    def __init__(
        self,
        diaries: Diaries,
        condition_reader: "ColumnReader | None" = None,
        *,
        keeps_codes: bool = False,
    ) -> None:
        self._keeps_codes = keeps_codes
        self._diaries = diaries
        self._condition_reader = condition_reader
        self._columns = create_name_map(diaries.columns)
        self._labels = create_name_map(diaries.labels)
        self._label_tables: dict[str, LabelTable] = {}

    def evaluate_expression(self, expression: Expression) -> NDArray[np.float64]:
        """Return shape (trip_count,), NaN where an input is missing or the result undefined."""
        return np.broadcast_to(self._evaluate_node(expression), self._diaries.trip_count)

    def find_service_codes(self, name: str) -> NDArray[np.bool]:
        """Flag the trips on which the column holds a no-service code."""
        flags: NDArray[np.bool] = self._read_cells(name) == np.inf
        return flags

    def match_labels(self, name: str, indexes: Mapping[str | float, int]) -> NDArray[np.int8]:
        """Return the index of each trip's normalized label, or -1."""
        table = self._get_label_table(name)
        codes = self._read_column(name, table.codes)
        result = np.full(self._diaries.trip_count, -1, np.int8)
        # Numbers go last, so that an alternative's code overrides another's name, such as "yes".
        for key in sorted(indexes, key=lambda key: isinstance(key, float)):
            result += _match_label(table, codes, key) * (indexes[key] - result)
        return result

    def _get_label_table(self, name: str) -> LabelTable:
        if name not in self._label_tables:
            self._label_tables[name] = get_label_table(self._labels.get(name, ()))
        return self._label_tables[name]

    def _read_cells(self, name: str) -> NDArray[np.float64]:
        if name not in self._columns:
            return np.full(self._diaries.trip_count, np.nan)
        return limit_magnitudes(self._columns[name])

    @np.errstate(invalid="ignore")
    def _read_column(self, name: str, label_values: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return a numeric column's values, or label_values at a text column's labels."""
        values = self._read_cells(name)
        if not self._keeps_codes:
            values += values * 0  # Infinity becomes NaN.
        return self._get_label_table(name).decode_values(values, label_values)

    def _evaluate_node(self, expression: Expression) -> NDArray[np.float64]:
        allow_interruption()
        match expression:
            case Number(value):
                return limit_magnitudes(np.array([value]))
            case Column(name):
                return self._read_column(name, self._get_label_table(name).numbers)
            case LabelMatch(name, label):
                table = self._get_label_table(name)
                codes = self._read_column(name, table.codes)
                return mark_missing(_match_label(table, codes, normalize_label(label)), codes)
            case Operation(operator) if self._condition_reader and operator in CONDITION_OPERATORS:
                return self._condition_reader.evaluate_expression(expression)
            case Operation() if tested_name := match_service_test(expression):
                return (~self.find_service_codes(tested_name)).astype(np.float64)
            case Operation(operator) if comparison := match_number_comparison(expression):
                name, number = comparison
                table = self._get_label_table(name)
                is_equal = self._read_column(name, table.numbers) == limit_magnitudes(
                    np.array([number])
                )
                codes = self._read_column(name, table.codes)
                return mark_missing(is_equal == (operator == "equal"), codes)
            case Operation(operator, (operand,)):
                return apply_operator(operator, self._evaluate_node(operand))
        assert isinstance(expression, Operation), f"{expression=} is not data"
        return reduce(
            partial(apply_operator, expression.operator),
            map(self._evaluate_node, expression.operands),
        )


def _match_label(
    table: LabelTable, codes: NDArray[np.float64], key: str | float
) -> NDArray[np.bool]:
    code = table.get_code(key)
    if isinstance(key, str) and _DAY.fullmatch(key):
        # The codes of a text column are consecutive integers.
        return (codes >= code) & (codes < code + (1 if table else _DAY_SECONDS))
    matches: NDArray[np.bool] = codes == code
    return matches

"""Applies column definitions to stored values, so that a value that fails reads as missing.

Privacy: the result for a cell depends on that cell and on public definitions alone, so one diary
cannot change another's contribution. No value raises an error or selects a code path, and the
work is the same whether a column is stored as text or as numbers.
"""

import dataclasses
import functools
import math
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import NameMap, compute_name_key
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.model.data.diaries import BOOLEAN_LABELS, Diaries
from choiceledger.model.data.labels import LabelTable, get_label_table
from choiceledger.model.data.weights import WEIGHT_SUFFIX
from choiceledger.model.structure import normalize_label


def apply_constraints(
    diaries: Diaries, constraints: Iterable[ColumnDefinition], weight_names: Iterable[str] = ()
) -> Diaries:
    """Return a view of diaries in which invalid values and missing-value codes are NaN.

    Each of weight_names also gets a copy without the maximum, which `compute_trip_weights` reads
    and caps. Every other reader sees the column's range.
    """
    definitions = {compute_name_key(column.name): column for column in constraints}
    if not definitions:
        return diaries
    weight_keys = definitions.keys() & map(compute_name_key, weight_names)
    copies = [x + WEIGHT_SUFFIX for x in diaries.columns if compute_name_key(x) in weight_keys]

    def load_column(name: str) -> NDArray[np.float64]:
        stored_name = name.removesuffix(WEIGHT_SUFFIX)
        values = diaries.columns[stored_name]
        if (column := definitions.get(compute_name_key(stored_name))) is None:
            return values
        if name != stored_name:
            column = msgspec.structs.replace(column, maximum=None)
        return _constrain_values(column, values, diaries.labels.get(stored_name, ()))

    return dataclasses.replace(diaries, columns=NameMap([*diaries.columns, *copies], load_column))


def compute_label_key(label: str) -> str | float:
    """Return a key that is equal for all spellings of label, and to its stored number, if any."""
    key = normalize_label(label)
    return BOOLEAN_LABELS.get(key, key) if isinstance(key, str) else key


def match_codes(values: NDArray[np.float64], codes: Iterable[float]) -> NDArray[np.bool_]:
    """Return `np.isin(values, codes)`, without the sort whose duration depends on values."""
    matches = (values == code for code in codes)
    return functools.reduce(np.logical_or, matches, np.zeros(len(values), np.bool_))


def find_valid_values(
    column: ColumnDefinition, values: NDArray[np.float64], labels: Sequence[str] | None = None
) -> NDArray[np.bool_]:
    """Return where values are data that column permits. NaN and declared codes are not data.

    Args:
        labels: the texts that values index, if the column is stored as text.
    """
    if labels is not None:
        table = get_label_table(labels)
        numbers = table.decode_values(values, table.stored_numbers)
        return _find_valid_cells(column, values, numbers, table)
    if column.type == "indicator":
        is_valid = match_codes(values, (0.0, 1.0))
    elif column.type == "category":
        keys = map(compute_label_key, column.labels)
        is_valid = match_codes(values, [key for key in keys if isinstance(key, float)])
    else:
        is_valid = values >= (-math.inf if column.minimum is None else column.minimum)
        is_valid &= values <= (math.inf if column.maximum is None else column.maximum)
    return is_valid & ~match_codes(values, column.missing_values + column.unavailable_values)


def _find_valid_cells(
    column: ColumnDefinition,
    values: NDArray[np.float64],
    numbers: NDArray[np.float64],
    table: LabelTable,
) -> NDArray[np.bool_]:
    """numbers are those that the values spell. Only the definition selects a branch."""
    is_valid = find_valid_values(column, numbers)
    keys = map(compute_label_key, column.labels)
    if column.type == "text":
        is_permitted = ~np.isnan(values)
    elif codes := [table.get_code(key) for key in keys if isinstance(key, str)]:
        is_permitted = match_codes(table.decode_values(values, table.codes), codes)
    else:
        return is_valid
    is_permitted &= len(table) > 0
    return is_valid | is_permitted


def _constrain_values(
    column: ColumnDefinition, values: NDArray[np.float64], labels: Sequence[str]
) -> NDArray[np.float64]:
    table = get_label_table(labels)
    numbers = table.decode_values(values, table.stored_numbers)
    is_unavailable = match_codes(numbers, column.unavailable_values)
    # This is 0 for a valid value, infinity for the code of an unavailable mode, and otherwise NaN.
    with np.errstate(all="ignore"):
        offsets = is_unavailable / _find_valid_cells(column, values, numbers, table)
    constrained: NDArray[np.float64] = np.add(offsets, values, out=offsets)
    return constrained

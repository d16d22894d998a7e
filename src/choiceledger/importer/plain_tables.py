"""Reads tables that are no diaries: trips without residents, and lists of coefficients."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.naming import compute_column_key
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.table_files import TableFile
from choiceledger.importer.readers.values import ColumnEncoder, ValueParser
from choiceledger.model.data.diaries import Diaries

NAME_COLUMN = "parameter"


def read_trips(path: Path, names: Sequence[str], text_names: Sequence[str] = ()) -> Diaries:
    """Return the named columns as one diary, in the file's order."""
    file = TableFile(path, names[0], allows_one_column=True)
    file.require_columns(names)
    parser, encoders = ValueParser(file.delimiter), {name: ColumnEncoder() for name in names}
    parts: dict[str, list[NDArray[np.float64]]] = {name: [np.zeros(0)] for name in names}
    text_keys = {*map(compute_column_key, text_names)}
    for batch in file.read_batches():
        for name, encoder in encoders.items():
            cells = batch.get_cells(key := compute_column_key(name))
            if key in text_keys:
                values = encoder.encode_values(cells, *cells.parse_distinct(parser.parse_text))
            else:
                values = encoder.encode_cells(cells, parser)
            parts[name].append(values)
    columns = {name: np.concatenate(items) for name, items in parts.items()}
    labels = {x: y.describe_column(x).labels for x, y in encoders.items() if y.kind == "text"}
    return Diaries(np.array([0, len(columns[names[0]])]), columns, labels)


def read_parameter_table(path: Path, keys: Sequence[str] = ()) -> dict[str, dict[str, float]]:
    """Return the numbers by the key of their column, and then by the name in NAME_COLUMN.

    keys, if given, select the columns.
    """
    file = TableFile(path, NAME_COLUMN)
    parser, names = ValueParser(file.delimiter), list[str]()
    table: dict[str, dict[str, float]] = {
        key: {} for key in file.column_names if key != NAME_COLUMN and key in (keys or [key])
    }

    def parse_number(text: str) -> float:
        if (number := parser.parse_number(text)) is None:
            raise ValueError(f"{text!r} is not a number")
        return number

    for batch in file.read_batches():
        batch_names = batch.get_cells(NAME_COLUMN).parse_values(str)
        names += batch_names
        for key, column in table.items():
            numbers = batch.get_cells(key).parse_values(parse_number)
            column.update(zip(batch_names, numbers, strict=True))
    if len({*names}) < len(names):
        raise InputError(f"{path} lists {max(names, key=names.count)} twice")
    return table

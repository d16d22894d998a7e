"""Converts a model file's TOML tables to structs, with errors that name the location."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import TypeVar

import msgspec

from choiceledger.model.errors import ModelError

_Table = TypeVar("_Table", bound=msgspec.Struct)


@contextmanager
def prefix_errors(location: str) -> Iterator[None]:
    try:
        yield
    except ModelError as error:
        raise ModelError(f"{location}: {error}") from None


def convert_table(
    value: object, table_type: type[_Table], ignored_keys: Sequence[str] = ()
) -> _Table:
    keys = dict.fromkeys([*table_type.__struct_fields__, *ignored_keys])
    if not isinstance(value, dict):
        raise ModelError(f"expected a table in braces, with keys among {', '.join(keys)}")
    for key in value:
        if key not in keys:
            raise ModelError(f"unknown key {key!r}; the keys are {', '.join(keys)}")
    try:
        return msgspec.convert(value, table_type)
    except msgspec.ValidationError as error:
        raise ModelError(str(error).replace("$.", "").replace("Object", "table")) from None


def convert_tables(noun: str, values: object, table_type: type[_Table]) -> dict[str, _Table]:
    """Convert a table of named tables, each of which describes one noun."""
    if not isinstance(values, dict):
        raise ModelError(f"expected a table for each {noun}")
    tables = {}
    for name, value in values.items():
        with prefix_errors(f"{noun} {name!r}"):
            tables[name] = convert_table(value, table_type)
    return tables

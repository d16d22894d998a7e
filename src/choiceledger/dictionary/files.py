"""Reads and writes the dictionary file. docs/dictionary.md describes the format."""

import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
import tomli_w

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.errors import DictionaryError, suggest_name
from choiceledger.dictionary.naming import (
    compute_column_key,
    find_availability_keys,
    find_column_mode,
    format_mode_key,
    normalize_column_name,
)
from choiceledger.dictionary.records import ColumnDefinition, Dictionary, Mode
from choiceledger.dictionary.validation import MAX_DICTIONARY_BYTES, validate_dictionary

DICTIONARY_FILE_NAME = "dictionary.toml"

# Comments and layout make a file larger than its content.
_MAX_FILE_BYTES = 4 * MAX_DICTIONARY_BYTES

_Record = TypeVar("_Record", bound=msgspec.Struct)


class _DictionaryFile(msgspec.Struct):
    columns: dict[str, dict[str, Any]]
    modes: dict[str, dict[str, Any]] = {}
    choice_column: str = "choice"
    format_version: Literal[1] = 1


def read_dictionary(path: Path) -> Dictionary:
    """Return the validated content of a dictionary file, or raise DictionaryError."""
    try:
        if path.stat().st_size > _MAX_FILE_BYTES:
            raise DictionaryError(f"it is larger than {_MAX_FILE_BYTES} bytes")
        return create_dictionary(tomllib.loads(path.read_text("utf-8-sig")))
    except UnicodeDecodeError:
        raise DictionaryError(f"dictionary {path} is not UTF-8 text; save it as UTF-8") from None
    except (DictionaryError, tomllib.TOMLDecodeError, RecursionError) as error:
        raise DictionaryError(f"dictionary {path}: {error}") from None


def create_dictionary(table: Mapping[str, Any]) -> Dictionary:
    """Convert the tables of a dictionary file, and fill in what the column names imply."""
    file = _convert_table(table, _DictionaryFile, "top level")
    names = {compute_column_key(name): normalize_column_name(name) for name in file.columns}
    availability_names = {mode: names[key] for mode, key in find_availability_keys(names).items()}
    modes = tuple(
        _convert_table(
            {"availability": availability_names.get(format_mode_key(name)), **fields, "name": name},
            Mode,
            f"mode {name!r}",
        )
        for name, fields in file.modes.items()
    )
    choice_name = normalize_column_name(file.choice_column)
    tables = file.columns
    if modes and compute_name_key(choice_name) not in names:
        tables = {choice_name: {"description": "The chosen mode"}, **tables}
    columns = tuple(
        _create_column(normalize_column_name(name), fields, modes, choice_name)
        for name, fields in tables.items()
    )
    dictionary = Dictionary(modes, columns, choice_name)
    validate_dictionary(dictionary)
    return dictionary


def format_dictionary(dictionary: Dictionary) -> str:
    """Return the text of a dictionary file. Empty descriptions and units are there to fill in."""
    table = msgspec.to_builtins(dictionary)
    table["modes"] = {mode.pop("name"): {"description": "", **mode} for mode in table["modes"]}
    columns = {}
    for column, fields in zip(dictionary.columns, table["columns"], strict=True):
        if dictionary.modes and compute_name_key(column.name) == compute_name_key(
            dictionary.choice_column
        ):
            del fields["type"], fields["labels"]
        blanks = {"description": "", "unit": ""} if column.type == "number" else {"description": ""}
        name = fields.pop("name")
        columns[name] = blanks | fields
    return tomli_w.dumps({"format_version": dictionary.format_version, **table, "columns": columns})


def _create_column(
    name: str, fields: dict[str, Any], modes: Sequence[Mode], choice_name: str
) -> ColumnDefinition:
    key, mode_names = compute_name_key(name), [mode.name for mode in modes]
    defaults: dict[str, Any] = {"mode": find_column_mode(key, mode_names)}
    if modes and key == compute_name_key(choice_name):
        defaults = {"type": "category", "labels": mode_names}
    elif key in (compute_name_key(mode.availability) for mode in modes if mode.availability):
        defaults = {"type": "indicator"}
    elif isinstance(fields.get("labels"), list):
        defaults["type"] = "category"
        fields = fields | {"labels": list(map(str, fields["labels"]))}
    return _convert_table(defaults | fields | {"name": name}, ColumnDefinition, f"column {name!r}")


def _convert_table(table: Mapping[str, Any], record_type: type[_Record], location: str) -> _Record:
    keys = record_type.__struct_fields__
    for key in table:
        if key not in keys:
            suggestion = suggest_name(key, (known for known in keys if known != "name"))
            raise DictionaryError(f"{location}: unknown key {key!r}{suggestion}")
    try:
        return msgspec.convert(table, record_type)
    except msgspec.ValidationError as error:
        raise DictionaryError(f"{location}: {str(error).replace('$.', '')}") from None

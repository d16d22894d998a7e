"""Reads a residents file."""

import difflib
import functools
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from choiceledger.dictionary.naming import normalize_column_name
from choiceledger.ledger.entries import Rule
from choiceledger.node.inputs.diary_files import parse_identifier
from choiceledger.node.inputs.errors import InputError, InputProblems
from choiceledger.node.inputs.table_files import MISSING_TEXTS, TableFile, format_location
from choiceledger.node.inputs.values import ValueParser, parse_time
from choiceledger.node.residents import FORMULA_PREFIXES, ResidentRow

MAX_RESIDENT_ID_LENGTH = 128

_REQUIRED_COLUMNS = ("resident_id", "purposes", "epsilon_allowance")
# A misspelled restriction that was ignored would widen a resident's consent.
_RESTRICTION_COLUMNS = ("institutions", "columns", "expires_at", "public_key", "erased")

_Value = TypeVar("_Value")


def read_residents(path: Path) -> list[ResidentRow]:
    """Return the rows of a residents file, or raise InputError. Other columns are ignored."""
    table = TableFile(path, "resident_id")
    table.require_columns(_REQUIRED_COLUMNS)
    parser = ValueParser(table.delimiter)
    # Column -> (field of ResidentRow, parser).
    fields: dict[str, tuple[str, Any]] = {
        "resident_id": ("resident_id", _parse_resident_id),
        "node": ("node", parse_identifier),
        "purposes": ("purposes", _parse_purposes),
        "epsilon_allowance": ("epsilon_allowance", lambda text: _parse_allowance(text, parser)),
        "institutions": ("institutions", _parse_institutions),
        "columns": ("columns", _parse_column_names),
        "expires_at": ("expires_at_ms", _parse_expiry),
        "public_key": ("public_key", _parse_public_key),
        "erased": ("is_erased", lambda text: bool(text) and parser.parse_flag(text)),
    }
    for key in table.column_names.keys() - fields.keys():
        for expected in difflib.get_close_matches(key, _RESTRICTION_COLUMNS, 1, cutoff=0.62):
            if expected not in table.column_names:
                raise InputError(
                    f"{path} has a column {table.column_names[key]}; name it {expected} if that "
                    "is what it holds, and otherwise remove it"
                )

    first_rows: dict[tuple[str | None, str], tuple[int, ResidentRow]] = {}
    for batch in table.read_batches():
        columns, problems = {}, InputProblems()
        for key in filter(table.column_names.get, fields):
            field, parse = fields[key]
            if key not in ("resident_id", "node", "epsilon_allowance"):
                parse = functools.partial(_parse_optional_cell, parse)
            with problems.collect_error(key):
                columns[field] = batch.get_cells(key).parse_values(parse)
        problems.raise_errors()
        for row_number, *values in zip(batch.row_numbers.tolist(), *columns.values(), strict=True):
            resident = ResidentRow(**dict(zip(columns, values, strict=True)))
            identity = resident.node, resident.resident_id
            first_row, first = first_rows.setdefault(identity, (row_number, resident))
            if first != resident:
                location = format_location(path, row_number, "resident_id")
                raise InputError(
                    f"{location}: {resident.resident_id!r} is also in row {first_row}, "
                    "with other values"
                )
    return [resident for _, resident in first_rows.values()]


def _parse_optional_cell(parse: Callable[[str], _Value], text: str) -> _Value:
    """Read NA and the like as an empty cell. A failed formula may hide a restriction."""
    if text.casefold() not in MISSING_TEXTS:
        return parse(text)
    if text.startswith("#"):
        raise ValueError(f"{text!r} is a spreadsheet's error; correct it, or empty the cell")
    return parse("")


def _parse_resident_id(text: str) -> str:
    if text.casefold() in ("total", "totals", "sum"):
        raise ValueError(f"{text!r} is not a resident; remove the row of totals")
    if len(text) > MAX_RESIDENT_ID_LENGTH or text.startswith(FORMULA_PREFIXES):
        raise ValueError(
            f"{text[:40]!r} must have at most {MAX_RESIDENT_ID_LENGTH} characters, and not start "
            f"with one of {' '.join(FORMULA_PREFIXES)}"
        )
    return parse_identifier(text)


def _check_rule_field(name: str, value: _Value) -> _Value:
    """Return value if the ledger accepts it, so that enrolment cannot fail later."""
    try:
        msgspec.convert({"purposes": (), "epsilon_allowance": 0, name: value}, Rule)
    except msgspec.ValidationError as error:
        raise ValueError(f"{str(value)[:40]} is out of range: {error}") from None
    return value


def _split_names(text: str) -> tuple[str, ...]:
    return tuple(dict.fromkeys(filter(None, map(str.strip, text.split(";")))))


def _parse_institutions(text: str) -> tuple[str, ...] | None:
    return _check_rule_field("institutions", _split_names(text) or None)


def _parse_purposes(text: str) -> tuple[str, ...]:
    if "," in text or "|" in text:
        raise ValueError(f"separate the names in {text!r} with semicolons")
    return _check_rule_field("purposes", _split_names(text))


def _parse_column_names(text: str) -> tuple[str, ...] | None:
    names = _split_names(text.replace(",", ";"))
    return _check_rule_field("columns", tuple(map(normalize_column_name, names)) or None)


def _parse_allowance(text: str, parser: ValueParser) -> float:
    if (allowance := parser.parse_number(text)) is None:
        raise ValueError(f"expected a number; got {text!r}")
    return _check_rule_field("epsilon_allowance", allowance)


def _parse_expiry(text: str) -> int | None:
    if not text:
        return None
    return _check_rule_field("expires_at_ms", round(parse_time(text).timestamp() * 1000))


def _parse_public_key(text: str) -> bytes | None:
    if not re.fullmatch("(?:[0-9a-fA-F]{64})?", text):
        raise ValueError(f"expected 64 hexadecimal digits; got {text!r}")
    return bytes.fromhex(text) or None

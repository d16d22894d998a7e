"""Reads a residents file."""

import difflib
import functools
import re
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.naming import compute_column_key, normalize_column_name
from choiceledger.importer.errors import InputError, InputProblems
from choiceledger.importer.readers.cells import MISSING_TEXTS, format_location
from choiceledger.importer.readers.identifiers import parse_identifier
from choiceledger.importer.readers.table_files import TableFile
from choiceledger.importer.readers.values import ValueParser, parse_time
from choiceledger.ledger.entries import Rule
from choiceledger.node.store.residents import FORMULA_PREFIXES, MAX_TIME_SECONDS, ResidentRow

MAX_RESIDENT_ID_LENGTH = 128

_REQUIRED_COLUMNS = ("resident_id", "purposes", "epsilon_allowance")
# A misspelled restriction that was ignored would widen a resident's consent.
_RESTRICTION_COLUMNS = ("institutions", "columns", "expires_at", "public_key", "erased")

# These describe a person. Any other column may be a restriction, and enrolment is for ever.
_DESCRIPTIVE_COLUMN = re.compile(
    "(?:(?:first|last|full|given|family|sur)_?)?name|e[-_]?mail(?:_address)?|(?:tele)?phone(?:_number)?"
    "|address|city|post_?code|zip(?:_?code)?|age|gender|sex|household(?:_id)?|notes?|comments?|remarks?"
)

_Value = TypeVar("_Value")


def read_residents(path: Path, ignored_names: Iterable[str] = ()) -> list[ResidentRow]:
    """Return the rows of a residents file, or raise InputError.

    A column that is neither known, descriptive nor among ignored_names is an error.
    """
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
        "omitted": ("is_omitted", lambda text: bool(text) and parser.parse_flag(text)),
        "saved_trips": ("trip_count", lambda text: _parse_trip_count(text, parser)),
    }
    problems = InputProblems()
    known_keys = {*fields, *map(compute_column_key, ignored_names)}
    for key, name in table.column_names.items():
        if key not in known_keys and not _DESCRIPTIVE_COLUMN.fullmatch(key):
            similar = difflib.get_close_matches(key, _RESTRICTION_COLUMNS, 1, cutoff=0.62)
            problems[key] = (
                f"{path} has a column {name}; name it "
                f"{' or '.join(similar or ('expires_at', 'institutions', 'columns'))} if that is "
                "what it holds, or else remove it, or list it under ignore in the mapping file"
            )
    problems.raise_errors()

    first_rows: dict[tuple[str | None, str], tuple[int, ResidentRow]] = {}
    for batch in table.read_batches():
        batch.get_cells("resident_id").check_exact_integers("an identifier")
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
            # The saved residents of two parts of a split mark each other's as omitted.
            holding = {"is_omitted": first.is_omitted, "trip_count": first.trip_count}
            if first != msgspec.structs.replace(resident, **holding):
                location = format_location(path, row_number, "resident_id")
                raise InputError(
                    f"{location}: {resident.resident_id!r} is also in row {first_row}, "
                    "with other values"
                )
            if first.is_omitted:
                first_rows[identity] = first_row, resident
    return [resident for _, resident in first_rows.values()]


def read_resident_ids(path: Path) -> list[str]:
    """Return the column resident_id of any table, without the rows that are marked as omitted."""
    table, resident_ids = TableFile(path, "resident_id", allows_one_column=True), []
    table.require_columns(["resident_id"])
    parser = ValueParser(table.delimiter)
    parse_mark = functools.partial(_parse_optional_cell, lambda x: bool(x) and parser.parse_flag(x))
    for batch in table.read_batches():
        (cells := batch.get_cells("resident_id")).check_exact_integers("an identifier")
        values = cells.parse_values(_parse_resident_id)
        if "omitted" in table.column_names:
            marks = batch.get_cells("omitted").parse_values(parse_mark)
            values = [each for each, mark in zip(values, marks, strict=True) if not mark]
        resident_ids += values
    return resident_ids


def _parse_optional_cell(parse: Callable[[str], _Value], text: str) -> _Value:
    """Read NA and the like as an empty cell. A failed formula may hide a restriction."""
    if compute_name_key(text) not in MISSING_TEXTS:
        return parse(text)
    if text.startswith("#"):
        raise ValueError(f"{text!r} is a spreadsheet's error; correct it, or empty the cell")
    return parse("")


def _parse_resident_id(text: str) -> str:
    if compute_name_key(text) in ("total", "totals", "sum"):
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


def _parse_trip_count(text: str, parser: ValueParser) -> int | None:
    if not text:
        return None
    if (count := parser.parse_number(text)) is None or not 0 <= count < 2**31 or count % 1:
        raise ValueError(f"expected a number of trips; got {text!r}")
    return int(count)


def _parse_expiry(text: str) -> int | None:
    if not text:
        return None
    expires_at_ms = round(min(parse_time(text).timestamp(), MAX_TIME_SECONDS) * 1000)
    return _check_rule_field("expires_at_ms", expires_at_ms)


def _parse_public_key(text: str) -> bytes | None:
    if not re.fullmatch("(?:[0-9a-fA-F]{64})?", text):
        raise ValueError(f"expected 64 hexadecimal digits; got {text!r}")
    return bytes.fromhex(text) or None

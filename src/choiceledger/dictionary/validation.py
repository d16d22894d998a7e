"""Checks that a dictionary is consistent, before it is published or used."""

import math

import msgspec

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.dictionary.errors import DictionaryError, suggest_name
from choiceledger.dictionary.naming import normalize_column_name
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.model.specification import IDENTIFIER_COLUMNS

MAX_DICTIONARY_BYTES = 256 * 1024
MAX_LABEL_COUNT = 256
_MAX_CODE_COUNT = 16
_MAX_TEXT_LENGTH = 500


def validate_dictionary(dictionary: Dictionary) -> None:
    """Raise DictionaryError for the first inconsistency."""
    if len(msgspec.json.encode(dictionary)) > MAX_DICTIONARY_BYTES:
        raise DictionaryError(f"the dictionary is larger than {MAX_DICTIONARY_BYTES} bytes")
    if not dictionary.columns:
        raise DictionaryError("the dictionary has no columns")
    mode_names = tuple(mode.name for mode in dictionary.modes)
    keys: set[str] = set()
    for column in dictionary.columns:
        if compute_name_key(column.name) in keys:
            raise DictionaryError(f"column {column.name!r} is defined twice")
        keys.add(compute_name_key(column.name))
        if problem := _check_names(column, mode_names) or _check_values(column):
            raise DictionaryError(f"column {column.name!r}: {problem}")
    choice = dictionary.find_column(dictionary.choice_column)
    if mode_names and (choice is None or choice.labels != mode_names):
        raise DictionaryError(f"the labels of {dictionary.choice_column!r} are not the modes")
    for mode in dictionary.modes:
        if problem := _check_texts(mode.description) or _check_availability(
            mode.availability, dictionary
        ):
            raise DictionaryError(f"mode {mode.name!r}: {problem}")


def _check_availability(name: str | None, dictionary: Dictionary) -> str | None:
    indicators = [column.name for column in dictionary.columns if column.type == "indicator"]
    if name is None or compute_name_key(name) in map(compute_name_key, indicators):
        return None
    return f"availability = {name!r} is not an indicator column{suggest_name(name, indicators)}"


def _check_texts(*texts: str) -> str | None:
    """Researchers and residents read these texts, also in terminals."""
    for text in texts:
        if len(text) > _MAX_TEXT_LENGTH or not text.replace("\N{NBSP}", " ").isprintable():
            return f"{text[:40]!r} is not one line of up to {_MAX_TEXT_LENGTH} printable characters"
    return None


def _check_names(column: ColumnDefinition, mode_names: tuple[str, ...]) -> str | None:
    name = column.name
    if not name or "`" in name or name != normalize_column_name(name):
        return "a name must not be empty, or contain a space or a backtick"
    if compute_name_key(name) in IDENTIFIER_COLUMNS:
        return "an identifier is not a diary column; remove it"
    if column.mode is not None and column.mode not in mode_names:
        return f"unknown mode {column.mode!r}{suggest_name(column.mode, mode_names)}"
    if (column.type == "category") != bool(column.labels):
        return 'type = "category" and labels require each other'
    if len(column.labels) > MAX_LABEL_COUNT:
        return f'a category has up to {MAX_LABEL_COUNT} labels; use type = "text"'
    if len(set(map(compute_label_key, column.labels))) < len(column.labels):
        return "two of its labels are spellings of one value"
    return _check_texts(name, column.description, column.unit, *column.labels)


def _check_values(column: ColumnDefinition) -> str | None:
    bounds = [column.minimum, *(column.median_range or ()), column.maximum]
    stated_bounds = [bound for bound in bounds if bound is not None]
    codes = column.missing_values + column.unavailable_values
    if not all(map(math.isfinite, (*stated_bounds, *codes))):
        return "bounds and codes must be finite numbers"
    if stated_bounds and column.type != "number":
        return f'minimum, maximum and median_range require type = "number", not {column.type!r}'
    if column.per_resident and column.type != "number":
        return f'per_resident requires type = "number", not {column.type!r}'
    if stated_bounds != sorted(stated_bounds):
        return f"minimum, median_range and maximum must not decrease; got {stated_bounds}"
    if len(codes) > _MAX_CODE_COUNT or len(set(codes)) < len(codes):
        return f"missing_values and unavailable_values hold up to {_MAX_CODE_COUNT} distinct codes"
    if not set(codes).isdisjoint(map(compute_label_key, column.labels)):
        return "a label cannot also be a missing value"
    if column.unavailable_values and (column.mode is None or column.type != "number"):
        return 'unavailable_values requires a mode and type = "number"'
    return None

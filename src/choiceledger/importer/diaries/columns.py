"""Converts a diary file's cells to stored values, as the mapping file and the dictionary say."""

import functools
import math
import re
from collections.abc import Callable, Collection, Mapping, Set
from dataclasses import replace
from typing import TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import find_valid_values, match_codes
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.dictionary.units import compute_unit_factor, is_time_unit
from choiceledger.importer.diaries.context import ImportContext
from choiceledger.importer.diaries.modes import invert_labels
from choiceledger.importer.errors import InputError, InputProblems
from choiceledger.importer.readers.cells import MISSING_TEXTS, Cells
from choiceledger.importer.readers.mapping import CHOICE_COLUMN
from choiceledger.importer.readers.table_files import Batch, TableFile
from choiceledger.importer.readers.time_forms import DURATION_PATTERN, TimeForm, convert_times
from choiceledger.importer.readers.values import ColumnEncoder, Value, ValueParser
from choiceledger.importer.settings import holds_text
from choiceledger.model.structure import normalize_label

# The words of a column name that announce a date, and a spreadsheet's numbers for 1954 to 2091.
_DATE_NAME = re.compile(r"(?:.*[\W_])?(?:date|datetime|timestamp)|date[\W_](?:of[\W_].*|time)")
_SERIAL_DATE_RANGE = (20_000, 70_000)
_UNSIGNED_INTEGER = re.compile(r"\d+(?:\.0+)?")
_Value = TypeVar("_Value")


def _refuse_serial_dates(cells: Cells, values: NDArray[np.float64]) -> None:
    """Raise InputError for a count of days, whose origin may be 1900, 1904, 1960 or 1970."""
    is_serial = (values >= _SERIAL_DATE_RANGE[0]) & (values < _SERIAL_DATE_RANGE[1])
    if is_serial.any():
        index = is_serial.argmax()
        raise InputError(
            f"{cells.locate_cell(index)}: {values[index]:.10g} looks like a spreadsheet's serial "
            "date; format the column as dates such as 2027-12-31, or keep the number under "
            "another name with [columns] in the mapping file"
        )


def _convert_unit(
    cells: Cells,
    values: NDArray[np.float64],
    unit: str | float | None,
    definition: ColumnDefinition | None,
    declared_codes: Collection[str | float],
    is_verified: bool,
) -> NDArray[np.float64]:
    """Convert values from unit to that of definition. Its codes are not quantities, and stay.

    A code that would be a permitted quantity too is a code if it is among declared_codes, a
    quantity if is_verified, and otherwise an error.
    """
    definition = definition or ColumnDefinition(cells.column_name)
    is_duration = pa.types.is_duration(cells.values.type)
    if unit is None and definition.unit and is_duration:
        unit = "seconds"
    if unit is None:
        return values
    try:
        factor = compute_unit_factor(unit, definition.unit)
    except ValueError as error:
        raise InputError(f"{cells.path}, column {cells.column_name}: {error}") from None
    converted = values * float(factor.numerator) / float(factor.denominator)
    if is_duration or factor == 1:
        return converted
    is_code = match_codes(values, definition.missing_values + definition.unavailable_values)
    is_ambiguous = is_code & (values > 0) & find_valid_values(definition, converted)
    is_ambiguous &= ~match_codes(
        values, [each for each in declared_codes if isinstance(each, float)]
    )
    if is_ambiguous.any() and not is_verified:
        index = is_ambiguous.argmax()
        raise InputError(
            f"{cells.locate_cell(index)}: {values[index]:.12g} may be the data dictionary's code, "
            f"or a real value of {converted[index]:.6g} {definition.unit}; in the mapping file, "
            "list the column under verified if it is real, or declare the code with "
            f'labels."{cells.column_name}" = {{ "{values[index]:.12g}" = [] }}'
        )
    return np.where(is_code & ~is_ambiguous, values, converted)


class ColumnReader:
    """A key is a source key if it refers to the file, and otherwise that of a stored column.

    Args:
        source_keys: stored key -> source key.
        find_definition: returns a stored column's definition in the dictionary, if it has one.
        problems: receives the error of a column that cannot be read.
    """

    def __init__(
        self,
        table: TableFile,
        context: ImportContext,
        source_keys: Mapping[str, str],
        find_definition: Callable[[str], ColumnDefinition | None],
        problems: InputProblems,
    ) -> None:
        self._table, self._encoders, self._problems = table, context.encoders, problems
        self._source_keys, self._find_definition = source_keys, find_definition
        self._mapping = mapping = context.settings.mapping
        self.parser = self.create_parser()
        self._text_keys = table.find_keys(mapping.text)
        self._optional_keys = table.find_keys([*mapping.optional, *mapping.missing])
        self._missing_codes = self._index_by_key(mapping.missing)
        self._units = self._index_by_key(mapping.units)
        self.time_forms = self._index_by_key(mapping.times)
        self._stored_labels = self._index_by_key(
            {name: invert_labels(labels) for name, labels in mapping.labels.items()}
        )
        # A column that the store already holds as numbers stays that way.
        self._date_keys = {
            key
            for key in filter(_DATE_NAME.fullmatch, source_keys)
            if key not in context.encoders or context.encoders[key].kind != "number"
        }

    def find_missing_identifiers(self, cells: Cells, source_key: str) -> NDArray[np.bool_]:
        is_missing = cells.find_missing_cells()
        if self._mapping.missing_values or source_key in self._missing_codes:
            is_code = functools.partial(self._is_missing_identifier, source_key)
            is_missing = is_missing | (cells.parse_numbers(is_code) == 1)
        return is_missing

    def create_parser(self) -> ValueParser:
        """Return a parser that has not observed any cell's decimal separator."""
        mapping = self._mapping
        return ValueParser(self._table.delimiter, mapping.decimal_separator, mapping.missing_values)

    def rewrite_times(self, batch: Batch) -> Batch:
        """Rewrite the columns under [times], and those with a unit of time that hold hh:mm:ss."""
        forms: dict[str, TimeForm] = {}
        for key, source_key in self._source_keys.items():
            definition = self._find_definition(key)
            is_recoded = source_key in self._units or source_key in self._stored_labels
            if definition and is_time_unit(definition.unit) and not is_recoded:
                cells = batch.get_cells(source_key)
                is_text = pa.types.is_string(value_type := cells.values.type)
                if pa.types.is_time(value_type) or (is_text and cells.has_match(DURATION_PATTERN)):
                    forms[source_key] = "hh:mm:ss"
        records = batch.records
        for key, form in (forms | self.time_forms).items():
            codes = self._missing_codes.get(key, ())
            values = convert_times(batch.get_cells(key), form, self.parser, codes)
            index = self._table.column_indices[key]
            records = records.set_column(index, records.schema.names[index], values)
        return replace(batch, records=records)

    def encode_column(self, batch: Batch, key: str, encoder: ColumnEncoder) -> NDArray[np.float64]:
        """Return the stored values, or NaN after adding the column to problems."""
        with self._problems.collect_error(key):
            cells = batch.get_cells(source_key := self._source_keys[key])
            is_text = self._is_text(key)
            if source_key in self._stored_labels or (is_text and source_key in self._missing_codes):
                cells = cells.replace_values(
                    cells.parse_values(functools.partial(self._recode_text, key))
                )
            if is_text:
                parse_text = functools.partial(self._parse_text, self._list_blank_labels(key))
                return encoder.encode_values(cells, *cells.parse_distinct(parse_text))
            values = encoder.encode_cells(cells, self.parser)
            if encoder.kind != "number":
                return values
            if key in self._date_keys and not pa.types.is_duration(cells.values.type):
                _refuse_serial_dates(cells, values)
            return self._convert_numbers(key, cells, values, self._is_verified(key))
        return np.full(len(batch.row_numbers), np.nan)

    def encode_skipped_cells(self, key: str, cells: Cells) -> NDArray[np.float64]:
        encoder, is_text = self._encoders[key], self._is_text(key)
        labels = self._list_blank_labels(key)

        def parse_cell(text: str) -> Value:
            parser, text = self.create_parser(), self._recode_text(key, text)
            return self._parse_text(labels, text) if is_text else parser.parse_value(text)

        values, indices = cells.parse_distinct(parse_cell, fallback=math.inf)
        others = np.array(list(map(encoder.find_stored_value, values)), np.float64)[indices]
        numbers = np.array([each if isinstance(each, float) else math.nan for each in values])[
            indices
        ]
        if not is_text and (
            pa.types.is_duration(cells.values.type) or pa.types.is_float32(cells.values.type)
        ):
            numbers = self.create_parser().widen_numbers(cells.values)
        converted = self._convert_numbers(key, cells, numbers, is_verified=True)
        if encoder.kind != "number":
            converted = np.where(np.isnan(converted), np.nan, np.inf)
        return np.where(np.isnan(numbers), others, converted)

    def requires_value(self, key: str, default: bool = False) -> bool:
        """Return whether a blank cell makes a trip incomplete; default if key is undefined."""
        if key in self._problems or self._source_keys.get(key) in self._optional_keys:
            return False
        definition = self._find_definition(key)
        return not (definition.optional or definition.missing_values) if definition else default

    def is_missing_label(self, key: str, label: str) -> bool:
        """Return whether a stored label is a missing value, or was one for an earlier release."""
        codes = self._missing_codes.get(self._source_keys.get(key, key), ())
        return normalize_label(label) in codes or self.parser.is_missing(label)

    def parse_mode_label(self, text: str) -> str | None:
        codes = self._missing_codes.get(self._source_keys[CHOICE_COLUMN], ())
        return None if normalize_label(text) in codes else self.parser.parse_text(text)

    def _list_blank_labels(self, key: str) -> Set[str]:
        """Return the labels such as n/a that the dictionary has and the mapping does not blank."""
        definition, codes = self._find_definition(key), self._mapping.missing_values
        labels = {compute_name_key(label) for label in definition.labels} if definition else set()
        return (labels & MISSING_TEXTS) - {"", *(compute_name_key(str(code)) for code in codes)}

    def _parse_text(self, labels: Collection[str], text: str) -> str | None:
        return text if compute_name_key(text) in labels else self.parser.parse_text(text)

    def _is_text(self, key: str) -> bool:
        """It must not depend on the column's kind so far, which any one cell can decide."""
        return holds_text(self._find_definition(key)) or self._source_keys[key] in self._text_keys

    def _is_verified(self, key: str) -> bool:
        return self._mapping.is_verified(key) or self._mapping.is_verified(self._source_keys[key])

    def _recode_text(self, key: str, text: str) -> str:
        """Apply the column's [labels] and, in a text column, its [missing]."""
        source_key = self._source_keys[key]
        text = self._stored_labels.get(source_key, {}).get(normalize_label(text), text)
        codes = self._missing_codes.get(source_key, ()) if self._is_text(key) else ()
        return "" if normalize_label(text) in codes else text

    def _convert_numbers(
        self, key: str, cells: Cells, values: NDArray[np.float64], is_verified: bool
    ) -> NDArray[np.float64]:
        source_key = self._source_keys[key]
        # `rewrite_times` has removed the codes of its columns.
        if source_key not in self.time_forms and (codes := self._missing_codes.get(source_key)):
            values = np.where(match_codes(values, codes), np.nan, values)
        labels = map(normalize_label, self._stored_labels.get(source_key, {}).values())
        unit, definition = self._units.get(source_key), self._find_definition(key)
        return _convert_unit(cells, values, unit, definition, set(labels), is_verified)

    def _index_by_key(self, table: Mapping[str, _Value]) -> dict[str, _Value]:
        return dict(zip(self._table.find_keys(table), table.values(), strict=True))

    def _is_missing_identifier(self, source_key: str, text: str) -> bool:
        # Residents and trips are numbered like 99, which may be a code of the other columns.
        is_number = _UNSIGNED_INTEGER.fullmatch(text)
        codes = self._missing_codes.get(source_key, ())
        return normalize_label(text) in codes or (not is_number and self.parser.is_missing(text))

"""Reads one diary file as blocks of trips, and checks each row."""

import collections
import functools
import math
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import find_valid_values, match_codes
from choiceledger.dictionary.naming import (
    compute_column_key,
    find_availability_keys,
    format_label,
    normalize_column_name,
)
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.dictionary.units import compute_unit_factor, is_time_unit
from choiceledger.importer.errors import InputError, InputProblems
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.readers.identifiers import (
    SERIAL_NUMBER,
    IdentifierPart,
    encode_trip_id,
    list_case_variants,
    list_former_paddings,
    parse_identifier,
    parse_trip_id_part,
)
from choiceledger.importer.readers.mapping import CHOICE_COLUMN, DEPARTURE_COLUMNS, list_names
from choiceledger.importer.readers.modes import invert_labels
from choiceledger.importer.readers.table_files import (
    MISSING_TEXTS,
    Batch,
    Cells,
    TableFile,
    format_location,
)
from choiceledger.importer.readers.time_forms import DURATION_PATTERN, TimeForm, convert_times
from choiceledger.importer.readers.values import ColumnEncoder, Value, ValueParser
from choiceledger.importer.settings import ImportSettings, holds_text
from choiceledger.model.structure import normalize_label
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN, TRIP_TIME_COLUMN

ERASED_ROW = -1
UNKNOWN_MODE_CAUSE = "unknown or missing mode"

# More incomplete trips than both limits have a systematic cause, and skipping them biases a sample.
_MAX_INCOMPLETE_SHARE = 0.1
_MAX_INCOMPLETE_COUNT = 10
# The share among one mode's trips, and the standard deviations by which chance may exceed it.
_MAX_INCOMPLETE_MODE_SHARE = 0.2
_MAX_MODE_DEVIATION = 3

# The words of a column name that announce a date, and a spreadsheet's numbers for 1954 to 2091.
_DATE_NAME = re.compile(r"(?:.*[\W_])?(?:date|datetime|timestamp)|date[\W_](?:of[\W_].*|time)")
_SERIAL_DATE_RANGE = (20_000, 70_000)
_DIGITS = r"^[\s\p{Z}\"]*\p{Nd}[\p{Nd}.,e+]*[\s\p{Z}\"]*$"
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


@dataclass(frozen=True)
class ImportContext:
    """What the files of one import share.

    Attributes:
        find_resident_row: returns a resident's row or ERASED_ROW, or raises ValueError.
        encoders: by stored column key; it creates missing ones.
        resident_id_parts: the parts of each composite resident identifier that has been read.
        stored_hashes: the store's trip identifiers that are not serial numbers.
        earlier_keys: the columns of the earlier sources' trips, if there are any.
    """

    settings: ImportSettings
    find_resident_row: Callable[[str], int]
    encoders: Mapping[str, ColumnEncoder]
    spill_directory: Path | None
    resident_id_parts: dict[str, tuple[str, ...]] = field(default_factory=dict)
    stored_hashes: Collection[float] = ()
    earlier_keys: Collection[str] = ()


class DiaryFile:
    """The steps that wide and long files share. A key is a source key if it refers to the file.

    Attributes:
        column_names: stored key -> stored name, for the columns of the blocks.
        source_keys: stored key -> source key, for the columns that hold values.
        source_paths: stored key -> the file of a column that is joined to this one.
        resident_ids: resident row -> identifier, for the rows read so far.
        skipped_counts: cause -> the number of trips left out.
        skipped_blocks: those trips' identifiers and dates or, without any, the readable values.
        withdrawn_blocks: the skipped trips whose mode the file names and the mapping excludes.
        former_trip_ids: arrays of shape (3, count): a resident row, the hash of an identifier as
            it is spelled, which older stores hold, and the different hash that is stored now.
        case_variant_ids: arrays of shape (3, count): a resident row, the hash of an identifier in
            another letter case, and its own hash. Empty if the mapping lists a part under text.
        has_reusable_ids: whether a hashed identifier neither has a date nor is a generated code.
        has_timed_ids: whether an identifier includes a departure or another time of day.
        incomplete_mode_counts: chosen mode -> the number of its trips that lack a value.
        has_verbatim_ids: whether the mapping lists a part of the identifier under text.
        problems: the errors after which reading went on. The blocks are invalid if there are any.
    """

    def __init__(self, path: Path, context: ImportContext, special_names: Iterable[str]) -> None:
        self.mapping = mapping = context.settings.mapping
        self.context = context
        self.source_paths: dict[str, Path] = {}
        self.resident_ids: dict[int, str] = {}
        self.erased_trip_count = 0
        self.skipped_counts = collections.Counter[str]()
        self.skipped_blocks: list[TripBlock] = []
        self.withdrawn_blocks: list[TripBlock] = []
        self.former_trip_ids: list[NDArray[np.float64]] = []
        self.case_variant_ids: list[NDArray[np.float64]] = []
        self.has_reusable_ids = False
        self.incomplete_mode_counts = collections.Counter[str]()
        self.problems = InputProblems()
        self._incomplete_examples: dict[str, str] = {}
        self._resident_rows: dict[str, int] = {}
        resident_names = list_names(mapping.resident_id)
        self.table = TableFile(path, resident_names[0], mapping.encoding)
        self.parser = self.create_parser()
        self._resident_keys = self.find_keys(resident_names)
        self._text_keys = self.find_keys(mapping.text)
        self._optional_keys = self.find_keys([*mapping.optional, *mapping.missing])
        self._missing_codes = self._index_by_key(mapping.missing)
        self._units = self._index_by_key(mapping.units)
        self._time_forms = self._index_by_key(mapping.times)
        self._stored_labels = self._index_by_key(
            {name: invert_labels(table) for name, table in mapping.labels.items()}
        )
        ignored_keys = list(map(compute_column_key, mapping.ignore))
        has_trip_ids = TRIP_ID_COLUMN in self.table.column_names.keys() - ignored_keys
        self.trip_id_keys = self.find_keys(
            list_names(mapping.trip_id or ([TRIP_ID_COLUMN] if has_trip_ids else []))
        )
        self.has_verbatim_ids = not set(self.trip_id_keys).isdisjoint(self._text_keys)
        self.has_timed_ids = not DEPARTURE_COLUMNS.isdisjoint(self.trip_id_keys)

        new_names: dict[str, list[str]] = {}
        for source_key, name in zip(
            self.find_keys(mapping.columns.values()), mapping.columns, strict=True
        ):
            new_names.setdefault(source_key, []).append(name)
        excluded_keys = {*self._resident_keys, *self.trip_id_keys, *self.find_keys(special_names)}
        if mapping.keep is not None:
            kept_keys = {CHOICE_COLUMN, *self.find_keys(mapping.keep)}
            excluded_keys |= self.table.column_names.keys() - kept_keys
        self.column_names = {TRIP_ID_COLUMN: TRIP_ID_COLUMN} if self.trip_id_keys else {}
        self.source_keys: dict[str, str] = {}
        for source_key, name in self.table.column_names.items():
            if source_key in new_names or source_key not in (*excluded_keys, *ignored_keys):
                for stored_name in new_names.get(source_key, [name]):
                    self.source_keys[self.add_column(stored_name)] = source_key
        # A column that the store already holds as numbers stays that way.
        self._date_keys = {
            key
            for key in filter(_DATE_NAME.fullmatch, self.source_keys)
            if key not in context.encoders or context.encoders[key].kind != "number"
        }

    def create_parser(self) -> ValueParser:
        """Return a parser that has not observed any cell's decimal separator."""
        mapping = self.mapping
        return ValueParser(self.table.delimiter, mapping.decimal_separator, mapping.missing_values)

    def find_keys(self, names: Iterable[str]) -> list[str]:
        """Return the source keys of columns that the mapping file names."""
        names = list(names)
        self.table.require_columns(names)
        return [compute_column_key(name) for name in names]

    def get_source_name(self, key: str) -> str:
        """Return the file's name for a stored column."""
        if key in self.source_keys:
            return self.table.column_names[self.source_keys[key]]
        return self.column_names[key]

    def find_definition(self, key: str) -> ColumnDefinition | None:
        return self.context.settings.definitions.get(key)

    def add_column(self, name: str, source_path: Path | None = None) -> str:
        """Return the key of a new stored column. source_path is its file, if that is another."""
        key = compute_column_key(name)
        if key in (TRIP_ID_COLUMN, "resident_id"):
            raise InputError(
                f"{self.table.path}: a stored column cannot be named {name}; in the mapping file, "
                f'name the identifier with {key} = "COLUMN", and list an unused one under ignore'
            )
        if key in self.column_names:
            raise InputError(f"{self.table.path}: two columns would be stored as {name}")
        self.column_names[key] = normalize_column_name(name)
        if source_path:
            self.source_paths[key] = source_path
        return key

    def omit_undefined_columns(self, keys: Iterable[str]) -> None:
        """Leave out derived columns that the dictionary lacks, which a host could not ignore."""
        settings = self.context.settings
        for key in keys:
            if settings.dictionary and key not in settings.definitions:
                del self.column_names[key]

    def select_stored_columns(self, block: TripBlock) -> TripBlock:
        """Remove the omitted columns from block, unless that would lose an unavailability."""
        omitted_keys = block.columns.keys() - {*self.column_names, TRIP_TIME_COLUMN}
        for mode, key in find_availability_keys(omitted_keys).items():
            for row_number in block.row_numbers[block.columns[key] == 0][:1]:
                raise InputError(
                    f"{self.table.path}, row {row_number}: {mode} is unavailable, but the data "
                    f"dictionary has no column {key}; ask the administrator to add it"
                )
        for key in omitted_keys:
            del block.columns[key]
        return block

    def read_blocks(self) -> Iterator[TripBlock]:
        raise NotImplementedError

    def _convert_times(self, batch: Batch) -> Batch:
        """Rewrite the columns under [times], and those with a unit of time that hold hh:mm:ss."""
        forms: dict[str, TimeForm] = {}
        for key, source_key in self.source_keys.items():
            definition = self.find_definition(key)
            is_recoded = source_key in self._units or source_key in self._stored_labels
            if definition and is_time_unit(definition.unit) and not is_recoded:
                cells = batch.get_cells(source_key)
                if pa.types.is_string(cells.values.type) and cells.has_match(DURATION_PATTERN):
                    forms[source_key] = "hh:mm:ss"
        records = batch.records
        for key, form in (forms | self._time_forms).items():
            codes = self._missing_codes.get(key, ())
            values = convert_times(batch.get_cells(key), form, self.parser, codes)
            index = self.table.column_indices[key]
            records = records.set_column(index, records.schema.names[index], values)
        return replace(batch, records=records)

    def read_batches(self) -> Iterator[tuple[Batch, NDArray[np.int64]]]:
        """Yield batches with each row's resident."""
        for batch in map(self._convert_times, self.table.read_batches()):
            for key in (*self._resident_keys, *self.trip_id_keys):
                cells = batch.get_cells(key)
                cells.check_exact_integers()
                is_missing = cells.find_missing_cells()
                if self.mapping.missing_values or key in self._missing_codes:
                    is_code = functools.partial(self._is_missing_identifier, key)
                    is_missing = is_missing | (cells.parse_numbers(is_code) == 1)
                if is_missing.any():
                    cause = f"missing {cells.column_name}"
                    skipped = batch.select_rows(is_missing)
                    self.skipped_counts[cause] += self.skip_unidentified_rows(skipped, key)
                    example = f"{cells.locate_cell(is_missing.argmax())}: the value is missing"
                    self._incomplete_examples.setdefault(cause, example)
                    batch = batch.select_rows(~is_missing)
            yield batch, self.find_resident_rows(batch)

    def skip_unidentified_rows(self, batch: Batch, source_key: str) -> int:
        """Return the number of trips in rows that lack the identifier at source_key."""
        return len(batch.row_numbers)

    def encode_trip_ids(
        self, batch: Batch, resident_rows: NDArray[np.int64]
    ) -> dict[str, NDArray[np.float64]]:
        """Return TRIP_ID_COLUMN, and TRIP_TIME_COLUMN if an identifier has a date and a time."""
        columns = [batch.get_cells(key) for key in self.trip_id_keys]
        is_compared = bool(self.context.stored_hashes)
        if is_compared and any(cells.has_match(_DIGITS) for cells in columns):
            self._record_former_paddings(columns, resident_rows)
        # Nearly every cell is distinct, so a Python call for each would dominate the import.
        if len(columns) == 1 and (numbers := columns[0].cast_matching(SERIAL_NUMBER)) is not None:
            return {TRIP_ID_COLUMN: numbers}

        # A plain date may replace an earlier identifier's time. A phone file has times either way.
        follows_timed_ids = self.context.encoders[TRIP_TIME_COLUMN].kind is not None
        follows_timed_ids &= self.context.settings.network is None

        @functools.cache
        def encode_parts(*parts: IdentifierPart) -> tuple[float, ...]:
            """Return the hash as spelled, the stored hash, the time, and the case variants."""
            spellings, texts, _, _, are_unique = zip(*parts, strict=True)
            self.has_reusable_ids = self.has_reusable_ids or not any(are_unique)
            dates = [part.date_seconds for part in parts if part.date_seconds is not None]
            clocks = [part.clock_seconds for part in parts if part.clock_seconds is not None]
            self.has_timed_ids = self.has_timed_ids or bool(clocks or (dates and follows_timed_ids))
            seconds = dates[0] + sum(clocks[:1]) if dates else math.nan
            is_caseless = self.has_verbatim_ids or len(dates) == len(parts)
            variants = map(encode_trip_id, [] if is_caseless else list_case_variants(texts))
            former = encode_trip_id(spellings) if is_compared else math.nan
            return former, encode_trip_id(texts), seconds, *variants

        codes = list(
            map(encode_parts, *(each.parse_values(parse_trip_id_part) for each in columns))
        )
        *hashes, times = np.array([each[:3] for each in codes], np.float64).reshape(-1, 3).T
        table = np.vstack([resident_rows, *hashes])
        variant_rows = [
            (row, variant, each[1])
            for row, each in zip(resident_rows.tolist(), codes, strict=True)
            for variant in each[3:]
        ]
        self.case_variant_ids.append(np.array(variant_rows, np.float64).reshape(-1, 3).T)
        if is_compared:
            self.former_trip_ids.append(table[:, table[1] != table[2]])
        encoded = {TRIP_ID_COLUMN: np.array(table[2], np.float64)}
        if self.has_timed_ids and not np.isnan(times).all():
            encoded[TRIP_TIME_COLUMN] = self.encode_times(TRIP_TIME_COLUMN, times.copy())
        return encoded

    def encode_times(self, key: str, seconds: NDArray[np.float64]) -> NDArray[np.float64]:
        return self.context.encoders[key].recode_values(seconds, "time", (), str(self.table.path))

    def _record_former_paddings(
        self, columns: Iterable[Cells], resident_rows: NDArray[np.int64]
    ) -> None:
        @functools.cache
        def list_pairs(*parts: str) -> list[tuple[int, float]]:
            return list_former_paddings(parts, self.context.stored_hashes)

        pairs = map(list_pairs, *(cells.parse_values(parse_identifier) for cells in columns))
        rows = [
            (row, *pair)
            for row, each in zip(resident_rows.tolist(), pairs, strict=True)
            for pair in each
            if pair[0] != pair[1]
        ]
        self.former_trip_ids.append(np.array(rows, np.float64).reshape(-1, 3).T)

    def encode_column(self, batch: Batch, key: str, encoder: ColumnEncoder) -> NDArray[np.float64]:
        """Return the stored values, or NaN after adding the column to problems."""
        with self.problems.collect_error(key):
            cells = batch.get_cells(source_key := self.source_keys[key])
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

    def encode_skipped_rows(self, batch: Batch) -> dict[str, NDArray[np.float64]]:
        """Return the values that trips stored from these rows have, or infinity where none can.

        Skipped rows cause no error and store no label, so each cell is read by itself.
        """
        columns = {}
        for key in self.source_keys.keys() - {CHOICE_COLUMN}:
            with self.problems.collect_error(key):
                columns[key] = self._encode_skipped_cells(
                    key, batch.get_cells(self.source_keys[key])
                )
        return columns

    def _encode_skipped_cells(self, key: str, cells: Cells) -> NDArray[np.float64]:
        encoder, is_text = self.context.encoders[key], self._is_text(key)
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

    def list_time_keys(self) -> list[str]:
        """Return the stored keys of the columns that are known to hold dates."""
        encoders = self.context.encoders
        return [key for key in self.source_keys if key in encoders and encoders[key].kind == "time"]

    def is_missing_label(self, key: str, label: str) -> bool:
        """Return whether a stored label is a missing value, or was one for an earlier release."""
        codes = self._missing_codes.get(self.source_keys.get(key, key), ())
        return normalize_label(label) in codes or self.parser.is_missing(label)

    def parse_mode_label(self, text: str) -> str | None:
        codes = self._missing_codes.get(self.source_keys[CHOICE_COLUMN], ())
        return None if normalize_label(text) in codes else self.parser.parse_text(text)

    def _list_blank_labels(self, key: str) -> Set[str]:
        """Return the labels such as n/a that the dictionary has and the mapping does not blank."""
        definition, codes = self.find_definition(key), self.mapping.missing_values
        labels = {compute_name_key(label) for label in definition.labels} if definition else set()
        return (labels & MISSING_TEXTS) - {"", *(compute_name_key(str(code)) for code in codes)}

    def _parse_text(self, labels: Collection[str], text: str) -> str | None:
        return text if compute_name_key(text) in labels else self.parser.parse_text(text)

    def _is_text(self, key: str) -> bool:
        """It must not depend on the column's kind so far, which any one cell can decide."""
        return holds_text(self.find_definition(key)) or self.source_keys[key] in self._text_keys

    def _is_verified(self, key: str) -> bool:
        return self.mapping.is_verified(key) or self.mapping.is_verified(self.source_keys[key])

    def _recode_text(self, key: str, text: str) -> str:
        """Apply the column's [labels] and, in a text column, its [missing]."""
        source_key = self.source_keys[key]
        text = self._stored_labels.get(source_key, {}).get(normalize_label(text), text)
        codes = self._missing_codes.get(source_key, ()) if self._is_text(key) else ()
        return "" if normalize_label(text) in codes else text

    def _convert_numbers(
        self, key: str, cells: Cells, values: NDArray[np.float64], is_verified: bool
    ) -> NDArray[np.float64]:
        source_key = self.source_keys[key]
        # `_convert_times` has removed the codes of its columns.
        if source_key not in self._time_forms and (codes := self._missing_codes.get(source_key)):
            values = np.where(match_codes(values, codes), np.nan, values)
        labels = map(normalize_label, self._stored_labels.get(source_key, {}).values())
        unit, definition = self._units.get(source_key), self.find_definition(key)
        return _convert_unit(cells, values, unit, definition, set(labels), is_verified)

    def requires_value(self, key: str, default: bool = False) -> bool:
        """Return whether a blank cell makes a trip incomplete; default if key is undefined."""
        if key in self.problems or self.source_keys.get(key) in self._optional_keys:
            return False
        definition = self.find_definition(key)
        return not (definition.optional or definition.missing_values) if definition else default

    def skip_trips(
        self,
        block: TripBlock,
        is_skipped: NDArray[np.bool_],
        cause: str,
        example: str = "",
        is_withdrawn: bool = False,
    ) -> None:
        """Record trips that the caller leaves out. example describes an incomplete one."""
        if not is_skipped.any():
            return
        self.skipped_counts[cause] += int(is_skipped.sum())
        if example:
            self._incomplete_examples.setdefault(cause, example)
            if CHOICE_COLUMN in block.columns:
                self._count_incomplete_modes(block.columns[CHOICE_COLUMN][is_skipped])
        if self.trip_id_keys:
            keys = block.columns.keys() & {TRIP_ID_COLUMN, TRIP_TIME_COLUMN, *self.list_time_keys()}
            block = replace(block, columns={key: block.columns[key] for key in keys})
        blocks = (
            self.withdrawn_blocks if is_withdrawn and self.trip_id_keys else self.skipped_blocks
        )
        blocks.append(block.select_rows(is_skipped))

    def _count_incomplete_modes(self, choices: NDArray[np.float64]) -> None:
        labels = self.context.encoders[CHOICE_COLUMN].describe_column(CHOICE_COLUMN).labels
        self.incomplete_mode_counts.update(
            labels[int(choice)] if labels else format_label(choice)
            for choice in choices[np.isfinite(choices)].tolist()
        )

    def skip_incomplete_trips(
        self, block: TripBlock, missing_cells: Mapping[str, NDArray[np.bool_]]
    ) -> NDArray[np.bool_]:
        """Record the trips with missing_cells, given by stored key, and return the others' mask."""
        is_complete = np.ones(len(block), np.bool_)
        for key, is_missing in missing_cells.items():
            if (is_skipped := is_missing & is_complete).any():
                name = self.get_source_name(key)
                row_number = block.get_row_numbers(key)[is_skipped.argmax()]
                example = (
                    f"{format_location(self.table.path, row_number, name)}: the value is missing; "
                    "fill it in, or list the column under optional in the mapping file"
                )
                self.skip_trips(block, is_skipped, f"missing {name}", example)
                is_complete &= ~is_skipped
        return is_complete

    def check_incomplete_trips(self, kept_count: int) -> None:
        """Add the incomplete trips to problems if they are many, or if no trip was kept."""
        kept_count += (
            self.erased_trip_count
        )  # An erasure must not make a file unfit for a recovery.
        count = sum(self.skipped_counts[cause] for cause in self._incomplete_examples)
        limit = max(_MAX_INCOMPLETE_COUNT, _MAX_INCOMPLETE_SHARE * (count + kept_count))
        if count > limit or not (kept_count or self.problems):
            for cause, example in self._incomplete_examples.items():
                self.problems[cause] = (
                    f"{example} (trips: {self.skipped_counts[cause]:,}; {count:,} incomplete "
                    f"trips of {count + kept_count:,} are too many to skip)"
                )

    def check_incomplete_modes(self, kept_counts: Mapping[str, int]) -> None:
        """Add a mode to problems if so many of its trips are incomplete that it would look rare."""
        for mode, count in self.incomplete_mode_counts.items():
            trip_count = count + kept_counts.get(mode, 0)
            # As above, an erasure must not make a file unfit for a recovery.
            expected = _MAX_INCOMPLETE_MODE_SHARE * (trip_count + self.erased_trip_count)
            deviation = math.sqrt(expected * (1 - _MAX_INCOMPLETE_MODE_SHARE))
            if count > max(_MAX_INCOMPLETE_COUNT, expected + _MAX_MODE_DEVIATION * deviation):
                cause = max(self._incomplete_examples, key=self.skipped_counts.__getitem__)
                self.problems.setdefault(
                    cause,
                    f"{self._incomplete_examples[cause]} ({count:,} incomplete trips of the "
                    f"{trip_count:,} that choose {mode} are too many to skip)",
                )

    def _find_resident_row(self, text: str) -> int:
        if (row := self._resident_rows.get(text)) is None:
            resident_id = parse_identifier(text)
            row = self._resident_rows[text] = self.context.find_resident_row(resident_id)
            self.resident_ids[row] = resident_id
        return row

    def _index_by_key(self, table: Mapping[str, _Value]) -> dict[str, _Value]:
        return dict(zip(self.find_keys(table), table.values(), strict=True))

    def _is_missing_identifier(self, source_key: str, text: str) -> bool:
        # Residents and trips are numbered like 99, which may be a code of the other columns.
        is_number = _UNSIGNED_INTEGER.fullmatch(text)
        codes = self._missing_codes.get(source_key, ())
        return normalize_label(text) in codes or (not is_number and self.parser.is_missing(text))

    def find_resident_rows(self, batch: Batch) -> NDArray[np.int64]:
        cells = batch.get_cells(self._resident_keys[0])
        if len(self._resident_keys) > 1:
            columns = (
                batch.get_cells(key).parse_values(parse_identifier) for key in self._resident_keys
            )
            resident_ids = []
            for index, parts in enumerate(zip(*columns, strict=True)):
                resident_ids.append(resident_id := "-".join(parts))
                other = self.context.resident_id_parts.setdefault(resident_id, parts)
                if other != parts and len(other) == len(parts):
                    raise InputError(
                        f"{cells.locate_cell(index)}: {parts} and {other} are both resident "
                        f"{resident_id!r}; give the residents identifiers in one column"
                    )
            cells = cells.replace_values(resident_ids)
        rows = cells.parse_numbers(self._find_resident_row)
        return rows.astype(np.int64)

"""Reads one diary file as blocks of trips, and checks each row."""

import collections
import contextlib
import copy
import hashlib
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from choiceledger.dictionary.constraints import compute_label_key, match_codes
from choiceledger.dictionary.naming import (
    compute_column_key,
    find_availability_keys,
    normalize_column_name,
)
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.model.structure import normalize_label
from choiceledger.node.inputs.errors import InputError, InputProblems
from choiceledger.node.inputs.mapping import CHOICE_COLUMN, list_names
from choiceledger.node.inputs.modes import invert_labels
from choiceledger.node.inputs.settings import ImportSettings
from choiceledger.node.inputs.sorter import TripBlock
from choiceledger.node.inputs.table_files import Batch, Cells, TableFile, format_location
from choiceledger.node.inputs.units import compute_unit_factor
from choiceledger.node.inputs.values import ColumnEncoder, ValueParser
from choiceledger.node.store import TRIP_ID_COLUMN

ERASED_ROW = -1
UNKNOWN_MODE_CAUSE = "unknown or missing mode"

# More incomplete trips than both limits have a systematic cause, and skipping them biases a sample.
_MAX_INCOMPLETE_SHARE = 0.1
_MAX_INCOMPLETE_COUNT = 10

_SERIAL_NUMBER = re.compile("0|[1-9][0-9]{0,14}")
# The words of a column name that announce a date, and a spreadsheet's numbers for 1954 to 2091.
_DATE_NAME = re.compile(r"(?:.*[\W_])?(?:date|datetime|timestamp)|date[\W_](?:of[\W_].*|time)")
_SERIAL_DATE_RANGE = (20_000, 70_000)
_WHOLE_NUMBER = re.compile(r"(\d+)\.0+")

_Value = TypeVar("_Value")


def parse_identifier(text: str) -> str:
    """Return an identifier without the '.0' that a whole number gains in a float column."""
    if not text:
        raise ValueError("the value is missing")
    return match[1] if (match := _WHOLE_NUMBER.fullmatch(text)) else text


def _encode_trip_id(trip_id: str) -> float:
    """Return a serial number as it is, and any other identifier as a negative 53-bit hash.

    Two of one resident's 5,000 trips share a hash with probability 1e-9.
    """
    if _SERIAL_NUMBER.fullmatch(trip_id):
        return float(trip_id)
    return ~(int.from_bytes(hashlib.blake2b(trip_id.encode(), digest_size=8).digest()) >> 11)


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


def _holds_text(definition: ColumnDefinition | None) -> bool:
    return definition is not None and (
        definition.type == "text"
        or any(isinstance(compute_label_key(label), str) for label in definition.labels)
    )


def _convert_unit(
    cells: Cells,
    values: NDArray[np.float64],
    unit: str | float | None,
    definition: ColumnDefinition | None,
) -> NDArray[np.float64]:
    """Convert values from unit to that of definition. Its codes are not quantities, and stay."""
    definition = definition or ColumnDefinition(cells.column_name)
    if unit is None and definition.unit and pa.types.is_duration(cells.values.type):
        unit = "seconds"
    if unit is None:
        return values
    try:
        factor = compute_unit_factor(unit, definition.unit)
    except ValueError as error:
        raise InputError(f"{cells.path}, column {cells.column_name}: {error}") from None
    is_code = match_codes(values, definition.missing_values + definition.unavailable_values)
    return np.where(is_code, values, values * float(factor.numerator) / float(factor.denominator))


@dataclass(frozen=True)
class ImportContext:
    """What the files of one import share.

    Attributes:
        find_resident_row: returns a resident's row or ERASED_ROW, or raises ValueError.
        encoders: by stored column key; it creates missing ones.
    """

    settings: ImportSettings
    find_resident_row: Callable[[str], int]
    encoders: Mapping[str, ColumnEncoder]
    spill_directory: Path | None


class DiaryFile:
    """The steps that wide and long files share. A key is a source key if it refers to the file.

    Attributes:
        column_names: stored key -> stored name, for the columns of the blocks.
        source_keys: stored key -> source key, for the columns that hold values.
        source_paths: stored key -> the file of a column that is joined to this one.
        resident_ids: resident row -> identifier, for the rows read so far.
        skipped_counts: cause -> the number of trips left out.
        skipped_blocks: those trips' identifiers or, without any, the values that could be read.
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
        self.problems = InputProblems()
        self._incomplete_examples: dict[str, str] = {}
        resident_names = list_names(mapping.resident_id)
        self.table = TableFile(path, resident_names[0], mapping.encoding)
        self.parser = ValueParser(
            self.table.delimiter, mapping.decimal_separator, mapping.missing_values
        )
        self._resident_keys = self.find_keys(resident_names)
        self._text_keys = self.find_keys(mapping.text)
        self._optional_keys = self.find_keys([*mapping.optional, *mapping.missing])
        self._missing_codes = self._index_by_key(mapping.missing)
        self._units = self._index_by_key(mapping.units)
        self._stored_labels = self._index_by_key(
            {name: invert_labels(table) for name, table in mapping.labels.items()}
        )
        ignored_keys = list(map(compute_column_key, mapping.ignore))
        has_trip_ids = TRIP_ID_COLUMN in self.table.column_names.keys() - ignored_keys
        self.trip_id_keys = self.find_keys(
            list_names(mapping.trip_id or ([TRIP_ID_COLUMN] if has_trip_ids else []))
        )

        new_names = dict(
            zip(self.find_keys(mapping.columns.values()), mapping.columns, strict=True)
        )
        excluded_keys = {*self._resident_keys, *self.trip_id_keys, *self.find_keys(special_names)}
        if mapping.keep is not None:
            kept_keys = {CHOICE_COLUMN, *self.find_keys(mapping.keep)}
            excluded_keys |= self.table.column_names.keys() - kept_keys
        self.column_names = {TRIP_ID_COLUMN: TRIP_ID_COLUMN} if self.trip_id_keys else {}
        self.source_keys: dict[str, str] = {}
        for source_key, name in self.table.column_names.items():
            if source_key in new_names or source_key not in (*excluded_keys, *ignored_keys):
                self.source_keys[self.add_column(new_names.get(source_key, name))] = source_key
        # A column that the store already holds as numbers stays that way.
        self._date_keys = {
            key
            for key in filter(_DATE_NAME.fullmatch, self.source_keys)
            if key not in context.encoders or context.encoders[key].kind != "number"
        }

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
        omitted_keys = block.columns.keys() - self.column_names.keys()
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

    def read_batches(self) -> Iterator[tuple[Batch, NDArray[np.int64]]]:
        """Yield batches with each row's resident."""
        for batch in self.table.read_batches():
            for key in (*self._resident_keys, *self.trip_id_keys):
                cells = batch.get_cells(key)
                is_missing = cells.find_missing_cells()
                if is_missing.any():
                    cause = f"missing {cells.column_name}"
                    self.skipped_counts[cause] += int(is_missing.sum())
                    example = f"{cells.locate_cell(is_missing.argmax())}: the value is missing"
                    self._incomplete_examples.setdefault(cause, example)
                    if self.mapping.long:  # The row's trip would remain, with one mode fewer.
                        self.problems.setdefault(cause, example)
                    batch = batch.select_rows(~is_missing)
            rows = self._parse_identifiers(batch, self._resident_keys, self._find_resident_row)
            yield batch, rows.astype(np.int64)

    def encode_trip_ids(self, batch: Batch) -> NDArray[np.float64]:
        if len(self.trip_id_keys) == 1:
            # Nearly every cell is distinct, so a Python call for each would dominate the import.
            serial_numbers = batch.get_cells(self.trip_id_keys[0]).cast_matching(_SERIAL_NUMBER)
            if serial_numbers is not None:
                return serial_numbers
        return self._parse_identifiers(batch, self.trip_id_keys, _encode_trip_id)

    def encode_column(self, batch: Batch, key: str, encoder: ColumnEncoder) -> NDArray[np.float64]:
        """Return the stored values, or NaN after adding the column to problems."""
        with self.problems.collect_error(key):
            return self._encode_cells(batch, key, encoder, self.parser)
        return np.full(len(batch.row_numbers), np.nan)

    def encode_skipped_rows(self, batch: Batch) -> dict[str, NDArray[np.float64]]:
        """Return the columns that can be read. Skipped rows cause no error and store no label."""
        columns = {}
        for key in self.source_keys.keys() - {CHOICE_COLUMN}:
            encoder, parser = copy.deepcopy((self.context.encoders[key], self.parser))
            with contextlib.suppress(InputError):
                columns[key] = self._encode_cells(batch, key, encoder, parser)
        return columns

    def _encode_cells(
        self, batch: Batch, key: str, encoder: ColumnEncoder, parser: ValueParser
    ) -> NDArray[np.float64]:
        source_key = self.source_keys[key]
        cells = batch.get_cells(source_key)
        if labels := self._stored_labels.get(source_key):
            cells = cells.replace_values(
                cells.parse_values(lambda text: labels.get(normalize_label(text), text))
            )
        definition = self.find_definition(key)
        # A column that the store already holds as numbers or dates stays that way.
        is_text = encoder.kind in (None, "text") and _holds_text(definition)
        values = encoder.encode_cells(cells, parser, is_text or source_key in self._text_keys)
        if encoder.kind != "number":
            return values
        if key in self._date_keys:
            _refuse_serial_dates(cells, values)
        if codes := self._missing_codes.get(source_key):
            values = np.where(match_codes(values, codes), np.nan, values)
        return _convert_unit(cells, values, self._units.get(source_key), definition)

    def requires_value(self, key: str, default: bool = False) -> bool:
        """Return whether a blank cell makes a trip incomplete; default if key is undefined."""
        if key in self.problems or self.source_keys.get(key) in self._optional_keys:
            return False
        definition = self.find_definition(key)
        return not (definition.optional or definition.missing_values) if definition else default

    def skip_trips(
        self, block: TripBlock, is_skipped: NDArray[np.bool_], cause: str, example: str = ""
    ) -> None:
        """Record trips that the caller leaves out. example describes an incomplete one."""
        if not is_skipped.any():
            return
        self.skipped_counts[cause] += int(is_skipped.sum())
        if example:
            self._incomplete_examples.setdefault(cause, example)
        if self.trip_id_keys:
            block = replace(block, columns={TRIP_ID_COLUMN: block.columns[TRIP_ID_COLUMN]})
        self.skipped_blocks.append(block.select_rows(is_skipped))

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
        count = sum(self.skipped_counts[cause] for cause in self._incomplete_examples)
        limit = max(_MAX_INCOMPLETE_COUNT, _MAX_INCOMPLETE_SHARE * (count + kept_count))
        if count > limit or not (kept_count or self.problems):
            for cause, example in self._incomplete_examples.items():
                self.problems[cause] = (
                    f"{example} (trips: {self.skipped_counts[cause]:,}; {count:,} incomplete "
                    f"trips of {count + kept_count:,} are too many to skip)"
                )

    def _find_resident_row(self, resident_id: str) -> int:
        row = self.context.find_resident_row(resident_id)
        self.resident_ids[row] = resident_id
        return row

    def _index_by_key(self, table: Mapping[str, _Value]) -> dict[str, _Value]:
        return dict(zip(self.find_keys(table), table.values(), strict=True))

    def _parse_identifiers(
        self, batch: Batch, source_keys: list[str], convert: Callable[[str], float]
    ) -> NDArray[np.float64]:
        cells = batch.get_cells(source_keys[0])
        if len(source_keys) > 1:
            parts = [batch.get_cells(key).parse_values(parse_identifier) for key in source_keys]
            cells = cells.replace_values(list(map("-".join, zip(*parts, strict=True))))
        return cells.parse_numbers(lambda text: convert(parse_identifier(text)))

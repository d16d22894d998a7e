"""Reads one diary file as blocks of trips, and checks each row."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.naming import (
    compute_column_key,
    find_availability_keys,
    format_label,
    normalize_column_name,
)
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.importer.diaries.columns import ColumnReader
from choiceledger.importer.diaries.context import ImportContext
from choiceledger.importer.diaries.skipped_trips import SkippedTrips
from choiceledger.importer.diaries.trip_ids import TripIdEncoder
from choiceledger.importer.errors import InputError, InputProblems
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.readers.cells import format_location
from choiceledger.importer.readers.identifiers import (
    parse_identifier,
)
from choiceledger.importer.readers.mapping import CHOICE_COLUMN, list_names
from choiceledger.importer.readers.table_files import Batch, TableFile
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN, TRIP_TIME_COLUMN


class DiaryFile:
    """The steps that wide and long files share. A key is a source key if it refers to the file.

    Attributes:
        column_names: stored key -> stored name, for the columns of the blocks.
        source_keys: stored key -> source key, for the columns that hold values.
        source_paths: stored key -> the file of a column that is joined to this one.
        resident_ids: resident row -> identifier, for the rows read so far.
        problems: the errors after which reading went on. The blocks are invalid if there are any.
    """

    def __init__(self, path: Path, context: ImportContext, special_names: Iterable[str]) -> None:
        self.mapping = mapping = context.settings.mapping
        self.context = context
        self.source_paths: dict[str, Path] = {}
        self.resident_ids: dict[int, str] = {}
        self.problems = InputProblems()
        self.skipped = SkippedTrips(self.problems)
        self._resident_rows: dict[str, int] = {}
        resident_names = list_names(mapping.resident_id)
        self.table = TableFile(path, resident_names[0], mapping.encoding)
        self._resident_keys = self.table.find_keys(resident_names)
        self.trip_ids = TripIdEncoder(self.table, context)
        ignored_keys = list(map(compute_column_key, mapping.ignore))

        new_names: dict[str, list[str]] = {}
        for source_key, name in zip(
            self.table.find_keys(mapping.columns.values()), mapping.columns, strict=True
        ):
            new_names.setdefault(source_key, []).append(name)
        excluded_keys = {
            *self._resident_keys,
            *self.trip_ids.keys,
            *self.table.find_keys(special_names),
        }
        if mapping.keep is not None:
            kept_keys = {CHOICE_COLUMN, *self.table.find_keys(mapping.keep)}
            excluded_keys |= self.table.column_names.keys() - kept_keys
        self.column_names = {TRIP_ID_COLUMN: TRIP_ID_COLUMN} if self.trip_ids.keys else {}
        self.source_keys: dict[str, str] = {}
        for source_key, name in self.table.column_names.items():
            if source_key in new_names or source_key not in (*excluded_keys, *ignored_keys):
                for stored_name in new_names.get(source_key, [name]):
                    self.source_keys[self.add_column(stored_name)] = source_key
        self.columns = ColumnReader(
            self.table, context, self.source_keys, self.find_definition, self.problems
        )
        self.parser = self.columns.parser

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

    def read_batches(self) -> Iterator[tuple[Batch, NDArray[np.int64]]]:
        """Yield batches with each row's resident."""
        for batch in map(self.columns.rewrite_times, self.table.read_batches()):
            for key in (*self._resident_keys, *self.trip_ids.keys):
                cells = batch.get_cells(key)
                cells.check_exact_integers("an identifier")
                is_missing = self.columns.find_missing_identifiers(cells, key)
                if is_missing.any():
                    cause = f"missing {cells.column_name}"
                    skipped = batch.select_rows(is_missing)
                    self.skipped.counts[cause] += self.skip_unidentified_rows(skipped, key)
                    example = f"{cells.locate_cell(is_missing.argmax())}: the value is missing"
                    self.skipped.examples.setdefault(cause, example)
                    batch = batch.select_rows(~is_missing)
            yield batch, self.find_resident_rows(batch)

    def skip_unidentified_rows(self, batch: Batch, source_key: str) -> int:
        """Return the number of trips in rows that lack the identifier at source_key."""
        return len(batch.row_numbers)

    def encode_skipped_rows(self, batch: Batch) -> dict[str, NDArray[np.float64]]:
        """Return the values that trips stored from these rows have, or infinity where none can.

        Skipped rows cause no error and store no label, so each cell is read by itself.
        """
        columns = {}
        for key in self.source_keys.keys() - {CHOICE_COLUMN}:
            with self.problems.collect_error(key):
                columns[key] = self.columns.encode_skipped_cells(
                    key, batch.get_cells(self.source_keys[key])
                )
        return columns

    def list_time_keys(self) -> list[str]:
        """Return the stored keys of the columns that are known to hold dates."""
        encoders = self.context.encoders
        return [key for key in self.source_keys if key in encoders and encoders[key].kind == "time"]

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
        self.skipped.counts[cause] += int(is_skipped.sum())
        if example:
            self.skipped.examples.setdefault(cause, example)
            if CHOICE_COLUMN in block.columns:
                self._count_incomplete_modes(block.columns[CHOICE_COLUMN][is_skipped])
        if self.trip_ids.keys:
            keys = block.columns.keys() & {TRIP_ID_COLUMN, TRIP_TIME_COLUMN, *self.list_time_keys()}
            block = replace(block, columns={key: block.columns[key] for key in keys})
        blocks = (
            self.skipped.withdrawn_blocks
            if is_withdrawn and self.trip_ids.keys
            else self.skipped.blocks
        )
        blocks.append(block.select_rows(is_skipped))

    def _count_incomplete_modes(self, choices: NDArray[np.float64]) -> None:
        labels = self.context.encoders[CHOICE_COLUMN].describe_column(CHOICE_COLUMN).labels
        self.skipped.incomplete_mode_counts.update(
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

    def _find_resident_row(self, text: str) -> int:
        if (row := self._resident_rows.get(text)) is None:
            resident_id = parse_identifier(text)
            row = self._resident_rows[text] = self.context.find_resident_row(resident_id)
            self.resident_ids[row] = resident_id
        return row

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

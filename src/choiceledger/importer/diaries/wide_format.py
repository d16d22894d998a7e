"""Reads a diary file with one row per trip."""

import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.naming import (
    format_label,
    format_mode_key,
)
from choiceledger.importer.diaries.context import ERASED_ROW, ImportContext
from choiceledger.importer.diaries.diary_files import DiaryFile
from choiceledger.importer.diaries.modes import ModeColumns, ModeResolver
from choiceledger.importer.diaries.skipped_trips import UNKNOWN_MODE_CAUSE
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.readers.cells import Cells
from choiceledger.importer.readers.mapping import CHOICE_COLUMN
from choiceledger.importer.readers.table_files import Batch

_MAX_CAUSE_COUNT = 10


class WideDiaryFile(DiaryFile):
    """A file with one row per trip."""

    def __init__(
        self, path: Path, context: ImportContext, special_names: Iterable[str] = ()
    ) -> None:
        super().__init__(path, context, special_names)
        self._modes = ModeResolver(context.settings, self.source_keys)
        self._mode_columns = ModeColumns(context.settings, self.source_keys)
        has_choice = CHOICE_COLUMN in self.source_keys or not self.table.column_names
        if not has_choice and self.mapping.unknown_modes != "keep":
            raise InputError(
                f'{path} has no column choice; name it with choice = "COLUMN" under [columns] in '
                "the mapping file"
            )

    def read_blocks(self) -> Iterator[TripBlock]:
        return (block for _, block in self.encode_batches())

    def encode_batches(self) -> Iterator[tuple[Batch, TripBlock]]:
        """Yield each block with the rows of the file that it holds."""
        for batch, resident_rows in self.read_batches():
            is_included = resident_rows != ERASED_ROW
            self.skipped.erased_count += int((~is_included).sum())
            batch, resident_rows = batch.select_rows(is_included), resident_rows[is_included]
            columns, skipped_batch = {}, None
            if self.trip_ids.keys:
                columns = self.trip_ids.encode_ids(batch, resident_rows)
            block = TripBlock(resident_rows, batch.row_numbers, columns)
            self.add_trip_times(batch, block)
            if CHOICE_COLUMN in self.source_keys:
                cells = batch.get_cells(self.source_keys[CHOICE_COLUMN])
                earlier_block_count = len(self.skipped.blocks)
                withdrawn_count = len(self.skipped.withdrawn_blocks)
                modes, mode_indices = self._resolve_modes(cells, block)
                encoder = self.context.encoders[CHOICE_COLUMN]
                columns[CHOICE_COLUMN] = encoder.encode_values(cells, modes, mode_indices)
                is_included = ~np.isnan(columns[CHOICE_COLUMN])
                if self.trip_ids.keys:
                    blocks = self.skipped.blocks[earlier_block_count:]
                    self._add_dates(batch, blocks + self.skipped.withdrawn_blocks[withdrawn_count:])
                elif not is_included.all():
                    skipped_batch = batch.select_rows(~is_included)
                    self.skipped.blocks[earlier_block_count:] = [block.select_rows(~is_included)]
                batch, block = batch.select_rows(is_included), block.select_rows(is_included)
            for key in self.source_keys:
                if key != CHOICE_COLUMN:
                    block.columns[key] = self.columns.encode_column(
                        batch, key, self.context.encoders[key]
                    )
            if skipped_batch:  # Only now do the encoders know a first file's kinds and labels.
                self.skipped.blocks[-1].columns.update(self.encode_skipped_rows(skipped_batch))
            if CHOICE_COLUMN in self.source_keys and len(block):
                self._check_availability(batch, block.columns, modes, mode_indices[is_included])
            is_complete = self.skip_incomplete_trips(block, self._find_missing_cells(block))
            if not is_complete.all():
                batch, block = batch.select_rows(is_complete), block.select_rows(is_complete)
            yield batch, block

    def add_trip_times(self, batch: Batch, block: TripBlock) -> None:
        """Add the times that no stored column has, before any row is skipped."""

    def _add_dates(self, batch: Batch, skipped_blocks: list[TripBlock]) -> None:
        """A skipped row's date shows whether its identifier is an earlier trip's or reused."""
        for block, key in itertools.product(skipped_blocks, self.list_time_keys()):
            rows = batch.select_rows(np.isin(batch.row_numbers, block.row_numbers))
            with self.problems.collect_error(key):
                cells = rows.get_cells(self.source_keys[key])
                block.columns[key] = self.columns.encode_skipped_cells(key, cells)

    def _resolve_modes(
        self, cells: Cells, block: TripBlock
    ) -> tuple[list[str | float | None], NDArray[np.int32]]:
        """Return the distinct modes, with None for a skipped one, and each trip's index in them.

        The commonest skipped labels are named, since a host may recognize an unmapped mode.
        """
        labels, indices = cells.parse_distinct(self.columns.parse_mode_label)
        modes: list[str | float | None] = [None] * len(labels)
        _, first_rows, counts = np.unique(indices, return_index=True, return_counts=True)
        unnamed_indices = []
        for index in np.argsort(-counts, kind="stable").tolist():
            label, example = labels[index], ""
            cause = f"unknown mode {label!r}" if label else UNKNOWN_MODE_CAUSE
            try:
                modes[index] = self._modes.resolve_label(label)
            except ValueError as error:
                example = f"{cells.locate_cell(first_rows[index])}: {error}"
            if modes[index] is not None:
                continue
            is_named = cause in self.skipped.counts or len(self.skipped.counts) < _MAX_CAUSE_COUNT
            if label and example:
                self.problems.setdefault(cause, example)
            elif is_named or example or not label:
                self.skip_trips(block, indices == index, cause, example, is_withdrawn=bool(label))
            else:
                unnamed_indices.append(index)
        self.skip_trips(
            block, np.isin(indices, unnamed_indices), UNKNOWN_MODE_CAUSE, is_withdrawn=True
        )
        return modes, indices

    def _find_missing_cells(self, block: TripBlock) -> dict[str, NDArray[np.bool_]]:
        """Without a dictionary, only availabilities and available modes' columns need a value."""
        is_used = self._mode_columns.find_used_cells(block.columns)
        mode_keys = {*is_used, *self._mode_columns.availability_keys.values()}
        return {
            key: np.isnan(block.columns[key]) & is_used.get(key, True)
            for key in filter(self.context.settings.is_checked, self.source_keys)
            if self.columns.requires_value(key, default=key in mode_keys)
        }

    def _check_availability(
        self,
        batch: Batch,
        columns: dict[str, NDArray[np.float64]],
        modes: list[str | float | None],
        mode_indices: NDArray[np.int32],
    ) -> None:
        for index, mode in enumerate(modes):
            label = "" if mode is None else format_label(mode)
            key = self._mode_columns.availability_keys.get(format_mode_key(label))
            if key is None:
                continue
            cells = batch.get_cells(self.source_keys[key])
            if self.context.encoders[key].kind == "text":
                self.problems.setdefault(
                    key, f"{cells.locate_cell(0)}: an availability must be 0 or 1"
                )
            elif (is_invalid := (mode_indices == index) & (columns[key] == 0)).any():
                location = cells.locate_cell(is_invalid.argmax())
                self.problems.setdefault(key, f"{location}: {label} is chosen but unavailable")

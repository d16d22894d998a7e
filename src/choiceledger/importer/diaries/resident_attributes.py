"""Joins a table of residents' attributes, such as weights and incomes, to their trips."""

import collections
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.importer.diaries.context import ImportContext
from choiceledger.importer.diaries.diary_files import DiaryFile
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.sorter import ResidentSorter, TripBlock
from choiceledger.importer.readers.values import ColumnEncoder
from choiceledger.importer.settings import ImportSettings
from choiceledger.importer.validation.inspection import FileInspector


class AttributeTable:
    """A table with one row per resident. Rows of residents without trips are not stored.

    Attributes:
        column_names: stored key -> stored name.
    """

    def __init__(self, path: Path, diary_settings: ImportSettings) -> None:
        self.path = path
        self._rows: dict[str, int] = {}
        settings = ImportSettings(diary_settings.attribute_mapping, diary_settings.dictionary)
        self._encoders = collections.defaultdict[str, ColumnEncoder](ColumnEncoder)
        context = ImportContext(settings, self._assign_row, self._encoders, None)
        self._table = table = DiaryFile(path, context, ())
        with ResidentSorter(None) as sorter:
            for batch, rows in table.read_batches():
                columns = {
                    key: table.columns.encode_column(batch, key, self._encoders[key])
                    for key in table.source_keys
                }
                sorter.add_block(TripBlock(rows, batch.row_numbers, columns))
            table.problems.raise_errors()
            groups = list(map(self._remove_repeated_rows, sorter.read_groups()))
        self._block = TripBlock(
            np.arange(len(self._rows)),
            np.concatenate([np.zeros(0, np.int64), *(group.row_numbers for group in groups)]),
            {
                key: np.concatenate([[], *(group.columns[key] for group in groups)])
                for key in table.source_keys
            },
        )
        self.column_names = {key: table.column_names[key] for key in table.source_keys}

    def join_attributes(self, file: DiaryFile, block: TripBlock) -> TripBlock:
        resident_rows, indices = np.unique(block.resident_rows, return_inverse=True)
        resident_ids = [file.resident_ids[row] for row in resident_rows.tolist()]
        rows = self._find_rows(resident_ids)
        if (is_unlisted := rows[indices] < 0).any():
            example = f"{self.path} has no row for resident {resident_ids[rows.argmin()]!r}"
            file.skip_trips(block, is_unlisted, f"no row in {self.path.name}", example)
            return self.join_attributes(file, block.select_rows(~is_unlisted))
        for key, values in self._encode_rows(rows, file.context.encoders).items():
            block.columns[key] = values[indices]
        required_keys = filter(self._table.columns.requires_value, self.column_names)
        missing_cells = {
            key: np.isnan(block.columns[key])
            for key in filter(file.context.settings.is_checked, required_keys)
        }
        is_complete = file.skip_incomplete_trips(block, missing_cells)
        return block if is_complete.all() else block.select_rows(is_complete)

    def create_updates(
        self, resident_ids: Mapping[int, str], encoders: Mapping[str, ColumnEncoder]
    ) -> TripBlock:
        """Return the checked values of those resident rows that have a complete row here."""
        rows = self._find_rows(list(resident_ids.values()))
        is_complete = np.ones(len(self._block), np.bool_)
        for key in filter(self._table.columns.requires_value, self.column_names):
            is_complete &= ~np.isnan(self._block.columns[key])
        is_listed = np.append(is_complete, False)[rows]
        block = FileInspector(self._table).inspect_block(self._block.select_rows(rows[is_listed]))
        self._table.problems.raise_errors()
        resident_rows = np.fromiter(resident_ids, np.int64)[is_listed]
        return TripBlock(
            resident_rows, block.row_numbers, self._encode_rows(rows[is_listed], encoders)
        )

    def _find_rows(self, resident_ids: list[str]) -> NDArray[np.intp]:
        return np.array([self._rows.get(resident_id, -1) for resident_id in resident_ids], np.intp)

    def _encode_rows(
        self, rows: NDArray[np.intp], encoders: Mapping[str, ColumnEncoder]
    ) -> dict[str, NDArray[np.float64]]:
        columns = {}
        for key, values in self._block.columns.items():
            column, origin = self._encoders[key].describe_column(key), f"{self.path}, column {key}"
            columns[key] = encoders[key].recode_values(
                values[rows], column.kind, column.labels, origin
            )
        return columns

    def _remove_repeated_rows(self, group: TripBlock) -> TripBlock:
        """Return one row per resident of group, which is sorted by resident."""
        _, first_rows = np.unique(group.pack_rows(group.columns), return_index=True)
        group = group.select_rows(np.sort(first_rows))
        for index in np.flatnonzero(np.diff(group.resident_rows) == 0)[:1] + 1:
            raise InputError(
                f"{self._table.table.path}, row {group.row_numbers[index]}: resident "
                f"{self._table.resident_ids[group.resident_rows[index]]!r} is listed twice"
            )
        return group

    def _assign_row(self, resident_id: str) -> int:
        return self._rows.setdefault(resident_id, len(self._rows))

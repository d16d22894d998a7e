"""Joins a table of residents' attributes, such as weights and incomes, to their trips."""

import collections
from pathlib import Path

import numpy as np

from choiceledger.node.inputs.diary_files import DiaryFile, ImportContext
from choiceledger.node.inputs.errors import InputError
from choiceledger.node.inputs.settings import ImportSettings
from choiceledger.node.inputs.sorter import ResidentSorter, TripBlock
from choiceledger.node.inputs.values import ColumnEncoder


class AttributeJoiner:
    """Adds the table's columns to a diary file. Rows of residents without trips are not stored."""

    def __init__(self, path: Path, diary_file: DiaryFile) -> None:
        self._diary_file = diary_file
        self._rows: dict[str, int] = {}
        diary_settings = diary_file.context.settings
        settings = ImportSettings(diary_settings.attribute_mapping, diary_settings.dictionary)
        self._encoders = collections.defaultdict[str, ColumnEncoder](ColumnEncoder)
        context = ImportContext(settings, self._assign_row, self._encoders, None)
        self._table = table = DiaryFile(path, context, ())
        with ResidentSorter(None) as sorter:
            for batch, rows in table.read_batches():
                columns = {
                    key: table.encode_column(batch, key, self._encoders[key])
                    for key in table.source_keys
                }
                sorter.add_block(TripBlock(rows, batch.row_numbers, columns))
            table.problems.raise_errors()
            groups = list(map(self._remove_repeated_rows, sorter.read_groups()))
        self._columns = {
            key: np.concatenate([[], *(group.columns[key] for group in groups)])
            for key in table.source_keys
        }
        for key in self._columns:
            diary_file.add_column(table.column_names[key], path)

    def join_attributes(self, block: TripBlock) -> TripBlock:
        resident_rows, indices = np.unique(block.resident_rows, return_inverse=True)
        resident_ids = [self._diary_file.resident_ids[row] for row in resident_rows.tolist()]
        path = self._table.table.path
        rows = np.array([self._rows.get(resident_id, -1) for resident_id in resident_ids], np.intp)
        if (is_unlisted := rows[indices] < 0).any():
            example = f"{path} has no row for resident {resident_ids[rows.argmin()]!r}"
            self._diary_file.skip_trips(block, is_unlisted, f"no row in {path.name}", example)
            return self.join_attributes(block.select_rows(~is_unlisted))
        for key, values in self._columns.items():
            column = self._encoders[key].describe_column(key)
            block.columns[key] = self._diary_file.context.encoders[key].recode_values(
                values[rows], column.kind, column.labels, f"{path}, column {key}"
            )[indices]
        required_keys = filter(self._table.requires_value, self._columns)
        missing_cells = {
            key: np.isnan(block.columns[key])
            for key in filter(self._diary_file.context.settings.is_checked, required_keys)
        }
        is_complete = self._diary_file.skip_incomplete_trips(block, missing_cells)
        return block if is_complete.all() else block.select_rows(is_complete)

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

"""Reads a diary file with one row per trip and mode, in any order, as wide trips."""

import collections
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.naming import compute_column_key
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.importer.diaries.context import ERASED_ROW, ImportContext
from choiceledger.importer.diaries.diary_files import DiaryFile
from choiceledger.importer.diaries.modes import ModeResolver
from choiceledger.importer.diaries.skipped_trips import UNKNOWN_MODE_CAUSE
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.sorter import ResidentSorter, TripBlock
from choiceledger.importer.readers.cells import format_location
from choiceledger.importer.readers.mapping import CHOICE_COLUMN, LongFormat
from choiceledger.importer.readers.table_files import Batch
from choiceledger.importer.readers.values import ColumnEncoder
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN, TRIP_TIME_COLUMN

# Keys of a long block's own columns. No column of a file has a key with a space.
_MODE_INDEX, _IS_CHOSEN, _IS_AVAILABLE = "mode index", "is chosen", "is available"
_ONE_CHOICE_RULE = "exactly one of this trip's rows must be chosen"
_OWNERLESS_CAUSE = "a row without resident_id"
_MISSING_VALUE = "a value of this trip is missing"


class LongDiaryFile(DiaryFile):
    """Stores the column time as time_MODE for each mode, and adds choice and available_MODE."""

    def __init__(self, path: Path, context: ImportContext, layout: LongFormat) -> None:
        super().__init__(
            path, context, filter(None, (layout.mode, layout.chosen, layout.available))
        )
        if self.table.column_names and not self.trip_ids.keys:
            raise InputError(
                f'{path} has no column trip_id; name it with trip_id = "COLUMN" in the mapping file'
            )
        self._layout = layout
        self._has_trip_times: bool | None = None
        self._resolver = ModeResolver(context.settings, ())
        self._modes = list(self.mapping.modes)
        # By mode index, the residents who have such a row without a trip identifier.
        self._unidentified_rows: dict[int, set[int]] = collections.defaultdict(set)
        # By mode index, the rows without a resident: their trip identifier -> a row number.
        self._ownerless_rows: dict[int, dict[float, int]] = collections.defaultdict(dict)
        # By trip identifier, the trips that may own such a row. A chosen row has its own trip.
        self._owner_counts = collections.Counter[float]()
        trip_source_keys = self.table.find_keys(layout.trip_columns)
        attribute_names = {
            key: self.column_names.pop(key)
            for key, source_key in self.source_keys.items()
            if source_key not in trip_source_keys
        }
        self.add_column(CHOICE_COLUMN)
        # Long key -> the stored key for each mode.
        self._wide_keys = {
            key: [self.add_column(f"{name}_{mode}") for mode in self._modes]
            for key, name in {**attribute_names, _IS_AVAILABLE: "available"}.items()
        }
        for key, wide_keys in self._wide_keys.items():
            if key == _IS_AVAILABLE or self.find_definition(key):
                self.omit_undefined_columns(wide_keys)
        self._encoders = {
            key: ColumnEncoder() if key in self._wide_keys else context.encoders[key]
            for key in (*self.source_keys, _IS_AVAILABLE)
        }

    def get_source_name(self, key: str) -> str:
        long_keys = (each for each in self.source_keys if key in self._wide_keys.get(each, ()))
        return super().get_source_name(next(long_keys, key))

    def find_definition(self, key: str) -> ColumnDefinition | None:
        """Return what the definitions of a long column's stored columns have in common."""
        find_stored = self.context.settings.definitions.get
        definitions = list(filter(None, map(find_stored, self._wide_keys.get(key, [key]))))
        if not definitions:
            return None
        units = {definition.unit for definition in definitions}
        if len(units) > 1 and self.source_keys.get(key) in self.columns.time_forms:
            raise InputError(f"[times] cannot convert {key}, whose modes have different units")
        return msgspec.structs.replace(
            definitions[0],
            unit=units.pop() if len(units) == 1 else "",
            optional=any(definition.optional for definition in definitions),
            missing_values=sum((each.missing_values for each in definitions), ()),
            unavailable_values=sum((each.unavailable_values for each in definitions), ()),
        )

    def list_time_keys(self) -> list[str]:
        wide_keys = (each for key in self._list_mode_time_keys() for each in self._wide_keys[key])
        return [*super().list_time_keys(), *wide_keys]

    def _list_mode_time_keys(self) -> list[str]:
        """Return the long keys of the dates that are stored once for each mode."""
        return [key for key in self._wide_keys if self._encoders[key].kind == "time"]

    def _add_mode_times(self, group: TripBlock, trip_indices: NDArray[np.intp]) -> None:
        """Give all rows of a trip its dates under their stored keys, in case it is skipped."""
        for key in self._list_mode_time_keys():
            times = np.full(len(group), np.nan)
            np.fmax.at(times, trip_indices, group.columns[key])
            group.columns.update(dict.fromkeys(self._wide_keys[key], times[trip_indices]))

    def read_blocks(self) -> Iterator[TripBlock]:
        with ResidentSorter(self.context.spill_directory) as sorter:
            for batch, resident_rows in self.read_batches():
                sorter.add_block(self._encode_batch(batch, resident_rows))
            for group in sorter.read_groups():
                yield self._pivot_group(group)

    def skip_unidentified_rows(self, batch: Batch, source_key: str) -> int:
        mode_indices = batch.get_cells(compute_column_key(self._layout.mode)).parse_numbers(
            self._find_mode_index
        )
        is_chosen = self._parse_flags(batch, self._layout.chosen) == 1
        is_ownerless = source_key not in self.trip_ids.keys
        if is_ownerless:
            for key in self.trip_ids.keys:
                is_missing = batch.get_cells(key).find_missing_cells()
                name, problem = self.table.column_names[source_key], "both identifiers are missing"
                self._check_rows(batch.row_numbers[is_missing], name, problem)
                batch, is_chosen = batch.select_rows(~is_missing), is_chosen[~is_missing]
                mode_indices = mode_indices[~is_missing]
            owners = self.trip_ids.encode_ids(batch, np.full(len(mode_indices), ERASED_ROW))[
                TRIP_ID_COLUMN
            ]
            self._owner_counts.update(owners[is_chosen].tolist())
        else:
            owners = self.find_resident_rows(batch).astype(np.float64)
        for owner, index, row_number in zip(owners, mode_indices, batch.row_numbers, strict=True):
            for mode_index in range(len(self._modes)) if np.isnan(index) else [int(index)]:
                if is_ownerless:
                    self._ownerless_rows[mode_index].setdefault(float(owner), int(row_number))
                else:
                    self._unidentified_rows[mode_index].add(int(owner))
        return int(is_chosen.sum())

    def _skip_possible_owners(
        self,
        trips: TripBlock,
        is_complete: NDArray[np.bool_],
        find_mode: Callable[[int], NDArray[np.bool_]],
    ) -> NDArray[np.bool_]:
        """Skip a trip that lacks the mode of a row with its identifier and without a resident.

        If two trips may own that row, one resident's row would remove another's trip, so that is a
        problem. Return the mask of the trips that remain complete.
        """
        trip_ids, row_numbers = trips.columns[TRIP_ID_COLUMN], np.zeros(len(trips), np.int64)
        for mode_index, rows in self._ownerless_rows.items():
            is_owner = is_complete & ~find_mode(mode_index) & np.isin(trip_ids, list(rows))
            if mode_index >= 0:
                row_numbers[is_owner] = [rows[each] for each in trip_ids[is_owner].tolist()]
        is_owner = row_numbers > 0
        self._owner_counts.update(trip_ids[is_owner].tolist())
        for trip_id, row_number in zip(trip_ids[is_owner], row_numbers[is_owner], strict=True):
            example = f"{self.table.path}, row {row_number}: the resident's identifier is missing"
            if self._owner_counts[trip_id] > 1:
                self.problems.setdefault(
                    _OWNERLESS_CAUSE, f"{example}, and several trips may own the row; fill it in"
                )
        if is_owner.any():
            self.skip_trips(trips, is_owner, _OWNERLESS_CAUSE, example)
        return is_complete & ~is_owner

    def _encode_batch(self, batch: Batch, resident_rows: NDArray[np.int64]) -> TripBlock:
        is_chosen = np.nan_to_num(self._parse_flags(batch, self._layout.chosen))
        is_included = resident_rows != ERASED_ROW
        self.skipped.erased_count += int(is_chosen[~is_included].sum())
        batch, is_chosen = batch.select_rows(is_included), is_chosen[is_included]
        is_available = np.ones_like(is_chosen)
        if self._layout.available:
            is_available = self._parse_flags(batch, self._layout.available)
            self._check_rows(
                batch.row_numbers[is_chosen > is_available],
                self._layout.available,
                "the mode is chosen but unavailable",
            )
        mode_cells = batch.get_cells(compute_column_key(self._layout.mode))
        mode_indices = mode_cells.parse_numbers(self._find_mode_index)
        columns = self.trip_ids.encode_ids(batch, resident_rows[is_included])
        # The sorter needs the same columns in every block, so the first one decides.
        if self._has_trip_times is None and len(is_chosen):
            self._has_trip_times = TRIP_TIME_COLUMN in columns
        if self._has_trip_times:
            columns.setdefault(TRIP_TIME_COLUMN, np.full(len(is_chosen), np.nan))
        columns |= {
            _MODE_INDEX: mode_indices,
            _IS_CHOSEN: is_chosen,
            _IS_AVAILABLE: is_available,
        }
        for key in self.source_keys:
            columns[key] = self.columns.encode_column(batch, key, self._encoders[key])
        return TripBlock(resident_rows[is_included], batch.row_numbers, columns)

    def _parse_flags(self, batch: Batch, name: str) -> NDArray[np.float64]:
        return batch.get_cells(compute_column_key(name)).parse_numbers(
            lambda text: np.nan if self.parser.is_missing(text) else self.parser.parse_flag(text)
        )

    def _find_mode_index(self, text: str) -> float:
        if self.parser.is_missing(text):
            return np.nan
        mode = self._resolver.resolve_label(text)
        if mode is not None and mode not in self._modes:
            raise ValueError(f"list {mode} under [modes] in the mapping file")
        return -1 if mode is None else self._modes.index(str(mode))

    def _pivot_group(self, group: TripBlock) -> TripBlock:
        """Return one row per trip, from the rows of whole residents."""
        trip_indices, first_rows = _number_trips(group)
        self._fill_trip_columns(group, trip_indices)
        self._add_mode_times(group, trip_indices)
        is_usable = self._find_usable_rows(group, trip_indices, first_rows)
        if not is_usable.all():
            group = group.select_rows(is_usable)
            trip_indices, first_rows = _number_trips(group)
        is_chosen = group.columns[_IS_CHOSEN] == 1
        chosen_counts = np.bincount(trip_indices[is_chosen], minlength=len(first_rows))
        self._check_rows(
            group.row_numbers[first_rows][chosen_counts != 1],
            self._layout.chosen,
            _ONE_CHOICE_RULE,
        )
        mode_indices = group.columns[_MODE_INDEX].astype(np.int64)
        chosen_rows = np.empty(len(first_rows), np.int64)
        chosen_rows[trip_indices[is_chosen]] = np.flatnonzero(is_chosen)

        rows = np.flatnonzero(mode_indices >= 0)
        cell_indices = (mode_indices[rows], trip_indices[rows])
        row_table = np.full((len(self._modes), len(first_rows)), -1)
        row_table[cell_indices] = rows
        self._check_rows(
            group.row_numbers[rows[row_table[cell_indices] != rows]],
            self._layout.mode,
            "this trip has another row for the same mode",
        )

        is_included = mode_indices[chosen_rows] >= 0
        self.skip_trips(group.select_rows(chosen_rows), ~is_included, UNKNOWN_MODE_CAUSE)
        for key in self.source_keys.keys() - self._wide_keys.keys():
            values = self._encoders[key].unify_spellings(group.columns[key])
            self._check_rows(
                group.row_numbers[np.abs(values - values[chosen_rows][trip_indices]) > 0],
                self.table.column_names[self.source_keys[key]],
                "the value differs within one trip, but the column is listed under trip_columns",
            )
        trips = group.select_rows(chosen_rows[is_included])
        keys = (*self.column_names, TRIP_TIME_COLUMN)
        columns = {key: trips.columns[key] for key in keys if key in trips.columns}
        columns[CHOICE_COLUMN] = self.context.encoders[CHOICE_COLUMN].recode_values(
            trips.columns[_MODE_INDEX], "text", self._modes, f"{self.table.path}, column choice"
        )
        columns |= self._pivot_attributes(group, row_table[:, is_included])
        mode_row_numbers = group.row_numbers[row_table[:, is_included]]
        cell_row_numbers = {
            key: row_numbers
            for keys in self._wide_keys.values()
            for key, row_numbers in zip(keys, mode_row_numbers, strict=True)
        }
        return TripBlock(trips.resident_rows, trips.row_numbers, columns, cell_row_numbers)

    def _fill_trip_columns(self, group: TripBlock, trip_indices: NDArray[np.intp]) -> None:
        """Copy a trip's value to its rows that lack one, as merged cells are saved."""
        for key in self.source_keys.keys() - self._wide_keys.keys():
            values = group.columns[key]
            is_missing = np.isnan(values)
            trip_values = np.full(len(values), np.nan)
            trip_values[trip_indices[~is_missing]] = values[~is_missing]
            values[is_missing] = trip_values[trip_indices[is_missing]]

    def _list_fragments(
        self, group: TripBlock, trip_indices: NDArray[np.intp], trips: TripBlock
    ) -> TripBlock:
        """Return trips with their availabilities, by which the rest of one can be recognized."""
        keys = trips.columns.keys() & {TRIP_ID_COLUMN, *self.list_time_keys()}
        columns = {key: trips.columns[key] for key in keys}
        for index, key in enumerate(self._wide_keys[_IS_AVAILABLE]):
            is_listed = (group.columns[_MODE_INDEX] == index) & (group.columns[_IS_AVAILABLE] == 1)
            columns[key] = np.isin(np.arange(len(trips)), trip_indices[is_listed]).astype(
                np.float64
            )
        return TripBlock(trips.resident_rows, trips.row_numbers, columns)

    def _find_usable_rows(
        self, group: TripBlock, trip_indices: NDArray[np.intp], first_rows: NDArray[np.intp]
    ) -> NDArray[np.bool_]:
        """Return a mask without the rows of incomplete trips, and without exact copies of a row."""

        def find_trips(row_mask: NDArray[np.bool_]) -> NDArray[np.bool_]:
            return np.bincount(trip_indices[row_mask], minlength=len(first_rows)) > 0

        trips, columns = group.select_rows(first_rows), group.columns
        is_required = (columns[_IS_AVAILABLE] == 1) & (columns[_MODE_INDEX] >= 0)
        missing_cells = {
            key: find_trips(np.isnan(columns[key]) & is_required)
            for key in filter(self.columns.requires_value, self.source_keys)
        }
        is_complete = self.skip_incomplete_trips(trips, missing_cells)
        for index, mode in enumerate(self._modes if not is_complete.all() else ()):
            is_chosen = find_trips((columns[_IS_CHOSEN] == 1) & (columns[_MODE_INDEX] == index))
            self.skipped.incomplete_mode_counts[mode] += int((is_chosen & ~is_complete).sum())
        for name, is_missing, problem in (
            (self._layout.chosen, ~find_trips(columns[_IS_CHOSEN] == 1), _ONE_CHOICE_RULE),
            (self._layout.available, find_trips(np.isnan(columns[_IS_AVAILABLE])), _MISSING_VALUE),
            (self._layout.mode, find_trips(np.isnan(columns[_MODE_INDEX])), _MISSING_VALUE),
        ):
            for row_number in trips.row_numbers[is_missing & is_complete][:1]:
                example = f"{format_location(self.table.path, row_number, str(name))}: {problem}"
                self.skip_trips(trips, is_missing & is_complete, f"missing {name}", example)
                if problem == _ONE_CHOICE_RULE:
                    fragments = self._list_fragments(group, trip_indices, trips)
                    self.skipped.blocks[-1] = fragments.select_rows(is_missing & is_complete)
            is_complete &= ~is_missing
        for mode_index, resident_rows in self._unidentified_rows.items():
            # Such a row may belong to any trip of its resident that lacks its mode.
            is_partial = is_complete & ~find_trips(columns[_MODE_INDEX] == mode_index)
            is_partial &= np.isin(trips.resident_rows, list(resident_rows)) & (mode_index >= 0)
            for row_number in trips.row_numbers[is_partial][:1]:
                example = (
                    f"{self.table.path}, row {row_number}: a row of this trip may lack its trip_id"
                )
                self.skip_trips(trips, is_partial, "a row without trip_id", example)
            is_complete &= ~is_partial
        is_complete = self._skip_possible_owners(
            trips, is_complete, lambda mode_index: find_trips(columns[_MODE_INDEX] == mode_index)
        )
        is_usable = is_complete[trip_indices]
        mode_indices = np.nan_to_num(columns[_MODE_INDEX]).astype(np.intp)
        cells = trip_indices * (len(self._modes) + 1) + mode_indices + 1
        repeated_rows = np.flatnonzero(np.bincount(cells)[cells] > 1)
        contents = group.select_rows(repeated_rows).pack_rows(columns)
        is_usable[np.delete(repeated_rows, np.unique(contents, return_index=True)[1])] = False
        return is_usable

    def _pivot_attributes(
        self, group: TripBlock, row_table: NDArray[np.int64]
    ) -> dict[str, NDArray[np.float64]]:
        """row_table has shape (mode_count, trip_count), and is -1 where a mode has no row."""
        columns = {}
        for key, wide_keys in self._wide_keys.items():
            is_availability = key == _IS_AVAILABLE
            values = np.append(group.columns[key], 0.0 if is_availability else np.nan)
            column = self._encoders[key].describe_column(key)
            for wide_key, rows in zip(wide_keys, row_table, strict=True):
                origin = f"{self.table.path}, column {wide_key}"
                columns[wide_key] = self.context.encoders[wide_key].recode_values(
                    values[rows], column.kind or "number", column.labels, origin
                )
        return columns

    def _check_rows(self, invalid_row_numbers: NDArray[np.int64], name: str, problem: str) -> None:
        if len(invalid_row_numbers):
            location = format_location(self.table.path, invalid_row_numbers.min(), name)
            self.problems.setdefault(f"{name}: {problem}", f"{location}: {problem}")


def _number_trips(group: TripBlock) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return each row's trip index and each trip's first row, with trips in order of appearance."""
    identities = group.pack_rows([TRIP_ID_COLUMN])
    _, first_rows, indices = np.unique(identities, return_index=True, return_inverse=True)
    first_rows, ranks = np.unique(first_rows, return_inverse=True)
    return ranks[indices], first_rows

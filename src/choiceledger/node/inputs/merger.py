"""Merges stored trips and diary files, so that no trip is counted twice.

With trip identifiers, a trip is its (resident, identifier), and its latest version wins: if a
later file's version is skipped, the trip is removed. Without, a trip is its resident, its values
and its ordinal among the equal rows of its source: two equal rows in one file are two trips, and
importing that file again adds none. `relabelling` decides which of them a later file removes.
"""

import collections
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from choiceledger.dictionary.constraints import match_codes
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.model.weights import find_varying_diaries
from choiceledger.node.inputs.diary_files import DiaryFile, ImportContext
from choiceledger.node.inputs.errors import InputError
from choiceledger.node.inputs.inspection import FileInspector
from choiceledger.node.inputs.long_format import LongDiaryFile
from choiceledger.node.inputs.mapping import CHOICE_COLUMN
from choiceledger.node.inputs.phone_files import PhoneDiaryFile
from choiceledger.node.inputs.profiles import FileProfile
from choiceledger.node.inputs.relabelling import find_dated_rows, match_relabelled_trips
from choiceledger.node.inputs.resident_attributes import AttributeJoiner
from choiceledger.node.inputs.settings import ImportSettings
from choiceledger.node.inputs.sorter import ResidentSorter, TripBlock
from choiceledger.node.inputs.values import ColumnEncoder
from choiceledger.node.inputs.wide_format import WideDiaryFile
from choiceledger.node.store import TRIP_ID_COLUMN, StoredColumn, StoreSnapshot

# No column of a file has a key with a space.
_SOURCE_INDEX = "source index"
_STORE_SOURCE = "the store"
_SKIPPED_SOURCE = "skipped trips of a file"


class TripMerger(ResidentSorter):
    """Add sources from oldest to newest, then call read_groups and describe_columns.

    Attributes:
        input_trip_count: the trips that all sources supplied, duplicates included.
        removed_trip_count: the stored trips whose latest version is skipped; set by read_groups.
        ambiguous_trip_count: the rows that may be versions of trips that stay; set by read_groups.
    """

    def __init__(self, spill_directory: Path | None = None) -> None:
        super().__init__(spill_directory)
        self.input_trip_count = 0
        self.erased_trip_count = 0
        self.removed_trip_count = 0
        self.ambiguous_trip_count = 0
        self.skipped_counts = collections.Counter[str]()
        self._spill_directory = spill_directory
        self._encoders: dict[str, ColumnEncoder] = collections.defaultdict(ColumnEncoder)
        self._sources: list[str] = []
        self._column_names: dict[str, str] = {}
        self._column_source = ""
        self._joined_keys: set[str] = set()
        self._per_resident_columns: dict[str, ColumnDefinition] = {}

    def add_snapshot(
        self,
        snapshot: StoreSnapshot,
        excluded_rows: Sequence[int] = (),
        missing_codes: Mapping[str, list[float]] | None = None,
    ) -> None:
        """Apply missing_codes to the stored trips too, so that they still match their files."""

        def read_blocks() -> Iterator[TripBlock]:
            for resident_rows, arrays in snapshot.read_row_groups():
                is_included = ~np.isin(resident_rows, excluded_rows)
                columns = {
                    key: self._encoders[key].recode_values(
                        values[is_included], column.kind, column.labels, _STORE_SOURCE
                    )
                    for key, column, values in zip(names, snapshot.columns, arrays, strict=True)
                }
                for key, codes in (missing_codes or {}).items():
                    if key in columns and self._encoders[key].kind == "number":
                        columns[key][match_codes(columns[key], codes)] = np.nan
                resident_rows = resident_rows[is_included]
                yield TripBlock(resident_rows, np.zeros_like(resident_rows), columns)

        names = {column.name.casefold(): column.name for column in snapshot.columns}
        self._add_source(_STORE_SOURCE, names, read_blocks())

    def add_file(
        self,
        path: Path,
        settings: ImportSettings,
        find_resident_row: Callable[[str], int],
        check_profile: Callable[[FileProfile], None] = lambda profile: None,
    ) -> FileProfile:
        """Add a file's trips and return their profile, or raise one InputError for all problems."""
        context = ImportContext(settings, find_resident_row, self._encoders, self._spill_directory)
        file = _open_diary_file(path, context)
        blocks = map(file.select_stored_columns, file.read_blocks())
        if settings.mapping.resident_attributes and file.table.column_names:
            own_keys = set(file.column_names)
            joiner = AttributeJoiner(settings.mapping.resident_attributes, file)
            self._joined_keys = file.column_names.keys() - own_keys
            blocks = map(joiner.join_attributes, blocks)
        inspector = FileInspector(file)
        self._per_resident_columns = {
            key: column for key, column in settings.definitions.items() if column.per_resident
        }
        earlier_trip_count = self.input_trip_count
        # Skipped trips precede the file's other trips, so a usable version in the same file wins.
        skipped_source_index = len(self._sources)
        self._sources.append(_SKIPPED_SOURCE)
        with file.problems.collect_error("the rows"):
            if file.table.column_names:
                self._add_source(str(path), file.column_names, map(inspector.inspect_block, blocks))
            file.check_incomplete_trips(self.input_trip_count - earlier_trip_count)
            check_profile(inspector.create_profile())
        file.problems.raise_errors()
        for block in file.skipped_blocks if earlier_trip_count else ():
            unknown = np.full(len(block), np.inf)  # It equals no stored value.
            columns = {key: block.columns.get(key, unknown) for key in self._column_names}
            columns[_SOURCE_INDEX] = np.full(len(block), skipped_source_index, np.float64)
            self.add_block(replace(block, columns=columns))
        self.erased_trip_count += file.erased_trip_count
        self.skipped_counts += file.skipped_counts
        return inspector.create_profile()

    def describe_columns(self) -> list[StoredColumn]:
        return [
            self._encoders[key].describe_column(name) for key, name in self._column_names.items()
        ]

    def read_groups(self) -> Iterator[TripBlock]:
        """Yield the distinct trips by resident, with columns in the order of describe_columns."""
        for group in super().read_groups():
            if TRIP_ID_COLUMN in self._column_names:
                is_duplicate = self._find_superseded_trips(group)
            else:
                is_duplicate = self._find_repeated_trips(group)
            group = group.select_rows(~is_duplicate) if is_duplicate.any() else group
            for key in sorted(self._per_resident_columns.keys() & self._column_names.keys()):
                self._check_resident_values(group, key)
            yield replace(group, columns={key: group.columns[key] for key in self._column_names})

    def _add_source(
        self, source: str, column_names: dict[str, str], blocks: Iterable[TripBlock]
    ) -> None:
        if not self.input_trip_count:
            self._column_names, self._column_source = column_names, source
        for block in filter(len, blocks):
            self._check_columns(source, column_names)
            block.columns[_SOURCE_INDEX] = np.full(len(block), len(self._sources), np.float64)
            self.add_block(block)
            self.input_trip_count += len(block)
        self._sources.append(source)

    def _check_columns(self, source: str, column_names: dict[str, str]) -> None:
        """With other columns, a trip could not be recognized and a model would see gaps."""
        for key in sorted(column_names.keys() ^ self._column_names.keys()):
            owner, other = source, self._column_source
            if key not in column_names:
                owner, other = other, owner
            name = (column_names | self._column_names)[key]
            remedy = "; to change columns, import every file with --replace"
            raise InputError(
                f"{owner} has a column {name}, but {other} does not"
                + (remedy if self._column_source == _STORE_SOURCE else "")
            )

    def _check_resident_values(self, group: TripBlock, key: str) -> None:
        """Raise InputError if the column varies in a diary that has a trip from a file."""
        column = self._per_resident_columns[key]
        values = group.columns[key]
        values = np.where(match_codes(values, column.missing_values), np.nan, values)
        offsets = np.flatnonzero(np.diff(group.resident_rows, prepend=-1, append=-1))
        for index in np.flatnonzero(find_varying_diaries(offsets, values)):
            diary = slice(offsets[index], offsets[index + 1])
            if not group.row_numbers[diary].any():
                continue
            rows = [diary.start + find(values[diary]) for find in (np.nanargmin, np.nanargmax)]
            locations = [
                f"{values[row]:.12g} in {self._sources[int(group.columns[_SOURCE_INDEX][row])]}"
                + (f", row {group.row_numbers[row]}," if group.row_numbers[row] else "")
                for row in rows
            ]
            raise InputError(
                f"column {column.name}: one resident has {' and '.join(locations)} but the data "
                "dictionary declares one value per resident; correct the values, and import every "
                "file with --replace to change stored ones"
            )

    def _find_superseded_trips(self, group: TripBlock) -> NDArray[np.bool_]:
        trip_ids, sources = group.columns[TRIP_ID_COLUMN], group.columns[_SOURCE_INDEX]
        order = np.lexsort((sources, trip_ids, group.resident_rows))
        is_same = (np.diff(trip_ids[order]) == 0) & (np.diff(group.resident_rows[order]) == 0)
        earlier, later = order[:-1][is_same], order[1:][is_same]
        source_names, source_indices = np.array(self._sources), sources.astype(np.intp)
        is_skipped = (source_names == _SKIPPED_SOURCE)[source_indices]
        pairs = np.flatnonzero((sources[earlier] == sources[later]) & ~is_skipped[later])
        first, second = (
            group.select_rows(rows[pairs]).pack_rows(self._column_names)
            for rows in (earlier, later)
        )
        for pair in pairs[first != second][:1]:
            raise InputError(
                f"{self._sources[int(sources[later[pair]])]}, row {group.row_numbers[later[pair]]}"
                f", column trip_id: row {group.row_numbers[earlier[pair]]} has the same resident "
                "and trip_id, but other values; if several columns identify a trip, list them all "
                "under trip_id in the mapping file"
            )
        oldest, latest = order[np.append(True, ~is_same)], order[np.append(~is_same, True)]
        is_stored = (source_names == _STORE_SOURCE)[source_indices[oldest]]
        self.removed_trip_count += int((is_stored & is_skipped[latest]).sum())
        is_superseded: NDArray[np.bool_] = is_skipped.copy()
        is_superseded[earlier] = True
        return is_superseded

    def _find_repeated_trips(self, group: TripBlock) -> NDArray[np.bool_]:
        is_repeated = np.zeros(len(group), bool)
        # Only a resident who appears in several sources can have duplicates.
        changes_source = np.diff(group.columns[_SOURCE_INDEX]) != 0
        shared_rows = group.resident_rows[1:][changes_source & (np.diff(group.resident_rows) == 0)]
        indices = np.flatnonzero(np.isin(group.resident_rows, shared_rows))
        shared = group.select_rows(indices)
        contents = _encode_rows(shared, self._column_names)
        sources = shared.columns[_SOURCE_INDEX].astype(np.int64)
        ordinals = _count_earlier_occurrences(contents * len(self._sources) + sources)
        _, trips = np.unique(contents * len(shared) + ordinals, return_inverse=True)
        is_repeated[np.delete(indices, self._select_current_rows(shared, trips))] = True
        return is_repeated

    def _select_current_rows(self, group: TripBlock, trips: NDArray[np.intp]) -> NDArray[np.intp]:
        """Return the first row of each of trips, unless a later file skips that trip."""
        keys = self._column_names.keys() - self._joined_keys - {CHOICE_COLUMN}
        attributes, sources = _encode_rows(group, keys), group.columns[_SOURCE_INDEX]
        is_dated = find_dated_rows(
            group, (key for key in keys if self._encoders[key].kind == "time")
        )
        current = skipped = np.zeros(0, np.intp)
        for source_index, source in enumerate(self._sources):
            rows = np.flatnonzero(sources == source_index)
            if source == _SKIPPED_SOURCE:
                skipped = rows
            elif len(rows) or len(skipped):
                omitted = current[~np.isin(trips[current], trips[rows])]
                is_repeated = np.isin(trips[rows], trips[current])
                added, residents = rows[~is_repeated], group.resident_rows
                # Any other skipped row shows no sign of an earlier version.
                skipped = skipped[
                    np.isin(attributes[skipped], attributes[omitted])
                    | np.isin(residents[skipped], residents[rows[is_repeated]])
                ]
                removed, ambiguous_count = match_relabelled_trips(
                    omitted, skipped, added, residents, attributes, is_dated
                )
                self.removed_trip_count += int((group.row_numbers[removed] == 0).sum())
                self.ambiguous_trip_count += ambiguous_count
                current = np.append(current[~np.isin(current, removed)], added)
        return current


def _encode_rows(block: TripBlock, keys: Iterable[str]) -> NDArray[np.int64]:
    """Return integers that are equal for rows with the same resident and values at keys."""
    packed = block.pack_rows(keys)
    buffers = [None, pa.py_buffer(packed)]
    rows = pa.Array.from_buffers(pa.binary(packed.itemsize), len(packed), buffers)
    return np.array(rows.dictionary_encode().indices, np.int64)


def _open_diary_file(path: Path, context: ImportContext) -> DiaryFile:
    settings = context.settings
    if settings.network:
        return PhoneDiaryFile(path, context, settings.network)
    if settings.mapping.long:
        return LongDiaryFile(path, context, settings.mapping.long)
    return WideDiaryFile(path, context)


def _count_earlier_occurrences(values: NDArray[np.int64]) -> NDArray[np.int64]:
    order = np.argsort(values, kind="stable")
    counts = np.empty_like(order)
    counts[order] = np.arange(len(values)) - np.searchsorted(values[order], values[order])
    return counts

"""Merges stored trips and diary files, so that no trip is counted twice.

With trip identifiers, a trip is its (resident, identifier), and its latest version wins: if a
later file's version is skipped, the trip is removed. Without, a trip is its resident, its values
and its ordinal among the equal rows of its source: two equal rows in one file are two trips, and
importing that file again adds none. `relabelling` decides which of them a later file removes, and
`overlaps` whether a file can be read in only one way.

Where either rule may merge different trips, or keep a trip in two versions, the merge stops, unless
the mapping file declares the meaning: merge applies these rules, and append adds every row.
"""

import collections
import functools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.constraints import compute_label_key, match_codes
from choiceledger.dictionary.naming import compute_column_key, find_availability_keys, format_label
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.model.weights import find_varying_diaries
from choiceledger.node.inputs.diary_files import DiaryFile, ImportContext
from choiceledger.node.inputs.errors import InputError
from choiceledger.node.inputs.inspection import FileInspector
from choiceledger.node.inputs.long_format import LongDiaryFile
from choiceledger.node.inputs.mapping import CHOICE_COLUMN
from choiceledger.node.inputs.overlaps import (
    AmbiguousTripsError,
    FileComparison,
    RepeatEvidence,
    collect_repeat_evidence,
    compute_file_fingerprint,
    compute_trip_times,
    find_changed_departures,
    find_contradicted_dates,
    find_possible_corrections,
    find_possible_date_changes,
)
from choiceledger.node.inputs.phone_files import PhoneDiaryFile
from choiceledger.node.inputs.profiles import FileProfile
from choiceledger.node.inputs.relabelling import (
    find_dated_rows,
    match_equal_rows,
    match_relabelled_trips,
)
from choiceledger.node.inputs.resident_attributes import AttributeTable
from choiceledger.node.inputs.reused_ids import (
    DiaryLengths,
    TripChange,
    compare_dates,
    count_changed_columns,
    find_case_conflicts,
    find_restarted_diaries,
    find_spelling_conflicts,
    is_renumbered,
)
from choiceledger.node.inputs.settings import ImportSettings, holds_text
from choiceledger.node.inputs.sorter import ResidentSorter, TripBlock
from choiceledger.node.inputs.values import ColumnEncoder
from choiceledger.node.inputs.wide_format import WideDiaryFile
from choiceledger.node.store import DEPARTURE_COLUMN, TRIP_ID_COLUMN, StoredColumn, StoreSnapshot

# No column of a file has a key with a space.
_SOURCE_INDEX = "source index"
_STORE_SOURCE = "the store"
_SKIPPED_SOURCE = "skipped trips of a file"
_REUSE_REMEDY = (
    "if each file numbers its trips anew, add a column that tells them apart, such as the date, to "
    "trip_id in the mapping file, and import every file with --replace"
)
_IDENTIFIER_REMEDY = (
    "; files that overlap only in part need a stored column or a trip_id with each trip's date and "
    "time, and one import of all current files with --replace"
)
_CORRECTION_MEANINGS = {"merge": "rows with an earlier trip's trip_id are corrections"}
_OVERLAP_MEANINGS = {
    "append": "every row is a new trip, as in another week's file",
    "merge": "rows that equal earlier trips are repeats and all others are new, as in an export "
    "that holds all earlier trips again",
}


class TripMerger(ResidentSorter):
    """Add sources from oldest to newest, then call read_groups and describe_columns.

    Attributes:
        input_trip_count: the trips that all sources supplied, duplicates included.
        removed_trip_count: the stored trips whose latest version is skipped; set by read_groups.
        corrected_trip_count: the rows that replace other values of a trip; set by read_groups.
        updated_trip_count: the stored trips that get new attributes; set by read_groups.
        ambiguous_trip_count: the rows that may be versions of trips that stay; set by read_groups.
        has_recoded_values: whether a repeat replaces a stored missing value; set by read_groups.
        overriding_paths: pairs of files of which the second changes or removes a trip of the
            first; set by read_groups.
        file_fingerprints: those of the files without identifiers that have been added.
    """

    def __init__(self, spill_directory: Path | None = None) -> None:
        super().__init__(spill_directory)
        self.input_trip_count = 0
        self.erased_trip_count = 0
        self.removed_trip_count = 0
        self.corrected_trip_count = 0
        self.updated_trip_count = 0
        self.ambiguous_trip_count = 0
        self.has_recoded_values = False
        self.skipped_counts = collections.Counter[str]()
        self.overriding_paths: set[tuple[Path, Path]] = set()
        self.file_fingerprints: set[bytes] = set()
        self._spill_directory = spill_directory
        self._encoders: dict[str, ColumnEncoder] = collections.defaultdict(ColumnEncoder)
        # A file's trips have its index here, and its skipped trips the one before.
        self._sources: list[str] = []
        self._column_names: dict[str, str] = {}
        self._column_source = ""
        self._per_resident_columns: dict[str, ColumnDefinition] = {}
        self._missing_codes: Mapping[str, list[float]] = {}
        self._numeric_codes: list[float] = []
        # By stored key, the indices of the labels that are compared as missing values.
        self._missing_label_indices: dict[str, list[int]] = {}
        self._latest_file: DiaryFile | None = None
        # The indices of the files that the host has declared, and of those that were added before.
        self._merged_sources: list[int] = []
        self._known_sources: list[int] = []
        # By the index of each appended file, the number of its rows that equal no stored trip.
        self._appended_sources: dict[int, int] = {}
        self._repeating_sources: set[int] = set()
        self._reusable_id_sources: list[int] = []
        # Skipped trips with their source index, while there is no other source to compare with.
        self._pending_blocks: list[tuple[TripBlock, int]] = []
        self._verbatim_id_sources: list[int] = []
        self._case_variant_ids = [np.zeros((3, 0))]
        self._attributes: AttributeTable | None = None
        self._attribute_updates: TripBlock | None = None
        self._resident_id_parts: dict[str, tuple[str, ...]] = {}
        self._former_trip_ids = [np.zeros((3, 0))]
        self._stored_hashes: set[float] = set()
        # Both by source index. The second holds, by row number, what a row changes.
        self._repeated_counts = collections.Counter[int]()
        self._changes = collections.defaultdict[int, dict[int, TripChange]](dict)
        self._repeats = collections.defaultdict[int, RepeatEvidence](RepeatEvidence)
        self._diary_lengths = collections.defaultdict[int, DiaryLengths](DiaryLengths)

    def add_snapshot(
        self,
        snapshot: StoreSnapshot,
        excluded_rows: Sequence[int] = (),
        settings: ImportSettings | None = None,
    ) -> None:
        """Add the stored trips, before any file. settings may have new attributes for them."""
        names = {column.name.casefold(): column.name for column in snapshot.columns}
        definitions = settings.definitions if settings else {}

        def read_blocks() -> Iterator[TripBlock]:
            for resident_rows, arrays in snapshot.read_row_groups():
                is_included = ~np.isin(resident_rows, excluded_rows)
                columns = {
                    key: self._recode_stored_values(
                        column, values[is_included], definitions.get(key)
                    )
                    for key, column, values in zip(names, snapshot.columns, arrays, strict=True)
                }
                resident_rows = resident_rows[is_included]
                columns[_SOURCE_INDEX] = np.zeros(len(resident_rows))
                arrays.clear()
                yield TripBlock(resident_rows, np.zeros_like(resident_rows), columns)

        # The first pass gives the encoders the stored kinds and labels.
        trip_counts = np.zeros(len(snapshot.residents), np.int64)
        for block in read_blocks():
            trip_counts += np.bincount(block.resident_rows, minlength=len(trip_counts))
            if settings and (trip_ids := block.columns.get(TRIP_ID_COLUMN)) is not None:
                self._stored_hashes.update(trip_ids[trip_ids < 0].tolist())
        self._column_names = names
        self.file_fingerprints.update(snapshot.file_fingerprints)
        self._column_source = _STORE_SOURCE
        self._resident_id_parts = {"-".join(parts): parts for parts in snapshot.resident_id_parts}
        self._sources.append(_STORE_SOURCE)
        self.input_trip_count = int(trip_counts.sum())
        if not self.input_trip_count:
            return
        blocks = map(self._update_stored_trips, read_blocks())
        self.set_sorted_blocks(blocks, [*self._column_names, _SOURCE_INDEX], trip_counts)
        if settings and (table := self._load_attributes(settings)):
            self._check_columns(str(table.path), self._column_names | table.column_names)
            resident_ids = {
                row: snapshot.residents[row].resident_id
                for row in np.flatnonzero(trip_counts).tolist()
            }
            self._attribute_updates = table.create_updates(resident_ids, self._encoders)

    def add_file(
        self,
        path: Path,
        settings: ImportSettings,
        find_resident_row: Callable[[str], int],
        check_profile: Callable[[FileProfile], None] = lambda profile: None,
    ) -> FileProfile:
        """Add a file's trips and return their profile, or raise one InputError for all problems."""
        context = ImportContext(
            settings,
            find_resident_row,
            self._encoders,
            self._spill_directory,
            self._resident_id_parts,
            self._stored_hashes,
            self._column_names if self.input_trip_count else (),
        )
        for encoder in self._encoders.values():
            encoder.start_file()
        file = _open_diary_file(path, context)
        fingerprint = compute_file_fingerprint(path)
        blocks = map(file.select_stored_columns, file.read_blocks())
        if file.table.column_names and (table := self._load_attributes(settings)):
            for name in table.column_names.values():
                file.add_column(name, table.path)
            blocks = map(functools.partial(table.join_attributes, file), blocks)
        inspector = FileInspector(file)
        self._per_resident_columns = {
            key: column for key, column in settings.definitions.items() if column.per_resident
        }
        self._missing_codes = settings.mapping.index_missing_codes()
        self._numeric_codes = [
            code for code in settings.mapping.missing_values if isinstance(code, float)
        ]
        earlier_trip_count = self.input_trip_count
        skipped_source_index = len(self._sources)
        source_index = skipped_source_index + 1
        self._sources.append(_SKIPPED_SOURCE)
        self._classify_source(source_index, file, fingerprint)
        with file.problems.collect_error("the rows"):
            if file.table.column_names:
                self._add_source(str(path), file.column_names, map(inspector.inspect_block, blocks))
            file.check_incomplete_trips(self.input_trip_count - earlier_trip_count)
            profile = inspector.create_profile()
            if choices := profile.columns.get(CHOICE_COLUMN):
                file.check_incomplete_modes(choices.label_counts)
            check_profile(profile)
        file.problems.raise_errors()
        if source_index in self._appended_sources:
            self._appended_sources[source_index] = self.input_trip_count - earlier_trip_count
        for block in file.skipped_blocks:
            # Only a withdrawal outranks a usable row of its own file, so only it keeps its number.
            block = replace(block, row_numbers=-block.row_numbers)
            self._pending_blocks.append((block, skipped_source_index))
        self._pending_blocks += [(block, skipped_source_index) for block in file.withdrawn_blocks]
        # Until a source has trips, the columns are unknown.
        if self.input_trip_count and (file.trip_id_keys or skipped_source_index):
            for block, source_index in self._pending_blocks:
                if (TRIP_ID_COLUMN in block.columns) == (TRIP_ID_COLUMN in self._column_names):
                    self._add_skipped_block(block, source_index)
            self._pending_blocks = []
        if self._column_source == _STORE_SOURCE and TRIP_ID_COLUMN in self._column_names:
            self._former_trip_ids += file.former_trip_ids
        if file.table.column_names:
            self._latest_file = file
        if file.has_reusable_ids:
            self._reusable_id_sources.append(source_index)
        if file.has_verbatim_ids:
            self._verbatim_id_sources.append(source_index)
        if earlier_trip_count:
            self._case_variant_ids += file.case_variant_ids
        self.erased_trip_count += file.erased_trip_count
        self.skipped_counts += file.skipped_counts
        return profile

    def list_ambiguous_id_parts(self) -> list[tuple[str, ...]]:
        """Return the composite resident identifiers that have a hyphen inside a part."""
        return [parts for parts in self._resident_id_parts.values() if "-" in "".join(parts)]

    def describe_columns(self) -> list[StoredColumn]:
        return [
            self._encoders[key].describe_column(name) for key, name in self._column_names.items()
        ]

    def read_groups(self) -> Iterator[TripBlock]:
        """Yield the distinct trips by resident, with the columns of describe_columns."""
        self._case_variant_ids = [np.hstack(self._case_variant_ids)]
        self._stored_hashes.clear()
        self._missing_label_indices = self._index_missing_labels()
        for group in super().read_groups():
            if TRIP_ID_COLUMN in self._column_names:
                is_duplicate = self._find_superseded_trips(group)
            else:
                is_duplicate = self._merge_repeated_trips(group)
            group = group.select_rows(~is_duplicate) if is_duplicate.any() else group
            for key in sorted(self._per_resident_columns.keys() & self._column_names.keys()):
                self._check_resident_values(group, key)
            yield replace(group, columns={key: group.columns[key] for key in self._column_names})
        self._check_appended_copies()
        for index, evidence in self._repeats.items():
            if evidence.unproven_row_number and not evidence.is_proven:
                self._refuse_ambiguity(
                    index,
                    evidence.unproven_row_number,
                    "the row equals an earlier trip, and no trip_id, date or time shows whether "
                    "it is that trip or another",
                    _OVERLAP_MEANINGS,
                )
        for index, changes in self._changes.items():
            if is_renumbered(changes.values(), self._repeated_counts[index]):
                self._refuse_ambiguity(
                    index,
                    min(changes),
                    f"an earlier trip has the same trip_id but other values, as in "
                    f"{len(changes):,} of {self._repeated_counts[index]:,} repeated identifiers; "
                    + _REUSE_REMEDY,
                )
        for index, lengths in self._diary_lengths.items():
            if lengths.is_other_period:
                self._refuse_ambiguity(
                    index,
                    lengths.first_row_number,
                    f"from their first trip_id, {lengths.shorter_count:,} residents' diaries are "
                    f"shorter and {lengths.longer_count:,} longer than before, so the file is "
                    f"neither an older nor a later export; {_REUSE_REMEDY}",
                )

    def _classify_source(self, source_index: int, file: DiaryFile, fingerprint: bytes) -> None:
        """Record what the host declares of a file. Appending one file twice adds it once."""
        mapping, path = file.mapping, file.table.path
        is_named = mapping.is_verified(compute_column_key(path.name))
        if is_known := fingerprint in self.file_fingerprints:
            self._known_sources.append(source_index)
        if mapping.merge or is_named:
            self._merged_sources.append(source_index)
        elif mapping.append and file.trip_id_keys:
            raise InputError(
                f"{path} has trip identifiers, which decide whether a row is a new trip, so append "
                f"does not apply; {_REUSE_REMEDY}"
            )
        elif mapping.append and not is_known:
            self._appended_sources[source_index] = 0
        if not file.trip_id_keys:
            self.file_fingerprints.add(fingerprint)

    def _check_appended_copies(self) -> None:
        """Raise InputError if append, meant for another file, may add a stored file's copy."""
        if self._sources.count(_SKIPPED_SOURCE) < 2:
            return
        for index in sorted(self._repeating_sources):
            if not self._appended_sources[index]:
                raise InputError(
                    f"{self._sources[index]}: every row equals a stored trip, so append may add a "
                    "copy of an earlier file; leave it out or, if its rows are new trips, import "
                    "it alone with --append"
                )

    def _locate_row(self, group: TripBlock, sources: NDArray[np.intp], row: int) -> str:
        return f"{self._sources[sources[row]]}, row {abs(group.row_numbers[row])}"

    def _refuse_ambiguity(
        self,
        source_index: int,
        row_number: int,
        message: str,
        meanings: dict[str, str] = _CORRECTION_MEANINGS,
    ) -> None:
        """Raise AmbiguousTripsError unless the host has declared that the source is merged."""
        if source_index not in self._merged_sources:
            source = self._sources[source_index]
            if "append" in meanings:
                message += _IDENTIFIER_REMEDY
            raise AmbiguousTripsError(f"{source}, row {row_number}: {message}", meanings)

    def _index_missing_labels(self) -> dict[str, list[int]]:
        file, self._latest_file = self._latest_file, None
        indices = {
            key: [i for i, label in enumerate(column.labels) if file.is_missing_label(key, label)]
            for key, column in zip(self._column_names, self.describe_columns(), strict=True)
            if file and key != CHOICE_COLUMN
        }
        return {key: each for key, each in indices.items() if each}

    def _load_attributes(self, settings: ImportSettings) -> AttributeTable | None:
        if self._attributes is None and (path := settings.mapping.resident_attributes):
            self._attributes = AttributeTable(path, settings)
        return self._attributes

    def _recode_stored_values(
        self, column: StoredColumn, values: NDArray[np.float64], definition: ColumnDefinition | None
    ) -> NDArray[np.float64]:
        """Numbers become labels once the dictionary gives their column a text label."""
        kind, labels = column.kind, column.labels
        if kind == "number" and definition and holds_text(definition):
            is_present = ~np.isnan(values)
            numbers, values[is_present] = np.unique(values[is_present], return_inverse=True)
            spellings = {compute_label_key(label): label for label in definition.labels}
            kind, labels = (
                "text",
                tuple(spellings.get(each) or format_label(each) for each in numbers.tolist()),
            )
        return self._encoders[column.name.casefold()].recode_values(
            values, kind, labels, _STORE_SOURCE
        )

    def _update_stored_trips(self, block: TripBlock) -> TripBlock:
        """Give stored trips their residents' new attributes and their identifiers' current hash."""
        residents = block.resident_rows
        if updates := self._attribute_updates:
            is_listed, before = (
                np.isin(residents, updates.resident_rows),
                block.pack_rows(updates.columns),
            )
            indices = np.searchsorted(updates.resident_rows, residents[is_listed])
            for key, values in updates.columns.items():
                block.columns[key][is_listed] = values[indices]
            self.updated_trip_count += int((before != block.pack_rows(updates.columns)).sum())
        self._former_trip_ids = [table := np.hstack(self._former_trip_ids)]
        if (table := table[:, np.isin(table[0], residents)]).size:
            # A complex number is a pair that NumPy can sort and search.
            former_ids, indices = np.unique(table[0] + 1j * table[1], return_index=True)
            stored_ids = residents + 1j * block.columns[TRIP_ID_COLUMN]
            positions = np.searchsorted(former_ids, stored_ids) % len(former_ids)
            is_former = former_ids[positions] == stored_ids
            block.columns[TRIP_ID_COLUMN][is_former] = table[2, indices[positions[is_former]]]
        return block

    def _add_skipped_block(self, block: TripBlock, source_index: int) -> None:
        self._fill_departures(block)
        unknown = np.full(len(block), np.inf)  # It equals no stored value.
        columns = {key: block.columns.get(key, unknown) for key in self._column_names}
        columns[_SOURCE_INDEX] = np.full(len(block), source_index, np.float64)
        self.add_block(replace(block, columns=columns))

    def _fill_departures(self, block: TripBlock) -> None:
        """Only a phone file supplies DEPARTURE_COLUMN, so it is missing in other files' trips."""
        if DEPARTURE_COLUMN in self._column_names:
            block.columns.setdefault(DEPARTURE_COLUMN, np.full(len(block), np.nan))

    def _create_comparable_block(self, group: TripBlock) -> TripBlock:
        """Return group without the differences of spelling, or of a code that is declared later."""
        columns = group.columns | {
            key: self._encoders[key].unify_spellings(group.columns[key])
            for key in self._column_names
        }
        for key, codes in self._missing_codes.items():
            if key in self._column_names and self._encoders[key].kind == "number":
                is_code = match_codes(columns[key], codes) & (group.row_numbers == 0)
                columns[key] = np.where(is_code, np.nan, columns[key])
        for key, label_indices in self._missing_label_indices.items():
            is_code = np.isin(group.columns[key], label_indices)
            columns[key] = np.where(is_code, np.nan, columns[key])
        return replace(group, columns=columns)

    def _list_trip_keys(self) -> list[str]:
        """Return the columns that describe a trip itself, other than its mode."""
        other_keys = {
            CHOICE_COLUMN,
            TRIP_ID_COLUMN,
            *(self._attributes.column_names if self._attributes else ()),
        }
        return [key for key in self._column_names if key not in other_keys]

    def _list_date_keys(self) -> list[str]:
        return [key for key in self._list_trip_keys() if self._encoders[key].kind == "time"]

    def _record_overrides(
        self, earlier_indices: NDArray[np.intp], later_indices: NDArray[np.intp]
    ) -> None:
        for earlier, later in set(
            zip(earlier_indices.tolist(), later_indices.tolist(), strict=True)
        ):
            if earlier != later and self._sources[earlier] != _STORE_SOURCE:
                self.overriding_paths.add(
                    (Path(self._sources[earlier]), Path(self._sources[later]))
                )

    def _add_source(
        self, source: str, column_names: dict[str, str], blocks: Iterable[TripBlock]
    ) -> None:
        if not self.input_trip_count:
            self._column_names, self._column_source = column_names, source
        for block in filter(len, blocks):
            self._check_columns(source, column_names)
            self._fill_departures(block)
            block.columns[_SOURCE_INDEX] = np.full(len(block), len(self._sources), np.float64)
            self.add_block(block)
            self.input_trip_count += len(block)
        self._sources.append(source)

    def _check_columns(self, source: str, column_names: dict[str, str]) -> None:
        """With other columns, a trip could not be recognized and a model would see gaps."""
        for key in sorted((column_names.keys() ^ self._column_names.keys()) - {DEPARTURE_COLUMN}):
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

    def _list_recoded_keys(self) -> set[str]:
        return self._column_names.keys() & {*self._missing_codes, *self._missing_label_indices}

    def _record_recoding(
        self, group: TripBlock, earlier: NDArray[np.intp], later: NDArray[np.intp]
    ) -> None:
        """Set has_recoded_values if a stored value changes between a code and a blank."""
        for key in self._list_recoded_keys():
            values = group.columns[key]
            is_recoded = np.isnan(values[earlier]) != np.isnan(values[later])
            self.has_recoded_values |= bool((is_recoded & (group.row_numbers[earlier] == 0)).any())

    def _find_superseded_trips(self, original: TripBlock) -> NDArray[np.bool_]:
        group = self._create_comparable_block(original)
        sources = group.columns[_SOURCE_INDEX].astype(np.intp)
        is_skipped = (np.array(self._sources) == _SKIPPED_SOURCE)[sources]
        sources += is_skipped
        trip_ids = self._unify_respelled_ids(group, sources)
        group.columns[TRIP_ID_COLUMN] = original.columns[TRIP_ID_COLUMN] = trip_ids
        order = np.lexsort((group.row_numbers, sources, trip_ids, group.resident_rows))
        is_same = (np.diff(trip_ids[order]) == 0) & (np.diff(group.resident_rows[order]) == 0)
        earlier, later = order[:-1][is_same], order[1:][is_same]
        is_usable = ~is_skipped[earlier] & ~is_skipped[later]
        oldest, latest = order[np.append(True, ~is_same)], order[np.append(~is_same, True)]
        self._check_versions(group, sources, earlier[is_usable], later[is_usable], oldest)
        self._compare_diary_lengths(group, sources, oldest, np.unique(sources[later]))
        self._record_recoding(original, earlier[is_usable], later[is_usable])
        for row in find_case_conflicts(group, sources, self._case_variant_ids[0])[:1]:
            raise InputError(
                f"{self._locate_row(group, sources, row)}: an earlier trip has this trip_id in "
                "another letter case; if they are one trip, spell it as before or use --replace; "
                "if they are two, list the identifier's column under text in the mapping file"
            )
        is_mixed = is_skipped[earlier] != is_skipped[later]
        self._check_fragments(group, sources, earlier[is_mixed], later[is_mixed])
        is_removal = is_mixed & is_skipped[later] & (sources[earlier] != sources[later])
        removed, removing = earlier[is_removal], later[is_removal]
        is_other_day = compare_dates(group, removed, removing, self._list_date_keys())[1]
        for row in removing[is_other_day].tolist():
            self._refuse_ambiguity(
                sources[row],
                abs(group.row_numbers[row]),
                "the row is skipped, and would remove a trip of another day with the same resident "
                f"and trip_id; {_REUSE_REMEDY}",
            )
        # A file that has a usable version after its skipped one overrides nothing by that.
        is_final = np.isin(later, latest)
        self._record_overrides(
            sources[earlier[is_mixed & is_final]], sources[later[is_mixed & is_final]]
        )
        self.removed_trip_count += int(
            ((group.row_numbers[oldest] == 0) & is_skipped[latest]).sum()
        )
        is_superseded: NDArray[np.bool_] = is_skipped.copy()
        is_superseded[earlier] = True
        return is_superseded

    def _compare_diary_lengths(
        self,
        group: TripBlock,
        sources: NDArray[np.intp],
        first_rows: NDArray[np.intp],
        repeating_sources: NDArray[np.intp],
    ) -> None:
        """Count the undated diaries whose identifiers a file may have reused."""
        for index in np.setdiff1d(repeating_sources, [0, *self._merged_sources]).tolist():
            is_reusable = group.columns[TRIP_ID_COLUMN] >= 0
            is_reusable |= index in self._reusable_id_sources
            is_reusable &= ~find_dated_rows(group, self._list_date_keys())
            if len(rows := np.flatnonzero(is_reusable & (sources == index))):
                earlier = first_rows[sources[first_rows] < index]
                self._diary_lengths[index].add_group(group, earlier, rows)

    def _unify_respelled_ids(
        self, group: TripBlock, sources: NDArray[np.intp]
    ) -> NDArray[np.float64]:
        """Return the identifiers, with one for each trip that returns in another spelling."""
        trip_ids = group.columns[TRIP_ID_COLUMN].copy()
        earlier, later = find_spelling_conflicts(group, sources)
        is_compared = ~np.isin(sources[later], self._verbatim_id_sources)
        earlier, later = earlier[is_compared], later[is_compared]
        keys = [*self._list_trip_keys(), *self._list_mode_keys()]
        is_equal = count_changed_columns(group, earlier, later, keys) == 0
        for row in later[~(is_equal & bool(self._list_trip_keys()))].tolist():
            self._refuse_ambiguity(
                sources[row],
                abs(group.row_numbers[row]),
                "an earlier trip has this trip_id but for leading zeros, or if a suffix such as "
                "-07 is an offset; if they are two trips, list the identifier's column under text "
                "in the mapping file",
            )
        trip_ids[later] = trip_ids[earlier]
        return trip_ids

    def _check_versions(
        self,
        group: TripBlock,
        sources: NDArray[np.intp],
        earlier: NDArray[np.intp],
        later: NDArray[np.intp],
        first_rows: NDArray[np.intp],
    ) -> None:
        """Count the corrections among pairs of rows with one identifier, or raise InputError."""
        self._repeated_counts.update(sources[later].tolist())
        first, second = (
            group.select_rows(rows).pack_rows(self._column_names) for rows in (earlier, later)
        )
        # An older store may hold one trip under two spellings of its identifier.
        is_changed = (first != second) & (group.row_numbers[later] > 0)
        earlier, later = earlier[is_changed], later[is_changed]
        for pair in np.flatnonzero(sources[earlier] == sources[later])[:1]:
            raise InputError(
                f"{self._sources[sources[later[pair]]]}, row {group.row_numbers[later[pair]]}"
                f", column trip_id: row {group.row_numbers[earlier[pair]]} has the same resident "
                "and trip_id, but other values; if several columns identify a trip, list them all "
                "under trip_id in the mapping file"
            )
        is_same_day, is_other_day = compare_dates(group, earlier, later, self._list_date_keys())
        changed_counts = count_changed_columns(group, earlier, later, self._list_trip_keys())
        trip_ids = group.columns[TRIP_ID_COLUMN][later]
        is_code = match_codes(trip_ids, self._numeric_codes) & (changed_counts > 1) & ~is_same_day
        is_merged = np.isin(sources[later], self._merged_sources)
        is_reusable = np.isin(sources[later], self._reusable_id_sources)
        for pair in np.flatnonzero((is_other_day | is_code) & ~is_merged)[:1]:
            problem = (
                f"a trip of another day with the same resident and trip_id; {_REUSE_REMEDY}"
                if is_other_day[pair]
                else f"other values for trip_id {trip_ids[pair]:.0f}; if that is a missing-value "
                "code, list it for the column under [missing]"
            )
            self._refuse_ambiguity(
                sources[later[pair]],
                group.row_numbers[later[pair]],
                f"{self._sources[sources[earlier[pair]]]} has {problem}",
            )
        is_doubtful = ((trip_ids >= 0) | is_reusable) & ~is_same_day & ~is_merged
        if len(rows := later[is_doubtful]):
            is_restarted = find_restarted_diaries(group, sources, first_rows, rows)
            changes = map(TripChange, changed_counts[is_doubtful].tolist(), is_restarted.tolist())
            for row, change in zip(rows.tolist(), changes, strict=True):
                self._changes[sources[row]][group.row_numbers[row]] = change
        self.corrected_trip_count += len(later)
        self._record_overrides(sources[earlier], sources[later])

    def _check_fragments(
        self,
        group: TripBlock,
        sources: NDArray[np.intp],
        earlier: NDArray[np.intp],
        later: NDArray[np.intp],
    ) -> None:
        """Raise InputError if two long files list different modes of a trip, and one no choice."""
        keys = find_availability_keys(self._column_names).values()
        # Shape (2, mode_count, pair_count). Other skipped trips hold infinity.
        is_listed = np.array(
            [[group.columns[key][rows] == 1 for key in keys] for rows in (earlier, later)], np.bool_
        ).reshape(2, len(keys), len(later))
        is_split = is_listed.any(axis=1).all(axis=0) & ~is_listed.all(axis=0).any(axis=0)
        for pair in np.flatnonzero(is_split)[:1]:
            raise InputError(
                f"{self._locate_row(group, sources, later[pair])}: "
                f"this trip's other modes are in {self._sources[sources[earlier[pair]]]}; put all "
                "rows of a trip into one file"
            )

    def _merge_repeated_trips(self, group: TripBlock) -> NDArray[np.bool_]:
        """Return the rows to leave out, and give a repeated trip the values of its last row."""
        is_skipped = np.array(self._sources) == _SKIPPED_SOURCE
        is_repeated: NDArray[np.bool_] = is_skipped[group.columns[_SOURCE_INDEX].astype(np.intp)]
        # Only a resident who appears in several sources can have duplicates.
        changes_source = np.diff(group.columns[_SOURCE_INDEX]) != 0
        shared_rows = group.resident_rows[1:][changes_source & (np.diff(group.resident_rows) == 0)]
        indices = np.flatnonzero(np.isin(group.resident_rows, shared_rows))
        shared = self._create_comparable_block(group.select_rows(indices))
        current, last_rows = self._select_current_rows(shared)
        is_repeated[np.delete(indices, current)] = True
        earlier, later = indices[current], indices[last_rows]
        self._record_recoding(group, earlier, later)
        for key in self._list_recoded_keys():
            is_missing = np.isnan(shared.columns[key][current])
            group.columns[key][earlier[is_missing]] = group.columns[key][later[is_missing]]
        return is_repeated

    def _select_current_rows(self, group: TripBlock) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return the first and the last row of each trip that no later file removes."""
        date_keys = self._list_date_keys()
        contents, attributes, dates = map(
            group.encode_rows, (self._column_names, self._list_trip_keys(), date_keys)
        )
        sources, residents = group.columns[_SOURCE_INDEX].astype(np.intp), group.resident_rows
        is_dated = find_dated_rows(group, date_keys)
        times, is_date, midnights, time_keys = compute_trip_times(
            group, sources, date_keys, self.describe_columns()
        )
        value_keys = [key for key in self._column_names if key not in time_keys]
        is_skipped = (np.array(self._sources) == _SKIPPED_SOURCE)[sources]
        last_rows = np.arange(len(group))
        current = earlier_skipped = np.zeros(0, np.intp)
        for source_index in np.unique(sources + is_skipped).tolist():
            rows = np.flatnonzero(sources == source_index)
            if source_index in self._appended_sources:
                stored = np.flatnonzero(group.row_numbers == 0)
                if equal_count := len(match_equal_rows(contents, stored, rows)[0]):
                    self._appended_sources[source_index] -= equal_count
                    self._repeating_sources.add(source_index)
                current = np.append(current, rows)
                continue
            all_skipped = np.flatnonzero(is_skipped & (sources == source_index - 1))
            originals, repeated = match_equal_rows(contents, current, rows)
            last_rows[originals] = repeated
            omitted, added = np.setdiff1d(current, originals), np.setdiff1d(rows, repeated)
            is_known = source_index in self._known_sources
            # A known file's repeats are its own trips, and show no overlap with another file.
            overlapping = repeated[:0] if is_known else repeated
            self._record_restored_trips(group, earlier_skipped, added, overlapping, is_dated)
            earlier_skipped = np.append(earlier_skipped, all_skipped)
            # Any other skipped row shows no sign of an earlier version.
            skipped = all_skipped[
                np.isin(attributes[all_skipped], attributes[omitted])
                | np.isin(residents[all_skipped], residents[overlapping])
            ]
            removed, ambiguous = match_relabelled_trips(
                omitted, skipped, added, residents, attributes, is_dated, dates
            )
            self.ambiguous_trip_count += len(ambiguous)
            if is_known:  # Without a date, the trip may be a later file's.
                self.ambiguous_trip_count += int((~is_dated[removed]).sum())
                removed = removed[is_dated[removed]]
            is_removing = np.isin(attributes[all_skipped], attributes[removed])
            comparison = FileComparison(
                current,
                np.setdiff1d(omitted, removed),
                repeated,
                added,
                all_skipped[is_removing],
                all_skipped[~is_removing],
                is_date,
                midnights,
            )
            if is_known:
                # A later file of this import may remove such a row again.
                later_skipped = is_skipped & (sources > source_index)
                changed = added[~np.isin(attributes[added], attributes[later_skipped])]
                self._check_known_file(group, times, comparison._replace(added=changed))
            elif source_index not in self._merged_sources:
                self._check_overlap(group, source_index, times, comparison, value_keys)
            elif DEPARTURE_COLUMN in self._column_names:
                self._check_merged_departures(group, times, comparison, value_keys)
            self.removed_trip_count += int((group.row_numbers[removed] == 0).sum())
            earlier_indices = sources[last_rows[removed]]
            self._record_overrides(earlier_indices, np.full_like(earlier_indices, source_index))
            current = np.append(current[~np.isin(current, removed)], added)
        return current, last_rows[current]

    def _record_restored_trips(
        self,
        group: TripBlock,
        skipped: NDArray[np.intp],
        added: NDArray[np.intp],
        overlapping: NDArray[np.intp],
        is_dated: NDArray[np.bool_],
    ) -> None:
        """Record earlier files whose skipped rows would, in the other order, remove added."""
        residents, date_keys = group.resident_rows, self._list_date_keys()
        skipped = skipped[np.isin(residents[skipped], residents[added])]
        # A value that no earlier trip had is infinite in a skipped row, and may equal any.
        keys = [
            key for key in self._list_trip_keys() if not np.isinf(group.columns[key][skipped]).any()
        ]
        if not date_keys or set(date_keys) <= set(keys):
            skipped = skipped[
                is_dated[skipped] | np.isin(residents[skipped], residents[overlapping])
            ]
        if len(skipped):
            rows = np.append(skipped, added)
            codes = group.select_rows(rows).encode_rows(keys)
            restored = skipped[np.isin(codes[: len(skipped)], codes[len(skipped) :])]
            sources = group.columns[_SOURCE_INDEX][np.append(restored, added[0])].astype(np.intp)
            self._record_overrides(sources[:-1] + 1, np.full_like(restored, sources[-1]))

    def _check_known_file(
        self, group: TripBlock, times: NDArray[np.float64], rows: FileComparison
    ) -> None:
        """Raise InputError if an unmodified file may give other values for its stored trips."""
        sources = group.columns[_SOURCE_INDEX].astype(np.intp)
        rows = rows._replace(skipped=rows.skipped[:0])
        for row in find_possible_corrections(group, times, rows)[:1]:
            raise InputError(
                f"{self._locate_row(group, sources, row)}: the file was imported before, but no "
                "stored trip equals this row, as after a change of the skims or the mapping; to "
                "change stored trips without a trip_id, import all current files with --replace"
            )

    def _check_merged_departures(
        self,
        group: TripBlock,
        times: NDArray[np.float64],
        rows: FileComparison,
        value_keys: Sequence[str],
    ) -> None:
        """Raise InputError if merge may add an earlier trip again, with another departure."""
        sources = group.columns[_SOURCE_INDEX].astype(np.intp)
        doubtful = np.union1d(
            find_possible_corrections(group, times, rows._replace(skipped=rows.skipped[:0])),
            find_possible_date_changes(group, times, rows, value_keys),
        )
        for row in find_changed_departures(group, doubtful, rows.omitted, self._column_names)[:1]:
            raise InputError(
                f"{self._locate_row(group, sources, row)}: the row equals an earlier trip except "
                "in its departure time, so merge may store that trip twice; import all current "
                "files with --replace or, if every row is a new trip, use --append"
            )

    def _check_overlap(
        self,
        group: TripBlock,
        source_index: int,
        times: NDArray[np.float64],
        rows: FileComparison,
        value_keys: Sequence[str],
    ) -> None:
        """Add to a file's evidence, and raise InputError for a row that may be a correction."""
        collect_repeat_evidence(self._repeats[source_index], group, times, rows)
        doubtful = np.r_[
            find_possible_corrections(group, times, rows),
            find_contradicted_dates(group, times, rows, self._list_date_keys()),
            find_possible_date_changes(group, times, rows, value_keys),
        ]
        if len(doubtful):
            self._refuse_ambiguity(
                source_index,
                np.abs(group.row_numbers[doubtful]).min(),
                "the resident has an earlier trip that this file does not repeat, and no trip_id, "
                "date or time shows whether the row is a new trip or that trip with other values",
                _OVERLAP_MEANINGS,
            )

    def _list_mode_keys(self) -> list[str]:
        return [CHOICE_COLUMN] if CHOICE_COLUMN in self._column_names else []


def _open_diary_file(path: Path, context: ImportContext) -> DiaryFile:
    settings = context.settings
    if settings.network:
        return PhoneDiaryFile(path, context, settings.network)
    if settings.mapping.long:
        return LongDiaryFile(path, context, settings.mapping.long)
    return WideDiaryFile(path, context)

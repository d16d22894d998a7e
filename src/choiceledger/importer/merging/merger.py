"""Merges stored trips and diary files into batches, in bounded memory."""

import collections
import functools
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.naming import compute_column_key
from choiceledger.importer.diaries.context import ImportContext
from choiceledger.importer.diaries.diary_files import DiaryFile
from choiceledger.importer.diaries.long_format import LongDiaryFile
from choiceledger.importer.diaries.phone_files import PhoneDiaryFile
from choiceledger.importer.diaries.resident_attributes import AttributeTable
from choiceledger.importer.diaries.wide_format import WideDiaryFile
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.batches import (
    compute_batch_key,
    compute_fingerprint,
)
from choiceledger.importer.merging.comparison import RowComparer
from choiceledger.importer.merging.group_merger import (
    GroupMerger,
    MergedGroup,
)
from choiceledger.importer.merging.sorter import ResidentSorter, TripBlock
from choiceledger.importer.merging.sources import (
    Meaning,
    MergeReport,
    Source,
    SourcedRows,
)
from choiceledger.importer.merging.stored_trips import STORE_NAME, StoredTrips
from choiceledger.importer.merging.trip_dates import TripDates, find_varying_rows
from choiceledger.importer.readers.mapping import CHOICE_COLUMN
from choiceledger.importer.readers.values import ColumnEncoder
from choiceledger.importer.settings import ImportSettings
from choiceledger.importer.validation.inspection import FileInspector
from choiceledger.importer.validation.profiles import FileProfile
from choiceledger.node.store.diary_store import (
    BATCH_COLUMN,
    DEFAULT_BATCH,
    DEPARTURE_COLUMN,
    TRIP_ID_COLUMN,
    TRIP_TIME_COLUMN,
    StoredBatch,
    StoredColumn,
    StoreSnapshot,
)


class TripMerger:
    """Add the store and then the files, from oldest to newest, and call merge_groups.

    Until then, a row's BATCH_COLUMN holds the index of its source, or for a skipped row the bitwise
    complement of that. The stored batches are the first sources.

    Attributes:
        file_trip_counts: by source index, the usable rows of each file that is not empty.
        supplied_batch_keys: the batches whose files have a trip, an erased one or a global removal.
        report: complete after merge_groups.
    """

    def __init__(self, settings: ImportSettings, spill_directory: Path | None = None) -> None:
        self.batches: list[StoredBatch] = []
        self.stored: StoredTrips | None = None
        self.file_trip_counts: dict[int, int] = {}
        self.supplied_batch_keys: set[str] = set()
        self.erased_trip_count = 0
        self.skipped_counts = collections.Counter[str]()
        self.report = MergeReport()
        self._settings, self._spill_directory = settings, spill_directory
        self._sorter = ResidentSorter(spill_directory)
        self._encoders: dict[str, ColumnEncoder] = collections.defaultdict(ColumnEncoder)
        self._sources: list[Source] = []
        self._batch_trip_counts = collections.Counter[int]()
        self._is_batched = False
        self._column_names: dict[str, str] = {}
        self._column_source = ""
        # Whether rows have TRIP_TIME_COLUMN. The first block decides, unless the store has it.
        self._has_trip_times: bool | None = None
        self._varying_keys: set[str] = set()
        self._latest_file: DiaryFile | None = None
        # Skipped trips with their source index, while the columns are unknown.
        self._pending_blocks: list[tuple[TripBlock, int]] = []
        self._case_variant_ids = [np.zeros((3, 0))]
        self._resident_id_parts: dict[str, tuple[str, ...]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._sorter.__exit__(*exception)

    @property
    def row_count(self) -> int:
        """The usable rows of all sources, duplicates included."""
        return sum(self.file_trip_counts.values()) + (self.stored.row_count if self.stored else 0)

    def add_snapshot(
        self,
        snapshot: StoreSnapshot,
        excluded_rows: Sequence[int] = (),
        discarded_batches: Collection[str] = (),
        is_compared: bool = False,
    ) -> None:
        """Add the stored trips. is_compared says that files will have them in their scope."""
        self.stored = stored = StoredTrips(
            snapshot,
            self._encoders,
            self._settings.definitions,
            excluded_rows,
            discarded_batches,
            is_compared,
        )
        self.batches = list(stored.batches)
        self._sources = [Source(index, each.name) for index, each in enumerate(self.batches)]
        self._column_names, self._column_source = stored.column_names, STORE_NAME
        self._resident_id_parts = {"-".join(parts): parts for parts in snapshot.resident_id_parts}
        if self._encoders[TRIP_TIME_COLUMN].kind:
            self._has_trip_times = True
        if stored.row_count and (table := self._attributes):
            self._check_columns(str(table.path), self._column_names | table.column_names)
            stored.load_attributes(table)

    def add_file(
        self,
        path: Path,
        find_resident_row: Callable[[str], int],
        batch_name: str | None = None,
        check_profile: Callable[[FileProfile], None] = lambda profile: None,
    ) -> FileProfile:
        """Add a file's trips and return their profile, or raise one InputError for all problems.

        Either all files have a batch_name, which no remaining stored batch has, or none.
        """
        self._is_batched = batch_name is not None
        file = self._open_file(path, find_resident_row)
        blocks = map(file.select_stored_columns, file.read_blocks())
        if file.table.column_names and (table := self._attributes):
            for name in table.column_names.values():
                file.add_column(name, table.path)
            blocks = map(functools.partial(table.join_attributes, file), blocks)
        inspector = FileInspector(file)
        has_earlier_rows, source_index = bool(self.row_count), len(self._sources)
        self._sources.append(source := self._declare_source(file, batch_name or DEFAULT_BATCH))
        with file.problems.collect_error("the rows"):
            if file.table.column_names:
                self._add_trips(source_index, file, map(inspector.inspect_block, blocks))
            file.skipped.check_incomplete_trips(self.file_trip_counts.get(source_index, 0))
            profile = inspector.create_profile()
            if choices := profile.columns.get(CHOICE_COLUMN):
                file.skipped.check_incomplete_modes(choices.label_counts)
            check_profile(profile)
        file.problems.raise_errors()
        self._add_skipped_trips(source_index, file)
        source.has_unique_ids = not file.trip_ids.is_reusable
        source.has_timed_ids, source.has_verbatim_ids = (
            file.trip_ids.is_timed,
            file.trip_ids.is_verbatim,
        )
        if self.stored and self.stored.hashes:
            self.stored.former_trip_ids += file.trip_ids.former_ids
        if has_earlier_rows:
            self._case_variant_ids += file.trip_ids.case_variant_ids
        if file.table.column_names:
            self._latest_file = file
        if (
            source_index in self.file_trip_counts
            or file.skipped.erased_count
            or (file.skipped.withdrawn_blocks and self._settings.mapping.global_trip_ids)
        ):
            self.supplied_batch_keys.add(compute_batch_key(source.batch_name))
        self.erased_trip_count += file.skipped.erased_count
        self.skipped_counts += file.skipped.counts
        return profile

    def list_ambiguous_id_parts(self) -> list[tuple[str, ...]]:
        """Return the composite resident identifiers that have a hyphen inside a part."""
        return [parts for parts in self._resident_id_parts.values() if "-" in "".join(parts)]

    def describe_columns(self) -> list[StoredColumn]:
        names = self._column_names | {key: key for key in self._list_added_keys()}
        if len(self.batches) > 1:
            names[BATCH_COLUMN] = BATCH_COLUMN
        return [
            StoredColumn(name, "number")
            if key == BATCH_COLUMN
            else self._encoders[key].describe_column(name)
            for key, name in names.items()
        ]

    def count_batch_trips(self) -> dict[str, int]:
        return {each.name: self._batch_trip_counts[i] for i, each in enumerate(self.batches)}

    def get_utc_offsets(self) -> dict[str, tuple[int, int]]:
        encoders = self._encoders
        return {key: each for key in self._column_names if (each := encoders[key].utc_offsets)}

    def merge_groups(self) -> Iterator[MergedGroup]:
        """Yield the distinct trips by resident, once."""
        self._add_stored_trips()
        comparer = self._create_comparer()
        trip_keys = [*comparer.list_trip_keys(), *self._list_added_keys()]
        dates = TripDates.select_columns(
            {key: self._encoders[key] for key in trip_keys}, self._varying_keys
        )
        merger = GroupMerger(
            self._settings,
            self.batches,
            self._is_batched,
            comparer,
            dates,
            self.report,
            np.hstack(self._case_variant_ids),
        )
        self._case_variant_ids = []
        keys = [compute_name_key(column.name) for column in self.describe_columns()]
        for block in self._sorter.read_groups():
            codes = block.columns[BATCH_COLUMN].astype(np.intp)
            rows = SourcedRows(block, self._sources, np.maximum(codes, ~codes), codes < 0)
            group = merger.merge_rows(rows)
            counts = np.bincount(group.trips.columns[BATCH_COLUMN].astype(np.intp))
            self._batch_trip_counts.update(dict(enumerate(counts.tolist())))
            yield MergedGroup(*(each.select_columns(keys) for each in group))
        merger.value_merger.check_files(self._sources, self.file_trip_counts)

    @functools.cached_property
    def _attributes(self) -> AttributeTable | None:
        path = self._settings.mapping.resident_attributes
        return AttributeTable(path, self._settings) if path else None

    def _list_added_keys(self) -> list[str]:
        return [TRIP_TIME_COLUMN] if self._has_trip_times else []

    def _open_file(self, path: Path, find_resident_row: Callable[[str], int]) -> DiaryFile:
        settings = self._settings
        context = ImportContext(
            settings,
            find_resident_row,
            self._encoders,
            self._spill_directory,
            self._resident_id_parts,
            self.stored.hashes if self.stored else (),
            self._column_names if self.row_count else (),
        )
        for encoder in self._encoders.values():
            encoder.start_file()
        if settings.network:
            return PhoneDiaryFile(path, context, settings.network)
        if settings.mapping.long:
            return LongDiaryFile(path, context, settings.mapping.long)
        return WideDiaryFile(path, context)

    def _declare_source(self, file: DiaryFile, batch_name: str) -> Source:
        """Add the file to its batch, and return what the host declares of it."""
        mapping, path = file.mapping, file.table.path
        meaning = Meaning.APPEND if mapping.append else Meaning.UNDECLARED
        if mapping.merge or mapping.is_verified(compute_column_key(path.name)):
            meaning = Meaning.MERGE
        if meaning is Meaning.APPEND and file.trip_ids.keys:
            raise InputError(
                f"{path} has trip identifiers, which decide whether a row is a new trip, so append "
                "does not apply; if each file numbers its trips anew, import it with --batch NAME, "
                "or set batch_per_file = true in the mapping file"
            )
        if mapping.global_trip_ids and file.table.column_names and not file.trip_ids.keys:
            raise InputError(f"the mapping file sets global_trip_ids, but {path} has no trip_id")
        keys = [compute_batch_key(batch.name) for batch in self.batches]
        if (key := compute_batch_key(batch_name)) not in keys:
            keys.append(key)
            self.batches.append(
                StoredBatch(batch_name, self._is_batched and mapping.global_trip_ids)
            )
        batch = self.batches[index := keys.index(key)]
        fingerprint = compute_fingerprint(path)
        scope = [batch] if self._is_batched else self.batches
        is_known = any(fingerprint in each.file_fingerprints for each in scope)
        if not is_known:
            fingerprints = (*batch.file_fingerprints, fingerprint)
            self.batches[index] = msgspec.structs.replace(batch, file_fingerprints=fingerprints)
        return Source(index, batch.name, path, meaning, is_known)

    def _add_trips(self, source_index: int, file: DiaryFile, blocks: Iterable[TripBlock]) -> None:
        if not self.row_count:
            self._column_names, self._column_source = file.column_names, str(file.table.path)
        for block in filter(len, blocks):
            self._check_columns(str(file.table.path), file.column_names)
            for key in block.columns.keys() - self._varying_keys:
                if self._encoders[key].kind == "time" and find_varying_rows(block, key).any():
                    self._varying_keys.add(key)
            block.columns[BATCH_COLUMN] = np.full(len(block), source_index, np.float64)
            self._sorter.add_block(self._complete_block(block, np.nan))
            earlier_count = self.file_trip_counts.get(source_index, 0)
            self.file_trip_counts[source_index] = earlier_count + len(block)

    def _add_skipped_trips(self, source_index: int, file: DiaryFile) -> None:
        # Only a withdrawal outranks a usable row of its own file, so only it keeps its number.
        blocks = [replace(each, row_numbers=-each.row_numbers) for each in file.skipped.blocks]
        self._pending_blocks += [
            (each, source_index) for each in blocks + file.skipped.withdrawn_blocks
        ]
        # Without identifiers, a first file's skipped rows matter only if another file follows.
        if self.row_count and (file.trip_ids.keys or source_index):
            for block, index in self._pending_blocks:
                if (TRIP_ID_COLUMN in block.columns) == (TRIP_ID_COLUMN in self._column_names):
                    block.columns[BATCH_COLUMN] = np.full(len(block), ~index, np.float64)
                    # Infinity equals no stored value.
                    self._sorter.add_block(self._complete_block(block, np.inf))
            self._pending_blocks = []

    def _add_stored_trips(self) -> None:
        if stored := self.stored:
            stored.hashes.clear()
            for block in stored.read_blocks(is_superseded=True):
                self._sorter.add_block(self._complete_block(block, np.nan))
        self._has_trip_times = bool(self._has_trip_times)
        if stored and stored.row_count:
            self._sorter.set_sorted_blocks(
                (self._complete_block(block, np.nan) for block in stored.read_blocks()),
                [*self._column_names, *self._list_added_keys(), BATCH_COLUMN],
                stored.trip_counts,
            )

    def _complete_block(self, block: TripBlock, default: float) -> TripBlock:
        """Return block with the columns of all sources. Only some files supply departures."""
        if self._has_trip_times is None:
            self._has_trip_times = TRIP_TIME_COLUMN in block.columns
        columns = {}
        for key in (*self._column_names, *self._list_added_keys(), BATCH_COLUMN):
            value = np.nan if key in (DEPARTURE_COLUMN, TRIP_TIME_COLUMN) else default
            columns[key] = (
                block.columns[key] if key in block.columns else np.full(len(block), value)
            )
        return replace(block, columns=columns)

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
                + (remedy if self._column_source == STORE_NAME else "")
            )

    def _create_comparer(self) -> RowComparer:
        file, self._latest_file = self._latest_file, None
        encoders = {key: self._encoders[key] for key in self._column_names}
        label_indices = {
            key: [
                index
                for index, label in enumerate(encoder.describe_column(key).labels)
                if file.columns.is_missing_label(key, label)
            ]
            for key, encoder in encoders.items()
            if file and key != CHOICE_COLUMN
        }
        return RowComparer(
            encoders,
            self._attributes.column_names if file and self._attributes else (),
            self._settings.mapping.index_missing_codes(),
            {key: each for key, each in label_indices.items() if each},
        )

"""The diary store: one file (see store_file.py) that each import replaces atomically."""

import collections
import contextlib
import functools
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import NameMap
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.labels import LabelTable
from choiceledger.node.store.store_file import DEFAULT_BATCH as DEFAULT_BATCH
from choiceledger.node.store.store_file import (
    HEADER_SIZE,
    BatchTable,
    Header,
    Holdings,
    Lineage,
    Manifest,
    RowGroup,
    StoreFile,
    advance_import_counter,
)
from choiceledger.node.store.store_file import ColumnKind as ColumnKind
from choiceledger.node.store.store_file import StoredBatch as StoredBatch
from choiceledger.node.store.store_file import StoredColumn as StoredColumn
from choiceledger.node.store.store_file import StoredResident as StoredResident
from choiceledger.node.store.store_file import StoreError as StoreError
from choiceledger.transport.files import create_directory, lock_directory, open_file_atomically

# Holds the trip's identifier or a hash of it. Only imports read it.
TRIP_ID_COLUMN = "trip_id"
# Holds the local departure time of a phone's trip without an identifier, as if it were in UTC. No
# query reads it. No column of a file has a name with a space.
DEPARTURE_COLUMN = "departure time"
# Likewise for a trip with an identifier: the time in that identifier, or else the departure's date.
TRIP_TIME_COLUMN = "trip time"
# Holds an index into the store's batches, if it has several. A row that only removes an earlier
# batch's trip has the bitwise complement.
BATCH_COLUMN = "batch index"
IMPORT_COLUMNS = TRIP_ID_COLUMN, TRIP_TIME_COLUMN, BATCH_COLUMN


def create_diaries(
    trip_counts: Sequence[int],
    columns: Sequence[StoredColumn],
    load_column: Callable[[int], NDArray[np.float64]],
) -> Diaries:
    """Return diaries that get the values of columns[index] from load_column(index)."""
    indices = {
        column.name: index
        for index, column in enumerate(columns)
        if column.name not in (*IMPORT_COLUMNS, DEPARTURE_COLUMN)
    }
    labels = {column.name: column.labels for column in columns if column.kind == "text"}
    return Diaries(
        offsets=np.cumulative_sum(np.array(trip_counts, np.int64), include_initial=True),
        columns=NameMap(indices, lambda name: load_column(indices[name])),
        labels=NameMap(labels, functools.cache(lambda name: LabelTable(labels[name]))),
    )


def select_trips(diaries: Diaries, starts: NDArray[np.int64], stops: NDArray[np.int64]) -> Diaries:
    """Return a view whose row r has the trips starts[r]:stops[r].

    Any work that grows with the number of trips happens when a column is accessed.
    """
    offsets = np.cumulative_sum(stops - starts, include_initial=True)

    @functools.cache
    def list_trip_indices() -> NDArray[np.int64]:
        return np.arange(offsets[-1]) + np.repeat(starts - offsets[:-1], stops - starts)

    def load_column(name: str) -> NDArray[np.float64]:
        return diaries.columns[name][list_trip_indices()]

    return Diaries(offsets, NameMap(diaries.columns, load_column), diaries.labels)


def _read_values(
    file: StoreFile, groups: Sequence[RowGroup], columns: Sequence[StoredColumn], index: int
) -> NDArray[np.float64]:
    """Earlier releases stored some skipped rows, with infinity for a label that no trip had."""
    values = file.read_column(groups, index)
    return values if columns[index].kind == "number" else np.where(np.isinf(values), np.nan, values)


def _open_diaries(file: StoreFile, manifest: Manifest, is_retained: NDArray[np.bool_]) -> Diaries:
    """The loader must not refer to the snapshot: a cycle would keep a replaced file on disk."""
    trip_counts = np.array(manifest.trip_counts, np.int64)
    has_blank_trips = trip_counts[~is_retained].any()

    def load_column(index: int) -> NDArray[np.float64]:
        values = _read_values(file, manifest.row_groups, manifest.columns, index)
        return values[np.repeat(is_retained, trip_counts)] if has_blank_trips else values

    return create_diaries((trip_counts * is_retained).tolist(), manifest.columns, load_column)


class StoreSnapshot:
    """The store as of one import. It holds one file descriptor, which `diaries` shares."""

    def __init__(self, file: StoreFile | None = None) -> None:
        self._file = file
        self._manifest = manifest = file.read_manifest() if file else Manifest()
        self._is_retained = np.array([not each.is_erased for each in manifest.residents], np.bool_)
        self.import_counter = file.header.import_counter if file else 0
        self.erasing_row = file.header.erasing_row if file else None
        is_unknown = manifest.diary_counter is msgspec.UNSET
        self.diary_counter = self.import_counter if is_unknown else manifest.diary_counter or 0
        self.residents = manifest.residents
        self.columns = manifest.columns
        self.resident_id_parts = manifest.resident_id_parts or ()
        self.holdings = manifest.read_holdings()
        table = manifest.read_batch_table()
        self.batches, self.utc_offsets = table.batches, table.utc_offsets
        self.diaries = Diaries(np.zeros(1, np.int64), {})
        self.lineage: Lineage = ()
        if file:
            *earlier, (first, _) = manifest.lineage or [(self.import_counter, 0)]
            self.lineage = (*earlier, (first, self.import_counter))
            self.diaries = _open_diaries(file, manifest, self._is_retained)
        self.column_names = tuple(self.diaries.columns)

    @functools.cached_property
    def trip_counts(self) -> list[int]:
        counts: list[int] = np.diff(self.diaries.offsets).tolist()
        return counts

    @functools.cached_property
    def incomplete_rows(self) -> list[int]:
        """The diaries that have fewer trips than the saved residents stated."""
        rows = self.holdings.expected_trip_counts
        return [row for row in rows if not self.residents[row].is_erased]

    def verify_checksums(self) -> None:
        """Read every value, and raise StoreError if one is damaged."""
        if self._file:
            self._file.verify_chunks(self._manifest)

    def count_batch_trips(self) -> dict[str, int]:
        """Return, by name, the trips of each batch that queries use."""
        names = [column.name for column in self.columns]
        counts = np.full(len(self.batches), 0 if BATCH_COLUMN in names else self.diaries.trip_count)
        for group, rows in self._manifest.locate_row_groups() if BATCH_COLUMN in names else ():
            assert self._file
            indices = self._file.read_column([group], names.index(BATCH_COLUMN))
            np.add.at(counts, indices[self._is_retained[rows]].astype(np.intp), 1)
        return {batch.name: int(count) for batch, count in zip(self.batches, counts, strict=True)}

    def read_row_groups(
        self, is_superseded: bool = False
    ) -> Iterator[tuple[NDArray[np.int64], list[NDArray[np.float64]]]]:
        """Yield each row group's resident rows, one per trip, and its values by column."""
        for group, rows in self._manifest.locate_row_groups(is_superseded):
            assert self._file
            is_retained = self._is_retained[rows]
            columns = (
                _read_values(self._file, [group], self.columns, i) for i in range(len(self.columns))
            )
            yield rows[is_retained], [values[is_retained] for values in columns]


class StoreWriter:
    """Writes the next version of the store: row groups in resident order, then the manifest."""

    def __init__(self, file: BinaryIO, previous: StoreSnapshot) -> None:
        self.previous = previous
        self.import_counter = advance_import_counter(previous.import_counter)
        self._earlier_lineage = previous.lineage or ((0, 0),)
        self._file = file
        self._row_groups: list[RowGroup] = []
        self._superseded_groups: list[RowGroup] = []
        self._superseded_counts = collections.Counter[int]()
        file.seek(HEADER_SIZE)

    def start_lineage(self, latest_counter: int) -> None:
        """Declare that the new store replaces all others, up to the one with latest_counter."""
        self.import_counter = advance_import_counter(
            max(self.previous.import_counter, latest_counter)
        )
        self._earlier_lineage = ()

    def write_row_group(self, trip_count: int, columns: Iterable[NDArray[np.float64]]) -> None:
        self._row_groups.append(self._write_chunks(trip_count, columns))

    def write_superseded_rows(
        self, resident_rows: NDArray[np.int64], columns: Iterable[NDArray[np.float64]]
    ) -> None:
        self._superseded_groups.append(self._write_chunks(len(resident_rows), columns))
        self._superseded_counts.update(resident_rows.tolist())

    def _write_chunks(self, trip_count: int, columns: Iterable[NDArray[np.float64]]) -> RowGroup:
        group = RowGroup(self._file.tell(), trip_count, [])
        for values in columns:
            chunk = np.ascontiguousarray(values, "<f8").data
            group.checksums.append(zlib.crc32(chunk))
            self._file.write(chunk)
        return group

    def write_manifest(
        self,
        residents: Sequence[StoredResident],
        trip_counts: Sequence[int],
        columns: Sequence[StoredColumn],
        resident_id_parts: Sequence[tuple[str, ...]] = (),
        keeps_diaries: bool = False,
        batches: Sequence[StoredBatch] = (StoredBatch(DEFAULT_BATCH),),
        utc_offsets: Mapping[str, tuple[int, int]] | None = None,
        holdings: Holdings | None = None,
    ) -> None:
        assert len(residents) == len(trip_counts)
        assert sum(trip_counts) == sum(group.trip_count for group in self._row_groups)
        lineage = (*self._earlier_lineage, (self.import_counter, self.import_counter))
        diary_counter = self.previous.diary_counter if keeps_diaries else self.import_counter
        fields = residents, trip_counts, columns, self._row_groups, lineage, resident_id_parts
        counts = self._superseded_counts
        table = BatchTable(
            batches,
            dict(utc_offsets or {}),
            [counts[row] for row in range(max(counts, default=-1) + 1)],
            self._superseded_groups,
        )
        counters, expected_counts = holdings or Holdings()
        manifest = Manifest(
            *fields,
            diary_counter,
            claim_counters=counters,
            batch_table=table,
            expected_trip_counts=dict(expected_counts),
        )
        data = msgspec.msgpack.encode(manifest)
        header = Header(self.import_counter, self._file.tell(), zlib.crc32(data))
        self._file.write(data)
        self._file.seek(0)
        self._file.write(header.encode())


class DiaryStore:
    """The store of the node in directory. Readers need no lock."""

    def __init__(self, directory: Path) -> None:
        self.path = directory / "diaries" / "store"
        self.links_path = directory / "links.csv"

    def read_import_counter(self) -> int:
        """Return the counter of the last import, or 0 if there is no store."""
        file = self._open_file()
        return file.header.import_counter if file else 0

    def load_snapshot(self) -> StoreSnapshot:
        """Return the current content, which is empty if there is no store."""
        return StoreSnapshot(self._open_file())

    @contextlib.contextmanager
    def open_writer(self) -> Iterator[StoreWriter]:
        """Yield a writer whose content replaces the store unless the block raises."""
        create_directory(self.path.parent)
        with lock_directory(self.path.parent):
            self.delete_temporary_files()
            try:
                with open_file_atomically(self.path) as file:
                    yield StoreWriter(file, self.load_snapshot())
            except OSError as error:
                if error.errno and not error.filename:  # A failed write names no file.
                    error.filename = str(self.path)
                raise

    def delete_temporary_files(self) -> None:
        """Delete what a killed import has left, which may hold a diary or links. Needs the lock."""
        for path in (self.path, self.links_path):
            for temporary_path in path.parent.glob(f".{path.name}.*.tmp"):
                temporary_path.unlink()

    def _open_file(self) -> StoreFile | None:
        try:
            return StoreFile(self.path)
        except FileNotFoundError:
            return None

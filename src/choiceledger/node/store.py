"""The diary store: one checksummed file that each import replaces atomically.

    header | row group | row group | ... | manifest

A row group holds the trips of consecutive residents as one little-endian float64 chunk per
column. Reading needs only NumPy and msgspec, because every node process does it.
"""

import contextlib
import functools
import os
import struct
import time
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import BinaryIO, Literal, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.errors import ChoiceLedgerError
from choiceledger.model.diaries import Diaries
from choiceledger.transport.files import create_directory, lock_directory, open_file_atomically

FORMAT_VERSION = 1
# Holds the trip's identifier or a hash of it. Only imports read it.
TRIP_ID_COLUMN = "trip_id"

_MAGIC = b"CLDIARY\n"
# Magic, version, import counter, manifest offset, manifest checksum; then their own checksum.
_HEADER_FIELDS = struct.Struct("<8sIQQI")
_HEADER_SIZE = _HEADER_FIELDS.size + 4

# A time is stored as seconds since 1970, and a text as an index into its column's labels.
ColumnKind = Literal["number", "time", "text"]
_Value = TypeVar("_Value")


class StoreError(ChoiceLedgerError):
    """The store is corrupt or has an unknown format."""


class StoredResident(msgspec.Struct, frozen=True, array_like=True):
    """A resident's key and the consent rule to enrol. None means unrestricted."""

    resident_id: str
    public_key: bytes
    purposes: tuple[str, ...]
    epsilon_allowance: float
    institutions: tuple[str, ...] | None = None
    columns: tuple[str, ...] | None = None
    expires_at_ms: int | None = None
    is_erased: bool = False


class StoredColumn(msgspec.Struct, frozen=True):
    """kind is None while every value is missing."""

    name: str
    kind: ColumnKind | None
    labels: tuple[str, ...] = ()


class _RowGroup(msgspec.Struct, frozen=True, array_like=True):
    file_offset: int
    trip_count: int
    checksums: list[int]


class _Manifest(msgspec.Struct, frozen=True):
    residents: Sequence[StoredResident] = ()
    trip_counts: Sequence[int] = ()
    columns: Sequence[StoredColumn] = ()
    row_groups: Sequence[_RowGroup] = ()


class _ColumnLookup(Mapping[str, _Value]):
    """Loads a value on each access, by a column name in any letter case."""

    def __init__(self, loaders: Mapping[str, Callable[[], _Value]]) -> None:
        self._names = tuple(loaders)
        self._loaders = {name.casefold(): loader for name, loader in loaders.items()}

    def __getitem__(self, name: str) -> _Value:
        return self._loaders[name.casefold()]()

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and name.casefold() in self._loaders

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def create_diaries(
    trip_counts: Sequence[int],
    columns: Sequence[StoredColumn],
    load_column: Callable[[int], NDArray[np.float64]],
) -> Diaries:
    """Return diaries that get the values of columns[index] from load_column(index)."""
    return Diaries(
        offsets=np.cumulative_sum(np.array(trip_counts, np.int64), include_initial=True),
        columns=_ColumnLookup(
            {
                column.name: functools.partial(load_column, index)
                for index, column in enumerate(columns)
                if column.name != TRIP_ID_COLUMN
            }
        ),
        labels=_ColumnLookup(
            {
                column.name: functools.partial(tuple, column.labels)
                for column in columns
                if column.kind == "text"
            }
        ),
    )


class _StoreFile:
    """Keeps one version of the store readable, even after its replacement, until collected."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        header = os.pread(self._descriptor, _HEADER_SIZE, 0).ljust(_HEADER_SIZE)
        magic, version, self.import_counter, self._manifest_offset, self._manifest_checksum = (
            _HEADER_FIELDS.unpack_from(header)
        )
        if magic == _MAGIC and version != FORMAT_VERSION:
            raise StoreError(f"{path} has format version {version}; expected {FORMAT_VERSION}")
        self._verify_checksum(header[:-4], int.from_bytes(header[-4:], "little"), "the header")

    def read_manifest(self) -> _Manifest:
        size = max(0, os.fstat(self._descriptor).st_size - self._manifest_offset)
        data = os.pread(self._descriptor, size, self._manifest_offset)
        self._verify_checksum(data, self._manifest_checksum, "the manifest")
        return msgspec.msgpack.decode(data, type=_Manifest)

    def read_column(self, groups: Sequence[_RowGroup], column_index: int) -> NDArray[np.float64]:
        values = np.empty(sum(group.trip_count for group in groups), "<f8")
        start = 0
        for group in groups:
            chunk = values[start : start + group.trip_count].data
            offset = group.file_offset + column_index * chunk.nbytes
            os.preadv(self._descriptor, [chunk], offset)
            self._verify_checksum(chunk, group.checksums[column_index], f"the chunk at {offset=}")
            start += group.trip_count
        return values

    def _verify_checksum(self, data: bytes | memoryview, expected: int, description: str) -> None:
        if zlib.crc32(data) != expected:
            raise StoreError(
                f"{self._path} is corrupt: {description} fails its checksum; "
                "restore a backup, or delete the file and import the diaries again"
            )


class StoreSnapshot:
    """The store as of one import. It holds one file descriptor, which `diaries` shares."""

    def __init__(self, file: _StoreFile | None = None) -> None:
        manifest = file.read_manifest() if file else _Manifest()
        self._file = file
        self._row_groups = manifest.row_groups
        self.import_counter: int = file.import_counter if file else 0
        self.residents = manifest.residents
        self.columns = manifest.columns
        # The loader must not refer to self: a cycle would keep a replaced file on disk.
        self.diaries = (
            create_diaries(
                manifest.trip_counts,
                manifest.columns,
                functools.partial(file.read_column, manifest.row_groups),
            )
            if file
            else Diaries(np.zeros(1, np.int64), {})
        )
        self.column_names = tuple(self.diaries.columns)

    def read_row_groups(self) -> Iterator[tuple[NDArray[np.int64], list[NDArray[np.float64]]]]:
        """Yield each row group's resident rows, one per trip, and its values by column."""
        start = 0
        for group in self._row_groups:
            assert self._file
            trip_indices = np.arange(start, start + group.trip_count)
            yield (
                np.searchsorted(self.diaries.offsets, trip_indices, side="right") - 1,
                [self._file.read_column([group], index) for index in range(len(self.columns))],
            )
            start += group.trip_count


class StoreWriter:
    """Writes the next version of the store: row groups in resident order, then the manifest."""

    def __init__(self, file: BinaryIO, previous: StoreSnapshot) -> None:
        self.previous = previous
        # Following the clock puts an import after a lost disk ahead of the ledger's counter.
        self.import_counter = max(previous.import_counter + 1, time.time_ns() // 1_000_000)
        self._file = file
        self._row_groups: list[_RowGroup] = []
        file.seek(_HEADER_SIZE)

    def write_row_group(self, trip_count: int, columns: Iterable[NDArray[np.float64]]) -> None:
        group = _RowGroup(self._file.tell(), trip_count, [])
        for values in columns:
            chunk = np.ascontiguousarray(values, "<f8").data
            group.checksums.append(zlib.crc32(chunk))
            self._file.write(chunk)
        self._row_groups.append(group)

    def write_manifest(
        self,
        residents: Sequence[StoredResident],
        trip_counts: Sequence[int],
        columns: Sequence[StoredColumn],
    ) -> None:
        assert len(residents) == len(trip_counts)
        assert sum(trip_counts) == sum(group.trip_count for group in self._row_groups)
        data = msgspec.msgpack.encode(_Manifest(residents, trip_counts, columns, self._row_groups))
        fields = _HEADER_FIELDS.pack(
            _MAGIC, FORMAT_VERSION, self.import_counter, self._file.tell(), zlib.crc32(data)
        )
        self._file.write(data)
        self._file.seek(0)
        self._file.write(fields + zlib.crc32(fields).to_bytes(4, "little"))


class DiaryStore:
    """The store of the node in directory. Readers need no lock."""

    def __init__(self, directory: Path) -> None:
        self.path = directory / "diaries" / "store"

    def read_import_counter(self) -> int:
        """Return the counter of the last import, or 0 if there is no store."""
        file = self._open_file()
        return file.import_counter if file else 0

    def load_snapshot(self) -> StoreSnapshot:
        """Return the current content, which is empty if there is no store."""
        return StoreSnapshot(self._open_file())

    @contextlib.contextmanager
    def open_writer(self) -> Iterator[StoreWriter]:
        """Yield a writer whose content replaces the store unless the block raises."""
        create_directory(self.path.parent)
        with lock_directory(self.path.parent):
            # A killed import leaves its temporary file, which may hold a diary to be erased.
            for temporary_path in self.path.parent.glob(f".{self.path.name}.*.tmp"):
                temporary_path.unlink()
            with open_file_atomically(self.path) as file:
                yield StoreWriter(file, self.load_snapshot())

    def _open_file(self) -> _StoreFile | None:
        try:
            return _StoreFile(self.path)
        except FileNotFoundError:
            return None

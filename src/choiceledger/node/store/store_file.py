"""The format of the diary store's one checksummed file, and its reader.

    header | row group | row group | ... | manifest

A row group holds the trips of consecutive residents as one little-endian float64 chunk per
column. Reading needs only NumPy and msgspec, because every node process does it.
"""

import itertools
import os
import secrets
import struct
import time
import weakref
import zlib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.errors import ChoiceLedgerError

FORMAT_VERSION = 1
# Holds the trips that were imported without a batch name.
DEFAULT_BATCH = "default"

OUTDATED_STORE_REMEDY = (
    "run `choiceledger node import` on all current diary files, with --replace and the saved "
    "output of `choiceledger node residents`"
)

OMITTED, UNLISTED = -1, -2

_MAGIC = b"CLDIARY\n"
# Marks an unfinished erasure in place, whose row then replaces the manifest checksum.
_ERASING_MAGIC = b"CLERASE\n"
# Magic, version, import counter, manifest offset, manifest checksum; then their own checksum.
_HEADER_FIELDS = struct.Struct("<8sIQQI")
HEADER_SIZE = _HEADER_FIELDS.size + 4
_MAX_COUNTER_STEP = 2**20

# A time is stored as seconds since 1970, and a text as an index into its column's labels.
ColumnKind = Literal["number", "time", "text"]
# The import counters of a store and its predecessors since the trips were last replaced, oldest
# first. Each file has an inclusive range, since an erasure in place adds 1 to its counter.
# A first import that replaces nothing follows counter 0, that of a node without a store.
Lineage = tuple[tuple[int, int], ...]


class StoreError(ChoiceLedgerError):
    """The store is corrupt or has an unknown format."""


class StoreChangedError(ChoiceLedgerError):
    """A diary was erased in place after the store was opened."""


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


class RowGroup(msgspec.Struct, frozen=True, array_like=True):
    file_offset: int
    trip_count: int
    checksums: list[int]


class StoredBatch(msgspec.Struct, frozen=True):
    """Trips that the host replaces or removes together. inputs/batches.py has the rules.

    Attributes:
        file_fingerprints: identify the batch's files for as long as they are unmodified.
    """

    name: str
    has_global_ids: bool = False
    file_fingerprints: tuple[bytes, ...] = ()


class BatchTable(msgspec.Struct, frozen=True):
    """What only imports and erasures read.

    Attributes:
        batches: oldest first.
        utc_offsets: by column key, the lowest and highest that a time was written with.
        superseded_counts: by resident row, the rows that a later batch's version hides.
        superseded_groups: those rows, with the same columns as the trips.
    """

    batches: Sequence[StoredBatch] = ()
    utc_offsets: dict[str, tuple[int, int]] = {}
    superseded_counts: Sequence[int] = ()
    superseded_groups: Sequence[RowGroup] = ()


class Holdings(NamedTuple):
    """Whose diaries a store has in full. holdings.py maintains it.

    Attributes:
        arrival_counters: by row, the import that began the diary on a node in service, 0 for any
            other diary, or OMITTED if the store has only the resident's key. An empty diary that a
            replacement did not list is UNLISTED: the store holds it, but a listing begins it anew.
        expected_trip_counts: by row, the trips of a diary of which the store has fewer so far.
    """

    arrival_counters: Sequence[int] = ()
    expected_trip_counts: Mapping[int, int] = {}

    def has_diary(self, row: int) -> bool:
        return self.arrival_counters[row] != OMITTED and row not in self.expected_trip_counts


class Header(NamedTuple):
    """manifest_checksum has no meaning while erasing_row is set."""

    import_counter: int
    manifest_offset: int
    manifest_checksum: int
    erasing_row: int | None = None

    def encode(self) -> bytes:
        fields = _HEADER_FIELDS.pack(
            _MAGIC if self.erasing_row is None else _ERASING_MAGIC,
            FORMAT_VERSION,
            self.import_counter,
            self.manifest_offset,
            self.manifest_checksum if self.erasing_row is None else self.erasing_row,
        )
        return fields + zlib.crc32(fields).to_bytes(4, "little")


class Manifest(msgspec.Struct, frozen=True):
    """trip_counts includes the blank trips that an erasure in place has left.

    lineage is as of the file's creation. resident_id_parts has the composite identifiers that
    other parts could spell too. diary_counter is that of the latest import that changed the diary
    of an earlier resident. file_fingerprints are the default batch's, if batch_table is unset.
    claim_counters and expected_trip_counts are the Holdings, and the three lists of rows are no
    longer written. Older files lack some fields, and must keep their layout.
    """

    residents: Sequence[StoredResident] = ()
    trip_counts: Sequence[int] = ()
    columns: Sequence[StoredColumn] = ()
    row_groups: Sequence[RowGroup] = ()
    lineage: Lineage | msgspec.UnsetType = msgspec.UNSET
    resident_id_parts: Sequence[tuple[str, ...]] | msgspec.UnsetType = msgspec.UNSET
    diary_counter: int | msgspec.UnsetType = msgspec.UNSET
    file_fingerprints: Sequence[bytes] | msgspec.UnsetType = msgspec.UNSET
    claim_counters: Sequence[int] | msgspec.UnsetType = msgspec.UNSET
    empty_diary_rows: Sequence[int] | msgspec.UnsetType = msgspec.UNSET
    discarded_diary_rows: Sequence[int] | msgspec.UnsetType = msgspec.UNSET
    unchecked_rows: Sequence[int] | msgspec.UnsetType = msgspec.UNSET
    batch_table: BatchTable | msgspec.UnsetType = msgspec.UNSET
    expected_trip_counts: dict[int, int] | msgspec.UnsetType = msgspec.UNSET

    def read_holdings(self) -> Holdings:
        counters = list(self.claim_counters or [0] * len(self.residents))
        for row in (*(self.discarded_diary_rows or ()), *(self.unchecked_rows or ())):
            counters[row] = OMITTED
        return Holdings(counters, self.expected_trip_counts or {})

    def read_batch_table(self) -> BatchTable:
        """All trips of a store without batches are in the default batch."""
        batch = StoredBatch(DEFAULT_BATCH, file_fingerprints=tuple(self.file_fingerprints or ()))
        return self.batch_table or BatchTable([batch] if self.row_groups else [])

    def locate_all_row_groups(self) -> Iterator[tuple[RowGroup, NDArray[np.int64]]]:
        return itertools.chain(self.locate_row_groups(), self.locate_row_groups(True))

    def locate_row_groups(
        self, is_superseded: bool = False
    ) -> Iterator[tuple[RowGroup, NDArray[np.int64]]]:
        """Yield each row group with its resident rows, one per trip."""
        table = self.read_batch_table()
        start, stops = 0, np.cumsum(table.superseded_counts if is_superseded else self.trip_counts)
        for group in table.superseded_groups if is_superseded else self.row_groups:
            trip_indices = np.arange(start, start + group.trip_count)
            yield group, np.searchsorted(stops, trip_indices, side="right")
            start += group.trip_count


def advance_import_counter(import_counter: int) -> int:
    # Following the clock puts an import after a lost disk ahead of the ledger's counter.
    if (now_ms := time.time_ns() // 1_000_000) >= import_counter:
        return max(import_counter + 1, now_ms)
    # A restored backup must not take the same step as the store that was lost.
    return import_counter + _MAX_COUNTER_STEP - secrets.randbelow(_MAX_COUNTER_STEP // 2)


def descends_from(lineage: Lineage, import_counter: int) -> bool:
    """Return whether a store has, or has replaced, everything of the one with import_counter."""
    if not lineage:
        return not import_counter
    return import_counter < lineage[0][0] or any(
        first <= import_counter <= last for first, last in lineage
    )


class _RawColumn(msgspec.Struct):
    name: str
    kind: ColumnKind | None
    labels: list[msgspec.Raw]


def _decode_torn_manifest(data: bytes) -> Manifest:
    """An interrupted erasure may have overwritten a part of a label's multi-byte character."""

    def decode_label(raw: msgspec.Raw) -> str:
        try:
            return msgspec.msgpack.decode(raw, type=str)
        except (UnicodeDecodeError, msgspec.DecodeError):
            prefix_size = {0xD9: 2, 0xDA: 3, 0xDB: 5}.get(bytes(raw)[0], 1)
            return " " * (len(raw) - prefix_size)

    fields = msgspec.msgpack.decode(data, type=dict[str, msgspec.Raw])
    columns = [
        StoredColumn(column.name, column.kind, tuple(map(decode_label, column.labels)))
        for column in msgspec.msgpack.decode(fields.pop("columns"), type=list[_RawColumn])
    ]
    manifest = msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=Manifest)
    return msgspec.structs.replace(manifest, columns=columns)


class StoreFile:
    """Keeps one version of the store readable, even after its replacement, until collected."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        self._header_bytes = data = self._read_header_bytes()
        magic, version, import_counter, manifest_offset, checksum = _HEADER_FIELDS.unpack_from(data)
        if magic == _MAGIC and version != FORMAT_VERSION:
            raise StoreError(f"{path} has format version {version}; expected {FORMAT_VERSION}")
        self._verify_checksum(data[:-4], int.from_bytes(data[-4:], "little"), "the header")
        erasing_row = checksum if magic == _ERASING_MAGIC else None
        self.header = Header(import_counter, manifest_offset, checksum, erasing_row)
        self._erasing_group_offsets: set[int] = set()

    def read_manifest(self) -> Manifest:
        """Call this before read_column."""
        _, offset, checksum, erasing_row = self.header
        size = max(0, os.fstat(self._descriptor).st_size - offset)
        data = os.pread(self._descriptor, size, offset)
        if erasing_row is None:
            self._verify_checksum(data, checksum, "the manifest")
            return msgspec.msgpack.decode(data, type=Manifest)
        manifest = _decode_torn_manifest(data)
        self._erasing_group_offsets = {
            group.file_offset
            for group, rows in manifest.locate_all_row_groups()
            if erasing_row in rows
        }
        residents = list(manifest.residents)
        residents[erasing_row] = msgspec.structs.replace(residents[erasing_row], is_erased=True)
        return msgspec.structs.replace(manifest, residents=residents)

    def verify_chunks(self, manifest: Manifest) -> None:
        for group in (*manifest.row_groups, *manifest.read_batch_table().superseded_groups):
            for column_index in range(len(manifest.columns)):
                self.read_column([group], column_index)

    def read_column(self, groups: Sequence[RowGroup], column_index: int) -> NDArray[np.float64]:
        values = np.empty(sum(group.trip_count for group in groups), "<f8")
        start = 0
        for group in groups:
            chunk = values[start : start + group.trip_count].data
            offset = group.file_offset + column_index * chunk.nbytes
            os.preadv(self._descriptor, [chunk], offset)
            if group.file_offset not in self._erasing_group_offsets:
                checksum = group.checksums[column_index]
                self._verify_checksum(chunk, checksum, f"the chunk at {offset=}")
            start += group.trip_count
        return values

    def _read_header_bytes(self) -> bytes:
        return os.pread(self._descriptor, HEADER_SIZE, 0).ljust(HEADER_SIZE)

    def _verify_checksum(self, data: bytes | memoryview, expected: int, description: str) -> None:
        if zlib.crc32(data) == expected:
            return
        if self._read_header_bytes() != self._header_bytes:
            raise StoreChangedError(f"{self._path} changed while it was read; try again")
        raise StoreError(
            f"{self._path} is corrupt: {description} fails its checksum; "
            "delete the file, and import all diaries again"
        )

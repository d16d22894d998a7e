"""Erases a diary inside the store's file, for a disk that has no space for a new file.

The diary's values become missing values, and labels that only it used become blanks. Nothing moves,
so the number of its trips stays in the file until the next import or erasure rewrites the store.

The header is written first, to record the row. Until it is written again, readers treat the row as
erased and skip the checksums that change. A crash therefore harms no other diary, and repeating the
erasure completes it.
"""

import contextlib
import os
import re
import zlib
from typing import BinaryIO

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from choiceledger.errors import ChoiceLedgerError
from choiceledger.node.store.diary_store import DiaryStore, StoreSnapshot
from choiceledger.node.store.store_file import Header, RowGroup, StoredColumn, StoreFile
from choiceledger.transport.files import lock_directory


class IncompleteErasureError(ChoiceLedgerError):
    """The disk has no space even to overwrite a diary."""


def find_undeleted_rows(store: StoreSnapshot) -> dict[str, int]:
    """Return, by identifier, the rows whose values are in the file, even if partly overwritten."""
    return {
        each.resident_id: row
        for row, each in enumerate(store.residents)
        if not each.is_erased or row == store.erasing_row
    }


def erase_in_place(store: DiaryStore, row: int) -> int:
    """Erase the diary at row without allocating disk space, and return its number of trips."""
    with lock_directory(store.path.parent), store.path.open("r+b") as output:
        store.delete_temporary_files()
        # The new checksums must not cover a corruption.
        (snapshot := store.load_snapshot()).verify_checksums()
        trip_count = int(np.diff(snapshot.diaries.offsets)[row])
        if (interrupted := StoreFile(store.path)).header.erasing_row is not None:
            _finish_erasure(store, interrupted, output)
        header = StoreFile(store.path).header
        import_counter = header.import_counter + 1
        _write_durably(output, 0, Header(import_counter, header.manifest_offset, 0, row).encode())
        _finish_erasure(store, StoreFile(store.path), output)
    return trip_count


def erase_link(store: DiaryStore, resident_id: str) -> None:
    """Overwrite the resident's row of the links file with a blank row, which needs no space."""
    field = re.escape(resident_id.replace('"', '""').encode())
    with contextlib.suppress(FileNotFoundError), store.links_path.open("r+b") as output:
        for match in re.finditer(rb'(?m)^"?%b"?[,;\t]"?https:[^\r\n]*' % field, output.read()):
            _write_durably(output, match.start(), b" " * len(match[0]))


def _finish_erasure(store: DiaryStore, file: StoreFile, output: BinaryIO) -> None:
    manifest, offset = file.read_manifest(), file.header.manifest_offset
    row = file.header.erasing_row
    assert row is not None
    groups = [
        _blank_trips(file, output, group, rows == row) if row in rows else group
        for group, rows in manifest.locate_all_row_groups()
    ]
    output.flush()  # The labels in use are read through another descriptor.
    columns = [
        _blank_unused_labels(column, file.read_column(groups, index)) if column.labels else column
        for index, column in enumerate(manifest.columns)
    ]
    count, table = len(manifest.row_groups), manifest.batch_table
    table = table and replace(table, superseded_groups=groups[count:])
    manifest = replace(manifest, row_groups=groups[:count], columns=columns, batch_table=table)
    data = msgspec.msgpack.encode(manifest)
    _write_durably(output, offset, data)
    erase_link(store, manifest.residents[row].resident_id)
    _write_durably(output, 0, Header(file.header.import_counter, offset, zlib.crc32(data)).encode())


def _blank_trips(
    file: StoreFile, output: BinaryIO, group: RowGroup, is_erased: NDArray[np.bool_]
) -> RowGroup:
    """Return group with new checksums, since a short diary can be recovered from the old ones."""
    checksums = []
    for index, old_checksum in enumerate(group.checksums):
        values = file.read_column([group], index)
        values[is_erased] = np.nan
        # A NaN's spare bits are varied until the manifest's layout stays the same.
        while _measure_encoding(zlib.crc32(values.data)) != _measure_encoding(old_checksum):
            values.view("<u8")[is_erased.argmax()] += 1
        output.seek(group.file_offset + index * values.nbytes)
        output.write(values.data)
        checksums.append(zlib.crc32(values.data))
    return replace(group, checksums=checksums)


def _blank_unused_labels(column: StoredColumn, values: NDArray[np.float64]) -> StoredColumn:
    is_used = np.isin(np.arange(len(column.labels)), values)
    labels = (
        label if is_used[index] else " " * len(label.encode())
        for index, label in enumerate(column.labels)
    )
    return replace(column, labels=tuple(labels))


def _measure_encoding(checksum: int) -> int:
    return len(msgspec.msgpack.encode(checksum))


def _write_durably(output: BinaryIO, offset: int, data: bytes) -> None:
    output.seek(offset)
    output.write(data)
    output.flush()
    os.fsync(output.fileno())

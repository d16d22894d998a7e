"""An external merge sort by resident, which bounds the memory of an import."""

import contextlib
import itertools
import mmap
import tempfile
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

BUFFER_BYTES = 2**25
_TILE_SIZE = 2048


@dataclass(frozen=True)
class TripBlock:
    """Rows in the order of their source.

    Attributes:
        resident_rows: each row's resident.
        row_numbers: each row's position in its file, for error messages.
        columns: column key -> values.
        cell_row_numbers: row_numbers for the columns of a trip that spans several rows.
    """

    resident_rows: NDArray[np.int64]
    row_numbers: NDArray[np.int64]
    columns: dict[str, NDArray[np.float64]]
    cell_row_numbers: dict[str, NDArray[np.int64]] = field(default_factory=dict)

    def __len__(self) -> int:
        return len(self.resident_rows)

    def get_row_numbers(self, key: str) -> NDArray[np.int64]:
        return self.cell_row_numbers.get(key, self.row_numbers)

    def select_rows(self, selection: NDArray[np.bool_] | NDArray[np.intp]) -> "TripBlock":
        columns = {key: values[selection] for key, values in self.columns.items()}
        cell_row_numbers = {key: rows[selection] for key, rows in self.cell_row_numbers.items()}
        return TripBlock(
            self.resident_rows[selection], self.row_numbers[selection], columns, cell_row_numbers
        )

    def select_columns(self, keys: Iterable[str]) -> "TripBlock":
        return TripBlock(self.resident_rows, self.row_numbers, {k: self.columns[k] for k in keys})

    def pack_rows(self, keys: Iterable[str]) -> NDArray[np.void]:
        """Return byte strings that are equal for rows with the same resident and values at keys."""
        matrix = np.column_stack([self.resident_rows, *(self.columns[key] for key in keys)]) + 0.0
        # Adding zero removed -0.0; this removes the other encodings of NaN.
        matrix[np.isnan(matrix)] = np.nan
        # A file may hold another's values as float32. Whole numbers below 2**24 are unaffected.
        with np.errstate(over="ignore"):
            np.copyto(matrix, matrix.astype(np.float32), where=np.abs(matrix) < 2**24)
        packed: NDArray[np.void] = matrix.view(f"V{matrix.shape[1] * matrix.itemsize}")
        return packed.reshape(-1)

    def encode_rows(self, keys: Iterable[str]) -> NDArray[np.int64]:
        """Return integers that are equal for rows with the same resident and values at keys."""
        packed = self.pack_rows(keys)
        buffers = [None, pa.py_buffer(packed)]
        rows = pa.Array.from_buffers(pa.binary(packed.itemsize), len(packed), buffers)
        return np.array(rows.dictionary_encode().indices, np.int64)


def _transpose_matrix(matrix: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return a contiguous transpose, copied in tiles that fit the processor's cache."""
    transposed = np.empty(matrix.shape[::-1])
    spans = ([slice(at, at + _TILE_SIZE) for at in range(0, n, _TILE_SIZE)] for n in matrix.shape)
    for rows, columns in itertools.product(*spans):
        transposed[columns, rows] = matrix[rows, columns].T
    return transposed


class ResidentSorter:
    """Collects blocks with the same columns, and returns their rows stably sorted by resident."""

    def __init__(self, spill_directory: Path | None) -> None:
        self._keys: list[str] = []
        # Shape (row_count, 2 + column_count): resident row, row number, then the columns.
        self._buffer: list[NDArray[np.float64]] = []
        self._run_lengths: list[int] = []
        self._row_counts = np.zeros(0, np.int64)
        self._sorted_matrices: Iterator[NDArray[np.float64]] = iter(())
        # The file has no name, so a killed import leaves no copy of a diary behind.
        self._file = tempfile.TemporaryFile(dir=spill_directory)  # noqa: SIM115

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._file.close()

    def add_block(self, block: TripBlock) -> None:
        if not len(block):
            return
        self._keys = self._keys or list(block.columns)
        self._buffer.append(self._create_matrix(block))
        if sum(matrix.nbytes for matrix in self._buffer) >= BUFFER_BYTES:
            self._write_run()

    def set_sorted_blocks(
        self, blocks: Iterable[TripBlock], keys: Iterable[str], row_counts: NDArray[np.int64]
    ) -> None:
        """Let blocks precede all added ones. They are read only by read_groups, and never spilled.

        Args:
            blocks: in resident order, with row_counts[r] rows of resident r.
        """
        self._keys = list(keys)
        self._count_rows(row_counts)
        self._sorted_matrices = map(self._create_matrix, blocks)

    def read_groups(self) -> Iterator[TripBlock]:
        """Yield blocks of about BUFFER_BYTES, once. All rows of a resident are in one block."""
        if not len(self._row_counts):
            if self._buffer:
                yield self._create_block(self._take_buffer())
            return
        if self._buffer:
            self._write_run()
        self._file.flush()
        row_bytes = 8 * (2 + len(self._keys))
        group_indices = np.cumsum(self._row_counts) * row_bytes // BUFFER_BYTES
        boundaries = [0, *np.flatnonzero(np.diff(group_indices)) + 1, len(group_indices)]
        run_starts = itertools.accumulate(self._run_lengths, initial=0)
        # Shape (run_count, group_count + 1): the row of the file at which each group starts.
        positions = [
            start + np.searchsorted(self._read_rows(start, stop)[:, 0], boundaries)
            for start, stop in itertools.pairwise(run_starts)
        ]
        pending = np.zeros((0, 2 + len(self._keys)))
        for group, boundary in enumerate(boundaries[1:]):
            while (
                not (len(pending) and pending[-1, 0] >= boundary)
                and (matrix := next(self._sorted_matrices, None)) is not None
            ):
                pending = np.concatenate([pending, matrix])
            first, pending = np.split(pending, [np.searchsorted(pending[:, 0], boundary)])
            self._buffer = [
                first,
                *(self._read_rows(run[group], run[group + 1]) for run in positions),
            ]
            pending = pending.copy()  # A view would retain the rows before it.
            del first
            for run in positions:
                self._release_bytes(int(run[group]) * row_bytes, int(run[group + 1]) * row_bytes)
            if len(block := self._create_block(self._take_buffer())):
                yield block

    def _release_bytes(self, start: int, stop: int) -> None:
        """Free the file's whole pages in a range, where possible, for the store being written."""
        start, stop = start + -start % mmap.PAGESIZE, stop - stop % mmap.PAGESIZE
        if start < stop and hasattr(mmap, "MADV_REMOVE"):
            with (
                contextlib.suppress(OSError),
                mmap.mmap(self._file.fileno(), stop - start, offset=start) as pages,
            ):
                pages.madvise(mmap.MADV_REMOVE)

    def _create_matrix(self, block: TripBlock) -> NDArray[np.float64]:
        columns = [block.columns[key] for key in self._keys]
        return _transpose_matrix(
            np.array([block.resident_rows, block.row_numbers, *columns], float)
        )

    def _take_buffer(self) -> NDArray[np.float64]:
        matrix = self._buffer[0] if len(self._buffer) == 1 else np.concatenate(self._buffer)
        self._buffer = []
        if (np.diff(matrix[:, 0]) >= 0).all():
            return matrix
        return matrix.take(np.argsort(matrix[:, 0], kind="stable"), axis=0)

    def _write_run(self) -> None:
        matrix = self._take_buffer()
        self._count_rows(np.bincount(matrix[:, 0].astype(np.int64)))
        self._file.write(matrix.data)
        self._run_lengths.append(len(matrix))

    def _count_rows(self, row_counts: NDArray[np.int64]) -> None:
        padding = 0, max(0, len(row_counts) - len(self._row_counts))
        self._row_counts = np.pad(self._row_counts, padding)
        self._row_counts[: len(row_counts)] += row_counts

    def _read_rows(self, start: int, stop: int) -> NDArray[np.float64]:
        rows = np.empty((stop - start, 2 + len(self._keys)))
        self._file.seek(start * rows.shape[1] * rows.itemsize)
        self._file.readinto(rows.reshape(-1).data)
        return rows

    def _create_block(self, matrix: NDArray[np.float64]) -> TripBlock:
        matrix = _transpose_matrix(matrix)
        resident_rows, row_numbers = matrix[:2].astype(np.int64)
        return TripBlock(resident_rows, row_numbers, dict(zip(self._keys, matrix[2:], strict=True)))

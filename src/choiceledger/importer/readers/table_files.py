"""Streams a delimited text file or a Parquet file as batches that know their row numbers."""

import collections
import copy
import csv
import io
import itertools
import lzma
import re
import zipfile
import zlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.naming import compute_column_key, normalize_column_name
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.cells import (
    Cells,
    format_location,
)

MAX_COLUMN_COUNT = 2048

_DELIMITERS = ",;\t|"
_COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
COMPRESSION_SUFFIXES = frozenset({*_COMPRESSIONS, ".xz", ".zip"})
# RuntimeError is zipfile's for an encrypted member.
_READ_ERRORS = (
    pa.ArrowException,
    UnicodeError,
    OSError,
    EOFError,
    RuntimeError,
    lzma.LZMAError,
    zipfile.BadZipFile,
    zlib.error,
)
_LINE_BREAK = re.compile("[\r\n]+")
_MAX_HEADER_ROW = 100
_IDENTIFIER_REMEDY = '; for a diary, name another with resident_id = "COLUMN" in the mapping file'
_CSV_BLOCK_BYTES = 2**21
# With smaller batches, threads that read several files spend their time contending for the GIL.
_PARQUET_BATCH_CELL_COUNT = 2**22
_PARQUET_BATCH_TEXT_BYTES = 2**26

_TEXT_TYPES = (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())


def _parse_record(line: str, later_lines: Iterator[str], delimiter: str) -> tuple[list[str], int]:
    """Return the fields of the record that starts with line, and the number of its later_lines.

    Only a well-formed record spans lines, so a title's stray quotation mark cannot hide the header.
    """
    lines = itertools.chain([line], later_lines)
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        return next(reader), reader.line_num - 1
    except csv.Error:
        return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True)), 0


def _classify_identifier(text: str) -> tuple[bool, ...]:
    """Return whether text has a digit, a letter and a space, which tells most codes from prose."""
    text = text.strip(' "')
    return tuple(any(map(test, text)) for test in (str.isdigit, str.isalpha, str.isspace))


def _measure_longest_text(records: pa.RecordBatch) -> int:
    """Return the bytes of the longest dictionary-encoded text, and at least 1."""
    lengths = (
        pc.max(pc.binary_length(values.dictionary)).as_py()
        for values in records.columns
        if pa.types.is_dictionary(values.type) and values.type.value_type in _TEXT_TYPES
    )
    return max(filter(None, lengths), default=1)


@dataclass(frozen=True)
class Batch:
    """Consecutive rows. Row numbers are a spreadsheet's; in Parquet, the first data row is 1."""

    table: "TableFile"
    records: pa.RecordBatch
    row_numbers: NDArray[np.int64]

    def get_cells(self, key: str) -> Cells:
        values = self.records.column(self.table.column_indices[key])
        if pa.types.is_dictionary(values.type):
            values = values.dictionary_decode()
        if values.type in (pa.null(), pa.large_string(), pa.string_view()):
            values = values.cast(pa.string())
        return Cells(self.table.path, self.table.column_names[key], values, self.row_numbers)

    def select_rows(self, mask: NDArray[np.bool_]) -> "Batch":
        if mask.all():
            return self
        return Batch(self.table, self.records.filter(mask), self.row_numbers[mask])


class TableFile:
    """A file with a header row, which is recognized by identifier_column.

    Attributes:
        column_names: column key -> stored name. It is empty for an empty file, and leaves out
            columns without a name, such as the row index that R and pandas write.
        delimiter: None for Parquet.
    """

    def __init__(
        self,
        path: Path,
        identifier_column: str,
        encoding: str = "utf-8-sig",
        allows_one_column: bool = False,
    ) -> None:
        self.path = path
        self._min_column_count = 1 if allows_one_column else 2
        self.delimiter: str | None = None
        self._identifier_key = compute_column_key(identifier_column)
        self._encoding = encoding
        self._header_row = 0
        # The line breaks inside the header's quoted names, which are no rows of a spreadsheet.
        self._header_break_count = 0
        self._has_data_rows = False
        with path.open("rb") as file:
            self._is_parquet = file.read(4) == b"PAR1"
        try:
            self._header = self._read_parquet_header() if self._is_parquet else self._find_header()
        except (*_READ_ERRORS, csv.Error) as error:
            raise self._describe_failure(error) from None
        if len(self._header) > MAX_COLUMN_COUNT:
            raise InputError(f"{path} has more than {MAX_COLUMN_COUNT} columns")
        self.column_names: dict[str, str] = {}
        self.column_indices: dict[str, int] = {}
        for index, name in enumerate(map(normalize_column_name, self._header)):
            key = compute_name_key(name)
            if key in self.column_names:
                raise InputError(f"{path} has two columns named {name}")
            if key and not key.startswith(("__index_level_", "unnamed:_")):
                self.column_names[key], self.column_indices[key] = name, index
        self.require_columns([identifier_column])

    def require_columns(self, names: Sequence[str]) -> None:
        """Raise InputError unless the file has every column, or is empty."""
        for name in names:
            if self._header and compute_column_key(name) not in self.column_names:
                raise InputError(f"{self.path} has no column {name}")

    def find_keys(self, names: Iterable[str]) -> list[str]:
        """Return the keys of columns that the file must have."""
        names = list(names)
        self.require_columns(names)
        return [compute_column_key(name) for name in names]

    def read_batches(self) -> Iterator[Batch]:
        if not self._has_data_rows:
            return
        try:
            yield from self._read_parquet() if self._is_parquet else self._read_delimited()
        except _READ_ERRORS as error:
            raise self._describe_failure(error) from None

    def _describe_failure(self, error: Exception) -> InputError:
        if isinstance(error, UnicodeError) or "invalid UTF8" in str(error):
            return InputError(
                f"{self.path} is neither Parquet nor {self._encoding.removesuffix('-sig')} text; "
                "unpack it if it is an archive, save it as CSV in UTF-8, or set a diary's encoding "
                "in the mapping file"
            )
        return InputError(f"cannot read {self.path}: {str(error).splitlines()[0]}")

    def _read_parquet_header(self) -> list[str]:
        with pyarrow.parquet.ParquetFile(self.path) as file:
            self._has_data_rows = file.metadata.num_rows > 0
            return list(file.schema_arrow.names)

    def _read_parquet(self) -> Iterator[Batch]:
        batch_size = _PARQUET_BATCH_CELL_COUNT // len(self._header)
        schema = pyarrow.parquet.read_schema(self.path)
        text_names = [field.name for field in schema if field.type in _TEXT_TYPES]
        # Without a buffer size, a whole row group is read at once.
        with pyarrow.parquet.ParquetFile(
            self.path,
            buffer_size=2**16,
            pre_buffer=False,
            read_dictionary=text_names,
            page_checksum_verification=True,
        ) as file:
            row_number = 1
            for records in file.iter_batches(batch_size, use_threads=False):
                # A text is stored once, but takes memory for each row when it is decoded.
                row_count = max(1, _PARQUET_BATCH_TEXT_BYTES // _measure_longest_text(records))
                for start in range(0, len(records), row_count):
                    part = records.slice(start, row_count)
                    yield Batch(self, part, np.arange(row_number, row_number + len(part)))
                    row_number += len(part)

    def _open_stream(self) -> pa.NativeFile:
        """Open the file, and decompress it if its suffix names a compression."""
        suffix = self.path.suffix.casefold()
        if suffix == ".xz":
            return pa.PythonFile(lzma.open(self.path), "r")
        if suffix == ".zip":
            with zipfile.ZipFile(self.path) as archive:
                names = [
                    name
                    for name in archive.namelist()
                    if not name.endswith("/") and not name.startswith("__MACOSX/")
                ]
                if len(names) != 1:
                    raise InputError(
                        f"{self.path} holds {len(names)} files, and not one; unpack it"
                    )
                return pa.PythonFile(archive.open(names[0]), "r")
        return pa.input_stream(self.path, _COMPRESSIONS.get(suffix))

    def _find_header(self) -> list[str]:
        """Return the first row that names the identifier column. Rows above it are a title."""
        with io.TextIOWrapper(self._open_stream(), self._encoding) as file:
            [lines] = itertools.tee(iter(lambda: file.readline(_CSV_BLOCK_BYTES), ""), 1)
            is_blank = True
            for row_number, line in enumerate(itertools.islice(lines, _MAX_HEADER_ROW), 1):
                is_blank = is_blank and not line.strip()
                for delimiter in _DELIMITERS:
                    fields, break_count = _parse_record(line, copy.copy(lines), delimiter)
                    is_wide = len(fields) >= self._min_column_count
                    if is_wide and self._identifier_key in map(compute_column_key, fields):
                        self.delimiter, self._header_row = delimiter, row_number
                        self._header_break_count = break_count
                        later_lines = itertools.islice(lines, break_count, None)
                        self._has_data_rows = any(map(str.strip, later_lines))
                        return fields
            if is_blank and not any(map(str.strip, lines)):
                return []
        raise InputError(
            f"{self.path} has no header with a column {self._identifier_key} in its first "
            f"{_MAX_HEADER_ROW} rows, separated by commas, semicolons or tabs"
            + (_IDENTIFIER_REMEDY if self._identifier_key == "resident_id" else "")
        )

    def _read_delimited(self) -> Iterator[Batch]:
        # Row number -> field count, or 0 for a blank row. The parser drops these rows.
        irregular_rows: dict[int, int] = {}

        def record_irregular_row(row: pyarrow.csv.InvalidRow) -> str:
            is_blank = not row.text.strip(f"{self.delimiter} \t")
            row_number = row.number - self._header_break_count
            irregular_rows[row_number] = 0 if is_blank else row.actual_columns
            return "skip"

        names = [str(index) for index in range(len(self._header))]
        # Every value is read as text, so that no cell decides how another is interpreted.
        with (
            self._open_stream() as file,
            pyarrow.csv.open_csv(
                file,
                pyarrow.csv.ReadOptions(
                    use_threads=False,
                    block_size=_CSV_BLOCK_BYTES,
                    skip_rows=self._header_row + self._header_break_count,
                    column_names=names,
                    encoding="utf8" if self._encoding == "utf-8-sig" else self._encoding,
                ),
                pyarrow.csv.ParseOptions(
                    delimiter=self.delimiter,
                    newlines_in_values=True,
                    ignore_empty_lines=False,
                    invalid_row_handler=record_irregular_row,
                ),
                pyarrow.csv.ConvertOptions(
                    column_types=dict.fromkeys(names, pa.string()),
                    null_values=[""],
                    strings_can_be_null=True,
                ),
            ) as reader,
        ):
            next_row, last_value = self._header_row + 1, None
            for records in reader:
                self._check_field_counts(irregular_rows)
                if not len(records):
                    continue
                row_numbers = np.arange(next_row, next_row + len(records) + len(irregular_rows))
                is_dropped = np.isin(row_numbers, list(irregular_rows))
                row_numbers = row_numbers[~is_dropped][: len(records)]
                next_row = int(row_numbers[-1]) + 1
                for row_number in [number for number in irregular_rows if number < next_row]:
                    del irregular_rows[row_number]
                last_value = records.column(names[-1])[-1].as_py()
                self._check_quotes(records, row_numbers)
                yield self._drop_blank_rows(Batch(self, records, row_numbers))
        self._check_field_counts(irregular_rows)
        # The parser accepts a quote that is never closed, and takes the rest of the file as text.
        later_lines = (last_value or "").splitlines()[1:]
        if any(self.delimiter in line for line in later_lines) and not self._ends_with_quote():
            raise InputError(f"{self.path}, row {next_row - 1}: a quotation mark is not closed")

    def _ends_with_quote(self) -> bool:
        with io.TextIOWrapper(self._open_stream(), self._encoding) as file:
            [line] = collections.deque(filter(str.strip, file), 1)
        return (len(line.rstrip()) - len(line.rstrip().rstrip('"'))) % 2 == 1

    def _check_quotes(self, records: pa.RecordBatch, row_numbers: NDArray[np.int64]) -> None:
        """Raise InputError for a record that spans lines of which two are rows by themselves.

        A stray quotation mark makes one value of everything up to the next mark or the file's end.
        A line is a row if it has the header's number of fields, and an identifier like the file's
        or delimiters unlike prose.
        """
        delimiter, field_count = str(self.delimiter), len(self._header)
        columns_by_row: dict[int, int] = {}
        for index, values in enumerate(records.columns):
            has_break = pc.or_(pc.match_substring(values, "\n"), pc.match_substring(values, "\r"))
            for row in pc.indices_nonzero(has_break).to_pylist():
                columns_by_row.setdefault(row, index)
        if not columns_by_row:
            return
        id_index = self.column_indices[self._identifier_key]
        identifiers = records.column(id_index).drop_null().unique().to_pylist()
        # A value that spans lines is an identifier only up to its first delimiter.
        classes = {_classify_identifier(each.partition(delimiter)[0]) for each in identifiers}

        def is_row(line: str, note_index: int) -> bool:
            fields = line.split(delimiter)
            if len(fields) == field_count and not any(each.startswith(" ") for each in fields):
                return True
            # A note's own delimiters shift the fields after it.
            index = id_index - field_count if id_index > note_index else id_index
            return len(fields) >= field_count and _classify_identifier(fields[index]) in classes

        for row, note_index in sorted(columns_by_row.items()):
            cells = (column[row].as_py() or "" for column in records.columns)
            text = delimiter.join(
                cell if _LINE_BREAK.search(cell) else cell.replace(delimiter, " ") for cell in cells
            )
            if sum(is_row(line, note_index) for line in _LINE_BREAK.split(text)) > 1:
                location = format_location(self.path, row_numbers[row], self._header[note_index])
                raise InputError(
                    f"{location}: a quotation mark is not closed in its row, so the value includes "
                    "further rows; remove the mark, or the value's line breaks"
                )

    def _check_field_counts(self, irregular_rows: dict[int, int]) -> None:
        for row_number, field_count in list(irregular_rows.items()):
            if field_count:
                raise InputError(
                    f"{self.path}, row {row_number}: the header has {len(self._header)} fields "
                    f"and this row {field_count}; quote a value that contains {self.delimiter!r}"
                )

    def _drop_blank_rows(self, batch: Batch) -> Batch:
        """Also drop repetitions of the header, which concatenated files have."""
        is_blank = np.ones(len(batch.records), bool)
        for name, values in zip(self._header, batch.records.columns, strict=True):
            is_empty = pc.or_kleene(values.is_null(), pc.utf8_is_space(values))
            texts = pc.replace_substring(values, "\r\n", "\n") if "\n" in name else values
            is_empty = pc.or_kleene(is_empty, pc.equal(pc.utf8_trim(texts, " \ufeff"), name))
            is_blank &= is_empty.to_numpy(zero_copy_only=False)
            if not is_blank.any():
                break
        return batch.select_rows(~is_blank)

"""One column of a batch of rows, and the parsing of its cells."""

import re
import unicodedata
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar, cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

from choiceledger.importer.errors import InputError

MAX_TEXT_LENGTH = 1000
# What R, pandas, SQL, Stata and spreadsheets write in place of a value.
MISSING_TEXTS = frozenset(
    {"", "na", "n/a", "<na>", "nan", "null", ".", "#n/a", "#null!", "#div/0!", "#value!", "#num!"}
)
_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_PLAIN_TEXT = re.compile(f"[!-~]{{1,{MAX_TEXT_LENGTH}}}")
_Result = TypeVar("_Result")


def format_location(path: Path, row_number: float, column_name: str) -> str:
    return f"{path}, row {row_number:.0f}, column {column_name}"


@dataclass(frozen=True)
class Cells:
    """One column of a batch of rows."""

    path: Path
    column_name: str
    values: pa.Array
    row_numbers: NDArray[np.int64]

    def locate_cell(self, index: int | np.intp) -> str:
        return format_location(self.path, self.row_numbers[index], self.column_name)

    def replace_values(self, texts: Sequence[str]) -> "Cells":
        return replace(self, values=pa.array(texts, pa.string()))

    def find_missing_cells(self) -> NDArray[np.bool_]:
        is_missing = self.values.is_null(nan_is_null=True)
        if pa.types.is_string(self.values.type):
            texts = pc.ascii_lower(pc.utf8_trim_whitespace(self.values))
            is_missing = pc.or_(is_missing, pc.is_in(texts, pa.array(MISSING_TEXTS)))
        flags: NDArray[np.bool_] = is_missing.to_numpy(zero_copy_only=False)
        return flags

    def check_exact_integers(self, noun: str) -> None:
        """Raise InputError for an integer that a floating-point type may have rounded."""
        if pa.types.is_floating(self.values.type):
            numbers = self.values.to_numpy(zero_copy_only=False)
            for index in np.flatnonzero(np.spacing(np.abs(numbers)) > 1)[:1]:
                raise InputError(
                    f"{self.locate_cell(index)}: {numbers[index]:.0f} is {noun} that the "
                    f"type {self.values.type} has rounded; export the original column as text"
                )

    def has_match(self, pattern: str) -> bool:
        """Return False only if the cells are texts, and none matches the RE2 pattern."""
        if not pa.types.is_string(self.values.type):
            return True
        return bool(pc.match_substring_regex(self.values, pattern).true_count)

    def cast_matching(self, pattern: re.Pattern[str]) -> NDArray[np.float64] | None:
        """Return the cells as numbers if every one matches pattern, and otherwise None."""
        if not pa.types.is_string(self.values.type) and not pa.types.is_integer(self.values.type):
            return None
        matches = pc.match_substring_regex(
            self.values.cast(pa.string()), f"^(?:{pattern.pattern})$"
        )
        if matches.true_count < len(matches):
            return None
        numbers: NDArray[np.float64] = self.values.cast(pa.float64()).to_numpy()
        return numbers

    def parse_distinct(
        self, parse: Callable[[str], _Result], fallback: float | None = None
    ) -> tuple[list[_Result], NDArray[np.int32]]:
        """Apply parse once to each distinct text, and return each cell's index in the results.

        An empty cell is passed as "". A ValueError becomes an InputError that locates the cell,
        unless there is a fallback to use as that cell's result.
        """
        try:
            encoded = self.values.dictionary_encode(null_encoding="encode")
        except pa.ArrowNotImplementedError:
            raise InputError(
                f"{self.path}, column {self.column_name}: values of type {self.values.type} are "
                "not supported; list the column under ignore in the mapping file"
            ) from None
        indices = encoded.indices.to_numpy()
        results = []
        # Converting texts together is far faster. Other types can fail, and need the cell's row.
        is_text = pa.types.is_string(self.values.type)
        for position, value in enumerate(
            encoded.dictionary.to_pylist() if is_text else encoded.dictionary
        ):
            try:
                results.append(parse(_format_cell(value if is_text else value.as_py())))
            except (ValueError, OverflowError) as error:
                if fallback is None:
                    location = self.locate_cell(np.argmax(indices == position))
                    raise InputError(f"{location}: {error}") from None
                results.append(cast("_Result", fallback))
        return results, indices

    def parse_numbers(
        self, parse: Callable[[str], float], fallback: float | None = None
    ) -> NDArray[np.float64]:
        results, indices = self.parse_distinct(parse, fallback)
        return np.array(results, np.float64)[indices]

    def parse_values(self, parse: Callable[[str], _Result]) -> list[_Result]:
        results, indices = self.parse_distinct(parse)
        return [results[index] for index in indices.tolist()]


def _format_cell(value: object) -> str:
    if value is None:
        return ""
    if isinstance(value, str) and _PLAIN_TEXT.fullmatch(value):
        return value
    if isinstance(value, float) and value.is_integer():
        value = int(value)
    text = value.decode(errors="backslashreplace") if isinstance(value, bytes) else str(value)
    if text.startswith(' "'):
        # The CSV parser does not recognize a quotation mark that follows a space.
        text = text.strip(' "')
    text = unicodedata.normalize("NFC", text).strip()
    if _CONTROL_CHARACTER.search(text):
        raise ValueError(f"{text[:40]!r} has a line break or another control character")
    if len(text) > MAX_TEXT_LENGTH:
        raise ValueError(f"the value is longer than {MAX_TEXT_LENGTH} characters")
    # Splitting also removes no-break spaces.
    return " ".join(text.split())

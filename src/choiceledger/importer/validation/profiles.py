"""Summaries of a file's columns, of bounded size. They describe diaries, so they stay local."""

import collections
import math
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.constraints import match_codes
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.node.store.diary_store import ColumnKind

# A text column with more distinct values is free text.
MAX_CATEGORY_SIZE = 64
# A histogram bin holds the float32 values that share a sign, an exponent and five more bits.
BIN_RATIO = 1 + 2**-5
_BIN_SHIFT = 18

# The values that surveys and network models use for "unknown", "refused" or "no path":
# -1 to -9, and in either sign 97 to 99, 997 to 999, ..., 888, 8888, ..., 99.9, 999.99, ...
_CODE_MAGNITUDES = [
    *(10**digits - offset for digits in range(2, 10) for offset in (1, 2, 3)),
    *(int("8" * digits) for digits in range(3, 10)),
    *(float(f"{'9' * digits}.{decimals}") for digits in range(2, 6) for decimals in (9, 99)),
]
CANDIDATE_CODES = np.array(
    [*range(-9, 0), -77, -88, *_CODE_MAGNITUDES, *(-code for code in _CODE_MAGNITUDES)], np.float64
)


def _compute_bins(values: NDArray[np.float64]) -> NDArray[np.uint32]:
    with np.errstate(over="ignore"):
        return values.astype(np.float32).view(np.uint32) >> np.uint32(_BIN_SHIFT)


_CANDIDATE_BINS = list(
    zip(CANDIDATE_CODES.tolist(), _compute_bins(CANDIDATE_CODES).tolist(), strict=True)
)


@dataclass
class CodeTally:
    """The cells that hold one candidate code, and the stored choices of their trips."""

    first_row_number: int
    count: int = 0
    choices: set[float] = field(default_factory=set)


@dataclass
class ColumnProfile:
    """The values of one column where its mode is available, without declared codes.

    Attributes:
        name, source_name: as stored, and as in the file.
        source_path: the file of a column that is joined to the diary file.
        is_verified: whether the mapping file lists the column under verified.
        lowest, highest: a value and the number of its row.
        overall_maximum: includes the trips on which the column's mode is unavailable.
        is_per_resident: whether no resident has two different numbers. Only a draft measures it.
        label_counts: the texts of a text column, or the values of the choice column.
        label_resident_counts: the residents who have each of them. Only a draft measures it.
    """

    name: str
    source_name: str
    source_path: Path | None
    definition: ColumnDefinition | None
    is_verified: bool
    kind: ColumnKind | None = None
    has_missing_values: bool = False
    is_binary: bool = True
    is_integer: bool = True
    is_per_resident: bool = True
    lowest: tuple[float, int] = (math.inf, 0)
    highest: tuple[float, int] = (-math.inf, 0)
    overall_maximum: float = -math.inf
    bin_counts: collections.Counter[int] = field(default_factory=collections.Counter)
    code_tallies: dict[float, CodeTally] = field(default_factory=dict)
    label_counts: collections.Counter[str] = field(default_factory=collections.Counter)
    label_resident_counts: collections.Counter[str] = field(default_factory=collections.Counter)

    def describe_source(self) -> str:
        return self.source_name + (f" (from {self.source_path})" if self.source_path else "")

    def add_numbers(
        self,
        values: NDArray[np.float64],
        is_included: NDArray[np.bool_],
        row_numbers: NDArray[np.int64],
        choices: NDArray[np.float64] | None,
    ) -> None:
        self.overall_maximum = max(self.overall_maximum, float(np.fmax.reduce(values)))
        included = values if is_included.all() else values.compress(is_included)
        if not len(included):
            return

        def find_rows(value: float) -> NDArray[np.bool_]:
            return match_codes(values, [value]) & is_included

        if (lowest := float(included.min())) < self.lowest[0]:
            self.lowest = lowest, int(row_numbers[find_rows(lowest).argmax()])
        if (highest := float(included.max())) > self.highest[0]:
            self.highest = highest, int(row_numbers[find_rows(highest).argmax()])
        self.is_binary = self.is_binary and bool(((included == 0) | (included == 1)).all())
        self.is_integer = self.is_integer and bool((included == np.rint(included)).all())
        counts = np.bincount(_compute_bins(included))
        bins = np.flatnonzero(counts > 0)
        bin_counts = dict(zip(bins.tolist(), counts[bins].tolist(), strict=True))
        self.bin_counts.update(bin_counts)
        for code, code_bin in _CANDIDATE_BINS:
            if code_bin in bin_counts and len(rows := np.flatnonzero(find_rows(code))):
                tally = self.code_tallies.setdefault(code, CodeTally(int(row_numbers[rows[0]])))
                tally.count += len(rows)
                if choices is not None:
                    tally.choices.update(np.unique(choices[rows]).tolist())

    def compute_histogram(
        self, excluded_codes: tuple[float, ...] = ()
    ) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
        """Return each occupied bin's edge nearest to zero, in increasing order, and its count."""
        bin_counts = self.bin_counts.copy()
        for code, code_bin in _CANDIDATE_BINS:
            if code in excluded_codes and code in self.code_tallies:
                bin_counts[code_bin] -= self.code_tallies[code].count
        bin_counts = +bin_counts
        bins = np.fromiter(bin_counts, np.uint32)
        edges = (bins << np.uint32(_BIN_SHIFT)).view(np.float32).astype(np.float64)
        order = np.argsort(edges)
        return edges[order], np.fromiter(bin_counts.values(), np.int64)[order]


@dataclass(frozen=True)
class FileProfile:
    """One file's summary.

    Attributes:
        columns: by stored key, for those of column_names that were inspected.
        mode_labels: stored choice -> its label.
        skipped_counts: cause -> the number of trips left out.
    """

    path: Path
    resident_count: int
    column_names: tuple[str, ...]
    columns: dict[str, ColumnProfile]
    mode_labels: dict[float, str]
    skipped_counts: collections.Counter[str]

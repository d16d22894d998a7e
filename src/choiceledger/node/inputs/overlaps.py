"""Decides whether a file without trip identifiers can be read in only one way.

A row that equals an earlier trip may be its repeat or the same commute in another week. A row that
nearly equals one may be its correction or the return trip. One row cannot tell, so the evidence is
collected for the whole file. A finding only ever stops an import, so all residents contribute.
"""

import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.units import list_unit_factors
from choiceledger.node.inputs.identifiers import encode_trip_id
from choiceledger.node.inputs.relabelling import count_earlier_occurrences
from choiceledger.node.inputs.sorter import TripBlock
from choiceledger.node.store import FILE_HASH_COLUMN

# The file hash of a trip that an earlier release stored.
UNKNOWN_FILE_HASH = 0.0
OVERLAP_REMEDY = (
    "give the files a trip_id or a date, or import only the current files with --replace; to take "
    "equal rows as repeats and keep all others"
)
REREAD_REMEDY = "to change stored trips without a trip_id, import all files with --replace"

_FORMAT_SUFFIXES = re.compile(r"(?:\.(?:csv|tsv|txt|parquet|gz|bz2|zst|lz4|xz|zip))+$")
# With fewer columns beside the mode and the dates, any two trips differ in only a few.
MIN_COMPARED_COLUMN_COUNT = 3
# If this many trips, and nearly all, differ from the rest of their diaries, values identify a trip.
_MIN_DISTINCT_TRIP_COUNT = 200
# A longer export is recognized by its one-off trips: a busier week repeats all habitual ones too.
_MAX_HABITUAL_SHARE = 0.9
# New skims may leave a few trips without a path.
_MIN_MATCHED_SHARE = 0.8
# The relative error of a converted value that was rounded.
_UNIT_TOLERANCE = 0.05
# Every time zone's midnight, except Nepal's and two others', is a multiple of this.
TIME_ZONE_STEP_SECONDS = 1800


def hash_file_name(path: Path) -> float:
    """Return a negative number that is the same for a file's copies in other formats."""
    name = path.name.encode(errors="replace").decode().casefold()
    return encode_trip_id(["file", _FORMAT_SUFFIXES.sub("", name)])


@dataclass
class OverlapEvidence:
    """How the rows of one file relate to earlier trips.

    Attributes:
        row_count: the file's usable rows.
        repeated_count: those that equal an earlier trip.
        repeated_row_number: the first of them, if the trips have no dates, and otherwise 0.
        repeated_files: the hashes of the files that first held those trips.
        distinct_count: the repeated rows that follow another of their resident.
        habitual_count: the repeated rows that equal another of them.
        is_known: whether an earlier version of this file is among those files.
        has_unknown_files: whether an earlier release, which kept no names, stored such a trip.
        has_omissions: whether it lacks trips that those files have for one of its residents.
        has_new_period: whether it also adds trips for that resident.
        has_relabellings: whether one of its skipped rows may change an earlier trip.
        compared_counts: by file hash, the earlier trips that it omits while it adds a row with
            their resident and, if they are dated, their dates.
        matched_counts: those of them of which such a row may be another version.
        added_row_number: the first of those rows, or 0.
        similar_row_numbers: its rows that nearly equal a trip that it does not repeat.
    """

    row_count: int = 0
    repeated_count: int = 0
    repeated_row_number: int = 0
    repeated_files: set[float] = field(default_factory=set)
    distinct_count: int = 0
    habitual_count: int = 0
    is_known: bool = False
    has_unknown_files: bool = False
    has_omissions: bool = False
    has_new_period: bool = False
    has_relabellings: bool = False
    compared_counts: Counter[float] = field(default_factory=Counter)
    matched_counts: Counter[float] = field(default_factory=Counter)
    added_row_number: int = 0
    similar_row_numbers: list[int] = field(default_factory=list)

    def find_ambiguity(self) -> tuple[int, str] | None:
        """Return a row number and a message that ends with when to verify the file."""
        is_habitual = self.habitual_count > _MAX_HABITUAL_SHARE * self.repeated_count
        is_longer_export = not (self.has_omissions or is_habitual) and (
            self.row_count > self.repeated_count
            or self.has_relabellings
            or len(self.repeated_files) > 1
        )
        is_copy = self.distinct_count >= _MIN_DISTINCT_TRIP_COUNT and (
            self.habitual_count <= (1 - _MAX_HABITUAL_SHARE) * self.repeated_count
        )
        is_known = self.is_known or (self.has_unknown_files and not is_habitual)
        if self.repeated_row_number and (
            self.has_new_period or not (is_known or is_longer_export or is_copy)
        ):
            return self.repeated_row_number, (
                f"the row equals an earlier trip, as do {self.repeated_count:,} of the file's "
                f"{self.row_count:,}, but nothing shows that the file is a longer export, so "
                f"they may be repeats or the same trips in another week; {OVERLAP_REMEDY}"
            )
        if 2 * len(self.similar_row_numbers) > self.row_count:
            return min(self.similar_row_numbers), (
                f"the row nearly equals an earlier trip, as do {len(self.similar_row_numbers):,} "
                f"of the file's {self.row_count:,}, so they may be corrections or other trips; "
                "without a trip_id, make corrections in the earlier files and import all files "
                "with --replace; if the rows are other trips"
            )
        if any(
            count > _MIN_MATCHED_SHARE * self.compared_counts[file_hash]
            for file_hash, count in self.matched_counts.items()
        ):
            return self.added_row_number, (
                "the file has earlier trips' modes and their dates or order, but other values, as "
                f"after a change of the skims or the mapping; {REREAD_REMEDY}; if the rows are "
                "other trips"
            )
        return None


def match_versions(
    group: TripBlock,
    earlier: NDArray[np.intp],
    rows: NDArray[np.intp],
    keys: Sequence[str],
    is_ordered: bool,
) -> NDArray[np.bool_]:
    """Return which of earlier equal, at keys, one of rows that no other trip of their file takes.

    If is_ordered, the two must also have the same position in their diaries.
    """
    codes = group.select_rows(np.append(earlier, rows)).encode_rows(keys)
    earlier_codes, row_codes = codes[: len(earlier)], codes[len(earlier) :]
    if is_ordered:
        partitions = [group.resident_rows[earlier], group.resident_rows[rows]]
    else:
        files = np.unique(group.columns[FILE_HASH_COLUMN][earlier], return_inverse=True)[1]
        partitions = [earlier_codes * len(earlier) + files, row_codes]
    codes = codes * len(codes) + np.concatenate(list(map(count_earlier_occurrences, partitions)))
    return np.isin(codes[: len(earlier)], codes[len(earlier) :])


def select_rescaled_rows(
    group: TripBlock,
    earlier: NDArray[np.intp],
    rows: NDArray[np.intp],
    codes: NDArray[np.int64],
    value_keys: Sequence[str],
) -> NDArray[np.intp]:
    """Return those of rows that have an earlier row's code, and its values in any known units."""

    def sort_rows(indices: NDArray[np.intp]) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
        # A change of units keeps this order, so it pairs the rows that share a code.
        indices = indices[np.lexsort([indices, *(group.columns[k][indices] for k in value_keys)])]
        return indices, codes[indices] * len(codes) + count_earlier_occurrences(codes[indices])

    rows = rows[np.isin(codes[rows], codes[earlier])]
    (earlier, earlier_codes), (rows, row_codes) = sort_rows(earlier), sort_rows(rows)
    _, first, second = np.intersect1d(earlier_codes, row_codes, return_indices=True)
    earlier, rows = earlier[first], rows[second]
    for key in value_keys:
        before, after = group.columns[key][earlier], group.columns[key][rows]
        is_rescaled = np.isclose(after, before, atol=0, equal_nan=True)
        for factor in list_unit_factors():
            is_rescaled |= np.isclose(after, factor * before, rtol=_UNIT_TOLERANCE, atol=0)
        earlier, rows = earlier[is_rescaled], rows[is_rescaled]
    return rows


def find_similar_rows(
    group: TripBlock,
    rows: NDArray[np.intp],
    earlier: NDArray[np.intp],
    date_keys: Sequence[str],
    value_keys: Sequence[str],
    mode_keys: Sequence[str],
) -> NDArray[np.bool_]:
    """Return which of rows, all dated, share a time with an earlier row, or all but one value."""

    def match_rows(keys: Sequence[str]) -> NDArray[np.bool_]:
        codes = block.encode_rows([*date_keys, *keys])
        return np.isin(codes[: len(rows)], codes[len(rows) :])

    block = group.select_rows(np.append(rows, earlier))
    if any((block.columns[key] % TIME_ZONE_STEP_SECONDS > 0).any() for key in date_keys):
        return match_rows([])
    is_similar = np.zeros(len(rows), np.bool_)
    if len(value_keys) >= MIN_COMPARED_COLUMN_COUNT:
        # A row that differs in one column agrees in one half of the columns.
        halves = value_keys[::2], value_keys[1::2]
        for half, other in (halves, halves[::-1]):
            if match_rows([*mode_keys, *other]).any():
                for key in half:
                    is_similar |= match_rows([*mode_keys, *(k for k in value_keys if k != key)])
    return is_similar

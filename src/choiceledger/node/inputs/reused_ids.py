"""Tells a trip's correction from another trip that reuses its identifier.

A finding only ever stops an import, so it may depend on all residents of a file.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.node.inputs.identifiers import strip_spelling_codes
from choiceledger.node.inputs.relabelling import count_earlier_occurrences, find_dated_rows
from choiceledger.node.inputs.sorter import TripBlock
from choiceledger.node.store import TRIP_ID_COLUMN

# A corrected time or time zone moves a trip by less.
_MIN_OTHER_DAY_SECONDS = 15 * 3600
# A file may correct this many trips in any way, in diaries whose numbering does not restart.
_MAX_SCATTERED_CORRECTION_COUNT = 20
# It may also correct this share of the trips that it repeats.
_MAX_CORRECTION_FRACTION = 0.1
# A longer export may have lost the last trips of this many diaries, or of this share.
_MAX_SHORTENED_DIARY_COUNT = 2
_MAX_SHORTENED_DIARY_FRACTION = 0.05


class TripChange(NamedTuple):
    """A row that has an earlier trip's identifier.

    Attributes:
        column_count: the columns in which the two differ, other than the mode.
        is_restarted: whether the file appears to number this resident's trips anew.
    """

    column_count: int
    is_restarted: bool


def compare_dates(
    group: TripBlock, earlier: NDArray[np.intp], later: NDArray[np.intp], date_keys: Iterable[str]
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which pairs of rows share a day, and which of the others are on different days."""
    is_same_day, is_other_day = np.zeros((2, len(later)), np.bool_)
    for key in date_keys:
        dates = np.where(np.isinf(group.columns[key]), np.nan, group.columns[key])
        distances = np.abs(dates[later] - dates[earlier])
        is_same_day |= (distances < _MIN_OTHER_DAY_SECONDS) & find_dated_rows(group, [key])[later]
        is_other_day |= distances >= _MIN_OTHER_DAY_SECONDS
    return is_same_day, is_other_day & ~is_same_day


def count_changed_columns(
    group: TripBlock, earlier: NDArray[np.intp], later: NDArray[np.intp], keys: Iterable[str]
) -> NDArray[np.int64]:
    """Return, for each pair of rows, the number of columns at keys in which they differ."""
    changed_counts = np.zeros(len(later), np.int64)
    for key in keys:
        changed_counts += ~np.isclose(
            group.columns[key][earlier], group.columns[key][later], atol=0, equal_nan=True
        )
    return changed_counts


def find_restarted_diaries(
    group: TripBlock,
    sources: NDArray[np.intp],
    first_rows: NDArray[np.intp],
    rows: NDArray[np.intp],
) -> NDArray[np.bool_]:
    """Return which of rows belong to a resident whose numbering restarts in the row's source.

    It restarts if the source changes several trips that are half of the resident's earlier ones,
    the first two, or the first where either source has no other; or if it adds a serial number
    below an earlier one.

    Args:
        first_rows: the first row of each resident and identifier.
        rows: the rows that change an earlier trip.
    """
    trip_ids, residents = group.columns[TRIP_ID_COLUMN], group.resident_rows
    first_rows, resident_count = _sort_trips(group, first_rows), residents.max(initial=0) + 1
    keys, is_restarted = residents + 1j * trip_ids, np.zeros(len(rows), np.bool_)
    for source in np.unique(sources[rows]):
        is_selected = sources[rows] == source
        changed, earlier = rows[is_selected], first_rows[sources[first_rows] < source]
        leading = earlier[count_earlier_occurrences(residents[earlier]) < 2]
        highest_ids = np.full(resident_count, -np.inf)
        np.maximum.at(highest_ids, residents[earlier], trip_ids[earlier])
        added = first_rows[(sources[first_rows] == source) & (trip_ids[first_rows] >= 0)]
        first = earlier[count_earlier_occurrences(residents[earlier]) == 0]
        changed_counts, earlier_counts, leading_counts, inserted_counts, row_counts = (
            np.bincount(residents[each], minlength=resident_count)[residents[changed]]
            for each in (
                changed,
                earlier,
                leading[np.isin(keys[leading], keys[changed])],
                added[trip_ids[added] < highest_ids[residents[added]]],
                np.flatnonzero(sources == source),
            )
        )
        is_restarted[is_selected] = (
            ((2 * changed_counts >= earlier_counts) & (changed_counts > 1))
            | (leading_counts == 2)
            | (np.isin(keys[changed], keys[first]) & (np.minimum(row_counts, earlier_counts) == 1))
            | (inserted_counts > 0)
        )
    return is_restarted


def _sort_trips(
    group: TripBlock, rows: NDArray[np.intp], is_newest_first: bool = False
) -> NDArray[np.intp]:
    """Sort rows by resident and number. Hashes have no order, so they keep that of their rows."""
    numbers = np.maximum(group.columns[TRIP_ID_COLUMN][rows], -1)
    return rows[
        np.lexsort((-rows if is_newest_first else rows, numbers, group.resident_rows[rows]))
    ]


@dataclass
class DiaryLengths:
    """Counts the diaries that one file repeats from their first trip.

    An older export has none that is longer, and a later export none that is shorter. A file with
    both may be another period, even if all of its trips equal their namesakes.
    """

    repeated_count: int = 0
    shorter_count: int = 0
    longer_count: int = 0
    first_row_number: int = 0

    def add_group(
        self, group: TripBlock, earlier: NDArray[np.intp], rows: NDArray[np.intp]
    ) -> None:
        """earlier has one row for each trip of earlier sources, and rows are the file's."""
        residents, trip_ids = group.resident_rows, group.columns[TRIP_ID_COLUMN]
        keys, rows = residents + 1j * trip_ids, rows[np.argsort(residents[rows], kind="stable")]
        is_added = ~np.isin(keys[rows], keys[earlier])
        # A file that has its newest trips first has the added ones before the repeated ones.
        steps = np.diff(is_added.astype(np.int64))[np.diff(residents[rows]) == 0]
        earlier = _sort_trips(group, earlier, is_newest_first=bool(steps.sum() < 0))
        is_omitted = ~np.isin(keys[earlier], keys[rows])
        repeated = residents[earlier[~is_omitted & (np.diff(residents[earlier], prepend=-1) != 0)]]
        # A numbering that restarts lacks the highest number. Any hash may be that one.
        is_omitted &= (np.diff(residents[earlier], append=-1) != 0) | (trip_ids[earlier] < 0)
        has_omitted = np.isin(repeated, residents[earlier[is_omitted]])
        has_added = np.isin(repeated, residents[rows[is_added]])
        shorter = repeated[has_omitted & ~has_added]
        self.repeated_count += len(repeated)
        self.shorter_count += len(shorter)
        self.longer_count += int((has_added & ~has_omitted).sum())
        for row in rows[np.isin(residents[rows], shorter)][:1]:
            self.first_row_number = self.first_row_number or abs(group.row_numbers[row])

    @property
    def is_other_period(self) -> bool:
        limit = max(_MAX_SHORTENED_DIARY_COUNT, _MAX_SHORTENED_DIARY_FRACTION * self.repeated_count)
        return min(self.shorter_count, self.longer_count) > limit


def find_case_conflicts(
    group: TripBlock, sources: NDArray[np.intp], variants: NDArray[np.float64]
) -> NDArray[np.intp]:
    """Return the rows that are new, unless they respell an identifier of an earlier source.

    Args:
        variants: of shape (3, count): a resident row, an identifier's case variant, the identifier.
    """
    variants = variants[:, np.isin(variants[1], group.columns[TRIP_ID_COLUMN])]
    if not variants.size:
        return np.zeros(0, np.intp)
    keys, order = group.resident_rows + 1j * group.columns[TRIP_ID_COLUMN], np.argsort(sources)
    rows_by_key: dict[complex, list[int]] = {}
    for row in order[np.isin(keys[order], variants[0] + 1j * variants[1:])].tolist():
        rows_by_key.setdefault(keys[row], []).append(row)
    conflicts = []
    for resident_row, *trip_ids in variants.T.tolist():
        other, own = (rows_by_key.get(complex(resident_row, each), []) for each in trip_ids)
        # A source that has both spellings shows that they are two trips.
        is_distinct = not set(sources[other]).isdisjoint(sources[own])
        if other and own and sources[other[0]] < sources[own[0]] and not is_distinct:
            conflicts.append(own[0])
    return np.array(conflicts, np.intp)


def find_spelling_conflicts(
    group: TripBlock, sources: NDArray[np.intp]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return earlier and later rows whose identifiers differ only in an offset or leading zeros.

    The earlier row is the latest that has the first spelling. A source that has two spellings shows
    that they are two trips.
    """
    trip_ids = group.columns[TRIP_ID_COLUMN]
    rows = np.flatnonzero(np.isin(group.resident_rows, group.resident_rows[trip_ids < 0]))
    hashes = strip_spelling_codes(trip_ids[rows])
    order = np.lexsort((sources[rows], hashes, group.resident_rows[rows]))
    rows, hashes = rows[order], hashes[order]
    is_first = (np.diff(hashes, prepend=0) != 0) | (
        np.diff(group.resident_rows[rows], prepend=-1) != 0
    )
    clusters = np.cumsum(is_first) - 1
    is_shared = ~is_first[1:] & (np.diff(sources[rows]) == 0) & (np.diff(trip_ids[rows]) != 0)
    is_respelled = trip_ids[rows] != trip_ids[rows[is_first]][clusters]
    originals = np.maximum.accumulate(np.where(is_respelled, 0, np.arange(len(rows))))
    is_respelled &= ~np.isin(clusters, clusters[1:][is_shared])
    return rows[originals[is_respelled]], rows[is_respelled]


def is_renumbered(changes: Collection[TripChange], repeated_count: int) -> bool:
    """Return whether a file rewrites too many of the repeated_count identifiers that it repeats."""
    is_small = sum(each.column_count > 0 for each in changes) <= _MAX_SCATTERED_CORRECTION_COUNT
    # Another mode alone counts only where the numbering restarts.
    suspects = [
        each for each in changes if each.is_restarted or (each.column_count and not is_small)
    ]
    return len(suspects) > (0.5 if is_small else _MAX_CORRECTION_FRACTION) * repeated_count

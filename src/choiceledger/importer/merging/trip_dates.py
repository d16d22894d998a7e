"""Decides from calendar days, as the files write them, whether two rows can be one trip.

A time of day proves nothing new, since phone apps recompute departures. Another day does, and so
does a repeated trip between the two rows, because recomputing keeps the order of trips.

These findings only ever stop an import, so they may depend on all residents of a file.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.merging.sources import Mask, Rows
from choiceledger.importer.readers.mapping import DATE_COLUMNS, DEPARTURE_COLUMNS
from choiceledger.importer.readers.values import DAY_SECONDS, ColumnEncoder
from choiceledger.node.store.diary_store import DEPARTURE_COLUMN, TRIP_TIME_COLUMN

_Times = NDArray[np.float64]
_NAMED_KEYS = DATE_COLUMNS | DEPARTURE_COLUMNS | {DEPARTURE_COLUMN, TRIP_TIME_COLUMN}


class FileComparison(NamedTuple):
    """The rows of a group by their relation to one file.

    Attributes:
        omitted: the earlier trips that the file neither repeats nor removes.
        matched: the file's rows that repeat, correct or remove an earlier trip.
        added: its other usable rows.
        skipped: its other skipped rows.
    """

    omitted: Rows
    matched: Rows
    added: Rows
    skipped: Rows


def find_varying_rows(block: TripBlock, key: str) -> Mask:
    """Return the rows that have a time at key, of residents who have several."""
    times = _get_times(block, key)
    first, last = _compute_spans(block, times, np.arange(len(block)))
    return (first < last) & ~np.isnan(times)


@dataclass(frozen=True)
class TripDates:
    """The columns that date trips.

    Attributes:
        utc_offsets: by key, the lowest and highest offset in seconds that a value was written with.
        has_departures: whether a text column has each trip's time of day.
    """

    utc_offsets: Mapping[str, tuple[int, int]]
    has_departures: bool

    @classmethod
    def select_columns(
        cls, encoders: Mapping[str, ColumnEncoder], varying_keys: Collection[str]
    ) -> "TripDates":
        """Use the columns with a conventional name, or else those that vary in a file's diary.

        A date of birth and the time of an export are neither.
        """
        keys = {key for key, encoder in encoders.items() if encoder.kind == "time"}
        keys = keys & _NAMED_KEYS or keys.intersection(varying_keys)
        return cls(
            {key: encoders[key].utc_offsets or (0, 0) for key in sorted(keys)},
            any(encoders[key].kind == "text" for key in DEPARTURE_COLUMNS & encoders.keys()),
        )

    def find_dated_rows(self, block: TripBlock) -> Mask:
        is_dated = np.zeros(len(block), np.bool_)
        for key in self.utc_offsets:
            is_dated |= np.isfinite(block.columns[key])
        return is_dated

    def compare_days(
        self, block: TripBlock, earlier: Rows, later: Rows, ignored_key: str | None = None
    ) -> tuple[Mask, Mask]:
        """Return which pairs of rows may share a day, and which of the others do not."""
        is_same_day, is_other_day = np.zeros((2, len(later)), np.bool_)
        for key in self.utc_offsets.keys() - {ignored_key}:
            first, second = (_get_times(block, key)[rows] for rows in (earlier, later))
            is_apart = self._precedes(key, first, second) | self._precedes(key, second, first)
            is_same_day |= ~is_apart & ~np.isnan(first + second)
            is_other_day |= is_apart
        return is_same_day, is_other_day & ~is_same_day

    def find_possible_versions(
        self, block: TripBlock, rows: FileComparison, trusts_undated_rows: bool
    ) -> Rows:
        """Return the omitted trips of which an added or a skipped row may be another version."""
        residents = block.resident_rows
        is_apart, is_near = np.zeros((2, len(block)), np.bool_)
        for key in self.utc_offsets:
            times = _get_times(block, key)
            added_first, added_last = _compute_spans(block, times, rows.added)
            matched_first, matched_last = _compute_spans(block, times, rows.matched)
            is_outside = np.where(
                np.isnan(matched_first),
                self._precedes(key, times, added_first) | self._precedes(key, added_last, times),
                ((times <= matched_first) & (matched_first <= added_first) & (times < added_first))
                | ((times >= matched_last) & (matched_last >= added_last) & (times > added_last)),
            )
            is_apart |= is_outside
            is_near |= ~is_outside & ~np.isnan(times + added_first)
            # Every export has skipped rows, so they count only against a trip within its period.
            first, last = _compute_spans(block, times, np.concatenate(rows[1:]))
            has_skipped = np.isin(residents, residents[rows.skipped])
            is_near |= has_skipped & (first <= times) & (times <= last)
        if not trusts_undated_rows:
            undated = rows.added[~self.find_dated_rows(block)[rows.added]]
            is_near |= ~is_apart & np.isin(residents, residents[rows.added])
            is_near |= np.isin(residents, residents[undated])
        return rows.omitted[is_near[rows.omitted]]

    def classify_repeats(
        self, block: TripBlock, earlier: Rows, rows: FileComparison
    ) -> tuple[Mask, Mask]:
        """Return which matched rows prove that the file repeats trips, and which may be new.

        Without a time of day, the first row of a file that continues the last stored day may be
        a return trip that equals the outbound one.
        """
        is_proof, is_uncertain = np.zeros(len(block), np.bool_), ~self.find_dated_rows(block)
        for key, (lowest, highest) in self.utc_offsets.items():
            times = _get_times(block, key)
            first, last = _compute_spans(block, times, np.concatenate(rows[1:]))
            is_date = ((times + highest) % DAY_SECONDS <= highest - lowest) & (
                not self.has_departures
            )
            is_continued = is_date & (times == first)
            is_continued &= times == _compute_spans(block, times, earlier)[1]
            is_proof |= ~np.isnan(times) & ~is_continued
            is_uncertain |= is_continued & (last > times)
        return is_proof[rows.matched], is_uncertain[rows.matched]

    def find_moved_rows(
        self, block: TripBlock, key: str, added: Rows, omitted: Rows, value_keys: Collection[str]
    ) -> Rows:
        """Return the added rows that equal an omitted trip, except in the time of day at key.

        A missing value of DEPARTURE_COLUMN may stand for any day.
        """
        pairs = block.select_rows(np.append(added, omitted))
        times = _get_times(pairs, key)
        days = (times + self.utc_offsets.get(key, (0, 0))[0]) // DAY_SECONDS
        codes = pairs.encode_rows(
            each for each in value_keys if each != key and each not in self.utc_offsets
        )
        is_added, is_undated = np.arange(len(pairs)) < len(added), np.isnan(days)
        dated_codes = codes + 1j * days
        is_moved = np.isin(dated_codes, dated_codes[~is_added & ~is_undated]) & ~is_undated
        if key == DEPARTURE_COLUMN:
            is_moved |= np.isin(codes, codes[~is_added & is_undated])
            is_moved |= np.isin(codes, codes[~is_added]) & is_undated
        return added[is_moved[is_added]]

    def _precedes(self, key: str, earlier: _Times, later: _Times) -> Mask:
        """Return where earlier is on an earlier day, by more than a change of offset explains."""
        lowest, highest = self.utc_offsets[key]
        is_earlier = (earlier + lowest) // DAY_SECONDS < (later + lowest) // DAY_SECONDS
        is_earlier |= (earlier + highest) // DAY_SECONDS < (later + highest) // DAY_SECONDS
        return is_earlier & (later - earlier > highest - lowest)


def _get_times(block: TripBlock, key: str) -> _Times:
    """A skipped row has infinity for a value that cannot be read."""
    return np.where(np.isinf(block.columns[key]), np.nan, block.columns[key])


def _compute_spans(block: TripBlock, times: _Times, rows: Rows) -> tuple[_Times, _Times]:
    """Return, for every row of block, its resident's first and last time among rows, or NaN."""
    residents = block.resident_rows
    first, last = np.full((2, residents.max(initial=0) + 1), np.nan)
    np.fmin.at(first, residents[rows], times[rows])
    np.fmax.at(last, residents[rows], times[rows])
    return first[residents], last[residents]

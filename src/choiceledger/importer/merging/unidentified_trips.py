"""Merges files without trip identifiers.

A trip is its resident, its values and its ordinal among the equal rows of its source: two equal
rows in one file are two trips, and merging that file again adds none. A skipped row removes a trip
that differs only in the mode, if the two are dated or the file repeats the rest of the diary.

Values alone never identify a trip: an equal row may be a repeat or another week's commute, and a
different row may be a new trip or a correction. So unless the host declares the meaning, the merge
goes ahead only where the file is known or its dates leave no other reading.
"""

import collections

import numpy as np
from numpy.typing import NDArray

from choiceledger.importer.errors import AmbiguousTripsError, InputError
from choiceledger.importer.merging.comparison import RowComparer, match_equal_rows
from choiceledger.importer.merging.sources import (
    Mask,
    Meaning,
    MergeReport,
    Rows,
    Source,
    SourcedRows,
)
from choiceledger.importer.merging.trip_dates import FileComparison, TripDates, find_varying_rows
from choiceledger.node.store.diary_store import DEPARTURE_COLUMN

_NEW_TRIPS = {"append": "every row is a new trip, as in another week's file"}
_MEANINGS = _NEW_TRIPS | {
    "merge": "rows that equal earlier trips are repeats and all others are new, as in an export "
    "that holds all earlier trips again"
}


class ValueMerger:
    """Call merge_rows for each group, and then check_files."""

    def __init__(
        self, comparer: RowComparer, dates: TripDates, report: MergeReport, is_batch: bool
    ) -> None:
        """is_batch says that the host has named the scope, so that an undated row is a trip."""
        self._comparer, self._dates, self._report = comparer, dates, report
        self._is_batch = is_batch
        # Both by source index. One row that is certainly a repeat shows that a file overlaps.
        self._overlapping_indices: set[int] = set()
        self._unproven_repeats: dict[int, AmbiguousTripsError] = {}
        # By the index of an appended file, its rows that equal stored trips.
        self._copy_counts = collections.Counter[int]()

    def merge_rows(self, scope: SourcedRows) -> Mask:
        """Return the rows to keep. A repeat's blank replaces a stored missing-value code."""
        residents, is_kept = scope.block.resident_rows, ~scope.is_skipped
        is_boundary = (np.diff(scope.ranks) != 0) & (np.diff(residents) == 0)
        shared = np.flatnonzero(np.isin(residents, residents[1:][is_boundary]))
        if len(shared):
            group = self._comparer.normalize_values(scope.select_rows(shared))
            current, last_rows = self._select_current_rows(group)
            is_kept[np.delete(shared, current)] = False
            earlier, later = shared[current], shared[last_rows]
            is_stored = scope.is_stored[earlier]
            self._report.has_recoded_values |= self._comparer.has_recoded_values(
                scope.block, earlier[is_stored], later[is_stored]
            )
            for key in self._comparer.list_recoded_keys():
                values, is_missing = scope.block.columns[key], np.isnan(group.block.columns[key])
                values[earlier[is_missing[current]]] = values[later[is_missing[current]]]
        self._report.new_trip_count += int((is_kept & ~scope.is_stored).sum())
        return is_kept

    def check_files(self, sources: list[Source], trip_counts: dict[int, int]) -> None:
        """Raise InputError for what only a whole file shows. trip_counts is by source index."""
        for index, error in self._unproven_repeats.items():
            if index not in self._overlapping_indices:
                raise error
        for index, copy_count in sorted(self._copy_counts.items()):
            if len(trip_counts) > 1 and copy_count == trip_counts[index]:
                raise InputError(
                    f"{sources[index]}: every row equals a stored trip, so append may add a copy "
                    "of an earlier file; leave it out or, if its rows are new trips, import it "
                    "alone with --append"
                )

    def _select_current_rows(self, group: SourcedRows) -> tuple[Rows, Rows]:
        """Return the first and the last row of each trip that no later file removes."""
        block, comparer = group.block, self._comparer
        contents = block.encode_rows(comparer.list_value_keys())
        trip_keys = comparer.list_trip_keys()
        attributes = block.encode_rows(trip_keys)
        # It decides which trips are removed, so it must depend on a resident's own rows only.
        is_dated = np.zeros(len(group), np.bool_)
        for key in trip_keys:
            if comparer.encoders[key].kind == "time":
                is_dated |= find_varying_rows(block, key)
        last_rows = np.arange(len(group))
        current = stored = np.flatnonzero(group.is_stored)
        for source, rows in group.list_files():
            index = int(group.source_indices[rows[0]])
            usable, skipped = rows[~group.is_skipped[rows]], rows[group.is_skipped[rows]]
            if source.meaning is Meaning.APPEND and not source.is_known:
                self._copy_counts[index] += len(match_equal_rows(contents, stored, usable)[0])
                current = np.append(current, usable)
                continue
            originals, repeated = match_equal_rows(contents, current, usable)
            last_rows[originals] = repeated
            omitted, added = np.setdiff1d(current, originals), np.setdiff1d(usable, repeated)
            removed, removing = _match_skipped_rows(group, attributes, is_dated, omitted, skipped)
            if source.is_known:  # Without a date, the trip may be a later file's.
                removed, removing = removed[is_dated[removed]], removing[is_dated[removed]]
            omitted, skipped = np.setdiff1d(omitted, removed), np.setdiff1d(skipped, removing)
            comparison = FileComparison(omitted, np.append(repeated, removing), added, skipped)
            relabelled = match_equal_rows(attributes, omitted, np.append(skipped, added))
            if source.is_known:
                self._check_known_file(group, comparison, attributes)
            elif source.meaning is Meaning.MERGE:
                self._check_changed_rows(group, comparison, relabelled[0][:0], is_merged=True)
                residents = block.resident_rows
                is_uncertain = np.isin(
                    residents, np.intersect1d(residents[omitted], residents[repeated])
                )
                uncertain = skipped[(is_uncertain & ~is_dated)[skipped]]
                self._report.ambiguous_trip_count += len(np.union1d(relabelled[1], uncertain))
            else:
                self._record_repeats(group, index, current, comparison, originals, removed)
                withdrawn = relabelled[0][group.is_skipped[relabelled[1]]]
                self._check_changed_rows(group, comparison, withdrawn, is_merged=False)
            self._report.removed_trip_count += int(group.is_stored[removed].sum())
            self._report.record_overrides(group, last_rows[removed], removing)
            self._record_restored_trips(group, added, repeated)
            current = np.append(current[~np.isin(current, removed)], added)
        return current, last_rows[current]

    def _record_repeats(
        self, group: SourcedRows, index: int, earlier: Rows, rows: FileComparison, *originals: Rows
    ) -> None:
        """originals are the earlier trips of rows.matched."""
        is_proof, is_uncertain = self._dates.classify_repeats(group.block, earlier, rows)
        if is_proof.any():
            self._overlapping_indices.add(index)
        for pair in np.flatnonzero(is_uncertain)[:1]:
            error = group.describe_ambiguity(
                rows.matched[pair],
                np.concatenate(originals)[pair],
                "the row equals an earlier trip, and no trip_id, date or time shows whether it is "
                "that trip or another",
                _MEANINGS,
            )
            self._unproven_repeats.setdefault(index, error)

    def _check_changed_rows(
        self, group: SourcedRows, rows: FileComparison, withdrawn: Rows, is_merged: bool
    ) -> None:
        """Raise InputError if a row may be an omitted trip, such as one of withdrawn."""
        block = group.block
        if is_merged and DEPARTURE_COLUMN not in block.columns:
            return
        uncertain = self._dates.find_possible_versions(block, rows, self._is_batch)
        if not len(uncertain := np.append(uncertain, withdrawn)):
            return
        moved = rows.added[:0]
        if DEPARTURE_COLUMN in block.columns:
            value_keys = self._comparer.list_value_keys()
            moved = self._dates.find_moved_rows(
                block, DEPARTURE_COLUMN, rows.added, uncertain, value_keys
            )
        if len(moved):
            raise group.describe_ambiguity(
                *group.pair_rows(moved, uncertain),
                "the row equals an earlier trip except in its departure time, so it may be that "
                "trip or another",
                _NEW_TRIPS,
            )
        if not is_merged:
            raise group.describe_ambiguity(
                *group.pair_rows(np.append(rows.added, rows.skipped), uncertain),
                "the resident has an earlier trip that this file does not repeat, and no trip_id "
                "or date shows whether the row is a new trip or that trip with other values",
                _MEANINGS,
            )

    def _check_known_file(
        self, group: SourcedRows, rows: FileComparison, attributes: NDArray[np.int64]
    ) -> None:
        """Raise InputError if an unmodified file may give other values for its stored trips."""
        # A later file of this import may remove a row again.
        is_later = group.ranks > group.ranks[rows.added].max(initial=0)
        added = rows.added[
            ~np.isin(attributes[rows.added], attributes[is_later & group.is_skipped])
        ]
        rows = rows._replace(added=added, skipped=added[:0])
        if len(uncertain := self._dates.find_possible_versions(group.block, rows, False)):
            raise InputError(
                f"{group.locate_row(group.pair_rows(added, uncertain)[0])}: the file was imported "
                "before, but no stored trip equals this row, as after a change of the skims or the "
                "mapping; import its batch again with --batch, or all current files with --replace"
            )

    def _record_restored_trips(self, group: SourcedRows, added: Rows, repeated: Rows) -> None:
        """Record the earlier files whose skipped rows would, in the other order, remove added."""
        residents, is_earlier = (
            group.block.resident_rows,
            group.ranks < group.ranks[added[:1]].sum(),
        )
        is_overlapping = np.isin(residents, residents[repeated])
        for key in self._dates.utc_offsets:
            is_overlapping |= ~np.isnan(group.block.columns[key])
        skipped = np.flatnonzero(group.is_skipped & is_earlier & is_overlapping)
        if not len(skipped):
            return
        # A value that no earlier trip had is infinite in a skipped row, and may equal any.
        block = group.block.select_rows(np.append(skipped, added))
        codes = block.encode_rows(
            key for key in self._comparer.list_trip_keys() if not np.isinf(block.columns[key]).any()
        )
        restored = skipped[np.isin(codes[: len(skipped)], codes[len(skipped) :])]
        self._report.record_overrides(group, restored, np.full_like(restored, added[0]))


def _match_skipped_rows(
    group: SourcedRows, attributes: NDArray[np.int64], is_dated: Mask, omitted: Rows, skipped: Rows
) -> tuple[Rows, Rows]:
    """Return the omitted trips that skipped rows remove, and those rows.

    Args:
        attributes: for every row, a code for its resident and its values other than the mode.
    """
    removed, removing = match_equal_rows(attributes, omitted, skipped)
    residents, unmatched = group.block.resident_rows, np.setdiff1d(omitted, removed)
    # If more trips than rows have these values, the rows do not say which trip they remove.
    is_removed = is_dated[removed] & ~np.isin(attributes[removed], attributes[unmatched])
    is_removed |= ~np.isin(residents[removed], residents[unmatched])
    return removed[is_removed], removing[is_removed]

"""Checks that the identifiers of files decide which rows are earlier trips.

A trip's latest version wins, and a skipped one removes it. That is certain if the host declares
it, or if the identifier cannot have been reused: it is a UUID, includes a date, or returns on the
same day. Numbers such as 1 or T1 may start again in each file, whatever the other values are.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.naming import find_availability_keys
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.comparison import RowComparer
from choiceledger.importer.merging.id_spellings import find_case_conflicts, find_spelling_conflicts
from choiceledger.importer.merging.sources import (
    Mask,
    Meaning,
    MergeReport,
    Rows,
    Source,
    SourcedRows,
)
from choiceledger.importer.merging.trip_dates import FileComparison, TripDates
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN, TRIP_TIME_COLUMN

_NEW_TRIPS = {"batch_per_file": "every row is a new trip, as in another week's file"}
_MEANINGS = _NEW_TRIPS | {
    "merge": "rows with an earlier trip's trip_id are that trip, and all others are new"
}


@dataclass(frozen=True)
class IdentifierChecker:
    """Sees the rows that share one scope of identifiers.

    Attributes:
        case_variant_ids: as in TripIdEncoder, for all files.
        is_batch: whether the host has named the scope, so that equal rows in it are repeats.
        has_global_ids: whether the mapping file declares that an identifier names one trip.
    """

    comparer: RowComparer
    dates: TripDates
    report: MergeReport
    case_variant_ids: NDArray[np.float64]
    is_batch: bool
    has_global_ids: bool

    def check_rows(self, original: SourcedRows) -> NDArray[np.float64]:
        """Return the identifiers in one spelling each, or raise InputError."""
        group = self.comparer.normalize_values(original)
        has_several_sources = group.ranks.min() < group.ranks.max()
        if has_several_sources:
            self._unify_spellings(group)
        order, is_first = group.sort_versions()
        earlier, later = order[:-1][~is_first[1:]], order[1:][~is_first[1:]]
        is_own = group.ranks[earlier] == group.ranks[later]
        self._check_own_rows(group, earlier[is_own], later[is_own])
        self._check_fragments(group, earlier, later)
        # From here on, each source's last row of a trip stands for the source.
        is_final = ~np.isin(order, earlier[is_own])
        order, trip_numbers = order[is_final], np.cumsum(is_first)[is_final]
        is_same = np.diff(trip_numbers) == 0
        earlier, later = order[:-1][is_same], order[1:][is_same]
        if has_several_sources:
            self._check_versions(group, earlier, later)
            self._check_departures(group, order, earlier, later)
        is_skipped, is_stored = group.is_skipped, group.is_stored
        oldest = order[np.append(True, ~is_same)]
        latest = order[np.append(~is_same, True)]
        was_stored = is_stored[oldest] & ~is_skipped[oldest]
        self.report.new_trip_count += int((~was_stored & ~is_skipped[latest]).sum())
        self.report.removed_trip_count += int((was_stored & is_skipped[latest]).sum())
        is_repeat = is_stored[earlier] & ~is_skipped[later]
        self.report.has_recoded_values |= self.comparer.has_recoded_values(
            original.block, earlier[is_repeat], later[is_repeat]
        )
        return group.block.columns[TRIP_ID_COLUMN]

    def _find_changes(self, group: SourcedRows, earlier: Rows, later: Rows) -> Mask:
        """Return which pairs of rows differ, where all skipped rows are equal."""
        keys = self.comparer.list_value_keys()
        first, second = (group.block.select_rows(rows).pack_rows(keys) for rows in (earlier, later))
        is_skipped = group.is_skipped
        return np.where(is_skipped[later], ~is_skipped[earlier], first != second)

    def _unify_spellings(self, group: SourcedRows) -> None:
        """Give a trip that returns with other leading zeros or offsets its earlier identifier."""
        for row in find_case_conflicts(group.block, group.ranks, self.case_variant_ids)[:1]:
            raise InputError(
                f"{group.locate_row(row)}: an earlier trip has this trip_id in another letter "
                "case; if they are one trip, spell it as before or use --replace; if they are two, "
                "list the identifier's column under text in the mapping file"
            )
        earlier, later = find_spelling_conflicts(group.block, group.ranks)
        is_verbatim = np.array([each.has_verbatim_ids for each in group.sources])
        is_compared = ~is_verbatim[group.source_indices[later]]
        earlier, later = earlier[is_compared], later[is_compared]
        is_uncertain = self._find_changes(group, earlier, later)
        is_uncertain |= not self.comparer.list_trip_keys()
        is_merged = np.array([each.meaning is Meaning.MERGE for each in group.sources])
        for pair in np.flatnonzero(is_uncertain & ~is_merged[group.source_indices[later]])[:1]:
            raise group.describe_ambiguity(
                later[pair],
                earlier[pair],
                "an earlier trip has this trip_id but for leading zeros, or if a suffix such as "
                "-07 is an offset; if they are two trips, list the identifier's column under text "
                "in the mapping file",
                {"merge": _MEANINGS["merge"]},
            )
        trip_ids = group.block.columns[TRIP_ID_COLUMN] = group.block.columns[TRIP_ID_COLUMN].copy()
        trip_ids[later] = trip_ids[earlier]

    def _check_own_rows(self, group: SourcedRows, earlier: Rows, later: Rows) -> None:
        """Raise InputError if one file has two usable versions of a trip."""
        is_usable = ~group.is_skipped[earlier] & ~group.is_skipped[later] & ~group.is_stored[later]
        earlier, later = earlier[is_usable], later[is_usable]
        for pair in np.flatnonzero(self._find_changes(group, earlier, later))[:1]:
            raise InputError(
                f"{group.locate_row(later[pair])}, column trip_id: row "
                f"{group.block.row_numbers[earlier[pair]]} has the same resident and trip_id, but "
                "other values; if several columns identify a trip, list them all under trip_id in "
                "the mapping file"
            )

    def _check_fragments(self, group: SourcedRows, earlier: Rows, later: Rows) -> None:
        """Raise InputError if two long files list different modes of a trip, and one no choice."""
        is_mixed = group.is_skipped[earlier] != group.is_skipped[later]
        earlier, later = earlier[is_mixed], later[is_mixed]
        columns = [group.block.columns[key] for key in self._list_availability_keys()]
        # Shape (2, mode_count, pair_count). Other skipped trips hold infinity.
        is_listed = np.array(
            [[values[rows] == 1 for values in columns] for rows in (earlier, later)], np.bool_
        ).reshape(2, len(columns), len(later))
        is_split = is_listed.any(axis=1).all(axis=0) & ~is_listed.all(axis=0).any(axis=0)
        for pair in np.flatnonzero(is_split)[:1]:
            raise InputError(
                f"{group.locate_row(later[pair])}: this trip's other modes are in "
                f"{group.get_source(earlier[pair])}; put all rows of a trip into one file"
            )

    def _list_availability_keys(self) -> list[str]:
        return list(find_availability_keys(self.comparer.encoders).values())

    def _check_versions(self, group: SourcedRows, earlier: Rows, later: Rows) -> None:
        """Count the corrections among consecutive versions, unless an identifier may be reused."""
        is_changed = self._find_changes(group, earlier, later)
        for index in np.unique(group.source_indices[later]).tolist():
            source = group.sources[index]
            if source.meaning is not Meaning.MERGE and not self.has_global_ids:
                pairs = (group.source_indices[later] == index) & ~group.is_skipped[earlier]
                self._check_reuse(group, source, earlier[pairs], later[pairs], is_changed[pairs])
        is_usable = ~group.is_skipped[earlier] & ~group.is_skipped[later]
        self.report.corrected_trip_count += int((is_changed & is_usable).sum())
        self.report.record_overrides(group, earlier[is_changed], later[is_changed])

    def _check_reuse(
        self, group: SourcedRows, source: Source, earlier: Rows, later: Rows, is_changed: Mask
    ) -> None:
        # One instant may be written in two time zones.
        ignored_key = TRIP_TIME_COLUMN if source.has_timed_ids else None
        is_same_day, is_other_day = self.dates.compare_days(
            group.block, earlier, later, ignored_key
        )
        is_certain = (group.block.columns[TRIP_ID_COLUMN][later] < 0) & source.has_unique_ids
        is_certain |= is_same_day | (~is_changed & (source.is_known or self.is_batch))
        for pair in np.flatnonzero(is_other_day | ~is_certain)[:1]:
            finding = (
                "a trip of another day with the same resident and trip_id"
                if is_other_day[pair]
                else "a trip with the same resident and trip_id, and no date shows whether the row "
                "is that trip or the file numbers its trips anew"
            )
            raise group.describe_ambiguity(
                later[pair],
                earlier[pair],
                f"{group.get_source(earlier[pair])} has {finding} (if no file ever reuses an "
                "identifier, set global_trip_ids = true in the mapping file)",
                _MEANINGS,
            )

    def _check_departures(self, group: SourcedRows, rows: Rows, earlier: Rows, later: Rows) -> None:
        """Raise InputError if a new identifier may be an earlier trip's recomputed departure.

        Args:
            rows: each source's last row of each trip.
            earlier, later: the pairs of consecutive versions among them.
        """
        ranks, is_skipped = group.ranks, group.is_skipped
        for source, file_rows in group.list_files():
            if not source.has_timed_ids:
                continue
            rank = ranks[file_rows[0]]
            omitted = rows[(ranks[rows] < rank) & ~is_skipped[rows]]
            omitted = omitted[~np.isin(omitted, earlier[ranks[later] <= rank])]
            own = rows[ranks[rows] == rank]
            is_matched = np.isin(own, later[~is_skipped[earlier]])
            added, skipped = (own[~is_matched & each[own]] for each in (~is_skipped, is_skipped))
            comparison = FileComparison(omitted, own[is_matched], added, skipped)
            uncertain = self.dates.find_possible_versions(group.block, comparison, False)
            if not len(uncertain):
                continue
            moved = added[:0]
            if TRIP_TIME_COLUMN in group.block.columns:
                moved = self.dates.find_moved_rows(
                    group.block, TRIP_TIME_COLUMN, added, uncertain, self.comparer.list_value_keys()
                )
            if len(moved) or source.meaning is not Meaning.MERGE:
                row, earlier_row = group.pair_rows(np.r_[moved, added, skipped], uncertain)
                raise group.describe_ambiguity(
                    row,
                    earlier_row,
                    "the resident has an earlier trip that this file does not repeat, and since "
                    "trip_id is a time, the row may be that trip with a recomputed departure",
                    _NEW_TRIPS if len(moved) else _MEANINGS,
                )

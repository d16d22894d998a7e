"""Selects the distinct trips among the rows of whole residents, from all sources.

A file's rows are compared with the earlier rows of its *scope*: its batch if the host names one,
and otherwise, or with global identifiers, all trips. `identified_trips` and `unidentified_trips`
make that comparison, and stop where the result would rest on a guess.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.constraints import match_codes
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.batches import (
    inherit_batches,
    select_versions,
)
from choiceledger.importer.merging.comparison import RowComparer
from choiceledger.importer.merging.identified_trips import IdentifierChecker
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.merging.sources import (
    Mask,
    MergeReport,
    Rows,
    SourcedRows,
)
from choiceledger.importer.merging.stored_trips import STORE_NAME
from choiceledger.importer.merging.trip_dates import TripDates
from choiceledger.importer.merging.unidentified_trips import ValueMerger
from choiceledger.importer.settings import ImportSettings
from choiceledger.model.data.weights import find_varying_diaries
from choiceledger.node.store.diary_store import (
    BATCH_COLUMN,
    TRIP_ID_COLUMN,
    StoredBatch,
)


class MergedGroup(NamedTuple):
    """The rows of whole residents, with the store's columns."""

    trips: TripBlock
    superseded_rows: TripBlock


class GroupMerger:
    """is_batched says that the host has named a batch for every file."""

    def __init__(
        self,
        settings: ImportSettings,
        batches: Sequence[StoredBatch],
        is_batched: bool,
        comparer: RowComparer,
        dates: TripDates,
        report: MergeReport,
        case_variant_ids: NDArray[np.float64],
    ) -> None:
        self._settings, self._batches, self._is_batched = settings, batches, is_batched
        self._comparer, self._dates, self._report = comparer, dates, report
        self.value_merger = ValueMerger(comparer, dates, report, is_batched)
        self._checker = IdentifierChecker(
            comparer, dates, report, case_variant_ids, is_batched, settings.mapping.global_trip_ids
        )

    def merge_rows(self, group: SourcedRows) -> MergedGroup:
        """In the result, BATCH_COLUMN holds the index of a row's batch."""
        if TRIP_ID_COLUMN in group.block.columns:
            batch_indices, is_used, is_superseded = self._merge_by_identifier(group)
        else:
            batch_indices, is_used = group.batch_indices, self._merge_by_value(group)
            is_superseded = np.zeros_like(is_used)
        trips = group.select_rows(np.flatnonzero(is_used))
        self._check_resident_values(trips)
        if self._is_batched and len(self._batches) > 1:
            self._count_copies(trips)
        trips.block.columns[BATCH_COLUMN] = batch_indices[is_used].astype(np.float64)
        superseded = _encode_superseded_rows(group, batch_indices, is_superseded)
        return MergedGroup(trips.block, superseded)

    def _list_scopes(self, group: SourcedRows) -> list[Rows]:
        """Return the sets of rows that are compared with each other. Each has a file's row."""
        is_file = ~group.is_stored
        if self._is_batched and not self._settings.mapping.global_trip_ids:
            indices = np.unique(group.batch_indices[is_file])
            return [np.flatnonzero(group.batch_indices == index) for index in indices]
        if is_file.any() and group.is_stored.any() and any(b.has_global_ids for b in self._batches):
            stored = group.select_rows(rows := np.flatnonzero(group.is_stored))
            is_file[rows] = select_versions(stored, stored.batch_indices, self._batches)[0]
            return [np.flatnonzero(is_file)]
        return [np.arange(len(group))] if is_file.any() else []

    def _merge_by_identifier(self, group: SourcedRows) -> tuple[Rows, Mask, Mask]:
        """Return each row's batch, the rows that queries use, and the others that are stored."""
        batch_indices = group.batch_indices.copy()
        for rows in self._list_scopes(group):
            scope = group.select_rows(rows)
            trip_ids = self._checker.check_rows(scope)
            group.block.columns[TRIP_ID_COLUMN][rows] = scope.block.columns[TRIP_ID_COLUMN] = (
                trip_ids
            )
            if not self._is_batched and len(self._batches) > 1:
                batch_indices[rows] = inherit_batches(scope)
        is_current, is_superseded = select_versions(group, batch_indices, self._batches)
        is_used = is_current & ~group.is_skipped
        return batch_indices, is_used, is_superseded | (is_current & ~is_used)

    def _merge_by_value(self, group: SourcedRows) -> Mask:
        is_used = ~group.is_skipped
        for rows in self._list_scopes(group):
            scope = group.select_rows(rows)
            is_used[rows] = self.value_merger.merge_rows(scope)
            for key, values in scope.block.columns.items() if scope is not group else ():
                group.block.columns[key][rows] = values
        return is_used

    def _count_copies(self, trips: SourcedRows) -> None:
        """Count the rows that certainly repeat a trip of an earlier batch, as a warning."""
        comparer, dates = self._comparer, self._dates
        is_certain, keys = dates.find_dated_rows(trips.block), comparer.list_value_keys()
        keys += dates.utc_offsets
        if (trip_ids := trips.block.columns.get(TRIP_ID_COLUMN)) is not None:
            keys.append(TRIP_ID_COLUMN)
            has_unique_ids = all(each.has_unique_ids for each in trips.sources if each.path)
            if has_unique_ids and (trip_ids[~trips.is_stored] < 0).all():
                is_certain, keys = trip_ids < 0, [TRIP_ID_COLUMN]
        if (is_certain & ~trips.is_stored).any():
            trips = trips.select_rows(np.flatnonzero(is_certain))
            codes = trips.block.encode_rows(keys)
            first_batches = np.full(len(trips), len(self._batches))
            np.minimum.at(first_batches, codes, trips.batch_indices)
            is_copy = ~trips.is_stored & (first_batches[codes] < trips.batch_indices)
            self._report.copied_trip_count += int(is_copy.sum())

    def _check_resident_values(self, trips: SourcedRows) -> None:
        """Raise InputError if a per-resident column varies in a diary with a trip from a file."""
        block = trips.block
        offsets = np.flatnonzero(np.diff(block.resident_rows, prepend=-1, append=-1))
        for key, column in self._settings.definitions.items():
            if not (column.per_resident and key in block.columns):
                continue
            values = block.columns[key]
            values = np.where(match_codes(values, column.missing_values), np.nan, values)
            for index in np.flatnonzero(find_varying_diaries(offsets, values)):
                diary = slice(offsets[index], offsets[index + 1])
                if trips.is_stored[diary].all():
                    continue
                rows = (diary.start + find(values[diary]) for find in (np.nanargmin, np.nanargmax))
                locations = " and ".join(
                    f"{values[row]:.12g} in "
                    + (STORE_NAME if trips.is_stored[row] else f"{trips.locate_row(row)},")
                    for row in rows
                )
                raise InputError(
                    f"column {column.name}: one resident has {locations} but the data dictionary "
                    "declares one value per resident; correct the values, and import every file "
                    "with --replace to change stored ones"
                )


def _encode_superseded_rows(group: SourcedRows, batch_indices: Rows, selection: Mask) -> TripBlock:
    """Of a skipped row, only the identifier and the batch are stored."""
    block, is_skipped = group.block.select_rows(selection), group.is_skipped[selection]
    for key in block.columns.keys() - {TRIP_ID_COLUMN}:
        block.columns[key][is_skipped] = np.nan
    indices = batch_indices[selection]
    block.columns[BATCH_COLUMN] = np.where(is_skipped, ~indices, indices) + 0.0
    return block

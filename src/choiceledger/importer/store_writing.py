"""Writes a merger's trips as the node's next store."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from choiceledger.importer.merging.merger import TripMerger
from choiceledger.importer.roster.holdings import Declaration
from choiceledger.node.scoring.capacity import (
    FixedCapacity,
)
from choiceledger.node.store.diary_store import (
    StoredResident,
    StoreWriter,
)
from choiceledger.node.store.store_file import Holdings


def list_erased_rows(residents: Sequence[StoredResident]) -> list[int]:
    return [row for row, resident in enumerate(residents) if resident.is_erased]


def write_store(
    writer: StoreWriter,
    merger: TripMerger,
    residents: Sequence[StoredResident],
    declaration: Declaration,
    trip_capacity: FixedCapacity | None = None,
) -> tuple[NDArray[np.int64], Holdings]:
    """Return each resident's number of trips, and the store's holdings."""
    trip_counts = np.zeros(len(residents), np.int64)
    for group, superseded in merger.merge_groups():
        writer.write_row_group(len(group), group.columns.values())
        if len(superseded):
            writer.write_superseded_rows(superseded.resident_rows, superseded.columns.values())
        trip_counts += np.bincount(group.resident_rows, minlength=len(residents))
    if trip_capacity:
        trip_capacity.check_diaries(np.cumulative_sum(trip_counts, include_initial=True))
    holdings = declaration.update_holdings(
        writer.previous, residents, trip_counts.tolist(), writer.import_counter
    )
    writer.write_manifest(
        residents,
        trip_counts.tolist(),
        merger.describe_columns(),
        merger.list_ambiguous_id_parts(),
        not declaration.replace_trips
        and _keeps_diaries(writer, merger, residents, trip_counts.tolist()),
        merger.batches,
        merger.get_utc_offsets(),
        holdings,
    )
    return trip_counts, holdings


def _keeps_diaries(
    writer: StoreWriter,
    merger: TripMerger,
    residents: Sequence[StoredResident],
    trip_counts: Sequence[int],
) -> bool:
    """Return whether the previous store's residents are unchanged or erased."""
    report, stored = merger.report, merger.stored
    rows = zip(residents, trip_counts, np.diff(writer.previous.diaries.offsets), strict=False)
    return not (
        report.corrected_trip_count
        or report.removed_trip_count
        or report.has_recoded_values
        or (stored and (stored.updated_trip_count or stored.has_discarded_batches))
        or any(count != previous and not each.is_erased for each, count, previous in rows)
    )

"""Tells a trip's correction from another trip that reuses its identifier.

A finding only ever stops an import, so it may depend on all residents of a file.
"""

from collections.abc import Collection, Iterable

import numpy as np
from numpy.typing import NDArray

from choiceledger.node.inputs.relabelling import find_dated_rows
from choiceledger.node.inputs.sorter import TripBlock

# A corrected time or time zone moves a trip by less.
_MIN_OTHER_DAY_SECONDS = 15 * 3600
# Changed columns of a trip -> the number of such trips that is too many for corrections by hand.
_MIN_REWRITTEN_TRIP_COUNTS = {1: 11, 2: 3}


def compare_dates(
    group: TripBlock, earlier: NDArray[np.intp], later: NDArray[np.intp], date_keys: Iterable[str]
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which pairs of rows share a day, and which of the others are on different days."""
    is_same_day, is_other_day = np.zeros((2, len(later)), np.bool_)
    for key in date_keys:
        distances = np.abs(group.columns[key][later] - group.columns[key][earlier])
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


def is_renumbered(changed_counts: Collection[int], repeated_count: int) -> bool:
    """Return whether a file rewrites too many of the repeated_count identifiers that it repeats."""
    return any(
        sum(count >= column_count for count in changed_counts)
        >= max(trip_count, repeated_count // 2 + 1)
        for column_count, trip_count in _MIN_REWRITTEN_TRIP_COUNTS.items()
    )

"""Finds the trips without identifiers whose mode a later file has changed.

A skipped row that equals an earlier trip but for its mode may be that trip, or another day's. It is
that trip if the file holds the resident's whole diary again, or if the two share a date. A row
with another usable mode never replaces a trip, since it may be the return trip.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from choiceledger.node.inputs.sorter import TripBlock


def find_dated_rows(group: TripBlock, date_keys: Iterable[str]) -> NDArray[np.bool_]:
    """A date that is constant in a diary, such as a date of birth, tells no trips apart."""
    is_dated = np.zeros(len(group), np.bool_)
    for key in date_keys:
        has_date = np.isfinite(group.columns[key])
        residents, dates = group.resident_rows[has_date], group.columns[key][has_date]
        varying_residents = residents[1:][(np.diff(residents) == 0) & (np.diff(dates) != 0)]
        is_dated |= has_date & np.isin(group.resident_rows, varying_residents)
    return is_dated


def match_relabelled_trips(
    omitted: NDArray[np.intp],
    skipped: NDArray[np.intp],
    added: NDArray[np.intp],
    residents: NDArray[np.int64],
    attributes: NDArray[np.int64],
    is_dated: NDArray[np.bool_],
    dates: NDArray[np.int64],
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the omitted rows that one file relabels, and the file's rows that may change others.

    Args:
        omitted: the rows of the earlier trips that the file does not repeat.
        skipped: the file's skipped rows.
        added: the file's rows that repeat no earlier trip.
        residents: for every row, its resident.
        attributes: for every row, an integer that identifies its resident and its values other
            than the mode.
        dates: likewise for its resident and its dates.
    """
    omitted_attributes = attributes[omitted]
    is_matched = _count_matches(attributes[skipped], omitted_attributes) >= _count_matches(
        omitted_attributes, omitted_attributes
    )
    is_diary_repeated = ~np.isin(residents[omitted], residents[omitted[~is_matched]])
    is_removed = is_matched & (is_diary_repeated | is_dated[omitted])
    kept = omitted[~is_removed]
    # A skipped row may differ from its earlier version in any value but its date.
    is_candidate = ~is_dated[skipped] | np.isin(dates[skipped], dates[kept])
    candidates = np.append(
        skipped[is_candidate & ~np.isin(attributes[skipped], omitted_attributes[is_removed])],
        added[np.isin(attributes[added], attributes[kept])],
    )
    ordinals = count_earlier_occurrences(residents[candidates])
    return omitted[is_removed], candidates[
        ordinals < _count_matches(residents[kept], residents[candidates])
    ]


def match_equal_rows(
    codes: NDArray[np.int64], earlier: NDArray[np.intp], later: NDArray[np.intp]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the pairs of earlier and later rows with equal codes. A row is in at most one."""
    keys = [
        codes[rows] * len(codes) + count_earlier_occurrences(codes[rows])
        for rows in (earlier, later)
    ]
    _, first, second = np.intersect1d(keys[0], keys[1], assume_unique=True, return_indices=True)
    return earlier[first], later[second]


def count_earlier_occurrences(values: NDArray[np.int64]) -> NDArray[np.int64]:
    order = np.argsort(values, kind="stable")
    counts = np.empty_like(order)
    counts[order] = np.arange(len(values)) - np.searchsorted(values[order], values[order])
    return counts


def _count_matches(values: NDArray[np.int64], targets: NDArray[np.int64]) -> NDArray[np.intp]:
    return np.bincount(values, minlength=targets.max(initial=0) + 1)[targets]

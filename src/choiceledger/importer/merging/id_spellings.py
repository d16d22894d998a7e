"""Finds the trip identifiers that may be an earlier one in another spelling."""

import numpy as np
from numpy.typing import NDArray

from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.readers.identifiers import strip_spelling_codes
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN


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

"""The number of trips to which a node pads its work: all that answer times show of the diaries.

The capacity always reserves the work of one diary of the maximum length, and so leaves the node's
longest diary out. Replacing one diary by any other then changes the remaining total by at most the
length of the longest other diary. That total is rounded up at boundaries that a secret moves.
"""

import math
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.errors import ChoiceLedgerError
from choiceledger.transport.files import write_file_atomically

# An import refuses a longer diary, and a query uses no more of an older store's:
# over 5 years of 4 trips a day.
MAX_DIARY_TRIP_COUNT = 2**13
# A longer diary's arrays can exceed the CPU cache, so each further trip counts twice.
_CACHED_TRIP_COUNT = 2**11
RESERVED_TRIP_COUNT = 2 * MAX_DIARY_TRIP_COUNT - _CACHED_TRIP_COUNT
MINIMUM_TRIP_CAPACITY = 2**16
_CAPACITIES_PER_DOUBLING = 4
# The grid is geometric in the total plus this, so its boundaries are over 17,000 trips apart.
_GRID_OFFSET = 2**16 - RESERVED_TRIP_COUNT
# Tells imports the --trip-capacity of the node's latest start.
_FIXED_CAPACITY_FILE_NAME = "trip-capacity"


class CapacityError(ChoiceLedgerError):
    """The diaries exceed a limit on their trips, so answer times would show their lengths."""


def weigh_diaries(offsets: ArrayLike) -> NDArray[np.int64]:
    """Return the capacity that each diary takes, given `Diaries.offsets`."""
    trip_counts = np.minimum(np.diff(offsets), MAX_DIARY_TRIP_COUNT)
    weights: NDArray[np.int64] = trip_counts + np.maximum(trip_counts - _CACHED_TRIP_COUNT, 0)
    return weights


def compute_trip_capacity(offsets: NDArray[np.int64], dither: float) -> int:
    """Return a capacity for the diaries with these offsets. dither is a secret in [0, 1)."""
    weights = weigh_diaries(offsets)
    total = weights.sum() - weights.max(initial=0) + RESERVED_TRIP_COUNT
    origin = MINIMUM_TRIP_CAPACITY + _GRID_OFFSET
    doubling_count = math.log2((total + _GRID_OFFSET) / origin)
    level = max(0, math.ceil(_CAPACITIES_PER_DOUBLING * doubling_count + dither))
    return math.ceil(origin * math.exp2(level / _CAPACITIES_PER_DOUBLING)) - _GRID_OFFSET


def check_fixed_capacity(offsets: ArrayLike, trip_capacity: int | None) -> None:
    """Raise CapacityError if the diaries with these offsets need more than trip_capacity."""
    if trip_capacity is not None and (total := weigh_diaries(offsets).sum()) > trip_capacity:
        raise CapacityError(
            f"the diaries need a capacity of {total} trips, above --trip-capacity {trip_capacity}; "
            "start the node with a larger value, or without the option"
        )


def check_diary_lengths(resident_ids: Sequence[str], trip_counts: NDArray[np.int64]) -> None:
    """Raise CapacityError if a query could not use all of a diary."""
    if len(rows := np.flatnonzero(trip_counts > MAX_DIARY_TRIP_COUNT)):
        raise CapacityError(
            f"resident {resident_ids[rows[0]]!r} would have {trip_counts[rows[0]]:,} trips, and "
            f"{len(rows):,} in all would exceed the limit of {MAX_DIARY_TRIP_COUNT:,} per diary; "
            "check the resident_id column, or import a shorter period with --replace"
        )


def save_fixed_capacity(directory: Path, trip_capacity: int | None) -> None:
    path = directory / _FIXED_CAPACITY_FILE_NAME
    if trip_capacity is None:
        path.unlink(missing_ok=True)
    elif not path.exists() or path.read_bytes() != b"%d\n" % trip_capacity:
        write_file_atomically(path, b"%d\n" % trip_capacity)


def load_fixed_capacity(directory: Path) -> int | None:
    path = directory / _FIXED_CAPACITY_FILE_NAME
    try:
        return int(path.read_bytes())
    except FileNotFoundError:
        return None
    except ValueError:
        raise CapacityError(f"{path} is corrupt; start the node again to rewrite it") from None

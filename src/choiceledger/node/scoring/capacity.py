"""The number of trips to which a node pads its work: all that answer times show of the diaries.

The capacity is the host's --trip-capacity, or else follows from the number of residents, which is
public. No diary changes it: an import or a start is refused if the diaries would exceed it.

The nodes of a local cluster have no host who could declare one, so theirs follows the store.
"""

import contextlib
import math
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.errors import ChoiceLedgerError
from choiceledger.transport.files import write_file_atomically

# An import refuses a longer diary: over 5 years of 4 trips a day.
MAX_DIARY_TRIP_COUNT = 2**13
# A longer diary's arrays can exceed the CPU cache, so each further trip counts twice.
_CACHED_TRIP_COUNT = 2**11
RESERVED_TRIP_COUNT = 2 * MAX_DIARY_TRIP_COUNT - _CACHED_TRIP_COUNT
# The least capacity of a simulated node, and the default's minimum until release 0.2.0.
MINIMUM_TRIP_CAPACITY = 2**16
DEFAULT_TRIPS_PER_RESIDENT = 200
# Shards get equal numbers of residents, and so unequal numbers of trips.
_SHARD_MARGIN = 1.5
_INHERITED_CAPACITY_MARGIN = 1.25
_CAPACITIES_PER_DOUBLING = 4
# The grid is geometric in the total plus this, so its boundaries are over 17,000 trips apart.
_GRID_OFFSET = 2**16 - RESERVED_TRIP_COUNT
# Tells imports the `FixedCapacity` of the node's latest start.
_FIXED_CAPACITY_FILE_NAME = "trip-capacity"


class CapacityError(ChoiceLedgerError):
    """The diaries exceed a limit on their trips, so answer times would show their lengths."""


def weigh_diaries(offsets: ArrayLike) -> NDArray[np.int64]:
    """Return the capacity that each diary takes, given `Diaries.offsets`."""
    trip_counts = np.diff(offsets)
    weights: NDArray[np.int64] = trip_counts + np.maximum(trip_counts - _CACHED_TRIP_COUNT, 0)
    return weights


def compute_trip_capacity(offsets: NDArray[np.int64], dither: float) -> int:
    """Return a simulated node's capacity for these offsets. dither is a secret in [0, 1).

    It reserves one diary of the maximum length in place of the longest, and rounds the total up
    at boundaries that dither moves.
    """
    weights = weigh_diaries(offsets)
    total = weights.sum() + max(RESERVED_TRIP_COUNT - weights.max(initial=0), 0)
    origin = MINIMUM_TRIP_CAPACITY + _GRID_OFFSET
    doubling_count = math.log2((total + _GRID_OFFSET) / origin)
    level = max(0, math.ceil(_CAPACITIES_PER_DOUBLING * doubling_count + dither))
    return math.ceil(origin * math.exp2(level / _CAPACITIES_PER_DOUBLING)) - _GRID_OFFSET


class FixedCapacity(msgspec.Struct, frozen=True):
    """A capacity that no diary changes. trip_capacity is the host's, or None for the default.

    If is_inherited, `choose_fixed_capacity` has chosen trip_capacity in place of the host.
    minimum applies to the default. A node keeps that of an earlier release, since lowering it only
    where the diaries fit would show whether they do.
    """

    trip_capacity: int | None = None
    shard_count: int = 1
    is_inherited: bool = False
    minimum: int = 0

    def compute_node_capacity(self, resident_count: int) -> int:
        default = RESERVED_TRIP_COUNT + DEFAULT_TRIPS_PER_RESIDENT * resident_count
        return self.trip_capacity or max(default, self.minimum)

    def compute_shard_capacity(self, resident_count: int) -> int:
        """resident_count is the shard's. Each shard has its own reserve for one long diary."""
        if self.shard_count == 1 or self.trip_capacity is None:
            return self.compute_node_capacity(resident_count)
        return (
            math.ceil(_SHARD_MARGIN * self.trip_capacity / self.shard_count) + RESERVED_TRIP_COUNT
        )

    def check_diaries(self, offsets: ArrayLike) -> None:
        """Raise CapacityError if the diaries with these offsets, or one shard's, do not fit."""
        weights = weigh_diaries(offsets)
        shards = [weights[index :: self.shard_count] for index in range(self.shard_count)]
        capacity, total = self.compute_node_capacity(len(weights)), weights.sum()
        if any(shard.sum() > self.compute_shard_capacity(len(shard)) for shard in shards):
            total = self.shard_count * max(shard.sum() for shard in shards)
        elif total <= capacity:
            return
        limit = "--trip-capacity" if self.trip_capacity else "this node's default of"
        raise CapacityError(
            f"the diaries need a capacity of {total} trips, above {limit} {capacity}; start the "
            "node with `node run --trip-capacity TRIPS`, and a round number that will suffice "
            "until the study ends"
        )


def choose_fixed_capacity(
    directory: Path, trip_capacity: int | None, offsets: ArrayLike, has_run: bool
) -> FixedCapacity:
    """Return the capacity for a start with the option trip_capacity.

    A node that has run under an earlier release may exceed the default. It then gets a power of 2
    once, which is coarser than what its answer times have already shown, and keeps that.
    """
    if trip_capacity is None:
        with contextlib.suppress(CapacityError):  # The start rewrites a corrupt file.
            if recorded := load_fixed_capacity(directory):
                if recorded.is_inherited:
                    return FixedCapacity(recorded.trip_capacity, is_inherited=True)
                return FixedCapacity(minimum=recorded.minimum)
        weights = weigh_diaries(offsets)
        total = int(_INHERITED_CAPACITY_MARGIN * weights.sum())
        # A node just below the default could have a shard above it.
        default = FixedCapacity().compute_node_capacity(len(weights))
        limit = max(MINIMUM_TRIP_CAPACITY, default - RESERVED_TRIP_COUNT)
        if has_run and weights.sum() > limit:
            return FixedCapacity(1 << total.bit_length(), is_inherited=True)
        return FixedCapacity(minimum=MINIMUM_TRIP_CAPACITY * has_run)
    return FixedCapacity(trip_capacity)


def check_diary_lengths(resident_ids: Sequence[str], trip_counts: NDArray[np.int64]) -> None:
    """Raise CapacityError if a diary exceeds the work that a query reserves for one."""
    if len(rows := np.flatnonzero(trip_counts > MAX_DIARY_TRIP_COUNT)):
        raise CapacityError(
            f"resident {resident_ids[rows[0]]!r} would have {trip_counts[rows[0]]:,} trips, and "
            f"{len(rows):,} in all would exceed the limit of {MAX_DIARY_TRIP_COUNT:,} per diary; "
            "check the resident_id column, or import a shorter period with --replace"
        )


def save_fixed_capacity(directory: Path, capacity: FixedCapacity | None) -> None:
    path, content = directory / _FIXED_CAPACITY_FILE_NAME, msgspec.json.encode(capacity)
    if capacity is None:
        path.unlink(missing_ok=True)
    elif not path.exists() or path.read_bytes() != content:
        write_file_atomically(path, content)


def load_fixed_capacity(directory: Path) -> FixedCapacity | None:
    """Return None for a node that has never started, or is simulated."""
    path = directory / _FIXED_CAPACITY_FILE_NAME
    try:
        if (content := path.read_bytes()).strip().isdigit():  # As earlier releases wrote it.
            return FixedCapacity(int(content))
        fields = msgspec.json.decode(content, type=dict)
        return msgspec.convert({"minimum": MINIMUM_TRIP_CAPACITY} | fields, FixedCapacity)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError:
        raise CapacityError(f"{path} is corrupt; start the node again to rewrite it") from None

"""The in-memory form of a set of trip diaries."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

# The labels that the importer stores as numbers.
BOOLEAN_LABELS = {"true": 1.0, "yes": 1.0, "false": 0.0, "no": 0.0}


@dataclass(frozen=True)
class Diaries:
    """Trips grouped by resident. A resident's position in `offsets` is that resident's row.

    Attributes:
        offsets: shape (resident_count + 1,). Row r owns trips offsets[r]:offsets[r + 1].
        columns: one array of shape (trip_count,) per column, NaN where a value is missing. The
            mapping may load a column on each access.
        labels: for each text column, the labels that the values in `columns` index.
    """

    offsets: NDArray[np.int64]
    columns: Mapping[str, NDArray[np.float64]]
    labels: Mapping[str, tuple[str, ...]] = field(default_factory=dict)

    @property
    def resident_count(self) -> int:
        return len(self.offsets) - 1

    @property
    def trip_count(self) -> int:
        return int(self.offsets[-1])

    def select_offsets(self, is_selected: NDArray[np.bool]) -> NDArray[np.int64]:
        """Return the residents' offsets among the trips for which is_selected is true."""
        return np.cumulative_sum(is_selected.astype(np.int64), include_initial=True)[self.offsets]

    def select_residents(self, rows: NDArray[np.int64]) -> "Diaries":
        """Return copies of the diaries in rows, in that order."""
        starts, trip_counts = self.offsets[rows], self.offsets[rows + 1] - self.offsets[rows]
        offsets = np.cumulative_sum(trip_counts, include_initial=True)
        trips = np.arange(offsets[-1]) + np.repeat(starts - offsets[:-1], trip_counts)
        columns = {name: values[trips] for name, values in self.columns.items()}
        return Diaries(offsets, columns, self.labels)

    def sum_by_resident(self, values: NDArray[np.number | np.bool]) -> NDArray[np.float64]:
        """Reduce values, shape (..., trip_count), to shape (..., resident_count)."""
        return reduce_by_resident(np.add, self.offsets, values)


def reduce_by_resident(
    ufunc: np.ufunc, offsets: NDArray[np.int64], values: NDArray[np.number | np.bool]
) -> NDArray[np.float64]:
    """Reduce the last axis of values over each resident's trips. An empty diary gives 0."""
    has_trips = np.diff(offsets) > 0
    results = np.zeros((*values.shape[:-1], len(has_trips)))
    results[..., has_trips] = ufunc.reduceat(values, offsets[:-1][has_trips], -1, np.float64)
    return results

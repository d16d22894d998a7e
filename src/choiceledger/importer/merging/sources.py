"""The origin of each row of a merge, and what a merge finds."""

import enum
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.importer.errors import AmbiguousTripsError
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN

Rows = NDArray[np.intp]
Mask = NDArray[np.bool_]


class Meaning(enum.Enum):
    """What the host declares about a file's rows. The values are keys of the mapping file."""

    UNDECLARED = ""
    APPEND = "append"
    MERGE = "merge"


@dataclass
class Source:
    """One batch of the store, or one file.

    Attributes:
        path: None for stored trips.
        is_known: whether the file was imported before, and is unmodified.
        has_unique_ids: whether each hashed identifier is a UUID or includes a date.
        has_timed_ids: whether an identifier includes a time of day, which an app may recompute.
        has_verbatim_ids: whether the mapping lists a part of the identifier under text.
    """

    batch_index: int
    batch_name: str
    path: Path | None = None
    meaning: Meaning = Meaning.UNDECLARED
    is_known: bool = False
    has_unique_ids: bool = False
    has_timed_ids: bool = False
    has_verbatim_ids: bool = False

    def __str__(self) -> str:
        return str(self.path or "the store")


@dataclass(frozen=True)
class SourcedRows:
    """Rows of whole residents, sorted by resident.

    Attributes:
        source_indices: each row's index in sources, which is ordered from oldest to newest.
        is_skipped: whether the row names a trip that its source leaves out.
    """

    block: TripBlock
    sources: list[Source]
    source_indices: Rows
    is_skipped: Mask

    def __len__(self) -> int:
        return len(self.block)

    @cached_property
    def is_stored(self) -> Mask:
        return np.array([each.path is None for each in self.sources])[self.source_indices]

    @cached_property
    def batch_indices(self) -> Rows:
        return np.array([each.batch_index for each in self.sources])[self.source_indices]

    @cached_property
    def ranks(self) -> Rows:
        """0 for a stored row, and otherwise a number that grows with the position of its file."""
        return np.where(self.is_stored, 0, self.source_indices + 1)

    def select_rows(self, rows: Rows) -> "SourcedRows":
        """rows must be ascending."""
        if len(rows) == len(self):
            return self
        return replace(
            self,
            block=self.block.select_rows(rows),
            source_indices=self.source_indices[rows],
            is_skipped=self.is_skipped[rows],
        )

    def list_files(self) -> list[tuple[Source, Rows]]:
        """Return each file with its rows, oldest first."""
        return [
            (self.sources[index], np.flatnonzero(self.source_indices == index))
            for index in np.unique(self.source_indices[~self.is_stored]).tolist()
        ]

    def sort_versions(self, batch_indices: Rows | None = None) -> tuple[Rows, Mask]:
        """Return the rows by resident, identifier, batch and age, and which begin another trip.

        Within a file, a skipped row with a negative row number precedes the usable ones.
        """
        residents, trip_ids = self.block.resident_rows, self.block.columns[TRIP_ID_COLUMN]
        ages = self.source_indices
        if batch_indices is not None:
            ages = ages + batch_indices * len(self.sources)
        order = np.lexsort((self.block.row_numbers, ages, trip_ids, residents))
        is_first = np.diff(residents[order], prepend=-1) != 0
        return order, is_first | (np.diff(trip_ids[order], prepend=np.nan) != 0)

    def pair_rows(self, rows: Rows, earlier: Rows) -> tuple[np.intp, np.intp]:
        """Return the first of rows whose resident has one of earlier, and the latest of those."""
        residents = self.block.resident_rows
        row = rows[np.isin(residents[rows], residents[earlier]).argmax()]
        return row, earlier[residents[earlier] == residents[row]].max()

    def get_source(self, row: int | np.intp) -> Source:
        return self.sources[int(self.source_indices[row])]

    def locate_row(self, row: int | np.intp) -> str:
        return f"{self.get_source(row)}, row {abs(self.block.row_numbers[row])}"

    def describe_ambiguity(
        self, row: int | np.intp, earlier_row: int | np.intp, finding: str, meanings: dict[str, str]
    ) -> AmbiguousTripsError:
        """Return the error for a row that may or may not be the trip at earlier_row."""
        earlier = self.get_source(earlier_row)
        return AmbiguousTripsError(
            f"{self.locate_row(row)}: {finding}",
            meanings,
            None if earlier.path else earlier.batch_name,
        )


@dataclass
class MergeReport:
    """What the files of one import did to earlier trips.

    Attributes:
        new_trip_count: the trips that only the files have.
        corrected_trip_count: the rows that replace other values of a trip.
        removed_trip_count: the stored trips whose latest version is skipped.
        ambiguous_trip_count: the rows of merged files that may relabel a trip that is kept.
        copied_trip_count: the dated or uniquely identified rows that another batch has too.
        has_recoded_values: whether a repeat changes a stored value between a code and a blank.
        overriding_paths: pairs of files of which the second changes a trip of the first.
    """

    new_trip_count: int = 0
    corrected_trip_count: int = 0
    removed_trip_count: int = 0
    ambiguous_trip_count: int = 0
    copied_trip_count: int = 0
    has_recoded_values: bool = False
    overriding_paths: set[tuple[Path, Path]] = field(default_factory=set)

    def record_overrides(self, group: SourcedRows, earlier: Rows, later: Rows) -> None:
        pairs = zip(
            *(group.source_indices[rows].tolist() for rows in (earlier, later)), strict=True
        )
        for first, second in set(pairs):
            first_path, second_path = group.sources[first].path, group.sources[second].path
            if first != second and first_path and second_path:
                self.overriding_paths.add((first_path, second_path))

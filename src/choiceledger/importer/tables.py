"""Reads diary files into memory, by the same rules as an import."""

from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.importer.merging.merger import TripMerger
from choiceledger.importer.settings import ImportSettings
from choiceledger.importer.validation.profiles import FileProfile
from choiceledger.model.data.diaries import Diaries
from choiceledger.node.store.diary_store import create_diaries


@dataclass(frozen=True)
class DiaryTable:
    """The merged content of some files. resident_ids are in order of appearance.

    overridden_trip_count is the number of trips that a later row corrected.
    """

    resident_ids: list[str]
    diaries: Diaries
    profiles: list[FileProfile]
    skipped_counts: dict[str, int]
    overridden_trip_count: int


class _ResidentRows(dict[str, int]):
    """Numbers residents in order of appearance."""

    def __missing__(self, resident_id: str) -> int:
        return self.setdefault(resident_id, len(self))


def read_table(settings: ImportSettings, paths: Iterable[Path]) -> DiaryTable:
    """Return the columns in settings.checked_keys, or all, or raise InputError."""
    resident_rows = _ResidentRows()
    with TripMerger(settings) as merger:
        profiles, batch_names = [], dict[Path, str]()
        for path in paths:
            name = batch_names.setdefault(path.resolve(), str(len(batch_names)))
            batch_name = name if settings.mapping.batch_per_file else None
            profiles.append(merger.add_file(path, resident_rows.__getitem__, batch_name))
        columns = [each for each in merger.describe_columns() if settings.is_checked(each.name)]
        arrays = [np.empty(merger.row_count) for _ in columns]
        trip_counts = np.zeros(len(resident_rows), np.int64)
        trip_count = 0
        for group, _ in merger.merge_groups():
            for column, values in zip(columns, arrays, strict=True):
                values[trip_count : trip_count + len(group)] = group.columns[
                    compute_name_key(column.name)
                ]
            trip_counts += np.bincount(group.resident_rows, minlength=len(trip_counts))
            trip_count += len(group)
    diaries = create_diaries(trip_counts.tolist(), columns, lambda at: arrays[at][:trip_count])
    corrected_count = merger.report.corrected_trip_count
    return DiaryTable(
        list(resident_rows), diaries, profiles, merger.skipped_counts, corrected_count
    )


def profile_file(settings: ImportSettings, path: Path) -> FileProfile:
    """Read a file without keeping its trips, or raise InputError."""
    with TripMerger(settings) as merger:
        return merger.add_file(path, _ResidentRows().__getitem__)

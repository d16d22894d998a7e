"""Reads diary and residents files into memory, by the same rules as an import."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np

from choiceledger.model.diaries import Diaries
from choiceledger.node.inputs.mapping import POPULATION_MAPPING, DiaryMapping
from choiceledger.node.inputs.merger import TripMerger
from choiceledger.node.inputs.resident_files import read_residents
from choiceledger.node.store import create_diaries

__all__ = ["read_diaries", "read_residents"]


def read_diaries(
    paths: Iterable[Path], mapping: DiaryMapping | None = None
) -> tuple[list[str], Diaries]:
    """Return resident identifiers in order of appearance and their diaries, or raise InputError."""
    resident_rows: dict[str, int] = {}
    with TripMerger() as merger:
        merger.add_files(
            paths,
            mapping or POPULATION_MAPPING,
            lambda resident_id: resident_rows.setdefault(resident_id, len(resident_rows)),
        )
        columns = merger.describe_columns()
        values = np.empty((len(columns), merger.input_trip_count))
        trip_counts = np.zeros(len(resident_rows), np.int64)
        trip_count = 0
        for group in merger.read_groups():
            values[:, trip_count : trip_count + len(group)] = list(group.columns.values())
            trip_counts += np.bincount(group.resident_rows, minlength=len(trip_counts))
            trip_count += len(group)
    diaries = create_diaries(trip_counts.tolist(), columns, values[:, :trip_count].__getitem__)
    return list(resident_rows), diaries

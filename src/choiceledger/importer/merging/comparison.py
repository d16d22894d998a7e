"""Compares the values of rows, without differences of spelling or of a code declared later."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.constraints import match_codes
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.merging.sources import Rows, SourcedRows
from choiceledger.importer.readers.mapping import CHOICE_COLUMN
from choiceledger.importer.readers.values import ColumnEncoder
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN


@dataclass(frozen=True)
class RowComparer:
    """All mappings are by stored key.

    Attributes:
        encoders: those of the compared columns.
        attribute_keys: the columns that come from the residents' attributes.
        missing_codes: the numbers that the mapping file declares as missing.
        missing_label_indices: likewise for labels.
    """

    encoders: Mapping[str, ColumnEncoder]
    attribute_keys: Collection[str]
    missing_codes: Mapping[str, list[float]]
    missing_label_indices: Mapping[str, list[int]]

    def list_value_keys(self) -> list[str]:
        return [key for key in self.encoders if key != TRIP_ID_COLUMN]

    def list_trip_keys(self) -> list[str]:
        """Return the columns that describe a trip itself, other than its mode."""
        other_keys = {CHOICE_COLUMN, *self.attribute_keys}
        return [key for key in self.list_value_keys() if key not in other_keys]

    def list_recoded_keys(self) -> set[str]:
        return self.encoders.keys() & {*self.missing_codes, *self.missing_label_indices}

    def normalize_values(self, group: SourcedRows) -> SourcedRows:
        """Return group with equal numbers for equal values."""
        original = group.block.columns
        columns = original | {
            key: encoder.unify_spellings(original[key]) for key, encoder in self.encoders.items()
        }
        for key, codes in self.missing_codes.items():
            if key in self.encoders and self.encoders[key].kind == "number":
                is_code = match_codes(columns[key], codes) & group.is_stored
                columns[key] = np.where(is_code, np.nan, columns[key])
        for key, label_indices in self.missing_label_indices.items():
            columns[key] = np.where(np.isin(original[key], label_indices), np.nan, columns[key])
        return replace(group, block=replace(group.block, columns=columns))

    def has_recoded_values(self, original: TripBlock, stored: Rows, later: Rows) -> bool:
        """Return whether a value changes between a code and a blank in these pairs of rows."""
        return any(
            (np.isnan(values[stored]) != np.isnan(values[later])).any()
            for values in map(original.columns.__getitem__, self.list_recoded_keys())
        )


def match_equal_rows(codes: NDArray[np.int64], earlier: Rows, later: Rows) -> tuple[Rows, Rows]:
    """Return the pairs of earlier and later rows with equal codes. A row is in at most one."""
    keys = [
        codes[rows] * len(codes) + _count_earlier_occurrences(codes[rows])
        for rows in (earlier, later)
    ]
    _, first, second = np.intersect1d(keys[0], keys[1], assume_unique=True, return_indices=True)
    return earlier[first], later[second]


def _count_earlier_occurrences(values: NDArray[np.int64]) -> Rows:
    order = np.argsort(values, kind="stable")
    counts = np.empty_like(order)
    counts[order] = np.arange(len(values)) - np.searchsorted(values[order], values[order])
    return counts

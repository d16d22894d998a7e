"""Encodes the trip identifiers of one diary file."""

import functools
import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.naming import (
    compute_column_key,
)
from choiceledger.importer.diaries.context import ImportContext
from choiceledger.importer.readers.cells import Cells
from choiceledger.importer.readers.identifiers import (
    SERIAL_NUMBER,
    IdentifierPart,
    encode_trip_id,
    list_case_variants,
    list_former_paddings,
    parse_identifier,
    parse_trip_id_part,
)
from choiceledger.importer.readers.mapping import DEPARTURE_COLUMNS, list_names
from choiceledger.importer.readers.table_files import Batch, TableFile
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN, TRIP_TIME_COLUMN

_DIGITS = r"^[\s\p{Z}\"]*\p{Nd}[\p{Nd}.,e+]*[\s\p{Z}\"]*$"


class TripIdEncoder:
    """Call encode_ids for each batch. The attributes describe the identifiers read so far.

    Attributes:
        keys: the source keys of the identifier's parts; none if the file has no identifier.
        is_verbatim: whether the mapping lists a part of the identifier under text.
        is_reusable: whether a hashed identifier neither has a date nor is a generated code.
        is_timed: whether an identifier includes a departure or another time of day.
        former_ids: arrays of shape (3, count): a resident row, the hash of an identifier as it is
            spelled, which older stores hold, and the different hash that is stored now.
        case_variant_ids: arrays of shape (3, count): a resident row, the hash of an identifier in
            another letter case, and its own hash. Empty if is_verbatim.
    """

    def __init__(self, table: TableFile, context: ImportContext) -> None:
        self._path, self._context, mapping = table.path, context, context.settings.mapping
        kept_keys = table.column_names.keys() - map(compute_column_key, mapping.ignore)
        default_names = [TRIP_ID_COLUMN] if TRIP_ID_COLUMN in kept_keys else []
        self.keys = table.find_keys(list_names(mapping.trip_id or default_names))
        self.is_verbatim = not set(self.keys).isdisjoint(table.find_keys(mapping.text))
        self.is_reusable = False
        self.is_timed = not DEPARTURE_COLUMNS.isdisjoint(self.keys)
        self.former_ids: list[NDArray[np.float64]] = []
        self.case_variant_ids: list[NDArray[np.float64]] = []

    def encode_ids(
        self, batch: Batch, resident_rows: NDArray[np.int64]
    ) -> dict[str, NDArray[np.float64]]:
        """Return TRIP_ID_COLUMN, and TRIP_TIME_COLUMN if an identifier has a date and a time."""
        columns = [batch.get_cells(key) for key in self.keys]
        is_compared = bool(self._context.stored_hashes)
        if is_compared and any(cells.has_match(_DIGITS) for cells in columns):
            self._record_former_paddings(columns, resident_rows)
        # Nearly every cell is distinct, so a Python call for each would dominate the import.
        if len(columns) == 1 and (numbers := columns[0].cast_matching(SERIAL_NUMBER)) is not None:
            return {TRIP_ID_COLUMN: numbers}

        # A plain date may replace an earlier identifier's time. A phone file has times either way.
        follows_timed_ids = self._context.encoders[TRIP_TIME_COLUMN].kind is not None
        follows_timed_ids &= self._context.settings.network is None

        @functools.cache
        def encode_parts(*parts: IdentifierPart) -> tuple[float, ...]:
            """Return the hash as spelled, the stored hash, the time, and the case variants."""
            spellings, texts, _, _, are_unique = zip(*parts, strict=True)
            self.is_reusable = self.is_reusable or not any(are_unique)
            dates = [part.date_seconds for part in parts if part.date_seconds is not None]
            clocks = [part.clock_seconds for part in parts if part.clock_seconds is not None]
            self.is_timed = self.is_timed or bool(clocks or (dates and follows_timed_ids))
            seconds = dates[0] + sum(clocks[:1]) if dates else math.nan
            is_caseless = self.is_verbatim or len(dates) == len(parts)
            variants = map(encode_trip_id, [] if is_caseless else list_case_variants(texts))
            former = encode_trip_id(spellings) if is_compared else math.nan
            return former, encode_trip_id(texts), seconds, *variants

        codes = list(
            map(encode_parts, *(each.parse_values(parse_trip_id_part) for each in columns))
        )
        *hashes, times = np.array([each[:3] for each in codes], np.float64).reshape(-1, 3).T
        table = np.vstack([resident_rows, *hashes])
        variant_rows = [
            (row, variant, each[1])
            for row, each in zip(resident_rows.tolist(), codes, strict=True)
            for variant in each[3:]
        ]
        self.case_variant_ids.append(np.array(variant_rows, np.float64).reshape(-1, 3).T)
        if is_compared:
            self.former_ids.append(table[:, table[1] != table[2]])
        encoded = {TRIP_ID_COLUMN: np.array(table[2], np.float64)}
        if self.is_timed and not np.isnan(times).all():
            encoded[TRIP_TIME_COLUMN] = self.encode_times(TRIP_TIME_COLUMN, times.copy())
        return encoded

    def encode_times(self, key: str, seconds: NDArray[np.float64]) -> NDArray[np.float64]:
        return self._context.encoders[key].recode_values(seconds, "time", (), str(self._path))

    def _record_former_paddings(
        self, columns: Iterable[Cells], resident_rows: NDArray[np.int64]
    ) -> None:
        @functools.cache
        def list_pairs(*parts: str) -> list[tuple[int, float]]:
            return list_former_paddings(parts, self._context.stored_hashes)

        pairs = map(list_pairs, *(cells.parse_values(parse_identifier) for cells in columns))
        rows = [
            (row, *pair)
            for row, each in zip(resident_rows.tolist(), pairs, strict=True)
            for pair in each
            if pair[0] != pair[1]
        ]
        self.former_ids.append(np.array(rows, np.float64).reshape(-1, 3).T)

"""Reads trips that have only a chosen mode, coordinates and a time, and adds the skims' values."""

import dataclasses
import datetime
import math
import re
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from choiceledger.dictionary.errors import suggest_name
from choiceledger.dictionary.naming import compute_column_key, format_label
from choiceledger.importer.diaries.context import ImportContext
from choiceledger.importer.diaries.skipped_trips import UNKNOWN_MODE_CAUSE
from choiceledger.importer.diaries.wide_format import WideDiaryFile
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.readers.cells import Cells
from choiceledger.importer.readers.mapping import CHOICE_COLUMN, Locations, list_names
from choiceledger.importer.readers.table_files import Batch
from choiceledger.importer.readers.time_forms import check_unrounded_time, parse_duration
from choiceledger.importer.readers.values import (
    DAY_SECONDS,
    ColumnEncoder,
    ValueParser,
    parse_time,
    parse_time_of_day,
)
from choiceledger.node.store.diary_store import DEPARTURE_COLUMN, TRIP_TIME_COLUMN

if TYPE_CHECKING:
    from choiceledger.importer.skims.network import Network

PERIOD_COLUMN = "period"
OUTSIDE_ZONES_CAUSE = "no location in the zones"
NO_PATH_CAUSE = "chosen mode has no path in the skims"

_PAIR_PATTERN = (
    r"^\s*[(\[]?\s*(?P<longitude>[^\s,()\[\]]+)[\s,]+(?P<latitude>[^\s,()\[\]]+)[\s)\]]*$"
)
# Seconds since 1970 for the years 1973 to 2286; milliseconds and serial dates lie outside.
_TIMESTAMP_RANGE = (1e8, 1e10)
# An offset without a date cannot be converted to a zone that has daylight saving time.
_LOCAL_TIME = re.compile(r"\d\d?(?::\d\d){1,2}(?: ?[AP]M)?", re.IGNORECASE)
_EPOCH_ORDINAL = datetime.date(1970, 1, 1).toordinal()
_TIME_ERROR = (
    "{!r} is not a time such as 2027-12-31T08:15:00, or seconds since 1970; give any other form "
    "under [times] in the mapping file"
)
# Well-known text, by which end of a line or of several points is taken. A height is ignored.
_WKT_START = r"(?is)^\s*(?:SRID=4326;)?(?:POINT|MULTIPOINT|LINESTRING) ?(?:ZM?|M)?\s*\("
_WKT_POINT = r"[\s(]*([^\s,()]+)\s+([^\s,()]+)[^,()]*"
_WKT_PATTERNS = (
    rf"{_WKT_START}{_WKT_POINT}.*\)\s*$",
    rf"{_WKT_START}(?:.*,)?{_WKT_POINT}[\s)]*\)\s*$",
)
_EMPTY_WKT = r"(?i)^\s*(?:POINT|MULTIPOINT|LINESTRING)[ ZM]+EMPTY\s*$"


class PhoneDiaryFile(WideDiaryFile):
    """Stores each mode's attributes and availability, and the period; no location.

    It also stores what later imports need to recognize a trip: the departure, or only its date if
    the trip has an identifier other than that.
    """

    def __init__(self, path: Path, context: ImportContext, network: "Network") -> None:
        self._network = network
        self._locations = locations = context.settings.mapping.locations or Locations()
        self._point_names = locations.origin, locations.destination
        self._has_periods = len(network.period_names) > 1
        coordinate_names = [*list_names(locations.origin), *list_names(locations.destination)]
        super().__init__(path, context, coordinate_names)
        if set(self.table.find_keys(coordinate_names)) & set(self.source_keys.values()):
            raise InputError("coordinates are not stored; remove them from [columns]")
        if self._has_periods:
            self.table.require_columns([locations.departure])
            self.add_column(PERIOD_COLUMN, network.path)
        if CHOICE_COLUMN not in self.source_keys:
            self.table.require_columns([CHOICE_COLUMN])
        for mode, names in network.mode_columns.items():
            for name in (*names.values(), f"available_{mode}"):
                self.add_column(name, network.path)
        self.omit_undefined_columns(self.source_paths)
        self._departure_key = compute_column_key(locations.departure)
        # Earlier releases stored no departures, and their trips must still equal their rows.
        is_compatible = not context.earlier_keys or DEPARTURE_COLUMN in context.earlier_keys
        is_stored = self._departure_key in self.source_keys.values()
        is_ignored = self._departure_key in map(compute_column_key, self.mapping.ignore)
        if is_compatible and not (self.trip_ids.keys or is_stored or is_ignored):
            self.column_names[DEPARTURE_COLUMN] = DEPARTURE_COLUMN
        self.trip_ids.is_timed = self.trip_ids.is_timed or self._departure_key in self.trip_ids.keys
        self._stores_trip_times = bool(self.trip_ids.keys) and not (is_stored or is_ignored)
        self._stores_trip_times &= self._departure_key in self.table.column_names

    def add_trip_times(self, batch: Batch, block: TripBlock) -> None:
        if DEPARTURE_COLUMN in self.column_names:
            block.columns[DEPARTURE_COLUMN] = self._encode_departures(batch, DEPARTURE_COLUMN, 60)
        elif self._stores_trip_times and TRIP_TIME_COLUMN not in block.columns:
            step_seconds = 1 if self.trip_ids.is_timed else DAY_SECONDS
            block.columns[TRIP_TIME_COLUMN] = self._encode_departures(
                batch, TRIP_TIME_COLUMN, step_seconds
            )

    def read_blocks(self) -> Iterator[TripBlock]:
        network, located_count = self._network, 0
        for batch, block in self.encode_batches():
            points = [self._parse_coordinates(batch, end) for end in range(2)]
            origins, destinations = map(network.zones.locate_points, points)
            is_located = (origins >= 0) & (destinations >= 0)
            is_blank = np.isnan(np.hstack(points).sum(axis=1))
            for row_number in block.row_numbers[is_blank][:1]:
                example = f"{self.table.path}, row {row_number}: a coordinate is missing"
                self.skip_trips(block, is_blank, "missing coordinates", example)
            self.skip_trips(block, ~is_located & ~is_blank, OUTSIDE_ZONES_CAUSE)
            origins, destinations = origins[is_located], destinations[is_located]
            batch, block = batch.select_rows(is_located), block.select_rows(is_located)
            located_count += len(block)
            periods = np.zeros(len(block), np.int64)
            is_complete = np.ones(len(block), np.bool_)
            if self._has_periods:
                cells = batch.get_cells(self._departure_key)
                cells.check_exact_integers("a time")
                seconds = cells.parse_numbers(lambda text: self._parse_departure(text, self.parser))
                is_complete = ~np.isnan(seconds)
                for index in np.flatnonzero(~is_complete)[:1]:
                    example = f"{cells.locate_cell(index)}: the time is missing"
                    self.skip_trips(block, ~is_complete, f"missing {cells.column_name}", example)
                periods = network.find_periods(seconds)
                block.columns[PERIOD_COLUMN] = self.context.encoders[PERIOD_COLUMN].recode_values(
                    periods.astype(np.float64), "text", network.period_names, str(network.path)
                )
            columns = network.lookup_trips(periods, origins, destinations)
            for key, values in columns.items():
                encoder = self.context.encoders[key]
                block.columns[key] = encoder.recode_values(values, "number", (), str(network.path))
            for mode, names in network.mode_columns.items():
                for key in map(compute_column_key, names.values()):
                    is_available = columns[compute_column_key(f"available_{mode}")] == 1
                    is_missing = np.isnan(columns[key]) & is_available & is_complete
                    if is_missing.any() and self._requires_skim(key):
                        index = is_missing.argmax()
                        pair = network.describe_pair(origins[index], destinations[index])
                        example = (
                            f"{network.path}: {key} is missing {pair}, where {mode} has a path"
                        )
                        self.skip_trips(block, is_missing, f"missing {key} in the skims", example)
                        is_complete &= ~is_missing
            if not is_complete.all():
                batch, block = batch.select_rows(is_complete), block.select_rows(is_complete)
            yield block.select_rows(self._find_feasible_trips(batch, block))
        if self.skipped.counts[OUTSIDE_ZONES_CAUSE] and not located_count:
            raise InputError(
                f"{self.table.path}: no trip lies within the zones of {network.zones.path}; under "
                "[locations] in the mapping file, longitude comes before latitude"
            )

    def encode_skipped_rows(self, batch: Batch) -> dict[str, NDArray[np.float64]]:
        network, columns = self._network, super().encode_skipped_rows(batch)
        origins, destinations = (
            network.zones.locate_points(self._parse_skipped_coordinates(batch, end))
            for end in range(2)
        )
        is_known, periods = (origins >= 0) & (destinations >= 0), np.zeros_like(origins)
        if self._has_periods:
            seconds = batch.get_cells(self._departure_key).parse_numbers(
                lambda text: self._parse_departure(text, self.columns.create_parser()),
                fallback=math.nan,
            )
            periods = network.find_periods(seconds)
            is_known &= ~np.isnan(seconds)
            find_value = self.context.encoders[PERIOD_COLUMN].find_stored_value
            columns[PERIOD_COLUMN] = np.take(list(map(find_value, network.period_names)), periods)
        skims = network.lookup_trips(periods, origins * is_known, destinations * is_known)
        return columns | {key: np.where(is_known, values, np.inf) for key, values in skims.items()}

    def _encode_departures(self, batch: Batch, key: str, step_seconds: int) -> NDArray[np.float64]:
        """Return the local departures, rounded down, with NaN for one without a date.

        In local time, a date without a time is a multiple of a day, as in other files. A
        spreadsheet drops the seconds when it saves the file.
        """
        offsets = set()

        def parse_cell(text: str) -> float:
            if self.parser.is_missing(text):
                return math.nan
            seconds, offset = self._parse_local_time(text)
            if key == DEPARTURE_COLUMN:
                offsets.add(offset)
            else:
                seconds += offset
            return seconds - seconds % step_seconds

        seconds = np.full(len(batch.row_numbers), np.nan)
        if self._departure_key in self.table.column_names:
            seconds = batch.get_cells(self._departure_key).parse_numbers(parse_cell, math.nan)
        self.context.encoders[key].observe_utc_offsets(*offsets)
        return self.trip_ids.encode_times(key, seconds)

    def _parse_skipped_coordinates(self, batch: Batch, end: int) -> NDArray[np.float64]:
        """Read each cell by itself, with NaN for an invalid one."""
        names = self._point_names[end]
        parts = [batch.get_cells(compute_column_key(name)) for name in list_names(names)]

        def parse_cell(text: str) -> float:
            parser = (
                ValueParser(None, ".") if isinstance(names, str) else self.columns.create_parser()
            )
            return value if isinstance(value := parser.parse_value(text), float) else math.nan

        if len(parts) == 1:
            parts = self._split_pairs(parts[0], end, is_skipped=True)
        return np.column_stack([cells.parse_numbers(parse_cell, math.nan) for cells in parts])

    def _requires_skim(self, key: str) -> bool:
        is_stored = key in self.column_names and self.context.settings.is_checked(key)
        return is_stored and self.columns.requires_value(key, default=True)

    def _find_feasible_trips(self, batch: Batch, block: TripBlock) -> NDArray[np.bool_]:
        """Return where the chosen mode has a path, and count the other trips."""
        choices = block.columns[CHOICE_COLUMN]
        labels = self.context.encoders[CHOICE_COLUMN].describe_column(CHOICE_COLUMN).labels
        is_feasible = np.zeros(len(block), np.bool_)
        for choice in np.unique(choices).tolist():
            mode = labels[int(choice)] if labels else format_label(choice)
            is_chosen, key = choices == choice, compute_column_key(f"available_{mode}")
            if key in block.columns:
                is_feasible |= is_chosen & (block.columns[key] == 1)
                self.skip_trips(block, is_chosen & ~is_feasible, NO_PATH_CAUSE)
            elif self.mapping.unknown_modes == "skip":
                self.skip_trips(block, is_chosen, UNKNOWN_MODE_CAUSE, is_withdrawn=True)
            else:
                cells = batch.get_cells(self.source_keys[CHOICE_COLUMN])
                raise InputError(
                    f"{cells.locate_cell(is_chosen.argmax())}: the skims have no mode {mode!r}"
                    f"{suggest_name(mode, self._network.mode_columns)}; list every mode under "
                    '[modes] in the mapping file, or set unknown_modes = "skip"'
                )
        return is_feasible

    def _parse_coordinates(self, batch: Batch, end: int) -> NDArray[np.float64]:
        """Return shape (row_count, 2): longitude and latitude, or NaN where one is missing.

        end is 0 for the origin, and 1 for the destination.
        """
        names = self._point_names[end]
        parts = [batch.get_cells(compute_column_key(name)) for name in list_names(names)]
        parser = self.parser
        if len(parts) == 1:
            parts, parser = self._split_pairs(parts[0], end), ValueParser(None, ".")
        columns = []
        for cells, noun, limit in zip(parts, ("longitude", "latitude"), (180, 90), strict=True):
            encoder = ColumnEncoder()
            columns.append(values := encoder.encode_cells(cells, parser))
            is_invalid = np.abs(values) > (limit if encoder.kind == "number" else -1)
            if is_invalid.any():
                raise InputError(
                    f"{cells.locate_cell(is_invalid.argmax())}: expected a {noun} in degrees; "
                    "under [locations] in the mapping file, longitude comes before latitude"
                )
        return np.column_stack(columns)

    def _split_pairs(self, cells: Cells, end: int, is_skipped: bool = False) -> list[Cells]:
        texts = cells.values
        if pa.types.is_list(texts.type):
            texts = pc.binary_join(texts.cast(pa.list_(pa.string())), ",")
        elif not pa.types.is_string(texts.type):
            texts = pa.array(cells.parse_values(str), pa.string())
        if pc.match_substring_regex(texts, "(?i)^\\s*[LMPS]").true_count:
            texts = pc.replace_substring_regex(texts, _WKT_PATTERNS[end], r"\1 \2")
            texts = pc.replace_substring_regex(texts, _EMPTY_WKT, "")
        pairs = pc.extract_regex(texts, _PAIR_PATTERN)
        for index in np.flatnonzero(pairs.is_null()).tolist():
            if not (is_skipped or self.parser.is_missing((texts[index].as_py() or "").strip())):
                raise InputError(
                    f"{cells.locate_cell(index)}: expected (longitude, latitude) or WKT"
                )
        return [dataclasses.replace(cells, values=values) for values in pairs.flatten()]

    def _parse_departure(self, text: str, parser: ValueParser) -> float:
        """Return the seconds since midnight in the network's time zone, or NaN."""
        if parser.is_missing(text):
            return math.nan
        if (duration := parse_duration(text)) is not None:
            return duration.total_seconds() % DAY_SECONDS
        if _LOCAL_TIME.fullmatch(text):
            time = parse_time_of_day(text)
            return 3600 * time.hour + 60 * time.minute + time.second
        if ":" not in text and parser.parse_number(text) is None:
            raise ValueError(_TIME_ERROR.format(text))
        return self._parse_local_time(text)[0] % DAY_SECONDS

    def _parse_local_time(self, text: str) -> tuple[int, int]:
        """Return the network's local time as seconds since 1970, and an offset as in TripDates."""
        time_zone = self._network.time_zone
        if ":" in text or (number := self.columns.create_parser().parse_number(text)) is None:
            written = parse_time(text, time_zone)
        elif _TIMESTAMP_RANGE[0] <= number <= _TIMESTAMP_RANGE[1]:
            check_unrounded_time(text, number, number)
            written = datetime.datetime.fromtimestamp(number, time_zone)
        else:
            raise ValueError(_TIME_ERROR.format(text))
        # A time that is in time_zone already stays, even in the hour that the clocks skip.
        time = written.astimezone(time_zone)
        seconds = (time.toordinal() - _EPOCH_ORDINAL) * DAY_SECONDS
        seconds += 3600 * time.hour + 60 * time.minute + time.second
        # Skims without periods have no time zone, so only the file shows the local date.
        offset = None if self._has_periods else written.utcoffset()
        return seconds, int(offset.total_seconds()) if offset else 0

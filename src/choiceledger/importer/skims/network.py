"""Zones and skims by period, which give every mode's attributes for a trip."""

import datetime
import zoneinfo
from collections.abc import Mapping
from fractions import Fraction
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.naming import compute_column_key, format_label
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.units import compute_unit_factor
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.mapping import NameList, Unit, list_names, read_settings_file
from choiceledger.importer.skims.skim_codes import (
    Skim,
    create_cost_skim,
    create_time_skim,
    find_suspected_code,
    hides_missing_paths,
)
from choiceledger.importer.skims.skim_files import read_matrices
from choiceledger.importer.skims.zones import Zones

_TIME_ATTRIBUTE = "time"
_DEFAULT_NO_PATH_VALUES = [0.0, 9999.0, 99999.0, 999999.0]


class _Period(msgspec.Struct, forbid_unknown_fields=True):
    """A period lasts from each of its local start times until the next start of any period."""

    start: datetime.time | list[datetime.time]
    file: Path


class _SkimsFile(msgspec.Struct, forbid_unknown_fields=True):
    """docs/phone-diaries.md describes the fields.

    Attributes:
        modes: mode -> attribute -> the matrix, or matrices to add; {period} is the period's name.
        no_path: the values of a mode's time matrices at which it is unavailable.
        units: attribute or stored column -> its unit in the matrices.
    """

    periods: dict[str, _Period]
    modes: dict[str, dict[str, str | NameList]] = {}
    no_path: list[float] | None = None
    units: dict[str, Unit] = {}
    time_zone: str | None = None
    zone_id: str | None = None
    lookup: str | None = None


class Network:
    """The public network data of an import.

    Args:
        skims_path: a skims file in TOML, or one OMX or CSV file for the whole day.

    Attributes:
        mode_columns: mode -> attribute -> the name of its stored column.
    """

    def __init__(self, zones_path: Path, skims_path: Path, dictionary: Dictionary | None) -> None:
        self.path = skims_path
        if skims_path.suffix.casefold() == ".toml":
            file = read_settings_file(skims_path, _SkimsFile, "skims file")
        else:
            file = _SkimsFile({"day": _Period(datetime.time(), skims_path)})
        self.zones = Zones(zones_path, file.zone_id)
        self.period_names = list(file.periods)
        self.time_zone = self._find_time_zone(file)
        self._start_seconds, self._start_periods = self._order_periods(file.periods)
        modes = file.modes or self._infer_modes(file)
        self.mode_columns: dict[str, dict[str, str]] = {
            mode: {compute_name_key(attribute): f"{attribute}_{mode}" for attribute in attributes}
            for mode, attributes in modes.items()
        }
        # Stored column -> the name templates of its matrices, and its unit's factor.
        templates: dict[str, list[str]] = {}
        self._factors: dict[str, Fraction] = {}
        for mode, attributes in modes.items():
            if _TIME_ATTRIBUTE not in self.mode_columns[mode]:
                raise InputError(f"{skims_path}: mode {mode} has no {_TIME_ATTRIBUTE}")
            for attribute, names in attributes.items():
                name = f"{attribute}_{mode}"
                templates[name] = list_names(names)
                unit = file.units.get(name, file.units.get(attribute, 1))
                self._factors[name] = self._compute_factor(name, unit, dictionary)
        for name in file.units.keys() - set(templates).union(*modes.values()):
            raise InputError(f"{skims_path}: {name} under [units] is not an attribute of a mode")
        self._skims = [self._read_period(file, name, templates) for name in file.periods]

    def find_periods(self, local_seconds: NDArray[np.float64]) -> NDArray[np.int64]:
        """Return the index of the period of each time, given in seconds since local midnight."""
        # Position -1 is the period that spans midnight.
        positions = np.searchsorted(self._start_seconds, local_seconds, side="right") - 1
        return np.take(self._start_periods, positions)

    def lookup_trips(
        self,
        periods: NDArray[np.int64],
        origins: NDArray[np.int64],
        destinations: NDArray[np.int64],
    ) -> dict[str, NDArray[np.float64]]:
        """Return each mode's attributes and availability by column key; NaN where unknown."""
        cells = origins * len(self.zones.indices) + destinations
        period_rows = [np.flatnonzero(periods == index) for index in range(len(self._skims))]
        columns = {name: np.zeros(len(cells)) for name in self._factors}
        for rows, skims in zip(period_rows, self._skims, strict=True):
            for name, summands in skims.items():
                columns[name][rows] = sum(skim.read_cells(cells[rows]) for skim in summands)
        for mode, names in self.mode_columns.items():
            is_available = np.isfinite(columns[names[_TIME_ATTRIBUTE]])
            for name in names.values():
                numerator, denominator = map(float, self._factors[name].as_integer_ratio())
                values = columns[name] * numerator / denominator
                columns[name] = np.where(is_available, values, np.nan)
            columns[f"available_{mode}"] = is_available.astype(np.float64)
        return {compute_column_key(name): values for name, values in columns.items()}

    def describe_pair(self, origin: int, destination: int) -> str:
        zone_ids = list(map(format_label, self.zones.indices))
        return f"from zone {zone_ids[origin]} to zone {zone_ids[destination]}"

    def _find_time_zone(self, file: _SkimsFile) -> datetime.tzinfo:
        if len(file.periods) < 2:
            return datetime.UTC
        try:
            return zoneinfo.ZoneInfo(file.time_zone or "")
        except (zoneinfo.ZoneInfoNotFoundError, ValueError, OSError):
            raise InputError(
                f'{self.path}: periods need a time_zone such as "America/Denver"; '
                f"got {file.time_zone!r}"
            ) from None

    def _order_periods(self, periods: Mapping[str, _Period]) -> tuple[list[int], list[int]]:
        """Return the start times in increasing order, and the index of each one's period."""
        indices: dict[int, int] = {}
        for index, period in enumerate(periods.values()):
            for start in period.start if isinstance(period.start, list) else [period.start]:
                seconds = 3600 * start.hour + 60 * start.minute + start.second
                if indices.setdefault(seconds, index) != index:
                    raise InputError(f"{self.path}: two periods start at {start}")
        if not indices:
            raise InputError(f"{self.path} has no period with a start time")
        return sorted(indices), [indices[seconds] for seconds in sorted(indices)]

    def _infer_modes(self, file: _SkimsFile) -> dict[str, dict[str, str | list[str]]]:
        """Return the modes that have a matrix time_MODE, each with its ATTRIBUTE_MODE matrices."""
        path = next(iter(file.periods.values())).file
        keys = list(map(compute_column_key, read_matrices(path, None, self.zones, file.lookup)))
        prefix = f"{_TIME_ATTRIBUTE}_"
        modes: dict[str, dict[str, str | list[str]]] = {
            key.removeprefix(prefix): {} for key in keys if key.startswith(prefix)
        }
        if not modes:
            raise InputError(
                f"{path} has no matrix named {prefix}MODE; list its matrices under [modes] in a "
                "skims file"
            )
        for key in keys:
            if mode := max(
                (mode for mode in modes if key.endswith(f"_{mode}")), key=len, default=""
            ):
                modes[mode][key.removesuffix(f"_{mode}")] = key
        return modes

    def _compute_factor(self, name: str, unit: Unit, dictionary: Dictionary | None) -> Fraction:
        definition = dictionary and dictionary.find_column(name)
        try:
            return compute_unit_factor(unit, definition.unit if definition else "")
        except ValueError as error:
            raise InputError(f"{self.path}, column {name}: {error}") from None

    def _read_period(
        self, file: _SkimsFile, period: str, templates: Mapping[str, list[str]]
    ) -> dict[str, list[Skim]]:
        names = {
            column: [template.replace("{period}", period) for template in summands]
            for column, summands in templates.items()
        }
        all_names = dict.fromkeys(name for summands in names.values() for name in summands)
        matrices = read_matrices(file.periods[period].file, all_names, self.zones, file.lookup)
        time_columns = [columns[_TIME_ATTRIBUTE] for columns in self.mode_columns.values()]

        def create_skim(column: str, index: int, name: str) -> Skim:
            if column not in time_columns:
                return create_cost_skim(matrices[name])
            # A later summand, such as a transfer time, may be zero on a path.
            codes = _DEFAULT_NO_PATH_VALUES if file.no_path is None else file.no_path
            skim = create_time_skim(matrices[name], [code for code in codes if code or not index])
            if file.no_path is None and (code := find_suspected_code(skim, not index)):
                raise InputError(
                    f"{file.periods[period].file}, matrix {name}: {code:.12g} looks like a code "
                    f"for no path; in the skims file, set no_path = [0, {code:.12g}], or "
                    "no_path = [0] if it is a real time"
                )
            return skim

        skims = {
            column: [create_skim(column, *item) for item in enumerate(summands)]
            for column, summands in names.items()
        }
        for column in time_columns if file.no_path is None else ():
            for name, skim in zip(names[column][1:], skims[column][1:], strict=True):
                if hides_missing_paths(skims[column][0], skim):
                    raise InputError(
                        f"{file.periods[period].file}, matrix {name}: 0 may mean no path; in the "
                        f"skims file, list it first in {column} if so, or else set no_path = [0]"
                    )
        return skims

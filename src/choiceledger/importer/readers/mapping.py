"""The mapping file, which says how a host's diary files are laid out."""

import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from choiceledger.dictionary.naming import compute_column_key
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.time_forms import TimeForm

CHOICE_COLUMN = "choice"
# The conventional names of a trip's date, and of its departure with or without the date.
DATE_COLUMNS = frozenset({"date", "trip_date", "travel_date", "day", "travel_day"})
DEPARTURE_COLUMNS = frozenset({"start_time", "departure_time", "dep_time", "departure"})

NameList = Annotated[list[str], msgspec.Meta(min_length=1)]
# Stored label -> its other labels in the file.
LabelTable = dict[str, list[str | int] | str | int]
# A name, "UNIT to UNIT", or a factor.
Unit = str | Annotated[float, msgspec.Meta(ge=1e-12, le=1e12)]
_Settings = TypeVar("_Settings")


class LongFormat(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Describes a file with one row per trip and mode.

    Attributes:
        mode: the column that names the row's mode.
        chosen: the column that is 1 in the chosen mode's row and 0 in the others.
        available: the column that is 0 in an unavailable mode's row. Such rows may be absent.
        trip_columns: columns that describe the trip and not the mode, and so keep their names.
    """

    mode: str
    chosen: str
    available: str | None = None
    trip_columns: list[str] = []


class Locations(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Names the columns that select a trip's values from skims. None of them is stored.

    Attributes:
        origin, destination: a column of (longitude, latitude) or of WKT, or those two columns.
    """

    origin: str | tuple[str, str] = ("origin_longitude", "origin_latitude")
    destination: str | tuple[str, str] = ("destination_longitude", "destination_latitude")
    departure: str = "departure_time"


class DiaryMapping(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every column is named as in the file. docs/diary-files.md describes the fields.

    Attributes:
        trip_id: None means the column trip_id, if the file has one.
        columns: stored name -> name in the file.
        modes: stored mode name -> its other labels in the file.
        unknown_modes: what to do with a trip whose mode is not known.
        keep: if given, the only columns to store beside those under columns.
        verified: columns whose unusual values the host has confirmed.
        append: whether every row of a file without trip identifiers is a new trip.
        merge: whether equal rows are repeats, and rows with a known identifier corrections.
        batch_per_file: whether each file is a batch, which is named like the file.
        global_trip_ids: whether an identifier names the same trip in every file and batch.
        missing: column -> its missing-value codes.
        times: column -> the form of its durations or times.
    """

    resident_id: str | NameList = "resident_id"
    trip_id: str | NameList | None = None
    ignore: list[str] = []
    keep: list[str] | None = None
    verified: list[str] = []
    append: bool = False
    merge: bool = False
    batch_per_file: bool = False
    global_trip_ids: bool = False
    text: list[str] = []
    optional: list[str] = []
    missing_values: list[str | float] = []
    decimal_separator: Literal[".", ","] | None = None
    encoding: str = "utf-8-sig"
    unknown_modes: Literal["error", "skip", "keep"] = "error"
    columns: dict[str, str] = {}
    modes: LabelTable = {}
    labels: dict[str, LabelTable] = {}
    missing: dict[str, list[float]] = {}
    units: dict[str, Unit] = {}
    times: dict[str, TimeForm] = {}
    long: LongFormat | None = None
    locations: Locations | None = None
    zones: Path | None = None
    skims: Path | None = None
    resident_attributes: Path | None = None

    def __post_init__(self) -> None:
        try:
            "".encode(self.encoding)
        except LookupError:
            raise ValueError(f"unknown encoding {self.encoding!r}") from None
        if self.append and self.merge:
            raise ValueError("append cannot be combined with merge")
        for name in self.times:
            if compute_column_key(name) in map(compute_column_key, [*self.text, *self.labels]):
                raise ValueError(f"{name} is under [times], so it cannot be under text or [labels]")
        for name, unit in self.units.items():
            is_time = compute_column_key(name) in map(compute_column_key, self.times)
            if is_time and not str(unit).startswith("seconds to "):
                raise ValueError(
                    f'[times] reads {name} in seconds; its unit must be "seconds to UNIT"'
                )
        if self.long and not self.modes:
            # Column names are public, so they must not come from the values of a diary.
            raise ValueError("[long] needs [modes], which names the stored columns")
        if self.unknown_modes == "keep" and self.modes:
            raise ValueError('unknown_modes = "keep" cannot be combined with [modes]')

    def is_verified(self, key: str) -> bool:
        return key in map(compute_column_key, self.verified)

    def index_missing_codes(self) -> dict[str, list[float]]:
        """Return the entries of missing by stored key, for the columns that keep their unit."""
        new_names = {compute_column_key(name): new for new, name in self.columns.items()}
        return {
            compute_column_key(new_names.get(compute_column_key(name), name)): codes
            for name, codes in self.missing.items()
            if compute_column_key(name) not in map(compute_column_key, self.units)
        }


# For files that come without a mapping file and are checked against a model instead.
POPULATION_MAPPING = DiaryMapping(unknown_modes="keep")


def list_names(names: str | Iterable[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def read_mapping(path: Path) -> DiaryMapping:
    """Read a mapping file. A path that does not exist may name a mapping of this package."""
    packaged_path = Path(__file__).with_name("mappings") / f"{path.name}.toml"
    if not path.exists() and len(path.parts) == 1 and packaged_path.exists():
        path = packaged_path
    return read_settings_file(path, DiaryMapping, "mapping file")


def read_settings_file(path: Path, settings_type: type[_Settings], noun: str) -> _Settings:
    """Read a TOML file, in which a path is relative to that file."""
    try:
        return msgspec.convert(
            tomllib.loads(path.read_text("utf-8-sig")),
            settings_type,
            dec_hook=lambda _, text: path.parent / text,
        )
    except UnicodeDecodeError:
        raise InputError(f"{noun} {path} is not UTF-8 text; save it as UTF-8") from None
    except (tomllib.TOMLDecodeError, msgspec.ValidationError, RecursionError) as error:
        raise InputError(f"{noun} {path}: {error}") from None

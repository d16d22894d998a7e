"""The mapping file, which says how a host's diary files are laid out."""

import tomllib
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from choiceledger.node.inputs.errors import InputError

_ColumnNames = Annotated[list[str], msgspec.Meta(min_length=1)]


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


class DiaryMapping(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every column is named as in the file. docs/node-hosts.md describes the fields.

    Attributes:
        trip_id: None means the column trip_id, if the file has one.
        columns: stored name -> name in the file.
        modes: stored mode name -> its other labels in the file.
        unknown_modes: what to do with a trip whose mode is not known.
    """

    resident_id: str | _ColumnNames = "resident_id"
    trip_id: str | _ColumnNames | None = None
    ignore: list[str] = []
    text: list[str] = []
    optional: list[str] = []
    missing_values: list[str | float] = []
    decimal_separator: Literal[".", ","] | None = None
    encoding: str = "utf-8-sig"
    unknown_modes: Literal["error", "skip", "keep"] = "error"
    columns: dict[str, str] = {}
    modes: dict[str, list[str | int] | str | int] = {}
    long: LongFormat | None = None

    def __post_init__(self) -> None:
        try:
            "".encode(self.encoding)
        except LookupError:
            raise ValueError(f"unknown encoding {self.encoding!r}") from None
        if self.long and not self.modes:
            # Column names are public, so they must not come from the values of a diary.
            raise ValueError("[long] needs [modes], which names the stored columns")
        if self.unknown_modes == "keep" and self.modes:
            raise ValueError('unknown_modes = "keep" cannot be combined with [modes]')


# For files that come without a mapping file and are checked against a model instead.
POPULATION_MAPPING = DiaryMapping(unknown_modes="keep")


def read_mapping(path: Path) -> DiaryMapping:
    try:
        return msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), DiaryMapping)
    except UnicodeDecodeError:
        raise InputError(f"mapping file {path} is not UTF-8 text; save it as UTF-8") from None
    except (tomllib.TOMLDecodeError, msgspec.ValidationError, RecursionError) as error:
        raise InputError(f"mapping file {path}: {error}") from None

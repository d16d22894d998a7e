"""The state that the files of one import share."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from pathlib import Path

from choiceledger.importer.readers.values import ColumnEncoder
from choiceledger.importer.settings import ImportSettings

ERASED_ROW = -1


@dataclass(frozen=True)
class ImportContext:
    """What the files of one import share.

    Attributes:
        find_resident_row: returns a resident's row or ERASED_ROW, or raises ValueError.
        encoders: by stored column key; it creates missing ones.
        resident_id_parts: the parts of each composite resident identifier that has been read.
        stored_hashes: the store's trip identifiers that are not serial numbers.
        earlier_keys: the columns of the earlier sources' trips, if there are any.
    """

    settings: ImportSettings
    find_resident_row: Callable[[str], int]
    encoders: Mapping[str, ColumnEncoder]
    spill_directory: Path | None
    resident_id_parts: dict[str, tuple[str, ...]] = field(default_factory=dict)
    stored_hashes: Collection[float] = ()
    earlier_keys: Collection[str] = ()

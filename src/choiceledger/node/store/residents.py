"""One row of a residents file, and the CSV files that a node writes about its residents."""

import csv
import io
from collections.abc import Iterable, Sequence

import msgspec

# A spreadsheet evaluates a cell that starts with one of these.
FORMULA_PREFIXES = ("=", "+", "-", "@")
# The last second of the year 9999, and so of the times that a file can hold.
MAX_TIME_SECONDS = 253_402_300_799


class ResidentRow(msgspec.Struct, frozen=True):
    """A resident's initial consent rule. None means unrestricted.

    Attributes:
        node: the data node that holds the diary, in a file that covers several nodes.
        public_key: the Ed25519 key of an earlier enrolment.
        is_erased: whether the resident's diary must not be stored.
        is_omitted: whether the row only preserves the key of another node's resident.
        trip_count: the diary's number of trips when the row was saved.
    """

    resident_id: str
    purposes: tuple[str, ...]
    epsilon_allowance: float
    node: str | None = None
    institutions: tuple[str, ...] | None = None
    columns: tuple[str, ...] | None = None
    expires_at_ms: int | None = None
    public_key: bytes | None = None
    is_erased: bool = False
    is_omitted: bool = False
    trip_count: int | None = None


def format_csv(header: Sequence[str], rows: Iterable[Iterable[object]]) -> str:
    """Return CSV in which every str stays text in a spreadsheet."""
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    for row in (header, *rows):
        writer.writerow(
            f"'{value}" if isinstance(value, str) and value.startswith(FORMULA_PREFIXES) else value
            for value in row
        )
    return text.getvalue()

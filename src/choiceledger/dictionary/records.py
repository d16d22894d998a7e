"""The records of a data dictionary. They are part of the ledger format.

Only their structure is checked on decoding, so that stricter rules never affect a replay.
"""

from typing import Literal

import msgspec

from choiceledger.base.names import compute_name_key

ColumnType = Literal["number", "indicator", "category", "date", "text"]


class _Record(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    pass


class Mode(_Record, frozen=True):
    """name is the value in the choice column; availability names an indicator column."""

    name: str
    description: str = ""
    availability: str | None = None


class ColumnDefinition(_Record, frozen=True):
    """One diary column. Bounds are inclusive, and None leaves one open.

    Attributes:
        mode: the mode that the column describes. Its values are not checked in trips on which
            that mode is unavailable.
        median_range: the interval in which the median of a node's values lies.
        optional: whether a cell may be empty.
        missing_values: codes for an unknown value. Jobs read them as NaN.
        unavailable_values: codes that make the mode unavailable. Jobs read them as infinity.
        labels: the values of a category.
        integer: whether a number is a code or a count. It affects only a table's default classes.
        per_resident: whether all trips of a diary have the same value, as a resident's weight does.
    """

    name: str
    type: ColumnType = "number"
    description: str = ""
    unit: str = ""
    mode: str | None = None
    minimum: float | None = None
    maximum: float | None = None
    median_range: tuple[float, float] | None = None
    optional: bool = False
    missing_values: tuple[float, ...] = ()
    unavailable_values: tuple[float, ...] = ()
    labels: tuple[str, ...] = ()
    integer: bool = False
    per_resident: bool = False

    def describe_values(self) -> str:
        """Return the permitted values as a phrase, such as "0 to 300"."""
        if self.labels or self.type == "indicator":
            return ", ".join(self.labels) or "0 or 1"
        if self.minimum is None:
            return f"any {self.type}" if self.maximum is None else f"up to {self.maximum:.12g}"
        limit = "or more" if self.maximum is None else f"to {self.maximum:.12g}"
        return f"{self.minimum:.12g} {limit}"


class Dictionary(_Record, frozen=True):
    """If there are modes, columns includes choice_column: a category with their names as labels."""

    modes: tuple[Mode, ...]
    columns: tuple[ColumnDefinition, ...]
    choice_column: str = "choice"
    format_version: Literal[1] = 1

    def find_column(self, name: str) -> ColumnDefinition | None:
        """Return the column with this name in any letter case."""
        key = compute_name_key(name)
        return next(
            (column for column in self.columns if compute_name_key(column.name) == key), None
        )

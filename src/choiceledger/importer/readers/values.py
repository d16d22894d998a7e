"""Turns cells into stored values.

What a cell means follows from its own content, the header and the mapping file, never from another
row. Otherwise one resident's diary could change the others' contributions, and the sensitivity of
a query would not be bounded. Cells that disagree therefore stop the import.
"""

import contextlib
import datetime
import math
import re
from calendar import month_abbr, month_name
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.cells import MISSING_TEXTS, Cells
from choiceledger.model.data.diaries import BOOLEAN_LABELS
from choiceledger.node.store.diary_store import ColumnKind, StoredColumn

MAX_LABEL_COUNT = 100_000
DAY_SECONDS = 86_400

_NUMBER = re.compile(r"[-+]?(?:\d+[.,]?\d*|[.,]\d+)(?:[eE][-+]?\d+)?|[-+]?(?i:inf|infinity)")
_GROUPED_NUMBER = re.compile(r"[-+]?[1-9]\d{0,2}([.,' ])\d{3}(?:\1\d{3})*(?!\1)(?:([.,])\d*)?")
# A number with a unit, a currency or brackets: 12 min, $1.50, CHF 3, (0.8).
_QUANTITY = re.compile(r"\W{0,3}(?:[A-Z]{3} )?\d[\d.,' ]*\D*")
# The label of an open range is text, like that of a closed one: <25k, 60+, 3 or more, 65 and over.
_OPEN_RANGE = re.compile(r"[<>≤≥].*|.*(?:\+|(?<![a-z])(?:and|or|plus|&)(?![a-z])).*", re.IGNORECASE)
_CANONICAL_INTEGER = re.compile(r"-?(?:0|[1-9]\d{0,14})(?:\.0)?")
_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d")
# The start of a date in any order: 2026-03-02, 2/3/26, 02.03.2026, 2 Mar 2026.
_ANY_DATE = re.compile(r"\d{1,4}([-/. ])(?:\d\d?|[A-Za-z]{3,9})\1\d{1,4}(?![\d.,])")
# Dates whose order is unambiguous: 2026/03/02, 2 Mar 2026, 02-MAR-2026, March 2, 2026.
_DATE_FORMS = (
    re.compile(r"(?P<year>\d{4})([-/.])(?P<month>\d\d?|[A-Za-z]{3,9})\2(?P<day>\d\d?)"),
    re.compile(r"(?P<day>\d\d?)([-/ ])(?P<month>[A-Za-z]{3,9})\2(?P<year>\d{4})"),
    re.compile(r"(?P<month>[A-Za-z]{3,9}) (?P<day>\d\d?),? (?P<year>\d{4})"),
)
# 8:15, 08:15:00.5, 8:15 PM or ISO 8601's 0815, each with an optional offset.
_TIME_OF_DAY = re.compile(
    r"(?P<hour>\d\d?(?=:)|\d\d)(?P<rest>(?::\d\d){0,2}|:\d\d:\d\d[.,]\d+|\d\d|\d{4}(?:[.,]\d+)?)"
    r"(?: ?(?P<half>[AP])M)? ?(?P<offset>Z|UTC|GMT|[-+]\d\d(?::?\d\d){0,2})?",
    re.IGNORECASE,
)
_ISO_TIME = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d(?::\d\d(?:\.\d+)?)?(?:Z|[-+]\d\d:\d\d)?")
_MONTH_NUMBERS = {
    name.casefold(): number
    for number in range(1, 13)
    for name in (month_name[number], month_abbr[number], str(number), f"{number:02}")
}
# The powers that float64 holds exactly.
_POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(23)])
_NUMBER_TYPE_TESTS = (
    pa.types.is_integer,
    pa.types.is_floating,
    pa.types.is_decimal,
    pa.types.is_duration,
)
_KIND_DESCRIPTIONS = {"number": "a number", "time": "a date", "text": "text"}

Value = float | datetime.datetime | str | None


def _normalize_date(text: str) -> str:
    """Rewrite an unambiguous date at the start of text as in ISO 8601."""
    for form in _DATE_FORMS:
        if (match := form.match(text)) and (month := _MONTH_NUMBERS.get(match["month"].casefold())):
            return f"{match['year']}-{month:02}-{match['day']:0>2}{text[match.end() :]}"
    return text


def parse_time_of_day(text: str) -> datetime.time:
    """Check the form first, since `fromisoformat` reads 08.45 as 0.45 seconds past eight."""
    match = _TIME_OF_DAY.fullmatch(text)
    if not match or (match["half"] and not 1 <= int(match["hour"]) <= 12):
        raise ValueError(f"{text!r} is not a time such as 08:15")
    hour = int(match["hour"])
    if match["half"]:
        hour = hour % 12 + 12 * (match["half"].upper() == "P")
    offset = "Z" if (match["offset"] or "").isalpha() else match["offset"] or ""
    return datetime.time.fromisoformat(f"{hour:02}{match['rest']}{offset}")


def parse_time(text: str, time_zone: datetime.tzinfo = datetime.UTC) -> datetime.datetime:
    """Parse a date with an optional time, which is in time_zone unless it has an offset."""
    if _ISO_TIME.fullmatch(text):  # A phone's export has a different one in every row.
        try:
            instant = datetime.datetime.fromisoformat(text)
            return instant if instant.tzinfo else instant.replace(tzinfo=time_zone)
        except ValueError:
            pass
    iso_text = text if _ISO_DATE.match(text) else _normalize_date(text)
    if _ISO_DATE.match(iso_text) and iso_text[10:11] in "Tt _":
        with contextlib.suppress(ValueError):
            time = parse_time_of_day(iso_text[11:]) if iso_text[10:] else datetime.time()
            date = datetime.date.fromisoformat(iso_text[:10])
            return datetime.datetime.combine(date, time, time.tzinfo or time_zone)
    raise ValueError(f"{text!r} is not a date such as 2027-12-31 or 2027-12-31T08:15:00")


def _identify_code(text: str) -> float | datetime.datetime | str:
    """Return a key that is equal for all spellings of a missing-value code."""
    if _NUMBER.fullmatch(digits := text.replace("\N{MINUS SIGN}", "-")) and "," not in text:
        return float(digits)
    with contextlib.suppress(ValueError):
        return parse_time(text)
    return text.casefold()


def _identify_label(label: str) -> str | float | datetime.time:
    """Return a key that is equal for all spellings of a text. 4.1 and 4.10 may be two zones."""
    if _NUMBER.fullmatch(label) and not _CANONICAL_INTEGER.fullmatch(label):
        return label
    if ":" in label:
        with contextlib.suppress(ValueError):
            return parse_time_of_day(label)
    return compute_label_key(label)


def widen_floats(values: NDArray[np.floating]) -> NDArray[np.float64]:
    """Convert to the float64 of each value's shortest decimal form, so that 2.1 stays 2.1."""
    if values.dtype != np.float32:
        return values.astype(np.float64)
    # Rounding is far faster than formatting. A decimal of up to six digits is the only one with its
    # float32, so one scale serves most columns.
    magnitude = np.fmax.reduce(np.abs(values), initial=1)
    numbers = values.astype(np.float64).round(max(0, 6 - len(f"{magnitude:.0f}")))
    longer = np.flatnonzero((numbers.astype(np.float32) != values) & np.isfinite(values))
    for digit_count in range(6, 10):
        exact = values[longer].astype(np.float64)
        exponents = np.ceil(digit_count - 1 - np.log10(np.abs(exact))).astype(np.intp)
        scales = _POWERS_OF_TEN.take(exponents, mode="clip")
        numbers[longer] = rounded = np.rint(exact * scales) / scales
        longer = longer.compress(rounded.astype(np.float32) != exact)
    longer = np.append(longer, np.flatnonzero(np.abs(values) > 2**24))
    numbers[longer] = pa.array(values[longer]).cast(pa.string()).cast(pa.float64()).to_numpy()
    return numbers


class ValueParser:
    """Parses the cells of one file, which must not mix decimal points and decimal commas."""

    def __init__(
        self,
        delimiter: str | None,
        decimal_separator: str | None = None,
        missing_values: Sequence[str | float] = (),
    ) -> None:
        self._delimiter = delimiter
        self._declared_separator = decimal_separator
        self._observed_separator = decimal_separator
        self._missing_codes = {_identify_code(str(value)) for value in missing_values}
        self._missing_numbers = [code for code in self._missing_codes if isinstance(code, float)]

    def is_missing(self, text: str) -> bool:
        return text.casefold() in MISSING_TEXTS or bool(
            self._missing_codes and _identify_code(text) in self._missing_codes
        )

    def parse_text(self, text: str) -> str | None:
        return None if self.is_missing(text) else text

    def parse_value(self, text: str) -> Value:
        if self.is_missing(text):
            return None
        number = BOOLEAN_LABELS.get(text.casefold(), self.parse_number(text))
        if number is not None:
            return None if number in self._missing_numbers else number
        if _ANY_DATE.match(text) or _normalize_date(text) != text:
            return parse_time(text)
        if _QUANTITY.fullmatch(text) and not _OPEN_RANGE.fullmatch(text):
            raise ValueError(
                f"{text!r} is not a number; write the number alone, or list the column under "
                "text or ignore in the mapping file"
            )
        return text

    def parse_flag(self, text: str) -> bool:
        if (value := self.parse_value(text)) not in (0.0, 1.0):
            raise ValueError(f"expected 0 or 1; got {text!r}")
        return value == 1.0

    def parse_number(self, text: str) -> float | None:
        """Return the finite number that text spells, or None if it spells no number."""
        digits = text.replace("\N{MINUS SIGN}", "-")
        if grouped := _GROUPED_NUMBER.fullmatch(digits):
            digits = self._remove_grouping(digits, grouped[1])
        if not _NUMBER.fullmatch(digits):
            return None
        for separator in ".,":
            if separator in digits:
                self._observe_separator(separator, text)
        number = float(digits.replace(",", "."))
        if not math.isfinite(number):
            raise ValueError(f"{text!r} is not a finite number")
        return number

    def convert_numbers(self, cells: Cells) -> NDArray[np.float64] | None:
        """Do what parse_value does, vectorized, if the cells are plain numbers; else None."""
        values, value_type = cells.values, cells.values.type
        if pa.types.is_string(value_type) and self._observed_separator != ",":
            try:
                # A cast does not stop at its first failure, and each failure is slow.
                values[:8].cast(pa.float64())
                values = values.cast(pa.float64())
            except pa.ArrowInvalid:
                return None
            if (
                not self._observed_separator
                and pc.any(pc.match_substring(cells.values, ".")).as_py()
            ):
                self._observed_separator = "."
        elif not any(is_type(value_type) for is_type in _NUMBER_TYPE_TESTS):
            return None
        numbers = self.widen_numbers(values)
        return None if np.isinf(numbers).any() else numbers

    def widen_numbers(self, values: pa.Array) -> NDArray[np.float64]:
        """Convert values of a numeric type, with NaN for a missing-value code."""
        if pa.types.is_decimal(values.type):
            # A direct cast is not correctly rounded, so it would differ from the same CSV value.
            values = values.cast(pa.string())
        elif pa.types.is_float32(values.type):
            values = pa.array(widen_floats(values.to_numpy(zero_copy_only=False)))
        elif pa.types.is_duration(values.type):
            # A duration of 999 seconds is no missing-value code.
            return np.asarray(values.to_numpy(zero_copy_only=False) / np.timedelta64(1, "s"))
        numbers: NDArray[np.float64] = values.cast(pa.float64(), safe=False).to_numpy(
            zero_copy_only=False
        )
        if self._missing_numbers:
            numbers = np.where(np.isin(numbers, self._missing_numbers), np.nan, numbers)
        return numbers

    def _remove_grouping(self, digits: str, grouping: str) -> str:
        """Remove thousands separators, unless the only one is really a decimal separator."""
        ungrouped = digits.replace(grouping, "")
        if grouping not in ".,":
            return ungrouped
        if self._declared_separator:
            return digits if grouping == self._declared_separator else ungrouped
        if not _NUMBER.fullmatch(digits):
            self._observe_separator("." if grouping == "," else ",", digits)
            return ungrouped
        # Spreadsheets separate fields with semicolons where the comma is the decimal separator.
        if grouping == "," and self._delimiter != ";":
            raise ValueError(
                f"{digits!r} could be {ungrouped} or {digits.replace(',', '.')}; write one of "
                "these, or set decimal_separator in the mapping file"
            )
        return digits

    def _observe_separator(self, separator: str, text: str) -> None:
        if self._observed_separator not in (None, separator):
            raise ValueError(
                f"{text!r} does not use the file's decimal separator "
                f"{self._observed_separator!r}; correct it, or set decimal_separator in the "
                "mapping file"
            )
        self._observed_separator = separator


class ColumnEncoder:
    """The kind and labels of one stored column, across the store and the files of an import.

    Attributes:
        utc_offsets: the lowest and highest offset, in seconds, that a time was written with.
    """

    def __init__(self) -> None:
        self.kind: ColumnKind | None = None
        self.utc_offsets: tuple[int, int] | None = None
        self._kind_origin = ""
        self._label_indices: dict[str, int] = {}
        self._first_indices: dict[str | float | datetime.time, int] = {}
        # By label index, the index of the label's first spelling.
        self._canonical_indices: list[int] = []
        self._earlier_label_count = 0

    def start_file(self) -> None:
        """Exempt the labels of earlier sources from MAX_LABEL_COUNT."""
        self._earlier_label_count = len(self._label_indices)

    def observe_utc_offsets(self, *offsets: int) -> None:
        if offsets := (*offsets, *(self.utc_offsets or ())):
            self.utc_offsets = min(offsets), max(offsets)

    def find_stored_value(self, value: Value) -> float:
        """Return how an equal value is stored, or infinity if none can be. Nothing is added."""
        match value, self.kind:
            case None, _:
                return math.nan
            case float() as number, "number":
                return number
            case datetime.datetime() as time, "time":
                return time.timestamp()
            case str() as label, "text":
                return self._first_indices.get(_identify_label(label), math.inf)
        return math.inf

    def unify_spellings(self, values: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return values that are equal for labels that differ only in spelling."""
        if len(self._first_indices) == len(self._label_indices):
            return values
        unified, is_label = values.copy(), np.isfinite(values)
        unified[is_label] = np.take(self._canonical_indices, values[is_label].astype(np.intp))
        return unified

    def describe_column(self, name: str) -> StoredColumn:
        return StoredColumn(name, self.kind, tuple(self._label_indices))

    def encode_cells(self, cells: Cells, parser: ValueParser) -> NDArray[np.float64]:
        """Encode the cells of a column that is not declared as text."""
        numbers = parser.convert_numbers(cells)
        if numbers is None:
            return self.encode_values(cells, *cells.parse_distinct(parser.parse_value))
        if self.kind != "number" and not np.isnan(numbers).all():
            index = np.isnan(numbers).argmin()
            self._declare_kind("number", f"{numbers[index]:g}", cells.locate_cell(index))
        return numbers

    def encode_values(
        self, cells: Cells, distinct: Sequence[Value], indices: NDArray[np.int32]
    ) -> NDArray[np.float64]:
        """Encode cells whose values are distinct[indices]."""
        codes = np.full(len(distinct), np.nan)
        # Numbers go first, so that an error names the stray text in a numeric column.
        positions = sorted(range(len(distinct)), key=lambda at: isinstance(distinct[at], str))
        for position in positions:
            kind: ColumnKind
            match value := distinct[position]:
                case float():
                    kind, codes[position] = "number", value
                case datetime.datetime():
                    kind, codes[position] = "time", value.timestamp()
                case str():
                    kind, codes[position] = "text", self._intern_label(value)
                case None:
                    continue
            if kind != self.kind:
                location = cells.locate_cell(np.argmax(indices == position))
                self._declare_kind(kind, repr(str(value)), location)
        if self.kind == "time":
            offsets = {each.utcoffset() for each in distinct if isinstance(each, datetime.datetime)}
            self.observe_utc_offsets(
                *(int(each.total_seconds()) if each else 0 for each in offsets)
            )
        if len(self._label_indices) - self._earlier_label_count > MAX_LABEL_COUNT:
            raise InputError(
                f"{cells.path}, column {cells.column_name}: more than {MAX_LABEL_COUNT} different "
                "texts; list the column under ignore or trip_id in the mapping file"
            )
        return codes[indices]

    def recode_values(
        self,
        values: NDArray[np.float64],
        kind: ColumnKind | None,
        labels: Sequence[str],
        origin: str,
    ) -> NDArray[np.float64]:
        """Encode values of another encoder in place. Labels that they do not use are left out."""
        is_present = ~np.isnan(values)
        if kind and kind != self.kind and is_present.any():
            self._declare_kind(kind, "the value", origin)
        if kind == "text":
            used, indices = np.unique(values[is_present].astype(np.int64), return_inverse=True)
            codes = np.array([self._intern_label(labels[index]) for index in used])
            values[is_present] = codes[indices]
        return values

    def _intern_label(self, label: str) -> int:
        if label not in self._label_indices:
            index = self._label_indices[label] = len(self._label_indices)
            first_index = self._first_indices.setdefault(_identify_label(label), index)
            self._canonical_indices.append(first_index)
        return self._label_indices[label]

    def _declare_kind(self, kind: ColumnKind, subject: str, location: str) -> None:
        if self.kind:
            raise InputError(
                f"{location}: {subject} is {_KIND_DESCRIPTIONS[kind]}, but {self._kind_origin} "
                f"holds {_KIND_DESCRIPTIONS[self.kind]}; correct the value, or use "
                "missing_values, text or ignore in the mapping file"
            )
        self.kind, self._kind_origin = kind, location

"""Rewrites the durations and times of a diary file in the forms that the other readers know."""

import datetime
import re
from collections.abc import Collection
from typing import Literal

import numpy as np
import pyarrow as pa

from choiceledger.importer.readers.cells import Cells
from choiceledger.importer.readers.values import ValueParser
from choiceledger.model.structure import normalize_label

TimeForm = Literal[
    "hh:mm:ss",
    "hh:mm",
    "mm:ss",
    "hhmm",
    "seconds since midnight",
    "minutes since midnight",
    "hours since midnight",
    "seconds since 1970",
    "milliseconds since 1970",
]

# For RE2. In a column that the dictionary has in a unit of time, such a cell is a duration.
DURATION_PATTERN = r"^\s*(\d+ days?,? )?\d+:\d\d"

# pandas and Python write the days of a duration before it.
_CLOCK = re.compile(r"(?:(\d{1,4}) days?,? )?(\d{1,6}):([0-5]\d)(?::([0-5]\d))?([.,]\d+)?")
_UNIT_SECONDS = {"milliseconds": 1e-3, "seconds": 1.0, "minutes": 60.0, "hours": 3600.0}
# A spreadsheet saves a long number with as many digits as it displays.
_SCIENTIFIC_NUMBER = re.compile(r"\d(?:[.,](\d+))?[eE]\+(\d+)")
# A survey's day may go on past midnight.
_MAX_CLOCK_SECONDS = 48 * 3600
# The years 1973 to 2286.
_EPOCH_RANGE = 1e8, 1e10


def convert_times(
    cells: Cells, form: TimeForm, parser: ValueParser, codes: Collection[float]
) -> pa.Array:
    """Return instants as ISO 8601 in UTC, and all other forms as durations."""

    def parse_cell(text: str) -> float:
        is_missing = parser.is_missing(text) or normalize_label(text) in codes
        return np.nan if is_missing else _parse_seconds(text, form, parser)

    cells.check_exact_integers("a time")
    seconds = cells.parse_numbers(parse_cell)
    is_null = np.isnan(seconds)
    milliseconds = np.rint(1000 * np.nan_to_num(seconds)).astype(np.int64)
    if not form.endswith("1970"):
        return pa.array(milliseconds, pa.duration("ms"), mask=is_null)
    texts = np.datetime_as_string(milliseconds.astype("datetime64[ms]"), timezone="UTC")
    return pa.array(texts, pa.string(), mask=is_null)


def parse_duration(text: str) -> datetime.timedelta | None:
    """Return None unless text is a duration with hours, minutes and seconds."""
    if (match := _CLOCK.fullmatch(text)) and match[4]:
        return datetime.timedelta(seconds=_parse_clock(text, "hh:mm:ss"))
    return None


def check_unrounded_time(text: str, number: float, seconds: float) -> None:
    """Raise ValueError if text, which spells number and means seconds, omits whole seconds."""
    if seconds >= _EPOCH_RANGE[0] and (match := _SCIENTIFIC_NUMBER.fullmatch(text)):
        last_digit_seconds = 10 ** (int(match[2]) - len(match[1] or "")) * seconds / number
        if round(last_digit_seconds) > 1:
            raise ValueError(
                f"{text!r} is a time that a spreadsheet has rounded; export the original column "
                "with all of its digits"
            )


def _parse_clock(text: str, form: TimeForm) -> float:
    match = _CLOCK.fullmatch(text)
    if match and form == "hh:mm:ss" and not match[4]:
        raise ValueError(
            f'{text!r} may be hours and minutes, or minutes and seconds; give the column "hh:mm" '
            'or "mm:ss" under [times] in the mapping file'
        )
    # A spreadsheet that saves the file adds the seconds to hours and minutes.
    if not match or ((match[1] or match[4]) if form == "mm:ss" else (match[5] and not match[4])):
        raise ValueError(f"{text!r} is not a duration of the form {form}")
    days, first, second, third = (int(item or 0) for item in match.groups()[:4])
    fraction = float((match[5] or "0").replace(",", "."))
    if form == "mm:ss":
        return 60 * first + second + fraction
    return 86_400 * days + 3600 * first + 60 * second + third + fraction


def _parse_seconds(text: str, form: TimeForm, parser: ValueParser) -> float:
    if ":" in form:
        return _parse_clock(text, form)
    if (number := parser.parse_number(text)) is not None:
        if form == "hhmm":
            hours, minutes = divmod(number, 100)
            seconds = 3600 * hours + 60 * minutes if minutes in range(60) else -1
        else:
            seconds = number * _UNIT_SECONDS[form.split()[0]]
        lower, upper = _EPOCH_RANGE if form.endswith("1970") else (0, _MAX_CLOCK_SECONDS)
        if lower <= seconds < upper:
            check_unrounded_time(text, number, seconds)
            return seconds
    raise ValueError(
        f"{text!r} is not a time of the form {form!r}; correct [times] in the mapping file, or "
        "list a code under [missing]"
    )

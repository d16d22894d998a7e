"""Reads the identifiers of residents and trips, so that their spelling does not matter."""

import contextlib
import datetime
import hashlib
import itertools
import re
from collections.abc import Container, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.importer.readers.values import DAY_SECONDS, parse_time, parse_time_of_day

SERIAL_NUMBER = re.compile("0|[1-9][0-9]{0,14}")

_WHOLE_NUMBER = re.compile(r"(\d+)\.0+")
_ROUNDED_NUMBER = re.compile(r"\d(?:[.,]\d+)?[eE]\+\d+")
# R writes a number in this form, with all of its digits, where that is shorter than the plain one.
_SHORTEST_NUMBER = re.compile(r"[1-9](?:[.,]\d*[1-9])?e\+(?:0\d|10)")
_HEXADECIMAL_CODE = re.compile("[0-9a-f-]{24,}|[0-9A-F-]{24,}")
_NEGATIVE_OFFSET = r"-(?:(?:0\d|1[0-2]):?00|0[239]:?30)"
# Stricter than parse_time, which reads a suffix such as _17-15 or 08:00-08:45 as a time with an
# offset. A negative offset must be that of a time zone, and follow a T or seconds.
_DATE_OR_TIMESTAMP = re.compile(
    r"(?:\w+[-/. ]\w+(?:[-/. ]|, )[^\W_]{1,4})"
    r"(?:[T _]\d\d?:[\d:.,]+(?: ?[AP]M)? ?(?:Z|\+[\d:]+)?"
    rf"|(?:T\d\d:\d\d|[T _]\d\d?:\d\d:[\d.,]+) ?{_NEGATIVE_OFFSET})?",
    re.IGNORECASE,
)
# A timestamp whose offset could also be a counter, or the end of a range of times.
_AMBIGUOUS_TIMESTAMP = re.compile(
    r"(?:\w+[-/. ]\w+(?:[-/. ]|, )[^\W_]{1,4})"
    rf"[T _]\d\d?:\d\d(?::[\d.,]+)? ?(?:{_NEGATIVE_OFFSET}|-(?:0\d|1[0-2]))",
    re.IGNORECASE,
)
_PADDED_NUMBER = re.compile("(0+)([0-9]+)")
# Precedes the code of a doubtful spelling in a normalized part. No cell holds it.
_SPELLING_MARK = "\0"
_SPELLING_CODE = re.compile(rf"{_SPELLING_MARK}(\d+)")
_SPELLING_CODE_COUNT = 32
_MAX_FORMER_WIDTH = 10
# Neither starts again in another file. Other digits or letters may be a household's number.
_ISO_DATE = re.compile(r"(?<!\d)(?:19|20)\d\d-(?:0[1-9]|1[0-2])-(?:0[1-9]|[12]\d|3[01])(?!\d)")
_GENERATED_CODE = re.compile(
    "(?=.*[a-f])(?:[0-9a-f]{24,}|[0-9a-f]{8}(?:-[0-9a-f]{4}){4}[0-9a-f]{8})"
)


def parse_identifier(text: str) -> str:
    """Return an identifier without the '.0' or the exponent that it gains in a float column.

    Spreadsheets round from 12 digits. Below that, a rounded form is longer than the plain number.
    """
    if not text:
        raise ValueError("the value is missing")
    if _ROUNDED_NUMBER.fullmatch(text):
        if _SHORTEST_NUMBER.fullmatch(text):
            digits = f"{float(text.replace(',', '.')):.0f}"
            if len(text) < len(digits):
                return digits
        raise ValueError(
            f"{text!r} is an identifier that a spreadsheet has rounded; export the original "
            "column as text"
        )
    return match[1] if (match := _WHOLE_NUMBER.fullmatch(text)) else text


def normalize_trip_id_part(part: str) -> str:
    """Return one spelling for a date, a time or a UUID. Stores depend on the result.

    Any other part keeps its letter case, in which generated codes differ. Hyphens are escaped, so
    that parts which are joined by hyphens cannot collide.
    """
    if _DATE_OR_TIMESTAMP.fullmatch(part):
        with contextlib.suppress(ValueError, OverflowError):
            return _format_time(parse_time(part))
    if _AMBIGUOUS_TIMESTAMP.fullmatch(part):
        with contextlib.suppress(ValueError, OverflowError):
            time = parse_time(part)
            half_hours = -(time.utcoffset() or datetime.timedelta()) // datetime.timedelta(
                minutes=30
            )
            return f"{_format_time(time)}{_SPELLING_MARK}{half_hours}"
    if match := _PADDED_NUMBER.fullmatch(part):
        return f"{match[2]}{_SPELLING_MARK}{len(match[1])}"
    if ":" in part:
        with contextlib.suppress(ValueError):
            time_of_day = parse_time_of_day(part)
            has_seconds = time_of_day.second or time_of_day.microsecond
            return time_of_day.isoformat("auto" if has_seconds else "minutes")
    if _HEXADECIMAL_CODE.fullmatch(part):
        part = part.lower()
    return part.replace("\\", "\\\\").replace("-", "\\-")


def _format_time(time: datetime.datetime) -> str:
    return time.astimezone(datetime.UTC).replace(tzinfo=None).isoformat().removesuffix("T00:00:00")


class IdentifierPart(NamedTuple):
    """One column's value in a trip identifier.

    Attributes:
        spelling: the text that earlier releases hashed.
        text: the one spelling that is hashed now.
        date_seconds: the local date that it is, in seconds since 1970, or None.
        clock_seconds: its time of day, in seconds since local midnight, or None.
        is_unique: whether it includes a date or is a generated code, which no file reuses.
    """

    spelling: str
    text: str
    date_seconds: float | None
    clock_seconds: float | None
    is_unique: bool


def parse_trip_id_part(text: str) -> IdentifierPart:
    spelling = parse_identifier(text)
    normalized = normalize_trip_id_part(spelling)
    if _ISO_DATE.match(normalized):  # Any other part's hyphens are escaped.
        with contextlib.suppress(ValueError):
            instant = parse_time(spelling)
            days, seconds = divmod(instant.replace(tzinfo=datetime.UTC).timestamp(), DAY_SECONDS)
            # A midnight with an offset is hashed as an instant, so it is no stable date.
            clock_seconds = seconds if seconds or instant.utcoffset() else None
            return IdentifierPart(spelling, normalized, days * DAY_SECONDS, clock_seconds, True)
    if ":" in spelling:
        with contextlib.suppress(ValueError):
            time = parse_time_of_day(spelling)
            seconds = 3600 * time.hour + 60 * time.minute + time.second
            return IdentifierPart(spelling, normalized, None, seconds, False)
    plain = normalized.replace("\\", "")
    is_unique = bool(_ISO_DATE.search(plain) or _GENERATED_CODE.fullmatch(plain))
    return IdentifierPart(spelling, normalized, None, None, is_unique)


def list_case_variants(parts: tuple[str, ...]) -> list[tuple[str, ...]]:
    """Return the other spellings of normalized parts in lower, upper and title case."""

    def list_spellings(part: str) -> set[str]:
        is_time = _SPELLING_MARK in part or _DATE_OR_TIMESTAMP.fullmatch(part)
        if is_time or _HEXADECIMAL_CODE.match(part.replace("\\", "")):
            return {part}
        spellings = {part.lower(), part.upper(), part.title(), part.capitalize()}
        return spellings if part in spellings else {part}

    return [each for each in itertools.product(*map(list_spellings, parts)) if each != parts]


def encode_trip_id(parts: Sequence[str]) -> float:
    """Return a serial number as it is, and any other identifier as a negative 53-bit hash.

    Two of one resident's 5,000 trips share a hash with probability 1e-9. A doubtful offset or
    leading zeros change only its lowest bits, so that a store shows which identifiers may be one.
    """
    trip_id = "-".join(parts)
    if SERIAL_NUMBER.fullmatch(trip_id):
        return float(trip_id)
    if _SPELLING_MARK not in trip_id:
        return _hash_text(trip_id)
    codes = (
        int(code) * 3**index
        for index, part in enumerate(parts)
        for code in _SPELLING_CODE.findall(part)
    )
    return _hash_text(_SPELLING_CODE.sub("", trip_id)) ^ (
        1 + sum(codes) % (_SPELLING_CODE_COUNT - 1)
    )


def strip_spelling_codes(trip_ids: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return negative numbers that are equal for identifiers that differ by a doubtful spelling."""
    is_serial, hashes = trip_ids >= 0, trip_ids.copy()
    numbers, indices = np.unique(trip_ids[is_serial], return_inverse=True)
    hashes[is_serial] = np.array([_hash_text(f"{each:.0f}") for each in numbers.tolist()])[indices]
    return hashes // _SPELLING_CODE_COUNT


def list_former_paddings(
    parts: Sequence[str], stored_hashes: Container[float]
) -> list[tuple[int, float]]:
    """Return the former and current hashes of the stored identifiers that pad parts otherwise.

    Earlier releases hashed parts as they were spelled. Any one number, or all of them to one width,
    may have had other leading zeros.
    """
    numbers = {i: part.lstrip("0") or "0" for i, part in enumerate(parts) if part.isdecimal()}
    selections = [*([index] for index in numbers), *([list(numbers)] if len(numbers) > 1 else [])]
    pairs = []
    for indices in selections:
        padded = list(parts)
        for width in range(min(len(numbers[index]) for index in indices), _MAX_FORMER_WIDTH + 1):
            for index in indices:
                padded[index] = numbers[index].zfill(width)
            if (former := _hash_text("-".join(padded))) in stored_hashes:
                pairs.append((former, encode_trip_id(list(map(normalize_trip_id_part, padded)))))
    return pairs


def _hash_text(text: str) -> int:
    return ~(int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest()) >> 11)

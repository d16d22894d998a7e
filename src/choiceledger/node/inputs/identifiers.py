"""Reads the identifiers of residents and trips, so that their spelling does not matter."""

import contextlib
import datetime
import hashlib
import re
from collections.abc import Sequence

from choiceledger.node.inputs.values import parse_time, parse_time_of_day

SERIAL_NUMBER = re.compile("0|[1-9][0-9]{0,14}")

_WHOLE_NUMBER = re.compile(r"(\d+)\.0+")
_ROUNDED_NUMBER = re.compile(r"\d(?:[.,]\d+)?[eE]\+\d+")


def parse_identifier(text: str) -> str:
    """Return an identifier without the '.0' that a whole number gains in a float column."""
    if not text:
        raise ValueError("the value is missing")
    if _ROUNDED_NUMBER.fullmatch(text):
        raise ValueError(
            f"{text!r} is an identifier that a spreadsheet has rounded; export the original "
            "column as text"
        )
    return match[1] if (match := _WHOLE_NUMBER.fullmatch(text)) else text


def normalize_trip_id_part(part: str) -> str:
    """Return one spelling for a date, a time or a name. Stores depend on the result.

    A code such as aXb7 keeps its letter case, in which generated codes differ. Hyphens are escaped,
    so that parts which are joined by hyphens cannot collide.
    """
    with contextlib.suppress(ValueError, OverflowError):
        time = parse_time(part).astimezone(datetime.UTC).replace(tzinfo=None)
        return time.isoformat().removesuffix("T00:00:00")
    if ":" in part:
        with contextlib.suppress(ValueError):
            time_of_day = parse_time_of_day(part)
            has_seconds = time_of_day.second or time_of_day.microsecond
            return time_of_day.isoformat("auto" if has_seconds else "minutes")
    if part.isupper() or part in (part.title(), part.capitalize()):
        part = part.lower()
    return part.replace("\\", "\\\\").replace("-", "\\-")


def encode_trip_id(parts: Sequence[str]) -> float:
    """Return a serial number as it is, and any other identifier as a negative 53-bit hash.

    Two of one resident's 5,000 trips share a hash with probability 1e-9.
    """
    trip_id = "-".join(parts)
    if SERIAL_NUMBER.fullmatch(trip_id):
        return float(trip_id)
    return ~(int.from_bytes(hashlib.blake2b(trip_id.encode(), digest_size=8).digest()) >> 11)

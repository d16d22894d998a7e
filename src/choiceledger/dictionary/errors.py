"""The error raised for a dictionary, and the suggestions in its messages."""

import difflib
from collections.abc import Iterable

from choiceledger.base.names import compute_name_key
from choiceledger.errors import ChoiceLedgerError

_MAX_LISTED_NAME_COUNT = 16


class DictionaryError(ChoiceLedgerError):
    """A data dictionary is invalid or missing."""


def suggest_name(name: str, known_names: Iterable[str]) -> str:
    """Return a parenthesis for a message: the nearest of known_names, or all of a few."""
    names: dict[str, str] = {compute_name_key(known): known for known in known_names}
    if matches := difflib.get_close_matches(compute_name_key(name), names):
        return f" (did you mean {' or '.join(repr(names[match]) for match in matches)}?)"
    is_listed = 0 < len(names) <= _MAX_LISTED_NAME_COUNT
    return f" (expected one of {', '.join(names.values())})" if is_listed else ""

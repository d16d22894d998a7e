"""Column names, and the convention that ties a column to a mode. A key is a lower-case name."""

import re
import unicodedata
from collections.abc import Iterable

from choiceledger.base.names import compute_name_key

_AVAILABILITY_WORD = "(?:available|availability|avail|av)"
_AVAILABILITY_KEY = re.compile(f"{_AVAILABILITY_WORD}_(.+)|(.+)_{_AVAILABILITY_WORD}")


def normalize_column_name(name: str) -> str:
    """Return the name under which a column is stored: ' Time Drive' becomes 'Time_Drive'."""
    return "_".join(unicodedata.normalize("NFKC", name).split())


def compute_column_key(name: str) -> str:
    """Return the key by which a column is looked up."""
    return compute_name_key(normalize_column_name(name))


def find_column_mode(key: str, modes: Iterable[str]) -> str | None:
    """Return the mode that the column describes, as time_drive and drive_time describe drive.

    The longest match wins, so time_e_bike describes e_bike and not bike.
    """
    for mode in sorted(modes, key=len, reverse=True):
        if key.startswith(f"{format_mode_key(mode)}_") or key.endswith(f"_{format_mode_key(mode)}"):
            return mode
    return None


def format_label(label: str | float) -> str:
    """Return a stored value as a dictionary or a message spells it."""
    return label if isinstance(label, str) else f"{label:.15g}"


def format_mode_key(label: str) -> str:
    """Return the mode as it is spelled in column keys."""
    return compute_name_key(label).replace(" ", "_")


def find_availability_keys(keys: Iterable[str]) -> dict[str, str]:
    """Return mode -> the key of its availability column, such as available_drive or car_av."""
    matches = filter(None, map(_AVAILABILITY_KEY.fullmatch, keys))
    return {match[1] or match[2]: match[0] for match in matches}

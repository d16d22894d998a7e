"""Mode labels, and the naming convention that ties a column to a mode."""

import re
from collections.abc import Iterable

from choiceledger.model.structure import normalize_label
from choiceledger.node.inputs.errors import InputError
from choiceledger.node.inputs.mapping import DiaryMapping

_AVAILABILITY_WORD = "(?:available|availability|avail|av)"
_AVAILABILITY_KEY = re.compile(f"{_AVAILABILITY_WORD}_(.+)|(.+)_{_AVAILABILITY_WORD}")


def is_mode_column(key: str, mode: str) -> bool:
    """Return whether the column describes mode, as time_drive and drive_time describe drive."""
    return key.startswith(f"{mode}_") or key.endswith(f"_{mode}")


def format_mode_key(label: str) -> str:
    """Return the mode as it is spelled in column keys."""
    return "_".join(label.casefold().split())


def find_availability_keys(keys: Iterable[str]) -> dict[str, str]:
    """Return mode -> the key of its availability column, such as available_drive or car_av."""
    matches = filter(None, map(_AVAILABILITY_KEY.fullmatch, keys))
    return {match[1] or match[2]: match[0] for match in matches}


class ModeResolver:
    """Decides which mode a label stands for, from the mapping file or else from the header."""

    def __init__(self, mapping: DiaryMapping, keys: Iterable[str]) -> None:
        self._unknown_modes = mapping.unknown_modes
        self._keys = list(keys)
        self._header_names_modes = len(find_availability_keys(self._keys)) >= 2
        self._modes = {normalize_label(mode): mode for mode in mapping.modes}
        for mode, labels in mapping.modes.items():
            for label in labels if isinstance(labels, list) else [labels]:
                if self._modes.setdefault(normalize_label(str(label)), mode) != mode:
                    raise InputError(f"the mapping file gives the label {label!r} to two modes")

    def resolve_label(self, label: str | None) -> str | float | None:
        """Return the value to store for label, or None to skip the trip, or raise ValueError."""
        mode = None if label is None else self._find_mode(normalize_label(label))
        if mode is not None or self._unknown_modes == "skip":
            return mode
        if label is None:
            raise ValueError(
                'the mode is missing; unknown_modes = "skip" in the mapping file skips such trips'
            )
        raise ValueError(
            f"unknown mode {label!r}; list every mode under [modes] in the mapping file, or set "
            'unknown_modes = "skip"'
        )

    def _find_mode(self, label: str | float) -> str | float | None:
        if self._modes:
            return self._modes.get(label)
        if (
            isinstance(label, float)
            or self._unknown_modes == "keep"
            or not self._header_names_modes
        ):
            return label
        mode = format_mode_key(label)
        return label if any(is_mode_column(key, mode) for key in self._keys) else None

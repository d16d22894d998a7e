"""The labels of a file's modes, and the columns that describe each mode."""

import functools
from collections.abc import Collection, Mapping

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import match_codes
from choiceledger.dictionary.errors import suggest_name
from choiceledger.dictionary.naming import find_availability_keys, find_column_mode, format_mode_key
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.mapping import CHOICE_COLUMN, LabelTable
from choiceledger.importer.settings import ImportSettings
from choiceledger.model.structure import normalize_label


def invert_labels(table: LabelTable) -> dict[str | float, str]:
    """Return normalized label in the file -> stored label."""
    stored_labels = {normalize_label(stored): stored for stored in table}
    for stored, labels in table.items():
        for label in labels if isinstance(labels, list) else [labels]:
            if (other := stored_labels.setdefault(normalize_label(str(label)), stored)) != stored:
                raise InputError(
                    f"the mapping file gives the label {label!r} to both {other} and {stored}"
                )
    return stored_labels


class ModeColumns:
    """Ties stored columns to modes, by the dictionary or else by their names.

    Attributes:
        availability_keys: mode key -> the key of its availability column.
    """

    def __init__(self, settings: ImportSettings, keys: Collection[str]) -> None:
        definitions = settings.definitions
        self.availability_keys = find_availability_keys(keys)
        self._modes = {key: find_column_mode(key, self.availability_keys) for key in keys}
        # Mode key -> column key -> the values that make the mode unavailable.
        self._codes: dict[str | None, dict[str, tuple[float, ...]]] = {}
        for mode in settings.dictionary.modes if settings.dictionary else ():
            if mode.availability and compute_name_key(mode.availability) in keys:
                self.availability_keys[format_mode_key(mode.name)] = compute_name_key(
                    mode.availability
                )
        for key in keys:
            if key in definitions and (mode_name := definitions[key].mode):
                self._modes[key] = format_mode_key(mode_name)
                if codes := definitions[key].unavailable_values:
                    self._codes.setdefault(self._modes[key], {})[key] = codes
        for mode_key, key in self.availability_keys.items():
            self._codes.setdefault(mode_key, {})[key] = (0.0,)
            self._modes[key] = None

    def find_used_cells(
        self, columns: Mapping[str, NDArray[np.float64]]
    ) -> dict[str, NDArray[np.bool_]]:
        """Return where its mode is available, for each column of a mode that may not be."""
        is_available = {
            mode: ~functools.reduce(
                np.logical_or, (match_codes(columns[key], codes) for key, codes in table.items())
            )
            for mode, table in self._codes.items()
        }
        return {key: is_available[mode] for key, mode in self._modes.items() if mode in self._codes}


class ModeResolver:
    """Decides which mode a label stands for, from the mapping, the dictionary or the header."""

    def __init__(self, settings: ImportSettings, keys: Collection[str]) -> None:
        self._unknown_modes = settings.mapping.unknown_modes
        self._keys = keys
        self._header_names_modes = len(find_availability_keys(keys)) >= 2
        self._mapped_modes = invert_labels(settings.mapping.modes)
        modes = settings.dictionary.modes if settings.dictionary else ()
        self._declared_modes = {normalize_label(mode.name): mode.name for mode in modes}
        choice = settings.definitions.get(CHOICE_COLUMN)
        self._missing_codes = choice.missing_values if choice else ()
        for name in settings.mapping.modes:
            if modes and normalize_label(name) not in self._declared_modes:
                raise InputError(
                    f"{name!r} under [modes] in the mapping file is not a mode of the data "
                    f"dictionary{suggest_name(name, self._declared_modes.values())}"
                )

    def resolve_label(self, label: str | None) -> str | float | None:
        """Return the value to store for label, or None to skip the trip, or raise ValueError."""
        mode = None if label is None else self._find_mode(normalize_label(label))
        if mode is not None or self._unknown_modes == "skip":
            return mode
        if label is not None and normalize_label(label) in self._missing_codes:
            return None
        if label is None:
            raise ValueError(
                'the mode is missing; unknown_modes = "skip" in the mapping file skips such trips'
            )
        raise ValueError(
            f"unknown mode {label!r}{suggest_name(label, self._declared_modes.values())}; list "
            'every mode under [modes] in the mapping file, or set unknown_modes = "skip"'
        )

    def _find_mode(self, label: str | float) -> str | float | None:
        if self._mapped_modes:
            return self._mapped_modes.get(label, self._declared_modes.get(label))
        if self._declared_modes:
            return label if label in self._declared_modes else None
        if (
            isinstance(label, float)
            or self._unknown_modes == "keep"
            or not self._header_names_modes
        ):
            return label
        return label if any(find_column_mode(key, [label]) for key in self._keys) else None

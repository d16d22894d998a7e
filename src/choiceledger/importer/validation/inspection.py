"""Checks each cell of a diary file against the data dictionary, and profiles its columns."""

import collections
import json

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import find_valid_values, match_codes
from choiceledger.dictionary.errors import suggest_name
from choiceledger.dictionary.naming import compute_column_key, format_label
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.importer.diaries.diary_files import DiaryFile
from choiceledger.importer.diaries.modes import ModeColumns
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.readers.cells import format_location
from choiceledger.importer.readers.mapping import CHOICE_COLUMN
from choiceledger.importer.validation.profiles import (
    CANDIDATE_CODES,
    MAX_CATEGORY_SIZE,
    ColumnProfile,
    FileProfile,
)
from choiceledger.model.data.weights import RELATIVE_TOLERANCE
from choiceledger.model.structure import normalize_label
from choiceledger.node.store.diary_store import DEPARTURE_COLUMN, TRIP_ID_COLUMN


class FileInspector:
    """Sees every block of one file."""

    def __init__(self, file: DiaryFile) -> None:
        self._file = file
        settings = file.context.settings
        self._mode_columns = ModeColumns(settings, file.column_names)
        self._value_counts = collections.defaultdict[str, collections.Counter[float]](
            collections.Counter
        )
        self._label_residents = collections.defaultdict[str, set[complex]](set)
        self._resident_values: dict[str, NDArray[np.float64]] = {}
        verified_keys = set(map(compute_column_key, settings.mapping.verified))
        self._profiles: dict[str, ColumnProfile] = {}
        for key, name in file.column_names.items():
            if key in (TRIP_ID_COLUMN, DEPARTURE_COLUMN) or not settings.is_checked(key):
                continue
            source_name, definition = file.get_source_name(key), settings.definitions.get(key)
            is_verified = not verified_keys.isdisjoint((key, compute_name_key(source_name)))
            self._profiles[key] = profile = ColumnProfile(
                name, source_name, file.source_paths.get(key), definition, is_verified
            )
            if settings.dictionary and not definition:
                suggestion = suggest_name(name, (each.name for each in settings.dictionary.columns))
                file.problems[key] = (
                    f"{file.table.path}, column {profile.describe_source()}: the data dictionary "
                    f"has no column {name!r}{suggestion}; rename it under [columns], or list it "
                    "under ignore, in the mapping file"
                )

    def inspect_block(self, block: TripBlock) -> TripBlock:
        """Return block, and add the cells that the dictionary excludes to the file's problems."""
        if not len(block):
            return block
        used_cells = self._mode_columns.find_used_cells(block.columns)
        for key, profile in self._profiles.items():
            values, is_used = block.columns[key], used_cells.get(key, np.True_)
            profile.kind = self._file.context.encoders[key].kind
            is_missing = np.isnan(values)
            profile.has_missing_values |= bool((is_missing & is_used).any())
            is_data = is_used & ~is_missing
            if definition := profile.definition:
                is_data &= ~match_codes(values, definition.missing_values)
                with self._file.problems.collect_error(key):
                    self._check_cells(block, key, definition, is_data)
                    if definition.unavailable_values:
                        self._check_unavailable_codes(block, key, definition)
            if profile.kind == "text" or key == CHOICE_COLUMN:
                distinct, counts = np.unique(values[is_data], return_counts=True)
                self._value_counts[key].update(
                    dict(zip(distinct.tolist(), counts.tolist(), strict=True))
                )
                # Each label may have a few spellings.
                is_category = len(self._value_counts[key]) <= 4 * MAX_CATEGORY_SIZE
                if is_category and not definition and key != CHOICE_COLUMN:
                    pairs = values[is_data] + 1j * block.resident_rows[is_data]
                    pairs = pairs[np.diff(pairs, prepend=-1) != 0]
                    self._label_residents[key].update(pairs.tolist())
            elif profile.kind == "number":
                choices = block.columns.get(CHOICE_COLUMN)
                profile.add_numbers(values, is_data, block.get_row_numbers(key), choices)
                if profile.is_per_resident and not definition:
                    profile.is_per_resident = self._match_resident_values(block, key, is_data)
        return block

    def create_profile(self) -> FileProfile:
        mode_labels = {}
        for key, counts in self._value_counts.items():
            labels = dict(zip(counts, self._format_values(key, list(counts)), strict=True))
            self._profiles[key].label_counts.update({labels[at]: counts[at] for at in counts})
            resident_labels = (labels[pair.real] for pair in self._label_residents[key])
            self._profiles[key].label_resident_counts.update(resident_labels)
            if key == CHOICE_COLUMN:
                mode_labels = labels
        file, names = self._file, tuple(self._file.column_names.values())
        profiles = {key: each for key, each in self._profiles.items() if key not in file.problems}
        return FileProfile(
            file.table.path,
            len(file.resident_ids),
            names,
            profiles,
            mode_labels,
            file.skipped.counts,
        )

    def _match_resident_values(
        self, block: TripBlock, key: str, is_data: NDArray[np.bool_]
    ) -> bool:
        """Return whether each resident's values equal one another and those of earlier blocks."""
        rows, values = block.resident_rows[is_data], block.columns[key][is_data]
        known = self._resident_values.pop(key, np.empty(0))
        known = np.append(known, np.full(max(rows.max(initial=0) + 1 - len(known), 0), np.nan))
        is_new = np.isnan(known[rows])
        known[rows[is_new]] = values[is_new]
        if is_equal := np.allclose(values, known[rows], RELATIVE_TOLERANCE / 2, 0):
            self._resident_values[key] = known
        return is_equal

    def _check_cells(
        self, block: TripBlock, key: str, definition: ColumnDefinition, is_data: NDArray[np.bool_]
    ) -> None:
        values, profile = block.columns[key], self._profiles[key]
        is_invalid = is_data
        if (profile.kind == "time") == (definition.type == "date"):
            is_invalid = is_data & ~find_valid_values(definition, values, self._get_labels(key))
        if not is_invalid.any():
            return
        index = is_invalid.argmax()
        [text] = self._format_values(key, [float(values[index])])
        subject = {"text": repr(text), "time": "a date"}.get(profile.kind or "", text)
        name, remedy = json.dumps(profile.source_name, ensure_ascii=False), "correct the value"
        if definition.type in ("category", "indicator"):
            remedy += f", or recode it under [labels.{name}] in the mapping file"
        elif profile.kind == "number" and values[index] in CANDIDATE_CODES:
            remedy += (
                ", or if it is a missing-value code, add to the mapping file: "
                f"missing = {{ {name} = [{text}] }}"
            )
        elif profile.kind == "number" == definition.type:
            remedy += (
                ", or if the column is in another unit, state it under [units] in the mapping file"
            )
        permitted = f"{definition.describe_values()} {definition.unit}".rstrip()
        raise InputError(
            f"{self._locate_cell(block, key, index)}: {subject} is not permitted by the data "
            f"dictionary ({permitted}); {remedy}"
        )

    def _check_unavailable_codes(
        self, block: TripBlock, key: str, definition: ColumnDefinition
    ) -> None:
        if CHOICE_COLUMN not in block.columns:
            return
        rows = np.flatnonzero(match_codes(block.columns[key], definition.unavailable_values))
        choices, positions = np.unique(block.columns[CHOICE_COLUMN][rows], return_index=True)
        labels = self._format_values(CHOICE_COLUMN, choices.tolist())
        for label, index in zip(labels, rows[positions], strict=True):
            if normalize_label(label) == normalize_label(definition.mode or ""):
                raise InputError(
                    f"{self._locate_cell(block, key, index)}: {label} is chosen, but in the data "
                    f"dictionary {block.columns[key][index]:.15g} means that it is unavailable; "
                    "correct the value, or list the code under [missing] in the mapping file"
                )

    def _get_labels(self, key: str) -> tuple[str, ...] | None:
        column = self._file.context.encoders[key].describe_column(key)
        return column.labels if column.kind == "text" else None

    def _format_values(self, key: str, values: list[float]) -> list[str]:
        labels = self._get_labels(key)
        return [labels[int(value)] if labels else format_label(value) for value in values]

    def _locate_cell(self, block: TripBlock, key: str, index: np.intp) -> str:
        row_number = block.get_row_numbers(key)[index]
        return format_location(
            self._file.table.path, row_number, self._profiles[key].describe_source()
        )

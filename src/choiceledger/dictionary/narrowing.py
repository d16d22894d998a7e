"""Finds the columns whose stored values a new dictionary may turn into missing ones."""

import math

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.records import ColumnDefinition, Dictionary


def find_narrowed_columns(old: Dictionary | None, new: Dictionary) -> set[str]:
    """Return the case-folded names of the columns of new that may reject a trip of old."""
    old_columns = {compute_name_key(item.name): item for item in old.columns} if old else {}
    return {
        key
        for column in new.columns
        if (key := compute_name_key(column.name)) not in old_columns
        or not _permits_all_values(column, old_columns[key])
    }


def _permits_all_values(new: ColumnDefinition, old: ColumnDefinition) -> bool:
    (lower, upper), (old_lower, old_upper) = _get_range(new), _get_range(old)
    return (
        (new.type, new.mode) == (old.type, old.mode)
        and lower <= old_lower
        and upper >= old_upper
        and new.optional >= old.optional
        and set(new.labels) >= set(old.labels)
        and set(new.missing_values) >= set(old.missing_values)
        and set(new.unavailable_values) >= set(old.unavailable_values)
    )


def _get_range(column: ColumnDefinition) -> tuple[float, float]:
    lower = -math.inf if column.minimum is None else column.minimum
    return lower, math.inf if column.maximum is None else column.maximum

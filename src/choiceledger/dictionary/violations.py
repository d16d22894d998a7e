"""Compares stored diaries with a dictionary. The result is for whoever holds the diaries."""

import numpy as np

from choiceledger.dictionary.constraints import find_valid_values, match_codes
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.weights import find_varying_diaries

# The median of fewer values says little about their unit.
MIN_MEDIAN_VALUE_COUNT = 20


def describe_violations(diaries: Diaries, dictionary: Dictionary) -> list[str]:
    """Return one sentence for each way in which a column does not conform.

    It only compares and counts, so its duration does not depend on the values.
    """
    availability_names = {mode.name: mode.availability for mode in dictionary.modes}
    violations = []
    for name in diaries.columns:
        if column := dictionary.find_column(name):
            violations += _check_column(diaries, column, availability_names.get(column.mode or ""))
        else:
            violations.append(f"{name} is not in the data dictionary, so no job can read it")
    return violations


def _check_column(
    diaries: Diaries, column: ColumnDefinition, availability_name: str | None
) -> list[str]:
    values = diaries.columns[column.name]
    codes = column.missing_values + column.unavailable_values
    is_data = ~(np.isnan(values) | match_codes(values, codes))
    if availability_name and availability_name in diaries.columns:
        is_data &= diaries.columns[availability_name] != 0
    is_valid = find_valid_values(column, values, diaries.labels.get(column.name))
    violations = []
    if count := np.count_nonzero(is_data & ~is_valid):
        violations.append(
            f"{column.name} is outside its permitted values ({column.describe_values()}) in "
            f"{count:,} of {len(values):,} trips, which get weight zero in jobs that read it"
        )
    if column.per_resident:
        is_varying = find_varying_diaries(diaries.offsets, np.where(is_data, values, np.nan))
        if count := np.count_nonzero(is_varying):
            violations.append(
                f"{column.name} has one value per resident in the data dictionary, but differs "
                f"between the trips of {count:,} diaries"
            )
    if column.median_range:
        lower, upper = column.median_range
        is_data &= values != 0
        outside_count = max(
            np.count_nonzero(is_data & is_outside)
            for is_outside in (values < lower, values > upper)
        )
        if MIN_MEDIAN_VALUE_COUNT <= np.count_nonzero(is_data) < 2 * outside_count:
            violations.append(
                f"{column.name} has a median outside {lower:g} to {upper:g}, so check its unit"
            )
    return violations

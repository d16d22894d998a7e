"""Finds in a file's profile what an analyst would question: codes, outliers and wrong units.

A finding only ever stops an import. It never changes how a cell is read, since that would let one
diary alter another's contribution. journal/data-dictionary.md has the measurements of the limits.
"""

import json
import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from choiceledger.dictionary.naming import find_availability_keys, find_column_mode, format_label
from choiceledger.dictionary.violations import MIN_MEDIAN_VALUE_COUNT
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.cells import format_location
from choiceledger.importer.validation.profiles import BIN_RATIO, ColumnProfile, FileProfile

# A code is this many times as large as any other value of its sign, or it is a spike: at least
# _MIN_SPIKE_COUNT cells, which outnumber all others within _SPIKE_WIDTH of its value.
_CODE_GAP_RATIO = 2
_MIN_SPIKE_COUNT = 20
_SPIKE_WIDTH = 0.25
# With fewer distinct values, a column holds the levels of a design, and each is a spike.
_MIN_CONTINUOUS_BIN_COUNT = 16
# An outlier lies beyond Tukey's outer fence of the logarithms, and this far above the median.
_OUTER_FENCE_FACTOR = 3
_OUTLIER_MEDIAN_RATIO = 20
# A small share of outliers is an error if a gap of this ratio separates it from the other values.
_MAX_OUTLIER_SHARE = 0.01
_OUTLIER_GAP_RATIO = 3
# A larger share may be a real group, such as holders of an annual pass. It counts only beyond a gap
# of _OUTLIER_MEDIAN_RATIO, or if several columns have one, as after a change of unit.
_MIN_SPLIT_COLUMN_COUNT = 3


@dataclass(frozen=True)
class _Finding:
    column: ColumnProfile
    row_number: int
    description: str
    remedy: str
    codes: tuple[float, ...] = ()
    is_conclusive: bool = True


def check_plausibility(profile: FileProfile) -> None:
    """Raise one InputError for all questionable columns, with mapping lines that resolve them."""
    findings = [
        finding
        for key, column in profile.columns.items()
        if column.bin_counts and not column.is_verified
        if (
            finding := _check_codes(profile, key)
            or _check_indicator(profile, key)
            or _check_median(column)
            or _check_outliers(column)
        )
    ]
    if sum(not finding.is_conclusive for finding in findings) < _MIN_SPLIT_COLUMN_COUNT:
        findings = [finding for finding in findings if finding.is_conclusive]
    if not findings:
        return
    first = findings[0]
    other_count = len({finding.column.source_name for finding in findings}) - 1
    location = format_location(profile.path, first.row_number, first.column.describe_source())
    raise InputError(
        f"{location}: {first.description}"
        + (f" (other columns with questionable values: {other_count})" if other_count else "")
        + f"; {first.remedy}, or add to the mapping file: {_format_mapping_lines(findings)}"
        + "".join(
            f"\n{format_location(profile.path, each.row_number, each.column.describe_source())}: "
            f"{each.description}"
            for each in findings[1:]
        )
    )


def find_codes(column: ColumnProfile) -> tuple[float, ...]:
    """Return the column's values that are probably codes and not quantities."""
    if column.is_verified or (column.definition and column.definition.type != "number"):
        return ()
    edges, counts = column.compute_histogram(tuple(column.code_tallies))
    if not len(edges):
        return ()
    # Effects coding and centred scales reach as far below zero as above it.
    is_centred = column.lowest[0] == -column.highest[0] > -10
    # A dictionary may permit negative quantities, such as temperatures.
    minimum = column.definition and column.definition.minimum

    def is_code(code: float, count: int) -> bool:
        if max(minimum or 0, -10) < code < 0:
            return False
        if code < 0 <= edges[0]:
            return not is_centred
        extreme = edges[-1] if code > 0 else -edges[0]
        neighbour_count = counts[np.abs(edges - code) <= _SPIKE_WIDTH * abs(code)].sum()
        is_spike = count >= max(_MIN_SPIKE_COUNT, neighbour_count)
        return abs(code) > 10 and (
            abs(code) >= _CODE_GAP_RATIO * extreme
            or (is_spike and len(edges) >= _MIN_CONTINUOUS_BIN_COUNT)
        )

    tallies = column.code_tallies
    return tuple(code for code in sorted(tallies) if is_code(code, tallies[code].count))


def is_no_path_code(profile: FileProfile, key: str, code: float) -> bool:
    """Return whether code is a prohibitive value on trips that never choose the column's mode."""
    modes = {*profile.mode_labels.values(), *find_availability_keys(profile.columns)}
    chosen_modes = map(profile.mode_labels.get, profile.columns[key].code_tallies[code].choices)
    return (
        code >= 999
        and find_column_mode(key, modes) is not None
        and find_column_mode(key, filter(None, chosen_modes)) is None
    )


def compute_quantiles(column: ColumnProfile, probabilities: Sequence[float]) -> list[float] | None:
    """Return quantiles of the values other than zero and codes, or None if there are too few."""
    edges, counts = column.compute_histogram(find_codes(column))
    counts = counts * (edges != 0)
    if counts.sum() < MIN_MEDIAN_VALUE_COUNT:
        return None
    return list(np.quantile(edges, probabilities, weights=counts, method="inverted_cdf").tolist())


def _check_codes(profile: FileProfile, key: str) -> _Finding | None:
    column = profile.columns[key]
    # A prohibitive value does no harm as data, but a dictionary has its own code for it.
    codes = tuple(
        code
        for code in find_codes(column)
        if column.definition or not is_no_path_code(profile, key, code)
    )
    if not codes:
        return None
    tally = column.code_tallies[codes[0]]
    return _Finding(
        column,
        tally.first_row_number,
        f"{format_label(codes[0])} looks like a missing-value code (cells: {tally.count:,})",
        "list the column under verified if it is a real value",
        codes,
    )


def _check_indicator(profile: FileProfile, key: str) -> _Finding | None:
    column = profile.columns[key]
    if column.definition or column.is_binary:
        return None
    # Without a mode named seats, seats_available is a count.
    other_names = [
        *profile.columns.keys() - {key},
        *map("{}_".format, profile.mode_labels.values()),
    ]
    modes = find_availability_keys([key])
    if not (
        key.startswith(("is_", "has_"))
        or key.endswith("_dummy")
        or any(find_column_mode(name, modes) for name in other_names)
    ):
        return None
    value, row_number = column.highest if column.lowest[0] in (0, 1) else column.lowest
    return _Finding(
        column,
        row_number,
        "the name announces 0 or 1, but the column holds "
        + ("fractions" if value in (0, 1) else format_label(value)),
        f"recode it under [labels.{column.source_name}]",
    )


def _check_median(column: ColumnProfile) -> _Finding | None:
    definition = column.definition
    if not (definition and definition.median_range and (found := compute_quantiles(column, [0.5]))):
        return None
    lower, upper = definition.median_range
    bin_edges = sorted([found[0], found[0] * BIN_RATIO])
    if bin_edges[1] >= lower and bin_edges[0] <= upper:
        return None
    expected = f"{lower:g} to {upper:g} {definition.unit}".rstrip()
    return _Finding(
        column,
        (column.highest if found[0] > upper else column.lowest)[1],
        f"the median is about {found[0]:.3g}, but the data dictionary expects {expected}",
        "state the file's unit under [units]",
    )


def _check_outliers(column: ColumnProfile) -> _Finding | None:
    if column.definition and column.definition.type != "number":
        return None
    edges, counts = column.compute_histogram(find_codes(column))
    logarithms, counts = np.log(np.abs(edges[edges != 0])), counts[edges != 0]
    if counts.sum() < MIN_MEDIAN_VALUE_COUNT:
        return None
    lower, median, upper = np.quantile(
        logarithms, [0.25, 0.5, 0.75], weights=counts, method="inverted_cdf"
    )
    fence = upper + _OUTER_FENCE_FACTOR * (upper - lower)
    limit = median + math.log(_OUTLIER_MEDIAN_RATIO)
    if logarithms.max() <= max(fence, limit):
        return None
    gap_ratio = math.exp(np.diff(np.sort(logarithms[logarithms >= median])).max())
    is_rare = counts[logarithms > limit].sum() <= max(1, _MAX_OUTLIER_SHARE * counts.sum())
    if is_rare and gap_ratio < _OUTLIER_GAP_RATIO:
        return None
    value, row_number = max(column.lowest, column.highest, key=lambda cell: abs(cell[0]))
    return _Finding(
        column,
        row_number,
        f"{format_label(value)} is out of proportion to the median of about {math.exp(median):.3g}",
        "correct the values or their unit",
        is_conclusive=is_rare or gap_ratio >= _OUTLIER_MEDIAN_RATIO,
    )


def _format_mapping_lines(findings: Sequence[_Finding]) -> str:
    """Return TOML that declares the codes and confirms the other columns."""
    codes: dict[str, set[float]] = {}
    verified_names: dict[str, None] = {}
    for finding in findings:
        name = json.dumps(finding.column.source_name, ensure_ascii=False)
        if finding.codes:
            codes.setdefault(name, set()).update(finding.codes)
        else:
            verified_names[name] = None
    entries = (f"{name} = [{', '.join(map(format_label, sorted(codes[name])))}]" for name in codes)
    lines = [f"missing = {{ {', '.join(entries)} }}"] if codes else []
    lines += [f"verified = [{', '.join(verified_names)}]"] if verified_names else []
    return " and ".join(lines)

"""Drafts a data dictionary from what most of the profiled files agree on."""

import collections
import contextlib
import decimal
import math
import re
import statistics
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.dictionary.files import create_dictionary
from choiceledger.dictionary.naming import find_availability_keys, find_column_mode, format_mode_key
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.tables import MAX_INTEGER_RANGE
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.mapping import CHOICE_COLUMN
from choiceledger.importer.validation.distance_units import check_distance_units
from choiceledger.importer.validation.plausibility import (
    compute_quantiles,
    find_codes,
    is_no_path_code,
)
from choiceledger.importer.validation.profiles import (
    BIN_RATIO,
    CANDIDATE_CODES,
    MAX_CATEGORY_SIZE,
    ColumnProfile,
    FileProfile,
)
from choiceledger.model.errors import ModelError

# Medians may differ by this factor. The common mix-ups of units are factors of 60 or more.
_MEDIAN_TOLERANCE = 10
# Where most files differ, one is ordinary within this many median absolute deviations of their
# medians: five standard deviations of a normal distribution.
_MAX_DEVIATION_RATIO = 5 / statistics.NormalDist().inv_cdf(0.75)
# A range extends this far beyond the observed values.
_RANGE_MARGIN = 1.5
# A draft of residents' own diaries is published, so it lists no label that fewer of them have.
_MIN_LABEL_RESIDENT_COUNT = 5
# A choice of 0 on a larger share of the trips is a mode.
_MAX_ZERO_CODE_SHARE = 0.01
_WEIGHT_NAME = re.compile("weight|wgt|wt|expansion")


def draft_dictionary(
    profiles: Sequence[FileProfile], mode_names: Collection[str], has_all_diaries: bool = False
) -> Dictionary:
    """Return a dictionary that the majority of files satisfy. mode_names may be empty.

    An income that is constant in a pilot can change later. So unless has_all_diaries, only a column
    that is named like a weight is declared per_resident.
    """
    profiles = [profile for profile in profiles if profile.resident_count]
    column_files: dict[str, list[FileProfile]] = {}
    for profile in profiles:
        for key in profile.columns:
            column_files.setdefault(key, []).append(profile)
    if not column_files:
        raise InputError("the diary files hold no trips, so no data dictionary can be drafted")
    check_distance_units(profiles)
    choice_codes: list[float] = []
    if not mode_names and CHOICE_COLUMN in column_files:
        agreed, disputed = _partition_labels(column_files[CHOICE_COLUMN], CHOICE_COLUMN)
        choice_codes = _find_choice_codes(column_files)
        named = [
            label
            for label in disputed
            if any(find_column_mode(key, [label]) for key in column_files)
        ]
        mode_names = [
            each for each in agreed + named if compute_label_key(each) not in choice_codes
        ]
    columns = {
        key: _draft_column(files, key) if key != CHOICE_COLUMN or not mode_names else {}
        for key, files in column_files.items()
    }
    if choice_codes:
        columns[CHOICE_COLUMN] = {"missing_values": choice_codes}
    for key, fields in columns.items():
        if has_all_diaries and _has_rare_label(column_files[key], key, fields.get("labels", ())):
            del fields["labels"]
            fields["type"] = "text"
        if fields.get("minimum") == 0 and (has_all_diaries or _WEIGHT_NAME.search(key)):
            fields["per_resident"] = all(
                each.columns[key].is_per_resident for each in column_files[key]
            )
    indicator_keys = [key for key, fields in columns.items() if fields.get("type") == "indicator"]
    available_modes = find_availability_keys(indicator_keys)
    modes = {
        name: {} if format_mode_key(name) in available_modes else {"availability": None}
        for name in mode_names
    }
    if {} in modes.values():
        # The header names the modes, and so also any that nobody chose.
        mode_keys = set(map(format_mode_key, modes))
        modes |= {name: {} for name in available_modes if name not in mode_keys}
    named_columns = {
        column_files[key][0].columns[key].name: fields for key, fields in columns.items()
    }
    return create_dictionary({"modes": modes, "columns": named_columns})


@contextlib.contextmanager
def explain_draft() -> Iterator[None]:
    """Add to an error where the dictionary came from, since its user has never seen it."""
    try:
        yield
    except (InputError, ModelError) as error:
        origin = "data dictionary drafted from most of the files"
        raise type(error)(str(error).replace("data dictionary", origin, 1)) from None


def _find_choice_codes(column_files: Mapping[str, Sequence[FileProfile]]) -> list[float]:
    """Return the numbers in the choice column that mean no answer, such as -1 or 99."""
    counts = collections.Counter[str | float]()
    for file in column_files[CHOICE_COLUMN]:
        for label, count in file.columns[CHOICE_COLUMN].label_counts.items():
            counts[compute_label_key(label)] += count
    numbers = sorted(label for label in counts if isinstance(label, float))
    codes = [number for number in numbers if number in CANDIDATE_CODES]
    others = [number for number in numbers if number not in codes]
    is_centred = bool(codes and others) and -numbers[0] == numbers[-1]
    if is_centred or len(counts) - len(codes) < 2:
        return []
    codes = [code for code in codes if code < 0 or code >= 2 * max(others, default=0)]
    # A rare 0 beside 1 to N is no mode if the header describes exactly N.
    is_rare = 0 < counts[0.0] < _MAX_ZERO_CODE_SHARE * counts.total()
    if is_rare and others == list(range(_count_header_modes(column_files) + 1)):
        codes.append(0.0)
    return sorted(codes)


def _count_header_modes(keys: Collection[str]) -> int:
    """Count the modes with an availability, and any others that share an attribute with one."""
    available_modes = find_availability_keys(keys)
    modes = set(available_modes)
    for key in keys:
        if mode := find_column_mode(key, available_modes):
            pattern = "(.+)".join(map(re.escape, key.split(mode, 1)))
            modes.update(match[1] for other in keys if (match := re.fullmatch(pattern, other)))
    return len(modes)


def _partition_labels(files: Sequence[FileProfile], key: str) -> tuple[list[str], list[str]]:
    """Return the labels that are in at least half as many files as chance implies, and the rest.

    A rare label is thus agreed, while one file's own name for a common label is not.
    """
    spellings: dict[str | float, str] = {}
    trip_counts, file_counts = collections.Counter[str](), collections.Counter[str]()
    for file in files:
        counts = collections.Counter[str]()
        for label, count in file.columns[key].label_counts.items():
            counts[spellings.setdefault(compute_label_key(label), label)] += count
        trip_counts += counts
        file_counts.update(counts.keys())
    agreed: list[str] = []
    disputed: list[str] = []
    total_count = trip_counts.total()
    for label, count in sorted(trip_counts.items()):
        # One resident's trips are alike, so a file has as many independent draws as residents.
        expected = sum(1 - (1 - count / total_count) ** file.resident_count for file in files)
        (agreed if 2 * file_counts[label] >= expected else disputed).append(label)
    return agreed, disputed


def _draft_column(files: Sequence[FileProfile], key: str) -> dict[str, Any]:
    """Return the column's table in a dictionary file."""
    fields = {"optional": any(file.columns[key].has_missing_values for file in files)}
    kinds = [kind for file in files if (kind := file.columns[key].kind)]
    kind = statistics.mode(kinds) if kinds else None
    files = [file for file in files if file.columns[key].kind == kind]
    if kind == "text":
        return fields | _draft_text(files, key)
    if kind == "time":
        return fields | {"type": "date"}
    files = [file for file in files if file.columns[key].bin_counts]
    return fields | (_draft_number(files, key) if files else {})


def _draft_text(files: Sequence[FileProfile], key: str) -> dict[str, Any]:
    label_sets = [set(map(compute_label_key, file.columns[key].label_counts)) for file in files]
    if not 0 < len(set().union(*label_sets)) <= MAX_CATEGORY_SIZE:
        return {"type": "text"}
    agreed, disputed = _partition_labels(files, key)
    agreed_keys = set(map(compute_label_key, agreed))
    # Where most files have labels of their own, such as districts, none of them is wrong.
    has_majority = 2 * sum(labels <= agreed_keys for labels in label_sets) > len(files)
    is_strict = has_majority and not files[0].columns[key].is_verified
    return {"labels": agreed if agreed and is_strict else sorted(agreed + disputed)}


def _has_rare_label(files: Sequence[FileProfile], key: str, labels: Collection[str]) -> bool:
    counts = collections.Counter[str | float]()
    for file in files:
        for label, count in file.columns[key].label_resident_counts.items():
            counts[compute_label_key(label)] += count
    return any(counts[compute_label_key(label)] < _MIN_LABEL_RESIDENT_COUNT for label in labels)


def _draft_number(files: Sequence[FileProfile], key: str) -> dict[str, Any]:
    columns = [file.columns[key] for file in files]
    is_no_path: dict[float, bool] = {}
    for file in files:
        for code in find_codes(file.columns[key]):
            is_no_path[code] = is_no_path.get(code, True) and is_no_path_code(file, key, code)
    fields: dict[str, Any] = {
        "missing_values": [code for code in is_no_path if not is_no_path[code]],
        "unavailable_values": [code for code in is_no_path if is_no_path[code]],
    }
    if _is_indicator(columns):
        return fields | {"type": "indicator"}
    if median_range := _draft_median_range(columns):
        columns = [
            column
            for column in columns
            if median_range[0] <= _estimate_median(column, median_range[0]) <= median_range[1]
        ]
    extremes = [0.0, *(value for each in columns for value in _find_extremes(each, *is_no_path))]
    minimum, maximum = (_round_outward(_RANGE_MARGIN * select(extremes)) for select in (min, max))
    if median_range:
        fields["median_range"] = [median_range[0], min(median_range[1], maximum)]
    is_integer = maximum - minimum <= MAX_INTEGER_RANGE and all(each.is_integer for each in columns)
    return fields | {"minimum": minimum, "maximum": maximum, "integer": is_integer}


def _is_indicator(columns: Sequence[ColumnProfile]) -> bool:
    """Return whether most files hold only 0 and 1, and the others a different two-valued coding.

    A file that holds 0, 1 and 2 shows that the column is a count.
    """
    others = [column for column in columns if not column.is_binary]
    return 2 * len(others) < len(columns) and all(
        len(column.bin_counts) == 2 and column.lowest[0] != 0 and not column.is_verified
        for column in others
    )


def _draft_median_range(columns: Sequence[ColumnProfile]) -> tuple[float, float] | None:
    """Return a range around the typical file's median that spans its usual values, if positive."""
    quantiles = [found for each in columns if (found := compute_quantiles(each, [0.05, 0.5, 0.95]))]
    if not quantiles or columns[0].is_verified:
        return None
    low, median, high = map(statistics.median_low, zip(*quantiles, strict=True))
    medians = [each[1] for each in quantiles]
    # A neighbourhood's attribute is constant in each file, so its values say nothing about a unit.
    is_constant = all(each[0] == each[2] for each in quantiles)
    if low <= 0 or (is_constant and 2 * medians.count(median) <= len(medians)):
        return None
    deviation = statistics.median_low(abs(each - median) for each in medians)
    if any(median - _MAX_DEVIATION_RATIO * deviation <= each[0] < 0 for each in quantiles):
        return None
    log_deviation = statistics.median_low(
        abs(math.log(each / median)) for each in medians if each > 0
    )
    agreed_medians = [
        each
        for each in medians
        if each > 0 and abs(math.log(each / median)) <= _MAX_DEVIATION_RATIO * log_deviation
    ]
    lower = min(low, median / _MEDIAN_TOLERANCE, *agreed_medians)
    upper = _round_outward(max(high, median * _MEDIAN_TOLERANCE, BIN_RATIO * max(agreed_medians)))
    return float(decimal.Context(1, decimal.ROUND_DOWN).create_decimal(lower)), upper


def _estimate_median(column: ColumnProfile, default: float) -> float:
    return (compute_quantiles(column, [0.5]) or [default])[0]


def _find_extremes(column: ColumnProfile, *codes: float) -> list[float]:
    """Return values that the range must include."""
    edges, _ = column.compute_histogram(codes)
    extremes = [float(edge) * BIN_RATIO for edge in (*edges[:1], *edges[-1:])]
    # A scenario may make a mode available, so real values of an unavailable mode stay in range.
    is_real = column.overall_maximum not in CANDIDATE_CODES
    if extremes and is_real and column.overall_maximum <= _MEDIAN_TOLERANCE * extremes[-1]:
        extremes.append(column.overall_maximum)
    return extremes


def _round_outward(value: float) -> float:
    """Round away from zero to one significant digit."""
    return float(decimal.Context(1, decimal.ROUND_UP).create_decimal(value))

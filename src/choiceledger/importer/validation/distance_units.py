"""Finds a file in miles among files in kilometres, or the reverse, where no unit is declared.

A factor of 1.6 is within the variation between nodes. But a node with longer trips also has longer
times and higher costs, so a distance is compared with every column that predicts it in other files.
"""

import math
import re
import statistics
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from choiceledger.dictionary.units import compute_unit_factor
from choiceledger.importer.errors import InputError
from choiceledger.importer.validation.plausibility import compute_quantiles
from choiceledger.importer.validation.profiles import FileProfile

_DISTANCE_NAME = re.compile(r"dist(?!rict)|length|mile|kilomet|(?<![a-z])km(?![a-z])")
_LOG_MILE_FACTOR = math.log(compute_unit_factor("miles", "kilometres"))
_MIN_FILE_COUNT = 4
# The factor's logarithm must be this many standard deviations of the other files.
_MIN_SIGNIFICANCE = 5
_MIN_REFUTING_SIGNIFICANCE = 2
_MIN_DEVIATION_SHARE = 0.75
# A file's deviation must equal it within this share.
_RELATIVE_TOLERANCE = 0.25
_NORMAL_QUARTILE = statistics.NormalDist().inv_cdf(0.75)


def check_distance_units(profiles: Sequence[FileProfile]) -> None:
    """Raise InputError for a file whose distances are a mile's factor from all predictions."""
    keys = {key for profile in profiles for key in profile.columns}
    distance_keys = sorted(filter(_DISTANCE_NAME.search, keys))
    if len(profiles) < _MIN_FILE_COUNT or not distance_keys:
        return
    references = [np.zeros(len(profiles))]
    references += [_measure_medians(profiles, key)[0] for key in keys.difference(distance_keys)]
    for key in distance_keys:
        medians, errors = _measure_medians(profiles, key)
        is_tested, is_refuted = np.zeros((2, len(profiles)), np.bool_)
        for reference in references:
            if np.isfinite(ratios := medians - reference).sum() < _MIN_FILE_COUNT:
                continue
            deviations = ratios - np.nanmedian(ratios)
            is_suspect = np.abs(np.abs(deviations) / _LOG_MILE_FACTOR - 1) <= _RELATIVE_TOLERANCE
            others = deviations[np.isfinite(deviations) & ~is_suspect]
            if len(others) < _MIN_FILE_COUNT - 1:
                continue
            scales = np.maximum(others.std(ddof=1), errors)
            is_precise = np.isfinite(ratios) & (_MIN_SIGNIFICANCE * scales <= _LOG_MILE_FACTOR)
            is_tested |= is_precise
            is_refuted |= is_precise & ~is_suspect
            # Among many columns one is precise by chance, so a rough one may contradict it.
            is_rough = _MIN_REFUTING_SIGNIFICANCE * scales <= _LOG_MILE_FACTOR
            is_refuted |= is_rough & (np.abs(deviations) < _MIN_DEVIATION_SHARE * _LOG_MILE_FACTOR)
        for index in np.flatnonzero(is_tested & ~is_refuted)[:1]:
            name = profiles[index].columns[key].source_name
            raise InputError(
                f"{profiles[index].path}, column {name}: the values differ from those of most "
                "files by a factor of about 1.6, as miles do from kilometres; convert them, or if "
                f'they are right, add to the mapping file: verified = ["{name}"]'
            )


def _measure_medians(profiles: Sequence[FileProfile], key: str) -> NDArray[np.float64]:
    """Return, in shape (2, file_count), the logarithm of each median and its standard error."""
    results = np.full((2, len(profiles)), np.nan)
    for index, profile in enumerate(profiles):
        column = profile.columns.get(key)
        if not column or not column.bin_counts:
            continue
        if column.is_verified and _DISTANCE_NAME.search(key):
            continue
        quartiles = compute_quantiles(column, [0.25, 0.5, 0.75])
        # A column with one value in a file, such as a distance to the centre, describes the node.
        if quartiles and 0 < quartiles[0] < quartiles[2]:
            deviation = math.log(quartiles[2] / quartiles[0]) / (2 * _NORMAL_QUARTILE)
            # One resident's trips are alike, so a file has as many independent draws as residents.
            error = deviation * math.sqrt(math.pi / 2 / profile.resident_count)
            results[:, index] = math.log(quartiles[1]), error
    return results

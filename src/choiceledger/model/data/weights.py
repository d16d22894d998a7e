"""Reads survey weights. The work depends only on the diaries' lengths."""

import dataclasses

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import create_name_map
from choiceledger.model.data.arithmetic import clip_values, flush_to_zero
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries, reduce_by_resident
from choiceledger.model.expressions import Column

_MIN_WEIGHT, _MAX_WEIGHT = float(np.finfo(np.float32).smallest_normal), 1e15
# A smaller relative difference between two weights of one resident is rounding.
RELATIVE_TOLERANCE = 1e-3
# Ends the name of a column's copy in which values above the dictionary's maximum are valid.
WEIGHT_SUFFIX = "\0weight"


def compute_trip_weights(
    diaries: Diaries, weight_column: str | None, max_weight: float
) -> NDArray[np.float64]:
    """Return shape (trip_count,), in [0, max_weight]; ones without weight_column.

    A weight that is missing, negative or infinite becomes 0, unless its diary's others are equal:
    they are then the resident's weight, which applies to every trip.
    """
    if weight_column is None:
        return np.ones(diaries.trip_count)
    copy_name, columns = weight_column + WEIGHT_SUFFIX, create_name_map(diaries.columns)
    if copy_name in columns:
        diaries = dataclasses.replace(diaries, columns={weight_column: columns[copy_name]})
    values = ColumnReader(diaries).evaluate_expression(Column(weight_column))
    clipped = clip_values(values, 0, _MAX_WEIGHT)
    is_valid = clipped == values
    trip_counts = np.diff(diaries.offsets)
    means = average_by_resident(diaries, clipped, is_valid)
    deviations = np.abs(clipped - np.repeat(means, trip_counts))
    is_constant = average_by_resident(diaries, deviations, is_valid) <= RELATIVE_TOLERANCE * means
    weights = clipped * is_valid + np.repeat(means * is_constant, trip_counts) * ~is_valid
    return np.minimum(flush_to_zero(weights, _MIN_WEIGHT), max_weight)


def average_by_resident(
    diaries: Diaries, values: NDArray[np.float64], is_included: NDArray[np.bool]
) -> NDArray[np.float64]:
    """Return each resident's mean of the included values, or 0. values must be finite."""
    counts = diaries.sum_by_resident(is_included)
    return diaries.sum_by_resident(values * is_included) / np.maximum(counts, 1)


def find_varying_diaries(
    offsets: NDArray[np.int64], values: NDArray[np.float64]
) -> NDArray[np.bool]:
    """Flag the residents whose trips have different values, other than NaN."""
    lowest, highest = (reduce_by_resident(each, offsets, values) for each in (np.fmin, np.fmax))
    return highest - lowest > RELATIVE_TOLERANCE * np.abs(highest)

"""Reads the weights of trips. Sums over trips use them; a likelihood needs one per resident."""

import numpy as np

from choiceledger.analysis.handlers import Flags
from choiceledger.model.arithmetic import flush_to_zero
from choiceledger.model.design import compute_resident_weights, read_trip_weights
from choiceledger.model.diaries import Diaries
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Weight

_RESOLUTION = float(np.finfo(np.float32).smallest_normal)
# A smaller mean deviation from a diary's mean weight, relative to that mean, is rounding.
_RELATIVE_TOLERANCE = 1e-3


def compute_trip_weights(diaries: Diaries, weight: Weight | None) -> FloatArray:
    """Return shape (trip_count,). A trip without a valid weight gets the mean of its diary."""
    if weight is None:
        return np.ones(diaries.trip_count)
    values, is_valid = read_trip_weights(diaries, weight.column)
    means = compute_resident_weights(diaries, weight.column, weight.maximum)
    values = values + ~is_valid * np.repeat(means, np.diff(diaries.offsets))
    return np.minimum(flush_to_zero(values, _RESOLUTION), weight.maximum)


def find_varying_weights(diaries: Diaries, weight: Weight) -> Flags:
    """Flag the residents whose trips have different weights."""
    weights, trip_counts = compute_trip_weights(diaries, weight), np.diff(diaries.offsets)
    totals = diaries.sum_by_resident(weights)
    deviations = np.abs(weights - np.repeat(totals / np.maximum(trip_counts, 1), trip_counts))
    return diaries.sum_by_resident(deviations) > _RELATIVE_TOLERANCE * totals

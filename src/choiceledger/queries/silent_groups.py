"""Finds the absent nodes that fell silent too close together in time to be independent.

A region can hold fewer residents than ordinary absence varies by, but its nodes fail at once. The
ages of independent absences have a decreasing density, so it is low at a high age: a group stands
out more the longer it stays away. This is a scan test. See journal/bug-outage-amid-churn.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.radial_code import FloatArray

# Nodes that fail at one instant were last heard up to a heartbeat and a link's delay apart.
_RESOLUTION_MS = 750
# Ordinary absences last at least this long on average. Shorter ones only cause more waiting.
_MEAN_ABSENCE_MS = 60_000
# A bound on the expected number of false groups. The journal has the far lower measured rates.
_MAX_FALSE_GROUP_COUNT = 0.3
_GROUP_SIZES = np.unique(np.r_[2:64, np.geomspace(64, 2**16, 41)].astype(np.intp))


def find_silent_groups(silence_ms: FloatArray) -> NDArray[np.bool_]:
    """Flag the nodes of every group. silence_ms is by node, and NaN unless the node is absent."""
    is_grouped = np.zeros(len(silence_ms), np.bool_)
    indices = np.argsort(silence_ms)[: np.count_nonzero(~np.isnan(silence_ms))]
    while len(indices) > 1 and (group := _find_densest_group(silence_ms[indices])):
        is_grouped[indices[group]] = True
        indices = np.delete(indices, group)
    return is_grouped


def _find_densest_group(ages_ms: FloatArray) -> range:
    """Return the least probable run of the ascending ages_ms, or none if chance explains it."""
    count = len(ages_ms)
    starts, sizes = np.arange(count - 1)[:, None], _GROUP_SIZES[count >= _GROUP_SIZES]
    stops = np.minimum(starts + sizes, count)
    spans_ms = ages_ms[stops - 1] - ages_ms[starts] + _RESOLUTION_MS
    # No mixture of exponential distributions has a density above 1 / (e * age).
    expected = spans_ms / np.maximum(_MEAN_ABSENCE_MS, math.e * ages_ms[starts])
    actual = (stops - starts - 1) / (count - 1)
    expected = np.minimum(expected, actual).clip(max=1 - 1e-9)
    # Chernoff's bound on the binomial probability that so many other nodes lie in the span.
    divergences = actual * np.log(actual / expected)
    divergences += (1 - actual) * np.log((1 - actual).clip(1e-9) / (1 - expected))
    start, column = np.unravel_index(divergences.argmax(), divergences.shape)
    if (count - 1) * divergences[start, column] < math.log(count / _MAX_FALSE_GROUP_COUNT):
        return range(0)
    return range(start, stops[start, column])

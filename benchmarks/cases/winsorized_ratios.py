"""The exact winsorized ratios that analyses estimate. It shares no code with the package."""

import numpy as np


def sum_by_resident(offsets, values):
    """Reduce values, whose first axis is the trip, to one row per resident."""
    totals = np.cumulative_sum(np.asarray(values, float), axis=0, include_initial=True)
    return np.diff(totals[offsets], axis=0)


def compute_winsorized_ratios(numerators, denominators, cap=np.inf):
    """Return the ratios at which the residents' deviations, shortened to cap, add up to zero.

    The first axis of both arrays is the resident, and they broadcast to one shape.
    """
    numerators, denominators = np.broadcast_arrays(numerators, denominators)
    weights = np.ones(len(numerators))
    for _ in range(1000):
        ratios = np.tensordot(weights, numerators, 1) / np.tensordot(weights, denominators, 1)
        deviations = (numerators - ratios * denominators).reshape(len(weights), -1)
        previous, weights = weights, 1 / np.maximum(np.linalg.norm(deviations, axis=1) / cap, 1)
        if np.abs(weights - previous).max() < 1e-9:
            break
    return ratios


def compute_winsorized_means(offsets, values, cap=np.inf, weights=1.0):
    """Return the winsorized means over trips of values, shape (trip_count, ...)."""
    values = np.asarray(values, float)
    weights = np.broadcast_to(weights, len(values)).reshape(-1, *[1] * (values.ndim - 1))
    sums = (sum_by_resident(offsets, item) for item in (weights * values, weights))
    return compute_winsorized_ratios(*sums, cap)

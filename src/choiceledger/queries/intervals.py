"""The 95% intervals of a fit's parameters, which may be asymmetric or unbounded."""

import math
from collections.abc import Mapping
from statistics import NormalDist

import msgspec

from choiceledger.queries.records import Estimate

INTERVAL_Z = NormalDist().inv_cdf(0.975)

# None is an unbounded side, because JSON has no infinity.
Interval = tuple[float | None, float | None]


def compute_interval(
    name: str, value: float, standard_error: float | None, recorded: Interval = (None, None)
) -> Interval:
    """Return recorded, or the symmetric interval if that has no finite side.

    The interval of a standard deviation ends at 0.
    """
    lower, upper = recorded
    if recorded == (None, None) and standard_error is not None:
        lower, upper = value - INTERVAL_Z * standard_error, value + INTERVAL_Z * standard_error
    return max(lower or 0.0, 0.0) if name.endswith((".sd", ".sigma")) else lower, upper


def replace_intervals(estimate: Estimate, limits: Mapping[int, tuple[float, float]]) -> Estimate:
    """Record the lower and upper limit, which may be infinite, of each parameter index in limits.

    A parameter that has no standard error and no limits keeps an unbounded interval.
    """
    intervals = list(estimate.intervals or [(None, None)] * len(estimate.standard_errors))
    for index, pair in limits.items():
        lower, upper = (float(limit) if math.isfinite(limit) else None for limit in pair)
        intervals[index] = lower, upper
    return msgspec.structs.replace(estimate, intervals=tuple(intervals)) if limits else estimate

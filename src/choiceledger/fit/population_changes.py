"""Widens a fit's intervals for residents who left, or whose diaries changed, after a measurement.

The result describes the population of the last step. Nothing shows how far the changed residents
differed from it, so they count as the region of an outage.
"""

import math
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.fit.measurements import Measurement
from choiceledger.queries.absence import OUTAGE_DEVIATION_RATIO
from choiceledger.queries.records import Estimate


def allow_for_changes(
    measurement: Measurement, changed_share: float, active_fraction: float
) -> Measurement:
    """Return measurement as one of the population at changed_share, a later running total."""
    if (share := changed_share - measurement.changed_share) <= 0:
        return measurement
    score = measurement.releases["score"]
    absence = replace(score.absence, outage_share=score.absence.outage_share + share)
    return replace(
        measurement,
        releases=measurement.releases | {"score": replace(score, absence=absence)},
        change_variance=_compute_variance(share, active_fraction),
    )


def widen_estimate(
    estimate: Estimate, share: float, active_fraction: float, resident_count: int
) -> Estimate:
    """Allow for a share of the residents that changed after the last measurement.

    The covariance is at least that between residents over resident_count.
    """
    factor = 1 + resident_count * _compute_variance(share, active_fraction)
    return msgspec.structs.replace(
        estimate,
        standard_errors=tuple(x and x * math.sqrt(factor) for x in estimate.standard_errors),
        covariance=(factor * np.frombuffer(estimate.covariance, "<f8")).astype("<f8").tobytes(),
    )


def _compute_variance(share: float, active_fraction: float) -> float:
    return (OUTAGE_DEVIATION_RATIO * share) ** 2 / active_fraction

"""Widens a fit's intervals for residents who left, or whose diaries changed, after a measurement.

The result describes the population of the last step. Nothing shows how far the changed residents
differed from it, so they count as the region of an outage.
"""

import math
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.fit.measurements import Measurement
from choiceledger.queries.absence import compute_outage_ratios
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate

# Of a parameter's curvature. Beyond it, the outage's own allowance is far larger than a step.
_MAX_LOST_FRACTION = 0.75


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
        change_variance=float(compute_outage_ratios(share, active_fraction)) ** 2,
    )


def compute_step_errors(step: FloatArray, share: float, active_fractions: FloatArray) -> FloatArray:
    """Return how far step may fall short, if share has changed since its Hessian was measured."""
    lost_fractions = np.minimum(share / active_fractions, _MAX_LOST_FRACTION)
    errors: FloatArray = step * lost_fractions / (1 - lost_fractions)
    return errors


def widen_estimate(
    estimate: Estimate, share: float, active_fractions: FloatArray, resident_count: int
) -> Estimate:
    """Allow for a share of the residents that changed after the last measurement.

    The covariance is at least that between residents over resident_count.
    """
    if not (share and estimate.standard_errors):
        return estimate
    ratios = compute_outage_ratios(share, active_fractions)
    factors = 1 + resident_count * np.outer(ratios, ratios)
    pairs = zip(estimate.standard_errors, np.diag(factors), strict=True)
    covariance = np.frombuffer(estimate.covariance, "<f8")
    if len(covariance):
        covariance = covariance * factors[np.tril_indices(len(factors))]
    return msgspec.structs.replace(
        estimate,
        standard_errors=tuple(error and error * math.sqrt(factor) for error, factor in pairs),
        covariance=covariance.astype("<f8").tobytes(),
    )

"""Widens a fit's intervals for residents who left, or whose diaries changed, after a measurement.

The result describes the population of the last step. Nothing shows how far the changed residents
differed from it, so they count as the region of an outage.
"""

import math
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.estimation.measurement.measurements import Measurement
from choiceledger.estimation.search.scaling import Scales
from choiceledger.queries.absence import compute_outage_ratios
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate

# Of a parameter's curvature. From the second to the first, an outage's allowance sets in.
_MAX_LOST_FRACTION, _LARGE_LOST_FRACTION = 0.75, 0.5
_NOTABLE_LOST_FRACTION = 0.1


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


def is_hessian_outdated(scales: Scales, share: float) -> bool:
    """Return whether a change of share may have taken a notable part of a parameter's curvature."""
    fraction = scales.active_fraction * scales.nonzero_fractions.min()
    return bool(share > _NOTABLE_LOST_FRACTION * fraction)


def allow_for_outdated_hessian(
    covariance: FloatArray,
    resident_covariance: FloatArray,
    step: FloatArray,
    share: float,
    active_fractions: FloatArray,
) -> FloatArray:
    """Return covariance for a Hessian that is too large, since share has changed after it.

    Both the standard errors and the Newton step then fall short. If most of a parameter's residents
    may have changed, step shows too little of the shift, and they count as an outage.
    """
    lost_fractions = np.minimum(share / active_fractions, _MAX_LOST_FRACTION)
    factors = 1 / (1 - lost_fractions)
    errors = (factors - 1) * step
    ratios = compute_outage_ratios(share, active_fractions)
    ratios *= np.interp(lost_fractions, [_LARGE_LOST_FRACTION, _MAX_LOST_FRACTION], [0, 1])
    widened: FloatArray = covariance * np.outer(factors, factors) + np.outer(errors, errors)
    widened += np.outer(ratios, ratios) * resident_covariance
    return widened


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

"""Widens a fit's intervals for residents who left, or whose diaries changed, after a measurement.

The result describes the population of the last step. Nothing shows how far the changed residents
differed from it, so they count as the region of an outage.
"""

import math
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.estimation.measurement.measurements import Measurement
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.queries.absence import compute_outage_ratios
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate

# Of a parameter's curvature. From the second to the first, an outage's allowance sets in.
_MAX_LOST_FRACTION, _LARGE_LOST_FRACTION = 0.75, 0.5
_NOTABLE_LOST_FRACTION = 0.1
# An interval allows for imports that add twice this multiple to the changed diaries.
_TYPICAL_GROWTH = 4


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
    """Return covariance for a Hessian from before share changed.

    If those residents left, it is too large, and the standard errors and step fall short. If their
    diaries grew, it is too small by any factor, and step may be wrong by its whole length. If most
    of a parameter's residents may have changed, step shows too little, and they count as an outage.
    """
    lost_fractions = np.minimum(share / active_fractions, _MAX_LOST_FRACTION)
    factors = 1 / (1 - lost_fractions)
    errors = np.maximum(factors - 1, np.minimum(_TYPICAL_GROWTH * lost_fractions, 1)) * step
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


def complete_estimate(later: Estimate, earlier: Estimate) -> tuple[Estimate, Mask]:
    """Return earlier, with the errors of the parameters that later has determined, and their mask.

    The two come from separate measurements, so the two sets of parameters are uncorrelated.
    """
    is_new = np.array([error is not None for error in later.standard_errors])
    if not is_new.any():
        return earlier, is_new
    entries = np.add.outer(1 * is_new, is_new)[np.tril_indices(len(is_new))]

    def merge_triangles(old: bytes, new: bytes) -> bytes:
        zeros = bytes(8 * len(entries))
        choices = [np.frombuffer(item or zeros, "<f8") for item in (old, zeros, new)]
        return np.choose(entries, choices).astype("<f8").tobytes() if old or new else b""

    pairs = zip(later.standard_errors, earlier.standard_errors, strict=True)
    estimate = msgspec.structs.replace(
        earlier,
        standard_errors=tuple(new or old for new, old in pairs),
        covariance=merge_triangles(earlier.covariance, later.covariance),
        outage_covariance=merge_triangles(earlier.outage_covariance, later.outage_covariance),
        quadratic=None,
    )
    return estimate, is_new

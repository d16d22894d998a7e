"""Each probe's log-likelihood minus its anchor's, evaluated at a subsample of the anchor's draws.

A probe moves those draws by an affine map that is smooth in the probe: they keep the coefficients
that the diary determines, and follow the prior in the others. That is a change of variables, so
the ratio of the two likelihoods is the anchor's posterior mean of the ratio of the integrands.
Control variates from the gradients at all the draws cancel most of the subsample's error.

In shapes, n counts residents, K random coefficients, P parameters, R draws, S those of the
subsample and L probes.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.generic.posteriors import Posteriors
from choiceledger.model.families.correlated import compute_normal_moments
from choiceledger.model.formulas import Array, apply_to_parameters, compute_softmax
from choiceledger.model.structure import Model

# Beyond this relative change of a standard deviation, only rounding errors grow.
_MAX_CHANGE = 1e4


class Probes(NamedTuple):
    """The candidates that share an anchor's draws.

    Attributes:
        candidates: shape (L, P).
        changes: shape (P + E, L). Those of the parameters, and then those of the E entries of
            `compute_normal_moments` that vary, in the anchor's z.
        rows: shape (E,), each entry's random coefficient.
        columns: shape (E,), the element of (1, z) that each entry multiplies.
        is_shifting: shape (P,), whether a parameter belongs to no random coefficient.
    """

    candidates: Array
    changes: Array
    rows: NDArray[np.int64]
    columns: NDArray[np.int64]
    is_shifting: NDArray[np.bool]


class Sample(NamedTuple):
    """An anchor's draws.

    Attributes:
        points: as from `create_draws`.
        values: the results of `Posteriors.differentiate_densities` there.
        weights: shape (n, R), which sum to 1.
        log_weights: their logarithms plus a constant, which do not underflow.
        covariances: shape (n, K, K), near those of the posteriors.
        cross_derivatives: as in `Mode`.
    """

    points: Array
    values: Array
    weights: Array
    log_weights: Array
    covariances: Array
    cross_derivatives: Array


def describe_probes(model: Model, anchor: Array, candidates: Array) -> Probes:
    moments = compute_normal_moments(model, np.vstack([anchor, candidates]))
    scales = np.linalg.norm(moments[0, :, 1:], axis=1, keepdims=True)
    scales[scales == 0] = 1
    changes = np.linalg.pinv(np.nan_to_num(moments[0, :, 1:] / scales)) @ (
        (moments[1:] - moments[0]) / scales
    )
    rows, columns = np.nonzero(changes.any(axis=0))
    changes = np.clip(changes[:, rows, columns], -_MAX_CHANGE, _MAX_CHANGE)
    random_names = [x.name for item in model.random_coefficients for x in item.parameters]
    is_shifting = ~np.isin(model.parameter_names, random_names)
    return Probes(
        candidates, np.vstack([(candidates - anchor).T, changes.T]), rows, columns, is_shifting
    )


def compute_differences(
    posteriors: Posteriors, probes: Probes, sample: Sample, size: int, uniforms: Array
) -> Array:
    """Return shape (n, L). uniforms (n,) select the subsample, whose size is 1 or even."""
    # A draw moves by velocities @ changes, where each entry's change is multiplied by its factor.
    # A coefficient that is not random moves the mode too, as an income term does a random constant.
    shifts = sample.covariances @ (sample.cross_derivatives * probes.is_shifting)
    contractions = sample.covariances - np.eye(sample.points.shape[1])
    velocities = np.concatenate([shifts, contractions[..., probes.rows]], axis=2)
    factors = sample.points.take(probes.columns - 1, axis=1)
    factors[:, probes.columns == 0] = 1

    selection, log_shares = _select_subsample(sample, size, uniforms)
    points = selection @ sample.points.mT
    moved = np.repeat(velocities[:, np.newaxis], points.shape[1], axis=1)
    moved[..., shifts.shape[2] :] *= (selection @ factors.mT)[:, :, np.newaxis]
    moved = _apply_changes(moved, probes.changes) + points[..., np.newaxis]
    log_ratios = posteriors.evaluate_densities(probes.candidates, moved)
    log_ratios -= selection @ sample.values[:, 0, :, np.newaxis] - log_shares[..., np.newaxis]

    shares = apply_to_parameters("exp", log_shares)[:, np.newaxis]
    excesses = sample.weights[:, np.newaxis] - shares @ selection
    differences = compute_softmax(log_ratios, axis=1)[1]
    differences += _correct_cumulants(probes, sample, velocities, factors, excesses)
    differences += _correct_motion(probes, sample, velocities, factors, excesses)
    return differences


def _select_subsample(sample: Sample, size: int, uniforms: Array) -> tuple[Array, Array]:
    """Return indicators (n, S, R) of the subsample, and the logarithms (n, S) of its weights.

    It is a systematic resample of antithetic pairs, or a single draw. Multiplying by indicators
    reads every draw, whereas an index would depend on the diary.
    """
    row_count, member_count = len(uniforms), min(size, 2)
    count = size // member_count
    totals = np.cumsum(sample.weights.reshape(row_count, member_count, -1).sum(axis=1), axis=1)
    thresholds = (uniforms[:, np.newaxis] + np.arange(count)) / count * totals[:, -1:]
    is_selected = totals[:, np.newaxis] > thresholds[..., np.newaxis]
    is_selected[..., 1:] ^= is_selected[..., :-1].copy()
    indicators = np.zeros((row_count, count, member_count, member_count, totals.shape[1]))
    for member in range(member_count):
        indicators[:, :, member, member] = is_selected
    selection = indicators.reshape(row_count, size, -1)
    logarithms = (selection @ sample.log_weights[..., np.newaxis]).reshape(row_count, count, -1)
    logarithms -= compute_softmax(logarithms, axis=2)[1][..., np.newaxis] + np.log(count)
    return selection, logarithms.reshape(row_count, size)


def _correct_cumulants(
    probes: Probes, sample: Sample, velocities: Array, factors: Array, excesses: Array
) -> Array:
    """Return the mean plus half the variance of the draws' log-ratios, to the first order, over all
    draws minus over the subsample. excesses (n, 1, R) are the differences of those two weights."""
    size, count, changes = sample.points.shape[1], len(probes.is_shifting), probes.changes
    scores = velocities.mT @ sample.values[:, 1 : 1 + size]
    scores[:, :count] += sample.values[:, 1 + size :]
    scores[:, count:] *= factors
    if scores.shape[2] <= len(changes):
        log_ratios = _apply_changes(scores.mT, changes)
        squares = (excesses @ np.square(log_ratios))[:, 0]
    else:
        products = _apply_changes((scores * excesses) @ scores.mT, changes)
        squares = np.einsum("nfl,fl->nl", products, changes)
    weights = np.concatenate([sample.weights[:, np.newaxis], excesses], axis=1)
    means, gaps = _apply_changes(weights @ scores.mT, changes).swapaxes(0, 1)
    corrections: Array = gaps + squares / 2 - gaps * (means - gaps / 2)
    return corrections


def _correct_motion(
    probes: Probes, sample: Sample, velocities: Array, factors: Array, excesses: Array
) -> Array:
    """Return the logarithm of the map's determinant, to the second order.

    Add a control variate for the second order of the log-ratios, which is exact if the likelihood
    of the random coefficients is normal.
    """
    size, count = sample.points.shape[1], len(probes.is_shifting)
    draw_velocities = velocities[:, probes.columns - 1] * (probes.columns > 0)[:, np.newaxis]
    gradients = (sample.values[:, 1 : 1 + size] + sample.points) * excesses
    weighted = factors * excesses
    # The quadratic form of the entries' changes and all changes.
    matrices, slopes = velocities[:, probes.rows], draw_velocities[..., count:]
    matrices[..., :count] *= weighted.sum(axis=2, keepdims=True)
    matrices[..., :count] += (
        draw_velocities[..., :count] * gradients.sum(axis=2)[:, probes.rows, None]
    )
    matrices[..., count:] *= weighted @ factors.mT / 2
    matrices[..., count:] += slopes * ((gradients @ factors.mT)[:, probes.rows] - slopes.mT / 2)
    values = _apply_changes(matrices, probes.changes) + np.einsum("nee->ne", slopes)[..., None]
    corrections: Array = np.einsum("nel,el->nl", values, probes.changes[count:])
    return corrections


def _apply_changes(values: Array, changes: Array) -> Array:
    """Return values @ changes, by one matrix product."""
    return (values.reshape(-1, len(changes)) @ changes).reshape(
        *values.shape[:-1], changes.shape[1]
    )

"""Each probe's log-likelihood minus its anchor's, evaluated at a subsample of the anchor's draws.

A probe moves those draws by an affine map that is smooth in the probe: they keep the coefficients
that the diary determines, and follow the prior in the others. That is a change of variables, so
the ratio of the two likelihoods is the anchor's posterior mean of the ratio of the integrands.
Control variates from the gradients at all the draws cancel most of the subsample's error.

In shapes, n counts residents, K random coefficients, P parameters, R draws, S those of the
subsample, L probes and F the changes of a probe.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.generic.pairs import Pairs, find_pairs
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
    pairs: Pairs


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


class _Control(NamedTuple):
    """A control variate, as a quadratic function of a probe's changes c.

    It is slopes @ c + weights @ (vectors @ c) ** 2 + c[-M:] @ matrices @ c. The shapes are
    (n, 1, F), (n, V, F), (n, 1, V) and (n, M, F), and V + M is far below F if the draws are few.
    """

    slopes: Array
    vectors: Array
    weights: Array
    matrices: Array

    def compute_values(self, changes: Array) -> Array:
        """Return shape (n, 1, L)."""
        last_changes = changes[len(changes) - self.matrices.shape[1] :]
        values = _apply_changes(self.slopes, changes)
        values += self.weights @ np.square(_apply_changes(self.vectors, changes))
        values[:, 0] += np.einsum(
            "nml,ml->nl", _apply_changes(self.matrices, changes), last_changes
        )
        return values

    def compute_gradients(self, changes: Array) -> Array:
        """Return shape (n, L, F)."""
        start = len(changes) - self.matrices.shape[1]
        products = 2 * self.weights.mT * _apply_changes(self.vectors, changes)
        gradients: Array = products.mT @ self.vectors + self.slopes
        gradients += changes[start:].T @ self.matrices
        gradients[..., start:] += _apply_changes(self.matrices, changes).mT
        return gradients


def describe_probes(model: Model, candidates: Array, index: int) -> Probes:
    """The anchor is at index. A Hessian's axes follow it."""
    anchor, candidates = candidates[index], np.delete(candidates, index, axis=0)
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
    changes = np.vstack([(candidates - anchor).T, changes.T])
    return Probes(
        candidates, changes, rows, columns, is_shifting, find_pairs(anchor, changes, index)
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
    shares = apply_to_parameters("exp", log_shares)[:, np.newaxis]
    excesses = sample.weights[:, np.newaxis] - shares @ selection
    control = _create_cumulant_control(probes, sample, velocities, factors, excesses)
    _add_motion_control(control, probes, sample, velocities, factors, excesses)

    # The pairs follow from the other probes.
    pairs, count = probes.pairs, len(probes.pairs.evaluated)
    indexes = np.concatenate([pairs.evaluated, pairs.doubled])
    changes, candidates = probes.changes[:, indexes], probes.candidates[indexes]
    motions = np.repeat(velocities[:, np.newaxis], size, axis=1)
    motions[..., shifts.shape[2] :] *= (selection @ factors.mT)[:, :, np.newaxis]
    points = _apply_changes(motions, changes) + (selection @ sample.points.mT)[..., np.newaxis]
    offsets = log_shares[..., np.newaxis] - selection @ sample.values[:, 0, :, np.newaxis]
    offsets = offsets + control.compute_values(changes)
    log_ratios = posteriors.evaluate_densities(candidates[:count], points[..., :count])
    if len(pairs.doubled):
        values = posteriors.differentiate_densities(candidates[count:], points[..., count:])
        gradients = values[:, :, 1 : 1 + points.shape[2]].mT @ motions
        gradients[..., : shifts.shape[2]] += values[:, :, 1 + points.shape[2] :].mT
        gradients += control.compute_gradients(changes[:, count:])[:, np.newaxis]
        log_ratios = np.concatenate([log_ratios, values[:, :, 0]], axis=2) + offsets
        log_ratios = pairs.assemble_values(log_ratios, gradients)
    else:
        log_ratios += offsets
    return log_ratios[:, 0] if size == 1 else compute_softmax(log_ratios, axis=1)[1]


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


def _create_cumulant_control(
    probes: Probes, sample: Sample, velocities: Array, factors: Array, excesses: Array
) -> _Control:
    """Return the mean plus half the variance of the draws' log-ratios, to the first order, over all
    draws minus over the subsample. excesses (n, 1, R) are the differences of those two weights."""
    size, count = sample.points.shape[1], len(probes.is_shifting)
    scores = sample.values[:, 1 : 1 + size].mT @ velocities
    scores[..., :count] += sample.values[:, 1 + size :].mT
    scores[..., count:] *= factors.mT
    gaps = excesses @ scores
    scores = np.concatenate([scores - sample.weights[:, np.newaxis] @ scores, gaps], axis=1)
    weights = np.concatenate([excesses, np.ones_like(excesses[..., :1])], axis=2) / 2
    if scores.shape[1] <= scores.shape[2]:
        return _Control(
            gaps,
            scores,
            weights,
            np.zeros_like(scores, shape=(len(gaps), len(probes.rows), gaps.shape[2])),
        )
    return _Control(gaps, scores[:, :0], weights[..., :0], (scores.mT * weights) @ scores)


def _add_motion_control(
    control: _Control,
    probes: Probes,
    sample: Sample,
    velocities: Array,
    factors: Array,
    excesses: Array,
) -> None:
    """Add the logarithm of the map's determinant, to the second order.

    Add a control variate for the second order of the log-ratios, which is exact if the likelihood
    of the random coefficients is normal.
    """
    size, count = sample.points.shape[1], len(probes.is_shifting)
    draw_velocities = velocities[:, probes.columns - 1] * (probes.columns > 0)[:, np.newaxis]
    # A long diary's gradients are large, and so is the error of their mean over all the draws.
    # Stein's identity gives that error: the posterior's gradient has the mean 0, and -I with z.
    gradients, contractions = sample.values[:, 1 : 1 + size], sample.covariances - np.eye(size)
    errors = contractions @ (gradients * sample.weights[:, np.newaxis])
    gradients = (gradients + sample.points) * excesses + errors
    moments = gradients @ factors.mT + contractions[..., probes.columns - 1] * (probes.columns > 0)
    weighted = factors * excesses
    # The quadratic form of the entries' changes and all changes.
    matrices, slopes = velocities[:, probes.rows], draw_velocities[..., count:]
    matrices[..., :count] *= weighted.sum(axis=2, keepdims=True)
    matrices[..., :count] += (
        draw_velocities[..., :count] * gradients.sum(axis=2)[:, probes.rows, None]
    )
    matrices[..., count:] *= weighted @ factors.mT / 2
    matrices[..., count:] += slopes * (moments[:, probes.rows] - slopes.mT / 2)
    control.slopes[:, 0, count:] += np.einsum("nee->ne", slopes)
    control.matrices[:, control.matrices.shape[1] - len(probes.rows) :] += matrices


def _apply_changes(values: Array, changes: Array) -> Array:
    """Return values @ changes, by one matrix product."""
    return (values.reshape(-1, len(changes)) @ changes).reshape(
        *values.shape[:-1], changes.shape[1]
    )

"""Integrates residents' likelihoods over the random coefficients, by importance sampling.

An anchor's draws lie around the modes of its posterior. Each of its probes moves those draws by an
affine map that is smooth in the probe: they keep the coefficients that the diary determines, and
follow the prior in the others. Differences between nearby candidates then keep their precision for
diaries of any length. journal/model-families.md has the gain of each part.

In shapes, n counts residents, K random coefficients and L candidates.
"""

import math

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.families.correlated import compute_normal_moments
from choiceledger.model.families.draws import PAIRS_PER_BLOCK, create_draws
from choiceledger.model.families.interpreter import LANE_COUNT
from choiceledger.model.families.posteriors import (
    Modes,
    Posteriors,
    factor_precisions,
    solve_factored,
)
from choiceledger.model.families.programs import build_sampling_program
from choiceledger.model.formulas import Array, compute_softmax
from choiceledger.model.structure import Model

_MAX_ELEMENT_COUNT = 1 << 19
# In standard deviations of the prior.
_SECOND_START = 3.0
# A second mode whose log-density is lower by this much gets no draws.
_NEGLIGIBLE_LOG_RATIO = 5.0
# In conditional standard deviations of the posterior.
_SECANT_STEP = 2.5
# Beyond this precision, or relative change of a standard deviation, only rounding errors grow.
_MAX_MAGNITUDE = 1e4


@np.errstate(all="ignore")
def compute_log_likelihoods(
    posteriors: Posteriors,
    candidates: Array,
    anchors: NDArray[np.int64],
    shifts: Array,
    draw_count: int,
) -> Array:
    """Return shape (n, L), which is NaN where a utility is undefined.

    anchors are those of `ResidentLikelihood`; shifts and draw_count are those of `create_draws`.
    """
    values_per_lane = max(3 * (shifts.shape[1] + 1) ** 2, draw_count // (2 * PAIRS_PER_BLOCK))
    size = math.ceil(_MAX_ELEMENT_COUNT / (max(len(candidates), LANE_COUNT) * values_per_lane))
    results = np.empty((len(shifts), len(candidates)))
    for start in range(0, len(shifts), size):
        rows = slice(start, start + size)
        chunk = posteriors.select_rows(rows)
        if posteriors.model.random_coefficients:
            draws = create_draws(shifts[rows], draw_count)
            results[rows] = _integrate_chunk(chunk, candidates, anchors, draws)
        else:
            points = np.empty((1, 0, *results[rows].shape))
            results[rows] = chunk.evaluate_densities(candidates, points)[0]
    return np.where(np.isfinite(results), results, np.nan)


def _integrate_chunk(
    posteriors: Posteriors, candidates: Array, anchors: NDArray[np.int64], draws: Array
) -> Array:
    model, (distinct_anchors, groups) = posteriors.model, np.unique(anchors, return_inverse=True)
    first, second = _find_mode_pairs(posteriors, candidates[distinct_anchors])
    covariances = _compute_secant_covariances(posteriors, candidates[distinct_anchors], first)[
        ..., groups
    ]
    first, second = first.select_candidates(groups), second.select_candidates(groups)

    identity = np.eye(len(covariances))[..., None, None]
    changes = np.einsum(
        "jknl,lki->ijnl", covariances - identity, _standardize_changes(model, candidates, anchors)
    )
    translations, slopes = changes[0], changes[1:]
    # A coefficient that is not random moves the mode too, as an income term does a random constant.
    random_names = [x.name for item in model.random_coefficients for x in item.parameters]
    is_random = np.isin(model.parameter_names, random_names)
    gradients = posteriors.compute_gradients(
        np.where(is_random, candidates[anchors], candidates), first.points
    )
    translations += (covariances * (gradients - gradients[..., anchors])).sum(axis=1)

    inputs = np.concatenate(
        [
            first.points,
            *first.factors,
            second.points,
            *second.factors,
            translations,
            *identity + slopes,
        ]
    )
    blocks = posteriors.run_lanes(build_sampling_program(model), candidates, inputs, draws)
    # The logarithm of the map's determinant, to the second order in the probe.
    results: Array = np.trace(slopes) - np.einsum("jknl,kjnl->nl", slopes, slopes) / 2
    results += compute_softmax(blocks, axis=1)[1] - math.log(blocks.shape[1])
    return results


def _find_mode_pairs(posteriors: Posteriors, candidates: Array) -> tuple[Modes, Modes]:
    """Return the highest mode, and another or the same one.

    The likelihood is flat while a lognormal coefficient is negligible, so a search from z = 0 can
    miss a distant mode. A second search starts from above.
    """
    is_lognormal = np.abs([item.exponential_sign for item in posteriors.model.random_coefficients])
    starts = np.unique([0 * is_lognormal, _SECOND_START * is_lognormal], axis=0)
    count = len(candidates)
    modes = posteriors.find_modes(
        np.tile(candidates, (len(starts), 1)), np.repeat(starts.T, count, axis=1)
    )
    lower, upper = (modes.select_candidates(part) for part in (slice(count), slice(-count, None)))
    gains = upper.log_densities - lower.log_densities
    first, second = lower.replace_where(gains > 0, upper), lower.replace_where(gains <= 0, upper)
    return first, second.replace_where(np.abs(gains) > _NEGLIGIBLE_LOG_RATIO, first)


def _compute_secant_covariances(posteriors: Posteriors, candidates: Array, modes: Modes) -> Array:
    """Return the inverses (K, K, n, L) of the precisions, raised to the secants along each axis.

    A posterior may be flat at its mode and fall steeply nearby. Draws must not cross that edge.
    """
    identity = np.eye(len(modes.points))[..., None, None]
    precisions = np.einsum("ijnl,kjnl->iknl", modes.factors, modes.factors)
    offsets = identity * _SECANT_STEP / np.sqrt(np.einsum("kknl->knl", precisions))
    values = posteriors.evaluate_densities(
        candidates, modes.points + np.concatenate([offsets, -offsets])
    )
    ratios = (2 * modes.log_densities - sum(np.split(values, 2))) / _SECANT_STEP**2
    precisions *= 1 + identity * np.fmin(np.fmax(ratios - 1, 0), _MAX_MAGNITUDE)
    factors = factor_precisions(precisions)[:, :, np.newaxis]
    return solve_factored(factors, np.broadcast_to(identity, precisions.shape))


def _standardize_changes(model: Model, candidates: Array, anchors: NDArray[np.int64]) -> Array:
    """Return shape (L, K, 1 + K): the changes of `compute_normal_moments`, in the anchor's z."""
    moments = compute_normal_moments(model, candidates)
    scales = np.linalg.norm(moments[anchors, :, 1:], axis=2, keepdims=True)
    scales[scales == 0] = 1
    inverses = np.linalg.pinv(np.nan_to_num(moments[anchors, :, 1:] / scales))
    changes: Array = inverses @ ((moments - moments[anchors]) / scales)
    return np.clip(changes, -_MAX_MAGNITUDE, _MAX_MAGNITUDE)

"""Integrates residents' likelihoods over the random coefficients, by importance sampling.

An anchor's draws lie around the modes of its posterior, and its probes share them.
journal/generic-evaluator.md has the gain of each part.

In shapes, n counts residents, K random coefficients, L candidates and B lattices.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from choiceledger.model.families.draws import create_draws
from choiceledger.model.families.interpreter import flush_subnormals
from choiceledger.model.families.posteriors import Mode, Posteriors, factor_precisions
from choiceledger.model.families.probes import Probes, Sample, compute_differences, describe_probes
from choiceledger.model.formulas import Array, compute_softmax
from choiceledger.model.structure import Model

# The points that Newton's method evaluates from z = 0.
NEWTON_STEP_COUNT = 10

# Arrays of this many elements stay in a core's cache.
_MAX_ELEMENT_COUNT = 1 << 17
# Above this sigma of a lognormal coefficient, a second search starts at this z.
_MAX_UNIMODAL_SIGMA = 1.0
_SECOND_START = 3.0
# A second mode whose log-density is lower by this much gets no draws.
_NEGLIGIBLE_LOG_RATIO = 5.0
# In conditional standard deviations of the posterior.
_SECANT_STEP = 2.5
# Beyond this precision, only rounding errors grow.
_MAX_PRECISION_RATIO = 1e4


class Anchor(NamedTuple):
    """sigmas has one magnitude for each random coefficient, which is 0 for a normal one."""

    candidate: Array
    sigmas: Array
    probes: Probes


class Effort(NamedTuple):
    """draw_count is a multiple of 8 B. A subsample_size of 1 suits first differences only."""

    newton_step_count: int
    draw_count: int
    subsample_size: int


class Integrals(NamedTuple):
    """The results for one anchor.

    Attributes:
        log_likelihoods: shape (n, L), the anchor's first. An undefined utility gives NaN.
        lattice_weights: shape (n, B), each lattice's share of the anchor's likelihood.
        modes: shape (n, K), from which a later search can resume.
    """

    log_likelihoods: Array
    lattice_weights: Array
    modes: Array


@np.errstate(all="ignore")
def describe_anchor(model: Model, candidates: Array) -> Anchor:
    """The first of candidates is the anchor, and the others are its probes."""
    values = model.name_values(candidates[0])
    sigmas = [
        item.exponential_sign * values[item.standard_deviation.name]
        for item in model.random_coefficients
        if item.standard_deviation
    ]
    return Anchor(
        candidates[0], np.abs(sigmas), describe_probes(model, candidates[0], candidates[1:])
    )


@np.errstate(all="ignore")
@flush_subnormals()
def integrate_likelihoods(
    posteriors: Posteriors,
    anchor: Anchor,
    effort: Effort,
    starts: Array,
    shifts: Array,
    uniforms: Array,
) -> Integrals:
    """starts are like `Integrals.modes`. shifts (n, B, K) and uniforms (n,) are on [0, 1)."""
    change_count, probe_count = anchor.probes.changes.shape
    find_mode = partial(posteriors.find_mode, anchor.candidate)
    mode = find_mode(starts[..., np.newaxis], effort.newton_step_count)
    modes, inverses = [mode], mode.inverse_factors
    if (is_wide := anchor.sigmas[:, np.newaxis] > _MAX_UNIMODAL_SIGMA).any():
        # The likelihood is flat while a lognormal coefficient is negligible, so a search from
        # z = 0 can miss a distant mode.
        upper = find_mode(np.where(is_wide, _SECOND_START, mode.points), NEWTON_STEP_COUNT)
        modes = _order_modes(mode, upper)
        inverses = _factor_secant_precisions(posteriors, anchor.candidate, modes[0])
    covariances = inverses.mT @ inverses

    def integrate_rows(rows: slice) -> tuple[Array, Array]:
        selected = posteriors.select_rows(rows)
        components = [Mode(*(item[rows] for item in each)) for each in modes]
        points, log_intensities = create_draws(shifts[rows], effort.draw_count, components)
        if probe_count:
            values = selected.differentiate_densities(anchor.candidate, points)
        else:
            values = selected.evaluate_densities(anchor.candidate[None], points[:, np.newaxis])
        log_weights = values[:, 0] - log_intensities
        weights, log_likelihoods = compute_softmax(log_weights, axis=1)
        results = np.repeat(log_likelihoods[:, np.newaxis], 1 + probe_count, axis=1)
        if probe_count:
            motion = covariances[rows], components[0].cross_derivatives
            sample = Sample(points, values, weights, log_weights, *motion)
            results[:, 1:] += compute_differences(
                selected, anchor.probes, sample, effort.subsample_size, uniforms[rows]
            )
        return results, weights.reshape(len(points), 2, shifts.shape[1], -1).sum(axis=(1, 3))

    row_size = max(change_count, effort.subsample_size) * max(effort.draw_count, probe_count)
    count = max(_MAX_ELEMENT_COUNT // row_size, 1)
    chunks = [integrate_rows(slice(start, start + count)) for start in range(0, len(starts), count)]
    log_likelihoods, lattice_weights = map(np.concatenate, zip(*chunks, strict=True))
    return Integrals(log_likelihoods, lattice_weights, mode.points[..., 0])


def _order_modes(lower: Mode, upper: Mode) -> list[Mode]:
    """Return the highest mode, and the other or the same one."""
    gains = upper.log_densities - lower.log_densities
    first, second = lower.replace_where(gains > 0, upper), lower.replace_where(gains <= 0, upper)
    return [first, second.replace_where(np.abs(gains) > _NEGLIGIBLE_LOG_RATIO, first)]


def _factor_secant_precisions(posteriors: Posteriors, candidate: Array, mode: Mode) -> Array:
    """Return `Mode.inverse_factors` of the precisions, raised to the secants along each axis.

    A posterior may be flat at its mode and fall steeply nearby. Draws must not cross that edge.
    """
    identity, precisions = np.eye(mode.points.shape[1]), mode.factors @ mode.factors.mT
    offsets = identity * _SECANT_STEP / np.sqrt(np.einsum("nkk->nk", precisions))[:, np.newaxis]
    points = mode.points + np.concatenate([offsets, -offsets], axis=2)
    values = posteriors.evaluate_densities(candidate[np.newaxis], points[:, np.newaxis])
    ratios = (2 * mode.log_densities[:, None, None] - sum(np.split(values, 2, 2))) / _SECANT_STEP**2
    precisions *= 1 + identity * np.fmin(np.fmax(ratios - 1, 0), _MAX_PRECISION_RATIO)
    inverses: Array = factor_precisions(precisions)[1]
    return inverses

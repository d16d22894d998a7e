"""Integrates residents' likelihoods over the random coefficients, by importance sampling.

An anchor's draws lie around the modes of its posterior, and its probes share them.
journal/generic-evaluator.md has the gain of each part.

In shapes, n counts residents, K random coefficients, L candidates and B lattices.
"""

from typing import NamedTuple

import numpy as np

from choiceledger.likelihood.generic.draws import create_draws
from choiceledger.likelihood.generic.posteriors import Posteriors
from choiceledger.likelihood.generic.probes import (
    Probes,
    Sample,
    compute_differences,
    describe_probes,
)
from choiceledger.likelihood.generic.proposals import Proposals, count_modes, create_layout
from choiceledger.likelihood.subnormals import flush_subnormals
from choiceledger.model.formulas import Array, compute_softmax
from choiceledger.model.structure import Model

# Arrays of this many elements stay in a core's cache.
_MAX_ELEMENT_COUNT = 1 << 17


class Anchor(NamedTuple):
    """sigmas has one magnitude for each random coefficient, which is 0 for a normal one."""

    candidate: Array
    sigmas: Array
    probes: Probes


class SamplingPlan(NamedTuple):
    """draw_count is a multiple of 8 B. A subsample_size of 1 makes second differences noisier."""

    draw_count: int
    subsample_size: int


@np.errstate(all="ignore")
def describe_anchor(model: Model, candidates: Array, index: int = 0) -> Anchor:
    """The anchor is at index, and the other candidates are its probes."""
    values = model.name_values(anchor := candidates[index])
    sigmas = [
        item.exponential_sign * values[item.standard_deviation.name]
        for item in model.random_coefficients
        if item.standard_deviation
    ]
    return Anchor(anchor, np.abs(sigmas), describe_probes(model, candidates, index))


@np.errstate(all="ignore")
@flush_subnormals()
def integrate_likelihoods(
    posteriors: Posteriors,
    anchor: Anchor,
    sampling_plan: SamplingPlan,
    proposals: Proposals,
    shifts: Array,
    uniforms: Array,
) -> tuple[Array, Array]:
    """shifts (n, B, K) and uniforms (n,) are on [0, 1).

    Returns:
        The log-likelihoods (n, L), the anchor's first, which are NaN for an undefined utility; and
        each lattice's share (n, B) of the anchor's likelihood.
    """
    fields = proposals.view(create_layout(posteriors.model))[:, 0]
    (change_count, probe_count), size = anchor.probes.changes.shape, sampling_plan.subsample_size
    column_count = probe_count - len(anchor.probes.pairs.interpolated)

    def integrate_rows(rows: slice) -> tuple[Array, Array]:
        selected = posteriors.select_rows(rows)
        _, *modes, covariances, cross_derivatives = (
            fields[name][rows].astype(np.float64) for name in fields.dtype.names or ()
        )
        modes = [item[:, : count_modes(anchor.sigmas)].swapaxes(0, 1) for item in modes]
        points, log_intensities = create_draws(shifts[rows], sampling_plan.draw_count, *modes)
        if probe_count:
            values = selected.differentiate_densities(anchor.candidate, points)
        else:
            values = selected.evaluate_densities(anchor.candidate[None], points[:, np.newaxis])
        log_weights = values[:, 0] - log_intensities
        weights, log_likelihoods = compute_softmax(log_weights, axis=1)
        results = np.repeat(log_likelihoods[:, np.newaxis], 1 + probe_count, axis=1)
        if probe_count:
            sample = Sample(points, values, weights, log_weights, covariances, cross_derivatives)
            for part in _split_rows(len(points), max(change_count, size) * column_count):
                arguments = Sample(*(x[part] for x in sample)), size, uniforms[rows][part]
                results[part, 1:] += compute_differences(
                    selected.select_rows(part), anchor.probes, *arguments
                )
        return results, weights.reshape(len(points), 2, shifts.shape[1], -1).sum(axis=(1, 3))

    row_size = (
        max(change_count if probe_count else shifts.shape[2], size) * sampling_plan.draw_count
    )
    chunks = [*map(integrate_rows, _split_rows(len(shifts), row_size))]
    log_likelihoods, lattice_weights = map(np.concatenate, zip(*chunks, strict=True))
    return log_likelihoods, lattice_weights


def _split_rows(row_count: int, row_size: int) -> list[slice]:
    count = max(_MAX_ELEMENT_COUNT // row_size, 1)
    return [slice(start, start + count) for start in range(0, row_count, count)]

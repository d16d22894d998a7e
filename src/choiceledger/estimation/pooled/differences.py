"""Residents' derivatives by central differences of the generic evaluator, with common draws."""

from collections.abc import Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.derivatives import RowDerivatives
from choiceledger.estimation.pooled.integration import compute_edge_precisions
from choiceledger.estimation.pooled.kernel import Indexes
from choiceledger.likelihood.generic.differences import compute_central_differences
from choiceledger.likelihood.generic.integration import (
    SamplingPlan,
    describe_anchor,
    integrate_likelihoods,
)
from choiceledger.likelihood.generic.posteriors import Posteriors, create_posteriors
from choiceledger.likelihood.generic.proposals import (
    NEWTON_STEP_COUNT,
    Proposals,
    create_layout,
    find_proposals,
)
from choiceledger.model.data.design import Design
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

_MAX_ELEMENT_COUNT = 1 << 20
# In prior standard deviations from the mode. Hardly any draw with weight lies beyond it.
_EDGE_DISTANCE = 5.0
# Below it, a variance is rounding error: the draws are already held along that direction.
_MIN_VARIANCE = 1e-6


def differentiate_design(
    model: Model,
    design: Design,
    *,
    values: Array,
    steps: Array,
    shifts: Array,
    draw_count: int,
    hessian_draw_count: int,
) -> Iterator[RowDerivatives]:
    """Yield the rows of design that have a weight, in chunks. values are the free parameters."""
    posteriors, all_rows = create_posteriors(model, design), np.flatnonzero(design.weights)
    size = len(model.random_coefficients)
    search_plan = SamplingPlan(draw_count, hessian_draw_count)

    def evaluate(rows: Indexes, candidates: Array) -> Array:
        selected = posteriors.select_rows(rows)
        anchor, starts = describe_anchor(model, candidates), np.zeros((len(rows), size, 1))
        proposals = find_proposals(selected, values, anchor.sigmas, starts, NEWTON_STEP_COUNT)
        _hold_draws_at_edges(selected, values, anchor.sigmas == 0, proposals)
        uniforms = shifts[rows, np.newaxis, 1 : 1 + size], shifts[rows, 0]
        return integrate_likelihoods(selected, anchor, search_plan, proposals, *uniforms)[0]

    for rows in np.array_split(
        all_rows, 1 + len(all_rows) * len(values) ** 2 // _MAX_ELEMENT_COUNT
    ):
        if not size:
            yield RowDerivatives(
                rows, *_differentiate_gradients(posteriors.select_rows(rows), values, steps)
            )
            continue
        log_likelihoods, scores, hessians = compute_central_differences(
            partial(evaluate, rows), values, np.diag(steps)
        )
        yield RowDerivatives(
            rows, log_likelihoods, scores / steps, hessians / np.outer(steps, steps)
        )


@np.errstate(all="ignore")
def _differentiate_gradients(
    posteriors: Posteriors, values: Array, steps: Array
) -> tuple[Array, Array, Array]:
    """Without random coefficients, the gradient is exact, and a Hessian needs only 2 P of them."""
    candidates = values + np.vstack([0 * steps, np.diag(steps), -np.diag(steps)])
    points = np.zeros((len(posteriors.trip_ranges), 0, len(candidates)))
    results = posteriors.differentiate_densities(candidates, points)
    above, below = np.split(results[:, 1:, 1:], 2, axis=2)
    # Beside an undefined utility, the derivatives are undefined.
    hessians = (below - above) / (2 * steps) + 0 * results[:, :1].sum(axis=2, keepdims=True)
    return results[:, 0, 0], results[:, 1:, 0], (hessians + hessians.mT) / 2


@np.errstate(all="ignore")
def _hold_draws_at_edges(
    posteriors: Posteriors, values: Array, is_normal: NDArray[np.bool], proposals: Proposals
) -> None:
    """Change proposals so that probes move no draw across a steep edge of its posterior.

    A normal coefficient has one at 0 if an attribute is a code, such as 99,999. Beyond the edge,
    the gradient is its normal vector times its steepness.
    """
    if not is_normal.any():
        return
    fields = proposals.view(create_layout(posteriors.model))[:, 0]
    offsets = _EDGE_DISTANCE * np.eye(len(is_normal))[:, is_normal]
    points = fields["points"][:, 0] + np.hstack([offsets, -offsets])
    gradients = posteriors.differentiate_densities(values, points)[:, 1 : 1 + len(is_normal)]
    trip_counts = np.diff(posteriors.trip_ranges)
    for gradient in np.moveaxis(gradients + points, 2, 0):
        norms = np.linalg.norm(gradient, axis=1, keepdims=True)
        precisions = compute_edge_precisions(norms / np.sqrt(trip_counts))
        columns = np.vecdot(fields["covariances"], (gradient / norms)[:, np.newaxis])
        variances = np.sum(columns * gradient / norms, axis=1, keepdims=True)
        gains = columns / (np.maximum(variances, _MIN_VARIANCE) + 1 / precisions)
        fields["covariances"] -= np.nan_to_num(gains[..., None] * columns[:, None])

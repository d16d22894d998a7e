"""Residents' derivatives by central differences of the generic evaluator, with common draws."""

from collections.abc import Iterator
from functools import partial

import numpy as np

from choiceledger.model.design import Design
from choiceledger.model.families.differences import compute_central_differences
from choiceledger.model.families.integration import (
    Effort,
    describe_anchor,
    integrate_likelihoods,
)
from choiceledger.model.families.posteriors import create_posteriors
from choiceledger.model.families.proposals import NEWTON_STEP_COUNT, find_proposals
from choiceledger.model.formulas import Array
from choiceledger.model.pooled.derivatives import RowDerivatives
from choiceledger.model.pooled.kernel import Indexes
from choiceledger.model.structure import Model

_MAX_ELEMENT_COUNT = 1 << 20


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
    effort = Effort(draw_count, hessian_draw_count)

    def evaluate(rows: Indexes, candidates: Array) -> Array:
        selected = posteriors.select_rows(rows)
        if not size:
            return selected.compute_log_likelihoods(candidates)
        anchor, starts = describe_anchor(model, candidates), np.zeros((len(rows), size, 1))
        proposals = find_proposals(selected, values, anchor.sigmas, starts, NEWTON_STEP_COUNT)
        uniforms = shifts[rows, np.newaxis, 1 : 1 + size], shifts[rows, 0]
        return integrate_likelihoods(selected, anchor, effort, proposals, *uniforms)[0]

    for rows in np.array_split(
        all_rows, 1 + len(all_rows) * len(values) ** 2 // _MAX_ELEMENT_COUNT
    ):
        log_likelihoods, scores, hessians = compute_central_differences(
            partial(evaluate, rows), values, np.diag(steps)
        )
        yield RowDerivatives(
            rows, log_likelihoods, scores / steps, hessians / np.outer(steps, steps)
        )

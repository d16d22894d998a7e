"""Residents' derivatives by central differences of the generic evaluator, with common draws."""

from collections.abc import Iterator
from functools import partial

import numpy as np

from choiceledger.model.design import Design
from choiceledger.model.families.differences import compute_central_differences
from choiceledger.model.families.integration import compute_log_likelihoods
from choiceledger.model.families.posteriors import create_posteriors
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
    shifts = shifts[:, 1 : 1 + len(model.random_coefficients)]

    def evaluate(rows: Indexes, count: int, candidates: Array) -> Array:
        selected, anchors = posteriors.select_rows(rows), np.zeros(len(candidates), np.int64)
        return compute_log_likelihoods(selected, candidates, anchors, shifts[rows], count)

    for rows in np.array_split(
        all_rows, 1 + len(all_rows) * len(values) ** 2 // _MAX_ELEMENT_COUNT
    ):
        log_likelihoods, scores, hessians = compute_central_differences(
            partial(evaluate, rows, hessian_draw_count), values, np.diag(steps)
        )
        if draw_count != hessian_draw_count:
            log_likelihoods, scores, _ = compute_central_differences(
                partial(evaluate, rows, draw_count), values, np.diag(steps), has_cross_terms=False
            )
        yield RowDerivatives(
            rows, log_likelihoods, scores / steps, hessians / np.outer(steps, steps)
        )

"""Sums the residents' log-likelihoods and derivatives. In shapes, V counts the values."""

from collections.abc import Iterable
from dataclasses import dataclass, fields
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.formulas import Array


class RowDerivatives(NamedTuple):
    """Unweighted log-likelihoods (n,), scores (n, V) and negative Hessians (n, V, V) of n rows."""

    rows: NDArray[np.int64]
    log_likelihoods: Array
    scores: Array
    negative_hessians: Array


@dataclass(frozen=True)
class Derivatives:
    """Weighted sums over residents, and some of their weighted summands.

    Attributes:
        negative_jacobian: of score. It differs from negative_hessian only if scores are capped.
        score_outer_products: with each resident's weight; under the model, the negative Hessian.
        score_covariance: the same with the squared weights: the sampling covariance of score.
        resident_scores: shape (resident_count, V).
        resident_negative_hessians: shape (selected_count, V, V), of the selected residents only.
    """

    log_likelihood: float
    score: Array
    negative_hessian: Array
    negative_jacobian: Array
    score_outer_products: Array
    score_covariance: Array
    resident_log_likelihoods: Array
    resident_scores: Array
    resident_negative_hessians: Array

    @property
    def is_finite(self) -> bool:
        """False where a nonlinear utility is undefined."""
        parts = self.log_likelihood, self.score, self.negative_hessian, self.score_covariance
        return all(np.isfinite(part).all() for part in parts)


@np.errstate(all="ignore")
def merge_derivatives(parts: list[Derivatives]) -> Derivatives:
    merged: dict[str, Any] = {}
    for field in fields(Derivatives):
        items = [getattr(part, field.name) for part in parts]
        is_summand = field.name.startswith("resident_")
        merged[field.name] = np.concatenate(items) if is_summand else np.sum(items, axis=0)
    return Derivatives(**merged)


@np.errstate(all="ignore")
def sum_row_derivatives(
    chunks: Iterable[RowDerivatives],
    value_count: int,
    weights: Array,
    residents: NDArray[np.int64],
    is_selected: NDArray[np.bool],
) -> Derivatives:
    """weights and residents have one entry per row, and is_selected has one per resident."""
    negative_hessian = np.zeros((value_count, value_count))
    log_likelihood, resident_log_likelihoods = 0.0, np.zeros(len(is_selected))
    scores = np.zeros((len(weights), value_count))
    selected_hessians = np.zeros((is_selected.sum(), value_count, value_count))
    selected_indexes = np.cumsum(is_selected) - 1
    for rows, log_likelihoods, row_scores, negative_hessians in chunks:
        scores[rows] = row_scores
        log_likelihood += float(weights[rows] @ log_likelihoods)
        np.add.at(resident_log_likelihoods, residents[rows], weights[rows] * log_likelihoods)
        negative_hessian += np.tensordot(weights[rows], negative_hessians, 1)
        is_kept = is_selected[residents[rows]]
        kept_hessians = weights[rows[is_kept], None, None] * negative_hessians[is_kept]
        np.add.at(selected_hessians, selected_indexes[residents[rows[is_kept]]], kept_hessians)
    negative_hessian = (negative_hessian + negative_hessian.T) / 2
    weighted_scores, totals = weights[:, None] * scores, np.zeros((len(is_selected), value_count))
    np.add.at(totals, residents, weighted_scores)
    return Derivatives(
        log_likelihood=log_likelihood,
        score=weights @ scores,
        negative_hessian=negative_hessian,
        negative_jacobian=negative_hessian,
        score_outer_products=weighted_scores.T @ scores,
        score_covariance=totals.T @ totals,
        resident_log_likelihoods=resident_log_likelihoods,
        resident_scores=totals,
        resident_negative_hessians=selected_hessians,
    )

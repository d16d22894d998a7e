"""Computes each resident's contribution to a search's queries. Runs on data nodes.

Every value is a function of the resident's log-likelihoods at candidates that follow from the
query alone, and so does the work.
"""

import dataclasses
import functools
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.base.names import compute_name_key
from choiceledger.base.transactions import Transaction
from choiceledger.estimation.measurement.resident_statistics import (
    FitVectorSource,
    ResidentStatistics,
)
from choiceledger.likelihood import create_likelihood
from choiceledger.likelihood.interface import LogLikelihoods, ResidentLikelihood
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.structure import Model
from choiceledger.privacy.clipping import ResidentVectors
from choiceledger.queries.blocks import factorize_blocks
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import QueryPlan
from choiceledger.tasks.common.models import select_columns
from choiceledger.tasks.common.norms import compute_norms
from choiceledger.tasks.handlers import Rows
from choiceledger.tasks.search.statistics import (
    FitQuery,
    MoveQuery,
    RankingQuery,
    Subspace,
    compute_ridges,
    decode_statistic,
    restore_fit_plan,
)

# In whitened units. A one-sided difference has an error in proportion to its length, and a second
# difference a rounding error in inverse proportion.
_FIRST_DIFFERENCE_LENGTH, _SECOND_DIFFERENCE_LENGTH = 5e-4, 3e-3
# A simulated log-likelihood is too high by half its variance, which differs between models.
_RANKING_DRAW_COUNT = 64


class SearchVectorSource:
    def __init__(
        self, unions: Sequence[Model], diaries: Diaries, generator: np.random.Generator
    ) -> None:
        if len(unions) > 1:
            diaries = _remove_unshared_trips(unions, diaries)
        self._likelihoods = [create_likelihood(model, diaries, generator) for model in unions]

    def compute_vectors(self, plan: QueryPlan, rows: Rows) -> ResidentVectors:
        if len(rows) == 0:
            return np.zeros((0, plan.word_count))
        query = _prepare_query(plan)
        if isinstance(query, tuple):
            subspace, fit_plan = query
            likelihood: Any = self._embed_likelihood(subspace)
            return FitVectorSource(likelihood, ResidentStatistics).compute_vectors(fit_plan, rows)
        # factorize_blocks replaces non-finite values with zeros. A warning would disclose them.
        # The discarded transaction makes all calls use the same draws, so that their errors cancel.
        with np.errstate(all="ignore"), Transaction().collect_updates():
            if isinstance(query, RankingQuery):
                return factorize_blocks(query.blocks, self._compute_contrasts(query, rows))
            values = query.compute_blocks(self._embed_likelihood(query.moves.subspace), rows)
            return factorize_blocks(query.moves.blocks, values)

    def _embed_likelihood(self, subspace: Subspace) -> "_EmbeddedLikelihood":
        return _EmbeddedLikelihood(self._likelihoods[subspace.union_index], subspace.embedding)

    def _compute_contrasts(self, query: RankingQuery, rows: Rows) -> dict[str, FloatArray]:
        columns = []
        for union_index, points in query.points.items():
            likelihood = self._likelihoods[union_index]
            values = likelihood.score_candidates(points, rows, _RANKING_DRAW_COUNT)
            totals = values.log_likelihoods[:, None] + values.differences
            columns.append(totals * likelihood.weights[rows, None] / query.mean_weight)
        blocks = {name: np.hstack(columns) @ matrix.T for name, matrix in query.contrasts.items()}
        return blocks | {f"{name}_norm": compute_norms(values) for name, values in blocks.items()}


class _EmbeddedLikelihood:
    """A union's likelihood as a function of one of its restrictions' parameters."""

    def __init__(self, likelihood: ResidentLikelihood, embedding: FloatArray) -> None:
        self._likelihood, self._embedding = likelihood, embedding

    def __getattr__(self, name: str) -> Any:
        return getattr(self._likelihood, name)

    def score_candidates(
        self, candidates: NDArray[np.floating], rows: ArrayLike, *arguments: Any, **options: Any
    ) -> LogLikelihoods:
        with count_as_fixed_cost():
            candidates = candidates @ self._embedding.T
        return self._likelihood.score_candidates(candidates, rows, *arguments, **options)


class _MoveEvaluator:
    """The candidates of a MoveQuery, and the linear maps from their gains to its blocks."""

    def __init__(self, moves: MoveQuery) -> None:
        self.moves = moves
        centres, incumbents = moves.moves, moves.incumbents
        probes = np.empty((len(centres), 0, centres.shape[1]))
        if differences := moves.differences:
            coordinates, axes = differences.coordinates, differences.axes
            offsets = _FIRST_DIFFERENCE_LENGTH * np.eye(len(axes))[None]
            if differences.embeddings is not None:
                embeddings = [*differences.embeddings, np.eye(len(axes))]
                self._ridges = np.array([_complete_ridges(axes, matrix) for matrix in embeddings])
                self._is_used = differences.embeddings.any(axis=1)
                offsets = _SECOND_DIFFERENCE_LENGTH * np.hstack([self._ridges, -self._ridges])
            self._score_weights = np.linalg.pinv(offsets).mT
            base = coordinates.convert_to_parameters(differences.point)
            centres, incumbents = np.vstack([centres, base]), np.vstack([incumbents, base])
            points = coordinates.convert_to_point(centres)[:, None] + offsets @ axes.T
            probes = coordinates.convert_to_probes(points)
        self._candidates = np.concatenate([centres[:, None], incumbents[:, None], probes], axis=1)
        self._anchors = [(0, int(not x)) + (0,) * probes.shape[1] for x in (*moves.is_near, True)]

    def compute_blocks(self, likelihood: _EmbeddedLikelihood, rows: Rows) -> dict[str, FloatArray]:
        moves, differences = self.moves, self.moves.differences
        has_variation = differences is not None and differences.embeddings is not None
        # Shape (row_count, centre_count, candidate_count). The base is the last centre.
        gains = np.stack(
            [
                likelihood.score_candidates(
                    candidates, rows, anchors=anchors, needs_second_order=has_variation
                ).differences
                for candidates, anchors in zip(self._candidates, self._anchors, strict=False)
            ],
            axis=1,
        )
        gains *= likelihood.weights[rows, None, None] / moves.mean_weight
        blocks = {f"gain.{x}": -gains[:, row, 1] for row, x in enumerate(moves.member_indices)}
        if differences is None:
            return blocks
        scores = (gains[..., 2:].swapaxes(0, 1) @ self._score_weights).swapaxes(0, 1)
        normals = differences.normals
        changes = scores[:, :-1] - scores[:, -1:]
        # A diary's length scales its whole row of changes along normals, which no member needs.
        lengths = np.tensordot(changes, normals) / max(np.sum(normals**2), 1e-300)
        blocks["scores"] = differences.mixing_matrix @ (changes - lengths[:, None, None] * normals)
        blocks["score_norm"] = compute_norms(blocks["scores"])
        if has_variation:
            sums = np.add(*np.split(gains[..., 2:], 2, axis=2)) / _SECOND_DIFFERENCE_LENGTH**2
            ridges = self._ridges[:-1].mT
            squares = (scores[:, :-1].swapaxes(0, 1) @ ridges) ** 2 - (scores[:, -1] @ ridges) ** 2
            rows_by_name = {
                "curvatures": sums[:, -1:] - sums[:, :-1],
                "variances": squares.swapaxes(0, 1),
            }
            for name, values in rows_by_name.items():
                blocks[name] = differences.mixing_matrix @ (values * self._is_used)
        return blocks


def _complete_ridges(axes: FloatArray, embedding: FloatArray) -> FloatArray:
    """Return a member's `compute_ridges` along axes. Its unused rows span the other directions."""
    is_used = embedding.any(axis=0)
    basis, triangle = np.linalg.qr(np.linalg.solve(axes, embedding[:, is_used]), "complete")
    ridges, count = np.empty_like(embedding), np.count_nonzero(is_used)
    ridges[is_used] = compute_ridges(np.linalg.inv(triangle[:count])) @ basis.T[:count]
    ridges[~is_used] = basis.T[count:]
    return ridges


@functools.lru_cache(maxsize=2)
@count_as_fixed_cost()
def _prepare_query(plan: QueryPlan) -> tuple[Subspace, QueryPlan] | _MoveEvaluator | RankingQuery:
    match query := decode_statistic(plan.statistic):
        case FitQuery():
            return query.subspace, restore_fit_plan(plan, query)
        case MoveQuery():
            return _MoveEvaluator(query)
    return query


def _remove_unshared_trips(unions: Sequence[Model], diaries: Diaries) -> Diaries:
    """Erase the choice of each trip that some union cannot use, so that all use the same trips."""
    diaries = select_columns(diaries, (name for model in unions for name in model.column_names))
    flags = (build_design(model, diaries, np.float32).is_usable for model in unions)
    with np.errstate(invalid="ignore"):
        zeros_or_nans = np.divide(0.0, functools.reduce(np.logical_and, flags))
    choice_key = compute_name_key(unions[0].choice_column)
    columns = {
        name: values + zeros_or_nans if compute_name_key(name) == choice_key else values
        for name, values in diaries.columns.items()
    }
    return dataclasses.replace(diaries, columns=columns)

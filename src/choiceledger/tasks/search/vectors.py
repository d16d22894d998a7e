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
from choiceledger.base.query_caches import QueryCache, use_query_cache
from choiceledger.base.transactions import Transaction
from choiceledger.estimation.measurement.resident_statistics import (
    FitVectorSource,
    ResidentStatistics,
)
from choiceledger.estimation.search.classes import ClassStatistics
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
    AdditionQuery,
    FitQuery,
    MoveQuery,
    RankingQuery,
    ScoreDifferences,
    Subspace,
    compute_ridges,
    decode_statistic,
    restore_fit_plan,
)

# In whitened units. A one-sided difference has an error in proportion to its length, and a second
# difference a rounding error in inverse proportion.
_FIRST_DIFFERENCE_LENGTH, _SECOND_DIFFERENCE_LENGTH = 5e-4, 3e-3
# Likewise, the step over which the scores' change gives a row of the Hessian.
_ROW_STEP_LENGTH = 0.02
# A simulated log-likelihood is too high by half its variance, which differs between unions.
_DRAW_COUNT, _UNIONS_DRAW_COUNT = 16, 64
# The gain of a short move alone is far below its noise.
_LAST_MOVE_DRAW_COUNT = 4


class SearchVectorSource:
    def __init__(
        self, unions: Sequence[Model], diaries: Diaries, generator: np.random.Generator
    ) -> None:
        if len(unions) > 1:
            diaries = _remove_unshared_trips(unions, diaries)
        self._likelihoods = [create_likelihood(model, diaries, generator) for model in unions]
        self._has_classes = [model.mixing == "discrete" for model in unions]

    def compute_vectors(self, plan: QueryPlan, rows: Rows) -> ResidentVectors:
        if len(rows) == 0:
            return np.zeros((0, plan.word_count))
        query = _prepare_query(plan)
        if isinstance(query, tuple):
            subspace, fit_plan = query
            likelihood: Any = self._embed_likelihood(subspace)
            source = FitVectorSource(likelihood, ResidentStatistics)
            if self._has_classes[subspace.union_index]:
                # Such a model has no restrictions, so it is its own union.
                source = FitVectorSource(self._likelihoods[subspace.union_index], ClassStatistics)
            return source.compute_vectors(fit_plan, rows)
        # factorize_blocks replaces non-finite values with zeros. A warning would disclose them.
        # The discarded transaction makes all calls use the same draws, so that their errors cancel.
        with np.errstate(all="ignore"), Transaction().collect_updates():
            if isinstance(query, RankingQuery):
                return factorize_blocks(query.blocks, self._compute_contrasts(query, rows))
            with use_query_cache(query.cache):
                values = query.compute_blocks(self._embed_likelihood(query.subspace), rows)
            return factorize_blocks(query.blocks, values)

    def _embed_likelihood(self, subspace: Subspace) -> "_EmbeddedLikelihood":
        return _EmbeddedLikelihood(self._likelihoods[subspace.union_index], subspace.embedding)

    def _compute_contrasts(self, query: RankingQuery, rows: Rows) -> dict[str, FloatArray]:
        columns, draw_count = [], _UNIONS_DRAW_COUNT if len(query.points) > 1 else _DRAW_COUNT
        for union_index, points in query.points.items():
            likelihood = self._likelihoods[union_index]
            values = likelihood.score_candidates(points, rows, draw_count)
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
        candidates = candidates @ self._embedding.T
        return self._likelihood.score_candidates(candidates, rows, *arguments, **options)


class _Iteration:
    """A move, its incumbent and its probes, whose offsets are rows along the base's axes."""

    def __init__(
        self,
        move: FloatArray,
        incumbent: FloatArray,
        is_near: bool,
        differences: ScoreDifferences | AdditionQuery | None,
        ridges: FloatArray | None = None,
    ) -> None:
        """With ridges, the probes go both ways along those, and measure the curvature too."""
        probes = offsets = np.empty((0, len(move)))
        if differences:
            offsets = _FIRST_DIFFERENCE_LENGTH * np.eye(len(move))
            if ridges is not None:
                offsets = _SECOND_DIFFERENCE_LENGTH * np.vstack([ridges, -ridges])
            coordinates = differences.coordinates
            points = coordinates.convert_to_point(move) + offsets @ differences.axes.T
            probes = coordinates.convert_to_probes(points)
        self.has_hessian, self._score_weights = ridges is not None, np.linalg.pinv(offsets).T
        self._candidates = np.vstack([move, incumbent, probes])
        self.draw_count = _DRAW_COUNT if differences else _LAST_MOVE_DRAW_COUNT
        self._anchors = (0, int(not is_near)) + (0,) * len(probes)

    def evaluate_rows(
        self, likelihood: _EmbeddedLikelihood, rows: Rows, weights: FloatArray
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the move's gains, its scores, and its curvatures or zeros."""
        values = likelihood.score_candidates(
            self._candidates,
            rows,
            self.draw_count,
            self._anchors,
            needs_second_order=self.has_hessian,
        )
        gains = weights * values.differences
        scores = gains[:, 2:] @ self._score_weights
        curvatures = np.zeros_like(scores)
        if self.has_hessian:
            curvatures -= np.add(*np.hsplit(gains[:, 2:], 2)) / _SECOND_DIFFERENCE_LENGTH**2
        return -gains[:, 1], scores, curvatures


class _MoveEvaluator:
    """The iterations of a MoveQuery, and the linear maps from their results to its blocks."""

    def __init__(self, moves: MoveQuery) -> None:
        self.moves, differences = moves, moves.differences
        self.blocks, self.subspace = moves.blocks, moves.subspace
        self.cache: QueryCache = {}
        probed_ridges: list[FloatArray | None] = [None] * len(moves.moves)
        if differences:
            axes, flags = differences.axes, differences.has_hessian
            self._ridges = np.array([_complete_ridges(axes, x) for x in differences.embeddings])
            probed_ridges = [
                x if flag else None for x, flag in zip(self._ridges, flags, strict=True)
            ]
            base = differences.coordinates.convert_to_parameters(differences.point)
            # A member and its base need the same kind of probes, so that their errors cancel.
            self._base_iterations = {
                flag: _Iteration(
                    base, base, True, differences, compute_ridges(axes) if flag else None
                )
                for flag in sorted(set(flags))
            }
            self._is_used = np.count_nonzero(differences.embeddings, axis=1) > 0
            self._owners = owners = np.nonzero(~self._is_used)[0]
            self._normals = normals = self._ridges[~self._is_used]
            self._metric = differences.mixing_matrix.T @ differences.mixing_matrix
            products = self._metric[np.ix_(owners, owners)] * (normals @ normals.T)
            self._inverse_products = np.linalg.inv(products)
        self._iterations = [
            _Iteration(move, incumbent, is_near, differences, ridges)
            for move, incumbent, is_near, ridges in zip(
                moves.moves, moves.incumbents, moves.is_near, probed_ridges, strict=True
            )
        ]

    def compute_blocks(self, likelihood: _EmbeddedLikelihood, rows: Rows) -> dict[str, FloatArray]:
        moves, differences = self.moves, self.moves.differences
        weights = likelihood.weights[rows, None] / moves.mean_weight
        results = [item.evaluate_rows(likelihood, rows, weights) for item in self._iterations]
        # Shapes (member_count, row_count) and (member_count, row_count, size).
        gains, scores, curvatures = map(np.array, zip(*results, strict=True))
        blocks = {
            f"gain.{x}": values for x, values in zip(moves.member_indices, gains, strict=True)
        }
        if differences is None:
            return blocks
        bases = {
            flag: iteration.evaluate_rows(likelihood, rows, weights)[1:]
            for flag, iteration in self._base_iterations.items()
        }
        base_scores, base_curvatures = np.stack(
            [bases[flag] for flag in differences.has_hessian], axis=1
        )
        ridges = self._ridges.mT
        changes = {
            "scores": self._remove_normals(scores - base_scores),
            "variances": ((scores @ ridges) ** 2 - (base_scores @ ridges) ** 2)
            * self._is_used[:, None],
            "curvatures": (curvatures - base_curvatures) * self._is_used[:, None],
        }
        blocks |= {x: differences.mixing_matrix @ y.swapaxes(0, 1) for x, y in changes.items()}
        return blocks | {"score_norm": compute_norms(blocks["scores"])}

    def _remove_normals(self, changes: FloatArray) -> FloatArray:
        """Return the changes with the least mixed norm that are the same within each member."""
        owners, normals = self._owners, self._normals
        products = np.vecdot(np.tensordot(self._metric, changes, 1)[owners], normals[:, None])
        components = np.zeros((*self._is_used.shape, changes.shape[1]))
        components[~self._is_used] = self._inverse_products @ products
        shortest: FloatArray = changes - components.mT @ self._ridges
        return shortest


class _AdditionEvaluator:
    """A row of the Hessian is the change of the scores over a short step along its axis."""

    def __init__(self, query: AdditionQuery) -> None:
        self._query, self.blocks = query, query.blocks
        self.subspace = Subspace(0, np.eye(len(query.point)))
        self.cache: QueryCache = {}
        names, points = {block.name for block in query.blocks}, [query.point]
        if "hessian" in names:
            points += [*query.point + _ROW_STEP_LENGTH * query.axes.T[-query.added_count :]]
        centres = query.coordinates.convert_to_parameters(np.array(points))
        self._iterations = [_Iteration(centre, centre, True, query) for centre in centres]
        for iteration in self._iterations if "products" not in names else ():
            iteration.draw_count = _LAST_MOVE_DRAW_COUNT

    def compute_blocks(self, likelihood: _EmbeddedLikelihood, rows: Rows) -> dict[str, FloatArray]:
        count, weights = (
            self._query.added_count,
            likelihood.weights[rows, None] / self._query.mean_weight,
        )
        scores, *others = (x.evaluate_rows(likelihood, rows, weights)[1] for x in self._iterations)
        # A one-sided difference lacks half of its length times the curvature, whose mean is 1.
        blocks = {
            "scores": scores[:, -count:] + _FIRST_DIFFERENCE_LENGTH / 2,
            "products": scores[:, -count:, None] * scores[:, None],
        }
        if others:
            blocks["hessian"] = (scores[:, None] - np.stack(others, axis=1)) / _ROW_STEP_LENGTH
        return blocks | {f"{name}_norm": compute_norms(values) for name, values in blocks.items()}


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
def _prepare_query(
    plan: QueryPlan,
) -> tuple[Subspace, QueryPlan] | _MoveEvaluator | _AdditionEvaluator | RankingQuery:
    match query := decode_statistic(plan.statistic):
        case FitQuery():
            return query.subspace, restore_fit_plan(plan, query)
        case MoveQuery():
            return _MoveEvaluator(query)
        case AdditionQuery():
            return _AdditionEvaluator(query)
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

"""Residents' posterior densities of z, and their modes, from finite differences in fixed steps.

In shapes, n counts residents, K random coefficients and L candidates.
"""

from dataclasses import dataclass, replace
from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.design import Design
from choiceledger.model.families.graph import Program
from choiceledger.model.families.interpreter import LANE_COUNT, Inputs, run_program
from choiceledger.model.families.programs import build_density_program, stack_features
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

_NEWTON_STEP_COUNT = 12
# Both in standard deviations of the prior.
_MAX_NEWTON_STEP = 1.5
_DIFFERENCE_STEP = 0.01


class Modes(NamedTuple):
    """Log-densities (n, L) at points (K, n, L), and precisions' Cholesky factors (K, K, n, L)."""

    log_densities: Array
    points: Array
    factors: Array

    def replace_where(self, condition: NDArray[np.bool], other: "Modes") -> "Modes":
        return Modes(*(np.where(condition, new, old) for new, old in zip(other, self, strict=True)))

    def select_candidates(self, indexes: NDArray[np.int64] | slice) -> "Modes":
        return Modes(*(values[..., indexes] for values in self))


@dataclass(frozen=True)
class Posteriors:
    """features and trip_ranges are those of `Inputs`."""

    model: Model
    features: Array
    trip_ranges: NDArray[np.int64]

    def select_rows(self, rows: NDArray[np.int64] | slice) -> "Posteriors":
        return replace(self, trip_ranges=self.trip_ranges[rows])

    def find_modes(self, candidates: Array, starts: Array) -> Modes:
        """Take damped Newton steps from starts, shape (K, L)."""
        points = np.repeat(starts[:, np.newaxis], len(self.trip_ranges), axis=1)
        best = Modes(
            np.full(points.shape[1:], -np.inf), points, np.eye(len(points))[..., None, None]
        )
        steps = np.zeros_like(points)
        for _ in range(_NEWTON_STEP_COUNT):
            trial, gradients = self._expand_densities(candidates, best.points + steps)
            new_steps = solve_factored(trial.factors, gradients)
            new_steps /= np.maximum(np.abs(new_steps).max(axis=0) / _MAX_NEWTON_STEP, 1)
            is_better = trial.log_densities > best.log_densities
            best, steps = (
                best.replace_where(is_better, trial),
                np.where(is_better, new_steps, steps / 3),
            )
        return best

    def compute_gradients(self, candidates: Array, points: Array) -> Array:
        """Return forward differences of the log-densities at points (K, n, L)."""
        offsets = _DIFFERENCE_STEP * np.eye(len(points) + 1, len(points), -1)
        values = self.evaluate_densities(candidates, points + offsets[..., None, None])
        gradients: Array = (values[1:] - values[0]) / _DIFFERENCE_STEP
        return gradients

    def evaluate_densities(self, candidates: Array, points: Array) -> Array:
        """Return log-densities (S, n, L) at points (S, K, n, L)."""
        set_count, count, row_count, _ = points.shape
        values = self.run_lanes(
            build_density_program(self.model),
            np.tile(candidates, (set_count, 1)),
            np.moveaxis(points, 0, 2).reshape(count, row_count, set_count * len(candidates)),
            np.empty((row_count, 1, 0)),
        )
        return values.reshape(row_count, set_count, -1).swapaxes(0, 1)

    def run_lanes(self, program: Program, candidates: Array, inputs: Array, draws: Array) -> Array:
        """Return shape (n, block_count, L), for any L. Spare lanes repeat the last candidate."""
        results = []
        for start in range(0, len(candidates), LANE_COUNT):
            lanes = np.arange(start, start + LANE_COUNT)
            parameters, values = (x.take(lanes, -1, mode="clip") for x in (candidates.T, inputs))
            arguments = Inputs(parameters, values, draws, self.features, self.trip_ranges)
            results.append(run_program(program, arguments))
        return np.concatenate(results, axis=2)[..., : len(candidates)]

    def _expand_densities(self, candidates: Array, points: Array) -> tuple[Modes, Array]:
        """Return the approximations at points (K, n, L), and the gradients there."""
        count, axes = len(points), _DIFFERENCE_STEP * np.eye(len(points))
        pairs = list(combinations(range(count), 2))
        offsets = np.array([np.zeros(count), *axes, *-axes, *(axes[j] + axes[k] for j, k in pairs)])
        values = self.evaluate_densities(candidates, points + offsets[..., None, None])
        above, below, corners = np.split(values[1:] - values[0], [count, 2 * count])
        precisions = np.zeros((count, *points.shape))
        precisions[np.diag_indices(count)] = -(above + below)
        for (j, k), corner in zip(pairs, corners, strict=True):
            precisions[k, j] = above[j] + above[k] - corner
        factors = factor_precisions(precisions / _DIFFERENCE_STEP**2)
        return Modes(values[0], points, factors), (above - below) / (2 * _DIFFERENCE_STEP)


def create_posteriors(model: Model, design: Design) -> Posteriors:
    trip_ranges = np.column_stack([design.offsets[:-1], design.offsets[1:]]).astype(np.int64)
    return Posteriors(model, stack_features(design), trip_ranges)


def factor_precisions(precisions: Array) -> Array:
    """Return the Cholesky factors of lower triangles, with each pivot at least the prior's 1.

    Unlike LAPACK, this does the same work for an indefinite matrix.
    """
    factors = np.zeros_like(precisions)
    for k in range(len(factors)):
        column = precisions[k:, k] - (factors[k:, :k] * factors[k, :k]).sum(axis=1)
        column[0] = np.maximum(np.abs(column[0]), 1)
        factors[k:, k] = column / np.sqrt(column[0])
    return factors


def solve_factored(factors: Array, vectors: Array) -> Array:
    """Return x with factors @ factors.T @ x = vectors, along the leading axes."""
    result = vectors.copy()
    for k in range(len(result)):
        result[k] = (result[k] - (factors[k, :k] * result[:k]).sum(axis=0)) / factors[k, k]
    for k in reversed(range(len(result))):
        solved = (factors[k + 1 :, k] * result[k + 1 :]).sum(axis=0)
        result[k] = (result[k] - solved) / factors[k, k]
    return result

"""Residents' posterior densities of z, and their modes, by a fixed number of Newton steps.

In shapes, n counts residents, K random coefficients, P parameters and L columns.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.generic.compiler import Program
from choiceledger.likelihood.generic.pairs import Pairs
from choiceledger.likelihood.generic.programs import (
    Programs,
    build_factor_program,
    build_programs,
    stack_features,
)
from choiceledger.model.data.design import Design
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

# Both in standard deviations of the prior.
_MAX_NEWTON_STEP = 1.5
_DIFFERENCE_STEP = 1e-4


class Mode(NamedTuple):
    """A normal approximation of each posterior.

    Attributes:
        log_densities: shape (n,).
        points: shape (n, K, 1).
        factors: shape (n, K, K), the Cholesky factors of the precisions.
        inverse_factors: their inverses.
        cross_derivatives: shape (n, K, P), of the log-density by z and by the parameters.
    """

    log_densities: Array
    points: Array
    factors: Array
    inverse_factors: Array
    cross_derivatives: Array

    def replace_where(self, condition: NDArray[np.bool], other: "Mode") -> "Mode":
        return Mode(*(np.where(condition, x.T, y.T).T for x, y in zip(other, self, strict=True)))


@dataclass(frozen=True)
class Posteriors:
    """features and trip_ranges are those of `Program.run_columns`."""

    model: Model
    programs: Programs
    features: Array
    trip_ranges: NDArray[np.int64]

    def select_rows(self, rows: NDArray[np.int64] | slice) -> "Posteriors":
        return replace(self, trip_ranges=self.trip_ranges[rows])

    def compute_log_likelihoods(self, candidates: Array, pairs: Pairs | None = None) -> Array:
        """Return shape (n, L) at z = 0, for L candidates. pairs are in the parameters alone."""
        row_count, size = len(self.trip_ranges), len(self.model.random_coefficients)

        def run_at_origin(program: Program, points: Array) -> Array:
            return self._run_program(program, points, np.zeros((row_count, size, len(points))))

        if not (pairs and len(pairs.doubled)):
            return run_at_origin(self.programs.value, candidates)[:, 0]
        values = run_at_origin(self.programs.value, candidates[pairs.evaluated])[:, 0]
        results = run_at_origin(self.programs.gradient, candidates[pairs.doubled])
        return pairs.assemble_values(
            np.hstack([values, results[:, 0]]), results[:, 1 + size :].mT.copy()
        )

    def evaluate_densities(self, candidates: Array, points: Array) -> Array:
        """Return log-densities (n, ..., L) at points (n, ..., K, L), for 1 or L candidates."""
        values = self._run_program(self.programs.value, candidates, points)
        return values[..., 0, :] + _compute_log_priors(points)

    def differentiate_densities(self, candidates: Array, points: Array) -> Array:
        """As `evaluate_densities`, with the gradients: shape (n, ..., 1 + K + P, L)."""
        values = self._run_program(self.programs.gradient, candidates, points)
        values[..., 0, :] += _compute_log_priors(points)
        values[..., 1 : 1 + points.shape[-2], :] -= points
        return values

    def _run_program(self, program: Program, candidates: Array, points: Array) -> Array:
        trip_ranges = self.trip_ranges.repeat(math.prod(points.shape[1:-2]), axis=0)
        inputs = points.reshape(len(trip_ranges), *points.shape[-2:])
        results = program.run_columns(np.atleast_2d(candidates), inputs, self.features, trip_ranges)
        return results.reshape(*points.shape[:-2], *results.shape[1:])

    def find_mode(self, candidate: Array, starts: Array, step_count: int) -> Mode:
        """Evaluate starts, shape (n, K, 1), and then damped Newton steps, step_count in all."""
        size = starts.shape[1]
        offsets = _DIFFERENCE_STEP * np.eye(size, size + 1, 1)
        points, values = starts, self.differentiate_densities(candidate, starts + offsets)
        fractions = np.ones((len(starts), 1, 1))
        while True:
            gradients, others = values[:, 1 : 1 + size], values[:, 1 + size :]
            factors, inverses = factor_precisions(
                (gradients[..., :1] - gradients[..., 1:]) / _DIFFERENCE_STEP
            )
            if (step_count := step_count - 1) == 0:
                derivatives = (others[..., 1:] - others[..., :1]) / _DIFFERENCE_STEP
                return Mode(values[:, 0, 0], points, factors, inverses, derivatives.mT)
            steps = inverses.mT @ (inverses @ gradients[..., :1])
            lengths = np.abs(steps).max(axis=1, keepdims=True) / _MAX_NEWTON_STEP
            trial_points = points + steps * (fractions / np.maximum(lengths, 1))
            trial = self.differentiate_densities(candidate, trial_points + offsets)
            is_better = trial[:, :1, :1] > values[:, :1, :1]
            points, values = (
                np.where(is_better, trial_points, points),
                np.where(is_better, trial, values),
            )
            fractions = np.where(is_better, 1, fractions / 3)


def create_posteriors(model: Model, design: Design) -> Posteriors:
    trip_ranges = np.column_stack([design.offsets[:-1], design.offsets[1:]]).astype(np.int64)
    return Posteriors(model, build_programs(model), stack_features(model, design), trip_ranges)


def factor_precisions(precisions: Array) -> Array:
    """Return shape (2, n, K, K), the results of `build_factor_program`."""
    row_count, size, _ = precisions.shape
    inputs = precisions.reshape(1, row_count, -1).mT
    empty, trip_ranges = np.empty((1, 0)), np.zeros((1, 2), np.int64)
    results = build_factor_program(size).run_columns(empty, inputs, empty, trip_ranges)
    return np.ascontiguousarray(results[0].reshape(2, size, size, -1).transpose(0, 3, 1, 2))


def _compute_log_priors(points: Array) -> Array:
    squares: Array = np.einsum("...kl,...kl->...l", points, points)
    squares += points.shape[-2] * math.log(math.tau)
    return -0.5 * squares

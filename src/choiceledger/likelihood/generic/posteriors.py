"""Residents' posterior densities of z, and their modes, by a fixed number of Newton steps.

In shapes, n counts residents, K random coefficients, P parameters and L columns.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.likelihood.generic.instructions import LANE_COUNT
from choiceledger.likelihood.generic.interpreter import run_program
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
    """features and trip_ranges are those of `run_program`."""

    model: Model
    programs: Programs
    features: Array
    trip_ranges: NDArray[np.int64]

    def select_rows(self, rows: NDArray[np.int64] | slice) -> "Posteriors":
        return replace(self, trip_ranges=self.trip_ranges[rows])

    def compute_log_likelihoods(self, candidates: Array) -> Array:
        """Return shape (n, L) at z = 0, for L candidates."""
        shape = len(self.trip_ranges), len(self.model.random_coefficients), len(candidates)
        program = self.programs.value
        return run_program(program, candidates, np.zeros(shape), self.features, self.trip_ranges)[
            :, 0
        ]

    def evaluate_densities(self, candidates: Array, points: Array) -> Array:
        """Return log-densities (n, S, L) at points (n, S, K, L). S is 1 or even."""
        row_count, set_count, size, column_count = points.shape
        point_count = min(set_count, 2)
        values = run_program(
            self.programs.pair if point_count == 2 else self.programs.value,
            candidates,
            points.reshape(-1, point_count * size, column_count),
            self.features,
            self.trip_ranges.repeat(set_count // point_count, axis=0),
        )
        return values.reshape(row_count, set_count, column_count) + _compute_log_priors(points)

    def differentiate_densities(self, candidate: Array, points: Array) -> Array:
        """Return shape (n, 1 + K + P, L): log-densities at points (n, K, L), and gradients."""
        program = self.programs.gradient
        values = run_program(program, candidate[None], points, self.features, self.trip_ranges)
        values[:, 0] += _compute_log_priors(points)
        values[:, 1 : 1 + points.shape[1]] -= points
        return values

    def find_mode(self, candidate: Array, starts: Array, step_count: int) -> Mode:
        """Evaluate starts, shape (n, K, 1), and then damped Newton steps, step_count in all."""
        size = starts.shape[1]
        offsets = _DIFFERENCE_STEP * np.eye(size, size + 1, 1)
        points, values = starts, self.differentiate_densities(candidate, starts + offsets)
        fractions = np.ones((len(starts), 1, 1))
        while True:
            derivatives = (values[:, 1:, 1:] - values[:, 1:, :1]) / _DIFFERENCE_STEP
            factors, inverses = factor_precisions(-derivatives[:, :size])
            if (step_count := step_count - 1) == 0:
                return Mode(values[:, 0, 0], points, factors, inverses, derivatives[:, size:].mT)
            steps = inverses.mT @ (inverses @ values[:, 1 : 1 + size, :1])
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
    inputs = np.zeros((1, size * size, max(row_count, LANE_COUNT)))
    inputs[0, :, :row_count] = precisions.reshape(row_count, -1).T
    empty, trip_ranges = np.empty((1, 0)), np.zeros((1, 2), np.int64)
    results = run_program(build_factor_program(size), empty, inputs, empty, trip_ranges)
    return np.ascontiguousarray(
        results[0, :, :row_count].reshape(2, size, size, -1).transpose(0, 3, 1, 2)
    )


def _compute_log_priors(points: Array) -> Array:
    squares: Array = np.einsum("...kl,...kl->...l", points, points)
    squares += points.shape[-2] * math.log(math.tau)
    return -0.5 * squares

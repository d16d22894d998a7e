"""Residents' posterior densities of the standardized random coefficients u, and their modes.

In shapes, n counts residents, C coefficients, K random coefficients and R draws.
"""

import math
from typing import NamedTuple

import numpy as np

from choiceledger.estimation.pooled import kernel
from choiceledger.estimation.pooled.kernel import Indexes
from choiceledger.model.data.design import Design, Terms
from choiceledger.model.formulas import Array, transform_normals

# In prior standard deviations: beyond any plausible mode, and the longest step toward one.
_MAX_MODE = 8.0
_MAX_STEP = 3.0
_MAX_ITERATION_COUNT = 60
# In posterior standard deviations. The mode only centres the draws, so it need not be exact.
_MODE_TOLERANCE = 0.1


class LaplaceApproximation(NamedTuple):
    """Modes (n, K), with the precision's eigenvalues (n, K) and eigenvectors (n, K, K)."""

    modes: Array
    precisions: Array
    axes: Array

    def compute_power(self, exponent: float) -> Array:
        """Return the precision matrix to the power of exponent; -1 gives the covariance."""
        power: Array = self.axes * self.precisions[:, None] ** exponent @ self.axes.mT
        return power

    def select_rows(self, rows: Indexes) -> "LaplaceApproximation":
        return LaplaceApproximation(*(values[rows] for values in self))


class Posteriors:
    """The residents of one design at one parameter set. Each of `rows` has a usable trip."""

    def __init__(self, terms: Terms, design: Design, values: Array) -> None:
        """values are every location and then every standard deviation, as in `Terms`."""
        self.locations, self.standard_deviations = np.split(values, [terms.coefficient_count])
        self.random_count = terms.random_count
        self.signs = terms.exponential_signs
        self._trips = kernel.pack_trips(design, terms, self.locations[self.random_count :])

    def evaluate_points(self, rows: Indexes, points: Array) -> tuple[Array, Array]:
        """Return the diaries' log-likelihoods at u = points (n, K, R), and gradients (n, C, R).

        Here and below, derivatives are by the locations.
        """
        coefficients, derivatives = self._transform_points(points)
        log_likelihoods, gradients = kernel.compute_gradients(self._trips, rows, coefficients)
        gradients[:, : self.random_count] *= derivatives
        return log_likelihoods, gradients

    def expand_log_likelihoods(
        self, rows: Indexes, points: Array, *, random_only: bool = False
    ) -> tuple[Array, Array, Array]:
        """Return log-likelihoods, gradients and negative Hessians at u = points (n, ..., K)."""
        random, shape = np.arange(self.random_count), points.shape[:-1]
        points = points.reshape(len(rows), math.prod(shape[1:]), self.random_count)
        coefficients, derivatives = self._transform_points(np.ascontiguousarray(points.mT))
        log_likelihoods, gradients, information = (
            values.reshape(shape + values.shape[2:])
            for values in kernel.compute_information(self._trips, rows, coefficients, random_only)
        )
        derivatives = derivatives.mT.reshape(*shape, self.random_count)
        gradients[..., : self.random_count] *= derivatives
        information[..., : self.random_count, :] *= derivatives[..., None]
        information[..., : self.random_count] *= derivatives[..., None, :]
        information[..., random, random] -= gradients[..., random] * np.abs(self.signs)
        return log_likelihoods, gradients, information

    def measure_steepness(self, rows: Indexes) -> Array:
        """Return shape (n, K): the largest derivative of a utility difference by a normal u."""
        scales = self.standard_deviations * (self.signs == 0)
        steepness: Array = kernel.find_largest_attributes(self._trips, rows) * scales
        return steepness

    def approximate_posteriors(
        self, rows: Indexes
    ) -> tuple[LaplaceApproximation, LaplaceApproximation]:
        """Return approximations at each resident's highest mode, and at another or the same one.

        With normal coefficients the posterior is log-concave. A lognormal one can add a distant
        mode, since the likelihood is flat in u while the coefficient is negligible. So the search
        also starts from above.
        """
        starts = np.unique([0 * self.signs, _MAX_MODE * np.abs(self.signs)], axis=0)
        all_rows = np.tile(rows, len(starts))
        modes, log_densities = self._find_modes(all_rows, np.repeat(starts, len(rows), axis=0))
        information = self.expand_log_likelihoods(all_rows, modes, random_only=True)[2]
        eigenvalues, axes = np.linalg.eigh(information * np.outer(*[self.standard_deviations] * 2))
        approximation = LaplaceApproximation(modes, 1 + np.maximum(eigenvalues, 0), axes)
        ranks = np.argsort(-log_densities.reshape(len(starts), -1), axis=0) * len(rows)
        ranks += np.arange(len(rows))
        return approximation.select_rows(ranks[0]), approximation.select_rows(ranks[-1])

    def _find_modes(self, rows: Indexes, modes: Array) -> tuple[Array, Array]:
        """Take damped Newton steps from modes. Return the modes and their log-densities."""
        steps, best_values = np.zeros_like(modes), np.full(len(rows), -np.inf)
        active = np.arange(len(rows))
        for _ in range(_MAX_ITERATION_COUNT):
            points = modes[active] + steps[active]
            values, new_steps, decrements = self._compute_newton_steps(rows[active], points)
            is_better = values >= best_values[active]
            improved = active[is_better]
            modes[improved], best_values[improved] = points[is_better], values[is_better]
            steps[active] = np.where(is_better[:, None], new_steps, steps[active] / 3)
            is_done = is_better & (decrements < _MODE_TOLERANCE**2)
            modes[active[is_done]] += new_steps[is_done]
            if not len(active := active[~is_done]):
                break
        return modes, best_values

    def _compute_newton_steps(self, rows: Indexes, points: Array) -> tuple[Array, Array, Array]:
        """Return log-densities at points, ascent steps, and the Newton decrements."""
        values, gradients, information = self.expand_log_likelihoods(rows, points, random_only=True)
        scales, random = self.standard_deviations, np.arange(self.random_count)
        # The exponential's own second derivative is kept only where it is concave, and up to its
        # size at _MAX_MODE: beyond that it would limit steps to a factor e in the coefficient.
        own_terms = -gradients * np.abs(self.signs) * scales**2
        precisions = information * np.outer(scales, scales)
        diagonals = np.abs(precisions[:, random, random] - own_terms)
        diagonals += np.clip(own_terms, 0, _MAX_MODE * scales)
        precisions[:, random, random] = 1 + diagonals * (1 + np.sqrt(np.finfo(np.float64).eps))
        gradients = gradients * scales - points
        steps = np.linalg.solve(precisions, gradients[..., None])[..., 0]
        lengths = np.abs(steps).max(axis=1, keepdims=True, initial=_MAX_STEP)
        log_densities = values - np.vecdot(points, points) / 2
        return log_densities, steps * _MAX_STEP / lengths, np.vecdot(steps, gradients)

    def _transform_points(self, points: Array) -> tuple[Array, Array]:
        normals = self.standard_deviations[:, None] * points
        normals += self.locations[: self.random_count, None]
        return transform_normals(normals, self.signs[:, None])

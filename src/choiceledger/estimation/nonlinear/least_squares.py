"""Finds the members' values whose contrasts are nearest to targets, by variable projection.

Levenberg-Marquardt steps move the inner members, and the outer ones are solved after each step
(Golub and Pereyra 1973; Kaufman 1975). Many problems are solved at once, along the first axis.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.nonlinear.reference_trips import ReferenceTrips
from choiceledger.estimation.nonlinear.utilities import MAX_MAGNITUDE
from choiceledger.queries.radial_code import FloatArray

# Relative to normal equations with a unit diagonal.
_MIN_DAMPING, _MAX_DAMPING = 1e-13, 1e6
_RELATIVE_TOLERANCE = 1e-7
# Rounding a candidate to float32 costs far more than this loss.
_ZERO_LOSS = 1e-19


@dataclass(frozen=True)
class LeastSquares:
    """Problem i minimizes the squared norm of `measure_contrasts` minus targets[i].

    Attributes:
        metric: shape (row_count, column_count).
        row_factors: shape (row_count,), or empty.
        targets: shape (problem_count, residual_count).
        bounds: shape (problem_count, 2, member_count). Equal bounds fix a member.
    """

    trips: ReferenceTrips
    metric: FloatArray
    targets: FloatArray
    bounds: FloatArray
    row_factors: FloatArray

    def select_problems(self, indices: NDArray[np.integer]) -> "LeastSquares":
        return replace(self, targets=self.targets[indices], bounds=self.bounds[indices])

    @np.errstate(all="ignore")
    def solve(self, starts: FloatArray, iteration_count: int = 40) -> tuple[FloatArray, FloatArray]:
        """Return local minima near starts, and their losses, which are infinite if undefined."""
        values, losses = self.solve_outer(starts)
        dampings = np.full(len(values), 1e-6)
        is_active = np.isfinite(losses) & (losses > _ZERO_LOSS)
        for _ in range(iteration_count):
            if not len(indices := np.flatnonzero(is_active)):
                break
            trials = self.select_problems(indices)._propose_steps(
                values[indices], dampings[indices]
            )
            trials, trial_losses = self.select_problems(np.tile(indices, 2)).solve_outer(trials)
            best = np.argmin(trial_losses.reshape(2, -1), axis=0) * len(indices)
            best += np.arange(len(indices))
            gains = losses[indices] - trial_losses[best]
            is_better = gains > 0
            # Only a shorter added step can lead on through 0, toward the edge of a domain.
            is_blocked = np.isinf(trial_losses[: len(indices)])
            values[indices[is_better]] = trials[best[is_better]]
            losses[indices[is_better]] = trial_losses[best[is_better]]
            dampings[indices] = np.where(
                is_better & ~is_blocked,
                dampings[indices] / 10,
                np.maximum(dampings[indices] * 10, 1e-3),
            )
            is_active[indices] = is_blocked | (
                np.abs(gains) > _RELATIVE_TOLERANCE * losses[indices]
            )
            is_active &= (losses > _ZERO_LOSS) & (dampings < _MAX_DAMPING)
        return values, losses

    @np.errstate(all="ignore")
    def solve_outer(self, starts: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return starts with the best outer members, and the losses."""
        is_outer = self.trips.utilities.is_outer
        lower, upper = self.bounds.swapaxes(0, 1)
        values = np.clip(starts, lower, upper)
        lower, upper = lower[:, is_outer], upper[:, is_outer]
        # Earlier values may be far larger than the solution, and would round it away.
        outer = np.where(lower < upper, 0.0, lower)
        values[:, is_outer] = outer
        contrasts, jacobian = self.trips.differentiate_contrasts(values, is_outer)
        residuals, jacobian = (
            self.measure_contrasts(contrasts) - self.targets,
            self.measure_contrasts(jacobian),
        )
        is_defined = np.isfinite(residuals).all(axis=1) & np.isfinite(jacobian).all(axis=(1, 2))
        residuals[~is_defined], jacobian[~is_defined] = 0, 0
        is_free = lower < upper
        # The second pass removes rounding error, or adapts to the members that a bound has held.
        for _ in range(2):
            step = _solve_normal_equations(jacobian * is_free[..., None], residuals, _MIN_DAMPING)
            step = np.clip(outer + step, lower, upper) - outer
            outer = np.clip(outer + step, lower, upper)
            residuals += (step[:, None] @ jacobian)[:, 0]
            is_free = (lower < outer) & (outer < upper)
        values[:, is_outer] = outer
        losses = np.vecdot(residuals, residuals)
        return values, np.where(is_defined & np.isfinite(losses), losses, np.inf)

    def _propose_steps(self, values: FloatArray, dampings: FloatArray) -> FloatArray:
        """Return each step twice: added, and then in the logarithms of all but the exponents.

        Only the first can cross 0. Only the second follows a ridge such as k * x ** p = 1.
        """
        utilities, (lower, upper) = self.trips.utilities, self.bounds.swapaxes(0, 1)
        contrasts, jacobian = self.trips.differentiate_contrasts(values)
        residuals, jacobian = (
            self.measure_contrasts(contrasts) - self.targets,
            self.measure_contrasts(jacobian),
        )
        gradients = (jacobian @ residuals[..., None])[..., 0]
        is_held = (values <= lower) & (gradients >= 0) | (values >= upper) & (gradients <= 0)
        jacobian *= ~is_held[..., None]
        outer, inner = jacobian[:, utilities.is_outer], jacobian[:, ~utilities.is_outer]
        outer = _normalize_rows(outer)[0]
        gram = outer @ outer.mT + _MIN_DAMPING * np.eye(outer.shape[1])
        inner -= np.linalg.solve(gram, outer @ inner.mT).mT @ outer
        steps = np.zeros_like(values)
        steps[:, ~utilities.is_outer] = _solve_normal_equations(
            inner, residuals, np.maximum(dampings, _MIN_DAMPING)[:, None, None]
        )
        is_scaled = (values != 0) & [item.kind != "exponent" for item in utilities.parameters]
        scaled = np.where(is_scaled, values * np.exp((steps / values).clip(-3, 3)), values + steps)
        return np.vstack([values + steps, scaled])

    def measure_contrasts(self, contrasts: FloatArray) -> FloatArray:
        """Return contrasts @ metric, followed by contrasts * row_factors."""
        products = contrasts.reshape(-1, len(self.metric)) @ self.metric
        products = products.reshape(*contrasts.shape[:-1], self.metric.shape[1])
        scaled = contrasts[..., : len(self.row_factors)] * self.row_factors
        return np.concatenate([products, scaled], axis=-1)


def create_problems(
    trips: ReferenceTrips,
    contrasts: FloatArray,
    metric: FloatArray | None = None,
    row_factors: FloatArray | None = None,
    has_bounds: bool = True,
) -> LeastSquares:
    """Aim at each row of contrasts. Without has_bounds, only a lognormal's sign is kept."""
    bounds, signs = trips.utilities.bounds, trips.utilities.exponential_signs
    if not has_bounds:
        bounds = np.where([signs > 0, signs < 0], 0, [[-MAX_MAGNITUDE], [MAX_MAGNITUDE]])
    problems = LeastSquares(
        trips,
        np.zeros((trips.row_count, 0)) if metric is None else metric,
        contrasts,
        np.tile(bounds, (len(contrasts), 1, 1)),
        np.zeros(0) if row_factors is None else row_factors,
    )
    return replace(problems, targets=problems.measure_contrasts(contrasts))


def _normalize_rows(jacobian: FloatArray) -> tuple[FloatArray, FloatArray]:
    norms = np.sqrt(np.vecdot(jacobian, jacobian))
    norms = np.where(norms > 1e-100, norms, np.inf)
    return jacobian / norms[..., None], norms


def _solve_normal_equations(
    jacobian: FloatArray, residuals: FloatArray, dampings: FloatArray | float
) -> FloatArray:
    rows, norms = _normalize_rows(jacobian)
    gram = rows @ rows.mT + dampings * np.eye(rows.shape[1])
    steps: FloatArray = -np.linalg.solve(gram, rows @ residuals[..., None])[..., 0] / norms
    return np.nan_to_num(steps)

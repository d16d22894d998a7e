"""Newton's method within bounds and a rectangular trust region."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import lsq_linear

from choiceledger.estimation.pooled.derivatives import Derivatives
from choiceledger.model.checks.identification import RANK_TOLERANCE, decompose_normalized
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

_MAX_ITERATION_COUNT = 100
# In units of `SearchSpace.compute_scales`.
_MAX_RADIUS = 4.0
_MIN_RADIUS = 1e-5
# At exactly zero, the score would not show whether a standard deviation should grow.
_MIN_STANDARD_DEVIATION = 1e-5
# In standard errors. A value that diverges takes long steps with ever smaller gains, and is
# followed this far so that inference can recognize it.
_DIVERGENCE_TOLERANCE = 1e-3
# A bound on the integration error in a difference of log-likelihoods, relative to their size.
_RELATIVE_NOISE = 1e-4


@dataclass(frozen=True)
class SearchSpace:
    """One entry per value. A fixed value has equal bounds.

    Attributes:
        units: the change in a value that changes utility differences by about 1.
        has_natural_unit: true for a value without a dimension, such as a lognormal's mu and sigma.
    """

    lower_bounds: Array
    upper_bounds: Array
    units: Array
    is_standard_deviation: NDArray[np.bool]
    has_natural_unit: NDArray[np.bool]

    def compute_scales(self, values: Array) -> Array:
        """Return the trust region's shape. It grows with a value whose unit was too small."""
        return np.where(self.has_natural_unit, self.units, np.maximum(self.units, np.abs(values)))

    def hold_values(self, values: Array, is_held: NDArray[np.bool]) -> "SearchSpace":
        lower, upper = np.where(is_held, values, [self.lower_bounds, self.upper_bounds])
        return replace(self, lower_bounds=lower, upper_bounds=upper)

    def apply_bounds(self, values: Array) -> Array:
        magnitudes = np.maximum(np.abs(values), _MIN_STANDARD_DEVIATION * self.units)
        reflected = np.where(self.is_standard_deviation, magnitudes, values)
        return np.clip(reflected, self.lower_bounds, self.upper_bounds)


def create_space(model: Model, units: Array) -> SearchSpace:
    return SearchSpace(
        model.lower_bounds,
        model.upper_bounds,
        units,
        np.array([item.is_standard_deviation for item in model.parameters], np.bool),
        np.array(
            [item.kind in ("mu", "sigma", "nest", "exponent") for item in model.parameters], np.bool
        ),
    )


@dataclass(frozen=True)
class Optimum:
    """The end of a search.

    Attributes:
        derivatives: taken one small Newton step before values, if converged.
        start_distance: the first Newton step, as a root mean square in standard errors.
        resident_factors: what multiplies each resident's score, if scores are capped.
    """

    values: Array
    derivatives: Derivatives
    log_likelihood: float
    converged: bool
    start_distance: float
    resident_factors: Array | None = None


@dataclass(frozen=True)
class Step:
    target: Array
    gain: float  # In the log-likelihood, as the quadratic model predicts it.
    distance: float  # Root mean square, in standard errors.
    length: float  # The smallest radius that contains it.


def maximize_likelihood(
    evaluate: Callable[[Array], Derivatives],
    space: SearchSpace,
    values: Array,
    tolerance: float,
    max_iteration_count: int = _MAX_ITERATION_COUNT,
) -> Optimum:
    """Step from values until the Newton step is below tolerance, in standard errors."""
    current, radius = evaluate(values), 1.0
    first_step = full_step = compute_step(space, values, current, _MAX_RADIUS)
    for _ in range(max_iteration_count if current.is_finite else 0):
        is_diverging = full_step.length > 1 and full_step.distance > _DIVERGENCE_TOLERANCE
        if full_step.distance < tolerance and not is_diverging:
            log_likelihood = current.log_likelihood + full_step.gain
            return Optimum(full_step.target, current, log_likelihood, True, first_step.distance)
        step = compute_step(space, values, current, radius)
        trial = evaluate(step.target)
        next_step = compute_step(space, step.target, trial, _MAX_RADIUS)
        gain = trial.log_likelihood - current.log_likelihood
        # Close to the optimum, integration error can hide a gain that the score still shows.
        is_within_noise = gain > _RELATIVE_NOISE * current.log_likelihood
        if (gain > 0 and trial.is_finite) or (
            is_within_noise and next_step.gain < full_step.gain / 2
        ):
            values, current, full_step = step.target, trial, next_step
            radius = min(2 * radius, _MAX_RADIUS)
        elif (radius := step.length / 4) < _MIN_RADIUS:
            break
    return Optimum(values, current, current.log_likelihood, False, first_step.distance)


def compute_step(space: SearchSpace, values: Array, current: Derivatives, radius: float) -> Step:
    """Maximize a concave quadratic model, whose Hessian has the eigenvalues' absolute values."""
    is_free, scales = space.lower_bounds < space.upper_bounds, space.compute_scales(values)
    if not is_free.any():
        return Step(values, 0, 0, 0)
    if not current.is_finite:
        return Step(values, np.inf, np.inf, 0)
    # The likelihood is even in a standard deviation, so a step may cross zero and be reflected.
    is_reflected = space.is_standard_deviation & (space.lower_bounds == 0)
    lower = np.where(is_reflected, -space.upper_bounds, space.lower_bounds)
    lower = np.maximum(lower, values - radius * scales)
    upper = np.minimum(space.upper_bounds, values + radius * scales)
    eigenvalues, eigenvectors, norms = decompose_normalized(
        current.negative_hessian[np.ix_(is_free, is_free)]
    )
    roots = np.sqrt(np.maximum(np.abs(eigenvalues), RANK_TOLERANCE))
    targets = eigenvectors.T @ (current.score[is_free] / norms) / roots
    # Along a direction that the diaries do not identify, the score is rounding error.
    targets[np.abs(eigenvalues) < RANK_TOLERANCE] = 0
    matrix = roots[:, None] * eigenvectors.T
    limits = [(bounds - values)[is_free] * norms for bounds in (lower, upper)]
    solution = lsq_linear(matrix, targets, limits, method="bvls")
    step = np.zeros_like(values)
    step[is_free] = solution.x / norms
    whitened = matrix @ solution.x
    gain = float(whitened @ (targets - whitened / 2))
    # The score products expose a long step that an inaccurate Hessian takes for short.
    squared_distance = max(whitened @ whitened, step @ current.score_outer_products @ step / 4)
    target = values + step
    target[is_free] = np.choose(
        solution.active_mask.astype(int) + 1, [lower[is_free], target[is_free], upper[is_free]]
    )
    # Zero is a stationary point of a standard deviation. Where it is a minimum, Newton steps are
    # too short to tell it from the optimum, so a scoring step is taken in the variance instead.
    is_convex = space.is_standard_deviation & (np.diag(current.negative_hessian) < 0)
    for index in np.flatnonzero(is_convex & (current.score > 0) & (values < upper)):
        change = current.score[index] / current.score_outer_products[index, index]
        escape = np.sqrt(values[index] * (values[index] + 2 * change))
        target[index] = max(target[index], min(escape, upper[index]))
        squared_distance = max(squared_distance, change * current.score[index])
    distance, length = np.sqrt(squared_distance / is_free.sum()), np.abs(target - values) / scales
    return Step(space.apply_bounds(target), gain, distance, length.max())

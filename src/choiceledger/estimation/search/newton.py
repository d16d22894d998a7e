"""Newton steps on a measured quadratic model, within the bounds and a trust region."""

from dataclasses import replace

import numpy as np
import scipy

from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import MatrixEstimate
from choiceledger.estimation.measurement.tails import MeanEstimate
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.radial_code import FloatArray

# In units of utility. Along a longer axis, the rounding of float32 attributes would pass for data.
MAX_AXIS_LENGTH = 1e4
_JITTER = 1e-14
# The curvature of a typical trip along its attribute's parameter, per squared unit.
_TRIP_INFORMATION = 0.6
# Along the logarithm of a variance, on which a long diary has the information 1 / 2.
_MIN_VARIANCE_CURVATURE = 0.1
# In units. A larger coefficient may saturate the probabilities, which only a long axis shows.
_MAX_MODERATE_SIZE = 3.0


def solve_newton_step(
    basis: WhiteningBasis,
    negative_hessian: FloatArray,
    gradient: FloatArray,
    lower: FloatArray,
    upper: FloatArray,
) -> FloatArray:
    """Return the change of the point, from lower to upper, that maximizes the quadratic model.

    negative_hessian, which is positive definite, and gradient are along the axes of basis.
    """
    # Beside a huge penalty, rounding can leave a small eigenvalue at or below zero.
    negative_hessian = negative_hessian + _JITTER * np.trace(negative_hessian) * np.eye(
        len(gradient)
    )
    step: FloatArray = basis.axes @ np.linalg.solve(negative_hessian, gradient)
    if np.all((lower <= step) & (step <= upper)):
        return step
    root, norms = np.linalg.cholesky(negative_hessian), np.linalg.norm(basis.axes, axis=1)
    matrix = root.T @ basis.convert_step(np.diag(norms)).T
    bounds = lower / norms, np.maximum(upper / norms, np.nextafter(lower / norms, np.inf))
    solution = scipy.optimize.lsq_linear(matrix, np.linalg.solve(root, gradient), bounds, "bvls")
    return np.asarray(norms * solution.x, np.float64)


def compute_trusted_fraction(
    scales: Scales,
    basis: WhiteningBasis,
    score: MeanEstimate,
    score_axes: FloatArray,
    step: FloatArray,
) -> float:
    """Return the fraction of step, at most 1, over which the quadratic model is trusted.

    The limit is on the loss of the most extreme detected resident; a gain saturates, so it needs
    none. The loss is divided among as many repeated trips as the scores' variance implies.
    """
    direction = basis.convert_step(step) @ score_axes
    loss = score.measure_opposing_norm(direction) * np.linalg.norm(direction)
    utility_change = float(loss / np.mean(basis.score_scales**2))
    return 1 / max(1, utility_change / TUNING.trust_radius, measure_log_change(scales, step))


def measure_log_change(scales: Scales, step: FloatArray) -> float:
    """Return the largest change that step makes in a logarithmic coordinate."""
    return float(np.abs(step[scales.is_logarithmic]).max(initial=0))


def compute_step_penalty(
    scales: Scales, basis: WhiteningBasis, hessian: MatrixEstimate, gradient: FloatArray
) -> FloatArray:
    """Return a Levenberg penalty, along the axes, for the parameters whose curvature has vanished.

    It limits the step that a parameter would take on its own to one of its units. Collinear
    parameters may still move far together, which changes no utility much.
    """
    unit_steps = basis.convert_step(np.diag(scales.units))
    matrix, derivatives = hessian.floor_matrix(), np.abs(unit_steps @ gradient)
    is_limited = derivatives > basis.compute_diagonal(matrix) * scales.units**2
    # With one floor for all of them, the noise of a huge derivative cannot move the others.
    floors = is_limited * derivatives[is_limited].max(initial=0)
    return compute_diagonal_ridge(scales, basis, matrix, floors)


def compute_whitening_ridge(
    scales: Scales, centre: FloatArray, basis: WhiteningBasis, hessian: MatrixEstimate
) -> FloatArray:
    """Return a ridge that keeps the axes of rare attributes and of rare choices short.

    On a longer axis their few holders would move to layers that noise hides. The curvature would
    seem to have fallen, and every round would lengthen the axis again.

    It does so for a small variance too, along which a resident's Hessian is a fourth moment. That
    tail would set the knots, and so the noise, of every entry (journal/null-variances.md).
    """
    nonzero_information = max(_TRIP_INFORMATION * scales.trip_count / scales.active_fraction, 1)
    # The residents who make a rare choice mostly make it once.
    is_linear = ~(scales.is_logarithmic | scales.is_nest) & (scales.atlas is None)
    is_moderate = is_linear & (np.abs(centre) < _MAX_MODERATE_SIZE * scales.units)
    curvatures = np.where(scales.is_rare, nonzero_information, is_moderate / 2)
    floors = TUNING.min_holder_ratio * hessian.unit_noise * curvatures
    if hessian.unit_noise > TUNING.min_variance_noise:
        is_small = np.isin(range(len(floors)), scales.coordinates.indices) & (centre < 1)
        # With one trip each, only a long ridge determines a variance.
        panel_fraction = max(1 - scales.active_fraction / scales.trip_count, 0)
        floor = TUNING.variance_floor * scales.active_fraction * panel_fraction
        floors = np.maximum(floors, is_small * floor * scales.units**2)
    return compute_diagonal_ridge(scales, basis, hessian.floor_matrix(), floors)


def compute_diagonal_ridge(
    scales: Scales, basis: WhiteningBasis, matrix: FloatArray, floors: FloatArray
) -> FloatArray:
    """Return what raises the diagonal of matrix, in the parameters' units, to floors."""
    deficits = np.maximum(
        floors - basis.compute_diagonal(matrix) * scales.units**2, MAX_AXIS_LENGTH**-2
    )
    return compute_sandwich_covariance(basis.axes.T / scales.units, np.diag(deficits))


def decouple_variances(
    scales: Scales, basis: WhiteningBasis, hessian: MatrixEstimate
) -> MatrixEstimate:
    """Return hessian without the entries that join a standard deviation to another parameter.

    Far from the optimum those entries are mostly the other parameters' gradient, which makes the
    Hessian indefinite. Their expected value is near 0 (journal/fewer-queries.md).
    """
    unit_steps = basis.convert_step(np.eye(len(basis.axes)))
    matrix = compute_sandwich_covariance(unit_steps, hessian.compose_matrix(hessian.values))
    is_variance = np.isin(range(len(matrix)), scales.coordinates.indices)
    change = -matrix * (is_variance[:, None] | is_variance)
    deficits = _MIN_VARIANCE_CURVATURE * scales.active_fraction - np.diag(matrix)
    np.fill_diagonal(change, is_variance * deficits.clip(0))
    return hessian.add_matrix(compute_sandwich_covariance(basis.axes.T, change))


def whiten_axes(
    basis: WhiteningBasis, hessian: MatrixEstimate, ridge: FloatArray, power: float = 1.0
) -> tuple[FloatArray, FloatArray]:
    """Return the nearest axes that whiten that power of hessian + ridge, and its eigenvalues."""
    values, vectors = np.linalg.eigh(hessian.floor_matrix() + ridge)
    return basis.axes @ (vectors / np.sqrt(values**power) @ vectors.T), values


def scale_scores(
    scales: Scales, basis: WhiteningBasis, axes: FloatArray, covariance: FloatArray
) -> WhiteningBasis:
    """Rotate axes so that the scores, which have covariance along basis, are uncorrelated."""
    # The scores of a variance have one long side, which must lie within the second knot.
    floors = np.zeros(len(axes))
    floors[list(scales.coordinates.indices)] = TUNING.extreme_variance_score**2 / len(axes)
    covariance = covariance + compute_diagonal_ridge(scales, basis, covariance, floors)
    covariance = compute_sandwich_covariance(basis.convert_step(axes.T), covariance)
    # Every operator must find the same eigenvectors, so ties are broken and signs are fixed.
    variances, vectors = np.linalg.eigh(covariance + np.diag(np.linspace(0, 1e-3, len(axes))))
    return replace(
        basis,
        axes=axes @ (vectors * np.copysign(1, vectors.sum(axis=0))),
        score_scales=np.sqrt(np.maximum(variances, 1)),
    )

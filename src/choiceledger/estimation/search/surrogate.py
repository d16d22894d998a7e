"""The quadratic model of the mean log-likelihood from which the search proposes its moves."""

import math
from dataclasses import dataclass, replace

import numpy as np
import scipy

from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import (
    MatrixEstimate,
    estimate_matrix,
    estimate_scalar,
)
from choiceledger.estimation.measurement.measurements import Measurement
from choiceledger.estimation.measurement.tails import MeanEstimate, estimate_mean
from choiceledger.estimation.search.newton import (
    compute_diagonal_ridge,
    compute_step_penalty,
    compute_trusted_fraction,
    compute_whitening_ridge,
    decouple_variances,
    scale_scores,
    solve_newton_step,
    whiten_axes,
)
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.estimation.search.shrinkage import shrink_eigenvalues, shrink_gradient
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.radial_code import FloatArray

# A search that stops too early costs more than a round that only noise has caused.
_DRIFT_LEVEL = 0.2
# On the way to an optimum at infinity, a Newton step leaves 1 / e of a derivative.
_MIN_STRAIGHT_RATIO = 0.6


@dataclass(frozen=True)
class _Gradient:
    """A gradient and its variances, along the eigenvectors of the surrogate's measured Hessian."""

    values: FloatArray
    variances: FloatArray
    score: MeanEstimate
    measurement: Measurement


class Surrogate:
    """Starts from one measured Hessian, and learns from the first differences at later moves.

    Attributes:
        origin: the measurement that has the Hessian.
        basis: whitens that Hessian. The next move is measured in it.
        radii: multiply the limits of each parameter's move.
        hessian_norm: what `WhiteningBasis.hessian_norm` should be for the estimation.
        is_whitened: whether the Hessian's own basis already did, so that the Hessian is accurate.
    """

    def __init__(
        self,
        scales: Scales,
        measurement: Measurement,
        previous: "Surrogate | None" = None,
        is_far: bool = False,
    ) -> None:
        """With is_far, the Hessian's standard deviations are decoupled from the rest."""
        self._hessian_basis, self.origin = measurement.basis, measurement
        hessian = shrink_eigenvalues(measurement.negative_hessian)
        if is_far and scales.coordinates.indices:
            hessian = decouple_variances(scales, measurement.basis, hessian)
        self._hessian = hessian
        self._gradient = self._estimate_gradient(measurement)
        self.radii: FloatArray = np.ones(len(scales.units))
        if previous:
            self.radii += self._find_straight_parameters(scales, previous) * (
                2 * previous.radii - 1
            )
        self._scales = scales = replace(scales, units=scales.units * self.radii)
        ridge = compute_whitening_ridge(scales, measurement.centre, measurement.basis, hessian)
        # A rare choice can hide a parameter's residents just as a rare attribute does.
        floor = TUNING.min_holder_ratio * hessian.unit_noise * (scales.atlas is None)
        ridge += compute_diagonal_ridge(
            scales,
            measurement.basis,
            hessian.floor_matrix() + ridge,
            np.where(scales.is_logarithmic, 0.0, floor),
        )
        # Beside a chart's curved ridge, the gradient's noise adds to the Hessian's.
        step_floor = TUNING.step_floor * (3 if scales.atlas else 1)
        self._matrix = hessian.floor_matrix(step_floor / TUNING.basis_floor) + ridge
        self._matrix += self._gradient.score.compute_tail_products()[1] / 2

        ridge += compute_step_penalty(scales, measurement.basis, hessian, self._shrink_gradient())
        axes, values = whiten_axes(measurement.basis, hessian, ridge)
        basis = _predict_norms(
            measurement, hessian, axes, self._gradient.score, scales.active_fraction
        )
        self.hessian_norm = basis.hessian_norm
        # A Hessian that only steers is most precise with a low first knot.
        norm = max(TUNING.search_knot_ratio * basis.hessian_norm, math.sqrt(len(axes)))
        basis = replace(basis, hessian_norm=norm)
        covariance = np.diag(basis.score_scales**2)
        if "score_outer_product" in measurement.releases:
            covariance = _estimate_score_covariance(measurement, axes)
        self.basis = scale_scores(scales, basis, axes, covariance)
        ridged_values = hessian.values + np.diag(hessian.vectors.T @ ridge @ hessian.vectors)
        resolutions = measurement.negative_hessian.resolutions
        noise_factor = math.exp(2 * measurement.negative_hessian.compute_relative_errors().max())
        is_small = len(axes) <= TUNING.small_model_size
        limit = TUNING.max_condition_number if is_small else TUNING.large_condition_number
        self.is_whitened = bool(
            values[-1] < limit * noise_factor * values[0]
            and all(resolutions < TUNING.max_hessian_error * ridged_values)
        )

    @property
    def centre(self) -> FloatArray:
        return self._gradient.measurement.centre

    @property
    def gradient_noise(self) -> float:
        """In the units of `WhiteningBasis.measure_distance`."""
        return math.sqrt(self._gradient.score.mean.variance.mean())

    @property
    def has_drift(self) -> bool:
        """Whether the gradient stands out of its noise."""
        squares = self._gradient.values**2 / self._gradient.variances
        return bool(scipy.special.chdtrc(len(squares), squares.sum()) < _DRIFT_LEVEL)

    def is_worse(self, measurement: Measurement) -> bool:
        """Return whether the log-likelihood at measurement is significantly below the centre's."""
        own = self._gradient.measurement
        noise = math.hypot(measurement.loss_noise, own.loss_noise)
        threshold = -float(scipy.special.ndtri(TUNING.drift_level)) * noise
        return measurement.loss - max(own.loss, 0) > threshold

    def propose_point(self, is_shrunk: bool = True) -> FloatArray:
        """Return the model's maximum, within the bounds and the trust region.

        With is_shrunk, the part of the gradient that noise explains is ignored.
        """
        scales, basis = self._scales, self._hessian_basis
        gradient = self._hessian.vectors @ self._gradient.values
        gradient = self._shrink_gradient() if is_shrunk else gradient
        matrix = self._matrix + compute_step_penalty(scales, basis, self._hessian, gradient)
        lowest = scales.compute_lowest_move(self.centre, is_rough=not self.is_whitened)
        # A nest parameter divides utilities, so the curvature changes with its logarithm.
        lowest = np.where(scales.is_nest, np.maximum(lowest, self.centre / 2), lowest)
        limits = np.where(scales.is_logarithmic, TUNING.max_log_change, np.inf)
        bounds = np.clip([lowest - self.centre, scales.upper - self.centre], -limits, limits)
        step = solve_newton_step(basis, matrix, gradient, *bounds)
        basis, score = self._gradient.measurement.basis, self._gradient.score
        # A long diary's loss is spread over its trips, even if its scores vary little.
        trip_root = math.sqrt(scales.trip_count / scales.active_fraction)
        score_axes = np.diag(basis.score_scales) / max(
            trip_root / np.mean(basis.score_scales**2), 1
        )
        fraction = compute_trusted_fraction(scales, basis, score, score_axes, step)
        point = self.centre + fraction * step
        if not scales.atlas:
            return point
        axes = self._hessian_basis.axes
        covariance = axes @ np.linalg.solve(matrix, axes.T)
        return scales.atlas.project_move(self.centre, point, covariance)

    def add_measurement(self, measurement: Measurement) -> None:
        """Move the centre by a Kalman filter, or after a loss correct the Hessian by BFGS."""
        old, new = self._gradient, self._estimate_gradient(measurement)
        vectors, is_worse = self._hessian.vectors, self.is_worse(measurement)
        step = self._hessian_basis.convert_step(measurement.centre - old.measurement.centre)
        expected_change = self._matrix @ step
        predicted = old.values - vectors.T @ expected_change
        innovation, noise_variances = new.values - predicted, old.variances + new.variances
        # What noise cannot explain is the model's error.
        model_variances = max(np.mean(innovation**2 / noise_variances) - 1, 0) * noise_variances
        if not is_worse:
            gains = 1 - new.variances / (noise_variances + model_variances)
            values, variances = predicted + gains * innovation, gains * new.variances
            self._gradient = replace(new, values=values, variances=variances)
        elif (curvature := step @ expected_change) > 0:
            weights = model_variances / (model_variances + noise_variances)
            change = expected_change - vectors @ (weights**2 * innovation)
            # A move to the model's maximum loses only if the curvature is over twice the model's.
            change += max(2 - step @ change / curvature, 0) * expected_change
            self._matrix += np.outer(change, change) / (step @ change)
            self._matrix -= np.outer(expected_change, expected_change) / curvature

    def _find_straight_parameters(self, scales: Scales, previous: "Surrogate") -> Mask:
        """Flag those whose derivative has hardly fallen over a move of much of their limit."""
        (old, _), (new, noise) = previous._compute_derivatives(), self._compute_derivatives()
        changes = (self.centre - previous.centre) / (scales.units * previous.radii)
        is_straight: Mask = (
            (changes * np.sign(old) > TUNING.max_drift)
            & (new * np.sign(old) > np.maximum(_MIN_STRAIGHT_RATIO * np.abs(old), 3 * noise))
            & ~scales.is_logarithmic
        )
        return is_straight

    def _compute_derivatives(self) -> tuple[FloatArray, FloatArray]:
        """Return the gradient in the fit's coordinates, and its noise."""
        steps = self._hessian_basis.convert_step(np.eye(len(self.centre))) @ self._hessian.vectors
        return steps @ self._gradient.values, np.sqrt(steps**2 @ self._gradient.variances)

    def _estimate_gradient(self, measurement: Measurement) -> _Gradient:
        basis, score = (
            measurement.basis,
            estimate_mean(measurement.releases["score"]),
        )
        directions = self._hessian_basis.axes @ self._hessian.vectors
        transform = basis.convert_step(directions.T) * basis.score_scales
        # Offline residents change the gradient between iterations, however small the noise.
        # The bias bound is left out: clipping shortens a gradient, which only slows the search.
        variance = score.mean.variance.mean() + 2**2 * measurement.absence_variance
        variances = variance * np.sum(transform**2, axis=1)
        return _Gradient(transform @ score.values, variances, score, measurement)

    def _shrink_gradient(self) -> FloatArray:
        return shrink_gradient(
            self._scales,
            self._hessian_basis,
            self._matrix,
            self._hessian.vectors @ self._gradient.values,
            self._hessian.compose_matrix(self._gradient.variances),
            self.centre,
            TUNING.search_unit_count,
            TUNING.min_signal_ratio,
        )


def _estimate_score_covariance(measurement: Measurement, axes: FloatArray) -> FloatArray:
    """Return the scores' mean outer product along axes, with the trace that clipping has cut."""
    releases, basis = measurement.releases, measurement.basis
    products = estimate_matrix(releases["score_outer_product"], trusts_basis=True)
    values = products.floor_values()
    values *= max(estimate_scalar(releases["score_squared_norm"])) / values.sum()
    transform = basis.convert_step(axes.T) * basis.score_scales
    return compute_sandwich_covariance(transform, products.compose_matrix(values))


def _predict_norms(
    measurement: Measurement,
    hessian: MatrixEstimate,
    axes: FloatArray,
    score: MeanEstimate,
    active_fraction: float,
) -> WhiteningBasis:
    """Predict the norms of the residents' scores and Hessians along the newly whitened axes."""
    releases, magnitudes = measurement.releases, np.abs(hessian.values)
    variance = max(estimate_scalar(releases["score_squared_norm"])) / magnitudes.sum()
    # By the information identity, scores vary at least as much as the curvature implies.
    score_scale = max(measurement.basis.score_scales[0] * math.sqrt(variance), 1)
    floors = hessian.floor_values(2 / TUNING.basis_floor)
    norm = max(estimate_scalar(releases["hessian_norm"])) / floors.mean() / active_fraction
    norm = max(norm * float(np.mean(magnitudes / floors)) ** 0.5, math.sqrt(len(axes)))
    return WhiteningBasis(
        axes, np.full(len(axes), score_scale), norm, hessian.layer_count + 1, score.max_norm
    )

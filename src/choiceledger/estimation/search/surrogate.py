"""The quadratic model of the mean log-likelihood from which the search proposes its moves."""

import itertools
import math
from collections.abc import Iterable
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
    compute_step_penalty,
    compute_trusted_fraction,
    compute_whitening_ridge,
    scale_scores,
    solve_newton_step,
    whiten_axes,
)
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.radial_code import FloatArray

# Powell's damping: one update may lower the curvature along a move to this fraction at most.
_MIN_CURVATURE_RATIO = 0.3


@dataclass(frozen=True)
class _Gradient:
    """A gradient and its variances, along the eigenvectors of the surrogate's measured Hessian."""

    values: FloatArray
    variances: FloatArray
    score: MeanEstimate
    measurement: Measurement


class Surrogate:
    """Starts from one measured matrix, and learns from the first differences at each later move.

    Attributes:
        basis: whitens that Hessian. The later moves are measured in it.
        is_whitened: whether the Hessian's own basis already did, so that the Hessian is accurate.
    """

    def __init__(
        self, scales: Scales, measurement: Measurement, basis_noise_factor: float = 1.0
    ) -> None:
        """basis_noise_factor is the spread of the eigenvalues that noise in the basis explains."""
        self._scales, self._hessian_basis = scales, measurement.basis
        self._hessian = hessian = _estimate_curvature(measurement)
        self._gradient = self._estimate_gradient(measurement)
        ridge = compute_whitening_ridge(scales, measurement.basis, hessian)
        self._matrix = hessian.floor_matrix(2) + ridge
        self._matrix += self._gradient.score.compute_tail_products()[1] / 2

        ridge += compute_step_penalty(scales, measurement.basis, hessian, self._shrink_gradient())
        axes, values = whiten_axes(measurement.basis, hessian, ridge)
        self.basis = _predict_norms(measurement, hessian, axes, self._gradient.score)
        if "hessian" in measurement.releases:
            self.basis = scale_scores(scales, self.basis, axes, np.diag(self.basis.score_scales**2))
        ridged_values = hessian.values + np.diag(hessian.vectors.T @ ridge @ hessian.vectors)
        # Noise alone spreads the eigenvalues by twice its relative size, in both directions.
        noise_factor = math.exp(4 * hessian.compute_relative_errors().max())
        noise_factor = max(noise_factor, basis_noise_factor)
        self.is_whitened = bool(
            values[-1] < TUNING.max_condition_number * noise_factor * values[0]
            and all(hessian.resolutions < TUNING.max_hessian_error * ridged_values)
        )

    @property
    def centre(self) -> FloatArray:
        return self._gradient.measurement.centre

    @property
    def has_drift(self) -> bool:
        """Whether the gradient stands out of its noise."""
        squares = self._gradient.values**2 / self._gradient.variances
        return bool(scipy.special.chdtrc(len(squares), squares.sum()) < TUNING.drift_level)

    def propose_point(self, is_shrunk: bool = True) -> FloatArray:
        """Return the model's maximum, within the bounds and the trust region.

        With is_shrunk, the part of the gradient that noise explains is ignored.
        """
        scales, basis = self._scales, self._hessian_basis
        gradient = self._hessian.vectors @ self._gradient.values
        gradient = self._shrink_gradient() if is_shrunk else gradient
        matrix = self._matrix + compute_step_penalty(scales, basis, self._hessian, gradient)
        lowest = scales.compute_lowest_move(self.centre, is_rough=not self.is_whitened)
        bounds = lowest - self.centre, scales.upper - self.centre
        step = solve_newton_step(basis, matrix, gradient, *bounds)
        basis, score = self._gradient.measurement.basis, self._gradient.score
        fraction = compute_trusted_fraction(scales, basis, score, np.diag(basis.score_scales), step)
        point = self.centre + fraction * step
        if not scales.atlas:
            return point
        axes = self._hessian_basis.axes
        covariance = axes @ np.linalg.solve(matrix, axes.T)
        return scales.atlas.project_move(self.centre, point, covariance)

    def add_measurement(self, measurement: Measurement) -> None:
        """Correct the Hessian by BFGS, and move the centre unless the log-likelihood fell."""
        self._gradient = self._update_matrix(self._gradient, self._estimate_gradient(measurement))

    def add_earlier_moves(self, path: Iterable[Measurement]) -> None:
        """Correct the matrix by BFGS along the moves between the measurements of path."""
        for old, new in itertools.pairwise(map(self._estimate_gradient, path)):
            self._update_matrix(old, new)

    def _update_matrix(self, old: _Gradient, new: _Gradient) -> _Gradient:
        """Return the gradient at whichever end of the move is not significantly worse."""
        vectors, measurement = self._hessian.vectors, new.measurement
        step = self._hessian_basis.convert_step(measurement.centre - old.measurement.centre)
        expected_change = self._matrix @ step
        predicted = old.values - vectors.T @ expected_change
        innovation, noise_variances = new.values - predicted, old.variances + new.variances
        # What noise cannot explain is the model's error.
        model_variances = max(np.mean(innovation**2 / noise_variances) - 1, 0) * noise_variances
        weights = model_variances / (model_variances + noise_variances)
        change = expected_change - vectors @ (weights**2 * innovation)

        loss_noise = math.hypot(measurement.loss_noise, old.measurement.loss_noise)
        threshold = -scipy.special.ndtri(TUNING.drift_level) * loss_noise
        is_worse = measurement.loss - max(old.measurement.loss, 0) > threshold
        if (curvature := step @ expected_change) > 0:
            # A move to the model's maximum loses only if the curvature is over twice the model's.
            min_ratio = 2 if is_worse else _MIN_CURVATURE_RATIO
            change += max(min_ratio - step @ change / curvature, 0) * expected_change
            self._matrix += np.outer(change, change) / (step @ change)
            self._matrix -= np.outer(expected_change, expected_change) / curvature
        if is_worse:
            return old
        gains = 1 - new.variances / (noise_variances + model_variances)
        return replace(new, values=predicted + gains * innovation, variances=gains * new.variances)

    def _estimate_gradient(self, measurement: Measurement) -> _Gradient:
        basis, score = (
            measurement.basis,
            estimate_mean(measurement.releases["score"]),
        )
        directions = self._hessian_basis.axes @ self._hessian.vectors
        transform = basis.convert_step(directions.T) * basis.score_scales
        # Offline residents change the gradient between iterations, however small the noise.
        variance = score.variance + 2**2 * measurement.absence_variance
        variances = variance * np.sum(transform**2, axis=1)
        return _Gradient(transform @ score.values, variances, score, measurement)

    def _shrink_gradient(self) -> FloatArray:
        """Apply James-Stein shrinkage. Where noise hides the Hessian, also require significance."""
        hessian, components = self._hessian, self._gradient.values
        squares = components**2 / self._gradient.variances
        is_resolved = hessian.resolutions < TUNING.max_hessian_error * np.abs(hessian.values)
        threshold = scipy.special.chdtri(1, math.sqrt(TUNING.significance_level))
        ratios = np.maximum(squares / threshold, is_resolved * squares.mean())
        gradient: FloatArray = hessian.vectors @ (components * (1 - 1 / np.maximum(ratios, 1)))
        return gradient


def _estimate_curvature(measurement: Measurement) -> MatrixEstimate:
    """Return the negative Hessian, or else the scores' covariance, which equals it near a fit."""
    releases = measurement.releases
    if "hessian" in releases:
        return estimate_matrix(releases["hessian"], trusts_basis=True)
    products = estimate_matrix(releases["score_outer_product"], trusts_basis=True)
    roots = np.sqrt(products.floor_values())
    mean = estimate_mean(releases["score"]).values @ products.vectors / roots
    # The two releases clip differently, so the mean's square may exceed the products.
    mean *= min(1, math.sqrt((1 - _MIN_CURVATURE_RATIO) / (mean @ mean)))
    factor = 1 / (1 + math.sqrt(1 - mean @ mean))
    centring = np.eye(len(mean)) - factor * np.outer(roots * mean, mean / roots)
    return products.transform_matrix(centring)


def _predict_norms(
    measurement: Measurement, hessian: MatrixEstimate, axes: FloatArray, score: MeanEstimate
) -> WhiteningBasis:
    """Predict the norms of the residents' scores and Hessians along the newly whitened axes."""
    if "hessian" not in measurement.releases:
        return replace(measurement.basis, axes=axes, max_score_norm=score.max_norm)
    size, magnitudes = len(axes), np.abs(hessian.values)
    relative_norm, relative_variance = (
        max(estimate_scalar(measurement.releases[name])) / magnitudes.sum()
        for name in ("hessian_norm", "score_squared_norm")
    )
    # By the information identity, scores vary at least as much as the curvature implies.
    score_scale = max(measurement.basis.score_scales[0] * math.sqrt(relative_variance), 1)
    resolved_fraction = float(np.mean(magnitudes / hessian.floor_values(2)))
    norm = resolved_fraction * max(relative_norm * size, math.sqrt(size))
    return WhiteningBasis(
        axes, np.full(size, score_scale), norm, hessian.layer_count + 1, score.max_norm
    )

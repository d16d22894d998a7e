"""A quadratic model of the mean log-likelihood per resident, filtered from noised sums."""

import math

import numpy as np

from choiceledger.search.arrays import (
    FloatArray,
    compute_norm,
    compute_quadratic_forms,
    compute_whitening,
    floor_matrix,
    invert_information,
    unpack_triangle,
)
from choiceledger.search.curvature import (
    CURVATURE_DRIFT,
    MAX_OBSERVATION_COUNT,
    CurvatureBatch,
    CurvatureFit,
    fit_curvature,
)
from choiceledger.search.fit_statistics import CURVATURE_RADIUS, SLOPE_RADIUS, Measurement
from choiceledger.search.probes import compute_probe_coefficients
from choiceledger.search.scales import Scales

# The matrices are kept above this multiple of their diagonals, so that they stay invertible when
# a parameter is unidentified.
COLLINEARITY_FLOOR = 1e-4
# One query lowers a matrix by at most this factor in any direction.
_MAX_SHRINKAGE = 4.0
_MAX_LOGARITHMIC_STEP = 1.0


class Surrogate:
    """The gradient at `point` and two matrices, each with the uncertainty that weights new data.

    Attributes:
        information: the mean outer product of residents' slopes. It whitens the slope probes.
        curvature: the negated matrix of second derivatives. It determines the Newton step.
        information_error: the largest eigenvalue that the last query's products showed to be
            wrong in the information, relative to it and beyond noise.
    """

    def __init__(self, scales: Scales, information: FloatArray) -> None:
        self.scales = scales
        self.point = scales.start
        self.gradient = np.zeros(len(self.point))
        self.gradient_covariance = information.copy()
        self.information = self.curvature = information
        self.information_error = math.inf
        self.curvature_fit: CurvatureFit | None = None
        self._products = information
        self._product_variance = 1.0
        self._batches: list[CurvatureBatch] = []

    @property
    def curvature_level(self) -> float:
        """The typical ratio of the curvature to the information."""
        return self.curvature_fit.level if self.curvature_fit else 1.0

    @property
    def curvature_error(self) -> float:
        """The relative error of the curvature along a typical direction."""
        return self.curvature_fit.relative_error if self.curvature_fit else 1.0

    @property
    def one_sided_variance(self) -> float:
        """What the error of the curvature leaves in a corrected one-sided slope."""
        return (SLOPE_RADIUS / 2 * self.curvature_level * min(self.curvature_error, 0.3)) ** 2

    def predict_curvatures(self, slope_offsets: FloatArray, offsets: FloatArray) -> FloatArray:
        """Return what curvature probes at offsets are expected to measure."""
        curvatures = compute_quadratic_forms(self.curvature, offsets) / CURVATURE_RADIUS**2
        return curvatures - self._predict_leakage(slope_offsets, offsets)

    def move_to(self, point: FloatArray) -> None:
        """Extrapolate the gradient to point, and widen every uncertainty accordingly."""
        step = point - self.point
        change = self.curvature @ step
        distance = compute_norm(step, self.curvature)
        relative_variance = (
            min(self.curvature_error**2 * len(step) / 2, 1.0) + 0.1**2 + (0.5 * distance) ** 2
        )
        change_variance = compute_norm(change, invert_information(self.information)) ** 2 / len(
            step
        )
        self.point = point
        self.gradient = self.gradient - change
        self.widen_gradient(relative_variance * change_variance)
        self.widen_information((CURVATURE_DRIFT * distance) ** 2)

    def widen_gradient(self, whitened_variance: float) -> None:
        self.gradient_covariance = self.gradient_covariance + whitened_variance * self.information

    def widen_information(self, whitened_variance: float) -> None:
        self._product_variance += whitened_variance

    def absorb_slopes(self, offsets: FloatArray, slopes: FloatArray, variance: float) -> float:
        """Apply a Kalman update, and return the innovation's mean square over its expectation."""
        directions = offsets / SLOPE_RADIUS
        one_sided_errors = SLOPE_RADIUS / 2 * compute_quadratic_forms(self.curvature, directions)
        innovation = slopes + one_sided_errors - directions @ self.gradient
        count = len(slopes)
        predicted = directions @ self.gradient_covariance @ directions.T
        expected_square = np.trace(predicted) / count + variance
        surprise = float(np.mean(innovation**2) / expected_square)
        if surprise > compute_surprise_limit(count):
            self.widen_gradient((surprise - 1) * expected_square)
        cross = directions @ self.gradient_covariance
        gain = np.linalg.solve(cross @ directions.T + variance * np.eye(count), cross).T
        self.gradient = self.gradient + gain @ innovation
        # The Joseph form stays positive definite when the variance is tiny.
        residual = np.eye(len(self.point)) - gain @ directions
        self.gradient_covariance = (
            residual @ self.gradient_covariance @ residual.T + variance * gain @ gain.T
        )
        return surprise

    def absorb_products(self, offsets: FloatArray, products: Measurement) -> None:
        directions = offsets / SLOPE_RADIUS
        count = len(directions)
        observed = unpack_triangle(products.means)
        observed[~np.eye(count, dtype=bool)] /= math.sqrt(2)
        predicted = directions @ self._products @ directions.T
        innovation = observed - predicted
        noise_variance = products.noise**2 + 1e-6
        word_count = len(products.means)
        excess = np.sum(innovation**2) / word_count
        excess -= noise_variance * (1 + math.sqrt(2 / word_count))
        prior_variance = max(self._product_variance, float(excess))
        gain = prior_variance / (prior_variance + noise_variance)
        # An eigenvalue outside the semicircle that noise alone fills is believed in full.
        eigenvalues, eigenvectors = np.linalg.eigh(innovation)
        noise_edge = math.sqrt(2 * count * noise_variance) * (1 + count ** (-2 / 3))
        outliers = np.sign(eigenvalues) * np.maximum(np.abs(eigenvalues) - noise_edge, 0)
        self.information_error = float(np.abs(outliers).max())
        changes = gain * eigenvalues + (1 - gain) * outliers
        changes += (1 - gain) ** 2 * _shrink(eigenvalues.mean(), products.noise / math.sqrt(count))
        dual_vectors = self._products @ directions.T @ np.linalg.solve(predicted, eigenvectors)
        updated = self._products + (dual_vectors * changes) @ dual_vectors.T
        self._products = self._regularize(updated, self._products)
        self._product_variance = prior_variance * (1 - gain * (count / len(self.point)) ** 2)

    def absorb_curvatures(
        self,
        centre: FloatArray,
        slope_offsets: FloatArray,
        offsets: FloatArray,
        expected: FloatArray,
        level: Measurement,
        shape: Measurement,
    ) -> None:
        leakage = self._predict_leakage(slope_offsets, offsets)
        values = (1 + level.means[0]) * (expected + leakage) + shape.means
        # Clipping understates a large departure from the expectation.
        departure = np.sum(shape.means**2) / shape.bound**2
        variances = shape.noise**2 + departure * np.mean(shape.means**2) + (0.02 * expected) ** 2
        common_error = math.hypot(level.noise, level.means[0] ** 2 / level.bound)
        self._batches.append(
            CurvatureBatch(
                centre, offsets / CURVATURE_RADIUS, values, variances, common_error * expected
            )
        )

    def refit_matrices(self, observation_limit: int = MAX_OBSERVATION_COUNT) -> None:
        """Combine the products and the latest curvatures into the two matrices."""
        batch_count = max(2, observation_limit // len(self._batches[-1].values))
        self._batches = self._batches[-batch_count:]
        distances = [
            compute_norm(item.centre - self.point, self.curvature) for item in self._batches
        ]
        # Away from the optimum, the gradient's own outer product is part of the products.
        centred = self._products - np.outer(self.gradient, self.gradient)
        centred = floor_matrix(centred, self._products / 10)
        fit = fit_curvature(self._batches, distances, centred, self._product_variance)
        self.curvature_fit = fit
        self.curvature = self._regularize(fit.matrix, self.curvature)
        # To the extent that the matrices differ only by noise, curvatures correct the products.
        share = min(self._product_variance / fit.deviation_variance, 1.0) ** 2
        corrected = self._products + share * (fit.matrix / fit.level - centred)
        self.information = self._regularize(corrected, self._products)

    def compute_step(self, radius: float = math.inf) -> FloatArray:
        """Return the Newton step within the bounds, shortened to a length of at most radius."""
        scales = self.scales
        step = np.zeros(len(self.point))
        is_free = np.ones(len(step), bool)
        while is_free.any():
            residual = (
                self.gradient[is_free] - self.curvature[is_free][:, ~is_free] @ step[~is_free]
            )
            step[is_free] = invert_information(self.curvature[is_free][:, is_free]) @ residual
            limited = np.clip(step, scales.lower - self.point, scales.upper - self.point)
            if np.array_equal(limited, step):
                break
            violations = np.abs(limited - step) * np.sqrt(np.diag(self.curvature))
            index = violations.argmax()
            step[index], is_free[index] = limited[index], False
        logarithmic_length = np.abs(step[scales.is_logarithmic]).max(initial=0.0)
        length = compute_norm(step, self.curvature)
        return step / max(1.0, length / radius, logarithmic_length / _MAX_LOGARITHMIC_STEP)

    def measure_gradient_variance(self) -> float:
        """Return the mean variance of the gradient's whitened components."""
        whitening = compute_whitening(self.information)
        return float(compute_quadratic_forms(self.gradient_covariance, whitening.T).mean())

    def _predict_leakage(self, slope_offsets: FloatArray, offsets: FloatArray) -> FloatArray:
        """Return the curvature that the one-sided slope probes put into the tangent plane."""
        if len(offsets) == 0:
            return np.zeros(0)
        coefficients = compute_probe_coefficients(slope_offsets, offsets)
        slope_curvatures = compute_quadratic_forms(self.curvature, slope_offsets)
        return coefficients @ slope_curvatures / CURVATURE_RADIUS**2

    def _regularize(self, matrix: FloatArray, previous: FloatArray) -> FloatArray:
        matrix = floor_matrix(matrix, previous / _MAX_SHRINKAGE)
        diagonal = np.maximum(np.diag(matrix), 0.1 * self.scales.information)
        return floor_matrix(matrix, np.diag(COLLINEARITY_FLOOR * diagonal))


def compute_surprise_limit(count: int) -> float:
    """Return the 99.9th percentile of a mean of count squared normals (Wilson and Hilferty)."""
    variance = 2 / (9 * count)
    return float((1 - variance + 3.09 * math.sqrt(variance)) ** 3)


def _shrink(value: float, noise: float) -> float:
    return math.copysign(max(abs(value) - 2 * noise, 0.0), value)

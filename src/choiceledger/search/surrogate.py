"""A quadratic model of the mean log-likelihood per resident, filtered from noised sums."""

import math

import numpy as np
from numpy.typing import NDArray

from choiceledger.search.arrays import (
    FloatArray,
    compute_norm,
    compute_quadratic_forms,
    compute_whitening,
    floor_matrix,
    invert_information,
)
from choiceledger.search.curvature import (
    CURVATURE_DRIFT,
    MAX_OBSERVATION_COUNT,
    CurvatureBatch,
    CurvatureFit,
    fit_curvature,
)
from choiceledger.search.fit_statistics import CURVATURE_RADIUS, SLOPE_RADIUS, Measurement
from choiceledger.search.information import ProductFilter
from choiceledger.search.probes import compute_probe_coefficients
from choiceledger.search.scales import Scales

# The matrices are kept above this multiple of their diagonals, so that they stay invertible when
# a parameter is unidentified.
COLLINEARITY_FLOOR = 1e-4
# One query lowers a matrix by at most this factor in any direction.
_MAX_SHRINKAGE = 4.0
_MAX_LOGARITHMIC_STEP = 1.0
# Normally distributed slopes have a support of 0.8. Below this one, few residents carry an axis.
_SPARSE_SUPPORT = 0.55
_MIN_AXIS_SCALE = 0.15


class Surrogate:
    """The gradient at `point` and two matrices, each with the uncertainty that weights new data.

    Attributes:
        information: the mean outer product of residents' slopes. It whitens the slope probes.
        curvature: the negated matrix of second derivatives. It determines the Newton step.
        axis_scales: per whitened axis, the factor that shortens its probes. When few residents
            inform a parameter (a rare mode), their slopes are large and of one sign, and clipping
            them would bias it. A shorter probe trades that bias for noise in this parameter alone.
    """

    def __init__(self, scales: Scales, information: FloatArray) -> None:
        self.scales = scales
        self.point = scales.start
        self.gradient = np.zeros(len(self.point))
        self.gradient_covariance = information.copy()
        self.information = self.curvature = information
        self.axis_scales = np.ones(len(self.point))
        self._axis_scale_change = 0.0
        self.curvature_fit: CurvatureFit | None = None
        self._products = ProductFilter(information)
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

    @property
    def is_whitened(self) -> bool:
        """Whether the last query found the shape of the slopes' distribution as expected."""
        return self._products.error < 0.6 and self._axis_scale_change < 0.2

    def compute_axes(self) -> FloatArray:
        """Return the directions of the slope probes, one per row."""
        return self.axis_scales[:, None] * compute_whitening(self.information).T

    def compute_probe_metric(self) -> FloatArray:
        """Return the curvature, magnified along the shortened axes."""
        whitening = compute_whitening(self.information)
        stretch = (whitening / self.axis_scales) @ whitening.T @ self.information
        return stretch.T @ self.curvature @ stretch

    def measure_lengths(self, slope_offsets: FloatArray) -> FloatArray:
        """Return the expected root mean square of residents' slopes along each probe."""
        return np.sqrt(compute_quadratic_forms(self.information, slope_offsets)) / SLOPE_RADIUS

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
        self._products.variances += whitened_variance

    def absorb_slopes(self, offsets: FloatArray, slopes: FloatArray, variance: float) -> bool:
        """Apply a Kalman update, and return whether the slopes agreed with the prediction."""
        directions = offsets / SLOPE_RADIUS
        one_sided_errors = SLOPE_RADIUS / 2 * compute_quadratic_forms(self.curvature, directions)
        innovation = slopes + one_sided_errors - directions @ self.gradient
        count = len(slopes)
        predicted = directions @ self.gradient_covariance @ directions.T
        expected_square = np.trace(predicted) / count + variance
        surprise = float(np.mean(innovation**2) / expected_square)
        is_expected = surprise <= _compute_surprise_limit(count)
        if not is_expected:
            self.widen_gradient((surprise - 1) * expected_square)
        cross = directions @ self.gradient_covariance
        gain = np.linalg.solve(cross @ directions.T + variance * np.eye(count), cross).T
        self.gradient = self.gradient + gain @ innovation
        # The Joseph form stays positive definite when the variance is tiny.
        residual = np.eye(len(self.point)) - gain @ directions
        self.gradient_covariance = (
            residual @ self.gradient_covariance @ residual.T + variance * gain @ gain.T
        )
        return is_expected

    def absorb_products(self, offsets: FloatArray, products: Measurement) -> None:
        previous = self._products.matrix
        self._products.absorb_products(offsets / SLOPE_RADIUS, self._find_axes(offsets), products)
        self._products.matrix = self._regularize(self._products.matrix, previous)

    def absorb_support(self, offsets: FloatArray, support: Measurement) -> None:
        axes = self._find_axes(offsets)
        shares = np.maximum(support.means + support.noise + 1, 0) / 2
        targets = np.clip((shares / _SPARSE_SUPPORT) ** 1.2, _MIN_AXIS_SCALE, 1.0)
        changes = np.log(targets / self.axis_scales[axes])
        # Noise must not keep the scales moving, so a small change counts in part.
        changes *= changes**2 / (changes**2 + (support.noise / np.maximum(shares, 0.1)) ** 2)
        self.axis_scales[axes] *= np.exp(changes)
        self._axis_scale_change = float(np.abs(changes).max())

    def absorb_curvatures(
        self,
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
                self.point, offsets / CURVATURE_RADIUS, values, variances, common_error * expected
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
        products, variance = self._products.matrix, float(self._products.variances.mean())
        centred = floor_matrix(products - np.outer(self.gradient, self.gradient), products / 10)
        fit = fit_curvature(self._batches, distances, centred, variance)
        self.curvature_fit = fit
        self.curvature = self._regularize(fit.matrix, self.curvature)
        # To the extent that the matrices differ only by noise, curvatures correct the products.
        share = min(variance / fit.deviation_variance, 1.0) ** 2
        corrected = products + share * (fit.matrix / fit.level - centred)
        self.information = self._regularize(corrected, products)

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

    def _find_axes(self, slope_offsets: FloatArray) -> NDArray[np.intp]:
        """Return the index of the whitened axis along which each probe lies."""
        whitened = slope_offsets @ self.information @ compute_whitening(self.information)
        axes: NDArray[np.intp] = np.abs(whitened).argmax(axis=1)
        return axes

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


def _compute_surprise_limit(count: int) -> float:
    """Return the 99.9th percentile of a mean of count squared normals (Wilson and Hilferty)."""
    variance = 2 / (9 * count)
    return float((1 - variance + 3.09 * math.sqrt(variance)) ** 3)

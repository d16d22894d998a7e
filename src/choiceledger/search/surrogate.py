"""A quadratic model of the mean log-likelihood per resident, filtered from noised sums."""

import math
from collections import deque

import numpy as np
from numpy.typing import NDArray

from choiceledger.search.arrays import (
    FloatArray,
    compute_norm,
    compute_quadratic_forms,
    floor_matrix,
    invert_information,
)
from choiceledger.search.curvature import (
    CURVATURE_DRIFT,
    CurvatureBatch,
    CurvatureFit,
    fit_curvature,
)
from choiceledger.search.fit_statistics import CURVATURE_RADIUS, SLOPE_RADIUS, Measurement
from choiceledger.search.frame import Frame
from choiceledger.search.information import ProductFilter
from choiceledger.search.probes import compute_probe_coefficients
from choiceledger.search.scales import Scales

# The matrices are kept above this multiple of their diagonals, so that they stay invertible when
# a parameter is unidentified.
_COLLINEARITY_FLOOR = 1e-4
# Collinearity that multiplies a variance by more than this counts as a lack of identification.
MAX_VARIANCE_INFLATION = 1000
# Above this, the collinear direction is probed directly until the inflation stops growing.
_SUSPECT_VARIANCE_INFLATION = 15
# One query lowers a matrix by at most this factor in any direction.
_MAX_SHRINKAGE = 4.0
# The longest step in the logarithm of a coefficient, and in that of a variance.
_MAX_LOGARITHMIC_STEP = 0.6
_MAX_SPREAD_STEP = 1.0
# The change of a logarithmic coordinate over which the quadratic model holds.
_LOGARITHMIC_RANGE = 0.4
# The approach clips heavily, which pulls a weakly informed standard deviation to zero and shrinks
# the information of a rare attribute without limit. Neither would recover, so both have a floor.
_MAX_APPROACH_DESCENT = 0.7
_APPROACH_INFORMATION_FLOOR = 0.015


class Surrogate:
    """The gradient at `point` and two matrices, each with the uncertainty that weights new data.

    Attributes:
        frame: of the information, the mean outer product of residents' slopes.
        curvature: the negated matrix of second derivatives. It determines the Newton step.
        is_misspecified: whether the curvature has proved far from proportional to the information.
    """

    def __init__(self, scales: Scales, information: FloatArray) -> None:
        self.scales = scales
        self.point = scales.start
        self.gradient = np.zeros(len(self.point))
        self.gradient_covariance = information.copy()
        self.frame = Frame(information)
        self.curvature = information
        self.is_misspecified = False
        floors = np.maximum(scales.start - _MAX_APPROACH_DESCENT, scales.lower)
        self._lower = np.where(scales.coordinates.is_spread, floors, scales.lower)
        self._diagonal_floors = _APPROACH_INFORMATION_FLOOR * scales.information
        self.curvature_fit: CurvatureFit | None = None
        self._products = ProductFilter(information)
        self._batches: list[CurvatureBatch] = []
        self._inflation_history = deque([np.ones(len(information))], maxlen=5)

    @property
    def information(self) -> FloatArray:
        return self.frame.information

    @property
    def product_slope_bound(self) -> float:
        """About the largest whitened slope that the products leave unclipped."""
        return self._products.slope_bound

    @property
    def curvature_error(self) -> float:
        """The relative error of the curvature along a typical direction."""
        return self.curvature_fit.relative_error if self.curvature_fit else 1.0

    @property
    def is_curvature_precise(self) -> bool:
        """Whether more probes would not improve the curvature, or the products explain it."""
        fit = self.curvature_fit
        return (
            fit is None
            or fit.relative_error < 0.07
            or fit.deviation_variance < 1.5 * self._products.measure_variance()
        )

    @property
    def is_whitened(self) -> bool:
        """Whether the last query found the shape of the slopes' distribution as expected."""
        return self._products.error < 0.6

    def find_unresolved(self) -> NDArray[np.bool_]:
        """Mark the parameters whose variance inflation is high and still growing.

        Noise lets a query lower a curvature only part of the way, so that of an unidentified
        direction falls geometrically, while that of a merely collinear one levels off.
        """
        earlier, latest = self._inflation_history[0], self._inflation_history[-1]
        is_high = (latest > _SUSPECT_VARIANCE_INFLATION) & (latest <= MAX_VARIANCE_INFLATION)
        is_unresolved: NDArray[np.bool_] = is_high & (latest > 1.5 * earlier)
        return is_unresolved

    def end_approach(self) -> None:
        self._lower = self.scales.lower
        self._diagonal_floors = np.zeros(len(self.point))

    def discount_matrices(self, sensitivities: FloatArray) -> None:
        """Make the matrices those of the clipped slopes, given each axis's share that remains."""
        self.curvature = self.frame.scale_matrix(self.curvature, sensitivities)
        self.frame = Frame(self.frame.scale_matrix(self.information, sensitivities))

    def correct_curvature(self, step: FloatArray, change: FloatArray, error: float) -> None:
        """Apply a secant update if the gradient's change along step contradicts the curvature."""
        predicted = self.curvature @ step
        length_square = float(step @ predicted)
        excess = -float(step @ change) - length_square
        if abs(excess) > 3 * error:
            excess -= math.copysign(error, excess)
            ratio = min(max(excess / length_square, -0.5), 2.0)
            self.curvature = self.curvature + ratio * np.outer(predicted, predicted) / length_square

    def predict_curvatures(self, slope_offsets: FloatArray, offsets: FloatArray) -> FloatArray:
        """Return what curvature probes at offsets are expected to measure."""
        curvatures = compute_quadratic_forms(self.curvature, offsets) / CURVATURE_RADIUS**2
        return curvatures - self._predict_leakage(slope_offsets, offsets)

    def list_critical_directions(self) -> FloatArray:
        """Return rows along which an error in the curvature matters most to the next step."""
        axes = self.frame.axes
        directions = [axes @ self.gradient @ axes]
        if self.is_misspecified:
            directions += list(np.linalg.eigh(axes @ self.curvature @ axes.T)[1].T[:3] @ axes)
        if self.find_unresolved().any():
            index = self._inflation_history[-1].argmax()
            directions += 6 * [invert_information(self.curvature)[index]]
        return np.array(directions)

    def measure_distance(self, step: FloatArray) -> float:
        """Return a length over which the matrices change by about CURVATURE_DRIFT per unit.

        A weakly informed logarithmic coordinate is far from quadratic within one standard error.
        """
        return max(
            compute_norm(step, self.curvature),
            1.5 * float(np.abs(step[self.scales.is_logarithmic]).max(initial=0.0)),
        )

    def is_near_optimum(self, tolerance: float) -> bool:
        """Whether the Newton step is shorter than tolerance, or than its own noise."""
        step = self.compute_step()
        inverse = invert_information(self.curvature)
        covariance = inverse @ self.gradient_covariance @ inverse
        noise_length = math.sqrt(np.sum(covariance * self.curvature))
        logarithmic_limits = np.maximum(tolerance, 1.5 * np.sqrt(np.diag(covariance)))
        return compute_norm(step, self.curvature) < max(tolerance, 2 * noise_length) and bool(
            np.all((np.abs(step) < logarithmic_limits)[self.scales.is_logarithmic])
        )

    def move_to(self, point: FloatArray) -> None:
        """Extrapolate the gradient to point, and widen every uncertainty accordingly."""
        step = point - self.point
        change = self.curvature @ step
        distance = self.measure_distance(step)
        relative_variance = min(self.curvature_error**2 * len(step) / 2, 1.0)
        relative_variance += 0.1**2 + (0.5 * distance) ** 2
        change_variance = float(np.mean((self.frame.axes @ change) ** 2))
        self.point = point
        self.gradient = self.gradient - change
        self.widen_gradient(relative_variance * change_variance)
        # The curvature along the step itself is the least certain.
        self.gradient_covariance += min(0.4 + 0.5 * distance, 1.0) ** 2 * np.outer(change, change)
        self.widen_information((CURVATURE_DRIFT * distance / 2) ** 2)

    def widen_gradient(self, whitened_variance: float) -> None:
        self.gradient_covariance = self.gradient_covariance + whitened_variance * self.information

    def widen_information(self, whitened_variance: float) -> None:
        self._products.widen_variances(whitened_variance)

    def absorb_slopes(
        self, directions: FloatArray, slopes: FloatArray, variances: FloatArray
    ) -> bool:
        """Apply a Kalman update, and return whether the slopes agreed with the prediction."""
        variances = variances + (SLOPE_RADIUS / 2 * min(self.curvature_error, 0.3)) ** 2
        one_sided_errors = SLOPE_RADIUS / 2 * compute_quadratic_forms(self.curvature, directions)
        innovation = slopes + one_sided_errors - directions @ self.gradient
        expected_squares = compute_quadratic_forms(self.gradient_covariance, directions) + variances
        surprise = float(np.mean(innovation**2 / expected_squares))
        # A false alarm discards what the filter knows. That is costly, and among thousands of
        # queries also likely, once the filter knows much more than one query does.
        is_filter_precise = np.sum(expected_squares) < 1.15 * np.sum(variances)
        is_expected = surprise <= _compute_surprise_limit(
            len(slopes), 6 if is_filter_precise else 3.1
        )
        if not is_expected:
            self.widen_gradient((surprise - 1) * float(expected_squares.mean()))
        cross = directions @ self.gradient_covariance
        gain = np.linalg.solve(cross @ directions.T + np.diag(variances), cross).T
        self.gradient = self.gradient + gain @ innovation
        # The Joseph form stays positive definite when the variances are tiny.
        residual = np.eye(len(self.point)) - gain @ directions
        self.gradient_covariance = (
            residual @ self.gradient_covariance @ residual.T + (gain * variances) @ gain.T
        )
        return is_expected

    def absorb_products(self, offsets: FloatArray, products: Measurement) -> None:
        previous = self._products.matrix
        directions = offsets / SLOPE_RADIUS
        self._products.absorb_products(
            directions, self.frame.locate_probes(directions)[0], products
        )
        self._products.matrix = self._regularize(self._products.matrix, previous)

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

    def refit_matrices(self, observation_limit: int, lost_information: FloatArray | None) -> None:
        """Combine the products and the latest curvatures into the two matrices.

        lost_information is what clipping removed from the products. The approach does not know it.
        """
        batch_count = max(2, observation_limit // len(self._batches[-1].values))
        self._batches = self._batches[-batch_count:]
        distances = [self.measure_distance(item.centre - self.point) for item in self._batches]
        products, variance = self._products.matrix, self._products.measure_variance()
        if lost_information is not None:
            products = products + lost_information
        # Away from the optimum, the gradient's own outer product is part of the products.
        centred = floor_matrix(products - np.outer(self.gradient, self.gradient), products / 10)
        if self.is_misspecified:
            # Around the last estimate, errors are relative to each direction's own curvature.
            fit = fit_curvature(
                self._batches,
                distances,
                self.curvature,
                min(0.2**2, 1.4 / len(self.point)),
                self.curvature,
            )
            corrected = products
        else:
            fit = fit_curvature(self._batches, distances, centred, variance, self.curvature)
            # To the extent that the matrices differ only by noise, curvatures correct the products.
            share = min(variance / fit.deviation_variance, 1.0)
            corrected = products + share * (fit.matrix / fit.level - centred)
            is_deviant = fit.deviation_variance > 0.25**2 + 3 * variance
            self.is_misspecified = is_deviant and lost_information is not None
        self.curvature_fit = fit
        self.curvature = self._regularize(fit.matrix, self.curvature)
        self.frame = Frame(self._regularize(corrected, products))
        variances = np.diag(invert_information(self.curvature))
        self._inflation_history.append(variances * np.diag(self.curvature))

    def compute_step(self, radius: float = math.inf) -> FloatArray:
        """Return the Newton step within the bounds, shortened to a length of at most radius."""
        scales = self.scales
        # Noise alone must not carry a logarithmic coordinate out of the quadratic's range.
        inverse = invert_information(self.curvature)
        noise_variances = compute_quadratic_forms(self.gradient_covariance, inverse)
        damping = noise_variances / _LOGARITHMIC_RANGE**2 / np.diag(inverse)
        curvature = self.curvature + np.diag(damping * scales.is_logarithmic)
        limits = np.where(scales.is_logarithmic, _MAX_LOGARITHMIC_STEP, np.inf)
        limits[scales.coordinates.is_spread] = _MAX_SPREAD_STEP
        lower = np.maximum(self._lower - self.point, -limits)
        upper = np.minimum(scales.upper - self.point, limits)
        step = np.zeros(len(self.point))
        is_free = np.ones(len(step), bool)
        while is_free.any():
            residual = self.gradient[is_free] - curvature[is_free][:, ~is_free] @ step[~is_free]
            step[is_free] = invert_information(curvature[is_free][:, is_free]) @ residual
            limited = np.clip(step, lower, upper)
            if np.array_equal(limited, step):
                break
            violations = np.abs(limited - step) * np.sqrt(np.diag(curvature))
            index = violations.argmax()
            step[index], is_free[index] = limited[index], False
        return step / max(1.0, compute_norm(step, self.curvature) / radius)

    def measure_gradient_variance(self) -> float:
        """Return the mean variance of the gradient's whitened components."""
        return float(compute_quadratic_forms(self.gradient_covariance, self.frame.axes).mean())

    def _predict_leakage(self, slope_offsets: FloatArray, offsets: FloatArray) -> FloatArray:
        """Return the curvature that the one-sided slope probes put into the tangent plane."""
        if len(offsets) == 0:
            return np.zeros(0)
        coefficients = compute_probe_coefficients(slope_offsets, offsets)
        slope_curvatures = compute_quadratic_forms(self.curvature, slope_offsets)
        return coefficients @ slope_curvatures / CURVATURE_RADIUS**2

    def _regularize(self, matrix: FloatArray, previous: FloatArray) -> FloatArray:
        matrix = floor_matrix(matrix, previous / _MAX_SHRINKAGE)
        matrix = matrix + np.diag(np.maximum(self._diagonal_floors - np.diag(matrix), 0))
        diagonal = np.maximum(np.diag(matrix), 0.1 * self.scales.information)
        return floor_matrix(matrix, np.diag(_COLLINEARITY_FLOOR * diagonal))


def _compute_surprise_limit(count: int, score: float) -> float:
    """Return the quantile at a normal score of a mean of count squares (Wilson and Hilferty)."""
    variance = 2 / (9 * count)
    return float((1 - variance + score * math.sqrt(variance)) ** 3)

"""The coordinates in which the optimizer treats the log-likelihood as a quadratic."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.radial_code import FloatArray


@dataclass(frozen=True)
class Coordinates:
    """Maps each standard deviation s to log(1 + s**2 / offset), and other parameters to themselves.

    In s itself every resident's score vanishes at zero, so the information is singular there. With
    an offset near the variance of one resident's own estimate of the coefficient, the information
    in the mapped coordinate is nearly constant, and s = 0 is an ordinary bound.

    Attributes:
        indices: those of the standard deviations among the parameters.
    """

    indices: tuple[int, ...] = ()
    offsets: tuple[float, ...] = ()

    def convert_to_point(self, parameters: FloatArray) -> FloatArray:
        point, indices = np.array(parameters, np.float64), list(self.indices)
        point[..., indices] = np.log1p(np.maximum(point[..., indices], 0) ** 2 / self.offsets)
        return point

    def convert_to_parameters(self, point: FloatArray) -> FloatArray:
        parameters, indices = point.copy(), list(self.indices)
        variances = np.expm1(np.maximum(point[..., indices], 0)) * self.offsets
        parameters[..., indices] = np.sqrt(variances)
        return parameters

    def convert_to_probes(self, points: FloatArray) -> FloatArray:
        """As `convert_to_parameters`, but points that cross zero stay distinct."""
        mirrored, indices = points.copy(), list(self.indices)
        mirrored[..., indices] = np.abs(points[..., indices])
        probes: FloatArray = np.copysign(self.convert_to_parameters(mirrored), points)
        return probes

    def convert_from_probes(self, probes: NDArray[np.floating]) -> FloatArray:
        """The inverse of `convert_to_probes`."""
        points: FloatArray = np.copysign(self.convert_to_point(np.abs(probes, dtype=float)), probes)
        return points

    def compute_derivatives(self, parameters: FloatArray) -> FloatArray:
        """Return the derivative of each parameter by its coordinate. No s may be zero."""
        derivatives, indices = np.ones(len(parameters)), list(self.indices)
        derivatives[indices] = (parameters[indices] + self.offsets / parameters[indices]) / 2
        return derivatives

    def compute_secants(self, point: FloatArray, half_widths: FloatArray) -> FloatArray:
        """Return the derivatives of the parameters by their coordinates, as secants of intervals.

        The delta method fails for a standard deviation near zero, where the map is a square root.
        An interval that reaches zero in the coordinate must do so in the parameter.
        """
        lower, middle, upper = self.convert_to_parameters(point + np.outer([-1, 0, 1], half_widths))
        upward = np.where(point > half_widths, (upper - lower) / 2, upper - middle)
        secants: FloatArray = np.maximum(middle - lower, upward) / half_widths
        return secants

    def compute_second_derivatives(self, parameters: FloatArray) -> FloatArray:
        """Return those of the standard deviations alone."""
        derivatives = self.compute_derivatives(parameters)[list(self.indices)]
        return derivatives - derivatives**2 / parameters[list(self.indices)]

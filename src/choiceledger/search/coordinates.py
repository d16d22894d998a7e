"""The coordinates in which the search treats the log-likelihood as a quadratic."""

import numpy as np
from numpy.typing import ArrayLike

from choiceledger.search.arrays import FloatArray


class Coordinates:
    """Maps a standard deviation s to log(s**2 + offset) and leaves other parameters unchanged.

    In s itself every resident's slope vanishes at zero, so the information is singular there. With
    an offset near the variance of one resident's own estimate of the coefficient, the information
    in the mapped coordinate is nearly constant, and s = 0 is an ordinary bound.
    """

    def __init__(self, variance_offsets: FloatArray) -> None:
        """variance_offsets has one entry per parameter: zero unless it is a standard deviation."""
        self.variance_offsets = variance_offsets
        self.is_spread = variance_offsets > 0
        self._offsets = variance_offsets[self.is_spread]

    def convert_to_points(self, parameters: ArrayLike) -> FloatArray:
        points = np.array(parameters, np.float64)
        points[..., self.is_spread] = np.log(points[..., self.is_spread] ** 2 + self._offsets)
        return points

    def convert_to_parameters(self, points: FloatArray) -> FloatArray:
        parameters = points.copy()
        variances = np.exp(points[..., self.is_spread]) - self._offsets
        parameters[..., self.is_spread] = np.sqrt(np.maximum(variances, 0))
        return parameters

    def compute_derivatives(self, point: FloatArray) -> FloatArray:
        """Return the derivative of each parameter with respect to its coordinate."""
        derivatives = np.ones(len(point))
        spreads = self.convert_to_parameters(point)[self.is_spread]
        derivatives[self.is_spread] = (spreads**2 + self._offsets) / (
            2 * np.maximum(spreads, 1e-150)
        )
        return derivatives

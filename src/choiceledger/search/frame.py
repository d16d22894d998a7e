"""The whitened axes of an information matrix."""

import numpy as np
from numpy.typing import NDArray

from choiceledger.search.arrays import FloatArray, compute_whitening


class Frame:
    """Directions along which residents' slopes are uncorrelated and have unit variance.

    Attributes:
        axes: one direction per row. Axis k is the one closest to parameter k.
        dual_axes: row k is the gradient that has slope 1 along axis k and 0 along the others.
    """

    def __init__(self, information: FloatArray) -> None:
        self.information = information
        self.axes = compute_whitening(information).T
        self.dual_axes = self.axes @ information

    def locate_probes(self, offsets: FloatArray) -> tuple[NDArray[np.intp], FloatArray]:
        """Return the index of the axis along which each row of offsets lies, and its sign."""
        whitened = offsets @ self.dual_axes.T
        indices = np.abs(whitened).argmax(axis=1)
        return indices, np.sign(whitened[np.arange(len(indices)), indices])

    def compose_covariance(self, variances: FloatArray) -> FloatArray:
        """Return the covariance of a gradient whose slopes along the axes have these variances."""
        return (self.dual_axes.T * variances) @ self.dual_axes

    def scale_matrix(self, matrix: FloatArray, factors: FloatArray) -> FloatArray:
        """Return the quadratic form matrix with its value along each axis multiplied by factors."""
        transform: FloatArray = (self.axes.T * np.sqrt(factors)) @ self.dual_axes
        return transform.T @ matrix @ transform

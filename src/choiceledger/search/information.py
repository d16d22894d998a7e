"""Estimates the mean outer product of residents' slopes from its noised releases."""

import math

import numpy as np
from numpy.typing import NDArray

from choiceledger.search.arrays import FloatArray, unpack_triangle
from choiceledger.search.fit_statistics import Measurement


class ProductFilter:
    """One scalar Kalman filter per entry of the whitened matrix.

    Whitening is symmetric, so its axes stay close to the parameters as the matrix changes, and an
    entry's variance remains meaningful from one query to the next.

    Attributes:
        error: the largest eigenvalue, beyond noise, of the last release's departure from matrix.
    """

    def __init__(self, matrix: FloatArray) -> None:
        self.matrix = matrix
        self.variances = np.ones_like(matrix)
        self.error = math.inf

    def absorb_products(
        self, directions: FloatArray, axes: NDArray[np.intp], products: Measurement
    ) -> None:
        """directions has one row per slope, along the whitened axis with that index in axes."""
        count = len(directions)
        observed = unpack_triangle(products.means)
        observed[~np.eye(count, dtype=bool)] /= math.sqrt(2)
        predicted = directions @ self.matrix @ directions.T
        innovation = observed - predicted
        entry_scales = np.outer(np.diag(predicted), np.diag(predicted))
        noise_variance = products.noise**2 + 1e-6
        word_count = len(products.means)
        excess = np.sum(innovation**2) - noise_variance * (word_count + math.sqrt(8 * word_count))
        block = np.ix_(axes, axes)
        prior_variances = np.maximum(self.variances[block], excess / word_count)
        gains = prior_variances / (prior_variances + noise_variance / entry_scales)

        # What lies outside the semicircle of eigenvalues that noise alone fills counts in full,
        # and so does a significant change of the trace.
        eigenvalues, eigenvectors = np.linalg.eigh(innovation)
        noise_edge = math.sqrt(2 * count * noise_variance) * (1 + count ** (-2 / 3))
        outliers = _shrink(eigenvalues, noise_edge)
        self.error = float(np.abs(outliers).max())
        outliers += _shrink(np.mean(eigenvalues - outliers), math.sqrt(noise_variance / count))
        change = gains * innovation + (1 - gains) * ((eigenvectors * outliers) @ eigenvectors.T)
        dual_directions = np.linalg.solve(predicted, directions @ self.matrix)
        self.matrix = self.matrix + dual_directions.T @ change @ dual_directions
        self.variances[block] = prior_variances * (1 - gains)


def _shrink(values: FloatArray, threshold: float) -> FloatArray:
    shrunk: FloatArray = np.sign(values) * np.maximum(np.abs(values) - threshold, 0)
    return shrunk

"""Makes a sum over the present residents stand for all eligible ones. See journal/absence.md.

*Weights* remove the bias from residents and nodes that are absent more often than others.
*Replicates* measure the variance from absent whole nodes: in each, a node adds its sum once more,
times a secret random sign and the square root of its probability of being absent. The expected
square of a replicate is then the Horvitz-Thompson estimate of that variance.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.radial_code import FloatArray, create_radial_code

REPLICATE_COUNT = 16
# The first knot, relative to a typical resident's norm, covers nodes that are absent 6% of the
# time, and the second those that are absent 56% of the time.
REPLICATE_KNOT = 1 / 4
REPLICATE_CODE = create_radial_code(2, 3.0)
# The 97.5% quantile of Student's t with REPLICATE_COUNT degrees of freedom over the normal one.
_QUANTILE_RATIO = 2.120 / 1.960


@dataclass(frozen=True)
class Weighting:
    """One node's inputs to one query. They depend on no diary, and must not leave the node.

    Attributes:
        weights: shape (row_count,), each resident's inverse presence.
        replicate_factors: shape (REPLICATE_COUNT,), with equal magnitudes of at most 1.
    """

    weights: FloatArray
    replicate_factors: FloatArray

    def select_rows(self, rows: NDArray[np.int64] | slice) -> "Weighting":
        return Weighting(self.weights[rows], self.replicate_factors)


def create_unit_weighting(row_count: int) -> Weighting:
    """Return the weighting of a node and residents that are never absent."""
    return Weighting(np.ones(row_count), np.zeros(REPLICATE_COUNT))


def estimate_absence_factors(layers: FloatArray, noise: FloatArray) -> FloatArray:
    """Return F, shape (rank, size), such that F.T @ F is the covariance from absent nodes.

    Only the directions in which the replicates exceed their noise count. Subtracting the noise in
    every direction and truncating at zero would widen intervals even if all nodes were alike.

    Args:
        layers: the released replicates, shape (layer_count, REPLICATE_COUNT, size).
        noise: per layer, the standard deviation of the noise in each value.
    """
    size = layers.shape[2]
    # Unit noise has a larger singular value with a probability of about 2% (Tracy-Widom).
    threshold = math.sqrt(REPLICATE_COUNT) + math.sqrt(size) + 1 / 2
    is_visible = np.linalg.norm(layers, 2, axis=(1, 2)) > threshold * noise
    layer_count = 1 + np.flatnonzero(is_visible).max(initial=0)
    total_noise = math.hypot(*noise[:layer_count])
    _, values, directions = np.linalg.svd(layers[:layer_count].sum(axis=0), full_matrices=False)
    is_kept = values > threshold * total_noise
    variances = (values[is_kept] ** 2 - (REPLICATE_COUNT + size) * total_noise**2) / REPLICATE_COUNT
    factors: FloatArray = _QUANTILE_RATIO * np.sqrt(variances)[:, None] * directions[is_kept]
    return factors

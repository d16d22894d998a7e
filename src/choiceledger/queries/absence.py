"""Makes a sum over the present residents stand for all eligible ones. See journal/absence.md.

*Weights* remove the bias from residents and nodes that are absent more often than others.
*Replicates* measure the variance from absent whole nodes: in each, a node adds its sum once more,
times a secret random sign and a factor from `node_weights`. The expected square of a replicate is
then that variance.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.radial_code import FloatArray

REPLICATE_COUNT = 16
# Of an analysis's block, or of a fit's budget. The rest gets 2.6% more noise.
REPLICATE_SHARE = 0.05
# The first knot, relative to a typical resident's norm, covers nodes that are absent 6% of the
# time, and the second those that are absent 56% of the time.
REPLICATE_KNOT = 1 / 4
REPLICATE_KNOT_RATIO = 3.0
# In noise deviations: the further evidence that a knot needs if the one below it shows nothing.
_UNCONFIRMED_MARGIN = 2.0
# The 97.5% quantile of Student's t with REPLICATE_COUNT degrees of freedom over the normal one.
_QUANTILE_RATIO = 2.120 / 1.960


@dataclass(frozen=True)
class Weighting:
    """One node's inputs to one query. They depend on no diary, and must not leave the node.

    Attributes:
        weights: shape (row_count,), each resident's inverse presence.
        replicate_factors: shape (REPLICATE_COUNT,), with equal magnitudes.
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
    A low knot clips part of the variance and a high one hides it in noise, so the knot that shows
    the most is used.

    Args:
        layers: the released replicates, shape (layer_count, REPLICATE_COUNT, size).
        noise: per layer, the standard deviation of the noise in each value.
    """
    size = layers.shape[2]
    # Unit noise has a larger singular value with a probability of about 2% (Tracy-Widom).
    threshold = math.sqrt(REPLICATE_COUNT) + math.sqrt(size) + 1 / 2
    best_factors, lower_rank = np.zeros((0, size)), 1
    for sums, sum_noise in zip(layers.cumsum(axis=0), np.hypot.accumulate(noise), strict=True):
        _, values, directions = np.linalg.svd(sums / sum_noise, full_matrices=False)
        rank = int(np.sum(values > threshold + (0 if lower_rank else _UNCONFIRMED_MARGIN)))
        deviations = sum_noise * np.sqrt((values[:rank] ** 2 - size) / REPLICATE_COUNT - 1)
        factors = _QUANTILE_RATIO * deviations[:, None] * directions[:rank]
        if np.linalg.norm(factors) > np.linalg.norm(best_factors):
            best_factors = factors
        lower_rank = rank
    return best_factors

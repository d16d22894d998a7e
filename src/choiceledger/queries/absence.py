"""Makes a sum over the present residents stand for all eligible ones. See journal/absence.md.

*Weights* remove the bias from residents and nodes that are absent more often than others.
*Replicates* measure the variance between nodes: in each, a node adds its sum once more, times a
secret random sign. A query's `NodeImbalance` converts that to the error from absent nodes.

The present nodes cannot show how far the region of an *outage* differs from them, so that part of
the error is a fixed multiple of the standard deviation between residents.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import scipy
from numpy.typing import NDArray

from choiceledger.queries.radial_code import FloatArray

REPLICATE_COUNT = 16
# Of an analysis's block, or of a fit's budget. The rest gets 2.6% more noise.
REPLICATE_BUDGET_FRACTION = 0.05
# Of a fit's budget in a small consortium, where they only compare its large nodes.
COMPARISON_BUDGET_FRACTION = 0.02
# The replicates' clip bound, over the residents' root-mean-square norm.
REPLICATE_BOUND_RATIO = 1.5
REPLICATE_KNOT_RATIO = 3.0
_LAYER_P_VALUE = 1e-3
# The prior of the standard deviation between nodes over that between residents: zero with a
# probability of a half, and otherwise uniform up to its largest possible value.
_DEVIATION_RATIOS = np.linspace(0, 1, 101)
_LOG_PRIOR = np.log(np.r_[100, np.ones(100)])
# Intervals use this quantile of the posterior, which is 0.6 without replicates.
_POSTERIOR_QUANTILE = 0.8
# An outage's region has no replicates. A 95% interval covers one that differs by twice this many
# standard deviations between residents.
OUTAGE_DEVIATION_RATIO = 1.0
# If an absent node may hold this share of a value's residents, too few similar nodes remain for
# the replicates, and it counts as an outage. A smaller one counts in proportion to its share.
_UNREPLICATED_SHARE = 0.4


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


@dataclass(frozen=True)
class Replicates:
    """Released replicates, scaled so that their variance is that between the nodes' means.

    Attributes:
        layers: shape (layer_count, REPLICATE_COUNT, size).
        noise: per layer, the standard deviation of the noise in each value.
        sampling_fraction: the part of the variance between residents that sampling adds to theirs.
        is_comparison: whether they cover too few nodes to show how absent ones differ.
    """

    layers: FloatArray
    noise: FloatArray
    knots: FloatArray
    sampling_fraction: float = 0.0
    is_comparison: bool = False

    def sum_layers(self, rms_norm: float) -> tuple[FloatArray, float]:
        """Return the replicates and their noise, at a knot that clips few residents."""
        chi_squares = np.square(self.layers).sum(axis=(1, 2)) / np.square(self.noise)
        is_detected = chi_squares > scipy.special.chdtri(self.layers[0].size, _LAYER_P_VALUE)
        min_index = np.searchsorted(self.knots, rms_norm)
        layer_count = 1 + np.flatnonzero(is_detected).max(initial=min_index)
        noise = float(np.linalg.norm(self.noise[:layer_count]))
        return self.layers[:layer_count].sum(axis=0), noise


@dataclass(frozen=True)
class NodeAbsence:
    """What absent nodes do to a weighted mean. `NodeImbalance` defines the two scales.

    Attributes:
        node_share: the share of the eligible residents on one typical absent node.
    """

    node_scale: float = 0.0
    outage_share: float = 0.0
    replicates: Replicates | None = None
    node_share: float = 0.0

    @property
    def region_share(self) -> float:
        """The share that may be unlike all present residents: an outage's nodes, or one node.

        node_scale includes the part of outage_share that is on absent nodes.
        """
        return max(min(self.outage_share, self.node_scale), self.node_share)

    def exclude_outage(self, share: float) -> "NodeAbsence":
        """Return the absence in a population that lacks share, a part of outage_share."""
        node_scale = math.sqrt(max(self.node_scale**2 - share**2, 0))
        outage_share = max(self.outage_share - share, 0)
        node_share = min(self.node_share, node_scale) if share else self.node_share
        return NodeAbsence(node_scale, outage_share, self.replicates, node_share)

    def compute_variances(
        self, resident_variances: FloatArray, active_fractions: FloatArray | float = 1.0
    ) -> FloatArray:
        """Return the added variance of each value of the mean, from that between residents."""
        values, noise = np.zeros((0, len(resident_variances))), 1.0
        if self.replicates:
            values, noise = self.replicates.sum_layers(np.sqrt(resident_variances.sum()))
        node_variances = estimate_node_variances(values, noise**2, resident_variances)
        outage_variances = self._compute_outage_ratios(active_fractions) ** 2 * resident_variances
        return self.node_scale**2 * node_variances + outage_variances

    def compute_covariance(
        self,
        resident_covariance: FloatArray,
        transform: FloatArray,
        active_fractions: FloatArray | float = 1.0,
    ) -> FloatArray:
        """Return the added covariance of transform @ mean. resident_covariance is transformed too.

        Nodes usually differ in a few of a model's parameters, so each gets its own variance. The
        correlations are those of the replicates.
        """
        resident_variances = np.diag(resident_covariance)
        values, noise = np.zeros((0, len(transform))), 1.0
        products = resident_covariance
        if self.replicates and not self.replicates.is_comparison:
            values, noise = self.replicates.sum_layers(np.inf)
            values = values @ transform.T
            products = values.T @ values
        noise_variances = noise**2 * np.square(transform).sum(axis=1)
        variances = estimate_node_variances(values, noise_variances, resident_variances)
        factors = self.node_scale * np.sqrt(variances / np.diag(products).clip(1e-300))
        covariance: FloatArray = np.outer(factors, factors) * products
        ratios = self._compute_outage_ratios(active_fractions)
        return covariance + np.outer(ratios, ratios) * resident_covariance

    def _compute_outage_ratios(self, active_fractions: FloatArray | float) -> FloatArray:
        """Return each value's error from the outage, per standard deviation between residents.

        If a value's active residents could all live on a few nodes, one absent node is like an
        outage of theirs.
        """
        ratios = compute_outage_ratios(self.outage_share, active_fractions)
        fractions = np.clip(active_fractions, min(max(self.node_share, 1e-9), 1), 1)
        held_shares = self.node_share / fractions
        held_shares *= np.minimum(held_shares / _UNREPLICATED_SHARE, 1)
        # For an active fraction of 1, node_scale allows for the node.
        node_ratios = OUTAGE_DEVIATION_RATIO * held_shares * np.sqrt(fractions * (1 - fractions))
        larger_ratios: FloatArray = np.maximum(ratios, node_ratios)
        return larger_ratios


def compute_outage_ratios(share: float, active_fractions: FloatArray | float) -> FloatArray:
    """Return the errors from a missing share, per standard deviation between residents.

    A value is zero outside its active fraction f of the residents. The share may hold share / f of
    the active ones, whose standard deviation is that of all over sqrt(f).
    """
    fractions = np.clip(active_fractions, min(max(share, 1e-9), 1), 1)
    ratios: FloatArray = OUTAGE_DEVIATION_RATIO * share / np.sqrt(fractions)
    return ratios


def average_absences(absences: Sequence[NodeAbsence], weights: FloatArray) -> NodeAbsence:
    """The same nodes may be absent from every query, so their errors do not average out."""
    return NodeAbsence(
        float(np.average([each.node_scale for each in absences], weights=weights)),
        float(np.average([each.outage_share for each in absences], weights=weights)),
        next((each.replicates for each in absences if each.replicates), None),
        float(np.average([each.node_share for each in absences], weights=weights)),
    )


def estimate_node_variances(
    replicates: FloatArray, noise_variances: FloatArray | float, resident_variances: FloatArray
) -> FloatArray:
    """Return an upper estimate of the variance between nodes, for each column of replicates.

    Noisy replicates, or none, leave it near the prior's. Only precise ones can make it zero.
    """
    variances = np.outer(_DEVIATION_RATIOS**2, resident_variances) + noise_variances
    deviances = len(replicates) * np.log(variances) + np.square(replicates).sum(axis=0) / variances
    probabilities = scipy.special.softmax(_LOG_PRIOR[:, None] - deviances / 2, axis=0)
    indices = np.argmax(probabilities.cumsum(axis=0) >= _POSTERIOR_QUANTILE - 1e-9, axis=0)
    node_variances: FloatArray = _DEVIATION_RATIOS[indices] ** 2 * resident_variances
    return node_variances

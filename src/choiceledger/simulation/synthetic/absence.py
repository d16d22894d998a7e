"""Populations in which those who are absent differ from those who are present.

All differences are in one random constant, measured in its standard deviations. It keeps its mean
and its standard deviation over the whole population, in expectation.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

DIFFERING_COEFFICIENT = "asc_transit"
REGIONS = ("outer", "inner", "centre")
UNRELIABLE_FROZEN_PROBABILITY = 0.3
_OFFLINE_EXPONENT = 0.5


@dataclass(frozen=True)
class AbsenceSpec:
    """Each field is a fraction.

    Attributes:
        offline_fraction: the mean probability of being offline. A resident whose constant is z
            standard deviations above the mean is offline in proportion to exp(0.5 z).
        neighbourhood_share: the part of the constant's variance that lies between nodes.
        unreliable_fraction: the nodes that are one standard deviation above the rest, and are
            frozen with UNRELIABLE_FROZEN_PROBABILITY.
    """

    offline_fraction: float = 0.0
    neighbourhood_share: float = 0.0
    unreliable_fraction: float = 0.0


class NodeTraits(NamedTuple):
    """Arrays of shape (node_count,). A region holds a third of the nodes, by their means."""

    means: NDArray[np.float64]
    frozen_probabilities: NDArray[np.float64]
    region_indices: NDArray[np.int64]


def draw_node_traits(spec: AbsenceSpec, seed: int, node_count: int) -> NodeTraits:
    generator = np.random.default_rng([seed, 4])
    means = math.sqrt(spec.neighbourhood_share) * generator.normal(size=node_count)
    region_indices = means.argsort(stable=True).argsort() * len(REGIONS) // node_count
    is_unreliable = generator.permutation(node_count) < round(spec.unreliable_fraction * node_count)
    means += is_unreliable - spec.unreliable_fraction
    probabilities = np.where(is_unreliable, UNRELIABLE_FROZEN_PROBABILITY, 0.0)
    return NodeTraits(means, probabilities, region_indices)


def draw_deviations(
    spec: AbsenceSpec, seed: int, node_count: int, node_index: int, resident_count: int
) -> NDArray[np.float64]:
    """Return the standardized constant of each resident of one node."""
    fraction = spec.unreliable_fraction
    variance = 1 - spec.neighbourhood_share - fraction * (1 - fraction)
    mean = draw_node_traits(spec, seed, node_count).means[node_index]
    generator = np.random.default_rng([seed, 5, node_index])
    return generator.normal(mean, math.sqrt(variance), resident_count)


def compute_offline_probabilities(
    spec: AbsenceSpec, deviations: NDArray[np.float64]
) -> NDArray[np.float64]:
    factors = np.exp(_OFFLINE_EXPONENT * deviations - _OFFLINE_EXPONENT**2 / 2)
    return np.minimum(spec.offline_fraction * factors, 1)

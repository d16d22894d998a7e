"""Weights the present nodes of a query so that they stand for the absent ones.

Weights of 1 / presence are right only on average over the possible sets of absent nodes. The leader
knows the actual set, so it calibrates them (Deville and Särndal 1992): the weighted cohort has the
size of the eligible population, and the same mean absence probability of its nodes. A node's
*excess* is the number of absent residents for whom each of its own stands. See journal/absence.md.
"""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.radial_code import FloatArray

MAX_WEIGHT = 5.0
MAX_ABSENCE_PERCENT = 80
# The part of an absence that passes before the leader knows of it: a query of 3 s, in a minute.
_UNDETECTED_SHARE = 0.05


class WeightCalibration(msgspec.Struct, frozen=True, array_like=True):
    """The leader's input to the weights of one query. The default is for a complete fleet.

    Attributes:
        present_share: the share of the eligible residents who are on present nodes.
        intercept, slope: give a node's excess from its odds of being absent.
        size_ratio: the absent nodes' sum of squared sizes, over the present nodes' sum of excess
            times squared size. It is large when a large node is absent.
    """

    present_share: float = 1.0
    intercept: float = 0.0
    slope: float = 0.0
    size_ratio: float = 0.0

    def compute_node_factors(self, absence_percent: int) -> tuple[float, float]:
        """Return a node's weight, and the factor of its weighted sum in a replicate.

        The weight is bounded whatever the fields hold, so a leader cannot zero all but one node.
        """
        odds = absence_percent / (100 - absence_percent)
        excess = self.intercept + self.slope * odds
        weight = min(max(1 / MAX_WEIGHT, self.present_share * (1 + excess)), MAX_WEIGHT)
        # The error is the excess sums minus the absent sums, and the nodes vary independently.
        variance = excess**2 + self.size_ratio * max(excess, 0) + _UNDETECTED_SHARE * odds
        factor = abs(self.present_share) * math.sqrt(max(0, variance)) / weight
        return weight, min(MAX_WEIGHT, factor)


def calibrate_weights(
    resident_counts: NDArray[np.intp],
    absence_percents: FloatArray,
    is_present: NDArray[np.bool_],
    outage_percent: int,
) -> WeightCalibration:
    """The arrays are by node. An absence percent is NaN if it is unknown.

    Nodes with over outage_percent of the residents are rarely absent by coincidence. They may be
    alike, as in one region, so the replicates treat them as one node.
    """
    is_included = is_present & (resident_counts > 0)
    counts, absent_counts = resident_counts[is_included], resident_counts[~is_present]
    if not (counts.any() and absent_counts.any()):
        return WeightCalibration()
    percents = np.nan_to_num(absence_percents[is_included])
    odds = percents / (100 - percents)
    mean_excess, mean_odds = absent_counts.sum() / counts.sum(), np.average(odds, weights=counts)
    slope = 0.0
    if np.ptp(percents):
        # A node of which only its absence is known is drawn in proportion to the odds.
        default_percent = np.average(percents, weights=counts * odds)
        absent_percents = np.nan_to_num(absence_percents[~is_present], nan=default_percent)
        target = np.average(absent_percents.clip(max=percents.max()), weights=absent_counts)
        covariance = np.average((odds - mean_odds) * percents, weights=counts)
        slope = mean_excess * (target - np.average(percents, weights=counts)) / covariance
        # The least reliable node's weight stays between that of no excess and MAX_WEIGHT.
        excess_range = np.array([0, MAX_WEIGHT * (1 + mean_excess) - 1])
        slope = np.clip(slope, *(excess_range - mean_excess) / (odds.max() - mean_odds))
    intercept = mean_excess - slope * mean_odds
    excess = np.maximum(intercept + slope * odds, 0)
    if 100 * absent_counts.sum() > outage_percent * resident_counts.sum():
        absent_counts = absent_counts.sum(keepdims=True)
    size_ratio = np.square(absent_counts).sum() / (excess @ np.square(counts))
    return WeightCalibration(*map(float, (1 / (1 + mean_excess), intercept, slope, size_ratio)))

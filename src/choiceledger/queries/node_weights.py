"""Weights the present nodes of a query so that they stand for the absent ones.

Weights of 1 / presence are right only on average over the possible sets of absent nodes. The leader
knows the actual set, so it calibrates them (Deville and Särndal 1992): the weighted cohort has the
size of the eligible population, and the same mean absence probability of its nodes. A node's
*excess* is the number of absent residents for whom each of its own stands. Once the nodes have
answered, `measure_imbalance` gives the error that the weights have left. See journal/absence.md.
"""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.minimum import MINIMUM_RESIDENT_COUNT
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import NodeImbalance

MAX_WEIGHT = 5.0
MAX_ABSENCE_PERCENT = 80
# Percents are rounded, so a node that reports 0 is absent with about this probability.
_MIN_ABSENCE_PROBABILITY = 0.0025
# Independent absences exceed this deviance with a probability of about 0.1%.
_OUTAGE_DEVIANCE = 3.0**2
# Intervals already cover a number of offline residents within this many standard deviations.
_CHANCE_DEVIATION_COUNT = 2
# The margin is for those who are offline.
_MIN_COMPARED_COUNT = round(1.1 * MINIMUM_RESIDENT_COUNT)


class WeightCalibration(msgspec.Struct, frozen=True, array_like=True):
    """The leader's input to the weights of one query. The default is for a complete consortium.

    Attributes:
        present_share: the share of the eligible residents who are on present nodes.
        intercept, slope: give a node's excess from its odds of being absent.
        replicate_excess: a node with a smaller excess has a smaller part in the replicates.
        min_replicate_count: a node with fewer eligible residents has none.
    """

    present_share: float = 1.0
    intercept: float = 0.0
    slope: float = 0.0
    replicate_excess: float = 0.0
    min_replicate_count: int = 0

    def compute_node_factors(self, absence_percent: int) -> tuple[float, float]:
        """Return a node's weight, and the factor of its weighted sum in a replicate.

        The weight is bounded whatever the fields hold, so a leader cannot zero all but one node.
        """
        odds = absence_percent / (100 - absence_percent)
        excess = self.intercept + self.slope * odds
        weight = min(max(1 / MAX_WEIGHT, self.present_share * (1 + excess)), MAX_WEIGHT)
        # The nodes that stand for the absent ones also show how much those vary.
        ratio = excess / self.replicate_excess if self.replicate_excess else 1
        return weight, math.sqrt(min(max(0, ratio), 1)) / weight


def choose_min_replicate_count(resident_counts: NDArray[np.intp]) -> int:
    """Return the smallest node that a small consortium's replicates may cover, or 0 for none.

    Among few nodes, precise replicates would show each one's noised sum, and with the total that of
    all the others together. So each of those must be over the minimum of residents.
    """
    counts = np.sort(resident_counts[resident_counts > 0])
    smaller_totals = np.cumulative_sum(counts, include_initial=True)[
        np.searchsorted(counts, counts)
    ]
    is_allowed = (smaller_totals == 0) | (smaller_totals >= _MIN_COMPARED_COUNT)
    allowed = counts[is_allowed & (counts >= _MIN_COMPARED_COUNT)]
    return int(allowed[0]) if len(allowed) and len(counts) > 1 else 0


def calibrate_weights(
    resident_counts: NDArray[np.intp], absence_percents: FloatArray, is_present: NDArray[np.bool_]
) -> WeightCalibration:
    """The arrays are by node. An absence percent is NaN if it is unknown."""
    is_included = is_present & (resident_counts > 0)
    counts, absent_counts = resident_counts[is_included], resident_counts[~is_present]
    if not (counts.any() and absent_counts.any()):
        return WeightCalibration()
    absence_percents = _impute_percents(resident_counts, absence_percents, is_present)
    percents, absent_percents = absence_percents[is_included], absence_percents[~is_present]
    odds = percents / (100 - percents)
    mean_excess, mean_odds = absent_counts.sum() / counts.sum(), np.average(odds, weights=counts)
    slope = 0.0
    if np.ptp(percents):
        target = np.average(absent_percents.clip(max=percents.max()), weights=absent_counts)
        covariance = np.average((odds - mean_odds) * percents, weights=counts)
        slope = mean_excess * (target - np.average(percents, weights=counts)) / covariance
        # The least reliable node's weight stays between that of no excess and MAX_WEIGHT.
        excess_range = np.array([0, MAX_WEIGHT * (1 + mean_excess) - 1])
        slope = np.clip(slope, *(excess_range - mean_excess) / (odds.max() - mean_odds))
    intercept = mean_excess - slope * mean_odds
    excess = np.maximum(intercept + slope * odds, 0)
    replicate_excess = np.average(excess, weights=counts * excess)
    present_share = float(1 / (1 + mean_excess))
    return WeightCalibration(present_share, float(intercept), float(slope), float(replicate_excess))


def measure_imbalance(
    resident_counts: NDArray[np.intp],
    absence_percents: FloatArray,
    has_answered: NDArray[np.bool_],
    calibration: WeightCalibration,
    outage_percent: int,
    is_grouped: NDArray[np.bool_] | None = None,
) -> NodeImbalance:
    """Return the imbalance of a query for which the nodes used calibration.

    Chance explains as much absence as the nodes' histories predict. The nodes of a *surplus* beyond
    that may have failed together and be alike, so its error does not average out over them. It is
    an *outage* if it is too large for a coincidence, or if over outage_percent are absent. So
    are the nodes that is_grouped flags as having fallen silent together.
    """
    percents = _impute_percents(resident_counts, absence_percents, has_answered)
    levels, level_indices = np.unique(percents, return_inverse=True)
    factors = np.array([calibration.compute_node_factors(int(each)) for each in levels])
    weights, replicate_factors = factors[level_indices].T
    replicate_factors *= resident_counts >= calibration.min_replicate_count
    shares = resident_counts / max(resident_counts.sum(), 1)
    answered_counts = resident_counts * has_answered
    weighted_shares = weights * answered_counts / max(answered_counts.sum(), 1)
    errors = weighted_shares - shares
    surplus, outage_share = _measure_surplus(shares, has_answered, levels / 100, level_indices)
    absent_share = shares[~has_answered].sum()
    if 100 * absent_share > outage_percent:
        outage_share = surplus
    if is_grouped is not None:
        outage_share = max(outage_share, shares[is_grouped].sum())
        surplus = max(surplus, outage_share)
    if len(levels) > 1:
        # The weights have moved at least this share between reliable and unreliable nodes.
        moved_share = abs(errors @ (percents - shares @ percents)) / np.ptp(levels)
        outage_share = max(outage_share, moved_share)
    chance_fraction = max(1 - surplus / absent_share, 0) if surplus else 1
    return NodeImbalance(
        math.sqrt(chance_fraction * (errors @ errors) + surplus**2),
        float(outage_share),
        float(np.linalg.norm(replicate_factors * weighted_shares)),
    )


def has_improbable_absence(
    resident_counts: NDArray[np.intp], absence_percents: FloatArray, is_present: NDArray[np.bool_]
) -> bool:
    """Return whether the absent nodes exceed what the histories predict by more than chance."""
    percents = _impute_percents(resident_counts, absence_percents, is_present)
    levels, level_indices = np.unique(percents, return_inverse=True)
    shares = resident_counts / max(resident_counts.sum(), 1)
    return _measure_surplus(shares, is_present, levels / 100, level_indices)[1] > 0


def add_offline_imbalance(
    imbalance: NodeImbalance, offline_count: int, represented_count: float, eligible_count: int
) -> NodeImbalance:
    """Count as an outage the offline residents whom the presence histories do not predict.

    represented_count is how many the online residents' weights stand for. It is too low after a
    short history, or if a group is nearly always offline. If it is too high, the weights are wrong.
    """
    chance_count = _CHANCE_DEVIATION_COUNT * math.sqrt(max(offline_count, represented_count))
    share = max(abs(offline_count - represented_count) - chance_count, 0) / eligible_count
    return msgspec.structs.replace(imbalance, outage_share=imbalance.outage_share + min(share, 1))


def _measure_surplus(
    shares: FloatArray,
    has_answered: NDArray[np.bool_],
    probabilities: FloatArray,
    level_indices: NDArray[np.intp],
) -> tuple[float, float]:
    """Return the largest surplus, and the largest that is too large for a coincidence.

    There is one for the nodes up to each of the ascending probabilities, so that the fluctuation of
    unreliable nodes cannot hide an outage of reliable ones.
    """
    totals, squares, absent_shares = (
        np.bincount(level_indices, values) for values in (shares, shares**2, shares * ~has_answered)
    )
    absent_shares = absent_shares.cumsum()
    means = np.cumsum(totals * probabilities.clip(_MIN_ABSENCE_PROBABILITY)).clip(1e-12)
    scales = np.cumsum(squares * probabilities * (1 - probabilities)).clip(1e-12) / means
    # A gamma distribution has about the skewness of a few absent nodes of unequal size.
    surpluses = np.maximum(absent_shares - means, 0)
    is_outage = 2 * (surpluses - means * np.log1p(surpluses / means)) > _OUTAGE_DEVIANCE * scales
    return float(surpluses.max(initial=0)), float(surpluses[is_outage].max(initial=0))


def _impute_percents(
    resident_counts: NDArray[np.intp], absence_percents: FloatArray, is_present: NDArray[np.bool_]
) -> FloatArray:
    """A node of which only its absence is known is drawn in proportion to the odds."""
    percents = np.nan_to_num(absence_percents)
    weights = is_present * resident_counts * percents / (100 - percents)
    default_percent = round(np.average(percents, weights=weights)) if weights.any() else 0
    return np.where(np.isnan(absence_percents) & ~is_present, default_percent, percents)

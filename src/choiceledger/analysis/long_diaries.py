"""Measures the trips in diaries that are too long for a job's clip bounds.

A bound follows from noised norms, which cannot show fewer than a few hundred residents. Yet 20
diaries can hold a sixth of the trips. So a job's main query also sums each diary's *excess*: its
size, in weighted trips, above the bound. That word takes a long diary's whole unit ball and little
of any other's, so it has nearly the precision of the whole query (journal/analysis-jobs.md).
"""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.analysis import bounds
from choiceledger.analysis.handlers import PRIORITY_BLOCK_NAME, Answer, Query
from choiceledger.analysis.outliers import FULL_LENGTH_BLOCK_NAME, LENGTH_BLOCK_NAME
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray

SIZE_BLOCK_NAME = "sizes"
# In mean diaries. No private interval holds for a total without such a limit.
MAX_EXCESS_RATIO = 200
# The limit also covers a diary with the maximum weight and this many times the mean length.
_MAX_LENGTH_RATIO = 2

_CLIPPED_BLOCK_NAME, _NONEMPTY_BLOCK_NAME = "clipped sizes", "nonempty"
_NONEMPTY_COST_FRACTION = 0.2
# The magnitude of the excess word of a diary within the bound. That of the longest is 1.
_EXCESS_AMPLITUDE = 0.25
_EXCESS_RANGE = 1 + 1 / _EXCESS_AMPLITUDE
# In standard deviations of the noise, which alone reaches it in 1 job of 4,300.
_DETECTION_THRESHOLD = 3.5


@dataclass(frozen=True)
class SizeEstimate:
    """The means of the sizes up to the bound and of the excess, with their noise.

    absence_error is the standard deviation that absent residents add to clipped. nonempty_share
    is the share of the residents with a positive size. max_region_size is the mean size in a
    region that has the maximum weight and passes the filter. outage_excess is what such a region
    on the absent nodes adds to the mean size.
    """

    clipped: float
    clipped_noise: float
    excess: float
    excess_noise: float
    absence_error: float = 0.0
    nonempty_share: float = 1.0
    outage_excess: float = 0.0
    max_region_size: float = 0.0

    @property
    def detected_excess(self) -> float:
        return self.excess * (self.excess > _DETECTION_THRESHOLD * self.excess_noise)

    def compute_excess_interval(self) -> tuple[float, float]:
        """Return the 95% interval of the excess, relative to the clipped sizes."""
        margin = bounds.NORMAL_QUANTILE_95 * self.excess_noise
        lower, upper = self.excess - margin, max(self.excess, 0) + margin
        return max(lower, 0) / self.clipped, upper / self.clipped

    def compute_total_interval(self, share: float, share_error: float) -> tuple[float, float]:
        """Return the 95% interval of share times the mean size. It may reach below 0.

        The true excess is not negative. A negative measurement counts as 0, and keeps its noise.
        """
        intervals, clipped_error = [], math.hypot(self.clipped_noise, self.absence_error)
        for excess, noise in (0.0, 0.0), (max(self.excess, 0), self.excess_noise):
            size = self.clipped + excess
            error = math.hypot(share_error * size, share * clipped_error, share * noise)
            # Both factors are uncertain (Goodman 1960).
            error = math.hypot(error, share_error * noise)
            intervals.append(share * size + bounds.NORMAL_QUANTILE_95 * np.array([-error, error]))
        lower, upper = np.max(intervals, axis=0)
        return float(lower), float(upper) + share * self.outage_excess

    def list_warnings(self) -> list[str]:
        if not self.detected_excess:
            return []
        return [
            f"about {self.excess / (self.clipped + self.excess):.0%} of the trips are in a few "
            "very long or heavily weighted diaries that are clipped, which widens the intervals "
            "(raise epsilon, or ask for fewer results in one job)"
        ]


class SizeMeasurement:
    """Plans and reads the main query's blocks about sizes. Few sizes in pilot exceed bound.

    weighted_size is the size of a diary of mean length whose trips have max_weight, or else 0.
    filter_factor is how many times longer such a diary is if all of its trips pass the filter.
    """

    def __init__(self, pilot: Answer, bound: float, max_weight: float | None) -> None:
        self._rough_mean = bounds.estimate_mean_norm(pilot.releases[SIZE_BLOCK_NAME])
        [offset], noise = pilot.releases[_NONEMPTY_BLOCK_NAME].sum_layers()
        self._nonempty_share = nonempty_share = float(np.clip(offset + 0.5, noise, 1))
        self._bound = 2 * bound
        self.mean_nonempty_size = self._rough_mean / nonempty_share
        # The first undetected layer can still hold a quarter of the trips.
        fuller_mean = bounds.estimate_mean_norm(pilot.releases[SIZE_BLOCK_NAME], margin=1)
        self.unclipped_mean_size = max(self._rough_mean, fuller_mean) / nonempty_share
        self._max_excess = max(MAX_EXCESS_RATIO * self.mean_nonempty_size, bound)
        self.weighted_size, length = 0.0, self.unclipped_mean_size
        if max_weight:
            length = bounds.estimate_mean_norm(pilot.releases[LENGTH_BLOCK_NAME], margin=1)
            length = max(length / nonempty_share, 1)
        self.filter_factor = 1.0
        if full_lengths := pilot.releases.get(FULL_LENGTH_BLOCK_NAME):
            self.filter_factor = max(bounds.estimate_mean_norm(full_lengths, margin=1) / length, 1)
        if max_weight == math.inf:
            self.weighted_size = self._max_excess / _MAX_LENGTH_RATIO
        elif max_weight:
            self.weighted_size = max_weight * length
            self._max_excess = max(self._max_excess, _MAX_LENGTH_RATIO * self.weighted_size)
        # About their mean, typical sizes leave room for presence weights within the clip bound.
        self._centre = min(self._rough_mean, bound)
        self.arguments = {SIZE_BLOCK_NAME: [self._bound, self._max_excess, self._centre]}

    def append_blocks(self, blocks: list[Block], size_cost: float = 0.0) -> tuple[Block, ...]:
        """Return blocks with the excess, and with the clipped sizes if size_cost is positive."""
        if size_cost:
            block = Block(_CLIPPED_BLOCK_NAME, 1, self._bound - self._centre, size_cost)
            blocks = [*blocks, bounds.add_weights(block, self._bound / 2)]
        cost = sum(block.cost for block in blocks) / (_EXCESS_AMPLITUDE**-2 - 1)
        return (*blocks, Block(PRIORITY_BLOCK_NAME, 1, 1.0, cost))

    def read_answer(self, answer: Answer) -> SizeEstimate:
        clipped, clipped_noise, variance, outage_excess = self._rough_mean, 0.0, 0.0, 0.0
        region_size = self.filter_factor * max(self.weighted_size, self.unclipped_mean_size)
        if release := answer.releases.get(_CLIPPED_BLOCK_NAME):
            [offset], clipped_noise = release.sum_layers()
            clipped = max(float(offset) + self._centre, clipped_noise)
            # No values from 0 to the bound have a larger variance (Bhatia and Davis 2000).
            max_variance = clipped * max(self._bound - clipped, 0)
            [variance] = release.absence.compute_variances(
                np.array([max_variance]), self._nonempty_share
            )
            variance += answer.absence_variance * max_variance
            if self.weighted_size or self.filter_factor > 1:
                outage_excess = release.absence.region_share * max(region_size - clipped, 0)
        [word], noise = answer.releases[PRIORITY_BLOCK_NAME].sum_layers()
        unit = self._max_excess / _EXCESS_RANGE
        noise = math.hypot(noise, bounds.QUANTIZATION_ERROR / _EXCESS_AMPLITUDE)
        excess = unit * (float(word) + 1)
        return SizeEstimate(
            clipped,
            clipped_noise,
            excess,
            unit * noise,
            math.sqrt(variance),
            self._nonempty_share,
            outage_excess,
            region_size,
        )


def create_pilot_blocks(cost: float) -> list[Block]:
    return [
        bounds.create_norm_block(SIZE_BLOCK_NAME, cost=(1 - _NONEMPTY_COST_FRACTION) * cost),
        Block(_NONEMPTY_BLOCK_NAME, 1, 0.5, _NONEMPTY_COST_FRACTION * cost),
    ]


def create_size_measurement(
    pilot: Answer, max_weight: float | None = None
) -> SizeMeasurement | None:
    """Return None if the norms of the sizes in pilot are all noise."""
    bound = bounds.choose_bound(pilot.releases[SIZE_BLOCK_NAME])
    return SizeMeasurement(pilot, bound, max_weight) if bound else None


def compute_size_blocks(sizes: FloatArray, query: Query) -> dict[str, FloatArray]:
    """Return the values of the blocks about sizes, centred in their ranges. Runs on nodes."""
    if SIZE_BLOCK_NAME not in query.arguments:
        return {SIZE_BLOCK_NAME: sizes, _NONEMPTY_BLOCK_NAME: np.sign(sizes) - 0.5}
    bound, max_excess, centre = query.arguments[SIZE_BLOCK_NAME]
    return {
        _CLIPPED_BLOCK_NAME: np.minimum(sizes, bound) - centre,
        PRIORITY_BLOCK_NAME: _EXCESS_RANGE * np.clip((sizes - bound) / max_excess, 0, 1) - 1,
    }

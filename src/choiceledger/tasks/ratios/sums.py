"""Describes ratios of sums over residents, and computes each resident's part. See `ratios`."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import StrEnum

import numpy as np

from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.norms import compute_norms
from choiceledger.tasks.common.segment_counts import SEGMENT_STAGE, compute_segment_words
from choiceledger.tasks.handlers import Query, Rows
from choiceledger.tasks.ratios.cap_search import CAP_STAGE, compute_cap_words

Limits = tuple[float, float]

UNLIMITED, SHARE_LIMITS, SHARE_DIFFERENCE_LIMITS = (-math.inf, math.inf), (0.0, 1.0), (-1.0, 1.0)
# Keys of `ResidentSums.values`: the weighted number of usable trips, the number of all trips, and a
# denominator that is 1 for every resident.
SIZE_NAME, LENGTH_NAME, COHORT_NAME = "sizes", "lengths", "cohort"
# Whether a resident's size is positive.
NONEMPTY_NAME = "nonempty"
# In this stage, a block holds the norm of its part.
NORM_STAGE = "norms"


@dataclass(frozen=True)
class Ratio:
    """A table of ratios of sums over the cohort. The names are keys of `ResidentSums.values`.

    Attributes:
        name: the numerators, shape (resident_count, *shape).
        denominator: shape (resident_count, *denominator_shape). Ratios may share it.
        shape: (segment_count, category_count).
        unit: the order of magnitude of the largest ratios.
        total: what the ratios of a segment add up to, if that is known.
        members: if given, shape (resident_count, segment_count, 1), positive for the residents of a
            segment. A segment is withheld unless it passes the test of `segment_counts`.
        has_category_denominators: whether each category has its own denominator.
        grows_with_size: whether a resident's sums grow with the diary's length.
        counts_classes: whether the numerators count trips or residents by class. The cap then
            holds a diary of mean size, so that a rare class is not an outlier.
        is_total: whether the numerators have no upper limit, and capping can only lower them.
        has_sampling_error: whether the ratios describe the population that the cohort samples.
        gradient_count: the number of derivatives of each sum in `ResidentSums.gradients`.
        cost: the ratio's part of the budget, relative to the other ratios' costs.
        is_reported: whether a result shows the ratios. If not, their cap is not searched.
        limits: the range of a trip's value, if it is known. Absent nodes, and a group that is
            detected beyond the cap, may have any values in it.
        is_paired: whether each segment of the first half is compared with that of the second. The
            squares are then followed by each residual's product with its counterpart.
    """

    name: str
    denominator: str
    shape: tuple[int, int]
    unit: float = 1.0
    total: float | None = None
    members: str | None = None
    has_category_denominators: bool = False
    grows_with_size: bool = True
    counts_classes: bool = False
    is_total: bool = False
    has_sampling_error: bool = False
    gradient_count: int = 0
    cost: float = 1.0
    is_reported: bool = True
    limits: Limits | None = None
    is_paired: bool = False

    @property
    def cell_count(self) -> int:
        return self.shape[0] * self.shape[1]

    @property
    def is_per_resident(self) -> bool:
        return self.denominator == COHORT_NAME

    @property
    def denominator_shape(self) -> tuple[int, int]:
        if self.is_per_resident:
            return 1, 1
        return self.shape if self.has_category_denominators else (self.shape[0], 1)


@dataclass(frozen=True)
class ResidentSums:
    """Each resident's sums over trips. They must not leave a node.

    Attributes:
        values: includes SIZE_NAME, and LENGTH_NAME if a ratio has limits.
        gradients: for the values that depend on a fit, with one more axis: their derivatives along
            the columns of a square root of the fit's covariance.
    """

    values: dict[str, FloatArray]
    gradients: dict[str, FloatArray] = field(default_factory=dict)


class Part(StrEnum):
    """What a block holds of a ratio. A residual is numerator - centre * denominator.

    Pairs are the scaled numerators and then the denominators, so that both are clipped alike.
    Squares are those of the capped residuals.
    """

    MEMBERS = "members"
    PAIRS = "pairs"
    RESIDUALS = "residuals"
    DENOMINATORS = "denominators"
    SQUARES = "squares"
    GRADIENTS = "gradients"

    def format_name(self, ratio: Ratio) -> str:
        shared_names = {Part.DENOMINATORS: ratio.denominator, Part.MEMBERS: ratio.members}
        return f"{self}:{shared_names.get(self, ratio.name)}"


class RatioSource:
    """A `BlockSource` for the queries of `ratios.RatioEstimator`."""

    def __init__(self, ratios: Sequence[Ratio], sums: ResidentSums) -> None:
        self._parts = {part.format_name(ratio): (part, ratio) for ratio in ratios for part in Part}
        sizes = sums.values[SIZE_NAME]
        constants = {COHORT_NAME: np.ones_like(sizes), NONEMPTY_NAME: np.sign(sizes) - 0.5}
        self._sums = ResidentSums(sums.values | constants, sums.gradients)

    def __call__(self, query: Query, rows: Rows) -> dict[str, FloatArray]:
        blocks = {}
        for block in query.blocks:
            if block.name not in self._parts:
                blocks[block.name] = self._sums.values[block.name][rows]
                continue
            values = _compute_part(*self._parts[block.name], self._sums, query, rows)
            if query.stage == SEGMENT_STAGE:
                values = compute_segment_words(block, values, query)
            elif query.stage == CAP_STAGE:
                values = compute_cap_words(block.name, compute_norms(values), query)
            elif query.stage == NORM_STAGE:
                values = compute_norms(values)
            blocks[block.name] = values
        return blocks


def _compute_part(
    part: Part, ratio: Ratio, sums: ResidentSums, query: Query, rows: Rows
) -> FloatArray:
    if part is Part.MEMBERS:
        assert ratio.members
        return sums.values[ratio.members][rows]
    denominators = sums.values[ratio.denominator][rows]
    if part is Part.DENOMINATORS:
        return denominators
    values: FloatArray = sums.values[ratio.name][rows]
    # A withheld cell has NaN as its centre, and is not summed.
    centres = np.reshape(query.arguments[ratio.name], ratio.shape)
    is_released = np.isfinite(centres)
    if part is Part.PAIRS:
        [scale] = query.arguments[part.format_name(ratio)]
        return np.hstack([values[:, is_released] / scale, denominators.reshape(len(rows), -1)])
    if part is Part.GRADIENTS:
        values = sums.gradients[ratio.name][rows]
        if ratio.denominator in sums.gradients:
            values = values - centres[..., np.newaxis] * sums.gradients[ratio.denominator][rows]
        return np.asarray(values[:, is_released])
    values = (values - centres * denominators)[:, is_released]
    if part is Part.SQUARES:
        [cap] = query.arguments[part.format_name(ratio)]
        values = values * (cap / np.maximum(compute_norms(values), cap))[:, np.newaxis]
        if not ratio.is_paired:
            return np.asarray(np.square(values))
        cells = np.zeros((len(rows), *ratio.shape))
        cells[:, is_released] = values
        others = np.roll(cells, ratio.shape[0] // 2, axis=1)[:, is_released]
        values = np.hstack([np.square(values), values * others])
    return np.asarray(values)

"""Describes ratios of sums over residents, and computes each resident's part. See `ratios`."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import StrEnum

import numpy as np

from choiceledger.analysis.bounds import compute_norms
from choiceledger.analysis.handlers import Query, Rows
from choiceledger.analysis.long_diaries import SIZE_BLOCK_NAME, compute_size_blocks
from choiceledger.analysis.outliers import (
    FULL_LENGTH_BLOCK_NAME,
    LENGTH_BLOCK_NAME,
    OUTLIER_BLOCK_NAME,
    compute_outlier_words,
)
from choiceledger.queries.radial_code import FloatArray

Limits = tuple[float, float]

UNLIMITED, SHARE_LIMITS, SHARE_DIFFERENCE_LIMITS = (-math.inf, math.inf), (0.0, 1.0), (-1.0, 1.0)


@dataclass(frozen=True)
class Ratio:
    """A table of ratios of sums over the cohort. The names are keys of `ResidentSums.values`.

    Attributes:
        name: the numerators, shape (resident_count, *shape).
        denominator: shape (resident_count, *denominator_shape). Ratios may share it.
        shape: (segment_count, category_count).
        unit: the magnitude that a ratio can have at most.
        total: what the ratios of a segment add up to, if that is known.
        members: if given, flags with the shape of the numerators. A cell is withheld unless its
            noised count of members passes the test of `minimum_count`.
        counts_segments: whether members has one flag per segment instead, for all of its cells.
        shared_axes: the axes of shape along which the cells have one denominator.
        grows_with_size: whether a resident's sums grow with the diary's length or weight.
        has_sampling_error: whether the ratios describe the population that the cohort samples.
        gradient_count: the number of derivatives of each sum in `ResidentSums.gradients`.
        cost: the ratio's part of the budget, relative to the other ratios' costs.
        limits: if given, the range of one trip's value, and intervals allow for `outliers` in it.
            If it is UNLIMITED, the range and the unit follow from the values' mean magnitude.
        category_limits: if given, each category's range, which replaces limits.
        has_fractional_denominators: whether a trip adds from 0 to 1 to a denominator, instead of 1.
        allows_any_values: whether the region of an outage, and long diaries that have outliers,
            may have any values within the limits. Otherwise they differ as residents do.
    """

    name: str
    denominator: str
    shape: tuple[int, int]
    unit: float = 1.0
    total: float | None = None
    members: str | None = None
    counts_segments: bool = False
    shared_axes: tuple[int, ...] = (1,)
    grows_with_size: bool = True
    has_sampling_error: bool = False
    gradient_count: int = 0
    cost: float = 1.0
    limits: Limits | None = None
    category_limits: tuple[Limits, ...] = ()
    has_fractional_denominators: bool = False
    allows_any_values: bool = False

    @property
    def cell_count(self) -> int:
        return self.shape[0] * self.shape[1]

    @property
    def member_count(self) -> int:
        return self.shape[0] if self.counts_segments else self.cell_count

    @property
    def denominator_shape(self) -> tuple[int, ...]:
        return tuple(1 if axis in self.shared_axes else self.shape[axis] for axis in (0, 1))


@dataclass(frozen=True)
class ResidentSums:
    """Each resident's sums over trips. They must not leave a node.

    Attributes:
        values: includes each resident's weighted number of trips, as SIZE_BLOCK_NAME, and the
            unweighted number, as LENGTH_BLOCK_NAME, if the `RatioSurvey` has a max_weight.
        gradients: for the values that depend on a fit, with one more axis: their derivatives along
            the columns of a square root of the fit's covariance.
    """

    values: dict[str, FloatArray]
    gradients: dict[str, FloatArray] = field(default_factory=dict)


class Part(StrEnum):
    """What a block holds of a ratio. A residual is numerator - centre * denominator.

    Pairs are the scaled numerators and then the denominators, so that both are clipped alike.
    """

    MEMBERS = "members"
    PAIRS = "pairs"
    RESIDUALS = "residuals"
    RESIDUAL_NORMS = "residual_norms"
    DENOMINATORS = "denominators"
    SQUARES = "squares"
    GRADIENTS = "gradients"

    def format_name(self, ratio: Ratio) -> str:
        shared_names = {Part.DENOMINATORS: ratio.denominator, Part.MEMBERS: ratio.members}
        return f"{self}:{shared_names.get(self, ratio.name)}"


# In this stage the centres are 0, and every block but the members' holds the norm of its part.
NORM_STAGE = "norms"


class RatioSource:
    """A `BlockSource` for the queries of `ratios.RatioSurvey`."""

    def __init__(self, ratios: Sequence[Ratio], sums: ResidentSums) -> None:
        self._parts = {part.format_name(ratio): (part, ratio) for ratio in ratios for part in Part}
        self._sums = sums

    def __call__(self, query: Query, rows: Rows) -> dict[str, FloatArray]:
        blocks = compute_size_blocks(self._sums.values[SIZE_BLOCK_NAME][rows].ravel(), query)
        for block in query.blocks:
            if block.name == OUTLIER_BLOCK_NAME:
                blocks[block.name] = self._compute_outlier_words(query, rows)
            elif block.name in (LENGTH_BLOCK_NAME, FULL_LENGTH_BLOCK_NAME):
                blocks[block.name] = self._sums.values[block.name][rows]
            elif block.name not in blocks:
                part, ratio = self._parts[block.name]
                values = _compute_part(part, ratio, self._sums, query, rows)
                is_norm = query.stage == NORM_STAGE and part is not Part.MEMBERS
                is_norm |= part is Part.RESIDUAL_NORMS
                blocks[block.name] = compute_norms(values) if is_norm else values
        return blocks

    def _compute_outlier_words(self, query: Query, rows: Rows) -> FloatArray:
        """An argument with the name of a block of residuals holds their range."""
        ranges, norms = [], []
        for name, (part, ratio) in self._parts.items():
            if part is Part.RESIDUALS and name in query.arguments:
                ranges.append(query.arguments[name])
                norms.append(compute_norms(_compute_part(part, ratio, self._sums, query, rows)))
        [mean_size] = query.arguments[OUTLIER_BLOCK_NAME]
        sizes = self._sums.values[SIZE_BLOCK_NAME][rows].ravel()
        return compute_outlier_words(np.transpose(norms), np.array(ranges), sizes / mean_size)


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
    return np.asarray(np.square(values) if part is Part.SQUARES else values)

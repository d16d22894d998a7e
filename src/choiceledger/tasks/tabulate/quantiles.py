"""Quantiles, by inverting intervals of the distribution function (Woodruff 1952).

Each *stage* measures the share of the trips at or below some thresholds, and the next one has its
thresholds where the quantile then seems to be. All stages share one `RatioEstimator`, so the table
pays once for its counts, scales and cap. See journal/quantiles.md.
"""

import decimal
import itertools
import math
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np
import scipy

from choiceledger.model.errors import ModelError
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Classification, TableDefinition
from choiceledger.queries.results import ResultRow, ResultTable
from choiceledger.tasks.common import rows
from choiceledger.tasks.common.segments import SegmentSums
from choiceledger.tasks.handlers import QuerySequence
from choiceledger.tasks.ratios.estimates import RatioEstimate
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.tabulate.tables import (
    Table,
    WeightedTrips,
    describe_range,
    get_range,
    read_values,
)

MAX_LEVEL_COUNT = 9

_THRESHOLD_COUNT = 7
# Two rough stages precede the choice of the cap. The later ones spend these parts of the rest.
_ROUGH_STAGE_COUNT, _STAGE_FRACTIONS = 2, (0.1, 0.28, 1.0)
# A rough share has another cap and no sampling error, so it may miss by this much beyond its noise.
_ROUGH_MARGIN = 0.05
# In standard errors: the range of the next thresholds, and that which the result never leaves.
_GRID_Z, _BOUND_Z = 2.5, 3.3
# The most that a grid's range may add to a level, as a fraction of its distance from 0 or 1.
_MAX_MARGIN_FRACTION = 0.8
# A share that rises by this many standard errors between two thresholds may do so at one tied
# value, or clearly does. An interval's end, or the estimate too, is then not interpolated.
_POSSIBLE_TIE_Z, _CLEAR_TIE_Z = 2.0, 6.0
# Times, costs and distances are skewed, so the first thresholds span this ratio evenly.
_MAX_RATIO = 1000
_THRESHOLDS = "thresholds"


@dataclass(frozen=True)
class Grid:
    """The axes are the segment, the level, and the threshold or the side.

    bounds hold each quantile with far more than 95% confidence.
    """

    thresholds: FloatArray
    bounds: FloatArray


@dataclass(frozen=True)
class _Distribution:
    """One segment's shares at increasing thresholds.

    Attributes:
        margins: shape (2, threshold_count), the distances to the ends of the 95% intervals.
    """

    thresholds: FloatArray
    shares: FloatArray
    margins: FloatArray

    def invert_intervals(self, level: float, bounds: FloatArray) -> FloatArray:
        """Return the range within bounds of the values whose share may be level.

        Each end moves inward only while every test rejects, so it errs no more often than one test.
        """
        ends, is_inside = bounds.copy(), np.clip(self.thresholds, *bounds) == self.thresholds
        for side, sign in enumerate((1, -1)):
            thresholds, shares, margins = (
                item[is_inside][::sign]
                for item in (self.thresholds, self.shares, self.margins[1 - side])
            )
            excesses = sign * (level - shares) - margins
            if not (count := int(np.cumprod(excesses > 0).sum())):
                continue
            ends[side], pair = thresholds[count - 1], slice(count - 1, count + 1)
            if count < len(shares) and not _has_jump(shares[pair], margins[pair], _POSSIBLE_TIE_Z):
                ends[side] = np.interp(0, -excesses[pair], thresholds[pair])
        return np.sort(ends)

    def estimate_quantile(self, level: float) -> float:
        shares = self.smooth_shares()
        index = int(np.searchsorted(shares, level))
        pair = slice(max(index - 1, 0), index + 1)
        if 0 < index < len(shares) and _has_jump(shares[pair], self.margins[:, pair], _CLEAR_TIE_Z):
            return _find_roundest_number(*self.thresholds[pair])
        return float(np.interp(level, shares[pair], self.thresholds[pair]))

    def smooth_shares(self) -> FloatArray:
        return np.asarray(scipy.optimize.isotonic_regression(self.shares).x)


class QuantileTable(Table):
    """Quantiles of a variable, over the trips on which it lies in its range."""

    statistics = ("share",)

    def __init__(
        self, definition: TableDefinition, variable: Classification, part_count: int
    ) -> None:
        self._levels = tuple(sorted({*definition.levels}))
        if not 0 < len(self._levels) <= MAX_LEVEL_COUNT:
            raise ModelError(
                f"a table has 1 to {MAX_LEVEL_COUNT} quantiles, not {len(self._levels)}"
            )
        self._variable, self._limits = variable, get_range(variable, "median")
        levels = ", ".join(f"{level:g}" for level in self._levels)
        subject = "Median" if self._levels == (0.5,) else f"Quantiles {levels}"
        scope = describe_range(definition, self._limits)
        super().__init__(definition, f"{subject} of {variable.column}", part_count, scope)
        self.set_result_size(len(self._levels), self.segmentation.row_bytes, variable.column)
        self.ratios = [self.create_ratio("shares", _THRESHOLD_COUNT * len(self._levels))]

    def run_queries(self, estimator: RatioEstimator) -> QuerySequence[Grid]:
        """Return the grid of the last stage, whose shares estimator then has."""
        [ratio], grid = self.ratios, self._create_first_grid()
        estimate = estimator.estimates[ratio.name]

        def narrow_grid(grid: Grid, is_rough: bool) -> Grid:
            grid, centres = self._narrow_grid(grid, estimate, is_rough)
            estimator.arguments[_THRESHOLDS] = grid.thresholds.ravel().tolist()
            estimate.values = centres.reshape(ratio.shape)
            return grid

        estimator.arguments[_THRESHOLDS] = grid.thresholds.ravel().tolist()
        if not (yield from estimator.measure_scales()):
            return grid
        for _ in range(_ROUGH_STAGE_COUNT):
            yield from estimator.measure_centres()
            grid = narrow_grid(grid, is_rough=True)
        yield from estimator.choose_caps()
        for fraction in _STAGE_FRACTIONS:
            yield from estimator.measure_sums(fraction)
            grid = narrow_grid(grid, is_rough=False) if fraction < 1 else grid
        return grid

    def compute_part_sums(self, trips: WeightedTrips) -> dict[str, FloatArray]:
        shape = self.part_count, self.segmentation.segment_count, -1
        thresholds = np.reshape(trips.arguments[_THRESHOLDS], shape)[trips.part_index]
        values, weights = read_values(trips, self._variable, self._limits)
        segments = SegmentSums(self.segmentation, trips.diaries)
        order = np.argsort(thresholds, axis=1)
        # Each trip is summed once, into the bin between two of its segment's sorted thresholds.
        bins = np.zeros(len(values), np.int16)
        for item in np.take_along_axis(thresholds, order, axis=1).T:
            bins += values > (item.take(segments.segments, mode="clip") if len(item) > 1 else item)
        sums = segments.sum_bins(weights, bins, order.shape[1] + 1).cumsum(axis=2)
        shares = np.take_along_axis(sums, np.argsort(order, axis=1)[np.newaxis], axis=2)
        return {"members": sums[..., -1:], "denominators": sums[..., -1:], "shares": shares}

    def create_result(self, estimate: RatioEstimate, grid: Grid) -> ResultTable:
        parts = [[*self._iterate_rows(estimate, grid, part)] for part in range(self.part_count)]
        if self.part_count > 1:
            parts.append([*map(_subtract_rows, *parts, _compute_correlations(estimate))])
        estimands = rows.describe_estimands({"quantile": estimate}, "distribution's quantile")
        return self.merge_parts(parts, ("quantile",), estimands)

    def _create_first_grid(self) -> Grid:
        shape, (lower, upper) = (self.ratios[0].shape[0], len(self._levels)), self._limits
        count = self.ratios[0].shape[1] + 2
        points = _divide_range(
            max(lower, upper / _MAX_RATIO) if lower >= 0 else lower, upper, count
        )
        thresholds = np.tile(points[1:-1], shape[0]).reshape(*shape, -1)
        return Grid(thresholds, np.full((*shape, 2), self._limits, float))

    def _narrow_grid(
        self, grid: Grid, estimate: RatioEstimate, is_rough: bool
    ) -> tuple[Grid, FloatArray]:
        """Also return the shares that are expected at the new thresholds."""
        thresholds, bounds = grid.thresholds.copy(), grid.bounds.copy()
        centres = np.full(thresholds.shape, np.nan)
        for segment in np.flatnonzero(np.isfinite(estimate.values).all(axis=1)).tolist():
            measured = _read_distribution(grid, estimate, segment)[0]
            smooth = replace(measured, shares=measured.smooth_shares())
            margins = _GRID_Z / INTERVAL_Z * measured.margins + is_rough * _ROUGH_MARGIN
            strict = replace(measured, margins=_BOUND_Z / INTERVAL_Z * measured.margins)
            for index, level in enumerate(self._levels):
                cell = segment, index
                if not is_rough:
                    bounds[cell] = strict.invert_intervals(level, bounds[cell])
                max_margin = _MAX_MARGIN_FRACTION * min(level, 1 - level)
                smooth = replace(smooth, margins=margins.clip(0, max_margin))
                # Without a rejected threshold on one side, the grid grows by its own width.
                reach = measured.thresholds[[0, -1]] + np.ptp(measured.thresholds) * np.r_[-1, 1]
                lower, upper = smooth.invert_intervals(level, reach.clip(*bounds[cell]))
                thresholds[cell] = _divide_range(lower, upper, _THRESHOLD_COUNT)
            centres[segment] = np.interp(thresholds[segment], smooth.thresholds, smooth.shares)
        return Grid(thresholds, bounds), centres.clip(0, 1)

    def _iterate_rows(self, estimate: RatioEstimate, grid: Grid, part: int) -> Iterator[ResultRow]:
        for own_segment, (index, level) in itertools.product(
            range(self.segmentation.segment_count), enumerate(self._levels)
        ):
            name = f"quantile.{self._variable.column}.{level:g}"
            name = self.segmentation.format_name(name, own_segment)
            keys = *self.segmentation.keys[own_segment], f"{level:g}"
            segment = part * self.segmentation.segment_count + own_segment
            cell = segment, index * _THRESHOLD_COUNT + _THRESHOLD_COUNT // 2
            row, bounds = (
                rows.create_cell_row(name, keys, estimate, cell),
                grid.bounds[segment, index],
            )
            if row.value is None:
                yield row
                continue
            answered, eligible = _read_distribution(grid, estimate, segment)
            lower, upper = answered.invert_intervals(level, bounds).tolist()
            value = min(max(answered.estimate_quantile(level), lower), upper)
            error = (upper - lower) / (2 * INTERVAL_Z)
            noise = error * row.noise / row.standard_error if row.standard_error else 0.0
            all_residents = row.all_residents and tuple(
                eligible.invert_intervals(level, bounds).tolist()
            )
            yield ResultRow(
                name, keys, value, noise, error, lower, upper, all_residents=all_residents
            )


def _read_distribution(grid: Grid, estimate: RatioEstimate, segment: int) -> list[_Distribution]:
    """Return it with the intervals for the nodes that answered, and for all residents."""
    thresholds, shares = grid.thresholds[segment].ravel(), estimate.values[segment]
    order = np.argsort(thresholds)
    items = [rows.create_cell_row("", (), estimate, (segment, index)) for index in order]
    intervals = np.array(
        [[(x.lower, x.upper), x.all_residents or (x.lower, x.upper)] for x in items]
    )
    return [
        _Distribution(thresholds[order], shares[order], np.abs(item - shares[order]))
        for item in np.moveaxis(intervals, 0, -1)
    ]


def _has_jump(shares: FloatArray, margins: FloatArray, z_score: float) -> bool:
    return bool(np.ptp(shares) > z_score * margins.mean() / INTERVAL_Z)


def _find_roundest_number(lower: float, upper: float) -> float:
    """Return the number above lower, up to upper, with the fewest digits. Tied values are round."""
    with decimal.localcontext(rounding=decimal.ROUND_FLOOR) as context:
        for context.prec in range(1, sys.float_info.dig):
            if (value := float(+decimal.Decimal(upper))) > lower:
                return 0.0 if lower < 0 <= upper else value
    return upper


def _divide_range(lower: float, upper: float, count: int) -> FloatArray:
    return (np.geomspace if lower > 0 else np.linspace)(lower, upper, count)


def _compute_correlations(estimate: RatioEstimate) -> FloatArray:
    """Return, for each segment and level, that of the errors of the two parts' shares."""
    first, second, difference = (
        (x.noise_variances + x.sampling_variances).reshape(-1, _THRESHOLD_COUNT).mean(axis=1)
        for x in estimate.split_pairs()
    )
    products = np.sqrt(first * second).clip(np.finfo(float).tiny)
    return np.asarray((first + second - difference) / (2 * products)).clip(-1, 1)


def _subtract_rows(first: ResultRow, second: ResultRow, correlation: float) -> ResultRow:
    """Combine the sides of two asymmetric intervals, as Zou and Donner (2008) do."""
    if first.value is None or second.value is None:
        return first if first.value is None else second
    value, values = second.value - first.value, np.array([[first.value], [second.value]])

    def combine_intervals(*intervals: Sequence[float | None]) -> tuple[float, float]:
        sides = np.abs(np.array(intervals, float) - values)
        left, right = sides[0, ::-1], sides[1]
        lower, upper = np.sqrt((left - right) ** 2 + 2 * (1 - correlation) * left * right).tolist()
        return value - lower, value + upper

    lower, upper = combine_intervals((first.lower, first.upper), (second.lower, second.upper))
    side = max(value - lower if value > 0 else upper - value, np.finfo(float).tiny)
    return msgspec.structs.replace(
        first,
        value=value,
        noise=math.hypot(first.noise, second.noise),
        standard_error=(upper - lower) / (2 * INTERVAL_Z),
        lower=lower,
        upper=upper,
        p_value=rows.compute_p_value(INTERVAL_Z * value / max(side, abs(value) / 100)),
        all_residents=first.all_residents
        and second.all_residents
        and combine_intervals(first.all_residents, second.all_residents),
    )

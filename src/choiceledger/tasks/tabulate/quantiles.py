"""Quantiles, by inverting intervals of the distribution function (Woodruff 1952).

Each *stage* estimates the share of the trips at or below some thresholds. The next stage divides
the range in which the quantile must then lie, and the last one gives its interval.
"""

from dataclasses import replace

import numpy as np
import scipy

from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Classification, TableDefinition
from choiceledger.queries.results import Estimand, ResultRow, ResultTable
from choiceledger.tasks.common import rows
from choiceledger.tasks.common.segments import Segmentation, SegmentSums, parse_variable
from choiceledger.tasks.handlers import Query, QuerySequence, run_group
from choiceledger.tasks.ratios.estimates import RatioEstimate
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.ratios.sums import SHARE_LIMITS, Limits, Ratio

MAX_LEVEL_COUNT = 9

# Of the budget that remains for the table. The first stage also counts each segment's residents.
_STAGE_FRACTIONS = 0.3, 0.25, 1.0
# The thresholds of the first stage, and those of each level in a later one.
_FIRST_THRESHOLD_COUNT, _THRESHOLD_COUNT = 14, 9
# In standard errors. A stage's range must miss the quantile far less often than the last interval.
_RANGE_Z = 3.3
# Times, costs and distances are skewed, so the first thresholds span this ratio evenly.
_MAX_RATIO = 1000
_THRESHOLDS, _STAGE = "thresholds", "stage"
_ROW_BYTES = 200


class QuantileTable:
    """Quantiles of a variable, over the trips on which it lies within limits."""

    statistics = ("share",)

    def __init__(
        self, definition: TableDefinition, variable: Classification, limits: Limits
    ) -> None:
        self._levels = tuple(sorted({*definition.levels}))
        if not 0 < len(self._levels) <= MAX_LEVEL_COUNT:
            raise ModelError(
                f"a table has 1 to {MAX_LEVEL_COUNT} quantiles, not {len(self._levels)}"
            )
        self._segmentation, self._variable = Segmentation(definition.segmentation), variable
        self._limits, count = limits, self._segmentation.segment_count * len(self._levels)
        levels = ", ".join(f"{level:g}" for level in self._levels)
        subject = "Median" if self._levels == (0.5,) else f"Quantiles {levels}"
        self.title = self._segmentation.format_title(f"{subject} of {variable.column}")
        self._scope = definition.is_partial * " (only values from {:.12g} to {:.12g})".format(
            *limits
        )
        row_bytes = self._segmentation.row_bytes + len(variable.column.encode()) + _ROW_BYTES
        self.result_bytes = count * row_bytes
        size = max(_FIRST_THRESHOLD_COUNT, _THRESHOLD_COUNT * len(self._levels))
        self.ratios = [self._create_ratio(0, size)]

    def run_queries(self, max_weight: float) -> QuerySequence[tuple[ResultTable, RatioEstimator]]:
        """Also return the estimator of the last stage."""
        count, (lower, upper) = self._segmentation.segment_count, self._limits
        grid = np.linspace(lower, upper, _FIRST_THRESHOLD_COUNT + 2)
        if lower >= 0:
            grid = np.geomspace(max(lower, upper / _MAX_RATIO), upper, len(grid))
        thresholds = np.tile(grid[1:-1], (count, 1, 1))
        ranges = np.tile(np.array(self._limits, float), (count, len(self._levels), 1))
        for stage, fraction in enumerate(_STAGE_FRACTIONS):
            ratio = self._create_ratio(stage, thresholds[0].size)
            estimator = RatioEstimator([ratio], max_weight)
            arguments = {_THRESHOLDS: thresholds.ravel().tolist(), _STAGE: [float(stage)]}
            yield from run_group(estimator.run_queries(), arguments, fraction)
            estimate = estimator.estimates[ratio.name]
            if stage == 0:
                is_withheld = estimate.is_withheld[:, 0]
            shares = _list_shares(estimate).reshape(*thresholds.shape, -1)
            shape = *ranges.shape[:2], thresholds.shape[2]
            points = np.broadcast_to(thresholds, shape)
            shares = np.broadcast_to(shares, (*shape, shares.shape[-1]))
            if fraction == 1 or np.isnan(shares).all():
                break
            for cell in np.ndindex(shape[:2]):
                values = shares[cell][:, :1]
                bounds = values + _RANGE_Z / INTERVAL_Z * (shares[cell][:, 3:5] - values)
                ranges[cell] = _invert_bounds(
                    points[cell], bounds, self._levels[cell[1]], ranges[cell]
                )
            thresholds = np.linspace(ranges[..., 0], ranges[..., 1], _THRESHOLD_COUNT, axis=-1)
        table_rows = []
        for cell in np.ndindex(ranges.shape[:2]):
            level = self._levels[cell[1]]
            name = f"quantile.{self._variable.column}.{level:g}"
            name = self._segmentation.format_name(name, cell[0])
            keys = *self._segmentation.keys[cell[0]], f"{level:g}"
            if np.isnan(shares[cell]).any():
                note = rows.WITHHELD_NOTE if is_withheld[cell[0]] else rows.TOO_NOISY_NOTE
                table_rows.append(ResultRow(name, keys, None, note=note))
            else:
                arrays = points[cell], shares[cell], ranges[cell]
                table_rows.append(
                    _create_row(name, keys, level, *arrays, bool(estimate.has_absence))
                )
        estimands = {
            key: Estimand(f"the quantile of {item.description}", item.cap)
            for key, item in rows.describe_estimands({"quantile": estimate}, "distribution").items()
        }
        key_names = *self._segmentation.column_names, "quantile"
        return ResultTable(
            self.title + self._scope, key_names, tuple(table_rows), estimands
        ), estimator

    def compute_sums(
        self, diaries: Diaries, weights: FloatArray, query: Query
    ) -> tuple[Ratio, dict[str, FloatArray]]:
        """A segment whose thresholds are NaN is withheld, and its trips are not summed."""
        thresholds = np.reshape(
            query.arguments[_THRESHOLDS], (self._segmentation.segment_count, -1)
        )
        ratio = self._create_ratio(int(query.arguments[_STAGE][0]), thresholds.shape[1])
        values = ColumnReader(diaries).evaluate_expression(parse_variable(self._variable))
        segments = SegmentSums(self._segmentation, diaries)
        indexes = self._segmentation.classify_trips(diaries)
        weights = weights * ((self._limits[0] <= values) & (values <= self._limits[1]))
        weights *= np.isfinite(thresholds[:, 0]).take(indexes, mode="clip")
        parts = [
            segments.sum_trips(weights * (values <= item.take(indexes, mode="clip")))
            for item in thresholds.T
        ]
        return ratio, {
            ratio.name: np.concatenate(parts, axis=2),
            ratio.denominator: segments.sum_trips(weights),
        }

    def _create_ratio(self, stage: int, size: int) -> Ratio:
        ratio = Ratio(
            f"{self.title}/shares",
            f"{self.title}/trips",
            (self._segmentation.segment_count, size),
            counts_classes=True,
            has_sampling_error=True,
            limits=SHARE_LIMITS,
        )
        return ratio if stage else replace(ratio, members=ratio.denominator)


def _list_shares(estimate: RatioEstimate) -> FloatArray:
    """Return per cell: the value, its interval, that for all residents, and the noise's part."""
    items = (rows.create_cell_row("", (), estimate, x) for x in np.ndindex(estimate.values.shape))
    table = []
    for item in items:
        interval, error = (item.lower, item.upper), item.standard_error
        fraction = error and item.noise / error
        table.append([item.value, *interval, *(item.all_residents or interval), fraction])
    return np.array(table, float)


def _invert_bounds(
    thresholds: FloatArray, bounds: FloatArray, level: float, limits: FloatArray
) -> tuple[float, float]:
    """Return the range of the quantile, given bounds of the shares at thresholds within limits.

    Each end moves inward only while every test rejects, so it errs no more often than one test.
    """
    if np.isnan(bounds).any():
        return np.nan, np.nan
    points = np.r_[limits[0], thresholds, limits[1]]
    lower = points[np.cumprod(bounds[:, 1] < level).sum()]
    upper = points[-1 - np.cumprod(bounds[::-1, 0] > level).sum()]
    return float(lower), float(upper)


def _create_row(
    name: str,
    keys: tuple[str, ...],
    level: float,
    thresholds: FloatArray,
    shares: FloatArray,
    limits: FloatArray,
    has_absence: bool,
) -> ResultRow:
    lower, upper = _invert_bounds(thresholds, shares[:, 1:3], level, limits)
    monotone = scipy.optimize.isotonic_regression(shares[:, 0]).x
    value = float(np.clip(np.interp(level, monotone, thresholds), lower, upper))
    error = (upper - lower) / (2 * INTERVAL_Z)
    all_residents = (
        _invert_bounds(thresholds, shares[:, 3:5], level, limits) if has_absence else None
    )
    noise = error * float(np.median(shares[:, 5]))
    return ResultRow(name, keys, value, noise, error, lower, upper, all_residents=all_residents)

"""Estimates tables of ratios, such as shares and means, with their standard errors.

Three queries measure all the tables of a job:

1. The members of each cell, and the norms of the residents' sums, which give their scales.
2. Numerators and denominators together, which give a rough *centre* of each cell's ratio.
3. The residuals about the centres, and the denominators. A ratio is its centre plus their quotient.
   Residuals are smaller than numerators and have either sign, so noise and clipping move them less.
   Their squares, their derivatives in a fit's parameters, `long_diaries` and `outliers` give the
   errors.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from choiceledger.analysis import bounds, long_diaries, outliers
from choiceledger.analysis.handlers import Answer, Flags, Query, QuerySequence
from choiceledger.analysis.long_diaries import SIZE_BLOCK_NAME, SizeEstimate, SizeMeasurement
from choiceledger.analysis.minimum_count import compute_count_threshold
from choiceledger.analysis.ratio_blocks import (
    CENTRE_SHARE,
    BlockPlanner,
    create_member_blocks,
    get_release,
)
from choiceledger.analysis.ratio_sums import NORM_STAGE, SHARE_LIMITS, Part, Ratio
from choiceledger.queries.blocks import Release, count_words
from choiceledger.queries.radial_code import FloatArray


@dataclass
class RatioEstimate:
    """Arrays with the shape of a `Ratio`. A value is NaN if it is withheld or too noisy.

    Attributes:
        sampling_variances: includes the errors from absence, and from clipping the long diaries
            that were detected.
        gradients: with one more axis, as in `ResidentSums`.
        gradient_noise_variances: the variance of the noise in each of a cell's gradients.
        outlier_margins: with a last axis of size 2: what `outliers` adds below and above the 95%
            interval.
    """

    values: FloatArray
    is_withheld: Flags
    noise_variances: FloatArray
    sampling_variances: FloatArray
    gradient_noise_variances: FloatArray
    gradients: FloatArray
    outlier_margins: FloatArray

    def compute_standard_error(self, cell: tuple[int, int]) -> float:
        """Combine noise, sampling error and, by the delta method, the parameters' uncertainty."""
        squares = np.square(self.gradients[cell]) - self.gradient_noise_variances[cell]
        variance = self.noise_variances[cell] + self.sampling_variances[cell]
        return math.sqrt(variance + max(squares.sum(), 0))

    def add(self, other: "RatioEstimate") -> "RatioEstimate":
        """Return the sum of two estimates that share only the uncertainty of the parameters."""
        return RatioEstimate(*map(np.add, vars(self).values(), vars(other).values()))

    def constrain_shares(self) -> "RatioEstimate":
        """Return the estimate with the nearest values that are shares of a segment's trips.

        They are not negative, and add up to at most 1 (Held, Wolfe and Crowder 1974).
        """
        descending = -np.sort(-np.nan_to_num(self.values).clip(0), axis=1)
        excesses = (descending.cumsum(axis=1) - 1) / np.arange(1, descending.shape[1] + 1)
        shifts = excesses.max(axis=1, keepdims=True, initial=0)
        return replace(self, values=np.maximum(self.values - shifts, 0))


class RatioSurvey:
    """estimates, sizes and the counts are final once `run_queries` has returned.

    With max_weight, the intervals allow for a few residents whose weights reach it. With
    is_filtered, the sums must include the diaries' full lengths. With measures_sizes, sizes is
    precise even if no ratio divides by it.

    Attributes:
        arguments: what the queries of centres and sums pass to the task's own block source.
    """

    def __init__(
        self,
        ratios: Sequence[Ratio],
        max_weight: float | None = None,
        is_filtered: bool = False,
        measures_sizes: bool = False,
    ) -> None:
        self._ratios, self._max_weight = list(ratios), max_weight
        self._measures_sizes = measures_sizes
        self._planner = BlockPlanner(ratios, max_weight is not None, is_filtered)
        self._ranges: dict[Ratio, outliers.ResidualRange] = {}
        # How far a change of all residents could move each value, and the cells of those values.
        self._value_spans: dict[Ratio, tuple[FloatArray, Flags]] = {}
        # The same for one more trip per resident, with a weight of 1.
        self._trip_spans: dict[Ratio, tuple[FloatArray, Flags]] = {}
        self.arguments: dict[str, list[float]] = {}
        self.cohort_size = self.eligible_count = 0
        self.sizes = SizeEstimate(1.0, 0.0, 0.0, 0.0)
        self.estimates = {ratio.name: _create_empty_estimate(ratio) for ratio in ratios}

    def run_queries(self) -> QuerySequence[None]:
        if measurement := (yield from self.measure_norms()):
            yield from self.measure_centres()
            yield from self.measure_sums(measurement)

    def measure_norms(self) -> QuerySequence[SizeMeasurement | None]:
        """Return None if no ratio can be measured."""
        members = create_member_blocks(self._ratios)
        blocks = (*members, *self._planner.create_norm_blocks())
        share = sum(block.cost for block in blocks)
        answer = yield Query(NORM_STAGE, share, blocks, self._list_centres())
        measurement = long_diaries.create_size_measurement(answer, self._max_weight)
        for ratio in self._ratios:
            self._record_members(ratio, answer, count_words(members))
            if not (measurement and self._planner.choose_bounds(ratio, answer)):
                self.estimates[ratio.name].values[:] = np.nan
        return measurement if self._keep_measurable_ratios() else None

    def measure_centres(self) -> QuerySequence[dict[str, RatioEstimate]]:
        """Return rough values, with their noise alone. This query may be repeated."""
        arguments = self._list_centres() | self._planner.pair_scales | self.arguments
        answer = yield Query("sums", CENTRE_SHARE, self._planner.create_pair_blocks(), arguments)
        # The centre is that of the smaller residents. About the exact mean, the layers' sums would
        # change sign, and the gap between the two signs would look like their end.
        for ratio in self._ratios:
            self.estimates[ratio.name].values = self._read_pairs(ratio, answer, margin=-2).values
        return {ratio.name: self._read_pairs(ratio, answer, margin=0) for ratio in self._ratios}

    def measure_sums(self, measurement: SizeMeasurement, share: float = 1.0) -> QuerySequence[None]:
        """With a share of the budget below 1, this query may be repeated."""
        ranges = self._plan_ranges(measurement)
        blocks = self._planner.create_sum_blocks(measurement, bool(ranges), self._measures_sizes)
        arguments = self._list_centres() | measurement.arguments | ranges | self.arguments
        answer = yield Query("sums", share, blocks, arguments)
        self.cohort_size, self.eligible_count = answer.cohort_size, answer.eligible_count
        self.sizes = measurement.read_answer(answer)
        for ratio in self._ratios:
            cells = self._find_cells(ratio)
            self._record_variances(
                ratio, answer, cells, self._record_sums(ratio, answer)[cells], measurement
            )

    def update_population(self, changed_count: int, eligible_count: int) -> None:
        """Describe eligible_count residents, after changed_count have left or changed since.

        As in an outage, those may have had any values within the limits, and the maximum weight.
        """
        share, self.eligible_count = changed_count / eligible_count, eligible_count
        for ratio, (spans, cells) in self._value_spans.items():
            self.estimates[ratio.name].outlier_margins[cells] += share * spans[:, np.newaxis]
        error = share * self.sizes.max_region_size / bounds.NORMAL_QUANTILE_95
        self.sizes = replace(self.sizes, absence_error=self.sizes.absence_error + error)

    def update_sizes(self, sizes: SizeEstimate, changed_share: float) -> None:
        """Adopt sizes, measured after changed_share of the residents have left or changed.

        `update_population` allows for diaries of mean length. The difference of the mean sizes
        shows the further trips that were imported or removed, which may have any values too.
        """
        before, after = (item.clipped + item.detected_excess for item in (self.sizes, sizes))
        change = min(abs(after - before), changed_share * long_diaries.MAX_EXCESS_RATIO * before)
        # Removed trips move a value more, as they leave a smaller denominator.
        change *= (1 + changed_share) * before / min(before, after)
        for ratio, (spans, cells) in self._trip_spans.items():
            self.estimates[ratio.name].outlier_margins[cells] += change * spans
        self.sizes = sizes

    def drop_ratio(self, name: str) -> None:
        """Leave the named ratio out of the later queries."""
        self.estimates[name].values[:] = np.nan
        self._keep_measurable_ratios()

    def _keep_measurable_ratios(self) -> bool:
        """Drop the ratios that have no cell left, and return whether any remains."""
        counts = {ratio: int(self._find_cells(ratio).sum()) for ratio in self._ratios}
        self._planner.cell_counts = {ratio: count for ratio, count in counts.items() if count}
        self._ratios = list(self._planner.cell_counts)
        return bool(self._ratios)

    def _find_cells(self, ratio: Ratio) -> Flags:
        is_measured: Flags = np.isfinite(self.estimates[ratio.name].values)
        return is_measured

    def _list_centres(self) -> dict[str, list[float]]:
        return {
            ratio.name: self.estimates[ratio.name].values.ravel().tolist() for ratio in self._ratios
        }

    def _plan_ranges(self, measurement: SizeMeasurement) -> dict[str, list[float]]:
        """Return the arguments of the outliers' word, or none if no ratio can have outliers."""
        mean_size, weighted_size = measurement.unclipped_mean_size, measurement.weighted_size
        self._ranges = {}
        for ratio in self._ratios:
            if limits := self._planner.get_limits(ratio):
                bound = self._planner.get_bound(Part.RESIDUALS, ratio)
                magnitude = self._planner.get_mean_magnitude(ratio)
                # Otherwise it counts residents, and each has one value: the weight itself.
                sums_trips = ratio.grows_with_size
                # The largest residual of an unweighted share is small enough to be the clip bound.
                is_share = self._max_weight is None and (not ratio.limits or limits == SHARE_LIMITS)
                if is_share or ratio.name in self._planner.default_names:
                    bound = math.inf
                self._ranges[ratio] = outliers.create_residual_range(
                    limits,
                    self.estimates[ratio.name].values,
                    mean_size if sums_trips else 1.0,
                    bound,
                    ratio.has_fractional_denominators,
                    weighted_size=weighted_size if sums_trips else 1.0,
                    mean_magnitude=magnitude if sums_trips else math.inf,
                )
        ranges = {
            Part.RESIDUALS.format_name(ratio): [item.min_bound, item.max_norm]
            for ratio, item in self._ranges.items()
            if item.permits_outliers
        }
        return ranges and ranges | {outliers.OUTLIER_BLOCK_NAME: [max(mean_size, weighted_size)]}

    def _record_members(self, ratio: Ratio, answer: Answer, test_count: int) -> None:
        if ratio.members:
            estimate = self.estimates[ratio.name]
            members = get_release(answer, Part.MEMBERS, ratio)
            is_passed = _test_counts(members, answer, test_count)
            estimate.is_withheld[:] = ~is_passed.reshape(ratio.shape[0], -1)
            estimate.values[estimate.is_withheld] = np.nan

    def _read_pairs(self, ratio: Ratio, answer: Answer, margin: int) -> RatioEstimate:
        """Shrink each cell's ratio toward its category's, by the noise in its denominator."""
        estimate, cells = _create_empty_estimate(ratio), self._find_cells(ratio)
        means, noise = bounds.estimate_rough_mean(get_release(answer, Part.PAIRS, ratio), margin)
        numerators = np.zeros(ratio.shape)
        numerators[cells], denominators = np.split(means, [cells.sum()])
        [scale] = self._planner.pair_scales[Part.PAIRS.format_name(ratio)]
        numerators *= scale
        denominators = cells * denominators.reshape(ratio.denominator_shape).clip(0)
        products, squares = numerators * denominators, np.square(denominators)
        penalty = (bounds.MIN_SIGNAL_RATIO * noise) ** 2
        pooled = products.sum(axis=0) / (squares.sum(axis=0) + noise**2)
        estimate.values = np.where(cells, products + penalty * pooled, np.nan) / (squares + penalty)
        estimate.noise_variances = noise**2 * (scale**2 + estimate.values**2) / (squares + penalty)
        _impose_total(ratio, estimate.values)
        return estimate

    def _record_sums(self, ratio: Ratio, answer: Answer) -> FloatArray:
        """Return the cells' mean denominators."""
        estimate, residuals = self.estimates[ratio.name], np.zeros(ratio.shape)
        cells = self._find_cells(ratio)
        residuals[cells], noise, margins = self._read_residuals(ratio, answer)
        denominators, denominator_noise = self._read_denominators(ratio, answer)
        denominators = np.broadcast_to(denominators.reshape(ratio.denominator_shape), ratio.shape)
        estimate.outlier_margins[cells] = margins / denominators[cells, np.newaxis]
        offsets = residuals / denominators
        estimate.values += offsets
        # Only noise keeps a complete segment from adding up.
        kept_shares = 1 - _impose_total(ratio, estimate.values) / ratio.shape[1]
        variances = kept_shares * noise**2 + (offsets * denominator_noise) ** 2
        estimate.noise_variances = variances / np.square(denominators)
        return denominators

    def _read_residuals(self, ratio: Ratio, answer: Answer) -> tuple[FloatArray, float, FloatArray]:
        """Return the means, their noise, and their margins for outliers."""
        release = get_release(answer, Part.RESIDUALS, ratio)
        norms = get_release(answer, Part.RESIDUAL_NORMS, ratio)
        is_undetected = ratio.name in self._planner.default_names or not bounds.choose_bound(norms)
        min_bound = is_undetected * self._planner.get_bound(Part.RESIDUALS, ratio)
        residual_range = self._ranges.get(ratio)
        range_bound = residual_range.min_bound if residual_range else 0.0
        means, noise = bounds.estimate_mean(release, norms, max(min_bound, range_bound))
        margins = np.zeros((len(means), 2))
        if residual_range and residual_range.permits_outliers:
            word = answer.releases[outliers.OUTLIER_BLOCK_NAME]
            means, noise, margins = residual_range.correct_means(means, noise, release, word)
            long_margins = outliers.compute_long_outlier_margins(
                means, noise, residual_range.max_norm, release, word, len(self._ranges)
            )
            margins = np.maximum(margins, long_margins)
            is_suspect = self.sizes.detected_excess and outliers.has_probable_outliers(word)
            if is_suspect and ratio.allows_any_values:
                # Nothing shows that the outliers are not the long diaries.
                excess = self.sizes.clipped * self.sizes.compute_excess_interval()[1]
                margins = np.maximum(margins, excess * residual_range.distances)
        if self._max_weight is None:
            return means, noise, margins
        clipped = bounds.estimate_mean(release, norms, min_bound)
        return outliers.choose_clipped_means(*clipped, means, noise, margins)

    def _read_denominators(self, ratio: Ratio, answer: Answer) -> tuple[FloatArray, float]:
        """A denominator that may be zero is NaN."""
        if ratio.denominator == SIZE_BLOCK_NAME:
            means, noise = np.array([self.sizes.clipped]), self.sizes.clipped_noise
            floors, floor_noise = means, noise
        else:
            release = get_release(answer, Part.DENOMINATORS, ratio)
            means, noise = bounds.estimate_rough_mean(release)
            floors, floor_noise = bounds.estimate_rough_mean(release, margin=-1)
        is_positive = floors >= bounds.MIN_SIGNAL_RATIO * floor_noise
        return np.where(is_positive, np.maximum(means, floors), np.nan), noise

    def _estimate_active_fractions(
        self, ratio: Ratio, cells: Flags, denominators: FloatArray
    ) -> FloatArray:
        """Return the share of the residents that would hold each cell's segment by themselves."""
        fractions = denominators
        if ratio.grows_with_size:
            fractions = fractions * self.sizes.nonempty_share / self.sizes.clipped
        values = self.estimates[ratio.name].values[cells]
        if 0 in ratio.shared_axes:  # The segment is in the numerator.
            return fractions * values
        if ratio.total == 1:  # One region may have all of a rare class, or of its complement.
            return fractions * 2 * np.minimum(values, 1 - values)
        return fractions

    def _record_variances(
        self,
        ratio: Ratio,
        answer: Answer,
        cells: Flags,
        denominators: FloatArray,
        measurement: SizeMeasurement,
    ) -> None:
        estimate = self.estimates[ratio.name]
        # Together, the clipped diaries may differ from the others as much as one resident does.
        excess = ratio.grows_with_size * self.sizes.compute_excess_interval()[0]
        factor = 1 / self.cohort_size if ratio.has_sampling_error else answer.absence_variance
        factor += (excess / (1 + excess)) ** 2
        squares, square_noise = _read_mean(answer, Part.SQUARES, ratio)
        absence = get_release(answer, Part.RESIDUALS, ratio).absence
        active_fractions = self._estimate_active_fractions(ratio, cells, denominators)
        variances = absence.compute_variances(squares.clip(square_noise), active_fractions)
        if ratio.allows_any_values and (residual_range := self._ranges.get(ratio)):
            filter_factor = measurement.filter_factor if ratio.grows_with_size else 1
            unit_margins = filter_factor * residual_range.compute_outage_margins()
            self._value_spans[ratio] = unit_margins.sum(axis=1) / denominators, cells
            if ratio.grows_with_size:
                # Imported trips move a value toward their own, and removed trips away from it.
                distances = residual_range.distances.max(axis=1) / denominators
                self._trip_spans[ratio] = distances[:, np.newaxis], cells
            margins = absence.region_share * unit_margins
            margins -= bounds.NORMAL_QUANTILE_95 * np.sqrt(variances)[:, np.newaxis]
            estimate.outlier_margins[cells] += margins.clip(0) / denominators[:, np.newaxis]
        variances += factor * squares.clip(0)
        estimate.sampling_variances[cells] = variances / np.square(denominators)
        if ratio.gradient_count:
            gradients, noise = _read_mean(answer, Part.GRADIENTS, ratio)
            gradients = gradients.reshape(-1, ratio.gradient_count)
            estimate.gradients[cells] = gradients / denominators[:, np.newaxis]
            estimate.gradient_noise_variances[cells] = np.square(noise / denominators)


def _create_empty_estimate(ratio: Ratio) -> RatioEstimate:
    return RatioEstimate(
        values=np.zeros(ratio.shape),
        is_withheld=np.zeros(ratio.shape, np.bool),
        noise_variances=np.zeros(ratio.shape),
        sampling_variances=np.zeros(ratio.shape),
        gradient_noise_variances=np.zeros(ratio.shape),
        gradients=np.zeros((*ratio.shape, ratio.gradient_count)),
        outlier_margins=np.zeros((*ratio.shape, 2)),
    )


def _impose_total(ratio: Ratio, values: FloatArray) -> Flags:
    """Shift the segments of values that lack no cell to ratio.total, in place, and flag them."""
    gaps = (np.nan if ratio.total is None else ratio.total) - values.sum(axis=1, keepdims=True)
    values += np.nan_to_num(gaps) / ratio.shape[1]
    is_shifted: Flags = np.isfinite(gaps)
    return is_shifted


def _test_counts(members: Release, answer: Answer, test_count: int) -> Flags:
    """Flag the cells that pass at any clip bound. Clipping can only lower a count."""
    is_passed = np.zeros(members.layers.shape[1], np.bool)
    for layer_count in range(1, len(members.knots) + 1):
        means, noise = members.sum_layers(layer_count)
        threshold = compute_count_threshold(
            answer.cohort_size * noise, answer.rho_units, test_count
        )
        is_passed |= answer.cohort_size * means >= threshold
    return is_passed


def _read_mean(answer: Answer, part: Part, ratio: Ratio) -> tuple[FloatArray, float]:
    return bounds.estimate_rough_mean(get_release(answer, part, ratio))

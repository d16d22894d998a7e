"""Estimates tables of winsorized ratios, such as shares and means, with their standard errors.

A resident's *residuals* are the numerators minus the ratios times the denominators. If their norm
exceeds the table's *cap*, they are shortened to it, and the winsorized ratios are those at which
the residuals then add up to zero. The cap is chosen before the last query and independently of its
noise, so an interval covers those ratios for any diaries. The queries measure, in order:

1. The members of each segment (`segment_counts`).
2. The scales of the residents' sums.
3. Numerators and denominators together, which give a rough *centre* of each cell's ratio.
4. The norms of the residuals about the centres, and the residents beyond their tail (`cap_search`).
5. The capped residuals, and the denominators. A ratio is its centre plus their quotient. The
   residuals' squares and their derivatives in a fit's parameters give the other errors.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from choiceledger.queries.blocks import Release
from choiceledger.queries.clipped_mean import ClippedMean, estimate_clipped_mean
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.norms import (
    MIN_SIGNAL_RATIO,
    estimate_mean_norm,
    estimate_quantile,
    get_fraction_noise,
    read_norms,
)
from choiceledger.tasks.common.segment_counts import confirm_segments
from choiceledger.tasks.handlers import Answer, Flags, Query, QuerySequence, add_arguments
from choiceledger.tasks.ratios import queries as ratio_queries
from choiceledger.tasks.ratios.cap_search import (
    DEFAULT_SEARCH_PLAN,
    Cap,
    CapSearchPlan,
    choose_first_bound,
    compute_total_floor,
    locate_groups,
    search_caps,
)
from choiceledger.tasks.ratios.estimates import create_empty_estimate
from choiceledger.tasks.ratios.sums import (
    LENGTH_NAME,
    NONEMPTY_NAME,
    NORM_STAGE,
    SIZE_NAME,
    Part,
    Ratio,
)

# The shares of the residents that the rough centres, and a denominator's floor, may clip.
_CENTRE_CAPPED_SHARE, _FLOOR_CAPPED_SHARE = 0.01, 0.2
# The centres clip more if that share is under this many standard deviations of its noise.
_CENTRE_CAPPED_SCORE, _MAX_CENTRE_CAPPED_SHARE = 6.0, 0.3
# The noise of the last query over that of the residuals' norms, from their typical budgets.
_SUM_NOISE_RATIO = 0.35
# Noise alone can seem to raise a denominator's bound by up to this factor.
_MIN_RAISE_FACTOR = 6.0
# If its norms are all noise, a part concerns a few residents at most. Its bound is then this
# fraction of the preceding part's, starting with the denominators' times the ratio's unit.
_DEFAULT_BOUND_FRACTIONS = {Part.RESIDUALS: 1 / 4, Part.GRADIENTS: 1 / 16}


@dataclass(frozen=True)
class _Scales:
    """The mean norms of a ratio's numerators, denominators and gradients, over all residents."""

    numerator: float
    denominator: float
    gradient: float


class RatioEstimator:
    """estimates and last_answer are final once `run_queries` has returned.

    Absent nodes may have residents with max_weight.

    Attributes:
        arguments: what the queries pass to the task's own block source.
        last_answer: that of the latest query of sums, if there was one.
    """

    def __init__(self, ratios: Sequence[Ratio], max_weight: float = 1.0) -> None:
        self._max_weight = max_weight
        self._cell_counts = {ratio: ratio.cell_count for ratio in ratios}
        # By the name of a block: its bound, any special cost, and what nodes need to compute it.
        self._bounds: dict[str, float] = {}
        self._costs: dict[str, float] = {}
        self._block_arguments: dict[str, list[float]] = {}
        # The denominators' bounds that a detected group has raised.
        self._min_caps: dict[str, float] = {}
        self._scales: dict[Ratio, _Scales] = {}
        self._denominators: dict[Ratio, FloatArray] = {}
        self._nonempty_share = self._mean_size = self._region_size = 1.0
        self.arguments: dict[str, list[float]] = {}
        self.last_answer: Answer | None = None
        self.estimates = {ratio.name: create_empty_estimate(ratio) for ratio in ratios}

    def run_queries(self) -> QuerySequence[None]:
        if (yield from self.measure_scales()):
            yield from self.measure_centres()
            yield from self.choose_caps()
            yield from self.measure_sums()

    def measure_scales(self) -> QuerySequence[bool]:
        """Return whether any ratio can be measured."""
        ratios = list(self._cell_counts)
        sequence = confirm_segments(ratio_queries.count_segments(ratios))
        is_passed = yield from add_arguments(sequence, self.arguments)
        for ratio in filter(lambda item: item.members, ratios):
            estimate = self.estimates[ratio.name]
            estimate.is_withheld[~is_passed[Part.MEMBERS.format_name(ratio)]] = True
            estimate.values[estimate.is_withheld] = np.nan
        if not self._keep_measurable_ratios():
            return False
        blocks = ratio_queries.create_scale_blocks(self._cell_counts)
        answer = yield Query(
            NORM_STAGE, ratio_queries.SCALE_FRACTION, blocks, self._get_arguments()
        )
        self._record_sizes(answer)
        for ratio in self._cell_counts:
            if not self._record_scales(ratio, answer):
                self.estimates[ratio.name].values[:] = np.nan
        return self._keep_measurable_ratios()

    def measure_centres(self) -> QuerySequence[None]:
        """Set estimates to rough values, with their noise alone. This query may be repeated."""
        answer = yield self._create_sum_query([Part.PAIRS], ratio_queries.CENTRE_FRACTION)
        for ratio in self._cell_counts:
            self._record_pairs(ratio, _get_release(answer, Part.PAIRS, ratio))

    def choose_caps(self, search_plan: CapSearchPlan = DEFAULT_SEARCH_PLAN) -> QuerySequence[None]:
        names = {ratio: Part.RESIDUALS.format_name(ratio) for ratio in self._cell_counts}
        blocks = tuple(
            ratio_queries.create_residual_norm_block(ratio, self._bounds[name])
            for ratio, name in names.items()
        )
        fraction = ratio_queries.RESIDUAL_NORM_FRACTION
        answer = yield Query(NORM_STAGE, fraction, blocks, self._get_arguments())
        for ratio, name in names.items():
            bound = choose_first_bound(answer.releases[name], ratio.is_total)
            min_cap = self._compute_min_cap(ratio, answer.releases[name])
            self._bounds[name] = max(bound or self._bounds[name], min_cap)
        bounds = {name: self._bounds[name] for ratio, name in names.items() if ratio.is_reported}
        caps = yield from add_arguments(search_caps(bounds, search_plan), self._get_arguments())
        self._bounds |= {name: cap.bound for name, cap in caps.items()}
        for ratio, name in names.items():
            self.estimates[ratio.name].caps = (caps.get(name, Cap(self._bounds[name])),)
            if gradient := self._scales[ratio].gradient:
                noise = (
                    _SUM_NOISE_RATIO
                    * get_fraction_noise(answer.releases[name])
                    * self._bounds[name]
                )
                self._costs |= ratio_queries.divide_costs(ratio, gradient / noise)
            self._bounds[Part.SQUARES.format_name(ratio)] = self._bounds[name] ** 2
            self._block_arguments[Part.SQUARES.format_name(ratio)] = [self._bounds[name]]
        # Residents whom a raised cap includes must count in the denominators too.
        counts = {
            Part.DENOMINATORS.format_name(ratio): count
            for ratio in names
            if (count := self.estimates[ratio.name].caps[0].included_count)
            and not ratio.is_per_resident
        }
        bounds = {name: self._bounds[name] for name in counts}
        located = yield from add_arguments(locate_groups(bounds, counts), self._get_arguments())
        self._min_caps = {x: y for x, y in located.items() if y > _MIN_RAISE_FACTOR * bounds[x]}
        self._bounds |= self._min_caps
        # The centres omit that group, so these denominators need the residuals' precision.
        self._costs |= dict.fromkeys(self._min_caps, ratio_queries.SUM_COSTS[Part.RESIDUALS])

    def measure_sums(self, budget_fraction: float = 1.0) -> QuerySequence[None]:
        """With a budget_fraction below 1, this query may be repeated."""
        self.last_answer = answer = yield self._create_sum_query(
            ratio_queries.SUM_COSTS, budget_fraction
        )
        for ratio in self._cell_counts:
            cells = self._find_cells(ratio)
            self._denominators[ratio] = self._record_sums(ratio, answer)
            self._record_errors(ratio, answer, cells)

    def allow_for_departures(self, answer: Answer) -> None:
        """Widen the intervals, so that they hold for the residents who are eligible at answer.

        A resident who has left since `measure_sums` had at most the cap in residuals.
        """
        if not self.last_answer:
            return
        count = answer.changed_count - self.last_answer.changed_count
        share = count / self.last_answer.eligible_count
        for ratio, denominators in self._denominators.items():
            bound = self._bounds.get(Part.DENOMINATORS.format_name(ratio), 1.0)
            remaining = np.maximum(denominators - share * bound, 1e-9 * denominators)
            margins = share * self._bounds[Part.RESIDUALS.format_name(ratio)] / remaining
            self.estimates[ratio.name].margins += margins[..., np.newaxis]

    def list_caps(self) -> list[Cap]:
        return [cap for estimate in self.estimates.values() for cap in estimate.caps]

    def _keep_measurable_ratios(self) -> bool:
        """Drop the ratios that have no cell left, and return whether any remains."""
        counts = {ratio: int(self._find_cells(ratio).sum()) for ratio in self._cell_counts}
        self._cell_counts = {ratio: count for ratio, count in counts.items() if count}
        return bool(self._cell_counts)

    def _find_cells(self, ratio: Ratio) -> Flags:
        is_measured: Flags = np.isfinite(self.estimates[ratio.name].values)
        return is_measured

    def _get_arguments(self) -> dict[str, list[float]]:
        centres = {
            x.name: self.estimates[x.name].values.ravel().tolist() for x in self._cell_counts
        }
        return centres | self._block_arguments | self.arguments

    def _create_sum_query(self, parts: Iterable[Part], budget_fraction: float) -> Query:
        blocks = ratio_queries.create_part_blocks(
            parts, self._cell_counts, self._bounds, self._costs
        )
        return Query("sums", budget_fraction, blocks, self._get_arguments())

    def _record_sizes(self, answer: Answer) -> None:
        [offset], noise = answer.releases[NONEMPTY_NAME].sum_layers()
        self._nonempty_share = float(np.clip(offset + 0.5, min(noise, 1), 1))
        self._mean_size = estimate_mean_norm(answer.releases[SIZE_NAME]) / self._nonempty_share
        if lengths := answer.releases.get(LENGTH_NAME):
            weight = self._max_weight if math.isfinite(self._max_weight) else 0.0
            self._region_size = max(weight * estimate_mean_norm(lengths), self._mean_size)

    def _record_scales(self, ratio: Ratio, answer: Answer) -> bool:
        """Return False if the norms of the denominators are all noise."""
        means = {
            part: tail
            for part in (Part.DENOMINATORS, *_DEFAULT_BOUND_FRACTIONS)
            if (release := answer.releases.get(part.format_name(ratio)))
            and (tail := read_norms(release)).is_detected
        }
        if not (ratio.is_per_resident or Part.DENOMINATORS in means):
            return False
        bound = denominator = rough_denominator = 1.0
        if mean := means.get(Part.DENOMINATORS):
            self._bounds[Part.DENOMINATORS.format_name(ratio)] = bound = mean.cap
            denominator = float(np.maximum(mean.values, mean.noise)[0])
            rough_denominator = _find_rough_bound(_get_release(answer, Part.DENOMINATORS, ratio))
        bound *= ratio.unit
        for part, fraction in _DEFAULT_BOUND_FRACTIONS.items():
            bound = means[part].cap if part in means else fraction * bound
            self._bounds[part.format_name(ratio)] = bound
        numerator, scale, rough_numerator = 0.0, ratio.unit, 0.0
        if mean := means.get(Part.RESIDUALS):
            numerator = float(np.maximum(mean.values, mean.noise)[0])
            scale = numerator / denominator
            rough_numerator = _find_rough_bound(_get_release(answer, Part.RESIDUALS, ratio))
        gradient = float(means[Part.GRADIENTS].values[0]) if Part.GRADIENTS in means else 0.0
        self._scales[ratio] = _Scales(numerator, denominator, gradient)
        name = Part.PAIRS.format_name(ratio)
        self._bounds[name] = math.hypot(rough_numerator / scale, rough_denominator)
        self._block_arguments[name] = [scale]
        return True

    def _compute_min_cap(self, ratio: Ratio, norms: Release) -> float:
        if not ratio.counts_classes:
            return 0.0
        if ratio.is_per_resident:
            mean_norm = self._scales[ratio].numerator / self._nonempty_share
            if not ratio.is_total:
                return mean_norm
            # The centres are a second measurement, in case noise has hidden the first.
            mean_norm = max(
                mean_norm, float(np.nansum(self.estimates[ratio.name].values ** 2)) ** 0.5
            )
            return max(mean_norm, compute_total_floor(norms, mean_norm))
        # What a diary adds to its own class, it takes from the others.
        return math.sqrt(2) * self._scales[ratio].denominator / self._nonempty_share

    def _record_pairs(self, ratio: Ratio, release: Release) -> None:
        """Shrink each cell's ratio toward its category's, by the noise in its denominator."""
        estimate, cells = self.estimates[ratio.name], self._find_cells(ratio)
        means, noise = release.sum_layers()
        numerators = np.zeros(ratio.shape)
        numerators[cells], denominators = np.split(means, [cells.sum()])
        [scale] = self._block_arguments[Part.PAIRS.format_name(ratio)]
        numerators *= scale
        denominators = cells * denominators.reshape(ratio.denominator_shape).clip(0)
        products, squares = numerators * denominators, np.square(denominators)
        penalty = (MIN_SIGNAL_RATIO * noise) ** 2
        pooled = products.sum(axis=0) / (squares.sum(axis=0) + noise**2)
        estimate.values = np.where(cells, products + penalty * pooled, np.nan) / (squares + penalty)
        estimate.noise_variances = noise**2 * (scale**2 + estimate.values**2) / (squares + penalty)
        _impose_total(ratio, estimate.values)

    def _record_sums(self, ratio: Ratio, answer: Answer) -> FloatArray:
        """Return the cells' mean denominators. One that may be zero is NaN."""
        estimate, residuals = self.estimates[ratio.name], np.zeros(ratio.shape)
        mean = self._read_mean(answer, Part.RESIDUALS, ratio)
        residuals[self._find_cells(ratio)] = mean.values
        denominators, denominator_errors = np.ones(ratio.shape), np.zeros(1)
        if not ratio.is_per_resident:
            sums = self._read_mean(answer, Part.DENOMINATORS, ratio)
            # Capping the largest denominators can only lower their sum, and has less noise.
            floors = estimate_clipped_mean(
                _get_release(answer, Part.DENOMINATORS, ratio), capped_share=_FLOOR_CAPPED_SHARE
            )
            values = np.maximum(np.maximum(sums.values, floors.values), floors.noise)
            if not ratio.members:  # A segment that passed its count has a positive denominator.
                values[floors.values < MIN_SIGNAL_RATIO * floors.noise] = np.nan
            denominators *= values.reshape(ratio.denominator_shape)
            denominator_errors = sums.error.reshape(ratio.denominator_shape)
        offsets = residuals / denominators
        estimate.values += offsets
        # Only noise keeps a complete segment from adding up.
        kept_shares = 1 - _impose_total(ratio, estimate.values) / ratio.shape[1]
        variances = kept_shares * mean.error.max() ** 2 + (offsets * denominator_errors) ** 2
        estimate.noise_variances = variances / np.square(denominators)
        return denominators

    def _read_mean(self, answer: Answer, part: Part, ratio: Ratio) -> ClippedMean:
        name = part.format_name(ratio)
        if part in (Part.RESIDUALS, Part.GRADIENTS):
            release = answer.releases[name]
            return estimate_clipped_mean(release, min_cap=self._bounds[name], is_exact=True)
        return estimate_clipped_mean(answer.releases[name], min_cap=self._min_caps.get(name, 0.0))

    def _record_errors(self, ratio: Ratio, answer: Answer, cells: Flags) -> None:
        estimate, denominators = self.estimates[ratio.name], self._denominators[ratio][cells]
        squares = self._read_mean(answer, Part.SQUARES, ratio)
        own_squares, products = np.split(squares.values, [len(denominators)])
        # The variances of a mean of independent values, about those of larger populations.
        variances = own_squares.clip(0) / denominators**2
        counts: tuple[float, ...] = (
            answer.cohort_size,
            answer.represented_count,
            answer.eligible_count,
        )
        if ratio.has_sampling_error:
            counts = answer.cohort_size, math.inf, math.inf
        estimate.sampling_variances[cells] = (1 / counts[0] - 1 / counts[1]) * variances
        if ratio.is_paired:
            others = np.roll(self._denominators[ratio], ratio.shape[0] // 2, axis=0)[cells]
            covariances = products / (denominators * others)
            estimate.pair_covariances[cells] = (1 / counts[0] - 1 / counts[1]) * covariances
        estimate.absence_variances[cells] = (1 / counts[1] - 1 / counts[2]) * variances
        estimate.has_absence = np.bool(answer.eligible_count > answer.cohort_size)
        absence = _get_release(answer, Part.RESIDUALS, ratio).absence
        fractions = self._estimate_active_fractions(ratio, cells)
        variances = absence.compute_variances(own_squares.clip(np.max(squares.noise)), fractions)
        estimate.absence_variances[cells] += variances / denominators**2
        if ratio.limits:
            size = self._region_size if ratio.grows_with_size else 1.0
            centres = estimate.values[cells, np.newaxis] * (1.0 if ratio.is_per_resident else size)
            # What residents at either limit would do, per share of the population.
            effects = np.abs(size * np.array(ratio.limits) - centres) / denominators[:, np.newaxis]
            margins = INTERVAL_Z * np.sqrt(variances / denominators**2)[:, np.newaxis]
            estimate.absence_margins[cells] = (absence.region_share * effects - margins).clip(0)
            estimate.margins[cells] = (
                estimate.caps[0].max_excluded_count / answer.cohort_size * effects
            )
        if ratio.gradient_count:
            gradients = self._read_mean(answer, Part.GRADIENTS, ratio)
            values = gradients.values.reshape(-1, ratio.gradient_count)
            estimate.gradients[cells] = values / denominators[:, np.newaxis]
            estimate.gradient_noise_variances[cells] = gradients.variance.mean() / denominators**2

    def _estimate_active_fractions(self, ratio: Ratio, cells: Flags) -> FloatArray:
        """Return the share of the residents that would hold each cell's segment by themselves."""
        values, scales = self.estimates[ratio.name].values[cells], self._scales[ratio]
        if ratio.is_per_resident:  # The segment is in the numerator.
            return values * self._nonempty_share / (scales.numerator or 1.0)
        fractions: FloatArray = self._denominators[ratio][cells] / (self._mean_size or 1.0)
        if ratio.total == 1:  # One region may have all of a rare class, or of its complement.
            fractions *= 2 * np.minimum(values, 1 - values)
        return fractions


def _get_release(answer: Answer, part: Part, ratio: Ratio) -> Release:
    return answer.releases[part.format_name(ratio)]


def _find_rough_bound(norms: Release) -> float:
    share = min(_CENTRE_CAPPED_SCORE * get_fraction_noise(norms), _MAX_CENTRE_CAPPED_SHARE)
    return estimate_quantile(norms, max(share, _CENTRE_CAPPED_SHARE))


def _impose_total(ratio: Ratio, values: FloatArray) -> Flags:
    """Shift the segments of values that lack no cell to ratio.total, in place, and flag them."""
    gaps = (np.nan if ratio.total is None else ratio.total) - values.sum(axis=1, keepdims=True)
    values += np.nan_to_num(gaps) / ratio.shape[1]
    is_shifted: Flags = np.isfinite(gaps)
    return is_shifted

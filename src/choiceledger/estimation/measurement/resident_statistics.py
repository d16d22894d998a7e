"""Turns the log-likelihoods of a fit's candidates into one vector per resident. Runs on nodes."""

from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.estimation.measurement.candidates import derive_candidates
from choiceledger.estimation.measurement.matrices import (
    compute_triangle_weights,
    list_triangle_indices,
)
from choiceledger.estimation.measurement.statistics import (
    GRID_RATIO,
    FitStatistic,
    Probes,
    compress_log_gains,
    decode_statistic,
)
from choiceledger.likelihood.interface import (
    UNDEFINED_LOG_LIKELIHOOD,
    LogLikelihoods,
    ResidentLikelihood,
)
from choiceledger.privacy.clipping import ResidentVectors, clear_values
from choiceledger.queries.blocks import factorize_blocks
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import QueryPlan

Rows = NDArray[np.int64]

# One trip that a parameter affects bends its grid by more than this, in log-likelihood.
_MIN_BEND = 0.05
# In float32, a larger gain has a rounding error near that bend.
_MAX_PRECISE_GAIN = 1e5
# Bounds the temporary arrays of the outer products, which would set a node's peak memory.
_CHUNK_ROW_COUNT = 32


class FitVectorSource:
    """Each row of the result depends on that resident's diary and the query alone."""

    def __init__(
        self, likelihood: ResidentLikelihood, statistics_type: "type[ResidentStatistics]"
    ) -> None:
        self._likelihood, self._statistics_type = likelihood, statistics_type

    def compute_vectors(self, plan: QueryPlan, rows: Rows) -> ResidentVectors:
        if len(rows) == 0:
            return np.zeros((0, plan.word_count))
        statistic, candidates = _decode_query(plan)
        residents = self._statistics_type(self._likelihood, statistic, candidates, rows)
        # factorize_blocks replaces non-finite values with zeros. A warning would disclose them.
        with np.errstate(all="ignore"):
            values = {block.name: getattr(residents, block.name) for block in statistic.blocks}
            return factorize_blocks(statistic.blocks, values)


@lru_cache(maxsize=4)
@count_as_fixed_cost()
def _decode_query(plan: QueryPlan) -> tuple[FitStatistic, FloatArray]:
    statistic = decode_statistic(plan.statistic)
    if statistic.probes:
        # Computing this caches the stencil's weights, outside the time that padding multiplies.
        _ = statistic.probes.stencil.first_difference_weights
    return statistic, derive_candidates(plan, statistic)


@dataclass(frozen=True)
class ResidentStatistics:
    """One property for each block of `FitStatistic`, with one row for each of rows."""

    likelihood: ResidentLikelihood
    statistic: FitStatistic
    candidates: FloatArray
    rows: Rows

    @cached_property
    def weight(self) -> FloatArray:
        return self.likelihood.weights[self.rows, None] / self.statistic.mean_weight

    @property
    def trip_count(self) -> FloatArray:
        return self.likelihood.trip_counts[self.rows, None].astype(np.float64)

    @property
    def is_active(self) -> FloatArray:
        return (self.likelihood.null_log_likelihoods[self.rows, None] < 0).astype(np.float64)

    @property
    def unusable(self) -> FloatArray:
        """Trips that the model's filter excludes are neither usable nor unusable."""
        likelihood = self.likelihood
        counts = (likelihood.skipped_trip_counts - likelihood.filtered_trip_counts)[self.rows]
        totals = counts + likelihood.trip_counts[self.rows]
        shares: FloatArray = np.column_stack([counts / np.maximum(totals, 1), totals > 0])
        return shares - 1 / 2

    @property
    def undefined(self) -> FloatArray:
        values = self._values
        fitted = values.log_likelihoods + values.differences[:, self._probes.centre_index]
        return (fitted < UNDEFINED_LOG_LIKELIHOOD / 2).astype(np.float64) - 1 / 2

    @cached_property
    def unit_histograms(self) -> FloatArray:
        """Each grid that affects the resident gets a unit mass.

        A trip's log-probability is straight in a parameter until the utilities change by about 1,
        and straight again beyond. So the intercept of the line through two successive lengths
        counts the trips that have bent so far, however large their attributes.
        """
        shape = len(self.rows), len(self.statistic.grid_limits), -1
        gains = self._values.differences[:, 1:].reshape(shape)
        if not self.statistic.has_null_incumbent:
            gains = gains - gains[..., :1]
        bends = np.abs(GRID_RATIO * gains[..., :-1] - gains[..., 1:]) / (GRID_RATIO - 1)
        is_precise = np.abs(gains[..., 1:]) < _MAX_PRECISE_GAIN
        bends = clear_values(bends, is_precise) + ~is_precise[..., :1]
        limits = np.array(self.statistic.grid_limits)[:, None]
        bends = np.minimum(np.maximum.accumulate(bends, axis=2), limits)
        masses: FloatArray = np.diff(bends, prepend=0) / np.maximum(bends[..., -1:], _MIN_BEND)
        return masses

    @property
    def has_large_attribute(self) -> FloatArray:
        masses = self.unit_histograms
        shares = masses[..., : masses.shape[2] // 2].sum(axis=2).max(axis=1)
        # An indicator has under a tenth of its bend there, and an attribute of 3 a quarter.
        flags: FloatArray = np.clip(10 * shares - 1, 0, 1)
        return flags - 1 / 2

    @property
    def gains(self) -> FloatArray:
        count = next(block.size for block in self.statistic.blocks if block.name == "gains")
        return self.weight * self._values.differences[:, 1 : 1 + count]

    @property
    def pair_gains(self) -> FloatArray:
        return self.weight * self._compute_pair_differences()

    @property
    def pair_products(self) -> FloatArray:
        gains = self._compute_pair_differences() / self.statistic.pair_lengths
        return self.weight * gains[:, :1] * gains

    @property
    def pair_log_gains(self) -> FloatArray:
        gains = self._compute_pair_differences() / np.sqrt(np.maximum(self.trip_count, 1))
        return compress_log_gains(
            gains / self.statistic.pair_lengths, self.statistic.log_gain_range
        )

    @property
    def positive_gains(self) -> FloatArray:
        gains, penalties = self._values.differences[:, 1:], self.statistic.gain_penalties
        groups = np.resize(np.eye(len(penalties)), (gains.shape[1], len(penalties)))
        means: FloatArray = self.weight * (gains @ (groups / groups.sum(axis=0)))
        return np.clip(means - penalties, 0, 1) - 1 / 2

    @property
    def slopes(self) -> FloatArray:
        count = next(block.size for block in self.statistic.blocks if block.name == "slopes")
        lengths = np.array(self.statistic.step_lengths)[:, None]
        gains = self._values.differences[:, 1 : 1 + count].reshape(len(self.rows), len(lengths), -1)
        slopes: FloatArray = self.weight[..., None] * np.diff(gains, prepend=0) / lengths
        return slopes.clip(-1, 1)

    @property
    def log_likelihoods(self) -> FloatArray:
        values = self._values
        fitted = values.log_likelihoods + values.differences[:, self._probes.centre_index]
        nulls = self.likelihood.null_log_likelihoods[self.rows]
        pairs: FloatArray = self.weight * np.column_stack([fitted, nulls])
        return pairs

    @property
    def weighted_log_likelihoods(self) -> FloatArray:
        return np.hstack([self.log_likelihoods, self.weight * self.trip_count])

    @cached_property
    def score(self) -> FloatArray:
        scales: FloatArray = self._probes.step_length * np.array(self.statistic.score_scales)
        return self.weight * self._compute_first_differences() / scales

    @property
    def score_squared_norm(self) -> FloatArray:
        squares: FloatArray = np.vecdot(self.score, self.score)
        return squares

    @property
    def score_norm(self) -> FloatArray:
        return np.sqrt(self.score_squared_norm)

    @property
    def score_outer_product(self) -> FloatArray:
        left, right = list_triangle_indices(self._probes.size)
        products: FloatArray = self.score.take(left, axis=1)
        if self.statistic.has_linear_weights:
            # The weight 0 gives NaN, which is cleared like any non-finite value.
            products /= self.weight
        for start in range(0, len(products), _CHUNK_ROW_COUNT):
            rows = slice(start, start + _CHUNK_ROW_COUNT)
            products[rows] *= self.score[rows].take(right, axis=1)
        products *= compute_triangle_weights(self._probes.size)
        return products

    @cached_property
    def hessian(self) -> FloatArray:
        entries = self._compute_second_differences()
        entries *= compute_triangle_weights(self._probes.size) / self._probes.step_length**2
        entries *= self.weight
        return entries

    @property
    def hessian_norm(self) -> FloatArray:
        norms: FloatArray = np.sqrt(np.vecdot(self.hessian, self.hessian))
        return norms

    @property
    def _probes(self) -> Probes:
        assert self.statistic.probes, "the statistic has a block of probes, but no probes"
        return self.statistic.probes

    @cached_property
    def _values(self) -> LogLikelihoods:
        statistic, probes = self.statistic, self.statistic.probes
        needs_second_order = probes is None or probes.kind != "first_differences"
        anchors = statistic.anchors
        anchors += anchors[-1:] * (len(self.candidates) - len(anchors))
        return self.likelihood.score_candidates(
            self.candidates, self.rows, statistic.draw_count, anchors, needs_second_order
        )

    @cached_property
    def _probe_gains(self) -> FloatArray:
        values = self._values.differences[:, self._probes.centre_index :]
        return values[:, 1:] - values[:, :1]

    def _compute_pair_differences(self) -> FloatArray:
        """Average the copies of each pair. The last candidate repeats the one before it."""
        values, count = self._values.differences[:, 1:], self.statistic.blocks[0].size
        first, second = np.split(values[:, :-1], 2, axis=1)
        gains = second - first
        gains[:, -1] += (values[:, -1] - second[:, -1]) / 2
        groups = np.resize(np.eye(count), (gains.shape[1], count))
        return np.asarray(gains @ (groups / groups.sum(axis=0)))

    def _compute_first_differences(self) -> FloatArray:
        stencil = self._probes.stencil
        columns = stencil.axis_probes
        return self._probe_gains.take(columns, axis=1) @ stencil.first_difference_weights[columns]

    def _compute_second_differences(self) -> FloatArray:
        probes = self._probes
        entries = probes.stencil.compute_second_differences(self._probe_gains)
        left, right = list_triangle_indices(probes.size)
        bends = np.frombuffer(probes.nest_bends, "<f2").reshape(-1, 1 + probes.size, probes.size)
        for bend in bends.astype(np.float64):
            gains = probes.step_length * self._compute_first_differences() @ bend[1:].T
            entries -= bend[0, left] * gains[:, right] + bend[0, right] * gains[:, left]
        return entries

"""Plans an analysis: a histogram query that chooses the bounds, and then the sums."""

import math

import msgspec
import numpy as np

from choiceledger.search import analysis_results
from choiceledger.search.analysis_tasks import (
    HISTOGRAM_EXPONENTS,
    AnalysisStatistic,
    parse_analysis,
)
from choiceledger.search.arrays import FloatArray
from choiceledger.search.budget import compute_sum_noise
from choiceledger.search.fit_statistics import Block, unpack_blocks
from choiceledger.search.records import (
    AnalysisTask,
    Estimate,
    JobContext,
    QueryPlan,
    StepResult,
)

_HISTOGRAM_BUDGET_SHARE = 0.2
_BLOCK_BUDGET_SHARES = {"probabilities": 0.5, "responses": 0.5, "difference": 0.8, "squares": 0.2}
# The part of a block's clipped excess that does not cancel, between residents or in a ratio.
_SKEW = 0.3
# Beyond the last bin that stands out of the noise, each bin is assumed to hold this share of the
# one before it.
_TAIL_DECAY = 0.25
_POINTS_PER_BIN = 4


class AnalysisPlanner:
    def __init__(self, task: AnalysisTask, context: JobContext) -> None:
        self._task, self._context = task, context
        self._analysis = parse_analysis(task)
        self._bounds: dict[str, float] = {}
        self._is_too_noisy = False

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        word_counts = self._analysis.word_counts
        if self._bounds:
            rho_units = remaining_rho_units
            blocks = tuple(
                Block(name, count, self._bounds[name], math.sqrt(_BLOCK_BUDGET_SHARES[name]))
                for name, count in word_counts.items()
            )
        else:
            rho_units = max(1, int(_HISTOGRAM_BUDGET_SHARE * remaining_rho_units))
            blocks = tuple(
                Block(name, len(HISTOGRAM_EXPONENTS), 1.0, len(word_counts) ** -0.5)
                for name in word_counts
            )
        # Simulation errors average out over the cohort, so a small one gets more draws.
        draw_count = min(max(2**18 // self._context.resident_count, 16), 512)
        statistic = AnalysisStatistic(blocks, not self._bounds, draw_count)
        values = np.concatenate([fit.values for fit in self._task.fits])
        return QueryPlan(
            candidates=values.astype("<f4").tobytes(),
            parameter_count=len(values),
            moves=(),
            temperature=0.0,
            statistic=msgspec.msgpack.encode(statistic),
            word_count=sum(block.word_count for block in blocks),
            clip_norm=1.0,
            rho_units=rho_units,
        )

    def record_result(self, result: StepResult) -> Estimate:
        statistic = msgspec.msgpack.decode(result.plan.statistic, type=AnalysisStatistic)
        measurements = unpack_blocks(statistic.blocks, result)
        if not statistic.is_histogram:
            return analysis_results.create_estimate(
                self._task, self._analysis, measurements, result.cohort_size, self._is_too_noisy
            )
        if result.remaining_rho_units == 0:
            return Estimate(1.0, warnings=(analysis_results.TOO_NOISY_WARNING,))
        for name, histogram in measurements.items():
            counts = result.cohort_size * histogram.means
            count_noise = result.cohort_size * histogram.noise
            rho_units = _BLOCK_BUDGET_SHARES[name] * result.remaining_rho_units
            unit_noise = compute_sum_noise(self._context, rho_units)
            self._bounds[name] = choose_bound(counts, count_noise, unit_noise)
        # Beyond this noise even the fullest bin may not stand out, so the bounds are arbitrary.
        self._is_too_noisy = any(histogram.noise > 0.05 for histogram in measurements.values())
        return Estimate(0.5)


def choose_bound(counts: FloatArray, count_noise: float, unit_noise: float) -> float:
    """Return the bound that minimizes the expected squared error of a sum: noise plus clipping.

    Args:
        counts: the noised number of residents in each bin of HISTOGRAM_EXPONENTS.
        unit_noise: the standard deviation of the noise in the sum at a bound of 1.
    """
    counts = _estimate_counts(counts, count_noise)
    fractions = (np.arange(_POINTS_PER_BIN) + 0.5) / _POINTS_PER_BIN
    norms = 2.0 ** (HISTOGRAM_EXPONENTS[:, None] - 1 + fractions).ravel()
    weights = np.repeat(counts / _POINTS_PER_BIN, _POINTS_PER_BIN)
    excess_sums = np.maximum(norms - norms[:, None], 0) @ weights
    return float(norms[np.argmin(np.hypot(unit_noise * norms, _SKEW * excess_sums))])


def _estimate_counts(counts: FloatArray, noise: float) -> FloatArray:
    """Drop the bins that noise explains, and extend the upper tail."""
    estimated = np.where(counts > max(5 * noise, 0.5), counts, 0.0)
    # An isolated bin needs strong evidence, because a false one would multiply the noise.
    last = int(np.flatnonzero(estimated)[-1] if estimated.any() else np.argmax(counts))
    estimated[last] = max(counts[last], 1.0)
    while last + 1 < len(counts) and counts[last + 1] > max(3 * noise, 0.5):
        last += 1
        estimated[last] = counts[last]
    # Even without noise, a resident who was offline may exceed the last bin.
    next_count = max(min(_TAIL_DECAY * estimated[last], 2 * noise), 0.1)
    estimated[last + 1 :] = next_count * _TAIL_DECAY ** np.arange(len(counts) - last - 1)
    return estimated

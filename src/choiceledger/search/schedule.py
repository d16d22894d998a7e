"""What each phase of a fit measures, and what it may spend."""

import math
from dataclasses import dataclass

from choiceledger.search.arrays import FloatArray
from choiceledger.search.budget import Allocation, BlockRequest, allocate_blocks, compute_sum_noise
from choiceledger.search.clip_choice import ClipChoice, choose_clip
from choiceledger.search.curvature import MAX_OBSERVATION_COUNT
from choiceledger.search.fit_statistics import NULL_OFFSET, TAIL_THRESHOLDS
from choiceledger.search.phases import Phase
from choiceledger.search.probes import PROBE_COUNT, count_slope_probes
from choiceledger.search.records import JobContext

_CALIBRATION_COUNT = 4
_FINAL_SHARE = 0.02
# These parts of the job's budget are out of reach of the approach and of the calibration.
_APPROACH_RESERVE = 0.62
_CALIBRATION_RESERVE = 0.45
# Noise of this many sampling standard errors widens an interval by half a percent, so a budget
# that allows less is left partly unspent. Below the second figure it is plainly not scarce.
_SUFFICIENT_NOISE = 0.1
_NEGLIGIBLE_NOISE = 0.01
_MIN_REFINEMENT_COUNT = 6
_MAX_REFINEMENT_COUNT = 48


@dataclass(frozen=True)
class Refinement:
    """The plan for the refine phase.

    Attributes:
        reserved_units: the part of the budget that the phase leaves.
    """

    clip: ClipChoice
    query_count: int
    reserved_units: float


class Schedule:
    """Sizes each phase's queries from the cohort size, the parameter count and the budget."""

    def __init__(self, context: JobContext, parameter_count: int) -> None:
        self._context = context
        self._parameter_count = parameter_count
        self._slope_count = count_slope_probes(parameter_count)
        self.queries_per_gradient = parameter_count / self._slope_count
        noise = compute_sum_noise(context, context.rho_units)
        # The noise of an ideal fit, relative to the sampling standard error.
        self._ideal_noise = noise * math.sqrt(parameter_count / context.resident_count)

    def choose_draw_count(self, phase: Phase, trip_count: float) -> int:
        """Return the minimum, unless privacy noise is negligible and the data set is small."""
        if phase is Phase.APPROACH or self._ideal_noise > _SUFFICIENT_NOISE / 2:
            return 16
        work = self._context.resident_count * (trip_count + 20)
        return int(2 ** min(max(math.floor(math.log2(1e7 / work)), 4), 8))

    def count_calibrations(self, curvature_error: float) -> float:
        """Return the number of settled calibration queries that the standard errors need."""
        minimum = _CALIBRATION_COUNT * self.queries_per_gradient**2
        if curvature_error < 0.07:
            return minimum
        unknown_count = math.comb(self._parameter_count + 1, 2)
        observation_count = min(1.3 * unknown_count, MAX_OBSERVATION_COUNT)
        return max(minimum, observation_count / (PROBE_COUNT - self._slope_count))

    def estimate_calibration_bias(self) -> float:
        """Return a bound on the clipping bias of the calibration's whitened slopes."""
        return 0.05 / math.sqrt(self._parameter_count)

    def allocate_approach(self, step_length: float, remaining_units: int) -> Allocation:
        size = self._slope_count
        requests = [
            BlockRequest("gain", 1, 3 * step_length, 0.15 * step_length, 1e-5, 4),
            BlockRequest("slopes", size + 1, 1.5 * size**0.5, 0.15 / size**0.5, 2e-4, 4),
            self._request_products(1.7, 0.35 / size**0.5, 1e-3, 16),
            BlockRequest("curvature_level", 1, 3, 0.1, 2e-5, 8),
            self._request_shape(0.8, 1e-4),
        ]
        spendable_units = self._compute_spendable_units(remaining_units, _APPROACH_RESERVE)
        return allocate_blocks(
            self._context, requests, 0.05 * spendable_units / self.queries_per_gradient
        )

    def allocate_calibration(self, step_length: float, remaining_units: int) -> Allocation:
        size = self._slope_count
        requests = [
            BlockRequest("gain", 1, 3 * step_length, min_share=1e-4),
            BlockRequest("slopes", size + 1, 2 * size**0.5, 0.1 / size**0.5, 5e-4, 10),
            self._request_products(2.2, 0.08, 8e-3, 100),
            BlockRequest("curvature_level", 1, 3, 0.05, 2e-4, 30),
            self._request_shape(0.6, 5e-4),
            BlockRequest("tail", len(TAIL_THRESHOLDS), len(TAIL_THRESHOLDS) ** 0.5, min_share=5e-3),
            BlockRequest("support", size, size**0.5, 0.06, 1e-4),
        ]
        spendable_units = self._compute_spendable_units(remaining_units, _CALIBRATION_RESERVE)
        return allocate_blocks(
            self._context, requests, 0.13 * spendable_units / self.queries_per_gradient**2
        )

    def plan_refinement(
        self,
        tail_shares: FloatArray,
        tail_noise: float,
        query_variance: float,
        remaining_units: float,
    ) -> Refinement:
        """Plan the refine phase.

        Args:
            query_variance: what simulation and absent residents add to one query's slopes,
                relative to the sampling variance. Only more queries average it out.
        """
        context = self._context

        def choose_clip_for(units: float) -> ClipChoice:
            noise = compute_sum_noise(context, units)
            return choose_clip(
                tail_shares, tail_noise, context.resident_count, self._parameter_count, noise
            )

        units = (1 - _FINAL_SHARE) * remaining_units
        clip = choose_clip_for(units)
        if _NEGLIGIBLE_NOISE**2 < clip.noise_variance < _SUFFICIENT_NOISE**2:
            units *= max(clip.noise_variance / _SUFFICIENT_NOISE**2, 0.1)
            clip = choose_clip_for(units)
        elif clip.noise_variance <= _NEGLIGIBLE_NOISE**2:
            units /= 2
        tolerable_variance = max(clip.noise_variance / 10, 0.03**2)
        query_count = min(query_variance / tolerable_variance, _MAX_REFINEMENT_COUNT)
        query_count = max(query_count, _MIN_REFINEMENT_COUNT) * self.queries_per_gradient
        return Refinement(clip, math.ceil(query_count), remaining_units - units)

    def allocate_refinement(self, step_length: float, clip: ClipChoice, units: float) -> Allocation:
        size = self._slope_count
        requests = [
            BlockRequest("gain", 1, 3 * step_length, min_share=0.005),
            BlockRequest("slopes", size + 1, clip.magnitude * size**0.5, min_share=1.0),
        ]
        return allocate_blocks(self._context, requests, units)

    def allocate_final(
        self, step_length: float, longest_null: float, remaining_units: int
    ) -> Allocation:
        """longest_null is the negated null log-likelihood of a long diary."""
        share = _FINAL_SHARE if self._ideal_noise > _NEGLIGIBLE_NOISE else 1.0
        bound = longest_null / (2 * NULL_OFFSET)
        requests = [
            BlockRequest("gain", 1, 3 * step_length, min_share=1e-4),
            BlockRequest("likelihoods", 2, bound, 0.002 * bound, share, 6),
        ]
        max_units = min(remaining_units, 1.5 * share * self._context.rho_units)
        return allocate_blocks(self._context, requests, max_units)

    def _request_products(
        self, mean_square: float, noise: float, min_share: float, max_widening: float
    ) -> BlockRequest:
        size = self._slope_count
        word_count = size * (size + 1) // 2
        return BlockRequest(
            "products", word_count, mean_square * size, noise, min_share, max_widening
        )

    def _request_shape(self, magnitude: float, min_share: float) -> BlockRequest:
        word_count = PROBE_COUNT - self._slope_count
        noise = min(max(0.8 / self._slope_count, 0.02), 0.15)
        bound = magnitude * word_count**0.5
        return BlockRequest("curvature_shape", word_count, bound, noise, min_share, 50)

    def _compute_spendable_units(self, remaining_units: int, reserve: float) -> float:
        # The second term applies when voided queries have used up the phase's own part.
        return max(remaining_units - reserve * self._context.rho_units, 0.05 * remaining_units)

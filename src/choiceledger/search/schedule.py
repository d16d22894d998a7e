"""The phases of a fit, and what each may spend.

After the scale query a fit passes through:

    approach   damped Newton steps on heavily clipped slopes, until a step is within the noise;
    calibrate  precise matrices for the standard errors, and the tail of the residents' slopes;
    refine     most of the budget, on lightly clipped slopes alone;
    final      the last move, and the log-likelihood.
"""

import math
from dataclasses import dataclass
from enum import StrEnum

from choiceledger.search.arrays import FloatArray
from choiceledger.search.budget import Allocation, BlockRequest, allocate_blocks, compute_sum_noise
from choiceledger.search.clip_choice import ClipChoice, choose_clip
from choiceledger.search.fit_statistics import TAIL_THRESHOLDS
from choiceledger.search.probes import PROBE_COUNT, count_slope_probes
from choiceledger.search.records import JobContext


class Phase(StrEnum):
    APPROACH = "approach"
    CALIBRATE = "calibrate"
    REFINE = "refine"
    FINAL = "final"


CALIBRATION_COUNT = 6
FINAL_SHARE = 0.02
# These parts of the job's budget are out of reach of the approach and of the calibration.
_APPROACH_RESERVE = 0.62
_CALIBRATION_RESERVE = 0.45
# Noise of this many sampling standard errors widens an interval by half a percent, so a budget
# that allows less is left partly unspent. Below the second figure it is plainly not scarce.
_SUFFICIENT_NOISE = 0.1
_NEGLIGIBLE_NOISE = 0.01
_MIN_REFINEMENT_COUNT = 10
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

    def compute_trip_limit(self, trip_count: float) -> float:
        """Return the diary length above which a resident's derivatives are weighted down.

        Unlike clipping, a weight that ignores the choices causes no bias. It does depart from the
        pooled estimator, so the limit rises as privacy noise falls.
        """
        context = self._context
        noise = compute_sum_noise(context, context.rho_units)
        relative_noise = noise * math.sqrt(self._parameter_count / context.resident_count)
        return trip_count * 3.5 * max(1.0, 0.3 / relative_noise)

    def choose_draw_count(self, trip_count: float) -> int:
        """Return more draws for a small data set, where they cost little time."""
        work = self._context.resident_count * (trip_count + 20)
        return int(2 ** min(max(math.floor(math.log2(4e7 / work)), 4), 9))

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
        return allocate_blocks(self._context, requests, 0.05 * spendable_units)

    def allocate_calibration(self, step_length: float, remaining_units: int) -> Allocation:
        size = self._slope_count
        requests = [
            BlockRequest("gain", 1, 3 * step_length, min_share=1e-4),
            BlockRequest("slopes", size + 1, 2 * size**0.5, 0.1 / size**0.5, 5e-4, 10),
            self._request_products(2.2, 0.1, 6e-3, 100),
            BlockRequest("curvature_level", 1, 3, 0.05, 2e-4, 30),
            self._request_shape(0.6, 5e-4),
            BlockRequest("tail", len(TAIL_THRESHOLDS), len(TAIL_THRESHOLDS) ** 0.5, min_share=4e-3),
            BlockRequest("simulation", 1, 1, 0.1, 1e-5, 10),
        ]
        spendable_units = self._compute_spendable_units(remaining_units, _CALIBRATION_RESERVE)
        return allocate_blocks(self._context, requests, 0.1 * spendable_units)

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
            noise = compute_sum_noise(context, units) * math.sqrt(self._parameter_count)
            return choose_clip(tail_shares, tail_noise, context.resident_count, noise)

        units = (1 - FINAL_SHARE) * remaining_units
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
        self, step_length: float, likelihood_bound: float, remaining_units: int
    ) -> Allocation:
        context = self._context
        # Where the budget is ample, widen the bound until the noise in the sum is 0.005.
        ample_bound = 0.005 / compute_sum_noise(context, remaining_units)
        is_ample = ample_bound > likelihood_bound / 100
        requests = [
            BlockRequest("gain", 1, 3 * step_length, min_share=1e-4),
            BlockRequest(
                "likelihoods",
                2,
                max(likelihood_bound * (1 + is_ample), ample_bound),
                min_share=1.0 if is_ample else FINAL_SHARE,
            ),
        ]
        return allocate_blocks(context, requests, remaining_units)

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

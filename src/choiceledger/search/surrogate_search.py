"""The default proposer: annealing whose moves are the Newton steps of a quadratic surrogate."""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.model.structure import Model
from choiceledger.search import probes
from choiceledger.search.arrays import FloatArray, RunningMean, compute_norm, invert_information
from choiceledger.search.budget import Allocation, compute_sum_noise, create_plan, round_candidates
from choiceledger.search.fit_statistics import (
    CENTRE_INDEX,
    TAIL_THRESHOLDS,
    Measurement,
    ProbeStatistic,
    decode_statistic,
    unpack_blocks,
)
from choiceledger.search.phases import Phase, PhaseTracker
from choiceledger.search.records import Estimate, FitTask, JobContext, Move, QueryPlan, StepResult
from choiceledger.search.scales import Scales, create_start_information
from choiceledger.search.schedule import Refinement, Schedule
from choiceledger.search.surrogate import Surrogate
from choiceledger.search.verdict import (
    Evidence,
    compute_fit_statistics,
    create_estimate,
    create_unconverged_estimate,
)

# The temperature, in standard deviations of the noise in the move's gain. After the approach the
# surrogate has averaged many queries, and one noised gain should overrule it only if gross.
_TEMPERATURES = {Phase.APPROACH: 3.0, Phase.CALIBRATE: 10.0, Phase.REFINE: 30.0, Phase.FINAL: 1e4}
# Bounds on the length of a step, in standard errors of a single resident.
_MIN_RADIUS, _START_RADIUS, _MAX_RADIUS = 0.02, 1.5, 4.0
_MIN_SETTLED_COUNT = 3
_APPROACH_OBSERVATION_COUNT = 330

Measurements = dict[str, Measurement]


@dataclass(frozen=True)
class _Geometry:
    """A query's candidates in the search's coordinates. Offsets are rows, from the centre."""

    incumbent: FloatArray
    centre: FloatArray
    slope_offsets: FloatArray
    curvature_offsets: FloatArray


class SurrogateSearch:
    """The steps of a fit that follow the scale query."""

    def __init__(self, model: Model, task: FitTask, context: JobContext, scales: Scales) -> None:
        self._model, self._context, self._scales = model, context, scales
        self._schedule = Schedule(context, len(model.parameters))
        self._tracker = PhaseTracker(task.iteration_count, self._schedule.queries_per_gradient)
        information = create_start_information(model, task, scales, context.resident_count)
        self._surrogate = Surrogate(scales, information)
        self._radius = _START_RADIUS
        self._last_step = np.zeros(len(model.parameters))
        self._tail = RunningMean(len(TAIL_THRESHOLDS))
        self._information_scale = RunningMean(1)
        self._cohort_size = RunningMean(1)
        self._refinement: Refinement | None = None

    def propose_query(self, incumbent: FloatArray, remaining_units: int) -> QueryPlan:
        scales, surrogate = self._scales, self._surrogate
        phase = self._tracker.get_next_phase(remaining_units)
        points = self._place_probes(surrogate.point + surrogate.compute_step(self._radius), phase)
        candidates = round_candidates(self._model, scales.coordinates.convert_to_parameters(points))
        candidates = np.vstack([incumbent, candidates])
        slope_count = 0 if phase is Phase.FINAL else probes.count_slope_probes(len(incumbent))
        geometry = self._recover_geometry(candidates, slope_count)
        step_length = compute_norm(geometry.centre - geometry.incumbent, surrogate.information)
        allocation = self._allocate_budget(phase, max(step_length, 1e-4), remaining_units)
        curvatures = surrogate.predict_curvatures(
            geometry.slope_offsets, geometry.curvature_offsets
        )
        statistic = ProbeStatistic(
            blocks=allocation.blocks,
            phase=phase.value,
            variance_offsets=tuple(scales.coordinates.variance_offsets.tolist()),
            draw_count=self._schedule.choose_draw_count(phase, scales.trip_count),
            slope_count=slope_count,
            axis_scales=tuple(surrogate.measure_lengths(geometry.slope_offsets).tolist()),
            expected_curvatures=tuple(curvatures.tolist()),
        )
        move = Move(CENTRE_INDEX, 0, allocation.blocks[0].bound / allocation.blocks[0].amplitude)
        privacy_noise = move.gain_scale * compute_sum_noise(self._context, allocation.rho_units)
        absence_noise = 0.2 * step_length * math.sqrt(self._context.resident_count)
        temperature = _TEMPERATURES[phase] * math.hypot(privacy_noise, absence_noise)
        if self._tracker.step_count == 1:
            # The incumbent was chosen before the attributes' units were known.
            temperature = 1e30
        return create_plan(candidates, statistic, allocation.rho_units, (move,), temperature)

    def record_result(self, result: StepResult, incumbent: FloatArray) -> Estimate:
        statistic = decode_statistic(result.plan.statistic)
        assert isinstance(statistic, ProbeStatistic), f"unexpected {type(statistic)}"
        measurements = unpack_blocks(statistic.blocks, result)
        statistics = {}
        if statistic.phase == Phase.FINAL:
            statistics = compute_fit_statistics(
                measurements["likelihoods"], result.cohort_size, len(incumbent)
            )
        else:
            is_settled = self._absorb_probes(result, statistic, measurements)
            if self._tracker.record_query(is_settled, self._count_required_queries()):
                self._start_phase(result)
        is_last = statistic.phase == Phase.FINAL or result.remaining_rho_units == 0
        progress = 1.0 if is_last else self._tracker.estimate_progress()
        if self._refinement is None or self._cohort_size.means[0] == 0:
            return (
                create_unconverged_estimate(self._model, statistics)
                if is_last
                else Estimate(progress)
            )
        evidence = Evidence(
            resident_count=self._cohort_size.means[0],
            is_settled=self._tracker.settled_count >= _MIN_SETTLED_COUNT,
            information_scale=self._information_scale.means[0],
            information_scale_noise=self._information_scale.noise,
            bias_variance=self._refinement.clip.bias_variance,
        )
        return create_estimate(
            self._model, self._surrogate, incumbent, evidence, progress, statistics
        )

    def _place_probes(self, centre: FloatArray, phase: Phase) -> FloatArray:
        """Return the centre, at a slope probe's distance from every bound, and the probes."""
        if phase is Phase.FINAL:
            return centre[None]
        scales, surrogate, step_count = self._scales, self._surrogate, self._tracker.step_count
        generator = np.random.default_rng([self._context.seed % 2**64, step_count])
        offsets = probes.create_slope_offsets(
            scales, surrogate.compute_axes(), generator, sign=(-1) ** step_count
        )
        margins = np.abs(offsets).max(axis=0)
        centre = np.clip(centre, scales.lower + margins, scales.upper - margins)
        if phase is not Phase.REFINE:
            # The next Newton step depends most on the curvature along the recent ones.
            ascent = invert_information(surrogate.information) @ surrogate.gradient
            directions = np.array([centre - surrogate.point, ascent, self._last_step])
            curvature_offsets = probes.create_curvature_offsets(
                scales, surrogate.compute_probe_metric(), offsets, directions, generator
            )
            offsets = np.vstack([offsets, curvature_offsets])
        return np.vstack([centre, np.clip(centre + offsets, scales.lower, scales.upper)])

    def _recover_geometry(self, candidates: FloatArray, slope_count: int) -> _Geometry:
        points = self._scales.coordinates.convert_to_points(candidates)
        offsets = points[CENTRE_INDEX + 1 :] - points[CENTRE_INDEX]
        return _Geometry(
            points[0], points[CENTRE_INDEX], offsets[:slope_count], offsets[slope_count:]
        )

    def _allocate_budget(
        self, phase: Phase, step_length: float, remaining_units: int
    ) -> Allocation:
        schedule = self._schedule
        if phase is Phase.APPROACH:
            return schedule.allocate_approach(step_length, remaining_units)
        if phase is Phase.CALIBRATE:
            return schedule.allocate_calibration(step_length, remaining_units)
        if phase is Phase.FINAL:
            longest_null = math.log(len(self._model.alternatives)) * self._scales.long_trip_count
            return schedule.allocate_final(step_length, longest_null, remaining_units)
        assert self._refinement is not None
        query_count = self._tracker.count_remaining_refinements(self._refinement.query_count)
        units = max(remaining_units - self._refinement.reserved_units, 0.01 * remaining_units)
        return schedule.allocate_refinement(step_length, self._refinement.clip, units / query_count)

    def _absorb_probes(
        self, result: StepResult, statistic: ProbeStatistic, measurements: Measurements
    ) -> bool:
        """Update the surrogate, and return whether the query was settled."""
        surrogate, phase = self._surrogate, self._tracker.phase
        geometry = self._recover_geometry(result.plan.get_candidates(), statistic.slope_count)
        step = geometry.centre - surrogate.point
        step_length = compute_norm(step, surrogate.curvature)
        if phase is Phase.APPROACH and result.accepted_index == 0:
            self._radius = max(step_length / 3, _MIN_RADIUS)
            return False
        self._radius = min(max(self._radius, 2 * step_length), _MAX_RADIUS)
        self._last_step = step
        surrogate.move_to(geometry.centre)

        slopes = measurements["slopes"]
        query_variance = self._estimate_query_variance(result.cohort_size, statistic.draw_count)
        variance = slopes.noise**2 + query_variance / result.cohort_size
        variance += surrogate.one_sided_variance
        is_extrapolation_precise = surrogate.measure_gradient_variance() < 16 * variance
        is_expected = surrogate.absorb_slopes(geometry.slope_offsets, slopes.means[:-1], variance)
        if phase is Phase.REFINE:
            self._cohort_size.add(np.array([result.cohort_size]), slopes.noise)
            scale = slopes.bound / np.sum(surrogate.measure_lengths(geometry.slope_offsets) ** 2)
            self._information_scale.add(
                scale * (slopes.bound - slopes.means[-1:]), scale * slopes.noise
            )
            is_step_negligible = step_length**2 * result.cohort_size < 0.01
            return is_expected and (is_extrapolation_precise or is_step_negligible)

        self._absorb_matrices(geometry, statistic, measurements)
        noise_length = math.sqrt(len(step) * variance / surrogate.curvature_level)
        next_length = compute_norm(surrogate.compute_step(), surrogate.curvature)
        is_near = next_length < max(0.4 if phase is Phase.APPROACH else 0.2, 2 * noise_length)
        return is_near and surrogate.is_whitened

    def _absorb_matrices(
        self, geometry: _Geometry, statistic: ProbeStatistic, measurements: Measurements
    ) -> None:
        surrogate = self._surrogate
        surrogate.absorb_curvatures(
            geometry.slope_offsets,
            geometry.curvature_offsets,
            np.array(statistic.expected_curvatures),
            measurements["curvature_level"],
            measurements["curvature_shape"],
        )
        surrogate.absorb_products(geometry.slope_offsets, measurements["products"])
        if self._tracker.phase is Phase.APPROACH:
            surrogate.refit_matrices(_APPROACH_OBSERVATION_COUNT)
            return
        surrogate.absorb_support(geometry.slope_offsets, measurements["support"])
        surrogate.refit_matrices()
        if self._tracker.settled_count == 0:
            self._tail = RunningMean(len(TAIL_THRESHOLDS))
        self._tail.add((measurements["tail"].means + 1) / 2, measurements["tail"].noise / 2)

    def _count_required_queries(self) -> float:
        if self._refinement is not None:
            return self._refinement.query_count
        if self._tracker.phase is Phase.APPROACH:
            return self._schedule.queries_per_gradient
        return self._schedule.count_calibrations(self._surrogate.curvature_error)

    def _start_phase(self, result: StepResult) -> None:
        # Each phase clips less than the one before, which shifts what it measures.
        if self._tracker.phase is Phase.CALIBRATE:
            self._surrogate.widen_gradient(0.03**2)
            self._surrogate.widen_information(0.1**2)
        elif self._tracker.phase is Phase.REFINE:
            self._surrogate.widen_gradient(self._schedule.estimate_calibration_bias() ** 2)
            draw_count = self._schedule.choose_draw_count(Phase.REFINE, self._scales.trip_count)
            query_variance = self._estimate_query_variance(result.cohort_size, draw_count)
            self._refinement = self._schedule.plan_refinement(
                self._tail.means, self._tail.noise, query_variance, result.remaining_rho_units
            )

    def _estimate_query_variance(self, cohort_size: int, draw_count: int) -> float:
        """Return a query's variance from absences and draws over the sampling variance."""
        absent_share = min(max(1 - cohort_size / self._context.resident_count, 1e-6), 0.2)
        # Measured at 16 draws: 0.0005 to 0.004 on long diaries, and more on short skewed ones.
        return absent_share + bool(self._model.random_coefficients) * 0.3 / draw_count

"""The default proposer: annealing whose moves are the Newton steps of a quadratic surrogate."""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.model.structure import Model
from choiceledger.search import probes
from choiceledger.search.arrays import (
    FloatArray,
    RunningMean,
    compute_norm,
    compute_quadratic_forms,
)
from choiceledger.search.budget import Allocation, compute_sum_noise, create_plan, round_candidates
from choiceledger.search.curvature import MAX_OBSERVATION_COUNT
from choiceledger.search.fit_statistics import (
    CENTRE_INDEX,
    SLOPE_RADIUS,
    Measurement,
    ProbeStatistic,
    decode_statistic,
    unpack_blocks,
)
from choiceledger.search.phases import Phase, PhaseTracker
from choiceledger.search.records import Estimate, FitTask, JobContext, Move, QueryPlan, StepResult
from choiceledger.search.scales import Scales, create_start_information
from choiceledger.search.schedule import Refinement, Schedule
from choiceledger.search.slope_clipping import SlopeClipping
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
_MIN_RADIUS, _START_RADIUS, _MAX_RADIUS = 0.05, 1.5, 4.0
# The surrogate follows a shorter step even if it is rejected, since noise decided that.
_MIN_REJECTED_LENGTHS = {Phase.APPROACH: 0.2, Phase.CALIBRATE: 1.0, Phase.REFINE: 1.0}
_APPROACH_TOLERANCE, _CALIBRATION_TOLERANCE = 0.4, 0.2
_MIN_SETTLED_COUNT = 3
# In sampling standard errors.
_NEGLIGIBLE_ERROR = 0.005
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
        self._tracker = PhaseTracker(task.iteration_count, self._schedule.sweep_length)
        information = create_start_information(model, task, scales, context.resident_count)
        self._surrogate = Surrogate(scales, information)
        self._clipping = SlopeClipping(self._surrogate.frame, scales, context.resident_count)
        self._seed = context.seed % 2**64
        self._radius = _START_RADIUS
        self._absorbed_count = 0
        self._last_step = np.zeros(len(information))
        self._correction = np.zeros(len(information))
        self._bias_covariance = np.zeros_like(information)
        self._information_scale = RunningMean(1)
        self._cohort_size = RunningMean(1)
        self._refinement: Refinement | None = None

    def propose_query(self, incumbent: FloatArray, remaining_units: int) -> QueryPlan:
        scales, surrogate = self._scales, self._surrogate
        phase = self._tracker.get_next_phase(remaining_units)
        points = self._place_probes(phase)
        candidates = round_candidates(self._model, scales.coordinates.convert_to_parameters(points))
        candidates = np.vstack([incumbent, candidates])
        slope_count = 0 if phase is Phase.FINAL else probes.count_slope_probes(len(incumbent))
        geometry = self._recover_geometry(candidates, slope_count)
        step_length = compute_norm(geometry.centre - geometry.incumbent, surrogate.information)
        allocation = self._allocate_budget(phase, max(step_length, 1e-4), remaining_units)
        curvatures = surrogate.predict_curvatures(
            geometry.slope_offsets, geometry.curvature_offsets
        )
        axes = surrogate.frame.locate_probes(geometry.slope_offsets)[0]
        units = self._clipping.measure_units(geometry.slope_offsets / SLOPE_RADIUS)
        statistic = ProbeStatistic(
            blocks=allocation.blocks,
            phase=phase.value,
            variance_offsets=tuple(scales.coordinates.variance_offsets.tolist()),
            draw_count=self._schedule.choose_draw_count(phase, scales.trip_count),
            slope_weights=tuple(self._clipping.weights[axes].tolist()),
            is_exact=self._schedule.is_exact(phase),
            slope_units=tuple(units.tolist()),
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
            self._record_probes(result, statistic, measurements)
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
            bias_covariance=self._bias_covariance,
        )
        return create_estimate(
            self._model, self._surrogate, incumbent, evidence, progress, statistics
        )

    def _record_probes(
        self, result: StepResult, statistic: ProbeStatistic, measurements: Measurements
    ) -> None:
        # Rounding may have ended a phase one step earlier or later on the leader that asked.
        tracker, phase, bound = self._tracker, Phase(statistic.phase), measurements["slopes"].bound
        while tracker.precedes(phase):
            tracker.advance_phase()
            self._start_phase(result, bound)
        if tracker.phase is not phase:
            tracker.step_count += 1
            return
        is_settled = self._absorb_probes(result, statistic, measurements)
        if tracker.record_query(is_settled, self._count_required_queries()):
            self._start_phase(result, bound)

    def _place_probes(self, phase: Phase) -> FloatArray:
        """Return the centre, at a slope probe's distance from every bound, and the probes."""
        scales, surrogate = self._scales, self._surrogate
        centre = surrogate.point
        if phase is Phase.FINAL or self._is_sweep_complete():
            centre = centre + surrogate.compute_step(self._radius)
        if phase is Phase.FINAL:
            return centre[None]
        axes = surrogate.frame.axes
        offsets = probes.create_slope_offsets(scales, axes, self._seed, self._absorbed_count)
        margins = np.abs(offsets).max(axis=0)
        centre = np.clip(centre, scales.lower + margins, scales.upper - margins)
        if phase is not Phase.REFINE:
            curvature_offsets = probes.create_curvature_offsets(
                scales,
                self._clipping.compute_probe_metric(surrogate.frame, surrogate.curvature),
                offsets,
                np.vstack(
                    [
                        centre - surrogate.point,
                        self._last_step,
                        surrogate.list_critical_directions(),
                    ]
                ),
                np.random.default_rng([self._seed, 1, self._tracker.step_count]),
            )
            offsets = np.vstack([offsets, curvature_offsets])
        return np.vstack([centre, np.clip(centre + offsets, scales.lower, scales.upper)])

    def _is_sweep_complete(self) -> bool:
        return self._absorbed_count % self._schedule.sweep_length == 0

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
            query_count = self._count_required_queries() - self._tracker.settled_count
            return schedule.allocate_calibration(step_length, query_count, remaining_units)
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
        candidates = result.plan.get_candidates().astype(np.float64)
        geometry = self._recover_geometry(candidates, statistic.slope_count)
        step = geometry.centre - surrogate.point
        step_length = compute_norm(step, surrogate.curvature)
        if result.accepted_index == 0 and step_length > _MIN_REJECTED_LENGTHS[phase]:
            self._radius = step_length / 3
            return False
        previous_gradient = surrogate.gradient
        previous_error = compute_norm(step, surrogate.gradient_covariance)
        self._absorbed_count += 1
        self._last_step = step
        surrogate.move_to(geometry.centre)
        is_predicted, is_expected = self._absorb_slopes(
            geometry, statistic, measurements["slopes"], result.cohort_size
        )

        is_overshoot = surrogate.gradient @ step < -0.7 * step_length**2
        if (
            is_overshoot
            and step_length > _MIN_RADIUS
            and (phase is Phase.APPROACH or not is_expected)
        ):
            self._radius = step_length / 2
        else:
            self._radius = min(max(self._radius, 2 * step_length), _MAX_RADIUS)
        if phase is not Phase.REFINE:
            return self._absorb_matrices(geometry, statistic, measurements, result.cohort_size)
        if surrogate.measure_distance(step) > _MIN_RADIUS:
            error = math.hypot(previous_error, compute_norm(step, surrogate.gradient_covariance))
            surrogate.correct_curvature(step, surrogate.gradient - previous_gradient, error)
        return is_expected and is_predicted

    def _absorb_slopes(
        self, geometry: _Geometry, statistic: ProbeStatistic, slopes: Measurement, cohort_size: int
    ) -> tuple[bool, bool]:
        """Return whether the surrogate predicted the slopes precisely, and whether correctly."""
        surrogate = self._surrogate
        directions = geometry.slope_offsets / SLOPE_RADIUS
        weights = np.array(statistic.slope_weights)
        query_variance = self._estimate_query_variance(cohort_size, statistic.draw_count)
        variances = (slopes.noise / weights) ** 2 + query_variance / cohort_size
        if self._tracker.phase is Phase.CALIBRATE:
            self._correction = self._clipping.estimate_bias(surrogate.frame, slopes.bound)[0]
        elif self._tracker.phase is Phase.REFINE:
            self._cohort_size.add(np.array([cohort_size]), slopes.noise)
            # The last word is (bound**2 - squared norm) / bound.
            scale = slopes.bound / (
                compute_quadratic_forms(surrogate.information, directions) @ weights**2
            )
            self._information_scale.add(
                scale * (slopes.bound - slopes.means[-1:]), scale * slopes.noise
            )
        tolerable_variance = 16 * max(variances.mean(), _NEGLIGIBLE_ERROR**2 / cohort_size)
        is_predicted = surrogate.measure_gradient_variance() < tolerable_variance
        corrected = slopes.means[:-1] / weights + directions @ self._correction
        is_expected = surrogate.absorb_slopes(directions, corrected, variances)
        return is_predicted, is_expected

    def _absorb_matrices(
        self,
        geometry: _Geometry,
        statistic: ProbeStatistic,
        measurements: Measurements,
        cohort_size: int,
    ) -> bool:
        """Return whether the surrogate is near its optimum and its frame is stable."""
        surrogate, clipping = self._surrogate, self._clipping
        surrogate.absorb_curvatures(
            geometry.slope_offsets,
            geometry.curvature_offsets,
            np.array(statistic.expected_curvatures),
            measurements["curvature_level"],
            measurements["curvature_shape"],
        )
        surrogate.absorb_products(geometry.slope_offsets, measurements["products"])
        if self._tracker.phase is Phase.APPROACH:
            surrogate.refit_matrices(_APPROACH_OBSERVATION_COUNT, None)
            is_stable = surrogate.is_whitened or self._tracker.settled_count > 0
            return is_stable and surrogate.is_near_optimum(_APPROACH_TOLERANCE)

        clipping.absorb_counts(
            surrogate.frame, geometry.slope_offsets, measurements["tail"], measurements["extremes"]
        )
        lost_information = clipping.estimate_lost_information(
            surrogate.frame, surrogate.product_slope_bound
        )
        # No affordable number of probes determines a wide model, so its regression is kept quick.
        surrogate.refit_matrices(
            MAX_OBSERVATION_COUNT // self._schedule.sweep_length, lost_information
        )
        previous_weights = clipping.weights
        sum_noise = self._schedule.estimate_slope_noise(self._context.rho_units)
        clipping.choose_weights(
            surrogate.frame, measurements["slopes"].bound, sum_noise, cohort_size
        )
        if clipping.has_stale_counts(surrogate.frame):
            clipping.restart_counts(surrogate.frame)
            return False
        is_stable = np.abs(np.log(clipping.weights / previous_weights)).max() < 0.4
        return (
            is_stable
            and surrogate.is_whitened
            and surrogate.is_near_optimum(_CALIBRATION_TOLERANCE)
        )

    def _count_required_queries(self) -> float:
        if self._refinement is not None:
            return self._refinement.query_count
        if self._tracker.phase is Phase.APPROACH:
            return 2 * self._schedule.sweep_length
        surrogate = self._surrogate
        is_curvature_known = not surrogate.is_misspecified and surrogate.is_curvature_precise
        required_count = self._schedule.count_calibrations(is_curvature_known)
        if surrogate.find_unresolved().any():
            extended_count = min(self._tracker.settled_count + 8, required_count + 30)
            return max(required_count, extended_count)
        return required_count

    def _start_phase(self, result: StepResult, previous_bound: float) -> None:
        """Widen the surrogate's uncertainty, because each phase clips less than the one before."""
        surrogate, clipping, schedule = self._surrogate, self._clipping, self._schedule
        if self._tracker.phase is Phase.CALIBRATE:
            surrogate.end_approach()
            surrogate.widen_gradient(0.1**2 / len(surrogate.point))
            surrogate.widen_information(0.1**2)
            clipping.restart_counts(surrogate.frame)
        elif self._tracker.phase is Phase.REFINE:
            frame, cohort_size = surrogate.frame, result.cohort_size
            surrogate.widen_gradient(0.02**2 / len(surrogate.point))
            surrogate.gradient_covariance += clipping.estimate_bias(frame, previous_bound)[1]
            draw_count = schedule.choose_draw_count(Phase.REFINE, self._scales.trip_count)
            self._refinement = schedule.plan_refinement(
                clipping.magnitude_shares,
                self._estimate_query_variance(cohort_size, draw_count),
                result.remaining_rho_units,
            )
            clip = self._refinement.clip
            bound = schedule.compute_slope_bound(clip.magnitude)
            clipping.choose_weights(frame, bound, self._refinement.sum_noise, cohort_size)
            self._correction, self._bias_covariance = clipping.estimate_bias(frame, bound)
            self._bias_covariance += clip.bias_variance / cohort_size * frame.information
            surrogate.discount_matrices(clipping.estimate_sensitivities(frame, bound))

    def _estimate_query_variance(self, cohort_size: int, draw_count: int) -> float:
        """Return a query's variance from absences and draws over the sampling variance."""
        absent_share = min(max(1 - cohort_size / self._context.resident_count, 1e-6), 0.1)
        # Measured at 16 draws: 0.0005 to 0.004 on long diaries, and more on short skewed ones.
        return absent_share + bool(self._model.random_coefficients) * 0.3 / draw_count

"""The default proposer: annealing whose moves are the Newton steps of a quadratic surrogate."""

import math

import numpy as np

from choiceledger.model.structure import Model
from choiceledger.search import probes
from choiceledger.search.arrays import FloatArray, compute_norm, invert_information
from choiceledger.search.budget import Allocation, compute_sum_noise, create_plan, round_candidates
from choiceledger.search.curvature import MAX_OBSERVATION_COUNT
from choiceledger.search.fit_statistics import (
    CENTRE_INDEX,
    TAIL_THRESHOLDS,
    Measurement,
    ProbeStatistic,
    decode_statistic,
    unpack_blocks,
)
from choiceledger.search.records import Estimate, FitTask, JobContext, Move, QueryPlan, StepResult
from choiceledger.search.scales import Scales, create_start_information
from choiceledger.search.schedule import CALIBRATION_COUNT, Phase, Refinement, Schedule
from choiceledger.search.surrogate import Surrogate, compute_surprise_limit
from choiceledger.search.verdict import Evidence, compute_fit_statistics, create_estimate

# The temperature, in standard deviations of the noise in the move's gain. After the approach the
# surrogate has averaged many queries, and one noised gain should overrule it only if gross.
_TEMPERATURES = {Phase.APPROACH: 3.0, Phase.CALIBRATE: 10.0, Phase.REFINE: 30.0, Phase.FINAL: 1e4}
_MAX_APPROACH_COUNT = 60
_MAX_CALIBRATION_COUNT = 60
_MAX_UNSETTLED_COUNT = 20
_APPROACH_OBSERVATION_COUNT = 330
_MAX_RADIUS = 3.0


class RunningMean:
    """The inverse-variance weighted mean of a block over queries."""

    def __init__(self, word_count: int) -> None:
        self.means = np.zeros(word_count)
        self._weight = 1e-12

    @property
    def noise(self) -> float:
        return 1 / math.sqrt(self._weight)

    def add(self, values: FloatArray, noise: float) -> None:
        weight = 1 / (noise**2 + 1e-18)
        self._weight += weight
        self.means += (values - self.means) * weight / self._weight


class SurrogateSearch:
    """The steps of a fit that follow the scale query."""

    def __init__(self, model: Model, task: FitTask, context: JobContext, scales: Scales) -> None:
        self._model, self._context, self._scales = model, context, scales
        self._iteration_count = task.iteration_count
        self._schedule = Schedule(context, len(model.parameters))
        information = create_start_information(model, task, scales, context.resident_count)
        self._surrogate = Surrogate(scales, information)
        self._phase = Phase.APPROACH
        self._step_count = 1
        self._phase_count = 0
        self._settled_count = 0
        self._progress = 0.0
        self._radius = 1.0
        self._last_step = np.zeros(len(model.parameters))
        self._tail = RunningMean(len(TAIL_THRESHOLDS))
        self._simulation = RunningMean(1)
        self._mean_square = RunningMean(1)
        self._cohort_size = RunningMean(1)
        self._refinement: Refinement | None = None

    def propose_query(self, incumbent: FloatArray, remaining_units: int) -> QueryPlan:
        scales, surrogate = self._scales, self._surrogate
        is_last = self._step_count + 1 == self._iteration_count or remaining_units <= 1
        phase = Phase.FINAL if is_last else self._phase
        centre = surrogate.point + surrogate.compute_step(self._radius)
        slope_count = 0 if phase is Phase.FINAL else probes.count_slope_probes(len(centre))
        points = centre[None] if phase is Phase.FINAL else self._place_probes(centre, phase)
        candidates = round_candidates(self._model, scales.coordinates.convert_to_parameters(points))
        candidates = np.vstack([incumbent, candidates])

        incumbent_point, centre, slope_offsets, curvature_offsets = self._split_candidates(
            candidates, slope_count
        )
        step_length = max(compute_norm(centre - incumbent_point, surrogate.information), 1e-4)
        allocation = self._allocate(phase, step_length, remaining_units)
        statistic = ProbeStatistic(
            blocks=allocation.blocks,
            phase=phase.value,
            variance_offsets=tuple(scales.coordinates.variance_offsets.tolist()),
            trip_limit=self._schedule.compute_trip_limit(scales.trip_count),
            draw_count=self._schedule.choose_draw_count(scales.trip_count),
            is_replicated=phase in (Phase.CALIBRATE, Phase.FINAL)
            and bool(self._model.random_coefficients),
            slope_count=slope_count,
            expected_curvatures=tuple(
                surrogate.predict_curvatures(slope_offsets, curvature_offsets).tolist()
            ),
        )
        gain_scale = allocation.blocks[0].bound / allocation.blocks[0].amplitude
        temperature = (
            _TEMPERATURES[phase]
            * gain_scale
            * compute_sum_noise(self._context, allocation.rho_units)
        )
        # Simulation and the absence of some residents blur the gain too.
        temperature += _TEMPERATURES[phase] * 0.3 * step_length * self._context.resident_count**0.5
        if self._step_count == 1:
            # The incumbent was chosen before the attributes' units were known.
            temperature = 1e30
        move = Move(CENTRE_INDEX, 0, gain_scale)
        return create_plan(candidates, statistic, allocation.rho_units, (move,), temperature)

    def record_result(self, result: StepResult, incumbent: FloatArray) -> Estimate:
        statistic = decode_statistic(result.plan.statistic)
        assert isinstance(statistic, ProbeStatistic), f"unexpected {type(statistic)}"
        measurements = unpack_blocks(statistic.blocks, result)
        self._step_count += 1
        if statistic.phase != Phase.FINAL:
            self._phase_count += 1
            self._record_probes(result, statistic, measurements)
            self._advance_phase(result.remaining_rho_units)
        is_last = statistic.phase == Phase.FINAL or result.remaining_rho_units == 0
        progress = 1.0 if is_last else self._update_progress()
        if self._refinement is None and not is_last:
            return Estimate(progress)
        evidence = Evidence(
            resident_count=self._cohort_size.means[0] or result.cohort_size,
            is_calibrated=self._refinement is not None,
            is_settled=self._refinement is not None and self._settled_count >= 3,
            mean_square=self._mean_square.means[0],
            mean_square_noise=self._mean_square.noise,
            bias_variance=self._refinement.clip.bias_variance if self._refinement else 0.0,
        )
        statistics = {}
        if "likelihoods" in measurements:
            statistics = compute_fit_statistics(
                measurements["likelihoods"], result.cohort_size, len(incumbent)
            )
        return create_estimate(
            self._model, self._surrogate, incumbent, evidence, progress, statistics
        )

    def _place_probes(self, centre: FloatArray, phase: Phase) -> FloatArray:
        """Return the centre, at a slope probe's distance from every bound, and the probes."""
        scales, surrogate = self._scales, self._surrogate
        generator = np.random.default_rng([self._context.seed % 2**64, self._step_count])
        sign = (-1) ** self._step_count
        offsets = probes.create_slope_offsets(scales, surrogate.information, generator, sign)
        margins = np.abs(offsets).max(axis=0)
        centre = np.clip(centre, scales.lower + margins, scales.upper - margins)
        if phase is not Phase.REFINE:
            # The next Newton step depends most on the curvature along the recent ones.
            ascent = invert_information(surrogate.information) @ surrogate.gradient
            directions = np.array([centre - surrogate.point, ascent, self._last_step])
            curvature_offsets = probes.create_curvature_offsets(
                scales, surrogate.curvature, offsets, directions, generator
            )
            offsets = np.vstack([offsets, curvature_offsets])
        return np.vstack([centre, np.clip(centre + offsets, scales.lower, scales.upper)])

    def _split_candidates(
        self, candidates: FloatArray, slope_count: int
    ) -> tuple[FloatArray, FloatArray, FloatArray, FloatArray]:
        """Return the incumbent, the centre, and the offsets of the two kinds of probe."""
        points = self._scales.coordinates.convert_to_points(candidates)
        offsets = points[CENTRE_INDEX + 1 :] - points[CENTRE_INDEX]
        return points[0], points[CENTRE_INDEX], offsets[:slope_count], offsets[slope_count:]

    def _allocate(self, phase: Phase, step_length: float, remaining_units: int) -> Allocation:
        schedule = self._schedule
        if phase is Phase.APPROACH:
            return schedule.allocate_approach(step_length, remaining_units)
        if phase is Phase.CALIBRATE:
            return schedule.allocate_calibration(step_length, remaining_units)
        if phase is Phase.FINAL:
            trip_bound = math.sqrt(2) * math.log(len(self._model.alternatives))
            likelihood_bound = trip_bound * self._scales.long_trip_count
            return schedule.allocate_final(step_length, likelihood_bound, remaining_units)
        assert self._refinement is not None
        if self._iteration_count is None:
            query_count = max(self._refinement.query_count - self._settled_count, 2)
        else:
            query_count = self._iteration_count - 1 - self._step_count
        units = max(remaining_units - self._refinement.reserved_units, 0.01 * remaining_units)
        return schedule.allocate_refinement(step_length, self._refinement.clip, units / query_count)

    def _record_probes(
        self, result: StepResult, statistic: ProbeStatistic, measurements: dict[str, Measurement]
    ) -> None:
        surrogate = self._surrogate
        _, centre, slope_offsets, curvature_offsets = self._split_candidates(
            result.plan.get_candidates().astype(np.float64), statistic.slope_count
        )
        step = centre - surrogate.point
        step_length = compute_norm(step, surrogate.curvature)
        if self._phase is Phase.APPROACH and result.accepted_index == 0:
            self._radius = max(step_length / 3, 0.02)
            return
        self._radius = min(max(self._radius, 1.5 * step_length), _MAX_RADIUS)
        self._last_step = step
        surrogate.move_to(centre)

        slopes = measurements["slopes"]
        query_variance = self._estimate_query_variance(result.cohort_size) / result.cohort_size
        variance = slopes.noise**2 + query_variance + surrogate.one_sided_variance
        prior_variance = surrogate.measure_gradient_variance()
        surprise = surrogate.absorb_slopes(slope_offsets, slopes.means[:-1], variance)
        if self._phase is Phase.REFINE:
            is_expected = surprise <= compute_surprise_limit(statistic.slope_count)
            self._settled_count += is_expected and (
                prior_variance < 9 * variance or step_length**2 * result.cohort_size < 0.01
            )
            self._cohort_size.add(np.array([result.cohort_size]), slopes.noise)
            scale = slopes.bound / statistic.slope_count
            mean_square = (
                scale * (slopes.bound - slopes.means[-1:]) - self._get_simulation_variance()
            )
            self._mean_square.add(mean_square, scale * slopes.noise)
            return

        surrogate.absorb_products(slope_offsets, measurements["products"])
        surrogate.absorb_curvatures(
            centre,
            slope_offsets,
            curvature_offsets,
            np.array(statistic.expected_curvatures),
            measurements["curvature_level"],
            measurements["curvature_shape"],
        )
        is_approach = self._phase is Phase.APPROACH
        surrogate.refit_matrices(
            _APPROACH_OBSERVATION_COUNT if is_approach else MAX_OBSERVATION_COUNT
        )
        if not is_approach:
            tail, simulation = measurements["tail"], measurements["simulation"]
            if self._settled_count < 2:
                self._tail = RunningMean(len(TAIL_THRESHOLDS))
            self._tail.add((tail.means + 1) / 2, tail.noise / 2)
            self._simulation.add(simulation.means, simulation.noise)
        next_length = compute_norm(surrogate.compute_step(), surrogate.curvature)
        noise_length = math.sqrt(len(centre) * variance / surrogate.curvature_level)
        is_near = next_length < max(0.3 if is_approach else 0.2, 2 * noise_length)
        self._settled_count += is_near and surrogate.information_error < 0.5

    def _advance_phase(self, remaining_units: int) -> None:
        if not self._is_phase_complete():
            return
        self._phase = list(Phase)[list(Phase).index(self._phase) + 1]
        if self._phase is Phase.FINAL:
            return
        self._phase_count = self._settled_count = 0
        # Each phase clips less than the one before, which shifts what it measures.
        self._surrogate.widen_gradient(0.03**2)
        if self._phase is Phase.CALIBRATE:
            self._surrogate.widen_information(0.1**2)
        else:
            query_variance = self._estimate_query_variance(0.97 * self._context.resident_count)
            self._refinement = self._schedule.plan_refinement(
                self._tail.means, self._tail.noise, query_variance, remaining_units
            )

    def _is_phase_complete(self) -> bool:
        factor = self._schedule.queries_per_gradient
        elapsed = self._step_count / (self._iteration_count or math.inf)
        if self._phase is Phase.APPROACH:
            is_exhausted = self._phase_count >= _MAX_APPROACH_COUNT * factor or elapsed >= 0.55
            return is_exhausted or self._settled_count >= 2 * factor
        if self._phase is Phase.CALIBRATE:
            fit = self._surrogate.curvature_fit
            is_precise = fit is not None and fit.relative_error < 0.06
            word_count = math.comb(len(self._last_step) + 1, 2)
            probe_count = probes.PROBE_COUNT - probes.count_slope_probes(len(self._last_step))
            is_determined = self._settled_count * probe_count > 1.2 * word_count
            is_exhausted = self._phase_count >= _MAX_CALIBRATION_COUNT * factor or elapsed >= 0.8
            is_sufficient = self._settled_count >= CALIBRATION_COUNT * factor**2
            return is_exhausted or (is_sufficient and (is_precise or is_determined))
        assert self._refinement is not None
        query_count = self._refinement.query_count
        return self._iteration_count is None and (
            self._settled_count >= query_count
            or self._phase_count >= query_count + _MAX_UNSETTLED_COUNT * factor
        )

    def _get_simulation_variance(self) -> float:
        if not self._model.random_coefficients:
            return 0.0
        return max(self._simulation.means[0], 0.0) if self._simulation.noise < 1 else 0.1

    def _estimate_query_variance(self, cohort_size: float) -> float:
        """Return a query's variance from draws and absences over the sampling variance."""
        absent_share = min(max(1 - cohort_size / self._context.resident_count, 1e-6), 0.2)
        # Successive queries share a retained draw, so their simulation errors are correlated.
        return absent_share + 1.5 * self._get_simulation_variance()

    def _update_progress(self) -> float:
        if self._iteration_count is not None:
            return self._step_count / self._iteration_count
        if self._refinement is not None:
            progress = 0.55 + 0.43 * min(self._settled_count / self._refinement.query_count, 1.0)
        elif self._phase is Phase.CALIBRATE:
            progress = 0.35 + 0.2 * self._phase_count / (self._phase_count + 3)
        else:
            progress = 0.35 * self._step_count / (self._step_count + 5)
        self._progress = max(self._progress, progress)
        return self._progress

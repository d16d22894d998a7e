"""The task `compare`: two fits' log-likelihoods on one cohort, as the second minus the first.

A resident's trips are correlated beyond what most models describe, so the likelihood ratio is not
chi-squared. The p-value is that of a Wald test with the larger fit's clustered covariance if the
models are nested, and of Vuong's test over residents otherwise.

Two models may differ for a group that is too small to raise the clip bound. So the difference is
also read at a bound that holds any ordinary diary, and its error allows for the gap between them.
"""

import dataclasses
import math

import numpy as np

from choiceledger.analysis import bounds, long_diaries, rows
from choiceledger.analysis.active_bounds import find_inward_signs
from choiceledger.analysis.exponent_nesting import find_model_restrictions
from choiceledger.analysis.handlers import (
    TOO_NOISY_ESTIMATE,
    Analysis,
    Answer,
    BlockSource,
    Flags,
    Query,
    QuerySequence,
    Rows,
)
from choiceledger.analysis.models import (
    find_choice_trips,
    has_selection,
    merge_column_names,
    select_columns,
    unpack_covariance,
)
from choiceledger.analysis.nesting import Domains, sort_alternatives
from choiceledger.analysis.outliers import LENGTH_BLOCK_NAME
from choiceledger.model.design import build_design
from choiceledger.model.diaries import Diaries
from choiceledger.model.expressions import Column
from choiceledger.model.families import create_likelihood
from choiceledger.model.restrictions import impose_restrictions
from choiceledger.model.specification import Model, ModelError, parse_model
from choiceledger.queries.blocks import Block, compute_sum_noise
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import ComparisonTask, Estimate, JobContext

_NORM_SHARE = 0.2
_COSTS = {"difference": 1.0, "squares": 0.15, "simulation_variance": 0.05}
# Their ratio normalizes the weights to a mean of 1 over trips.
_WEIGHT_COSTS = {"trips": 0.1, "weighted_trips": 0.1}
_NORM_BLOCK_NAME, _NORM_COST = "difference_norms", 0.1
_UNSHARED_BLOCK = Block("unshared", 1, 1.0, 0.1)
# Beyond this noise in a share of residents, the bounds would be arbitrary.
_MAX_SHARE_NOISE = 0.05
# The bound of a difference whose norms are all noise.
_DEFAULT_BOUND = 0.5
# Per trip of the mean diary, the largest difference of one resident that the error allows for: a
# factor of 4.5 in the probability of every trip.
_MAX_TRIP_DIFFERENCE = 1.5
# In standard deviations of its noise, the gap that is added to the difference.
_DETECTION_THRESHOLD = 3
# In standard errors, the change by which a restriction moves an estimate off its bound.
_MIN_CHANGE = 0.02
_SIZE_BLOCKS = long_diaries.create_pilot_blocks(cost=0.3)
_SHARED_COLUMN = "\0is_shared"

Statistics = dict[str, tuple[float, float]]


class Comparison(Analysis):
    def __init__(self, task: ComparisonTask) -> None:
        self._fits = task.fits
        self._domains = Domains(task.column_ranges, task.column_labels, task.service_code_columns)
        self._models = first, second = [parse_model(fit.model_text) for fit in task.fits]
        if _describe_sample(first) != _describe_sample(second):
            raise ModelError(
                "the models differ in their choice column, filter, weight or alternatives, "
                "so their likelihoods are not comparable"
            )
        self.parameter_names = first.parameter_names + second.parameter_names
        self.parameter_values = task.fits[0].values + task.fits[1].values
        self.column_names = merge_column_names(first.column_names + second.column_names)
        self.selects_residents = has_selection(first) or has_selection(second)
        self.selects_residents |= any(fit.can_omit_trips is True for fit in task.fits)

    def find_usable_trips(self, diaries: Diaries) -> Flags:
        first, second = (find_choice_trips(model, diaries) for model in self._models)
        return first & second

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        costs = _COSTS | (_WEIGHT_COSTS if self._models[0].weight_column else {})
        blocks = [bounds.create_norm_block(name, cost=cost) for name, cost in costs.items()]
        max_weight = self._models[0].max_weight if self._models[0].weight_column else None
        if max_weight:
            blocks.append(bounds.create_norm_block(LENGTH_BLOCK_NAME, cost=_WEIGHT_COSTS["trips"]))
        pilot = yield Query("norms", _NORM_SHARE, (*blocks, *_SIZE_BLOCKS, _UNSHARED_BLOCK))
        share_noise = compute_sum_noise(context, pilot.rho_units) / pilot.cohort_size
        measurement = long_diaries.create_size_measurement(pilot, max_weight)
        if share_noise > _MAX_SHARE_NOISE or not measurement:
            return TOO_NOISY_ESTIMATE
        max_norm = _MAX_TRIP_DIFFERENCE * max(
            measurement.mean_nonempty_size, measurement.weighted_size
        )
        sum_blocks = measurement.append_blocks(_create_sum_blocks(costs, pilot, max_norm))
        answer = yield Query("sums", 1.0, sum_blocks, measurement.arguments)
        sums = _read_sums(answer, max_norm)
        if sums is None:
            return TOO_NOISY_ESTIMATE
        sizes = measurement.read_answer(answer)
        statistics = self._compute_statistics(sums, answer.cohort_size, sizes)
        statistics |= self._test_restrictions()
        warnings = sizes.list_warnings()
        [unshared], noise = pilot.releases[_UNSHARED_BLOCK.name].sum_layers()
        if unshared > max(bounds.MIN_SIGNAL_RATIO * noise, 0.5 / pilot.cohort_size):
            warnings.append(
                f"about {min(unshared, 1):.1%} of the residents have trips that only one model can "
                "use; these are left out, so the fits are not the maxima on the compared trips"
            )
        if "degrees_of_freedom" in statistics and "wald_statistic" not in statistics:
            warnings.append(
                "the smaller model was not found to be a restricted fit of the larger one, or a "
                "tested parameter is at a bound, so p_value is that of Vuong's test, and the sign "
                "of vuong_z says which model it favours"
            )
        return Estimate(1.0, converged=True, warnings=tuple(warnings), statistics=statistics)

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        values = self._compute_values(diaries, generator)

        def compute_blocks(query: Query, rows: Rows) -> dict[str, FloatArray]:
            convert = np.abs if query.stage == "norms" else np.positive
            blocks = long_diaries.compute_size_blocks(values["weighted_trips"][rows], query)
            return blocks | {name: convert(column[rows]) for name, column in values.items()}

        return compute_blocks

    def _compute_statistics(
        self, sums: Statistics, cohort_size: int, sizes: long_diaries.SizeEstimate
    ) -> Statistics:
        first, second = self._fits
        difference, noise = sums["difference"]
        noise = math.sqrt(noise**2 + max(sums["simulation_variance"][0], 0))
        # The criteria concern the maxima, which private estimates miss by a known mean amount.
        gain = difference + second.shortfall[0] - first.shortfall[0]
        gain_noise = math.hypot(noise, first.shortfall[1], second.shortfall[1])
        sampling_variance = max(sums["squares"][0] - difference**2 / cohort_size, 0)
        standard_error = math.sqrt(sampling_variance + gain_noise**2)
        # A few residents beyond the clip bound can reverse the sign, so the test includes the
        # gap. Clipping long diaries only scales the difference, so it omits the excess.
        gap, gap_noise = sums["gap"]
        standard_error = math.hypot(standard_error, gap_noise)
        z_score = (gain + gap) / standard_error
        # The difference has its own bound, which may clip all of the excess or none of it.
        excess = sizes.detected_excess / sizes.clipped / 2
        max_error = sizes.compute_excess_interval()[1] - excess
        clipping_error = difference * max_error / bounds.NORMAL_QUANTILE_95
        clipping_error = math.hypot(clipping_error, gap, gap_noise)
        gain += excess * difference
        criterion_noise = 2 * math.hypot(gain_noise, clipping_error)
        added_count = len(second.values) - len(first.values)
        statistics = {
            "log_likelihood_difference": (
                (1 + excess) * difference,
                math.hypot(noise, clipping_error),
            ),
            "clipped_difference": (difference, noise),
            "aic_difference": (2 * added_count - 2 * gain, criterion_noise),
            "bic_difference": (added_count * math.log(cohort_size) - 2 * gain, criterion_noise),
            "vuong_z": (z_score, math.hypot(gain_noise, gap_noise) / standard_error),
        }
        if added_count:
            statistics["likelihood_ratio"] = (
                2 * math.copysign(1, added_count) * gain,
                criterion_noise,
            )
            statistics["degrees_of_freedom"] = (float(abs(added_count)), 0.0)
        return statistics | {"p_value": (rows.compute_p_value(z_score), 0.0)}

    def _test_restrictions(self) -> Statistics:
        """Return the Wald test of the smaller model within the larger, if it is nested."""
        (restricted, smaller), (fit, larger) = sorted(
            zip(self._fits, self._models, strict=True), key=lambda pair: len(pair[0].values)
        )
        values, covariance = np.array(fit.values), unpack_covariance(fit)
        is_determined = np.count_nonzero(np.diag(covariance) > 0) == len(values)
        if len(smaller.parameters) == len(larger.parameters) or not is_determined:
            return {}
        # A calibrated model is no maximum, and has no covariance here.
        if not restricted.covariance:
            return {}
        restrictions = find_model_restrictions(smaller, larger, values, self._domains)
        if restrictions is None:
            return {}
        result = impose_restrictions(larger, values, covariance, *restrictions)
        # At a bound the score is not 0, so a Wald test would miss most of the likelihood's gain.
        errors, changes = np.sqrt(np.diag(covariance)), np.abs(result.values - values)
        is_moved = restrictions[0].any(axis=0) & (changes > _MIN_CHANGE * errors)
        if find_inward_signs(larger, values, errors)[is_moved].any():
            return {}
        test = result.test
        return {"wald_statistic": (test.statistic, 0.0), "p_value": (test.p_value, 0.0)}

    def _compute_values(
        self, diaries: Diaries, generator: np.random.Generator
    ) -> dict[str, FloatArray]:
        # Missing values can leave the models different trips, whose likelihoods do not compare.
        first, second = (build_design(m, diaries, np.float32).is_usable for m in self._models)
        columns = select_columns(diaries, self.column_names).columns
        shared = dataclasses.replace(
            diaries, columns={**columns, _SHARED_COLUMN: (first & second).astype(float)}
        )
        # With one seed, models with the same random coefficients share their simulation error.
        seed, all_rows = generator.integers(2**63, size=4), np.arange(diaries.resident_count)
        replicates = np.zeros((2, diaries.resident_count))
        for sign, model, fit in zip((-1, 1), self._models, self._fits, strict=True):
            model = dataclasses.replace(model, filter=Column(_SHARED_COLUMN))
            evaluator = create_likelihood(model, shared, np.random.default_rng(seed))
            pair = [
                evaluator.score_candidates(np.array([fit.values]), all_rows).log_likelihoods
                for _ in replicates
            ]
            # With a retained draw the reciprocal of the simulated likelihood is unbiased, so its
            # logarithm is high by half its variance. Without one, it is low by as much.
            bias = np.square(pair[0] - pair[1]) / (4 if model.is_standard else -4)
            replicates += sign * (pair - bias)
        replicates *= evaluator.weights
        return {
            "difference": replicates.mean(axis=0),
            _NORM_BLOCK_NAME: np.abs(replicates.mean(axis=0)),
            "squares": np.square(replicates.mean(axis=0)),
            "simulation_variance": np.square(replicates[0] - replicates[1]) / 4,
            "trips": 1.0 * evaluator.trip_counts,
            LENGTH_BLOCK_NAME: 1.0 * evaluator.trip_counts,
            "weighted_trips": evaluator.weights * evaluator.trip_counts,
            _UNSHARED_BLOCK.name: 1.0 * (diaries.sum_by_resident(first != second) > 0),
        }


def _describe_sample(model: Model) -> object:
    labels = [alternative.labels[-1].casefold() for alternative in sort_alternatives(model)]
    weight = (model.weight_column or "").casefold(), model.max_weight
    return model.choice_column.casefold(), model.filter, weight, labels


def _create_sum_blocks(costs: dict[str, float], pilot: Answer, max_norm: float) -> list[Block]:
    chosen = {name: bounds.choose_bound(pilot.releases[name]) for name in costs}
    bound = chosen["difference"] or _DEFAULT_BOUND
    stop = max(bounds.SUM_EXPONENTS.stop, math.ceil(math.log2(max_norm / bound)) + 2)
    exponents = range(bounds.SUM_EXPONENTS.start, stop)
    blocks = [
        bounds.create_sum_block(name, 1, bound, cost, exponents)
        for name, cost in ((_NORM_BLOCK_NAME, _NORM_COST), ("difference", costs["difference"]))
    ]
    # A variance whose norms are all noise is far below the square of the difference's bound.
    blocks += [
        bounds.create_sum_block(name, 1, chosen[name] or (bound / 16) ** 2, cost)
        for name, cost in costs.items()
        if name != "difference"
    ]
    return [bounds.add_weights(block, (block.name == "difference") * bound) for block in blocks]


def _read_sums(answer: Answer, max_norm: float) -> Statistics | None:
    """Return the sums at normalized weights, or None if the mean weight is all noise.

    The sum "gap" is what the difference gains if its clip bound is raised to max_norm.
    """
    means = {
        name: bounds.estimate_rough_mean(release, margin=2)
        for name, release in answer.releases.items()
    }
    release, norms = answer.releases["difference"], answer.releases[_NORM_BLOCK_NAME]
    bound = release.knots[bounds.SUM_EXPONENTS.index(0)]
    clipped, noise = bounds.estimate_mean(release, norms, bound)
    unclipped, unclipped_noise = bounds.estimate_mean(release, norms, max(bound, max_norm))
    gap, gap_noise = unclipped - clipped, math.sqrt(max(unclipped_noise**2 - noise**2, 0))
    means |= {"difference": (clipped, noise), "gap": (gap, gap_noise)}
    if abs(gap[0]) > _DETECTION_THRESHOLD * gap_noise:
        means |= {"difference": (unclipped, unclipped_noise), "gap": (0 * gap, 0.0)}
    sums = {
        name: (float(answer.cohort_size * mean), answer.cohort_size * noise)
        for name, ([mean], noise) in means.items()
    }
    # Absent nodes add to the difference's variance as more residents' squares would.
    mean_square = np.maximum(*means["squares"])
    fraction = bounds.estimate_active_fraction(
        bounds.estimate_mean_norm(norms), mean_square[0], answer.releases["squares"]
    )
    [variance] = answer.cohort_size**2 * release.absence.compute_variances(mean_square, fraction)
    sums["squares"] = sums["squares"][0] + float(variance), sums["squares"][1]
    if "trips" not in sums:
        return sums
    if any(sums[name][0] < bounds.MIN_SIGNAL_RATIO * sums[name][1] for name in _WEIGHT_COSTS):
        return None
    factor = sums["trips"][0] / sums["weighted_trips"][0]
    factors = dict.fromkeys(_COSTS, factor**2) | {"difference": factor, "gap": factor}
    return {name: (scale * sums[name][0], scale * sums[name][1]) for name, scale in factors.items()}

"""The task `compare`: two fits' log-likelihoods on one cohort, as the second minus the first.

A resident's trips are correlated beyond what most models describe, so the likelihood ratio is not
chi-squared. The p-value is that of a Wald test with the larger fit's clustered covariance if the
models are nested, and of Vuong's test over residents otherwise.

Each resident's difference is capped, at a bound that `cap_search` confirms.
"""

import dataclasses
import math

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.likelihood import create_likelihood
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import Column
from choiceledger.model.restrictions import impose_restrictions
from choiceledger.model.specification import Model, ModelError, parse_model
from choiceledger.queries.blocks import Block, compute_sum_noise
from choiceledger.queries.clipped_mean import ClippedMean, estimate_clipped_mean
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, JobContext
from choiceledger.tasks.common import norms, rows
from choiceledger.tasks.common.models import (
    find_choice_trips,
    has_selection,
    merge_column_names,
    select_columns,
    unpack_covariance,
)
from choiceledger.tasks.compare.exponent_nesting import find_model_restrictions
from choiceledger.tasks.compare.nesting import Domains, sort_alternatives
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.handlers import (
    TOO_NOISY_ESTIMATE,
    Analysis,
    Answer,
    BlockSource,
    Flags,
    Query,
    QuerySequence,
    Rows,
    TaskKind,
)
from choiceledger.tasks.ratios.cap_search import (
    CAP_STAGE,
    choose_first_bound,
    compute_cap_words,
    locate_groups,
    search_caps,
)
from choiceledger.tasks.screen.active_bounds import find_inward_signs

_NORM_BUDGET_FRACTION = 0.2
_COSTS = {"difference": 1.0, "squares": 0.15, "simulation_variance": 0.05}
# Their ratio normalizes the weights to a mean of 1 over trips.
_WEIGHT_COSTS = {"trips": 0.1, "weighted_trips": 0.1}
# Of a sum's knots, as powers of 2 times the end of its tail. The difference has only its cap.
_EXPONENTS = range(-10, 3)
_UNSHARED_BLOCK = Block("unshared", 1, 1.0, 0.1)
# Beyond this noise in a share of residents, the bounds would be arbitrary.
_MAX_SHARE_NOISE = 0.05
# In log-likelihood units at the mean weight. A model can gain a little on most trips and lose much
# on a rare choice, so a lower cap, which would shorten single trips, could reverse the sign.
_MIN_CAP = 4.0
# In standard errors, the change by which a restriction moves an estimate off its bound.
_MIN_CHANGE = 0.02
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
        blocks = [norms.create_norm_block(x, cost=costs[x]) for x in costs if x != "squares"]
        pilot = yield Query("norms", _NORM_BUDGET_FRACTION, (*blocks, _UNSHARED_BLOCK))
        if compute_sum_noise(context, pilot.rho_units) / pilot.cohort_size > _MAX_SHARE_NOISE:
            return TOO_NOISY_ESTIMATE
        bounds = {
            block.name: bound
            for block in blocks
            if (bound := choose_first_bound(pilot.releases[block.name], is_total=True))
        }
        min_cap = _MIN_CAP * _estimate_mean_weight(pilot)
        caps = yield from search_caps({"difference": max(bounds.get("difference", 0.0), min_cap)})
        cap, min_caps = caps["difference"], {}
        if cap.included_count and (name := "weighted_trips") in bounds:
            min_caps = yield from locate_groups({name: bounds[name]}, {name: cap.included_count})
        # A variance whose norms are all noise is far below the square of the cap.
        bounds = dict.fromkeys(costs, (cap.bound / 16) ** 2) | bounds | min_caps
        bounds |= {"difference": cap.bound, "squares": cap.bound**2}
        answer = yield Query("sums", 1.0, _create_sum_blocks(costs, bounds), {"cap": [cap.bound]})
        means = {
            name: estimate_clipped_mean(
                release, min_cap=min_caps.get(name, 0.0), is_exact=name == "difference"
            )
            for name, release in answer.releases.items()
        }
        if not (weight_factor := _compute_weight_factor(means)):
            return TOO_NOISY_ESTIMATE
        mean_magnitude = norms.estimate_mean_norm(pilot.releases["difference"])
        sums = _compute_sums(answer, means, mean_magnitude, *weight_factor)
        statistics = self._compute_statistics(sums, answer.cohort_size)
        statistics["cap"] = weight_factor[0] * cap.bound, 0.0
        statistics |= self._test_restrictions()
        warnings = rows.list_cap_warnings([cap])
        [unshared], noise = pilot.releases[_UNSHARED_BLOCK.name].sum_layers()
        if unshared > max(norms.MIN_SIGNAL_RATIO * noise, 0.5 / pilot.cohort_size):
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
        cap = dataclasses.replace(cap, bound=statistics["cap"][0])
        estimand = rows.describe_estimand("difference of the log-likelihoods", [cap]).description
        return Estimate(
            1.0,
            converged=True,
            warnings=tuple(warnings),
            statistics=statistics,
            estimand=f"{estimand}, for the {answer.cohort_size:,} residents who answered",
        )

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        values = self._compute_values(diaries, generator)

        def compute_blocks(query: Query, rows: Rows) -> dict[str, FloatArray]:
            blocks = {name: column[rows] for name, column in values.items()}
            magnitudes = np.abs(blocks["difference"])
            if query.stage == CAP_STAGE:
                name = query.blocks[0].name
                return {name: compute_cap_words(name, np.abs(blocks[name]), query)}
            if query.stage == "norms":
                return blocks | {"difference": magnitudes}
            return blocks | {"squares": np.square(magnitudes.clip(max=query.arguments["cap"][0]))}

        return compute_blocks

    def _compute_statistics(self, sums: Statistics, cohort_size: int) -> Statistics:
        first, second = self._fits
        difference, noise = sums["difference"]
        noise = math.sqrt(noise**2 + max(sums["simulation_variance"][0], 0))
        # The criteria concern the maxima, which private estimates miss by a known mean amount.
        gain = difference + second.shortfall[0] - first.shortfall[0]
        gain_noise = math.hypot(noise, first.shortfall[1], second.shortfall[1])
        sampling_variance = max(sums["squares"][0] - difference**2 / cohort_size, 0)
        standard_error = math.sqrt(sampling_variance + gain_noise**2)
        z_score, criterion_noise = gain / standard_error, 2 * gain_noise
        added_count = len(second.values) - len(first.values)
        statistics = {
            "log_likelihood_difference": (difference, noise),
            "clipped_difference": (difference, noise),
            "aic_difference": (2 * added_count - 2 * gain, criterion_noise),
            "bic_difference": (added_count * math.log(cohort_size) - 2 * gain, criterion_noise),
            "vuong_z": (z_score, gain_noise / standard_error),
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
            "simulation_variance": np.square(replicates[0] - replicates[1]) / 4,
            "trips": 1.0 * evaluator.trip_counts,
            "weighted_trips": evaluator.weights * evaluator.trip_counts,
            _UNSHARED_BLOCK.name: 1.0 * (diaries.sum_by_resident(first != second) > 0),
        }


def _describe_sample(model: Model) -> object:
    labels = [compute_name_key(alternative.labels[-1]) for alternative in sort_alternatives(model)]
    weight = compute_name_key(model.weight_column or ""), model.max_weight
    return compute_name_key(model.choice_column), model.filter, weight, labels


def _create_sum_blocks(costs: dict[str, float], bounds: dict[str, float]) -> tuple[Block, ...]:
    blocks = []
    for name, cost in costs.items():
        exponents = range(1) if name == "difference" else _EXPONENTS
        block = norms.create_sum_block(name, 1, bounds[name], cost, exponents)
        blocks.append(norms.add_weights(block, (name == "difference") * bounds[name]))
    return tuple(blocks)


def _estimate_mean_weight(pilot: Answer) -> float:
    if "trips" not in pilot.releases:
        return 1.0
    trips, weighted_trips = (norms.estimate_mean_norm(pilot.releases[x]) for x in _WEIGHT_COSTS)
    return weighted_trips / trips if trips and weighted_trips else 1.0


def _compute_weight_factor(means: dict[str, ClippedMean]) -> tuple[float, float] | None:
    """Return what gives the weights a mean of 1, and its relative error, unless it is all noise."""
    if "trips" not in means:
        return 1.0, 0.0
    trips, weighted_trips = totals = [means[name] for name in _WEIGHT_COSTS]
    if any(item.values[0] < norms.MIN_SIGNAL_RATIO * item.noise[0] for item in totals):
        return None
    error = math.hypot(*(item.error[0] / item.values[0] for item in totals))
    return float(trips.values[0] / weighted_trips.values[0]), error


def _compute_sums(
    answer: Answer,
    means: dict[str, ClippedMean],
    mean_magnitude: float,
    weight_factor: float,
    relative_error: float,
) -> Statistics:
    """Return the totals for the cohort's size, at normalized weights."""
    size, difference, squares = answer.cohort_size, means["difference"], means["squares"]
    # Absent nodes add to the difference's variance as more residents' squares would.
    mean_square = squares.values.clip(squares.noise)
    fraction = norms.estimate_active_fraction(
        mean_magnitude, mean_square[0], answer.releases["squares"]
    )
    [variance] = answer.releases["difference"].absence.compute_variances(mean_square, fraction)
    [value], [simulation_variance] = difference.values, means["simulation_variance"].values
    scale, square_scale = size * weight_factor, size * weight_factor**2
    return {
        "difference": (
            float(scale * value),
            scale * math.hypot(difference.error[0], relative_error * value),
        ),
        "squares": (float(square_scale * (squares.values[0] + size * variance)), 0.0),
        "simulation_variance": (float(square_scale * simulation_variance), 0.0),
    }


TASK_KIND = TaskKind(ComparisonTask, Comparison)

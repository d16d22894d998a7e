"""Withholds results about a group unless a noised count shows that it has 500 residents.

A count passes if it exceeds the minimum by z standard deviations of its noise. A discrete Gaussian,
and a sum of them, exceeds z standard deviations with probability at most exp(-z**2 / 2) (Canonne,
Kamath and Steinke 2020). z is set so that this is FALSE_PASS_RATE times the query's charge in rho,
divided among the query's tests. Charges add up, so over any number of jobs of any size a group
below the minimum passes with probability at most FALSE_PASS_RATE times the rho spent on counting.

That margin would refuse a small cohort in which everyone has usable trips. So an analysis that does
not select residents stops only if its count is clearly below the minimum.
"""

import math
from collections.abc import Iterable
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.model.data.diaries import Diaries
from choiceledger.privacy.clipping import ResidentVectors
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries.blocks import Block, compute_sum_noise
from choiceledger.queries.minimum import (
    EXACT_THRESHOLD,
    MINIMUM_RESIDENT_COUNT,
    SHORTFALL_MARGIN,
    SHORTFALL_REASON,
    SUFFICIENT_MARGIN,
)
from choiceledger.queries.records import (
    Estimate,
    JobContext,
    JobStoppedError,
    QueryPlan,
    StepResult,
)
from choiceledger.tasks.handlers import (
    Query,
    QuerySequence,
    Rows,
    TaskHandler,
    create_stationary_plan,
)

FALSE_PASS_RATE = 1e-3
COUNT_STAGE = "count"

# Of the remaining budget. Most filters keep far more than the minimum and pass the first count.
_ATTEMPT_BUDGET_FRACTIONS = (0.005, 0.1)
_ATTEMPT_GROWTH = 8
_MIN_PRESENT_SHARE = 0.9
_COUNT_STATISTIC = msgspec.msgpack.encode({"type": "usable_resident_count/1"})


def compute_count_threshold(noise: float, rho_units: float, test_count: int = 1) -> float:
    """Return the noised count that passes, in a query that charges rho_units for test_count."""
    probability = FALSE_PASS_RATE * min(rho_units * RHO_UNIT, 1) / test_count
    return EXACT_THRESHOLD + noise * math.sqrt(-2 * math.log(probability))


def can_confirm_cohort(context: JobContext) -> bool:
    """Return whether the first count all but surely passes if every diary has a usable trip."""
    rho_units = max(_ATTEMPT_BUDGET_FRACTIONS[0] * context.rho_units, 1)
    noise = compute_sum_noise(context, rho_units) / 2
    present_count = _MIN_PRESENT_SHARE * context.resident_count
    return present_count - 3 * noise >= compute_count_threshold(noise, rho_units)


def confirm_count(name: str, budget_fraction: float) -> QuerySequence[bool]:
    """Return whether enough residents have the word 0.5, not -0.5, in the block with name.

    budget_fraction is the part of the remaining budget that the caller's results would take.
    """
    for share in _ATTEMPT_BUDGET_FRACTIONS:
        answer = yield Query(COUNT_STAGE, budget_fraction * share, (Block(name, 1, 0.5),))
        [offset], noise = answer.releases[name].sum_layers()
        threshold = compute_count_threshold(answer.cohort_size * noise, answer.rho_units)
        if answer.cohort_size * (offset + 0.5) >= threshold:
            return True
    return False


class MinimumCountPlanner:
    """Counts the residents with usable trips, and then runs the task's planner or stops the job."""

    def __init__(self, handler: TaskHandler, context: JobContext) -> None:
        self._handler, self._context = handler, context
        self._planner = handler.create_planner(context)
        self._attempt_count = 0
        # Below a cap, the counts begin as those of the expected cost, and grow to those of the cap.
        first, last = _ATTEMPT_BUDGET_FRACTIONS
        fraction = min(handler.forecast_cost(context) / context.rho_units, 1)
        count = math.ceil(-math.log(fraction, _ATTEMPT_GROWTH))
        self._shares = [fraction * first, *last * np.geomspace(fraction, 1, count + 1)]
        self._passed_count: tuple[float, float] | None = None
        self._stop_reason = ""

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        if self._stop_reason:
            raise JobStoppedError(self._stop_reason)
        plan = self._planner.propose_query(remaining_rho_units)
        if self._passed_count:
            return plan
        rho_units = self._shares[self._attempt_count] * remaining_rho_units
        return create_stationary_plan(plan.get_candidates()[0], _COUNT_STATISTIC, 1, rho_units)

    def propose_independent_queries(self) -> Iterable[QueryPlan]:
        return self._planner.propose_independent_queries() if self._passed_count else ()

    def record_result(self, result: StepResult) -> Estimate:
        if self._passed_count:
            estimate = self._planner.record_result(result)
        else:
            self._record_count(result)
            estimate = Estimate(0.0)
        return msgspec.structs.replace(estimate, usable_resident_count=self._passed_count)

    def _record_count(self, result: StepResult) -> None:
        self._attempt_count += 1
        count, noise = (float(result.sums[0]) + result.cohort_size) / 2, result.noise_stddev / 2
        is_last_attempt = self._attempt_count == len(self._shares)
        if self._handler.selects_residents:
            threshold = compute_count_threshold(noise, result.plan.rho_units)
            lower_limit = 2 * MINIMUM_RESIDENT_COUNT - threshold
            reason = (
                f"their noised count is below {math.ceil(threshold):,}, the minimum of "
                f"{MINIMUM_RESIDENT_COUNT} plus a margin for its noise; widen the filter, or raise "
                "epsilon to reduce the margin"
            )
        else:
            lower_limit = EXACT_THRESHOLD - SHORTFALL_MARGIN * noise
            threshold = EXACT_THRESHOLD + SUFFICIENT_MARGIN * noise
            threshold = lower_limit if is_last_attempt else threshold
            reason = SHORTFALL_REASON
        if count >= threshold:
            self._passed_count = min(count, float(result.cohort_size)), noise
            context = replace(self._context, rho_units=max(result.remaining_rho_units, 1))
            self._planner = self._handler.create_planner(context, self._attempt_count)
        elif count < lower_limit or is_last_attempt:
            self._stop_reason = f"too few residents have usable trips: {reason}"


class MinimumCountSource:
    """Answers the queries of `MinimumCountPlanner`."""

    def __init__(
        self, handler: TaskHandler, diaries: Diaries, generator: np.random.Generator
    ) -> None:
        has_usable_trips = diaries.sum_by_resident(handler.find_usable_trips(diaries)) > 0
        # -1 or 1 uses the whole sensitivity, so it has half the noise of 0 or 1.
        self._words = 2.0 * has_usable_trips[:, np.newaxis] - 1
        self._source = handler.create_vector_source(diaries, generator)

    def compute_vectors(self, plan: QueryPlan, rows: Rows) -> ResidentVectors:
        if plan.statistic != _COUNT_STATISTIC:
            return self._source.compute_vectors(plan, rows)
        return self._words[rows]

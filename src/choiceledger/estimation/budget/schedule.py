"""Divides the estimation's budget, and a requested number of iterations, among its rounds."""

import math

import numpy as np

from choiceledger.estimation.budget import targets
from choiceledger.estimation.budget.allocation import Allocation
from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.inference.information import (
    compute_test_fraction,
    count_information_iterations,
)
from choiceledger.estimation.measurement.basis import create_score_block
from choiceledger.estimation.search.separation import SEPARATION_BUDGET_FRACTIONS
from choiceledger.estimation.session import FitSession
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.records import MAX_QUERIES_IN_FLIGHT

# Noise alone rejects a short move 15% of the time, and this many times once in 4 million fits.
LAST_MOVE_ATTEMPT_COUNT = 8
# A reserve pays for new measurements if the population changes near the end. It raises the mean
# variance by the first fraction, and is at most the second of the budget (journal/late-changes.md).
_RESERVE_VARIANCE_FRACTION, _MAX_RESERVE_FRACTION = 0.04, 1 / 4
# With a target precision, the budget is at most this multiple of what is spent.
MAX_BUDGET_GROWTH = 3.0
# A fit that cannot reach its precision stops while its spending is within these fractions of the
# cap. Earlier, the need is too uncertain. Later, little would be saved.
_DECIDING_FRACTIONS = 1 / 12, 1 / 3
_MAX_OVERHEAD_RATIO = 4
# The share of the residents whose change outdates the replicates.
_MAX_REPLICATE_CHANGE = 0.01


def count_estimation_iterations(session: FitSession) -> int:
    """Return the most iterations that the estimation and the last move can need."""
    test_count = len(SEPARATION_BUDGET_FRACTIONS) + count_information_iterations(session)
    return TUNING.estimation_round_count + test_count + LAST_MOVE_ATTEMPT_COUNT


class EstimationSchedule:
    def __init__(
        self,
        session: FitSession,
        is_regular: bool,
        round_count: int = TUNING.estimation_round_count,
        earlier_units: float = 0.0,
    ) -> None:
        """earlier_units is the worth of the earlier rounds that these will be pooled with."""
        self._session, self._first_units = session, session.remaining_units
        self._first_budget, self._is_unaffordable = session.context.rho_units, False
        self._useful_units, self._reserve_units, self._needed_budget = math.inf, 0.0, 0.0
        self._first_spent_units, self._earlier_units = session.spent_units, earlier_units
        # The separation test and the last move each need an iteration.
        step_count = session.remaining_step_count - 2 - count_information_iterations(session)
        self._round_count = max(int(min(round_count, step_count)), 1)
        # The first round is the farthest from the optimum, so it gets less. With is_regular it
        # gets over half, so that the second can be the last, unless it should leave some unspent.
        clip_norm = 2 * create_score_block(len(session.incumbent), 1.0).first_knot
        noise = session.precision.noise_ratio / math.sqrt(session.context.resident_count)
        is_regular &= session.compute_budget_fraction(clip_norm, noise) > session.remaining_fraction
        first_weight = self._round_count if is_regular else 4 / 5
        self._weights = [first_weight] + [1.0] * (self._round_count - 1)

    @property
    def is_last_round(self) -> bool:
        return len(self._weights) == 1

    @property
    def is_separation_test_due(self) -> bool:
        """The test needs a drift to judge, and enough budget to detect a few dozen residents."""
        is_late = len(self._weights) == 2 and self._session.remaining_fraction < 1 / 3
        return is_late or self.is_last_round

    @property
    def whitening_power(self) -> float:
        """The power of the Hessian by which this round's basis is whitened."""
        return TUNING.whitening_power * (len(self._weights) > TUNING.fixed_basis_round_count)

    @property
    def reserved_step_count(self) -> int:
        """The iterations that the remaining rounds, the information test and the last move need."""
        return len(self._weights) + count_information_iterations(self._session) + 1

    @property
    def _pooled_units(self) -> float:
        return self._earlier_units + self._session.spent_units - self._first_spent_units

    @property
    def _spent_fraction(self) -> float:
        return self._pooled_units / (self._pooled_units + self._session.remaining_units)

    def claim_replicates(self) -> bool:
        """Return whether this round has replicates, which cost a fixed part of the whole budget.

        Those of an earlier last round serve until the budget has doubled or the nodes have changed.
        """
        session = self._session
        units, changed_share = session.replicated_state
        is_outdated = session.changed_share - changed_share > _MAX_REPLICATE_CHANGE
        if not (self.is_last_round and (session.context.rho_units > 2 * units or is_outdated)):
            return False
        session.replicated_state = session.context.rho_units, session.changed_share
        return True

    def compute_round_fraction(self) -> float:
        session, total = self._session, self._session.context.rho_units
        reserved = (
            session.final_fraction + compute_test_fraction(session) + self._reserve_units / total
        )
        budget = session.remaining_fraction - min(reserved, session.remaining_fraction * 3 / 4)
        share = min(budget, self._useful_units / total) * self._weights[0] / sum(self._weights)
        return max(share, 1 / total)

    def divide_iterations(self) -> list[int]:
        """Return, for each move of this round, how often its first differences are measured."""
        session = self._session
        if session.remaining_step_count == math.inf:
            return [1]
        spare_count = session.remaining_step_count - self.reserved_step_count
        spare_count -= LAST_MOVE_ATTEMPT_COUNT - 1
        spare_count -= 0 if self.is_last_round else len(SEPARATION_BUDGET_FRACTIONS)
        count = 1 + max(int(spare_count) // len(self._weights), 0)
        batches = np.array_split(range(count), math.ceil(count / MAX_QUERIES_IN_FLIGHT))
        return [len(batch) for batch in batches]

    def forecast_noise(self, inference: Inference) -> float:
        """Return what `Inference.noise_ratio` will be once the whole budget is spent."""
        return inference.noise_ratio * math.sqrt(self._spent_fraction)

    def finish_round(self, inference: Inference, next_allocation: Allocation) -> None:
        session, weights = self._session, self._weights[1:]
        spent_units = session.spent_units - self._first_spent_units
        if not session.target_precision:
            self._limit_spending(inference, spent_units * len(weights) / self._round_count)
        elif not self._adjust_budget(inference, session.target_precision, next_allocation):
            weights, self._useful_units = [1.0], spent_units / (self._round_count - len(weights))
        if len(weights) > 1 and next_allocation.is_basis_final:
            # The last round must start near the estimate, for the convergence test.
            is_near = 2 * self._spent_fraction > 1
            weights = [1.0] if is_near else [sum(weights[:-1]), weights[-1]]
        self._weights = weights

    def _limit_spending(self, inference: Inference, min_units: float) -> None:
        """Keep a reserve, and whatever would only lower a noise that is already negligible."""
        session = self._session
        excess = (inference.noise_ratio / session.precision.noise_ratio) ** 2 - 1
        self._useful_units = max(excess * self._pooled_units, min_units)
        if session.remaining_step_count == math.inf:
            variances = inference.noise_errors**2 * self._spent_fraction
            noise_fraction = float(np.mean(variances / (variances + inference.sampling_errors**2)))
            fraction = min(_RESERVE_VARIANCE_FRACTION / noise_fraction, _MAX_RESERVE_FRACTION)
            # A reserve could not measure a Hessian again that the whole budget barely resolves.
            errors = inference.derivatives.negative_hessian.compute_relative_errors()
            is_useful = errors.max() < TUNING.max_hessian_error / 2
            self._reserve_units = is_useful * fraction * self._first_units

    def _adjust_budget(
        self, inference: Inference, precision: float, allocation: Allocation
    ) -> bool:
        """Plan for what precision still needs. Return False if the cap clearly cannot pay for it.

        One round's measurement of the tail is noisy, so the lower of the last two needs counts.
        """
        session, earlier_need = self._session, self._needed_budget
        self._needed_budget = compute_needed_budget(session, inference, precision, allocation)
        was_unaffordable = self._is_unaffordable
        self._is_unaffordable = is_unaffordable(session, inference, precision)
        if was_unaffordable and self._is_unaffordable:
            return False
        need = min(earlier_need or math.inf, self._needed_budget)
        need = min(need, max(MAX_BUDGET_GROWTH * session.spent_units, self._first_budget))
        # A round needs some budget, however little the precision does.
        floor = session.spent_units + (session.spent_units - self._first_spent_units) / 8
        session.set_budget(max(need, floor / (1 - 2 * session.final_fraction)))
        return True


def is_unaffordable(session: FitSession, inference: Inference, precision: float) -> bool:
    """Only the scores' privacy noise counts. The other errors may vanish with the next round."""
    lower, upper = _DECIDING_FRACTIONS
    if not lower < session.spent_units / session.cap_units < upper:
        return False
    score = inference.derivatives.score
    variance = inference.noise_ratio**2 * score.mean.directional_noise[1] ** 2 / score.variance
    units = targets.compute_score_units(session, inference) * variance / (precision**2 - 1)
    return bool(units > session.cap_units)


def compute_needed_budget(
    session: FitSession, inference: Inference, precision: float, allocation: Allocation
) -> float:
    """Return the budget, with what is spent, at which rounds with allocation reach precision.

    A parameter that the data cannot identify diverts every round to the Hessian. If most of that is
    well resolved, the result is therefore at most a multiple of what the scores alone need.
    """
    missing_units = targets.compute_missing_units(session, inference, precision)
    units = session.spent_units + missing_units / allocation.score
    errors = inference.derivatives.negative_hessian.compute_relative_errors()
    if 4 * np.median(errors) < TUNING.max_hessian_error < errors.max():
        score_units = missing_units + targets.compute_score_units(session, inference)
        units = min(units, _MAX_OVERHEAD_RATIO * score_units)
    return units / (
        1 - session.final_fraction - session.own_fraction * compute_test_fraction(session)
    )

"""Decides, after a sequence of estimation rounds, whether a fit ends or runs another."""

import math

import numpy as np

from choiceledger.estimation.budget import targets
from choiceledger.estimation.budget.allocation import Allocation
from choiceledger.estimation.budget.schedule import (
    MAX_BUDGET_GROWTH,
    compute_needed_budget,
    is_unaffordable,
)
from choiceledger.estimation.inference.diagnostics import has_wrong_sign
from choiceledger.estimation.measurement.rounds import Estimation
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.session import FitSession
from choiceledger.queries.absence import compute_outage_ratios

# Less of the cap than this fraction of what is spent buys no useful round.
_MIN_ROUND_FRACTION = 0.1


def prepare_repetition(session: FitSession, scales: Scales, estimation: Estimation) -> bool:
    """Return whether `repeat_estimation` should run. If so, raise the budget as that needs."""
    if session.remaining_step_count < math.inf or estimation.information_ratios is None:
        return False
    if _is_change_worth_measuring(session, estimation):
        session.claim_spare_fraction()
        return True
    precision, inference = session.target_precision, estimation.inference
    spent_units = session.spent_units
    if not precision or session.available_units < _MIN_ROUND_FRACTION * spent_units:
        return False
    need = compute_needed_budget(session, inference, precision, Allocation())
    if is_unaffordable(session, inference, precision):
        return False
    estimate = estimation.estimate
    is_failed = np.array([error is None for error in estimate.standard_errors])
    # No budget finds an attribute that nobody has. One retry shows whether a budget helps the rest.
    can_converge = (is_failed & scales.is_scale_known).any() and not has_wrong_sign(estimate)
    if can_converge and estimation.retry_count < 1 + is_failed.all():
        estimation.retry_count, estimation.separation = estimation.retry_count + 1, None
        need = max(need, 2 * spent_units)
    elif is_failed.all() or need < spent_units or targets.is_precise(inference, precision):
        return False
    else:
        # The earlier rounds had forecast spent_units, so the new need is partly noise. Another
        # round can make up for too low a budget, but nothing returns an excess.
        need = math.sqrt(need * spent_units)
    floor = (1 + 2 * _MIN_ROUND_FRACTION) * spent_units
    session.set_budget(np.clip(need, floor, MAX_BUDGET_GROWTH * spent_units))
    return True


def _is_change_worth_measuring(session: FitSession, estimation: Estimation) -> bool:
    """Return whether `repeat_estimation` should narrow an error that a change has widened."""
    inference = estimation.inference
    count, fractions = session.context.resident_count, inference.active_fractions
    late, whole = (
        count * (compute_outage_ratios(session.changed_share - share, fractions)) ** 2
        for share in (inference.derivatives.changed_share, estimation.changed_share)
    )
    sampling, noise = inference.sampling_errors**2, inference.noise_errors**2
    variances = (sampling + noise) * (1 + whole)
    if estimation.estimate.converged:
        # The rounds since the departure may have removed most of that.
        variances = np.minimum(variances, inference.standard_errors**2 * (1 + late))
    # The matrices, the first round and the last move take about half of what is left.
    repeated = sampling + 2 * noise * session.spent_fraction / max(session.spare_fraction, 1e-12)
    # A round since the departure is precise already, and lacks only a measurement at its optimum.
    expected = np.minimum(repeated, (sampling + noise) * (1 + late))
    return bool((variances > 2 * expected).any())

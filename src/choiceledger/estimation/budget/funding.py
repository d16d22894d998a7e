"""Decides, before the search, whether a fit's budget can measure its Hessian.

The decision rests on public counts and the diaries' mean length, so a repeated job gets the same
one. The norms that a search measures within a tenth of the budget predict nothing
(journal/underfunded-fits.md).
"""

import math

from choiceledger.estimation.session import FitSession
from choiceledger.estimation.tuning import TUNING

# The cost of the diaries' mean length, if that decides whether the fit goes on.
DECIDING_COUNT_SHARE = 0.02
# The most that the estimation spends on the Hessian, as a share of the job's rho.
_MAX_HESSIAN_SHARE = 3 / 4 * TUNING.max_hessian_fraction
# Real trips differ in their information, which doubles the variance of a resident's Hessian.
_TRIP_VARIANCE_RATIO = 2


def compute_hessian_fraction(session: FitSession, size: int, norm: float) -> float:
    """Return the share that gives the first layer the error that a search round aims for."""
    clip_norm = TUNING.hessian_knot * norm * math.sqrt((size + 1) / 2)
    return session.compute_budget_fraction(clip_norm, TUNING.search_hessian_error)


def compute_budget_deficit(
    session: FitSession, trip_count: float, active_fraction: float = 1.0
) -> float:
    """Return the share that a usable Hessian needs, over the most that it can have.

    trip_count is the mean over the cohort, of which active_fraction have usable trips.
    """
    size, length = len(session.incumbent), max(trip_count / active_fraction, 1)
    # The mean of t random matrices of rank 1 has a squared norm near size + size**2 / t.
    squared_norm = size + _TRIP_VARIANCE_RATIO * size**2 / length
    # For the standard deviations of random coefficients, a whole diary is one observation.
    stddev_count = sum(item.is_standard_deviation for item in session.model.parameters)
    squared_norm += _TRIP_VARIANCE_RATIO * stddev_count**2 * (1 - 1 / length)
    norm = math.sqrt(squared_norm) / active_fraction
    return compute_hessian_fraction(session, size, norm) / _MAX_HESSIAN_SHARE

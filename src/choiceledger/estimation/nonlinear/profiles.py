"""Intervals for the members, by inverting a test of their position in a chart.

The estimate of the position is nearly normal, however curved a ridge is in the members' values. A
member's interval holds each value for which some values of the others give a position within the
95% critical distance of the estimate. That is the profile likelihood interval of the normal model.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from choiceledger.estimation.nonlinear.least_squares import LeastSquares
from choiceledger.estimation.nonlinear.utilities import MAX_MAGNITUDE
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray

_MAX_ROUND_COUNT = 30
# A longer step could lose the ridge, which would end the interval too early.
_MAX_GROWTH = 2.0
# In the delta method's standard errors. A side that the test does not reject here is unbounded.
_MAX_DISTANCE = 500.0
_TOLERANCE = 0.02


@np.errstate(all="ignore")
def compute_profile_intervals(
    problem: LeastSquares,
    values: FloatArray,
    min_loss: float,
    errors: FloatArray,
    compute_factors: Callable[[FloatArray], FloatArray],
) -> FloatArray:
    """Return shape (2, member_count): the lower and upper ends, which may be infinite.

    The loss of problem, minus min_loss, is the squared test statistic. The test must accept values.
    errors are the delta method's standard errors, and only set the first step. compute_factors
    returns what multiplies the statistic of each set of values, or infinity to reject them.
    """
    size, bounds = len(values), problem.bounds[0]
    members, signs = np.tile(np.arange(size), 2), np.repeat([-1.0, 1.0], size)
    problems = problem.select_problems(np.zeros(2 * size, int))
    units, limits = signs * errors[members], (bounds.ravel() - values[members])
    limits = np.minimum(limits / units, _MAX_DISTANCE)
    # Per side, the distances and test statistics of the last accepted and rejected values.
    accepted, rejected = np.zeros((2, 2 * size)), np.full((2, 2 * size), np.inf)
    solutions, distances = np.tile(values, (2 * size, 1)), np.minimum(INTERVAL_Z / 2, limits)
    is_active, is_cut = limits > 0, np.zeros(2 * size, bool)
    for _ in range(_MAX_ROUND_COUNT):
        if not len(sides := np.flatnonzero(is_active)):
            break
        fixed = problems.bounds[sides]
        trials = values[members] + distances * units
        fixed[np.arange(len(sides)), :, members[sides]] = trials[sides, None]
        trials, losses = replace(problems.select_problems(sides), bounds=fixed).solve(
            solutions[sides]
        )
        factors = compute_factors(trials)
        is_distant = np.isfinite(losses) & np.isinf(factors)
        statistics = np.sqrt(np.maximum(losses - min_loss, 0)) * np.where(
            np.isfinite(factors), factors, 1
        )
        statistics[is_distant] = np.maximum(statistics[is_distant], 2 * INTERVAL_Z)
        is_cut[sides] |= is_distant
        is_accepted = statistics < INTERVAL_Z * (1 + _TOLERANCE)
        solutions[sides[is_accepted]] = trials[is_accepted]
        for ends, flags in ((accepted, is_accepted), (rejected, ~is_accepted)):
            ends[:, sides[flags]] = distances[sides[flags]], statistics[flags]
        distances = np.minimum(_choose_distances(accepted, rejected), limits)
        is_active &= (accepted[1] < INTERVAL_Z * (1 - _TOLERANCE)) & (accepted[0] < limits)
        is_active &= accepted[0] < (1 - _TOLERANCE) * rejected[0]
    # A side is open if no value was rejected, or if a singularity, and not the test, ended it.
    is_open = np.where(accepted[0] >= limits, limits == _MAX_DISTANCE, is_active)
    is_open |= (accepted[1] < INTERVAL_Z / 2) & (accepted[0] < limits) & ~is_cut
    is_open |= np.abs(solutions).max(axis=1) > MAX_MAGNITUDE / 1e6
    ends = np.where(is_open, signs * np.inf, values[members] + distances * units).reshape(2, size)
    # A term's member that was still moving along an open side's ridge has no limit there either.
    is_moving = ((solutions[is_open] - values)[:, None] / (ends - values) > 1 / 2).any(axis=0)
    is_moving[:, : problem.trips.utilities.linear_count] = False
    ends = np.where(is_moving, [[-np.inf], [np.inf]], ends)
    # Beyond a pole, such as that of b in b * x ** p at p = 0, the accepted values resume.
    margins = _TOLERANCE * 10 * np.abs(ends - values)
    is_beyond = [solutions.min(0) < ends[0] - margins[0], solutions.max(0) > ends[1] + margins[1]]
    ends = np.where(np.array(is_beyond) & np.isinf(ends[::-1]), [[-np.inf], [np.inf]], ends)
    return np.array([np.fmin(ends[0], solutions.min(0)), np.fmax(ends[1], solutions.max(0))], float)


@np.errstate(all="ignore")
def _choose_distances(accepted: FloatArray, rejected: FloatArray) -> FloatArray:
    """Extrapolate until a value is rejected, and then interpolate."""
    growths = np.minimum((INTERVAL_Z / accepted[1]) ** np.where(accepted[0] > 1, 2, 1), _MAX_GROWTH)
    fractions = np.clip((INTERVAL_Z - accepted[1]) / (rejected[1] - accepted[1]), 0.2, 0.9)
    between = accepted[0] + fractions * (rejected[0] - accepted[0])
    distances = np.where(np.isfinite(rejected[0]), between, accepted[0] * growths)
    is_final = accepted[1] > INTERVAL_Z * (1 - _TOLERANCE)
    result: FloatArray = np.where(is_final, accepted[0], distances)
    return result

"""Tests whether a drifting parameter has a finite optimum.

Under perfect prediction every resident gains as the parameter goes to infinity. Pooling slows that
drift until it passes for convergence, and the scores are then much like those of a mode that a few
dozen residents choose. So a query counts the residents who would gain by a move back.
"""

import math

import numpy as np
import scipy

from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.measurement.statistics import FitStatistic
from choiceledger.estimation.nonlinear.comparisons import choose_copy_anchors
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CANDIDATE_COUNT

# The 95% intervals, by parameter index.
Limits = dict[int, tuple[float, float]]

# Of the remaining budget. Each query tests only what the cheaper ones left in doubt.
SEPARATION_BUDGET_FRACTIONS = (1 / 64, 1 / 8, 1 / 2, 1 / 2)
# Per query, the chance that noise passes for residents who oppose a drift.
_QUERY_LEVELS = (3e-5, 7e-5, 2e-4, 7e-4)
# The last query seldom reverses a higher p-value, so it is not worth its cost.
_MAX_OPEN_P_VALUE = 0.1
# In units. So few residents that only the last query finds them cannot limit the flat side of a
# wider interval. A mode with 30 users mostly exceeds this, and one with 74 mostly does not.
_MAX_OPEN_ERROR = 0.35
# The query for one-sided intervals: its part of the remaining budget, the steps of each parameter's
# path toward zero, and the chance that noise passes for a loss at any of them.
_LIMIT_QUERY_BUDGET_FRACTION, _PATH_STEP_COUNT, _LIMIT_LEVEL = 1 / 3, 6, 0.025
# In units. A shorter path continues beyond zero, to where a rare choice has become likely.
_MIN_PATH_LENGTH = 4.0


def find_separated_parameters(
    session: FitSession, scales: Scales, inference: Inference, reserved_step_count: int
) -> Procedure[tuple[Mask, Limits]]:
    """Return the parameters whose drift no detectable resident opposes, and their finite limits."""
    steps, penalties = _propose_steps(scales, inference)
    is_joint, is_unopposed = np.count_nonzero(steps, axis=1) > 1, np.ones(len(steps), bool)
    totals, precision, p_values = np.zeros(len(steps)), 0.0, np.zeros(len(steps))
    is_wide = (steps != 0) @ (inference.conditional_errors > _MAX_OPEN_ERROR * scales.units)
    is_wide &= ~is_joint
    query_count = int(
        min(len(SEPARATION_BUDGET_FRACTIONS), session.remaining_step_count - reserved_step_count)
    )
    for index in range(len(SEPARATION_BUDGET_FRACTIONS))[-query_count:]:
        count, is_last = int(is_unopposed.sum()), index == len(SEPARATION_BUDGET_FRACTIONS) - 1
        is_open = is_unopposed & (p_values <= _MAX_OPEN_P_VALUE) & ~is_wide
        if count == 0 or (is_last and not is_open.any()):
            break
        share = SEPARATION_BUDGET_FRACTIONS[index] * session.remaining_fraction
        statistic = FitStatistic(
            (Block("positive_gains", count, math.sqrt(count) / 2, share),),
            anchors=choose_copy_anchors(session.model, np.arange(CANDIDATE_COUNT - 1) % count),
            gain_penalties=tuple(penalties[is_unopposed]),
        )
        # Each step is tried at several lengths, whose gains a node averages.
        lengths = np.linspace(1, 7 / 8, CANDIDATE_COUNT - 1)[:, None]
        changes = lengths * np.resize(steps[is_unopposed], (len(lengths), steps.shape[1]))
        candidates = session.incumbent + changes
        releases, _ = yield from session.run_query(statistic, candidates)
        means, noise = releases["positive_gains"].sum_layers()
        totals[is_unopposed] += (means + 1 / 2) / noise**2
        precision += noise**-2
        p_values = scipy.special.ndtr(-totals / math.sqrt(precision))
        is_unopposed &= p_values > _QUERY_LEVELS[index]
        is_unopposed[is_joint] = is_unopposed[is_joint].all()
    # A parameter that is separated on its own explains the joint steps.
    is_single = is_unopposed & ~is_joint
    is_separated = np.asarray(steps[is_single if is_single.any() else is_unopposed].any(axis=0))
    # Parameters that diverge together have no limits of their own, and an atlas changes the units.
    is_limited = is_separated & is_single.any()
    # A parameter that is still this uncertain may fail the convergence test.
    is_flat = inference.conditional_errors > 3 / 4 * TUNING.max_conditional_error * scales.units
    is_flat &= ~(is_separated | scales.is_logarithmic | scales.is_nest) & scales.is_scale_known
    is_limited |= is_flat
    if session.remaining_step_count <= reserved_step_count or session.atlas or not is_limited.any():
        return is_separated, {}
    # The remaining rounds may still determine a flat parameter, so they keep more of the budget.
    fraction = _LIMIT_QUERY_BUDGET_FRACTION / (1 if is_single.any() else 3)
    return is_separated, (yield from _measure_finite_limits(session, scales, is_limited, fraction))


def _measure_finite_limits(
    session: FitSession, scales: Scales, is_limited: Mask, fraction: float
) -> Procedure[Limits]:
    """Return one-sided intervals, each with the other parameters held.

    The likelihood is concave, so its maximum lies before a step toward zero that clearly loses.
    """
    indices = np.flatnonzero(is_limited)[: (CANDIDATE_COUNT - 1) // _PATH_STEP_COUNT]
    values, fractions = session.incumbent[indices], np.linspace(0, 1, _PATH_STEP_COUNT + 1)[1:]
    distances = np.maximum(np.abs(values), _MIN_PATH_LENGTH * scales.units[indices])
    ends = np.clip(
        values - np.copysign(distances, values), scales.lower[indices], scales.upper[indices]
    )
    paths = values[:, None] + np.outer(ends - values, fractions)
    changes = np.zeros((*paths.shape, len(is_limited)))
    changes[np.arange(len(indices)), :, indices] = paths - values[:, None]
    changes = np.resize(changes, (CANDIDATE_COUNT - 1, len(is_limited)))
    # The spare candidates only complete the iteration.
    changes[paths.size :] *= np.linspace(0.99, 0.9, len(changes) - paths.size)[:, None]
    lengths = np.abs(ends - values) / (_PATH_STEP_COUNT * scales.units[indices])
    share = fraction * session.remaining_fraction
    block = Block("slopes", paths.size, math.sqrt(_PATH_STEP_COUNT), share)
    statistic = FitStatistic((block,), step_lengths=tuple(lengths.tolist()))
    releases, _ = yield from session.run_query(statistic, session.incumbent + changes)
    slopes, noise = releases["slopes"].sum_layers()
    is_losing = scipy.special.ndtr(slopes / noise) < _LIMIT_LEVEL / _PATH_STEP_COUNT
    return {
        int(index): (-math.inf, path[flags][0]) if value < 0 else (path[flags][0], math.inf)
        for index, value, path, flags in zip(
            indices, values, paths, is_losing.reshape(paths.shape), strict=True
        )
        if flags.any()
    }


def _propose_steps(scales: Scales, inference: Inference) -> tuple[FloatArray, FloatArray]:
    """Return steps toward zero, and for each the part of a resident's gain that does not count.

    Each drifting parameter gets a step, and so do all together: the constants drift as one if
    nobody chooses the base alternative. A step has a whitened length of at most 1 and stops after
    one unit or at zero, because nearly every diary would lose by a longer one. Collinear parameters
    change little within a unit, so a second joint step has only the first limit.
    """
    is_drifting = np.abs(inference.drift) > TUNING.max_drift * scales.units
    # A parameter that has moved toward zero has an optimum on that side.
    is_drifting &= inference.drift * inference.point > 0
    is_drifting &= ~scales.is_logarithmic & ~inference.is_at_bound
    # Each Newton step takes a separated parameter about half a unit farther from zero.
    is_drifting &= 2 * np.abs(inference.point) > scales.units
    # Nobody gains by a step that a bound cancels, and a parameter at that bound is not diverging.
    centre = inference.derivatives.centre
    bound_distances = np.where(inference.point < 0, scales.upper - centre, centre - scales.lower)
    is_drifting &= bound_distances > TUNING.max_drift * scales.units
    drift, derivatives = inference.drift * is_drifting, inference.derivatives
    order = np.argsort(-inference.conditional_errors / scales.units)
    single_steps = np.diag(drift)[order[is_drifting[order]][: CANDIDATE_COUNT - 3]]
    has_joint_steps = len(single_steps) > 1
    steps = np.vstack([single_steps, drift, drift]) if has_joint_steps else single_steps

    limits = np.clip(np.abs(inference.point), scales.units / 2, scales.units)
    unit_counts, penalties = np.abs(steps / limits).max(axis=1), np.zeros(len(steps))
    if has_joint_steps:
        # The error in its direction lets anyone gain a little by the shorter one.
        unit_counts[-1], penalties[-2] = 0, 1 / 2
    components = derivatives.basis.convert_step(steps)
    hessian_diagonal = np.vecdot(
        components @ derivatives.negative_hessian.floor_matrix(), components
    )
    lengths = np.maximum(np.sqrt(hessian_diagonal), unit_counts)
    lengths = np.copysign(lengths, -steps @ (inference.point / scales.units**2))
    return steps / lengths[:, None], penalties

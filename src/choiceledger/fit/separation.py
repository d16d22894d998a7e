"""Tests whether a drifting parameter has a finite optimum.

Under perfect prediction every resident gains as the parameter goes to infinity. Pooling slows that
drift until it passes for convergence, and the scores are then much like those of a mode that a few
dozen residents choose. So a query counts the residents who would gain by a move back.
"""

import math

import numpy as np
import scipy

from choiceledger.fit.inference import Inference
from choiceledger.fit.scaling import Mask, Scales
from choiceledger.fit.session import FitSession, Procedure
from choiceledger.fit.statistics import FitStatistic
from choiceledger.fit.tuning import TUNING
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CANDIDATE_COUNT

# Of the remaining budget. Each query tests only what the cheaper ones left in doubt.
SEPARATION_QUERY_SHARES = (1 / 64, 1 / 8, 1 / 2, 1 / 2)
# Per query, the chance that noise passes for residents who oppose a drift.
_QUERY_LEVELS = (3e-5, 7e-5, 2e-4, 7e-4)
# The last query seldom reverses a higher p-value, so it is not worth its cost.
_MAX_OPEN_P_VALUE = 0.1


def find_separated_parameters(
    session: FitSession, scales: Scales, inference: Inference, reserved_step_count: int
) -> Procedure[Mask]:
    """Return the parameters whose drift no detectable resident opposes."""
    steps, penalties = _propose_steps(scales, inference)
    is_joint, is_unopposed = np.count_nonzero(steps, axis=1) > 1, np.ones(len(steps), bool)
    totals, precision, p_values = np.zeros(len(steps)), 0.0, np.zeros(len(steps))
    query_count = int(
        min(len(SEPARATION_QUERY_SHARES), session.remaining_step_count - reserved_step_count)
    )
    for index in range(len(SEPARATION_QUERY_SHARES))[-query_count:]:
        count, is_last = int(is_unopposed.sum()), index == len(SEPARATION_QUERY_SHARES) - 1
        if count == 0 or (is_last and p_values[is_unopposed].min() > _MAX_OPEN_P_VALUE):
            break
        share = SEPARATION_QUERY_SHARES[index] * session.remaining_share
        statistic = FitStatistic(
            (Block("positive_gains", count, math.sqrt(count) / 2, share),),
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
    return np.asarray(steps[is_single if is_single.any() else is_unopposed].any(axis=0))


def _propose_steps(scales: Scales, inference: Inference) -> tuple[FloatArray, FloatArray]:
    """Return steps toward zero, and for each the part of a resident's gain that does not count.

    Each drifting parameter gets a step, and so do all together: the constants drift as one if
    nobody chooses the base alternative. A step has a whitened length of at most 1 and stops after
    one unit or at zero, because nearly every diary would lose by a longer one. Collinear parameters
    change little within a unit, so a second joint step has only the first limit.
    """
    is_drifting = np.abs(inference.drift) > TUNING.max_drift * scales.units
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
    curvatures = np.vecdot(components @ derivatives.negative_hessian.floor_matrix(), components)
    lengths = np.maximum(np.sqrt(curvatures), unit_counts)
    lengths = np.copysign(lengths, -steps @ (inference.point / scales.units**2))
    return steps / lengths[:, None], penalties

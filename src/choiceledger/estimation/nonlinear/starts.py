"""Chooses the shape at which a nonlinear fit starts, and checks that its members have an effect."""

from collections.abc import Mapping
from itertools import compress

import numpy as np

from choiceledger.estimation.nonlinear.comparisons import PAIR_COUNT, measure_log_gains
from choiceledger.estimation.nonlinear.reference_trips import ReferenceTrips
from choiceledger.estimation.nonlinear.shapes import draw_shapes
from choiceledger.estimation.nonlinear.utilities import MemberUtilities
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.radial_code import FloatArray

_DRAW_COUNT, _SHAPE_COUNT = 256, 32
# A shape whose regularity is this far below the best one's is nearly degenerate.
_MAX_SCORE_DEFICIT = 6.0
# Any larger difference in log-likelihood counts as an effect, and rounding gives a smaller one.
_MIN_GAIN = 1e-10
# The cost of a second look for an effect, and the standard deviations at which one counts.
_RETEST_BUDGET_FRACTION, _CRITICAL_Z = 0.05, 3.0


def choose_shapes(
    trips: ReferenceTrips, generator: np.random.Generator, given_values: Mapping[str, float]
) -> FloatArray:
    """Return shapes, of which the first is the start.

    That has the given inner members if they are fairly regular, and otherwise the usual signs.
    """
    utilities = trips.utilities
    shapes = _scale_outer_members(trips, draw_shapes(trips, generator, _DRAW_COUNT))
    scores = _measure_regularity(trips, shapes)
    others = _select_diverse(trips, shapes[scores >= scores.max() - _MAX_SCORE_DEFICIT])
    best = shapes[np.argmax(scores - _MAX_SCORE_DEFICIT * utilities.count_reversals(shapes))]
    given = np.array([given_values.get(item.name, np.nan) for item in utilities.parameters])
    if (is_given := ~utilities.is_outer & ~np.isnan(given)).any():
        start = np.where(is_given, utilities.convert_to_values(given), best)[None]
        start = _scale_outer_members(trips, start)
        if _measure_regularity(trips, start)[0] > scores.max() - 2 * _MAX_SCORE_DEFICIT:
            return np.vstack([start, best, others])
    return np.vstack([best, others])


def find_ineffective_names(
    session: FitSession, utilities: MemberUtilities, shape: FloatArray
) -> Procedure[list[str]]:
    """Return the inner members that change no detectable resident's likelihood at shape."""
    members = np.flatnonzero(~utilities.is_outer)[:PAIR_COUNT]
    for share in (None, _RETEST_BUDGET_FRACTION):
        if not len(members):
            break
        steps = np.eye(len(shape))[members] * np.where(shape, shape, 1) / 4
        pairs = np.array([shape + 0 * steps, shape + steps])
        lengths = np.full(len(members), _MIN_GAIN)
        means, noise = yield from measure_log_gains(session, utilities, pairs, lengths, 1, share)
        members = members[means < _CRITICAL_Z * noise]
    is_selected = np.isin(range(len(shape)), members)
    return [item.name for item in compress(utilities.parameters, is_selected)]


def _select_diverse(trips: ReferenceTrips, shapes: FloatArray) -> FloatArray:
    """Order shapes so that each is the least correlated with the earlier ones of its signs."""
    rests = trips.remove_linear_part(np.nan_to_num(trips.compute_contrasts(shapes)))
    rests /= np.linalg.norm(rests, axis=1, keepdims=True).clip(1e-100)
    counts = trips.utilities.count_reversals(shapes)
    similarities = np.abs(rests @ rests.T) - 0.01 * (counts[:, None] != counts)
    indices = [0]
    while len(indices) < min(_SHAPE_COUNT, len(shapes)):
        indices.append(int(np.argmin(similarities[indices].max(axis=0).round(9))))
    return shapes[indices]


@np.errstate(all="ignore")
def _scale_outer_members(trips: ReferenceTrips, shapes: FloatArray) -> FloatArray:
    """Size each outer member by the part of its term that the linear members cannot replace."""
    utilities = trips.utilities
    rests = trips.remove_linear_part(trips.differentiate_contrasts(shapes)[1])
    sizes = np.sqrt(np.mean(rests**2, axis=-1))
    is_scaled = utilities.is_outer & (shapes != 0) & (sizes > 0)
    size = TUNING.start_utility / np.sqrt(max(len(utilities.list_shaped_members()), 1))
    return np.clip(np.where(is_scaled, np.sign(shapes) * size / sizes, shapes), *utilities.bounds)


@np.errstate(all="ignore")
def _measure_regularity(trips: ReferenceTrips, shapes: FloatArray) -> FloatArray:
    """Score shapes whose tangents are far from collinear, and are not those of a few trips."""
    contrasts, tangents = trips.differentiate_contrasts(shapes)
    tangents = tangents / np.linalg.norm(tangents, axis=-1, keepdims=True).clip(1e-100)
    collinearity = -np.log(np.linalg.eigvalsh(tangents @ tangents.mT)[:, 0].clip(1e-12))
    concentration = np.log(np.sum(tangents**4, axis=(1, 2)).clip(1e-20))
    variances = np.var(np.nan_to_num(contrasts), axis=1).clip(1e-20) / TUNING.start_utility**2
    scores = -collinearity / 2 - 3 * concentration - np.abs(np.log(variances)) / 2
    return np.asarray(scores - 1000 * np.mean(~np.isfinite(contrasts), axis=1) ** (1 / 4))

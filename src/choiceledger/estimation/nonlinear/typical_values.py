"""Finds the typical values of the nonlinear terms' columns, from log-likelihoods alone.

Each pair of candidates differs in one member. The size of the residents' difference in
log-likelihood depends on the columns' magnitudes, in a way that reference trips can simulate. The
typical values are those whose simulation is nearest to the releases (indirect inference).
"""

from collections.abc import Hashable, Mapping
from dataclasses import dataclass, replace

import numpy as np

from choiceledger.estimation.measurement.statistics import compress_log_gains
from choiceledger.estimation.nonlinear.comparisons import (
    PAIR_COUNT,
    STEP_LENGTH,
    compute_term_steps,
    measure_log_gains,
)
from choiceledger.estimation.nonlinear.reference_trips import (
    ColumnDistribution,
    ReferenceTrips,
    describe_column,
    draw_reference_trips,
    list_inputs,
)
from choiceledger.estimation.nonlinear.shapes import draw_shapes
from choiceledger.estimation.nonlinear.utilities import (
    DRAW_PREFIX,
    MemberUtilities,
    is_zero_test,
    iterate_inputs,
)
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.model.expressions import Column, Expression, Operation, iterate_references
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import ColumnRange

# Per query, the standard deviation of the logarithms of the magnitudes that its candidates suit.
# A query is skipped if the dictionary already gives every magnitude twice as precisely.
_QUERY_STDDEVS = 5.0, 2.0, 0.7
# Each query is repeated for every so many groups of columns.
_QUERY_GROUP_COUNT = 6
# The priors of the logarithms of a column's relative spread, and of a factor on all gains.
_SPREAD_STDDEV, _FACTOR_STDDEV = 0.35, 0.3
# The simulation's own error, relative to the releases' root mean square.
_SIMULATION_ERROR = 0.2
_RESIDENT_COUNT, _RESIDENT_ROW_COUNT = 8, 6
# The trials of one sweep, in standard deviations: along one unknown, and along all of them.
_GRID, _JOINT_TRIAL_COUNT, _GRID_SCALE_FACTORS = np.linspace(-3.5, 3.5, 15), 48, (1, 1 / 2, 1 / 4)
_NEGLIGIBLE_FACTOR = 1e-3
# If every resident has a zero, this fraction of the rows gets one, before their calibration.
_ZERO_ROW_FRACTION = 0.3
_CRITICAL_Z = 3.0
# Of the way from a column's minimum to its maximum.
_MAX_MEDIAN_FRACTION = 2 / 3


@dataclass(frozen=True)
class _Observation:
    """pairs has shape (2, pair_count, member_count). The other arrays have one value a pair."""

    pairs: FloatArray
    lengths: FloatArray
    log_range: float
    means: FloatArray
    noise: float


def measure_columns(
    session: FitSession, utilities: MemberUtilities, column_ranges: Mapping[str, ColumnRange]
) -> Procedure[dict[str, ColumnDistribution]]:
    """Return the distribution of each column, by the key of its name."""
    priors = {
        item.name: describe_column(column_ranges.get(item.name, ColumnRange()))
        for item in list_inputs(utilities)
        if isinstance(item, Column) and not item.name.startswith(DRAW_PREFIX)
    }
    groups = _group_columns(utilities, priors)
    uncertainties = [max(priors[name].uncertainty for name in names) for names in groups]
    # The unknowns are logarithms of factors: on each group's magnitude and spread, and on gains.
    stddevs = np.array([*uncertainties, *[_SPREAD_STDDEV] * len(groups), _FACTOR_STDDEV])

    def adjust_columns(unknowns: FloatArray) -> dict[str, ColumnDistribution]:
        factors = np.exp(unknowns[..., None])
        return priors | {
            name: replace(
                priors[name],
                magnitude=priors[name].magnitude * factors[..., index, :],
                spread=priors[name].spread * factors[..., len(groups) + index, :],
            )
            for index, names in enumerate(groups)
            for name in names
        }

    def draw_trips(unknowns: FloatArray) -> ReferenceTrips:
        row_count = _RESIDENT_COUNT * _RESIDENT_ROW_COUNT
        return draw_reference_trips(utilities, adjust_columns(unknowns), {}, row_count)

    unknowns, observations, generator = np.zeros(len(stddevs)), [], session.generator
    limits = [x for x in _QUERY_STDDEVS if x < 2 * max(uncertainties, default=0)]
    for limit in np.repeat(limits, -(-len(groups) // _QUERY_GROUP_COUNT)).tolist():
        widths = np.minimum(stddevs, limit) * (np.arange(len(stddevs)) < len(groups))
        trips = draw_trips(unknowns + widths * generator.normal(size=(PAIR_COUNT, len(widths))))
        observations.append((yield from _observe_pairs(session, trips, 2 + limit)))
        # Only the last query is precise enough for the other unknowns.
        widths = np.minimum(stddevs, limit) if limit == limits[-1] else widths
        for factor in _GRID_SCALE_FACTORS:
            # A term such as cost * income ** p leaves a valley that no single unknown follows.
            joint_steps = generator.normal(size=(_JOINT_TRIAL_COUNT, len(widths))) * widths
            axes = np.diag(widths)[widths > 0]
            for steps in [np.vstack([0 * widths, joint_steps]), *_GRID[:, None] * axes[:, None]]:
                trials = unknowns + factor * steps
                losses = _compute_losses(draw_trips(trials[:, None, None]), trials, observations)
                unknowns = trials[np.argmin(losses + np.sum((trials / stddevs) ** 2, axis=1))]
    return {name: _limit_magnitude(item) for name, item in adjust_columns(unknowns).items()}


def _limit_magnitude(column: ColumnDistribution) -> ColumnDistribution:
    """A median near the maximum clips half of the rows to it, so a narrow peak there seems wide."""
    lower, upper = column.limits.minimum, column.limits.maximum
    if lower is None or upper is None or lower < 0:
        return column
    limit = lower + _MAX_MEDIAN_FRACTION * (upper - lower)
    return replace(column, magnitude=np.minimum(column.magnitude, limit))


def measure_zero_fractions(
    session: FitSession, trips: ReferenceTrips
) -> Procedure[dict[Expression, float]]:
    """Return how often the base of each power is 0, where that is significant.

    With inner members near 0, a power is nearly a constant, which the linear members take up. What
    remains is large only for residents who have a zero.
    """
    utilities, tests = trips.utilities, {}
    for member in utilities.list_shaped_members()[:PAIR_COUNT]:
        terms = (x for x in utilities.terms if utilities.names[member] in iterate_references(x))
        if items := {x for term in terms for x in iterate_inputs(term) if is_zero_test(x)}:
            tests[member] = items
    if not tests:
        return {}
    shape = np.abs(draw_shapes(trips, session.generator, 1)) * ~utilities.is_outer
    bases = np.tile(_NEGLIGIBLE_FACTOR * shape, (len(tests), 1))
    weights = np.full(trips.row_count, 1 / trips.row_count)
    # With this sign a zero raises a utility, so that most residents who have one lose much.
    pairs = np.array(
        [bases, bases - STEP_LENGTH * compute_term_steps(trips, weights, bases, [*tests])]
    )
    means, noise = yield from measure_log_gains(session, utilities, pairs, np.ones(len(tests)))
    return {
        item: _ZERO_ROW_FRACTION * mean**0.5
        for items, mean in zip(tests.values(), means.tolist(), strict=True)
        for item in items
        if mean > _CRITICAL_Z * noise
    }


def _observe_pairs(
    session: FitSession, trips: ReferenceTrips, log_range: float
) -> Procedure[_Observation]:
    """trips has one set of rows for each pair, at the magnitudes that its candidates suit."""
    utilities = trips.utilities
    shapes = np.array([draw_shapes(trips, session.generator, PAIR_COUNT) for _ in range(3)])
    defined_counts = np.isfinite(trips.compute_contrasts(shapes)).sum(axis=-1)
    values = shapes[defined_counts.argmax(axis=0), np.arange(PAIR_COUNT)]
    # Small terms saturate no probability, so that a gain is proportional to the change in utility.
    values *= np.where(utilities.is_outer, _NEGLIGIBLE_FACTOR, 1)
    # An offset that suits too large a magnitude would hide its column, so some are far smaller.
    is_scaled = ~utilities.is_outer & [item.kind != "exponent" for item in utilities.parameters]
    values *= np.where(is_scaled & (session.generator.random(values.shape) < 1 / 4), 1 / 30, 1)
    members = session.generator.permutation(np.arange(utilities.linear_count, values.shape[1]))
    is_halved = np.eye(values.shape[1], dtype=bool)[np.resize(members, PAIR_COUNT)]
    pairs = np.array([values, np.where(is_halved, values / 2, values)])
    lengths = np.median(_simulate_gains(trips, pairs), axis=-1)
    lengths = np.where(lengths > _NEGLIGIBLE_FACTOR**4, lengths, _NEGLIGIBLE_FACTOR)
    means, noise = yield from measure_log_gains(session, utilities, pairs, lengths, log_range)
    return _Observation(pairs, lengths, log_range, means, noise)


def _simulate_gains(trips: ReferenceTrips, pairs: FloatArray) -> FloatArray:
    """Return the size of each resident's gain per root of a trip, along a new last axis."""
    contrasts = trips.compute_contrasts(pairs)
    changes = np.nan_to_num(contrasts[..., 1, :, :] - contrasts[..., 0, :, :])
    changes = changes.reshape(*changes.shape[:-1], _RESIDENT_ROW_COUNT, _RESIDENT_COUNT)
    # A trip gains half of a change in contrast, and a sum of several is mostly less than that.
    gains: FloatArray = 0.4 * np.sqrt(np.mean(changes**2, axis=-2))
    return gains


def _compute_losses(
    trips: ReferenceTrips, unknowns: FloatArray, observations: list[_Observation]
) -> FloatArray:
    """Return, for each row of unknowns, twice the negative log-likelihood of the observations."""
    factors, predictions = np.exp(unknowns[:, -1, None, None]), []
    for item in observations:
        gains = factors * _simulate_gains(trips, item.pairs) / item.lengths[:, None]
        predictions.append(compress_log_gains(gains, item.log_range).mean(axis=-1))
    predicted, means = np.hstack(predictions), np.hstack([item.means for item in observations])
    # Only some residents may have usable trips.
    fractions = np.clip(predicted @ means / (np.vecdot(predicted, predicted) + 1e-9), 0.02, 1)
    variance = max(item.noise for item in observations) ** 2
    variance += _SIMULATION_ERROR**2 * float(np.mean(means**2))
    residuals = means - fractions[:, None] * predicted
    # Student's distribution with 3 degrees of freedom allows for pairs that the simulation misses.
    losses: FloatArray = 4 * np.log1p(residuals**2 / (3 * variance)).sum(axis=1)
    return losses


def _group_columns(
    utilities: MemberUtilities, priors: Mapping[str, ColumnDistribution]
) -> list[list[str]]:
    """Group the columns of unknown magnitude that have one position in several utilities."""
    keys: dict[str, Hashable] = {}
    for term in utilities.terms:
        skeleton = _remove_columns(term)
        for position, item in enumerate(iterate_inputs(term)):
            if isinstance(item, Column) and item.name in priors and priors[item.name].uncertainty:
                keys.setdefault(item.name, (skeleton, position))
    return [[x for x in keys if keys[x] == key] for key in dict.fromkeys(keys.values())]


def _remove_columns(expression: Expression) -> Expression:
    if isinstance(expression, Operation):
        return Operation(expression.operator, tuple(map(_remove_columns, expression.operands)))
    return Column("") if isinstance(expression, Column) else expression

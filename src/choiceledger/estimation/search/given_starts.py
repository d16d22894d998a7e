"""Keeps a researcher's or an earlier fit's starts only if they do not saturate the probabilities.

From too large a coefficient, the few residents who oppose it have scores that noise hides, so a
search stalls far from the maximum. From zero, every resident's score is moderate.
"""

from dataclasses import replace

import numpy as np

from choiceledger.estimation.measurement.statistics import FitStatistic
from choiceledger.estimation.measurement.tails import estimate_mean
from choiceledger.estimation.search.scaling import SCALAR_LAYER_COUNT, Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Block

# The start is compared with the point at this fraction of its distance from the default start.
_FRACTION = 0.7
_MAX_UNIT_COUNT = 4.0
# The noise that the comparison aims for, in log-likelihood per trip.
_GAIN_NOISE = 0.001


def check_given_start(session: FitSession, scales: Scales) -> Procedure[Scales]:
    """Return scales with the default start, unless the log-likelihood rises to the given one."""
    offset = scales.start - scales.default_start
    if session.is_resumed or not offset.any():
        return scales
    # Among right starts, the loss from one that few trips inform may not show in the total.
    if (np.abs(offset) > _MAX_UNIT_COUNT * scales.units).any():
        return replace(scales, start=scales.default_start)
    points = scales.default_start + np.outer([1, _FRACTION], offset)
    candidates = map(session.round_parameters, scales.coordinates.convert_to_parameters(points))
    share = session.compute_budget_fraction(1.0, _GAIN_NOISE)
    share = min(max(share, session.precision.min_round_fraction / 2), TUNING.scale_fraction)
    first_knot = scales.trip_count / scales.active_fraction / 4
    block = Block("gains", 2, first_knot, share, SCALAR_LAYER_COUNT)
    releases, _ = yield from session.run_query(FitStatistic((block,)), candidates)
    given_gain, nearer_gain = estimate_mean(releases["gains"]).values
    return (
        scales if given_gain > max(nearer_gain, 0) else replace(scales, start=scales.default_start)
    )

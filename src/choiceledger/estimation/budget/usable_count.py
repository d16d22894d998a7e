"""Stops a fit whose residents with usable trips are clearly fewer than the minimum.

The first query counts them roughly, beside its grids. Only if that count is in doubt does a fit
repeat such a query, with the budget on the count.
"""

from typing import NamedTuple

from choiceledger.estimation.measurement.stencils import Indices
from choiceledger.estimation.search.grids import SHORT_GRID_LENGTH, measure_geometric_grids
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.minimum import EXACT_THRESHOLD, SHORTFALL_MARGIN, SUFFICIENT_MARGIN

# The second count takes the part of the budget, within these limits, that gives it this noise.
_BUDGET_FRACTION_LIMITS, _TARGET_NOISE = (0.005, 0.05), 40.0
# Of that part, what the query's grid takes.
_GRID_FRACTION = 0.01


class FirstCount(NamedTuple):
    """The first query's release of `is_active`, and the parameters whose grids it climbed."""

    release: Release
    grid_indices: Indices


def check_usable_count(session: FitSession, first: FirstCount) -> Procedure[bool]:
    """Return False if the count is clearly short."""
    count, noise = _read_count(session, first.release)
    if count < EXACT_THRESHOLD + SUFFICIENT_MARGIN * noise:
        lower, upper = _BUDGET_FRACTION_LIMITS
        fraction = session.compute_budget_fraction(1.0, _TARGET_NOISE / session.cohort_size)
        # Otherwise even a count of 0 would not be clearly short, and the fit is far too noisy.
        if SHORTFALL_MARGIN * _TARGET_NOISE * (fraction / upper) ** 0.5 < EXACT_THRESHOLD:
            block = Block("is_active", 1, 1.0, min(max(fraction, lower), upper))
            *_, releases = yield from measure_geometric_grids(
                session,
                first.grid_indices[:1],
                SHORT_GRID_LENGTH,
                _GRID_FRACTION * block.cost,
                [block],
            )
            count, noise = _read_count(session, releases[block.name])
    return count >= EXACT_THRESHOLD - SHORTFALL_MARGIN * noise


def _read_count(session: FitSession, release: Release) -> tuple[float, float]:
    [mean], noise = release.sum_layers()
    return session.cohort_size * float(mean), session.cohort_size * noise

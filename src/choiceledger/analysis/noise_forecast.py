"""Forecasts the noise of a table's statistics from the budget and the cohort's size alone.

A cell's noise is that of a released sum, times the cap, over the segment's size. Only the cap
depends on the diaries, so its ratio to a mean diary is taken from real and simulated surveys
(journal/analysis-estimands.md).
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from choiceledger.analysis import ratio_queries
from choiceledger.analysis.cap_search import TYPICAL_SEARCH_FRACTION
from choiceledger.analysis.ratio_sums import Part, Ratio
from choiceledger.analysis.segment_counts import BUDGET_FRACTIONS, forecast_min_sizes
from choiceledger.queries.blocks import compute_sum_noise
from choiceledger.queries.records import JobContext

# By statistic: the cap for typical, equal and very unequal diaries, and its unit.
_CAP_RATIOS = {
    "share": ((5.0, 1.5, 15.0), "share of the segment's trips"),
    "mean": ((12.0, 2.0, 40.0), "standard deviations of the column"),
    "residents": ((2.5, 1.0, 5.0), "residents of mean weight"),
    "trips": ((15.0, 1.0, 60.0), "diaries of mean length"),
}
_EARLIER_FRACTIONS = (
    BUDGET_FRACTIONS[0],
    ratio_queries.SCALE_FRACTION,
    ratio_queries.CENTRE_FRACTION,
    ratio_queries.RESIDUAL_NORM_FRACTION,
    TYPICAL_SEARCH_FRACTION,
)


class TableForecast(NamedTuple):
    """`api.tabulations.NoiseForecast` defines the fields."""

    table: str
    statistic: str
    segment_count: int
    min_segment_size: int
    noise: float
    low_noise: float
    high_noise: float
    unit: str


def forecast_noise(
    ratios: Sequence[tuple[str, str, Ratio]], context: JobContext, budget_fraction: float
) -> list[TableForecast]:
    """ratios are measured together with budget_fraction. Each follows its table and statistic."""
    rho_units, measured = budget_fraction * context.rho_units, [ratio for _, _, ratio in ratios]
    min_sizes = forecast_min_sizes(ratio_queries.count_segments(measured), context, rho_units)
    rho_units *= math.prod(1 - fraction for fraction in _EARLIER_FRACTIONS)
    costs = ratio_queries.SUM_COSTS
    total_cost = sum(
        ratio.cost * (costs[Part.RESIDUALS] + costs[Part.SQUARES])
        + ratio.cost * costs[Part.DENOMINATORS] * (not ratio.is_per_resident)
        for ratio in measured
    )
    forecasts = []
    for title, statistic, ratio in ratios:
        noise = compute_sum_noise(context, rho_units * ratio.cost / total_cost)
        noise *= 1 if ratio.is_per_resident else ratio.shape[0] / context.resident_count
        (typical, low, high), unit = _CAP_RATIOS[statistic]
        min_size = min_sizes[Part.MEMBERS.format_name(ratio)]
        figures = noise * typical, noise * low, noise * high
        forecasts.append(TableForecast(title, statistic, ratio.shape[0], min_size, *figures, unit))
    return forecasts

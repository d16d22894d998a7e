"""Forecasts the noise of a table's statistics from the budget and the cohort's size alone.

A cell's noise is that of a released sum, times the cap, over the segment's size. Only the cap
depends on the diaries, so its ratio to a mean diary is taken from real and simulated surveys
(journal/analysis-estimands.md).
"""

import math
from collections.abc import Sequence

from choiceledger.queries.blocks import compute_sum_noise
from choiceledger.queries.records import JobContext
from choiceledger.queries.results import NoiseForecast
from choiceledger.tasks.common.segment_counts import BUDGET_FRACTIONS, forecast_min_sizes
from choiceledger.tasks.ratios import queries as ratio_queries
from choiceledger.tasks.ratios.cap_search import TYPICAL_SEARCH_FRACTION
from choiceledger.tasks.ratios.sums import Part, Ratio

# The cap over a mean diary, for typical, equal and very unequal diaries.
_TOTAL_CAP_RATIOS = 20.0, 1.0, 60.0
_CAP_RATIOS = {"share": (5.0, 1.2, 15.0), "mean": (15.0, 1.5, 50.0), "residents": (1.5, 1.0, 5.0)}
_UNITS = {
    "share": "share of the segment's trips",
    "mean": "standard deviations of the column",
    "residents": "residents of mean weight",
    "trips": "diaries of mean length",
}
_EARLIER_FRACTIONS = (
    BUDGET_FRACTIONS[0],
    ratio_queries.SCALE_FRACTION,
    ratio_queries.CENTRE_FRACTION,
    ratio_queries.RESIDUAL_NORM_FRACTION,
    TYPICAL_SEARCH_FRACTION,
)


def forecast_noise(
    ratios: Sequence[tuple[str, str, Ratio]], context: JobContext, budget_fraction: float
) -> list[NoiseForecast]:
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
        typical, low, high = _TOTAL_CAP_RATIOS if ratio.is_total else _CAP_RATIOS[statistic]
        unit = _UNITS[statistic]
        min_size = min_sizes[Part.MEMBERS.format_name(ratio)]
        figures = noise * typical, noise * low, noise * high
        forecasts.append(NoiseForecast(title, statistic, ratio.shape[0], min_size, *figures, unit))
    return forecasts

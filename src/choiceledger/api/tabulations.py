"""The request and the answer of a tabulation's dry run."""

import msgspec

from choiceledger.api.jobs import Budget, Plan
from choiceledger.api.tasks import TabulationRequest


class TabulationPlanRequest(Budget, frozen=True, kw_only=True):
    task: TabulationRequest


class NoiseForecast(msgspec.Struct, frozen=True):
    """The expected noise of one kind of statistic in a table, from public facts alone.

    It is for segments of equal size, and for a filter that keeps every resident.

    Attributes:
        min_segment_size: the residents that a segment needs, or its statistics may be withheld.
        noise: the standard deviation of each statistic's noise, for typical diaries.
        low_noise, high_noise: the same for equal diaries, and for very unequal ones.
        unit: that of the three figures of noise.
    """

    table: str
    statistic: str
    segment_count: int
    min_segment_size: int
    noise: float
    low_noise: float
    high_noise: float
    unit: str


class TabulationPlan(Plan, frozen=True):
    """tables is empty unless can_run is true."""

    tables: tuple[NoiseForecast, ...] = ()

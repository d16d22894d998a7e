"""The yearly increases that residents have chosen. See journal/yearly-increase.md.

The state machine has no clock, so the leader commits AllowancesIncreased when one is due.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple

from pyroaring import BitMap

DAY_MS = 86_400_000
YEAR_MS = 365 * DAY_MS
# One entry applies this many within about 20 ms.
_BATCH_SIZE = 4096
_MAX_EPSILON_COUNT = 16


class Increase(NamedTuple):
    epsilon: float
    due_ms: int


@dataclass(eq=False, repr=False)
class IncreaseTable:
    """increases is by resident index. Those of one UTC day are applied together, at its end."""

    increases: dict[int, Increase] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._rows_by_day: dict[int, BitMap] = {}
        for row, increase in self.increases.items():
            self._rows_by_day.setdefault(_get_day(increase), BitMap()).add(row)

    def set_increase(self, row: int, increase: Increase | None) -> None:
        if earlier := self.increases.pop(row, None):
            self._rows_by_day[day := _get_day(earlier)].remove(row)
            if not self._rows_by_day[day]:
                del self._rows_by_day[day]
        if increase:
            self.increases[row] = increase
            self._rows_by_day.setdefault(_get_day(increase), BitMap()).add(row)

    def list_due_epsilons(self, time_ms: int) -> list[float]:
        """Return those that the next entry must convert. It is empty if no increase is due."""
        epsilons = {self.increases[row].epsilon for row in self._list_due_rows(time_ms)}
        return sorted(epsilons)[:_MAX_EPSILON_COUNT]

    def take_due_increases(self, time_ms: int, epsilons: Collection[float]) -> dict[int, Increase]:
        """Return a batch of increases by row, and schedule the next one of each.

        A time that is years ahead, as from wrong clocks, gives one increase and delays the next.
        """
        rows = (x for x in self._list_due_rows(time_ms) if self.increases[x].epsilon in epsilons)
        batch = {row: self.increases[row] for row in rows}
        for row, increase in batch.items():
            years = 1 + (time_ms - increase.due_ms) // YEAR_MS
            self.set_increase(row, increase._replace(due_ms=increase.due_ms + years * YEAR_MS))
        return batch

    def _list_due_rows(self, time_ms: int) -> list[int]:
        rows: list[int] = []
        for day in sorted(day for day in self._rows_by_day if day * DAY_MS <= time_ms):
            if len(rows) < _BATCH_SIZE:
                rows += self._rows_by_day[day][: _BATCH_SIZE - len(rows)]
        return rows


def _get_day(increase: Increase) -> int:
    return -(-increase.due_ms // DAY_MS)

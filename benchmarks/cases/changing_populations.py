"""Binary logits in which a region leaves, or imports four more weeks, while a fit runs."""

from dataclasses import dataclass

import numpy as np

from benchmarks.accuracy.harness import InProcessNodes
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries

RESIDENT_COUNT, WEEK_TRIP_COUNT = 30_000, 8
_MODEL_TEXT = """choice = "choice"
[parameters]
asc_transit = {{}}
b_time = {{}}
{}
[alternatives.drive]
utility = "0"
[alternatives.transit]
utility = "asc_transit + b_time * time{}"
"""


@dataclass(frozen=True)
class ChangeCase:
    """The first changed_count residents change, and the first district_count have a dummy.

    Those who leave are one standard deviation above the rest in asc_transit. Imported weeks have
    more transit trips.
    """

    changed_count: int
    district_count: int = 0
    is_import: bool = False
    epsilon: float = 2.0

    @property
    def task(self) -> FitTask:
        term = ("b_district = {}", " + b_district * district") if self.district_count else ("", "")
        return FitTask(_MODEL_TEXT.format(*term))

    def create_diaries(self, has_imported: bool, first_row: int = 0) -> Diaries:
        generator, length = np.random.default_rng(0), WEEK_TRIP_COUNT * (1 + 4 * self.is_import)
        rows, trip_indices = np.divmod(np.arange(length * RESIDENT_COUNT), length)
        is_late, is_changed = trip_indices >= WEEK_TRIP_COUNT, rows < self.changed_count
        shifts = is_changed * (0.5 * is_late if self.is_import else 0.8)
        times = generator.normal(size=len(rows))
        choices = shifts - times + generator.logistic(size=len(rows)) > 0
        columns = {"choice": choices, "time": times, "district": rows < self.district_count}
        is_stored = (~is_late | (is_changed & has_imported)) & (rows >= first_row)
        return Diaries(
            np.cumulative_sum(np.bincount(rows[is_stored])[first_row:], include_initial=True),
            {name: 1.0 * values[is_stored] for name, values in columns.items()},
            {"choice": ("drive", "transit")},
        )

    def create_final_diaries(self) -> Diaries:
        return self.create_diaries(True, 0 if self.is_import else self.changed_count)


class ChangingNodes(InProcessNodes):
    """The case's change happens before the step with change_index."""

    def __init__(self, case: ChangeCase, change_index: int) -> None:
        super().__init__(case.task, [case.create_diaries(False)], 0)
        self._case, self._remaining_step_count = case, change_index

    def select_population(self, plan, rows):
        case, self._remaining_step_count = self._case, self._remaining_step_count - 1
        if self._remaining_step_count != -1:
            return rows
        if not case.is_import:
            return rows[rows >= case.changed_count]
        super().__init__(case.task, [case.create_diaries(True)], 0)
        self.imported_count = case.changed_count
        return rows


CASES = {
    "tenth": ChangeCase(3000, epsilon=1.0),
    "tenth_noisy": ChangeCase(3000, epsilon=0.25),
    "half_of_district": ChangeCase(600, 1200),
    "large_district": ChangeCase(6000, 6600),
    "small_district": ChangeCase(2550, 2700),
    "import": ChangeCase(6000, 7200, is_import=True),
}

"""Fits whose population changes near their end.

A fifth of the residents are on a node that imports four more weeks, and loses the job's version.
"""

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from tests.estimation.test_population_changes import MODEL_TEXT, RESIDENT_COUNT, compute_z_scores

DISTRICT_TEXT = MODEL_TEXT.replace("* time", "* time + b_district * district").replace(
    "b_time = {}", "b_time = {}\nb_district = {}"
)
TASK, IMPORTED_COUNT = FitTask(DISTRICT_TEXT), 6000


def create_diaries(has_imported):
    """A week has 8 trips. The imported weeks have more transit trips."""
    generator = np.random.default_rng(0)
    rows, trip_indexes = np.divmod(np.arange(40 * RESIDENT_COUNT), 40)
    is_imported = (trip_indexes >= 8) & (rows < IMPORTED_COUNT)
    times = generator.normal(size=len(rows))
    choices = 0.5 * is_imported - times + generator.logistic(size=len(rows)) > 0
    columns = {"choice": 1.0 * choices, "time": times, "district": 1.0 * (rows < 7200)}
    is_stored = (trip_indexes < 8) | (is_imported & has_imported)
    return Diaries(
        np.cumulative_sum(np.bincount(rows[is_stored]), include_initial=True),
        {name: values[is_stored] for name, values in columns.items()},
        {"choice": ("drive", "transit")},
    )


class ImportingNodes(InProcessNodes):
    def __init__(self, import_index):
        super().__init__(TASK, [create_diaries(False)], 0)
        self._remaining_step_count = import_index
        self._later_nodes = InProcessNodes(TASK, [create_diaries(True)], 0)

    def sum_vectors(self, *arguments):
        self._remaining_step_count -= 1
        if self._remaining_step_count >= 0:
            return super().sum_vectors(*arguments)
        self.imported_count = IMPORTED_COUNT
        return self._later_nodes.sum_vectors(*arguments)


@pytest.mark.parametrize("remaining_step_count", [1, 2, 3, 4])
def test_fit_describes_the_diaries_after_a_late_import(remaining_step_count):
    step_count = len(run_job(TASK, create_diaries(False), 2.0, 0, offline_fraction=0).steps)
    nodes = ImportingNodes(step_count - remaining_step_count)
    result = run_job(TASK, nodes, 2.0, 0, offline_fraction=0)
    assert result.estimate.converged
    assert (compute_z_scores(result, DISTRICT_TEXT, create_diaries(True)) < 1.96).all()

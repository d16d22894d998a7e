"""Every kind of task gives its result if any one of its queries is void."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy import harness
from choiceledger.tasks.registry import create_planner
from tests.tasks.kinds import KINDS, create_task
from tests.tasks.support import create_diaries

# The ledger absorbs no more of the remaining budget. Otherwise `job continue` restores the budget.
MAX_ABSORBED_SHARE = 0.95


class VoidingPlanner:
    """Charges the query of the step with void_index twice."""

    def __init__(self, planner, void_index):
        self._planner, self._void_index = planner, void_index
        self._step_count = self._void_rho_units = 0

    def propose_query(self, remaining_rho_units):
        if self._step_count == self._void_index:
            cost = self._planner.propose_query(remaining_rho_units).rho_units
            self._void_rho_units = cost * (cost <= MAX_ABSORBED_SHARE * remaining_rho_units)
        return self._planner.propose_query(remaining_rho_units - self._void_rho_units)

    def record_result(self, result):
        self._step_count += 1
        remaining = result.remaining_rho_units - self._void_rho_units
        return self._planner.record_result(replace(result, remaining_rho_units=remaining))


def index_results(result):
    """Return each value with its standard error."""
    rows = (row for table in result.estimate.tables for row in table.rows)
    results = {row.name: (row.value, row.standard_error) for row in rows if row.standard_error}
    if difference := result.estimate.statistics.get("log_likelihood_difference"):
        results["log_likelihood_difference"] = difference
    values = result.estimate.parameters or result.parameters
    return results | dict(enumerate(zip(values, result.estimate.standard_errors, strict=False)))


@pytest.mark.parametrize("kind", KINDS)
def test_result_after_a_void_agrees_with_the_one_without(monkeypatch, kind):
    task = create_task(kind, "row >= 0")
    nodes = harness.InProcessNodes(task, [create_diaries(np.full(3000, 3))], 0)
    intact = harness.run_job(task, nodes, 8.0, 0)
    expected = index_results(intact)
    assert expected
    for index in range(len(intact.steps)):
        monkeypatch.setattr(
            harness, "create_planner", lambda *x, i=index: VoidingPlanner(create_planner(*x), i)
        )
        actual = index_results(harness.run_job(task, nodes, 8.0, 1 + index))
        assert actual.keys() == expected.keys()
        for name, (value, error) in actual.items():
            assert abs(value - expected[name][0]) < 5 * np.hypot(error, expected[name][1])

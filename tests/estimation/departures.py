"""In-process nodes whose residents leave or are absent during a job."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes, run_job
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.queries.node_weights import calibrate_weights, measure_imbalance
from choiceledger.queries.records import NodeImbalance

MODEL_TEXT = """choice = "choice"
[parameters]
asc_transit = {}
b_time = {}
[alternatives.drive]
utility = "0"
[alternatives.transit]
utility = "asc_transit + b_time * time"
"""
RESIDENT_COUNT, TRIP_COUNT = 30_000, 8


def create_diaries(region_count, first_row=0, district_count=RESIDENT_COUNT):
    """The first region_count residents are one standard deviation above the rest in asc_transit."""
    generator = np.random.default_rng(0)
    rows = np.arange(RESIDENT_COUNT).repeat(TRIP_COUNT)
    times = generator.normal(size=len(rows))
    utilities = 0.8 * (rows < region_count) - times + generator.logistic(size=len(rows))
    columns = {"choice": 1.0 * (utilities > 0), "time": times}
    columns["district"] = 1.0 * (rows < district_count)
    columns["weight"] = 1 + 49 * columns["district"]
    return Diaries(
        TRIP_COUNT * np.arange(RESIDENT_COUNT - first_row + 1),
        {name: values[rows >= first_row] for name, values in columns.items()},
        {"choice": ("drive", "transit")},
    )


def compute_z_scores(result, model_text, diaries):
    expected = fit_pooled(parse_model(model_text), diaries, thread_count=1).estimates
    return np.abs(result.parameters - expected) / result.all_resident_errors


class DepartingNodes(InProcessNodes):
    """The first departed_count residents leave before the step with departure_index."""

    def __init__(self, task, diaries, departed_count, departure_index):
        super().__init__(task, [diaries], 0)
        self._departed_count, self._remaining_step_count = departed_count, departure_index

    def select_population(self, plan, rows):
        self._remaining_step_count -= 1
        return rows[rows >= self._departed_count] if self._remaining_step_count < 0 else rows


class OutageNodes(InProcessNodes):
    def __init__(self, task, diaries, missing_count):
        super().__init__(task, [diaries], 0)
        self._missing_count = missing_count
        self.imbalance = NodeImbalance(*[missing_count / RESIDENT_COUNT] * 2)

    def select_cohort(self, plan, rows):
        return rows[rows >= self._missing_count], 0


class OrdinaryAbsenceNodes(OutageNodes):
    """absent_node_count nodes are absent now, and every node is absent 3% of the time."""

    def __init__(self, task, diaries, missing_count, absent_node_count=1):
        super().__init__(task, diaries, missing_count)
        node_size = missing_count // absent_node_count
        node_count = RESIDENT_COUNT // node_size
        counts, percents = np.full(node_count, node_size), np.full(node_count, 3.0)
        has_answered = np.arange(node_count) >= absent_node_count
        calibration = calibrate_weights(counts, percents, has_answered)
        self.imbalance = measure_imbalance(counts, percents, has_answered, calibration, 5)
        assert not self.imbalance.outage_share


with_either_absence = pytest.mark.parametrize("create_nodes", [OutageNodes, OrdinaryAbsenceNodes])


def run_with_departure(task, diaries, departed_count, remaining_step_count, epsilon=2.0):
    def run(*departure):
        nodes = DepartingNodes(task, diaries, *departure)
        return run_job(task, nodes, epsilon, 0, offline_fraction=0)

    return run(departed_count, len(run(0, 0).steps) - remaining_step_count)

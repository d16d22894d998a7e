"""A simulated clock, diaries and queries for the tests of a node's scoring."""

from types import SimpleNamespace

import numpy as np
import pytest

from choiceledger.base import fixed_costs
from choiceledger.estimation.task import FitTask
from choiceledger.ledger import entries
from choiceledger.model.data.diaries import Diaries
from choiceledger.node.scoring import cancellation, padding
from choiceledger.node.scoring.scorer import ScoringTask
from choiceledger.queries.records import QueryPlan
from choiceledger.tasks.registry import encode_task

SECONDS_PER_TRIP = 2.0**-20


class Clock:
    def __init__(self):
        self.cpu_seconds = self.wall_seconds = 0.0
        self.slowdown = 1
        self._timer = None

    def set_timer(self, wall_seconds, callback):
        self._timer = wall_seconds, callback

    def thread_time(self):
        return self.cpu_seconds

    def monotonic(self):
        return self.wall_seconds

    def sleep(self, seconds):
        stop_seconds = self.wall_seconds + seconds
        if self._timer and self._timer[0] <= stop_seconds:
            (self.wall_seconds, callback), self._timer = self._timer, None
            callback()
        self.wall_seconds = stop_seconds

    def compute(self, seconds):
        self.cpu_seconds += seconds
        self.sleep(self.slowdown * seconds)


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(padding, "time", clock := Clock())
    monkeypatch.setattr(fixed_costs, "time", clock)
    monkeypatch.setattr(cancellation, "time", clock)
    monkeypatch.setattr(padding, "_consume_cpu", lambda: clock.compute(SECONDS_PER_TRIP))
    return clock


def create_plan(word_count):
    return QueryPlan(b"", 1, (), 0.0, b"", word_count, 1e6, 1)


def create_diaries(trip_counts, first_value=1.0):
    values = np.ones(sum(trip_counts))
    values[0] = first_value
    return Diaries(np.cumulative_sum(trip_counts, include_initial=True), {"x": values})


DIARIES = Diaries(np.arange(11) ** 2, {"x": np.arange(100.0) ** 2})
JOB = entries.JobSubmitted(
    "job", "r", "i", "", "p", encode_task(FitTask("")), ("b",), ("x",), 1, 1e-7, 1, 0, 0
)


def create_task(rows, import_counter=1, job_id="job"):
    entry = entries.QueryOpened(job_id, 1, QueryPlan(bytes(4), 1, (), 0, b"", 1, 1, 1), 1, 0, 0)
    store = SimpleNamespace(import_counter=import_counter, diaries=DIARIES)
    return ScoringTask(entry, entries.encode_entry(JOB), store, np.array(rows, np.int64))


def count_trips(diaries, rows):
    return np.diff(diaries.offsets)[rows].sum()

"""Models whose terms are nearly or exactly collinear."""

import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.nonlinear_models import NonlinearCase
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries

LINEAR_TRUTH = {"b_cost": -0.4, "b_time": -0.08}
LINEAR_TERMS = "b_cost * cost_{0} + b_time * time_{0}"
COLLINEAR_TERMS = {
    "power": ("b * distance ** p", {"b": 8.0, "p": -0.2, "asc_bike": -6.0}),
    "decay": ("b * exp(-k * distance)", {"b": 3.0, "k": 0.3, "asc_bike": -1.0}),
}


def create_collinear_case(name):
    term, truth = COLLINEAR_TERMS[name]
    truth = LINEAR_TRUTH | {"b_distance": -0.1} | truth
    return NonlinearCase(truth, LINEAR_TERMS, f"b_distance * distance + {term}")


def run_fit_on_repeated_trips(case, epsilon, seed, copy_count=4):
    """Each of 3,000 diaries has its trips three times, and belongs to copy_count residents."""
    diaries = case.generate_diaries(3000, 3, 0)
    expected = case.maximize_likelihood(diaries)[0]
    columns = {name: np.repeat(item, 3) for name, item in diaries.columns.items()}
    task, rows = FitTask(case.format_model()), np.tile(np.arange(3000), copy_count)
    nodes = ResampledNodes(task, Diaries(3 * diaries.offsets, columns), rows, seed)
    return run_job(task, nodes, epsilon, seed), expected

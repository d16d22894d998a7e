"""Measures what padding costs, and how much of its budget the real work of a full node uses.

    python -m benchmarks.timing.headroom [--residents 200] [JOB...]

Each job's queries are answered on the default capacity: by typical diaries, which give the cost,
and by diaries that fill the capacity in the most expensive ways. Work above its budget would show
in an answer's time. The figures for full nodes are the median and the maximum, over the queries
and slices, of the work over its budget.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import time
from unittest import mock

import click
import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.populations import CASES
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.node.host import retain_freed_memory
from choiceledger.node.scoring import padding
from choiceledger.node.scoring.capacity import MAX_DIARY_TRIP_COUNT, FixedCapacity, weigh_diaries
from choiceledger.queries.records import FittedModel
from choiceledger.simulation.synthetic.populations import generate_population, resize_population
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.resident_vectors import create_vector_source, warm_up
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_table

SOURCE_RESIDENT_COUNT, COHORT_SIZE = 1200, 400_000
MAX_QUERY_COUNT = 12
NEST_TEXT = """
[parameters.theta]
[nests.active]
parameter = "theta"
alternatives = ["walk", "bike"]
"""


def create_prediction(spec):
    values = tuple(spec.truth[name] for name in parse_model(spec.model_text).parameter_names)
    fit = FittedModel(spec.model_text, values, cohort_size=COHORT_SIZE)
    return PredictionTask((fit,), {"cost_transit": "0.8 * cost_transit"})


# By name: a population, and the function that creates its task.
JOBS = {
    "mixed": ("metro", lambda spec: FitTask(spec.model_text)),
    "town": ("town", lambda spec: FitTask(spec.model_text)),
    "twelve_modes": ("twelve_alternatives", lambda spec: FitTask(spec.model_text)),
    "nested": ("town", lambda spec: FitTask(f"{spec.model_text}\n{NEST_TEXT}", 12)),
    "predict": ("town", create_prediction),
    "tabulate": ("town", lambda _: TabulationTask((parse_table("count by rain(0.5)"),))),
}


def fill_capacity(resident_count, long_counts, short_counts):
    """Return lengths that cycle through short_counts, and long_counts while the capacity lasts."""
    capacity = FixedCapacity().compute_node_capacity(resident_count)
    lengths = np.resize(short_counts, resident_count)
    for row, length in enumerate(np.resize(long_counts, resident_count), 1):
        previous, lengths[-row] = lengths[-row], length
        if weigh_diaries(np.cumulative_sum(lengths, include_initial=True)).sum() > capacity:
            lengths[-row] = previous
    return lengths


def list_profiles(resident_count):
    typical = np.random.default_rng(0).lognormal(np.log(150) - 0.32, 0.8, resident_count)
    return {
        "typical": np.ceil(typical).astype(int),
        "equal": fill_capacity(resident_count, [257], [129]),
        "short": fill_capacity(resident_count, [2048], [16]),
        "longest": fill_capacity(resident_count, [MAX_DIARY_TRIP_COUNT], [17]),
        "every_class": fill_capacity(resident_count, [2049, 1025, 513, 257], [16, 32, 64, 128]),
    }


def create_diaries(source, lengths):
    offsets = np.cumulative_sum(lengths, include_initial=True)
    columns = {name: np.resize(values, offsets[-1]) for name, values in source.columns.items()}
    return Diaries(offsets, columns, source.labels)


def plan_queries(job):
    """Return the task, diaries for it, and a selection of its queries on a large cohort."""
    case, create_task = JOBS[job]
    spec = resize_population(CASES[case], SOURCE_RESIDENT_COUNT, 1)
    task, diaries = create_task(spec), generate_population(spec, 1)[1]
    nodes = ResampledNodes(task, diaries, np.arange(COHORT_SIZE) % diaries.resident_count, 1)
    steps = run_job(task, nodes, 1.0, 1).steps
    indices = np.unique(np.linspace(0, len(steps) - 1, MAX_QUERY_COUNT).astype(int))
    return task, diaries, [steps[index].plan for index in indices]


def answer_queries(task, diaries, plans):
    """Return the CPU seconds of all calibration, those of each piece's work and budget."""
    pieces = []

    def record_piece(budget_seconds, compute, *_):
        start_seconds = time.thread_time()
        result = compute()
        pieces.append((time.thread_time() - start_seconds, budget_seconds))
        return result

    capacity = FixedCapacity().compute_node_capacity(diaries.resident_count)
    start_seconds, generator = time.thread_time(), np.random.default_rng(0)
    with mock.patch.object(padding, "run_padded", record_piece):
        source = padding.PaddedSource(
            lambda each: create_vector_source(task, each, generator), diaries, capacity
        )
        for plan in plans:
            list(source.sum_slices(plan, np.arange(diaries.resident_count)))
    work, budgets = np.transpose(pieces)
    return time.thread_time() - start_seconds - work.sum(), work, budgets


@click.command(help=__doc__)
@click.argument("jobs", nargs=-1, type=click.Choice(list(JOBS)))
@click.option("--residents", "resident_counts", multiple=True, default=[30, 200, 1200])
def main(jobs, resident_counts):
    warm_up()
    retain_freed_memory()
    for job in jobs or JOBS:
        task, source, plans = plan_queries(job)
        for resident_count in resident_counts:
            parts = []
            for name, lengths in list_profiles(resident_count).items():
                calibration, work, budgets = answer_queries(
                    task, create_diaries(source, lengths), plans
                )
                ratios = work / budgets
                parts.append(
                    f"work {work.sum():.3f} s, padded {calibration + budgets.sum():.3f} s"
                    if name == "typical"
                    else f"{name} {np.median(ratios):.2f}, {ratios.max():.2f}"
                )
            click.echo(f"{job}, {resident_count} residents: {'; '.join(parts)}")


if __name__ == "__main__":
    main()

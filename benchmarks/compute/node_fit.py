"""Measures the CPU time that one data node spends on a whole fit.

    python -m benchmarks.compute.node_fit --residents 200 --residents 4000 [--profile]

The queries come from an in-process fit of a population resampled from the first nodes. Each node
then answers them through the production padding. Times are medians, in ms.
"""

import os

from choiceledger.estimation.task import FitTask

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import cProfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

import click
import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.populations import CASES
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.model.data.diaries import Diaries
from choiceledger.node.host import retain_freed_memory
from choiceledger.node.scoring.capacity import compute_trip_capacity
from choiceledger.node.scoring.padding import PaddedSource, PaddingContext
from choiceledger.privacy.noise import sample_noise
from choiceledger.queries.records import QueryPlan
from choiceledger.simulation.synthetic.populations import concatenate_diaries, generate_node
from choiceledger.tasks.resident_vectors import create_vector_source

SOURCE_NODE_COUNT = 40


def classify_query(plan: QueryPlan) -> str:
    names = {block.name for block in decode_statistic(plan.statistic).blocks}
    return next((name for name in ("hessian", "score", "gains") if name in names), "other")


@contextmanager
def add_cpu_time(seconds: Counter, name: str) -> Iterator[None]:
    seconds[name] -= time.thread_time()
    yield
    seconds[name] += time.thread_time()


def answer_queries(task: FitTask, plans: list[QueryPlan], diaries: Diaries) -> dict[str, float]:
    """Return CPU seconds by kind of work, their total, and the elapsed seconds with padding."""
    seconds, start_seconds, generator = Counter(), time.monotonic(), np.random.default_rng(0)
    with add_cpu_time(seconds, "design"):
        source = PaddedSource(
            lambda item: create_vector_source(task, item, generator),
            diaries,
            compute_trip_capacity(diaries.offsets, dither=0.5),
            context=PaddingContext(consumes_cpu=False),
        )
    for plan in plans:
        with add_cpu_time(seconds, classify_query(plan)):
            sum(source.sum_slices(plan, np.arange(diaries.resident_count)))
        with add_cpu_time(seconds, "noise"):
            sample_noise(1e6, plan.word_count)
    return {**seconds, "total": seconds.total(), "elapsed": time.monotonic() - start_seconds}


@click.command(help=__doc__)
@click.option("--case", type=click.Choice(list(CASES)), default="metro")
@click.option("--residents", "resident_counts", multiple=True, default=[200])
@click.option("--runs", "run_count", default=3)
@click.option("--profile", "is_profiled", is_flag=True, help="Also print the time by function.")
def main(case, resident_counts, run_count, is_profiled) -> None:
    retain_freed_memory()
    spec = CASES[case]
    task, node_count = FitTask(spec.model_text), min(spec.node_count, SOURCE_NODE_COUNT)
    diaries = concatenate_diaries([generate_node(spec, 1, index)[1] for index in range(node_count)])
    if max(resident_counts) > diaries.resident_count:
        raise click.UsageError(f"--residents is at most {diaries.resident_count} for {case}")
    source_rows = np.arange(spec.resident_count) % diaries.resident_count
    result = run_job(task, ResampledNodes(task, diaries, source_rows, 1), spec.epsilon, 1)
    plans = [step.plan for step in result.steps]
    word_count = sum(plan.word_count for plan in plans)
    click.echo(f"Queries: {dict(Counter(map(classify_query, plans)))}, {word_count} words")
    for resident_count in resident_counts:
        node_diaries = diaries.select_residents(np.arange(resident_count))
        runs = [answer_queries(task, plans, node_diaries) for _ in range(run_count)]
        parts = [f"{name} {1000 * np.median([run[name] for run in runs]):.0f}" for name in runs[0]]
        click.echo(f"{resident_count} residents, load {os.getloadavg()[0]:.0f}: {', '.join(parts)}")
        if is_profiled:
            with cProfile.Profile() as profile:
                answer_queries(task, plans, node_diaries)
            profile.print_stats("cumulative")


if __name__ == "__main__":
    main()

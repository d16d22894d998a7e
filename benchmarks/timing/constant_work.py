"""The alternative to a calibrated budget: add dummy diaries until every query has the same trips.

    python -m benchmarks.timing.constant_work [--residents 200]

It needs no sample and no margin, but a trip's cost depends on its diary's length. So this prints
the CPU time of a fit's queries, and how far one resident's diary moves that time. `slots` removes
the dependence by computing a public length for each rank, and prints what that would cost.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import time

import click
import numpy as np

from benchmarks.timing.headroom import create_diaries, list_profiles, plan_queries
from choiceledger.node.host import retain_freed_memory
from choiceledger.node.scoring.capacity import MAX_DIARY_TRIP_COUNT, FixedCapacity
from choiceledger.node.scoring.padding import sum_vectors
from choiceledger.tasks.resident_vectors import create_vector_source, warm_up

TARGET_TRIP_COUNTS = 150, 10, 2000, MAX_DIARY_TRIP_COUNT
DUMMY_TRIP_COUNT = 256


def add_dummy_diaries(lengths, capacity):
    dummy_count, remainder = divmod(capacity - lengths.sum(), DUMMY_TRIP_COUNT)
    return np.r_[lengths, [DUMMY_TRIP_COUNT] * dummy_count, remainder].astype(int)


def list_slot_lengths(resident_count, capacity):
    """The diary of rank k has at most capacity / k trips."""
    return np.minimum(capacity // np.arange(1, resident_count + 1), MAX_DIARY_TRIP_COUNT)


def time_queries(task, diaries, plans):
    source = create_vector_source(task, diaries, np.random.default_rng(0))
    rows, start_seconds = np.argsort(-np.diff(diaries.offsets)), time.thread_time()
    for plan in plans:
        sum_vectors(source, plan, rows)
    return time.thread_time() - start_seconds


@click.command(help=__doc__)
@click.option("--residents", "resident_counts", multiple=True, default=[30, 200, 1200])
@click.option("--repeats", "repeat_count", default=40)
def main(resident_counts, repeat_count):
    warm_up()
    retain_freed_memory()
    task, source, plans = plan_queries("mixed")
    for count in resident_counts:
        others = list_profiles(count - 1)["typical"]
        capacity = FixedCapacity().compute_node_capacity(count)
        cases = [add_dummy_diaries(np.r_[others, each], capacity) for each in TARGET_TRIP_COUNTS]
        cases = [create_diaries(source, each) for each in cases]
        seconds = np.zeros((repeat_count, len(cases)))
        for repeat, row in enumerate(seconds):
            for index in np.roll(range(len(cases)), repeat):
                row[index] = time_queries(task, cases[index], plans)
        baseline, *neighbours = np.median(seconds, axis=0)
        slots = time_queries(
            task, create_diaries(source, list_slot_lengths(count, capacity)), plans
        )
        shifts = ", ".join(
            f"{length} trips {seconds / baseline - 1:+.1%}"
            for length, seconds in zip(TARGET_TRIP_COUNTS[1:], neighbours, strict=True)
        )
        click.echo(f"{count} residents: dummies {baseline:.3f} s ({shifts}); slots {slots:.3f} s")


if __name__ == "__main__":
    main()

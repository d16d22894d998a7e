"""Compares rules for padding an answer's time, on two nodes that differ in one diary's length.

Each node is a process. They share one core, and repeat a fit's queries in random order. They are
restarted for each round, because equal processes differ slightly in speed. The node's rule is
`deadline`. Every rule is applied to the same recorded times. The advantage is the accuracy above
50% of the best threshold on one query's time, in points; `chance` is its 95th percentile when each
round's labels swap at random.
"""

import dataclasses
import functools
import itertools
import json
import math
import multiprocessing
import os
import random
import time

import click
import numpy as np
from scipy.stats import ks_2samp

from benchmarks.accuracy.harness import run_job
from choiceledger.estimation.task import FitTask
from choiceledger.node.scoring import padding
from choiceledger.node.scoring.capacity import compute_trip_capacity
from choiceledger.node.scoring.warm_up import preload_node
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    concatenate_diaries,
    generate_node,
)
from choiceledger.tasks.resident_vectors import create_vector_source

CONTEXT = multiprocessing.get_context("spawn")
ROUND_COUNT = 20
RULES = {
    "none": lambda budget, cpu, wall: wall,
    "power_of_two": lambda budget, cpu, wall: 2.0 ** math.ceil(math.log2(wall)),
    "deadline": lambda budget, cpu, wall: max(wall, budget),
    "waiting_added": lambda budget, cpu, wall: max(cpu, budget) + wall - cpu,
    "stretched": lambda budget, cpu, wall: wall * max(1, budget / cpu),
}


def generate_diaries(spec, resident_count, trip_count):
    sizes = {"resident_count": resident_count, "trip_count": trip_count, "node_count": 1}
    return generate_node(dataclasses.replace(spec, **sizes), 0, 0)[1]


def occupy_core():
    """Compute and sleep in turn, for 20 ms on average."""
    generator = np.random.default_rng()
    while True:
        deadline = time.monotonic() + generator.exponential(0.02)
        while time.monotonic() < deadline:
            pass
        time.sleep(generator.exponential(0.02))


def serve_queries(connection, task, diaries, capacity):
    """Answer each plan with the (budget, cpu, wall) seconds of its slices."""
    slices, rows = [], np.arange(diaries.resident_count)

    def record_slice(budget, compute, *_):
        start, start_cpu = time.monotonic(), time.thread_time()
        result = compute()
        slices.append((budget, time.thread_time() - start_cpu, time.monotonic() - start))
        time.sleep(max(0, start + budget - time.monotonic()))
        return result

    padding.run_padded = record_slice
    preload_node()
    create_source = functools.partial(create_vector_source, task, generator=np.random.default_rng())
    source = padding.PaddedSource(create_source, diaries, capacity)
    while True:
        connection.send(slices)
        slices.clear()
        list(source.sum_slices(connection.recv(), rows))


def record_timings(task, neighbours, queries):
    """Return the timings of each query, which is a neighbour's index and a plan."""
    capacity = compute_trip_capacity(neighbours[1].offsets, 0.5)
    connections, processes, timings = [], [], []
    for diaries in neighbours:
        connection, node_connection = CONTEXT.Pipe()
        arguments = (node_connection, task, diaries, capacity)
        processes.append(CONTEXT.Process(target=serve_queries, args=arguments, daemon=True))
        processes[-1].start()
        [(budget, cpu, _)] = connection.recv()
        click.echo(f"The design arrays took {cpu:.3f} s of {budget:.3f} s", err=True)
        connections.append(connection)
    for index, plan in queries:
        connections[index].send(plan)
        timings.append(connections[index].recv())
    for process in processes:
        process.kill()
        process.join()
    return timings


def compute_advantage(seconds, labels):
    result = ks_2samp(seconds[labels == 0], seconds[labels == 1], method="asymp")
    return round(50 * result.statistic, 1)


@click.command(help=__doc__)
@click.option("--preset", type=click.Choice(list(PRESETS)), default="town")
@click.option("--residents", "resident_count", default=200)
@click.option("--trips-per-resident", default=30)
@click.option("--long-diary", "long_trip_count", default=2000, help="Its number of trips.")
@click.option("--queries", "query_count", default=2000)
@click.option("--competitors", "competitor_count", default=0, help="Processes on the same core.")
def main(
    preset, resident_count, trips_per_resident, long_trip_count, query_count, competitor_count
):
    spec = PRESETS[preset]
    task = FitTask(spec.model_text)
    others = generate_diaries(spec, resident_count - 1, (resident_count - 1) * trips_per_resident)
    neighbours = [
        concatenate_diaries([others, generate_diaries(spec, 1, trip_count)])
        for trip_count in (trips_per_resident, long_trip_count)
    ]
    plans = [step.plan for step in run_job(task, others, 1000, 0).steps]
    os.sched_setaffinity(0, [random.choice(list(os.sched_getaffinity(0)))])
    for _ in range(competitor_count):
        CONTEXT.Process(target=occupy_core, daemon=True).start()
    generator = np.random.default_rng(0)
    labels = generator.integers(2, size=(ROUND_COUNT, query_count // ROUND_COUNT))
    plan_indices = np.tile(np.arange(labels.shape[1]) % len(plans), ROUND_COUNT)
    timings = []
    for round_labels in labels:
        timings += record_timings(task, neighbours, zip(round_labels, itertools.cycle(plans)))
    used_shares = [cpu / budget for slices in timings for budget, cpu, _ in slices]
    percentiles = np.percentile(used_shares, [50, 99]).round(2).tolist()
    click.echo(json.dumps({"budget_used_p50_p99": percentiles, "load": os.getloadavg()[0]}))
    for name, rule in RULES.items():
        seconds = np.array([sum(rule(*each) for each in slices) for slices in timings])
        medians = np.array([np.median(seconds[plan_indices == i]) for i in range(len(plans))])
        ratios = (seconds / medians[plan_indices]).reshape(labels.shape)
        swaps = generator.integers(2, size=(200, ROUND_COUNT, 1))
        shuffled = [compute_advantage(ratios, labels ^ swap) for swap in swaps]
        summary = {
            "rule": name,
            "mean_ms": round(1000 * seconds.mean(), 1),
            "advantage": compute_advantage(ratios, labels),
            "chance": np.percentile(shuffled, 95).round(1),
        }
        click.echo(json.dumps(summary))


if __name__ == "__main__":
    main()

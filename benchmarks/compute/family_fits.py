"""Times one node's work for a whole fit of each model family, against the mixed logit's.

    python -m benchmarks.compute.family_fits [--residents 200] [FAMILY...]

The queries come from a fit at epsilon 8 of 20 copies of 1,000 `metro` residents. The node answers
them without padding or noise. Families alternate, and times are median thread CPU milliseconds.
They leave out the design and the compilation, which are printed apart.
"""

import multiprocessing
import time

import click
import numpy as np

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.compute.family_queries import MODELS, load_diaries
from choiceledger.estimation.task import FitTask
from choiceledger.node.host import retain_freed_memory
from choiceledger.node.scoring.padding import sum_vectors
from choiceledger.tasks.resident_vectors import create_vector_source

# Copies of a resident share their simulation error, so many more would keep a fit from converging.
_SOURCE_RESIDENT_COUNT, _RESIDENT_COUNT, _EPSILON = 1000, 20_000, 8.0


def record_fit(name):
    """Return the queries of a fit, and whether it converged."""
    task, rows = FitTask(MODELS[name]), np.arange(_RESIDENT_COUNT) % _SOURCE_RESIDENT_COUNT
    nodes = ResampledNodes(task, load_diaries(_SOURCE_RESIDENT_COUNT), rows, 1)
    result = run_job(task, nodes, _EPSILON, 1)
    return [step.plan for step in result.steps], result.estimate.converged


def time_fit(name, plans, diaries):
    """Return the CPU seconds of the design, and of the queries."""
    start_seconds = time.thread_time()
    source = create_vector_source(FitTask(MODELS[name]), diaries, np.random.default_rng(0))
    design_seconds = time.thread_time() - start_seconds
    for plan in plans:
        sum_vectors(source, plan, np.arange(diaries.resident_count))
    return design_seconds, time.thread_time() - start_seconds - design_seconds


def report_times(fits, resident_count, repeat_count):
    retain_freed_memory()
    diaries = load_diaries(resident_count)
    runs = [[time_fit(x, fits[x][0], diaries) for x in fits] for _ in range(1 + repeat_count)]
    designs, queries = 1e3 * np.transpose(runs)
    for name, design, times in zip(fits, designs, queries[:, 1:], strict=True):
        (plans, is_converged), ratios = fits[name], times / queries[0, 1:]
        click.echo(
            f"{name}: {len(plans)} queries{'' if is_converged else ', not converged'}, "
            f"{np.median(times):.0f} ms, ratio {np.median(ratios):.1f} (worst {ratios.max():.1f}); "
            f"design {np.median(design[1:]):.0f} ms, or {design[0]:.0f} with compilation"
        )


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(MODELS)))
@click.option("--residents", "resident_count", default=200)
@click.option("--repeats", "repeat_count", default=3)
@click.option("--processes", "process_count", default=2)
def main(names, resident_count, repeat_count, process_count):
    names = list(dict.fromkeys(["mixed", *(names or MODELS)]))
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        fits = dict(zip(names, pool.map(record_fit, names, 1), strict=True))
    report_times(fits, resident_count, repeat_count)


if __name__ == "__main__":
    main()

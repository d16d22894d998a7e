"""Measures convergence and coverage of private fits, with a different mixed logit for each seed.

    python -m benchmarks.accuracy.random_models --seeds 400 --first-seed 60000

The largest z-score of a converged fit shows gross errors, which a mean coverage would hide.
"""

import os

from choiceledger.estimation.task import FitTask

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import multiprocessing

import click
import numpy as np

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.random_models import generate_case
from choiceledger.estimation.inference.convergence import INTERVAL_Z
from choiceledger.tasks.resident_vectors import warm_up


def compute_z_scores(seed: int) -> np.ndarray | None:
    """Return each parameter's absolute error over its standard error, if the fit converges."""
    case = generate_case(seed)
    result = run_job(FitTask(case.model_text), case.diaries, case.epsilon, seed)
    if not result.estimate.converged:
        return None
    truth = [case.truth[name] for name in result.parameter_names]
    return np.abs(result.parameters - truth) / result.standard_errors


@click.command(help=__doc__)
@click.option("--seeds", "seed_count", default=100)
@click.option("--first-seed", default=0)
@click.option("--processes", "process_count", default=os.cpu_count())
def main(seed_count: int, first_seed: int, process_count: int) -> None:
    warm_up()
    seeds = range(first_seed, first_seed + seed_count)
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        results = zip(seeds, pool.map(compute_z_scores, seeds, 1), strict=True)
    converged = {seed: z for seed, z in results if z is not None}
    click.echo(f"{len(converged)} of {seed_count} converged")
    if converged:
        z = np.concatenate(list(converged.values()))
        worst_seed = max(converged, key=lambda seed: converged[seed].max())
        click.echo(f"coverage {np.mean(z < INTERVAL_Z):.1%}")
        click.echo(f"largest z-score {z.max():.1f}, with seed {worst_seed}")


if __name__ == "__main__":
    main()

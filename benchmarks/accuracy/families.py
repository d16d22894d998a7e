"""Measures private fits of nested, nonlinear and correlated models on synthetic diaries.

python -m benchmarks.accuracy.families --residents 50000 --seeds 40 [FAMILY...]
"""

import multiprocessing

import click
import numpy as np

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.families import FAMILIES
from choiceledger.queries.records import FitTask


def run_trial(name, resident_count, trips_per_resident, epsilon, seed):
    """Return each parameter's error in reported standard errors, or None without convergence."""
    family = FAMILIES[name]
    diaries = family.generate_diaries([trips_per_resident] * resident_count, seed)
    result = run_job(FitTask(family.model_text), diaries, epsilon, seed)
    if not result.estimate.converged:
        click.echo(f"{name}, {seed=}: {result.parameters} {result.estimate.warnings}", err=True)
        return None
    return (result.parameters - family.truth) / result.standard_errors


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(list(FAMILIES)))
@click.option("--residents", default=50_000)
@click.option("--trips", default=4, help="Trips per resident.")
@click.option("--epsilon", default=2.0)
@click.option("--seeds", default=40)
@click.option("--processes", default=2)
def main(names, residents, trips, epsilon, seeds, processes):
    with multiprocessing.Pool(processes) as pool:
        for name in names or FAMILIES:
            trials = [(name, residents, trips, epsilon, seed) for seed in range(seeds)]
            errors = [x for x in pool.starmap(run_trial, trials, 1) if x is not None]
            click.echo(f"{name}: {len(errors)} of {seeds} converged")
            for parameter, column in zip(
                FAMILIES[name].model.parameter_names, np.transpose(errors), strict=False
            ):
                coverage = np.mean(np.abs(column) < 1.96)
                click.echo(f"  {parameter}: coverage {coverage:.0%}, mean z {column.mean():.2f}")


if __name__ == "__main__":
    main()

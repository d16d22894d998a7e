"""Measures how often a latent class fit stops early, and whether it would have succeeded.

    python -m benchmarks.accuracy.class_separation --seeds 200

Each seed draws a population: its classes, their distances and shares, its size and epsilon. A fit
that stops is repeated with the test of the classes' separation disabled.
"""

import multiprocessing
from collections import Counter
from unittest.mock import patch

import click
import numpy as np

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.class_families import ClassFamily
from choiceledger.estimation.search.class_separation import ClassGain
from choiceledger.estimation.task import FitTask

_COMMON_VALUES = {
    "b_time": -0.06,
    "b_cost": -0.45,
    "asc_rail": -0.2,
    "asc_bus": -0.5,
    "asc_walk": -0.8,
}
# Each changes a trip's utilities about equally.
_UNITS = np.array([0.03, 0.27, 1.0, 1.0, 1.0])


def draw_case(seed):
    """Return the family, the residents' trip counts and epsilon."""
    generator = np.random.default_rng([seed, 7])
    class_names = ("a", "b", "c")[: generator.choice([2, 2, 3])]
    trip_count, count = generator.choice([2, 4, 8, 8, 16]), len(class_names)
    offsets = generator.normal(size=(count, generator.choice([1, 2, 2, 3, 5])))
    offsets -= offsets.mean(axis=0)
    offsets *= generator.uniform(1, 6) / np.sqrt(trip_count * np.sum(offsets**2) / count)
    if generator.random() < 0.15:
        offsets[-1] = offsets[0]  # The model has a class that the diaries lack.
    values = dict(list(_COMMON_VALUES.items())[offsets.shape[1] :])
    for (name, value), unit, column in zip(_COMMON_VALUES.items(), _UNITS, offsets.T, strict=False):
        values |= {
            f"{name}.{x}": value + unit * y for x, y in zip(class_names, column, strict=True)
        }
    has_ages = generator.random() < 0.25
    for name in class_names[1:]:
        slope = has_ages * generator.normal(0, 0.03)
        values[f"c_{name}"] = generator.uniform(-3, 3) / (count - 1) - 49 * slope
        values |= {f"g_{name}": slope} if has_ages else {}
    resident_count = generator.choice([4000, 8000, 16_000])
    epsilon = float(generator.choice([1, 2, 2, 4, 8]))
    return ClassFamily(values, class_names), [trip_count] * resident_count, epsilon


def run_trial(seed):
    """Return how the fit ended, and whether it converges if it is not stopped."""
    family, trip_counts, epsilon = draw_case(seed)
    arguments = (
        FitTask(family.model_text),
        family.generate_diaries(trip_counts, seed),
        epsilon,
        seed,
    )
    result = run_job(*arguments)
    if "stopped early" not in "".join(result.estimate.warnings):
        return "not stopped", result.estimate.converged
    with patch.object(ClassGain, "is_insufficient", False):
        is_converged = run_job(*arguments).estimate.converged
    if is_converged:
        click.echo(f"{seed=} was stopped, but converges", err=True)
    if result.spent_fraction <= 0.1:
        return "stopped within a tenth of the budget", is_converged
    return f"stopped within {np.ceil(10 * result.spent_fraction) / 10:.0%}", is_converged


@click.command(help=__doc__)
@click.option("--seeds", "seed_count", default=200)
@click.option("--first-seed", default=0)
@click.option("--processes", "process_count", default=2)
def main(seed_count, first_seed, process_count):
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        counts = Counter(pool.map(run_trial, range(first_seed, first_seed + seed_count), 1))
    for (outcome, is_converged), count in sorted(counts.items()):
        click.echo(f"{outcome}, {'converges' if is_converged else 'fails'}: {count}")


if __name__ == "__main__":
    main()

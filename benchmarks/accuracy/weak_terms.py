"""Measures fits whose nonlinear term has no effect, a small one, or no finite maximum.

    python -m benchmarks.accuracy.weak_terms --seeds 30 --first-seed 810000

A fit is usable if b_cost and b_time have bounded intervals. Their errors, and the coverage of all
parameters, are from the generating values.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import multiprocessing
from dataclasses import replace

import click
import numpy as np

from benchmarks.accuracy.harness import run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals, compute_z_scores
from benchmarks.cases.nonlinear_models import NonlinearCase
from choiceledger.estimation.task import FitTask
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.records import ColumnRange
from choiceledger.tasks.resident_vectors import warm_up

_TRUTH, _TERM = {"b_cost": -0.4, "b_time": -0.08}, "b_cost * cost_{0} + b_time * time_{0}"
_TERMS = {
    "bell_curve": ("b * exp(-((age - m) / k) ** 2)", {"b": 1.0, "m": 35.0, "k": 15.0}),
    "power": ("b * (income / 45000) ** k", {"b": -1.0, "k": 0.7}),
    "negative_power": ("b * cost_bike * distance ** k", {"b": -1.5, "k": -1.5}),
}
RANGES = {"age": ColumnRange(18, 80)}
# Per case, the model, and the case that generates its diaries.
CASES = {
    f"{name}_{factor}": 2
    * [NonlinearCase(_TRUTH | values | {"b": factor * values["b"]}, _TERM, term, distance_stddev=1)]
    for name, (term, values) in _TERMS.items()
    for factor in (0, 0.15, 0.3, 0.6, 1)
}
# A logistic curve tends to an exponential one as its midpoint and its size diverge.
_DECAY = NonlinearCase(_TRUTH | {"b": 3.0, "k": 0.3}, _TERM, "b * exp(-k * distance)")
_LOGISTIC = "b / (1 + exp(k * (distance - m)))"
CASES["infinite_maximum"] = [
    replace(_DECAY, truth=_DECAY.truth | {"b": np.nan, "m": np.nan}, bike_term=_LOGISTIC),
    _DECAY,
]


def run_trial(name, resident_count, epsilon, seed):
    """Return the result, and each parameter's z-score, which is 0 if it has no finite value."""
    case, source = CASES[name]
    diaries = source.generate_diaries(resident_count, 4, seed)
    result = run_job(FitTask(case.format_model(), column_ranges=RANGES), diaries, epsilon, seed)
    return result, np.nan_to_num(compute_z_scores(result, [*case.values.values()]))


def summarize_trial(*arguments):
    result, z_scores = run_trial(*arguments)
    is_usable = np.isfinite(compute_intervals(result)[:, 3:5]).all()
    return [result.estimate.converged, is_usable, result.standard_errors[4], *z_scores]


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice([*CASES]))
@click.option("--residents", "resident_count", default=12_000)
@click.option("--epsilon", default=1.5)
@click.option("--seeds", "seed_count", default=30)
@click.option("--first-seed", default=0)
@click.option("--processes", "process_count", default=os.cpu_count())
def main(names, resident_count, epsilon, seed_count, first_seed, process_count):
    warm_up()
    for name in names or CASES:
        trials = [(name, resident_count, epsilon, first_seed + x) for x in range(seed_count)]
        with multiprocessing.get_context("fork").Pool(process_count) as pool:
            rows = np.array(pool.starmap(summarize_trial, trials, 1))
        z_scores = rows[:, 3:]
        click.echo(
            f"{name}: {rows[:, 0].sum():.0f} of {seed_count} converged, {rows[:, 1].sum():.0f} "
            f"usable, coverage {np.mean(z_scores < INTERVAL_Z):.1%}, largest error "
            f"{z_scores.max():.1f} (seed {first_seed + z_scores.max(axis=1).argmax()}), in b_cost "
            f"and b_time {z_scores[:, 3:5].max():.1f}, standard error of b_time "
            f"{np.nanmedian(rows[:, 2]):.4f}"
        )


if __name__ == "__main__":
    main()

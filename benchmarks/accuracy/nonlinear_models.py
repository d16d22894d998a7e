"""Compares private fits of random nonlinear and nested logits with an independent maximum.

    python -m benchmarks.accuracy.nonlinear_models --seeds 300 --first-seed 70000

Every seed has other terms, units, diary lengths and epsilon, and default starts. The largest error
is from the maximum, in reported standard errors. Coverage is that of the generating values, by the
bounded intervals. The width is the median of an interval's length over the non-private one's.
"""

import os

from choiceledger.estimation.task import FitTask

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import multiprocessing
from functools import partial

import click
import numpy as np

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.nonlinear_models import FORMS, UNMATCHED_CASES, create_case, draw_settings
from choiceledger.queries.intervals import INTERVAL_Z, compute_interval
from choiceledger.tasks.resident_vectors import warm_up


def compute_intervals(result):
    """Return shape (2, parameter_count): the reported limits, which may be infinite."""
    estimate = result.estimate
    recorded = estimate.intervals or [(None, None)] * len(result.parameters)
    items = result.parameter_names, result.parameters, estimate.standard_errors, recorded
    limits = np.array([*map(compute_interval, *items)], float).T
    return np.where(np.isnan(limits), [[-np.inf], [np.inf]], limits)


def compute_z_scores(result, expected):
    """Return each error in standard errors, which the interval's side toward expected gives."""
    errors = np.subtract(expected, result.parameters)
    sides = np.where(errors < 0, *compute_intervals(result)) - result.parameters
    return INTERVAL_Z * np.abs(errors) / np.maximum(np.abs(sides), 1e-300)


def run_trial(resident_count, is_unmatched, seed):
    forms, units, diary_length, epsilon = draw_settings(seed)
    case = create_case(forms, units, seed)
    if is_unmatched:
        forms = [[*UNMATCHED_CASES][seed % len(UNMATCHED_CASES)]]
        case = UNMATCHED_CASES[forms[0]]
    diaries = case.generate_diaries(resident_count, diary_length, seed)
    result = run_job(FitTask(case.format_model()), diaries, epsilon, seed)
    maximum, errors = case.maximize_likelihood(diaries)
    z_scores = [compute_z_scores(result, item) for item in (maximum, [*case.values.values()])]
    widths = np.diff(compute_intervals(result), axis=0)[0] / (2 * INTERVAL_Z * errors)
    return forms[0], result.estimate.converged, np.array([*z_scores, widths])


@click.command(help=__doc__)
@click.option("--residents", "resident_count", default=20_000)
@click.option("--seeds", "seed_count", default=100)
@click.option("--first-seed", default=0)
@click.option("--processes", "process_count", default=os.cpu_count())
@click.option("--unmatched", "is_unmatched", is_flag=True, help="Terms with two inner parameters.")
def main(resident_count, seed_count, first_seed, process_count, is_unmatched):
    warm_up()
    seeds = range(first_seed, first_seed + seed_count)
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        trials = pool.map(partial(run_trial, resident_count, is_unmatched), seeds, 1)
    for name in (*FORMS, *UNMATCHED_CASES, "all"):
        if selected := [item for item in trials if name in (item[0], "all")]:
            _, flags, errors = zip(*selected, strict=True)
            distances, true_errors, widths = np.concatenate(errors, axis=1)
            is_bounded = np.isfinite(widths)
            coverage = np.mean(true_errors[is_bounded] < INTERVAL_Z)
            click.echo(
                f"{name}: {sum(flags)} of {len(flags)} converged, "
                f"{is_bounded.mean():.1%} of the intervals bounded, largest error "
                f"{distances.max():.1f}, coverage {coverage:.1%}, "
                f"width {np.median(widths):.2f}"
            )


if __name__ == "__main__":
    main()

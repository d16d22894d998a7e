"""Compares private fits of random nonlinear and nested logits with an independent maximum.

    python -m benchmarks.accuracy.nonlinear_models --seeds 300 --first-seed 70000

Every seed has other terms, units, diary lengths and epsilon, and default starts. The largest error
is from the maximum, in reported standard errors. Coverage is that of the generating values.
"""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import multiprocessing
from functools import partial

import click
import numpy as np

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.nonlinear_models import FORMS, UNMATCHED_CASES, create_case, draw_settings
from choiceledger.analysis.resident_vectors import warm_up
from choiceledger.fit.convergence import INTERVAL_Z
from choiceledger.queries.records import FitTask


def run_trial(resident_count, is_unmatched, seed):
    forms, units, diary_length, epsilon = draw_settings(seed)
    case = create_case(forms, units, seed)
    if is_unmatched:
        forms = [[*UNMATCHED_CASES][seed % len(UNMATCHED_CASES)]]
        case = UNMATCHED_CASES[forms[0]]
    diaries = case.generate_diaries(resident_count, diary_length, seed)
    result = run_job(FitTask(case.format_model()), diaries, epsilon, seed)
    targets = [case.maximize_likelihood(diaries)[0], [*case.values.values()]]
    errors = np.abs(result.parameters - targets) / result.standard_errors
    return forms[0], result.estimate.converged, errors[:, np.isfinite(result.standard_errors)]


@click.command(help=__doc__)
@click.option("--residents", "resident_count", default=20_000)
@click.option("--seeds", "seed_count", default=100)
@click.option("--first-seed", default=0)
@click.option("--processes", "process_count", default=os.cpu_count())
@click.option("--unmatched", "is_unmatched", is_flag=True, help="Terms that are no transform.")
def main(resident_count, seed_count, first_seed, process_count, is_unmatched):
    warm_up()
    seeds = range(first_seed, first_seed + seed_count)
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        trials = pool.map(partial(run_trial, resident_count, is_unmatched), seeds, 1)
    for name in (*FORMS, *UNMATCHED_CASES, "all"):
        if selected := [item for item in trials if name in (item[0], "all")]:
            _, flags, errors = zip(*selected, strict=True)
            distances, true_errors = np.concatenate(errors, axis=1)
            click.echo(
                f"{name}: {sum(flags)} of {len(flags)} converged, largest error "
                f"{distances.max(initial=0):.1f}, coverage {np.mean(true_errors < INTERVAL_Z):.1%}"
            )


if __name__ == "__main__":
    main()

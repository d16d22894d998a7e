"""Fits whose population changes a few steps before their end (journal/late-changes.md).

For each case and number of remaining steps, prints the fits that converged, the largest error from
the pooled fit of the final population, and the widest standard error over that without a change.
"""

import argparse
import functools
import multiprocessing
import os

import numpy as np

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.changing_populations import CASES, ChangingNodes
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.specification import parse_model


@functools.cache
def run_undisturbed_fit(name: str, seed: int):
    case = CASES[name]
    return run_job(case.task, case.create_diaries(False), case.epsilon, seed, offline_fraction=0)


@functools.cache
def fit_final_population(name: str) -> np.ndarray:
    model, diaries = parse_model(CASES[name].task.model_text), CASES[name].create_final_diaries()
    return fit_pooled(model, diaries, thread_count=1).estimates


def measure_fit(name: str, seed: int, remaining_step_count: int) -> tuple[bool, float, float]:
    """Return whether the fit converged, its largest z-score and its largest ratio of widths."""
    case, undisturbed = CASES[name], run_undisturbed_fit(name, seed)
    nodes = ChangingNodes(case, len(undisturbed.steps) - remaining_step_count)
    result = run_job(case.task, nodes, case.epsilon, seed, offline_fraction=0)
    errors = result.all_resident_errors
    z_scores = np.abs(result.parameters - fit_final_population(name)) / errors
    ratios = errors / undisturbed.standard_errors
    return result.estimate.converged, float(z_scores.max()), float(ratios.max())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=5)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    counts = range(1, arguments.steps + 1)
    print("| Case | Steps left | Converged | Largest z | Width: median, largest |")
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        for name in arguments.cases:
            jobs = [(name, seed, count) for seed in seeds for count in counts]
            outcomes = np.reshape(pool.starmap(measure_fit, jobs, len(counts)), (len(seeds), -1, 3))
            for count, (converged, z_scores, ratios) in zip(
                counts, outcomes.transpose(1, 2, 0), strict=True
            ):
                print(
                    f"| {name} | {count} | {converged.sum():.0f} of {len(seeds)} "
                    f"| {np.fmax.reduce(z_scores):.1f} "
                    f"| {np.nanmedian(ratios):.1f}, {np.fmax.reduce(ratios):.1f} |",
                    flush=True,
                )


if __name__ == "__main__":
    main()

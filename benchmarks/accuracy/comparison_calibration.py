"""Measures how often `compare` and `screen` reject a true restriction at the 5% level.

    python -m benchmarks.accuracy.comparison_calibration --seeds 400

Each seed draws 6,000 residents whose tastes differ, and privately fits a logit that omits this,
with and without their age, which has no effect.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from scipy import stats

from benchmarks.accuracy.analyses import fit_privately
from benchmarks.accuracy.harness import run_job
from benchmarks.cases.clustered_logit import format_model_text, generate_panel
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.screen.record import ScreeningTask

_RESIDENT_COUNT = 6000
_TEST_NAMES = ("compare", "screen", "likelihood ratio against chi-squared")


def compute_p_values(epsilon: float, seed: int) -> list[float]:
    diaries = generate_panel(_RESIDENT_COUNT, seed)
    fits = [
        fit_privately(format_model_text(names), diaries, epsilon, 4 * seed + index)
        for index, names in enumerate((["time", "rain"], ["time", "rain", "age"]))
    ]
    if not all(fits):
        return []
    comparison = run_job(ComparisonTask(tuple(fits)), diaries, epsilon, 4 * seed + 2).estimate
    task = ScreeningTask((fits[0],), {"b_age": {"1": "age"}})
    [[row]] = (
        table.rows for table in run_job(task, diaries, epsilon, 4 * seed + 3).estimate.tables
    )
    ratio = comparison.statistics["likelihood_ratio"][0]
    return [comparison.statistics["p_value"][0], row.p_value, stats.chi2.sf(ratio, 1)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epsilon", type=float, default=4.0, help="of each job")
    parser.add_argument("--seeds", type=int, default=400)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        runs = executor.map(partial(compute_p_values, arguments.epsilon), range(arguments.seeds))
        p_values = np.array(list(filter(None, runs)))
    print(f"both fits converged in {len(p_values)} of {arguments.seeds} seeds")
    for name, rate in zip(_TEST_NAMES, np.mean(p_values < 0.05, axis=0), strict=True):
        print(f"{name}: rejected {rate:.1%}")


if __name__ == "__main__":
    main()

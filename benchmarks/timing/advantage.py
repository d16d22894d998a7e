"""Reports how well the durations from leak.py distinguish each diary from the baseline.

    python -m benchmarks.timing.advantage TIMES.csv...

Each duration is centred on the same step's median in its round, over both diaries. That removes
drift and the differences between machines, which a real researcher could not do as well. The
classifier is the interval of centred durations that is most accurate on a quarter of the rounds.
Its advantage is its balanced accuracy on the other rounds, minus 50%. The shift is the mean
difference from the baseline, which a researcher who averages all queries would see. Steps of one
round are dependent, so every confidence bound treats a round as one observation.
"""

import argparse

import numpy as np
import pandas as pd
from scipy import stats

from benchmarks.timing.cases import BASELINE

_TRAINING_ROUND_STRIDE = 4
# Rare stalls would otherwise dominate the shift's variance.
_WINSORIZED_FRACTION = 0.02


def select_interval(training):
    """Return (lower, upper, is_baseline): the class to predict for lower < residual <= upper."""
    frequencies = pd.crosstab(training.residual_ms, training.is_baseline, normalize="columns")
    differences = (frequencies[True] - frequencies[False]).cumsum()
    differences = pd.concat([pd.Series({-np.inf: 0.0}), differences.iloc[:-1]])
    start, stop = differences.idxmin(), differences.idxmax()
    return min(start, stop), max(start, stop), start < stop


def compute_margin(values, confidence):
    """Return the distance from the mean of values to its one-sided confidence bound."""
    return stats.t.ppf(confidence, len(values) - 1) * values.sem()


def compare_diaries(steps):
    """Summarize the steps of one case on the baseline and on one other diary."""
    keys = ["round", "step"]
    steps = steps[steps.groupby(keys).diary.transform("nunique") == 2]
    steps = steps.assign(
        is_baseline=steps.diary == BASELINE,
        residual_ms=steps.duration_ms - steps.groupby(keys).duration_ms.transform("median"),
    )
    is_training = steps["round"].isin(steps["round"].unique()[::_TRAINING_ROUND_STRIDE])
    lower, upper, is_baseline = select_interval(steps[is_training])
    test = steps[~is_training]
    predictions = test.residual_ms.between(lower, upper, "right") == is_baseline
    accuracies = (predictions == test.is_baseline).groupby([test["round"], test.is_baseline]).mean()
    advantages = 100 * accuracies.unstack().mean(axis=1) - 50
    limit_ms = steps.residual_ms.abs().quantile(1 - _WINSORIZED_FRACTION)
    residuals = steps.residual_ms.clip(-limit_ms, limit_ms)
    means = residuals.groupby([steps["round"], steps.is_baseline]).mean().unstack()
    shifts = means[False] - means[True]
    return {
        "rounds": len(shifts),
        "queries": len(steps),
        "test_queries": len(test),
        "median_ms": steps.duration_ms.median(),
        "advantage": advantages.mean(),
        "upper_95": advantages.mean() + compute_margin(advantages, 0.95),
        "shift_ms": shifts.mean(),
        "shift_margin_95": compute_margin(shifts, 0.975),
    }


def summarize_steps(steps):
    """Return one row for each case and diary, and another for the first steps of longer jobs."""
    has_later_steps = steps.groupby("case").step.transform("max") > 1
    first_steps = steps[has_later_steps & (steps.step == 1)]
    first_steps = first_steps.assign(case=first_steps.case + ", step 1")
    rows = [
        {"case": case, "diary": diary} | compare_diaries(group[group.diary.isin([BASELINE, diary])])
        for case, group in pd.concat([steps, first_steps], ignore_index=True).groupby("case")
        for diary in sorted(set(group.diary) - {BASELINE})
    ]
    return pd.DataFrame(rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("paths", nargs="+", help="outputs of benchmarks.timing.leak")
    steps = pd.concat(map(pd.read_csv, parser.parse_args().paths), ignore_index=True)
    print(summarize_steps(steps.infer_objects()).round(2).to_string(index=False))


if __name__ == "__main__":
    main()

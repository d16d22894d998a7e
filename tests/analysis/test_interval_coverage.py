"""The coverage of intervals that clipping or the sampling of trips could make too narrow."""

import msgspec
import numpy as np
from scipy import special

from choiceledger.analysis.table_syntax import parse_table
from choiceledger.queries.records import PredictionTask, TabulationTask
from tests.analysis.support import (
    UNRESTRICTED_FIT,
    compute_coverage,
    create_diaries,
    run_analysis,
    run_seeds,
)

MIN_COVERAGE, SEED_COUNT = 0.92, 200


def test_mean_with_a_hundred_outliers_has_the_nominal_coverage():
    diaries = create_diaries(np.tile([1, 1, 2, 6], 1500))
    diaries.columns["fare"][diaries.columns["row"] < 100] = 2000
    estimates = run_seeds(TabulationTask((parse_table("mean fare(0, 2000)"),)), diaries, SEED_COUNT)
    coverage = compute_coverage(estimates, "mean.fare", diaries.columns["fare"].mean())
    assert coverage >= MIN_COVERAGE


def test_prediction_allows_for_the_sampling_of_long_diaries():
    diaries = create_diaries(np.full(600, 160))
    expected = special.expit(1 - diaries.columns["fare"] / 2).mean()
    task = PredictionTask((msgspec.structs.replace(UNRESTRICTED_FIT, cohort_size=262_144),), {})
    estimates = [run_analysis(task, diaries, seed=seed) for seed in range(10)]
    assert compute_coverage(estimates, "share.bus", expected) >= 0.8

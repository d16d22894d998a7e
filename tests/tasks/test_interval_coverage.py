"""The coverage of intervals that the sampling of trips could make too narrow."""

import msgspec
import numpy as np
from scipy import special

from choiceledger.tasks.predict.record import PredictionTask
from tests.tasks.support import (
    UNRESTRICTED_FIT,
    compute_coverage,
    create_diaries,
    run_analysis,
)


def test_prediction_allows_for_the_sampling_of_long_diaries():
    diaries = create_diaries(np.full(600, 160))
    expected = special.expit(1 - diaries.columns["fare"] / 2).mean()
    task = PredictionTask((msgspec.structs.replace(UNRESTRICTED_FIT, cohort_size=262_144),), {})
    estimates = [run_analysis(task, diaries, seed=seed) for seed in range(10)]
    assert compute_coverage(estimates, "share.bus", expected) >= 0.8

"""Open faults of the private fit. The README lists each among its known issues."""

from functools import partial

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from tests.fit.binary_logits import (
    LOGIT_TASK,
    TRIP_COUNT,
    fit_pooled_logit,
    generate_binary_diaries,
)
from tests.fit.test_hard_models import draw_choices, replace_columns

# A search's path depends on the processor's rounding, so a seed may pass on another machine.
expect_failure = partial(pytest.mark.xfail, strict=False, raises=AssertionError)


@expect_failure(reason="noise hides a few extreme residents, so no interval allows for them")
def test_interval_covers_the_uncapped_optimum_with_ten_extreme_residents():
    columns = generate_binary_diaries().columns
    is_extreme = np.arange(len(columns["cost"])) < 10 * TRIP_COUNT
    diaries = replace_columns(
        cost=np.where(is_extreme, 40, columns["cost"]),
        choice=np.where(is_extreme, 1, columns["choice"]),
    )
    result = run_job(LOGIT_TASK, diaries, 1.0, 0)
    errors = np.abs(result.parameters - fit_pooled_logit(diaries).estimates)
    assert result.estimate.warnings or (errors < 3 * result.standard_errors).all()


@expect_failure(reason="at epsilon 1, a mode with 30 users cannot be told from one with none")
def test_mode_with_30_users_is_estimated():
    columns = generate_binary_diaries().columns
    choices = draw_choices(-7.7 - 0.8 * columns["time"] - 0.5 * columns["cost"])
    assert run_job(LOGIT_TASK, replace_columns(choice=choices), 1.0, 0).estimate.converged

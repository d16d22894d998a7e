"""Open faults of the private fit. The README lists each among its known issues."""

from functools import partial

import pytest

from benchmarks.accuracy.harness import run_job
from tests.fit.binary_logits import (
    LOGIT_TASK,
    generate_binary_diaries,
)
from tests.fit.test_hard_models import draw_choices, replace_columns

# A search's path depends on the processor's rounding, so a seed may pass on another machine.
expect_failure = partial(pytest.mark.xfail, strict=False, raises=AssertionError)


@expect_failure(reason="at epsilon 1, a mode with 30 users cannot be told from one with none")
def test_mode_with_30_users_is_estimated():
    columns = generate_binary_diaries().columns
    choices = draw_choices(-7.7 - 0.8 * columns["time"] - 0.5 * columns["cost"])
    assert run_job(LOGIT_TASK, replace_columns(choice=choices), 1.0, 0).estimate.converged

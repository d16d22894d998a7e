"""Mixed logits on which a pooled fit takes minutes. An ordinary one takes under 40 passes."""

import pytest

from benchmarks.cases.oracle import Problem, Taste
from tests.model.pooled_cases import fit_within_passes


@pytest.mark.xfail(raises=AssertionError, reason="each profile takes many passes of 4,096 draws")
def test_five_wide_random_coefficients_on_short_diaries_end_within_40_passes():
    tastes = [Taste(-0.5, 1.5, "normal" if index % 3 else "lognormal") for index in range(5)]
    problem = Problem(tastes, [2] * 300)
    result = fit_within_passes(problem.model, problem.diaries, 40)
    assert result.converged or result.unidentified_names

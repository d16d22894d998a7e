"""A fifth of the residents are on a node that imports four weeks, and loses the job's version."""

import pytest

from benchmarks.accuracy.late_changes import measure_fit


@pytest.mark.parametrize("remaining_step_count", [1, 2, 3, 4])
def test_fit_describes_the_diaries_after_a_late_import(remaining_step_count):
    converged, z_score, _ = measure_fit("import", 0, remaining_step_count)
    assert converged and z_score < 1.96

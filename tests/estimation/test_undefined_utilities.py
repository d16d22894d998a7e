"""A private fit gives no estimate at which residents have an undefined utility."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries

MODEL = """
choice = "choice"
parameters = { b = {}, shift = {} }
alternatives.0.utility = "b * sqrt(time_0 + shift)"
alternatives.1.utility = "b * sqrt(time_1 + shift)"
"""


@pytest.mark.parametrize("seed", range(4))
def test_optimum_at_the_edge_of_the_domain_does_not_omit_residents(seed):
    generator, resident_count = np.random.default_rng(seed), 10_000
    times = 3 + generator.lognormal(2, 0.8, (2, 4 * resident_count))
    choices = (generator.gumbel(size=times.shape) - np.log(times - 3)).argmax(axis=0)
    columns = {"choice": 1.0 * choices, "time_0": times[0], "time_1": times[1]}
    result = run_job(FitTask(MODEL), Diaries(4 * np.arange(resident_count + 1), columns), 4.0, seed)
    is_undefined = times.min(axis=0).reshape(-1, 4).min(axis=1) + result.parameters[1] < 0
    assert is_undefined.mean() < 0.01 or np.isnan(result.standard_errors).all()
    assert result.estimate.statistics.get("rho_squared", (0, 0))[0] < 0.25

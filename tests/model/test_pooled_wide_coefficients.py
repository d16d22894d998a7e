"""Random coefficients that outweigh the logit's own error leave the utilities' scale open."""

import numpy as np

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.estimation.pooled import fit_pooled


def test_eight_wide_random_coefficients_on_short_diaries_are_unidentified():
    tastes = [Taste(-0.5, 1.5, "normal" if index % 3 else "lognormal") for index in range(8)]
    problem = Problem(tastes, [3] * 300)
    result = fit_pooled(problem.model, problem.diaries, thread_count=2)
    assert not result.converged
    assert {"b0.mu", "b1.mean", "b1.sd"} <= {*result.unidentified_names}
    # The reference confirms that tripling every coefficient stays within a 95% interval.
    names = np.array([name.partition(".")[2] for name in result.parameter_names])
    tripled = result.estimates * np.where(np.isin(names, ["mean", "sd"]), 3, 1)
    tripled += np.log(3) * (names == "mu")
    totals = [problem.compute_log_likelihoods(x[None]).sum() for x in (result.estimates, tripled)]
    assert totals[1] > totals[0] - 1.92

"""A lognormal coefficient that tends to zero is reported with the other sign."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.families import FAMILIES, Family
from choiceledger.estimation.inference.diagnostics import _diagnose_signs
from choiceledger.estimation.search.coordinates import Coordinates
from choiceledger.estimation.task import FitTask


@pytest.mark.parametrize(("kind", "warning_count"), [("mu", 1), ("position", 0)])
def test_negative_position_in_a_nonlinear_term_is_no_vanishing_coefficient(kind, warning_count):
    """A fit that drifts to such a position needs long diaries, and takes minutes."""
    model = FAMILIES["lognormal_willingness_to_pay"].model.replace_parameters(
        lambda x: replace(x, kind=kind) if x.kind == "mu" else x
    )
    point = np.where(np.equal(model.parameter_names, "b_time.mu"), -5.0, 0.5)
    scales = SimpleNamespace(coordinates=Coordinates(), attribute_stddevs=np.ones(len(point)))
    flags, warnings = _diagnose_signs(model, scales, point, np.ones(len(point), bool))
    assert (flags.sum(), len(warnings)) == (2 * warning_count, warning_count)


@pytest.mark.parametrize("seed", range(2))
def test_wrong_sign_in_a_nonlinear_term_stops_the_fit_early(seed):
    """A family generates positive lognormal coefficients."""
    family = Family(
        {"b_cost": -0.4, "b_time.mu": -1.8, "b_time.sigma": 0.4, "power": 0.6},
        {"b_time": '{ distribution = "negative_lognormal" }'},
        "b_cost * cost_{0} + b_time * boxcox(time_{0}, power)",
    )
    task = FitTask(family.model_text)
    result = run_job(task, family.generate_diaries([8] * 4000, seed), 4.0, seed)
    assert "it should be lognormal (stopped early)" in result.estimate.warnings[0]
    assert result.spent_fraction < 0.2

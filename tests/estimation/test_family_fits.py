"""Private fits of models with nests, nonlinear terms or correlations."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.accuracy.nonlinear_models import compute_intervals
from benchmarks.cases.families import FAMILIES
from choiceledger.estimation.inference.correlations import add_correlation_table
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import Estimate
from choiceledger.tasks.registry import describe_task


@pytest.mark.parametrize("name", ["nested", "box_cox", "willingness_to_pay"])
def test_fit_recovers_the_generating_values(name):
    family = FAMILIES[name]
    result = run_job(FitTask(family.model_text), family.generate_diaries([5] * 8000), 4.0, 0)
    assert result.estimate.converged
    assert (np.abs(result.parameters - family.truth) < 4 * result.standard_errors).all()


@pytest.mark.parametrize("table", ["{}", "{ lower = 0 }", "{ lower = 1, upper = 50 }"])
def test_weak_cost_coefficient_leaves_willingness_to_pay_its_full_uncertainty(table):
    family = replace(
        FAMILIES["willingness_to_pay"],
        generating_values={"b_cost": -0.02, "b_time": 5},
        tables={"b_time": table},
    )
    diaries = family.generate_diaries([5] * 8000)
    result = run_job(FitTask(family.model_text), diaries, 4.0, 0)
    expected = fit_pooled(family.model, diaries, thread_count=1)
    assert result.estimate.converged
    assert (np.abs(result.parameters - expected.estimates) < 2 * result.standard_errors).all()
    np.testing.assert_allclose(result.standard_errors[:-1], expected.standard_errors[:-1], rtol=0.5)
    # The product of the two is precise, so that the ends of their intervals correspond (Fieller).
    cost_limits, limits = compute_intervals(result)[:, -2:].T
    assert limits == pytest.approx(result.parameters[-2:].prod() / cost_limits, rel=0.05)


def test_local_maximum_at_a_bound_that_excludes_the_true_sign_is_not_usable():
    family = replace(FAMILIES["willingness_to_pay"], tables={"b_time": "{ upper = 0 }"})
    diaries = family.generate_diaries([5] * 8000)
    local, other = (
        fit_pooled(
            replace(family, tables={"b_time": "{ upper = 0 }", "b_cost": table}).model, diaries
        )
        for table in ("{ upper = 0 }", "{ fixed = 1e-4 }")
    )
    assert other.log_likelihood > local.log_likelihood + 100
    result = run_job(FitTask(family.model_text), diaries, 4.0, 0)
    assert not result.estimate.converged
    assert np.isnan(result.standard_errors[-2:]).all()


@pytest.mark.parametrize(
    ("tables", "bound"),
    [
        ({"b_time": "{ upper = 0.125 }"}, 0.125),
        ({"b_time": "{ upper = 0 }", "b_cost": "{ upper = 0 }"}, 0),
    ],
)
def test_willingness_to_pay_stops_at_a_bound_that_excludes_the_optimum(tables, bound):
    family = replace(FAMILIES["willingness_to_pay"], tables=tables)
    diaries = family.generate_diaries([5] * 8000)
    result = run_job(FitTask(family.model_text), diaries, 4.0, 0)
    expected = fit_pooled(family.model, diaries, thread_count=1)
    assert result.estimate.converged
    assert result.parameters[-1] == expected.estimates[-1] == bound
    assert (np.abs(result.parameters - expected.estimates) < 3 * result.standard_errors).all()


def test_exponent_stays_at_its_start_until_its_coefficient_has_moved():
    family = FAMILIES["box_cox"]
    result = run_job(FitTask(family.model_text), family.generate_diaries([5] * 2000), 8.0, 0)
    incumbents = (step.plan.get_candidates()[step.accepted_index] for step in result.steps)
    powers = [power for *_, b_time, power in incumbents if abs(b_time) > 1e-9]
    assert powers[0] == powers[1] != powers[-1]
    assert result.parameters[-1] < 0.7


def test_newton_proposer_refuses_a_nested_model():
    with pytest.raises(ModelError, match="'newton' cannot fit nests"):
        describe_task(FitTask(FAMILIES["nested"].model_text, proposer="newton"))


def test_result_lists_the_covariance_and_the_correlation():
    family = FAMILIES["correlated"]
    covariance = 0.25 * np.eye(len(family.truth))[np.tril_indices(len(family.truth))]
    estimate = Estimate(1.0, converged=True, covariance=covariance.tobytes())
    [table] = add_correlation_table(family.model, family.truth, estimate).tables
    rows = {row.name: (row.value, row.lower, row.upper) for row in table.rows}
    assert rows["covariance[b_cost,b_time]"][0] == pytest.approx(-0.5 * 0.6 * 0.03)
    assert rows["correlation[b_cost,b_time]"] == pytest.approx((-0.5, -1, 0.48), abs=1e-3)

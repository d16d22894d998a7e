"""A given start may shorten a fit, but never changes its result."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.nonlinear_models import NonlinearCase
from choiceledger.estimation import planner
from choiceledger.estimation.task import FitTask

CASE = NonlinearCase(
    {"b_cost": -0.4, "b_time": -0.06, "b_distance": -0.8, "asc_bike": 1.5},
    "b_cost * cost_{0} + b_time * time_{0}",
    "b_distance * distance",
)


def find_first_move(result):
    return next(step.plan.get_candidates()[1] for step in result.steps if step.plan.moves)


@pytest.mark.parametrize("factor", [12, 200])
@pytest.mark.parametrize("source", ["model_file", "earlier_fit"])
def test_fit_recovers_from_starts_that_saturate_the_probabilities(source, factor):
    starts = {name: factor * CASE.values[name] for name in ("b_time", "b_distance")}
    task = FitTask(CASE.format_model(), start_values=starts)
    if source == "model_file":
        task = FitTask(CASE.format_model(**{x: f"{{ start = {y} }}" for x, y in starts.items()}))
    diaries = CASE.generate_diaries(10_000, 4, 0)
    expected, expected_errors = CASE.maximize_likelihood(diaries)
    result = run_job(task, diaries, 1.0, 0)
    assert np.abs(find_first_move(result)).max() < 2
    assert result.estimate.converged
    assert (np.abs(result.parameters - expected) < 3 * result.standard_errors).all()
    assert (result.standard_errors < 4 * expected_errors).all()


def test_fit_keeps_a_start_at_the_maximum():
    task = FitTask(CASE.format_model(), start_values=CASE.values)
    result = run_job(task, CASE.generate_diaries(10_000, 4, 0), 20.0, 0)
    assert find_first_move(result) == pytest.approx([*CASE.values.values()], rel=1e-6)


def skip_check(session, scales):
    yield from ()
    return scales


@pytest.mark.parametrize("seed", range(3))
def test_search_that_stalls_at_saturated_probabilities_gives_no_usable_parameter(seed, monkeypatch):
    monkeypatch.setattr(planner, "check_given_start", skip_check)
    starts = CASE.values | {"b_distance": -30, "asc_bike": 60}
    diaries = CASE.generate_diaries(20_000, 2, 0)
    result = run_job(FitTask(CASE.format_model(), start_values=starts), diaries, 1.0, seed)
    expected, expected_errors = CASE.maximize_likelihood(diaries)
    is_usable = np.isfinite(result.standard_errors)
    assert (np.abs(result.parameters - expected) < 10 * expected_errors)[is_usable].all()


@pytest.mark.parametrize("seed", range(3))
def test_one_saturating_start_of_a_rare_attribute_is_replaced(seed):
    case = replace(
        CASE, truth=CASE.truth | {"b_old": -1.0}, bike_term=f"{CASE.bike_term} + b_old * (age > 77)"
    )
    task = FitTask(case.format_model(), start_values=case.values | {"b_old": -15.0})
    result = run_job(task, case.generate_diaries(10_000, 4, 0), 4.0, seed)
    assert find_first_move(result)[-1] > -5
    assert result.estimate.converged


@pytest.mark.parametrize("seed", range(3))
def test_bound_that_saturates_the_probabilities_is_no_stall(seed):
    task = FitTask(CASE.format_model(b_distance="{ upper = -8 }"))
    estimate = run_job(task, CASE.generate_diaries(20_000, 2, 0), 2.0, seed).estimate
    assert estimate.converged, estimate.warnings
    assert estimate.warnings[0].startswith("at a bound: b_distance")

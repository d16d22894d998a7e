"""A well-funded fit of many parameters makes few queries that wait for every node."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.harness import ResampledNodes, run_job
from benchmarks.cases.populations import CASES
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.search import optimizer
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.queries.records import JobContext
from choiceledger.simulation.synthetic.populations import generate_population
from choiceledger.tasks.registry import forecast_precision

DIARY_COUNT, COPY_COUNT, TRIP_COUNT, PARAMETER_COUNT = 2000, 100, 30, 20
LATE_DIARY_COUNT = DIARY_COUNT // 10


def run_large_job(late_attribute_factor, seed, epsilon=2.0):
    """The late residents' first attribute is late_attribute_factor times that of the others."""
    generator = np.random.default_rng(seed)
    attributes = generator.normal(0, 0.3, (PARAMETER_COUNT, DIARY_COUNT * TRIP_COUNT))
    attributes[0, : LATE_DIARY_COUNT * TRIP_COUNT] *= late_attribute_factor
    utilities = np.linspace(-0.5, 1, PARAMETER_COUNT) @ attributes
    columns = {f"x{index}": values for index, values in enumerate(attributes)}
    columns["choice"] = 1.0 * (utilities + generator.logistic(size=len(utilities)) > 0)
    diaries = Diaries(TRIP_COUNT * np.arange(DIARY_COUNT + 1), columns)
    indices = range(PARAMETER_COUNT)
    task = FitTask(f"""
        choice = "choice"
        parameters = {{ {", ".join(f"b{index} = {{}}" for index in indices)} }}
        [alternatives]
        0.utility = "0"
        1.utility = "{" + ".join(f"b{index} * x{index}" for index in indices)}"
    """)
    nodes = ResampledNodes(task, diaries, np.repeat(np.arange(DIARY_COUNT), COPY_COUNT), seed)
    result = run_job(task, nodes, epsilon, seed, late_rows=np.arange(LATE_DIARY_COUNT * COPY_COUNT))
    assert result.estimate.converged, result.estimate.warnings
    pooled = fit_pooled(parse_model(task.model_text), diaries, thread_count=1)
    assert np.abs((result.parameters - pooled.estimates) / result.standard_errors).max() < 2
    ratios = result.standard_errors / pooled.standard_errors * np.sqrt(COPY_COUNT)
    assert ratios.min() > 0.9 and ratios.max() < 1.4
    return task, result, ratios


def run_large_fit(late_attribute_factor, seed, epsilon=2.0):
    return run_large_job(late_attribute_factor, seed, epsilon)[1].steps


def has_block(step, name):
    return any(block.name == name for block in decode_statistic(step.plan.statistic).blocks)


@pytest.mark.parametrize("seed", range(3))
def test_search_supplies_the_hessian_in_few_queries(seed):
    steps = run_large_fit(1.0, seed)
    assert sum(has_block(step, "hessian") for step in steps) <= 5
    assert all(step.plan.is_search for step in steps if has_block(step, "hessian"))
    last_move_index = [has_block(step, "log_likelihoods") for step in steps].index(True)
    assert sum(not step.plan.is_search for step in steps[:last_move_index]) == 2


@pytest.mark.parametrize("seed", range(3))
def test_hessian_is_measured_again_if_late_nodes_inform_a_parameter(seed):
    steps = run_large_fit(4.0, seed)
    assert not all(step.plan.is_search for step in steps if has_block(step, "hessian"))


@pytest.mark.parametrize("seed", range(3))
def test_reused_hessian_does_not_narrow_an_interval_that_late_nodes_do_not_inform(seed):
    _, result, ratios = run_large_job(0.0, seed, epsilon=8.0)
    assert all(step.plan.is_search for step in result.steps if has_block(step, "hessian"))
    assert ratios[0] > 0.99


def test_budget_is_left_unspent_once_the_noise_is_negligible():
    steps = run_large_fit(1.0, 0, epsilon=20.0)
    assert steps[-1].remaining_rho_units > sum(step.plan.rho_units for step in steps)


def test_search_ends_although_its_moves_never_shorten(monkeypatch):
    answers = iter([False] * 100)
    monkeypatch.setattr(optimizer, "_is_short", lambda *_: next(answers, True))
    steps = run_large_fit(1.0, 0, epsilon=100.0)
    assert sum(step.plan.is_search for step in steps) < 30


def test_plan_forecasts_the_iterations_of_a_large_fit():
    task, result, _ = run_large_job(1.0, 0)
    forecast = forecast_precision(task, result.context)
    assert len(result.steps) / 2 < forecast.iteration_count < 2 * len(result.steps)
    assert "with under 20 trips a resident" in forecast.precision_note


def test_plan_forecasts_the_steps_of_a_wide_model():
    """A fit of this case, which is too slow for a test, took 10 steps."""
    case = CASES["wide"]
    rho_units = convert_epsilon_to_rho_units(case.epsilon, DEFAULT_DELTA)
    context = JobContext(0, rho_units, case.resident_count, 1.3)
    forecast = forecast_precision(FitTask(case.model.format_model_text()), context)
    assert forecast.iteration_count == pytest.approx(10, rel=0.25)


def test_mixed_logit_of_40_parameters_takes_few_queries():
    """Each query is a round trip to every node, and they once tripled unnoticed."""
    spec = CASES["metro"]
    source = replace(spec, resident_count=1500, node_count=1, trip_count=1500 * 150)
    task, rows = FitTask(spec.model_text), np.arange(spec.resident_count) % 1500
    nodes = ResampledNodes(task, generate_population(source, 1)[1], rows, 0)
    result = run_job(task, nodes, spec.epsilon, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert sum(step.plan.is_search for step in result.steps) <= 8
    assert len(result.steps) <= 12


def test_mixed_logit_whose_standard_deviations_the_budget_cannot_resolve_stops_early():
    """With 2,400 residents, no fit at epsilon 3 gave any parameter a standard error."""
    spec = replace(CASES["metro"], resident_count=2400, node_count=1, trip_count=360_000)
    result = run_job(FitTask(spec.model_text), generate_population(spec, 1)[1], 3.0, 0)
    assert result.spent_fraction < 0.1
    assert "needs an epsilon of about" in result.estimate.warnings[0]

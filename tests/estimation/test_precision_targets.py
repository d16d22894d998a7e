"""Fits that spend what a precision needs, and fits that continue from an earlier one's record."""

import dataclasses
import functools

import numpy as np
import pytest

from benchmarks.accuracy.capacity import create_extension
from benchmarks.accuracy.harness import InProcessNodes, run_job
from benchmarks.cases.changing_populations import CASES
from choiceledger.estimation import reuse
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from tests.estimation.binary_logits import (
    LOGIT_TASK,
    create_logit_text,
    fit_pooled_logit,
    generate_binary_diaries,
)
from tests.estimation.support import replace_columns

CAP_EPSILON = 20.0


def count_units(result):
    return sum(step.plan.rho_units for step in result.steps)


def measure_width(result):
    expected = fit_pooled_logit(generate_binary_diaries()).standard_errors
    return np.median(result.standard_errors / expected)


@functools.cache
def run_fit(precision, seed, cap_epsilon=CAP_EPSILON):
    task = FitTask(LOGIT_TASK.model_text, precision=precision)
    return run_job(task, generate_binary_diaries(), cap_epsilon, seed)


def extend_fit(result, precision, epsilon=CAP_EPSILON, seed=100):
    task = create_extension(LOGIT_TASK, result, precision)
    return run_job(task, generate_binary_diaries(), epsilon, seed + result.context.seed)


@pytest.mark.parametrize("precision", [1.1, 1.5, 2.5])
def test_fit_reaches_its_precision_and_covers(precision):
    results = [run_fit(precision, seed) for seed in range(8)]
    assert all(result.estimate.converged and not result.estimate.warnings for result in results)
    assert max(result.estimate.statistics["precision"][0] for result in results) < 1.1 * precision
    assert np.median([*map(measure_width, results)]) == pytest.approx(precision, rel=0.1)
    pooled = fit_pooled_logit(generate_binary_diaries())
    errors = np.array([x.parameters - pooled.estimates for x in results])
    variances = (errors**2 + pooled.standard_errors**2) / [x.standard_errors**2 for x in results]
    assert variances.mean() < 1.3


def test_cost_follows_the_precision_and_not_the_cap():
    def compute_cost(*arguments):
        return np.median([count_units(run_fit(arguments[0], x, *arguments[1:])) for x in range(8)])

    assert compute_cost(1.1) > 3 * compute_cost(1.5)
    assert compute_cost(1.5, 60.0) == pytest.approx(compute_cost(1.5), rel=0.05)


def test_noise_does_not_multiply_the_cost():
    """A marginal layer (seeds 6 and 78) or a noisy Hessian (184) once cost 3 to 5 times more."""
    costs = [count_units(run_fit(1.5, seed)) for seed in (*range(16), 78, 184)]
    assert max(costs) < 2.5 * np.median(costs)


def test_fit_that_cannot_reach_its_precision_stops_early_and_names_the_cost():
    """The attributes have a heavy tail, which no public count shows."""
    costs = generate_binary_diaries().columns["cost"]
    factors = np.exp(np.random.default_rng(0).normal(0, 1.2, len(costs) // 6)).repeat(6)
    diaries = replace_columns(cost=costs * factors, time=factors * np.roll(costs, 1))
    result = run_job(FitTask(LOGIT_TASK.model_text, precision=1.2), diaries, 1.5, 0)
    assert "precision 1.2 not reached" in result.estimate.warnings[-1]
    assert "`job extend` needs an epsilon of about" in result.estimate.warnings[-1]
    assert result.spent_fraction < 1 / 2


def test_unidentified_parameter_does_not_spend_the_cap():
    task = FitTask(create_logit_text("b_zero = {}", " + b_zero * zero"), precision=1.5)
    result = run_job(task, generate_binary_diaries(), CAP_EPSILON, 0)
    assert np.isnan(result.standard_errors).tolist() == [False] * 3 + [True]
    assert count_units(result) < 15 * count_units(run_fit(1.5, 0))


def test_narrow_filter_raises_the_budget():
    task = FitTask(f'filter = "district == 1"\n{CASES["tenth"].task.model_text}', precision=1.5)
    diaries = dataclasses.replace(CASES["tenth"], district_count=900).create_diaries(False)
    result = run_job(task, diaries, CAP_EPSILON, 0)
    expected = fit_pooled(parse_model(task.model_text), diaries, thread_count=1).standard_errors
    assert result.estimate.converged and result.spent_fraction < 0.1
    assert np.median(result.standard_errors / expected) < 1.75


def test_extension_pays_only_for_the_missing_precision():
    bases = [run_fit(1.5, seed) for seed in range(8)]
    results = [extend_fit(base, 1.3) for base in bases]
    assert all(x.estimate.converged and measure_width(x) < 1.15 * 1.3 for x in results)
    cold_units = sum(count_units(run_fit(1.3, seed)) for seed in range(8))
    assert sum(map(count_units, results)) < 0.7 * cold_units
    totals = [count_units(x) + count_units(y) for x, y in zip(bases, results, strict=True)]
    assert np.median(totals) < 1.25 * np.median([count_units(run_fit(1.3, x)) for x in range(8)])
    assert not any(step.plan.is_search for result in results for step in result.steps)


def test_extension_of_a_precise_fit_costs_under_a_tenth_of_it():
    base = run_fit(1.1, 0)
    result = extend_fit(base, 1.5)
    assert result.estimate.converged and count_units(result) < count_units(base) / 10


@pytest.mark.parametrize("base_epsilon", [2.0, 15.0])
def test_extension_of_a_precise_fit_costs_a_fraction_of_a_new_one(base_epsilon):
    base = run_job(LOGIT_TASK, generate_binary_diaries(), base_epsilon, 0)
    result = extend_fit(base, 1.5, epsilon=1.5)
    assert result.estimate.converged and measure_width(result) < 1.05 * measure_width(base)
    assert count_units(result) < count_units(run_fit(1.5, 0)) / 3


def test_extension_by_an_epsilon_adds_to_the_precision_of_its_base():
    bases = [run_job(LOGIT_TASK, generate_binary_diaries(), 0.7, seed) for seed in range(5)]
    results = [extend_fit(base, None, epsilon=0.7) for base in bases]
    before, after = (np.median([measure_width(x) ** 2 - 1 for x in xs]) for xs in (bases, results))
    assert all(result.estimate.converged for result in results) and after < 0.7 * before


def test_extension_completes_a_fit_whose_iterations_ran_out():
    tasks = (FitTask(LOGIT_TASK.model_text, iteration_count=count) for count in range(1, 7))
    fits = (run_job(task, generate_binary_diaries(), 2.0, 0) for task in tasks)
    base = next(fit for fit in fits if fit.estimate.record)
    assert not base.estimate.converged
    result = extend_fit(base, None, epsilon=0.5)
    assert result.estimate.converged and not any(step.plan.is_search for step in result.steps)
    cold = run_job(LOGIT_TASK, generate_binary_diaries(), 0.5, 0)
    assert measure_width(result) < measure_width(cold)


def test_extension_describes_those_who_remain():
    class LaterNodes(InProcessNodes):
        imported_count = 3000

    case = CASES["tenth"]
    base = run_job(case.task, case.create_diaries(False), 1.0, 0)
    task, diaries = create_extension(case.task, base, 1.5), case.create_final_diaries()
    result = run_job(task, LaterNodes(task, [diaries], 0), CAP_EPSILON, 1)
    pooled = fit_pooled(parse_model(task.model_text), diaries, thread_count=1)
    assert (np.abs(result.parameters - pooled.estimates) < 2.5 * result.standard_errors).all()
    assert np.median(result.standard_errors / pooled.standard_errors) < 1.75


def test_record_of_another_version_is_only_a_start(monkeypatch):
    base = run_fit(1.5, 0)
    monkeypatch.setattr(reuse, "RECORD_VERSION", reuse.RECORD_VERSION + 1)
    result = extend_fit(base, 1.5)
    assert result.estimate.converged and "reused_rho" not in result.estimate.statistics

"""The information test passes a fit only on evidence that its likelihood falls along each ridge."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.nonlinear_models import NonlinearCase
from choiceledger.estimation.measurement.resident_statistics import ResidentStatistics
from choiceledger.estimation.task import FitTask
from choiceledger.model.data.diaries import Diaries
from tests.estimation.binary_logits import create_logit_text, generate_binary_diaries
from tests.estimation.collinear_cases import (
    LINEAR_TERMS,
    LINEAR_TRUTH,
    create_collinear_case,
    run_fit_on_repeated_trips,
)

MIXED_TEXT = create_logit_text().replace("asc = {}", 'asc.distribution = "normal"')


def add_stratum_weights(diaries, other_columns):
    """Every second resident is oversampled. The others get other_columns' values."""
    is_oversampled = np.repeat(np.arange(diaries.resident_count) % 2, np.diff(diaries.offsets)) == 0
    columns = dict(diaries.columns) | {"expansion": np.where(is_oversampled, 20.0, 250.0)}
    for name, values in other_columns.items():
        columns[name] = np.where(is_oversampled, columns[name], values)
    return Diaries(diaries.offsets, columns)


@pytest.mark.parametrize(
    ("name", "seed"), [("power", 12), ("decay", 11), ("decay", 17), ("decay", 18)]
)
def test_term_that_is_collinear_with_a_linear_one_has_no_wrong_parameter(name, seed):
    result, expected = run_fit_on_repeated_trips(create_collinear_case(name), 1.0, seed)
    assert not (np.abs(result.parameters - expected) > 4 * result.standard_errors).any()


def test_weakly_determined_term_gives_an_estimate_or_keeps_a_third_of_the_budget():
    result, _ = run_fit_on_repeated_trips(create_collinear_case("decay"), 1.0, 11)
    assert np.isfinite(result.standard_errors).any() or result.spent_fraction < 2 / 3


def test_weak_term_that_converges_has_no_wrong_parameter():
    for seed in 1004, 1007, 1017:
        result, expected = run_fit_on_repeated_trips(create_collinear_case("decay"), 1.0, seed, 16)
        assert not (np.abs(result.parameters - expected) > 3 * result.standard_errors).any()


@pytest.mark.parametrize("seed", [8, 47, 48])
def test_linear_coefficient_is_widened_along_the_ridge_of_the_outer_products(seed):
    result, expected = run_fit_on_repeated_trips(create_collinear_case("decay"), 1.0, seed, 50)
    assert result.estimate.converged, result.estimate.warnings
    assert (np.abs(result.parameters - expected) < 3 * result.standard_errors).all()


@pytest.mark.parametrize(("name", "seed"), [("power", 11), ("decay", 2057)])
def test_estimation_that_stalls_beside_a_linear_term_has_no_wrong_parameter(name, seed):
    result, expected = run_fit_on_repeated_trips(create_collinear_case(name), 1.0, seed, 50)
    assert not (np.abs(result.parameters - expected) > 4 * result.standard_errors).any()


def test_nest_converges_on_repeated_trips():
    case = NonlinearCase(LINEAR_TRUTH | {"theta": 0.5}, LINEAR_TERMS)
    result, expected = run_fit_on_repeated_trips(case, 1.0, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert (np.abs(result.parameters - expected) < 3 * result.standard_errors).all()


@pytest.mark.parametrize("epsilon", [2.0, 1000.0])
def test_nest_that_only_residents_of_low_weight_inform_converges(epsilon):
    case = NonlinearCase(LINEAR_TRUTH | {"theta": 0.5}, LINEAR_TERMS)
    diaries = case.generate_diaries(10_000, 6, 0)
    # Without rail, the nest has one alternative.
    columns = diaries.columns | {"time_rail": np.full(60_000, 500.0)}
    noise = np.random.default_rng(0).gumbel(size=(4, 60_000))
    choices = np.argmax(case.compute_log_probabilities(case.values, columns) + noise, axis=0)
    diaries = add_stratum_weights(diaries, {"time_rail": 500.0, "choice": choices})
    text = 'weight = "expansion"\nmax_weight = 250\n' + case.format_model()
    result = run_job(FitTask(text), diaries, epsilon, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert abs(result.parameters[-1] - 0.5) < 3 * result.standard_errors[-1] < 0.3


def test_distribution_that_only_residents_of_low_weight_inform_converges():
    text = create_logit_text('b_group.distribution = "normal"', " + b_group * one")
    diaries = generate_binary_diaries(taste_deviation=1.5)
    others = {"one": 0.0, "choice": generate_binary_diaries().columns["choice"]}
    others |= {x: generate_binary_diaries().columns[x] for x in ("time", "cost")}
    task = FitTask('weight = "expansion"\nmax_weight = 250\n' + text)
    result = run_job(task, add_stratum_weights(diaries, others), 1000.0, 0)
    assert result.estimate.converged, result.estimate.warnings
    assert abs(result.parameters[-1] - 1.5) < 3 * result.standard_errors[-1] < 0.35


def test_mixed_logit_at_a_small_epsilon_is_widened_if_its_hessian_is_too_large(monkeypatch):
    task, diaries = FitTask(MIXED_TEXT), generate_binary_diaries(taste_deviation=1.5)
    expected = run_job(task, diaries, 1.0, 0)
    compute = ResidentStatistics._compute_second_differences
    monkeypatch.setattr(
        ResidentStatistics, "_compute_second_differences", lambda self: 4 * compute(self)
    )
    results = [run_job(task, diaries, 1.0, seed) for seed in range(5)]
    index = expected.parameter_names.index("asc.sd")
    assert expected.estimate.converged
    # Without the test, the standard error would fall to a quarter.
    error = np.median([result.standard_errors[index] for result in results])
    assert not error < expected.standard_errors[index] / 3
    assert not results[0].standard_errors[index] < expected.standard_errors[index] / 2
